//! Has the notes of decisions outlast the disks that first took them, since the leader sends each only once.
//!
//! A node gives its own to each log disk that joins, and to two other machines when it is drained.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_node::Node;
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tidewell_wire::notes::{AddNotes, Fact, Mark};
use tokio::time::{sleep, timeout};

use super::{Notes, PAUSE};

const ANSWER_TIME: Duration = Duration::from_secs(4);

fn log_nodes(fleet: &Fleet) -> impl Iterator<Item = &NodeState> {
    fleet.nodes.values().filter(|it| it.info.role == Role::Log)
}

/// With the mark that stands for the deletions whose notes are overwritten.
fn decisions(notes: &Notes) -> Option<AddNotes> {
    let mut all = notes.list();
    all.retain(|note| matches!(note.fact, Fact::Changed(..) | Fact::Mark(Mark::Revoked)));
    all.iter().any(|note| note.progress != Default::default()).then_some(AddNotes(all))
}

pub async fn keep(notes: Arc<Notes>, node: Arc<Node>) {
    let mut fleets = node.watch_fleet();
    let first = fleets.wait_for(|it| !it.nodes.is_empty()).await.expect("the node has the sender").clone();
    let mut disks: HashSet<_> = log_nodes(&first).map(|it| it.info.disk).collect();
    let mut has_handed_on = false;
    loop {
        let fleet = fleets.borrow_and_update().clone();
        let (own, others): (Vec<_>, Vec<_>) =
            log_nodes(&fleet).partition(|it| it.info.name == node.info.name);
        let is_draining = own.iter().any(|it| it.draining);
        has_handed_on &= is_draining;
        if is_draining && !has_handed_on {
            has_handed_on = match decisions(&notes) {
                Some(AddNotes(all)) => node.leave_notes(others.clone(), all).await,
                None => true,
            };
        }
        let newcomers = others.iter().filter(|it| it.alive && !disks.contains(&it.info.disk));
        let gifts = Vec::from_iter(newcomers.map(|it| give(&notes, &node, it)));
        let given = join_all(gifts).await;
        disks.extend(given.iter().flatten());
        if given.contains(&None) || is_draining && !has_handed_on {
            sleep(PAUSE).await;
        } else {
            fleets.changed().await.expect("the node has the sender");
        }
    }
}

/// Gives the newcomer's disk, if that now has them.
async fn give(notes: &Notes, node: &Node, newcomer: &NodeState) -> Option<tidewell_core::DiskId> {
    if let Some(request) = decisions(notes) {
        timeout(ANSWER_TIME, node.network.link_to(&newcomer.info).call(&request)).await.ok()?.ok()?.ok()?;
    }
    Some(newcomer.info.disk)
}
