//! The calls.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::multipart::MultipartStore;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::backend::{Attempt, Backend, Cursor, DELETE_KEYS_MAX, Fault, Payload};
use crate::clock::Reading;
use crate::memory::Memory;
use crate::pace::{Access, Pace, TELLING_BYTES};
use crate::read::read;
use crate::s3::S3;
use crate::{Bucket, Counters, Error, Fetched, Guard, Line, Part, Result, Stall, Urgency};

/// In an outage thousands of calls fail for one cause.
const LOG_EVERY: Duration = Duration::from_secs(1);
const TRIAL_TIME_MAX: Duration = Duration::from_secs(4);

/// Clones share connections, counters and what has been seen of the store.
#[derive(Clone)]
pub struct Client {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) pace: Arc<Pace>,
    logged_at: Arc<Mutex<Option<Instant>>>,
    guard: Guard,
    uploads_in_turn: bool,
}

/// For tests.
impl<S: ObjectStore + MultipartStore> From<Arc<S>> for Client {
    fn from(store: Arc<S>) -> Self {
        Self::over(Memory(store))
    }
}

impl Client {
    pub fn connect(bucket: &Bucket) -> anyhow::Result<Self> {
        Self::connect_guarded(bucket, Guard::lifted())
    }

    pub fn connect_guarded(bucket: &Bucket, guard: Guard) -> anyhow::Result<Self> {
        Ok(Self { guard: guard.clone(), ..Self::over(S3::new(bucket, guard)?) })
    }

    pub fn in_memory() -> Self {
        Arc::new(InMemory::new()).into()
    }

    fn over(backend: impl Backend + 'static) -> Self {
        Self {
            backend: Arc::new(backend),
            pace: Arc::default(),
            logged_at: Arc::default(),
            guard: Guard::lifted(),
            uploads_in_turn: false,
        }
    }

    /// The same client, with no more bytes of uploads under way than let [a hang](Self::until_uploads_stall) be told within a minute.
    #[must_use]
    pub fn with_uploads_in_turn(self) -> Self {
        Self { uploads_in_turn: true, ..self }
    }

    pub fn counters(&self) -> &Counters {
        &self.pace.counters
    }

    /// How late this process has lately come to its reads, for want of a core.
    pub fn lateness(&self) -> Duration {
        self.pace.congestion.lateness()
    }

    /// Whether the store is throttling or failing reads, or this node is short of cores or network for them.
    pub fn is_strained(&self) -> bool {
        self.pace.is_strained()
    }

    /// The line of reads, while the store throttles them.
    pub fn line_of_reads(&self) -> Option<Line> {
        self.pace.line(Access::Read)
    }

    /// The one place where a fault's details are parted from it. They go to the log.
    fn report(&self, call: &str, key: &str, fault: &Fault) -> Error {
        let mut logged_at = self.logged_at.lock();
        if !fault.is_answer() && logged_at.is_none_or(|at| at.elapsed() >= LOG_EVERY) {
            *logged_at = Some(Instant::now());
            tracing::warn!(call, key, cause = %fault, "a call to the object store failed");
        }
        fault.into()
    }

    async fn call<T, F: Future<Output = Attempt<T>>>(
        &self,
        access: Access,
        name: &str,
        key: &str,
        attempt: impl Fn(Duration) -> F,
    ) -> Result<T> {
        self.pace.retry_and_hedge(access, attempt).await.map_err(|fault| self.report(name, key, &fault))
    }

