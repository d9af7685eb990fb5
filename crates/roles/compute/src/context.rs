//! What every layer may use: the process's threads, its ways to other nodes, its options and its metrics.

use std::sync::Arc;

use tidewell_core::NodeName;
use tidewell_executor::Executor;
use tidewell_layer_reader::{Store, StoreOptions};
use tidewell_log_client::LogClient;
use tidewell_net::{Link, Network, Router};
use tidewell_node::Node;

use crate::bulk::Bulk;
use crate::metrics::Metrics;
use crate::options::{Options, Pools};

pub struct Context {
    pub node: Arc<Node>,
    pub options: Options,
    pub pools: Pools,
    pub log: LogClient,
    /// Only for surveys, and transactions that are too large for the log.
    pub store: Store,
    /// The threads for requests that may wake their database, and their own links to page servers.
    pub wakes: Network,
    pub bulk: Bulk,
    pub metrics: Metrics,
}

impl Context {
    pub fn new(node: Arc<Node>, options: Options) -> anyhow::Result<Arc<Self>> {
        let wakes = Executor::start_giving_way(node.args.thread_count()?.get())?;
        let wakes = node.network.sibling(wakes);
        wakes.route(Router::new());
        node.watch_network(wakes.clone());
        let pools = options.pools();
        Ok(Arc::new(Self {
            log: LogClient::new(node.clone()),
            store: Store::new(node.store()?.with_uploads_in_turn(), StoreOptions::default()),
            wakes,
            bulk: Bulk::new(pools.buffer_bytes),
            metrics: Metrics::new(&node.metrics),
            node,
            options,
            pools,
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
            Some(server) => self.wakes.link_to(&server.info),
            None => self.node.link(server),
        }
    }
}
