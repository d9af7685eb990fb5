//! Tells each thread that its [view](crate::view) is out of date.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

/// Names one version of one node's fleet, since a process may hold several nodes.
pub(crate) struct Stamp(pub AtomicU64);

impl Stamp {
    pub fn new() -> Self {
        static LAST: AtomicU64 = AtomicU64::new(0);
        Self((LAST.fetch_add(1, Relaxed) + 1).into())
    }

    /// Call it under the fleet's lock, so that whoever is woken by the change sees it.
    pub fn renew(&self) {
        self.0.store(Self::new().0.into_inner(), Release);
    }
}
