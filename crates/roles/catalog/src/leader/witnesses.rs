//! The log nodes that keep notes of the catalog's progress.

use tidewell_catalog_state::{read, stops};
use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{NodeState, Progress, Role, log_zones_min};
use tidewell_wire::notes::Mark;

use crate::leader::Leader;
use crate::member::Member;

/// The log nodes that a restart or a rebuild would ask.
pub fn witnesses(leader: &Leader) -> Vec<NodeState> {
    let has_left = |node: &NodeState| {
        let state = &leader.member.state;
        state.read(|table| {
            read::node(table, &node.info.name).is_some_and(|it| read::has_left(table, &it.state))
        })
    };
    let mut logs = leader.nodes(Role::Log);
    // A drained zone still counts as one of three, so `go-on` may give up either of the others.
    if log_zones_min(logs.iter()) == 0 {
        logs.retain(|node| node.alive || !has_left(node));
    }
    logs
}

/// Has the log nodes note every change so far, without waiting for the store. Gives the latest fence.
pub async fn witness(leader: &Leader) -> Answer<Timestamp> {
    let Member { barrier, state, .. } = &*leader.member;
    barrier.pass().await?;
    let fence = state.read(stops::fence);
    let note = Mark::Heard.at(Progress { era: leader.era, index: state.applied_index() });
    let is_noted = leader.member.node.leave_notes(&witnesses(leader), vec![note]).await;
    is_noted.then_some(fence).ok_or(CatalogError::NotesStalled)
}
