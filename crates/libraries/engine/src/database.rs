//! One awake database.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_allocator::prefetch;
use tidewell_budget::{Budget, Config, Reservation};
use tidewell_core::Position;
use tidewell_sql_text::SessionState;

use crate::follow::Follower;
use crate::monitor::Monitor;
use crate::pool::{Pool, Spares};
use crate::rowids::Rowids;
use crate::session::{LoneCopy, Notes, Pushers, Session};
use crate::storage::Storage;
use crate::usage::Counts;

/// One awake database. Cheap to make and to clone. Its `Storage` must not own it.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    storage: Arc<dyn Storage>,
    budget: Arc<Budget>,
    follower: Follower,
    lone_copy: Mutex<Option<LoneCopy>>,
    notes: Notes,
    monitor: Arc<Monitor>,
    rowids: Rowids,
    counts: Mutex<Counts>,
    pushers: Pushers,
    pool: Pool,
}

impl Database {
    /// One that shares no connection with any other.
    pub fn new(config: Arc<Config>, storage: Arc<dyn Storage>) -> Self {
        Self::sharing(Spares::new(config), None, storage)
    }

    /// One that has the spares' `Config`, and shares connections with the others of its team.
    pub fn sharing(spares: Arc<Spares>, team: Option<&str>, storage: Arc<dyn Storage>) -> Self {
        let budget = Arc::new(spares.budget_for(team));
        Self(Arc::new(Shared {
            pool: Pool::new(storage.clone(), budget.clone(), spares, team),
            storage,
            budget,
            follower: Follower::default(),
            lone_copy: Mutex::default(),
            notes: Notes::default(),
            monitor: Arc::default(),
            rowids: Rowids::default(),
            counts: Mutex::default(),
            pushers: Pushers::default(),
        }))
    }

    /// Starts to bring what every request needs into the processor's cache.
    pub fn prefetch(&self) {
        prefetch(&*self.0);
        prefetch(&*self.0.budget);
        prefetch(&*self.0.monitor);
    }

    /// Opens or resumes a stream. It takes a connection only while it needs one.
    pub fn session(&self, state: SessionState) -> Session {
        Session::new(self.clone(), state)
    }

    /// From now on, a statement that runs for long is undone, and fails as `UNAVAILABLE`. Unlike dropping its future,
    /// this never leaves a commit's outcome in doubt.
    pub fn stop(&self) {
        self.0.budget.is_stopped.store(true, Relaxed);
    }

    /// When it is stopped, a statement that has run for long will fail for good, where another compute would start it again.
    pub fn expect_halt(&self) {
        self.0.budget.is_halting.store(true, Relaxed);
    }

    /// Due before any local copy is given this position.
    pub fn note_pull(&self, position: Position) {
        self.0.pushers.note_pull(position);
    }

    pub(crate) fn pushers(&self) -> &Pushers {
        &self.0.pushers
    }

    pub fn monitor(&self) -> &Arc<Monitor> {
        &self.0.monitor
    }

    /// Counts an answer that waits for its client against the limits on memory, until the result is dropped.
    /// Otherwise requests that were admitted together could each leave one behind, without bound.
    pub fn count_answer(&self, bytes: usize) -> Box<dyn Send + Sync> {
        Box::new(Reservation::of(self.budget().clone(), bytes))
    }

    /// What SQLite holds for this database.
    pub fn memory_bytes(&self) -> u64 {
        self.0.budget.memory_bytes()
    }

    /// The CPU time of all its requests so far, with those that are still running.
    pub fn cpu_time(&self) -> Duration {
        Duration::from_nanos(self.budget().cpu_ns.load(Relaxed))
    }

    /// The CPU time of the longest turn whose length nothing foresaw, so that it held no seat of its team's.
    pub fn longest_unseated_turn(&self) -> Duration {
        Duration::from_nanos(self.budget().unseated_ns_max.load(Relaxed))
    }

    pub fn counts(&self) -> Counts {
        *self.0.counts.lock()
    }

    pub(crate) fn count(&self, more: Counts) {
        *self.0.counts.lock() += more;
    }

    pub(crate) fn storage(&self) -> &Arc<dyn Storage> {
        &self.0.storage
    }

    pub(crate) fn budget(&self) -> &Arc<Budget> {
        &self.0.budget
    }

    pub(crate) fn follower(&self) -> &Follower {
        &self.0.follower
    }

    pub(crate) fn lone_copy(&self) -> &Mutex<Option<LoneCopy>> {
        &self.0.lone_copy
    }

    pub(crate) fn notes(&self) -> &Notes {
        &self.0.notes
    }

    pub(crate) fn rowids(&self) -> &Rowids {
        &self.0.rowids
    }

    pub(crate) fn pool(&self) -> &Pool {
        &self.0.pool
    }
}
