//! An attached database on a page server: its recorded head, and the commits since, in memory.
//!
//! One task applies records, any number read, and one at a time uploads. An upload changes nothing that readers
//! see until the catalog has recorded its head.
//!
//! The commits after the snapshot are a list of spans. The last is always of records, and takes new ones. Any other
//! is closed, and the next checkpoint is of the first. So a stored log never has a restore or a large transaction's
//! pointer in it: each of those starts an epoch.
//!
//! A checkpoint may be made beside uploads of records, which then run past it. It waits until an upload takes it in.

mod restores;
mod strays;
mod unpack;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{
    Body, DatabaseId, Generation, HeadRef, PageSize, PinId, Position, ReadClass, Record, Term, Timestamp,
    TreeShape,
};
use tidewell_layer_format::{Block, Chunk, Error, GroupKey, Point, Records, Result, Retention, Sheet};
use tidewell_layer_reader::{CacheKey, Head, Reader, Shelf, Snapshot, Span, Store, View, large};

use self::strays::Strays;
use crate::checkpoint::{Changes, Checkpoint};
use crate::draft::{Draft, INLINE_LOG_BYTES};
use crate::expiry::Expiring;
use crate::lesson::Lesson;
use crate::merge::{BLOCKS_ACTIVE, BLOCKS_AT_REST};

/// A span of records is closed at this size in memory, which bounds a checkpoint and a read of history.
const SPAN_BYTES_MAX: usize = 128 << 20;
const CHUNK_BYTES_MAX: usize = 8 << 20;
/// Opening a head that isn't settled takes a request for each chunk, so a settled one has no more than this.
pub const CHUNKS_MAX: usize = 32;
const RECORD_OVERHEAD_BYTES: usize = 64;
/// Nor do a settled head's records expand to more than this, however well they compress.
const SETTLED_MEMORY_BYTES_MAX: usize = 1 << 20;
/// A database that has lost a quarter of its pages gets a checkpoint for that alone, if they come to this much.
const SHRUNK_BYTES_MIN: usize = 1 << 20;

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
}

/// What a timeline holds that its recorded head's snapshot doesn't.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub applied: Position,
    pub uploaded: Position,
    /// How far an upload can get with no checkpoint: to just before the first restore or large transaction.
    pub uploadable: Position,
    /// The position of the recorded head's snapshot.
    pub checkpointed: Position,
    pub unuploaded_bytes: usize,
    pub memory_bytes: usize,
    /// The size of the snapshot's pages that the newest span has changed in part.
    pub amended_bytes: usize,
    /// The recorded head's chunks of records, and the size of its ledger, which every head repeats.
    pub chunks: usize,
    pub ledger_bytes: usize,
    /// The end of the closed span that is next to get a checkpoint.
    pub checkpoint_waiting: Option<Position>,
    /// That checkpoint is made, and no head has it yet.
    pub checkpoint_ready: bool,
    pub settled: bool,
    /// The snapshot stores many pages that the database no longer has.
    pub has_shrunk: bool,
    /// What the record would take that [`Timeline::unpack`] can make, if there is one.
    pub unpacked_bytes: Option<usize>,
}

pub struct Timeline {
    shelf: Shelf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    head: Option<Head>,
    closed: VecDeque<Span>,
    open: Arc<Records>,
    /// The checkpoint of the first closed span.
    ready: Option<Arc<Snapshot>>,
    unuploaded: VecDeque<Unuploaded>,
    unuploaded_bytes: usize,
    unuploaded_memory_bytes: usize,
    deleted_through: Timestamp,
    /// Each restore that was applied here, until its pin is asked for.
    restores: Vec<(Position, PinId)>,
    strays: Vec<Strays>,
    /// The term of each large transaction that may yet be unpacked.
    large_terms: BTreeMap<Position, Term>,
    /// How many checkpoints in a row have met damage.
    thwarted: u32,
}

struct Unuploaded {
    point: Point,
    encoded: Bytes,
    /// Little, if its pages are slices of it.
    memory_bytes: u32,
}

impl State {
    fn close_records(&mut self) {
        let end = self.open.end();
        if end != self.open.after {
            self.closed
                .push_back(Span::Records(std::mem::replace(&mut self.open, Arc::new(Records::new(end)))));
        }
    }

