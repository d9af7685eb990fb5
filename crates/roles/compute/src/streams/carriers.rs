//! The gateways that have carried a transaction.
//!
//! A gateway that is lost takes requests with it, and no compute ever hears of those. If one was a `ROLLBACK`, the
//! client's next request, under the same baton, is the start of its next try. So a transaction doesn't outlive any
//! gateway that carried it. Nothing but the connection to a gateway is consulted, so this needs no catalog.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_net::{CallError, Link};
use tidewell_wire::baton::{IsServing, SERVING_NOTICE};
use tokio::time::{Instant, timeout};

/// A gateway that takes longer than this to answer is paused or cut off.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// Until when each gateway that was lately asked has promised to serve. All databases share the answers.
#[derive(Default)]
pub struct Gateways(Mutex<Vec<(Link, Instant)>>);

impl Gateways {
    async fn is_serving(&self, gateway: &Link) -> Result<bool, CallError> {
        let now = Instant::now();
        if self.0.lock().iter().any(|(link, until)| link == gateway && now < *until) {
            return Ok(true);
        }
        let is_serving = gateway.call(&IsServing).await?;
        let mut promises = self.0.lock();
        promises.retain(|(link, until)| link != gateway && now < *until);
        promises.extend(is_serving.then(|| (gateway.clone(), now + SERVING_NOTICE)));
        Ok(is_serving)
    }
}

#[derive(Clone)]
pub struct Carriers {
    latest: Link,
    earlier: Vec<Link>,
}

impl Carriers {
    pub fn new(gateway: &Link) -> Self {
        Self { latest: gateway.clone(), earlier: Vec::new() }
    }

    pub fn add(&mut self, gateway: &Link) {
        if self.latest != *gateway {
            self.earlier.retain(|earlier| earlier != gateway);
            self.earlier.push(std::mem::replace(&mut self.latest, gateway.clone()));
        }
    }

    pub fn forget_earlier(&mut self) {
        self.earlier.clear();
    }

    pub fn any_has_ended(&self) -> bool {
        self.latest.is_closed() || self.earlier.iter().any(Link::is_closed)
    }

    pub fn is_only(&self, gateway: &Link) -> bool {
        self.latest == *gateway && self.earlier.is_empty()
    }

    /// Whether all but `gateway`, which has just brought a request, answer. The latest must also be taking
    /// connections: if it has stopped, the client may have come here because it was turned away there.
    pub async fn others_answer(&self, gateway: &Link, gateways: &Gateways) -> bool {
        let others = self.earlier.iter().chain([&self.latest]).filter(|link| *link != gateway);
        let ask = async |link: &Link| {
            gateways.is_serving(link).await.is_ok_and(|is_serving| is_serving || *link != self.latest)
        };
        let answers = timeout(SILENCE_MAX, join_all(others.map(ask))).await;
        answers.is_ok_and(|answers| !answers.contains(&false))
    }
}
