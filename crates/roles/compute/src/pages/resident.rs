//! One database's share of the page cache: the newest committed image of each page that it holds.
//!
//! If the database keeps missing, it also has a [`Shelf`] for the pages that the clock drops. Every change that is merged
//! passes through here, and so reaches the shelf.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_allocator::prefetch;
use tidewell_core::{PageNo, Position};
use tidewell_engine::recycle_page;
use tidewell_sqlite_file::{INDEX_LEAF, Interior};

use super::budget::Budget;
use super::fetching::Version;
use super::shelf::Shelf;

/// What a page costs beyond its image, in the map, the ring and the allocator.
const ENTRY_BYTES: usize = 112;
/// The most of the reserve that one database takes.
const RESERVED_BYTES_MAX: usize = 16 << 20;
/// Of a page that is about to be read. The processor fetches the rest by itself.
const PREFETCHED_BYTES: usize = 512;

struct Held {
    /// Empty once the page has changed in a way that this compute didn't see, or has gone back to the shelf.
    image: Bytes,
    /// The image has been right since here, or earlier.
    since: Position,
    /// Read since the clock's hand last passed.
    referenced: bool,
    origin: Origin,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// A commit made it, and nothing has missed it.
    Written,
    Fetched,
    /// It came from the shelf for one transaction, and goes back once that has changed it.
    Borrowed,
}

