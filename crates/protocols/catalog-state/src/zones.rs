//! When the promise starts that every commit is in two zones.
//!
//! Writers keep that rule once they hear of three zones, but one may be cut off. So the catalog makes sure in two steps. First
//! it *requires* zones: it records no segment that could commit in one. Then it waits until the rows list no such segment from
//! before, and only then do zones *bind*. Both end when a zone is retired, or a log node names another.

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, NodeName, SegmentId};
use tidewell_wire::catalog::{Change, Refusal};
use tidewell_wire::fleet::{NodeState, Role, log_zones_min};
use tidewell_wire::row::{Row, Segment};

use crate::table::load;
use crate::verdict::{Verdict, require};
use crate::{Table, TableMut, keys, nodes, records};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    /// The count of nodes' changes when zones were required.
    since: u64,
    pub binds: bool,
}

impl Format for Rule {
    const NAME: &'static str = "rule of two zones";
    const MAGIC: [u8; 4] = *b"TWzo";
    const VERSION: u16 = 1;
}

/// Each names the state in which the leader began to look at the rows, and is refused in any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// No row had a fence's mark. So whatever `Switch` a later fence or mark is in doubt about has kept the rule.
    Require { node_changes: u64 },
    /// No row lists a segment from before the rule that [may have committed in one zone](loose_segments).
    Bind { since: u64 },
}

/// Absent unless zones are required.
pub fn rule(table: &impl Table) -> Option<Rule> {
    load(table, keys::ZONES)
}

fn are_named(table: &impl Table) -> bool {
    log_zones_min(records::nodes(table).iter().map(|record| &record.state)) > 0
}

/// The step that is to come once the rows allow it.
pub fn next_step(table: &impl Table) -> Option<Step> {
    match rule(table) {
        None => are_named(table).then(|| Step::Require { node_changes: nodes::changes(table) }),
        Some(Rule { since, binds }) => (!binds).then_some(Step::Bind { since }),
    }
}

pub(crate) fn take(table: &mut impl TableMut, step: Step) -> Verdict {
    require(next_step(table) == Some(step))?;
    let rule = match step {
        Step::Require { node_changes } => Rule { since: node_changes, binds: false },
        Step::Bind { since } => Rule { since, binds: true },
    };
    table.put(keys::ZONES, &rule.encode());
    Ok(())
}

/// Due once the table has a node's new state.
pub(crate) fn heed(table: &mut impl TableMut, before: &NodeState, after: &NodeState) {
    let has_ended = |table: &_| {
        before.info.zone != after.info.zone
            || (before.is_retired(), before.info.role) != (after.is_retired(), after.info.role)
                && !are_named(table)
    };
    if before.info.role == Role::Log && rule(table).is_some() && has_ended(table) {
        table.delete(keys::ZONES);
    }
}

/// Refuses a new segment that breaks the rule. Its writer hasn't heard of every zone yet.
pub(crate) fn admit(table: &impl Table, change: &Change, anchors: &[NodeName]) -> Verdict {
    match change {
        Change::Wake { segment, .. } | Change::Roll { segment, .. } | Change::Rewind { segment, .. }
            if rule(table).is_some() && is_loose(table, segment, anchors) =>
        {
            Err(Refusal::Conflict("the segment could commit in one zone".into()))
        }
        _ => Ok(()),
    }
}

/// The row's segments that may have a commit in one zone, or may take one. The row keeps no anchor of a closed segment.
pub fn loose_segments(table: &impl Table, row: &Row) -> Vec<SegmentId> {
    let anchors = Vec::from_iter(row.anchors().map(|anchor| anchor.node.clone()));
    let loose =
        row.segments.iter().filter(|it| is_loose(table, it, if it.end.is_none() { &anchors } else { &[] }));
    loose.map(|segment| segment.id).collect()
}

/// Whether one zone may have a whole quorum. A node that names no zone may be in any.
fn is_loose(table: &impl Table, segment: &Segment, anchors: &[NodeName]) -> bool {
    let zone_of = |node: &NodeName| records::node(table, node)?.state.info.zone;
    let members = segment.members.each_ref().map(|member| (&member.node, zone_of(&member.node)));
    members.iter().any(|(_, zone)| {
        let mut outside = members.iter().filter(|(_, its)| its.is_some() && its != zone);
        outside.clone().count() < 2 && outside.all(|(node, _)| !anchors.contains(node))
    })
}
