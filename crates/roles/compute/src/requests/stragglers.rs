//! Tells a statement that was queued behind its transaction's `ROLLBACK` from the client's next one.
//!
//! When one task of a `Promise.all` fails, `@tursodatabase/serverless` queues its `ROLLBACK`, and other tasks' statements
//! can land behind that. They look like any that follow a transaction. But `transactionAsync` has a stream to itself,
//! and closes it as soon as the `ROLLBACK` is answered, without waiting its turn. So a straggler and that `close` come
//! under the same baton, and a request that might be one waits a moment to see.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_engine::script_verb;
use tidewell_hrana::{Standing, StreamRequest, Verb};
use tidewell_wire::baton::Baton;
use tokio::sync::Notify;
use tokio::time::timeout;

/// The `close` is sent at the same moment, but may need a new connection.
const WAIT_MAX: Duration = Duration::from_secs(2);
const REMEMBERED: usize = 4096;

/// The latest streams that were closed under the baton of their `ROLLBACK`.
#[derive(Default)]
pub struct Stragglers {
    closed: Mutex<VecDeque<u64>>,
    changed: Notify,
}

/// Whether the requests are one script with this meaning, as that client sends it.
pub fn is_script(requests: &[StreamRequest], verb: Verb) -> bool {
    matches!(requests, [StreamRequest::Sequence { sql: Some(sql), .. }, StreamRequest::GetAutocommit]
        if script_verb(sql) == verb)
}

impl Stragglers {
    /// The standing that a request under a [`Standing::Dismissed`] baton is to find. A cursor has no `requests`.
    pub async fn judge(&self, baton: &Baton, requests: &[StreamRequest]) -> Standing {
        if !baton.is_for_one_transaction() || is_script(requests, Verb::Begin) {
            return Standing::Autocommit;
        }
        if matches!(requests, [StreamRequest::Close]) {
            let mut closed = self.closed.lock();
            closed.truncate(REMEMBERED - 1);
            closed.push_front(baton.stream);
            self.changed.notify_waiters();
            return Standing::Autocommit;
        }
        let is_closed = async {
            while let changed = self.changed.notified()
                && !self.closed.lock().contains(&baton.stream)
            {
                changed.await;
            }
        };
        timeout(WAIT_MAX, is_closed).await.map_or(Standing::Autocommit, |()| Standing::Aborted)
    }
}
