//! What the tier holds, where, and what goes next. It does no I/O.
//!
//! Entries lie in numbered slots, and those of one object never overlap. Room is made by a hand that goes round the
//! slots: it takes a credit from each entry that it passes, and evicts one that has none. A read gives an entry new
//! credit. The hand passes over protected bytes, and cuts an entry down to those that it has. It also passes over some
//! entries of each database that is [awake](awake).

mod awake;
mod protected;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use tidewell_core::{DatabaseId, Timestamp};

use self::awake::Awake;
use self::protected::Protected;
use crate::entry::{Entry, Object, PAYLOAD_BYTES, SECTOR_BYTES};
use crate::space::Space;

/// An entry takes about 130 bytes of memory.
pub const SLOTS_MAX: usize = 1 << 21;
/// A smaller tier has a slot for so many sectors.
const SECTORS_A_SLOT: u32 = 4;
/// Room is made this much at a time, or a sixty-fourth of a small tier, so that gaps join and the index is synced seldom.
const EVICTION_SECTORS_MAX: u32 = 1 << 14;
/// A range is cut into entries no shorter than this, unless that would take too many evictions.
const FRAGMENT_SECTORS_MIN: u32 = 512;
const CREDIT_WHEN_KEPT: u8 = 1;
const CREDIT_WHEN_READ: u8 = 2;

pub type Slot = u32;

#[derive(Default)]
pub struct Index {
    /// Each entry with its credit.
    slots: Vec<Option<(Entry, u8)>>,
    vacant: Vec<Slot>,
    by_offset: BTreeMap<(Object, u32), Slot>,
    hand: usize,
    pub space: Space,
    used_sectors: u32,
    capacity_sectors: u32,
    /// The slots whose records are still to be cleared.
    pub stale: Vec<Slot>,
    unwritten: HashMap<Slot, Bytes>,
    /// Some may have been removed since.
    queue: VecDeque<(Slot, Entry)>,
    /// Those that the writer has taken, and whose records it has yet to sync.
    pub in_round: Vec<(Slot, Entry)>,
    pub unwritten_bytes: u64,
    pub protected: Protected,
    pub awake: Awake,
    /// Protected objects that have lost an entry.
    pub impaired: HashSet<Object>,
    /// Objects that the store has lost. The hand passes over these too.
    pub last_copies: HashSet<Object>,
    pub era: Option<u64>,
}

/// Where a part of a range is to be had.
pub enum Source {
    Queue(Bytes),
    Disk(Slot, Entry, Range<u32>),
}

