//! Changes of membership. A new member joins as a learner under a new id, and votes once it has caught up and its
//! store has passed its check.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewell_core::ClusterId;
use tidewell_net::{Link, Network};
use tidewell_wire::callers::{Callers, Role};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::{Call, Notice};

use super::gate::Gate;
use super::{Membership, Raft, Seat, not_leader};
use crate::identity::has_passed;
use crate::member::Member;
use crate::probe::glance;

/// How many entries behind a learner may be when it gets its vote.
const LAG_MAX: u64 = 256;

/// Where members have said that they are, as they restarted. Raft's own record follows once there is a leader.
#[derive(Clone, Default)]
pub struct Directory(Arc<RwLock<HashMap<String, String>>>);

impl Directory {
    pub fn learn(&self, seat: &Seat) {
        self.0.write().insert(seat.name.clone(), seat.address.clone());
    }

    pub fn addresses(&self) -> Vec<String> {
        self.0.read().values().cloned().collect()
    }

    pub fn address(&self, seat: &Seat) -> String {
        self.0.read().get(&seat.name).unwrap_or(&seat.address).clone()
    }

    pub fn link(&self, network: &Network, seat: &Seat) -> Link {
        network.link(&seat.name.as_str().into(), Role::Catalog, &self.address(seat))
    }
}

/// Tells an absent member where the leader is. One on an empty folder may have no other member left on its list.
#[derive(Serialize, Deserialize)]
pub struct Introduce {
    pub to: String,
    pub cluster: Option<ClusterId>,
    pub leader: Seat,
}

impl Notice for Introduce {
    const METHOD: u16 = 0x01f1;
    const CALLERS: Callers = Callers::MEMBERS;
}

/// Answered with the id of the member of that name: `id` if there was none.
#[derive(Serialize, Deserialize)]
pub struct Join {
    pub id: u64,
    pub seat: Seat,
}

impl Call for Join {
    const METHOD: u16 = 0x01c0;
    const CALLERS: Callers = Callers::MEMBERS;
    type Reply = Answer<u64>;
}

pub fn find<'a>(members: &'a Membership, name: &str) -> Option<(u64, &'a Seat)> {
    members.membership().nodes().find(|(_, seat)| seat.name == name).map(|(id, seat)| (*id, seat))
}

/// Whether a member of this name is running elsewhere. Two processes must not share its id.
pub async fn is_held_by_another(gate: &Gate, members: &Membership, new: &Seat) -> bool {
    let (network, directory) = (&gate.node.network, &gate.directory);
    let moved = find(members, &new.name).filter(|(_, seat)| directory.address(seat) != new.address);
    let Some((_, seat)) = moved else { return false };
    let Some(holder) = glance(directory.link(network, seat)).await else { return false };
    glance(network.link(&new.name.as_str().into(), Role::Catalog, &new.address)).await != Some(holder)
}

fn current(raft: &Raft) -> Arc<Membership> {
    raft.server_metrics().borrow_watched().membership_config.clone()
}

/// The id of a member whose vote is final: no change of membership is half done.
pub fn voter_id(raft: &Raft, name: &str) -> Option<u64> {
    let members = raft.server_metrics().borrow_watched().committed_membership_config.clone();
    let members = Some(members).filter(|members| members.get_joint_config().len() == 1)?;
    find(&members, name).map(|(id, _)| id).filter(|id| members.voter_ids().any(|voter| voter == *id))
}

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
