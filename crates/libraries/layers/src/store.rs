//! The object store, with a cache, and a slow lane for background work.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::DatabaseId;
use tidewell_store_client::{self as client, Client, Counters, Part, Urgency};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::cache::Cache;
use crate::doorway::Doorway;
use crate::marker::{marked, marker};
use crate::{DiskCache, Error, ObjectName, Result};

const FOREGROUND_REQUESTS: usize = 4096;
const BACKGROUND_REQUESTS: usize = 256;
/// For one checkpoint or bulk load.
const PACKS_IN_FLIGHT_MAX: usize = 14;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Whether reads that someone waits for may be hedged.
    pub hedge: bool,
    pub cache_bytes: u64,
    /// The memory that large checkpoints share.
    pub work_bytes: u64,
    /// How many chunks and snapshots of history make a volume of a ledger.
    pub volume_entries: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self { hedge: true, cache_bytes: 64 << 20, work_bytes: 512 << 20, volume_entries: 128 }
    }
}

#[derive(Clone)]
pub struct Store {
    shared: Arc<Shared>,
    cache: Arc<Cache>,
    disk: Option<Arc<DiskCache>>,
    background: bool,
    pub(crate) packs_in_flight: usize,
}

struct Shared {
    client: Client,
    options: StoreOptions,
    foreground: Semaphore,
    background: Semaphore,
    work_mib: Semaphore,
    doorway: Doorway,
}

impl Store {
    pub fn in_memory() -> Self {
        Self::new(Client::in_memory(), StoreOptions::default())
    }

    pub fn new(client: impl Into<Client>, options: StoreOptions) -> Self {
        let shared = Shared {
            client: client.into(),
            foreground: Semaphore::new(FOREGROUND_REQUESTS),
            background: Semaphore::new(BACKGROUND_REQUESTS),
            work_mib: Semaphore::new((options.work_bytes >> 20) as usize),
            doorway: Doorway::new(options.cache_bytes),
            options,
        };
        Self {
            cache: Arc::new(Cache::new(shared.options.cache_bytes)),
            shared: Arc::new(shared),
            disk: None,
            background: false,
            packs_in_flight: PACKS_IN_FLIGHT_MAX,
        }
    }

    /// The same store and cache, for work that nobody is waiting for.
    #[must_use]
    pub fn background(&self) -> Self {
        Self { background: true, ..self.clone() }
    }

    /// The same store with an empty cache, which lasts only as long as the result and its clones.
    #[must_use]
    pub fn with_own_cache(&self) -> Self {
        Self { cache: Arc::new(Cache::new(self.shared.options.cache_bytes)), disk: None, ..self.clone() }
    }

    pub(crate) fn with_packs_in_flight(self, packs: usize) -> Self {
        Self { packs_in_flight: packs.clamp(1, PACKS_IN_FLIGHT_MAX), ..self }
    }

    #[must_use]
    pub fn with_disk_cache(self, disk: DiskCache) -> Self {
        Self { disk: Some(Arc::new(disk)), ..self }
    }

    /// Makes the cache this much smaller than its options say, by half at most, until the next call.
    pub fn lend_cache(&self, bytes: u64) {
        let whole = self.shared.options.cache_bytes;
        self.cache.resize(whole - bytes.min(whole / 2));
    }

    pub(crate) fn disk(&self) -> Option<&Arc<DiskCache>> {
        self.disk.as_ref()
    }

    pub fn disk_cached_bytes(&self) -> u64 {
        self.disk().map_or(0, |disk| disk.bytes())
    }

    pub(crate) fn volume_entries(&self) -> usize {
        self.shared.options.volume_entries
    }

    pub(crate) fn is_background(&self) -> bool {
        self.background
    }

    pub fn counters(&self) -> &Counters {
        self.client().counters()
    }

    pub fn client(&self) -> &Client {
        &self.shared.client
    }

    pub fn cached_bytes(&self) -> u64 {
        self.cache.bytes()
    }

