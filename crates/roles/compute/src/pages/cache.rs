//! The page cache that all databases share: one byte budget, and a clock that goes round them.
//!
//! Each database keeps its pages in a map of its own, so a read takes no global lock and an eviction of one
//! database visits no other's pages. That map stays when the database is suspended, until the clock empties it.
//!
//! A page that a lock holder misses delays every writer behind it. So while a database has writers waiting, its pages
//! are charged to a small *reserve* beside the budget, and the clock passes over those that the reserve covers.
//!
//! A database with a shelf can read thousands of pages a second, and would turn the clock too fast for everyone else. Its
//! misses are cheap, too. So while such databases hold over their part of the cache, the clock visits only them.
//!
//! Any other reader would turn it too. So each awake database has a *floor*, an equal share of half of the cache, and the
//! clock passes over one that holds no more.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_core::Timestamp;
use tidewell_wire::row::History;
use tokio::sync::Semaphore;

use super::ahead;
use super::budget::Budget;
use super::resident::Resident;
use super::versions::{Snapshot, Versions};
use crate::claim::Key;

/// What a database's entry costs with no page in it.
const DATABASE_BYTES: usize = 3 << 10;
/// The clock still visits all databases this often, so that pages which nobody has read for minutes give way. It doesn't while
/// the others have under one part in `NEIGHBOURS_PARTS`, which would spare the disk few reads.
const ROUND_EVERY: Duration = Duration::from_secs(10);
const NEIGHBOURS_PARTS: usize = 6;

/// What one stay of a database has cached, in which history, and when it began.
type Stay = ((History, Timestamp), Arc<Mutex<Versions>>);

fn is_awake((_, versions): &Stay) -> bool {
    Arc::strong_count(versions) > 1
}

pub struct Cache {
    databases: Mutex<BTreeMap<Key, Stay>>,
    /// Those that have a shelf, or had one when the clock last looked.
    shelved: Mutex<BTreeSet<Key>>,
    budget: Arc<Budget>,
    /// The bytes that snapshots may yet keep [`ahead`].
    pub room_ahead: Arc<Semaphore>,
}

impl Cache {
    pub fn new(bytes_max: usize) -> Self {
        let room_ahead = Semaphore::new(ahead::ALL_BYTES_MAX).into();
        Self {
            databases: Mutex::default(),
            shelved: Mutex::default(),
            budget: Budget::new(bytes_max),
            room_ahead,
        }
    }

    pub fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    pub fn note_shelf(&self, key: Key) {
        self.shelved.lock().insert(key);
    }

    /// The memory that a database which keeps missing can count on.
    pub fn share_bytes(&self) -> usize {
        self.part_beside_shelves() / self.shelved.lock().len().max(1)
    }

    /// A quarter, or as little as an eighth while their shelves' own memory would take the rest from the other databases.
    fn part_beside_shelves(&self) -> usize {
        let sixteenth = self.budget.bytes_max() / 16;
        (11 * sixteenth).saturating_sub(self.budget.shelved_bytes()).min(4 * sixteenth)
    }

    /// The pages of a database that starts being served at `start`, which is committed.
    ///
    /// Pages from an earlier stay are kept if they are as of that very position, and the store's word on them still
    /// counts. Only committed pages are ever cached, and a committed position names one state within a history.
    pub fn attach(&self, key: Key, history: History, start: Snapshot) -> Arc<Mutex<Versions>> {
        let earlier = self.remove(key).filter(|((of, _), _)| *of == history);
        let kept = earlier.and_then(|(_, earlier)| {
            let mut earlier = earlier.lock();
            let (resident, trust) =
                (earlier.take_pages_at(start.position)?, earlier.trust.passed_on(Instant::now())?);
            let mut versions = Versions::new(start, resident);
            versions.trust = trust;
            Some(versions)
        });
        let versions = kept.unwrap_or_else(|| Versions::new(start, Resident::new(self.budget.clone())));
        let versions = Arc::new(Mutex::new(versions));
        if self.databases.lock().insert(key, ((history, Timestamp::now()), versions.clone())).is_none() {
            self.budget.change(DATABASE_BYTES, 0);
        }
        versions
    }

    pub fn keys(&self) -> Vec<Key> {
        self.databases.lock().keys().copied().collect()
    }

    pub fn attached_at(&self, key: Key) -> Option<Timestamp> {
        self.databases.lock().get(&key).map(|((_, time), _)| *time)
    }

