//! The bytes of the file of notes, and which note gives way to which.
//!
//! ```text
//! | marks: one cell each, in the first block | uploads: one cell each | creations: as many cells as each needs |
//! ```
//!
//! A cell has 64 bytes, so none crosses a sector. A note starts a cell, and zeros fill its last. The uploads are a ring with a
//! cell for each recent database. A new one takes the oldest cell that the backup has or, while that is stalled, the
//! oldest of all, and [`Mark::Overwritten`] then says how far a backup must reach to make up for it. A creation may be the
//! only copy of its row, so it stays until the backup has it, in the first free cells. Decisions on databases share the
//! uploads' ring, and calls may have half of the creations' cells. A fleeting call is taken only while calls have a quarter.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format};
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::{Decision, Fact, Mark, Note};
use tidewell_wire::rebuild::Uploaded;

pub const CELL_BYTES: usize = 64;
/// Those that are written together.
const BLOCK_CELLS: usize = 64;
const BLOCK_BYTES: usize = BLOCK_CELLS * CELL_BYTES;

#[derive(Serialize, Deserialize)]
pub struct Stored(pub Note);

impl Format for Stored {
    const NAME: &'static str = "note";
    const MAGIC: [u8; 4] = *b"TWnt";
    const VERSION: u16 = 1;
}

/// The cells of each part.
#[derive(Clone)]
pub struct Layout {
    uploads: Range<usize>,
    creations: Range<usize>,
}

impl Layout {
    /// Both parts fit in what the limit leaves beside the log's files.
    pub fn for_disk_limit(limit_bytes: u64) -> Self {
        let cells = |share: usize, most: usize| (limit_bytes as usize / share / CELL_BYTES).clamp(256, most);
        let uploads_end = BLOCK_CELLS + cells(1024, 8192).next_multiple_of(BLOCK_CELLS);
        let end = uploads_end + cells(128, 32_768).next_multiple_of(BLOCK_CELLS);
        Self { uploads: BLOCK_CELLS..uploads_end, creations: uploads_end..end }
    }

    pub fn bytes(&self) -> usize {
        self.creations.end * CELL_BYTES
    }
}

pub struct Sheet {
    layout: Layout,
    bytes: Vec<u8>,
    /// Each by its first cell.
    notes: BTreeMap<usize, Note>,
    uploads: HashMap<DatabaseId, usize>,
    decisions: HashMap<(DatabaseId, Decision), usize>,
    /// Where each creation or call ends, by its first cell.
    extents: BTreeMap<usize, usize>,
    /// How many cells the calls have.
    call_cells: usize,
    /// The uploads' cells that wait for the backup.
    waiting: BTreeSet<usize>,
    /// Where in the ring the search for a cell starts, so that the oldest goes first.
    hand: usize,
    /// How many notes have been overwritten while they waited.
    overwritten_unsaved: u64,
    changed_blocks: BTreeSet<usize>,
    needs_sync: bool,
}

/// What waited for the backup at one moment.
pub struct Unsaved {
    notes: Vec<(usize, Note)>,
    overwritten: u64,
}

pub struct Changes {
    /// Each with its offset, in order.
    pub blocks: Vec<(usize, Vec<u8>)>,
    pub need_sync: bool,
}

fn cells_of(note: &Note) -> usize {
    Stored(note.clone()).encode().len().div_ceil(CELL_BYTES)
}

/// The mark that makes up for a note of the ring that is dropped, if it needs one.
pub fn mark_for(note: &Note) -> Option<Mark> {
    match note.fact {
        Fact::Uploaded(..) => Some(Mark::Overwritten),
        // Nothing says any longer whose tokens it ended.
        Fact::Changed(_, Decision::Deletion | Decision::HeirsDeletion) => Some(Mark::Revoked),
        _ => None,
    }
}

/// Damage costs only the note that it hits.
fn decode(bytes: &[u8]) -> BTreeMap<usize, Note> {
    let at = |cell: usize| Some((cell, Stored::decode_first(&bytes[cell * CELL_BYTES..]).ok()?.0.0));
    (0..bytes.len() / CELL_BYTES).filter_map(at).collect()
}

impl Sheet {
    /// Leaves each note where it is.
    pub fn load(layout: Layout, bytes: Vec<u8>) -> Self {
        let (notes, uploads, decisions, waiting, changed_blocks) = Default::default();
        let found = decode(&bytes);
        let hand = layout.uploads.clone().position(|cell| !found.contains_key(&cell)).unwrap_or(0);
        let mut sheet = Self {
            layout,
            bytes,
            notes,
            uploads,
            decisions,
            extents: BTreeMap::new(),
            call_cells: 0,
            waiting,
            hand,
            overwritten_unsaved: 0,
            changed_blocks,
            needs_sync: false,
        };
        found.into_iter().for_each(|(cell, note)| sheet.set(cell, Some(note)));
        sheet.take_changes();
        sheet
    }

