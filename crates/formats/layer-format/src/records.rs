//! Log records after a snapshot: stored as they came, and indexed in memory by page.
//!
//! A record comes into memory *loose*, as slices of its expanded bytes. Where many have gathered they are *packed*:
//! images are compressed, as their checkpoint would have done anyway, and take about half the room until then.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidewell_core::{
    Body, Content, DatabaseId, Format, FormatError, Origin, PageChange, PageNo, PageSize, PastCommit,
    Position, Record, Touched, Trace,
};

use crate::{Block, Entry, Kind, Point, Result, fold};

/// What an entry costs in memory beyond its bytes, on average.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// What is left of that outside its block, once it is packed.
const PACKED_OVERHEAD_BYTES: usize = 32;
/// Records are packed once they take this much.
const LOOSE_BYTES_MAX: usize = 2 << 20;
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
    /// One for each point.
    records: Vec<Held>,
    /// One for each point.
    origins: Vec<Option<Origin>>,
    /// What those records have touched that tell it.
    touched: Vec<(Position, Touched)>,
    /// Each page's versions, oldest first.
    pages: FxHashMap<PageNo, SmallVec<[Version; 2]>>,
    /// As if all were loose.
    bytes: usize,
    saved_bytes: usize,
    amended_pages: usize,
    /// The loose records that are worth packing, and what they take.
    to_pack: VecDeque<usize>,
    to_pack_bytes: usize,
}

#[derive(Clone, Copy)]
struct Version {
    record: u32,
    slot: u32,
}

enum Held {
    Loose(Arc<[(PageNo, Entry)]>),
    Packed(Box<Block>),
}

fn loose_bytes(entries: &[(PageNo, Entry)]) -> usize {
    entries.iter().map(|(_, entry)| entry.bytes.len() + ENTRY_OVERHEAD_BYTES).sum()
}

impl Records {
    pub fn memory_bytes(&self) -> usize {
        let index = self.index.read();
        index.bytes - index.saved_bytes
    }

