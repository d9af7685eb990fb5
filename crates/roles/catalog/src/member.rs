//! A member of the catalog whose Raft is running.

use std::fmt;
use std::sync::Arc;

use anyhow::Context;
use openraft::async_runtime::WatchReceiver;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use tidewell_core::Timestamp;
use tidewell_layer_reader::{Store, StoreOptions};
use tidewell_node::Node;
use tidewell_node::metrics::{Counter, Family, Gauge};
use tokio::sync::Notify;

use crate::attendants::Attendants;
use crate::barrier::Barrier;
use crate::disk::{LogStore, State};
use crate::options::Options;
use crate::proposer::Proposer;
use crate::raft::Raft;
use crate::raft::behind::Behind;
use crate::raft::callers::Callers;
use crate::raft::gate::Gate;
use crate::raft::members::Directory;
use crate::saved::Saved;

pub struct Member {
    pub node: Arc<Node>,
    pub gate: Arc<Gate>,
    pub store: Store,
    pub options: Options,
    pub directory: Directory,
    pub behind: Behind,
    pub callers: Callers,
    pub attendants: Attendants,
    pub raft: Raft,
    pub log: LogStore,
    pub state: State,
    pub proposer: Arc<Proposer>,
    pub barrier: Barrier,
    pub saved: Saved,
    /// A request of the leader's to the store is slow, or has failed.
    pub store_doubted: Notify,
    pub audit_fetches: crate::fetches::Fetches,

    pub metrics: Metrics,
}

pub struct Metrics {
    pub leading: Gauge,
    pub databases: Gauge,
    pub awake: Gauge,
    pub chores: Gauge,
    pub short_of_copies: Gauge,
    pub backup_behind: Gauge,
    pub rebuild_holds: Gauge,
    pub deaths: Counter,
    pub placements: Family<[(&'static str, &'static str); 2], Counter>,
    pub moves: Family<[(&'static str, &'static str); 2], Counter>,
    pub segments_copied: Counter,
}

/// A gauge that is read when it is asked for.
#[derive(Clone)]
struct AppliedIndex(State);

impl EncodeMetric for AppliedIndex {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        encoder.encode_gauge(&(self.0.applied_index() as i64))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

impl fmt::Debug for AppliedIndex {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.applied_index().fmt(out)
    }
}

impl Member {
    pub fn start(
        gate: &Arc<Gate>,
        raft: Raft,
        options: Options,
        attendants: Attendants,
    ) -> anyhow::Result<Arc<Self>> {
        let node = gate.node.clone();
        let registry = &node.metrics;
        let applied = AppliedIndex(gate.state.clone());
        registry.register("catalog_applied_index", "The last entry that this member has applied", applied);
        let metrics = Metrics {
            leading: registry.gauge("catalog_leader", "1 while this member leads a majority"),
            databases: registry.gauge("catalog_databases", "Databases that exist"),
            awake: registry.gauge("catalog_awake_databases", "Databases with a primary or a replica"),
            chores: registry
                .gauge("catalog_chores", "Take-overs, repairs and moves that the leader is driving"),
            short_of_copies: registry
                .gauge("catalog_short_databases", "Databases whose log is short of copies"),
            backup_behind: registry.gauge(
                "catalog_backup_behind",
                "Changes to rows since the leader last began a backup that succeeded",
            ),
            rebuild_holds: registry
                .gauge("catalog_rebuild_holds", "1 while a rebuild holds tokens or deletion for an operator"),
            placements: registry.register(
                "catalog_placements",
                "Databases placed: at home with their cache, moved from it, on a neighbour or further",
                Family::default(),
            ),
            moves: registry.register(
                "catalog_moves",
                "Busy databases that were asked to leave a node with more than its share of load",
                Family::default(),
            ),
            deaths: registry.counter("catalog_deaths", "Nodes that this member has declared dead"),
            segments_copied: registry.counter("catalog_segments_copied", "Segments that a repair copied"),
        };
        let entered = gate.threads.runtime.enter();
        let (proposer, barrier) =
            (Proposer::start(raft.clone(), &node), Barrier::start(raft.clone(), node.clone()));
        drop(entered);
        Ok(Arc::new(Self {
            store: Store::new(node.store()?, StoreOptions::default()),
            gate: gate.clone(),
            options,
            directory: gate.directory.clone(),
            behind: gate.behind.clone(),
            callers: gate.callers.clone(),
            attendants,
            proposer,
            barrier,
            saved: Saved::default(),
            store_doubted: Notify::new(),
            audit_fetches: Default::default(),

            node,
            raft,
            log: gate.log.clone(),
            state: gate.state.clone(),
            metrics,
        }))
    }

    /// The option counts only for a catalog that starts from nothing, so it does nothing to one that rebuilds itself.
    pub fn takes_over_store(&self) -> bool {
        self.options.take_over_store && self.behind.era().is_none()
    }

    /// The latest time that both the cluster's clock and the store's have reached. Nothing is erased by a later one.
    pub async fn time_to_erase_by(&self) -> anyhow::Result<Timestamp> {
        let lag_ms = self.store.client().clock_lag_ms().await.context("the store hasn't told the time")?;
        Ok(Timestamp(Timestamp::now().0.saturating_sub(lag_ms)))
    }

    /// Ends only if Raft has stopped, as it does when the disk fails.
    pub async fn watch_raft(&self) -> anyhow::Result<()> {
        let mut changes = self.raft.server_metrics();
        while changes.changed().await.is_ok() {}
        anyhow::bail!("Raft has stopped: {:?}", self.raft.is_initialized().await)
    }
}
