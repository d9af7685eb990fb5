//! Why the catalog can't go on by itself, and the operator's way out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_core::DiskId;
use tidewell_wire::fleet::{NodeInfo, Unstall};
use tokio::time::timeout;

use super::gate::{ANSWER_TIME, Gate};

/// Members that start together don't all answer at once.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Stall(Mutex<Causes>);

#[derive(Default)]
struct Causes {
    /// The names of the silent members, if the rest are no majority.
    silent_majority: Option<Vec<String>>,
    /// The minority that the restart gate waits for, and since when.
    awaited: Option<(Vec<String>, Instant)>,
    /// The log nodes that it waits for, and since when.
    witnesses: Option<(Vec<NodeInfo>, Instant)>,
    /// Since when it has waited for the store.
    store: Option<Instant>,
    /// Those whose disks the operator has declared lost.
    given_up: BTreeSet<String>,
    /// The same for log nodes, which may come back under their names.
    lost_log_disks: Vec<DiskId>,
}

fn note<T: PartialEq>(wait: &mut Option<(Vec<T>, Instant)>, names: Vec<T>) {
    if wait.as_ref().is_none_or(|(known, _)| *known != names) {
        *wait = (!names.is_empty()).then(|| (names, Instant::now()));
    }
}

impl Stall {
    pub(super) fn note_silence(&self, majority: Option<Vec<String>>) {
        self.0.lock().silent_majority = majority;
    }

    pub(super) fn note_awaited(&self, names: Vec<String>) {
        note(&mut self.0.lock().awaited, names);
    }

    pub(super) fn note_witnesses(&self, nodes: Vec<NodeInfo>) {
        note(&mut self.0.lock().witnesses, nodes);
    }

    pub(super) fn note_store(&self, is_silent: bool) {
        let since = &mut self.0.lock().store;
        *since = is_silent.then(|| since.unwrap_or_else(Instant::now));
    }

    pub(super) fn is_given_up(&self, name: &str) -> bool {
        self.0.lock().given_up.contains(name)
    }

    pub(super) fn is_lost(&self, log_node: &NodeInfo) -> bool {
        self.0.lock().lost_log_disks.contains(&log_node.disk)
    }

    fn give_up(&self, name: &str) {
        let causes = &mut *self.0.lock();
        let mut log_nodes = causes.witnesses.iter().flat_map(|(nodes, _)| nodes);
        if causes.awaited.as_ref().is_some_and(|(names, _)| names.iter().any(|it| it == name)) {
            causes.given_up.insert(name.to_owned());
        } else if let Some(node) = log_nodes.find(|node| node.name.as_str() == name) {
            causes.lost_log_disks.push(node.disk);
        } else {
            return;
        }
        tracing::warn!(name, "taking this node's disk for lost, as the operator says");
    }

    pub(super) fn advice(&self) -> Option<String> {
        let causes = self.0.lock();
        if let Some(names) = &causes.silent_majority {
            let names = names.join(" and ");
            return Some(format!(
                "the catalog has no majority without {names}. Start them again, on empty folders if their disks are lost"
            ));
        }
        if let (None, Some((nodes, since))) = (&causes.awaited, &causes.witnesses) {
            let names = nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>().join(", ");
            return (since.elapsed() > PATIENCE).then(|| {
                format!(
                    "the catalog waits for the log nodes {names}, which may know of changes that its restarted members \
                     lack. It can do without one machine. Start them or, for each disk that is lost for good, run \
                     `tidewell nodes retire NAME --force`"
                )
            });
        }
        if causes.awaited.is_none() && causes.store.is_some_and(|since| since.elapsed() > PATIENCE) {
            return Some(
                "the catalog waits for the store, whose backup may have changes that its restarted members lack".into(),
            );
        }
        let (names, _) = causes.awaited.as_ref().filter(|(_, since)| since.elapsed() > PATIENCE)?;
        let name = &names[0];
        Some(format!(
            "the catalog waits for {name}, which may know of changes that a restarted member lacks. Start {name} \
             again or, if its disk is lost for good, run `tidewell nodes retire {name} --force`"
        ))
    }
}

/// The asker may not know every member, so the question is passed on once.
pub(super) async fn answer(gate: Arc<Gate>, request: Unstall) -> Option<String> {
    if let Some(name) = &request.give_up {
        gate.stall.give_up(name);
    }
    let advice = gate.stall.advice();
    if request.is_relayed || (advice.is_some() && request.give_up.is_none()) {
        return advice;
    }
    let (own, relayed) = (gate.holdings().await?, Unstall { is_relayed: true, ..request });
    let answers = own.voters().map(|(_, seat)| {
        let link = gate.node.network.link(&gate.directory.address(seat));
        timeout(ANSWER_TIME / 4, link.call(&relayed))
    });
    join_all(answers).await.into_iter().find_map(|answer| answer.ok()?.ok()?).or(advice)
}
