//! One awake database's pool of connections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_hrana::Error;

use crate::budget::{Budget, Reservation};
use crate::connection::Connection;
use crate::prefetch::Spare;
use crate::rowids::Rowids;
use crate::session::KeysOff;
use crate::{Config, Session, SessionState, Storage};

const IDLE_CONNECTIONS_MAX: usize = 512;
/// Connections beyond the first are closed once they have gone unused for this long.
const SPARE_FOR: Duration = Duration::from_secs(2);
const IN_DEMAND_WITHIN: Duration = Duration::from_millis(1);

/// One awake database. Cheap to make and to clone. Its `Storage` must not own it.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    storage: Arc<dyn Storage>,
    budget: Arc<Budget>,
    /// The most recently used is last, and goes out first, since its caches are the warmest.
    idle: Mutex<VecDeque<(Instant, Connection)>>,
    keys_off: KeysOff,
    rowids: Rowids,
    spare: Spare,
}

impl Database {
    pub fn new(config: Arc<Config>, storage: Arc<dyn Storage>) -> Self {
        Self(Arc::new(Shared {
            storage,
            budget: Budget::new(config).into(),
            idle: Mutex::default(),
            keys_off: KeysOff::default(),
            rowids: Rowids::default(),
            spare: Spare::default(),
        }))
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

    pub(crate) fn storage(&self) -> &Arc<dyn Storage> {
        &self.0.storage
    }

    pub(crate) fn budget(&self) -> &Arc<Budget> {
        &self.0.budget
    }

    pub(crate) fn keys_off(&self) -> &KeysOff {
        &self.0.keys_off
    }

    pub(crate) fn rowids(&self) -> &Rowids {
        &self.0.rowids
    }

    pub(crate) fn spare(&self) -> &Spare {
        &self.0.spare
    }

    pub(crate) fn take_connection(&self) -> Result<Connection, Error> {
        let idle = self.0.idle.lock().pop_back();
        idle.map_or_else(
            || Connection::open(self.0.storage.clone(), &self.0.budget),
            |(since, mut connection)| {
                connection.is_in_demand = since.elapsed() < IN_DEMAND_WITHIN;
                Ok(connection)
            },
        )
    }

    pub(crate) fn return_connection(&self, mut connection: Connection) {
        if !connection.retire() {
            return;
        }
        let now = Instant::now();
        let mut idle = self.0.idle.lock();
        idle.push_back((now, connection));
        // Idle connections must leave the database's memory to the streams that are running.
        let is_tight =
            idle.len() > 1 && self.memory_bytes() > self.0.budget.config.database_memory_bytes_max / 4;
        let unused =
            idle.iter().take_while(|(since, _)| now.saturating_duration_since(*since) > SPARE_FOR).count();
        let surplus = unused.max(usize::from(is_tight || idle.len() > IDLE_CONNECTIONS_MAX));
        let closing: Vec<_> = idle.drain(..surplus).collect();
        drop(idle);
        drop(closing);
    }
}
