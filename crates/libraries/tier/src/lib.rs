//! A page server's disk tier: byte ranges of the store's immutable objects, kept across restarts.
//!
//! Any of it may be lost at any time. A range that is damaged, torn or overwritten is a miss, and so is every range while
//! the disk is late. No caller waits for a write: ranges queue in memory, where reads find them, and are dropped
//! if the queue is full. That a range is here says nothing of whether the store still has it.

mod entry;
mod files;
mod index;
mod short_reads;
mod size;
mod space;
mod writer;

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_direct_io::Readers;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::entry::{Entry, Object};
use crate::files::Files;
use crate::index::{Index, Slot, Source};
use crate::short_reads::{Outcome, ShortReads};
pub use crate::size::Disk;

/// Bytes that were asked for longer ago aren't kept, so a purge need be remembered no longer.
const READ_TIME_MAX: Duration = Duration::from_secs(120);
const READERS: usize = 8;
/// How long anybody waits for the writer.
const PATIENCE: Duration = Duration::from_secs(3);
/// Bounds the memory of many short ranges, and of removals while the disk hangs.
const BACKLOG_MAX: usize = 1 << 16;
/// Bytes that no statement needs get one part in this many of the writes, and may be this far ahead of that.
const UPKEEP_PARTS: u64 = 16;
const UPKEEP_ADVANCE_MAX: Duration = Duration::from_secs(60);
/// Hot writers' uploads use up the allowance and fill the queue. So a part of each is left to uploads as short as this.
const SHORT_UPLOAD_BYTES: u64 = 2 << 20;
const QUEUE_PARTS: u64 = 16;

#[derive(Clone, Debug)]
pub struct Options {
    pub folder: PathBuf,
    /// Without one, the tier is sized from its disk.
    pub limit_bytes: Option<u64>,
    pub write_bytes_per_s: u64,
    /// Memory for ranges that wait to be written.
    pub queue_bytes: u64,
}

/// Why some bytes have passed by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Reads,
    /// An upload or a checkpoint. A hot writer's would wear out the disk, so these have a smaller allowance.
    Upkeep,
}

/// Bytes of an object, on their way to or from the store.
pub struct Passing<'a> {
    pub key: &'a str,
    pub offset: u64,
    pub pieces: &'a [Bytes],
    /// When their request began. They aren't kept if their database has been purged since.
    pub asked: Instant,
    pub purpose: Purpose,
}

#[derive(Default)]
pub struct Counters {
    pub hits: AtomicU64,
    pub misses: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
    /// For want of room in the queue, the allowance or the tier.
    pub dropped_bytes: AtomicU64,
    /// Reads that met damage, an error or a late disk, and rounds of writes that failed.
    pub failures: AtomicU64,
}

pub struct Tier {
    shared: Arc<Shared>,
    readers: Arc<Readers>,
    /// A single leaf would otherwise queue behind the hundred groups that a fill has asked for.
    short_readers: Arc<Readers>,
    short_reads: Arc<ShortReads>,
}

struct Shared {
    options: Options,
    files: OnceLock<Arc<Files>>,
    state: Mutex<State>,
    has_work: Condvar,
    /// How many scrubs are done. It also changes after each of the writer's rounds.
    progress: watch::Sender<u64>,
    counters: Counters,
}

struct State {
    index: Index,
    purged: HashMap<DatabaseId, Instant>,
    upkeep: Allowance,
    /// Free sectors may hold bytes of a purged database.
    is_soiled: bool,
    scrubs_asked: u64,
    /// The writer's last round succeeded.
    is_working: bool,
    is_withheld: bool,
    is_closed: bool,
}

/// Bytes at a steady rate.
struct Allowance {
    bytes_per_s: u64,
    spent_until: Instant,
}

enum Refusal {
    QueueIsFull,
    Other,
}

impl Allowance {
    fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s: bytes_per_s.max(1), spent_until: Instant::now() }
    }

    fn overdraft(&self) -> Duration {
        self.spent_until.saturating_duration_since(Instant::now())
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64)
    }

    fn spend(&mut self, bytes: u64) {
        self.spent_until = self.spent_until.max(Instant::now()) + self.time_for(bytes);
    }
}

impl Shared {
    fn drop_unreadable(&self, slot: Slot, entry: &Entry) {
        let index = &mut self.state.lock().index;
        index.holds(slot, entry).then(|| index.remove(slot));
    }

    fn round_bytes(&self) -> u64 {
        self.options.queue_bytes.div_ceil(8)
    }

    fn has_round(&self, state: &State) -> bool {
        state.index.unwritten_bytes >= self.round_bytes()
    }
}

