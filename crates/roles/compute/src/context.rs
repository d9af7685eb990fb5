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

/// One thread reads a link, at about 1 GB/s. A wake's pages would wait behind a fill's, too.
const FILL_LINKS: usize = 4;

pub struct Context {
    pub node: Arc<Node>,
    pub options: Options,
    pub pools: Pools,
    pub log: LogClient,
    /// Only for surveys, and transactions that are too large for the log.
    pub store: Store,
    /// The threads for requests that may wake their database, and their own links to page servers.
    pub wakes: Network,
    /// Further links, which the same threads read.
    fills: [Network; FILL_LINKS],
    pub bulk: Bulk,
    pub metrics: Metrics,
}

impl Context {
    pub fn new(node: Arc<Node>, options: Options) -> anyhow::Result<Arc<Self>> {
        let wakes = Executor::start_giving_way(node.args.thread_count()?.get())?;
        let network = || {
            let network = node.network.sibling(wakes.clone());
            network.route(Router::new());
            network
        };
        let (wakes, fills) = (network(), std::array::from_fn(|_| network()));
        node.watch_network(wakes.clone());
        let pools = options.pools();
        Ok(Arc::new(Self {
            log: LogClient::new(node.clone()),
            store: Store::new(node.store()?.with_uploads_in_turn(), StoreOptions::default()),
            wakes,
            fills,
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

    /// One of the links to a page server that only fills use.
    pub fn fill_link(&self, server: &NodeName) -> Option<Link> {
        let view = self.node.view();
        let links =
            self.fills.iter().map(|network| Some(network.link_to(&view.fleet.nodes.get(server)?.info)));
        links.flatten().min_by_key(|link| link.traffic().open_calls)
    }

    /// The link to a page server that the caller's own threads read.
    pub fn page_link(&self, server: &NodeName) -> Link {
        match self.node.view().fleet.nodes.get(server).filter(|_| self.wakes.executor().is_current()) {
            Some(server) => self.wakes.link_to(&server.info),
            None => self.node.link(server),
        }
    }
}
