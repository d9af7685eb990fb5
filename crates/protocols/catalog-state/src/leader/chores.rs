//! What a row needs from the leader, given who is alive.

use std::collections::BTreeSet;

use tidewell_core::{Incarnation, NodeName, Timestamp};
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::links::Condition;
use tidewell_wire::row::{Member, Process, Row, Segment};

use super::choice::PRESSURE_HIGH;
use super::outlook::{Outlook, is_large};
use super::{Liveness, Standing};
use crate::Entry;

const COPIES: usize = 3;

/// A row's chores are independent: one that is stuck holds up no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Chore {
    /// Seal the open segment, to end a deletion.
    Bury,
    AssignPageServer,
    /// Have a live compute take the database over from its dead owner.
    TakeOver,
    /// Let a take-over do without a log node that has been given up.
    GiveUp,
    /// Have the owner move its open segment off a log node that is gone or leaving.
    RollOver,
    /// Upload a closed segment that is short of copies, or else copy it.
    Repair,
    /// Remove a dead replica's registration.
    DropReplica,
    /// Suspend the primary or a replica on a compute that is leaving, or of a database that is in the trash or has
    /// lost a commit.
    Vacate,
    ExpirePins,
}

impl Chore {
    pub const ALL: [Self; 9] = [
        Self::Bury,
        Self::AssignPageServer,
        Self::TakeOver,
        Self::GiveUp,
        Self::RollOver,
        Self::Repair,
        Self::DropReplica,
        Self::Vacate,
        Self::ExpirePins,
    ];
}

pub fn chores(entry: &Entry, fleet: &Liveness, now: Timestamp) -> Vec<Chore> {
    let row = &entry.row;
    // A hot writer would have to fill another node's cache, so it sits out a short spell of slow links.
    let is_hot = || is_large(row) && matches!(Outlook::of(entry, Role::Compute), Outlook::Heavy(_));
    let standing_of = |node: &NodeName, incarnation| match fleet.standing(node, incarnation) {
        Standing::Leaving if fleet.is_in_slow_spell(node) && is_hot() => Standing::Fine,
        standing => standing,
    };
    let standing = |process: &Process| standing_of(&process.node, Some(process.incarnation));
    let has_workers = |role| !fleet.ring(role).nodes().is_empty();
    let can_switch = !entry.deleting && row.extras.unsettled.is_none();
    let owner = row.owner.as_ref().filter(|_| can_switch).map(|owner| standing(&owner.process));
    let any_replica = |wanted| row.replicas.iter().any(|replica| standing(&replica.process) == wanted);
    let needed = |chore: &Chore| match chore {
        Chore::Bury => entry.deleting,
        Chore::AssignPageServer => match row.page_server.as_ref().map(|node| standing_of(node, None)) {
            None => entry.needs_page_server(now),
            Some(Standing::Fine) => {
                row.page_server.as_ref().is_some_and(|node| unusable_page_servers(row, fleet).contains(node))
            }
            Some(Standing::Leaving) => has_workers(Role::Page),
            Some(Standing::Gone) => true,
        },
        Chore::TakeOver => owner == Some(Standing::Gone),
        Chore::GiveUp => !entry.deleting && super::giving_up(row, fleet).is_some(),
        Chore::RollOver => {
            owner.is_some_and(|owner| owner != Standing::Gone)
                && row.open_segment().is_some_and(|open| sound_holders(open, fleet).len() < COPIES)
        }
        Chore::Repair => !entry.deleting && short_segment(row, fleet).is_some(),
        Chore::DropReplica => any_replica(Standing::Gone),
        Chore::Vacate if entry.is_stopped() => {
            owner.is_some_and(|it| it != Standing::Gone) || !row.replicas.is_empty()
        }
        Chore::Vacate => {
            (owner == Some(Standing::Leaving) || any_replica(Standing::Leaving)) && has_workers(Role::Compute)
        }
        Chore::ExpirePins => entry.expires().is_some_and(|expires| expires <= now),
    };
    Chore::ALL.into_iter().filter(needed).collect()
}

/// Those that the row's computes are cut from, as long as that leaves one. The primary comes first.
pub fn unusable_page_servers(row: &Row, fleet: &Liveness) -> Vec<NodeName> {
    let owner = row.owner.iter().map(|owner| &owner.process);
    let mut unusable = Vec::new();
    for process in owner.chain(row.replicas.iter().map(|replica| &replica.process)) {
        let cut = fleet.out_of_reach(&process.node, Role::Page, Condition::Cut);
        if cut.is_empty() {
            continue;
        }
        let doubted = fleet.out_of_reach(&process.node, Role::Page, Condition::Silent);
        let is_left = |name| !doubted.contains(name) && !unusable.contains(name);
        if fleet.ring(Role::Page).nodes().iter().any(is_left) {
            unusable.extend(cut);
        }
    }
    unusable
}

