//! Decides what the next head holds, and uploads it.

use std::collections::BTreeSet;
use std::future::pending;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tidewell_core::{DatabaseId, Generation, Position, TreeShape};
use tidewell_layer_format::{Chunk, Error, Extent, GroupKey, Point, Records, Result, Retention, Sheet};
use tidewell_layer_reader::{Head, Reader, Shelf, Snapshot, Span, Store};

use super::strays::Strays;
use super::{State, Timeline, Unuploaded};
use crate::draft::{Draft, Forecast, INLINE_LOG_BYTES};
use crate::lesson::Lesson;
use crate::merge::{self, BLOCKS_AT_REST};

const CHUNK_BYTES_MAX: usize = 24 << 20;
/// Opening a head that isn't settled takes a request for each chunk, so a settled one has no more than this.
pub const CHUNKS_MAX: usize = 32;
/// Nor do a settled head's records expand to more than this, however well they compress.
const SETTLED_MEMORY_BYTES_MAX: usize = 1 << 20;

/// How much an upload does beyond storing the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    /// The least that lets the log be trimmed. It takes in a checkpoint that is ready, and makes none.
    Log,
    /// Also a checkpoint, which frees memory.
    Checkpoint,
    /// Whatever makes the next wake quick.
    Settle,
}

pub struct Upload<'a> {
    pub depth: Depth,
    /// At [`Depth::Log`], it stops after about this many bytes of records. It should follow the store's pace.
    pub log_bytes_max: usize,
    pub generation: Generation,
    pub retention: &'a Retention,
    /// For a database whose snapshot has none yet, or one that says nothing of overflow.
    pub shape: Option<TreeShape>,
    /// What this wake has read, for the hot set.
    pub lesson: Option<Arc<Lesson>>,
    pub scratch: &'a Path,
    /// Whether no page server of 0.3.0 can come to read the head.
    pub is_past_0_3: bool,
    pub is_past_0_4: bool,
}

impl Upload<'_> {
    /// Whether a restore to this snapshot may leave a pointer in place of a gap in the log. 0.3.0 knows a restore only
    /// by the gap, and would give back the [loans](crate::loans()) that it uses again.
    pub(super) fn may_note_restore(&self, snapshot: &Snapshot) -> bool {
        self.is_past_0_3 || snapshot.outline.packs.iter().all(|pack| pack.owner.is_none())
    }
}

/// What one point of a log is to hold.
pub(super) enum Logged {
    Records(Chunk),
    Pointer(Box<[Extent]>, Bytes),
}

impl Logged {
    pub fn push_to(self, draft: &mut Draft, end: Point, push: fn(&mut Draft, Point, Vec<u8>)) {
        match self {
            Self::Records(chunk) => push(draft, end, chunk.encode_with_room()),
            Self::Pointer(pieces, pointer) => {
                pieces.iter().for_each(|&piece| draft.push_stored(end, piece));
                push(draft, end, pointer.into());
            }
        }
    }
}

impl State {
    /// The next records to upload, up to `last` and to about `bytes_max`. No chunk crosses the end of a span, so
    /// that a checkpoint falls between two.
    pub(super) fn chunks(
        &self,
        author: DatabaseId,
        last: Position,
        bytes_max: usize,
    ) -> Vec<(Point, Logged)> {
        let (mut chunks, mut total, mut room) = (Vec::new(), 0, 0);
        let mut ends = self.closed.iter().map(|span| span.end().position).peekable();
        for Unuploaded { point, encoded, pieces, .. } in &self.unuploaded {
            if point.position > last || total >= bytes_max {
                break;
            }
            while ends.next_if(|&end| end < point.position).is_some() {
                room = 0;
            }
            if !pieces.is_empty() {
                chunks.push((*point, Logged::Pointer(pieces.clone(), encoded.clone())));
                continue;
            }
            if room == 0 {
                chunks.push((
                    *point,
                    Logged::Records(Chunk { author, first: point.position, records: Vec::new() }),
                ));
                room = CHUNK_BYTES_MAX;
            }
            let Some((end, Logged::Records(chunk))) = chunks.last_mut() else {
                unreachable!("a pointer ends a span")
            };
            chunk.records.push(encoded.clone());
            (*end, total, room) = (*point, total + encoded.len(), room.saturating_sub(encoded.len()));
        }
        chunks
    }
}