    /// `is_shared` says that the record's pages in memory are slices of it.
    fn await_upload(&mut self, point: Point, encoded: Bytes, is_shared: bool) {
        let memory_bytes = RECORD_OVERHEAD_BYTES + if is_shared { 0 } else { encoded.len() };
        self.unuploaded_bytes += encoded.len();
        self.unuploaded_memory_bytes += memory_bytes;
        let at = self.unuploaded.partition_point(|it| it.point.position < point.position);
        self.unuploaded.insert(at, Unuploaded { point, encoded, memory_bytes: memory_bytes as u32 });
    }

    fn uploadable(&self) -> Position {
        let barrier = self.closed.iter().find(|span| !matches!(span, Span::Records(_)));
        barrier.map_or(self.open.end().position, |span| span.first().previous())
    }

    /// The next records to upload, up to `last` and to about `bytes_max`. No chunk crosses the end of a span, so
    /// that a checkpoint falls between two.
    fn chunks(&self, author: DatabaseId, last: Position, bytes_max: usize) -> Vec<(Point, Chunk)> {
        let (mut chunks, mut total, mut room) = (Vec::<(Point, Chunk)>::new(), 0, 0);
        let mut ends = self.closed.iter().map(|span| span.end().position).peekable();
        for Unuploaded { point, encoded, .. } in &self.unuploaded {
            if point.position > last || total >= bytes_max {
                break;
            }
            while ends.next_if(|&end| end < point.position).is_some() {
                room = 0;
            }
            if room == 0 {
                chunks.push((*point, Chunk { author, first: point.position, records: Vec::new() }));
                room = CHUNK_BYTES_MAX;
            }
            let (end, chunk) = chunks.last_mut().expect("there is a chunk");
            chunk.records.push(encoded.clone());
            (*end, total, room) = (*point, total + encoded.len(), room.saturating_sub(encoded.len()));
        }
        chunks
    }

    fn has_shrunk(&self, size: PageSize) -> bool {
        let stored = self.start().page_count as usize;
        let lost = stored.saturating_sub(self.open.end().page_count as usize);
        4 * lost >= stored && lost * size.bytes() >= SHRUNK_BYTES_MIN
    }

    fn start(&self) -> Point {
        self.head.as_ref().map_or(Point::default(), |head| head.root.epoch.start)
    }
}

async fn finish(mut draft: Draft, upload: Upload<'_>) -> Result<Head> {
    if upload.lesson.is_some() || upload.depth == Depth::Settle && draft.hot_set.is_some() {
        draft.learn(upload.lesson).await?;
    }
    draft.finish(upload.retention).await
}

impl Timeline {
    /// The store's class is only that of the reads which open it.
    pub async fn open(
        store: &Store,
        database: DatabaseId,
        size: PageSize,
        head: Option<&HeadRef>,
    ) -> Result<Self> {
        Self::open_in_turn(store, database, size, head, async |_| {}).await
    }

    /// The same, after waiting for `room` for the memory that its records will take.
    pub async fn open_in_turn(
        store: &Store,
        database: DatabaseId,
        size: PageSize,
        head: Option<&HeadRef>,
        room: impl AsyncFnOnce(usize),
    ) -> Result<Self> {
        let shelf = Shelf { store: store.clone(), database, page_size: size };
        let usual = Shelf { store: store.in_class(ReadClass::Demand), ..shelf };
        let (head, records) = match head {
            None => (None, Records::new(Point::default())),
            Some(reference) => {
                let mut head = Head::open(store, database, reference).await?;
                let epoch = &head.root.epoch;
                let (_, records) =
                    tokio::try_join!(shelf.lazy_reader(epoch.snapshot), shelf.records_in_turn(epoch, room))?;
                head.shelf = usual.clone();
                (Some(head), records)
            }
        };
        let state = State { head, open: Arc::new(records), ..State::default() };
        Ok(Self { shelf: usual, state: Mutex::new(state) })
    }

    pub fn head(&self) -> Option<Head> {
        self.state.lock().head.clone()
    }

    pub fn applied(&self) -> Point {
        self.state.lock().open.end()
    }

