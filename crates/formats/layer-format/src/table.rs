//! A snapshot's table of groups. Every wake fetches it, so it is packed tightly, and searched in place. A large one is
//! stored in *sections*, each a table of its own for a range of groups, which may be loaded one by one.
//!
//! ```text
//! table: | count: u32 | count × (a slice's first group: u32, where its rows start: u32) | rows |
//! row:   | step × 2 + is elsewhere | if so, the object and the offset | length | members |      all varints
//! ```
//!
//! There is a row for each block. Rows ascend by group, and within a group from the bottom of its stack up. `step` is
//! from the last row's group. A block usually starts where the last one of its depth in that slice ends, and is
//! otherwise *elsewhere*. `object` indexes the snapshot's list.

use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::format::append_postcard;
use tidewell_core::{FormatError, PageNo, PageSize};

use crate::{Extent, Result, word};

/// A slice ends with the stack that takes it to this many rows. A search decodes one slice.
const SLICE_ROWS: usize = 48;
const FENCE_BYTES: usize = 8;
const BUCKET_BIT: u32 = 1 << 31;
/// The span of the file that one bucket covers.
const BUCKET_BYTES: usize = 512 << 10;

/// A group's name: the number of the page that leads it, or a bucket's number with the top bit set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey(pub u32);

impl GroupKey {
    pub fn led_by(page: PageNo) -> Option<Self> {
        (page.0 < BUCKET_BIT).then_some(Self(page.0))
    }

    /// Where a page lives unless the directory says otherwise.
    pub fn bucket_of(page: PageNo, size: PageSize) -> Self {
        Self(BUCKET_BIT | (page.0 / (BUCKET_BYTES / size.bytes()) as u32))
    }

    pub fn leader(self) -> Option<PageNo> {
        (self.0 < BUCKET_BIT).then_some(PageNo(self.0))
    }
}

/// One block of a group's stack.
#[derive(Clone, Copy, Debug)]
pub struct Layer {
    pub extent: Extent,
    /// How many pages the group held once this block was added.
    pub members: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub group: GroupKey,
    pub offset: u32,
    pub length: u32,
    pub object: u16,
    pub members: u16,
}

/// What the rows of a slice so far lead one to expect of the next.
#[derive(Default)]
struct Expected {
    group: u32,
    depth: usize,
    /// By depth, the object and the offset.
    places: [(u16, u32); 8],
}

impl Expected {
    /// Moves on to a row, and gives where its block should start.
    fn step(&mut self, step: u32) -> &mut (u16, u32) {
        self.group = self.group.wrapping_add(step);
        self.depth = if step == 0 { (self.depth + 1).min(self.places.len() - 1) } else { 0 };
        &mut self.places[self.depth]
    }
}

fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

#[derive(Clone, Debug)]
pub(crate) struct PackedRows {
    pub bytes: Bytes,
    /// How many objects its rows may name.
    objects: usize,
}

impl PackedRows {
    pub fn encode(rows: impl Iterator<Item = Row>) -> Self {
        let (mut fences, mut body) = (Vec::new(), Vec::new());
        let (mut expected, mut slice_rows) = (Expected::default(), 0);
        for row in rows {
            if fences.is_empty() || slice_rows >= SLICE_ROWS && row.group.0 != expected.group {
                fences.extend([row.group.0, body.len() as u32]);
                (expected, slice_rows) = (Expected::default(), 0);
            }
            let step = row.group.0.wrapping_sub(expected.group);
            let place = expected.step(step);
            let is_elsewhere = *place != (row.object, row.offset);
            body = append_postcard(&(u64::from(step) * 2 + u64::from(is_elsewhere)), body);
            if is_elsewhere {
                body = append_postcard(&(row.object, row.offset), body);
            }
            body = append_postcard(&(row.length, row.members), body);
            *place = (row.object, row.offset.wrapping_add(row.length));
            slice_rows += 1;
        }
        let words = [fences.len() as u32 / 2].into_iter().chain(fences);
        Self { bytes: words.flat_map(u32::to_le_bytes).chain(body).collect(), objects: usize::MAX }
    }

    /// Rows are checked only as they are read, and a slice ends at one that is malformed.
    pub fn decode(bytes: Bytes, objects: usize) -> Result<Self, FormatError> {
        let is_sound = bytes.len() >= 4 && word(&bytes, 0) as usize <= (bytes.len() - 4) / FENCE_BYTES;
        if is_sound { Ok(Self { bytes, objects }) } else { Err(FormatError::Malformed("table of groups")) }
    }

    fn fences(&self) -> &[[u8; FENCE_BYTES]] {
        &self.bytes[4..].as_chunks().0[..word(&self.bytes, 0) as usize]
    }

