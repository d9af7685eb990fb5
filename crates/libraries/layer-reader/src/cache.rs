//! One bounded cache for everything read from the store, already checked and decoded.
//!
//! Keys name the database that reads, not the one that owns the object, so no two databases share a cached byte.

use std::any::{Any, TypeId};
use std::collections::VecDeque;
use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_layer_format::{Block, Ledger, ObjectId, Records, Result, Sheet};

const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// A shard can't hold an entry larger than itself, and a stretch of history can be tens of megabytes.
const SHARD_BYTES_MIN: u64 = 128 << 20;
/// A smaller cache keeps this many such entries beside it. An old snapshot would otherwise load one for each page.
const OUTSIZED_MAX: usize = 4;
/// Maps may take one part in this many of the cache. The other entries have whatever they leave.
const MAP_PARTS: u64 = 4;
const MAP_BYTES_USUALLY: u64 = 2 << 10;
/// One part in this many is kept free of spent entries, since each shard evicts by itself.
const FREE_PARTS: u64 = 8;
/// That part has room for smaller entries than this, until a larger one comes.
const SMALL_BYTES_MAX: u64 = 32 << 10;
/// The latest spent entries keep one part in this many, for reads that were on their way.
const SPENT_PARTS: u64 = 16;

pub trait Cached: Any + Send + Sync {
    fn bytes(&self) -> usize;

    /// Whether it stays for as long as a read holds it. Evicting it then would free nothing.
    fn stays_while_held(&self) -> bool {
        false
    }

    /// Whether it is a small guide to a large piece. Only other maps push those out, since it is when large pieces flood the
    /// cache that they are needed.
    fn is_map() -> bool
    where
        Self: Sized,
    {
        false
    }
}

macro_rules! cached {
    ($($stored:ty),*) => {$(
        impl Cached for $stored {
            fn bytes(&self) -> usize {
                self.memory_bytes()
            }
        }
    )*};
}

cached!(Block, Ledger, Records, Sheet);

/// Where a value was read from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub database: DatabaseId,
    pub object: ObjectId,
    pub offset: u32,
}

impl Key {
    pub fn of<T: Cached>(self) -> TypedKey {
        (self, TypeId::of::<T>())
    }
}

pub type TypedKey = (Key, TypeId);
/// A value and its weight.
type Entry = (Arc<dyn Cached>, u64);

#[derive(Clone)]
struct Weigh;

impl quick_cache::Weighter<TypedKey, Entry> for Weigh {
    fn weight(&self, _: &TypedKey, (_, bytes): &Entry) -> u64 {
        bytes + ENTRY_OVERHEAD_BYTES
    }
}

#[derive(Clone, Default)]
struct Hold;

impl quick_cache::Lifecycle<TypedKey, Entry> for Hold {
    type RequestState = Vec<Arc<dyn Cached>>;

    fn is_pinned(&self, _: &TypedKey, (value, _): &Entry) -> bool {
        value.stays_while_held() && Arc::strong_count(value) > 1
    }

    /// Frees it once the shard is unlocked.
    fn on_evict(&self, evicted: &mut Self::RequestState, _: TypedKey, (value, _): Entry) {
        evicted.push(value);
    }
}

type Entries = quick_cache::sync::Cache<TypedKey, Entry, Weigh, quick_cache::DefaultHashBuilder, Hold>;

pub struct Cache {
    entries: Entries,
    maps: Entries,
    /// Of both together.
    capacity: AtomicU64,
    /// The last used is first.
    outsized: Mutex<VecDeque<(TypedKey, Entry)>>,
    /// Entries that go before all others, the oldest first, each with its weight. Then the sum of those.
    spent: Mutex<(VecDeque<(TypedKey, u64)>, u64)>,
}

fn weighed<T: Cached>(value: Arc<T>) -> Entry {
    let bytes = value.bytes() as u64;
    (value, bytes)
}

fn typed<T: Cached>((value, _): Entry) -> Arc<T> {
    downcast(value)
}

pub fn downcast<T: Cached>(value: Arc<dyn Cached>) -> Arc<T> {
    let value: Arc<dyn Any + Send + Sync> = value;
    value.downcast().expect("the key names the type")
}

