//! The roll call: how long each node that this member may have to wait for has been silent, and which are *given up*.
//!
//! A node is given up on an operator's word or after `--give-up-after-ms`, and only until it answers. Nothing of that is
//! stored, since an old disk could bring back a word that the node's return had ended.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_catalog_state::read;
use tidewell_core::NodeName;
use tidewell_wire::Ping;
use tidewell_wire::fleet::{NodeInfo, NodeReport, NodeState, Role};
use tokio::time::{sleep, timeout};

use super::gate::{ANSWER_TIME, Gate};
use super::peers::Told;
use super::witnesses::present;
use crate::attendants::Attendants;

const CALL_EVERY: Duration = Duration::from_millis(250);
/// Nodes that start together don't all answer at once.
const MISSING_AFTER: Duration = Duration::from_secs(2);
const LASTING_AFTER: Duration = Duration::from_secs(5);
/// About as long as a gateway holds a request.
const SOON: Duration = Duration::from_secs(15);
const LIST_TIME: Duration = Duration::from_millis(400);

pub struct Roll {
    give_up_after: Option<Duration>,
    silent: Mutex<BTreeMap<NodeName, Silence>>,
    /// The nodes that a rebuild knows of, while the table is empty, and whether it waits for each.
    census: Mutex<Vec<(NodeState, bool)>>,
}

#[derive(Clone, Copy, Default)]
struct Silence {
    /// Counted in calls that went unanswered, so a pause of this member adds little.
    lasted: Duration,
    is_given_up: bool,
    /// The change of the fleet that recorded its death.
    death: Option<u64>,
}

impl Roll {
    pub fn new(give_up_after: Option<Duration>) -> Self {
        Self { give_up_after, silent: Mutex::default(), census: Mutex::default() }
    }

    pub fn note_census(&self, nodes: Vec<(NodeState, bool)>) {
        *self.census.lock() = nodes;
    }

    fn silence(&self, name: &str) -> Silence {
        self.silent.lock().get(&NodeName::from(name)).copied().unwrap_or_default()
    }

    pub fn is_missing(&self, name: &str) -> bool {
        self.silence(name).lasted >= MISSING_AFTER
    }

    pub fn is_given_up(&self, name: &str) -> bool {
        self.silence(name).is_given_up
    }

    /// Whether a wait for this node is unlikely to end soon.
    pub fn is_lasting(&self, name: &str) -> bool {
        let Silence { lasted, is_given_up, .. } = self.silence(name);
        lasted >= LASTING_AFTER && (is_given_up || self.give_up_after.is_none_or(|it| it > lasted + SOON))
    }

    pub(super) fn give_up(&self, name: &NodeName) {
        if let Some(silence) = self.silent.lock().get_mut(name).filter(|it| !it.is_given_up) {
            silence.is_given_up = true;
            tracing::warn!(node = %name, "going on without this silent node, as the operator says");
        }
    }

    pub fn heard(&self, name: &NodeName) {
        self.silent.lock().remove(name);
    }

    /// Spares the time that a question to a missing node would take. The roll call goes on trying that node.
    pub(crate) async fn unless_missing<T>(
        &self,
        name: &str,
        ask: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        if self.is_missing(name) { None } else { ask.await }
    }

    /// Takes in one round of calls. `death` gives the change that a dead node's record last had.
    fn note(&self, unanswered: Vec<NodeName>, took: Duration, death: impl Fn(&NodeName) -> Option<u64>) {
        let mut silent = self.silent.lock();
        let before = std::mem::take(&mut *silent);
        for name in unanswered {
            let death = death(&name);
            // It may have come back between two calls, or where this member can't reach it.
            let known = before.get(&name).filter(|it| it.death.is_none() || it.death == death);
            let mut silence = known.copied().unwrap_or_default();
            silence.lasted += took.min(2 * ANSWER_TIME);
            silence.death = death;
            if !silence.is_given_up && self.give_up_after.is_some_and(|limit| silence.lasted >= limit) {
                silence.is_given_up = true;
                tracing::warn!(node = %name, "going on without this silent node, as --give-up-after-ms says");
            }
            silent.insert(name, silence);
        }
    }
}

async fn answers(gate: &Gate, node: &NodeInfo, within: Duration) -> bool {
    let link = gate.node.network.link_to(node);
    matches!(timeout(within, link.call(&Ping)).await, Ok(Ok(_)))
}

