//! When a draining node may be stopped, which an operator reads from its count of databases.
//!
//! One heartbeat's count doesn't show that. It may be older than the node's work, work that was placed before the drain
//! may be on its way, and gateways may still have routes to the node.
//!
//! A compute that has drained and ended is retired unasked, since no operator knows when an autoscaler removes one.

use std::time::Duration;

use tidewell_core::NodeName;
use tidewell_wire::fleet::{FleetVersion, Role, UNSETTLED_ROUTE_LASTS};

use super::{Liveness, Peer};

/// Most restarts take less. A compute that comes back later starts again as a new node.
const RETIRE_AFTER: Duration = Duration::from_secs(60);

/// How long a draining node's heartbeats have shown it empty, while it and every gateway knew of the drain.
#[derive(Clone, Copy, Debug)]
pub(super) struct Vacancy {
    since: Duration,
    until: Duration,
    /// The node's record that it goes by.
    changed: u64,
}

impl Peer {
    pub fn has_ended_its_drain(&self) -> bool {
        let is_long =
            |it: Vacancy| it.changed == self.changed && it.until >= it.since + 2 * UNSETTLED_ROUTE_LASTS;
        self.state.draining && self.vacancy.is_some_and(is_long)
    }

    /// It is draining, and to stop it now could fail a request or lose a copy.
    pub fn is_still_in_use(&self) -> bool {
        matches!(self.state.info.role, Role::Compute | Role::Page | Role::Log)
            && self.state.draining
            && self.state.alive
            && !self.has_ended_its_drain()
    }

    /// The count that an operator is shown.
    pub fn databases(&self) -> u64 {
        self.vitals.databases.max(self.is_still_in_use().into())
    }
}

impl Liveness {
    /// Whether it is a compute that has ended in order, and is to be retired now.
    pub fn is_due_to_retire(&self, peer: &Peer) -> bool {
        peer.farewell.is_some_and(|at| at + RETIRE_AFTER <= self.age) && !peer.state.is_retired()
    }

    /// Takes in the version of the fleet that came with the heartbeat that has just been heard.
    pub fn knows(&mut self, name: &NodeName, known: FleetVersion) {
        let Some(peer) = self.peers.get_mut(name) else { return };
        peer.known = known;
        let (changed, is_empty) = (peer.changed, peer.state.draining && peer.vitals.databases == 0);
        let drain = FleetVersion { era: self.era, changes: changed };
        let mut gateways = self.peers().filter(|it| it.state.info.role == Role::Gateway && it.state.alive);
        let is_vacant = is_empty && known >= drain && gateways.all(|gateway| gateway.known >= drain);
        drop(gateways);
        let vacancy = &mut self.peers.get_mut(name).expect("it was just found").vacancy;
        let since = vacancy.filter(|it| it.changed == changed).map_or(self.age, |it| it.since);
        *vacancy = is_vacant.then_some(Vacancy { since, until: self.age, changed });
    }
}
