//! The scout's connection.
//!
//! Opening one parses the whole schema, which costs more than its passes, and a cold application sends a dozen requests
//! in a row. So between requests it is one of the host's spares.

use std::sync::Arc;
use std::time::Duration;

use tidewell_budget::{Budget, Config, fiber};
use tidewell_engine::{Access, Connection, DatabaseFile, Engine, Prepared, Snapshot};
use tidewell_hrana::Stmt;
use tidewell_sql_text::Kind;
use tidewell_sqlite::Statement;

use super::pretend::Pretend;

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
    pub async fn take(database: &Engine, cpu: &mut Duration) -> Option<Self> {
        let (pool, storage) = (database.pool(), database.storage());
        let _turn = pool.scouts_turn().await;
        let pretend = Arc::new(Pretend::new(storage.snapshot().ok()?, storage.page_size()));
        let budget = budget_beside(database.budget());
        let file = DatabaseFile::new(pretend.clone(), budget.clone());
        let connection = fiber::run(&budget, cpu, || pool.take_for_scout(file)).await.ok()?.ok()?;
        connection.file().access = Access::ReadWrite;
        Some(Self { connection, pretend, budget })
    }

    /// Runs `work` as one statement on a new pretence of `real`, in which it may miss `window` pages.
    pub fn attempt<T>(
        &mut self,
        real: &Arc<dyn Snapshot>,
        kind: Kind,
        window: usize,
        rows_wanted: Option<usize>,
        work: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        self.pretend.begin(real, kind, window, rows_wanted);
        self.within_statement(|rig| {
            if rows_wanted.is_none() {
                return work(rig);
            }
            rig.connection.run_own("PRAGMA cache_size = 0", &[]).ok()?;
            let outcome = work(rig);
            rig.connection.run_own("PRAGMA cache_size = -2000", &[]).ok().and(outcome)
        })
    }

    pub fn within_statement<T>(&mut self, work: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let outcome = self.connection.begin_statement().ok().and_then(|()| work(self));
        self.connection.end_statement();
        outcome
    }

    /// Runs a statement until it ends or fails, and keeps it for the next time.
    pub fn step_through(
        &mut self,
        mut prepared: Prepared,
        stmt: &Stmt,
        mut each_row: impl FnMut(&mut Statement),
    ) {
        if prepared.matches_patterns {
            fiber::expect_patterns();
        }
        if tidewell_sqlite::bind(&mut prepared.statement, stmt).is_ok() {
            while prepared.statement.step().is_ok_and(|has_row| has_row) {
                self.pretend.count_row();
                each_row(&mut prepared.statement);
            }
        }
        self.connection.put_back(prepared);
    }

    pub fn keep(self, database: &Engine) {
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
