//! What all of a gateway's requests share.

use std::sync::Arc;
use std::time::Duration;

use tidewell_node::Node;
use tidewell_shares::Shares;
use tidewell_wire::baton::BatonKey;
use tidewell_wire::fleet::Vitals;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::auth::Authority;
use crate::body::Bodies;
use crate::crashes::Crashes;
use crate::memory::Memory;
use crate::meter::Meter;
use crate::metrics::Metrics;
use crate::options::Options;
use crate::pace::Pace;
use crate::recorder::Recorder;
use crate::routing::{Peers, Routes};
use crate::transfers::Transfers;

pub struct Gateway {
    pub node: Arc<Node>,
    pub options: Options,
    pub authority: Authority,
    pub batons: BatonKey,
    pub memory: Memory,
    pub crashes: Crashes,
    pub bodies: Bodies,
    pub routes: Arc<Routes>,
    pub peers: Arc<Peers>,
    pub transfers: Transfers,

    pub departures: crate::departures::Departures,
    pub pace: Pace,
    pub recorder: Recorder,
    pub meter: Arc<Meter>,
    pub reviews: crate::places::ended::Reviews,
    /// Turns at visiting all of a team's databases, to tell them of a revocation.
    pub revocations: Shares,
    pub queries_on_each: Shares,
    pub metrics: Arc<Metrics>,
    /// Turns at tracing a slow request.
    pub traces: Arc<Semaphore>,
    /// The process has been told to stop.
    pub leaving: CancellationToken,
    /// A moment later, it takes no more connections.
    pub stopping: CancellationToken,
    /// The work that a stop waits for.
    pub tasks: TaskTracker,
}

impl Gateway {
    pub fn new(node: Arc<Node>, options: Options) -> anyhow::Result<Arc<Self>> {
        let metrics = Arc::new(Metrics::new(&node.metrics));
        let memory = Memory::new(options.memory_mb);
        Ok(Arc::new(Self {
            crashes: Crashes::watch(&node.args.data_dir)?,
            authority: Authority::new(&node, &options),
            batons: node.credentials.batons(),
            bodies: Bodies::new(&memory, Duration::from_millis(options.client_stall_ms)),
            routes: Routes::new(node.clone(), &options, metrics.clone()),
            peers: Peers::new(node.clone(), metrics.clone()),
            transfers: Transfers::new(&node, &memory)?,
            memory,

            departures: Default::default(),
            recorder: Recorder::start(node.catalog.clone()),
            pace: Pace::in_fleet_of(node.clone()),
            meter: Meter::start(node.clone()),
            reviews: Default::default(),
            revocations: Shares::new(16, 2),
            queries_on_each: Shares::new(32, 2),
            leaving: CancellationToken::new(),
            stopping: CancellationToken::new(),
            tasks: TaskTracker::new(),
            metrics,
            traces: Arc::new(Semaphore::new(TRACES_AT_ONCE)),
            options,
            node,
        }))
    }

    /// How long a request waits for a database that can't be reached.
    pub fn hold_time(&self) -> Duration {
        Duration::from_millis(self.options.hold_ms)
    }

    /// Whether a load balancer should send new clients elsewhere.
    pub fn is_draining(&self) -> bool {
        self.leaving.is_cancelled()
            || self.node.fleet().nodes.get(&self.node.info.name).is_some_and(|node| node.draining)
    }

    pub fn vitals(&self) -> Vitals {
        let waiting = self.metrics.wakes_waiting.get() as u64;
        Vitals {
            ready: true,
            pressure: (waiting * 1000 / self.options.wake_queue_max.max(1) as u64) as u16,
            waking: waiting + self.metrics.wakes_running.get() as u64,
            wake_p99_ms: self.metrics.wakes.p99_ms(),
            ..Vitals::default()
        }
    }
}

/// When everything is slow, a sample says as much, and adds no load.
pub const TRACES_AT_ONCE: usize = 4;
