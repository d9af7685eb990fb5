//! Opens a head, and finds the snapshot and the records of any position in its history.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tidewell_core::{
    DatabaseId, Format, FormatError, HeadRef, ObjectRef, PageSize, Position, Record, Timestamp, checksum,
};
use tidewell_layer_format::{
    Chunk, Epoch, Error, Extent, Ledger, LogPart, Manifest, ObjectId, Point, Records, Result, Root,
    SEAL_BYTES, Volume, in_object, word,
};

use crate::head_bytes::HeadBytes;
use crate::store::pieces::load_piece;
use crate::store::transfers::Transfer;
use crate::{
    CacheKey, Cached, Key, Reader, Snapshot, Span, Store, StoredChunk, View, WholeSnapshot, blocking,
};

/// Records up to this size are indexed without leaving the task.
const INLINE_DECODE_BYTES: u64 = 256 << 10;
const OTHER_HEAD: FormatError = FormatError::Magic("head that the catalog recorded");

impl Cached for Root {
    fn bytes(&self) -> usize {
        self.epoch.log.len() * size_of::<(Point, Extent)>()
    }
}

/// Reads one database's pieces through the cache.
#[derive(Clone)]
pub struct Shelf {
    pub store: Store,
    pub database: DatabaseId,
    pub page_size: PageSize,
}

impl Shelf {
    /// A reader whose snapshot has all its parts.
    pub async fn reader(&self, snapshot: Option<Extent>) -> Result<Reader> {
        let reader = self.lazy_reader(snapshot).await?;
        Box::pin(reader.load_parts()).await?;
        Ok(reader)
    }

    pub async fn snapshot(&self, snapshot: Option<Extent>) -> Result<WholeSnapshot> {
        Box::pin(self.lazy_reader(snapshot).await?.load_parts()).await
    }

    /// A reader of pages, which loads a large manifest's parts as it needs them.
    pub async fn lazy_reader(&self, snapshot: Option<Extent>) -> Result<Reader> {
        let Self { store, database, page_size } = self.clone();
        let Some(extent) = snapshot else {
            return Ok(Reader { store, database, snapshot: Arc::new(Manifest::empty(page_size).into()) });
        };
        let decode = move |bytes| Snapshot::stored(bytes, extent, None);
        let snapshot = load_piece(extent, &store, database, decode).await?;
        Ok(Reader { store, database, snapshot })
    }

    pub async fn chunks(&self, epoch: &Epoch) -> Result<Vec<Bytes>> {
        let chunk = |extent: Extent| async move {
            let chunk =
                load_piece(extent, &self.store, self.database, |bytes| Ok(StoredChunk(bytes))).await?;
            // A large one is read once, and its records are then held in another form.
            if chunk.0.len() as u64 > INLINE_DECODE_BYTES {
                self.store.cache().remove::<StoredChunk>(extent.cache_key(self.database));
            }
            Ok(chunk.0.clone())
        };
        let extents: Vec<_> = epoch.log.iter().map(|&(_, extent)| extent).collect();
        try_join_all(extents.into_iter().map(chunk)).await
    }

    pub async fn records(&self, epoch: &Epoch) -> Result<Records> {
        self.records_in_turn(epoch, |_| async {}).await
    }

    /// The same, after waiting for `room` for so many bytes. A few kilobytes of records can expand to many megabytes.
    /// So it may ask a second time, for more in place of the first. It holds no records while it waits.
    pub async fn records_in_turn<F: Future<Output = ()>>(
        &self,
        epoch: &Epoch,
        room: impl Fn(usize) -> F,
    ) -> Result<Records> {
        room(epoch.log_bytes() as usize).await;
        let mut chunks = self.chunks(epoch).await?;
        let is_small = epoch.log_bytes() <= INLINE_DECODE_BYTES;
        let measured = chunks.clone();
        let measure = move || {
            let records =
                measured.iter().filter_map(|chunk| Chunk::decode(chunk).ok()).flat_map(|it| it.records);
            Ok(records.map(|record| Record::expanded_bytes(&record)).sum::<usize>())
        };
        let bytes = if is_small { measure() } else { blocking(measure).await }?;
        if bytes as u64 > epoch.log_bytes() && room(bytes).now_or_never().is_none() {
            chunks.clear();
            room(bytes).await;
            chunks = self.chunks(epoch).await?;
        }
        let (database, start, log) = (self.database, epoch.start, epoch.log.clone());
        let index = move || {
            let records = Records::new(start);
            for (chunk, (end, extent)) in chunks.iter().zip(log) {
                let whole =
                    |()| (records.end() == end).then_some(()).ok_or(FormatError::Length("chunk of records"));
                records
                    .push_chunk(chunk)
                    .and_then(whole)
                    .map_err(|cause| in_object(&extent.key(database))(cause))?;
            }
            Ok(records)
        };
        if is_small && bytes as u64 <= 8 * INLINE_DECODE_BYTES { index() } else { blocking(index).await }
    }