/// The nodes other than members that are worth a call. A sound cluster has none.
fn doubted(gate: &Gate) -> BTreeMap<NodeName, NodeInfo> {
    let is_silent = |node: &NodeInfo| gate.roll.silent.lock().contains_key(&node.name);
    let fleet = gate.node.fleet();
    let nodes: Vec<_> = if fleet.nodes.is_empty() {
        let known = [Role::Log, Role::Page, Role::Compute].into_iter().flat_map(|role| present(gate, role));
        known.filter(|(node, has_called)| !has_called || is_silent(node)).map(|(node, _)| node).collect()
    } else {
        let logs = fleet.nodes.values().filter(|node| node.info.role == Role::Log && !node.is_removed());
        logs.filter(|node| !node.alive || is_silent(&node.info)).map(|node| node.info.clone()).collect()
    };
    nodes.into_iter().chain(gate.stall.witnesses()).map(|node| (node.name.clone(), node)).collect()
}

/// Never returns.
pub async fn keep(gate: &Gate) {
    loop {
        let began = Instant::now();
        sleep(CALL_EVERY).await;
        let members = gate.stall.silent_members().into_iter().map(async |seat| {
            let reply = gate.ask(&gate.directory.address(&seat), Told::default()).await;
            reply.is_none_or(|reply| reply.seat.name != seat.name).then(|| seat.name.as_str().into())
        });
        let others = doubted(gate)
            .into_values()
            .map(async |node| (!answers(gate, &node, ANSWER_TIME).await).then_some(node.name));
        let (members, others) = tokio::join!(join_all(members), join_all(others));
        let (unanswered, fleet) = (members.into_iter().chain(others).flatten().collect(), gate.node.fleet());
        gate.roll.note(unanswered, began.elapsed(), |name| {
            // Until a leader has answered, its fence is still to change every record.
            let record =
                gate.state.read(|table| read::node(table, name)).filter(|_| !fleet.nodes.is_empty())?;
            (!record.state.alive).then_some(record.changed)
        });
    }
}

/// The nodes of this member's table, each `alive` if it answers now.
pub(super) async fn list(gate: &Gate, attendants: &Attendants) -> Vec<NodeReport> {
    let (callers, awaited) = (gate.callers.of(gate.node.cluster()), gate.stall.awaited());
    let has_served = !gate.node.fleet().nodes.is_empty();
    let mut nodes =
        Vec::from_iter(gate.state.read(read::nodes).into_iter().map(|it| (it.state, it.changed, false)));
    if nodes.is_empty() {
        nodes.extend(
            gate.roll.census.lock().iter().map(|(state, is_awaited)| (state.clone(), 0, *is_awaited)),
        );
    }
    let reports = nodes.into_iter().map(async |(mut state, changed, is_awaited)| {
        let caller = callers.iter().find(|caller| caller.name == state.info.name);
        state.info = caller.cloned().unwrap_or(state.info);
        let name = state.info.name.clone();
        state.alive = match state.info.role {
            // These can't be dialed, and attend a member only once they have had a leader.
            Role::Gateway | Role::Store => attendants.has(&name) || caller.is_some() && !has_served,
            _ => !gate.roll.is_missing(name.as_str()) && answers(gate, &state.info, LIST_TIME).await,
        };
        let (vitals, links, measure) = Default::default();
        NodeReport {
            is_awaited: is_awaited || awaited.contains(&name),
            is_given_up: matches!(state.info.role, Role::Log | Role::Catalog)
                && gate.roll.is_given_up(name.as_str()),
            healthy: false,
            is_unrepaired: false,
            changed,
            state,
            vitals,
            links,
            measure,
        }
    });
    join_all(reports).await
}

#[cfg(test)]
mod tests {
    use super::*;

    fn miss(roll: &Roll, seconds: u64, death: Option<u64>) {
        roll.note(vec!["log-1".into()], Duration::from_secs(seconds), |_| death);
    }

    #[test]
    fn a_word_counts_only_for_a_silent_node_and_ends_with_its_return() {
        let (roll, name) = (Roll::new(None), NodeName::from("log-1"));
        roll.give_up(&name);
        (0..1000).for_each(|_| miss(&roll, 1, None));
        assert!(!roll.is_given_up("log-1") && roll.is_lasting("log-1"));
        roll.give_up(&name);
        [None, Some(7), Some(7)].into_iter().for_each(|death| miss(&roll, 1, death));
        assert!(roll.is_given_up("log-1"));
        miss(&roll, 1, Some(9));
        assert!(!roll.is_given_up("log-1"), "the leader has heard from it");
        roll.give_up(&name);
        roll.note(Vec::new(), CALL_EVERY, |_| None);
        miss(&roll, 1, None);
        assert!(!roll.is_given_up("log-1"), "it has answered");
    }

    #[test]
    fn a_members_own_pause_gives_nobody_up() {
        let roll = Roll::new(Some(Duration::from_secs(15)));
        miss(&roll, 600, None);
        assert!(!roll.is_given_up("log-1"));
        (0..13).for_each(|_| miss(&roll, 1, None));
        assert!(roll.is_given_up("log-1"));
    }
}
