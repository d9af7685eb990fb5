//! The scout: a throwaway run of the rest of a request, which finds the page faults that don't depend on each other.
//!
//! It starts only when a real fault has lasted long enough to be a trip to the store, and runs beside the real
//! statement, which never waits for it. A pass runs each statement on [`Pretend`] and asks for all the pages that it
//! missed. When some have arrived, the next pass gets further. It can't shorten a chain of dependent faults.
//!
//! It has a connection, a storage and a budget of its own, and is dropped with the request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewell_core::PageNo;
use tidewell_hrana::{Batch, Error, Step, Stmt, StreamRequest};
use tokio::sync::Notify;

use super::pretend::Pretend;
use crate::budget::Budget;
use crate::connection::Connection;
use crate::ffi::fiber;
use crate::sql::{self, Kind};
use crate::{Access, Config, Database, Snapshot};

const STATEMENTS_MAX: usize = 256;
const STATEMENT_TIME_MAX: Duration = Duration::from_millis(10);
const PASS_TIME_MAX: Duration = Duration::from_millis(50);
/// The CPU time of all of one request's passes. A join makes one for nearly every page that arrives.
const TIME_MAX: Duration = Duration::from_millis(250);
const MEMORY_BYTES_MAX: u64 = 32 << 20;
/// Pages that arrive this close together share a pass.
const GATHER: Duration = Duration::from_millis(3);

static NO_ARGUMENTS: LazyLock<Stmt> = LazyLock::new(Stmt::default);

/// How a real run tells its scout where it has got to, and that it is stuck.
#[derive(Default)]
pub(crate) struct Lookout {
    place: AtomicU64,
    stuck: Notify,
}

impl Lookout {
    /// `step` counts a batch's steps, or a script's statements.
    pub fn reach(&self, request: u32, step: u32) {
        self.place.store(u64::from(request) << 32 | u64::from(step), Relaxed);
    }

    pub fn call(&self) {
        self.stuck.notify_one();
    }
}

/// What the real run is working through.
#[derive(Clone, Copy)]
pub(crate) enum Plan<'a> {
    Pipeline(&'a [StreamRequest]),
    Cursor(&'a Batch),
}

impl<'a> Plan<'a> {
    /// The text of the statement that is sure to run first, if it is given directly.
    pub fn first(self) -> Option<&'a str> {
        let batch = match self {
            Self::Cursor(batch) => batch,
            Self::Pipeline(requests) => {
                match requests.iter().find(|it| !matches!(it, StreamRequest::StoreSql { .. }))? {
                    StreamRequest::Execute { stmt } => return stmt.sql.as_deref(),
                    StreamRequest::Batch { batch } => batch,
                    _ => return None,
                }
            }
        };
        batch.steps.first().filter(|step| step.condition.is_none())?.stmt.sql.as_deref()
    }

    /// The statements from the lookout's place on, whatever their conditions.
    fn rest(self, lookout: &Lookout, stored: &'a BTreeMap<i32, Arc<str>>) -> Vec<(&'a str, &'a Stmt)> {
        let place = lookout.place.load(Relaxed);
        let (first_request, first_step) = ((place >> 32) as usize, place as u32 as usize);
        let mut stored: BTreeMap<_, &str> = stored.iter().map(|(id, text)| (*id, &**text)).collect();
        let mut rest = Vec::new();
        let text_of = |sql: &'a Option<String>, id: Option<i32>, stored: &BTreeMap<i32, &'a str>| {
            sql.as_deref().or_else(|| stored.get(&id?).copied())
        };
        let mut add = |text: Option<&'a str>, stmt: &'a Stmt| {
            rest.extend(text.filter(|_| rest.len() < STATEMENTS_MAX).map(|text| (text, stmt)));
        };
        match self {
            Self::Cursor(batch) => {
                for Step { stmt, .. } in batch.steps.iter().skip(first_step) {
                    add(text_of(&stmt.sql, stmt.sql_id, &stored), stmt);
                }
            }
            Self::Pipeline(requests) => {
                for (index, request) in requests.iter().enumerate() {
                    match request {
                        StreamRequest::StoreSql { sql_id, sql } => _ = stored.insert(*sql_id, sql),
                        _ if index < first_request => {}
                        StreamRequest::Execute { stmt } => {
                            add(text_of(&stmt.sql, stmt.sql_id, &stored), stmt)
                        }
                        StreamRequest::Batch { batch } => {
                            let done = if index == first_request { first_step } else { 0 };
                            for Step { stmt, .. } in batch.steps.iter().skip(done) {
                                add(text_of(&stmt.sql, stmt.sql_id, &stored), stmt);
                            }
                        }
                        StreamRequest::Sequence { sql, sql_id } => {
                            let done = if index == first_request { first_step } else { 0 };
                            let script = text_of(sql, *sql_id, &stored).unwrap_or_default();
                            let texts = sql::statements(script).skip(done).take(STATEMENTS_MAX);
                            texts.for_each(|text| add(Some(text), &NO_ARGUMENTS));
                        }
                        _ => {}
                    }
                }
            }
        }
        rest
    }
}

