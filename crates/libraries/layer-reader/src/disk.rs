//! A second cache of stored pieces, one to a file, for databases that are busier than memory can hold.
//!
//! The index is in memory and the folder is emptied at the start, so nothing is trusted across a restart. A file is
//! checked like a fetch, and any failure of the disk is only a miss.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::DatabaseId;
use tidewell_layer_format::Extent;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{CacheKey, Key};

/// Blocks that arrive faster than the disk takes them are not kept.
const WRITES_AT_ONCE: usize = 16;
/// Few, since the allocator keeps megabytes for every thread that a burst has started.
const READ_THREADS_MAX: usize = 8;
/// Fewer pieces than memory holds by default, so one that comes again within so many shows that it is too small.
const FETCHES_REMEMBERED: usize = 2048;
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
    fetched: quick_cache::sync::Cache<Key, ()>,
    /// Only its blocking threads are used. The process's own may all be busy with checkpoints, with more in line.
    readers: Option<Runtime>,
    writes: Arc<Semaphore>,
}

impl Drop for DiskCache {
    fn drop(&mut self) {
        // Dropping it would block, which a task may not.
        if let Some(readers) = self.readers.take() {
            readers.shutdown_background();
        }
    }
}

impl DiskCache {
    /// Empties or creates the folder.
    pub fn new(folder: &Path, bytes: u64) -> std::io::Result<Self> {
        fs::create_dir_all(folder)?;
        fs::remove_dir_all(folder)?;
        fs::create_dir(folder)?;
        let files = quick_cache::sync::Cache::with_weighter((bytes >> 24) as usize + 1, bytes, Weigh);
        let readers = Some(Builder::new_current_thread().max_blocking_threads(READ_THREADS_MAX).build()?);
        let fetched = quick_cache::sync::Cache::new(FETCHES_REMEMBERED);
        Ok(Self {
            folder: folder.into(),
            files,
            fetched,
            readers,
            writes: Semaphore::new(WRITES_AT_ONCE).into(),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.files.weight()
    }

    pub async fn get(&self, database: DatabaseId, extent: Extent) -> Option<Bytes> {
        let kept = self.files.get(&extent.cache_key(database))?;
        // Allocated here, so that what stays in the cache is spread over few threads' heaps.
        let mut sealed = Vec::with_capacity(kept.bytes as usize);
        let read = move || {
            fs::File::open(&kept.path).ok()?.read_to_end(&mut sealed).ok()?;
            extent.unseal(sealed.into()).ok()
        };
        let piece = self.readers.as_ref()?.spawn_blocking(read).await.ok()?;
        if piece.is_none() {
            self.remove(extent.cache_key(database));
        }
        piece
    }

    pub fn has(&self, key: Key) -> bool {
        self.files.contains_key(&key)
    }

    /// Notes that a piece has come from the store, and gives whether it has lately done so before.
    pub fn is_repeat(&self, key: Key) -> bool {
        let is_repeat = self.fetched.remove(&key).is_some();
        self.fetched.insert(key, ());
        is_repeat
    }

    /// Starts to write a sealed piece.
    pub fn keep(self: &Arc<Self>, key: Key, sealed: Bytes) {
        if let Ok(permit) = self.writes.clone().try_acquire_owned() {
            self.write(permit, key, sealed);
        }
    }

    /// The same for a checkpoint's blocks, which come in thousands at once, and can wait for the disk.
    pub async fn keep_in_turn(self: &Arc<Self>, key: Key, sealed: Bytes) {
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

    pub fn remove(&self, key: Key) {
        self.files.remove(&key);
    }

    pub fn evict(&self, database: DatabaseId) {
        self.files.retain(|key, _| key.database != database);
        self.fetched.retain(|key, ()| key.database != database);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewell_core::Generation;
    use tidewell_layer_format::ObjectId;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[test]
    fn a_read_does_not_wait_for_the_threads_that_checkpoints_use() {
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
        let (folder, database) = (tempfile::tempdir().unwrap(), DatabaseId(1));
        runtime.block_on(async {
            let disk = Arc::new(DiskCache::new(folder.path(), 1 << 20).unwrap());
            let (extent, sealed) = Extent::seal(b"block".to_vec(), ObjectId::new(Generation(0)), 0);
            disk.keep(extent.cache_key(database), sealed);
            while !disk.has(extent.cache_key(database)) {
                sleep(Duration::from_millis(1)).await;
            }
            let (_checkpoint_goes_on, ends) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || ends.recv());
            let read = timeout(Duration::from_secs(60), disk.get(database, extent)).await;
            assert_eq!(read.unwrap().unwrap(), "block");
        });
    }
}
