//! Why the catalog can't go on by itself, and the operator's ways out.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewell_core::{DiskId, NodeName};
use tidewell_net::Router;
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::standstill::{CallRoll, Outlook, Standstill, Unstall, Word, ways_out};
use tokio::time::timeout;

use super::gate::{ANSWER_TIME, Gate};
use super::roll;
use crate::attendants::Attendants;
use crate::entries::Seat;

const STORE_PATIENCE: Duration = Duration::from_secs(2);
/// A rebuild that waits says so more often than this.
const COMPLAINT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Stall(Mutex<Causes>);

/// The voters that didn't answer the restart gate's last round.
#[derive(Default)]
pub(super) struct Absentees {
    pub silent: Vec<Seat>,
    /// Those of them that nothing excuses, if the rest are a majority.
    pub awaited: Vec<String>,
    /// Giving those up would end the wait.
    pub can_give_up: bool,
}

#[derive(Default)]
struct Causes {
    /// The names of the silent members, if the rest are no majority.
    silent_majority: Option<Vec<String>>,
    absentees: Absentees,
    /// The log nodes that the restart gate or the fence waits for.
    witnesses: Vec<NodeInfo>,
    /// Giving those up would not end the wait.
    needs_witnesses: bool,
    /// Since when the gate has waited for the store.
    store: Option<Instant>,
    /// What a rebuild last said that it waits for, and when.
    rebuild: Option<(String, Instant)>,
    /// The members whose disks the operator has declared lost.
    lost_members: BTreeSet<String>,
    /// The same for log nodes, which may come back under their names.
    lost_log_disks: Vec<DiskId>,
}

impl Stall {
    pub(super) fn note_silence(&self, majority: Option<Vec<String>>) {
        self.0.lock().silent_majority = majority;
    }

    pub(super) fn note_absentees(&self, absentees: Absentees) {
        self.0.lock().absentees = absentees;
    }

    pub(crate) fn note_witnesses(&self, nodes: Vec<NodeInfo>) {
        self.note_holders(nodes, true);
    }

    pub(crate) fn note_holders(&self, nodes: Vec<NodeInfo>, can_give_up: bool) {
        let causes = &mut *self.0.lock();
        (causes.witnesses, causes.needs_witnesses) = (nodes, !can_give_up);
    }

    pub(super) fn note_store(&self, is_silent: bool) {
        let since = &mut self.0.lock().store;
        *since = is_silent.then(|| since.unwrap_or_else(Instant::now));
    }

    pub fn note_rebuild(&self, complaint: String) {
        self.0.lock().rebuild = Some((complaint, Instant::now()));
    }

    pub(super) fn silent_members(&self) -> Vec<Seat> {
        self.0.lock().absentees.silent.clone()
    }

    pub(super) fn witnesses(&self) -> Vec<NodeInfo> {
        self.0.lock().witnesses.clone()
    }

    pub(super) fn awaited(&self) -> Vec<NodeName> {
        let causes = self.0.lock();
        let members = causes.silent_majority.iter().flatten().chain(&causes.absentees.awaited);
        members
            .map(|it| it.as_str().into())
            .chain(causes.witnesses.iter().map(|it| it.name.clone()))
            .collect()
    }

    pub(super) fn is_member_lost(&self, name: &str) -> bool {
        self.0.lock().lost_members.contains(name)
    }

    pub(super) fn is_lost(&self, log_node: &NodeInfo) -> bool {
        self.0.lock().lost_log_disks.contains(&log_node.disk)
    }

    fn lose(&self, name: &NodeName) {
        let causes = &mut *self.0.lock();
        if causes.absentees.awaited.iter().any(|it| it == name.as_str()) {
            causes.absentees.awaited.retain(|it| it != name.as_str());
            causes.lost_members.insert(name.to_string());
        } else if let Some(at) = causes.witnesses.iter().position(|node| node.name == *name) {
            causes.lost_log_disks.push(causes.witnesses[at].disk);
        } else {
            return;
        }
        tracing::warn!(%name, "taking this node's disk for lost, as the operator says");
    }
}

