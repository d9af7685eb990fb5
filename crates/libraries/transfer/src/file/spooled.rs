//! A spool as a database of the engine that computes use, for one session at a time. A commit changes it in place.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use tidewell_budget::Config;
use tidewell_core::{PageNo, PageSize, Position, ReadClass};
use tidewell_engine::{Access, Commit, Snapshot, Spares, Storage, WriteLock};
use tidewell_hrana::{Batch, CursorEntry, Error, Stmt, Value, code};
use tidewell_layer_writer::Spool;
use tidewell_sql_text::SessionState;
use tidewell_streams::Database;
use tidewell_streams::StreamStorage;

use super::Pages;
use crate::job::share_of_sql;

/// The time for all of a file's SQL, which a tenant wrote.
const TIME_MAX: Duration = Duration::from_secs(60);
const TIME_PER_GIB: Duration = Duration::from_secs(600);

/// Also gives the time that its SQL may take. It blocks its thread whenever it reads or writes a page.
pub fn open(spool: Arc<Spool>, temp_dir: &Path) -> (Database, Duration) {
    let gib = f64::from(spool.page_count()) * spool.page_size().bytes() as f64 / f64::from(1 << 30);
    let time_max = TIME_MAX + TIME_PER_GIB.mul_f64(gib);
    let (team, process_memory_bytes_max) = share_of_sql();
    let config = Config {
        statement_time_max: time_max,
        process_memory_bytes_max,
        scout_after: None,
        writes_shadow_tables: true,
        allows_quoted_strings: true,
        only_stores_defaults: true,
        ..Config::new(temp_dir)
    };
    let file = Arc::new(File { spool, commits: Arc::default() });
    (Database::sharing(Spares::new(config.into()), team.as_deref(), file), time_max)
}

/// Runs statements on a new stream, and hands over their rows as they come. Stops at the first failure.
pub async fn run(
    database: &Database,
    statements: &[&str],
    access: Access,
    mut take: impl FnMut(Vec<Value>),
) -> Result<(), Error> {
    let batch = Batch::chain(statements.iter().copied().map(Stmt::new));
    let mut outcome = Ok(());
    let mut read = |entries: Vec<CursorEntry>| {
        for entry in entries {
            match entry {
                CursorEntry::Row { row } => take(row),
                CursorEntry::StepError { error, .. } | CursorEntry::Error { error } => outcome = Err(error),
                CursorEntry::StepBegin { .. } | CursorEntry::StepEnd { .. } => {}
            }
        }
    };
    let (sender, mut chunks) = tokio::sync::mpsc::channel(1);
    let mut session = database.session(SessionState::default());
    let query = async move { session.cursor(&batch, access, &sender).await };
    let reader = async {
        while let Some(chunk) = chunks.recv().await {
            read(chunk.entries);
        }
    };
    let (last, ()) = tokio::join!(query, reader);
    read(last?);
    outcome
}

#[derive(Clone)]
struct File {
    spool: Arc<Spool>,
    commits: Arc<AtomicU64>,
}

struct Version {
    spool: Arc<Spool>,
    position: Position,
}

fn unavailable(cause: impl ToString) -> Error {
    Error::new(code::UNAVAILABLE, cause.to_string())
}

impl Storage for File {
    fn page_size(&self) -> PageSize {
        self.spool.page_size()
    }

    fn snapshot(&self) -> Result<Arc<dyn Snapshot>, Error> {
        Ok(Arc::new(Version { spool: self.spool.clone(), position: Position(self.commits.load(Relaxed)) }))
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        Box::pin(ready(Ok(Box::new(self.clone()) as _)))
    }
}

impl StreamStorage for File {}

impl WriteLock for File {
    fn commit(self: Box<Self>, commit: Commit) -> BoxFuture<'static, Result<Arc<dyn Snapshot>, Error>> {
        Box::pin(async move {
            self.spool.truncate(commit.page_count);
            for change in commit {
                let change = change.map_err(unavailable)?;
                self.spool.write(change.page, &change.new).map_err(unavailable)?;
            }
            self.commits.fetch_add(1, Relaxed);
            self.snapshot()
        })
    }
}

impl Snapshot for Version {
    fn position(&self) -> Position {
        self.position
    }

    fn page_count(&self) -> u32 {
        self.spool.page_count()
    }

    fn epoch(&self) -> u64 {
        0
    }

    fn cached(&self, page: PageNo) -> Option<Bytes> {
        Pages::read(&*self.spool, page).ok()
    }

    fn read(&self, page: PageNo, _: ReadClass) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(ready(Pages::read(&*self.spool, page).map_err(unavailable)))
    }

    fn prefetch(&self, _: &[PageNo]) {}
}
