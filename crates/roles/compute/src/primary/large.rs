//! Transactions too large for the log. Their pages go to the store, and the record only points to them.
//!
//! Such a commit is not pipelined. Its pages aren't in memory, and a page server gives only committed ones, so the
//! write lock stays held and snapshots stay at the position before until the pointer has committed.
//! Its pages then go into the cache, since the next transaction of a load changes many of the same ones.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tidewell_core::{Body, ObjectRef, PageNo, PinId, Position, ReadClass, Record, Term};
use tidewell_engine::{ChangedPage, Commit};
use tidewell_hrana::Error;
use tidewell_layer_format::upload_prefix;
use tidewell_layer_reader::Store;
use tidewell_layer_writer::LargeWriter;
use tidewell_store_client::Stall;
use tidewell_wire::catalog::{Command, ReadPins, Refusal};
use tidewell_wire::compute::{ComputeError, OUTSIDE_HISTORY};
use tidewell_wire::fleet::Progress;
use tidewell_wire::notes::{AddNotes, Mark};
use tidewell_wire::rebuild::ReadBackup;
use tidewell_wire::row::{Pin, PinPurpose};
use tokio::time::timeout;

use super::commit::off_thread;
use super::requester::Requester;
use super::{DURABLE_WAIT_MAX, Effect, Turn};
use crate::claim::Claim;
use crate::failure;
use crate::pages::{Pages, Snapshot};

/// A transaction's uploads are stuck if they don't move for this long, or longer if many bytes are under way.
const STILL_TIME_MAX: Duration = Duration::from_secs(20);
const PIN_AGAIN_AFTER: Duration = Duration::from_secs(2);
const NOTES_WAIT_MAX: Duration = Duration::from_secs(10);
const BATCH_PAGES: usize = 512;

impl<R: Requester> Turn<R> {
    pub(super) async fn publish_large(
        self,
        mut record: Record,
        mut commit: Commit,
    ) -> Result<Arc<dyn tidewell_engine::Snapshot>, ComputeError> {
        R::allow_upload().await?;
        commit.rewind();
        let bytes = commit.bytes();
        let pages = self.primary.pages.clone();
        let context = &pages.claim.context;
        let pin = Pinned::for_upload(&pages.claim, &record);
        let _uploading = context.node.catalog.uploading(record.database);
        let writer = LargeWriter::new(&context.store, record.database, pin.id, pages.page_size);
        let prefix = upload_prefix(record.database, pin.id);
        let mut changed = (bytes <= pages.paging.cache.budget().bytes_max() as u64 / 2).then(Vec::new);
        let (manifest, commit) = tokio::select! {
            uploaded = upload(&context.store, &prefix, writer, commit, changed.as_mut()) => uploaded?,
            () = pages.claim.ended() => return Err(ComputeError::NotHere),
        };
        record.body = Body::Stored { manifest, pin: pin.id };
        context.metrics.large_commits.inc();
        self.publish_pointer(&record, pin, bytes, changed.map(|changed| (changed, commit))).await
    }

    /// Commits a record that doesn't hold its pages. Once that is queued this succeeds, whatever becomes of it.
    /// The cache is emptied, unless `known` has the numbers and the images of all the pages that it changes.
    pub(super) async fn publish_pointer(
        self,
        record: &Record,
        pin: Pinned,
        stored_bytes: u64,
        known: Option<(Vec<PageNo>, Commit)>,
    ) -> Result<Arc<dyn tidewell_engine::Snapshot>, ComputeError> {
        let (record, (changed, commit)) = (record.undated(), known.unzip());
        self.admit(&record).await?;
        let tip = self.queue(record, Effect::Pointer { changed, stored_bytes })?;
        pin.keep();
        let primary = self.primary.clone();
        // In a task of its own, so that the lock outlives a caller that gives up.
        let landed = tokio::spawn(async move {
            self.primary.durable(tip.position).await.ok()?;
            if let Some(commit) = commit {
                let pages = self.primary.pages.clone();
                off_thread(move || keep(&pages, tip.position, commit)).await.ok();
            }
            let snapshot = self.primary.pages.snapshot();
            drop(self);
            Some(snapshot)
        });
        match timeout(DURABLE_WAIT_MAX, landed).await {
            Ok(Ok(Some(snapshot))) => Ok(snapshot),
            _ => {
                primary.overdue.store(tip.position.0, Relaxed);
                Ok(Arc::new(Undecided(tip)))
            }
        }
    }
}

/// Gives the manifest, and adds the pages' numbers to `changed`.
async fn upload(
    store: &Store,
    prefix: &str,
    mut writer: LargeWriter,
    mut commit: Commit,
    mut changed: Option<&mut Vec<PageNo>>,
) -> Result<(ObjectRef, Commit), ComputeError> {
    loop {
        let batch: Vec<_>;
        (batch, commit) =
            off_thread(move || Ok((commit.by_ref().take(BATCH_PAGES).collect::<io::Result<_>>()?, commit)))
                .await?;
        if batch.is_empty() {
            return Ok((unless_stuck(store, prefix, writer.finish()).await?, commit));
        }
        if let Some(changed) = &mut changed {
            changed.extend(batch.iter().map(|it| it.page));
        }
        for ChangedPage { page, new, .. } in batch {
            unless_stuck(store, prefix, writer.push(page, new)).await?;
        }
    }
}

/// Puts a committed transaction's pages in the cache.
fn keep(pages: &Pages, position: Position, mut commit: Commit) -> io::Result<()> {
    commit.rewind();
    commit.try_for_each(|it| it.map(|it| pages.versions().fetched(it.page, position, position, &it.new)))
}

