//! Tries the store, for a leader that [looks for an heir](crate::store_watch) that can reach it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_catalog_state::read;
use tidewell_net::Router;
use tidewell_node::probe_key;
use tidewell_store_client::Client;
use tidewell_wire::Call;
use tidewell_wire::callers::Callers;
use tokio::time::timeout;

use super::Succession;

pub(crate) const HEIRS_TIME: Duration = Duration::from_secs(2);

/// Asks the member with this id whether it may lead, and can write to the store.
#[derive(Serialize, Deserialize)]
pub(crate) struct TryStore(pub u64);

impl Call for TryStore {
    const METHOD: u16 = 0x01b3;
    const CALLERS: Callers = Callers::MEMBERS;
    type Reply = bool;
}

pub(crate) async fn takes_a_write(store: &Client, within: Duration) -> bool {
    let key = probe_key(rand::random());
    let is_written = timeout(within, store.put(&key, Vec::new())).await == Ok(Ok(()));
    if is_written {
        let store = store.clone();
        tokio::spawn(async move { store.delete(&[key]).await });
    }
    is_written
}

pub(super) fn routes(succession: &Arc<Succession>, router: Router) -> Router {
    let succession = succession.clone();
    router.call(move |TryStore(id)| {
        let gate = succession.gate.clone();
        // By the table, since a leader that can't reach the store may be unable to tell this node of the fleet.
        let nodes = gate.state.read(read::nodes);
        let is_draining = nodes.iter().any(|it| it.state.info == gate.node.info && it.state.draining);
        let may_lead = gate.raft_for(id).is_some() && gate.is_open() && !is_draining;
        async move {
            may_lead && gate.node.store_guard().is_lifted() && takes_a_write(&gate.store, HEIRS_TIME).await
        }
    })
}
