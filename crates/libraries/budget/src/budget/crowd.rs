//! Makes a crowd of one database's requests queue, where running them all in turns would use up its memory.
//!
//! Nothing here applies until there is a crowd and memory is getting short. Then connections first give up their page
//! caches. If that isn't enough, a request needs a *pass* for each turn, and keeps it from one turn to the next. So a few
//! run to their ends and free what they hold, while the others wait in order. A request that waits for a page or for its
//! client has no pass meanwhile, so cold readers still wait for the store together.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Semaphore, SemaphorePermit};

use super::Budget;

/// What a reader may hold by itself: its page cache, a sort's memory, and a temporary file that has yet to spill. Requests
/// are a crowd when there are too many for each to have that.
const READER_BYTES: u64 = 24 << 20;
const REQUESTS_MIN: u64 = 10;

pub(super) struct Crowd {
    requests: AtomicUsize,
    passes: Semaphore,
}

impl Crowd {
    pub fn new(passes: usize) -> Self {
        Self { requests: 0.into(), passes: Semaphore::new(passes) }
    }
}

impl Budget {
    /// Counts a request until the result is dropped.
    pub fn count_request(&self) -> impl Sized {
        self.crowd.requests.fetch_add(1, Relaxed);
        scopeguard::guard((), |()| _ = self.crowd.requests.fetch_sub(1, Relaxed))
    }

    fn has_crowd(&self) -> bool {
        let fitting = self.config.database_memory_bytes_max / READER_BYTES;
        self.crowd.requests.load(Relaxed) as u64 >= fitting.max(REQUESTS_MIN)
    }

    pub fn wants_small_caches(&self) -> bool {
        self.has_crowd() && self.memory_bytes() > self.config.database_memory_bytes_max / 8
    }

    pub fn needs_passes(&self) -> bool {
        self.has_crowd() && self.memory_bytes() > self.config.database_memory_bytes_max / 4
    }

    /// Whether a statement that wants this much in all is not to blame for the database's lack of memory.
    pub(super) fn is_crowded_out(&self, own_bytes: i64) -> bool {
        self.has_crowd() && own_bytes < self.config.database_memory_bytes_max as i64 / 4
    }

    /// To be taken before any seat.
    pub async fn pass(&self) -> SemaphorePermit<'_> {
        self.crowd.passes.acquire().await.expect("the semaphore is never closed")
    }
}
