//! Why the catalog can't go on by itself, and the operator's way out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_wire::fleet::Unstall;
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
    witnesses: Option<(Vec<String>, Instant)>,
    /// Those whose disks the operator has declared lost.
    given_up: BTreeSet<String>,
}

fn note(wait: &mut Option<(Vec<String>, Instant)>, names: Vec<String>) {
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

    pub(super) fn note_witnesses(&self, names: Vec<String>) {
        note(&mut self.0.lock().witnesses, names);
    }

    pub(super) fn is_given_up(&self, name: &str) -> bool {
        self.0.lock().given_up.contains(name)
    }

    fn give_up(&self, name: &str) {
        let mut causes = self.0.lock();
        if causes.awaited.as_ref().is_some_and(|(names, _)| names.iter().any(|it| it == name)) {
            tracing::warn!(name, "taking this member's disk for lost, as the operator says");
            causes.given_up.insert(name.to_owned());
        }
    }

    pub(super) fn advice(&self) -> Option<String> {
        let causes = self.0.lock();
        if let Some(names) = &causes.silent_majority {
            let names = names.join(" and ");
            return Some(format!(
                "the catalog has no majority without {names}. Start them again, on empty folders if their disks are lost"
            ));
        }
        if let (None, Some((names, since))) = (&causes.awaited, &causes.witnesses) {
            let names = names.join(",");
            return (since.elapsed() > PATIENCE).then(|| {
                format!(
                    "the catalog waits for half of the log nodes to confirm that its members' disks aren't old. Start \
                     them or, if they are lost for good, start every member with --rebuild-without {names}"
                )
            });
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
