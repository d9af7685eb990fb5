//! The scout's storage, which never waits and never commits.
//!
//! A page that isn't cached is noted, and SQLite is handed a made-up one that lets the statement carry on:
//!
//! - In a table, a subtree with an empty row for every rowid that the parent allows there, so that any lookup finds
//!   its row. The subtree's pages have numbers past the file's real end, and are made as they are asked for.
//!   For an INSERT, which needs its rowid to be free, it is a leaf with one row.
//! - In an index, a leaf with a copy of one of the parent's keys, so that a search ends there.
//! - Anywhere else, an overflow page that leads to another, so that a chain is as long as its row says.
//!
//! Empty rows read as NULLs, which match nothing, so they send SQLite to few pages that the real run won't need.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tidewell_core::{PageNo, PageSize, Position, ReadClass};
use tidewell_engine::{Commit, Snapshot, Storage, WriteLock};
use tidewell_hrana::{Error, code};
use tidewell_sql_text::Kind;
use tidewell_sqlite_file::{
    INDEX_LEAF, Interior, TABLE_INTERIOR, TABLE_LEAF, build_tree_page, header, long_varint, read_varint,
};

use super::trail::{Slot, Trail};

/// Made-up pages are this full at most, which fits the smallest page size and leaves room for inserts.
const CELLS: i128 = 16;
/// Page numbers set aside for made-up subtrees.
const SPARE_PAGES: u32 = 1 << 20;
/// A statement is stopped after this many made-up leaves for each miss that it is allowed, since it is then scanning.
const MADE_UP_A_MISS: usize = 6;
/// For each row that a query with a `LIMIT` is known to have dropped, this many more are tried.
const TRIES_A_DROPPED_ROW: usize = 4;
/// A record of two bytes, after its length: its header's length, and one NULL.
const EMPTY_RECORD: [u8; 3] = [2, 2, 0];
/// At a tree's edge, rowids are taken to run on to twice the last key, and at least this far.
const EDGE_ROWIDS: i64 = 1 << 20;

pub struct Pretend {
    page_size: PageSize,
    current: Mutex<Arc<Pretence>>,
}

/// One statement's view. Each has a position of its own, so SQLite keeps no page from the one before.
struct Pretence {
    real: Arc<dyn Snapshot>,
    position: Position,
    page_bytes: usize,
    /// Absent while the schema is read, for which real pages are waited for.
    kind: Option<Kind>,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    trail: Trail,
    missed: Vec<PageNo>,
    distinct: FxHashSet<PageNo>,
    /// How many pages it may miss.
    window: usize,
    /// How many rows are worth trying, as in [`crate::hints::QueryHints`].
    rows_wanted: Option<usize>,
    /// The rows that it gave, and its misses, each of which may stand for one.
    rows_likely: usize,
    made_up: usize,
    spares_used: u32,
    last_leaf: Option<Slot>,
    /// The last miss in an index, and the step to it from the one before.
    last_index_miss: Option<(Slot, Option<isize>)>,
}

impl Pretend {
    /// Until the first [`Pretend::begin`], pages are `real`'s, and are waited for.
    pub fn new(real: Arc<dyn Snapshot>, page_size: PageSize) -> Self {
        let first = Pretence {
            real,
            position: Position(0),
            page_bytes: page_size.bytes(),
            kind: None,
            notes: Mutex::default(),
        };
        Self { page_size, current: Mutex::new(first.into()) }
    }

    /// With `rows_wanted`, SQLite must keep no page that it isn't using, so that each lookup is seen.
    pub fn begin(&self, real: &Arc<dyn Snapshot>, kind: Kind, window: usize, rows_wanted: Option<usize>) {
        let mut current = self.current.lock();
        let (position, page_bytes) = (current.position.next(), current.page_bytes);
        let trail = current.notes.lock().trail.next();
        let notes = Notes { trail, window, rows_wanted, ..Notes::default() }.into();
        *current = Pretence { real: real.clone(), position, page_bytes, kind: Some(kind), notes }.into();
    }

    pub fn count_row(&self) {
        self.current.lock().notes.lock().rows_likely += 1;
    }

