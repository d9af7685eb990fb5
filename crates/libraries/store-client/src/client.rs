//! The calls. A read that someone waits for is sent twice at once, and the first answer wins, unless this node is
//! congested.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutPayload};
use tidewell_core::Timestamp;
use tokio::time::Instant;

use crate::congestion::Congestion;
use crate::{Error, Result};

const ATTEMPTS: u32 = 7;
/// Doubles with each attempt. Most errors are isolated, so the first retry comes at once.
const BACKOFF: Duration = Duration::from_millis(10);
/// How long a first attempt waits for an answer to begin. Later attempts wait longer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A hedge's loser up to this size is read to its end, which keeps its connection. A larger one is cut off.
const DRAIN_BYTES_MAX: u64 = 128 << 10;
const COPY_BELOW_BYTES: usize = 128 << 10;
const PAGE_KEYS: usize = 1000;

/// Whether somebody waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It may be hedged.
    Awaited,
    Background,
}

/// Totals since the start. Retries and both copies of a hedged read count.
#[derive(Default)]
pub struct Counters {
    pub requests: AtomicU64,
    pub errors: AtomicU64,
    pub bytes_read: AtomicU64,
    pub bytes_written: AtomicU64,
}

#[derive(Clone, Debug)]
pub struct Fetched {
    pub bytes: Bytes,
    /// From the answer's first byte to its last.
    pub body_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub key: String,
    pub length: u64,
    /// By the store's clock, and on S3 in whole seconds.
    pub modified: Timestamp,
}

/// The store's receipt for one part of a multipart upload.
#[derive(Clone, Debug)]
pub struct Part(PartId);

/// Clones share connections and counters.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    objects: Arc<dyn ObjectStore>,
    multipart: Arc<dyn MultipartStore>,
    counters: Counters,
    congestion: Congestion,
}

/// Wraps a store that tries each request once.
impl<S: ObjectStore + MultipartStore> From<Arc<S>> for Client {
    fn from(store: Arc<S>) -> Self {
        let (counters, congestion) = Default::default();
        Self(Arc::new(Shared { objects: store.clone(), multipart: store, counters, congestion }))
    }
}

impl Client {
    pub fn in_memory() -> Self {
        Arc::new(InMemory::new()).into()
    }

    pub fn counters(&self) -> &Counters {
        &self.0.counters
    }

    async fn retry<T, F>(&self, key: &str, mut request: impl FnMut(u32) -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let mut attempt = 0;
        loop {
            self.counters().requests.fetch_add(1, Relaxed);
            let error = match request(attempt).await {
                Ok(answer) => return Ok(answer),
                Err(object_store::Error::NotFound { .. }) => return Err(Error::Missing),
                Err(error) => error,
            };
            self.counters().errors.fetch_add(1, Relaxed);
            if attempt + 1 == ATTEMPTS {
                return Err(give_up(key, &error));
            }
            if attempt > 0 {
                tokio::time::sleep((BACKOFF * (1 << attempt)).mul_f64(rand::random_range(0.5..1.5))).await;
            }
            attempt += 1;
        }
    }

    /// One copy of a read, up to the start of its answer.
    async fn begin_read(self, key: String, range: Option<Range<u64>>) -> Result<GetResult> {
        let (objects, path) = (&self.0.objects, &Path::from(&*key));
        self.retry(&key, |attempt| {
            let (options, end) =
                (GetOptions::new().with_range(range.clone()), range.as_ref().map(|it| it.end));
            let read = async move {
                // A range wholly past the end fails like an outage does, so the third attempt looks at the length.
                if let Some(end) = end.filter(|_| attempt == 2)
                    && objects.head(path).await?.size < end
                {
                    return Ok(Err(Error::CutShort));
                }
                objects.get_opts(path, options).await.map(Ok)
            };
            async move {
                tokio::time::timeout(ANSWER_TIMEOUT * (attempt + 1), read)
                    .await
                    .map_err(|late| object_store::Error::Generic { store: "S3", source: late.into() })?
            }
        })
        .await?
    }

    async fn begin(&self, key: &str, range: Option<Range<u64>>, urgency: Urgency) -> Result<GetResult> {
        let copy = || Box::pin(self.clone().begin_read(key.into(), range.clone()));
        if urgency == Urgency::Background || self.0.congestion.is_heavy() {
            return copy().await;
        }
        let (Either::Left((first, second)) | Either::Right((first, second))) = select(copy(), copy()).await;
        match &first {
            Err(Error::Unavailable) => return second.await,
            Ok(answer) if answer.range.end - answer.range.start <= DRAIN_BYTES_MAX => {
                tokio::spawn(async { second.await.ok()?.bytes().await.ok() });
            }
            _ => {}
        }
        first
    }

    async fn read(&self, key: &str, range: Option<Range<u64>>, urgency: Urgency) -> Result<Fetched> {
        let mut breaks = 0;
        loop {
            let (lateness, answer) =
                Congestion::lateness_during(self.begin(key, range.clone(), urgency)).await;
            let began = Instant::now();
            match answer?.bytes().await {
                Ok(bytes) => {
                    if urgency == Urgency::Awaited {
                        self.0.congestion.note(lateness, began.elapsed(), bytes.len());
                    }
                    self.counters().bytes_read.fetch_add(bytes.len() as u64, Relaxed);
                    // A short answer can be a slice of the connection's buffer, which a cache must not keep alive.
                    let is_short = bytes.len() < COPY_BELOW_BYTES;
                    let bytes = if is_short { Bytes::copy_from_slice(&bytes) } else { bytes };
                    return Ok(Fetched { bytes, body_time: began.elapsed() });
                }
                Err(error) if breaks == 2 => return Err(give_up(key, &error)),
                Err(_) => breaks += 1,
            }
        }
    }

