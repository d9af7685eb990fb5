//! The compute's command-line options.

use std::fs;
use std::path::Path;

const CACHE_MB_MIN: usize = 1024;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "compute")]
pub struct Options {
    /// How long a database stays awake after its last request, unless it has a timeout of its own
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    pub idle_timeout_ms: u64,
    /// The page cache that all databases share. By default, a quarter of --memory-mb, and at least 1024
    #[arg(long, value_name = "MB")]
    cache_mb: Option<usize>,
    /// The memory that this compute can count on. By default, the machine's, or its control group's limit
    #[arg(long, value_name = "MB", env = "TIDEWELL_MEMORY_MB")]
    memory_mb: Option<usize>,
    /// Disk for the pages of databases that keep missing the cache. By default, two thirds of the disk's room beyond a
    /// reserve
    #[arg(long, value_name = "MB")]
    pub disk_cache_mb: Option<u64>,
    /// SQLite's memory, for all databases together
    #[arg(long, value_name = "MB", default_value_t = 8192)]
    pub sql_memory_mb: u64,
    /// Requests in progress and answers not yet read, for all databases together
    #[arg(long, value_name = "MB", default_value_t = 1024)]
    pub buffer_mb: usize,
    /// Further wakes are refused while this many databases are awake
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    pub databases_max: usize,
}

impl Options {
    pub fn cache_mb(&self) -> usize {
        self.cache_mb.unwrap_or_else(|| cache_mb_of(self.memory_mb.unwrap_or_else(memory_mb)))
    }
}

/// The rest is for SQLite, requests and the kernel.
pub fn cache_mb_of(memory_mb: usize) -> usize {
    (memory_mb / 4).max(CACHE_MB_MIN)
}

/// The memory that this process may have. Zero if the system doesn't say.
pub fn memory_mb() -> usize {
    memory_mb_under(Path::new("/"))
}

fn memory_mb_under(root: &Path) -> usize {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let (machine, groups) = (read("proc/meminfo".as_ref()), read("proc/self/cgroup".as_ref()));
    let machine = machine.lines().find_map(|line| line.strip_prefix("MemTotal:")?.split_whitespace().next());
    let machine_mb = machine.and_then(|kib| kib.parse::<usize>().ok()).unwrap_or(0) >> 10;
    // A container sees its own group at the root, in either version of the interface.
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limits =
        Path::new(own).ancestors().flat_map(|group| ["memory.max", "memory.high"].map(|it| group.join(it)));
    let limits = limits.chain(["memory/memory.limit_in_bytes".into()]);
    let bytes =
        limits.filter_map(|limit| read(&Path::new("sys/fs/cgroup").join(limit)).trim().parse::<usize>().ok());
    bytes.map(|bytes| bytes >> 20).fold(machine_mb, usize::min)
}

#[test]
fn memory_is_the_least_of_the_machines_and_of_every_group_above_the_process() {
    let root = tempfile::tempdir().unwrap();
    let after = |path, text| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        memory_mb_under(root.path())
    };
    assert_eq!(after("proc/self/cgroup", "0::/system.slice/tidewell.service\n"), 0);
    assert_eq!(after("proc/meminfo", "MemTotal:       67108864 kB\nMemFree: 1 kB\n"), 65_536);
    assert_eq!(after("sys/fs/cgroup/system.slice/tidewell.service/memory.max", "max\n"), 65_536);
    assert_eq!(after("sys/fs/cgroup/system.slice/memory.max", "8589934592\n"), 8192);
    assert_eq!([0, 2048, 65_536].map(cache_mb_of), [1024, 1024, 16_384]);
}