    /// The real pages that the statement wanted and didn't get.
    pub fn take_missed(&self) -> Vec<PageNo> {
        std::mem::take(&mut self.current.lock().notes.lock().missed)
    }

    /// Whether the statement read this interior page.
    pub fn has_passed(&self, page: u32) -> bool {
        self.current.lock().notes.lock().trail.has_passed(page)
    }
}

fn stop() -> Error {
    Error::new(code::SQLITE_INTERRUPT, "the scout goes no further")
}

impl Storage for Pretend {
    fn page_size(&self) -> PageSize {
        self.page_size
    }

    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(self.current.lock().clone())
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        ready(Ok(Box::new(NoCommit) as _)).boxed()
    }
}

struct NoCommit;

impl WriteLock for NoCommit {
    fn commit(self: Box<Self>, _: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>> {
        ready(Err(stop())).boxed()
    }
}

impl Snapshot for Pretence {
    fn position(&self) -> Position {
        self.position
    }

    fn page_count(&self) -> u32 {
        self.real.page_count() + if self.kind.is_some() { SPARE_PAGES } else { 0 }
    }

    fn epoch(&self) -> u64 {
        self.real.epoch()
    }

    fn cached(&self, page: PageNo) -> Option<Bytes> {
        let image = (page.0 <= self.real.page_count()).then(|| self.real.cached(page)).flatten()?;
        let notes = &mut *self.notes.lock();
        if let Some(parent) = Interior::new(page.0, &image) {
            notes.trail.pass(page.0, parent);
        } else if let Some(slot) = notes.trail.slot_of(page.0) {
            notes.trail.count_lookup(slot);
            notes.last_leaf = Some(slot);
        }
        if page.0 > 1 {
            return Some(image);
        }
        // With no size in the header, SQLite goes by the file's, and accepts the spare pages.
        let mut first = image.to_vec();
        first[28..32].fill(0);
        Some(first.into())
    }

    fn read(&self, page: PageNo, class: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.kind {
            Some(kind) => ready(self.make_up(page, kind).ok_or_else(stop)).boxed(),
            None => self.real.read(page, class),
        }
    }

    fn prefetch(&self, _: &[PageNo]) {}

    fn fetch_along(&self, page: PageNo, class: ReadClass, route: Bytes) {
        if self.kind.is_none() {
            self.real.fetch_along(page, class, route);
        }
    }
}

impl Pretence {
    /// `None` stops the statement.
    fn make_up(&self, page: PageNo, kind: Kind) -> Option<Bytes> {
        let notes = &mut *self.notes.lock();
        let slot = notes.trail.slot_of(page.0);
        let in_index = slot.filter(|slot| !notes.trail.parent(*slot).is_table());
        // An empty row's index entries are sought among the NULLs, at the very start.
        let follows_empty_row = kind == Kind::UpdateOrDelete
            && notes.made_up > 0
            && in_index.is_some_and(|slot| notes.trail.is_leftmost(slot));
        if notes.made_up >= notes.window * MADE_UP_A_MISS
            || in_index.is_some_and(|slot| notes.is_scanning(slot))
        {
            return None;
        }
        if page.0 <= self.real.page_count() && !follows_empty_row {
            notes.miss(page, slot)?;
        }
        let image = match slot {
            Some(slot) if in_index.is_some() => self.index_leaf(notes.trail.parent(slot), slot.index),
            Some(slot) => self.part_of_table(notes, page, slot, kind)?,
            None => {
                // It also passes for an empty page of the freelist, and for a pointer map.
                let mut image = vec![1; self.page_bytes];
                image[..8].copy_from_slice(&(u64::from(self.spares(notes, 1)) << 32).to_be_bytes());
                image.into()
            }
        };
        notes.made_up += usize::from(image[0] != TABLE_INTERIOR);
        Some(image)
    }

    /// The first of some new page numbers.
    fn spares(&self, notes: &mut Notes, count: u32) -> u32 {
        let (start, lock_page) = (self.real.page_count() + 1, header::lock_page(self.page_bytes));
        let first = start + notes.spares_used;
        let first = if (first..first + count).contains(&lock_page) { lock_page + 1 } else { first };
        notes.spares_used = first + count - start;
        first
    }

