//! Tells a statement that was queued behind its transaction's `ROLLBACK` from the client's next one.
//!
//! When one task of a `Promise.all` fails, `@tursodatabase/serverless` queues its `ROLLBACK`, and other tasks' statements
//! can land behind that. They look like any that follow a transaction. But `transactionAsync` has a stream to itself,
//! and closes it as soon as the `ROLLBACK` is answered, without waiting its turn. So a straggler and that `close` come
//! under the same baton, and a write that might be one waits a moment to see. A query goes ahead, and leaves the
//! question to whatever follows it.
//!
//! Few streams come to this, since a gateway closes those that have no PRAGMA or the like to lose.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_hrana::Standing;
use tidewell_wire::baton::Baton;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::notes::Notes;
use super::sent::Sent;

/// The `close` is sent at the same moment, but may need a new connection.
const WAIT_MAX: Duration = Duration::from_secs(2);
const REMEMBERED: usize = 4096;

/// The latest streams that were closed under the baton of their `ROLLBACK`.
#[derive(Default)]
pub struct Stragglers {
    closed: Mutex<VecDeque<u64>>,
    changed: Notify,
}

/// The id that the stream of a [`Standing::Dismissed`] baton had at its `ROLLBACK`.
pub fn dismissed_as(baton: &Baton) -> u64 {
    Notes::of(baton).dismissed_as.unwrap_or(baton.stream)
}

impl Stragglers {
    /// The standing that a request under a [`Standing::Dismissed`] baton is to find.
    pub async fn judge(&self, baton: &Baton, sent: Sent<'_>) -> Standing {
        if !baton.is_for_one_transaction() || sent.begins() {
            return Standing::Autocommit;
        }
        if sent.only_reads() {
            return Standing::Dismissed;
        }
        let stream = dismissed_as(baton);
        if sent.is_close() {
            let mut closed = self.closed.lock();
            closed.truncate(REMEMBERED - 1);
            closed.push_front(stream);
            self.changed.notify_waiters();
            return Standing::Autocommit;
        }
        let is_closed = async {
            while let changed = self.changed.notified()
                && !self.closed.lock().contains(&stream)
            {
                changed.await;
            }
        };
        timeout(WAIT_MAX, is_closed).await.map_or(Standing::Autocommit, |()| Standing::Aborted)
    }
}
