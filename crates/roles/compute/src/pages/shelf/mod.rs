//! One database's share of the disk cache: which place in its file has each page. No I/O.
//!
//! A hot writer changes a few bytes of each leaf that it reads, and writing that back would wear a disk out in weeks. So a
//! change is kept in memory as a difference, and the page is written again only when it has too many of those.
//!
//! A page here is right from its `since` up to the last merged change, because [`super::resident::Resident`] reports each.

mod places;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_core::diff::{Origin, Piece, Pieces};
use tidewell_core::{PageNo, PageSize, Position, checksum, diff};
use tidewell_direct_io::SECTOR_BYTES;

use self::places::Places;
use super::budget::Budget;

/// What a slot costs in memory, with its entry in the map and a free place.
const SLOT_BYTES: usize = 64;
/// What the allocator adds to a page's differences, on average.
const ALLOCATION_BYTES: usize = 16;
/// While memory is plentiful, a page's differences may take this part of its size.
const PAGE_BYTES_A_DIFFERENCES_BYTE: usize = 4;
/// The hand looks at this many slots for one to reuse.
const STEPS_A_REPLACEMENT: usize = 8;
/// The page has been written or recalled since the hand last passed.
const IS_USED: u32 = 1 << 31;

struct Slot {
    page: PageNo,
    /// Of the page with its differences.
    checksum: u32,
    since: Position,
    place: u32,
    /// The shelf's count of recalls at this page's last, or zero. It wraps, and leaves its top bit to [`IS_USED`].
    recalled_at: u32,
    /// The oldest first, each after its length as a `u16`.
    differences: Box<[u8]>,
}

pub struct Shelf {
    page_size: PageSize,
    indexes: FxHashMap<PageNo, u32>,
    slots: Vec<Slot>,
    places: Places,
    /// What the file is yet to have in these places.
    unwritten: BTreeMap<u32, (PageNo, Bytes)>,
    /// It goes round the slots, and drops the pages that aren't used.
    hand: usize,
    recalls: u32,
    /// No page that has left had changed after this.
    dropped_since: Position,
    /// The file may grow to this.
    pub bytes_max: u64,
    /// Absent until the first write.
    pub file: Option<Arc<File>>,
    /// It takes no more pages, and a new shelf may take its place.
    pub is_closed: bool,
    memory_bytes: usize,
    budget: Arc<Budget>,
}

/// How to make one version of a page. It stays right whatever becomes of the shelf.
pub struct Recipe {
    pub page: PageNo,
    /// Where in the file its base is.
    pub offset: u64,
    /// The base itself, if the file may lack it.
    pub unwritten: Option<Bytes>,
    /// How many pages the shelf has recalled since it last recalled this one.
    pub distance: u32,
    checksum: u32,
    differences: Box<[u8]>,
}

impl Recipe {
    /// `None` unless the base is the one that was written.
    pub fn make(&self, base: &[u8]) -> Option<Bytes> {
        let (mut image, mut rest) = (base.to_vec(), &self.differences[..]);
        let (mut ranges, mut bytes) = (Vec::new(), Vec::new());
        while let Some((length, after)) = rest.split_first_chunk() {
            let steps;
            (steps, rest) = after.split_at(u16::from_le_bytes(*length).into());
            // Most of the page stays where it is, so only the rest is copied: all of it out, and then in.
            for piece in Pieces::new(steps, self.page, image.len()) {
                let Piece { start, end, origin } = piece.ok()?;
                bytes.extend_from_slice(match origin {
                    Origin::Copy(_, offset) if offset == start => continue,
                    Origin::Copy(_, offset) => &image[offset..][..end - start],
                    Origin::Literal(bytes) => bytes,
                });
                ranges.push(start..end);
            }
            let mut left = &bytes[..];
            for range in ranges.drain(..) {
                image[range.clone()].copy_from_slice(left.split_off(..range.len())?);
            }
            bytes.clear();
        }
        (checksum(&image) == self.checksum).then(|| image.into())
    }
}

fn cost_of(differences: &[u8]) -> usize {
    if differences.is_empty() { 0 } else { differences.len() + ALLOCATION_BYTES }
}

