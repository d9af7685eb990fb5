//! Finds heads in the store with no catalog row to name them, for rebuilding a lost catalog.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewell_core::{
    DatabaseId, Format, FormatError, Generation, HeadRef, Lent, ObjectRef, Position, Record, Signposts, Term,
    checksum,
};
use tidewell_layer_format::{
    Chunk, Epoch, Error, Extent, Ledger, Manifest, ObjectId, ObjectName, Point, Result, Root, in_object,
    prefix, signposts, word,
};
use tidewell_layer_reader::{Head, Store};

const OBJECTS_IN_FLIGHT: usize = 8;
/// Bytes may be damaged on their way, so only this many bad copies show that the object is.
const READS_OF_DAMAGE: usize = 3;
/// More than any object's last piece has, so that a damaged offset can't have a whole pack read.
const LAST_PIECE_BYTES_MAX: u64 = 256 << 20;

fn is_listed(name: &ObjectName, keys: &[String]) -> bool {
    keys.iter().any(|key| ObjectName::of(key) == *name)
}

/// A head that can be read at its own position, and so holds only committed records.
pub struct Candidate {
    pub head: Head,
    /// Its history is all in the store too.
    pub is_intact: bool,
    /// It is the recorded head, or was made from that.
    pub descends: bool,
    /// Sorts lower the more old history it keeps.
    pub expired: Vec<u64>,
    ledger: Ledger,
    /// The damage that hides its older history.
    hidden_by: Option<Error>,
}

/// What a database's objects hold.
#[derive(Default)]
pub struct Found {
    pub heads: Vec<Candidate>,
    /// The objects that are or may be heads, and can't be read, or whose older history can't.
    pub damage: Vec<(ObjectId, Error)>,
    /// The highest position that any head has, whole or not.
    pub furthest: Position,
}

async fn reread<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    for _ in 1..READS_OF_DAMAGE {
        match read().await {
            Err(Error::Damaged { .. }) => {}
            outcome => return outcome,
        }
    }
    read().await
}

impl Candidate {
    /// The recorded head, if it is still there, and every head of generation `from` or later that may have followed it.
    /// Nothing counts as absent unless a listing lacks it.
    pub async fn find(
        store: &Store,
        database: DatabaseId,
        recorded: Option<&HeadRef>,
        from: Generation,
    ) -> Result<Found> {
        let keys = store.list(&prefix(database)).await?;
        let objects: BTreeSet<_> = keys.iter().filter_map(|key| ObjectId::parse(database, key)).collect();
        let recorded_id = recorded.and_then(|head| ObjectId::parse(database, &head.object.key));
        let examine = async |reference: &HeadRef| {
            let head = Head::open(store, database, reference).await?;
            let (_, (ledger, hidden_by)) =
                tokio::try_join!(head.view(reference.position), head.legible_ledger())?;
            let hot_pages = reference.hot_pages().map(ObjectId::from);
            let is_intact =
                ledger.needed().all(|object| objects.contains(&object) || Some(object) == hot_pages);
            let descends = recorded_id.is_some_and(|id| id == head.root.id || ledger.knows(id));
            Ok(Self { is_intact, descends, expired: ledger.expired(), head, ledger, hidden_by })
        };
        let note = |found: &mut Found, id: ObjectId, outcome: Result<Option<Self>>| {
            match outcome {
                Err(Error::Missing(name)) if !is_listed(&name, &keys) => {}
                Err(error @ Error::Damaged { .. }) => found.damage.push((id, error)),
                outcome => found.heads.extend(outcome?),
            }
            Result::<()>::Ok(())
        };
        let mut found = Found::default();
        if let Some((reference, id)) = recorded.zip(recorded_id) {
            note(&mut found, id, reread(|| examine(reference)).await.map(Some))?;
        }
        let (floor, uploaded) = recorded.map(|head| (head.floor, head.position)).unwrap_or_default();
        let is_later = |id: &ObjectId| {
            id.generation >= from
                && Some(*id) != recorded_id
                && found.heads.iter().all(|known| !known.ledger.knows(*id))
        };
        let look = async |id: ObjectId| {
            let key = id.key(database);
            match reread(|| discover(store, database, &key, floor)).await {
                Ok(Some(reference)) if reference.position >= uploaded => {
                    (id, reference.position, reread(|| examine(&reference)).await.map(Some))
                }
                other => (id, Position(0), other.map(|_| None)),
            }
        };
        let later: Vec<_> = objects.iter().copied().filter(is_later).map(look).collect();
        let later: Vec<_> = stream::iter(later).buffered(OBJECTS_IN_FLIGHT).collect().await;
        for (id, position, outcome) in later {
            found.furthest = found.furthest.max(position);
            note(&mut found, id, outcome)?;
        }
        let hidden = found.heads.iter().filter_map(|it| Some((it.head.root.id, it.hidden_by.clone()?)));
        found.damage.extend(hidden);
        Ok(found)
    }

