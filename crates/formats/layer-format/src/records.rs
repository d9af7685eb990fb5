//! Log records after a snapshot: stored as they came, and indexed in memory by page.

use std::borrow::Cow;

use bytes::Bytes;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidewell_core::{Body, DatabaseId, Format, FormatError, PageChange, PageNo, PageSize, Position, Record};

use crate::{Entry, Kind, Point, Result, fold};

/// What an entry costs in memory beyond its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// Entries are slices of their record, and keep its header alive too.
const RECORD_OVERHEAD_BYTES: usize = 80;

/// Consecutive records, all with `Body::Pages`.
#[derive(Serialize, Deserialize)]
pub struct Chunk {
    /// Who committed them. A copy or a branch starts with its source's records.
    pub author: DatabaseId,
    pub first: Position,
    pub records: Vec<Bytes>,
}

impl Format for Chunk {
    const NAME: &'static str = "chunk of records";
    const MAGIC: [u8; 4] = *b"TWch";
    const VERSION: u16 = 1;
}

impl Chunk {
    /// Sized at once, with room for a seal: a buffer that grows would copy megabytes several times.
    pub fn encode_with_room(&self) -> Vec<u8> {
        self.encode_in(128 + self.records.iter().map(|record| record.len() + 4).sum::<usize>())
    }
}

/// Every version of every page that some consecutive records wrote.
#[derive(Default)]
pub struct Records {
    /// The position before the first record.
    pub after: Point,
    index: RwLock<Index>,
}

#[derive(Default)]
struct Index {
    points: Vec<Point>,
    pages: FxHashMap<PageNo, Vec<(Position, Entry)>>,
    bytes: usize,
    amended_pages: usize,
}

impl Records {
    pub fn memory_bytes(&self) -> usize {
        self.index.read().bytes
    }

    /// How many of its pages begin with a difference. A checkpoint may have to rewrite each.
    pub fn amended_pages(&self) -> usize {
        self.index.read().amended_pages
    }

    pub fn new(after: Point) -> Self {
        Self { after, index: RwLock::default() }
    }

    pub fn end(&self) -> Point {
        self.index.read().points.last().copied().unwrap_or(self.after)
    }

    pub fn push(&self, point: Point, changes: Vec<PageChange>) {
        let mut index = self.index.write();
        let end = index.points.last().unwrap_or(&self.after);
        assert_eq!(point.position, end.position.next(), "records are applied in order");
        index.points.push(point);
        index.bytes += size_of::<Point>() + RECORD_OVERHEAD_BYTES;
        for change in changes {
            let (page, entry) = (change.page, Entry::from(change));
            index.bytes += entry.bytes.len() + ENTRY_OVERHEAD_BYTES;
            let versions = index.pages.entry(page).or_insert_with(|| Vec::with_capacity(1));
            let is_amended = versions.is_empty() && entry.kind != Kind::Image;
            versions.push((point.position, entry));
            index.amended_pages += usize::from(is_amended);
        }
    }

    pub fn push_chunk(&self, chunk: &[u8]) -> Result<(), FormatError> {
        let chunk = Chunk::decode(chunk)?;
        for bytes in &chunk.records {
            let record = Record::decode_in_place(bytes, chunk.author, self.end().position.next())?.0;
            let point = self.end().then(&record);
            let Body::Pages(changes) = record.body else { return Err(FormatError::Malformed(Chunk::NAME)) };
            self.push(point, changes);
        }
        Ok(())
    }

    /// The last point that passes a test which earlier points all pass.
    pub fn last_point(&self, test: impl Fn(&Point) -> bool) -> Point {
        let index = self.index.read();
        index.points[..index.points.partition_point(test)].last().copied().unwrap_or(self.after)
    }

    /// All that the records up to `at` did to a page: its image, or its difference from the database before them.
    pub fn entry(&self, page: PageNo, at: Position, size: PageSize) -> Result<Option<Entry>> {
        let index = self.index.read();
        let newest = |page, below: u64| {
            let versions = index.pages.get(&page).map_or(&[][..], Vec::as_slice);
            let seen = &versions[..versions.partition_point(|(position, _)| position.0 < below)];
            Ok(seen.last().map(|(position, entry)| (position.0, Cow::Borrowed(entry))))
        };
        fold(page, at.0 + 1, size, newest)
    }

    /// The pages that exist at `at` and have changed by then, in no order.
    pub fn pages(&self, at: Point) -> Vec<PageNo> {
        let index = self.index.read();
        let changed = index.pages.iter().filter(|(_, versions)| versions[0].0 <= at.position);
        changed.map(|(&page, _)| page).filter(|page| page.0 <= at.page_count).collect()
    }
}
