//! The page server's options, and the limits that follow from them.

/// What the process takes for its code, threads and connections.
const OWN_BYTES: u64 = 64 << 20;
/// The process needs about this much whatever its budget, so it divides a smaller one as if it were this.
const BUDGET_BYTES_MIN: u64 = 128 << 20;
const INGEST_MB_MIN: u64 = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Memory for heads, layers and warm-ups read from the store. With --ingest-mb, this is the server's budget
    #[arg(long, value_name = "MB", default_value_t = 1280, value_parser = clap::value_parser!(u64).range(16..))]
    pub cache_mb: u64,
    /// Disk for what is read from the store or uploaded, which is kept across restarts. By default, two thirds of the
    /// disk's room beyond a reserve
    #[arg(long, value_name = "MB")]
    pub disk_cache_mb: Option<u64>,
    /// The most that is written to that disk in a second
    #[arg(long, value_name = "MB", default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..))]
    pub disk_write_mb_s: u64,
    /// Memory for records that no checkpoint holds yet, up to a third of the budget. Large checkpoints borrow from both
    #[arg(long, value_name = "MB", default_value_t = 640, value_parser = clap::value_parser!(u64).range(INGEST_MB_MIN..))]
    pub ingest_mb: u64,
    /// The most of a database that is fetched ahead of a session, while the link has room for it
    #[arg(long, value_name = "MB", default_value_t = tidewell_layer_reader::StoreOptions::WARM_MB)]
    pub warm_mb: u64,
    /// About how long a commit waits for its upload when nothing hurries it
    #[arg(long, value_name = "MS", default_value_t = 120_000)]
    pub upload_age_ms: u64,
    /// How long an object outlives the last head that needed it
    #[arg(long, value_name = "MS", default_value_t = 30_000, value_parser = clap::value_parser!(u64).range(100..))]
    pub grace_ms: u64,
    /// How long a page server may be down or drained before the databases on its disk get other homes
    #[arg(long, value_name = "MS", default_value_t = 600_000, value_parser = clap::value_parser!(u64).range(1000..=1 << 40))]
    pub rehome_after_ms: u64,
    /// Send each read of the store once, not twice at once
    // It saves requests and bytes. Off by default, since one stalled read then holds up a wake for seconds. Turn it on
    // where the store's bill matters more than the slowest wakes. See journal/decisions/wakes/store-client.md.
    #[arg(long)]
    pub no_hedge: bool,
}

impl Options {
    pub fn budget_bytes(&self) -> u64 {
        (self.cache_mb + self.ingest_mb) << 20
    }

    /// A record is copied for its upload, and again for its checkpoint.
    pub(crate) fn ingest_bytes(&self) -> u64 {
        (self.spare_bytes() / 3).min(self.ingest_mb << 20)
    }

    /// For what checkpoints read and write.
    pub(crate) fn work_bytes(&self) -> u64 {
        self.spare_bytes() / 6
    }

    /// For the blocks that large prefetches have under way. Transfers may take as much. Those prefetches'
    /// reads take half as much beside, and so do fills.
    pub(crate) fn prefetch_bytes(&self) -> u64 {
        self.budget_bytes().max(BUDGET_BYTES_MIN) / 6
    }

    /// For the groups that cold writers have opened. A third of them are still on their way, and the cache has the rest.
    pub(crate) fn open_bytes(&self) -> u64 {
        (self.cache_mb << 20) / 8 * 5
    }

    fn spare_bytes(&self) -> u64 {
        self.budget_bytes().max(BUDGET_BYTES_MIN) - OWN_BYTES
    }

    /// Half an hour by default. S3 refuses a request 15 minutes after it was signed.
    pub(crate) fn last_look_ms(&self) -> u64 {
        self.grace_ms.saturating_mul(60)
    }
}