impl State {
    fn purge(&mut self, database: DatabaseId) {
        let slots: Vec<_> = self.index.of_database(database).map(|(slot, _)| slot).collect();
        slots.iter().for_each(|&slot| self.index.remove(slot));
        // Entries that were evicted earlier have left their bytes too.
        self.is_soiled = true;
    }
}

fn locate(key: &str, range: Range<u64>) -> Option<(Object, Range<u32>)> {
    let range = range.start.try_into().ok()?..range.end.try_into().ok()?;
    Object::of(key).filter(|_| !range.is_empty()).zip(Some(range))
}

impl Tier {
    /// Doesn't touch the disk. The tier is empty and takes nothing until its own thread has read the index.
    pub fn start(options: Options) -> std::io::Result<Self> {
        let state = State {
            index: Index::default(),
            purged: HashMap::new(),
            upkeep: Allowance::new(options.write_bytes_per_s / UPKEEP_PARTS),
            is_soiled: false,
            scrubs_asked: 0,
            is_working: false,
            is_withheld: false,
            is_closed: false,
        };
        let (files, has_work, progress, counters) = Default::default();
        let shared = Arc::new(Shared { options, files, state: state.into(), has_work, progress, counters });
        let tier = Self {
            shared: shared.clone(),
            readers: Readers::new("tier-read", READERS)?.into(),
            short_readers: Readers::new("tier-short", short_reads::BATCHES_AT_ONCE)?.into(),
            short_reads: Arc::default(),
        };
        std::thread::Builder::new().name("tier-write".into()).spawn(|| writer::run(shared))?;
        Ok(tier)
    }

    /// Has it give and take nothing until [`Self::enter_era`].
    pub fn withhold(&self) {
        self.shared.state.lock().is_withheld = true;
    }

    pub fn is_withheld(&self) -> bool {
        self.shared.state.lock().is_withheld
    }

    /// Drops all that was kept in another era of the catalog. A rebuild begins one, and the store may have lost any object
    /// by then. Commits on top of a head that only the tier has would be lost with it.
    pub fn enter_era(&self, era: u64) {
        let state = &mut *self.shared.state.lock();
        state.index.enter_era(era);
        (state.is_withheld, state.is_soiled) = (false, true);
    }

    pub fn counters(&self) -> &Counters {
        &self.shared.counters
    }

    /// It follows the disk's free space.
    pub fn capacity(&self) -> u64 {
        self.shared.state.lock().index.capacity()
    }

    pub fn bytes(&self) -> u64 {
        self.shared.state.lock().index.bytes()
    }

    pub fn entries(&self) -> usize {
        self.shared.state.lock().index.entries()
    }

    /// Of its own objects, and not its ancestors'.
    pub fn bytes_of(&self, database: DatabaseId) -> u64 {
        self.shared.state.lock().index.of_database(database).map(|(_, entry)| u64::from(entry.length)).sum()
    }

    /// Up to `count` of the databases that it holds anything of, in order.
    pub fn databases_from(&self, first: DatabaseId, count: usize) -> Vec<DatabaseId> {
        let index = &self.shared.state.lock().index;
        let next = |last: &DatabaseId| index.first_database_from(DatabaseId(last.0.checked_add(1)?));
        std::iter::successors(index.first_database_from(first), next).take(count).collect()
    }

    /// Doesn't count as a read.
    pub fn missing(&self, key: &str, range: Range<u64>) -> Vec<Range<u64>> {
        let Some((object, range)) = locate(key, range.clone()) else {
            return Vec::from_iter((!range.is_empty()).then_some(range));
        };
        let gaps = self.shared.state.lock().index.missing(object, range);
        gaps.into_iter().map(|gap| gap.start.into()..gap.end.into()).collect()
    }

    pub fn has(&self, key: &str, range: Range<u64>) -> bool {
        self.missing(key, range).is_empty()
    }

    pub async fn get(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        let ((object, range), counters) = (locate(key, range)?, self.counters());
        (!self.shared.state.lock().is_withheld).then_some(())?;
        let Some(sources) = self.shared.state.lock().index.find(object, range.clone()) else {
            counters.misses.fetch_add(1, Relaxed);
            return None;
        };
        let bytes = match &sources[..] {
            [Source::Disk(slot, entry, range)] if range.len() <= short_reads::BYTES_MAX => {
                self.read_short(*slot, entry, range.clone()).await
            }
            _ => self.read(sources, range.len()).await,
        };
        let Some(bytes) = bytes else {
            counters.failures.fetch_add(1, Relaxed);
            return None;
        };
        counters.hits.fetch_add(1, Relaxed);
        counters.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Some(bytes)
    }

