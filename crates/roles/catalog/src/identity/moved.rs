//! Keeps copies of a live cluster's disks away from it.
//!
//! A copy has the cluster's id, its secret and all its addresses. Only its options differ: they give the whole catalog
//! other addresses. So do those of a cluster that has moved, but that has left no node running behind it.

use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::leader::Probe;
use tidewell_catalog_state::read;
use tidewell_node::refuse;
use tidewell_wire::fleet::{NodeInfo, Role};
use tokio::time::{Instant, sleep};

use crate::probe::dial;
use crate::raft::gate::Gate;

/// A node that has this member on its list calls well within this long.
const CALLING_TIME: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(50);

/// Due before this member speaks to any other. If the catalog has moved as a whole, it ends the process unless every
/// node that answers at its former address works for this member.
pub async fn refuse_if_copied(gate: &Gate) {
    let (listed, held) = (&gate.node.args.catalog, gate.holdings().await.expect("Raft hasn't started"));
    if !listed.contains(&gate.node.info.address)
        || held.voters().any(|(_, seat)| listed.contains(&seat.address))
    {
        return;
    }
    let known = gate.state.read(read::nodes).into_iter().map(|record| record.state);
    let known =
        known.filter(|node| !node.is_retired() && !matches!(node.info.role, Role::Gateway | Role::Store));
    let known = Vec::from_iter(known.map(|node| node.info));
    let answers = join_all(known.iter().map(|node| dial(|| gate.node.network.link_to(node)))).await;
    let began = Instant::now();
    for (NodeInfo { name, address, .. }, answer) in known.iter().zip(answers) {
        let Probe::Answered(process) = answer else { continue };
        while gate.callers.of(None).iter().chain([&gate.node.info]).all(|it| it.incarnation != process) {
            if began.elapsed() > CALLING_TIME {
                refuse(format_args!(
                    "this folder seems to be a copy of a live cluster's: --catalog names none of the members' former \
                     addresses, and {name} still runs at {address} for another catalog. If the catalog has moved, \
                     restart every node with the new --catalog"
                ));
            }
            sleep(PAUSE).await;
        }
    }
}
