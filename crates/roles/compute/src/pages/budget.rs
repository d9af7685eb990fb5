//! How many bytes the page cache holds, for all databases together.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::sync::Notify;

const RESERVE_BYTES: usize = 32 << 20;
const UNWRITTEN_BYTES_MIN: usize = 256 << 10;

pub struct Budget {
    used_bytes: AtomicUsize,
    /// The part of that which is changes not yet merged.
    recent_bytes: AtomicUsize,
    /// What the reserve covers, which `used_bytes` leaves out.
    pub(super) reserved_bytes: AtomicUsize,
    /// The part of `used_bytes` that shelves take for their indexes and differences, and for pages that wait to be written.
    shelved_bytes: AtomicUsize,
    unwritten_bytes: AtomicUsize,
    bytes_max: usize,
    /// From when it is exceeded until a quarter of it is unused.
    is_full: AtomicBool,
    pub(super) exceeded: Notify,
    pub(super) shelves_need_care: Notify,
}

impl Budget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self {
            used_bytes: 0.into(),
            recent_bytes: 0.into(),
            reserved_bytes: 0.into(),
            shelved_bytes: 0.into(),
            unwritten_bytes: 0.into(),
            bytes_max,
            is_full: false.into(),
            exceeded: Notify::new(),
            shelves_need_care: Notify::new(),
        })
    }

    pub fn change(&self, added: usize, removed: usize) {
        if added > removed {
            if self.used_bytes.fetch_add(added - removed, Relaxed) > self.bytes_max {
                self.is_full.store(true, Relaxed);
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

    pub fn change_shelved(&self, added: usize, removed: usize) {
        self.shelved_bytes.fetch_add(added.wrapping_sub(removed), Relaxed);
        self.change(added, removed);
    }

    pub fn change_unwritten(&self, added: usize, removed: usize) {
        self.unwritten_bytes.fetch_add(added.wrapping_sub(removed), Relaxed);
        self.change(added, removed);
        if added > 0 {
            self.shelves_need_care.notify_one();
        }
    }

    pub fn recent_bytes(&self) -> usize {
        self.recent_bytes.load(Relaxed)
    }

    pub fn shelved_bytes(&self) -> usize {
        self.shelved_bytes.load(Relaxed)
    }

    /// How much of their part of the budget the shelves' indexes and differences have left, from one down to zero.
    pub fn room_for_shelves(&self) -> f64 {
        (1.0 - self.shelved_bytes() as f64 / (self.bytes_max / 16 * 9) as f64).max(0.0)
    }

    /// The same for differences, which must leave room for the indexes to grow.
    pub fn room_for_differences(&self) -> f64 {
        (2.0 * self.room_for_shelves()).min(1.0)
    }

    /// How much of their part of the budget the pages that wait to be written have taken.
    pub fn unwritten_share(&self) -> f64 {
        self.unwritten_bytes.load(Relaxed) as f64 / (self.bytes_max / 8).max(UNWRITTEN_BYTES_MIN) as f64
    }

    /// What is used, less the pages that are leaving for the disk. The clock would otherwise send more and more after them.
    pub fn staying_bytes(&self) -> usize {
        self.used_bytes().saturating_sub(self.unwritten_bytes.load(Relaxed).min(self.bytes_max / 8))
    }

    /// Another page would soon cost some page its place.
    pub fn is_tight(&self) -> bool {
        self.used_bytes() > self.bytes_max - self.bytes_max / 16
    }

    /// The room that the clock makes in a full cache isn't free, since whatever takes it has the clock drop as much again.
    pub fn has_free_room(&self) -> bool {
        if self.used_bytes() < self.bytes_max / 4 * 3 {
            self.is_full.store(false, Relaxed);
        }
        !self.is_tight() && !self.is_full.load(Relaxed)
    }

    /// Changes one database's part of the reserve from `held` to `wanted`, or as near as it can, and gives the new part.
    pub fn reserve(&self, held: usize, wanted: usize) -> usize {
        let part = |all: usize| wanted.min(RESERVE_BYTES - (all - held));
        part(self.reserved_bytes.update(Relaxed, Relaxed, |all| all - held + part(all)))
    }

    /// Changes that old snapshots hold back would otherwise push out every page, of every database.
    pub fn has_too_much_recent(&self) -> bool {
        self.recent_bytes() > self.bytes_max / 4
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
