//! Where handlers find the leader.

use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use tidewell_wire::catalog::{Answer, CatalogError};

use crate::attendants::Attendants;
use crate::leader::Leader;
use crate::member::Member;

/// Where handlers find the member. It is empty while the restart gate waits for the other members.
#[derive(Clone, Default)]
pub struct Slot {
    member: Arc<OnceLock<Arc<Member>>>,
    pub(super) leader: Arc<RwLock<Option<Arc<Leader>>>>,
    pub attendants: Attendants,
}

impl Slot {
    pub fn fill(&self, member: Arc<Member>) {
        self.member.get_or_init(|| member);
    }

    /// Tells whether this member leads a majority.
    pub fn serves(&self) -> impl Fn() -> bool + Clone + Send + Sync + use<> {
        let slot = self.clone();
        move || slot.leader().is_ok()
    }

    pub fn leader(&self) -> Answer<Arc<Leader>> {
        let member = self.member.get().ok_or(CatalogError::NotLeader { leader_address: None })?;
        let leader = self.leader.read().clone().filter(|leader| leader.has_quorum());
        leader.ok_or_else(|| crate::raft::not_leader(&member.raft))
    }
}
