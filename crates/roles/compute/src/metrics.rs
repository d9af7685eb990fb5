//! What a compute counts and times.

use tidewell_node::metrics::{Counter, Gauge, Histogram};

pub struct Metrics {
    pub databases: Gauge,
    pub cache_bytes: Gauge,
    /// In all databases. Their limit goes by this count.
    pub held_streams: Gauge,
    pub wake_seconds: Histogram,
    pub take_overs: Counter,
    pub suspends: Counter,
    pub fenced: Counter,
    pub requests: Counter,
    pub refusals: Counter,
    pub shed_requests: Counter,
    pub dropped_requests: Counter,
    pub queue_delay_ms: Gauge,
    pub demand_permille: Gauge,
    pub commits: Counter,
    pub large_commits: Counter,
    pub aborted_transactions: Counter,
    pub early_requests: Counter,
    pub replays: Counter,
    pub conflicts: Counter,
    pub opened_connections: Counter,
    pub page_servers_left: Counter,
    pub fetched_pages: Counter,
    pub fetch_seconds: Histogram,
}

impl Metrics {
    pub fn new(registry: &tidewell_node::metrics::Metrics) -> Self {
        let counter = |name: &str, help| registry.counter(&format!("compute_{name}"), help);
        Self {
            databases: registry.gauge("compute_databases", "Primaries and replicas that are awake here"),
            cache_bytes: registry.gauge("compute_cache_bytes", "The size of the page cache"),
            held_streams: registry.gauge("compute_held_streams", "Streams that hold a connection"),
            wake_seconds: registry.seconds("compute_wake_seconds", "From a wake's start until it can serve"),
            take_overs: counter("take_overs", "Databases taken over from another writer"),
            suspends: counter("suspends", "Primaries and replicas suspended"),
            fenced: counter("fenced", "Primaries and replicas lost to another compute, or deleted"),
            requests: counter("requests", "Pipelines and cursors"),
            refusals: counter("refusals", "Requests refused whole, as overloaded or unavailable"),
            shed_requests: counter("shed_requests", "Requests refused for want of CPU"),
            dropped_requests: counter("dropped_requests", "Requests dropped, since their clients had gone"),
            queue_delay_ms: registry.gauge(
                "compute_queue_delay_ms",
                "The longest wait for the CPU that a new request has lately faced",
            ),
            demand_permille: registry.gauge(
                "compute_demand_permille",
                "The share of its threads that it would need to refuse nothing, in thousandths",
            ),
            commits: counter("commits", "Transactions queued for the log"),
            large_commits: counter("large_commits", "Transactions that went to the store instead of the log"),
            aborted_transactions: counter("aborted_transactions", "Transactions rolled back for idling"),
            early_requests: counter(
                "early_requests",
                "Requests that began on another thread, since their database kept its own busy",
            ),
            replays: counter(
                "replays",
                "Transactions run again under the write lock, after others committed",
            ),
            conflicts: counter("conflicts", "Replays that failed, since an answer had changed"),
            opened_connections: counter("opened_connections", "SQLite connections that parsed a schema"),
            page_servers_left: counter(
                "page_servers_left",
                "Databases that asked for another page server, since theirs lagged",
            ),
            fetched_pages: counter("fetched_pages", "Pages read from page servers"),
            fetch_seconds: registry.seconds("compute_fetch_seconds", "Reads from page servers"),
        }
    }
}