    /// Takes a ledger's volumes back into it, but for a carried one.
    pub async fn unbind_own(&self, ledger: &mut Ledger) -> Result<()> {
        self.unbind_from(ledger, ledger.carried().iter().count()).await
    }

    async fn unbind_from(&self, ledger: &mut Ledger, from: usize) -> Result<()> {
        let loads: Vec<_> = ledger.volumes()[from..].iter().map(|&volume| self.volume(volume)).collect();
        ledger.unbind(from, &try_join_all(loads).await?);
        Ok(())
    }

    pub fn volume(&self, volume: Volume) -> BoxFuture<'_, Result<Arc<Ledger>>> {
        Box::pin(async move {
            let mut contents = self.ledger(volume.extent).await?;
            if volume.is_carried() {
                let carried = Arc::make_mut(&mut contents);
                self.unbind_from(carried, 0).await?;
                carried.renumber();
            }
            Ok(contents)
        })
    }

    async fn ledger(&self, extent: Extent) -> Result<Arc<Ledger>> {
        let decode = |bytes: Bytes| Ok(Ledger::decode_first(&bytes)?.0);
        let damage = match load_piece(extent, &self.store, self.database, decode).await {
            Err(damage @ Error::Damaged { .. }) => damage,
            outcome => return outcome,
        };
        // It may be stored twice, and each copy has a checksum of its own.
        let sealed = Box::pin(self.store.get_range(&extent.key(self.database), extent.range())).await?;
        let mut copies = sealed.chunks_exact((sealed.len().saturating_sub(SEAL_BYTES) / 2).max(1)).take(2);
        copies.find_map(|copy| Ledger::decode(copy).ok()).map(Arc::new).ok_or(damage)
    }

    /// An epoch's spans, up to its last point that passes a test which its start and all earlier points pass.
    fn spans<'a>(
        &'a self,
        epoch: &'a Epoch,
        test: impl Fn(&Point) -> bool + Send + 'a,
    ) -> BoxFuture<'a, Result<(Vec<Span>, Point)>> {
        Box::pin(async move {
            let mut spans = Vec::new();
            for part in epoch.parts() {
                spans.push(match part {
                    LogPart::Records(part) => Span::Records(self.shared_records(&part).await?),
                    LogPart::Pointer(point, pieces) if test(&point) => {
                        Box::pin(self.pointer(point, &pieces)).await?
                    }
                    LogPart::Pointer(..) => break,
                });
            }
            let point = spans.last().expect("records come first").last_point(test);
            Ok((spans, point))
        })
    }

    /// The records of an epoch that will get no more.
    async fn shared_records(&self, epoch: &Epoch) -> Result<Arc<Records>> {
        match epoch.log.last() {
            None => Ok(Arc::new(Records::new(epoch.start))),
            Some((_, last)) => {
                // Two epochs that overlap may end in the same chunk.
                let mut key = last.cache_key(self.database);
                key.object.nonce ^= epoch.start.position.0;
                self.store.cache().get_or_make(key, self.records(epoch)).await
            }
        }
    }
}

#[derive(Clone)]
pub struct Head {
    pub shelf: Shelf,
    pub root: Arc<Root>,
    pub reference: HeadRef,
    /// Its checkpoint left stacks too deep for a database at rest, or a stale hot set. Only the head's maker knows.
    pub is_rough: bool,
}

impl Head {
    pub async fn open(store: &Store, database: DatabaseId, reference: &HeadRef) -> Result<Self> {
        let key = &reference.object.key;
        let other = || in_object(key)(OTHER_HEAD);
        let id = ObjectId::parse(database, key).ok_or_else(other)?;
        let begin = |transfer| fetch(transfer, database, id, reference.object.clone());
        let root: Arc<Root> =
            store.load(Key { database, object: id, offset: 0 }, begin).await.inspect_err(|error| {
                // Of a missing one, a tier that was late or not yet open may have the last copy.
                if matches!(error, Error::Damaged { .. }) {
                    store.forget(key);
                }
            })?;
        if root.epoch.end().position != reference.position {
            return Err(other());
        }
        let shelf = Shelf { store: store.clone(), database, page_size: root.page_size };
        Ok(Self { shelf, root, reference: reference.clone(), is_rough: false })
    }

