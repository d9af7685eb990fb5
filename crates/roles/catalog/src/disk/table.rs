//! The state machine's table: recent changes in memory, over a read transaction of the file.
//!
//! Applying a command therefore never waits for the disk. Raft's log makes the changes durable until they are flushed.
//! Values read from the file are cached, since an awake database's row is read many times, and unpacking its block
//! costs more than the rest of a command.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use smallvec::SmallVec;
use tidewell_catalog_state::{Table, TableMut, is_dense};

use super::Block;

/// `None` is a deletion.
pub type Changes = BTreeMap<Key, Option<Vec<u8>>>;
/// Most lie inside their map's nodes, so that a search follows no pointer for each comparison.
pub type Key = SmallVec<[u8; 40]>;
pub type FileTable = redb::ReadOnlyTable<&'static [u8], &'static [u8]>;

/// About what a row's key and value take in the cache, and what each entry adds to them.
const CACHED_BYTES_USUAL: usize = 512;
const CACHED_OVERHEAD_BYTES: usize = 112;
const UNPACKED_MAX: usize = 2048;

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Option<Vec<u8>>> for BySize {
    fn weight(&self, key: &Key, value: &Option<Vec<u8>>) -> u64 {
        (key.len() + value.as_ref().map_or(0, Vec::len) + CACHED_OVERHEAD_BYTES) as u64
    }
}

pub struct Layers {
    pub(super) recent: Changes,
    /// How many of those are likely to have a block to themselves.
    pub(super) scattered: usize,
    /// Changes that a flush is writing.
    pub(super) flushing: Arc<Changes>,
    pub(super) file: FileTable,
    /// Agrees with all three together, on keys that are absent too.
    cached: Cache<Key, Option<Vec<u8>>, BySize>,
    /// Blocks of `file` that were lately read, by their lowest keys. They serve scans, and the neighbours of a key.
    unpacked: Mutex<Unpacked>,
}

#[derive(Default)]
pub(super) struct Unpacked {
    blocks: BTreeMap<Bytes, Arc<Block>>,
    /// Their keys, oldest first.
    order: VecDeque<Bytes>,
}

impl Layers {
    pub(super) fn new(file: FileTable, cache_bytes: usize) -> Self {
        let cached = Cache::with_weighter(cache_bytes / CACHED_BYTES_USUAL, cache_bytes as u64, BySize);
        Self {
            recent: Changes::new(),
            scattered: 0,
            flushing: Arc::default(),
            file,
            cached,
            unpacked: Mutex::default(),
        }
    }

    /// Gives the changes for a flush to write.
    pub(super) fn start_flush(&mut self) -> Arc<Changes> {
        (self.flushing, self.scattered) = (Arc::new(std::mem::take(&mut self.recent)), 0);
        self.flushing.clone()
    }

    /// Takes the file as a flush has left it. Gives the old one's blocks, which are slow to free.
    pub(super) fn flushed(&mut self, file: FileTable) -> Unpacked {
        (self.file, self.flushing) = (file, Arc::default());
        std::mem::take(self.unpacked.get_mut())
    }

    pub(super) fn change(&mut self, key: Key, value: Option<Vec<u8>>) {
        if let Some((key, _)) = self.cached.remove(&key[..]) {
            self.cached.insert(key, value.clone());
        }
        let is_scattered = !is_dense(&key);
        self.scattered += usize::from(self.recent.insert(key, value).is_none() && is_scattered);
    }

    pub(super) fn block(&self, key: &[u8]) -> Arc<Block> {
        let up_to = (Bound::Unbounded, Bound::Included(key));
        if let Some((_, block)) = self.unpacked.lock().blocks.range::<[u8], _>(up_to).next_back()
            && block.covers(key)
        {
            return block.clone();
        }
        let found = Block::find(&self.file, key);
        let block =
            Arc::new(found.unwrap_or_else(|error| panic!("this catalog member's disk is damaged: {error}")));
        let mut unpacked = self.unpacked.lock();
        unpacked.order.push_back(block.from.clone());
        let is_full = unpacked.order.len() > UNPACKED_MAX;
        let oldest = unpacked.order.pop_front_if(|_| is_full).and_then(|key| unpacked.blocks.remove(&key));
        unpacked.blocks.insert(block.from.clone(), block.clone());
        drop((unpacked, oldest));
        block
    }

    /// Unpacks the key's block, unless the key has been read or written lately.
    pub(super) fn read_ahead(&self, key: &[u8]) {
        if !self.cached.contains_key(key) && !self.recent.contains_key(key) {
            self.block(key);
        }
    }

    /// Scans the table as it would be with these changes.
    fn scan_under(
        &self,
        newest: &Changes,
        from: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        let bounds = (Bound::Included(from), Bound::Unbounded);
        let mut changes =
            [&*self.flushing, &self.recent, newest].map(|layer| layer.range::<[u8], _>(bounds).peekable());
        let mut next = Some(Bytes::copy_from_slice(from));
        let blocks = std::iter::from_fn(|| {
            let block = self.block(&next.take()?);
            next.clone_from(&block.until);
            let first = block.pairs.partition_point(|(key, _)| **key < *from);
            Some((first..block.pairs.len()).map(move |at| block.pairs[at].clone()))
        });
        let mut file = blocks.flatten();
        let mut stored = file.next();
        loop {
            let changed = changes.iter_mut().filter_map(|layer| layer.peek().map(|(key, _)| &key[..])).min();
            let on_file = stored.as_ref().map(|(key, value)| (&key[..], &value[..]));
            let Some(key) = changed.into_iter().chain(on_file.map(|(key, _)| key)).min() else { return };
            let mut value = on_file.filter(|(stored, _)| *stored == key).map(|(_, value)| value);
            let file_moves = value.is_some();
            for layer in &mut changes {
                if let Some((_, newer)) = layer.next_if(|(changed, _)| changed[..] == *key) {
                    value = newer.as_deref();
                }
            }
            if value.is_some_and(|value| visit(key, value).is_break()) {
                return;
            }
            if file_moves {
                stored = file.next();
            }
        }
    }
}

impl Table for Layers {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.cached.get(key).unwrap_or_else(|| {
            let value =
                self.recent.get(key).or_else(|| self.flushing.get(key)).cloned().unwrap_or_else(|| {
                    let block = self.block(key);
                    block.position(key).ok().map(|at| block.pairs[at].1.to_vec())
                });
            self.cached.insert(key.into(), value.clone());
            value
        })
    }

    fn scan(&self, from: &[u8], visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.scan_under(&Changes::new(), from, visit);
    }
}

impl TableMut for Layers {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.change(key.into(), Some(value.to_vec()));
    }

    fn delete(&mut self, key: &[u8]) {
        self.change(key.into(), None);
    }
}

/// Changes that readers don't see yet, so that they can go on reading while an entry is applied.
pub(super) struct Draft<'a> {
    pub below: &'a Layers,
    pub changes: Changes,
}

impl Table for Draft<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.changes.get(key).cloned().unwrap_or_else(|| self.below.get(key))
    }

    fn scan(&self, from: &[u8], visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.below.scan_under(&self.changes, from, visit);
    }
}

impl TableMut for Draft<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.changes.insert(key.into(), Some(value.to_vec()));
    }

    fn delete(&mut self, key: &[u8]) {
        self.changes.insert(key.into(), None);
    }
}
