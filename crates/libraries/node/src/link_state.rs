//! What a node knows of its [links](crate::links), and which it watches.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_net::Network;
use tidewell_store_client::Client;
use tidewell_wire::links::BadLinks;

use crate::metrics::{Family, Gauge, Metrics};
use crate::probe_key;

pub(crate) struct Links {
    pub bad: Mutex<BadLinks>,
    pub stall: Mutex<Duration>,
    /// Besides the node's main one.
    pub(crate) networks: Mutex<Vec<Network>>,
    pub(crate) store: OnceLock<Client>,
    pub(crate) gauge: Family<[(&'static str, String); 2], Gauge>,
}

impl Links {
    pub fn new(metrics: &Metrics) -> Self {
        let help = "1 for each link from this node that is slow or cut, or recently was";
        let (bad, stall, networks, store) = Default::default();
        Self { bad, stall, networks, store, gauge: metrics.register("bad_link", help, Family::default()) }
    }

    pub(crate) async fn store_answers(&self, patience: Duration) -> bool {
        let Some(store) = self.store.get() else { return false };
        store.probe(&probe_key(0), patience).await
    }
}