fn entries(bytes: u64, usual_bytes: u64) -> Entries {
    let options = quick_cache::OptionsBuilder::new()
        .weight_capacity(bytes)
        .estimated_items_capacity((bytes / usual_bytes).max(64) as usize)
        .shards(1 << (bytes / SHARD_BYTES_MIN).clamp(1, 16).ilog2())
        // A wake reads a block twice within milliseconds, so new entries need room while old ones are hot.
        .hot_allocation(0.7)
        .build()
        .expect("the options are valid");
    Entries::with_options(options, Weigh, Default::default(), Default::default())
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        Self {
            entries: entries(bytes, 64 << 10),
            maps: entries(bytes / MAP_PARTS, MAP_BYTES_USUALLY),
            capacity: bytes.into(),
            outsized: Mutex::default(),
            spent: Mutex::default(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.entries.weight() + self.maps.weight()
    }

    pub fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    pub fn resize(&self, bytes: u64) {
        self.capacity.store(bytes, Relaxed);
        self.drop_spent();
        self.maps.set_capacity(bytes / MAP_PARTS);
        self.fit_entries();
    }

    fn fit_entries(&self) {
        // In steps, since each change of size locks every shard.
        let for_maps = self.maps.weight().next_multiple_of((self.capacity() / 64).max(1));
        let (bytes, shards) = (self.capacity().saturating_sub(for_maps), self.entries.num_shards() as u64);
        if self.entries.capacity() != bytes.next_multiple_of(shards) {
            self.entries.set_capacity(bytes);
        }
    }

    fn holding<T: Cached>(&self) -> &Entries {
        if T::is_map() { &self.maps } else { &self.entries }
    }

    pub fn get<T: Cached>(&self, key: Key) -> Option<Arc<T>> {
        self.holding::<T>().get(&key.of::<T>()).map(typed)
    }

    /// Doesn't count as a use.
    pub fn has<T: Cached>(&self, key: Key) -> bool {
        self.holding::<T>().contains_key(&key.of::<T>())
    }

    pub fn insert<T: Cached>(&self, key: Key, value: Arc<T>) {
        if value.bytes() as u64 > SMALL_BYTES_MAX {
            self.drop_spent();
        }
        self.holding::<T>().insert(key.of::<T>(), weighed(value));
        if T::is_map() {
            self.fit_entries();
        }
    }

    /// These entries, each with its size, have served their purpose. So they are the first to go when room is short.
    pub fn spend<T: Cached>(&self, entries: impl IntoIterator<Item = (Key, u64)>) {
        {
            let (spent, all_bytes) = &mut *self.spent.lock();
            for (key, bytes) in entries {
                spent.push_back((key.of::<T>(), bytes + ENTRY_OVERHEAD_BYTES));
                *all_bytes += bytes + ENTRY_OVERHEAD_BYTES;
            }
        }
        self.drop_spent();
    }

    fn drop_spent(&self) {
        let capacity = self.capacity();
        let Some(spent_bytes) =
            self.spent.try_lock().map(|it| it.1).filter(|&it| it > capacity / SPENT_PARTS)
        else {
            return;
        };
        let excess = self.bytes().saturating_sub(capacity - capacity / FREE_PARTS);
        let left_max = spent_bytes.saturating_sub(excess).clamp(capacity / SPENT_PARTS, capacity);
        let dropped = {
            let (spent, all_bytes) = &mut *self.spent.lock();
            let next =
                || spent.pop_front_if(|_| *all_bytes > left_max).inspect(|(_, bytes)| *all_bytes -= bytes);
            Vec::from_iter(std::iter::from_fn(next))
        };
        dropped.into_iter().for_each(|(key, _)| _ = self.entries.remove(&key));
    }

    pub fn remove<T: Cached>(&self, key: Key) {
        self.holding::<T>().remove(&key.of::<T>());
    }

    /// For a value that is made from stored pieces, and may be large. Concurrent misses make it once.
    pub async fn get_or_make<T: Cached>(
        &self,
        key: Key,
        make: impl Future<Output = Result<T>>,
    ) -> Result<Arc<T>> {
        let key = key.of::<T>();
        match self.entries.get_value_or_guard_async(&key).await {
            Ok(value) => Ok(typed(value)),
            Err(guard) => {
                if let Some(entry) = self.use_outsized(key) {
                    return Ok(typed(entry));
                }
                let value = Arc::new(Box::pin(make).await?);
                let shard_bytes = self.entries.capacity() / self.entries.num_shards() as u64;
                if value.bytes() as u64 > shard_bytes / 2 {
                    let mut outsized = self.outsized.lock();
                    outsized.truncate(OUTSIZED_MAX - 1);
                    outsized.push_front((key, weighed(value.clone())));
                }
                let _evicted_meanwhile = guard.insert(weighed(value.clone()));
                Ok(value)
            }
        }
    }

    fn use_outsized(&self, key: TypedKey) -> Option<Entry> {
        let mut outsized = self.outsized.lock();
        let at = outsized.iter().position(|(other, _)| *other == key)?;
        outsized.make_contiguous()[..=at].rotate_right(1);
        Some(outsized[0].1.clone())
    }

    pub fn evict(&self, database: DatabaseId) {
        self.evict_where(|key| key.database == database);
    }

    pub(crate) fn evict_where(&self, goes: impl Fn(&Key) -> bool) {
        self.outsized.lock().retain(|((key, _), _)| !goes(key));
        self.entries.retain(|(key, _), _| !goes(key));
        self.maps.retain(|(key, _), _| !goes(key));
        self.fit_entries();
    }
}

/// A chunk of records, still encoded.
pub struct StoredChunk(pub Bytes);

impl Cached for StoredChunk {
    fn bytes(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewell_core::{Generation, PageSize};
    use tidewell_layer_format::Manifest;

    use super::*;
    use crate::{Snapshot, StoredChunk};

    #[test]
    fn maps_outlast_a_flood_of_large_pieces_and_take_their_room_from_those() {
        struct Map;

        impl Cached for Map {
            fn bytes(&self) -> usize {
                1000
            }

            fn is_map() -> bool {
                true
            }
        }

        let (cache, object) = (Cache::new(1 << 20), ObjectId::new(Generation(0)));
        let key = |offset| Key { database: DatabaseId(1), object, offset };
        for offset in 0..100 {
            cache.insert(key(offset), Arc::new(Map));
            cache.insert(key(offset), Arc::new(StoredChunk(Bytes::from(vec![0; 100_000]))));
            cache.get::<StoredChunk>(key(offset));
        }
        assert!((0..100).all(|offset| cache.has::<Map>(key(offset))) && cache.bytes() <= 1 << 20);
        cache.evict(DatabaseId(1));
        assert_eq!(cache.bytes(), 0);
    }

    #[test]
    fn spent_entries_go_before_older_ones_but_for_the_latest() {
        let (cache, object) = (Cache::new(4 << 20), ObjectId::new(Generation(0)));
        let key = |offset| Key { database: DatabaseId(1), object, offset };
        for offset in 0..1000 {
            cache.insert(key(offset), Arc::new(StoredChunk(Bytes::from(vec![0; 50_000]))));
            if offset % 20 > 0 {
                cache.get::<StoredChunk>(key(offset));
                cache.spend::<StoredChunk>([(key(offset), 50_000)]);
            }
        }
        assert!((0..1000).step_by(20).chain(996..1000).all(|offset| cache.has::<StoredChunk>(key(offset))));
    }

    #[test]
    fn a_snapshot_that_a_read_holds_outlasts_a_flood() {
        let (cache, object) = (Cache::new(1 << 20), ObjectId::new(Generation(0)));
        let key = |offset| Key { database: DatabaseId(1), object, offset };
        let held = Arc::new(Snapshot::from(Manifest::empty(PageSize::DEFAULT)));
        cache.insert(key(0), held.clone());
        cache.insert(key(1), Arc::new(Snapshot::from(Manifest::empty(PageSize::DEFAULT))));
        for offset in 2..2000 {
            cache.insert(key(offset), Arc::new(StoredChunk(Bytes::from(vec![0; 20_000]))));
            cache.get::<StoredChunk>(key(offset));
        }
        assert!(cache.has::<Snapshot>(key(0)) && !cache.has::<Snapshot>(key(1)));
        assert!(cache.bytes() <= 1 << 20);
    }
}
