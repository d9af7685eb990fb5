//! Assembles a new head and uploads it. It counts for nothing until the catalog has recorded it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{
    Format, Generation, HeadRef, HotSet, ObjectRef, Position, Signposts, Term, Timestamp, checksum,
};
use tidewell_layer_format::{
    Epoch, Extent, Ledger, Manifest, ObjectId, Point, Pointer, Result, Retention, Root,
};
use tidewell_layer_reader::{
    CacheKey, Head, Key, Reader, Shelf, Snapshot, Store, StoredChunk, WholeSnapshot,
};

use crate::expiry::Expiring;
use crate::lesson::{Lesson, relearn};
use crate::merge::BLOCKS_AT_REST;

/// The most log that a settled head carries, since every wake has to index it.
pub(crate) const INLINE_LOG_BYTES: u64 = 128 << 10;
const PUTS_IN_FLIGHT: usize = 16;

/// Whether a chunk has an object to itself. One in a head comes after the manifest, or is small.
pub(crate) fn is_whole_object(chunk: Extent) -> bool {
    chunk.offset == 0 && u64::from(chunk.length) > 2 * INLINE_LOG_BYTES
}

pub(crate) struct Draft {
    shelf: Shelf,
    id: ObjectId,
    body: Vec<u8>,
    epoch: Epoch,
    snapshot: WholeSnapshot,
    ledger: Ledger,
    floor: Position,
    closed_an_epoch: bool,
    signposts: Option<Signposts>,
    images_surveyed: u64,
    pub hot_set: Option<HotSet>,
    pub term: Option<Term>,
    /// Whether every reader knows a ledger that is stored twice.
    pub may_repeat_ledger: bool,
    /// Volumes and a hot set, each an object of its own, not yet uploaded.
    apart: Vec<(ObjectId, Bytes)>,
    /// The same for chunks too large for the head. They pass the tier by, since this server has their records in memory.
    large_chunks: Vec<(ObjectId, Bytes)>,
    inline_chunks: Vec<(Extent, Bytes)>,
}

/// What a head that is on its way will hold. Its packs are in the store.
pub struct Forecast {
    pub snapshot: WholeSnapshot,
    /// The positions of the snapshot, and of the last record.
    pub start: Position,
    pub end: Position,
}

impl Draft {
    /// A database's first head. History starts at `floor`.
    pub fn first(shelf: Shelf, generation: Generation, start: Point, floor: Position) -> Self {
        Self {
            id: ObjectId::new(generation),
            body: Vec::new(),
            epoch: Epoch { start, ..Epoch::default() },
            snapshot: Snapshot::made(Manifest::empty(shelf.page_size)),
            ledger: Ledger::default(),
            floor,
            closed_an_epoch: false,
            signposts: None,
            images_surveyed: 0,
            hot_set: None,
            term: Some(Term(0)),
            may_repeat_ledger: false,
            apart: Vec::new(),
            large_chunks: Vec::new(),
            inline_chunks: Vec::new(),
            shelf,
        }
    }

    /// The successor of a recorded head, whose garbage has been deleted up to `deleted_through`.
    pub async fn after(head: &Head, generation: Generation, deleted_through: Timestamp) -> Result<Self> {
        let epoch = head.root.epoch.clone();
        let (ledger, snapshot) = tokio::try_join!(head.ledger(), head.shelf.snapshot(epoch.snapshot))?;
        let mut ledger = Ledger::clone(&ledger);
        ledger.forget_deleted(deleted_through);
        ledger.own(head.root.id, head.object_bytes());
        let blank = Self::first(head.shelf.clone(), generation, epoch.start, head.reference.floor);
        let Root { signposts, images_surveyed, .. } = *head.root;
        let hot_set = head.reference.hot_set.as_deref().cloned();
        let term = head.root.term_of(head.shelf.database);
        Ok(Self { epoch, snapshot, ledger, signposts, images_surveyed, hot_set, term, ..blank })
    }

    pub fn start(&self) -> Position {
        self.epoch.start.position
    }

    pub fn end(&self) -> Position {
        self.epoch.end().position
    }

    pub fn key(&self) -> String {
        self.id.key(self.shelf.database)
    }

    /// Replaces the signposts with those of a survey that was made at this count of images.
    pub fn signpost(&mut self, signposts: Option<Signposts>, images_surveyed: u64) {
        (self.signposts, self.images_surveyed) = (signposts, images_surveyed);
    }

