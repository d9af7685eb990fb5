//! Read-ahead for a scan whose rows overflow to pages that lie anywhere in the file.
//!
//! Each page of a chain names the next, so a chain can't be hurried, but those of the leaves to come can be followed
//! side by side. It begins once the statement has missed a few such pages, and asks for no more than a few times what
//! the statement goes on to read.
//!
//! ```text
//! leaf:     | kind: u8 | .. | cells: u16 at 3 | .. | pointers: u16.. at 8 |
//! cell:     | payload's length | in a table, the rowid | the payload's start | its first overflow page: u32 |
//! overflow: | the next page: u32 | more of the payload |
//! ```

use tidewell_core::PageNo;

use super::interior::{INDEX_LEAF, Interior, TABLE_LEAF, read_varint};
use super::{cached, existing};
use crate::Snapshot;

const JUMPS_BEFORE_TRUST: usize = 4;
/// Overflow pages that follow each other for longer than this are better read ahead by number.
const CHAIN_PAGES_MAX: usize = 32;
const ASKED_A_PAGE_READ: usize = 4;
/// Looking for pages that have arrived is worth it at a miss, and once in this many reads.
const READS_A_LOOK: usize = 16;

#[derive(Default)]
pub struct Overflow {
    /// The overflow pages that SQLite has read, and those of them that it missed far from the one before.
    reads: usize,
    jumps: usize,
    is_on: bool,
    asked: usize,
    /// Each chain's next page, and how many are left with it.
    following: Vec<(u32, usize)>,
}

impl Overflow {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// SQLite has read this page. Gives whether it is time to [`Self::follow`].
    pub fn note(&mut self, page: u32, image: &[u8], is_jump: bool) -> bool {
        if (self.jumps == 0 && !is_jump)
            || Interior::is_one(page, image)
            || [INDEX_LEAF, TABLE_LEAF].contains(&image[0])
        {
            return false;
        }
        self.reads += 1;
        self.jumps += usize::from(is_jump);
        self.is_on |= self.jumps >= JUMPS_BEFORE_TRUST && self.reads <= self.jumps * CHAIN_PAGES_MAX;
        self.is_on && (is_jump || self.reads.is_multiple_of(READS_A_LOOK))
    }

    /// Takes on the chains of a leaf's rows, and gives how many pages they have. `None` if it must wait.
    pub fn add(&mut self, snapshot: &dyn Snapshot, leaf: u32) -> Option<usize> {
        let has_earned_it = self.asked < self.reads * ASKED_A_PAGE_READ;
        let image = cached(snapshot, leaf).filter(|_| has_earned_it)?;
        let usable = image.len() - usize::from(snapshot.cached(PageNo(1))?[20]);
        let cells = u16::from_be_bytes([image[3], image[4]]);
        let before = self.asked;
        for (first, pages) in (0..cells.into()).filter_map(|cell| chain(&image, usable, cell)) {
            self.following.push((first, pages.min(CHAIN_PAGES_MAX)));
            self.asked += pages.min(CHAIN_PAGES_MAX);
        }
        Some(self.asked - before)
    }

    /// Goes along each chain as far as it has arrived, and gives the pages to ask for.
    pub fn follow(&mut self, snapshot: &dyn Snapshot) -> impl Iterator<Item = u32> {
        self.following.retain_mut(|(page, left)| {
            while *left > 0
                && let Some(image) = cached(snapshot, *page)
            {
                (*page, *left) = (u32::from_be_bytes([image[0], image[1], image[2], image[3]]), *left - 1);
            }
            *left > 0 && existing(snapshot, *page).is_some()
        });
        self.following.iter().map(|(page, _)| *page)
    }
}

/// The first page and the length of a cell's chain. The bytes are untrusted.
fn chain(leaf: &[u8], usable: usize, cell: usize) -> Option<(u32, usize)> {
    let start = u16::from_be_bytes(*leaf.get(8 + 2 * cell..)?.first_chunk()?);
    let mut rest = leaf.get(start.into()..)?;
    let mut varint = || {
        let (value, length) = read_varint(rest)?;
        rest = &rest[length..];
        Some(value)
    };
    let payload = usize::try_from(varint()?).ok()?;
    let local_max = match leaf[0] {
        TABLE_LEAF => varint().map(|_rowid| usable - 35)?,
        INDEX_LEAF => (usable - 12) * 64 / 255 - 23,
        _ => return None,
    };
    let local_min = (usable - 12) * 32 / 255 - 23;
    let local = local_min + (payload > local_max).then(|| payload - local_min)? % (usable - 4);
    let local = if local <= local_max { local } else { local_min };
    let first = u32::from_be_bytes(*rest.get(local..)?.first_chunk()?);
    Some((first, (payload - local).div_ceil(usable - 4)))
}
