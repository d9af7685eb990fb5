//! The uploads that the node has dropped records for, so that a rebuild can tell if the store has lost one.
//!
//! The file `trims` is a table of fixed size, with a slot for each recently trimmed database. It is synced before any of
//! the log's files is cut, reused or removed. Until then a restart finds the records themselves.
//!
//! A slot goes to another database only once the catalog's backup has its upload, and a trim that finds no slot waits.
//! The backup is asked about when half of the slots wait for it. Slots are overwritten in place, which needs no room
//! on the disk, and none crosses a sector.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format};
use tidewell_log_state::Config;
use tidewell_node::Node;
use tidewell_wire::fleet::Progress;
use tidewell_wire::rebuild::{Trimmed, Uploaded};
use tokio::sync::Notify;

use crate::backup;

const SLOT_BYTES: usize = 64;
/// Those that are written together.
const BLOCK_SLOTS: usize = 64;
const SLOTS_MAX: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Slot {
    database: DatabaseId,
    uploaded: Uploaded,
    is_backed_up: bool,
    /// How far the backup was known to reach. That covers each upload that had this slot before.
    backup: Progress,
}

impl Format for Slot {
    const NAME: &'static str = "note of a trim";
    const MAGIC: [u8; 4] = *b"TWtr";
    const VERSION: u16 = 1;
}

#[derive(Default)]
struct Table {
    slots: Vec<Option<Slot>>,
    places: HashMap<DatabaseId, usize>,
    /// The slots that wait for the backup.
    waiting: BTreeSet<usize>,
    /// Where the search for a slot starts, so that the oldest goes first.
    hand: usize,
    backup: Progress,
    unwritten_blocks: BTreeSet<usize>,
}

impl Table {
    /// It has more than `count` slots only if more than that wait for the backup.
    fn decode(bytes: &[u8], count: usize) -> Self {
        let decode = |bytes| Some(Slot::decode_first(bytes).ok()?.0);
        let found: Vec<_> = bytes.chunks(SLOT_BYTES).map(decode).collect();
        let backup = found.iter().flatten().map(|slot| slot.backup).max().unwrap_or_default();
        let hand = found.iter().position(Option::is_none).unwrap_or(0);
        let mut table = Self { slots: vec![None; count], hand, backup, ..Self::default() };
        for (place, slot) in found.into_iter().enumerate().filter_map(|(place, slot)| Some((place, slot?))) {
            if place < count && !table.places.contains_key(&slot.database) {
                table.put(place, slot);
            } else if !slot.is_backed_up && !table.note(slot.database, slot.uploaded) {
                table.slots.push(None);
                table.put(table.slots.len() - 1, slot);
            }
        }
        table.unwritten_blocks.extend(0..table.slots.len().div_ceil(BLOCK_SLOTS));
        table
    }

    fn encode_block(&self, block: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(BLOCK_SLOTS * SLOT_BYTES);
        for slot in self.slots.iter().skip(block * BLOCK_SLOTS).take(BLOCK_SLOTS) {
            let end = bytes.len() + SLOT_BYTES;
            bytes.extend(slot.map(|slot| Slot { backup: self.backup, ..slot }.encode()).unwrap_or_default());
            bytes.resize(end, 0);
        }
        bytes
    }

    fn put(&mut self, place: usize, slot: Slot) {
        if let Some(old) = self.slots[place].replace(slot) {
            self.places.remove(&old.database);
        }
        self.places.insert(slot.database, place);
        match slot.is_backed_up {
            true => self.waiting.remove(&place),
            false => self.waiting.insert(place),
        };
        self.unwritten_blocks.insert(place / BLOCK_SLOTS);
    }

    fn note(&mut self, database: DatabaseId, uploaded: Uploaded) -> bool {
        let Some(place) = self.places.get(&database).copied().or_else(|| self.spare_place()) else {
            return false;
        };
        if self.slots[place].is_none_or(|slot| slot.database != database || slot.uploaded < uploaded) {
            self.put(place, Slot { database, uploaded, is_backed_up: false, backup: self.backup });
        }
        true
    }