    /// Brings the hot set up to date with the snapshot, and with what a wake has taught.
    pub async fn learn(&mut self, lesson: Option<Arc<Lesson>>) -> Result<()> {
        let Shelf { store, database, .. } = &self.shelf;
        let reader =
            Reader { store: store.background(), database: *database, snapshot: Arc::clone(&self.snapshot) };
        let made_for = (self.epoch.start.position, self.id.generation);
        let (hot_set, object) = Box::pin(relearn(&reader, made_for, self.hot_set.as_ref(), lesson)).await?;
        self.hot_set = hot_set;
        self.apart.extend(object);
        Ok(())
    }

    fn inline(&mut self, piece: &[u8]) -> Extent {
        let (extent, sealed) = Extent::seal(piece.to_vec(), self.id, self.body.len() as u32);
        self.body.extend_from_slice(&sealed);
        self.ledger.own(self.id, 0);
        extent
    }

    /// Stores the epoch's snapshot in this head: the same pages at the same position, perhaps with another wake set.
    pub fn restate(&mut self, snapshot: WholeSnapshot) {
        snapshot.own_packs().for_each(|pack| self.ledger.own(pack.id, pack.length));
        self.epoch.snapshot = snapshot.pieces().fold(None, |_, piece| Some(self.inline(piece)));
        self.snapshot = snapshot;
    }

    /// Moves the epoch's records into this head.
    pub async fn gather_log(&mut self) -> Result<()> {
        let chunks = self.shelf.chunks(&self.epoch).await?;
        for ((end, _), chunk) in std::mem::take(&mut self.epoch.log).into_iter().zip(chunks) {
            self.push_inline(end, chunk);
        }
        Ok(())
    }

    pub fn push_inline(&mut self, end: Point, chunk: Bytes) {
        let extent = self.inline(&chunk);
        self.inline_chunks.push((extent, chunk));
        self.epoch.log.push((end, extent));
    }

    pub fn push_chunk(&mut self, end: Point, chunk: Vec<u8>) {
        if chunk.len() as u64 <= INLINE_LOG_BYTES {
            return self.push_inline(end, chunk.into());
        }
        let (extent, sealed) = Extent::seal(chunk, ObjectId::new(self.id.generation), 0);
        self.large_chunks.push((extent.object, sealed));
        self.push_stored(end, extent);
    }

    /// Adds a chunk that is an object of its own.
    pub fn push_stored(&mut self, end: Point, extent: Extent) {
        self.ledger.own(extent.object, extent.length.into());
        self.epoch.log.push((end, extent));
    }

    /// Makes the epoch history, and starts the next at a checkpoint.
    ///
    /// Chunks that ran past the checkpoint belong to both. A branch made there from an earlier head uses the old
    /// snapshot, so its pin must hold the old epoch too.
    pub fn begin_epoch(&mut self, start: Point, snapshot: WholeSnapshot) {
        let log: Vec<_> =
            self.epoch.log.iter().filter(|(end, _)| end.position > start.position).copied().collect();
        let until = log.last().map_or(start, |&(end, _)| end);
        let stored =
            self.epoch.snapshot.filter(|at| at.object == self.id && Arc::ptr_eq(&snapshot, &self.snapshot));
        let closed = std::mem::replace(&mut self.epoch, Epoch { start, snapshot: stored, log });
        self.ledger.close(closed, self.snapshot.own_packs().map(|pack| pack.id), until);
        self.closed_an_epoch = true;
        self.inline_chunks.clear();
        if stored.is_none() {
            self.restate(snapshot);
        }
    }

    /// Ends the epoch's log with a restore's pointer, unless damage has put that there already.
    pub fn note_restore(&mut self, point: Point, target: Position) {
        if self.end() < point.position {
            self.push_inline(point, Bytes::new());
            self.push_inline(point, Pointer::Restore(target).encode().into());
        }
    }

    /// A restore uses old packs again, and the ledger must have each one's whole story in one place.
    pub async fn unbind_all(&mut self) -> Result<()> {
        self.shelf.unbind_own(&mut self.ledger).await?;
        self.ledger.rebind();
        Ok(())
    }

    /// Gives nothing for a head that will need another to settle it.
    pub fn forecast(&self) -> Option<Forecast> {
        let is_settled = self.epoch.extents().all(|extent| extent.object == self.id)
            && !self.snapshot.table.deeper_than(BLOCKS_AT_REST);
        is_settled.then(|| Forecast { snapshot: self.snapshot.clone(), start: self.start(), end: self.end() })
    }

