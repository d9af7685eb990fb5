//! How many bytes the page cache holds, for all databases together.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Notify;

const RESERVE_BYTES: usize = 32 << 20;

pub struct Budget {
    used_bytes: AtomicUsize,
    /// The part of that which is changes not yet merged.
    recent_bytes: AtomicUsize,
    /// What the reserve covers, which `used_bytes` leaves out.
    pub(super) reserved_bytes: AtomicUsize,
    bytes_max: usize,
    pub(super) exceeded: Notify,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self {
            used_bytes: 0.into(),
            recent_bytes: 0.into(),
            reserved_bytes: 0.into(),
            bytes_max,
            exceeded: Notify::new(),
        })
    }

    pub fn change(&self, added: usize, removed: usize) {
        if added > removed {
            if self.used_bytes.fetch_add(added - removed, Relaxed) > self.bytes_max {
                self.exceeded.notify_one();
            }
        } else if added < removed {
            self.used_bytes.fetch_sub(removed - added, Relaxed);
        }
    }

    pub fn change_recent(&self, added: usize, removed: usize) {
        self.recent_bytes.fetch_add(added.wrapping_sub(removed), Relaxed);
        self.change(added, removed);
    }

    /// Changes one database's part of the reserve from `held` to `wanted`, or as near as it can, and gives the new part.
    pub fn reserve(&self, held: usize, wanted: usize) -> usize {
        let part = |all: usize| wanted.min(RESERVE_BYTES - (all - held));
        part(self.reserved_bytes.update(Relaxed, Relaxed, |all| all - held + part(all)))
    }

    /// Changes that old snapshots hold back would otherwise push out every page, of every database.
    pub fn has_too_much_recent(&self) -> bool {
        self.recent_bytes.load(Relaxed) > self.bytes_max / 4
    }

    pub fn bytes_max(&self) -> usize {
        self.bytes_max
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// The clock is not keeping up, or has nothing left to drop.
    pub fn is_far_exceeded(&self) -> bool {
        self.used_bytes() > self.bytes_max + self.bytes_max / 8
    }
}
