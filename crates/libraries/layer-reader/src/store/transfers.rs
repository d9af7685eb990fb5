//! Reads of the store that fill the cache.
//!
//! Everyone who wants one piece shares one transfer, at the class of the most urgent of them. It leaves the scheduler's
//! queue if they all give up. Once its request is sent it runs to its end and lands in the cache whoever still waits,
//! so a caller that times out and asks again never pays for the same bytes twice.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, ReadClass};
use tidewell_layer_format::{Error, Result};
use tokio::sync::{Notify, watch};

use crate::cache::{TypedKey, downcast};
use crate::{Cached, Key, Store};

#[derive(Default)]
pub struct Transfers(Mutex<Listed>);

type Listed = HashMap<TypedKey, Arc<Shared>>;

struct Shared {
    class: Mutex<ReadClass>,
    promoted: Notify,
    stopped: Notify,
    /// Each waiter holds a receiver.
    outcome: watch::Sender<Option<Result<Arc<dyn Cached>>>>,
}

/// The right to read one piece from the store, for all who wait for it.
pub struct Transfer {
    pub store: Store,
    place: TypedKey,
    shared: Arc<Shared>,
}

impl Transfers {
    /// Has the database's transfers that are under way leave nothing in the cache.
    pub fn disown(&self, database: DatabaseId) {
        self.0.lock().retain(|(place, _), _| place.database != database);
    }

    /// Ends the database's transfers, even those that have been sent.
    pub fn stop(&self, database: DatabaseId) {
        let mut listed = self.0.lock();
        listed
            .extract_if(|(place, _), _| place.database == database)
            .for_each(|(_, it)| it.stopped.notify_one());
    }

    /// Gives false if somebody has joined it meanwhile.
    fn abandon(&self, place: TypedKey, shared: &Arc<Shared>) -> bool {
        let mut listed = self.0.lock();
        let is_unwanted = shared.outcome.is_closed();
        if is_unwanted {
            unlist(&mut listed, place, shared);
        }
        is_unwanted
    }
}

/// Gives whether it was still listed.
fn unlist(listed: &mut Listed, place: TypedKey, shared: &Arc<Shared>) -> bool {
    listed.get(&place).is_some_and(|it| Arc::ptr_eq(it, shared)) && listed.remove(&place).is_some()
}

impl Store {
    pub(crate) fn is_loading<T: Cached>(&self, place: Key) -> bool {
        self.transfers().0.lock().contains_key(&place.of::<T>())
    }

    /// The value at `place`: from the cache, from a transfer that is under way, or else from the one that `begin` makes.
    pub async fn load<T: Cached, F>(&self, place: Key, begin: impl FnOnce(Transfer) -> F) -> Result<Arc<T>>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        if let Some(value) = self.cache().get(place) {
            return Ok(value);
        }
        let (mut outcome, new) = {
            let mut listed = self.transfers().0.lock();
            if let Some(shared) = listed.get(&place.of::<T>()) {
                let mut class = shared.class.lock();
                if self.class() < *class {
                    *class = self.class();
                    shared.promoted.notify_one();
                }
                (shared.outcome.subscribe(), None)
            } else if let Some(just_landed) = self.cache().get(place) {
                return Ok(just_landed);
            } else {
                let (outcome, waiter) = watch::channel(None);
                let shared = Arc::new(Shared {
                    class: self.class().into(),
                    promoted: Notify::new(),
                    stopped: Notify::new(),
                    outcome,
                });
                listed.insert(place.of::<T>(), shared.clone());
                (waiter, Some(shared))
            }
        };
        if let Some(shared) = new {
            let transfer = Transfer { store: self.clone(), place: place.of::<T>(), shared: shared.clone() };
            self.spawn(self.clone().land(place, shared, begin(transfer)));
        }
        let landed = outcome.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        landed.unwrap_or(Err(Error::stopping())).map(downcast).inspect(|_| self.note_read())
    }

    async fn land<T: Cached>(self, place: Key, shared: Arc<Shared>, read: impl Future<Output = Result<T>>) {
        let outcome = tokio::select! {
            biased;
            outcome = read => outcome.map(Arc::new),
            () = shared.stopped.notified() => Err(Error::Unavailable("another server has the database".into())),
        };
        if let Ok(value) = &outcome {
            self.cache().insert(place, value.clone());
        }
        let is_disowned = !unlist(&mut self.transfers().0.lock(), place.of::<T>(), &shared);
        if is_disowned && outcome.is_ok() {
            // A head has cached its other pieces too. Other objects may be the next wake's.
            self.cache().evict_where(|key| (key.database, key.object) == (place.database, place.object));
        }
        shared.outcome.send_replace(Some(outcome.map(|value| value as _)));
    }
}

impl Transfer {
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.store.kept_or((key, range.clone()), self.fetch_range(key, range), Ok).await
    }

    /// Asks once for bytes that a warm-up has sent for, when that is late and a statement is blocked on them.
    pub(crate) async fn overtake_warm_up(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        self.store.hedges().then_some(())?;
        self.store.until_warm_up_is_late(self.place.0.database).await?;
        self.until_it_blocks_a_statement().await;
        self.fetch_from(&self.store.unhedged(), key, range).await.ok()
    }

    async fn until_it_blocks_a_statement(&self) {
        while !self.shared.class.lock().blocks_a_statement() {
            self.shared.promoted.notified().await;
        }
    }

    /// Returns once a statement is blocked on it, or nobody waits for it.
    pub(crate) async fn until_urgent_or_unwanted(&self) {
        tokio::select! {
            biased;
            () = self.until_it_blocks_a_statement() => {}
            () = self.shared.outcome.closed() => {}
        }
    }

    pub async fn fetch_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.fetch_from(&self.store, key, range).await
    }

    async fn fetch_from(&self, store: &Store, key: &str, range: Range<u64>) -> Result<Bytes> {
        let Self { place, shared, .. } = self;
        let class = || *shared.class.lock();
        let mut ticket = store.join(class(), place.0.database, &range);
        loop {
            tokio::select! {
                biased;
                () = ticket.called() => return store.read_with(ticket, class(), key, range).await,
                () = shared.promoted.notified() => ticket.promote(class()),
                () = shared.outcome.closed() => {
                    if store.transfers().abandon(*place, shared) {
                        return Err(Error::Unavailable("nobody waits for the read any longer".into()));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewell_core::Generation;
    use tidewell_layer_format::{Ledger, ObjectId};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_eviction_disowns_only_the_transfers_that_it_meets() {
        let store = Store::new(Arc::new(object_store::memory::InMemory::new()), Default::default());
        let (database, object) = (DatabaseId(1), ObjectId::new(Generation(1)));
        let key = |offset| Key { database, object, offset };
        let next_head = Key { object: ObjectId::new(Generation(2)), ..key(0) };
        // Each is under way when the one before it lands.
        let load = async |number: u32| {
            sleep(Duration::from_secs(2) * number).await;
            let read = async {
                sleep(Duration::from_secs(3)).await;
                Ok(Ledger::default())
            };
            store.load(key(number), |_| read).await.unwrap();
        };
        let evict = async {
            sleep(Duration::from_secs(1)).await;
            store.evict(database);
            store.cache().insert(next_head, Arc::new(Ledger::default()));
        };
        tokio::join!(load(0), load(1), load(2), evict);
        assert_eq!([0, 1, 2].map(|number| store.cache().has::<Ledger>(key(number))), [false, true, true]);
        assert!(store.cache().has::<Ledger>(next_head));
    }
}
