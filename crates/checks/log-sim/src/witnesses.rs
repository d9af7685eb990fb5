//! The promise that no loss is silent: whatever a client has been told of is known to three disks, at every moment.
//!
//! They must know it of the segment that the row lists, since a take-over's end is compared with nothing else.

use std::collections::BTreeMap;

use tidewell_core::{DatabaseId, Position, SegmentId};
use tidewell_wire::row::Row;

use crate::basics::NodeId;

#[derive(Default)]
pub struct Witnesses {
    synced: BTreeMap<SegmentId, BTreeMap<NodeId, Position>>,
    receipts: BTreeMap<SegmentId, Position>,
    /// Each database's open segment, and the position before it, which the catalog knows.
    open: BTreeMap<DatabaseId, Option<(SegmentId, Position)>>,
    answered: BTreeMap<DatabaseId, Position>,
}

fn raise<K: Ord>(positions: &mut BTreeMap<K, Position>, key: K, position: Position) {
    let known = positions.entry(key).or_default();
    *known = position.max(*known);
}

impl Witnesses {
    pub fn synced(&mut self, segment: SegmentId, node: NodeId, position: Position) {
        raise(self.synced.entry(segment).or_default(), node, position);
    }

    pub fn receipt(&self, segment: SegmentId) -> Position {
        self.receipts.get(&segment).copied().unwrap_or_default()
    }

    pub fn keep_receipt(&mut self, segment: SegmentId, commit: Position) {
        raise(&mut self.receipts, segment, commit);
    }

    pub fn drop_receipt(&mut self, segment: SegmentId, up_to: Position) {
        assert!(self.is_on_three(segment, up_to), "a receipt is dropped too soon: {up_to} of {segment}");
        if self.receipt(segment) <= up_to {
            self.receipts.remove(&segment);
        }
    }

    pub fn listed(&mut self, row: &Row) {
        self.open.insert(row.id, row.open_segment().map(|open| (open.id, row.position)));
        self.answered(row.id, Position(0));
    }

    pub fn answered(&mut self, database: DatabaseId, position: Position) {
        raise(&mut self.answered, database, position);
        let Some(&Some((segment, start))) = self.open.get(&database) else { return };
        let position = self.answered[&database];
        assert!(
            position <= start.max(self.receipt(segment)) || self.is_on_three(segment, position),
            "only two disks know of a commit: {position} of {database}"
        );
    }

    fn is_on_three(&self, segment: SegmentId, position: Position) -> bool {
        self.synced
            .get(&segment)
            .is_some_and(|ends| ends.values().filter(|end| **end >= position).count() >= 3)
    }
}