    pub fn backlog(&self) -> Backlog {
        let state = self.state.lock();
        let closed = state
            .closed
            .iter()
            .map(|span| if let Span::Records(records) = span { records.memory_bytes() } else { 0 });
        let root = state.head.as_ref().map(|head| &head.root);
        Backlog {
            applied: state.open.end().position,
            uploaded: state.head.as_ref().map_or(Position(0), |head| head.reference.position),
            unuploaded_bytes: state.unuploaded_bytes,
            memory_bytes: closed.sum::<usize>() + state.open.memory_bytes() + state.unuploaded_memory_bytes,
            amended_bytes: state.open.amended_pages() * self.shelf.page_size.bytes(),
            uploadable: state.uploadable(),
            checkpointed: state.start().position,
            chunks: root.map_or(0, |root| root.epoch.log.len()),
            ledger_bytes: root.map_or(0, |root| root.ledger_length as usize),
            checkpoint_waiting: state.closed.front().map(|span| span.end().position),
            checkpoint_ready: state.ready.is_some(),
            settled: state.head.as_ref().is_none_or(Head::is_settled),
            has_shrunk: state.has_shrunk(self.shelf.page_size),
            unpacked_bytes: state.next_to_unpack().map(|large| large.bytes_max()),
        }
    }

    /// Applies the next committed record. On an error nothing has changed.
    pub async fn apply(&self, encoded: &[u8]) -> Result<()> {
        let Shelf { store, database, .. } = &self.shelf;
        let applied = self.applied();
        // Copied, so that a record doesn't keep a whole network buffer alive.
        let (position, encoded) = (applied.position.next(), Bytes::copy_from_slice(encoded));
        let (record, shared) = Record::decode_in_place(&encoded, *database, position)
            .map_err(|cause| Error::damaged(format_args!("the record at position {position}"), cause))?;
        let point = applied.then(&record);
        let span = match record.body {
            Body::Pages(changes) => {
                let mut state = self.state.lock();
                state.open.push(point, changes);
                state.await_upload(point, encoded, shared);
                if state.open.memory_bytes() >= SPAN_BYTES_MAX {
                    state.close_records();
                }
                return Ok(());
            }
            Body::Stored { manifest, .. } => {
                let manifest = Box::pin(large::load(store, *database, &manifest)).await?;
                self.state.lock().large_terms.insert(position, record.term);
                Span::Large(point, Arc::new(manifest))
            }
            Body::Restore { target, pin } => {
                let target = Box::pin(self.view(target..=target)).await?;
                // The view may outlast the head that has its manifest.
                Box::pin(target.reader.load_parts()).await?;
                self.state.lock().restores.push((position, pin));
                Span::Restore(point, Arc::new(target))
            }
        };
        let mut state = self.state.lock();
        state.close_records();
        state.closed.push_back(span);
        state.open = Arc::new(Records::new(point));
        Ok(())
    }

    /// The database at the newest of these positions that has been applied. The first must have been.
    pub async fn view(&self, positions: RangeInclusive<Position>) -> Result<View> {
        let (head, start, spans, at) = {
            let state = self.state.lock();
            let at = state.open.end().position.min(*positions.end());
            assert!(at >= *positions.start(), "a read waits until its position is applied");
            let spans = state.closed.iter().cloned().chain([Span::Records(state.open.clone())]);
            let spans: Vec<_> = spans.filter(|span| span.first() <= at).collect();
            (state.head.clone(), state.start(), spans, at)
        };
        if let Some(head) = head.as_ref().filter(|_| at < start.position) {
            return Box::pin(head.view(at)).await;
        }
        let point = match spans.last() {
            None => start,
            Some(Span::Records(records)) => records.last_point(|point| point.position <= at),
            Some(span) => span.end(),
        };
        Ok(View {
            reader: self.shelf.lazy_reader(head.and_then(|head| head.root.epoch.snapshot)).await?,
            spans,
            point,
        })
    }

    /// Uploads a successor to the recorded head. It may stop short of the applied position.
    pub async fn upload(&self, upload: Upload<'_>) -> Result<Head> {
        let (store, written) = self.attempt();
        let mut key = None;
        let head = self.upload_to(store, upload, &mut key).await;
        if head.is_err() {
            self.state.lock().strays.extend(Strays::of(&written, key));
        }
        head.map(|head| Head { shelf: self.shelf.clone(), ..head })
    }