    pub async fn get(&self, key: &str, urgency: Urgency) -> Result<Bytes> {
        Ok(self.read(key, None, urgency).await?.bytes)
    }

    /// Reads exactly this range.
    pub async fn get_range(&self, key: &str, range: Range<u64>, urgency: Urgency) -> Result<Fetched> {
        match self.read(key, Some(range.clone()), urgency).await {
            Ok(answer) if answer.bytes.len() as u64 != range.end - range.start => Err(Error::CutShort),
            // A range wholly past the end fails like an outage does.
            Err(Error::Unavailable) if self.head(key).await? < range.end => Err(Error::CutShort),
            outcome => outcome,
        }
    }

    /// Gives the object's length.
    pub async fn head(&self, key: &str) -> Result<u64> {
        let path = Path::from(key);
        Ok(self.retry(key, |_| self.0.objects.head(&path)).await?.size)
    }

    /// Writes the pieces, end to end, as one object.
    pub async fn put(&self, key: &str, pieces: Vec<Bytes>) -> Result<()> {
        let (path, payload) = (Path::from(key), PutPayload::from_iter(pieces));
        self.retry(key, |_| self.0.objects.put(&path, payload.clone())).await?;
        self.counters().bytes_written.fetch_add(payload.content_length() as u64, Relaxed);
        Ok(())
    }

    /// Starts a multipart upload, and gives its id. No listing shows it until it is complete.
    pub async fn create_multipart(&self, key: &str) -> Result<String> {
        let path = Path::from(key);
        self.retry(key, |_| self.0.multipart.create_multipart(&path)).await
    }

    /// Parts count from 0. All but the last must have one length, of at least 5 MiB, and the last may not be longer.
    pub async fn put_part(&self, key: &str, upload: &str, index: usize, pieces: Vec<Bytes>) -> Result<Part> {
        let (path, upload, payload) = (Path::from(key), upload.into(), PutPayload::from_iter(pieces));
        let part =
            self.retry(key, |_| self.0.multipart.put_part(&path, &upload, index, payload.clone())).await?;
        self.counters().bytes_written.fetch_add(payload.content_length() as u64, Relaxed);
        Ok(Part(part))
    }

    /// Nothing else may write this key.
    pub async fn complete_multipart(&self, key: &str, upload: &str, parts: Vec<Part>) -> Result<()> {
        let (path, upload) = (Path::from(key), upload.into());
        let parts: Vec<_> = parts.into_iter().map(|part| part.0).collect();
        match self.retry(key, |_| self.0.multipart.complete_multipart(&path, &upload, parts.clone())).await {
            Ok(_) => Ok(()),
            // An attempt that seemed to fail may have completed the upload.
            Err(error) => self.head(key).await.map(drop).map_err(|_| error),
        }
    }

    /// Drops an upload's parts, whether or not it is still there.
    pub async fn abort_multipart(&self, key: &str, upload: &str) -> Result<()> {
        let (path, upload) = (Path::from(key), upload.into());
        match self.retry(key, |_| self.0.multipart.abort_multipart(&path, &upload)).await {
            Err(Error::Missing) => Ok(()),
            outcome => outcome,
        }
    }

    pub async fn copy(&self, from: &str, to: &str) -> Result<()> {
        let (source, target) = (Path::from(from), Path::from(to));
        self.retry(from, |_| self.0.objects.copy(&source, &target)).await
    }

    /// The keys under a prefix that ends at a `/`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let mut keys: Vec<_> = self.listing(prefix, None).map_ok(|object| object.key).try_collect().await?;
        keys.sort();
        Ok(keys)
    }

    /// The objects under a prefix that ends at a `/`, a page at a time. Each page has its own retries, and an error
    /// ends the stream. To go on from there, give the last key as `after`.
    pub fn listing(
        &self,
        prefix: &str,
        after: Option<String>,
    ) -> impl Stream<Item = Result<Listed>> + Send + Unpin + use<> {
        let (client, prefix) = (self.clone(), prefix.to_owned());
        let pages = stream::try_unfold(Some(after), move |next| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move {
                let Some(after) = next else { return Ok(None) };
                let page = client.list_page(&prefix, after).await?;
                let next = page.get(PAGE_KEYS - 1).map(|last| Some(last.key.clone()));
                Ok(Some((stream::iter(page).map(Ok), next)))
            }
        });
        pages.try_flatten().boxed()
    }

    async fn list_page(&self, prefix: &str, after: Option<String>) -> Result<Vec<Listed>> {
        let (path, after) = (Path::from(prefix), after.map(Path::from));
        let page = |_| {
            // SeaweedFS lists nothing if it is told to start after a key that lacks the prefix.
            let objects = match &after {
                Some(after) => self.0.objects.list_with_offset(Some(&path), after),
                None => self.0.objects.list(Some(&path)),
            };
            let listed = objects.take(PAGE_KEYS).map_ok(|object| Listed {
                key: object.location.into(),
                length: object.size,
                modified: Timestamp(object.last_modified.timestamp_millis() as u64),
            });
            listed.try_collect()
        };
        self.retry(prefix, page).await
    }

    /// Deletes objects, whether or not they still exist.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        for batch in keys.chunks(PAGE_KEYS) {
            self.retry(&batch[0], |_| {
                let paths: Vec<_> = batch.iter().map(|key| Ok(Path::from(&**key))).collect();
                self.0.objects.delete_stream(stream::iter(paths).boxed()).try_collect::<Vec<_>>()
            })
            .await?;
        }
        Ok(())
    }
}

fn give_up(key: &str, error: &object_store::Error) -> Error {
    tracing::warn!(key, %error, "a request to the object store failed");
    Error::Unavailable
}
