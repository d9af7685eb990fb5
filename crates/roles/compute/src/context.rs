//! What all of a compute's databases share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use parking_lot::Mutex;
use tidewell_core::NodeName;
use tidewell_engine::{Config, Spares};
use tidewell_executor::Executor;
use tidewell_layer_reader::{Store, StoreOptions};
use tidewell_log_client::LogClient;
use tidewell_net::{Link, Network, Router};
use tidewell_node::metrics::{Counter, Gauge, Histogram};
use tidewell_node::{Node, TeamEpochs};
use tidewell_shares::Shares;
use tidewell_wire::baton::BatonKey;
use tokio::sync::Semaphore;

use crate::Options;
use crate::batches::Batches;
use crate::pages::{Cache, Lateness, Meter};
use crate::requests::{Bulk, Parts};
use crate::streams::Gateways;

const SURVEYS_AT_ONCE: usize = 4;

pub struct Context {
    pub node: Arc<Node>,
    pub options: Options,
    pub log: LogClient,
    pub batches: Arc<Batches>,
    /// Only for surveys, and transactions that are too large for the log.
    pub store: Store,
    pub surveys: Semaphore,
    pub cache: Cache,
    pub lateness: Mutex<Lateness>,
    /// The threads for requests that may wake their database, and their own links to page servers.
    pub wakes: Network,
    pub spares: Arc<Spares>,
    pub batons: BatonKey,
    pub gateways: Gateways,
    /// Only for requests that outlast what their gateway could vouch for.
    pub teams: TeamEpochs,
    pub parts: Parts,
    pub bulk: Bulk,
    /// Large requests in progress and answers not yet read, in all databases.
    pub buffered_bytes: AtomicUsize,
    /// Each team's databases that are listed, and its streams that are held.
    pub databases: Shares,
    pub streams: Shares,
    pub metrics: Metrics,
}

impl Context {
    pub fn new(node: Arc<Node>, options: Options) -> anyhow::Result<Arc<Self>> {
        let engine = Config {
            process_memory_bytes_max: options.sql_memory_mb << 20,
            prefetch_meter: Some(Arc::new(Meter::new(&node.metrics))),
            ..Config::new(&node.args.data_dir)
        };
        let wakes = Executor::start_giving_way(node.args.thread_count()?.get())?;
        let wakes = node.network.sibling(wakes);
        wakes.route(Router::new());
        node.watch_network(wakes.clone());
        Ok(Arc::new(Self {
            log: LogClient::new(node.clone()),
            batches: Batches::start(&node),
            store: Store::new(node.store()?, StoreOptions::default()),
            surveys: Semaphore::new(SURVEYS_AT_ONCE),
            wakes,
            lateness: Mutex::default(),
            cache: Cache::new(options.cache_mb << 20),
            spares: Spares::new(engine.with_threads(node.args.thread_count()?).into()),
            batons: BatonKey::new(&node.credentials.signing_secrets()),
            gateways: Gateways::default(),
            teams: TeamEpochs::new(node.catalog.clone()),
            parts: Parts::default(),
            bulk: Bulk::new(options.buffer_mb << 20),
            buffered_bytes: AtomicUsize::new(0),
            databases: Shares::default(),
            streams: Shares::default(),
            metrics: Metrics::new(&node.metrics),
            node,
            options,
        }))
    }

    /// Runs a task where its caller runs, so that handing work between them wakes no thread.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let network = if self.wakes.executor().is_current() { &self.wakes } else { &self.node.network };
        network.executor().spawn(task);
    }

    /// The link to a page server that the caller's own threads read.
    pub fn page_link(&self, server: &NodeName) -> Link {
        match self.node.view().fleet.nodes.get(server).filter(|_| self.wakes.executor().is_current()) {
            Some(server) => self.wakes.link(&server.info.address),
            None => self.node.link(server),
        }
    }
}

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
    fn new(registry: &tidewell_node::metrics::Metrics) -> Self {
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
