//! The object store, with retries, hedged reads, and a slow lane for background work.
//!
//! A read that someone waits for is sent twice at once, and the first answer wins, unless this node is congested.
//! Background work is sent once, and only so much of it at a time. A permit covers one attempt, so a failing key never holds up other keys.

use std::future::Future;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutPayload};
use tidewell_core::DatabaseId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::cache::Cache;
use crate::congestion::Congestion;
use crate::doorway::Doorway;
use crate::object::{marked, marker};
use crate::{DiskCache, Error, Result};

const ATTEMPTS: u32 = 7;
/// Doubles with each attempt. Most errors are isolated, so the first retry comes at once.
const BACKOFF: Duration = Duration::from_millis(10);
/// How long a first attempt waits for an answer to begin. Later attempts wait longer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const FOREGROUND_REQUESTS: usize = 4096;
const BACKGROUND_REQUESTS: usize = 256;
/// For one checkpoint or bulk load.
const PACKS_IN_FLIGHT_MAX: usize = 14;
/// A hedge's loser up to this size is read to its end, which keeps its connection. A larger one is cut off.
const DRAIN_BYTES_MAX: u64 = 128 << 10;
const COPY_BELOW_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Whether reads that someone waits for are sent twice.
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

/// Totals since the start. Retries and both copies of a hedged read count.
#[derive(Default)]
pub struct StoreCounters {
    pub requests: AtomicU64,
    pub errors: AtomicU64,
    pub bytes_read: AtomicU64,
    pub bytes_written: AtomicU64,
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
    objects: Arc<dyn ObjectStore>,
    multipart: Arc<dyn MultipartStore>,
    options: StoreOptions,
    foreground: Semaphore,
    background: Semaphore,
    work_mib: Semaphore,
    doorway: Doorway,
    counters: StoreCounters,
    congestion: Congestion,
}

impl Store {
    pub fn in_memory() -> Self {
        Self::new(Arc::new(InMemory::new()), StoreOptions::default())
    }

