//! The log nodes' own list of each other, from which a rebuild learns of those that its backup lacks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;

use crate::fleet::{Fleet, FleetVersion, NodeState, Role};

/// No name ever leaves it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(pub BTreeMap<NodeName, Enrolment>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub state: NodeState,
    /// A version of the fleet in which the node stood so.
    pub as_of: FleetVersion,
    /// It has had another disk.
    pub was_replaced: bool,
}

impl Roster {
    /// Takes in what has changed of the log nodes, other than by a restart.
    pub fn follow(&mut self, fleet: &Fleet) {
        fn essence(node: &NodeState) -> impl PartialEq {
            let NodeState { info, alive, draining, .. } = node;
            (info.disk, &info.machine, &info.address, node.is_retired(), *draining && !alive)
        }
        for state in fleet.nodes.values().filter(|node| node.info.role == Role::Log) {
            if self.0.get(&state.info.name).is_none_or(|known| essence(&known.state) != essence(state)) {
                self.add(Enrolment { state: state.clone(), as_of: fleet.version, was_replaced: false });
            }
        }
    }

    /// Keeps the later of two for one name.
    pub fn add(&mut self, news: Enrolment) {
        let known = self.0.entry(news.state.info.name.clone()).or_insert_with(|| news.clone());
        known.was_replaced |= news.was_replaced || news.state.info.disk != known.state.info.disk;
        if news.as_of >= known.as_of {
            (known.state, known.as_of) = (news.state, news.as_of);
        }
    }

    /// Whether a rebuild that reads this waits for that node.
    pub fn awaits(&self, name: &NodeName) -> bool {
        self.0.get(name).is_some_and(|known| !known.state.is_retired())
    }
}

/// Asks a log node for the roster that is on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRoster;

crate::calls! {
    0x0296: ReadRoster => Roster, from [Log, Catalog];
}