    /// The generation of this database that wrote it. A copy's first head bears its source's, which says nothing here.
    pub fn generation(&self) -> Generation {
        let Root { author, id, .. } = &*self.head.root;
        if *author == self.head.shelf.database { id.generation } else { Generation(0) }
    }

    /// Whether the database can be read from it as it was at that position.
    pub async fn has_history_at(&self, position: Position) -> Result<bool> {
        match self.head.view(position).await {
            Ok(_) => Ok(true),
            Err(Error::OutsideHistory { .. }) => Ok(false),
            Err(error) => self.unless_lost(Err::<(), _>(error)).map(|_| false),
        }
    }

    /// Gives `None` in place of an error that no retry mends.
    fn unless_lost<T>(&self, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(Error::Damaged { .. }) => Ok(None),
            Err(Error::Missing(_)) if !self.is_intact => Ok(None),
            read => read.map(Some),
        }
    }

    pub fn end(&self) -> Point {
        self.head.root.epoch.end()
    }

    /// Whether it is that head, or was made from it.
    pub fn follows(&self, other: &Self) -> bool {
        self.head.root.id == other.head.root.id || self.ledger.knows(other.head.root.id)
    }

    /// A position whose snapshot has all these packs, so that a pin there keeps them.
    pub async fn position_using(&self, packs: &Packs) -> Result<Option<Position>> {
        let Some(epoch) = self.ledger.first_using(&packs.0, &self.head.root.epoch) else { return Ok(None) };
        let reader = self.unless_lost(self.head.shelf.lazy_reader(epoch.snapshot).await)?;
        let used = reader.iter().flat_map(|reader| reader.snapshot.own_packs()).map(|pack| pack.id).collect();
        Ok(packs.0.is_subset(&used).then_some(epoch.start.position))
    }

    fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.ledger.epochs().chain([&self.head.root.epoch])
    }

    /// The term of its last record, which is 0 if the database has committed none. A head that doesn't store the term
    /// shows it only while it has that record.
    pub async fn last_term(&self) -> Result<Option<Term>> {
        let (shelf, position) = (&self.head.shelf, self.end().position);
        if let Some(term) = self.head.root.term_of(shelf.database) {
            return Ok(Some(term));
        }
        if position == Position(0) {
            return Ok(Some(Term(0)));
        }
        let mut chunks = self.epochs().filter_map(|epoch| epoch.log.last());
        let Some(&last) = chunks.find(|(end, _)| end.position == position).filter(|_| self.is_intact) else {
            return Ok(None);
        };
        let chunks = self.unless_lost(shelf.chunks(&Epoch { log: vec![last], ..Epoch::default() }).await)?;
        let Some(Ok(Chunk { author, records, .. })) = chunks.map(|chunks| Chunk::decode(&chunks[0])) else {
            return Ok(None);
        };
        let record = records.last().and_then(|record| Record::decode(record, author, position).ok());
        Ok(record.map(|record| if author == shelf.database { record.term } else { Term(0) }))
    }

    /// The packs of its ancestors that it uses, if it is a branch. A snapshot that can't be read uses none.
    pub async fn borrowed(&self) -> Result<BTreeMap<DatabaseId, Packs>> {
        let mut borrowed = BTreeMap::new();
        for extent in self.epochs().map(|epoch| epoch.snapshot).collect::<Vec<_>>() {
            let reader = self.unless_lost(self.head.shelf.reader(extent).await)?;
            reader.inspect(|reader| add_borrowed(&mut borrowed, &reader.snapshot));
        }
        Ok(borrowed)
    }
}

/// The same for the present snapshot of a head that is no candidate, if that can be read. It may well be served, or be
/// mended.
pub async fn borrowed_by(
    store: &Store,
    database: DatabaseId,
    head: &HeadRef,
) -> Result<Option<BTreeMap<DatabaseId, Packs>>> {
    let read = || async {
        let head = Head::open(store, database, head).await?;
        head.shelf.lazy_reader(head.root.epoch.snapshot).await
    };
    let mut borrowed = BTreeMap::new();
    match reread(read).await {
        Err(error) if error.is_damage() => return Ok(None),
        reader => add_borrowed(&mut borrowed, &reader?.snapshot),
    }
    Ok(Some(borrowed))
}

