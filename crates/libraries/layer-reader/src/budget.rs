//! One budget for a process's memory. Records, checkpoints and transfers take what they need of it, each up to a limit
//! of its own, and the cache has the rest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Cache;

/// With a page server's default memory, this keeps a link of 1 GB/s full.
const BYTES_A_TRANSFER_BYTE: u64 = 6;
/// Resizing locks every shard, so the cache shrinks and grows in this many steps.
const CACHE_STEPS: u64 = 32;
const CACHE_STEPS_MIN: u64 = 8;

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
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}
