//! The leader's changes to who the members are.

use std::collections::BTreeSet;

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tidewell_wire::catalog::{Answer, CatalogError};

use crate::entries::Seat;
use crate::identity::has_passed;
use crate::member::Member;
use crate::raft::members::{Introduce, Join, LAG_MAX, current, find};
use crate::raft::{Raft, not_leader};

pub fn introduce(Member { raft, node, directory, .. }: &Member, absent: &str) {
    let members = current(raft);
    if let (Some((_, seat)), Some((_, leader))) =
        (find(&members, absent), find(&members, node.info.name.as_str()))
    {
        let leader = Seat { address: directory.address(leader), ..leader.clone() };
        let introduction = Introduce { to: seat.name.clone(), cluster: node.cluster(), leader };
        directory.link(&node.network, seat).notify(&introduction);
    }
}

pub async fn join(raft: &Raft, Join { id, seat }: Join) -> Answer<u64> {
    if let Some((existing, _)) = find(&current(raft), &seat.name) {
        return Ok(existing);
    }
    tracing::info!(id, name = seat.name, "a member joins the catalog");
    raft.add_learner(id, seat, false).await.map_err(|_| not_leader(raft))?;
    Ok(id)
}

/// Takes one step: ends a change that an earlier leader left half done, records a member's new address, or gives
/// a learner that is fit its vote.
pub async fn advance(member: &Member) {
    let Member { raft, directory, .. } = member;
    let metrics = raft.metrics().borrow_watched().clone();
    let members = metrics.membership_config.membership();
    let caught_up = |id: &u64| {
        let matched = metrics.replication.as_ref().and_then(|all| *all.get(id)?);
        matched.is_some_and(|matched| Some(matched.index + LAG_MAX) >= metrics.last_log_index)
    };
    let learners =
        members.non_write_voter_ids().filter(caught_up).filter_map(|id| Some((id, members.get_node(&id)?)));
    let checks = learners.map(async |(id, seat)| has_passed(member, seat).await.then_some(id));
    let fit = join_all(checks.collect::<Vec<_>>()).await.into_iter().flatten().next();
    let change = if let [_, goal] = &members.get_joint_config()[..] {
        ChangeMembers::ReplaceAllVoters(goal.clone())
    } else if let Some((id, seat)) = members.nodes().find(|(_, seat)| directory.address(seat) != seat.address)
    {
        ChangeMembers::SetNodes([(*id, Seat { address: directory.address(seat), ..seat.clone() })].into())
    } else if let Some(learner) = fit {
        ChangeMembers::AddVoterIds([learner].into())
    } else {
        return;
    };
    if let Err(error) = raft.change_membership(change, false).await {
        tracing::info!(%error, "can't change the catalog's members yet");
    }
}

/// Removes a member, unless too few of those that would remain are `alive`.
pub async fn remove(raft: &Raft, name: &str, alive: &[&str]) -> Answer<()> {
    let members = current(raft);
    let Some((id, _)) = find(&members, name) else { return Ok(()) };
    let remaining =
        || members.voter_ids().filter(|voter| *voter != id).filter_map(|voter| members.get_node(&voter));
    if 2 * remaining().filter(|seat| alive.contains(&&*seat.name)).count() <= remaining().count() {
        return Err(CatalogError::Unavailable(format!("without {name} the catalog would have no majority")));
    }
    let ids = BTreeSet::from([id]);
    let votes = members.voter_ids().any(|voter| voter == id);
    let change = if votes { ChangeMembers::RemoveVoters(ids) } else { ChangeMembers::RemoveNodes(ids) };
    raft.change_membership(change, false).await.map(drop).map_err(|_| not_leader(raft))
}