    fn index_leaf(&self, parent: &Interior, index: usize) -> Bytes {
        let copy = || {
            let key = parent.key(index).or_else(|| parent.key(index.checked_sub(1)?))?;
            let (record_bytes, length_bytes) = read_varint(key)?;
            // A longer record might continue on an overflow page.
            let record_bytes =
                usize::try_from(record_bytes).ok().filter(|bytes| *bytes < self.page_bytes / 6)?;
            key.get(..length_bytes + record_bytes)
        };
        self.build(INDEX_LEAF, [copy().unwrap_or(&EMPTY_RECORD)], None)
    }

    fn part_of_table(&self, notes: &mut Notes, page: PageNo, slot: Slot, kind: Kind) -> Option<Bytes> {
        let (above, last) = match notes.trail.bounds(slot) {
            (Some(above), last) => {
                (above, last.unwrap_or(above.saturating_add(above.saturating_abs().max(EDGE_ROWIDS))))
            }
            (None, last) => (last?.saturating_sub(last?.saturating_abs().max(EDGE_ROWIDS)), last?),
        };
        let span = Some(i128::from(last) - i128::from(above)).filter(|span| *span > 0)?;
        // A write balances a leaf with its neighbours, which must be leaves too.
        let is_neighbour = kind != Kind::Query
            && notes.last_leaf.and_then(|leaf| leaf.steps_to(slot)).is_some_and(|steps| steps.abs() <= 2);
        if span <= CELLS || kind == Kind::Insert || is_neighbour {
            notes.last_leaf = Some(slot);
            let first = if kind == Kind::Insert || span > CELLS { last } else { above + 1 };
            let rows = (first..=last).map(|rowid| {
                let mut cell = [EMPTY_RECORD[0]; 12];
                cell[1..10].copy_from_slice(&long_varint(rowid));
                cell[10..].copy_from_slice(&EMPTY_RECORD[1..]);
                cell
            });
            return Some(self.build(TABLE_LEAF, rows, None));
        }
        let first_child = self.spares(notes, CELLS as u32);
        let cell = |child: i128| {
            let key = (i128::from(above) + span * (child + 1) / CELLS) as i64;
            let mut cell = [0; 13];
            cell[..4].copy_from_slice(&(first_child + child as u32).to_be_bytes());
            cell[4..].copy_from_slice(&long_varint(key));
            cell
        };
        let image =
            self.build(TABLE_INTERIOR, (0..CELLS - 1).map(cell), Some(first_child + CELLS as u32 - 1));
        notes.trail.make_up(page.0, Interior::new(page.0, &image)?, slot, (Some(above), Some(last)));
        Some(image)
    }

    fn build(
        &self,
        kind: u8,
        cells: impl IntoIterator<Item = impl AsRef<[u8]>>,
        last_child: Option<u32>,
    ) -> Bytes {
        build_tree_page(self.page_bytes, kind, cells, last_child).into()
    }
}

impl Notes {
    /// `None` if the statement has missed enough.
    fn miss(&mut self, page: PageNo, slot: Option<Slot>) -> Option<()> {
        if let Some(slot) = slot {
            let tried = self.trail.rows_tried_before(slot);
            let more = tried.saturating_sub(self.rows_likely) * TRIES_A_DROPPED_ROW;
            if self.rows_wanted.is_some_and(|wanted| tried >= wanted.saturating_add(more)) {
                return None;
            }
            self.trail.count_lookup(slot);
        }
        self.rows_likely += 1;
        if self.distinct.insert(page) {
            self.missed.push(page);
        }
        (self.missed.len() < self.window).then_some(())
    }

    /// One key to a leaf would draw a scan of an index across many more leaves than it really needs. It takes three
    /// neighbours in a row to tell, since two of many lookups are often neighbours by chance.
    fn is_scanning(&mut self, slot: Slot) -> bool {
        let (last, step_before) = self.last_index_miss.unzip();
        let step = last.and_then(|last| last.steps_to(slot));
        self.last_index_miss = Some((slot, step));
        matches!(step, Some(1 | -1)) && step == step_before.flatten()
    }
}
