//! Which log nodes a compute tries for a new segment.
//!
//! A compute starts at a place in its own stretch of the [`Ring`]. It therefore talks to its share of the log nodes
//! and two more, however large the fleet is, which keeps batches large, and the load is still even.

use std::collections::BTreeSet;

use tidewell_core::{DatabaseId, NodeName};
use tidewell_wire::fleet::{Fleet, NodeInfo, NodeState, Role};
use tidewell_wire::ring::{Ring, Stretch};
use tidewell_wire::row::Member;

use crate::zones;

/// Beyond three, the spares stand in for nodes that are slow to answer.
const CANDIDATES_MAX: usize = 9;

/// The nodes to try, best first. The first three are on different machines, and in different zones, if any are.
pub fn candidates(
    fleet: &Fleet,
    compute: &NodeName,
    database: DatabaseId,
    avoid: &[NodeName],
) -> Vec<NodeInfo> {
    // A draining compute keeps its place, since it may still have to roll over.
    let ring = |role| {
        let stands =
            |node: &&NodeState| node.info.role == role && (node.takes_work() || node.info.name == *compute);
        Ring::new(fleet.nodes.values().filter(stands).map(|node| &node.info))
    };
    let stretch = ring(Role::Compute).stretch_of(|node| node.name == *compute).unwrap_or(Stretch::WHOLE);
    let mut ring: Vec<_> = ring(Role::Log).from_point(stretch, database.0 as u64).copied().collect();

    // A node that names no zone may be in any, so it comes last wherever three zones can be had without it.
    let zones = || ring.iter().filter_map(|node| node.zone.as_ref()).collect::<BTreeSet<_>>().len();
    let shuns_unzoned = ring.iter().any(|node| node.zone.is_none()) && zones() >= 3;

    let are_binding = zones::are_binding(fleet);
    let mut chosen: Vec<NodeInfo> = Vec::new();
    while !ring.is_empty() && chosen.len() < CANDIDATES_MAX {
        let drawbacks = |&index: &usize| {
            let node = ring[index];
            let machine = chosen.iter().any(|other| other.machine == node.machine);
            let in_zone = match node.zone {
                Some(_) => chosen.iter().filter(|other| other.zone == node.zone).count(),
                None if shuns_unzoned || are_binding => CANDIDATES_MAX,
                None => 0,
            };
            // Binding zones take turns, so that each has its own spares.
            (machine, if are_binding { in_zone } else { 0 }, avoid.contains(&node.name), in_zone > 0)
        };
        // A small zone's nodes may lie anywhere in the ring.
        let reach =
            if are_binding && chosen.len() < 3 { ring.len() } else { ring.len().min(4 * CANDIDATES_MAX) };
        let best = (0..reach).min_by_key(drawbacks).expect("the ring has a node");
        chosen.push(ring.remove(best).clone());
    }
    chosen
}

/// Whether a new segment would be in more zones than these members are.
pub fn could_span_more_zones(
    fleet: &Fleet,
    compute: &NodeName,
    database: DatabaseId,
    members: &[Member],
) -> bool {
    let zone = |member: &Member| zones::of(fleet, member);
    let zones = BTreeSet::from_iter(members.iter().filter_map(zone));
    if members.iter().any(|member| zone(member).is_none()) && !zones::are_binding(fleet) {
        return false;
    }
    let best = || candidates(fleet, compute, database, &[]).into_iter().take(3).filter_map(|node| node.zone);
    zones.len() < 3 && zones.len() < best().collect::<BTreeSet<_>>().len()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewell_core::{DiskId, Incarnation};

    use super::*;

    /// The first `zoned` of each role name their zones.
    fn fleet(computes: usize, logs: usize, zoned: usize) -> Fleet {
        let mut fleet = Fleet::default();
        for (role, n) in (0..computes).map(|n| (Role::Compute, n)).chain((0..logs).map(|n| (Role::Log, n))) {
            let name = format!("{}-{n}", role.as_str());
            let info = NodeInfo {
                name: name.as_str().into(),
                role,
                address: name.clone(),
                machine: name,
                zone: (n < zoned).then(|| format!("zone-{}", n % 3)),
                incarnation: Incarnation(1),
                disk: DiskId(1),
            };
            let state = NodeState { info, alive: true, draining: false, retired_disks: Vec::new() };
            fleet.nodes.insert(state.info.name.clone(), state);
        }
        fleet
    }

    #[test]
    fn a_node_that_names_no_zone_is_not_taken_for_a_third() {
        let fleet = fleet(1, 8, 6);
        for database in (0..64).map(DatabaseId) {
            let triple = &candidates(&fleet, &"compute-0".into(), database, &[])[..3];
            assert_eq!(triple.iter().flat_map(|node| &node.zone).collect::<BTreeSet<_>>().len(), 3);
        }
    }

    #[test]
    fn a_segment_needs_two_zones_though_all_but_one_have_drained() {
        let mut fleet = fleet(1, 9, usize::MAX);
        for node in fleet.nodes.values_mut().filter(|node| node.info.zone.as_deref() != Some("zone-0")) {
            (node.draining, node.alive) = (true, false);
        }
        assert_eq!(zones::needed(&fleet, |_| true), 2);
    }

    #[test]
    fn a_compute_uses_few_log_nodes_in_three_zones_and_their_load_is_even() {
        for (computes, logs) in [(2usize, 6usize), (20, 42), (40, 300), (356, 300)] {
            let fleet = fleet(computes, logs, usize::MAX);
            let (mut load, each) = (BTreeMap::<_, usize>::new(), if computes > logs { 6 } else { logs });
            for compute in (0..computes).map(|n| NodeName::from(format!("compute-{n}").as_str())) {
                let mut used = BTreeSet::new();
                for database in (0..each).map(|n| DatabaseId((n * logs / each) as u128)) {
                    let triple = &candidates(&fleet, &compute, database, &[])[..3];
                    assert_eq!(triple.iter().map(|node| &node.zone).collect::<BTreeSet<_>>().len(), 3);
                    used.extend(triple.iter().map(|node| node.name.clone()));
                    triple.iter().for_each(|node| *load.entry(node.name.clone()).or_default() += 1);
                }
                assert!(used.len() <= logs.div_ceil(computes) + 3, "{compute} uses {used:?}");
            }
            let mean = 3 * computes * each / logs;
            assert!(load.len() == logs && load.values().all(|load| load.abs_diff(mean) <= 1), "{load:?}");
        }
    }
}