    /// Whether an earlier stay has left any pages.
    pub fn holds(&self, key: Key) -> bool {
        self.databases.lock().contains_key(&key)
    }

    /// Drops all that is cached of a database. If it is being served, it goes on with an empty cache.
    pub fn evict(&self, key: Key) {
        let versions = self.databases.lock().get(&key).cloned();
        if let Some((_, versions)) = versions {
            versions.lock().drop_pages();
        }
        self.remove_if_unused(key);
    }

    /// Keeps the cache within its budget, for ever.
    pub async fn run_clock(&self) {
        let (mut hand, mut last_round) = (Bound::Unbounded, Instant::now());
        loop {
            self.budget.exceeded.notified().await;
            // Well below the limit, so that the clock isn't woken for every page.
            let goal_bytes = self.budget.bytes_max() - self.budget.bytes_max() / 32;
            let is_over = || self.budget.staying_bytes() > goal_bytes;
            while is_over() && self.visit_greediest() {
                tokio::task::consume_budget().await;
            }
            let count = self.databases.lock().len();
            let floor_bytes = self.floor_bytes();
            let is_round_due = last_round.elapsed() > ROUND_EVERY && self.neighbours_have_much();
            if is_round_due || is_over() {
                last_round = Instant::now();
            }
            // A page that was just read outlives one turn of its ring, which takes 16 visits.
            for visit in 0..32 * count {
                if !is_over() && (visit > count || !is_round_due || self.shelved.lock().is_empty()) {
                    break;
                }
                hand = self.visit_after(hand, floor_bytes).map_or(Bound::Unbounded, Bound::Excluded);
                tokio::task::consume_budget().await;
            }
        }
    }

    /// The databases that use shelves, each with what the clock could move there.
    fn beside_shelves(&self) -> Vec<(usize, Arc<Mutex<Versions>>)> {
        let mut sizes = Vec::new();
        let keys = self.shelved.lock().clone();
        for key in keys {
            let versions = self.databases.lock().get(&key).map(|(_, versions)| versions.clone());
            match versions.as_ref().and_then(|versions| versions.lock().resident().bytes_beside_shelf()) {
                Some(bytes) => sizes.extend(versions.map(|versions| (bytes, versions))),
                None => _ = self.shelved.lock().remove(&key),
            }
        }
        sizes
    }

    /// Visits the largest of those, if together they have more than their part.
    fn visit_greediest(&self) -> bool {
        let sizes = self.beside_shelves();
        let is_too_much = sizes.iter().map(|(bytes, _)| bytes).sum::<usize>() > self.part_beside_shelves();
        let largest = sizes.into_iter().max_by_key(|(bytes, _)| *bytes).filter(|_| is_too_much);
        largest.map(|(_, versions)| versions.lock().sweep(Instant::now())).is_some()
    }

    fn neighbours_have_much(&self) -> bool {
        let beside_shelves: usize = self.beside_shelves().iter().map(|(bytes, _)| bytes).sum();
        let others = self
            .budget
            .staying_bytes()
            .saturating_sub(beside_shelves + self.budget.shelved_bytes() + self.budget.recent_bytes());
        others > self.budget.bytes_max() / NEIGHBOURS_PARTS
    }

    fn floor_bytes(&self) -> usize {
        let awake = self.databases.lock().values().filter(|stay| is_awake(stay)).count();
        let taken = self.budget.shelved_bytes() + self.budget.recent_bytes() + awake * DATABASE_BYTES;
        self.budget.bytes_max().saturating_sub(taken) / 2 / awake.max(1)
    }

    fn visit_after(&self, hand: Bound<Key>, floor_bytes: usize) -> Option<Key> {
        let next = |(key, stay): (&Key, &Stay)| (*key, is_awake(stay), Arc::clone(&stay.1));
        let (key, is_awake, stay) = self.databases.lock().range((hand, Bound::Unbounded)).next().map(next)?;
        let mut versions = stay.lock();
        let bytes = versions.resident().bytes() + versions.recent_bytes();
        if !is_awake || bytes > floor_bytes || self.budget.has_too_much_recent() {
            versions.sweep(Instant::now());
        } else if versions.waiters() == 0 {
            versions.resident().use_reserve(false);
        }
        drop(versions);
        drop(stay);
        self.remove_if_unused(key);
        Some(key)
    }

    fn remove_if_unused(&self, key: Key) {
        let mut databases = self.databases.lock();
        let unused = |stay: &Stay| !is_awake(stay) && stay.1.lock().is_empty();
        if databases.get(&key).is_some_and(unused) {
            databases.remove(&key);
            self.budget.change(0, DATABASE_BYTES);
        }
    }