    pub fn reference(&self) -> &HeadRef {
        &self.reference
    }

    /// Brings the due time forward, before the head is recorded.
    pub fn due_by(&mut self, time: Timestamp) {
        self.reference.due = Some(self.reference.due.map_or(time, |due| due.min(time)));
    }

    pub fn page_size(&self) -> PageSize {
        self.root.page_size
    }

    /// The blocks, sheets and records of its epoch.
    pub async fn pieces(&self) -> Result<Vec<Extent>> {
        let snapshot = self.shelf.snapshot(self.root.epoch.snapshot).await?;
        let sheets = snapshot.sheet_extents().into_values();
        Ok(snapshot.blocks().chain(sheets).chain(self.root.epoch.extents()).collect())
    }

    pub fn is_settled(&self) -> bool {
        !self.is_rough
            && !self.root.epoch.has_pointers()
            && self.root.epoch.extents().all(|extent| extent.object == self.root.id)
    }

    pub fn object_bytes(&self) -> u64 {
        self.reference.object.length + u64::from(self.root.ledger_length)
    }

    fn ledger_extent(&self) -> Extent {
        let offset = self.reference.object.length as u32;
        Extent { owner: None, object: self.root.id, offset, length: self.root.ledger_length }
    }

    /// If its own is damaged, a new one that carries that.
    pub async fn ledger(&self) -> Result<Arc<Ledger>> {
        if self.root.author != self.shelf.database {
            return self.inherited_ledger().await.map(Arc::new);
        }
        match self.shelf.ledger(self.ledger_extent()).await {
            Err(Error::Damaged { .. }) => {
                let (ledger, end) = (self.inherited_ledger().await?, self.root.epoch.end());
                Ok(Arc::new(ledger.carrying(self.ledger_extent(), end, self.reference.stored_bytes)))
            }
            ledger => ledger,
        }
    }

    /// The length of an earlier head that holds a part of its epoch, if its ledger is sure of that.
    pub async fn earlier_bytes(&self, id: ObjectId) -> Result<Option<u64>> {
        let ledger = self.ledger().await?;
        let ends = self.root.epoch.extents().filter(|it| it.object == id).map(|it| it.range().end);
        let end = ends.max();
        Ok(ledger.bytes_of(id).filter(|&bytes| ledger.carried().is_none() && Some(bytes) >= end))
    }

    /// Whether a ledger that it has given isn't its own, which is damaged.
    pub fn is_stood_in_for(&self, ledger: &Ledger) -> bool {
        ledger.carried().is_some_and(|carried| carried.extent.object == self.root.id)
    }

    async fn inherited_ledger(&self) -> Result<Ledger> {
        let reader = self.shelf.lazy_reader(self.root.epoch.snapshot).await?;
        let mut ledger = Ledger::inherited(&self.root.epoch, &reader.snapshot, self.root.signposts);
        ledger.own_hot_set(self.reference.hot_set.as_deref());
        Ok(ledger)
    }

    /// Its ledger, with every volume unbound.
    pub async fn whole_ledger(&self) -> Result<Ledger> {
        let mut ledger = Ledger::clone(&*self.ledger().await?);
        self.shelf.unbind_from(&mut ledger, 0).await?;
        Ok(ledger)
    }

    /// The same, or else all that came after its own or an earlier head's damaged ledger, with that damage. It then says too little
    /// for any deletion.
    pub async fn legible_ledger(&self) -> Result<(Ledger, Option<Error>)> {
        let damage = match self.whole_ledger().await {
            Err(error) if error.is_damage() => error,
            whole => return Ok((whole?, None)),
        };
        let mut ledger = Ledger::clone(&*self.ledger().await?);
        ledger.carried().ok_or(damage.clone())?;
        ledger.unbind(0, &[Arc::default()]);
        self.shelf.unbind_own(&mut ledger).await?;
        Ok((ledger, Some(damage)))
    }

    /// The latest epoch whose start passes a test which earlier starts all pass.
    async fn last_epoch(&self, test: impl Fn(&Point) -> bool) -> Result<Option<Epoch>> {
        if test(&self.root.epoch.start) {
            return Ok(Some(self.root.epoch.clone()));
        }
        let ledger = self.ledger().await?;
        let latest = |ledger: &Ledger| ledger.latest(&test).map(|(number, epoch)| (number, epoch.clone()));
        let unbound = latest(&ledger);
        let volume = ledger.volumes().iter().rfind(|volume| test(&volume.start));
        let bound = match volume.filter(|it| unbound.as_ref().is_none_or(|found| !it.precedes(found.0))) {
            Some(&volume) => latest(&*self.shelf.volume(volume).await?),
            None => None,
        };
        Ok(bound.into_iter().chain(unbound).max_by_key(|found| found.0).map(|found| found.1))
    }

