//! The scout's connection, and how one is kept for its database's next request.
//!
//! Opening it parses the whole schema, which costs more than its passes, and a cold application sends a dozen requests
//! in a row. All databases share one small allowance for those that are kept, so being awake costs no more for it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tidewell_hrana::Error;

use super::pretend::Pretend;
use crate::budget::Budget;
use crate::connection::Connection;
use crate::ffi::fiber;
use crate::{Access, Config, Database, MemoryStorage, Storage};

pub const STATEMENT_TIME: Duration = Duration::from_millis(10);
const MEMORY_BYTES_MAX: u64 = 32 << 20;
const ALL_KEPT_BYTES_MAX: u64 = 32 << 20;

static KEPT: LazyLock<Mutex<Cache<u64, Rig, ByBytes>>> =
    LazyLock::new(|| Cache::with_weighter(ALL_KEPT_BYTES_MAX, ByBytes).into());

struct ByBytes;

impl Weighter<u64, Rig> for ByBytes {
    fn weight(&self, _: &u64, rig: &Rig) -> u64 {
        rig.bytes
    }
}

/// One database's place among the kept connections.
pub(crate) struct Spare(u64);

impl Default for Spare {
    fn default() -> Self {
        static LAST: AtomicU64 = AtomicU64::new(0);
        Self(LAST.fetch_add(1, Relaxed))
    }
}

impl Spare {
    fn take(&self) -> Option<Rig> {
        KEPT.lock().remove(&self.0).map(|(_, rig)| rig)
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        self.take();
    }
}

/// A connection on [`Pretend`], with a budget of its own.
pub struct Rig {
    pub connection: Connection,
    pub pretend: Arc<Pretend>,
    pub budget: Arc<Budget>,
    /// What it held when it was last kept.
    bytes: u64,
}

impl Rig {
    /// Gives one that knows the database's present schema, which it reads from real pages.
    pub async fn take(database: &Database, cpu: &mut Duration) -> Option<Self> {
        let (kept, storage) = (database.spare().take(), database.storage());
        let real = storage.snapshot().ok()?;
        let budget = kept.as_ref().map_or_else(|| budget_beside(database.budget()), |rig| rig.budget.clone());
        let ready = || {
            let mut rig = match kept {
                Some(rig) => {
                    rig.pretend.stop_pretending(real);
                    rig
                }
                None => {
                    let pretend = Arc::new(Pretend::new(real, storage.page_size()));
                    let connection = Connection::open(pretend.clone(), &budget)?;
                    Self { connection, pretend, budget: budget.clone(), bytes: 0 }
                }
            };
            rig.connection.file().access = Access::ReadWrite;
            rig.connection.begin_statement()?;
            rig.connection.end_statement();
            Ok::<_, Error>(rig)
        };
        fiber::run(&budget, cpu, ready).await.ok()?.ok()
    }

    pub fn keep(mut self, database: &Database) {
        // A snapshot would hold back its database's changes.
        let Ok(empty) = MemoryStorage::new(self.pretend.page_size()).snapshot() else { return };
        self.pretend.stop_pretending(empty);
        let is_sound = fiber::run_cancelled(&self.budget, || {
            self.connection.handle().empty_page_cache();
            self.connection.retire()
        });
        if is_sound {
            self.bytes = self.budget.memory_bytes().max(1);
            KEPT.lock().insert(database.spare().0, self);
        }
    }
}

fn budget_beside(own: &Budget) -> Arc<Budget> {
    Arc::new(own.beside(Config {
        statement_time_max: STATEMENT_TIME,
        statement_time_per_gib: Duration::ZERO,
        database_memory_bytes_max: MEMORY_BYTES_MAX,
        spill_from_bytes: MEMORY_BYTES_MAX as usize / 16,
        database_bytes_max: u64::MAX,
        scout_after: None,
        ..Config::clone(&own.config)
    }))
}
