//! One database's share of the page cache: the newest committed image of each page that it holds.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_allocator::prefetch;
use tidewell_core::{PageNo, Position};
use tidewell_engine::recycle_page;

use super::budget::Budget;

/// What a page costs beyond its image, in the map, the ring and the allocator.
const ENTRY_BYTES: usize = 112;
/// The most of the reserve that one database takes.
const RESERVED_BYTES_MAX: usize = 16 << 20;
/// Of a page that is about to be read. The processor fetches the rest by itself.
const PREFETCHED_BYTES: usize = 512;

struct Held {
    /// Empty once the page has changed in a way that this compute didn't see.
    image: Bytes,
    /// The image has been right since here, or earlier.
    since: Position,
    /// Read since the clock's hand last passed.
    referenced: bool,
}

pub struct Resident {
    pages: FxHashMap<PageNo, Held>,
    /// The clock: each key of `pages` once, with the hand at the front.
    ring: VecDeque<PageNo>,
    bytes: usize,
    /// The part of those that is charged to the reserve, and not to the budget.
    reserved_bytes: usize,
    uses_reserve: bool,
    /// No page that has been dropped had changed after this.
    dropped_since: Position,
    budget: Arc<Budget>,
}

impl Resident {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self {
            pages: FxHashMap::default(),
            ring: VecDeque::new(),
            bytes: 0,
            reserved_bytes: 0,
            uses_reserve: false,
            dropped_since: Position(0),
            budget,
        }
    }

    pub fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn use_reserve(&mut self, uses_reserve: bool) {
        self.uses_reserve = uses_reserve;
        self.account(0, 0);
    }

    /// Whether a page that has been fetched is worth keeping.
    pub fn has_room(&self) -> bool {
        self.uses_reserve || !self.budget.is_far_exceeded()
    }

    pub fn get(&mut self, page: PageNo, at: Position) -> Option<&Bytes> {
        let held = self.pages.get_mut(&page).filter(|held| held.since <= at && !held.image.is_empty())?;
        held.referenced = true;
        // Its caller first waits for the image's count of references, which lies elsewhere.
        prefetch(&held.image[..PREFETCHED_BYTES.min(held.image.len())]);
        Some(&held.image)
    }

    pub fn peek(&self, page: PageNo) -> Option<&Bytes> {
        self.pages.get(&page).map(|held| &held.image).filter(|image| !image.is_empty())
    }

    pub fn insert(&mut self, page: PageNo, since: Position, image: Bytes) {
        let added = image.len() + ENTRY_BYTES;
        let removed = match self.pages.entry(page) {
            Entry::Occupied(mut slot) => {
                let referenced = slot.get().referenced;
                let old = slot.insert(Held { image, since, referenced }).image;
                let removed = old.len() + ENTRY_BYTES;
                recycle_page(old);
                removed
            }
            Entry::Vacant(slot) => {
                slot.insert(Held { image, since, referenced: false });
                self.ring.push_back(page);
                0
            }
        };
        self.account(added, removed);
    }

    /// If the page isn't held, a position after which no change to it has been merged. The clock drops pages that have
    /// long been left alone, so this is usually well in the past.
    pub fn absent_since(&self, page: PageNo) -> Option<Position> {
        self.peek(page).is_none().then_some(self.dropped_since)
    }

    /// The page has changed at this position, to an image that isn't known.
    pub fn forget(&mut self, page: PageNo, position: Position) {
        self.dropped_since = self.dropped_since.max(position);
        if let Some(held) = self.pages.get_mut(&page) {
            let removed = std::mem::take(&mut held.image).len();
            self.account(0, removed);
        }
    }

    /// Moves the hand past a part of the ring, dropping the pages that nobody read since it last came by.
    /// The part is the same for every database, so that all pages age at one rate.
    pub fn sweep(&mut self) {
        let mut removed = 0;
        for _ in 0..self.ring.len().div_ceil(16).min(4096) {
            let is_over = |_: &mut PageNo| self.bytes - removed > self.reserved_bytes;
            let Some(page) = self.ring.pop_front_if(is_over) else { break };
            let Entry::Occupied(mut slot) = self.pages.entry(page) else {
                unreachable!("the ring lists keys")
            };
            if std::mem::take(&mut slot.get_mut().referenced) {
                self.ring.push_back(page);
            } else {
                let Held { image, since, .. } = slot.remove();
                self.dropped_since = self.dropped_since.max(since);
                removed += image.len() + ENTRY_BYTES;
            }
        }
        if self.pages.len() < self.pages.capacity() / 8 {
            self.pages.shrink_to_fit();
            self.ring.shrink_to_fit();
        }
        self.account(0, removed);
    }

    /// Gives the pages away, which are as of `merged`, and leaves none.
    #[must_use]
    pub fn take(&mut self, merged: Position) -> Self {
        let taken = std::mem::replace(self, Self::new(self.budget.clone()));
        self.dropped_since = merged;
        taken
    }

    fn account(&mut self, added: usize, removed: usize) {
        let charged = self.bytes - self.reserved_bytes;
        self.bytes = self.bytes + added - removed;
        let wanted = if self.uses_reserve { self.bytes.min(RESERVED_BYTES_MAX) } else { 0 };
        if wanted != self.reserved_bytes {
            self.reserved_bytes = self.budget.reserve(self.reserved_bytes, wanted);
        }
        self.budget.change(self.bytes - self.reserved_bytes, charged);
    }
}

impl Drop for Resident {
    fn drop(&mut self) {
        self.account(0, self.bytes);
    }
}