    async fn read_short(&self, slot: Slot, entry: &Entry, range: Range<u32>) -> Option<Bytes> {
        match self.short_reads.read((&self.short_readers, self.shared.files.get()?), *entry, range).await {
            Outcome::Read(bytes) => return Some(bytes),
            Outcome::Failed => self.shared.drop_unreadable(slot, entry),
            Outcome::Late => {}
        }
        None
    }

    async fn read(&self, sources: Vec<Source>, length: usize) -> Option<Bytes> {
        let is_queued = sources.iter().all(|source| matches!(source, Source::Queue(_)));
        // Allocated here, so that what stays in the cache is spread over few threads' heaps.
        let (shared, mut bytes) = (self.shared.clone(), Vec::with_capacity(length));
        let read = move || {
            for source in sources {
                match source {
                    Source::Queue(queued) => bytes.extend_from_slice(&queued),
                    Source::Disk(slot, entry, range) => {
                        let read = shared.files.get()?.read(&entry, range, &mut bytes);
                        read.inspect_err(|_| shared.drop_unreadable(slot, &entry)).ok()?;
                    }
                }
            }
            Some(Bytes::from(bytes))
        };
        if is_queued { read() } else { self.readers.run(read).await.flatten() }
    }

    /// Gives whether it has all of the bytes now.
    pub fn keep(&self, passing: &Passing) -> bool {
        self.try_to_keep(passing, self.shared.options.queue_bytes)
            .inspect_err(|_| self.count_dropped(passing))
            .is_ok()
    }

    /// The same, but it waits for room in the queue for as long as the disk makes progress. It leaves half of the
    /// queue to those who can't wait.
    pub async fn keep_in_turn(&self, passing: &Passing<'_>) -> bool {
        let mut progress = self.shared.progress.subscribe();
        loop {
            match self.try_to_keep(passing, self.shared.options.queue_bytes / 2) {
                Err(Refusal::QueueIsFull) if timeout(PATIENCE, progress.changed()).await.is_ok() => {}
                outcome => return outcome.inspect_err(|_| self.count_dropped(passing)).is_ok(),
            }
        }
    }

    fn count_dropped(&self, passing: &Passing) {
        self.counters().dropped_bytes.fetch_add(passing.length(), Relaxed);
    }

    fn try_to_keep(&self, passing: &Passing, queue_bytes: u64) -> Result<(), Refusal> {
        let range = passing.offset..passing.offset + passing.length();
        let (object, range) = locate(passing.key, range).ok_or(Refusal::Other)?;
        let (advance_max, queue_bytes) = match passing.purpose {
            Purpose::Upkeep if passing.length() <= SHORT_UPLOAD_BYTES => {
                (2 * UPKEEP_ADVANCE_MAX, queue_bytes)
            }
            _ => (UPKEEP_ADVANCE_MAX, queue_bytes - queue_bytes / QUEUE_PARTS),
        };
        let admit = || {
            let state = self.shared.state.lock();
            let is_purged = state.purged.get(&object.database()).is_some_and(|&at| at >= passing.asked);
            let is_spent = passing.purpose == Purpose::Upkeep && state.upkeep.overdraft() > advance_max;
            let is_on = state.is_working && !state.is_withheld && state.index.capacity() > 0;
            if !is_on || is_purged || is_spent || passing.asked.elapsed() >= READ_TIME_MAX {
                return Err(Refusal::Other);
            }
            let has_room = state.index.unwritten_bytes < queue_bytes;
            (has_room && state.index.backlog() < BACKLOG_MAX).then_some(state).ok_or(Refusal::QueueIsFull)
        };
        let bytes = match passing.pieces {
            [only] => only.clone(),
            pieces => admit().map(drop).map(|()| pieces.concat().into())?,
        };
        let mut state = admit()?;
        if passing.purpose == Purpose::Upkeep {
            state.upkeep.spend(passing.length());
        }
        let was_empty = state.index.unwritten_bytes == 0;
        let has_all = state.index.add(object, range.start, &bytes, Timestamp::now());
        if was_empty || self.shared.has_round(&state) {
            self.shared.has_work.notify_one();
        }
        has_all.then_some(()).ok_or(Refusal::Other)
    }

