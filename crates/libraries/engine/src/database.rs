//! The engine of one awake database.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_allocator::prefetch;
use tidewell_budget::{Budget, Reservation};
use tidewell_claims::Claims;

use crate::connection::Footprints;
use crate::monitor::Monitor;
use crate::pool::{Pool, Spares};
use crate::storage::Storage;
use crate::usage::Counts;

/// The engine of one awake database. Cheap to make and to clone. Its `Storage` must not own it.
#[derive(Clone)]
pub struct Engine(Arc<Shared>);

struct Shared {
    storage: Arc<dyn Storage>,
    budget: Arc<Budget>,
    monitor: Arc<Monitor>,
    claims: Claims,
    footprints: Footprints,
    counts: Mutex<Counts>,
    pool: Pool,
}

impl Engine {
    /// It has the spares' `Config`, and shares connections with the others of its team.
    pub fn new(spares: Arc<Spares>, team: Option<&str>, storage: Arc<dyn Storage>) -> Self {
        let budget = Arc::new(spares.budget_for(team));
        Self(Arc::new(Shared {
            pool: Pool::new(storage.clone(), budget.clone(), spares, team),
            storage,
            budget,
            monitor: Arc::default(),
            claims: Claims::default(),
            footprints: Footprints::default(),
            counts: Mutex::default(),
        }))
    }

    /// Starts to bring what every request needs into the processor's cache.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&*self.0);
        prefetch(&*self.0.budget);
        prefetch(&*self.0.monitor);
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

    /// The CPU time of all its requests so far, with those that are still running. Work that ran again counts once.
    pub fn cpu_time(&self) -> Duration {
        self.budget().billed_cpu()
    }

    /// The CPU time of the longest turn whose length nothing foresaw, so that it held no seat of its team's.
    pub fn longest_unseated_turn(&self) -> Duration {
        Duration::from_nanos(self.budget().unseated_ns_max.load(Relaxed))
    }

    pub fn counts(&self) -> Counts {
        *self.0.counts.lock()
    }

    pub fn count(&self, more: Counts) {
        *self.0.counts.lock() += more;
    }

    #[inline]
    pub fn storage(&self) -> &Arc<dyn Storage> {
        &self.0.storage
    }

    #[inline]
    pub fn budget(&self) -> &Arc<Budget> {
        &self.0.budget
    }

    #[inline]
    pub fn claims(&self) -> &Claims {
        &self.0.claims
    }

    pub fn footprints(&self) -> &Footprints {
        &self.0.footprints
    }

    #[inline]
    pub fn pool(&self) -> &Pool {
        &self.0.pool
    }
}
