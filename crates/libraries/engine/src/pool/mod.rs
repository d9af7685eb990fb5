//! Where one database's streams and scouts get their connections.
//!
//! A stream takes one of the database's idle connections, or a [spare](spares), or opens one. Opening parses the whole
//! schema. Where that is large, requests open connections one at a time, and those behind take what comes free
//! meanwhile. So a burst opens as many as it has time to, and not one for each request.

mod spares;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use spares::Member;
pub use spares::Spares;
use tidewell_budget::{Budget, fiber};
use tidewell_hrana::{Error, code};
use tokio::sync::{Mutex as Turns, MutexGuard as Turn};
use tokio::time::{sleep, timeout};

use crate::connection::{Connection, Role};
use crate::files::DatabaseFile;
use crate::storage::Storage;

const IDLE_CONNECTIONS_MAX: usize = 512;
/// Connections beyond the first are closed once they have gone unused for this long.
const IDLE_FOR: Duration = Duration::from_secs(2);
const IN_DEMAND_WITHIN: Duration = Duration::from_millis(4);
/// A connection that makes large commits this often would free and allocate hundreds of pages for each.
const STEADY_WITHIN: Duration = Duration::from_millis(250);
/// A new connection with less takes under a millisecond to open, and a thousand of them fit in a database's memory.
const LARGE_BYTES: usize = 512 << 10;
const TURN_WAIT_MAX: Duration = Duration::from_secs(10);
/// How often the request whose turn it is looks for an idle connection, while there is no memory for another.
const LOOK_EVERY: Duration = Duration::from_millis(5);

pub struct Pool {
    storage: Arc<dyn Storage>,
    budget: Arc<Budget>,
    /// The most recently used is last, and goes out first, since its caches are the warmest.
    idle: Mutex<VecDeque<(Instant, Connection)>>,
    spares: Member,
    /// What the latest connection held when it came. Zero before the first.
    connection_bytes: AtomicUsize,
    stream_turns: Turns<()>,
    scout_turns: Turns<()>,
    has_served: AtomicBool,
}

impl Pool {
    pub fn new(
        storage: Arc<dyn Storage>,
        budget: Arc<Budget>,
        spares: Arc<Spares>,
        team: Option<&str>,
    ) -> Self {
        Self {
            storage,
            budget,
            idle: Mutex::default(),
            spares: Member::new(spares, team),
            connection_bytes: 0.into(),
            stream_turns: Turns::default(),
            scout_turns: Turns::default(),
            has_served: false.into(),
        }
    }

    /// The write lock's holder waits for no turn, since others may be holding connections while they wait for it.
    pub fn take(&self, holds_lock: bool) -> Result<Connection, Error> {
        fiber::take_allocated();
        if let Some(idle) = self.take_idle() {
            return Ok(idle);
        }
        let mut file = DatabaseFile::new(self.storage.clone(), self.budget.clone());
        // Before the turn, so that if pages can't be had, the requests find that out together.
        file.begin_statement()?;
        file.end_statement(true);
        let turn = if holds_lock || self.is_small() { None } else { Some(self.wait_for_turn()?) };
        if let Some(idle) = self.take_idle() {
            return Ok(idle);
        }
        let _turn = turn.filter(|_| !self.is_small());
        let connection = self.spares.connect(Role::Stream, file)?;
        self.connection_bytes.store(connection.bytes(), Relaxed);
        Ok(connection)
    }

    fn take_idle(&self) -> Option<Connection> {
        let (since, mut connection) = self.idle.lock().pop_back()?;
        tidewell_allocator::prefetch(&**connection.handle());
        let idled = since.elapsed();
        connection.is_steady = idled < STEADY_WITHIN;
        connection.demand = match (idled < IN_DEMAND_WITHIN, connection.is_steady) {
            (true, _) => connection.demand.saturating_add(1),
            (false, true) => connection.demand / 2,
            (false, false) => 0,
        };
        let was_large = std::mem::take(&mut connection.file().made_large_commit);
        connection.follows_large_commit = was_large && connection.is_steady;
        Some(connection)
    }

    fn is_small(&self) -> bool {
        (1..LARGE_BYTES).contains(&self.connection_bytes.load(Relaxed))
    }

    /// A turn comes with an idle connection, or the memory for another. A quarter is left for the running statements.
    fn wait_for_turn(&self) -> Result<Turn<'_, ()>, Error> {
        let has_room = || {
            let (held, bytes) = (self.budget.memory_bytes(), self.connection_bytes.load(Relaxed) as u64);
            self.is_small()
                || held < bytes
                || held + bytes <= self.budget.config.database_memory_bytes_max / 4 * 3
        };
        let turn = async {
            let turn = self.stream_turns.lock().await;
            while self.idle.lock().is_empty() && !has_room() {
                sleep(LOOK_EVERY).await;
            }
            turn
        };
        let message = "the database has no memory or time for more connections to its large schema";
        fiber::block_on(timeout(TURN_WAIT_MAX, turn))?
            .map_err(|_| Error::refusal(code::OVERLOADED, message, 1000))
    }

    pub fn give_back(&self, mut connection: Connection) {
        // Many wakes are one request. A second takes it back, unless another database has needed it.
        if !self.has_served.swap(true, Relaxed) && connection.source().is_some() && !self.is_awaited() {
            return self.spares.leave(Role::Stream, connection);
        }
        if !connection.retire() {
            return;
        }
        let now = Instant::now();
        let mut idle = self.idle.lock();
        idle.push_back((now, connection));
        // Idle connections must leave the database's memory to the streams that are running.
        let is_tight = idle.len() > 1
            && self.budget.memory_bytes() > self.budget.config.database_memory_bytes_max / 4
            && !self.is_awaited();
        let unused =
            idle.iter().take_while(|(since, _)| now.saturating_duration_since(*since) > IDLE_FOR).count();
        let surplus = unused.max(usize::from(is_tight || idle.len() > IDLE_CONNECTIONS_MAX));
        let closing: Vec<_> = idle.drain(..surplus).collect();
        drop(idle);
        drop(closing);
    }

    fn is_awaited(&self) -> bool {
        self.stream_turns.try_lock().is_err()
    }

    /// To be held while [`Pool::take_for_scout`] runs.
    pub async fn scouts_turn(&self) -> Option<Turn<'_, ()>> {
        if self.is_small() { None } else { Some(self.scout_turns.lock().await) }
    }

    pub fn take_for_scout(&self, file: DatabaseFile) -> Result<Connection, Error> {
        self.spares.connect(Role::Scout, file)
    }

    pub fn give_back_scouts(&self, connection: Connection) {
        self.spares.leave(Role::Scout, connection);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(connection) = self.take_idle().filter(|connection| connection.source().is_some()) {
            self.spares.leave(Role::Stream, connection);
        }
    }
}
