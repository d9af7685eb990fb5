//! What zones demand of a segment, where log nodes name three or more: every commit is in two.
//!
//! So a segment spans three zones if it can, and otherwise two. Then the member that has a zone to itself is its *anchor*,
//! and is in every quorum. A node that names no zone may be in any, and counts for none.

use std::collections::BTreeSet;

use tidewell_wire::fleet::{Fleet, NodeState, Role};

fn zones(fleet: &Fleet, test: impl Fn(&NodeState) -> bool) -> BTreeSet<&String> {
    let logs =
        fleet.nodes.values().filter(|node| node.info.role == Role::Log && !node.is_retired() && test(node));
    logs.filter_map(|node| node.info.zone.as_ref()).collect()
}

pub fn are_binding(fleet: &Fleet) -> bool {
    zones(fleet, |_| true).len() >= 3
}

/// How many a new segment must span. No silence brings that below two, since a writer can't tell it from a partition.
pub fn needed(fleet: &Fleet, is_excused: impl Fn(&String) -> bool) -> usize {
    if !are_binding(fleet) {
        return 0;
    }
    let working = zones(fleet, NodeState::takes_work).into_iter().filter(|zone| !is_excused(zone));
    working.count().clamp(zones(fleet, |node| !node.draining).len().min(2), 3)
}

/// Whether three members, of which these are some, can span that many.
pub fn can_span<'a>(members: impl Iterator<Item = &'a Option<String>> + Clone, needed: usize) -> bool {
    members.clone().flatten().collect::<BTreeSet<_>>().len() + 3 >= needed + members.count()
}

/// The member that is alone outside the zone of the other two.
pub fn anchor(members: [&Option<String>; 3]) -> Option<usize> {
    (0..3).find(|index| {
        let [own, one, other] = [0, 1, 2].map(|step| members[(index + step) % 3]);
        own.is_some() && one.is_some() && own != one && (one == other || other.is_none())
    })
}