    /// A position below the floor is still there if it was pinned when the floor passed it.
    pub async fn epoch_at(&self, position: Position) -> Result<Epoch> {
        let HeadRef { floor, position: newest, .. } = self.reference;
        let epoch = self.last_epoch(|start| start.position <= position).await?;
        epoch.filter(|epoch| position <= epoch.end().position).ok_or(Error::OutsideHistory {
            position,
            floor,
            newest,
        })
    }

    /// The database at a position, which must be pinned or held for as long as the view is in use.
    pub async fn view(&self, position: Position) -> Result<View> {
        let epoch = self.epoch_at(position).await?;
        let is_reached = |point: &Point| point.position <= position;
        let spans = async {
            match self.shelf.spans(&epoch, is_reached).await {
                // Views share an epoch's records, but the damage may lie in later ones.
                Err(error) if error.is_damage() && position < epoch.end().position => {
                    self.shelf.spans(&epoch.through(position), is_reached).await
                }
                spans => spans,
            }
        };
        let (reader, (mut spans, point)) = tokio::try_join!(self.shelf.lazy_reader(epoch.snapshot), spans)?;
        if let Some(load) = self.load_target(&mut spans) {
            load.await?;
        }
        Ok(View { reader, spans, point })
    }

    /// The position to start from for a time, if the history reaches back that far.
    pub async fn find_time(&self, time: Timestamp) -> Result<Option<Position>> {
        match self.position_at(time).await {
            Err(Error::BeforeHistory { .. }) => Ok(None),
            position => position.map(Some),
        }
    }

    /// How many page images its snapshots have taken in, which dates a survey.
    pub fn images_written(&self) -> u64 {
        self.root.images
    }

    /// The last position committed at or before a time.
    pub async fn position_at(&self, time: Timestamp) -> Result<Position> {
        let floor = self.reference.floor;
        let by_then = |point: &Point| point.timestamp <= time;
        if by_then(&self.root.epoch.end()) {
            return Ok(self.reference.position);
        }
        if let Some(epoch) = self.last_epoch(by_then).await? {
            let position = self.shelf.spans(&epoch, by_then).await?.1.position;
            if position >= floor {
                return Ok(position);
            }
        }
        Err(Error::BeforeHistory { floor, since: self.view(floor).await?.point.timestamp })
    }
}

/// Gives a head's root, and caches the pieces that came with it.
async fn fetch(transfer: Transfer, database: DatabaseId, id: ObjectId, head: ObjectRef) -> Result<Root> {
    const SHORT: FormatError = FormatError::Length(Root::NAME);
    let (bytes, damage) = (Arc::new(HeadBytes::fetch(&transfer, &head).await?), in_object(&head.key));
    // Of a large head, the root's own checksum and each piece's seal do as well.
    if bytes.cut == 0 && checksum(&bytes.end) != head.checksum {
        return Err(damage(OTHER_HEAD));
    }
    let length = bytes.end.len().checked_sub(4).map(|at| u64::from(word(&bytes.end, at)));
    let start = length.and_then(|length| head.length.checked_sub(length + 4)).ok_or_else(|| damage(SHORT))?;
    let root = match bytes.get(start..head.length - 4).await {
        Some(root) => root,
        None => transfer.get_range(&head.key, start..head.length - 4).await?,
    };
    let root = Root::decode(&root).map_err(&damage)?;
    if root.id != id {
        return Err(damage(FormatError::Magic("head of this name")));
    }
    let (cache, own) = (transfer.store.cache(), root.epoch.extents().filter(|extent| extent.object == id));
    for extent in own.collect::<Vec<_>>() {
        let Some(sealed) = bytes.get(extent.range()).await else { continue };
        let (key, piece) = (extent.cache_key(database), extent.unseal(sealed).map_err(&damage)?);
        if root.epoch.snapshot == Some(extent) {
            cache.insert(key, Arc::new(Snapshot::stored(piece, extent, Some(&bytes)).map_err(&damage)?));
        } else {
            // Copied, so that a small chunk doesn't keep the snapshot's bytes alive.
            cache.insert(key, Arc::new(StoredChunk(Bytes::copy_from_slice(&piece))));
        }
    }
    Ok(root)
}