fn add_borrowed(borrowed: &mut BTreeMap<DatabaseId, Packs>, snapshot: &Manifest) {
    for pack in &snapshot.outline.packs {
        if let Some(owner) = pack.owner {
            borrowed.entry(owner).or_default().0.insert(pack.id);
        }
    }
}

/// Some of one database's packs.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Packs(BTreeSet<ObjectId>);

impl Packs {
    /// A loan lists the branch's signposts too, which no pin holds.
    pub fn of_loan(lent: &Lent, signposts: Option<Signposts>) -> Self {
        let objects = lent.keys().map(|&(generation, nonce)| ObjectId { generation, nonce });
        Self(objects.filter(|id| Some(*id) != signposts.as_ref().map(signposts::object)).collect())
    }

    pub async fn are_in(&self, store: &Store, owner: DatabaseId) -> Result<bool> {
        let keys = BTreeSet::from_iter(store.list(&prefix(owner)).await?);
        Ok(self.0.iter().all(|pack| keys.contains(&pack.key(owner))))
    }
}

/// Where the object's last piece starts, if that is a head's ledger. An object may be a pack of a GiB, so only that piece
/// is read, and its seal proves the answer either way.
async fn ledger_start(store: &Store, database: DatabaseId, key: &str, length: u64) -> Result<Option<u64>> {
    let malformed = || in_object(key)(FormatError::Length("stored piece"));
    let object = ObjectId::parse(database, key).ok_or_else(malformed)?;
    let seal = length.checked_sub(8).ok_or_else(malformed)?;
    let offset = word(&store.get_range(key, seal..length).await?, 0);
    let bytes = length.checked_sub(offset.into()).filter(|bytes| (1..=LAST_PIECE_BYTES_MAX).contains(bytes));
    let last = Extent { owner: None, object, offset, length: bytes.ok_or_else(malformed)? as u32 };
    let piece = last.unseal(store.get_range(key, last.range()).await?).map_err(in_object(key))?;
    // A volume is a ledger with nothing before it.
    Ok((offset > 0 && piece.starts_with(&Ledger::MAGIC)).then_some(offset.into()))
}

/// The reference to the object at `key`, if it is a head. Its floor is no lower than `floor`.
pub async fn discover(
    store: &Store,
    database: DatabaseId,
    key: &str,
    floor: Position,
) -> Result<Option<HeadRef>> {
    let length = store.length(key).await?;
    let Some(end) = ledger_start(store, database, key, length).await? else { return Ok(None) };
    let bytes = store.get_range(key, 0..end).await?;
    let root = bytes.split_last_chunk().and_then(|(before, length)| {
        before.get(before.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)
    });
    let root = root.ok_or(FormatError::Length(Root::NAME)).and_then(Root::decode).map_err(in_object(key))?;
    let Point { position, page_count, .. } = root.epoch.end();
    let mut reference = HeadRef {
        object: ObjectRef { key: key.to_owned(), length: end, checksum: checksum(&bytes) },
        position,
        floor,
        page_count,
        stored_bytes: 0,
        due: Some(HeadRef::DUE_AT_ONCE),
        signposts: root.signposts,
        hot_set: None,
    };
    let (ledger, hidden_by) = Head::open(store, database, &reference).await?.legible_ledger().await?;
    reference.stored_bytes = ledger.needed_bytes() + length;
    if hidden_by.is_none() {
        reference.floor = floor.max(ledger.unbroken_from().unwrap_or(root.epoch.start.position));
    }
    Ok(Some(reference))
}

/// Whether `later` gives up a pack that a branch made from `earlier`, at one of these positions, would use.
///
/// If `earlier` is gone, then its successor was recorded, and every head since has known of its branches.
pub async fn is_undercut(
    store: &Store,
    database: DatabaseId,
    [earlier, later]: [&HeadRef; 2],
    branches: &[Position],
) -> Result<bool> {
    let check = async {
        let earlier = Head::open(store, database, earlier).await?;
        let ledger = Head::open(store, database, later).await?.whole_ledger().await?;
        for &position in branches {
            let reader = earlier.shelf.reader(earlier.epoch_at(position).await?.snapshot).await?;
            if reader.snapshot.own_packs().any(|pack| !ledger.needs(pack.id)) {
                return Ok(true);
            }
        }
        Ok(false)
    };
    match check.await {
        Err(Error::Missing(_) | Error::Damaged { .. } | Error::OutsideHistory { .. }) => Ok(false),
        found => found,
    }
}
