//! Keeps the write lock from a `BEGIN` whose client may just have timed out.
//!
//! A [hang-up](super::hang_ups) shows only a few probes later. While a line is longer than its clients' patience, its head
//! is therefore always one that has left, and each such holder keeps the line that long. So a `BEGIN` that gets the lock
//! after about as long as another waited before it left gives the lock back, and asks again once that time has passed.

use std::sync::Arc;

use scopeguard::ScopeGuard;
use tokio::time::{Instant, sleep};

use super::forward::{Answer, Query};
use super::stranded::{leading_baton, starts_a_stream};
use crate::departures::UNSEEN_TIME_MAX;
use crate::failure::Result;
use crate::gateway::Gateway;

/// A baton that needs no connection holds all of its stream's state, and each use of it starts a stream with a new id.
fn can_be_sent_twice(gateway: &Gateway, body: &[u8]) -> bool {
    starts_a_stream(body)
        || leading_baton(gateway, body)
            .is_some_and(|baton| baton.held_by.is_none() && !baton.in_transaction() && !baton.temporary)
}

/// Forwards a lone `BEGIN`.
pub async fn begin(gateway: &Arc<Gateway>, query: Query<'_>) -> Result<Answer> {
    if !can_be_sent_twice(gateway, &query.body) {
        return gateway.pass_on(query).await;
    }
    let (database, started) = (query.to.name, Instant::now());
    let departed = scopeguard::guard((), |()| gateway.departures.note(database, started.elapsed()));
    let first = gateway.pass_on(Query { body: query.body.clone(), ..query }).await;
    ScopeGuard::into_inner(departed);
    let first = first?;
    let Some(doubt) = gateway.departures.doubt(database, started.elapsed()) else { return Ok(first) };
    let baton = leading_baton(gateway, &first.start().unwrap_or_default());
    let Some(holder) = baton.filter(|baton| baton.in_transaction()) else { return Ok(first) };
    gateway.give_up(query.to, &holder);
    // Its hang-up may be slower to show than the other's was.
    sleep(doubt + UNSEEN_TIME_MAX).await;
    gateway.pass_on(query).await
}