    fn slice(&self, number: usize) -> impl Iterator<Item = Row> {
        let fences = self.fences();
        let body = &self.bytes[4 + size_of_val(fences)..];
        let start = |number: usize| fences.get(number).map_or(body.len(), |fence| word(fence, 4) as usize);
        let mut rest = body.get(start(number)..start(number + 1)).unwrap_or_default();
        let mut expected = Expected::default();
        let row = move || {
            let first: u64 = take(&mut rest)?;
            let place = expected.step((first / 2) as u32);
            let (object, offset) = if first % 2 == 1 { take(&mut rest)? } else { *place };
            let (length, members) = take(&mut rest)?;
            *place = (object, offset.wrapping_add(length));
            let row = Row { group: GroupKey(expected.group), offset, length, object, members };
            (usize::from(object) < self.objects).then_some(row)
        };
        std::iter::from_fn(row).fuse()
    }

    /// The rows from the slice on that would have this group.
    fn rows_near(&self, group: GroupKey) -> impl Iterator<Item = Row> {
        let first = self.fences().partition_point(|fence| word(fence, 0) <= group.0).saturating_sub(1);
        (first..self.fences().len()).flat_map(|number| self.slice(number))
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Section {
    Packed(PackedRows),
    Plain(PlainRows),
}

impl Section {
    fn rows_from(&self, group: GroupKey) -> impl Iterator<Item = Row> {
        let (packed, plain) = match self {
            Self::Packed(rows) => (Some(rows.rows_near(group)), None),
            Self::Plain(rows) => (None, Some(rows.rows_near(group))),
        };
        let rows = packed.into_iter().flatten().chain(plain.into_iter().flatten());
        rows.skip_while(move |row| row.group < group)
    }
}

/// Asking about a group whose section isn't loaded panics, since "no such group" would have a checkpoint drop it.
#[derive(Clone, Debug)]
pub struct Table {
    /// Each with its first group.
    pub(crate) sections: Vec<(GroupKey, OnceLock<Section>)>,
}

impl Default for Table {
    fn default() -> Self {
        Self::encode([].into_iter())
    }
}

impl From<Section> for Table {
    fn from(section: Section) -> Self {
        Self { sections: vec![(GroupKey(0), section.into())] }
    }
}

impl Table {
    pub fn encode(rows: impl Iterator<Item = Row>) -> Self {
        Section::Packed(PackedRows::encode(rows)).into()
    }

    /// Its rows in one section.
    pub(crate) fn packed(&self) -> Bytes {
        match (self.section(0), self.sections.len()) {
            (Section::Packed(rows), 1) => rows.bytes.clone(),
            _ => PackedRows::encode(self.rows()).bytes,
        }
    }

    /// The number of the section that would have this group.
    pub(crate) fn section_of(&self, group: GroupKey) -> usize {
        self.sections.partition_point(|&(first, _)| first <= group).saturating_sub(1)
    }

    fn section(&self, number: usize) -> &Section {
        self.sections[number].1.get().expect("a table's section is loaded before it is read")
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        (0..self.sections.len()).flat_map(|number| self.section(number).rows_from(GroupKey(0)))
    }

    /// A group's rows, from the bottom up.
    pub fn stack(&self, group: GroupKey) -> impl Iterator<Item = Row> {
        self.section(self.section_of(group)).rows_from(group).take_while(move |row| row.group == group)
    }

    pub fn has(&self, group: GroupKey) -> bool {
        self.stack(group).next().is_some()
    }

    pub fn members(&self, group: GroupKey) -> usize {
        self.stack(group).last().map_or(0, |row| row.members.into())
    }

    /// Whether any stack has more blocks than this.
    pub fn deeper_than(&self, blocks: usize) -> bool {
        self.rows().zip(self.rows().skip(blocks)).any(|(low, high)| low.group == high.group)
    }
}

const PLAIN_ROW_BYTES: usize = 16;

/// The table of a manifest of version 3, which has `| group: u32 | offset: u32 | length: u32 | object: u16 | members: u16 |` for each block.
#[derive(Clone, Debug)]
pub(crate) struct PlainRows {
    bytes: Bytes,
    objects: usize,
}

impl PlainRows {
    /// Rows are checked only as they are read, and end at one that is malformed.
    pub fn decode(bytes: Bytes, objects: usize) -> Result<Self, FormatError> {
        let is_whole = bytes.len().is_multiple_of(PLAIN_ROW_BYTES);
        is_whole.then_some(Self { bytes, objects }).ok_or(FormatError::Length("table of groups"))
    }

    /// The rows from where this group's would be.
    pub fn rows_near(&self, group: GroupKey) -> impl Iterator<Item = Row> {
        let rows = self.bytes.as_chunks::<PLAIN_ROW_BYTES>().0;
        let row = |bytes: &[u8; PLAIN_ROW_BYTES]| {
            let [group, offset, length, rest] = [0, 4, 8, 12].map(|at| word(bytes, at));
            Row { group: GroupKey(group), offset, length, object: rest as u16, members: (rest >> 16) as u16 }
        };
        let rest = rows[rows.partition_point(|bytes| word(bytes, 0) < group.0)..].iter().map(row);
        rest.take_while(|row| usize::from(row.object) < self.objects)
    }
}
