//! The limits on users' SQL.

use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::budget::Budget;
use crate::fiber;
use crate::meter::PrefetchMeter;

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
/// So that one long call doesn't stop its whole database.
const THREADS_MIN: NonZeroUsize = NonZeroUsize::new(2).unwrap();

/// Shared by all of a process's databases.
#[derive(Clone, Debug)]
pub struct Config {
    /// An existing folder for what outgrows memory. The files have no names, so a crash leaves none behind.
    pub spill_dir: PathBuf,
    /// Makes such a file there.
    pub make_file: fn(&Path) -> io::Result<File>,
    /// What one journal or temporary file holds in memory before it moves to `spill_dir`. A transaction's own
    /// pages may take eight times as much.
    pub spill_from_bytes: usize,
    /// What one database may hold in `spill_dir`, on top of four times its size, which lets `VACUUM` work.
    pub spill_bytes_max: u64,
    /// The last part of `spill_dir`'s disk, which only databases that hold little there may use.
    pub spill_reserve_bytes: u64,
    /// The CPU time of one statement, on top of `statement_time_per_gib`.
    pub statement_time_max: Duration,
    /// More time for each GiB of the database, which lets scans and index builds work.
    pub statement_time_per_gib: Duration,
    /// How many of one database's statements may be running, or queued for a thread, at once.
    pub threads_max: NonZeroUsize,
    /// SQLite's memory for all the streams of one database.
    pub database_memory_bytes_max: u64,
    /// For the whole process. Once a team holds as much as is left of it, only its databases that hold little get more.
    pub process_memory_bytes_max: u64,
    /// What those may take beyond it. No team gets more than half.
    pub process_reserve_bytes: u64,
    /// The longest text, blob or row.
    pub value_bytes_max: u32,
    /// The rows of one pipeline's answer. A cursor has no such limit.
    pub response_bytes_max: usize,
    pub database_bytes_max: u64,
    /// How long a page fault lasts before the scout looks for the faults that will follow it. `None` is never,
    /// and then a write's leaves aren't gathered either.
    pub scout_after: Option<Duration>,
    pub prefetch_meter: Option<Arc<dyn PrefetchMeter>>,
    /// Lets SQL write the tables behind virtual ones. It is only for a host that runs no client's statements.
    pub writes_shadow_tables: bool,
    /// Takes an unknown name in double quotes for a string, for such a host's queries that quote stored definitions.
    pub allows_quoted_strings: bool,
    /// For such a host, `ALTER COLUMN` changes no definition. It writes a list of defaults into the rows that lack them.
    pub only_stores_defaults: bool,
}

impl Config {
    /// Lets one database use all of a host's `threads`.
    pub fn with_threads(self, threads: NonZeroUsize) -> Self {
        Self { threads_max: threads.max(THREADS_MIN), ..self }
    }

    /// Holds plain SQLite connections, which `work` opens and closes on this thread, to the limits on memory.
    pub fn confine<T>(self, work: impl FnOnce() -> T) -> T {
        fiber::run_alone(&Budget::new(self.into()).into(), work)
    }

    pub fn new(spill_dir: impl Into<PathBuf>) -> Self {
        Self {
            spill_dir: spill_dir.into(),
            make_file: |folder| tempfile::tempfile_in(folder),
            spill_from_bytes: 16 * MIB as usize,
            spill_bytes_max: 16 * GIB,
            spill_reserve_bytes: 2 * GIB,
            statement_time_max: Duration::from_secs(20),
            statement_time_per_gib: Duration::from_secs(60),
            threads_max: THREADS_MIN,
            database_memory_bytes_max: 768 * MIB,
            process_memory_bytes_max: 8 * GIB,
            process_reserve_bytes: 2 * GIB,
            value_bytes_max: 128 * MIB as u32,
            response_bytes_max: 160 * MIB as usize,
            database_bytes_max: 256 * GIB,
            scout_after: Some(Duration::from_millis(2)),
            prefetch_meter: None,
            writes_shadow_tables: false,
            allows_quoted_strings: false,
            only_stores_defaults: false,
        }
    }
}
