//! Which nodes a node turns to when it needs a few of them, worked out alike by all from the fleet.

use tidewell_core::{NodeName, checksum};
use tidewell_wire::fleet::{Fleet, HEARTBEAT_INTERVAL, NodeInfo, Role, heartbeat_interval};

/// Each node has this many watchers. If they fail with it, it gets others as soon as they are declared dead.
const WARDS: usize = 2;

/// Gateways and stores speak HTTP at their addresses. The catalog has its own client, and its leader no time for pings.
pub fn is_watchable(role: Role) -> bool {
    matches!(role, Role::Compute | Role::Log | Role::Page)
}

/// The first live nodes after `from` in a circle of scattered names, among those that are `wanted`.
pub fn following<'a>(
    fleet: &'a Fleet,
    from: &NodeName,
    count: usize,
    wanted: impl Fn(&NodeInfo) -> bool,
) -> Vec<&'a NodeName> {
    let place = |name: &NodeName| checksum(name.as_str().as_bytes()).wrapping_mul(0x9e37_79b9);
    let (start, others) = (place(from), fleet.nodes.values().filter(|it| it.alive && it.info.name != *from));
    let mut others: Vec<_> = (others.filter(|it| wanted(&it.info)))
        .map(|it| (place(&it.info.name).wrapping_sub(start), &it.info.name))
        .collect();
    if count < others.len() {
        others.select_nth_unstable(count);
    }
    others.into_iter().take(count).map(|(_, name)| name).collect()
}

/// The nodes that `watcher` watches at all times. A small fleet needs none, since its heartbeats are frequent.
pub fn wards<'a>(fleet: &'a Fleet, watcher: &NodeInfo) -> Vec<&'a NodeName> {
    let is_needed = is_watchable(watcher.role) && heartbeat_interval(fleet.nodes.len()) > HEARTBEAT_INTERVAL;
    following(fleet, &watcher.name, WARDS, |other| is_needed && is_watchable(other.role))
}
