//! Work for one database that no compute does: reading its trees, loading its schema, or running its SQL on a file.
//!
//! A job follows its work onto every one of the [threads](crate::threads). So what the job holds lasts until the last of them
//! has ended, their CPU is counted, a crash in them names the database, and they can see that the caller has gone.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_budget::{Budget, Config, Stopwatch, Teams, fiber};
use tidewell_core::DatabaseId;
use tidewell_sqlite::crash::{blamed, carry_blame};
use tokio_util::sync::CancellationToken;

/// For the SQL of a process that runs no jobs, such as the command line.
const SQL_BYTES_BY_DEFAULT: u64 = 2 << 30;

pub struct Job {
    pub database: DatabaseId,
    /// Its SQL takes this team's share of `sql_bytes_max`.
    pub team: Option<String>,
    /// SQLite's memory, for all of the process's jobs together.
    pub sql_bytes_max: u64,
    /// Its turns and its room.
    pub held: Box<dyn Send + Sync>,
    pub count_cpu: Box<dyn Fn(Duration) + Send + Sync>,
}

struct Running {
    job: Job,
    abandoned: CancellationToken,
}

tokio::task_local! {
    static CURRENT: Arc<Running>;
}

/// SQLite's memory is in use by others, so the same work may fit later.
#[derive(Debug, thiserror::Error)]
#[error("the memory for SQL, or the team's share of it, is in use")]
pub struct Crowded;

impl Job {
    /// The caller has gone once this future is dropped.
    pub async fn run<F: Future>(self, work: F) -> F::Output {
        let running = Arc::new(Running { job: self, abandoned: CancellationToken::new() });
        let _caller = running.abandoned.drop_guard_ref();
        let mut work = pin!(blamed(running.job.database, CURRENT.scope(running.clone(), work)));
        poll_fn(|context| running.timed(|| work.as_mut().poll(context))).await
    }
}

impl Running {
    fn timed<T>(&self, work: impl FnOnce() -> T) -> T {
        let stopwatch = Stopwatch::start(Instant::now());
        let result = work();
        (self.job.count_cpu)(stopwatch.stop());
        result
    }
}

fn current() -> Option<Arc<Running>> {
    CURRENT.try_with(Arc::clone).ok()
}

/// Keeps work in the present job, on whichever thread it runs.
pub(crate) fn carry<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let running = current();
    carry_blame(move || match running {
        Some(running) => CURRENT.sync_scope(running.clone(), || running.timed(work)),
        None => work(),
    })
}

/// It is cancelled once nobody waits for the present job.
pub(crate) fn abandonment() -> CancellationToken {
    current().map_or_else(CancellationToken::new, |running| running.abandoned.clone())
}

/// Whether nobody waits for the present job any more.
pub fn is_abandoned() -> bool {
    CURRENT.try_with(|running| running.abandoned.is_cancelled()).unwrap_or(false)
}

/// The team whose share of SQLite's memory the present job takes, and how much there is for all.
pub(crate) fn share_of_sql() -> (Option<String>, u64) {
    current().map_or((None, SQL_BYTES_BY_DEFAULT), |it| (it.job.team.clone(), it.job.sql_bytes_max))
}

/// Holds the plain connections that `work` opens and closes to so much memory, and to the job's share.
pub fn confine<T>(database_memory_bytes_max: u64, work: impl FnOnce() -> T) -> Result<T, Crowded> {
    let ((team, process_memory_bytes_max), statement_time_max) = (share_of_sql(), Duration::MAX);
    let config =
        Config { database_memory_bytes_max, process_memory_bytes_max, statement_time_max, ..Config::new("") };
    let budget = Arc::new(Budget::within(Teams::new(&config).get(team.as_deref()), config.into()));
    let result = fiber::run_alone(&budget, work);
    budget.crowding().map_or(Ok(result), |_| Err(Crowded))
}
