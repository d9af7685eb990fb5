//! The writing side of a database: its one write lock, and its term of the log.
//!
//! Commits are pipelined. The lock is released as soon as a record is queued, and the next transaction builds on
//! it, so whatever saw that record must wait in [`Primary::durable`] before it answers.
//!
//! Replicas learn of a commit from the log, whatever this compute's tasks are doing. So every reader here first brings
//! the versions up to the log's commit point, and none can be shown less than a replica has shown.

mod commit;
mod keys_off;
mod large;
mod line;
mod lull;
mod quota;
mod requester;
mod restore;
mod tally;

use std::marker::PhantomData;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tidewell_core::{Body, PageNo, PageSize, Position, Record, Term, Timestamp, UndatedRecord};
use tidewell_engine::{Storage, WriteLock};
use tidewell_hrana::{Error, code};
use tidewell_log_client::Writer;
use tidewell_streams::{Leeway, StreamStorage};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::row::Usage;
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit};
use tokio::time::timeout;

use self::line::{Denial, Line};
pub use self::requester::Requester;
use self::tally::Tally;
use crate::pages::{Pages, Snapshot};
use crate::{bulk, failure};

/// How long an answer waits for the log before its request is refused, or its commit is called unknown.
pub const DURABLE_WAIT_MAX: Duration = Duration::from_secs(25);
/// How long a write waits for room on the log nodes. Less than a writer behind it waits for the lock.
const ADMISSION_WAIT_MAX: Duration = Duration::from_secs(10);
/// Page images can far outweigh their records, so the log's allowance alone wouldn't bound them.
const UNCOMMITTED_BYTES_MAX: usize = 64 << 20;

pub struct Primary {
    pub pages: Arc<Pages>,
    pub writer: Writer,
    pub lulls: lull::Lulls,
    pub term: Term,
    line: Line,
    quota: quota::Quota,
    /// Each restore under way holds it for reading.
    restores: tokio::sync::RwLock<()>,
    /// The position of the last pointer record whose request gave up waiting for it. No snapshot below it may be
    /// taken, since it could be that request's next, and miss its own write.
    overdue: AtomicU64,
    /// The last record that went into the versions as it was queued.
    pushed: AtomicU64,
    tail: Mutex<Tail>,
}

/// What has been queued for the log. It is locked before the writer and the versions.
struct Tail {
    page_count: u32,
    /// The last record that has been given its time, which is done just before it is queued.
    dated: Snapshot,
    timestamp: Timestamp,
    tally: Tally,
    /// A pointer record that the versions don't have yet, and the pages that it changes if they are known.
    pointer: Option<(Snapshot, Option<Vec<PageNo>>)>,
}

/// How a record changes the versions.
enum Effect {
    /// At once, with these pages.
    Images(Vec<(PageNo, Bytes)>),
    /// When it has committed. The cache is emptied, unless all the pages that it changes are known.
    Pointer { changed: Option<Vec<PageNo>>, stored_bytes: u64 },
}

impl Primary {
    pub fn new(pages: Arc<Pages>, writer: Writer, timestamp: Timestamp) -> Arc<Self> {
        let dated @ Snapshot { page_count, .. } = pages.versions().tip();
        Arc::new(Self {
            pages,
            term: writer.term(),
            writer,
            lulls: Default::default(),
            line: Line::new(),
            quota: quota::Quota::default(),
            restores: Default::default(),
            overdue: AtomicU64::new(0),
            pushed: AtomicU64::new(0),
            tail: Mutex::new(Tail { page_count, dated, timestamp, tally: Tally::default(), pointer: None }),
        })
    }

    pub fn storage<R: Requester>(self: &Arc<Self>) -> Arc<dyn StreamStorage> {
        Arc::new(PrimaryStorage::<R>(self.clone(), PhantomData))
    }

    pub fn writer_waits(&self) -> bool {
        !self.line.is_empty()
    }

    /// Waits until `position` is committed and new snapshots see it. After an error its outcome is unknown.
    pub async fn durable(&self, position: Position) -> Result<(), ComputeError> {
        self.writer.committed(position).await.map_err(|_| ComputeError::NotHere)?;
        if self.catch_up() >= position { Ok(()) } else { Err(ComputeError::NotHere) }
    }

    /// As [`Primary::durable`], but where a later commit is under way, it leaves the versions for that one's writer or the
    /// next reader to bring up. On a busy database that is the thread which has their pages in its cache.
    pub async fn answerable(&self, position: Position) -> Result<(), ComputeError> {
        self.writer.committed(position).await.map_err(|_| ComputeError::NotHere)?;
        let is_followed = self.pushed.load(Relaxed) > position.0;
        if is_followed || self.catch_up() >= position { Ok(()) } else { Err(ComputeError::NotHere) }
    }