impl Timeline {
    /// Uploads a successor to the recorded head. It may stop short of the applied position.
    pub async fn upload(&self, upload: Upload<'_>) -> Result<Head> {
        self.upload_unless(upload, pending(), drop).await.expect("it is never late")
    }

    /// The same, but it gives up if it has begun no write by the time that it is `late`. It `tells` of a head that is to be
    /// settled before it sends that.
    pub async fn upload_unless(
        &self,
        upload: Upload<'_>,
        late: impl Future<Output = ()>,
        tells: impl FnOnce(Forecast),
    ) -> Option<Result<Head>> {
        let (store, written) = self.attempt();
        let mut key = None;
        let head = tokio::select! {
            biased;
            head = self.upload_to(store, upload, &mut key, tells) => Some(head),
            true = late.map(|()| written.is_empty()) => None,
        };
        if !matches!(head, Some(Ok(_))) {
            let mut state = self.state.lock();
            state.is_thwarted |= matches!(&head, Some(Err(error)) if error.is_damage());
            state.strays.extend(Strays::of(&written, key));
        }
        Some(head?.map(|head| Head { shelf: self.shelf.clone(), ..head }))
    }

    async fn upload_to(
        &self,
        store: Store,
        upload: Upload<'_>,
        key: &mut Option<String>,
        tells: impl FnOnce(Forecast),
    ) -> Result<Head> {
        let (head, deleted_through) = {
            let state = self.state.lock();
            (state.head.clone(), state.deleted_through)
        };
        let epoch = head.as_ref().map(|head| head.root.epoch.clone()).unwrap_or_default();
        let shelf = Shelf { store: store.clone(), ..self.shelf };
        let mut draft = match head {
            Some(head) => Draft::after(&Head { shelf, ..head }, upload.generation, deleted_through).await?,
            None => Draft::first(shelf, upload.generation, Point::default(), Position(0)),
        };
        *key = Some(draft.key());
        let base = self.base(&store).await?;
        if upload.depth != Depth::Log {
            self.close_if_fresh().await?;
        }
        let closed = {
            let state = self.state.lock();
            let may_fold = upload.depth != Depth::Log && state.ready.is_none();
            state.closed.iter().filter(|_| may_fold).cloned().collect()
        };
        let run = self.run(closed, epoch.end().position).await?;
        if !run.is_empty() {
            self.add_restores(&mut draft, base, &run, &upload).await?;
            return self.finish(draft, upload).await;
        }

        let (open, unuploaded_bytes) = {
            let state = self.state.lock();
            (state.open.clone(), state.unuploaded_bytes as u64)
        };
        let is_scattered = upload.depth == Depth::Settle
            && epoch.log_bytes() + unuploaded_bytes <= INLINE_LOG_BYTES
            && borrow_across_groups(&open, &base).await?;

        let is_overgrown = upload.depth == Depth::Settle
            && base.snapshot.table.deeper_than(1)
            && base.snapshot.groups().values().any(|stack| merge::is_overgrown(stack, BLOCKS_AT_REST));

        let (span, ready, chunks) = {
            let mut state = self.state.lock();
            let wanted = match upload.depth {
                Depth::Log => false,
                Depth::Checkpoint => true,
                Depth::Settle => {
                    epoch.log.len() >= CHUNKS_MAX
                        || epoch.log_bytes() + state.unuploaded_bytes as u64 > INLINE_LOG_BYTES
                        || is_overgrown
                        || state.open.memory_bytes() + state.open.saved_bytes() > SETTLED_MEMORY_BYTES_MAX
                        || state.has_shrunk(self.shelf.page_size)
                        || is_scattered
                }
            };
            if wanted && state.closed.is_empty() {
                state.close_records();
            }
            // With no records to fold, a checkpoint still merges stacks.
            let nothing = || wanted.then(|| Span::Records(Arc::new(Records::new(state.open.after))));
            let span = state.closed.front().cloned().or_else(nothing);
            let (last, bytes_max) = match (upload.depth, &span) {
                (Depth::Log, _) => (state.uploadable(), upload.log_bytes_max),
                (_, Some(span)) => (span.end().position, usize::MAX),
                (_, None) => (state.open.end().position, usize::MAX),
            };
            (span, state.ready.clone(), state.chunks(self.shelf.database, last, bytes_max))
        };

        let reached = chunks.last().map_or(epoch.end(), |&(end, _)| end).position;
        // A restore or a large transaction needs no records of its own.
        let covered = |span: &Span| !matches!(span, Span::Records(_)) || span.end().position <= reached;
        let span = span.filter(|span| upload.depth != Depth::Log || ready.is_some() && covered(span));
        let mut chunks = chunks.into_iter().peekable();
        if let Some(span) = span {
            while let Some((end, chunk)) = chunks.next_if(|(end, _)| end.position <= span.end().position) {
                chunk.push_to(&mut draft, end, Draft::push_chunk);
            }
            let snapshot = match ready {
                Some(snapshot) => snapshot,
                None => tokio::try_join!(Box::pin(self.fold(base, &span, &upload)), draft.upload_chunks())?.0,
            };
            if let Span::Restore(point, target) = &span {
                draft.unbind_all().await?;
                if upload.may_note_restore(&snapshot) {
                    draft.note_restore(*point, target.position);
                }
            }
            draft.begin_epoch(span.end(), snapshot);
        } else if upload.depth == Depth::Settle {
            draft.restate(base.load_parts().await?);
            draft.gather_log().await?;
            chunks.by_ref().for_each(|(end, chunk)| {
                chunk.push_to(&mut draft, end, |draft, end, it| draft.push_inline(end, it.into()))
            });
        }
        chunks.for_each(|(end, chunk)| chunk.push_to(&mut draft, end, Draft::push_chunk));
        draft.forecast().filter(|_| upload.depth == Depth::Settle).map(tells);
        self.finish(draft, upload).await
    }