    /// Replaces the ranges that a resident uses, which are in order for each key. Room is never made by evicting them.
    pub fn protect<K: AsRef<str>>(
        &self,
        resident: DatabaseId,
        ranges: impl IntoIterator<Item = (K, Vec<Range<u64>>)>,
    ) {
        let located = |(key, ranges): (K, Vec<Range<u64>>)| {
            let narrow = |it: Range<u64>| Some(it.start.try_into().ok()?..it.end.try_into().ok()?);
            Some((Object::of(key.as_ref())?, ranges.into_iter().filter_map(narrow).collect()))
        };
        let objects = ranges.into_iter().filter_map(located).collect();
        self.shared.state.lock().index.protected.set(resident, objects);
    }

    /// Until the result is dropped, room is made last by evicting a database's objects, up to its share of the tier.
    pub fn keep_awake(&self, database: DatabaseId) -> impl Sized + Send + use<> {
        self.shared.state.lock().index.awake.add(database);
        scopeguard::guard(self.shared.clone(), move |shared| shared.state.lock().index.awake.remove(database))
    }

    /// How much it holds of a resident's objects that a restart would lose.
    pub fn unsynced_bytes(&self, resident: DatabaseId) -> u64 {
        self.shared.state.lock().index.unsynced_bytes(resident)
    }

    /// Waits until there are no such bytes, or the disk has failed.
    pub async fn until_synced(&self, resident: DatabaseId) {
        let mut progress = self.shared.progress.subscribe();
        while self.unsynced_bytes(resident) > 0 && self.shared.state.lock().is_working {
            progress.changed().await.ok();
        }
    }

    pub fn release(&self, resident: DatabaseId) {
        self.shared.state.lock().index.protected.set(resident, Default::default());
    }

    /// The residents that may have lost protected bytes since the last call, in no order.
    pub fn take_impaired(&self) -> Vec<DatabaseId> {
        let Index { protected, impaired, .. } = &mut self.shared.state.lock().index;
        protected.users_of(impaired.drain())
    }

    pub fn has_any(&self, key: &str) -> bool {
        Object::of(key).is_some_and(|object| self.shared.state.lock().index.has_any(object))
    }

    /// Says whether the store has lost an object. Room is never made by evicting what is left of such a one.
    pub fn set_last_copy(&self, key: &str, is_last: bool) {
        let copies = &mut self.shared.state.lock().index.last_copies;
        Object::of(key).map(|object| if is_last { copies.insert(object) } else { copies.remove(&object) });
    }

    /// Drops an object that has been deleted.
    pub fn forget(&self, key: &str) {
        self.forget_range(key, 0..u32::MAX.into());
    }

    /// Drops bytes that were damaged when they came, and perhaps some around them.
    pub fn forget_range(&self, key: &str, range: Range<u64>) {
        if let Some((object, range)) = locate(key, range) {
            self.shared.state.lock().index.remove_range(object, range);
        }
    }

    /// Drops all of a database's objects, and whatever of them is on its way here. The writer's next round wipes them.
    pub fn purge(&self, database: DatabaseId) {
        self.release(database);
        self.refuse_late_bytes(database).purge(database);
    }

    /// The same, but for the ranges that residents use.
    pub fn purge_unless_used(&self, database: DatabaseId) {
        let mut state = self.refuse_late_bytes(database);
        state.index.trim(database);
        state.is_soiled = true;
    }

    fn refuse_late_bytes(&self, database: DatabaseId) -> MutexGuard<'_, State> {
        let mut state = self.shared.state.lock();
        if state.purged.len() == state.purged.capacity() {
            state.purged.retain(|_, at| at.elapsed() < READ_TIME_MAX);
            let count = state.purged.len();
            state.purged.reserve(count);
        }
        state.purged.insert(database, Instant::now());
        state
    }

    /// Whether it holds anything of a database that it has held since before that time.
    pub fn has_from_before(&self, database: DatabaseId, time: Timestamp) -> bool {
        self.shared.state.lock().index.of_database(database).any(|(_, entry)| entry.kept_at < time)
    }

    /// Waits until the index has been read and all that was purged is off the disk. Gives false if the disk is too slow.
    pub async fn scrub(&self) -> bool {
        let asked = {
            let mut state = self.shared.state.lock();
            state.scrubs_asked += 1;
            state.scrubs_asked
        };
        self.shared.has_work.notify_one();
        timeout(PATIENCE, self.shared.progress.subscribe().wait_for(|&done| done >= asked)).await.is_ok()
    }

    /// The same, until nothing is queued.
    pub async fn flush(&self) -> bool {
        loop {
            let was_written = self.shared.state.lock().index.unwritten_bytes == 0;
            match self.scrub().await {
                true if !was_written => {}
                is_done => return is_done,
            }
        }
    }
}

impl Passing<'_> {
    fn length(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len() as u64).sum()
    }
}

impl Drop for Tier {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.has_work.notify_one();
    }
}