    /// No later commit will have an earlier time than now. The versions may not have this one yet.
    pub fn dated_tip(&self) -> Snapshot {
        self.tail.lock().dated
    }

    /// Whether its next record will come after that position.
    pub fn has_reached(&self, position: Position) -> bool {
        position.0 <= self.pushed.load(Relaxed) || position <= self.pages.versions().tip().position
    }

    /// Brings the versions and the tally up to the log's commit point.
    fn current_tail(&self) -> MutexGuard<'_, Tail> {
        let mut tail = self.tail.lock();
        let committed = self.writer.commit_point();
        let mut versions = self.pages.versions();
        match tail.pointer.take_if(|(tip, _)| tip.position <= committed) {
            Some((tip, Some(changed))) => versions.step_over(tip, &changed),
            Some((tip, None)) => versions.jump(tip),
            None => {
                let known = committed.min(versions.tip().position);
                versions.commit(known);
            }
        }
        tail.tally.commit(committed);
        tail
    }

    /// Notes every commit so far, and gives the newest.
    pub fn catch_up(&self) -> Position {
        let _tail = self.current_tail();
        self.pages.versions().committed()
    }

    /// Adds what this term has committed.
    pub fn with_writes(&self, usage: Usage) -> Usage {
        self.current_tail().tally.add_to(usage)
    }

    /// Adds all that this term has queued, for a suspend, which is recorded only once that has committed.
    pub fn with_last_writes(&self, usage: Usage) -> Usage {
        self.tail.lock().tally.add_all_to(usage)
    }

    /// Turns away the writers that wait, once the claim has ended. Gives the last page count: no record follows it.
    pub fn stop(&self) -> u32 {
        assert!(self.pages.claim.has_ended(), "a primary stops while it may still commit");
        self.line.close();
        self.tail.lock().page_count
    }

    async fn take_turn<R>(self: &Arc<Self>) -> Result<Turn<R>, ComputeError> {
        let _waiter = self.line.is_held().then(|| self.pages.note_waiter());
        let reach_front = self.pages.outages.join_line();
        let permit = tidewell_admission::wait_for_lock(self.line.waiting(), self.line.lock()).await;
        let permit = permit.map_err(|denial| match denial {
            Denial::TooLong => failure::too_many_writers(),
            Denial::TimedOut => self.lock_timed_out(),
            Denial::Closed => ComputeError::NotHere,
        })?;
        reach_front();
        Ok(Turn {
            primary: self.clone(),
            resizing: OnceLock::new(),
            only_removes: false,
            _permit: permit,
            requester: PhantomData,
        })
    }

    fn not_admitted(&self) -> ComputeError {
        let reason = self.writer.waiting_for();
        if self.writer.is_searching() { failure::unavailable(reason) } else { failure::overloaded(reason) }
    }

    fn lock_timed_out(&self) -> ComputeError {
        if !self.writer.admits(1 << 10) {
            return self.not_admitted();
        }
        let message = format!("database is locked: other writers held it for {} s", line::WAIT_MAX.as_secs());
        failure::invalid(409, code::SQLITE_BUSY, message)
    }
}

/// The write lock. While it is held, the tip stays where it is.
struct Turn<R> {
    primary: Arc<Primary>,
    /// Set once its commit sets out to change the page count.
    resizing: OnceLock<OwnedMutexGuard<()>>,
    /// Its commit may pass a limit on the size.
    only_removes: bool,
    _permit: OwnedSemaphorePermit,
    requester: PhantomData<R>,
}

impl<R: Requester> Turn<R> {
    /// The next record, with no changes yet. It gets its time when it is queued.
    fn blank_record(&self, page_count: u32) -> Record {
        let primary = &self.primary;
        let position = primary.pages.versions().tip().position.next();
        let (database, versions) =
            (primary.pages.claim.database(), primary.pages.claim.context.node.versions());
        Record {
            database,
            term: primary.term,
            position,
            timestamp: Timestamp(0),
            page_count,
            body: Body::Pages(Vec::new()),
            origin: versions.may_use(tidewell_wire::version::Version::RELEASE_0_4).then(R::origin),
            touched: None,
        }
    }

    /// Waits until a record may be queued.
    async fn admit(&self, record: &UndatedRecord) -> Result<(), ComputeError> {
        self.primary.pages.claim.context.node.until_clock_is_set().await;
        self.primary.lulls.pass().await;
        self.room_for(record.bytes_max()).await?;
        R::allow_commit(|| self.require_size_limit(record.page_count())).await
    }

