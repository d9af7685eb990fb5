//! Finds out through a proxy whether a client still waits for its `BEGIN`.
//!
//! HAProxy passes on a hang-up only when it has something to send. A `BEGIN` that had timed out in its client would stay
//! in line, and then keep the write lock, with no [mark](super::mark) by which its client could give that up. So its
//! answer starts early, with spaces, which JSON allows.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use tidewell_core::Position;
use tidewell_hrana::{PipelineRequest, PipelineResponse, StreamRequest, from_json, to_json};
use tokio::time::timeout;

use super::address::{Address, Endpoint};
use super::forward::Answer;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// More than an answer in parts [holds back](super::http::streamed).
const SPACES: &[u8] = b"   ";
const BEGIN_BYTES_MAX: usize = 2048;

/// Whether it is a `BEGIN` that takes the lock, as `@tursodatabase/serverless` sends one, and a proxy may lie between.
pub fn may_go_unseen(address: &Address, body: &[u8]) -> bool {
    address.endpoint == Endpoint::Pipeline
        && address.caller.is_fetch
        && !address.caller.is_surely_direct
        && body.len() <= BEGIN_BYTES_MAX
        && from_json(body).is_ok_and(|PipelineRequest { requests, .. }| {
            matches!(&requests[..], [StreamRequest::Sequence { sql: Some(sql), .. }, StreamRequest::GetAutocommit]
                if tidewell_sql_text::begins_with_lock(sql))
        })
}

/// Dropping the answer drops `begun`, whose transaction is then closed as soon as it has begun.
pub async fn probe_until(
    gateway: Arc<Gateway>,
    mut begun: BoxFuture<'static, Result<Answer>>,
) -> Result<Answer> {
    if let Ok(outcome) = timeout(PROBE_EVERY, &mut begun).await {
        return outcome;
    }
    let pieces = stream::unfold(Some((gateway, begun)), async |waiting| {
        let (gateway, mut begun) = waiting?;
        Some(match timeout(PROBE_EVERY, &mut begun).await {
            Ok(outcome) => (outcome.unwrap_or_else(|failure| too_late_for_a_status(&gateway, failure)), None),
            Err(_) => {
                (Answer::whole(Position::default(), Bytes::from_static(SPACES)), Some((gateway, begun)))
            }
        })
    });
    Ok(Answer::early(pieces.flat_map(Answer::into_parts).boxed()))
}

/// Leaves the client as a failing status would: with no baton, and the URL that it had.
fn too_late_for_a_status(gateway: &Gateway, failure: Failure) -> Answer {
    gateway.metrics.failed(&failure);
    let results = [failure.clone(), failure].map(|failure| Err(failure.into()).into()).into();
    Answer::whole(
        Position::default(),
        to_json(&PipelineResponse { baton: None, base_url: None, results }).into(),
    )
}