fn holders(segment: &Segment) -> impl Iterator<Item = (&NodeName, Incarnation)> {
    let members = segment.members.iter().map(|member| (&member.node, member.incarnation));
    members.chain(segment.copies.iter().map(|copy| (&copy.node, copy.incarnation)))
}

/// After a restart nobody can tell an old disk from a good one, so only the process that took a copy counts.
fn sound_holders<'a>(segment: &'a Segment, fleet: &Liveness) -> BTreeSet<&'a NodeName> {
    let sound =
        holders(segment).filter(|(node, process)| fleet.standing(node, Some(*process)) == Standing::Fine);
    sound.map(|(node, _)| node).collect()
}

/// Whether the row's owner serves, and a quorum of its open segment seems to work.
pub fn still_commits(row: &Row, fleet: &Liveness) -> bool {
    let works = |member: &Member| {
        fleet.standing(&member.node, Some(member.incarnation)) != Standing::Gone
            && fleet.peer(&member.node).is_some_and(|peer| !fleet.doubts(peer))
    };
    row.owner.as_ref().is_some_and(|owner| !owner.taking_over) && row.is_quorum(works)
}

/// The oldest closed segment that is short of copies, or has them all in one zone and needn't.
pub fn short_segment<'a>(row: &'a Row, fleet: &Liveness) -> Option<&'a Segment> {
    let is_short = |segment: &&Segment| {
        let sound = sound_nodes(segment, fleet);
        sound_holders(segment, fleet).len() < COPIES
            || only_zone(&sound).is_some_and(|zone| {
                targets(&sound, fleet).iter().flat_map(|it| &it.zone).any(|it| it != zone)
            })
    };
    row.segments.iter().filter(|segment| segment.end.is_some()).find(is_short)
}

fn sound_nodes<'a>(segment: &Segment, fleet: &'a Liveness) -> Vec<&'a NodeInfo> {
    sound_holders(segment, fleet).into_iter().filter_map(|node| Some(&fleet.peer(node)?.state.info)).collect()
}

fn only_zone<'a>(nodes: &[&'a NodeInfo]) -> Option<&'a String> {
    let (first, rest) = nodes.split_first()?;
    first.zone.as_ref().filter(|_| !rest.is_empty() && rest.iter().all(|node| node.zone == first.zone))
}

/// The working log nodes on other machines than these holders'.
fn targets<'a>(holders: &[&NodeInfo], fleet: &'a Liveness) -> Vec<&'a NodeInfo> {
    let apart = |info: &&NodeInfo| holders.iter().all(|holder| holder.machine != info.machine);
    fleet.workers(Role::Log).map(|peer| &peer.state.info).filter(apart).collect()
}

/// Whether one more loss could leave a closed segment with no copy.
pub fn has_last_copy(row: &Row, fleet: &Liveness) -> bool {
    row.segments.iter().any(|segment| segment.end.is_some() && sound_holders(segment, fleet).len() < 2)
}

/// The nodes that aren't healthy on this row's account: each lost a copy of a segment that is still short.
/// Every holder lacks the commit of a hole. Nobody waits for that once its database is in the trash.
pub fn lost_by(entry: &Entry, fleet: &Liveness) -> Vec<NodeName> {
    let holed = entry.row.holed_segment();
    let whole = entry.row.segments.iter().filter(|segment| Some(*segment) != holed);
    let short = whole.filter(|segment| sound_holders(segment, fleet).len() < COPIES);
    let lost = short
        .flat_map(holders)
        .filter(|(node, process)| fleet.standing(node, Some(*process)) == Standing::Gone);
    let holed = holed.filter(|_| !entry.is_trashed());
    lost.chain(holed.into_iter().flat_map(holders)).map(|(node, _)| node.clone()).collect()
}

/// The log node for a further copy, on a machine that has none, and if it can be, with room and in a zone that has none.
/// `attempt` moves the choice on after a failure.
pub fn copy_target(segment: &Segment, fleet: &Liveness, attempt: u32) -> Option<NodeInfo> {
    let sound = sound_nodes(segment, fleet);
    let mut targets = targets(&sound, fleet);
    let roomy =
        |info: &&NodeInfo| fleet.peer(&info.name).is_some_and(|peer| peer.vitals.pressure < PRESSURE_HIGH);
    if attempt == 0 && targets.iter().any(roomy) {
        targets.retain(roomy);
    }
    let new_zone = |info: &&NodeInfo| sound.iter().all(|holder| holder.zone != info.zone);
    // Another copy in the zone of all the rest would leave them to one fault.
    if (attempt == 0 || only_zone(&sound).is_some()) && targets.iter().any(new_zone) {
        targets.retain(new_zone);
    }
    let turn = (segment.id.0 as u32 as usize + attempt as usize).checked_rem(targets.len())?;
    Some(targets[turn].clone())
}