    async fn upload_to(&self, store: Store, upload: Upload<'_>, key: &mut Option<String>) -> Result<Head> {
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
        let run = {
            let state = self.state.lock();
            let may_fold = upload.depth != Depth::Log && state.ready.is_none();
            restores::run(state.closed.iter().filter(|_| may_fold), epoch.end().position)
        };
        if !run.is_empty() {
            self.add_restores(&mut draft, base, &run, &upload).await?;
            return finish(draft, upload).await;
        }

        let (open, unuploaded_bytes) = {
            let state = self.state.lock();
            (state.open.clone(), state.unuploaded_bytes as u64)
        };
        let is_scattered = upload.depth == Depth::Settle
            && epoch.log_bytes() + unuploaded_bytes <= INLINE_LOG_BYTES
            && borrow_across_groups(&open, &base).await?;

        let (span, ready, chunks) = {
            let mut state = self.state.lock();
            let wanted = match upload.depth {
                Depth::Log => false,
                Depth::Checkpoint => true,
                Depth::Settle => {
                    epoch.log.len() >= CHUNKS_MAX
                        || epoch.log_bytes() + state.unuploaded_bytes as u64 > INLINE_LOG_BYTES
                        || base.snapshot.table.deeper_than(BLOCKS_AT_REST)
                        || state.open.memory_bytes() > SETTLED_MEMORY_BYTES_MAX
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
        let mut chunks = chunks.into_iter().map(|(end, chunk)| (end, chunk.encode_with_room())).peekable();
        if let Some(span) = span {
            while let Some((end, chunk)) = chunks.next_if(|(end, _)| end.position <= span.end().position) {
                draft.push_chunk(end, chunk);
            }
            let snapshot = match ready {
                Some(snapshot) => snapshot,
                None => tokio::try_join!(Box::pin(self.fold(base, &span, &upload)), draft.upload_chunks())?.0,
            };
            if matches!(span, Span::Restore(..)) {
                draft.unbind_all().await?;
            }
            draft.begin_epoch(span.end(), snapshot);
        } else if upload.depth == Depth::Settle {
            draft.restate(base.snapshot);
            draft.gather_log().await?;
            chunks.by_ref().for_each(|(end, chunk)| draft.push_inline(end, chunk.into()));
        }
        chunks.for_each(|(end, chunk)| draft.push_chunk(end, chunk));
        finish(draft, upload).await
    }

    async fn base(&self, store: &Store) -> Result<Reader> {
        let snapshot = self.head().and_then(|head| head.root.epoch.snapshot);
        Ok(Reader { store: store.background(), ..self.shelf.reader(snapshot).await? })
    }

    /// Ends the span that the next checkpoint is of, unless one is waiting already.
    pub fn close_span(&self) {
        let mut state = self.state.lock();
        if state.closed.is_empty() {
            state.close_records();
        }
    }

    /// Makes the checkpoint that is waiting and uploads its packs, for a later upload to take in. Uploads at
    /// [`Depth::Log`] may run meanwhile.
    pub async fn checkpoint(&self, upload: Upload<'_>) -> Result<()> {
        let span = {
            let state = self.state.lock();
            state.closed.front().cloned().filter(|_| state.ready.is_none())
        };
        let Some(span) = span else { return Ok(()) };
        let (store, written) = self.attempt();
        let mut base = self.base(&store).await?;
        if matches!(span, Span::Records(_)) {
            // A slow store shares itself among requests, and the records beside this must get their part.
            base.store = base.store.with_packs_in_flight(upload.log_bytes_max / (CHUNK_BYTES_MAX / 4));
        }
        let snapshot = self.fold(base, &span, &upload).await;
        let mut state = self.state.lock();
        let snapshot = snapshot.inspect_err(|_| state.strays.extend(Strays::of(&written, None)))?;
        assert!(state.start().position < span.end().position, "one checkpoint is made at a time");
        state.ready = Some(snapshot);
        Ok(())
    }

    /// The pins of the restores that the recorded head now holds. Each is given once.
    pub fn spent_pins(&self) -> Vec<PinId> {
        let mut state = self.state.lock();
        let start = state.start().position;
        state.restores.extract_if(.., |(position, _)| *position <= start).map(|(_, pin)| pin).collect()
    }

    async fn fold(&self, mut base: Reader, span: &Span, upload: &Upload<'_>) -> Result<Arc<Snapshot>> {
        let size = self.shelf.page_size;
        let shape = base.snapshot.outline.shape.filter(|shape| shape.overflow.is_some()).or(upload.shape);
        let changes = match span {
            Span::Records(records) => {
                Changes::of_records(records.clone(), records.end(), size, shape).await?
            }
            Span::Large(_, manifest) => Changes::Spool(
                crate::large::to_spool(manifest, &base.store, upload.scratch, size, shape).await?,
            ),
            Span::Restore(_, target) => {
                // Everything before the restore is recorded by now, so the target is one snapshot and its records.
                let records = match self.head() {
                    Some(head) => {
                        let stored = head.view(target.point.position).await?;
                        base.snapshot = stored.reader.snapshot.clone();
                        stored.records()
                    }
                    None => Arc::new(Records::new(target.point)),
                };
                Changes::of_records(records, target.point, size, shape).await?
            }
        };
        let blocks_max = if upload.depth == Depth::Settle { BLOCKS_AT_REST } else { BLOCKS_ACTIVE };
        let (page_count, generation) = (span.end().page_count, upload.generation);
        let checkpoint = Checkpoint {
            base,
            changes,
            page_count,
            shape,
            generation,
            blocks_max,
            roots: None,
            is_makeshift: false,
        };
        match span {
            Span::Restore(..) => checkpoint.run().await.map(Arc::new),
            _ => self.run_despite_damage(checkpoint).await.map(Arc::new),
        }
    }

    /// Adopts the head from the last upload, or from [`Self::retimed`], once the catalog has recorded it. Gives
    /// the bytes of records that it adds.
    pub fn recorded(&self, head: Head) -> usize {
        let Shelf { store, database, .. } = &self.shelf;
        let snapshot_of = |head: &Head| head.root.epoch.snapshot.map(|extent| extent.cache_key(*database));
        let new = snapshot_of(&head);
        let (old, bytes) = self.adopt(head);
        let old = old.as_ref().and_then(snapshot_of);
        if let Some((old, new)) = old.zip(new).filter(|(old, new)| old != new) {
            if let Some((old, new)) =
                store.cache().get::<Snapshot>(old).zip(store.cache().get::<Snapshot>(new))
                && old.missing_parts().chain(new.missing_parts()).next().is_none()
            {
                for key in old.superseded_by(&new).map(|extent| extent.cache_key(*database)) {
                    store.cache().remove::<Block>(key);
                    store.disk().inspect(|disk| disk.remove(key));
                }
            }
            store.cache().remove::<Snapshot>(old);
        }
        bytes
    }

    /// Gives the head that it replaces, and the bytes of records that it adds.
    fn adopt(&self, head: Head) -> (Option<Head>, usize) {
        let mut state = self.state.lock();
        let unuploaded_bytes = state.unuploaded_bytes;
        let start = head.root.epoch.start.position;
        state.closed.retain(|span| span.end().position > start);
        state.large_terms.retain(|&position, _| position > start);
        if start > state.start().position {
            state.ready = None;
        }
        while let Some(record) =
            state.unuploaded.pop_front_if(|record| record.point.position <= head.reference.position)
        {
            state.unuploaded_bytes -= record.encoded.len();
            state.unuploaded_memory_bytes -= record.memory_bytes as usize;
        }
        state.unuploaded.shrink_to_fit();
        (state.head.replace(head), unuploaded_bytes - state.unuploaded_bytes)
    }

    /// Deletes the recorded head's garbage whose grace has ended, and gives how many objects that was. That of generations
    /// before `from` is left to later sweeps.
    pub async fn delete_garbage(&self, now: Timestamp, from: Generation) -> Result<usize> {
        let Some(head) = self.head() else { return Ok(0) };
        let since = self.state.lock().deleted_through;
        let ledger = head.ledger().await?;
        if head.is_stood_in_for(&ledger) {
            return Ok(0);
        }
        let mut ripe = ledger.deletable(since, now);
        ripe.retain(|id| id.generation >= from);
        self.shelf
            .store
            .background()
            .delete(ripe.iter().map(|id| id.key(self.shelf.database)).collect())
            .await?;
        self.state.lock().deleted_through = now.max(since);
        Ok(ripe.len())
    }

    /// The recorded head with its next due time, or `None` if history has expired, which takes a new head.
    pub async fn retimed(&self, retention: &Retention) -> Result<Option<Head>> {
        let Some(mut head) = self.head() else { return Ok(None) };
        let ledger = head.ledger().await?;
        let has_expired = |expiries: Option<_>| expiries.is_some_and(|(first, _)| first <= retention.now);
        let mut expiries = ledger.expiries(retention);
        if has_expired(expiries) {
            let expiring = Expiring::of(&head.shelf, &ledger, &head.root.epoch, retention).await?;
            expiries = expiring.postponed(retention).or(expiries);
        }
        head.reference.due = ledger.due(expiries, self.state.lock().deleted_through, retention);
        Ok((!has_expired(expiries)).then_some(head))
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
