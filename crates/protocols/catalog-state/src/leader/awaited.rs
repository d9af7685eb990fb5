//! The silent log nodes that a row's take-over waits for.
//!
//! A commit may lie on one silent disk and one that has gone back, and the members that answer then look as if it had
//! never been made. So a take-over that can't trust two members hears all three. Giving one up counts it as the
//! segment's one bad disk, which is allowed only while the other two seem sound.

use tidewell_core::NodeName;
use tidewell_wire::row::{Member, Row};

use super::{Liveness, Peer, Standing};
use crate::Op;

#[derive(Clone, Debug)]
pub struct Awaited {
    pub nodes: Vec<NodeName>,
    /// Giving them up would end the wait.
    pub can_give_up: bool,
}

impl Awaited {
    #[must_use]
    pub fn and(mut self, other: Self) -> Self {
        self.nodes.extend(other.nodes);
        self.nodes.sort();
        self.nodes.dedup();
        Self { can_give_up: self.can_give_up && other.can_give_up, ..self }
    }
}

fn members<'a>(row: &'a Row, fleet: &'a Liveness) -> impl Iterator<Item = (&'a Member, &'a Peer)> {
    let members = row.open_segment().into_iter().flat_map(|open| &open.members);
    let known = members.filter_map(|member| Some((member, fleet.peer(&member.node)?)));
    known.filter(|(member, peer)| peer.judged && !peer.state.retired_disks.contains(&member.disk))
}

/// The open segment's dead member, if the other two run on the disks that it names.
fn dispensable<'a>(row: &'a Row, fleet: &'a Liveness) -> Option<&'a Peer> {
    let (_, dead) = members(row, fleet).find(|(_, peer)| !peer.state.alive)?;
    let is_sound =
        |(member, peer): &(&Member, &Peer)| peer.state.alive && peer.state.info.disk == member.disk;
    (members(row, fleet).filter(is_sound).count() == 2).then_some(dead)
}

pub fn awaited(row: &Row, fleet: &Liveness) -> Option<Awaited> {
    let is_gone = |node: &NodeName, process| fleet.standing(node, Some(process)) == Standing::Gone;
    row.owner.as_ref().filter(|it| it.taking_over || is_gone(&it.process.node, it.process.incarnation))?;
    let all = &row.open_segment()?.members;
    // A new leader can't yet tell whether the others are sound.
    if all.iter().any(|member| fleet.peer(&member.node).is_some_and(|peer| !peer.judged)) {
        return None;
    }
    let is_blind = !row.meets_every_quorum(|it| !is_gone(&it.node, it.incarnation));
    let dispensable = dispensable(row, fleet);
    if !is_blind || dispensable.is_some_and(|peer| peer.is_given_up) {
        return None;
    }
    let dead = members(row, fleet).filter(|(_, peer)| !peer.state.alive);
    let nodes: Vec<_> = dead.map(|(member, _)| member.node.clone()).collect();
    (!nodes.is_empty()).then_some(Awaited { nodes, can_give_up: dispensable.is_some() })
}

/// The op that lets a take-over which has begun do without a member, if that is due.
///
/// The row carries this, and not the fleet, since a take-over reads its row afresh. A stale fleet could excuse a node
/// that had come back and taken commits.
pub fn giving_up(row: &Row, fleet: &Liveness) -> Option<Op> {
    row.owner.as_ref().filter(|owner| owner.taking_over)?;
    let node = dispensable(row, fleet).filter(|peer| peer.is_given_up)?.state.info.name.clone();
    let is_marked = row.extras.given_up.as_ref().is_some_and(|(_, marked)| *marked == node);
    (!is_marked).then_some(Op::GiveUp { database: row.id, segment: row.open_segment()?.id, node })
}
