//! The silent log nodes that a row's take-over [waits for](tidewell_wire::awaited), as the leader sees them.

use tidewell_core::NodeName;
use tidewell_wire::awaited::{Awaited, Presence};
use tidewell_wire::row::{Member, Row};

use super::{Liveness, Standing};
use crate::Op;

fn presence(member: &Member, fleet: &Liveness) -> Presence {
    let peer = fleet.peer(&member.node);
    match peer.filter(|peer| peer.judged && !peer.state.retired_disks.contains(&member.disk)) {
        Some(peer) if !peer.state.alive && peer.is_given_up => Presence::GivenUp,
        Some(peer) if !peer.state.alive => Presence::Silent,
        Some(peer) if peer.state.info.disk == member.disk => Presence::Sound,
        _ => Presence::Lost,
    }
}

pub fn awaited(row: &Row, fleet: &Liveness) -> Option<Awaited> {
    if let Some(mark) = &row.extras.unsettled {
        return Some(mark.awaited.clone());
    }
    let is_gone = |node: &NodeName, process| fleet.standing(node, Some(process)) == Standing::Gone;
    row.owner.as_ref().filter(|it| it.taking_over || is_gone(&it.process.node, it.process.incarnation))?;
    let open = row.open_segment()?;
    // A new leader can't yet tell whether the others are sound.
    if open.members.iter().any(|member| fleet.peer(&member.node).is_some_and(|peer| !peer.judged))
        || row.meets_every_quorum(|it| !is_gone(&it.node, it.incarnation))
    {
        return None;
    }
    Awaited::of_members(row, fleet.may_go_by_anchor, |member| presence(member, fleet))
}

/// The op that lets a take-over which has begun do without the members that are given up, if that is due.
///
/// The row carries this, and not the fleet, since a take-over reads its row afresh. A stale fleet could excuse a node
/// that had come back and taken commits.
pub fn giving_up(row: &Row, fleet: &Liveness) -> Option<Op> {
    row.owner.as_ref().filter(|owner| owner.taking_over)?;
    let is_awaited = Awaited::of_members(row, fleet.may_go_by_anchor, |it| presence(it, fleet)).is_some();
    let open = row.open_segment().filter(|_| !is_awaited)?;
    let (database, segment) = (row.id, open.id);
    let silent = Vec::from_iter(open.members.iter().filter(|it| presence(it, fleet) == Presence::GivenUp));
    match silent[..] {
        _ if silent.iter().all(|member| row.has_given_up(member)) => None,
        [one] => Some(Op::GiveUp { database, segment, node: one.node.clone() }),
        [one, other] => {
            Some(Op::GiveUpTwo { database, segment, nodes: [one, other].map(|it| it.node.clone()) })
        }
        _ => None,
    }
}