    /// Wraps a client that tries each request once.
    pub fn new(client: Arc<impl ObjectStore + MultipartStore>, options: StoreOptions) -> Self {
        let shared = Shared {
            objects: client.clone(),
            multipart: client,
            foreground: Semaphore::new(FOREGROUND_REQUESTS),
            background: Semaphore::new(BACKGROUND_REQUESTS),
            work_mib: Semaphore::new((options.work_bytes >> 20) as usize),
            doorway: Doorway::new(options.cache_bytes),
            counters: StoreCounters::default(),
            congestion: Congestion::default(),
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

    pub fn counters(&self) -> &StoreCounters {
        &self.shared.counters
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

    async fn retry<T, F>(&self, key: &str, mut request: impl FnMut(u32) -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let lane = if self.background { &self.shared.background } else { &self.shared.foreground };
        let mut attempt = 0;
        loop {
            let permit = lane.acquire().await;
            self.counters().requests.fetch_add(1, Relaxed);
            let error = match request(attempt).await {
                Ok(answer) => return Ok(answer),
                Err(object_store::Error::NotFound { .. }) => return Err(Error::Missing(key.into())),
                Err(error) => error,
            };
            drop(permit);
            self.counters().errors.fetch_add(1, Relaxed);
            if attempt + 1 == ATTEMPTS {
                return Err(Error::Unavailable(error.to_string()));
            }
            if attempt > 0 {
                tokio::time::sleep((BACKOFF * (1 << attempt)).mul_f64(rand::random_range(0.5..1.5))).await;
            }
            attempt += 1;
        }
    }

    /// One copy of a read, up to the start of its answer.
    async fn begin_read(self, key: String, range: Option<Range<u64>>) -> Result<GetResult> {
        let (objects, path) = (&self.shared.objects, &Path::from(&*key));
        self.retry(&key, |attempt| {
            let options = GetOptions::new().with_range(range.clone());
            async move {
                tokio::time::timeout(ANSWER_TIMEOUT * (attempt + 1), objects.get_opts(path, options))
                    .await
                    .map_err(|late| object_store::Error::Generic { store: "S3", source: late.into() })?
            }
        })
        .await
    }

    async fn begin_hedged(&self, key: &str, range: Option<Range<u64>>) -> Result<GetResult> {
        let copy = || Box::pin(self.clone().begin_read(key.into(), range.clone()));
        if self.background || !self.shared.options.hedge || self.shared.congestion.is_heavy() {
            return copy().await;
        }
        let (Either::Left((first, second)) | Either::Right((first, second))) = select(copy(), copy()).await;
        match &first {
            Err(Error::Unavailable(_)) => return second.await,
            Ok(answer) if answer.range.end - answer.range.start <= DRAIN_BYTES_MAX => {
                tokio::spawn(async { second.await.ok()?.bytes().await.ok() });
            }
            _ => {}
        }
        first
    }

    async fn read(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let mut breaks = 0;
        loop {
            let (lateness, answer) = Congestion::lateness_during(self.begin_hedged(key, range.clone())).await;
            let began = Instant::now();
            match answer?.bytes().await {
                Ok(bytes) => {
                    if !self.background {
                        self.shared.congestion.note(lateness, began.elapsed(), bytes.len());
                    }
                    self.counters().bytes_read.fetch_add(bytes.len() as u64, Relaxed);
                    // A short answer can be a slice of the connection's buffer, which a cache must not keep alive.
                    return Ok(if bytes.len() < COPY_BELOW_BYTES {
                        Bytes::copy_from_slice(&bytes)
                    } else {
                        bytes
                    });
                }
                Err(error) if breaks == 2 => return Err(Error::Unavailable(error.to_string())),
                Err(_) => breaks += 1,
            }
        }
    }

    pub async fn get(&self, key: &str) -> Result<Bytes> {
        self.read(key, None).await
    }

    /// Reads exactly this range.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let cut_short = || Error::damaged(format_args!("the object {key}"), "it is cut short");
        match self.read(key, Some(range.clone())).await {
            Ok(bytes) if bytes.len() as u64 != range.end - range.start => Err(cut_short()),
            // A range wholly past the end fails like an outage does.
            Err(Error::Unavailable(_)) if self.length(key).await? < range.end => Err(cut_short()),
            outcome => outcome,
        }
    }

    pub(crate) async fn length(&self, key: &str) -> Result<u64> {
        let path = Path::from(key);
        Ok(self.retry(key, |_| self.shared.objects.head(&path)).await?.size)
    }

    pub async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.put_pieces(key, vec![bytes]).await
    }

    pub(crate) async fn put_pieces(&self, key: &str, pieces: Vec<Bytes>) -> Result<()> {
        let (path, payload) = (Path::from(key), PutPayload::from_iter(pieces));
        self.retry(key, |_| self.shared.objects.put(&path, payload.clone())).await?;
        self.counters().bytes_written.fetch_add(payload.content_length() as u64, Relaxed);
        Ok(())
    }

    /// No listing shows an unfinished multipart upload, so an empty object names it before it has any bytes. Whoever
    /// deletes that *marker* with [`Self::delete_listed`] aborts the upload.
    pub(crate) async fn begin_parts(&self, key: &str) -> Result<String> {
        let path = Path::from(key);
        let upload = self.retry(key, |_| self.shared.multipart.create_multipart(&path)).await?;
        self.put(&marker(key, &upload), Bytes::new()).await?;
        Ok(upload)
    }

    pub(crate) async fn put_part(
        &self,
        key: &str,
        upload: &String,
        n: usize,
        part: Vec<Bytes>,
    ) -> Result<PartId> {
        let (path, payload) = (Path::from(key), PutPayload::from_iter(part));
        let id =
            self.retry(key, |_| self.shared.multipart.put_part(&path, upload, n, payload.clone())).await?;
        self.counters().bytes_written.fetch_add(payload.content_length() as u64, Relaxed);
        Ok(id)
    }

    pub(crate) async fn end_parts(&self, key: &str, upload: &String, parts: Vec<PartId>) -> Result<()> {
        let path = Path::from(key);
        match self
            .retry(key, |_| self.shared.multipart.complete_multipart(&path, upload, parts.clone()))
            .await
        {
            Ok(_) => {}
            // An attempt that seemed to fail may have completed the upload. Nothing else writes this key.
            Err(error) => self.length(key).await.map(drop).map_err(|_| error)?,
        }
        self.delete(vec![marker(key, upload)]).await
    }

    pub async fn copy(&self, from: &str, to: &str) -> Result<()> {
        let (source, target) = (Path::from(from), Path::from(to));
        self.retry(from, |_| self.shared.objects.copy(&source, &target)).await
    }

    /// The keys under a prefix that ends at a `/`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let path = Path::from(prefix);
        let keys =
            |_| self.shared.objects.list(Some(&path)).map_ok(|meta| meta.location.into()).try_collect();
        let mut keys: Vec<String> = self.retry(prefix, keys).await?;
        keys.sort();
        Ok(keys)
    }

    /// Deletes keys that a listing gave, and aborts the multipart uploads that any of them mark.
    pub(crate) async fn delete_listed(&self, keys: Vec<String>) -> Result<()> {
        for (key, upload) in keys.iter().filter_map(|key| marked(key)) {
            let path = Path::from(key);
            match self.retry(key, |_| self.shared.multipart.abort_multipart(&path, &upload)).await {
                Ok(()) | Err(Error::Missing(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.delete(keys).await
    }

    /// Deletes objects, whether or not they still exist.
    pub async fn delete(&self, keys: Vec<String>) -> Result<()> {
        for batch in keys.chunks(1000) {
            self.retry(&batch[0], |_| {
                let paths: Vec<_> = batch.iter().map(|key| Ok(Path::from(&**key))).collect();
                self.shared.objects.delete_stream(stream::iter(paths).boxed()).try_collect::<Vec<_>>()
            })
            .await?;
        }
        Ok(())
    }
}
