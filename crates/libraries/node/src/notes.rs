//! The leaving of [notes](tidewell_wire::notes) with log nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewell_wire::fleet::{NodeState, Role, log_zones_min};
use tidewell_wire::notes::{AddNotes, Note};
use tokio::time::{sleep, timeout};

use crate::Node;

const ANSWER_TIME: Duration = Duration::from_secs(4);
/// A rebuild may go on without one machine.
const MACHINES_NEEDED: usize = 2;
const MACHINES_ASKED_AT_ONCE: usize = 3;
/// Until enough have answered, one more is asked this often. Two may be in a zone that has just fallen silent.
const NEXT_MACHINE_AFTER: Duration = Duration::from_millis(200);
const MACHINES_ASKED_MAX: usize = 16;

impl Node {
    /// Gives whether log nodes on enough machines have put the notes on disk, of those in this `fleet`. Where it names three
    /// zones, those must be in two, as a commit's are.
    ///
    /// Only the catalog's table tells a node that has left from one that went down in its drain, so both count here.
    pub async fn leave_notes(&self, fleet: impl IntoIterator<Item = &NodeState>, notes: Vec<Note>) -> bool {
        self.leave_notes_within(ANSWER_TIME, MACHINES_NEEDED, fleet, notes).await
    }

    /// The same with another patience, and another number of machines that is enough.
    pub async fn leave_notes_within(
        &self,
        patience: Duration,
        enough: usize,
        fleet: impl IntoIterator<Item = &NodeState>,
        notes: Vec<Note>,
    ) -> bool {
        let mut logs =
            Vec::from_iter(fleet.into_iter().filter(|it| it.info.role == Role::Log && !it.is_retired()));
        let machines = BTreeSet::from_iter(logs.iter().map(|node| &node.info.machine));
        let needed = machines.len().min(enough);
        let zones_needed = log_zones_min(logs.iter().copied());
        logs.retain(|node| node.alive);
        logs.shuffle(&mut rand::rng());
        logs.sort_by_key(|node| node.takes_work());
        // The last of each machine stays.
        let by_machine = BTreeMap::from_iter(logs.into_iter().map(|node| (&node.info.machine, node)));
        let mut keepers = Vec::from_iter(by_machine.into_values());
        keepers.shuffle(&mut rand::rng());
        keepers.sort_by_key(|node| !node.takes_work());
        if zones_needed > 0 {
            // Zones take turns, and nodes without one come last.
            let mut turns = BTreeMap::new();
            let mut turn_of = |zone| *turns.entry(zone).and_modify(|turn| *turn += 1).or_insert(0);
            keepers.sort_by_cached_key(|node| (node.info.zone.is_none(), turn_of(node.info.zone.clone())));
        }
        let request = &AddNotes(notes);
        let ask = |(place, node): (usize, &NodeState)| {
            let keeper = node.info.clone();
            async move {
                if let Some(turn) = place.checked_sub(MACHINES_ASKED_AT_ONCE) {
                    sleep(NEXT_MACHINE_AFTER * (turn as u32 + 1)).await;
                }
                matches!(self.network.link_to(&keeper).call(request).await, Ok(Ok(()))).then_some(keeper.zone)
            }
        };
        let asks = keepers.into_iter().take(MACHINES_ASKED_MAX).enumerate().map(ask);
        let mut answers = FuturesUnordered::from_iter(asks);
        let are_enough = async {
            let (mut kept, mut zones) = (0, BTreeSet::new());
            while kept < needed || zones.len() < zones_needed {
                let Some(answer) = answers.next().await else { return false };
                kept += usize::from(answer.is_some());
                zones.extend(answer.flatten());
            }
            true
        };
        timeout(patience, are_enough).await == Ok(true)
    }
}
