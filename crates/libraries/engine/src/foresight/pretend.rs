//! The scout's storage, which never waits and never commits.
//!
//! A page that isn't cached is noted, and SQLite is handed a made-up one that lets the statement carry on:
//!
//! - In a table, a subtree with an empty row for every rowid that the parent allows there, so that any lookup finds
//!   its row. The subtree's pages have numbers past the file's real end, and are made as they are asked for.
//!   For an INSERT, which needs its rowid to be free, it is a leaf with one row.
//! - In an index, a leaf with a copy of one of the parent's keys, so that a search ends there.
//! - Anywhere else, zeros.
//!
//! Empty rows read as NULLs, which match nothing, so they send SQLite to few pages that the real run won't need.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tidewell_core::{PageNo, PageSize, Position};
use tidewell_hrana::{Error, code};

use super::branch::{Branch, TABLE_BRANCH, long_varint, read_varint};
use crate::sql::Kind;
use crate::{Commit, Snapshot, Storage, WriteLock};

const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;
/// Made-up pages are this full at most, which fits the smallest page size and leaves room for inserts.
const CELLS: i128 = 16;
/// Page numbers set aside for made-up subtrees.
const SPARE_PAGES: u32 = 1 << 14;
/// A statement is stopped after this many made-up pages, since it is then scanning them.
const MADE_UP_MAX: usize = 400;
const MISSES_MAX: usize = 64;
/// At a tree's edge, rowids are taken to run on to twice the last key, and at least this far.
const EDGE_ROWIDS: i64 = 1 << 20;

/// The rowids above the first, up to and with the second. `None` is a tree's edge.
type Bounds = (Option<i64>, Option<i64>);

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
    branches: Vec<(Branch, Bounds)>,
    /// Each one's children, decoded once: every page that is read is sought among all of them.
    children: Vec<Vec<u32>>,
    missed: Vec<PageNo>,
    made_up: usize,
    spares_used: u32,
    /// The branch and child of the last miss in an index.
    last_index_miss: Option<(usize, usize)>,
}

impl Pretend {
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

    pub fn begin(&self, real: &Arc<dyn Snapshot>, kind: Kind) {
        let mut current = self.current.lock();
        let (position, page_bytes) = (current.position.next(), current.page_bytes);
        *current =
            Pretence { real: real.clone(), position, page_bytes, kind: Some(kind), notes: Mutex::default() }
                .into();
    }

    /// The real pages that the statement wanted and didn't get.
    pub fn take_missed(&self) -> Vec<PageNo> {
        std::mem::take(&mut self.current.lock().notes.lock().missed)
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
        if let Some(branch) = Branch::new(page.0, &image) {
            let mut notes = self.notes.lock();
            let bounds =
                notes.parent_of(page).map_or((None, None), |(parent, index)| notes.bounds(parent, index));
            notes.add(branch, bounds);
        }
        if page.0 > 1 {
            return Some(image);
        }
        // With no size in the header, SQLite goes by the file's, and accepts the spare pages.
        let mut first = image.to_vec();
        first[28..32].fill(0);
        Some(first.into())
    }

    fn read(&self, page: PageNo) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.kind {
            Some(kind) => ready(self.make_up(page, kind).ok_or_else(stop)).boxed(),
            None => self.real.read(page),
        }
    }

    fn prefetch(&self, _: &[PageNo]) {}
}

