//! Fetches what a session will probably need before it asks: a database's *warm-up*.
//!
//! - [`clippings`] are copies of the pages that earlier sessions read. They serve a returning user.
//! - [`runs`] are ranges of the packs themselves, which hold the groups that a [`Plan`](crate::Plan) ranks best. They serve a new one.
//!
//! Most of those bytes are never read, so they wait unchecked, and a block enters the cache only when a read needs it.
//! Runs go on to the tier. Until then, or if it can't take them, they have the memory that nothing else wants. Nothing
//! here can fail a read: whatever isn't found is fetched as ever.

mod clippings;
mod runs;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewell_core::{DatabaseId, HeadRef};
use tidewell_layer_format::{ObjectId, Root};
use tokio::time::{Instant, sleep_until};

use self::clippings::Clippings;
use self::runs::Runs;
use crate::{Key, Share, Store};

/// Unread bytes are dropped after this long, even if nothing needs their memory.
const KEEP_TIME: Duration = Duration::from_secs(600);
/// By then a warm-up that nothing held up has landed.
const ROUND_TIME: Duration = Duration::from_millis(350);
/// About how long after a wake its first page has ended.
const FIRST_PAGE_TIME: Duration = Duration::from_secs(2);

/// Every database's warm-up.
pub(crate) struct WarmUps {
    databases: RwLock<HashMap<DatabaseId, Arc<WarmUp>>>,
    memory: Mutex<Share>,
}

pub struct WarmUp {
    database: DatabaseId,
    pub began: Instant,
    pub clippings: Clippings,
    pub runs: Runs,
    /// It has sent for groups, and not just for the pages.
    pub is_speculating: AtomicBool,
    /// All of its plan has been sent for.
    pub is_planned: AtomicBool,
    /// A piece has been needed that neither the cache nor the tier had.
    pub was_cold: AtomicBool,
}

impl WarmUps {
    pub fn new(memory: Share) -> Self {
        Self { databases: RwLock::default(), memory: memory.into() }
    }

    pub fn get(&self, database: DatabaseId) -> Option<Arc<WarmUp>> {
        self.databases.read().get(&database).cloned()
    }

    /// Begins it, with the hot set's pages, unless it has begun.
    fn begin(&self, store: &Store, database: DatabaseId, head: &HeadRef) -> Arc<WarmUp> {
        let new = || {
            let (clippings, runs, is_speculating, is_planned, was_cold) = Default::default();
            let began = Instant::now();
            let new =
                Arc::new(WarmUp { database, began, clippings, runs, is_speculating, is_planned, was_cold });
            head.hot_pages().inspect(|&object| new.fetch_clippings(store, object));
            new
        };
        self.get(database)
            .unwrap_or_else(|| self.databases.write().entry(database).or_insert_with(new).clone())
    }

    /// Counts bytes that have landed, or have gone.
    fn count(&self, change: impl FnOnce(u64) -> u64) {
        let mut memory = self.memory.lock();
        let bytes = change(memory.bytes());
        memory.set(bytes);
        if bytes > memory.room_for_warm_ups() {
            drop(memory);
            self.trim();
        }
    }

    /// Drops the runs that the tier has taken over, and then the oldest bytes until the rest fit.
    fn trim(&self) {
        let mut memory = self.memory.lock();
        let (now, room) = (Instant::now(), memory.room_for_warm_ups() / 16 * 15);
        let all: Vec<_> = self.databases.read().values().cloned().collect();
        let mut held = Vec::new();
        for warm_up in &all {
            let bytes = warm_up.clippings.bytes();
            held.extend((bytes > 0).then_some((now - warm_up.began, KEEP_TIME, bytes, warm_up, None)));
            warm_up.runs.each_landed(|place, asked, is_in_tier, bytes| {
                let age_max = if is_in_tier { FIRST_PAGE_TIME } else { KEEP_TIME };
                held.push((now - asked, age_max, bytes, warm_up, Some(place)));
            });
        }
        held.sort_by_key(|&(age, age_max, .., run)| {
            (Reverse(age_max), run.is_some() && age > FIRST_PAGE_TIME, age)
        });
        let mut kept = 0;
        for (age, age_max, bytes, warm_up, place) in held {
            match place {
                _ if kept + bytes <= room && age < age_max => kept += bytes,
                Some(place) => warm_up.runs.free(place),
                None => warm_up.clippings.clear(),
            }
        }
        memory.set(kept);
    }
}