impl Shelf {
    pub fn new(page_size: PageSize, budget: Arc<Budget>) -> Self {
        Self {
            page_size,
            indexes: FxHashMap::default(),
            slots: Vec::new(),
            places: Places::default(),
            unwritten: BTreeMap::new(),
            hand: 0,
            recalls: 0,
            dropped_since: Position(0),
            bytes_max: 0,
            file: None,
            is_closed: false,
            memory_bytes: 0,
            budget,
        }
    }

    /// What a page takes in the file.
    pub fn slot_bytes(&self) -> usize {
        self.page_size.bytes().max(SECTOR_BYTES)
    }

    pub fn file_bytes(&self) -> u64 {
        self.offset(self.places.count())
    }

    /// The part of the file that has pages.
    pub fn held_bytes(&self) -> usize {
        self.slots.len() * self.slot_bytes()
    }

    pub fn offset(&self, place: u32) -> u64 {
        u64::from(place) * self.slot_bytes() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn recalls(&self) -> u32 {
        self.recalls
    }

    pub fn dropped_since(&self) -> Position {
        self.dropped_since
    }

    /// If the page is here, the position since which it hasn't changed.
    pub fn since(&self, page: PageNo) -> Option<Position> {
        Some(self.slots[self.index(page)?].since)
    }

    pub fn has(&self, page: PageNo) -> bool {
        self.indexes.contains_key(&page)
    }

    fn index(&self, page: PageNo) -> Option<usize> {
        self.indexes.get(&page).map(|&index| index as usize)
    }

    fn may_grow(&self) -> bool {
        self.file_bytes() < self.bytes_max
    }

    /// Whether it could take another page without dropping one.
    pub fn has_room(&self) -> bool {
        (self.places.has_free() || self.may_grow()) && self.budget.room_for_shelves() > 0.0
    }

    /// Takes the newest merged image of a page, unless it has that. False if it has no room.
    pub fn keep(&mut self, page: PageNo, since: Position, image: &Bytes) -> bool {
        if self.has(page) {
            return true;
        }
        if self.is_closed || self.budget.unwritten_share() >= 1.0 {
            return false;
        }
        for _ in 0..STEPS_A_REPLACEMENT {
            if !self.has_room() {
                self.move_hand();
            }
        }
        if !self.has_room() {
            return false;
        }
        let (place, checksum) = (self.places.take(self.may_grow()), checksum(image));
        self.indexes.insert(page, self.slots.len() as u32);
        self.slots.push(Slot {
            page,
            checksum,
            since,
            place,
            recalled_at: IS_USED,
            differences: Box::default(),
        });
        self.account(SLOT_BYTES, 0);
        self.unwritten.insert(place, (page, image.clone()));
        self.budget.change_unwritten(image.len(), 0);
        true
    }

    /// A change to the page has been merged. Its copy follows, if the old image is known and there is room, and else goes.
    pub fn change(&mut self, page: PageNo, since: Position, old: &[u8], new: &[u8]) {
        let Some(index) = self.index(page) else { return };
        let slot = &mut self.slots[index];
        // As memory fills, pages are written sooner, which frees it.
        let room = (new.len() / PAGE_BYTES_A_DIFFERENCES_BYTE) as f64 * self.budget.room_for_differences();
        let found = (!old.is_empty()).then(|| diff::between([(page, Some(old), new)].into_iter()).remove(0));
        match found {
            Some((checksum, Some(steps))) if slot.differences.len() + steps.len() <= room as usize => {
                let differences =
                    [&slot.differences[..], &(steps.len() as u16).to_le_bytes(), &steps].concat();
                let (added, removed) = (cost_of(&differences), cost_of(&slot.differences));
                (slot.checksum, slot.since, slot.differences) = (checksum, since, differences.into());
                self.account(added, removed);
            }
            _ => self.forget(page),
        }
    }

    /// Its owner has the page's newer image, or has noted that it lacks one.
    pub fn forget(&mut self, page: PageNo) {
        self.release(page);
    }

    /// `at` may not be above the last merged change.
    pub fn recall(&mut self, page: PageNo, at: Position) -> Option<Recipe> {
        let index = self.index(page)?;
        let offset = self.offset(self.slots[index].place);
        let slot = Some(&mut self.slots[index]).filter(|slot| slot.since <= at)?;
        self.recalls = self.recalls.wrapping_add(1);
        let distance = match std::mem::replace(&mut slot.recalled_at, self.recalls | IS_USED) & !IS_USED {
            0 => u32::MAX,
            last => self.recalls.wrapping_sub(last) & !IS_USED,
        };
        let unwritten = self.unwritten.get(&slot.place).map(|(_, image)| image.clone());
        let differences = slot.differences.clone();
        Some(Recipe { page, offset, unwritten, distance, checksum: slot.checksum, differences })
    }

    /// The recipe gave no page. Gives whether the disk is to blame, which it isn't if the slot has changed since.
    pub fn reject(&mut self, recipe: &Recipe) -> bool {
        let is_same = self
            .index(recipe.page)
            .map(|index| &self.slots[index])
            .is_some_and(|slot| self.offset(slot.place) == recipe.offset && slot.checksum == recipe.checksum);
        if is_same {
            self.evict(recipe.page);
        }
        is_same
    }

    /// Some of the places to be written, with their images. They must be [written](Self::written) before the next are taken.
    pub fn to_write(&self, bytes_max: usize) -> Vec<(u32, Bytes)> {
        let all = self.unwritten.iter().map(|(place, (_, image))| (*place, image.clone()));
        all.take(bytes_max / self.slot_bytes()).collect()
    }

    pub fn written(&mut self, batch: &[(u32, Bytes)], has_succeeded: bool) {
        for (place, image) in batch {
            // Otherwise the place has been given to another image meanwhile.
            if let Some(&(page, _)) = self.unwritten.get(place).filter(|it| it.1.as_ptr() == image.as_ptr()) {
                match has_succeeded {
                    true => self.take_unwritten(*place),
                    false => self.evict(page),
                }
            }
        }
    }

    /// Moves the hand past this part of the slots, dropping the pages that haven't been used since it last came by.
    pub fn age(&mut self, part: f64) {
        (0..(self.slots.len() as f64 * part).ceil() as usize).for_each(|_| self.move_hand());
    }

    /// Gives up all but the start of the file.
    pub fn cut_to(&mut self, bytes: u64) {
        if bytes < self.file_bytes() {
            let kept = (bytes / self.slot_bytes() as u64) as u32;
            let cut_off = self.slots.iter().rev().filter(|slot| slot.place >= kept);
            Vec::from_iter(cut_off.map(|slot| slot.page)).into_iter().for_each(|page| self.evict(page));
            self.places.cut_to(kept);
            self.slots.shrink_to(2 * self.slots.len());
            self.indexes.shrink_to(2 * self.slots.len());
        }
    }

    fn move_hand(&mut self) {
        self.hand = if self.hand + 1 < self.slots.len() { self.hand + 1 } else { 0 };
        match self.slots.get_mut(self.hand) {
            Some(slot) if slot.recalled_at & IS_USED != 0 => slot.recalled_at &= !IS_USED,
            Some(&mut Slot { page, .. }) => self.evict(page),
            None => {}
        }
    }

    fn evict(&mut self, page: PageNo) {
        if let Some(since) = self.release(page) {
            self.dropped_since = self.dropped_since.max(since);
        }
    }

    fn release(&mut self, page: PageNo) -> Option<Position> {
        let index = self.indexes.remove(&page)?;
        let slot = self.slots.swap_remove(index as usize);
        if let Some(moved) = self.slots.get(index as usize) {
            self.indexes.insert(moved.page, index);
        }
        self.take_unwritten(slot.place);
        self.places.leave(slot.place);
        self.account(0, SLOT_BYTES + cost_of(&slot.differences));
        Some(slot.since)
    }

    fn take_unwritten(&mut self, place: u32) {
        if let Some((_, image)) = self.unwritten.remove(&place) {
            self.budget.change_unwritten(0, image.len());
        }
    }

    fn account(&mut self, added: usize, removed: usize) {
        self.memory_bytes = self.memory_bytes + added - removed;
        self.budget.change_shelved(added, removed);
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        self.account(0, self.memory_bytes);
        self.budget.change_unwritten(0, self.unwritten.values().map(|(_, image)| image.len()).sum());
    }
}
