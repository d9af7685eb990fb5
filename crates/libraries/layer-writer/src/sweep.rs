//! Finds what no ledger lists: the uploads of zombies, of failed attempts and of finished large transactions.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::future::OptionFuture;
use tidewell_core::{DatabaseId, Generation, Lent, PinId, Timestamp};
use tidewell_layer_format::{Ledger, ObjectId, Result, prefix, upload_pin};
use tidewell_layer_reader::{Head, Store, remnant_of};

use crate::multipart::{delete_listed, marked};

/// Deletes every object of a database that has no row, or whose tombstone nothing pins. Gives how many there were.
pub async fn delete_database(store: &Store, database: DatabaseId) -> Result<usize> {
    delete_all_but(store, database, &Lent::new()).await
}

/// Deletes every object of a deleted database that its branches don't use. Gives how many there were.
///
/// Its requests carry no bytes, so they take none of the places that uploads wait for. The caller bounds them.
pub async fn delete_all_but(store: &Store, database: DatabaseId, lent: &Lent) -> Result<usize> {
    let mut keys = store.list(&prefix(database)).await?;
    let is_unused = |key: &String| {
        ObjectId::parse(database, remnant_of(key))
            .is_none_or(|id| !lent.contains_key(&(id.generation, id.nonce)))
    };
    keys.retain(is_unused);
    let (count, prefix) = (keys.len(), prefix(database));
    delete_listed(store, keys).await?;
    store.call(&prefix, store.client().erase_hidden(&prefix, is_unused)).await?;
    store.evict_unless_used(database);
    Ok(count)
}

/// A database's keys at one moment.
pub struct Listing {
    store: Store,
    database: DatabaseId,
    keys: Vec<String>,
}

impl Listing {
    pub async fn take(store: &Store, database: DatabaseId) -> Result<Self> {
        let store = store.background();
        Ok(Self { keys: store.list(&prefix(database)).await?, store, database })
    }

    /// The pins that its large transactions are under.
    pub fn uploads(&self) -> impl Iterator<Item = PinId> {
        self.keys.iter().filter_map(|key| upload_pin(self.database, key))
    }

    /// Deletes the strays of these generations, and gives how many there were.
    ///
    /// `head` must have been the recorded head at some moment of a later generation: no head that an earlier one
    /// wrote can be recorded after that, and later heads use only what this one lists or what they add. `pins` must
    /// have been read after the listing, so that they cover every upload in it that can still commit.
    pub async fn sweep(
        self,
        head: Option<&Head>,
        generations: Range<Generation>,
        pins: &[PinId],
        now: Timestamp,
    ) -> Result<usize> {
        // A head that was recorded during the listing isn't in it.
        let is_lost = match head.map(|head| &head.reference.object.key).filter(|key| !self.keys.contains(key))
        {
            Some(key) => self.store.length(key).await.is_err(),
            None => false,
        };
        let ledger = match OptionFuture::from(head.map(Head::whole_ledger)).await.transpose() {
            // Any object may be one that the damaged part lists.
            Err(error) if error.is_damage() => None,
            // The head came from a cache. The store has lost it, and older objects may be all that is left.
            _ if is_lost => None,
            ledger => Some(ledger?),
        };
        let named = match (head, &ledger) {
            (Some(head), Some(Some(ledger))) if self.uploads().any(|pin| !pins.contains(&pin)) => {
                uploads_in_history(head, ledger).await?
            }
            (_, Some(_)) => Some(Vec::new()),
            (_, None) => None,
        };
        let unknown = |id| {
            let is_listed = |ledger: &Option<Ledger>| ledger.as_ref().is_some_and(|ledger| ledger.knows(id));
            head.is_none_or(|head| id != head.root.id) && ledger.as_ref().is_some_and(|it| !is_listed(it))
        };
        let id = |key: &str| {
            ObjectId::parse(self.database, marked(key).map_or(remnant_of(key), |(object, _)| object))
        };
        // Garbage is deleted by its own key, which leaves its remnants.
        let ripe = ledger.iter().flatten().flat_map(|ledger| ledger.deletable(Timestamp(0), now));
        let ripe = BTreeSet::from_iter(ripe);
        let is_left = |key: &str, id| remnant_of(key) != key && ripe.contains(&id);
        let stray = |key: &String| match (id(key), upload_pin(self.database, key)) {
            (Some(id), _) => generations.contains(&id.generation) && (unknown(id) || is_left(key, id)),
            (None, pin) => pin
                .zip(named.as_ref())
                .is_some_and(|(pin, named)| !pins.contains(&pin) && !named.contains(&pin)),
        };
        let strays: Vec<_> = self.keys.into_iter().filter(stray).collect();
        let count = strays.len();
        delete_listed(&self.store, strays).await?;
        Ok(count)
    }
}

/// The uploads that pointers name, unless damage hides one of those.
async fn uploads_in_history(head: &Head, ledger: &Ledger) -> Result<Option<Vec<PinId>>> {
    let mut pins = Vec::new();
    for epoch in ledger.epochs().chain([&head.root.epoch]).filter(|epoch| epoch.has_pointers()) {
        let manifests = match head.shelf.uploads_of(epoch).await {
            Err(error) if error.is_damage() => return Ok(None),
            manifests => manifests?,
        };
        pins.extend(manifests.iter().filter_map(|it| upload_pin(head.shelf.database, &it.key)));
    }
    Ok(Some(pins))
}