impl Index {
    /// Of records that claim the same sectors or the same bytes, all but one are dropped.
    pub fn load(records: Vec<Option<Entry>>, file_sectors: u32) -> Self {
        let mut slots: Vec<_> = records.into_iter().map(|entry| entry.zip(Some(CREDIT_WHEN_KEPT))).collect();
        let mut stale = Vec::new();
        let mut sound: Vec<_> =
            (0..).zip(&slots).filter_map(|(slot, it)| Some((slot, it.as_ref()?.0))).collect();
        let mut drop_if = |is_void: bool, slot: Slot| {
            if is_void {
                slots[slot as usize] = None;
                stale.push(slot);
            }
            is_void
        };
        sound.retain(|(slot, entry)| !drop_if(entry.sectors().end > file_sectors, *slot));
        sound.sort_unstable_by_key(|(_, entry)| entry.sector);
        sound.dedup_by(|(slot, entry), (_, last)| drop_if(entry.sector < last.sectors().end, *slot));
        sound.sort_unstable_by_key(|(_, entry)| (entry.object, entry.offset));
        sound.dedup_by(|(slot, it), (_, last)| {
            drop_if(it.object == last.object && it.offset < last.end(), *slot)
        });
        let mut used: Vec<_> = sound.iter().map(|(_, entry)| entry.sectors()).collect();
        used.sort_unstable_by_key(|sectors| sectors.start);
        Self {
            vacant: (0..slots.len() as Slot).rev().filter(|&slot| slots[slot as usize].is_none()).collect(),
            by_offset: sound.into_iter().map(|(slot, entry)| ((entry.object, entry.offset), slot)).collect(),
            used_sectors: used.iter().map(|sectors| sectors.end - sectors.start).sum(),
            space: Space::around(used.into_iter(), file_sectors),
            slots,
            stale,
            ..Self::default()
        }
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.used_sectors) * SECTOR_BYTES as u64
    }

    pub fn capacity(&self) -> u64 {
        u64::from(self.capacity_sectors) * SECTOR_BYTES as u64
    }

    pub fn entries(&self) -> usize {
        self.by_offset.len()
    }

    /// Removes the entries of every other.
    pub fn enter_era(&mut self, era: u64) {
        self.era = Some(era);
        for slot in 0..self.slots.len() {
            if self.slots[slot].is_some_and(|(entry, _)| entry.era != era) {
                self.remove(slot as Slot);
            }
        }
    }

    /// Protected entries go too, if the others aren't enough.
    pub fn resize(&mut self, bytes: u64) {
        self.capacity_sectors = (bytes / SECTOR_BYTES as u64).min(u64::from(u32::MAX / 2)) as u32;
        self.space.grow_to(self.capacity_sectors);
        for spares_protected in [true, false] {
            self.evict_until(spares_protected, |index| index.used_sectors <= index.capacity_sectors);
        }
    }

    fn entry(&self, slot: Slot) -> &Entry {
        &self.slots[slot as usize].as_ref().expect("a listed slot is full").0
    }

    pub fn holds(&self, slot: Slot, entry: &Entry) -> bool {
        self.slots[slot as usize].is_some_and(|(held, _)| held == *entry)
    }

    /// The entries that have any of these bytes, in order.
    fn overlapping(&self, object: Object, Range { start, end }: Range<u32>) -> impl Iterator<Item = Slot> {
        let first = self.by_offset.range((object, 0)..(object, start)).next_back();
        let slots = first.into_iter().chain(self.by_offset.range((object, start)..(object, end)));
        slots.map(|(_, &slot)| slot).filter(move |&slot| self.entry(slot).end() > start)
    }

    pub fn missing(&self, object: Object, range: Range<u32>) -> Vec<Range<u32>> {
        let (mut gaps, mut reached) = (Vec::new(), range.start);
        for entry in self.overlapping(object, range.clone()).map(|slot| self.entry(slot)) {
            gaps.extend((reached < entry.offset).then_some(reached..entry.offset));
            reached = entry.end();
        }
        gaps.extend((reached < range.end).then_some(reached..range.end));
        gaps
    }

    /// Counts as a read, if all of the range is here.
    pub fn find(&mut self, object: Object, range: Range<u32>) -> Option<Vec<Source>> {
        self.missing(object, range.clone()).is_empty().then_some(())?;
        let slots: Vec<_> = self.overlapping(object, range.clone()).collect();
        let source = |slot: Slot| {
            let entry = *self.entry(slot);
            self.slots[slot as usize] = Some((entry, CREDIT_WHEN_READ));
            let (start, end) = (range.start.max(entry.offset), range.end.min(entry.end()));
            let within = (start - entry.offset) as usize..(end - entry.offset) as usize;
            match self.unwritten.get(&slot) {
                Some(bytes) => Source::Queue(bytes.slice(within)),
                None => Source::Disk(slot, entry, start..end),
            }
        };
        Some(slots.into_iter().map(source).collect())
    }

    /// Queues what it lacks of these bytes. Gives whether there was room.
    pub fn add(&mut self, object: Object, offset: u32, bytes: &Bytes, kept_at: Timestamp) -> bool {
        for Range { mut start, end } in self.missing(object, offset..offset + bytes.len() as u32) {
            while start < end {
                let Some(sectors) = self.allocate((end - start).div_ceil(PAYLOAD_BYTES)) else {
                    return false;
                };
                let length = (end - start).min((sectors.end - sectors.start).saturating_mul(PAYLOAD_BYTES));
                let (sector, salt) = (sectors.start, rand::random());
                let entry = Entry {
                    object,
                    offset: start,
                    length,
                    sector,
                    salt,
                    kept_at,
                    era: self.era.unwrap_or(0),
                };
                self.insert(entry, Some(bytes.slice((start - offset) as usize..).slice(..length as usize)));
                start += length;
            }
        }
        true
    }

    /// Without bytes, only its record is still to be written.
    fn insert(&mut self, entry: Entry, bytes: Option<Bytes>) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as Slot - 1
        });
        self.slots[slot as usize] = Some((entry, CREDIT_WHEN_KEPT));
        self.by_offset.insert((entry.object, entry.offset), slot);
        self.used_sectors += entry.sectors().len() as u32;
        if let Some(bytes) = bytes {
            self.unwritten_bytes += bytes.len() as u64;
            self.unwritten.insert(slot, bytes);
        }
        self.queue.push_back((slot, entry));
    }

    /// Up to so many sectors.
    fn allocate(&mut self, count: u32) -> Option<Range<u32>> {
        let capacity = self.capacity_sectors;
        let count = count.min(capacity / 4);
        let slots_max = SLOTS_MAX.min((capacity / SECTORS_A_SLOT) as usize);
        let has_room =
            |index: &Self, count| index.used_sectors + count <= capacity && index.entries() < slots_max;
        let has_gap = |index: &Self| index.space.longest() >= count.min(FRAGMENT_SECTORS_MIN);
        // A sixteenth of the tier may lie in gaps that are too short.
        let is_done =
            |index: &Self, more| has_room(index, count + if has_gap(index) { more } else { capacity / 16 });
        if !is_done(self, 0) {
            self.evict_until(true, |index| is_done(index, EVICTION_SECTORS_MAX.min(capacity / 64)));
        }
        has_room(self, count).then(|| self.space.take(count))?
    }

    /// Stops early if nothing more may go.
    fn evict_until(&mut self, spares_protected: bool, is_done: impl Fn(&Self) -> bool) {
        let mut passed_over = 0;
        while passed_over < self.slots.len() && !is_done(self) {
            self.hand = (self.hand + 1) % self.slots.len();
            if self.hand == 0 {
                self.awake.end_round();
            }
            passed_over += 1;
            let Some((entry, credit)) = &mut self.slots[self.hand] else { continue };
            let parts = if spares_protected { self.protected.parts_of(entry) } else { Vec::new() };
            if parts == [*entry] || spares_protected && self.last_copies.contains(&entry.object) {
                continue;
            }
            passed_over = 0;
            let protected: usize = parts.iter().map(|part| part.sectors().len()).sum();
            let sectors = (entry.sectors().len() - protected).max(1) as u64;
            if spares_protected && self.awake.spares(entry.object.database(), sectors, *credit == 0) {
                continue;
            }
            match credit {
                0 if spares_protected => self.cut_down(self.hand as Slot, &parts),
                0 => self.remove(self.hand as Slot),
                _ => *credit -= 1,
            }
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        let object = self.entry(slot).object;
        self.impaired.extend(self.protected.has(&object).then_some(object));
        self.cut_down(slot, &[]);
    }

    /// Leaves only the protected parts of a database's entries.
    pub fn trim(&mut self, database: DatabaseId) {
        for slot in Vec::from_iter(self.of_database(database).map(|(slot, _)| slot)) {
            let parts = self.protected.parts_of(self.entry(slot));
            if parts != [*self.entry(slot)] {
                self.cut_down(slot, &parts);
            }
        }
    }

    /// Replaces an entry with these parts of it, which are in order.
    fn cut_down(&mut self, slot: Slot, parts: &[Entry]) {
        let (entry, _) = self.slots[slot as usize].take().expect("the slot is full");
        let (unwritten, mut reached) = (self.unwritten.get(&slot).cloned(), entry.sector);
        self.by_offset.remove(&(entry.object, entry.offset));
        self.used_sectors -= entry.sectors().len() as u32;
        self.vacant.push(slot);
        self.stale.push(slot);
        self.note_written(slot);
        for part in parts {
            self.space.give_back(std::mem::replace(&mut reached, part.sectors().end)..part.sector);
            let within = (part.offset - entry.offset) as usize..(part.end() - entry.offset) as usize;
            self.insert(*part, unwritten.as_ref().map(|bytes| bytes.slice(within)));
        }
        self.space.give_back(reached..entry.sectors().end);
    }

    /// Removes the entries that have any of these bytes.
    pub fn remove_range(&mut self, object: Object, range: Range<u32>) {
        let slots: Vec<_> = self.overlapping(object, range).collect();
        slots.into_iter().for_each(|slot| self.remove(slot));
    }

    pub fn has_any(&self, object: Object) -> bool {
        self.overlapping(object, 0..u32::MAX).next().is_some()
    }

    pub fn of_database(&self, database: DatabaseId) -> impl Iterator<Item = (Slot, &Entry)> {
        let all = (Object::new(database, 0), 0)..=(Object::new(database, u64::MAX), u32::MAX);
        self.by_offset.range(all).map(|(_, &slot)| (slot, self.entry(slot)))
    }

    pub fn first_database_from(&self, database: DatabaseId) -> Option<DatabaseId> {
        self.by_offset.range((Object::new(database, 0), 0)..).next().map(|((object, _), _)| object.database())
    }

    /// The oldest entries that are still to be written, up to about so many bytes.
    pub fn take_queued(&mut self, mut bytes: u64) -> Vec<(Slot, Entry)> {
        let mut batch = Vec::new();
        while bytes > 0
            && let Some((slot, entry)) = self.queue.pop_front()
        {
            if self.holds(slot, &entry) {
                bytes = bytes.saturating_sub(self.unwritten.get(&slot).map_or(0, |it| it.len() as u64));
                batch.push((slot, entry));
            }
        }
        self.in_round.clone_from(&batch);
        batch
    }

    pub fn unsynced_bytes(&self, resident: DatabaseId) -> u64 {
        let unsynced = self.queue.iter().chain(&self.in_round);
        let used = unsynced
            .filter(|(slot, it)| self.protected.is_used_by(resident, &it.object) && self.holds(*slot, it));
        used.map(|(_, entry)| u64::from(entry.length)).sum()
    }

    /// How many changes wait for the disk.
    pub fn backlog(&self) -> usize {
        self.queue.len() + self.stale.len()
    }

    pub fn unwritten(&self, slot: Slot, entry: &Entry) -> Option<Bytes> {
        self.unwritten.get(&slot).filter(|_| self.holds(slot, entry)).cloned()
    }

    pub fn note_written(&mut self, slot: Slot) {
        self.unwritten_bytes -= self.unwritten.remove(&slot).map_or(0, |bytes| bytes.len() as u64);
    }
}

#[cfg(test)]
mod tests;
