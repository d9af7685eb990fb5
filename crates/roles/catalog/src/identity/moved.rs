//! Keeps copies of a live cluster's disks away from it, and from its bucket.
//!
//! A copy has the cluster's id, its secret and all its addresses. Only its options differ: they give the whole catalog
//! other addresses. So do those of a cluster that has moved, but that has left no node running behind it, and its
//! disks have all that its backup has.

use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::leader::Probe;
use tidewell_catalog_state::read;
use tidewell_node::refuse;
use tidewell_wire::fleet::{NodeInfo, Progress, Role};
use tokio::time::{Instant, sleep};

use crate::backup_keys::reached_from;
use crate::member::Member;
use crate::probe::dial;
use crate::raft::gate::Gate;
use crate::retry::insist;

/// A node that has this member on its list calls well within this long.
const CALLING_TIME: Duration = Duration::from_secs(10);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

/// Due before this member speaks to any other. If the catalog has moved as a whole, it ends the process unless every
/// node that answers at its former address works for this member.
pub async fn refuse_if_copied(gate: &Gate) {
    let (listed, held) = (&gate.node.args.catalog, gate.holdings().await.expect("Raft hasn't started"));
    if !listed.contains(&gate.node.info.address)
        || held.voters().any(|(_, seat)| listed.contains(&seat.address))
    {
        gate.callers.may_be_copies.get_or_init(|| false);
        return;
    }
    let known = known_nodes(gate);
    let answers = dial_each(gate, &known).await;
    if !known.is_empty() {
        gate.callers.may_be_copies.get_or_init(|| is_alone(&answers));
    }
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

fn known_nodes(gate: &Gate) -> Vec<NodeInfo> {
    let known = gate.state.read(read::nodes).into_iter().map(|record| record.state);
    let known =
        known.filter(|node| !node.is_retired() && !matches!(node.info.role, Role::Gateway | Role::Store));
    known.map(|node| node.info).collect()
}

async fn dial_each(gate: &Gate, nodes: &[NodeInfo]) -> Vec<Probe> {
    join_all(nodes.iter().map(|node| dial(|| gate.node.network.link_to(node)))).await
}

fn is_alone(answers: &[Probe]) -> bool {
    !answers.iter().any(|it| matches!(it, Probe::Answered(_)))
}

/// A member that started empty goes by the table that it has been given since.
async fn may_be_copies(gate: &Gate) -> bool {
    if let Some(found) = gate.callers.may_be_copies.get() {
        return *found;
    }
    let known = known_nodes(gate);
    let members = Vec::from_iter(known.iter().filter(|node| node.role == Role::Catalog));
    let has_moved =
        !members.is_empty() && members.iter().all(|it| !gate.node.args.catalog.contains(&it.address));
    has_moved && is_alone(&dial_each(gate, &known).await)
}

/// Due before a catalog that is behind writes to the backup. It never returns if nothing but disks has moved here, and some
/// catalog has used the store since what they have `decided`. Once the catalog has served from here, that was this one.
pub(super) async fn wait_if_outrun(member: &Member, decided: Progress) {
    if member.gate.has_served() || member.options.take_over_store || !may_be_copies(&member.gate).await {
        return;
    }
    let next = Progress { index: decided.index + 1, ..decided };
    if insist("look for a backup", || reached_from(member.store.client(), next)).await.is_empty() {
        return;
    }
    loop {
        let complaint = format!(
            "the catalog waits, since its folders may be copies of a live cluster's: --catalog names none of the members' \
             former addresses, and {} has changes that they lack. If that cluster will never use this bucket again, start \
             every member with --take-over-store",
            member.node.args.store
        );
        tracing::warn!("{complaint}");
        member.gate.stall.note_rebuild(complaint);
        sleep(COMPLAIN_EVERY).await;
    }
}
