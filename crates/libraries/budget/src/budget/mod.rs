//! The threads, memory and spill space that one database's streams hold between them.

mod crowd;
mod team;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64};
use std::task::Context;
use std::time::{Duration, Instant};

use nix::sys::statvfs::statvfs;
use tidewell_hrana::{Error, code};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use self::crowd::Crowd;
pub use self::team::process_memory_bytes;
pub use self::team::{Team, Teams};
use crate::allowance::Allowance;
use crate::config::Config;
use crate::fiber;
use crate::gaps::Gaps;
use crate::keepers::Keepers;
use crate::stopwatch::Stopwatch;

/// A database that holds less than this gets memory from the reserve when the process or its team is at its limit.
const LIGHT_BYTES: i64 = 16 << 20;
/// The same, once such databases have let a team hold as much as the whole process may.
const SLIGHT_BYTES: i64 = 4 << 20;
/// `VACUUM` holds a new copy, a journal, a write buffer and its sorts.
const SPILL_PER_DATABASE_BYTE: u64 = 4;
/// The disk's free space is looked at after each such step, so a team that holds less is never refused for it.
const SPILL_STEP_BYTES: u64 = 128 << 20;
/// How many of a database's waiting writers scout at once. Each holds a connection.
const SCOUTS_IN_LINE_MAX: usize = 256;
const WARY_REQUESTS: u32 = 16;

pub struct Budget {
    pub config: Arc<Config>,
    pub team: Team,
    /// The last refusal of memory was for what other databases hold, or a crowd of this one's requests.
    is_crowded: AtomicBool,
    seats: Arc<Semaphore>,
    crowd: Crowd,
    /// No more CPU time is to be had.
    pub is_stopped: AtomicBool,
    /// That will be because a user has suspended the database.
    pub is_halting: AtomicBool,
    /// Wakes the writers in line when the lock's holder is waiting for the store.
    pub writer_is_stuck: Notify,
    pub scouts_in_line: Semaphore,
    /// So many more requests look for their leaves before they write, unless a writer misses a page meanwhile.
    pub wary_requests: AtomicU32,
    pub guesses: Allowance,
    pub keepers: Keepers,
    pub gaps: Gaps,
    /// What the turns that have ended took.
    cpu_ns: AtomicU64,
    /// The part of that which went to work that was run again.
    waived_ns: AtomicU64,
    /// The most that the rest has been seen to be.
    billed_ns: AtomicU64,
    /// What the longest took that far outran its slice with no seat of the team's.
    pub unseated_ns_max: AtomicU64,
    memory_bytes: AtomicI64,
    spill_bytes: AtomicU64,
    /// How often a temporary file has been refused room.
    pub scratch_refusals: AtomicU64,
    /// Spill space was last refused for this database's own limit, and not for the disk, of which its team has a share.
    pub is_over_spill_limit: AtomicBool,
    database_bytes: AtomicU64,
}

impl Budget {
    /// One that is a team by itself.
    pub fn new(config: Arc<Config>) -> Self {
        Self::within(Teams::new(&config).get(None), config)
    }

    pub fn within(team: Team, config: Arc<Config>) -> Self {
        let seats = Arc::new(Semaphore::new(config.threads_max.get()));
        Self {
            crowd: Crowd::new(config.threads_max.get()),
            config,
            team,
            is_crowded: false.into(),
            seats,
            is_stopped: false.into(),
            is_halting: false.into(),
            writer_is_stuck: Notify::new(),
            scouts_in_line: Semaphore::new(SCOUTS_IN_LINE_MAX),
            wary_requests: WARY_REQUESTS.into(),
            guesses: Allowance::default(),
            keepers: Keepers::default(),
            gaps: Gaps::default(),
            cpu_ns: 0.into(),
            waived_ns: 0.into(),
            billed_ns: 0.into(),
            unseated_ns_max: 0.into(),
            memory_bytes: 0.into(),
            spill_bytes: 0.into(),
            scratch_refusals: 0.into(),
            is_over_spill_limit: false.into(),
            database_bytes: 0.into(),
        }
    }