    async fn finish(&self, mut draft: Draft, upload: Upload<'_>) -> Result<Head> {
        draft.may_repeat_ledger = upload.is_past_0_4;
        draft.term = self.state.lock().term_at(draft.end()).or(draft.term);
        if upload.lesson.is_some() || upload.depth == Depth::Settle && draft.hot_set.is_some() {
            draft.learn(upload.lesson).await?;
        }
        // A restore in the log outlasts its pin in the catalog.
        let mut retention = upload.retention.clone();
        for span in &self.state.lock().closed {
            if let (Span::Restore(point, target), Some(pins)) = (span, &mut retention.pins)
                && point.position > draft.start()
            {
                pins.push(target.position);
            }
        }
        draft.finish(&retention).await
    }
}

/// Whether some page of these records is made from several groups, which would cost a wake more than its own.
async fn borrow_across_groups(records: &Records, base: &Reader) -> Result<bool> {
    let (end, size) = (records.end(), base.size());
    for page in records.pages(end) {
        let entry = records.entry(page, end.position, size)?.expect("it changed");
        let sources = entry.sources(page, size).map_err(Error::in_page(page))?;
        if sources.iter().all(|&source| source == page) {
            continue;
        }
        let mut homes = BTreeSet::new();
        let is_stored = page.0 <= base.snapshot.outline.page_count;
        for page in sources.into_iter().chain(is_stored.then_some(page)) {
            homes.insert(match base.snapshot.sheet_extent(Sheet::number(page)) {
                Some(extent) => base.sheet(extent).await?.home(page, size),
                None => GroupKey::bucket_of(page, size),
            });
        }
        if homes.len() > 1 {
            return Ok(true);
        }
    }
    Ok(false)
}