    /// Uploads the large chunks so far. [`Self::finish`] does that too; this lets it overlap other work.
    pub async fn upload_chunks(&mut self) -> Result<()> {
        let (store, database) = (self.shelf.store.background(), self.shelf.database);
        let chunks = self.large_chunks.drain(..).map(|object| (store.past_tier(), object));
        let objects =
            Vec::from_iter(chunks.chain(self.apart.drain(..).map(|object| (store.clone(), object))));
        let put = |(store, (id, bytes)): (Store, (ObjectId, Bytes))| async move {
            store.put(&id.key(database), bytes).await
        };
        stream::iter(objects).map(put).buffer_unordered(PUTS_IN_FLIGHT).try_collect().await
    }

    pub async fn finish(mut self, retention: &Retention) -> Result<Head> {
        let Shelf { store, database, page_size } = self.shelf.clone();
        let expiring = Expiring::of(&self.shelf, &self.ledger, &self.epoch, retention).await?;
        let postponed = expiring.postponed(retention);
        let may_expire = match expiring {
            Expiring::Nothing => true,
            Expiring::Unbound(ledger) => {
                self.ledger = ledger;
                true
            }
            Expiring::Delayed | Expiring::Pinned => false,
        };
        let floor = match may_expire {
            true => self.ledger.expire(&self.epoch, self.floor, self.closed_an_epoch, retention),
            false => self.floor,
        };
        let packs =
            self.snapshot.own_packs().map(|pack| pack.id).chain(self.ledger.own_signposts(self.signposts));
        let packs = packs.chain(self.ledger.own_hot_set(self.hot_set.as_ref()));
        let used: BTreeSet<_> =
            packs.chain(self.epoch.extents().map(|piece| piece.object)).chain([self.id]).collect();
        self.ledger.discard_unused(&used, Timestamp(retention.now.0 + retention.grace_ms));
        let (id, entries_min) = (ObjectId::new(self.id.generation), store.volume_entries());
        self.apart
            .extend(self.ledger.bind(id, entries_min, &used, floor, retention).map(|volume| (id, volume)));

        // Nothing else leads to the rows that a restore has left behind.
        let is_repeated = self.may_repeat_ledger && self.ledger.epochs().any(Epoch::has_pointers);
        let ledger = self.ledger.encode().repeat(if is_repeated { 2 } else { 1 });
        let ledger_length = Extent::sealed_length(&ledger);
        let root = Arc::new(Root {
            author: database,
            id: self.id,
            page_size,
            epoch: self.epoch.clone(),
            ledger_length,
            signposts: self.signposts,
            images: self.snapshot.outline.images,
            images_surveyed: self.images_surveyed,
            term: self.term,
        });
        let (mut body, encoded) = (std::mem::take(&mut self.body), root.encode());
        body.extend_from_slice(&encoded);
        body.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
        let (ledger_extent, ledger) = Extent::seal(ledger, self.id, body.len() as u32);
        let object =
            ObjectRef { key: self.id.key(database), length: body.len() as u64, checksum: checksum(&body) };
        let uploader = store.background();
        tokio::try_join!(self.upload_chunks(), uploader.put_pieces(&object.key, vec![body.into(), ledger]))?;

        let Point { position, page_count, .. } = self.epoch.end();
        let stored_bytes = self.ledger.needed_bytes() + object.length + u64::from(ledger_length);
        let due = self.ledger.due(postponed.or(self.ledger.expiries(retention)), Timestamp(0), retention);
        let is_stale = self.hot_set.as_ref().is_some_and(|it| it.position != self.epoch.start.position);
        let (signposts, hot_set) = (self.signposts, self.hot_set.map(Box::new));
        let reference =
            HeadRef { object, position, floor, page_count, stored_bytes, due, signposts, hot_set };
        let is_rough = self.closed_an_epoch && (is_stale || self.snapshot.table.deeper_than(BLOCKS_AT_REST));
        let mut head = Head { shelf: self.shelf, root: root.clone(), reference, is_rough };
        if !head.is_settled() {
            head.reference.due = Some(HeadRef::DUE_AT_ONCE);
        }

        let cache = store.cache();
        cache.insert(Key { database, object: self.id, offset: 0 }, root);
        cache.insert(ledger_extent.cache_key(database), Arc::new(self.ledger));
        self.epoch
            .snapshot
            .inspect(|extent| cache.insert(extent.cache_key(database), self.snapshot.into_inner()));
        for (extent, chunk) in self.inline_chunks {
            cache.insert(extent.cache_key(database), Arc::new(StoredChunk(chunk)));
        }
        Ok(head)
    }
}
