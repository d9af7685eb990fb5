//! A second cache of stored pieces, one to a file, for databases that are busier than memory can hold.
//!
//! The index is in memory and the folder is emptied at the start, so nothing is trusted across a restart. A file is
//! checked like a fetch, and any failure of the disk is only a miss. That includes silence: while the disk is late with
//! anything, it is passed over, and it holds up no thread but the cache's own.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::DatabaseId;
use tidewell_layer_format::Extent;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::{CacheKey, Key};

/// Blocks that arrive faster than the disk takes them are not kept.
const WRITES_AT_ONCE: usize = 16;
/// Few, since the allocator keeps megabytes for every thread that a burst has started.
const READ_THREADS_MAX: usize = 8;
const WRITE_THREADS_MAX: usize = 4;
/// By then the store would have answered.
const PATIENCE: Duration = Duration::from_millis(250);
/// Fewer pieces than memory holds by default, so one that comes again within so many shows that it is too small.
const FETCHES_REMEMBERED: usize = 2048;
const ALLOCATION_BYTES: u64 = 4096;

/// Removes its file when dropped.
struct Kept {
    path: PathBuf,
    bytes: u64,
    remover: Handle,
}

impl Drop for Kept {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        self.remover.spawn_blocking(|| fs::remove_file(path));
    }
}

/// Only its blocking threads are used. The process's own may all be busy with checkpoints, with more in line.
struct Threads(Option<Runtime>);

impl Threads {
    fn new(most: usize) -> std::io::Result<Self> {
        Ok(Self(Some(Builder::new_current_thread().max_blocking_threads(most).build()?)))
    }

    fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is there until the drop").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // Dropping it would block, which a task may not.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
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
    readers: Threads,
    writers: Threads,
    writes: Arc<Semaphore>,
    /// How many things the disk is late with.
    late: Arc<AtomicUsize>,
}

impl DiskCache {
    /// Empties or creates the folder.
    pub fn new(folder: &Path, bytes: u64) -> std::io::Result<Self> {
        fs::create_dir_all(folder)?;
        fs::remove_dir_all(folder)?;
        fs::create_dir(folder)?;
        let files = quick_cache::sync::Cache::with_weighter((bytes >> 24) as usize + 1, bytes, Weigh);
        let fetched = quick_cache::sync::Cache::new(FETCHES_REMEMBERED);
        Ok(Self {
            folder: folder.into(),
            files,
            fetched,
            readers: Threads::new(READ_THREADS_MAX)?,
            writers: Threads::new(WRITE_THREADS_MAX)?,
            late: Arc::default(),
            writes: Semaphore::new(WRITES_AT_ONCE).into(),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.files.weight()
    }

    /// Begins to wait for the disk, unless it is late already. If it is late with this, the wait goes on in a task.
    async fn patiently<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        begin: impl FnOnce() -> F,
    ) -> Option<T> {
        let mut work = (self.late.load(Relaxed) == 0).then(|| Box::pin(begin()))?;
        let outcome = timeout(PATIENCE, &mut work).await.ok();
        if outcome.is_none() {
            let late = self.late.clone();
            late.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                work.await;
                late.fetch_sub(1, Relaxed);
            });
        }
        outcome
    }

    pub async fn get(&self, database: DatabaseId, extent: Extent) -> Option<Bytes> {
        let kept = self.files.get(&extent.cache_key(database))?;
        // Allocated here, so that what stays in the cache is spread over few threads' heaps.
        let mut sealed = Vec::with_capacity(kept.bytes as usize);
        let read = move || {
            fs::File::open(&kept.path).ok()?.read_to_end(&mut sealed).ok()?;
            extent.unseal(sealed.into()).ok()
        };
        let piece = self.patiently(|| self.readers.handle().spawn_blocking(read)).await?.ok()?;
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
        if let Some(Ok(permit)) = self.patiently(|| self.writes.clone().acquire_owned()).await {
            self.write(permit, key, sealed);
        }
    }

    fn write(self: &Arc<Self>, permit: OwnedSemaphorePermit, key: Key, sealed: Bytes) {
        let path = self.folder.join(format!("{:032x}", rand::random::<u128>()));
        let (this, writers) = (self.clone(), self.writers.handle());
        let kept = Kept { path, bytes: sealed.len() as u64, remover: writers.clone() };
        writers.spawn_blocking(move || {
            // The disk may have been replaced with an empty one.
            if fs::create_dir_all(&this.folder).and_then(|()| fs::write(&kept.path, sealed)).is_ok() {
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
    use tidewell_core::Generation;
    use tidewell_layer_format::ObjectId;
    use tokio::time::sleep;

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
            // On a busy machine a read may be late, and so a miss.
            let read = async {
                loop {
                    match disk.get(database, extent).await {
                        Some(piece) => break piece,
                        None => sleep(Duration::from_millis(1)).await,
                    }
                }
            };
            assert_eq!(timeout(Duration::from_secs(60), read).await.unwrap(), "block");
        });
    }
}
