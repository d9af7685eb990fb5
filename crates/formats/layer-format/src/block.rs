//! A block: entries for some pages, searched in place.
//!
//! ```text
//! | "TWb2" | count: u32 | count × (page: u32, end: u32, checksum: u32, tag: u8) | the entries' bytes |
//! ```
//!
//! Pages ascend. `end` is where an entry's bytes stop, counted from where the first one's start.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidewell_core::{FormatError, PageNo};

use crate::{Entry, Extent, Kind, Result, SEAL_BYTES, word};

const MAGIC: &[u8; 4] = b"TWb2";
/// Its layout is the same, and its differences are all of the first format.
const MAGIC_V1: &[u8; 4] = b"TWb1";
const HEADER_BYTES: usize = 8;
pub const SLOT_BYTES: usize = 13;

#[derive(Clone, Debug)]
pub struct Block {
    slots: Bytes,
    body: Bytes,
}

/// A block without its entries' bytes, which says where each lies.
pub struct Slots(Block);

impl Slots {
    pub fn bytes_for(count: usize) -> usize {
        HEADER_BYTES + count * SLOT_BYTES
    }

    /// A copy, which doesn't keep the block in memory.
    pub fn of(block: &Block) -> Self {
        Self(Block { slots: Bytes::copy_from_slice(&block.slots), body: Bytes::new() })
    }

    /// The bytes begin the block that lies there.
    pub fn decode(block: Extent, bytes: Bytes) -> Result<Self, FormatError> {
        let start = Block::decode_start((block.length as usize).saturating_sub(SEAL_BYTES), bytes)?;
        Ok(Self(Block { body: Bytes::new(), ..start }))
    }

    pub(crate) fn encoded(&self) -> Vec<u8> {
        self.0.encoded()
    }

    pub fn count(&self) -> usize {
        self.0.slots().len()
    }

    pub fn pages(&self) -> impl Iterator<Item = (PageNo, Kind)> {
        self.0.slots().iter().enumerate().map(|(index, slot)| (PageNo(word(slot, 0)), self.kind(index)))
    }

    /// The index of a page's slot.
    pub fn find(&self, page: PageNo) -> Option<usize> {
        self.0.find(page)
    }

    pub fn kind(&self, index: usize) -> Kind {
        self.entry(index, Bytes::new()).kind
    }

    /// Where a slot's bytes lie in the block.
    pub fn range(&self, index: usize) -> Range<usize> {
        let (body, within) = (Self::bytes_for(self.count()), self.0.range(index));
        body + within.start..body + within.end
    }

    /// A slot's entry, given its bytes.
    pub fn entry(&self, index: usize, bytes: Bytes) -> Entry {
        let slot = &self.0.slots()[index];
        Entry::tagged(slot[12], word(slot, 8), bytes).expect("the tags were checked")
    }
}

impl Block {
    pub fn encode(entries: &BTreeMap<PageNo, Entry>) -> Vec<u8> {
        Self::encode_in_order(entries.iter())
    }

    fn encode_in_order<'a>(
        entries: impl ExactSizeIterator<Item = (&'a PageNo, &'a Entry)> + Clone,
    ) -> Vec<u8> {
        let body_bytes: usize = entries.clone().map(|(_, entry)| entry.bytes.len()).sum();
        // The spare bytes are for the seal.
        let mut bytes = Vec::with_capacity(HEADER_BYTES + entries.len() * SLOT_BYTES + body_bytes + 16);
        bytes.extend_from_slice(MAGIC);
        bytes.extend_from_slice(&(entries.len() as u32).to_le_bytes());
        let mut end = 0;
        for (page, entry) in entries.clone() {
            end += entry.bytes.len() as u32;
            bytes.extend([page.0, end, entry.checksum].map(u32::to_le_bytes).as_flattened());
            bytes.push(entry.tag());
        }
        entries.for_each(|(_, entry)| bytes.extend_from_slice(&entry.bytes));
        bytes
    }

    /// One that is only to be read by [`Self::at`].
    pub(crate) fn of(entries: &[(PageNo, Entry)]) -> Self {
        let mut body = Bytes::from(Self::encode_in_order(entries.iter().map(|(page, entry)| (page, entry))))
            .split_off(HEADER_BYTES);
        Self { slots: body.split_to(entries.len() * SLOT_BYTES), body }
    }

    /// What it was decoded from, but always with today's magic.
    pub fn encoded(&self) -> Vec<u8> {
        [&MAGIC[..], &(self.slots().len() as u32).to_le_bytes(), &self.slots, &self.body].concat()
    }

    pub fn decode(bytes: Bytes) -> Result<Self, FormatError> {
        Self::decode_start(bytes.len(), bytes)
    }

    /// The bytes begin a block of this length, and have at least its slots.
    fn decode_start(length: usize, mut bytes: Bytes) -> Result<Self, FormatError> {
        const MALFORMED: FormatError = FormatError::Malformed("block");
        if bytes.len() < HEADER_BYTES || !bytes.starts_with(MAGIC) && !bytes.starts_with(MAGIC_V1) {
            return Err(FormatError::Magic("block"));
        }
        let slot_bytes = word(&bytes.split_to(HEADER_BYTES), 4) as usize * SLOT_BYTES;
        if slot_bytes > bytes.len() {
            return Err(MALFORMED);
        }
        let block = Self { slots: bytes.split_to(slot_bytes), body: bytes };
        let (mut page, mut end) = (0, 0);
        for slot in block.slots() {
            if word(slot, 0) <= page || word(slot, 4) < end {
                return Err(MALFORMED);
            }
            Entry::tagged(slot[12], 0, Bytes::new())?;
            (page, end) = (word(slot, 0), word(slot, 4));
        }
        if HEADER_BYTES + slot_bytes + end as usize == length { Ok(block) } else { Err(MALFORMED) }
    }

    fn slots(&self) -> &[[u8; SLOT_BYTES]] {
        self.slots.as_chunks().0
    }

    /// Where a slot's bytes lie in the body.
    fn range(&self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |before| word(&self.slots()[before], 4));
        start as usize..word(&self.slots()[index], 4) as usize
    }

    fn find(&self, page: PageNo) -> Option<usize> {
        self.slots().binary_search_by_key(&page.0, |slot| word(slot, 0)).ok()
    }

    pub(crate) fn at(&self, index: usize) -> (PageNo, Entry) {
        let (slot, bytes) = (&self.slots()[index], self.body.slice(self.range(index)));
        (PageNo(word(slot, 0)), Entry::tagged(slot[12], word(slot, 8), bytes).expect("the tags were checked"))
    }

    pub fn get(&self, page: PageNo) -> Option<Entry> {
        self.find(page).map(|index| self.at(index).1)
    }

    pub fn memory_bytes(&self) -> usize {
        self.slots.len() + self.body.len()
    }

    pub fn entries(&self) -> impl Iterator<Item = (PageNo, Entry)> {
        (0..self.slots().len()).map(|index| self.at(index))
    }
}
