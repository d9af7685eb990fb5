//! An index's entries as they lie on its pages. The bytes are untrusted, so anything unexpected gives `None`.
//!
//! ```text
//! cell: | record's length | header's length | code's type | key's type | code, or NULL | key |
//! ```

use tidewell_sqlite::{CACHE_LINE_BYTES, Key, preload};
use tidewell_sqlite_file::{IndexLeaf, KeyPart, fields, index_local_bytes_max, key_parts, read_varint};
use tidewell_vector::{Entries, Search};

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

    /// Takes a leaf's usable bytes, the cell that follows it in the index, and a leaf that is soon to come.
    pub fn offer_leaf(&mut self, bytes: &[u8], next: Option<&[u8]>, later: &[u8]) -> Option<()> {
        let later = later.as_chunks().0;
        let leaf = Leaf {
            cells: IndexLeaf::new(bytes)?,
            next,
            local_bytes_max: index_local_bytes_max(bytes.len()),
            later,
        };
        later.iter().skip(leaf.cells.cell_count()).for_each(|part| preload(part));
        let key =
            |at| key_of(leaf.record(at)?, self.is_utf8).inspect(|key| self.key_bytes += key.heap_bytes());
        self.search.offer(&leaf, key)
    }
}

struct Leaf<'a> {
    cells: IndexLeaf<'a>,
    next: Option<&'a [u8]>,
    local_bytes_max: usize,
    /// Cells lie in no order, so a scan would mostly wait for memory. A part of this leaf is preloaded with each.
    later: &'a [[u8; 2 * CACHE_LINE_BYTES]],
}

impl Leaf<'_> {
    #[inline(always)]
    fn record(&self, at: usize) -> Option<&[u8]> {
        let cell = if at < self.cells.cell_count() { self.cells.cell(at)? } else { self.next? };
        let (length, rest) = split_varint(cell)?;
        if length <= self.local_bytes_max { rest.get(..length) } else { None }
    }
}

impl Entries for Leaf<'_> {
    #[inline(always)]
    fn count(&self) -> usize {
        self.cells.cell_count() + usize::from(self.next.is_some())
    }

    #[inline(always)]
    fn entry(&self, at: usize) -> Option<&[u8]> {
        if let Some(part) = self.later.get(at) {
            preload(part);
        }
        let record = self.record(at)?;
        let (header_bytes, types) = record.split_first()?;
        let body = record.get(usize::from(*header_bytes)..)?;
        match split_varint(types)?.0 {
            0 => Some(&[]),
            kind @ 14.. if kind % 2 == 0 => body.get(..(kind - 12) / 2),
            _ => None,
        }
    }
}

/// Only the short forms, so that a scan makes no call. An entry that needs a longer one is left to SQLite.
#[inline(always)]
fn split_varint(bytes: &[u8]) -> Option<(usize, &[u8])> {
    match bytes {
        [low @ ..0x80, rest @ ..] => Some((usize::from(*low), rest)),
        [high, low @ ..0x80, rest @ ..] => Some((usize::from(high & 0x7f) << 7 | usize::from(*low), rest)),
        _ => None,
    }
}

/// The first two bytes of a cell's entry, which are on its page even if it overflows. NULLs come first.
pub fn cluster_in(cell: &[u8]) -> Option<u16> {
    let record = &cell[read_varint(cell)?.1..];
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