    /// How much more memory they would take if they were loaded afresh.
    pub fn saved_bytes(&self) -> usize {
        self.index.read().saved_bytes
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

    /// `was_compressed` says that the record is worth packing.
    pub fn push(
        &self,
        point: Point,
        (origin, touched): (Option<Origin>, Option<Touched>),
        changes: Vec<PageChange>,
        was_compressed: bool,
    ) {
        let entries: Arc<[_]> =
            changes.into_iter().map(|change| (change.page, Entry::from(change))).collect();
        let index = &mut *self.index.write();
        let end = index.points.last().unwrap_or(&self.after);
        assert_eq!(point.position, end.position.next(), "records are applied in order");
        index.points.push(point);
        index.origins.push(origin);
        if let Some(touched) = touched {
            index.bytes += size_of::<(Position, Touched)>() + size_of_val(&*touched.0);
            index.touched.push((point.position, touched));
        }
        let (record, bytes) = (index.records.len(), loose_bytes(&entries));
        index.bytes += size_of::<(Point, Origin)>() + RECORD_OVERHEAD_BYTES + bytes;
        for (slot, (page, entry)) in (0..).zip(&*entries) {
            let versions = index.pages.entry(*page).or_default();
            index.amended_pages += usize::from(versions.is_empty() && entry.kind != Kind::Image);
            versions.push(Version { record: record as u32, slot });
        }
        index.records.push(Held::Loose(entries));
        if was_compressed {
            index.to_pack.push_back(record);
            index.to_pack_bytes += bytes;
        }
    }

    /// The commit at this position, with its changes unless they take over `bytes_max`.
    pub fn commit(&self, at: Position, size: PageSize, bytes_max: usize) -> Result<PastCommit, FormatError> {
        let index = self.index.read();
        let number = (at.0 - self.after.position.0 - 1) as usize;
        let Point { timestamp, page_count, .. } = index.points[number];
        let touched = index.touched.binary_search_by_key(&at, |it| it.0).ok().map(|it| &index.touched[it].1);
        let entries = match &index.records[number] {
            Held::Loose(entries) => Cow::Borrowed(&entries[..]),
            Held::Packed(block) => block.entries().collect(),
        };
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for (page, entry) in entries.iter() {
            let plain = entry.plain(size)?;
            bytes += plain.len();
            if bytes > bytes_max {
                let changed = entries.iter().map(|(page, _)| (Touched::NO_TREE, page.0));
                let touched = touched.map(|it| Touched(changed.chain(it.0.iter().copied()).collect()));
                return Ok(PastCommit { timestamp, page_count, touched, changes: None });
            }
            let content =
                if entry.kind == Kind::Image { Content::Image(plain) } else { Content::Diff(plain) };
            changes.push(PageChange { page: *page, checksum: entry.checksum, content });
        }
        Ok(PastCommit { timestamp, page_count, touched: touched.cloned(), changes: Some(changes) })
    }

    pub fn needs_packing(&self) -> bool {
        self.index.read().to_pack_bytes >= LOOSE_BYTES_MAX
    }

    /// Packs the loose records that are worth it, and compresses the images that `is_chosen`. It blocks, but holds up no reader.
    pub fn pack(&self, is_chosen: impl Fn(PageNo, &Entry) -> bool) {
        loop {
            let mut index = self.index.write();
            let Some(record) = index.to_pack.pop_front() else { return };
            let Held::Loose(entries) = &index.records[record] else { unreachable!("it is listed once") };
            let (entries, bytes) = (entries.clone(), loose_bytes(entries));
            drop(index);
            let pack = |(page, entry): &(PageNo, Entry)| match entry.kind {
                Kind::Image if is_chosen(*page, entry) => (*page, entry.clone().pack()),
                _ => (*page, entry.clone()),
            };
            let packed: Vec<_> = entries.iter().map(pack).collect();
            let block = Box::new(Block::of(&packed));
            let mut index = self.index.write();
            index.to_pack_bytes -= bytes;
            index.saved_bytes += bytes - block.memory_bytes() - entries.len() * PACKED_OVERHEAD_BYTES;
            index.records[record] = Held::Packed(block);
        }
    }

    pub fn push_chunk(&self, chunk: &[u8]) -> Result<(), FormatError> {
        let chunk = Chunk::decode(chunk)?;
        for bytes in &chunk.records {
            let (record, is_in_place) =
                Record::decode_in_place(bytes, chunk.author, self.end().position.next())?;
            let point = self.end().then(&record);
            let Body::Pages(changes) = record.body else { return Err(FormatError::Malformed(Chunk::NAME)) };
            self.push(point, (record.origin, record.touched), changes, !is_in_place);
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
            let versions = index.pages.get(&page).map_or(&[][..], SmallVec::as_slice);
            let seen = &versions[..versions.partition_point(|&version| self.position_of(version).0 < below)];
            Ok(seen.last().map(|&version| {
                let entry = match &index.records[version.record as usize] {
                    Held::Loose(entries) => Cow::Borrowed(&entries[version.slot as usize].1),
                    Held::Packed(block) => Cow::Owned(block.at(version.slot as usize).1),
                };
                (self.position_of(version).0, entry)
            }))
        };
        fold(page, at.0 + 1, size, newest)
    }

    fn position_of(&self, version: Version) -> Position {
        Position(self.after.position.0 + 1 + u64::from(version.record))
    }

    /// Adds the pages that the records after `after` wrote, up to `last`.
    pub fn written_between(&self, after: Position, last: Position, pages: &mut impl Extend<PageNo>) {
        let [start, end] = [after, last].map(|position| (position.0 - self.after.position.0) as usize);
        for record in &self.index.read().records[start..end] {
            match record {
                Held::Loose(entries) => pages.extend(entries.iter().map(|(page, _)| *page)),
                Held::Packed(block) => pages.extend(block.entries().map(|(page, _)| page)),
            }
        }
    }

    /// What the records after `after`, up to `last`, show of a stream.
    pub fn trace(&self, stream: u64, after: Position, last: Position) -> Trace {
        let [start, end] = [after, last].map(|position| (position.0 - self.after.position.0) as usize);
        let trace = |(at, origin): (u64, &Option<Origin>)| match *origin {
            Some(origin) if origin.stream() == stream => Trace::Found(Position(at), origin),
            Some(_) => Trace::Absent,
            None => Trace::Unknown,
        };
        let origins = &self.index.read().origins[start..end];
        (after.next().0..).zip(origins).map(trace).fold(Trace::Absent, Trace::followed_by)
    }

    /// The pages that exist at `at` and have changed by then, in no order.
    pub fn pages(&self, at: Point) -> Vec<PageNo> {
        let index = self.index.read();
        let changed = index.pages.iter().filter(|(_, versions)| self.position_of(versions[0]) <= at.position);
        changed.map(|(&page, _)| page).filter(|page| page.0 <= at.page_count).collect()
    }
}
