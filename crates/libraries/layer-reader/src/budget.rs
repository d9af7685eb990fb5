//! One budget for a process's memory. Records, checkpoints and transfers take what they need of it, each up to a limit
//! of its own, and the cache has the rest. When that leaves the cache its least, transfers make way too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Cache;

/// With a page server's default memory, this keeps a link of 1 GB/s full.
const BYTES_A_TRANSFER_BYTE: u64 = 6;
/// Resizing locks every shard, so the cache shrinks and grows in this many steps.
const CACHE_STEPS: u64 = 32;
const CACHE_STEPS_MIN: u64 = 8;
/// Warm-ups always have one part in this many, for the copies of pages that spare a full server most reads.
const WARM_UP_PARTS_MAX: u64 = 24;

pub struct Budget {
    bytes: u64,
    used_bytes: AtomicU64,
    cache: Arc<Cache>,
    cache_step_bytes: u64,
    cache_steps: Mutex<u64>,
}

/// One user's part of the budget, until it is dropped.
pub struct Share {
    budget: Arc<Budget>,
    bytes: u64,
}

impl Budget {
    /// The cache never grows past its present capacity.
    pub fn new(bytes: u64, cache: Arc<Cache>) -> Arc<Self> {
        let (cache_step_bytes, cache_steps) = (cache.capacity() / CACHE_STEPS, Mutex::new(CACHE_STEPS));
        Arc::new(Self { bytes, used_bytes: Default::default(), cache, cache_step_bytes, cache_steps })
    }

    pub fn transfer_bytes_max(&self) -> u64 {
        self.bytes / BYTES_A_TRANSFER_BYTE
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { budget: self.clone(), bytes: 0 }
    }

    fn fit_cache(&self) {
        let mut steps = self.cache_steps.lock();
        let left = self.bytes.saturating_sub(self.used_bytes.load(Relaxed));
        let fitting = (left / self.cache_step_bytes.max(1)).clamp(CACHE_STEPS_MIN, CACHE_STEPS);
        // It grows with a step to spare, or it would be resized at every transfer.
        if fitting < *steps || fitting > *steps + 1 || (fitting == CACHE_STEPS && *steps != fitting) {
            *steps = fitting;
            self.cache.resize(fitting * self.cache_step_bytes);
        }
    }
}

impl Share {
    pub fn set(&mut self, bytes: u64) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.budget.used_bytes.fetch_add(change, Relaxed);
        self.budget.fit_cache();
    }

    /// Takes whatever of the process's memory no other share accounts for, and the cache doesn't, but grows by no more
    /// than `growth_bytes_max`.
    pub fn set_to_rest_of(&mut self, process_bytes: u64, growth_bytes_max: u64) {
        let rest = process_bytes.saturating_sub(self.others_bytes() + self.budget.cache.bytes());
        self.set(rest.min(self.bytes.saturating_add(growth_bytes_max)));
    }

    /// How large the share of transfers may be just now.
    pub(crate) fn room_for_transfers(&self) -> u64 {
        let Budget { bytes, cache_step_bytes, .. } = *self.budget;
        let left = bytes.saturating_sub(self.others_bytes() + CACHE_STEPS_MIN * cache_step_bytes);
        left.max(self.budget.transfer_bytes_max() / 2)
    }

    /// How much warm-ups may hold just now: what leaves the cache its least, and transfers room to grow.
    pub(crate) fn room_for_warm_ups(&self) -> u64 {
        let kept = CACHE_STEPS_MIN * self.budget.cache_step_bytes + self.budget.transfer_bytes_max() / 4;
        self.budget
            .bytes
            .saturating_sub(self.others_bytes() + kept)
            .max(self.budget.bytes / WARM_UP_PARTS_MAX)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn others_bytes(&self) -> u64 {
        self.budget.used_bytes.load(Relaxed) - self.bytes
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_nobody_counts_shrinks_the_cache_and_then_transfers() {
        const MB: u64 = 1 << 20;
        let cache = Arc::new(Cache::new(64 * MB));
        let budget = Budget::new(120 * MB, cache.clone());
        let [mut records, mut rest, transfers] = [(); 3].map(|()| budget.share());
        records.set(30 * MB);
        let mut with_process_at = |mb| {
            rest.set_to_rest_of(mb * MB, u64::MAX);
            [cache.capacity(), transfers.room_for_transfers()].map(|bytes| bytes / MB)
        };
        assert_eq!(
            [50, 80, 90, 200, 50].map(&mut with_process_at),
            [[64, 54], [40, 24], [30, 14], [16, 10], [64, 54]]
        );
    }

    #[test]
    fn memory_that_was_freed_and_is_kept_for_later_shrinks_nothing() {
        const MB: u64 = 1 << 20;
        let cache = Arc::new(Cache::new(64 * MB));
        let budget = Budget::new(120 * MB, cache.clone());
        let [mut records, mut rest] = [(); 2].map(|()| budget.share());
        records.set(70 * MB);
        rest.set_to_rest_of(110 * MB, 110 * MB);
        assert_eq!(cache.capacity(), 16 * MB);
        drop(records);
        rest.set_to_rest_of(110 * MB, 0);
        assert_eq!(cache.capacity(), 64 * MB);
    }
}
