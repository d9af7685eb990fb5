//! What the catalog remembers of each node across leaders. Heartbeats themselves are never replicated.

use serde::{Deserialize, Serialize};
use tidewell_core::{DiskId, Format, NodeName};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::fleet::{NodeInfo, NodeState, Role};

use crate::op::{Machine, Verdict, require};
use crate::table::load;
use crate::version::{is_0_3, is_0_4};
use crate::{Table, TableMut, keys};

const EARLIER_DISKS_MAX: usize = 16;
/// Far more changes than a fleet can have between two heartbeats.
const FORGOTTEN_CHANGES_MAX: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub state: NodeState,
    /// The count of all nodes' changes when it last changed: the fleet's version, which outlives a leader.
    pub changed: u64,
    /// That count when it was last drained, undrained or restarted.
    ordered: u64,
    /// Disks that it had before, oldest first. Segments may still name them.
    earlier_disks: Vec<DiskId>,
}

impl Format for NodeRecord {
    const NAME: &'static str = "node record";
    const MAGIC: [u8; 4] = *b"TWno";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
struct Changes(u64);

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
    crate::read::node(table, name).is_none_or(|it| it.state.is_retired() || has_left(table, &it.state))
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

impl<T: TableMut> Machine<'_, T> {
    /// Call it before the change that makes `state` the node's record.
    fn note_arrival(&mut self, state: &NodeState) {
        let (name, is_log) = (&state.info.name, state.info.role == Role::Log);
        if is_log && !state.is_retired() && is_0_4(self.table) && is_passed_over(self.table, name) {
            let number = self.next_change();
            self.table.put(&keys::arrival(name), &number.to_be_bytes());
        }
    }

    pub fn admit(&mut self, name: &NodeName, number: u64) -> Verdict {
        require(arrival(self.table, name) == Some(number))?;
        self.table.delete(&keys::arrival(name));
        Ok(())
    }

    pub fn record_leaving(&mut self, info: NodeInfo) {
        let undrained = keys::undrained(&info.name);
        self.record_node(info, false);
        self.table.delete(&undrained);
    }

    pub fn record_node(&mut self, info: NodeInfo, alive: bool) {
        let mut record = load(self.table, &keys::node(&info.name)).unwrap_or_else(|| NodeRecord {
            state: NodeState { info: info.clone(), alive, draining: false, retired_disks: Vec::new() },
            changed: 0,
            ordered: 0,
            earlier_disks: Vec::new(),
        });
        let NodeRecord { state, earlier_disks, ordered, .. } = &mut record;
        if state.info.disk != info.disk {
            earlier_disks.push(state.info.disk);
            earlier_disks.drain(..earlier_disks.len().saturating_sub(EARLIER_DISKS_MAX));
        }
        if state.info.incarnation != info.incarnation {
            (state.draining, *ordered) = (false, self.next_change());
        }
        state.info = info;
        self.note_arrival(state);
        state.alive = alive && arrival(self.table, &state.info.name).is_none();
        if state.info.role == Role::Log && is_0_3(self.table) {
            match state.alive {
                true => self.table.delete(&keys::undrained(&state.info.name)),
                false => self.table.put(&keys::undrained(&state.info.name), &[]),
            }
        }
        self.save_node(record);
    }

    pub fn drain(&mut self, name: &NodeName, seen: u64, draining: bool) -> Verdict {
        let mut record: NodeRecord = load(self.table, &keys::node(name)).ok_or(Refusal::NotFound)?;
        if seen < record.ordered {
            return require(record.state.draining == draining);
        }
        if !draining {
            self.note_arrival(&record.state);
        }
        (record.state.draining, record.ordered) = (draining, self.next_change());
        self.save_node(record);
        Ok(())
    }

    /// Nodes ask only for the changes after the last that they know, which may be one that the table has forgotten.
    pub fn publish_nodes_again(&mut self) {
        let mut count = self.next_change() + FORGOTTEN_CHANGES_MAX;
        for record in crate::read::nodes(self.table) {
            count += 1;
            self.table
                .put(&keys::node(&record.state.info.name), &NodeRecord { changed: count, ..record }.encode());
        }
        self.table.put(keys::NODE_CHANGES, &Changes(count).encode());
    }

    fn next_change(&self) -> u64 {
        changes(self.table) + 1
    }

    pub fn edit_node(&mut self, name: &NodeName, change: impl FnOnce(&mut NodeRecord)) -> Verdict {
        let mut record = load(self.table, &keys::node(name)).ok_or(Refusal::NotFound)?;
        change(&mut record);
        self.save_node(record);
        Ok(())
    }

    fn save_node(&mut self, mut record: NodeRecord) {
        let key = keys::node(&record.state.info.name);
        let before: Option<NodeRecord> = load(self.table, &key);
        if before.as_ref() == Some(&record) {
            return;
        }
        record.changed = self.next_change();
        self.table.put(keys::NODE_CHANGES, &Changes(record.changed).encode());
        self.table.put(&key, &record.encode());
        if let Some(before) = before {
            crate::zones::heed(self.table, &before.state, &record.state);
        }
        self.node = Some(record);
    }
}
