//! The quorums of a row's open segment: any two members, of which one must be the anchor if it has one.

use super::{Member, Row};

impl Row {
    fn members(&self) -> impl Iterator<Item = &Member> {
        self.open_segment().into_iter().flat_map(|open| &open.members)
    }

    pub fn anchor(&self) -> Option<&Member> {
        let ((id, node), open) = self.extras.anchor.as_ref().zip(self.open_segment())?;
        open.members.iter().find(|member| open.id == *id && member.node == *node)
    }

    /// Whether the members that pass the test could commit by themselves.
    pub fn is_quorum(&self, test: impl Fn(&Member) -> bool) -> bool {
        self.members().filter(|member| test(member)).count() >= 2 && self.anchor().is_none_or(test)
    }

    /// Whether nothing can commit without a member that passes the test.
    pub fn meets_every_quorum(&self, test: impl Fn(&Member) -> bool) -> bool {
        !self.is_quorum(|member| !test(member))
    }
}