    pub(crate) async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        urgency: Urgency,
    ) -> Attempt<Fetched> {
        let source = |range, patience| {
            let (backend, key) = (self.backend.clone(), key.to_owned());
            async move { backend.get(&key, range, patience).await }.boxed()
        };
        read(&self.pace, source, range, urgency).await
    }

    pub async fn get(&self, key: &str, urgency: Urgency) -> Result<Bytes> {
        Ok(self.read(key, None, urgency).await.map_err(|fault| self.report("GetObject", key, &fault))?.bytes)
    }

    /// Reads exactly this range, of an object that is never written again with other bytes.
    pub async fn get_range(&self, key: &str, range: Range<u64>, urgency: Urgency) -> Result<Fetched> {
        if range.is_empty() {
            return Ok(Fetched { bytes: Bytes::new(), body_time: Duration::ZERO, object_length: None });
        }
        match self.read(key, Some(range.clone()), urgency).await {
            Ok(answer) if answer.bytes.len() as u64 == range.end - range.start => Ok(answer),
            Ok(_) => Err(Error::CutShort),
            Err(fault) => Err(self.report("GetObject", key, &fault)),
        }
    }

    /// Gives the object's length.
    pub async fn head(&self, key: &str) -> Result<u64> {
        self.call(Access::Read, "GetObject", key, |patience| self.backend.length(key, patience)).await
    }

    /// How far [the store's clock](crate::clock) is behind the cluster's time, or 0 if it doesn't contradict that. It is
    /// `None` if the store has never answered.
    pub async fn clock_lag_ms(&self) -> Option<u64> {
        if !self.backend.clock().is_some_and(Reading::is_trusted) {
            // No object has this key.
            self.probe("catalog/probe/clock", Duration::from_secs(5)).await;
        }
        self.backend.clock().map(Reading::lag_ms)
    }

    /// Whether one request for `key`, which needn't exist, is answered in time.
    pub async fn probe(&self, key: &str, patience: Duration) -> bool {
        let attempt = tokio::time::timeout(patience, self.backend.length(key, patience)).await;
        // A guard holds a read back only once the store has answered it.
        let is_answer = |fault: Fault| fault.is_in_reach() || matches!(fault, Fault::Unproven);
        attempt.is_ok_and(|outcome| outcome.err().is_none_or(is_answer))
    }

    /// Writes the pieces, end to end, as one object. [`Error::Missing`] means that there is no such bucket.
    pub async fn put(&self, key: &str, pieces: Vec<Bytes>) -> Result<()> {
        self.upload("PutObject", key, pieces, |payload, patience| async move {
            self.backend.put(key, &payload, patience).await
        })
        .await
    }

    /// Offers an object under `If-None-Match: *`, and gives the one that the key has afterwards.
    ///
    /// Some stores refuse that condition and write nothing, and others ignore it. So no caller's safety may rest on this alone.
    pub async fn put_if_absent(&self, key: &str, bytes: Bytes) -> Result<Option<Bytes>> {
        self.upload("PutObject", key, vec![bytes], |payload, patience| async move {
            self.backend.put_if_absent(key, &payload, patience).await
        })
        .await?;
        match self.get(key, Urgency::Background).await {
            Err(Error::Missing) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn upload<T, F: Future<Output = Attempt<T>>>(
        &self,
        name: &str,
        key: &str,
        pieces: Vec<Bytes>,
        attempt: impl Fn(Arc<Payload>, Duration) -> F,
    ) -> Result<T> {
        let payload = Arc::new(Payload { sent: self.counters().bytes_sent.clone(), ..Payload::new(pieces) });
        let under_way = match self.uploads_in_turn {
            true => self.pace.uploads.begin_in_turn(key, &payload).await,
            false => self.pace.uploads.begin(key, &payload),
        };
        let send = || self.call(Access::Write, name, key, |patience| attempt(payload.clone(), patience));
        let answer = tokio::select! {
            biased;
            answer = send() => answer?,
            Ok(answer) = payload.overdue.notified().then(|()| Box::pin(send())) => answer,
        };
        under_way.succeed();
        self.counters().bytes_written.fetch_add(payload.length(), Relaxed);
        Ok(answer)
    }

    /// Returns once the uploads under a prefix have not got on for this long, nor for as long as the slowest store
    /// would need for all uploads under way. Halfway there, each gets a second copy, since one request may hang by itself.
    /// A quiet store gets one more upload under the prefix, before it is blamed.
    pub async fn until_uploads_stall(&self, prefix: &str, time: Duration) -> Stall {
        match self.pace.uploads.until_stalled(prefix, time).await {
            Stall::OfTheStore if !self.takes_an_upload(&format!("{prefix}trial")).await => Stall::OfTheStore,
            _ => Stall::OfTheseAlone,
        }
    }

    /// It waits in no line, and is tried again only after a quick failure.
    async fn takes_an_upload(&self, key: &str) -> bool {
        let payload = Payload::new(vec![vec![0; TELLING_BYTES as usize].into()]);
        let put = self.pace.retry(Access::Write, |patience| self.backend.put(key, &payload, patience));
        matches!(tokio::time::timeout(TRIAL_TIME_MAX, put).await, Ok(Ok(())))
    }

    /// Starts a multipart upload, and gives its id. No listing shows it until it is complete.
    pub async fn create_multipart(&self, key: &str) -> Result<String> {
        let create = |patience| self.backend.create_multipart(key, patience);
        self.call(Access::Write, "CreateMultipartUpload", key, create).await
    }

    /// Parts count from 0. All but the last must have one length, of at least 5 MiB, and the last may not be longer.
    pub async fn put_part(&self, key: &str, upload: &str, index: usize, pieces: Vec<Bytes>) -> Result<Part> {
        self.upload("UploadPart", key, pieces, |payload, patience| async move {
            self.backend.put_part(key, upload, index, &payload, patience).await
        })
        .await
    }

    /// The object itself decides. An attempt that seemed to fail may have completed the upload, and a part's receipt
    /// may not have been the store's.
    pub(crate) async fn complete(&self, key: &str, upload: &str, parts: &[Part]) -> Attempt<()> {
        let complete = |patience| self.backend.complete_multipart(key, upload, parts, patience);
        let answer = self.pace.retry(Access::Write, complete).await;
        match self.pace.retry_and_hedge(Access::Read, |patience| self.backend.length(key, patience)).await {
            Ok(length) if length == parts.iter().map(|part| part.length).sum::<u64>() => Ok(()),
            Ok(_) | Err(Fault::Missing) => match answer {
                // Nothing that the caller had stored is gone, and it can upload again.
                Ok(()) | Err(Fault::Missing) => {
                    Err(Fault::Failed("it lacks the upload's whole object".into()))
                }
                Err(fault) => Err(fault),
            },
            Err(doubt) => Err(doubt),
        }
    }

    /// Nothing else may write this key.
    pub async fn complete_multipart(&self, key: &str, upload: &str, parts: Vec<Part>) -> Result<()> {
        self.complete(key, upload, &parts)
            .await
            .map_err(|fault| self.report("CompleteMultipartUpload", key, &fault))
    }

    /// Drops an upload's parts, whether or not it is still there.
    pub async fn abort_multipart(&self, key: &str, upload: &str) -> Result<()> {
        let abort = |patience| self.backend.abort_multipart(key, upload, patience);
        match self.call(Access::Write, "AbortMultipartUpload", key, abort).await {
            Err(Error::Missing) => Ok(()),
            outcome => outcome,
        }
    }

    pub async fn copy(&self, from: &str, to: &str) -> Result<()> {
        // It may take minutes, so its silence shows nothing.
        let copy = self.pace.retry(Access::Write, |patience| self.backend.copy(from, to, patience));
        copy.await.map_err(|fault| self.report("CopyObject", from, &fault))
    }

    /// The keys under a prefix that ends at a `/`, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let mut keys: Vec<_> = self.listing(prefix, None).try_collect().await?;
        keys.sort();
        Ok(keys)
    }

    /// The keys under a prefix, a page at a time. Each page has its own retries, and an error
    /// ends the stream. To go on from there, give the last key as `after`.
    ///
    /// It gives no times, since S3's are in whole seconds and so can order nothing.
    pub fn listing(
        &self,
        prefix: &str,
        after: Option<String>,
    ) -> impl Stream<Item = Result<String>> + Send + Unpin + use<> {
        self.listing_with_lengths(prefix, after).map_ok(|(key, _)| key)
    }

    /// The same, with each object's length if the store gives that.
    pub fn listing_with_lengths(
        &self,
        prefix: &str,
        after: Option<String>,
    ) -> impl Stream<Item = Result<(String, Option<u64>)>> + Send + Unpin + use<> {
        let (client, prefix) = (self.clone(), prefix.to_owned());
        let pages = stream::try_unfold(Some(after.map_or(Cursor::Start, Cursor::After)), move |cursor| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move {
                let Some(cursor) = cursor else { return Ok::<_, Error>(None) };
                let list = |patience| client.backend.list(&prefix, &cursor, patience);
                let page = client.call(Access::Read, "ListObjectsV2", &prefix, list).await?;
                Ok(Some((stream::iter(page.keys).map(Ok), page.next)))
            }
        });
        pages.try_flatten().boxed()
    }

    async fn delete_once(&self, keys: &[String], patience: Duration) -> Attempt<()> {
        if !self.guard.may_delete().await {
            return Err(Fault::Withheld);
        }
        self.backend.delete(keys, patience).await
    }

    /// Deletes objects with all their versions, whether or not they still exist. Versions that the store won't delete are
    /// only hidden, since uploads and backups must go on. [`Self::erase_hidden`] finds them again.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        for keys in keys.chunks(DELETE_KEYS_MAX) {
            let attempt = |patience| self.delete_once(keys, patience);
            if let Err(fault) = self.pace.retry_and_hedge(Access::Write, attempt).await {
                let error = self.report("DeleteObjects", &keys[0], &fault);
                if !matches!(fault, Fault::VersionsStay(_)) {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Deletes the versions that earlier deletions have left under a prefix, of the keys that are `meant`. It fails if
    /// any must stay.
    pub async fn erase_hidden(&self, prefix: &str, meant: impl Fn(&String) -> bool) -> Result<()> {
        let list = |patience| self.backend.hidden(prefix, patience);
        let mut keys = self.call(Access::Write, "ListObjectVersions", prefix, list).await?;
        keys.retain(meant);
        for keys in keys.chunks(DELETE_KEYS_MAX) {
            let attempt = |patience| self.delete_once(keys, patience);
            self.call(Access::Write, "DeleteObjects", &keys[0], attempt).await?;
        }
        Ok(())
    }
}