    /// Drops all that is cached of a database.
    pub fn evict(&self, database: DatabaseId) {
        self.cache.evict(database);
        self.disk().inspect(|disk| disk.evict(database));
    }

    pub(crate) fn cache(&self) -> &Cache {
        &self.cache
    }

    pub(crate) fn doorway(&self) -> &Doorway {
        &self.shared.doorway
    }

    /// Waits for a share of the memory for large checkpoints.
    pub(crate) async fn reserve_work(&self, bytes: u64) -> SemaphorePermit<'_> {
        let mib = bytes.min(self.shared.options.work_bytes) >> 20;
        self.shared.work_mib.acquire_many(mib as u32).await.expect("the semaphore stays open")
    }

    /// Makes a call about `key` in this store's lane.
    async fn call<T>(&self, key: &str, call: impl Future<Output = client::Result<T>>) -> Result<T> {
        let lane = if self.background { &self.shared.background } else { &self.shared.foreground };
        let _permit = lane.acquire().await;
        call.await.map_err(|error| match error {
            client::Error::Missing => Error::Missing(ObjectName::of(key)),
            client::Error::CutShort => Error::damaged(ObjectName::of(key), "it is cut short"),
            client::Error::Throttled => Error::Unavailable("it is limiting requests".into()),
            client::Error::Unavailable => Error::Unavailable("its requests are failing".into()),
        })
    }

    fn urgency(&self) -> Urgency {
        if self.background || !self.shared.options.hedge { Urgency::Background } else { Urgency::Awaited }
    }

    pub async fn get(&self, key: &str) -> Result<Bytes> {
        self.call(key, self.client().get(key, self.urgency())).await
    }

    /// Reads exactly this range.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        Ok(self.call(key, self.client().get_range(key, range, self.urgency())).await?.bytes)
    }

    pub(crate) async fn length(&self, key: &str) -> Result<u64> {
        self.call(key, self.client().head(key)).await
    }

    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.put_pieces(key, vec![bytes]).await
    }

    pub(crate) async fn put_pieces(&self, key: &str, pieces: Vec<Bytes>) -> Result<()> {
        self.call(key, self.client().put(key, pieces)).await
    }

    /// Starts a multipart upload, with its marker. [`Self::delete_listed`] aborts one that is left behind.
    pub(crate) async fn begin_parts(&self, key: &str) -> Result<String> {
        let upload = self.call(key, self.client().create_multipart(key)).await?;
        self.put(&marker(key), upload.clone().into()).await?;
        Ok(upload)
    }

    pub(crate) async fn put_part(&self, key: &str, upload: &str, n: usize, part: Vec<Bytes>) -> Result<Part> {
        self.call(key, self.client().put_part(key, upload, n, part)).await
    }

    pub(crate) async fn end_parts(&self, key: &str, upload: &str, parts: Vec<Part>) -> Result<()> {
        self.call(key, self.client().complete_multipart(key, upload, parts)).await?;
        self.delete(vec![marker(key)]).await
    }

    pub async fn copy(&self, from: &str, to: &str) -> Result<()> {
        self.call(from, self.client().copy(from, to)).await
    }

    /// The keys under a prefix that ends at a `/`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        self.call(prefix, self.client().list(prefix)).await
    }

    /// Deletes keys that a listing gave, and aborts the multipart uploads that any of them mark.
    pub(crate) async fn delete_listed(&self, keys: Vec<String>) -> Result<()> {
        for marker in &keys {
            let Some((key, upload)) = marked(marker) else { continue };
            let upload = match upload {
                Some(upload) => upload.into(),
                None => match self.get(marker).await {
                    // The upload has ended since the listing.
                    Err(Error::Missing(_)) => continue,
                    upload => upload?,
                },
            };
            self.call(key, self.client().abort_multipart(key, &String::from_utf8_lossy(&upload))).await?;
        }
        self.delete(keys).await
    }

    /// Deletes objects, whether or not they still exist.
    pub async fn delete(&self, keys: Vec<String>) -> Result<()> {
        let Some(first) = keys.first() else { return Ok(()) };
        self.call(first, self.client().delete(&keys)).await
    }
}
