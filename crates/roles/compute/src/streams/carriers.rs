//! The gateways that have carried a transaction.
//!
//! A gateway that is lost takes requests with it, and no compute ever hears of those. If one was a `ROLLBACK`, the
//! client's next request, under the same baton, is the start of its next try. So a transaction doesn't outlive any
//! gateway that carried it. Nothing but the connection to a gateway is consulted, so this needs no catalog.

use std::time::Duration;

use futures::future::join_all;
use tidewell_net::Link;
use tidewell_wire::baton::IsServing;
use tokio::time::timeout;

/// A gateway that takes longer than this to answer is paused or cut off.
const SILENCE_MAX: Duration = Duration::from_secs(2);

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
    pub async fn others_answer(&self, gateway: &Link) -> bool {
        let others = self.earlier.iter().chain([&self.latest]).filter(|link| *link != gateway);
        let ask = async |link: &Link| {
            link.call(&IsServing).await.is_ok_and(|is_serving| is_serving || *link != self.latest)
        };
        let answers = timeout(SILENCE_MAX, join_all(others.map(ask))).await;
        answers.is_ok_and(|answers| !answers.contains(&false))
    }
}
