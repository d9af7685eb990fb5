//! An attached database on a page server: its recorded head, and the commits since, in memory.
//!
//! One task applies records, any number read, and one at a time uploads. An upload changes nothing that readers
//! see until the catalog has recorded its head.
//!
//! The commits after the snapshot are a list of spans. The last is always of records, and takes new ones. Any other
//! is closed, and the next checkpoint is of the first. So a restore or a large transaction starts an epoch, and is read
//! from a stored log only after damage.
//!
//! A checkpoint may be made beside uploads of records, which then run past it. It waits until an upload takes it in.

mod checkpoints;
mod fresh_starts;
mod garbage;
mod pointers;
mod restores;
mod strays;
mod unread;
mod uploads;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{
    Body, DatabaseId, HeadRef, PageSize, PinId, Position, ReadClass, Record, Term, Timestamp,
};
use tidewell_layer_format::{Block, Error, Extent, LogPart, Point, Records, Result, Whole};
use tidewell_layer_reader::{
    CacheKey, Head, Shelf, Snapshot, Span, Store, StoredCommits, Target, View, WholeSnapshot,
};

use self::strays::Strays;
pub use self::uploads::{CHUNKS_MAX, Depth, Upload};
use crate::checkpoint::Images;

/// A span of records is closed at this size before it is packed, which bounds a checkpoint and a read of history.
const SPAN_BYTES_MAX: usize = 128 << 20;
const RECORD_OVERHEAD_BYTES: usize = 64;
/// A database that has lost a quarter of its pages gets a checkpoint for that alone, if they come to this much.
const SHRUNK_BYTES_MIN: usize = 1 << 20;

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
    /// How much more the newest span would take on a server that had to load it.
    pub packed_away_bytes: usize,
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
}

pub struct Timeline {
    shelf: Shelf,
    state: Mutex<State>,
    /// Held while unread commits are tried again.
    mending: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    head: Option<Head>,
    closed: VecDeque<Span>,
    open: Arc<Records>,
    /// The checkpoint of the first closed span.
    ready: Option<WholeSnapshot>,
    /// What the last checkpoint left for the next, as of this position, and the memory reserved for it.
    interiors: Option<(Position, Images, Box<dyn Send>)>,
    unuploaded: VecDeque<Unuploaded>,
    unuploaded_bytes: usize,
    unuploaded_memory_bytes: usize,
    deleted_through: Timestamp,
    /// Each restore that was applied here, until its pin is asked for.
    restores: Vec<(Position, PinId)>,
    strays: Vec<Strays>,
    /// The first position that was applied here in each term.
    terms: BTreeMap<Position, Term>,
    /// Large transactions and restores up to here are in the head's log, or go up with the records.
    logged_pointer: Position,
    /// The last large transaction whose copy into the log has met damage.
    uncopied: Position,
    /// The last checkpoint has met damage.
    is_thwarted: bool,
    /// Damage has been found in one of its snapshots or spans.
    is_distrusted: bool,
}

struct Unuploaded {
    point: Point,
    encoded: Bytes,
    /// Little, if its pages are slices of it.
    memory_bytes: u32,
    /// Only a pointer has any. They are in the store already.
    pieces: Box<[Extent]>,
}

impl State {
    fn close_records(&mut self) {
        let end = self.open.end();
        if end != self.open.after {
            self.closed
                .push_back(Span::Records(std::mem::replace(&mut self.open, Arc::new(Records::new(end)))));
        }
    }

    /// Adds a span that is closed from the start.
    fn push(&mut self, span: Span) {
        self.close_records();
        self.is_distrusted |= matches!(span, Span::Unread(..));
        self.open = Arc::new(Records::new(span.end()));
        self.closed.push_back(span);
    }

    /// `is_shared` says that the record's pages in memory are slices of it.
    fn await_upload(&mut self, point: Point, encoded: Bytes, is_shared: bool, pieces: Box<[Extent]>) {
        let memory_bytes = RECORD_OVERHEAD_BYTES + if is_shared { 0 } else { encoded.len() };
        self.unuploaded_bytes += encoded.len();
        self.unuploaded_memory_bytes += memory_bytes;
        let at = self.unuploaded.partition_point(|it| it.point.position < point.position);
        self.unuploaded.insert(at, Unuploaded { point, encoded, memory_bytes: memory_bytes as u32, pieces });
    }

    /// The term of a commit that was applied here.
    fn term_at(&self, position: Position) -> Option<Term> {
        self.terms.range(..=position).next_back().map(|(_, term)| *term)
    }

    fn note_term(&mut self, position: Position, term: Term) {
        if self.term_at(position) != Some(term) {
            self.terms.insert(position, term);
        }
    }

    /// The large transaction or the restore at which uploads of records stop.
    fn barrier(&self) -> Option<&Span> {
        self.closed
            .iter()
            .find(|span| !matches!(span, Span::Records(_)) && span.first() > self.logged_pointer)
    }

