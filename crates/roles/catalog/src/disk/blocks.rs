//! The table as the file holds it: runs of neighbouring keys, each compressed into a block.
//!
//! ```text
//! redb key:    the block's lowest possible key
//! redb value:  envelope( zstd( postcard( lowest key, first key beyond or none, [(key, value)] ) ) )
//! ```
//!
//! Neighbouring rows have most of their bytes in common, and the envelope's checksum covers keys as well as values.
//! The blocks' ranges cover every key without a gap, and each block states its own. So a damaged redb index leads
//! to an error, and never to a key that seems absent.

use std::cell::RefCell;
use std::io;
use std::ops::Bound;

use bytes::Bytes;
use redb::ReadableTable;
use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_core::format::append_postcard;

use super::table::{Changes, FileTable};
use super::{OrIo, Pairs};

/// Before compression. Larger blocks are smaller on disk, and cost more for each read and change.
const BYTES_MAX: usize = 3 << 10;
const BYTES_MIN: usize = BYTES_MAX / 8;
const ZSTD_LEVEL: i32 = 1;
/// Packing costs more than applying the commands did, so a large flush shares it among threads.
const KEYS_FOR_A_THREAD: usize = 2048;
const THREADS_MAX: usize = 4;

type Key = &'static [u8];
/// Packed blocks by their lowest keys, in the order in which to write them. `None` removes one.
type Edits = Vec<(Bytes, Option<Vec<u8>>)>;
type Plain<'a> = (&'a [u8], Option<&'a [u8]>, Vec<(&'a [u8], &'a [u8])>);

thread_local! {
    static ZSTD: RefCell<(zstd::bulk::Compressor<'static>, zstd::bulk::Decompressor<'static>)> =
        RefCell::new((zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level exists"), Default::default()));
}

#[derive(Serialize, Deserialize)]
struct Packed {
    plain_bytes: usize,
    compressed: Bytes,
}

impl Format for Packed {
    const NAME: &'static str = "catalog block";
    const MAGIC: [u8; 4] = *b"TWcl";
    const VERSION: u16 = 1;
}

#[derive(Default)]
pub struct Block {
    pub from: Bytes,
    pub until: Option<Bytes>,
    pub pairs: Pairs,
}

impl Block {
    pub fn unpack(stored: &[u8]) -> io::Result<Self> {
        let Packed { plain_bytes, compressed } = Packed::decode(stored).or_io()?;
        let plain = Bytes::from(ZSTD.with_borrow_mut(|zstd| zstd.1.decompress(&compressed, plain_bytes))?);
        let (from, until, pairs): Plain = postcard::from_bytes(&plain).or_io()?;
        let own = |part| plain.slice_ref(part);
        let pairs = pairs.into_iter().map(|(key, value)| (own(key), own(value))).collect();
        Ok(Self { from: own(from), until: until.map(own), pairs })
    }

    /// The block whose range has `key`.
    pub fn find(table: &impl ReadableTable<Key, Key>, key: &[u8]) -> io::Result<Self> {
        let block = match table.range(..=key).or_io()?.next_back().transpose().or_io()? {
            Some((_, stored)) => Some(Self::unpack(stored.value())?),
            None => table.is_empty().or_io()?.then(Self::default),
        };
        block
            .filter(|block| block.covers(key))
            .ok_or_else(|| io::Error::other("a block of the catalog is missing"))
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        *self.from <= *key && self.until.as_ref().is_none_or(|until| *key < **until)
    }

    pub fn position(&self, key: &[u8]) -> Result<usize, usize> {
        self.pairs.binary_search_by(|(other, _)| other[..].cmp(key))
    }

    /// Gives whether that changed anything.
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> bool {
        match (self.position(key), value.map(Bytes::copy_from_slice)) {
            (Ok(at), Some(value)) => self.pairs[at].1 = value,
            (Ok(at), None) => drop(self.pairs.remove(at)),
            (Err(at), Some(value)) => self.pairs.insert(at, (Bytes::copy_from_slice(key), value)),
            (Err(_), None) => return false,
        }
        true
    }

    fn bytes(&self) -> usize {
        self.pairs.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    /// In even parts, if it is too large for one.
    fn pack(&self, edits: &mut Edits) -> io::Result<()> {
        let parts = self.bytes().div_ceil(BYTES_MAX).max(1);
        let (mut from, mut rest) = (&self.from, &self.pairs[..]);
        loop {
            let pairs;
            (pairs, rest) = rest.split_at(self.pairs.len().div_ceil(parts).min(rest.len()));
            let next = rest.first().map(|(key, _)| key);
            let plain = append_postcard(
                &(from, next.or(self.until.as_ref()), pairs),
                Vec::with_capacity(2 * BYTES_MAX),
            );
            let compressed = ZSTD.with_borrow_mut(|zstd| zstd.0.compress(&plain))?.into();
            edits.push((
                Bytes::copy_from_slice(from),
                Some(Packed { plain_bytes: plain.len(), compressed }.encode()),
            ));
            let Some(next) = next else { return Ok(()) };
            from = next;
        }
    }
}

pub fn write(table: &mut redb::Table<Key, Key>, edits: &Edits) -> io::Result<()> {
    edits.iter().try_for_each(|(from, block)| match block {
        Some(block) => table.insert(&from[..], &block[..]).map(drop).or_io(),
        None => table.remove(&from[..]).map(drop).or_io(),
    })
}

/// Gives what must be written for the table to have the changes.
pub fn repack(table: &FileTable, changes: &Changes) -> io::Result<Edits> {
    let share = changes.len().div_ceil(THREADS_MAX).max(KEYS_FOR_A_THREAD);
    std::thread::scope(|scope| {
        let (mut from, mut threads) = (Bytes::new(), Vec::new());
        for key in changes.keys().step_by(share).skip(1) {
            let end = Block::find(table, key)?.from;
            let from = std::mem::replace(&mut from, end.clone());
            threads.push(scope.spawn(move || repack_range(table, changes, &from, Some(&end))));
        }
        let mut edits = repack_range(table, changes, &from, None)?;
        for thread in threads {
            edits.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(edits)
    })
}

/// The range is of whole blocks, and no other block is touched.
fn repack_range(table: &FileTable, changes: &Changes, from: &[u8], end: Option<&[u8]>) -> io::Result<Edits> {
    let range = (Bound::Included(from), end.map_or(Bound::Unbounded, Bound::Excluded));
    let (mut changes, mut edits) = (changes.range::<[u8], _>(range).peekable(), Edits::new());
    while let Some((first, _)) = changes.peek() {
        let (mut block, mut changed) = (Block::find(table, first)?, false);
        loop {
            while let Some((key, value)) = changes.next_if(|(key, _)| block.covers(key)) {
                changed |= block.set(key, value.as_deref());
            }
            // One that has become small takes in the next.
            let is_small = changed && block.bytes() < BYTES_MIN;
            let Some(until) = block.until.as_deref().filter(|until| is_small && Some(*until) != end) else {
                break;
            };
            let next = Block::find(table, until)?;
            edits.push((Bytes::copy_from_slice(&next.from), None));
            block.until = next.until;
            block.pairs.extend(next.pairs);
        }
        if changed {
            block.pack(&mut edits)?;
        }
    }
    Ok(edits)
}
