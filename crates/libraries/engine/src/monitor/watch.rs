//! What one stream is doing now, as others can see it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use tidewell_budget::fiber;
use tidewell_core::activity::{Cost, RequestId, Wait};
use tidewell_hrana::{Error, code};
use tokio::sync::Notify;

use super::Tally;

#[derive(Default)]
pub struct Watch {
    pub(super) now: Mutex<Now>,
    pub holds_lock: AtomicBool,
    /// Its open transaction has a place among those that overlap.
    pub has_claims: AtomicBool,
    is_cancelled: AtomicBool,
    cancelled: Notify,
}

#[derive(Default)]
pub(super) struct Now {
    /// The running statement, or else the last one, and since when it has been that.
    pub statement: Option<(Arc<Tally>, Instant)>,
    pub is_running: bool,
    pub waits_for: Option<Wait>,
    pub waited: Cost,
    pub request: Request,
}

/// The running request, or else the last one.
#[derive(Default)]
pub(super) struct Request {
    pub id: RequestId,
    pub cost: Cost,
    /// Its costliest statement, if that took a noticeable time, and the time in microseconds.
    pub costliest: Option<(Arc<str>, u64)>,
}

pub fn cancellation() -> Error {
    Error::new(code::SQLITE_INTERRUPT, "interrupted: a management call cancelled the statement")
}

impl Watch {
    /// Counts the time until the result is dropped.
    pub fn waiting(&self, wait: Wait) -> impl Sized {
        self.now.lock().waits_for = Some(wait);
        scopeguard::guard(Instant::now(), move |started| {
            let mut now = self.now.lock();
            now.waits_for = None;
            now.waited.add_wait(wait, started.elapsed());
        })
    }

    /// Waits for the write lock, unless it is cancelled first.
    pub async fn lock<T>(&self, lock: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        fiber::note_writer();
        let mut lock = std::pin::pin!(lock);
        let lock = match futures::poll!(&mut lock) {
            std::task::Poll::Ready(lock) => lock,
            std::task::Poll::Pending => self.behind_others(lock).await.flatten(),
        };
        self.holds_lock.store(lock.is_ok(), Relaxed);
        lock
    }

    /// Waits for other transactions, unless it is cancelled first.
    pub async fn behind_others<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let _waiting = self.waiting(Wait::Lock);
        let cancelled = async {
            while !self.is_cancelled() {
                self.cancelled.notified().await;
            }
        };
        tokio::select! {
            biased;
            done = wait => Ok(done),
            () = cancelled => Err(cancellation()),
        }
    }

    pub(super) fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
        self.cancelled.notify_one();
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }

    pub fn take_cancellation(&self) -> bool {
        self.is_cancelled() && self.is_cancelled.swap(false, Relaxed)
    }
}