    /// Waits for room on the log nodes, and in memory.
    async fn room_for(&self, record_bytes: usize) -> Result<(), ComputeError> {
        let Primary { pages, writer, .. } = &*self.primary;
        let crowded = {
            let versions = pages.versions();
            (versions.recent_bytes() > UNCOMMITTED_BYTES_MAX).then(|| versions.tip().position)
        };
        if crowded.is_none() && writer.admits(record_bytes as u64) {
            return Ok(());
        }
        let room = async {
            self.primary.durable(crowded.unwrap_or_default()).await?;
            writer.admit(record_bytes as u64).await.map_err(|_| ComputeError::NotHere)
        };
        Box::pin(timeout(ADMISSION_WAIT_MAX, room)).await.unwrap_or_else(|_| Err(self.primary.not_admitted()))
    }

    /// Dates a record, and hands it to the log. After an error it was not sent, and never will be.
    fn queue(&self, record: UndatedRecord, effect: Effect) -> Result<Snapshot, ComputeError> {
        let Primary { pages, writer, tail, .. } = &*self.primary;
        let tip = Snapshot { position: record.position(), page_count: record.page_count() };
        let timestamp = {
            let mut tail = tail.lock();
            (tail.dated, tail.timestamp) = (tip, Timestamp::now().max(tail.timestamp));
            tail.timestamp
        };
        let encoded = record.dated(timestamp);
        let mut bytes = encoded.len() as u64;
        // Held until the versions know of the record, which may commit at once.
        let mut tail = tail.lock();
        if pages.claim.has_ended() || writer.append(tip.position, encoded).is_err() {
            tail.dated = pages.versions().tip();
            return Err(ComputeError::NotHere);
        }
        match effect {
            Effect::Images(images) => {
                pages.versions().push(tip, images.into_iter().map(|(page, image)| (page, Some(image))));
                self.primary.pushed.store(tip.position.0, Relaxed);
            }
            Effect::Pointer { changed, stored_bytes } => {
                tail.pointer = Some((tip, changed));
                bytes += stored_bytes;
            }
        }
        tail.page_count = tip.page_count;
        tail.tally.queue(tip.position, bytes);
        pages.claim.context.metrics.commits.inc();
        Ok(tip)
    }
}

struct PrimaryStorage<R>(Arc<Primary>, PhantomData<R>);

impl<R: Requester> Storage for PrimaryStorage<R> {
    fn page_size(&self) -> PageSize {
        self.0.pages.page_size
    }

    fn cluster_version(&self) -> u16 {
        self.0.pages.claim.context.node.versions().cluster.map_or(0, |it| it.in_use.0)
    }

    fn wants_paths(&self) -> bool {
        self.0.pages.claim.has_feed()
    }

    fn snapshot(&self) -> Result<Arc<dyn tidewell_engine::Snapshot>, Error> {
        self.0.catch_up();
        let snapshot = self.0.pages.snapshot();
        if snapshot.position().0 < self.0.overdue.load(Relaxed) {
            return Err(failure::for_statement(failure::unavailable(self.0.writer.waiting_for())));
        }
        Ok(snapshot)
    }

    fn keeps_missing(&self) -> bool {
        self.0.pages.keeps_missing()
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        Box::pin(async {
            let turn = tokio::select! {
                biased;
                turn = self.0.take_turn::<R>() => turn,
                Err(refusal) = bulk::step_aside(&self.0.pages.claim.context.bulk) => Err(refusal),
            };
            Ok(Box::new(turn.map_err(failure::for_statement)?) as _)
        })
    }
}

impl<R: Requester> StreamStorage for PrimaryStorage<R> {
    fn leeway(&self) -> Option<Leeway> {
        self.0.pages.claim.leeway()
    }

    fn client(&self) -> u64 {
        keys_off::digest(R::token())
    }

    fn end_all_notes(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async { keys_off::end_all::<R>(&self.0.pages.claim).await.map_err(failure::for_statement) })
    }

    fn client_has_keys_off(&self) -> bool {
        keys_off::is_noted::<R>(&self.0.pages.claim)
    }

    fn note_keys_off(&self, is_off: bool) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async move {
            keys_off::note::<R>(&self.0.pages.claim, is_off).await.map_err(failure::for_statement)
        })
    }

    fn identity(&self) -> String {
        self.0.pages.claim.row().id.to_string()
    }

    fn may_have_namesakes(&self) -> bool {
        self.0.pages.claim.row().extras.has_namesakes
    }

    fn owes_marks(&self) -> bool {
        !self.0.pages.claim.row().extras.owed_marks.is_empty()
    }

    fn has_concurrent_transactions(&self) -> bool {
        self.0.pages.claim.row().settings.concurrent_transactions
    }
}
