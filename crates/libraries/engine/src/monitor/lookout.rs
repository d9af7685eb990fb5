//! What a stream's real run shares with its predictors, and with whoever watches it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use tidewell_sql_text::Place;
use tokio::sync::Notify;

use crate::monitor::Watch;
use crate::prefetch::Usage;
use crate::random::Random;

/// A lookup in an index and its table takes two calls, and from here on a scout's pass saves more than it costs.
const MISSES_FOR_A_SCOUT: u32 = 4;
/// A writer's trial run costs as much as its real one, so it calls only once, when it has shown itself to be no small one.
const WRITERS_MISS_FOR_A_SCOUT: u32 = 8;

#[derive(Default)]
pub struct Lookout {
    pub usage: Usage,
    pub random: Arc<Random>,
    pub watch: Watch,
    progress: AtomicU64,
    stuck: Notify,
    /// The last page that the run missed is one that read-ahead had asked for.
    is_scanning: AtomicBool,
    /// It has missed some other since the scout last looked.
    has_missed: AtomicBool,
    /// The request's misses, without those that read-ahead had asked for.
    misses: AtomicU32,
}

impl Lookout {
    /// `step` counts a batch's steps, or a script's statements.
    pub fn reach(&self, request: u32, step: u32) {
        let progress = u64::from(request) << 32 | u64::from(step);
        if self.progress.swap(progress, Relaxed) != progress {
            self.random.next_statement();
        }
    }

    pub fn begin_request(&self) {
        self.progress.store(0, Relaxed);
        self.misses.store(0, Relaxed);
        self.random.next_statement();
    }

    /// The request and the step that it has reached.
    pub fn progress(&self) -> Place {
        let progress = self.progress.load(Relaxed);
        ((progress >> 32) as usize, progress as u32 as usize)
    }

    pub fn note_miss(&self, page: u32, was_read_ahead: bool) {
        self.usage.note_miss(page);
        self.is_scanning.store(was_read_ahead, Relaxed);
        self.has_missed.fetch_or(!was_read_ahead, Relaxed);
        self.misses.fetch_add((!was_read_ahead).into(), Relaxed);
    }

    /// Pages that the page server has at hand come quickly, but a call for each adds up.
    pub fn call_if_often_missing(&self, holds_lock: bool) {
        let misses = self.misses.load(Relaxed);
        if misses == WRITERS_MISS_FOR_A_SCOUT || !holds_lock && misses >= MISSES_FOR_A_SCOUT {
            self.call();
        }
    }

    /// The last miss is taking a trip to the store.
    pub fn call(&self) {
        if !self.is_scanning.load(Relaxed) {
            self.stuck.notify_one();
        }
    }

    pub async fn stuck(&self) {
        self.stuck.notified().await;
    }

    /// Whether read-ahead has foreseen every miss since this was last asked.
    pub fn is_only_scanning(&self) -> bool {
        !self.has_missed.swap(false, Relaxed) && self.is_scanning.load(Relaxed)
    }
}
