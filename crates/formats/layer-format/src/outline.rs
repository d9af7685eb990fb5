//! A pack's *outline*: what it takes to descend the trees in its blocks, and to read one leaf alone.
//!
//! ```text
//! outline  | index | a map for each block |      each one sealed
//! index    | "TWo1" | count: u32 | count × (the block's offset: u32, where its map ends: u32) |
//! map      | the block's offset: u32 | its start, with its slots | a bit for each slot: is overflow | a block of its interior pages |
//! ```
//!
//! It is derived from the pack, and is never in the store. Its id is the pack's with the nonce inverted.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidewell_core::{FormatError, PageNo};

use crate::{Block, Entry, Extent, ObjectId, SEAL_BYTES, Slots, word};

const MAGIC: &[u8; 4] = b"TWo1";
const MALFORMED: FormatError = FormatError::Malformed("outline of a pack");

impl ObjectId {
    #[must_use]
    pub fn outline(self) -> Self {
        Self { nonce: !self.nonce, ..self }
    }
}

/// A block without its leaves.
pub struct BlockMap {
    pub slots: Slots,
    /// Only an outline's map has these.
    outlined: Option<(Bytes, Block)>,
}

impl From<Slots> for BlockMap {
    fn from(slots: Slots) -> Self {
        Self { slots, outlined: None }
    }
}

impl BlockMap {
    pub fn encode(
        block: Extent,
        slots: &Slots,
        is_overflow: impl Fn(PageNo) -> bool,
        kept: &BTreeMap<PageNo, Entry>,
    ) -> Vec<u8> {
        let mut bits = vec![0; slots.count().div_ceil(8)];
        for (index, (page, _)) in slots.pages().enumerate() {
            bits[index / 8] |= u8::from(is_overflow(page)) << (index % 8);
        }
        [&block.offset.to_le_bytes()[..], &slots.encoded(), &bits, &Block::encode(kept)].concat()
    }

    pub fn decode(block: Extent, bytes: Bytes) -> Result<Self, FormatError> {
        let start = bytes.strip_prefix(&block.offset.to_le_bytes()).ok_or(MALFORMED)?;
        let slots = Slots::decode(block, bytes.slice_ref(start))?;
        let rest = &start[Slots::bytes_for(slots.count())..];
        let (bits, kept) = rest.split_at_checked(slots.count().div_ceil(8)).ok_or(MALFORMED)?;
        Ok(Self { slots, outlined: Some((bytes.slice_ref(bits), Block::decode(bytes.slice_ref(kept))?)) })
    }

    pub fn is_from_outline(&self) -> bool {
        self.outlined.is_some()
    }

    pub fn kept(&self, page: PageNo) -> Option<Entry> {
        self.outlined.as_ref()?.1.get(page)
    }

    pub fn is_overflow(&self, index: usize) -> bool {
        let byte = self.outlined.as_ref().and_then(|(bits, _)| bits.get(index / 8));
        byte.is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// A slot with the overflow pages that lie within `reach` bytes on either side of it, and whether more follow.
    /// SQLite allocates a row's overflow pages as it adds the row, so those are usually the leaf's own.
    pub fn with_overflow(&self, index: usize, reach: usize) -> (Range<usize>, bool) {
        let (own, place) = (self.slots.range(index), |&at: &usize| self.slots.range(at));
        let is_overflow = |at: &usize| *at < self.slots.count() && self.is_overflow(*at);
        let first = (0..index).rev().take_while(|at| is_overflow(at) && place(at).start + reach >= own.start);
        let last = (index + 1..).take_while(|at| is_overflow(at) && place(at).end <= own.end + reach);
        let (first, last) = (first.last().unwrap_or(index), last.last().unwrap_or(index));
        (place(&first).start..place(&last).end, is_overflow(&(last + 1)))
    }

    pub fn memory_bytes(&self) -> usize {
        let outlined = self.outlined.as_ref().map_or(0, |(bits, kept)| bits.len() + kept.memory_bytes());
        Slots::bytes_for(self.slots.count()) + outlined
    }
}

/// An outline's index, which says where each block's map is.
pub struct PackOutline {
    id: ObjectId,
    places: Bytes,
}

impl PackOutline {
    fn index_bytes(count: u32) -> u64 {
        8 + 8 * u64::from(count) + SEAL_BYTES as u64
    }

    /// Takes each block's offset and its map.
    pub fn encode(pack: ObjectId, maps: BTreeMap<u32, Vec<u8>>) -> Bytes {
        let (id, count) = (pack.outline(), maps.len() as u32);
        let mut index = [*MAGIC, count.to_le_bytes()].concat();
        let mut outline = vec![0; Self::index_bytes(count) as usize];
        for (block, map) in maps {
            outline.extend_from_slice(&Extent::seal(map, id, outline.len() as u32).1);
            index.extend([block, outline.len() as u32].map(u32::to_le_bytes).as_flattened());
        }
        let index = Extent::seal(index, id, 0).1;
        outline[..index.len()].copy_from_slice(&index);
        outline.into()
    }

    /// The length of the sealed index that these bytes begin.
    pub fn index_length(start: &[u8]) -> Option<u64> {
        Some(Self::index_bytes(u32::from_le_bytes(*start.strip_prefix(MAGIC)?.first_chunk()?)))
    }

    pub fn decode(pack: ObjectId, sealed: Bytes) -> Result<Self, FormatError> {
        (Self::index_length(&sealed) == Some(sealed.len() as u64)).then_some(()).ok_or(MALFORMED)?;
        let extent = Extent { owner: None, object: pack.outline(), offset: 0, length: sealed.len() as u32 };
        Ok(Self { id: extent.object, places: extent.unseal(sealed)?.slice(8..) })
    }

    fn places(&self) -> &[[u8; 8]] {
        self.places.as_chunks().0
    }

    /// Where the map of this number starts.
    fn start(&self, number: usize) -> u32 {
        let index = Self::index_bytes(self.places().len() as u32) as u32;
        self.places()[..number].last().map_or(index, |before| word(before, 4))
    }

    /// Of the whole outline.
    pub fn length(&self) -> u64 {
        self.start(self.places().len()).into()
    }

    /// The offsets of the blocks that it has.
    pub fn blocks(&self) -> impl Iterator<Item = u32> {
        self.places().iter().map(|place| word(place, 0))
    }

    /// Where the map is of the block at this offset.
    pub fn map_of(&self, block: u32) -> Option<Extent> {
        let number = self.places().binary_search_by_key(&block, |place| word(place, 0)).ok()?;
        let offset = self.start(number);
        Some(Extent {
            owner: None,
            object: self.id,
            offset,
            length: self.start(number + 1).checked_sub(offset)?,
        })
    }

    pub fn memory_bytes(&self) -> usize {
        self.places.len()
    }
}