    fn spare_place(&mut self) -> Option<usize> {
        let count = self.slots.len();
        if self.waiting.len() == count {
            return None;
        }
        let mut places = (self.hand..self.hand + count).map(|place| place % count);
        let place = places.find(|place| !self.waiting.contains(place))?;
        self.hand = place + 1;
        Some(place)
    }

    fn is_crowded(&self) -> bool {
        2 * self.waiting.len() >= self.slots.len()
    }

    fn waiting_slots(&self) -> Vec<(usize, Slot)> {
        self.waiting.iter().filter_map(|place| Some((*place, self.slots[*place]?))).collect()
    }

    /// The backup has these slots' uploads, though not any that have taken their place since.
    fn backed_up(&mut self, slots: Vec<(usize, Slot)>, backup: Progress) {
        self.backup = self.backup.max(backup);
        for (place, slot) in slots {
            if self.slots[place] == Some(slot) {
                self.put(place, Slot { is_backed_up: true, ..slot });
            }
        }
    }
}

pub struct Trims {
    path: PathBuf,
    table: Mutex<Table>,
    crowded: Notify,
}

impl Trims {
    pub fn open(folder: &Path, config: &Config) -> Arc<Self> {
        let path = folder.join("trims");
        let bytes = fs::read(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "can't read the notes of trims");
            }
            Vec::new()
        });
        // An eighth of a file is well within what the limit leaves beside the files.
        let count = SLOTS_MAX.min(config.file_bytes as usize / 8 / SLOT_BYTES);
        let trims = Self { path, table: Mutex::new(Table::decode(&bytes, count)), crowded: Notify::new() };
        trims.sync();
        Arc::new(trims)
    }

    /// Gives false if there is no slot for it yet. The records must then stay.
    pub fn note(&self, database: DatabaseId, uploaded: Uploaded) -> bool {
        let mut table = self.table.lock();
        let is_noted = table.note(database, uploaded);
        if table.is_crowded() {
            self.crowded.notify_one();
        }
        is_noted
    }

    pub fn list(&self) -> Trimmed {
        let table = self.table.lock();
        let uploads = table.slots.iter().flatten().map(|slot| (slot.database, slot.uploaded));
        Trimmed { uploads: uploads.collect(), backup: table.backup }
    }

    /// Puts every note so far on disk. A failure must not keep a full disk from being freed, so it is left to the next call.
    pub fn sync(&self) {
        let mut table = self.table.lock();
        let (blocks, count) = (std::mem::take(&mut table.unwritten_blocks), table.slots.len());
        let blocks: Vec<_> = blocks.into_iter().map(|block| (block, table.encode_block(block))).collect();
        drop(table);
        if !blocks.is_empty()
            && let Err(error) = self.write(&blocks, (count * SLOT_BYTES) as u64)
        {
            tracing::warn!(%error, "can't write the notes of trims");
            self.table.lock().unwritten_blocks.extend(blocks.iter().map(|(block, _)| block));
        }
    }

    fn write(&self, blocks: &[(usize, Vec<u8>)], file_bytes: u64) -> io::Result<()> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&self.path)?;
        for (block, bytes) in blocks {
            file.write_all_at(bytes, (block * BLOCK_SLOTS * SLOT_BYTES) as u64)?;
        }
        file.sync_data()?;
        if file.metadata()?.len() > file_bytes {
            file.set_len(file_bytes)?;
        }
        Ok(())
    }

    /// Frees slots as the backup takes their uploads, for ever.
    pub async fn make_room(self: Arc<Self>, node: Arc<Node>) {
        loop {
            while !self.table.lock().is_crowded() {
                self.crowded.notified().await;
            }
            let slots = self.table.lock().waiting_slots();
            let backup = backup::caught_up(&node).await;
            self.table.lock().backed_up(slots, backup);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::Position;

    use super::*;

    const BACKUP: Progress = Progress { era: 1, index: 300 };
    /// Of the smallest log.
    const SLOTS: u128 = 256;

    fn at(position: u64) -> Uploaded {
        Uploaded { lineage: 2, position: Position(position) }
    }

    fn open(folder: &tempfile::TempDir, limit_mb: u64) -> Arc<Trims> {
        Trims::open(folder.path(), &Config::for_disk_limit(limit_mb << 20))
    }

    fn fill(trims: &Trims, ids: std::ops::Range<u128>) {
        ids.for_each(|id| assert!(trims.note(DatabaseId(id), at(5))));
    }

    fn back_up(trims: &Trims) {
        let mut table = trims.table.lock();
        let slots = table.waiting_slots();
        table.backed_up(slots, BACKUP);
    }

    #[test]
    fn a_slot_goes_to_another_database_only_once_the_backup_has_its_latest_upload() {
        let folder = tempfile::tempdir().unwrap();
        let trims = open(&folder, 4);
        fill(&trims, 0..SLOTS);
        assert!(!trims.note(DatabaseId(SLOTS), at(1)));

        let asked_about = trims.table.lock().waiting_slots();
        assert!(trims.note(DatabaseId(0), at(6)) && trims.note(DatabaseId(0), at(4)));
        trims.table.lock().backed_up(asked_about, BACKUP);
        trims.sync();
        let trims = open(&folder, 4);
        fill(&trims, SLOTS..2 * SLOTS - 1);
        assert!(!trims.note(DatabaseId(1), at(6)));
        let Trimmed { uploads, backup } = trims.list();
        assert_eq!((uploads[0], backup), ((DatabaseId(0), at(6)), BACKUP));
    }

    #[test]
    fn a_lower_limit_keeps_every_note_that_the_backup_lacks() {
        let folder = tempfile::tempdir().unwrap();
        let trims = open(&folder, 2048);
        fill(&trims, 0..1000);
        back_up(&trims);
        fill(&trims, 1000..1300);
        trims.sync();
        open(&folder, 4);

        let trims = open(&folder, 4);
        let kept: BTreeSet<_> = trims.list().uploads.into_iter().map(|(database, _)| database.0).collect();
        assert_eq!(kept, (1000..1300).collect());
        back_up(&trims);
        trims.sync();
        assert_eq!(open(&folder, 4).list().backup, BACKUP);
        assert_eq!(fs::metadata(&trims.path).unwrap().len(), 16 << 10);
    }

    #[test]
    fn damage_costs_only_the_note_that_it_hits() {
        let folder = tempfile::tempdir().unwrap();
        let trims = open(&folder, 4);
        fill(&trims, 0..2);
        trims.sync();
        OpenOptions::new().write(true).open(&trims.path).unwrap().write_all_at(b"damage", 8).unwrap();
        assert_eq!(open(&folder, 4).list().uploads, [(DatabaseId(1), at(5))]);
    }

    #[test]
    fn a_note_with_the_largest_likely_numbers_fits_its_slot() {
        let uploaded = Uploaded { lineage: 1 << 20, position: Position(1 << 55) };
        let backup = Progress { era: 1 << 20, index: 1 << 55 };
        let slot = Slot { database: DatabaseId(u128::MAX), uploaded, is_backed_up: true, backup };
        assert!(slot.encode().len() <= SLOT_BYTES);
    }

    #[test]
    fn the_first_version_of_a_note_is_read() {
        let slot = Slot { database: DatabaseId(7), uploaded: at(5), is_backed_up: true, backup: BACKUP };
        let bytes =
            b"TWtr\x01\0\x16\0\0\0\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x05\x01\x01\xac\x02\x0c\xb8\xb1[";
        assert_eq!(Table::decode(bytes, 1).slots, [Some(slot)]);
    }
}
