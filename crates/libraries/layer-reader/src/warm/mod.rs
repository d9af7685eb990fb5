//! Fetches what a session will probably need before it asks: a database's *warm-up*.
//!
//! - [`clippings`] are copies of the pages that earlier sessions read. They serve a returning user.
//! - [`runs`] are ranges of the packs themselves, which hold the groups that a [`plan`] ranks best. They serve a new one.
//! - [`visits`] lead from a value that a session seeks to the groups that an earlier one read next.
//!
//! Most of those bytes are never read, so they wait here, unchecked, and a block enters the cache only when a read needs it.
//! They have the memory that nothing else wants. Nothing here can fail a read: whatever isn't found is fetched as ever.

mod clippings;
mod plan;
mod runs;
mod visits;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewell_core::{DatabaseId, HeadRef};
use tidewell_layer_format::Extent;
use tokio::time::Instant;

use self::clippings::Clippings;
pub use self::clippings::Recalled;
pub use self::plan::{Forest, Plan};
use self::runs::Runs;
use crate::{Head, Reader, Share, Store, blocking};

/// Unread bytes are dropped after this long, even if nothing needs their memory.
const KEEP_TIME: Duration = Duration::from_secs(600);
/// About how long after a wake its first page ends, and its first few pages.
const FIRST_PAGE_TIME: Duration = Duration::from_millis(900);
const SESSION_TIME: Duration = Duration::from_secs(10);
/// A database whose statements wait for the store this many more times gets another helping.
const MISSES_A_HELPING: u32 = 40;

/// Every database's warm-up.
pub(crate) struct WarmUps {
    databases: RwLock<HashMap<DatabaseId, Arc<WarmUp>>>,
    memory: Mutex<Share>,
}

struct WarmUp {
    database: DatabaseId,
    began: Instant,
    clippings: Clippings,
    runs: Runs,
    /// It has sent for groups, and not just for the pages.
    is_speculating: AtomicBool,
    misses: AtomicU32,
    /// How many groups have been fetched because an earlier session read them.
    retraced: AtomicU32,
    /// The size of the largest plan that has been sent for.
    planned_bytes: AtomicU64,
}

impl WarmUps {
    pub fn new(memory: Share) -> Self {
        Self { databases: RwLock::default(), memory: memory.into() }
    }

    fn get(&self, database: DatabaseId) -> Option<Arc<WarmUp>> {
        self.databases.read().get(&database).cloned()
    }

    /// Begins it, with the hot set's pages, unless it has begun.
    fn begin(&self, store: &Store, database: DatabaseId, head: &HeadRef) -> Arc<WarmUp> {
        let new = || {
            let (clippings, runs, is_speculating, misses, retraced, planned_bytes) = Default::default();
            let began = Instant::now();
            let new = Arc::new(WarmUp {
                database,
                began,
                clippings,
                runs,
                is_speculating,
                misses,
                retraced,
                planned_bytes,
            });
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

    /// Gives up memory until the rest fits: first what is oldest and was ranked lowest, and last what a first page
    /// is about to read.
    fn trim(&self) {
        let mut memory = self.memory.lock();
        let (now, room) = (Instant::now(), memory.room_for_warm_ups() / 16 * 15);
        let all: Vec<_> = self.databases.read().values().cloned().collect();
        let mut held = Vec::new();
        for warm_up in &all {
            let bytes = warm_up.clippings.bytes();
            held.extend((bytes > 0).then_some((now - warm_up.began, 0, bytes, warm_up, None)));
            warm_up.runs.each_landed(|place, asked, rank, bytes| {
                held.push((now - asked, rank, bytes, warm_up, Some(place)));
            });
        }
        held.sort_by_key(|&(age, rank, .., run)| match run {
            None if age < SESSION_TIME => (0, 0),
            Some(_) if age < FIRST_PAGE_TIME => (1, u128::from(rank)),
            _ => (2, age.as_millis() * u128::from(rank + (8 << 20))),
        });
        let mut kept = 0;
        for (age, _, bytes, warm_up, place) in held {
            match place {
                _ if kept + bytes <= room && age < KEEP_TIME => kept += bytes,
                Some(place) => warm_up.runs.drop_at(place),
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
        if Head::is_cached(self, database, head) {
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
        warm_up.planned_bytes.store(if hot_set.is_abridged { 0 } else { self.warm_bytes() }, Relaxed);
        true
    }

    pub fn is_speculating(&self, database: DatabaseId) -> bool {
        self.warm_ups().get(database).is_some_and(|warm_up| warm_up.is_speculating.load(Relaxed))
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

impl Reader {
    /// Sends for the rest of the first plan, which takes the head.
    pub async fn finish_warm_up(self) {
        let bytes = self.store.warm_bytes();
        self.warm_up_to(bytes).await;
    }

    async fn warm_up_to(self, bytes: u64) {
        let Some(warm_up) = self.store.warm_ups().get(self.database) else { return };
        if warm_up.planned_bytes.fetch_max(bytes, Relaxed) >= bytes || self.load_parts().await.is_err() {
            return;
        }
        let (first, reader) = (warm_up.clippings.first_part().await, self.clone());
        let heat = first.map(|part| part.heat.clone()).unwrap_or_default();
        let plan = blocking(move || {
            let is_wanted = |extent| !reader.has_cached(extent);
            Ok(Forest::of(&reader.snapshot).plan(&heat, bytes, bytes > reader.store.warm_bytes(), is_wanted))
        });
        if let Ok(plan) = plan.await {
            warm_up.fetch_runs(&self.store, plan.ranges());
        }
    }

    /// Counts a wait for the store. A database that keeps missing gets more of its groups, while there is ample room.
    pub(crate) fn note_miss(&self, extent: Extent) {
        if self.store.class().blocks_a_statement()
            && let Some(warm_up) = self.store.warm_ups().get(self.database)
            && warm_up.is_speculating.load(Relaxed)
            && !warm_up.runs.has(extent)
            && (warm_up.misses.fetch_add(1, Relaxed) + 1).is_multiple_of(MISSES_A_HELPING)
        {
            // On a server that is short, misses come of the shortage, and more helpings would only deepen it.
            let memory = self.store.warm_ups().memory.lock();
            let free = memory.room_for_warm_ups().saturating_sub(memory.bytes());
            drop(memory);
            let helping = self.store.warm_bytes();
            if helping > 0 && free >= 2 * helping && self.store.spare_bytes() >= helping / 4 {
                tokio::spawn(self.clone().warm_up_to(warm_up.planned_bytes.load(Relaxed) + helping));
            }
        }
    }
}
