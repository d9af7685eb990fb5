//! What zones demand of a segment, where log nodes name three or more: every commit is in two.
//!
//! So a segment spans three zones if it can, and otherwise two. Then the member that has a zone to itself is its *anchor*,
//! and is in every quorum. A node that names no zone may be in any, and counts for none, so both of the others are anchors.

use std::collections::BTreeSet;

use tidewell_wire::fleet::{Fleet, log_zones, log_zones_min};

pub fn are_binding(fleet: &Fleet) -> bool {
    log_zones_min(fleet.nodes.values()) > 0
}

/// How many a new segment must span. No silence brings that below two, since a writer can't tell it from a partition.
/// Nor does a drain, which a supervisor's stop begins too.
pub fn needed(fleet: &Fleet, is_excused: impl Fn(&String) -> bool) -> usize {
    let least = log_zones_min(fleet.nodes.values());
    if least == 0 {
        return 0;
    }
    let working = log_zones(fleet.nodes.values().filter(|node| node.takes_work()));
    working.into_iter().filter(|zone| !is_excused(zone)).count().clamp(least, 3)
}

/// Whether three members, of which these are some, can span that many.
pub fn can_span<'a>(members: impl Iterator<Item = &'a Option<String>> + Clone, needed: usize) -> bool {
    members.clone().flatten().collect::<BTreeSet<_>>().len() + 3 >= needed + members.count()
}

/// The members without which the other two aren't known to be in two zones.
pub fn anchors(members: [&Option<String>; 3]) -> [bool; 3] {
    [0, 1, 2].map(|index| {
        let [one, other] = [1, 2].map(|step| members[(index + step) % 3]);
        one.is_none() || other.is_none() || one == other
    })
}