impl Store {
    /// Fetches only a hot set's pages.
    pub fn recall_pages(&self, database: DatabaseId, head: &HeadRef) {
        self.warm_ups().begin(self, database, head);
    }

    /// Fetches all that a database's row names, unless that has been done. Gives whether it is new.
    pub fn warm_up(&self, database: DatabaseId, head: &HeadRef) -> bool {
        let warm_up = self.warm_ups().begin(self, database, head);
        if warm_up.is_speculating.swap(true, Relaxed) {
            return false;
        }
        let Some(hot_set) = &head.hot_set else { return true };
        // With the head at hand, a plan can leave out what is cached.
        if self.has_cached_head(database, head) {
            return true;
        }
        // Ranges take in small gaps, so they come to a little more than their plan.
        let (ranges, mut room) = (hot_set.ranges(), self.warm_bytes() / 8 * 9);
        let within_room = ranges.map(|(pack, range)| {
            let bytes = room.min(range.end.saturating_sub(range.start));
            room -= bytes;
            (pack, range.end - bytes..range.end)
        });
        warm_up.fetch_runs(self, within_room);
        warm_up.is_planned.store(!hot_set.is_abridged, Relaxed);
        true
    }

    pub(crate) fn has_cached_head(&self, database: DatabaseId, reference: &HeadRef) -> bool {
        ObjectId::parse(database, &reference.object.key)
            .is_some_and(|object| self.cache().has::<Root>(Key { database, object, offset: 0 }))
    }

    pub(crate) async fn until_warm_up_is_late(&self, database: DatabaseId) -> Option<()> {
        let began = self.warm_ups().get(database)?.began;
        sleep_until(began + ROUND_TIME).await;
        Some(())
    }

    pub fn is_speculating(&self, database: DatabaseId) -> bool {
        self.warm_ups().get(database).is_some_and(|warm_up| warm_up.is_speculating.load(Relaxed))
    }

    pub(crate) fn note_cold_read(&self, database: DatabaseId) {
        if let Some(warm_up) = self.warm_ups().get(database).filter(|_| self.class().serves_a_statement()) {
            warm_up.was_cold.store(true, Relaxed);
        }
    }

    /// Whether the database's statements have needed the store since this was last asked.
    pub fn take_was_cold(&self, database: DatabaseId) -> bool {
        self.warm_ups().get(database).is_none_or(|warm_up| warm_up.was_cold.swap(false, Relaxed))
    }

    /// Drops what a database's warm-up holds, and what it hasn't sent for yet.
    pub fn end_warm_up(&self, database: DatabaseId) {
        let ended = self.warm_ups().databases.write().remove(&database);
        if let Some(warm_up) = ended {
            let mut freed = warm_up.clippings.bytes();
            warm_up.runs.each_landed(|_, _, _, bytes| freed += bytes);
            warm_up.runs.clear();
            self.warm_ups().count(|held| held.saturating_sub(freed));
        }
    }

    /// Makes way for other users of memory, and ends the warm-ups of wakes that never came.
    pub fn tidy_warm_ups(&self, is_awake: impl Fn(DatabaseId) -> bool) {
        const WAKE_TIME_MAX: Duration = Duration::from_secs(10);
        let all: Vec<_> = self.warm_ups().databases.read().values().cloned().collect();
        let unclaimed = all.iter().filter(|it| it.began.elapsed() > WAKE_TIME_MAX && !is_awake(it.database));
        unclaimed.for_each(|warm_up| self.end_warm_up(warm_up.database));
        self.warm_ups().trim();
    }

    pub fn warm_up_bytes(&self) -> u64 {
        self.warm_ups().memory.lock().bytes()
    }
}
