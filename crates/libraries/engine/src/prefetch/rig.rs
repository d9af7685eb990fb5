//! The scout's connection.
//!
//! Opening one parses the whole schema, which costs more than its passes, and a cold application sends a dozen requests
//! in a row. So between requests it is one of the host's spares.

use std::sync::Arc;
use std::time::Duration;

use super::pretend::Pretend;
use crate::budget::Budget;
use crate::connection::Connection;
use crate::ffi::fiber;
use crate::files::DatabaseFile;
use crate::{Access, Config, Database};

pub const STATEMENT_TIME: Duration = Duration::from_millis(10);
const MEMORY_BYTES_MAX: u64 = 32 << 20;

/// A connection on [`Pretend`], with a budget of its own.
pub struct Rig {
    pub connection: Connection,
    pub pretend: Arc<Pretend>,
    pub budget: Arc<Budget>,
}

impl Rig {
    /// Gives one that knows the database's present schema, which it reads from real pages.
    pub async fn take(database: &Database, cpu: &mut Duration) -> Option<Self> {
        let (pool, storage) = (database.pool(), database.storage());
        let _turn = pool.scouts_turn().await;
        let pretend = Arc::new(Pretend::new(storage.snapshot().ok()?, storage.page_size()));
        let budget = budget_beside(database.budget());
        let file = DatabaseFile::new(pretend.clone(), budget.clone());
        let connection = fiber::run(&budget, cpu, || pool.take_for_scout(file)).await.ok()?.ok()?;
        connection.file().access = Access::ReadWrite;
        Some(Self { connection, pretend, budget })
    }

    pub fn keep(self, database: &Database) {
        database.pool().give_back_scouts(self.connection);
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