impl Pretence {
    /// `None` stops the statement.
    fn make_up(&self, page: PageNo, kind: Kind) -> Option<Bytes> {
        let notes = &mut *self.notes.lock();
        let parent = notes.parent_of(page);
        let in_index = parent.filter(|(parent, _)| !notes.branches[*parent].0.is_table());
        // An empty row's index entries would be sought among the NULLs, at the very start.
        let follows_empty_row = kind == Kind::UpdateOrDelete
            && notes.made_up > 0
            && in_index.is_some_and(|(_, index)| index == 0);
        notes.made_up += 1;
        if follows_empty_row || notes.made_up > MADE_UP_MAX || notes.missed.len() >= MISSES_MAX {
            return None;
        }
        if page.0 <= self.real.page_count() {
            notes.missed.push(page);
        }
        let Some((parent, index)) = parent else { return Some(vec![0; self.page_bytes].into()) };
        if in_index.is_some() {
            // One key to a leaf would draw a scan across many more leaves than it really needs.
            let last = notes.last_index_miss.replace((parent, index));
            let is_scanning = last.is_some_and(|last| last.0 == parent && last.1.abs_diff(index) == 1);
            let branch = &notes.branches[parent].0;
            let key =
                branch.key(index).or_else(|| branch.key(index.checked_sub(1)?)).filter(|_| !is_scanning)?;
            let (record_bytes, length_bytes) = read_varint(key)?;
            // A longer record might continue on an overflow page.
            let record_bytes =
                usize::try_from(record_bytes).ok().filter(|bytes| *bytes < self.page_bytes / 6)?;
            return Some(self.build(INDEX_LEAF, [key.get(..length_bytes + record_bytes)?], None));
        }

        let (above, last) = match notes.bounds(parent, index) {
            (Some(above), last) => {
                (above, last.unwrap_or(above.saturating_add(above.saturating_abs().max(EDGE_ROWIDS))))
            }
            (None, last) => (last?.saturating_sub(last?.saturating_abs().max(EDGE_ROWIDS)), last?),
        };
        let span = Some(i128::from(last) - i128::from(above)).filter(|span| *span > 0)?;
        if span <= CELLS || kind == Kind::Insert {
            let first = if kind == Kind::Insert { last } else { above + 1 };
            // A record of two bytes: its header's length, and one NULL.
            let rows = (first..=last).map(|rowid| [&[2][..], &long_varint(rowid), &[2, 0]].concat());
            return Some(self.build(TABLE_LEAF, rows, None));
        }
        let first_child = self.real.page_count() + 1 + notes.spares_used;
        notes.spares_used += CELLS as u32;
        let cell = |child: i128| {
            let key = (i128::from(above) + span * (child + 1) / CELLS) as i64;
            [&(first_child + child as u32).to_be_bytes()[..], &long_varint(key)].concat()
        };
        let image = self.build(TABLE_BRANCH, (0..CELLS - 1).map(cell), Some(first_child + CELLS as u32 - 1));
        notes.add(Branch::new(page.0, &image)?, (Some(above), Some(last)));
        Some(image)
    }

    fn build(
        &self,
        kind: u8,
        cells: impl IntoIterator<Item = impl AsRef<[u8]>>,
        last_child: Option<u32>,
    ) -> Bytes {
        let mut page = vec![0; self.page_bytes];
        let mut header = vec![kind, 0, 0, 0, 0, 0, 0, 0];
        header.extend(last_child.into_iter().flat_map(u32::to_be_bytes));
        // Cells fill only the first half, so as to keep clear of any reserved bytes at the end.
        let (mut start, mut count) = (self.page_bytes / 2 + 16, 0u16);
        for cell in cells {
            start -= cell.as_ref().len();
            page[start..][..cell.as_ref().len()].copy_from_slice(cell.as_ref());
            header.extend((start as u16).to_be_bytes());
            count += 1;
        }
        header[3..5].copy_from_slice(&count.to_be_bytes());
        header[5..7].copy_from_slice(&(start as u16).to_be_bytes());
        page[..header.len()].copy_from_slice(&header);
        page.into()
    }
}

impl Notes {
    fn add(&mut self, branch: Branch, bounds: Bounds) {
        self.children.push((0..branch.child_count()).map_while(|index| branch.child(index)).collect());
        self.branches.push((branch, bounds));
    }

    /// The latest branch that points to `page`, and which of its children that is.
    fn parent_of(&self, page: PageNo) -> Option<(usize, usize)> {
        let parent = self.children.iter().rposition(|children| children.contains(&page.0))?;
        Some((parent, self.children[parent].iter().position(|child| *child == page.0)?))
    }

    fn bounds(&self, parent: usize, index: usize) -> Bounds {
        let (branch, (above, last)) = &self.branches[parent];
        let rowid = |index| Some(read_varint(branch.key(index)?)?.0);
        (index.checked_sub(1).and_then(rowid).or(*above), rowid(index).or(*last))
    }
}
