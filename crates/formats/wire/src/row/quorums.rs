//! The quorums of a row's open segment: any two members, which must include its anchors.

use super::{Member, Row};
use crate::awaited::{Awaited, Presence};

impl Row {
    fn members(&self) -> impl Iterator<Item = &Member> {
        self.open_segment().into_iter().flat_map(|open| &open.members)
    }

    pub fn anchors(&self) -> impl Iterator<Item = &Member> {
        let open = self.open_segment().map(|open| open.id);
        let anchors = self.extras.anchors.as_ref().filter(|(id, _)| Some(*id) == open);
        self.members().filter(move |member| anchors.is_some_and(|(_, nodes)| nodes.contains(&member.node)))
    }

    /// Whether the members that pass the test could commit by themselves.
    pub fn is_quorum(&self, test: impl Fn(&Member) -> bool) -> bool {
        self.members().filter(|member| test(member)).count() >= 2 && self.anchors().all(test)
    }

    /// Whether nothing can commit without a member that passes the test.
    pub fn meets_every_quorum(&self, test: impl Fn(&Member) -> bool) -> bool {
        !self.is_quorum(|member| !test(member))
    }

    /// Whether the take-over of the open segment may do without this member, while that is silent.
    pub fn has_given_up(&self, member: &Member) -> bool {
        let open = self.open_segment().map(|open| open.id);
        let mut marks = self.extras.given_up.iter().chain(&self.extras.also_given_up);
        marks.any(|(segment, node)| Some(*segment) == open && *node == member.node)
    }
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
}
