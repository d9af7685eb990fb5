//! What zones demand of a segment, where log nodes name three or more: every commit is in two.
//!
//! So a segment spans three zones if it can, and otherwise two. Then the member that has a zone to itself is its *anchor*,
//! and is in every quorum. A node that names no zone may be in any, and counts for none, so both of the others are anchors.
//! A segment that opened before zones bound has no anchor. Its writer counts each commit's zones itself, and rolls over.

use std::collections::BTreeSet;

use tidewell_wire::fleet::{Fleet, FleetVersion, log_zones, log_zones_min};
use tidewell_wire::row::Member;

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
        let [one, other] = others(index).map(|other| members[other]);
        one.is_none() || other.is_none() || one == other
    })
}

pub fn of<'a>(fleet: &'a Fleet, member: &Member) -> Option<&'a String> {
    fleet.nodes.get(&member.node)?.info.zone.as_ref()
}

/// Whether these members are known to be in two zones.
pub fn are_in_two<'a>(fleet: &Fleet, members: impl IntoIterator<Item = &'a Member>) -> bool {
    let mut zones = members.into_iter().filter_map(|member| of(fleet, member));
    zones.next().is_some_and(|first| zones.any(|zone| zone != first))
}

/// How zones bind one segment.
#[derive(Clone, Copy)]
pub enum Binding {
    /// They did as it opened, so its anchors do all that is needed.
    FromTheStart,
    /// They don't in this view of the fleet, or every quorum is in two anyway.
    Free(Option<FleetVersion>),
    /// They have since it opened, and the row knows nothing of that. Says of each member whether the other two are in
    /// two zones.
    Late(FleetVersion, [bool; 3]),
}

impl Binding {
    pub fn update(&mut self, fleet: &Fleet, members: &[Member; 3]) {
        match *self {
            Self::FromTheStart => return,
            Self::Free(Some(seen)) | Self::Late(seen, _) if seen == fleet.version => return,
            Self::Free(_) | Self::Late(..) => {}
        }
        let pairs = [0, 1, 2].map(|index| are_in_two(fleet, others(index).map(|other| &members[other])));
        *self = match pairs.contains(&false) && are_binding(fleet) {
            true => Self::Late(fleet.version, pairs),
            false => Self::Free(Some(fleet.version)),
        };
    }

    /// If they bind late, the members of each quorum that may still make a commit. There may be none.
    pub fn quorums(self) -> Option<impl Iterator<Item = [usize; 2]>> {
        let Self::Late(_, pairs) = self else { return None };
        Some((0..3).filter(move |index| pairs[*index]).map(others))
    }
}

fn others(index: usize) -> [usize; 2] {
    [1, 2].map(|step| (index + step) % 3)
}
