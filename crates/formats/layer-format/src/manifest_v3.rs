//! Version 3 of a manifest, from before chains were placed and the table was packed.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{Format, FormatError, PageNo, PageSize, TreeShape};

use crate::{Crown, GroupKey, Outline, Pack, Row, word};

const ROW_BYTES: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct OutlineV3 {
    page_size: PageSize,
    page_count: u32,
    shape: Option<(u16, [u8; 2], u16, u16, u16)>,
    packs: Vec<Pack>,
    sheets: BTreeMap<u32, (u16, u32, u32)>,
    roots: Vec<PageNo>,
    upper: Vec<PageNo>,
    wide: Vec<PageNo>,
    stretches: Vec<(PageNo, PageNo, PageNo)>,
    learned: Vec<PageNo>,
    images: u64,
}

impl Format for OutlineV3 {
    const NAME: &'static str = Outline::NAME;
    const MAGIC: [u8; 4] = Outline::MAGIC;
    const VERSION: u16 = 3;
}

impl From<OutlineV3> for Outline {
    fn from(old: OutlineV3) -> Self {
        let OutlineV3 { page_size, page_count, packs, sheets, roots, upper, wide, learned, images, .. } = old;
        let shape = old.shape.map(|shape| TreeShape {
            first_page_header_offset: shape.0,
            interior_kinds: shape.1,
            count_offset: shape.2,
            last_child_offset: shape.3,
            pointers_offset: shape.4,
            overflow: None,
        });
        let crown = Crown { roots, upper, wide, sequels: Vec::new(), learned };
        Self { page_size, page_count, shape, packs, sheets, crown, images }
    }
}

/// Its table, which has `| group: u32 | offset: u32 | length: u32 | object: u16 | members: u16 |` for each block.
#[derive(Clone, Debug)]
pub(crate) struct PlainRows {
    bytes: Bytes,
    objects: usize,
}

impl PlainRows {
    /// Rows are checked only as they are read, and end at one that is malformed.
    pub fn decode(bytes: Bytes, objects: usize) -> Result<Self, FormatError> {
        let is_whole = bytes.len().is_multiple_of(ROW_BYTES);
        is_whole.then_some(Self { bytes, objects }).ok_or(FormatError::Length("table of groups"))
    }

    /// The rows from where this group's would be.
    pub fn rows_near(&self, group: GroupKey) -> impl Iterator<Item = Row> {
        let rows = self.bytes.as_chunks::<ROW_BYTES>().0;
        let row = |bytes: &[u8; ROW_BYTES]| {
            let [group, offset, length, rest] = [0, 4, 8, 12].map(|at| word(bytes, at));
            Row { group: GroupKey(group), offset, length, object: rest as u16, members: (rest >> 16) as u16 }
        };
        let rest = rows[rows.partition_point(|bytes| word(bytes, 0) < group.0)..].iter().map(row);
        rest.take_while(|row| usize::from(row.object) < self.objects)
    }
}
