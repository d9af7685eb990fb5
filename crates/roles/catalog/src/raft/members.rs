//! Changes of membership. A new member joins as a learner under a new id, and votes once it has caught up and its
//! store has passed its check.

use std::collections::HashMap;
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewell_core::ClusterId;
use tidewell_net::{Link, Network};
use tidewell_wire::callers::{Callers, Role};
use tidewell_wire::catalog::Answer;
use tidewell_wire::{Call, Notice};

use super::Raft;
use super::gate::Gate;
use crate::entries::{Membership, Seat};
use crate::probe::glance;

/// How many entries behind a learner may be when it gets its vote.
pub(crate) const LAG_MAX: u64 = 256;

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

pub(crate) fn current(raft: &Raft) -> Arc<Membership> {
    raft.server_metrics().borrow_watched().membership_config.clone()
}

/// The id of a member whose vote is final: no change of membership is half done.
pub fn voter_id(raft: &Raft, name: &str) -> Option<u64> {
    let members = raft.server_metrics().borrow_watched().committed_membership_config.clone();
    let members = Some(members).filter(|members| members.get_joint_config().len() == 1)?;
    find(&members, name).map(|(id, _)| id).filter(|id| members.voter_ids().any(|voter| voter == *id))
}