impl Held {
    /// A busy table's new rows would fill the shelf, and are seldom read again.
    fn is_worth_shelving(&self, page: PageNo) -> bool {
        let is_searched = || self.image[0] == INDEX_LEAF || Interior::is_one(page.0, &self.image);
        !self.image.is_empty() && (self.origin != Origin::Written || is_searched())
    }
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
    /// The same for single pages that are on their way, which needn't share in what is dropped meanwhile.
    expected: FxHashMap<PageNo, Position>,
    shelf: Option<Arc<Mutex<Shelf>>>,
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
            expected: FxHashMap::default(),
            shelf: None,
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
        self.pages.is_empty() && self.shelf.as_ref().is_none_or(|shelf| shelf.lock().is_empty())
    }

    pub fn shelf(&self) -> Option<&Arc<Mutex<Shelf>>> {
        self.shelf.as_ref()
    }

    pub fn needs_shelf(&self) -> bool {
        self.shelf.as_ref().is_none_or(|shelf| shelf.lock().is_closed)
    }

    pub fn set_shelf(&mut self, shelf: Arc<Mutex<Shelf>>) {
        if let Some(old) = self.shelf.replace(shelf) {
            let mut old = old.lock();
            old.cut_to(0);
            self.dropped_since = self.dropped_since.max(old.dropped_since());
        }
    }

    pub fn is_shelved(&self, page: PageNo) -> bool {
        self.shelf.as_ref().is_some_and(|shelf| shelf.lock().has(page))
    }

    pub fn unshelved(&self, versions: &[Version]) -> Vec<Version> {
        let shelf = self.shelf.as_ref().map(|shelf| shelf.lock());
        versions.iter().filter(|(page, _)| !shelf.as_ref().is_some_and(|it| it.has(*page))).copied().collect()
    }

    /// What the clock could move to the shelf, if there is one.
    pub fn bytes_beside_shelf(&self) -> Option<usize> {
        let shelf = self.shelf.as_ref()?.lock();
        (!shelf.is_closed).then(|| if shelf.bytes_max == 0 { 0 } else { self.bytes - self.reserved_bytes })
    }

    /// Whether more pages would find a place, if the database can count on `share_bytes` of memory.
    pub fn has_room_to_fill(&self, share_bytes: usize, trusts_disk: bool) -> bool {
        match self.shelf.as_ref().map(|shelf| shelf.lock()).filter(|shelf| shelf.bytes_max > 0) {
            _ if self.budget.has_free_room() => true,
            Some(shelf) => trusts_disk && shelf.has_room(),
            None => self.bytes < share_bytes / 2,
        }
    }

    /// These pages are absent, and have been asked for.
    pub fn expect(&mut self, pages: &[PageNo]) {
        for &page in pages {
            if let Some(since) = self.absent_since(page) {
                self.expected.insert(page, since);
            }
        }
    }

    pub fn stop_expecting(&mut self, pages: &[PageNo]) {
        pages.iter().for_each(|page| _ = self.expected.remove(page));
        if self.expected.is_empty() {
            self.expected.shrink_to_fit();
        }
    }

    /// Another transaction is about to need the page, so it isn't to go back to the shelf before that.
    pub fn retain(&mut self, page: PageNo) {
        if let Some(held) = self.pages.get_mut(&page).filter(|held| held.origin == Origin::Borrowed) {
            held.origin = Origin::Fetched;
        }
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

    /// Takes a change that is being merged.
    pub fn change(&mut self, page: PageNo, since: Position, image: Bytes) {
        if (self.shelf.is_none() && self.expected.is_empty()) || self.change_elsewhere(page, since, &image) {
            self.insert(page, since, image, None);
        } else {
            recycle_page(image);
        }
    }

    /// Gives whether memory is to keep the image.
    #[inline(never)]
    fn change_elsewhere(&mut self, page: PageNo, since: Position, image: &Bytes) -> bool {
        self.expected.remove(&page);
        let Some(mut shelf) = self.shelf.as_ref().map(|shelf| shelf.lock()) else { return true };
        let held = self.pages.get_mut(&page);
        shelf.change(page, since, held.as_ref().map_or(&[], |held| &held.image), image);
        let goes_back = |held: &&mut Held| held.origin == Origin::Borrowed && self.budget.is_tight();
        let Some(held) = held.filter(goes_back).filter(|_| shelf.keep(page, since, image)) else {
            return true;
        };
        let old = std::mem::take(&mut held.image);
        (held.referenced, held.origin) = (false, Origin::Fetched);
        drop(shelf);
        self.account(0, old.len());
        recycle_page(old);
        false
    }

    /// Takes the newest merged image of a page that was missing.
    pub fn admit(&mut self, page: PageNo, since: Position, image: Bytes, origin: Origin) {
        // Whoever has it already may be about to need it.
        let origin = if self.peek(page).is_some() { Origin::Fetched } else { origin };
        self.insert(page, since, image, Some(origin));
    }

    /// The same for a page that nothing needs yet, which takes no other's place in memory if the shelf has room.
    pub fn admit_unneeded(&mut self, page: PageNo, since: Position, image: Bytes) {
        let shelf = self.shelf.as_ref().filter(|_| self.budget.is_tight());
        if !shelf.is_some_and(|shelf| shelf.lock().keep(page, since, &image)) {
            self.admit(page, since, image, Origin::Fetched);
        }
    }

    fn insert(&mut self, page: PageNo, since: Position, image: Bytes, origin: Option<Origin>) {
        let added = image.len() + ENTRY_BYTES;
        let removed = match self.pages.entry(page) {
            Entry::Occupied(mut slot) => {
                let (referenced, origin) = (slot.get().referenced, origin.unwrap_or(slot.get().origin));
                let old = slot.insert(Held { image, since, referenced, origin }).image;
                let removed = old.len() + ENTRY_BYTES;
                recycle_page(old);
                removed
            }
            Entry::Vacant(slot) => {
                slot.insert(Held {
                    image,
                    since,
                    referenced: false,
                    origin: origin.unwrap_or(Origin::Written),
                });
                self.ring.push_back(page);
                0
            }
        };
        self.account(added, removed);
    }

    /// If memory lacks the page, a position after which no change to it has been merged. The clock drops pages that have
    /// long been left alone, so this is usually well in the past.
    pub fn absent_since(&self, page: PageNo) -> Option<Position> {
        let shelf = self.shelf.as_ref().map(|shelf| shelf.lock());
        let own = || {
            shelf.as_ref().and_then(|shelf| shelf.since(page)).or_else(|| self.expected.get(&page).copied())
        };
        let dropped =
            || shelf.iter().map(|shelf| shelf.dropped_since()).fold(self.dropped_since, Position::max);
        self.peek(page).is_none().then(|| own().unwrap_or_else(dropped))
    }

    /// The page has changed at this position, to an image that isn't known.
    pub fn forget(&mut self, page: PageNo, position: Position) {
        self.dropped_since = self.dropped_since.max(position);
        self.expected.remove(&page);
        self.shelf.iter().for_each(|shelf| shelf.lock().forget(page));
        if let Some(held) = self.pages.get_mut(&page) {
            let removed = std::mem::take(&mut held.image).len();
            self.account(0, removed);
        }
    }

    /// Moves the hand past a part of the ring, dropping the pages that nobody read since it last came by.
    /// The part is the same for every database, so that all pages age at one rate.
    pub fn sweep(&mut self) {
        let (mut removed, mut shelf) = (0, self.shelf.as_ref().map(|shelf| shelf.lock()));
        // Shelving a page takes ten times as long as dropping it, and the database's commits wait meanwhile.
        for _ in 0..self.ring.len().div_ceil(16).min(if shelf.is_some() { 512 } else { 4096 }) {
            let is_over = |_: &mut PageNo| self.bytes - removed > self.reserved_bytes;
            let Some(page) = self.ring.pop_front_if(is_over) else { break };
            let Entry::Occupied(mut slot) = self.pages.entry(page) else {
                unreachable!("the ring lists keys")
            };
            if std::mem::take(&mut slot.get_mut().referenced) {
                self.ring.push_back(page);
            } else {
                let held = slot.remove();
                let is_shelved = shelf.as_mut().is_some_and(|shelf| {
                    shelf.has(page)
                        || held.is_worth_shelving(page) && shelf.keep(page, held.since, &held.image)
                });
                if !is_shelved {
                    self.dropped_since = self.dropped_since.max(held.since);
                }
                removed += held.image.len() + ENTRY_BYTES;
            }
        }
        drop(shelf);
        if self.pages.len() < self.pages.capacity() / 8 {
            self.pages.shrink_to_fit();
            self.ring.shrink_to_fit();
        }
        self.account(0, removed);
    }

    /// Gives the pages away, which are as of `merged`, and leaves none.
    #[must_use]
    pub fn take(&mut self, merged: Position) -> Self {
        let mut taken = std::mem::replace(self, Self::new(self.budget.clone()));
        taken.expected = FxHashMap::default();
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
