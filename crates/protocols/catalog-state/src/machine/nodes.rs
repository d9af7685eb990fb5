//! Changes to nodes' records.

use tidewell_core::{Format, NodeName};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::fleet::{NodeInfo, NodeState, Role};

use crate::machine::Machine;
use crate::nodes::{Changes, EARLIER_DISKS_MAX, FORGOTTEN_CHANGES_MAX, arrival, changes, is_passed_over};
use crate::records::NodeRecord;
use crate::table::load;
use crate::verdict::{Verdict, require};
use crate::version::{is_0_3, is_0_4};
use crate::{TableMut, keys};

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
        for record in crate::records::nodes(self.table) {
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
