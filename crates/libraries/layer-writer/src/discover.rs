//! Finds heads in the store with no catalog row to name them, for rebuilding a lost catalog.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use tidewell_core::{DatabaseId, Format, HeadRef, ObjectRef, Position, Record, Term, checksum};
use tidewell_layer_format::{
    Chunk, Epoch, Error, Ledger, ObjectId, ObjectName, Point, Result, Root, in_object, prefix, word,
};
use tidewell_layer_reader::{Head, Store};

const OBJECTS_IN_FLIGHT: usize = 8;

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
}

impl Candidate {
    /// The recorded head, if it is still there, and every head that may have followed it. Also says what is
    /// damaged. Nothing counts as absent unless a listing lacks it.
    pub async fn find(
        store: &Store,
        database: DatabaseId,
        recorded: Option<&HeadRef>,
    ) -> Result<(Vec<Self>, Vec<Error>)> {
        let keys = store.list(&prefix(database)).await?;
        let objects: BTreeSet<_> = keys.iter().filter_map(|key| ObjectId::parse(database, key)).collect();
        let recorded_id = recorded.and_then(|head| ObjectId::parse(database, &head.object.key));
        let examine = async |reference: &HeadRef| {
            let head = Head::open(store, database, reference).await?;
            let (_, ledger) = tokio::try_join!(head.view(reference.position), head.whole_ledger())?;
            let hot_pages = reference.hot_pages().map(ObjectId::from);
            let is_intact =
                ledger.needed().all(|object| objects.contains(&object) || Some(object) == hot_pages);
            let descends = recorded_id.is_some_and(|id| id == head.root.id || ledger.knows(id));
            Ok(Self { is_intact, descends, expired: ledger.expired(), head, ledger })
        };
        let mut damage = Vec::new();
        let mut if_whole = |outcome: Result<Option<Self>>| match outcome {
            Err(Error::Missing(name)) if !is_listed(&name, &keys) => Ok(None),
            Err(error @ Error::Damaged { .. }) => {
                damage.push(error);
                Ok(None)
            }
            outcome => outcome,
        };
        let known = match recorded {
            Some(reference) => if_whole(examine(reference).await.map(Some))?,
            None => None,
        };
        let (floor, uploaded) = recorded.map(|head| (head.floor, head.position)).unwrap_or_default();
        let is_later = |id: &&ObjectId| {
            recorded_id.is_none_or(|recorded| **id != recorded && id.generation >= recorded.generation)
                && known.as_ref().is_none_or(|known| !known.ledger.knows(**id))
        };
        let look = async |key: String| match discover(store, database, &key, floor).await? {
            Some(reference) if reference.position >= uploaded => examine(&reference).await.map(Some),
            _ => Ok(None),
        };
        let later: Vec<_> = objects.iter().filter(is_later).map(|id| look(id.key(database))).collect();
        let later: Vec<_> = stream::iter(later).buffered(OBJECTS_IN_FLIGHT).collect().await;
        let mut found = Vec::from_iter(known);
        for candidate in later {
            found.extend(if_whole(candidate)?);
        }
        Ok((found, damage))
    }

    pub fn end(&self) -> Point {
        self.head.root.epoch.end()
    }

    /// Whether it is that head, or was made from it.
    pub fn follows(&self, other: &Self) -> bool {
        self.head.root.id == other.head.root.id || self.ledger.knows(other.head.root.id)
    }

    /// A position whose pin keeps these packs, unless some have been given up.
    pub fn position_using(&self, packs: &Packs) -> Option<Position> {
        self.ledger.first_using(&packs.0, &self.head.root.epoch)
    }

    fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.ledger.epochs().chain([&self.head.root.epoch])
    }

    /// The term of its last record, if it has that record. It is 0 if the database has committed none.
    pub async fn last_term(&self) -> Result<Option<Term>> {
        let (shelf, position) = (&self.head.shelf, self.end().position);
        if position == Position(0) {
            return Ok(Some(Term(0)));
        }
        let mut chunks = self.epochs().filter_map(|epoch| epoch.log.last());
        let Some(&last) = chunks.find(|(end, _)| end.position == position).filter(|_| self.is_intact) else {
            return Ok(None);
        };
        let bytes = shelf.chunks(&Epoch { log: vec![last], ..Epoch::default() }).await?.remove(0);
        let Ok(Chunk { author, records, .. }) = Chunk::decode(&bytes) else { return Ok(None) };
        let record = records.last().and_then(|record| Record::decode(record, author, position).ok());
        Ok(record.map(|record| if author == shelf.database { record.term } else { Term(0) }))
    }

    /// The packs of its ancestors that it uses, if it is a branch.
    pub async fn borrowed(&self) -> Result<BTreeMap<DatabaseId, Packs>> {
        let mut borrowed = BTreeMap::<_, Packs>::new();
        for extent in self.epochs().map(|epoch| epoch.snapshot).collect::<Vec<_>>() {
            for pack in &self.head.shelf.reader(extent).await?.snapshot.outline.packs {
                if let Some(owner) = pack.owner {
                    borrowed.entry(owner).or_default().0.insert(pack.id);
                }
            }
        }
        Ok(borrowed)
    }
}

/// Some of one database's packs.
#[derive(Default)]
pub struct Packs(BTreeSet<ObjectId>);

impl Packs {
    pub async fn are_in(&self, store: &Store, owner: DatabaseId) -> Result<bool> {
        let keys = BTreeSet::from_iter(store.list(&prefix(owner)).await?);
        Ok(self.0.iter().all(|pack| keys.contains(&pack.key(owner))))
    }
}

/// The reference to the object at `key`, if it is a head. Its floor is no lower than `floor`.
pub async fn discover(
    store: &Store,
    database: DatabaseId,
    key: &str,
    floor: Position,
) -> Result<Option<HeadRef>> {
    // An object may be a pack of a GiB. Its last seal says where its last piece starts, and a root ends there.
    let length = store.length(key).await?;
    let word_before = async |end: u64| match end.checked_sub(4).filter(|_| end <= length) {
        Some(start) => store.get_range(key, start..end).await.map(|bytes| u64::from(word(&bytes, 0))),
        None => Ok(u64::MAX),
    };
    let end = word_before(length.saturating_sub(4)).await?;
    let start = end.saturating_sub(4).checked_sub(word_before(end).await?);
    let Some(start) = start else { return Ok(None) };
    if store.get_range(key, start..start + 4).await? != Root::MAGIC[..] {
        return Ok(None);
    }
    let bytes = store.get_range(key, 0..end).await?;
    let root = Root::decode(&bytes[start as usize..end as usize - 4]).map_err(in_object(key))?;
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
    let ledger = Head::open(store, database, &reference).await?.whole_ledger().await?;
    reference.stored_bytes = ledger.needed_bytes() + length;
    reference.floor = floor.max(ledger.unbroken_from().unwrap_or(root.epoch.start.position));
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
