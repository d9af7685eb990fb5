//! A snapshot's table of groups. It is searched in place, so a wake pays nothing to decode it.
//!
//! ```text
//! each block: | group: u32 | offset: u32 | length: u32 | object: u16 | members: u16 |
//! ```
//!
//! Rows ascend by group, and within a group from the bottom of its stack up. `object` indexes the snapshot's list.

use bytes::Bytes;
use tidewell_core::{FormatError, PageNo, PageSize};

use crate::{Extent, Result, word};

const ROW_BYTES: usize = 16;
const BUCKET_BIT: u32 = 1 << 31;
/// The span of the file that one bucket covers.
const BUCKET_BYTES: usize = 512 << 10;

/// A group's name: the number of the page that leads it, or a bucket's number with the top bit set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub group: GroupKey,
    pub offset: u32,
    pub length: u32,
    pub object: u16,
    pub members: u16,
}

#[derive(Clone, Debug, Default)]
pub struct Table(Bytes);

impl Table {
    pub fn encode(rows: impl Iterator<Item = Row>) -> Self {
        let words = |row: Row| {
            [row.group.0, row.offset, row.length, u32::from(row.object) | u32::from(row.members) << 16]
        };
        Self(rows.flat_map(words).flat_map(u32::to_le_bytes).collect())
    }

    pub fn decode(bytes: Bytes, objects: usize) -> Result<Self, FormatError> {
        let table = Self(bytes);
        let sound = table.0.len().is_multiple_of(ROW_BYTES)
            && table.rows().all(|row| usize::from(row.object) < objects);
        if sound { Ok(table) } else { Err(FormatError::Malformed("table of groups")) }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.0.as_chunks().0.iter().map(row)
    }

    /// A group's rows, from the bottom up.
    pub fn stack(&self, group: GroupKey) -> impl Iterator<Item = Row> {
        let rows = self.0.as_chunks::<ROW_BYTES>().0;
        let start = rows.partition_point(|bytes| word(bytes, 0) < group.0);
        rows[start..].iter().map(row).take_while(move |row| row.group == group)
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

fn row(bytes: &[u8; ROW_BYTES]) -> Row {
    let [group, offset, length, rest] = [0, 4, 8, 12].map(|at| word(bytes, at));
    Row { group: GroupKey(group), offset, length, object: rest as u16, members: (rest >> 16) as u16 }
}
