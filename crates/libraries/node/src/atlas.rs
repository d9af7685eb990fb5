//! Which nodes this one asks to pass a link on, when it can't reach another by itself.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tidewell_net::Atlas;
use tidewell_wire::fleet::{Fleet, NodeInfo, Role};
use tokio::sync::watch;

/// The roles that listen for other nodes. Log nodes come last, since commits wait for them.
const ROLES: [Role; 4] = [Role::Page, Role::Compute, Role::Catalog, Role::Log];

pub struct FleetAtlas {
    pub own: NodeInfo,
    pub members: Vec<String>,
    pub fleet: watch::Receiver<Arc<Fleet>>,
}

impl Atlas for FleetAtlas {
    /// One of each role, since a cut often follows a role's subnet or firewall rule. The target's own goes first: it is
    /// placed and sized for the same traffic.
    fn go_betweens(&self, address: &str) -> Vec<String> {
        let fleet = self.fleet.borrow().clone();
        let is_other = |other: &String| other != address && *other != self.own.address;
        if fleet.nodes.is_empty() {
            return self.members.iter().filter(|member| is_other(member)).cloned().collect();
        }
        let target = fleet.nodes.values().map(|node| &node.info).find(|node| node.address == address);
        let rank = |node: &&NodeInfo| {
            let mut hash = DefaultHasher::new();
            (address, &node.address).hash(&mut hash);
            (target.into_iter().chain([&self.own]).any(|end| end.machine == node.machine), hash.finish())
        };
        let best = |role: Role| {
            let nodes = fleet.nodes.values().filter(|node| node.takes_work()).map(|node| &node.info);
            nodes.filter(|node| node.role == role && is_other(&node.address)).min_by_key(rank)
        };
        let mut roles = ROLES;
        roles.sort_by_key(|role| *role != target.map_or(Role::Catalog, |target| target.role));
        roles.into_iter().filter_map(best).map(|node| node.address.clone()).collect()
    }

    fn has_node_at(&self, address: &str) -> bool {
        let listens = |node: &NodeInfo| node.address == address && ROLES.contains(&node.role);
        self.members.iter().any(|member| member == address)
            || self.fleet.borrow().nodes.values().any(|node| listens(&node.info))
    }
}