    /// A writer has missed a page.
    pub fn be_wary(&self) {
        self.wary_requests.store(WARY_REQUESTS, Relaxed);
    }

    /// A budget with its own memory and spill space, whose work takes this one's seats.
    pub fn beside(&self, config: Config) -> Self {
        let mut budget = Self::within(self.team.clone(), Arc::new(config));
        budget.seats = self.seats.clone();
        budget
    }

    /// The right to be running, or queued for a thread. Seats are given out in order.
    pub async fn seat(&self) -> SemaphorePermit<'_> {
        self.seats.acquire().await.expect("the semaphore is never closed")
    }

    pub fn add_cpu(&self, cpu: Duration) {
        self.cpu_ns.fetch_add(cpu.as_nanos() as u64, Relaxed);
    }

    /// Work that took so much is about to run again.
    pub fn waive_cpu(&self, cpu: Duration) {
        self.waived_ns.fetch_add(cpu.as_nanos() as u64, Relaxed);
    }

    /// What its work has taken, but for what was waived. It never goes back, so it stands still until the second run has
    /// caught up.
    pub fn billed_cpu(&self) -> Duration {
        let due = self.cpu_ns.load(Relaxed).saturating_sub(self.waived_ns.load(Relaxed));
        Duration::from_nanos(self.billed_ns.fetch_max(due, Relaxed).max(due))
    }

    /// Counts the CPU time of work that needs no fiber, since each of its polls is short.
    pub async fn count_cpu<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let poll = |context: &mut Context<'_>| {
            let stopwatch = Stopwatch::start(Instant::now());
            let polled = work.as_mut().poll(context);
            self.add_cpu(stopwatch.stop());
            polled
        };
        poll_fn(poll).await
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes.load(Relaxed).max(0) as u64
    }

    pub fn has_memory(&self, more_bytes: i64) -> bool {
        let wanted = self.memory_bytes.load(Relaxed) + more_bytes;
        let teams = (self.team.memory.held() as u64).saturating_add_signed(more_bytes);
        let all_max = self.config.process_memory_bytes_max;
        let all = (self.team.memory.held_by_all() as u64).saturating_add_signed(more_bytes);
        let reserve = self.config.process_reserve_bytes;
        let has_reserve =
            all.saturating_sub(reserve) <= all_max && teams.saturating_sub(reserve / 2) <= all_max;
        let is_light = has_reserve && wanted < if teams <= all_max { LIGHT_BYTES } else { SLIGHT_BYTES };
        let fits_alone = wanted <= self.config.database_memory_bytes_max as i64;
        let fits = fits_alone && (is_light || teams + all <= all_max);
        if !fits {
            let is_crowded = if fits_alone {
                (2 * wanted + LIGHT_BYTES) as u64 <= all_max || !has_reserve && wanted < SLIGHT_BYTES
            } else {
                self.is_crowded_out(fiber::allocated() + more_bytes)
            };
            self.is_crowded.store(is_crowded, Relaxed);
        }
        fits
    }

    /// The error for memory that has just been refused, if that wasn't this database's own doing.
    pub fn crowding(&self) -> Option<Error> {
        let why =
            "the compute's memory for SQL, or the team's or the database's share of it, is in use by others";
        self.is_crowded.swap(false, Relaxed).then(|| Error::refusal(code::OVERLOADED, why, 1000))
    }

    pub fn add_memory(&self, bytes: i64) {
        if bytes != 0 {
            self.memory_bytes.fetch_add(bytes, Relaxed);
            self.team.memory.add(bytes as isize);
        }
    }

    pub fn set_database_bytes(&self, bytes: u64) {
        self.database_bytes.store(bytes, Relaxed);
    }

    /// False is a refusal, and nothing was taken.
    pub fn take_spill(&self, bytes: u64) -> bool {
        let limit = self.config.spill_bytes_max + SPILL_PER_DATABASE_BYTE * self.database_bytes.load(Relaxed);
        let take = |held| Some(held + bytes).filter(|&sum| sum <= limit);
        let Ok(held) = self.spill_bytes.fetch_update(Relaxed, Relaxed, take) else {
            self.is_over_spill_limit.store(true, Relaxed);
            return false;
        };
        let teams = self.team.spill.add(bytes as isize) as u64;
        let is_refused = teams / SPILL_STEP_BYTES != (teams + bytes) / SPILL_STEP_BYTES
            && self.has_less_free(self.config.spill_reserve_bytes.saturating_add(teams.saturating_sub(held)));
        if is_refused {
            self.is_over_spill_limit.store(false, Relaxed);
            self.return_spill(bytes);
        }
        !is_refused
    }

    fn has_less_free(&self, bytes: u64) -> bool {
        statvfs(&self.config.spill_dir)
            .is_ok_and(|disk| disk.blocks_available() * disk.fragment_size() < bytes)
    }

    pub fn return_spill(&self, bytes: u64) {
        self.spill_bytes.fetch_sub(bytes, Relaxed);
        self.team.spill.add(-(bytes as isize));
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.add_memory(-self.memory_bytes.load(Relaxed));
        self.guesses.renew(&self.config);
    }
}