async fn unless_stuck<T>(
    store: &Store,
    prefix: &str,
    step: impl Future<Output = tidewell_layer_format::Result<T>>,
) -> Result<T, ComputeError> {
    let why = tokio::select! {
        biased;
        outcome = step => match outcome {
            Ok(value) => return Ok(value),
            Err(error) => format!("which failed: {error}"),
        },
        stall = store.client().until_uploads_stall(prefix, STILL_TIME_MAX) => match stall {
            // The gateway's second try would keep the write lock for as long again.
            Stall::OfTheStore => return Err(ComputeError::StoreDown),
            Stall::OfTheseAlone => "and uploads are stuck".to_owned(),
        },
    };
    Err(failure::unavailable(format_args!("a transaction this large goes to the store, {why}")))
}

/// Unless a queued record names it, dropping it takes a restore's pin back, or deletes an upload's objects. The catalog drops
/// the other pins by itself.
pub(super) struct Pinned {
    pub id: PinId,
    claim: Option<Arc<Claim>>,
    is_upload: bool,
}

impl Pinned {
    /// Returns once no catalog can forget the pin unnoticed.
    pub async fn for_restore(
        claim: &Arc<Claim>,
        position: Position,
        term: Term,
    ) -> Result<Self, ComputeError> {
        let (catalog, database) = (&claim.context.node.catalog, claim.database());

        let pinned = Self { id: PinId::random(), claim: Some(claim.clone()), is_upload: false };
        let pin = Pin { id: pinned.id, database, purpose: PinPurpose::Restore { position, term } };
        match catalog.call(&Command::Pin(pin.clone())).await.map_err(failure::unavailable)?.verdict {
            Ok(()) => {
                witness_the_catalog(claim).await?;
                // It may have been forgotten before that.
                let is_kept =
                    catalog.call(&ReadPins(database)).await.map_err(failure::unavailable)?.contains(&pin);
                is_kept
                    .then_some(pinned)
                    .ok_or_else(|| failure::unavailable("the catalog has lost the restore's pin"))
            }
            Err(outside @ Refusal::OutsideHistory { .. }) => {
                Err(failure::invalid(400, OUTSIDE_HISTORY, outside))
            }
            Err(Refusal::NotFound | Refusal::Superseded) => {
                claim.refresh().await;
                Err(ComputeError::NotHere)
            }
            Err(refusal) => Err(failure::unavailable(refusal)),
        }
    }

    /// The catalog may be away, or forget a pin. So the upload gets an id that page servers spare by its position.
    fn for_upload(claim: &Arc<Claim>, record: &Record) -> Self {
        let purpose = PinPurpose::Upload { position: record.position, term: record.term };
        let id = PinId::for_upload_at(record.position);
        let (command, holder) =
            (Command::Pin(Pin { id, database: claim.database(), purpose }), claim.clone());
        // The pin protects nothing, but has the objects swept as soon as it is spent.
        tokio::spawn(async move {
            while !holder.has_ended() && holder.context.node.catalog.call(&command).await.is_err() {
                tokio::time::sleep(PIN_AGAIN_AFTER).await;
            }
        });
        Self { id, claim: Some(claim.clone()), is_upload: true }
    }

    fn keep(mut self) {
        self.claim = None;
    }
}

/// Has two log nodes note how far the catalog has come. One that restarts with less is then rebuilt, which pins all history.
async fn witness_the_catalog(claim: &Claim) -> Result<(), ComputeError> {
    let node = &claim.context.node;
    let reach = node.catalog.call(&ReadBackup).await.map_err(failure::unavailable)?;
    let notes = AddNotes(vec![Mark::Heard.at(Progress { era: reach.era, index: reach.applied })]);
    let members = claim.row().open_segment().ok_or(ComputeError::NotHere)?.members.clone();
    let mut answers = FuturesUnordered::from_iter(
        members.map(|it| timeout(NOTES_WAIT_MAX, node.link(&it.node).call(&notes))),
    );
    let mut noted = 0;
    while noted < 2 {
        let answer = answers
            .next()
            .await
            .ok_or_else(|| failure::unavailable("the log nodes can't note the restore"))?;
        noted += usize::from(matches!(answer, Ok(Ok(Ok(())))));
    }
    Ok(())
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let Some(claim) = self.claim.take() else { return };
        if self.is_upload {
            // Its pin is spent only by a later commit or a suspend. That sweep takes whatever this misses.
            let (store, prefix) = (claim.context.store.clone(), upload_prefix(claim.database(), self.id));
            tokio::spawn(async move { store.delete(store.list(&prefix).await?).await });
        } else {
            let command = Command::Unpin { database: claim.database(), pin: self.id };
            tokio::spawn(async move { claim.context.node.catalog.call(&command).await });
        }
    }
}

/// The position of a pointer that is not known to have committed. It has no pages to give.
struct Undecided(Snapshot);

impl tidewell_engine::Snapshot for Undecided {
    fn position(&self) -> Position {
        self.0.position
    }

    fn page_count(&self) -> u32 {
        self.0.page_count
    }

    fn epoch(&self) -> u64 {
        self.0.position.0
    }

    fn cached(&self, _: PageNo) -> Option<Bytes> {
        None
    }

    fn read(&self, _: PageNo, _: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(std::future::ready(Err(failure::for_statement(ComputeError::OutcomeUnknown))))
    }

    fn prefetch(&self, _: &[PageNo]) {}
}
