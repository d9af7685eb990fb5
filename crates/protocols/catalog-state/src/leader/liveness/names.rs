//! Which process may speak under a name. A name has one running disk, and a disk has one name.

use tidewell_wire::fleet::NodeInfo;

use super::{Liveness, Peer};

impl Liveness {
    /// Whether to heed this process's heartbeats.
    pub fn admits(&self, new: &NodeInfo) -> bool {
        let holder = self.peer(&new.name);
        let has_disk = |peer: &Peer| peer.state.info.disk == new.disk;
        let is_displaced = |holder: &Peer| {
            // Two processes can't have one address. A disk that has merely moved needn't wait for a new leader's verdict.
            let is_elsewhere =
                holder.state.info.address != new.address && (holder.judged || !has_disk(holder));
            is_elsewhere && holder.state.alive && !holder.state.is_retired() || holder.state.has_replaced(new)
        };
        let is_renamed = || self.peers().any(|other| has_disk(other) && !other.state.is_retired());
        // Credentials prove only a role. What is meant for a compute's name must never reach a log node that claims it.
        let is_of_other_role =
            |holder: &Peer| holder.state.info.role != new.role && !holder.state.is_retired();
        // A process that is retired after its first answer would stay so.
        let must_wait =
            |holder: &Peer| is_displaced(holder) || self.is_due_to_retire(holder) || is_of_other_role(holder);
        !holder.is_some_and(must_wait) && (holder.is_some_and(has_disk) || !is_renamed())
    }
}