    /// Takes the notes from a file of another layout, if there is one, and these besides. It has room for every creation and call.
    ///
    /// It adds no mark. A missing file says nothing of the past, so it proves nothing until a leader has given the marks.
    pub fn lay_out(mut layout: Layout, bytes: &[u8], besides: Vec<Note>) -> Self {
        let mut notes = Vec::from_iter(decode(bytes).into_values().chain(besides));
        // So those that wait for the backup come last, and push out the others.
        notes.sort_by_key(|note| note.progress);
        let cells: usize = notes.iter().filter(|note| note.fact.is_only_copy()).map(cells_of).sum();
        layout.creations.end =
            layout.creations.end.max(layout.creations.start + cells.next_multiple_of(BLOCK_CELLS));
        let mut sheet = Self::load(layout.clone(), vec![0; layout.bytes()]);
        notes.into_iter().for_each(|note| sheet.place(note).expect("there is room"));
        sheet
    }

    pub fn list(&self) -> Vec<Note> {
        self.notes.values().cloned().collect()
    }

    pub fn mark(&self, mark: Mark) -> Option<Progress> {
        self.notes.get(&(mark as usize)).map(|note| note.progress)
    }

    /// Refuses only a creation or a call for which there is no room.
    pub fn add(&mut self, note: Note) -> Result<(), String> {
        let is_within = |parts| parts * (self.call_cells + cells_of(&note)) <= self.layout.creations.len();
        let is_in_share = match &note.fact {
            Fact::Called(entry, _) if entry.is_fleeting() => is_within(4),
            Fact::Called(..) => is_within(2),
            _ => true,
        };
        is_in_share
            .then(|| self.place(note))
            .flatten()
            .ok_or_else(|| "it has no room for another note".into())
    }

    fn place(&mut self, note: Note) -> Option<()> {
        if note.progress != Note::UNSAVED && note.progress != Progress::default() {
            self.raise(Mark::Heard, note.progress);
        }
        match &note.fact {
            Fact::Mark(mark) => {
                // It may be another node's, and later than a backup that is being awaited.
                self.overwritten_unsaved += u64::from(*mark == Mark::Overwritten);
                self.raise(*mark, note.progress);
            }
            Fact::Uploaded(database, uploaded) => self.add_upload(*database, *uploaded, note.progress),
            &Fact::Changed(database, decision) => {
                let cell =
                    self.decisions.get(&(database, decision)).copied().unwrap_or_else(|| self.free_cell());
                if !self
                    .notes
                    .get(&cell)
                    .is_some_and(|it| it.fact == note.fact && it.progress >= note.progress)
                {
                    self.set(cell, Some(note));
                }
            }
            Fact::Created(_) | Fact::Called(..) | Fact::CreatedBy(..) => {
                let cell = self.first_gap(cells_of(&note))?;
                self.set(cell, Some(note));
            }
        }
        Some(())
    }

    fn first_gap(&self, cells: usize) -> Option<usize> {
        let Range { start, end } = self.layout.creations;
        let mut gaps =
            [&start].into_iter().chain(self.extents.values()).zip(self.extents.keys().chain([&end]));
        gaps.find(|(from, to)| **from + cells <= **to).map(|(from, _)| *from)
    }

    pub fn have_marks_synced(&mut self) {
        self.changed_blocks.insert(0);
        self.needs_sync = true;
    }

    fn raise(&mut self, mark: Mark, progress: Progress) {
        if self.mark(mark) < Some(progress) {
            self.set_mark(mark, progress);
        }
    }

    fn set_mark(&mut self, mark: Mark, progress: Progress) {
        // A rebuild that no log node has heard of counts as another cluster's, so a new era is synced.
        let is_hearsay = mark == Mark::Heard && self.mark(mark).is_some_and(|old| old.era == progress.era);
        let needs_sync = self.needs_sync || !is_hearsay;
        self.set(mark as usize, Some(mark.at(progress)));
        self.needs_sync = needs_sync;
    }

    fn add_upload(&mut self, database: DatabaseId, uploaded: Uploaded, progress: Progress) {
        let cell = self.uploads.get(&database).copied().unwrap_or_else(|| self.free_cell());
        let is_known = |note: &Note| matches!(note.fact, Fact::Uploaded(id, known) if id == database && known >= uploaded);
        if !self.notes.get(&cell).is_some_and(is_known) {
            self.set(cell, Some(Note { progress, fact: Fact::Uploaded(database, uploaded) }));
        }
    }