    fn remove(&self, key: Key) -> Option<Stay> {
        self.databases.lock().remove(&key).inspect(|_| self.budget.change(0, DATABASE_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use bytes::Bytes;
    use tidewell_core::{DatabaseId, PageNo, Position};

    use super::*;

    const MIB: usize = 1 << 20;

    /// A database that fetches this many pages of 64 KiB while a writer waits.
    fn contended(budget: &Arc<Budget>, page_count: u32) -> Versions {
        let start = Snapshot { position: Position(0), page_count };
        let (mut versions, image) = (Versions::new(start, Resident::new(budget.clone())), vec![0; 64 << 10]);
        versions.begin_wait();
        let image = Bytes::from(image);
        (1..=page_count).for_each(|page| versions.fetched(PageNo(page), Position(0), Position(0), &image));
        versions
    }

    /// How many MiB are left after many visits of the clock.
    fn swept(versions: &mut Versions, now: Instant) -> usize {
        (0..1000).for_each(|_| versions.sweep(now));
        let pages = 1..=versions.tip().page_count;
        pages.filter(|&page| versions.peek(PageNo(page)).is_some()).count().div_ceil(16)
    }

    #[test]
    fn a_database_keeps_its_pages_until_its_writers_have_stopped_waiting() {
        let (budget, now) = (Budget::new(MIB), Instant::now());
        let mut versions = contended(&budget, 64);
        assert_eq!((swept(&mut versions, now), budget.used_bytes()), (4, 0));
        versions.end_wait(now);
        assert_eq!(swept(&mut versions, now + Duration::from_secs(1)), 4);
        assert_eq!(swept(&mut versions, now + Duration::from_secs(10)), 0);
        assert_eq!((budget.used_bytes(), budget.reserved_bytes.load(Relaxed)), (0, 0));
    }

    #[test]
    fn a_fill_takes_free_room_but_none_that_the_clock_has_made() {
        let (mut resident, image) = (Resident::new(Budget::new(MIB)), Bytes::from(vec![0; 4096]));
        let has_room = |resident: &Resident| resident.has_room_to_fill(MIB, false);
        for page in 1..=260 {
            resident.admit_unneeded(PageNo(page), Position(0), image.clone());
            assert_eq!(has_room(&resident), !resident.budget().is_tight());
        }
        while resident.budget().is_tight() {
            resident.sweep();
        }
        assert!(!has_room(&resident));
        (0..4).for_each(|_| resident.sweep());
        assert!(has_room(&resident));
    }

    #[tokio::test]
    async fn awake_databases_keep_a_floor_beside_one_that_reads_on() {
        let (cache, image) = (Cache::new(8 * MIB), Bytes::from(vec![0; 64 << 10]));
        let history = tidewell_wire::row::Row::new(DatabaseId(0), String::new()).history();
        let key = |number| Key { database: DatabaseId(number), replica: false };
        let start = Snapshot { position: Position(0), page_count: 10_000 };
        let mut all = Vec::from_iter((0..5).map(|number| cache.attach(key(number), history, start)));
        let read = async {
            for (versions, page_count) in all.iter().zip([8, 8, 8, 8, 10_000]) {
                for page in 1..=page_count {
                    versions.lock().fetched(PageNo(page), Position(0), Position(0), &image);
                    tokio::task::yield_now().await;
                }
            }
            all.remove(0);
            for page in 1..=1000 {
                all[3].lock().fetched(PageNo(page), Position(0), Position(0), &image);
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            () = cache.run_clock() => {}
            () = read => {}
        }
        assert!(!cache.holds(key(0)), "it has gone to sleep");
        assert!(all[..3].iter().all(|it| (1..=8).all(|page| it.lock().peek(PageNo(page)).is_some())));
        assert!(cache.budget.used_bytes() <= 8 * MIB + image.len());
    }

    #[test]
    fn the_reserve_is_bounded_for_each_database_and_for_all() {
        let (budget, now) = (Budget::new(MIB), Instant::now());
        let mut all = [400, 160, 160, 160].map(|pages| contended(&budget, pages));
        assert_eq!(all.each_mut().map(|versions| swept(versions, now)), [16, 10, 6, 0]);
        drop(all);
        assert_eq!((budget.used_bytes(), budget.reserved_bytes.load(Relaxed)), (0, 0));
    }
}
