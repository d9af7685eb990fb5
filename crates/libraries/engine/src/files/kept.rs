//! The pages that a transaction has read in runs that gave way, so that its next run needn't wait for them again.
//!
//! The host's cache may hold fewer, so they lie in a temporary file. An image from one position stands for the page at
//! another only if every commit between them has reported its pages, and none has named this one. Any other change, such
//! as a restore, leaves a gap in those reports. Then the host is asked, as it is if the file fails.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_budget::{Budget, Changes};
use tidewell_core::Position;

use crate::storage::{Snapshot, Spilled};

/// They may take one part in this many of a database's fixed allowance of temporary space.
const SPILL_SHARE: u64 = 4;

pub struct KeptPages {
    pages: Spilled,
    bytes_max: u64,
    epoch: u64,
    /// Each image is from a position between these.
    oldest: Position,
    newest: Position,
    changes: Arc<Mutex<Changes>>,
}

impl KeptPages {
    /// Due under the write lock.
    pub(super) fn new(snapshot: &dyn Snapshot, budget: &Arc<Budget>) -> Option<Box<Self>> {
        let (at, epoch) = (snapshot.position(), snapshot.epoch());
        let (changes, bytes_max) = (budget.keepers.join(at), budget.config.spill_bytes_max / SPILL_SHARE);
        Some(
            Self { pages: Spilled::new(budget).ok()?, bytes_max, epoch, oldest: at, newest: at, changes }
                .into(),
        )
    }

    fn covers(&self, snapshot: &dyn Snapshot) -> bool {
        snapshot.epoch() == self.epoch && snapshot.position() >= self.oldest
    }

    pub(super) fn keep(&mut self, snapshot: &dyn Snapshot, page: u32, image: &[u8]) {
        let has_room = self.pages.count * (image.len() as u64) < self.bytes_max;
        if has_room && self.covers(snapshot) && !self.pages.has(page) {
            self.newest = self.newest.max(snapshot.position());
            if self.pages.insert(page, image).is_err() {
                self.bytes_max = 0;
            }
        }
    }

    pub(super) fn get(&self, snapshot: &dyn Snapshot, page: u32, page_bytes: usize) -> Option<Bytes> {
        let is_unchanged = |changes: &Changes| {
            changes.known_to >= self.newest.max(snapshot.position()) && !changes.pages.contains(page)
        };
        let holds = self.pages.has(page) && self.covers(snapshot) && is_unchanged(&self.changes.lock());
        let mut image = holds.then(|| vec![0; page_bytes])?;
        self.pages.read(page, &mut image).ok().map(|()| image.into())
    }
}
