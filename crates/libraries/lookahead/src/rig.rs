//! The scout's connection.
//!
//! Opening one parses the whole schema, which costs more than its passes, and a cold application sends a dozen requests
//! in a row. So between requests it is one of the host's spares.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use tidewell_budget::{Budget, Config, fiber};
use tidewell_core::PageNo;
use tidewell_engine::{Access, Connection, DatabaseFile, Engine, Prepared, Random, Routes, Seed, Snapshot};
use tidewell_hrana::Stmt;
use tidewell_sql_text::{self as sql, Kind};
use tidewell_sqlite::{Statement, sys};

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

    /// Has one do some work of a request's on a fiber. It holds no snapshot afterwards.
    pub async fn lend<T: Send>(database: &Engine, work: impl FnOnce(&mut Self) -> T + Send) -> Option<T> {
        let mut cpu = scopeguard::guard(Duration::ZERO, |cpu| database.budget().add_cpu(cpu));
        Self::lend_timed(database, &mut cpu, work).await
    }

    /// The same for work whose time is no part of the database's.
    pub async fn lend_timed<T: Send>(
        database: &Engine,
        cpu: &mut Duration,
        work: impl FnOnce(&mut Self) -> T + Send,
    ) -> Option<T> {
        let mut rig = Self::take(database, cpu).await?;
        let outcome = fiber::run(&rig.budget.clone(), cpu, || work(&mut rig)).await.ok()?;
        rig.keep(database);
        Some(outcome)
    }

    /// Gives a statement's routes, and the pages that it missed. `seed` is that of the first statement to be tried.
    pub fn try_out(
        &mut self,
        real: &Arc<dyn Snapshot>,
        trial: Trial<'_>,
        seed: Seed,
        window: usize,
        rows_wanted: Option<usize>,
    ) -> (Routes, Vec<PageNo>) {
        self.connection.hooks().random.replace(Random::replaying(seed.later_by(trial.index)).into());
        let routes = self.attempt(real, trial.kind, window, rows_wanted, |it| run_trial(it, trial));
        (routes.unwrap_or_default(), self.pretend.take_missed())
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

fn run_trial(rig: &mut Rig, Trial { text, sql, kind, stmt, .. }: Trial<'_>) -> Option<Routes> {
    let connection = &mut rig.connection;
    let mut prepared = connection.take_cached(text).or_else(|| {
        set_lenient(connection, false);
        connection.prepare(text, &past_constraints(sql), kind).ok()
    })?;
    let routes = prepared.routes(connection, sql, stmt);
    if kind != Kind::Query {
        set_lenient(connection, true);
    }
    rig.step_through(prepared, stmt, |_| {});
    Some(routes)
}

/// While lenient, SQLite goes on when an index lacks a row's entry, as a made-up leaf does. It would then also
/// accept writes to the schema, so a statement is always first prepared without it.
fn set_lenient(connection: &Connection, on: bool) {
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_DEFENSIVE, !on);
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_WRITABLE_SCHEMA, on);
}

/// `sql` is the one statement within `text`.
#[derive(Clone, Copy)]
pub struct Trial<'a> {
    pub text: &'a str,
    pub sql: &'a str,
    pub kind: Kind,
    pub stmt: &'a Stmt,
    /// How many statements come before it.
    pub index: usize,
}

/// An empty row breaks `NOT NULL`, which would end an UPDATE at the first of them.
fn past_constraints(sql: &str) -> Cow<'_, str> {
    let mut tokens = sql::tokens(sql);
    match tokens.next() {
        Some(verb) if verb.is("UPDATE") && !tokens.accept("OR") => {
            format!("UPDATE OR IGNORE {}", &sql[verb.end()..]).into()
        }
        _ => sql.into(),
    }
}
