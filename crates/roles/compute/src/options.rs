//! The compute's command-line options, and the shares of its memory.
//!
//! One figure is the budget, and each pool's default is a share of it. In sixty-fourths:
//!
//! | pool | share |
//! | --- | --- |
//! | pages, with the disk cache's index | 16 |
//! | SQL: SQLite, fibers' stacks, transactions' notes, and answers until they are read | 24 |
//! | SQL's reserve, for databases that hold little | 4 |
//! | buffers: large requests | 2 |
//! | requests of many parts, in three lanes of the buffers' size | 6 |
//! | the state of awake databases | 8 |
//! | the program itself, and the copies that encoding an answer makes | 4 |

use std::fs;
use std::path::Path;

/// For a system that doesn't say.
const USUAL_MEMORY_MB: usize = 4096;
const SQL_MB_MAX: usize = 8192;
const SQL_RESERVE_MB_MIN: usize = 64;
const BUFFER_MB_MAX: usize = 1024;
const DATABASES_MAX: usize = 50_000;
/// Beside its pages and connections, which have their own pools.
const DATABASE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "compute")]
pub struct Options {
    /// How long a database stays awake after its last request, unless it has a timeout of its own
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    pub idle_timeout_ms: u64,
    /// The memory that this compute keeps within. By default, the machine's, or its control group's limit
    #[arg(long, value_name = "MB", env = "TIDEWELL_MEMORY_MB")]
    memory_mb: Option<usize>,
    /// The page cache that all databases share. By default, a quarter of --memory-mb
    #[arg(long, value_name = "MB")]
    cache_mb: Option<usize>,
    /// Disk for the pages of databases that keep missing the cache. By default, two thirds of the disk's room beyond a
    /// reserve
    #[arg(long, value_name = "MB")]
    pub disk_cache_mb: Option<u64>,
    /// Memory for statements, transactions and unread answers. By default, three eighths of --memory-mb, and at most 8192
    #[arg(long, value_name = "MB")]
    sql_memory_mb: Option<usize>,
    /// Memory for large requests in progress. By default, a thirty-second of --memory-mb, and at most 1024
    #[arg(long, value_name = "MB")]
    buffer_mb: Option<usize>,
    /// Further wakes are refused while this many databases are awake. By default, two for each MB of --memory-mb, and at
    /// most 50000
    #[arg(long, value_name = "N")]
    databases_max: Option<usize>,
}

/// The size of each pool.
pub struct Pools {
    pub cache_bytes: usize,
    pub sql_bytes: u64,
    pub sql_reserve_bytes: u64,
    pub buffer_bytes: usize,
    pub databases_max: usize,
}

impl Options {
    pub fn pools(&self) -> Pools {
        let memory_mb = self.memory_mb.unwrap_or_else(memory_mb);
        let sql_mb = self.sql_memory_mb.unwrap_or((memory_mb * 3 / 8).min(SQL_MB_MAX));
        Pools {
            cache_bytes: self.cache_mb.unwrap_or(cache_mb_of(memory_mb)) << 20,
            sql_bytes: (sql_mb as u64) << 20,
            sql_reserve_bytes: ((memory_mb / 16).max(SQL_RESERVE_MB_MIN) as u64) << 20,
            buffer_bytes: self.buffer_mb.unwrap_or((memory_mb / 32).min(BUFFER_MB_MAX)) << 20,
            databases_max: self
                .databases_max
                .unwrap_or(((memory_mb << 20) / 8 / DATABASE_BYTES).min(DATABASES_MAX)),
        }
    }
}

pub fn cache_mb_of(memory_mb: usize) -> usize {
    memory_mb / 4
}

/// The memory that this process may have.
pub fn memory_mb() -> usize {
    memory_mb_under(Path::new("/")).unwrap_or(USUAL_MEMORY_MB)
}

fn memory_mb_under(root: &Path) -> Option<usize> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let (machine, groups) = (read("proc/meminfo".as_ref()), read("proc/self/cgroup".as_ref()));
    let machine = machine.lines().find_map(|line| line.strip_prefix("MemTotal:")?.split_whitespace().next());
    let machine_mb = machine.and_then(|kib| kib.parse::<usize>().ok()).map(|kib| kib >> 10);
    // Version 2 of the interface names no controller. A container sees its own group at the root, in either version.
    let files = [("", "memory.max"), ("", "memory.high"), ("memory", "memory.limit_in_bytes")];
    let limits = files.into_iter().flat_map(|(controller, file)| {
        let own = groups.lines().find_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|it| it == controller).then_some(group)
        });
        let folder = Path::new("sys/fs/cgroup").join(controller);
        Path::new(own.unwrap_or_default()).ancestors().map(move |group| folder.join(group).join(file))
    });
    let bytes = limits.filter_map(|limit| read(&limit).trim().parse::<usize>().ok());
    bytes.map(|bytes| bytes >> 20).chain(machine_mb).min()
}

#[test]
fn memory_is_the_least_of_the_machines_and_of_every_group_above_the_process() {
    let root = tempfile::tempdir().unwrap();
    let after = |path, text| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        memory_mb_under(root.path())
    };
    assert_eq!(after("proc/self/cgroup", "4:memory:/old/unit\n0::/system.slice/tidewell.service\n"), None);
    assert_eq!(after("proc/meminfo", "MemTotal:       67108864 kB\nMemFree: 1 kB\n"), Some(65_536));
    assert_eq!(after("sys/fs/cgroup/system.slice/tidewell.service/memory.max", "max\n"), Some(65_536));
    assert_eq!(after("sys/fs/cgroup/system.slice/memory.max", "8589934592\n"), Some(8192));
    assert_eq!(after("sys/fs/cgroup/memory/memory.limit_in_bytes", "4294967296\n"), Some(4096));
    assert_eq!(after("sys/fs/cgroup/memory/old/unit/memory.limit_in_bytes", "2147483648\n"), Some(2048));
}

#[test]
fn the_pools_fit_in_the_budget() {
    use clap::{Args, FromArgMatches};
    for memory_mb in [1024, 4096, 16_384, 1 << 20] {
        let words = ["compute".to_owned(), format!("--memory-mb={memory_mb}")];
        let matches = Options::augment_args(clap::Command::new("compute")).get_matches_from(words);
        let pools = Options::from_arg_matches(&matches).unwrap().pools();
        let sql_bytes = (pools.sql_bytes + pools.sql_reserve_bytes) as usize;
        let bytes =
            pools.cache_bytes + sql_bytes + 4 * pools.buffer_bytes + pools.databases_max * DATABASE_BYTES;
        assert!(bytes <= (memory_mb << 20) / 16 * 15, "{memory_mb}");
    }
}