    fn uploadable(&self) -> Position {
        self.barrier().map_or(self.open.end().position, |span| span.first().previous())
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

impl Timeline {
    /// The store's class is only that of the reads which open it.
    pub async fn open(
        store: &Store,
        database: DatabaseId,
        size: PageSize,
        head: Option<&HeadRef>,
    ) -> Result<Self> {
        Self::open_in_turn(store, database, size, head, |_| async {}).await
    }

    /// The same, after waiting for `room` for the memory that its records will take.
    pub async fn open_in_turn<F: Future<Output = ()>>(
        store: &Store,
        database: DatabaseId,
        size: PageSize,
        head: Option<&HeadRef>,
        room: impl Fn(usize) -> F,
    ) -> Result<Self> {
        let shelf = Shelf { store: store.clone(), database, page_size: size };
        let usual = Shelf { store: store.in_class(ReadClass::Demand), ..shelf };
        let mut state = State::default();
        if let Some(reference) = head {
            let head = Head::open(store, database, reference).await?;
            let load_log = async {
                for part in head.root.epoch.parts() {
                    match part {
                        LogPart::Records(part) => match shelf.records_in_turn(&part, &room).await {
                            Ok(records) => state.open = records.into(),
                            Err(error) => {
                                state.push(Span::unread(part.end(), StoredCommits::Records(part), error)?);
                            }
                        },
                        LogPart::Pointer(point, pieces) => {
                            state.push(Box::pin(shelf.pointer(point, &pieces)).await?);
                        }
                    }
                }
                Ok(())
            };
            tokio::try_join!(shelf.lazy_reader(head.root.epoch.snapshot), load_log)?;
            state.logged_pointer = reference.position;
            state.head = Some(Head { shelf: usual.clone(), ..head });
        }
        Ok(Self { shelf: usual, state: Mutex::new(state), mending: Default::default() })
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
            packed_away_bytes: state.open.saved_bytes(),
            amended_bytes: state.open.amended_pages() * self.shelf.page_size.bytes(),
            uploadable: state.uploadable(),
            checkpointed: state.start().position,
            chunks: root.map_or(0, |root| root.epoch.log.len()),
            ledger_bytes: root.map_or(0, |root| root.ledger_length as usize),
            checkpoint_waiting: state.closed.front().map(|span| span.end().position),
            checkpoint_ready: state.ready.is_some(),
            settled: state.head.as_ref().is_none_or(Head::is_settled),
            has_shrunk: state.has_shrunk(self.shelf.page_size),
        }
    }

    /// Applies the next committed record. On an error nothing has changed. It keeps `encoded`, which should be no slice of a
    /// larger buffer.
    pub async fn apply(&self, encoded: &Bytes) -> Result<()> {
        let applied = self.applied();
        let (position, encoded) = (applied.position.next(), encoded.clone());
        let (record, shared) = Record::decode_in_place(&encoded, self.shelf.database, position)
            .map_err(|cause| Error::damaged(format_args!("the record at position {position}"), cause))?;
        let point = applied.then(&record);
        let span = match record.body {
            Body::Pages(changes) => {
                let mut state = self.state.lock();
                state.note_term(position, record.term);
                state.open.push(point, (record.origin, record.touched), changes, !shared);
                state.await_upload(point, encoded, shared, Box::default());
                if state.open.memory_bytes() + state.open.saved_bytes() >= SPAN_BYTES_MAX {
                    state.close_records();
                }
                return Ok(());
            }
            Body::Stored { manifest, .. } => {
                Box::pin(self.load(point, StoredCommits::Large(manifest))).await?
            }
            Body::Restore { target, pin } => {
                let view = Box::pin(self.view(target..=target)).await;
                let target = Box::pin(Target::new(target, view)).await?;
                self.state.lock().restores.push((position, pin));
                Span::Restore(point, target)
            }
        };
        let mut state = self.state.lock();
        state.note_term(position, record.term);
        state.push(span);
        Ok(())
    }

    /// The database at the newest of these positions that has been applied. The first must have been.
    pub async fn view(&self, positions: RangeInclusive<Position>) -> Result<View> {
        let (head, start, mut spans, at) = {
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
        if spans.iter().any(|span| matches!(span, Span::Unread(..))) {
            // The damage may lie in records after this position.
            if let Some(head) = head
                .as_ref()
                .filter(|_| matches!(spans.last(), Some(Span::Unread(end, _)) if at < end.position))
            {
                return Box::pin(head.view(at)).await;
            }
            match Box::pin(self.mend_spans(&mut spans)).await {
                Err(error) if error.is_damage() => {}
                mended => mended?,
            }
        }
        if let Some(load) = head.as_ref().and_then(|head| head.load_target(&mut spans)) {
            let (loaded, closed) = (load.await?, &mut self.state.lock().closed);
            if let Some(span) = closed.iter_mut().find(|span| span.first() == loaded.first()) {
                *span = loaded;
            }
        }
        let point = spans.last().map_or(start, |span| span.last_point(|point| point.position <= at));
        Ok(View {
            reader: self.shelf.lazy_reader(head.and_then(|head| head.root.epoch.snapshot)).await?,
            spans,
            point,
        })
    }

    /// The pins of the restores that the recorded head now holds. Each is given once.
    pub fn spent_pins(&self) -> Vec<PinId> {
        let mut state = self.state.lock();
        let uploaded = state.head.as_ref().map(|head| head.reference.position);
        state
            .restores
            .extract_if(.., |(position, _)| Some(*position) <= uploaded)
            .map(|(_, pin)| pin)
            .collect()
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
            let cached = |key| store.cache().get::<Snapshot>(key).and_then(Whole::new);
            if let Some((old, new)) = cached(old).zip(cached(new)) {
                for key in old.superseded_by(&new).map(|extent| extent.cache_key(*database)) {
                    store.cache().remove::<Block>(key);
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
        if start > state.start().position {
            (state.ready, state.is_thwarted) = (None, false);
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
}