/// Scouts for one request. It ends when it has used its time, or on any failure, which the real run will meet itself.
pub(crate) async fn scout(
    database: &Database,
    lookout: &Lookout,
    plan: Plan<'_>,
    stored: &BTreeMap<i32, Arc<str>>,
) -> Option<()> {
    lookout.stuck.notified().await;
    explore(database, lookout, plan, stored, true).await
}

/// Scouts for a writer that is in line for the lock, once the holder is stuck. Otherwise each writer's faults would
/// begin only at its turn, and a cold database would commit once for each trip to the store.
pub(crate) async fn scout_in_line(
    database: &Database,
    plan: Plan<'_>,
    stored: &BTreeMap<i32, Arc<str>>,
) -> Option<()> {
    database.budget().writer_is_stuck.notified().await;
    let _place = database.budget().scouts_in_line.acquire().await;
    Box::pin(explore(database, &Lookout::default(), plan, stored, false)).await
}

/// With `stay`, it waits for the real run to get stuck again when it has nothing more to fetch.
async fn explore(
    database: &Database,
    lookout: &Lookout,
    plan: Plan<'_>,
    stored: &BTreeMap<i32, Arc<str>>,
    stay: bool,
) -> Option<()> {
    let storage = database.storage();
    let budget = Arc::new(database.budget().beside(Config {
        statement_time_max: STATEMENT_TIME_MAX,
        statement_time_per_gib: Duration::ZERO,
        database_memory_bytes_max: MEMORY_BYTES_MAX,
        database_bytes_max: u64::MAX,
        scout_after: None,
        ..Config::clone(&database.budget().config)
    }));
    let mut cpu = Duration::ZERO;
    let pretend = Arc::new(Pretend::new(storage.snapshot().ok()?, storage.page_size()));
    let mut connection = fiber::run(&budget, &mut cpu, || open(&pretend, &budget)).await.ok()?.ok()?;
    let mut asked = BTreeSet::new();
    let mut arriving = FuturesUnordered::new();
    while cpu < TIME_MAX {
        let real = storage.snapshot().ok()?;
        let pass = || pass(&mut connection, &pretend, &real, &plan.rest(lookout, stored));
        for page in fiber::run(&budget, &mut cpu, pass).await.ok()? {
            if asked.insert(page) {
                let real = real.clone();
                arriving.push(async move { real.read(page).await.ok() });
            }
        }
        if arriving.is_empty() {
            stay.then(|| lookout.stuck.notified())?.await;
        } else {
            arriving.next().await??;
            tokio::time::sleep(GATHER).await;
            while arriving.next().now_or_never().flatten().is_some() {}
        }
    }
    None
}

/// The first statement's beginning reads the schema, from real pages.
fn open(pretend: &Arc<Pretend>, budget: &Arc<Budget>) -> Result<Connection, Error> {
    let mut connection = Connection::open(pretend.clone(), budget)?;
    connection.file().access = Access::ReadWrite;
    connection.begin_statement()?;

    connection.end_statement();
    Ok(connection)
}

/// Gives the pages that were missed, having asked for them.
fn pass(
    connection: &mut Connection,
    pretend: &Pretend,
    real: &Arc<dyn Snapshot>,
    statements: &[(&str, &Stmt)],
) -> Vec<PageNo> {
    let mut missed = Vec::new();
    for (text, stmt) in statements {
        let Some(sql) = sql::statements(text).next() else { continue };
        let kind = Kind::of(sql);
        if fiber::is_cancelled() || fiber::cpu_time() > PASS_TIME_MAX {
            break;
        }
        if matches!(kind, Kind::Query | Kind::Insert | Kind::UpdateOrDelete) {
            pretend.begin(real, kind);
            _ = try_out(connection, text, sql, kind, stmt);
            connection.end_statement();
            let pages = pretend.take_missed();
            real.prefetch(&pages);
            missed.extend(pages);
        }
    }
    missed
}

fn try_out(connection: &mut Connection, text: &str, sql: &str, kind: Kind, stmt: &Stmt) -> Result<(), Error> {
    connection.begin_statement()?;
    let mut prepared =
        connection.take_cached(text).map_or_else(|| connection.prepare(text, sql, kind), Ok)?;
    if prepared.matches_patterns {
        fiber::expect_patterns();
    }
    if sql::bind(&mut prepared.statement, stmt).is_ok() {
        while prepared.statement.step().is_ok_and(|has_row| has_row) {}
    }
    connection.put_back(prepared);
    Ok(())
}
