//! What the balancer needs to know of the fleet. It is a copy, so that planning holds up no wake.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::NodeName;
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::links::{BadLinks, Condition};
use tidewell_wire::ring::{Ring, Stretch};

use crate::leader::choice::PRESSURE_HIGH;
use crate::leader::{Liveness, Peer};

const ROLES: [Role; 3] = [Role::Compute, Role::Page, Role::Log];
const NEIGHBOURS_MIN: usize = 8;

pub(super) struct Worker {
    info: NodeInfo,
    /// Rises whenever it dies, returns, restarts or is drained.
    pub changed: u64,
    pub has_room: bool,
    is_full: bool,
}

/// The computes, page servers and log nodes that take work.
pub struct Workers {
    nodes: BTreeMap<NodeName, Worker>,
    rings: BTreeMap<Role, Ring<NodeName>>,
}

impl Workers {
    pub fn new(fleet: &Liveness) -> Self {
        // A primary moves by waking again, which it must be able to do at once.
        let is_sound = |peer: &&Peer| !fleet.doubts(peer) && !peer.vitals.is_unsound;
        let log_machines = fleet.workers(Role::Log).filter(is_sound).map(|peer| &peer.state.info.machine);
        let can_wake = BTreeSet::from_iter(log_machines).len() >= 3
            && fleet.workers(Role::Gateway).all(|gateway| gateway.vitals.pressure == 0);
        let bad_links = fleet.links_at_both_ends();
        // On a noisy network nearly every node has such a link, so it counts only against the end that is blamed for it.
        let work_again = |links: &BadLinks| links.values().all(|it| *it == Condition::Recovering);
        let nodes = ROLES.into_iter().flat_map(|role| fleet.workers(role)).map(|peer| {
            let info = peer.state.info.clone();
            let is_full = peer.vitals.pressure >= PRESSURE_HIGH;
            let has_room = is_sound(&peer)
                && !is_full
                && peer.measure.is_none()
                && bad_links.get(&info.name).is_none_or(work_again)
                && (can_wake || info.role != Role::Compute);
            (info.name.clone(), Worker { info, changed: peer.changed, has_room, is_full })
        });
        Self { nodes: nodes.collect(), rings: ROLES.map(|role| (role, fleet.ring(role).clone())).into() }
    }

    pub(super) fn all(&self) -> &BTreeMap<NodeName, Worker> {
        &self.nodes
    }

    pub(super) fn of(&self, role: Role) -> &[NodeName] {
        self.rings[&role].nodes()
    }

    pub(super) fn role(&self, name: &NodeName) -> Option<Role> {
        self.nodes.get(name).map(|worker| worker.info.role)
    }

    pub(super) fn is_full_compute(&self, name: &NodeName) -> bool {
        self.nodes.get(name).is_some_and(|worker| worker.is_full && worker.info.role == Role::Compute)
    }

    /// The nodes of a role around a compute, in ever wider circles.
    pub(super) fn neighbourhoods(
        &self,
        role: Role,
        compute: &NodeName,
    ) -> impl Iterator<Item = impl Iterator<Item = &NodeName>> {
        let near = self.rings[&Role::Compute].stretch_of(|name| name == compute).unwrap_or(Stretch::WHOLE);
        let ring = &self.rings[&role];
        ring.widths_from(NEIGHBOURS_MIN).map(move |width| ring.around(near, width))
    }

    /// Whether a move leaves a compute and a page server in different zones, if they were.
    pub(super) fn keeps_caches_apart(&self, from: &NodeName, to: &NodeName, beside: &[NodeName]) -> bool {
        let zone = |name| self.nodes.get(name)?.info.zone.as_ref();
        let mut of_other_role = beside.iter().filter(|other| self.role(other) != self.role(from));
        zone(to).is_none()
            || zone(to) == zone(from)
            || self.role(from) == Some(Role::Log)
            || of_other_role.all(|other| zone(other) != zone(to))
    }

    /// A segment must stay on three machines, and in as many zones as it is.
    pub(super) fn may_replace(&self, from: &NodeName, to: &NodeName, beside: &[NodeName]) -> bool {
        if self.role(from) != Some(Role::Log) {
            return !beside.contains(to);
        }
        let with = |third| beside.iter().chain([third]).filter_map(|name| Some(&self.nodes.get(name)?.info));
        let zones = |third| BTreeSet::from_iter(with(third).filter_map(|info| info.zone.as_ref())).len();
        BTreeSet::from_iter(with(to).map(|info| &info.machine)).len() == 3 && zones(to) >= zones(from)
    }
}
