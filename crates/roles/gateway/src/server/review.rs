//! Takes a tenant's connections back from tokens that have ended.
//!
//! A gateway lets most tokens in by their signature, and leaves the rest to a compute. So before a tenant is refused a
//! connection, the tokens that hold its share are checked with the catalog.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use futures::{StreamExt, stream};
use tidewell_core::{Format, TeamId};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::auth::Grant;
use crate::failure::Result;
use crate::gateway::Gateway;
use crate::places::Place;

const WAIT_MAX: Duration = Duration::from_millis(800);
const CHECKS_AT_ONCE: usize = 16;
/// A tenant's next review comes this long after its last, and later if that took long.
const REST: Duration = Duration::from_secs(1);
/// A token that a rebuild has suspended can come back.
const ENDED_KEPT_FOR: Duration = Duration::from_secs(60);

impl Gateway {
    /// Counts the connection as the grant's tenant's. One whose grant is known to have ended stays what it was, and its
    /// request is refused where any other of that grant is.
    pub async fn claim(self: &Arc<Self>, place: &Place, grant: &Grant) -> Result<()> {
        let claim = || {
            let has_ended =
                || self.reviews.ended.get(&grant.encode()).is_some_and(|at| at.elapsed() < ENDED_KEPT_FOR);
            if place.is_held_by(grant) || has_ended() { Ok(()) } else { place.claim(grant) }
        };
        if claim().is_ok() {
            return Ok(());
        }
        let _ = Box::pin(timeout(WAIT_MAX, self.review(place, grant.tenant()).cancelled_owned())).await;
        claim()
    }

    fn review(self: &Arc<Self>, place: &Place, tenant: TeamId) -> CancellationToken {
        let begin = || {
            let (gateway, held, done) = (self.clone(), place.all_of(tenant), CancellationToken::new());
            let under_way = done.clone().drop_guard();
            tokio::spawn(async move {
                let began = Instant::now();
                gateway.disown_ended(held).await;
                drop(under_way);
                sleep(REST + began.elapsed() * 4).await;
                gateway.reviews.latest.lock().remove(&tenant);
            });
            done
        };
        self.reviews.latest.lock().entry(tenant).or_insert_with(begin).clone()
    }

    async fn disown_ended(&self, held: Vec<(Weak<Place>, Grant)>) {
        let mut by_grant = HashMap::new();
        for (place, grant) in held {
            by_grant.entry(grant.encode()).or_insert((grant, Vec::new())).1.push(place);
        }
        let review = |(key, (grant, places)): (Vec<u8>, (Grant, Vec<Weak<Place>>))| async move {
            let status = self.check_still(&grant).await.map_err(|failure| failure.status);
            if matches!(status, Err(StatusCode::UNAUTHORIZED | StatusCode::NOT_FOUND)) {
                self.reviews.ended.insert(key, Instant::now());
                places.iter().filter_map(Weak::upgrade).for_each(|place| place.disown(&grant));
            }
        };
        stream::iter(by_grant).for_each_concurrent(CHECKS_AT_ONCE, review).await;
    }
}
