//! Read-ahead for a scan whose rows overflow.
//!
//! A page server sends a chain's following pages with one that is missed, but that is still a call for each row, and a
//! trip to the store for each chain that is too long to lie beside its leaf. So the chains of the leaves to come are
//! followed side by side. That begins once the statement has missed a few overflow pages, and asks for no more than a
//! few times what the statement goes on to read.

use tidewell_core::PageNo;
use tidewell_sqlite_file::{TREE_SHAPE, header, next_overflow};

use super::{cached, existing};
use crate::storage::Snapshot;

const MISSES_BEFORE_TRUST: usize = 4;
/// The rest of a longer chain takes few calls for its size.
const CHAIN_PAGES_MAX: u32 = 32;
const ASKED_A_PAGE_READ: usize = 8;
/// Looking for pages that have arrived is worth it at a miss, and once in this many reads.
const READS_A_LOOK: usize = 64;

#[derive(Default)]
pub struct Overflow {
    /// The overflow pages that SQLite has read since it first missed one, and those of them that it missed.
    reads: usize,
    misses: usize,
    asked: usize,
    /// Each chain's next page, and how many are left with it.
    following: Vec<(u32, u32)>,
}

impl Overflow {
    pub fn is_on(&self) -> bool {
        self.misses >= MISSES_BEFORE_TRUST
    }

    /// SQLite has read this page. Gives whether it is time to [`Self::follow`].
    pub fn note(&mut self, page: u32, image: &[u8], was_missed: bool) -> bool {
        if (self.misses == 0 && !was_missed) || TREE_SHAPE.next_in_chain(PageNo(page), image).is_none() {
            return false;
        }
        self.reads += 1;
        self.misses += usize::from(was_missed);
        self.is_on() && (was_missed || self.reads.is_multiple_of(READS_A_LOOK))
    }

    /// Takes on the chains of a leaf's rows, and gives how many pages they have. `None` if it must wait.
    pub fn add(&mut self, snapshot: &dyn Snapshot, leaf: u32) -> Option<usize> {
        let has_earned_it = self.asked < self.reads * ASKED_A_PAGE_READ;
        let image = cached(snapshot, leaf).filter(|_| has_earned_it)?;
        let shape = TREE_SHAPE.reserving(header::reserved_bytes(&snapshot.cached(PageNo(1))?));
        let before = self.asked;
        for chain in shape.chains(PageNo(leaf), &image) {
            self.following.push((chain.first.0, chain.pages.min(CHAIN_PAGES_MAX)));
            self.asked += chain.pages as usize;
        }
        Some(self.asked - before)
    }

    /// Goes along each chain as far as it has arrived, and gives the pages to ask for.
    pub fn follow(&mut self, snapshot: &dyn Snapshot) -> impl Iterator<Item = u32> {
        self.following.retain_mut(|(page, left)| {
            while *left > 0
                && let Some(image) = cached(snapshot, *page)
            {
                (*page, *left) = (next_overflow(&image), *left - 1);
            }
            *left > 0 && existing(snapshot, *page).is_some()
        });
        self.following.iter().map(|(page, _)| *page)
    }
}
