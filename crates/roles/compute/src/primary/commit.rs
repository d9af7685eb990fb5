//! Turns a transaction's pages into a record, and publishes it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidewell_core::{Body, Content, PageChange, PageNo, Record, UndatedRecord};
use tidewell_engine::{ChangedPage, Commit, Snapshot, WriteLock};
use tidewell_hrana::Error;
use tidewell_sqlite::crash::carry_blame;
use tidewell_wire::compute::ComputeError;
use tokio::time::timeout;

use super::requester::Requester;
use super::{DURABLE_WAIT_MAX, Effect, Turn};
use crate::failure;

/// A larger transaction is encoded on another thread, so that this one can serve other databases. This much takes about a
/// millisecond here, where its pages are in the processor's caches.
const INLINE_BYTES_MAX: u64 = 2 << 20;
/// A larger transaction goes to the store, however small its differences are, since its images can't all stay in
/// memory.
const IN_MEMORY_BYTES_MAX: u64 = 128 << 20;
/// So does one whose differences and new pages come to more than this. The margin is for the record's own framing.
const CHANGES_BYTES_MAX: usize = Record::BYTES_MAX * 3 / 4;

struct Encoded {
    record: UndatedRecord,
    images: Vec<(PageNo, Bytes)>,
}

impl<R: Requester> WriteLock for Turn<R> {
    fn is_awaited(&self) -> bool {
        self.primary.writer_waits()
    }

    fn prefers_whole_commit(&self) -> bool {
        self.primary.pages.claim.row().may_lack_an_object()
    }

    fn commit(self: Box<Self>, commit: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>> {
        Box::pin(async move { self.publish(commit).await.map_err(failure::for_statement) })
    }
}

impl<R: Requester> Turn<R> {
    async fn publish(mut self, mut commit: Commit) -> Result<Arc<dyn Snapshot>, ComputeError> {
        self.only_removes = commit.only_removes;
        let pages = &self.primary.pages;
        let base = pages.versions().tip();
        assert_eq!(commit.base, base.position, "a transaction commits on the tip");
        if self.prefers_whole_commit() {
            // The last commit may be the one that gets past the damage, and a page server hears only of committed ones.
            Box::pin(timeout(DURABLE_WAIT_MAX, self.primary.durable(base.position))).await.ok();
        }
        pages.require_stored(commit.is_whole()).await?;
        self.resize(base.page_count, commit.page_count).await?;
        let blank = self.blank_record(commit.page_count);
        let encoded = match commit.bytes() {
            0..=INLINE_BYTES_MAX => {
                encode(blank.clone(), base.page_count, &mut commit).map_err(spill_failed)?
            }
            bytes if bytes <= IN_MEMORY_BYTES_MAX => {
                let record = blank.clone();
                let encoded;
                (encoded, commit) =
                    off_thread(move || Ok((encode(record, base.page_count, &mut commit)?, commit))).await?;
                encoded
            }
            _ => None,
        };
        let writer = &self.primary.writer;
        let fits =
            |it: &Encoded| it.record.bytes_max() as u64 <= writer.record_bytes_max() || writer.has_ended();
        let Some(Encoded { record, images }) = encoded.filter(fits) else {
            return Box::pin(self.publish_large(blank, commit)).await;
        };
        drop(commit);
        self.admit(&record).await?;
        self.queue(record, Effect::Images(images))?;
        Ok(pages.snapshot())
    }
}

/// `None` if the changes are too many for a record.
fn encode(mut record: Record, old_page_count: u32, commit: &mut Commit) -> io::Result<Option<Encoded>> {
    let mut pages = Vec::with_capacity(commit.size_hint().0);
    for page in &mut *commit {
        pages.push(page?);
    }
    let existed = |page: PageNo| page.0 <= old_page_count;
    let changes =
        PageChange::between(pages.iter().enumerate().map(|(index, ChangedPage { page, old, new })| {
            // It comes from memory while this one is compared.
            pages
                .get(index + 1)
                .and_then(|next| next.old.as_deref())
                .inspect(|&next| tidewell_allocator::prefetch(next));
            (*page, old.as_deref().filter(|_| existed(*page)), new)
        }));
    let bytes =
        |PageChange { content: Content::Image(bytes) | Content::Diff(bytes), .. }: &PageChange| bytes.len();
    if changes.iter().map(bytes).sum::<usize>() > CHANGES_BYTES_MAX {
        return Ok(None);
    }
    let added = changes.iter().filter(|change| !existed(change.page)).count() as u32;
    let mut changed = changes.iter().map(|change| change.page).peekable();
    let images = pages.into_iter().filter(|it| changed.next_if_eq(&it.page).is_some());
    let images = images.map(|it| (it.page, it.new)).collect();
    assert_eq!(
        added,
        record.page_count.saturating_sub(old_page_count),
        "a record holds every page that it adds"
    );
    let has_changed = |page| changes.binary_search_by_key(&page, |change| change.page.0).is_ok();
    record.touched = commit.paths().map(|paths| paths.finish(has_changed));
    record.body = Body::Pages(changes);
    Ok(Some(Encoded { record: record.undated(), images }))
}

pub(super) async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, ComputeError> {
    tokio::task::spawn_blocking(carry_blame(work))
        .await
        .map_err(io::Error::other)
        .flatten()
        .map_err(spill_failed)
}

fn spill_failed(error: io::Error) -> ComputeError {
    failure::unavailable(format_args!("the compute's disk can't hold the transaction: {error}"))
}