    /// Gives a cell of the ring, once the marks make up for its note.
    fn free_cell(&mut self) -> usize {
        let cell = self.spare_cell();
        if let Some(note) = self.notes.get(&cell)
            && let Some(mark) = mark_for(note)
        {
            let progress = note.progress;
            self.overwritten_unsaved += u64::from(mark == Mark::Overwritten && progress == Note::UNSAVED);
            self.raise(mark, progress);
        }
        cell
    }

    fn spare_cell(&mut self) -> usize {
        let (start, count) = (self.layout.uploads.start, self.layout.uploads.len());
        let mut places = (self.hand..self.hand + count).map(|place| place % count);
        let is_stalled = self.waiting.len() == count;
        let place = places.find(|place| is_stalled || !self.waiting.contains(&(start + place)));
        self.hand = place.expect("one doesn't wait") + 1;
        start + self.hand - 1
    }

    fn set(&mut self, cell: usize, note: Option<Note>) {
        let mut bytes = note.clone().map(|note| Stored(note).encode()).unwrap_or_default();
        let old = self.notes.remove(&cell);
        bytes.resize(bytes.len().max(old.as_ref().map_or(0, cells_of) * CELL_BYTES), 0);
        if let Some(Note { fact: Fact::Uploaded(database, _), .. }) = old {
            self.uploads.remove(&database);
            self.waiting.remove(&cell);
        }
        if let Some(Note { fact: Fact::Uploaded(database, _), progress }) = note {
            self.uploads.insert(database, cell);
            self.waiting.extend((progress == Note::UNSAVED).then_some(cell));
        }
        if let Some(Note { fact: Fact::Changed(database, decision), .. }) = old {
            self.decisions.remove(&(database, decision));
        }
        if let Some(Note { fact: Fact::Changed(database, decision), .. }) = note {
            self.decisions.insert((database, decision), cell);
        }
        if let (Some(end), Some(Note { fact: Fact::Called(..), .. })) = (self.extents.remove(&cell), &old) {
            self.call_cells -= end - cell;
        }
        if let Some(note) = note.as_ref().filter(|note| note.fact.is_only_copy()) {
            self.extents.insert(cell, cell + cells_of(note));
            self.call_cells += if matches!(note.fact, Fact::Called(..)) { cells_of(note) } else { 0 };
        }
        self.notes.extend(note.map(|note| (cell, note)));
        let range = cell * CELL_BYTES..cell * CELL_BYTES + bytes.len();
        self.changed_blocks.extend(range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES));
        self.bytes[range].copy_from_slice(&bytes);
        self.needs_sync = true;
    }

    /// Whether it keeps a creation or a call that the backup may lack.
    pub fn has_only_copies(&self) -> bool {
        self.notes.range(self.layout.creations.start..).next().is_some()
    }

    /// Whether it is time to ask how far the backup has come.
    pub fn awaits_backup(&self) -> bool {
        2 * self.waiting.len() >= self.layout.uploads.len()
            || self.has_only_copies()
            || self.mark(Mark::Overwritten) == Some(Note::UNSAVED)
    }

    pub fn unsaved(&self) -> Unsaved {
        let uploads = self.waiting.iter().map(|cell| (cell, &self.notes[cell]));
        let notes = uploads.chain(self.notes.range(self.layout.creations.start..));
        let notes = notes.map(|(cell, note)| (*cell, note.clone())).collect();
        Unsaved { notes, overwritten: self.overwritten_unsaved }
    }

    /// A backup that has come as far as `reach` has those notes' facts, though not any that have taken their place since.
    pub fn saved(&mut self, unsaved: Unsaved, reach: Progress) {
        for (cell, note) in unsaved.notes {
            if self.notes.get(&cell) == Some(&note) {
                let stays = matches!(note.fact, Fact::Uploaded(..));
                self.set(cell, stays.then_some(Note { progress: reach, ..note }));
            }
        }
        if unsaved.overwritten == self.overwritten_unsaved
            && self.mark(Mark::Overwritten) == Some(Note::UNSAVED)
        {
            self.set_mark(Mark::Overwritten, reach);
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_blocks.is_empty()
    }

    pub fn take_changes(&mut self) -> Changes {
        let offsets = std::mem::take(&mut self.changed_blocks).into_iter().map(|block| block * BLOCK_BYTES);
        let blocks =
            offsets.map(|offset| (offset, self.bytes[offset..offset + BLOCK_BYTES].to_vec())).collect();
        Changes { blocks, need_sync: std::mem::take(&mut self.needs_sync) }
    }

    /// For changes that weren't written.
    pub fn put_back(&mut self, changes: &Changes) {
        self.changed_blocks.extend(changes.blocks.iter().map(|(offset, _)| offset / BLOCK_BYTES));
        self.needs_sync = true;
    }

    pub fn take_whole(&mut self) -> Vec<u8> {
        self.take_changes();
        self.bytes.clone()
    }
}
