//! Which silent log nodes must be heard before a segment is ended. Take-overs, the leader, the fence and rebuilds all go by this.
//!
//! A commit may lie on one silent disk and one that has gone back, and the members that answer then look as if it had
//! never been made. So whoever can't trust a quorum hears all three. Giving one up counts it as the segment's one bad
//! disk, which is allowed only while the other two seem sound. An anchor has every commit, so beside one that seems sound,
//! both of the others may be given up: they are its segment's one bad zone.

use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;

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
        awaited_log_nodes(&names, self.can_give_up)
    }
}

/// What an operator can do about silent nodes. `can_give_up` says that giving them up would end the wait.
pub fn ways_out(names: &[impl AsRef<str>], can_give_up: bool, catalog_serves: bool) -> String {
    let force = if catalog_serves { "" } else { " --force" };
    let (them, name) = if let [name] = names { ("it", name.as_ref()) } else { ("them", "NAME") };
    let go_on = format!(" or, to go on without {them}, run `tidewell nodes go-on`");
    let go_on = if can_give_up { &go_on } else { "" };
    format!(
        "Start {them} again{go_on}. If a disk is lost for good, run `tidewell nodes retire {name}{force}`"
    )
}

/// The rest of a sentence on the log nodes that take-overs wait for.
pub fn awaited_log_nodes(names: &[&str], can_give_up: bool) -> String {
    format!(
        "{}, which may have the latest commits. {}",
        names.join(" and "),
        ways_out(names, can_give_up, true)
    )
}
