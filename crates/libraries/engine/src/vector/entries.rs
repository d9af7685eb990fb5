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
        for pointer in leaf.get(8..8 + 2 * count).filter(|_| leaf[0] == INDEX_LEAF)?.as_chunks().0 {
            preload(parts.next().unwrap_or_default());
            self.offer_cell(leaf.get(usize::from(u16::from_be_bytes(*pointer))..)?, local_bytes_max)?;
        }
        next.map_or(Some(()), |cell| self.offer_cell(cell, local_bytes_max))
    }

    #[inline(always)]
    fn offer_cell(&mut self, cell: &[u8], local_bytes_max: usize) -> Option<()> {
        let (length, length_bytes) = read_varint(cell)?;
        let length = usize::try_from(length).ok().filter(|length| *length <= local_bytes_max)?;
        let record = cell[length_bytes..].get(..length)?;
        let (header_bytes, types) = record.split_first()?;
        let body = record.get(usize::from(*header_bytes)..)?;
        let code = match read_varint(types)?.0 {
            0 => return Some(()),
            kind @ 12.. if kind % 2 == 0 => body.get(..(kind as usize - 12) / 2)?,
            _ => return None,
        };
        self.search
            .offer(code, || key_of(record, self.is_utf8).inspect(|key| self.key_bytes += key.heap_bytes()))
    }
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