/// Memory that the engine holds outside SQLite, counted against a budget until it is dropped.
pub struct Reservation {
    pub budget: Arc<Budget>,
    bytes: usize,
}

impl Reservation {
    /// Counting goes in whole steps, so that small work touches no shared counter.
    const STEP_BYTES: usize = 64 << 10;

    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, bytes: 0 }
    }

    /// For memory that is already in use, and so can't be refused.
    pub fn of(budget: Arc<Budget>, bytes: usize) -> Self {
        let bytes = bytes - bytes % Self::STEP_BYTES;
        budget.add_memory(bytes as i64);
        Self { budget, bytes }
    }

    /// Counts every byte. `None` is a refusal.
    pub fn exactly(budget: &Arc<Budget>, bytes: usize) -> Option<Self> {
        budget.has_memory(bytes as i64).then(|| {
            budget.add_memory(bytes as i64);
            Self { budget: budget.clone(), bytes }
        })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// As [`Self::resize`], for work that only saves time, and must leave its database's statements their memory.
    pub fn resize_if_spare(&mut self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.bytes);
        let is_spare =
            || self.budget.memory_bytes() + more as u64 <= self.budget.config.database_memory_bytes_max / 4;
        (more < Self::STEP_BYTES || is_spare()) && self.resize(bytes)
    }

    /// False is a refusal, and nothing changed.
    #[inline]
    pub fn resize(&mut self, bytes: usize) -> bool {
        let bytes = bytes - bytes % Self::STEP_BYTES;
        let growth = bytes as i64 - self.bytes as i64;
        if growth > 0 && !self.budget.has_memory(growth) {
            return false;
        }
        self.budget.add_memory(growth);
        self.bytes = bytes;
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing is written, so a database can hold more than any disk has free.
    #[test]
    fn a_database_must_leave_as_much_of_the_disk_free_as_its_teams_others_hold() {
        const HUGE: u64 = 1 << 60;
        let config =
            Config { spill_bytes_max: 2 * HUGE, spill_reserve_bytes: 0, ..Config::new(std::env::temp_dir()) };
        let config = Arc::new(config);
        let (first, stranger) = (Budget::new(config.clone()), Budget::new(config.clone()));
        let second = Budget::within(first.team.clone(), config);
        assert!(first.take_spill(HUGE) && first.take_spill(SPILL_STEP_BYTES));
        assert!(!second.take_spill(SPILL_STEP_BYTES) && stranger.take_spill(SPILL_STEP_BYTES));
        first.return_spill(HUGE + SPILL_STEP_BYTES);
        assert!(second.take_spill(SPILL_STEP_BYTES));
    }
}
