//! An index's entries as they lie on its pages. The bytes are untrusted, so anything unexpected gives `None`.
//!
//! ```text
//! leaf: | kind: u8 | .. | cells: u16 at 3 | .. | pointers: u16.. at 8 |
//! cell: | record's length | header's length | code's type | key's type | code, or NULL | key |
//! ```

use bytes::Bytes;
use tidewell_vector::Search;

use super::Key;
use crate::ffi::vector::{CACHE_LINE_BYTES, preload};
use crate::prefetch::{INDEX_LEAF, KeyPart, fields, key_parts, read_varint};

const REAL: u64 = 7;

pub struct Scan<'a> {
    pub search: &'a mut Search<Key>,
    pub is_utf8: bool,
    pub key_bytes: usize,
}

impl Scan<'_> {
    pub fn bytes(&self) -> usize {
        self.search.bytes() + self.key_bytes
    }

    /// Takes a leaf's usable bytes, and the cell that follows it in the index.
    ///
    /// Cells lie in no order, so a scan would mostly wait for memory. A part of `next_leaf` is preloaded with each.
    pub fn offer_leaf(&mut self, leaf: &[u8], next: Option<&Bytes>, next_leaf: &[u8]) -> Option<()> {
        let local_bytes_max = (leaf.len() - 12) * 64 / 255 - 23;
        let count = usize::from(u16::from_be_bytes([leaf[3], leaf[4]]));
        let mut parts =
            next_leaf.chunks((leaf.len() / count.max(1)).max(1).next_multiple_of(CACHE_LINE_BYTES));
        let pointers = leaf.get(8..8 + 2 * count).filter(|_| leaf[0] == INDEX_LEAF)?.as_chunks().0;
        let (mut entries, mut records) = (Vec::with_capacity(count + 1), Vec::with_capacity(count + 1));
        for at in 0..count + usize::from(next.is_some()) {
            preload(parts.next().unwrap_or_default());
            let cell = match pointers.get(at) {
                Some(pointer) => leaf.get(usize::from(u16::from_be_bytes(*pointer))..)?,
                None => next?,
            };
            let (length, rest) = split_varint(cell).filter(|(length, _)| *length <= local_bytes_max)?;
            let record = rest.get(..length)?;
            let (header_bytes, types) = record.split_first()?;
            let body = record.get(usize::from(*header_bytes)..)?;
            entries.push(match split_varint(types)?.0 {
                0 => continue,
                kind @ 12.. if kind % 2 == 0 => body.get(..(kind - 12) / 2)?,
                _ => return None,
            });
            records.push(record);
        }
        let key =
            |at: usize| key_of(records[at], self.is_utf8).inspect(|key| self.key_bytes += key.heap_bytes());
        self.search.offer(&entries, key)
    }
}

/// The short forms are spelled out, since each entry has two.
#[inline(always)]
fn split_varint(bytes: &[u8]) -> Option<(usize, &[u8])> {
    match bytes {
        [low @ ..0x80, rest @ ..] => Some((usize::from(*low), rest)),
        [high, low @ ..0x80, rest @ ..] => Some((usize::from(high & 0x7f) << 7 | usize::from(*low), rest)),
        _ => read_varint(bytes).and_then(|(value, length)| Some((value.try_into().ok()?, &bytes[length..]))),
    }
}

/// The first two bytes of a cell's entry, which are on its page even if it overflows. NULLs come first.
pub fn cluster_in(cell: &[u8]) -> Option<u16> {
    let record = split_varint(cell)?.1;
    let (header_bytes, types) = record.split_first()?;
    if *types.first()? == 0 { Some(0) } else { cluster_of(record.get(usize::from(*header_bytes)..)?) }
}

pub fn cluster_of(entry: &[u8]) -> Option<u16> {
    entry.first_chunk().copied().map(u16::from_be_bytes)
}

fn key_of(record: &[u8], is_utf8: bool) -> Option<Key> {
    match key_parts(record).nth(1)? {
        Some(KeyPart::Integer(integer)) => Some(Key::Integer(integer)),
        Some(KeyPart::Text(text)) => is_utf8.then(|| Key::Text(text.into())),
        Some(KeyPart::Blob(blob)) => Some(Key::Blob(blob.into())),
        None => {
            fields(record)?.1.nth(1).filter(|(kind, _)| *kind == REAL)?;
            Some(Key::Real(f64::from_be_bytes(*record.last_chunk()?)))
        }
    }
}
