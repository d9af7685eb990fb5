//! Which silent log nodes must be heard before a segment is ended. Take-overs, the leader, the fence and rebuilds all go by this.
//!
//! A commit may lie on one silent disk and one that has gone back, and the members that answer then look as if it had
//! never been made. So whoever can't trust a quorum hears all three. Giving one up counts it as the segment's one bad
//! disk, which is allowed only while the other two seem sound. An anchor has every commit, so beside one that seems sound,
//! both of the others may be given up: they are its segment's one bad zone.

use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;

use crate::row::{Member, Row};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It answers, from the disk that it had.
    Sound,
    /// That disk is changed or retired, so waiting would show nothing.
    Lost,
    Silent,
    /// It is silent, and an operator has said to go on.
    GivenUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    pub nodes: Vec<NodeName>,
    /// Giving them up would end the wait.
    pub can_give_up: bool,
}

impl Awaited {
    /// For the row's open segment. An anchor counts only where `may_go_by_anchor`, as it does from the cluster's version 9.
    pub fn of_members(
        row: &Row,
        may_go_by_anchor: bool,
        presence: impl Fn(&Member) -> Presence,
    ) -> Option<Self> {
        let members = row.open_segment()?.members.each_ref().map(|member| (&member.node, presence(member)));
        let can_give_up = members.iter().filter(|(_, it)| *it == Presence::Sound).count() >= 2
            || may_go_by_anchor && row.anchors().any(|anchor| presence(anchor) == Presence::Sound);
        Self::among(members, can_give_up)
    }

    /// For a segment whose members aren't known.
    pub fn among<'a>(
        nodes: impl IntoIterator<Item = (&'a NodeName, Presence)>,
        can_give_up: bool,
    ) -> Option<Self> {
        let is_awaited = |it| it == Presence::Silent || it == Presence::GivenUp && !can_give_up;
        let nodes: Vec<_> =
            nodes.into_iter().filter(|(_, it)| is_awaited(*it)).map(|(name, _)| name.clone()).collect();
        (!nodes.is_empty()).then_some(Self { nodes, can_give_up })
    }

    #[must_use]
    pub fn and(mut self, other: Self) -> Self {
        self.nodes.extend(other.nodes);
        self.nodes.sort();
        self.nodes.dedup();
        Self { can_give_up: self.can_give_up && other.can_give_up, ..self }
    }

    /// The rest of a sentence that begins "it waits for".
    pub fn advice(&self) -> String {
        let names: Vec<_> = self.nodes.iter().map(NodeName::as_str).collect();
        crate::standstill::awaited_log_nodes(&names, self.can_give_up)
    }
}
