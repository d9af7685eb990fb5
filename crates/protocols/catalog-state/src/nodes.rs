//! What the catalog remembers of each node across leaders. Heartbeats themselves are never replicated.

use serde::{Deserialize, Serialize};
use tidewell_core::{DiskId, Format, NodeName};
use tidewell_wire::fleet::NodeState;

use crate::records::NodeRecord;
use crate::table::load;
use crate::{Table, keys};

pub(crate) const EARLIER_DISKS_MAX: usize = 16;
/// Far more changes than a fleet can have between two heartbeats.
pub(crate) const FORGOTTEN_CHANGES_MAX: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Changes(pub u64);

impl Format for Changes {
    const NAME: &'static str = "count of node changes";
    const MAGIC: [u8; 4] = *b"TWnc";
    const VERSION: u16 = 1;
}

impl NodeRecord {
    pub(crate) fn retire(&mut self, disk: DiskId) {
        let earlier = match self.earlier_disks.iter().position(|earlier| *earlier == disk) {
            Some(at) => &self.earlier_disks[..at],
            None => &self.earlier_disks,
        };
        let present = self.state.info.disk;
        for &disk in earlier.iter().filter(|earlier| **earlier != present).chain([&disk]) {
            if !self.state.retired_disks.contains(&disk) {
                self.state.retired_disks.push(disk);
            }
        }
    }
}

/// Whether a node is down, and was drained to the end first. Only then can it have no commit, since no row need list a
/// segment that has some.
pub fn has_left(table: &impl Table, node: &NodeState) -> bool {
    node.draining && !node.alive && table.get(&keys::undrained(&node.info.name)).is_none()
}

/// How many times a node's record has changed. Each fence raises it too.
pub(crate) fn changes(table: &impl Table) -> u64 {
    load(table, keys::NODE_CHANGES).map_or(0, |Changes(count)| count)
}

/// Whether a catalog that restarts on this table, or is rebuilt from it, doesn't wait for that node.
pub fn is_passed_over(table: &impl Table, name: &NodeName) -> bool {
    crate::records::node(table, name).is_none_or(|it| it.state.is_retired() || has_left(table, &it.state))
}

/// The number of the change by which a log node has ceased to be passed over, if the backup may lack that. Until it has it,
/// the node is recorded as down, so no writer uses it.
pub fn arrival(table: &impl Table, name: &NodeName) -> Option<u64> {
    table.get(&keys::arrival(name)).map(|bytes| u64::from_be_bytes(bytes.try_into().expect("it is a u64")))
}

/// Whether every catalog that isn't found behind knows of that node's arrival, and it hasn't gone since.
pub fn is_admitted(table: &impl Table, name: &NodeName) -> bool {
    !is_passed_over(table, name) && arrival(table, name).is_none()
}
