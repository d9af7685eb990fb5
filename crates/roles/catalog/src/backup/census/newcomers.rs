//! The log disks that only the log nodes' [rosters](tidewell_wire::roster) show, since they came after the backup.

use std::collections::BTreeSet;

use tidewell_catalog_state::{Table, read};
use tidewell_core::NodeName;
use tidewell_wire::fleet::{FleetVersion, NodeInfo, NodeState};
use tidewell_wire::roster::Enrolment;

use super::Census;

impl Census {
    /// Each entry that is later than the backup's record of its node, with that record.
    fn later_than(&self, table: &impl Table) -> Vec<(Enrolment, Option<NodeState>)> {
        let era = read::backup(table).map_or(0, |backup| backup.era);
        let later = self.roster.0.iter().filter_map(|(name, listed)| {
            let record = read::node(table, name);
            let recorded = record.as_ref().map(|record| FleetVersion { era, changes: record.changed });
            (Some(listed.as_of) > recorded).then(|| (listed.clone(), record.map(|record| record.state)))
        });
        later.collect()
    }

    /// The nodes whose standing has changed since the backup's end. One that had left may have been in use since, even if
    /// it is the same process, and is down and draining again.
    pub(super) fn returners(&self, table: &impl Table) -> BTreeSet<NodeName> {
        let era = read::backup(table).map_or(0, |backup| backup.era);
        let changes = read::nodes(table).iter().map(|record| record.changed).max().unwrap_or(0);
        let later = self.roster.0.iter().filter(|(_, listed)| listed.as_of > FleetVersion { era, changes });
        later.map(|(name, _)| name.clone()).collect()
    }

    /// Whether a roster shows that the operator has retired the disk that is awaited under this name.
    pub fn is_retired_since(&self, name: &NodeName) -> bool {
        let known = self.roster.0.get(name).zip(self.nodes.get(name));
        known.is_some_and(|(listed, node)| listed.state.retired_disks.contains(&node.disk))
    }

    /// Whether that process is on a retired disk, and so must not stand in for its replacement.
    pub(super) fn is_replaced_elsewhere(&self, table: &impl Table, caller: &NodeInfo) -> bool {
        let recorded = read::node(table, &caller.name).map(|record| record.state);
        let listed = self.roster.0.get(&caller.name).map(|listed| &listed.state);
        recorded.iter().chain(listed).any(|state| state.has_replaced(caller))
    }

    /// Adds the nodes that have come, or come back, and that haven't called. Gives those that it hadn't added yet.
    pub(super) fn adopt_newcomers(&mut self, table: &impl Table) -> Vec<NodeInfo> {
        let mut newcomers = Vec::new();
        self.departed.clear();
        for (Enrolment { state, .. }, known) in self.later_than(table) {
            let is_new_disk = known.as_ref().is_none_or(|known| known.info.disk != state.info.disk);
            let is_back =
                known.as_ref().is_some_and(|known| read::has_left(table, known) && known.info != state.info);
            let present = self.nodes.get(&state.info.name);
            let has_called = present != known.as_ref().map(|known| &known.info)
                && !present.is_some_and(|caller| state.has_replaced(caller));
            if state.is_retired() {
                self.departed.extend(is_new_disk.then_some(state.info));
            } else if (is_new_disk || is_back) && !has_called {
                self.nodes.insert(state.info.name.clone(), state.info.clone());
                newcomers.push(state.info);
            }
        }
        newcomers
    }

    /// The nodes that have lost a disk which the backup never knew, and with it their notes of uploads.
    pub(super) fn gone_since(&self, table: &impl Table) -> Vec<NodeInfo> {
        let unread = self.departed.iter().filter(|gone| self.log_nodes.iter().all(|it| it.disk != gone.disk));
        let replaced =
            self.later_than(table).into_iter().filter(|(it, known)| it.was_replaced && known.is_none());
        unread.cloned().chain(replaced.map(|(listed, _)| listed.state.info)).collect()
    }
}
