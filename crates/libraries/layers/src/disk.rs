//! A second cache of blocks, one to a file, for databases that are busier than memory can hold.
//!
//! The index is in memory and the folder is emptied at the start, so nothing is trusted across a restart. A file is
//! checked like a fetch, and any failure of the disk is only a miss.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::DatabaseId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::cache::Key;
use crate::object::Extent;

/// Blocks that arrive faster than the disk takes them are not kept.
const WRITES_AT_ONCE: usize = 16;
/// Each takes a thread, and the allocator keeps megabytes for every thread that a burst has started.
const READS_AT_ONCE: usize = 16;
const ALLOCATION_BYTES: u64 = 4096;

/// Removes its file when dropped.
struct Kept {
    path: PathBuf,
    bytes: u64,
}

impl Drop for Kept {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

#[derive(Clone)]
struct Weigh;

impl quick_cache::Weighter<Key, Arc<Kept>> for Weigh {
    fn weight(&self, _: &Key, kept: &Arc<Kept>) -> u64 {
        kept.bytes.next_multiple_of(ALLOCATION_BYTES)
    }
}

pub struct DiskCache {
    folder: PathBuf,
    files: quick_cache::sync::Cache<Key, Arc<Kept>, Weigh>,
    reads: Semaphore,
    writes: Arc<Semaphore>,
}

impl DiskCache {
    /// Empties or creates the folder.
    pub fn new(folder: &Path, bytes: u64) -> std::io::Result<Self> {
        fs::create_dir_all(folder)?;
        fs::remove_dir_all(folder)?;
        fs::create_dir(folder)?;
        let files = quick_cache::sync::Cache::with_weighter((bytes >> 24) as usize + 1, bytes, Weigh);
        let (reads, writes) = (Semaphore::new(READS_AT_ONCE), Arc::new(Semaphore::new(WRITES_AT_ONCE)));
        Ok(Self { folder: folder.into(), files, reads, writes })
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.files.weight()
    }

    pub(crate) async fn get(&self, database: DatabaseId, extent: Extent) -> Option<Bytes> {
        let kept = self.files.get(&extent.cache_key(database))?;
        let _turn = self.reads.acquire().await;
        // Allocated here, so that what stays in the cache is spread over few threads' heaps.
        let mut sealed = Vec::with_capacity(kept.bytes as usize);
        let read = move || {
            fs::File::open(&kept.path).ok()?.read_to_end(&mut sealed).ok()?;
            extent.unseal(sealed.into()).ok()
        };
        let piece = tokio::task::spawn_blocking(read).await.ok()?;
        if piece.is_none() {
            self.remove(extent.cache_key(database));
        }
        piece
    }

    pub(crate) fn has(&self, key: Key) -> bool {
        self.files.contains_key(&key)
    }

    /// Starts to write a sealed piece.
    pub(crate) fn keep(self: &Arc<Self>, key: Key, sealed: Bytes) {
        if let Ok(permit) = self.writes.clone().try_acquire_owned() {
            self.write(permit, key, sealed);
        }
    }

    /// The same for a checkpoint's blocks, which come in thousands at once, and can wait for the disk.
    pub(crate) async fn keep_in_turn(self: &Arc<Self>, key: Key, sealed: Bytes) {
        self.write(self.writes.clone().acquire_owned().await.expect("the semaphore stays open"), key, sealed);
    }

    fn write(self: &Arc<Self>, permit: OwnedSemaphorePermit, key: Key, sealed: Bytes) {
        let path = self.folder.join(format!("{:032x}", rand::random::<u128>()));
        let (this, kept) = (self.clone(), Kept { path, bytes: sealed.len() as u64 });
        tokio::task::spawn_blocking(move || {
            if fs::write(&kept.path, sealed).is_ok() {
                this.files.insert(key, Arc::new(kept));
            }
            drop(permit);
        });
    }

    pub(crate) fn remove(&self, key: Key) {
        self.files.remove(&key);
    }

    pub(crate) fn evict(&self, database: DatabaseId) {
        self.files.retain(|key, _| key.database != database);
    }
}