impl Gate {
    pub(super) fn standstill(&self) -> Option<Standstill> {
        let (causes, roll) = (self.stall.0.lock(), &self.roll);
        let lasts = |names: &[String]| names.iter().all(|name| roll.is_lasting(name));
        if let Some(names) = &causes.silent_majority {
            let advice = format!(
                "the catalog has no majority without {}. Start them again, on empty folders if their disks are lost",
                names.join(" and ")
            );
            // A member that has been serving may only be cut off from the rest.
            return Some(Standstill { is_lasting: !self.is_open() && lasts(names), advice });
        }
        let waits_for = |names: &[String], can_give_up: bool| {
            let is_ending = can_give_up && names.iter().any(|name| roll.is_given_up(name));
            names.iter().any(|name| roll.is_missing(name)).then(|| Standstill {
                is_lasting: lasts(names) && !is_ending,
                advice: format!(
                    "the catalog waits for {}, which may know of changes that its restarted members lack. {}",
                    names.join(" and "),
                    ways_out(names, can_give_up, false)
                ),
            })
        };
        if !causes.absentees.awaited.is_empty() {
            return waits_for(&causes.absentees.awaited, causes.absentees.can_give_up);
        }
        if !causes.witnesses.is_empty() {
            let is_ending = causes.witnesses.iter().any(|node| causes.lost_log_disks.contains(&node.disk));
            let names: Vec<_> = causes.witnesses.iter().map(|node| node.name.to_string()).collect();
            return waits_for(&names, !causes.needs_witnesses).filter(|_| !is_ending);
        }
        let store = causes.store.filter(|since| since.elapsed() > STORE_PATIENCE).map(|_| {
            "the catalog waits for the store, whose backup may have changes that its restarted members lack"
        });
        let rebuild = causes.rebuild.as_ref().filter(|(_, at)| at.elapsed() < COMPLAINT_LASTS);
        let advice = store.or(rebuild.map(|(complaint, _)| complaint.as_str()))?.into();
        Some(Standstill { is_lasting: false, advice })
    }
}

pub fn routes(
    router: Router,
    gate: &Arc<Gate>,
    attendants: &Attendants,
    serves: impl Fn() -> bool + Clone + Send + Sync + 'static,
) -> Router {
    let (asked, listed) = (gate.clone(), (gate.clone(), attendants.clone()));
    router.call(move |request| answer(asked.clone(), serves.clone(), request)).call(move |CallRoll| {
        let (gate, attendants) = listed.clone();
        async move { roll::list(&gate, &attendants).await }
    })
}

/// The asker may not know every member, so the question is passed on once.
async fn answer(gate: Arc<Gate>, serves: impl Fn() -> bool, request: Unstall) -> Outlook {
    match &request.word {
        Some(Word::Lost(name)) => gate.stall.lose(name),
        Some(Word::GiveUp(names)) => names.iter().for_each(|name| gate.roll.give_up(name)),
        None => {}
    }
    let outlook = match serves() {
        true => Outlook::Serves,
        false => gate.standstill().map_or(Outlook::Unknown, Outlook::Waits),
    };
    if request.is_relayed || (outlook != Outlook::Unknown && request.word.is_none()) {
        return outlook;
    }
    let Some(own) = gate.holdings().await else { return outlook };
    let relayed = Unstall { is_relayed: true, ..request };
    let answers = own.voters().filter(|(_, seat)| !gate.roll.is_missing(&seat.name)).map(|(_, seat)| {
        let link = gate.directory.link(&gate.node.network, seat);
        timeout(ANSWER_TIME / 4, link.call(&relayed))
    });
    let answers: Vec<_> = answers.collect();
    join_all(answers).await.into_iter().flatten().flatten().fold(outlook, Ord::max)
}
