//! Takes writers' receipts to their witnesses, which are this node and each database's page server, and asks for them back.
//!
//! Nodes of other machines stand in for one that may share a disk with a member of the segment, and while this node's disk
//! is stuck.
//!
//! A witness has one batch at a time, so one write serves all the databases that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{DatabaseId, NodeName, Position, SegmentId};
use tidewell_wire::fleet::{Fleet, NodeInfo, NodeState, Role};
use tidewell_wire::log::{KeepReceipts, ReadReceipts};
use tidewell_writer::{Input, Parties};
use tokio::time::{Instant, timeout, timeout_at};

use crate::client::Shared;

pub const SEGMENTS_ASKED_MAX: usize = 4096;
/// A writer repeats a receipt that gets no answer. This only keeps calls from piling up behind a stalled disk.
const SYNC_TIME_MAX: Duration = Duration::from_secs(20);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
const WITNESSES: usize = 2;

/// What a witness has yet to be sent.
#[derive(Default)]
pub struct Unsent {
    /// Each with its writer's tag.
    pub receipts: BTreeMap<SegmentId, (u64, (DatabaseId, Position))>,
    pub caught_up: BTreeMap<SegmentId, Position>,
}

fn is_witness(node: &NodeState) -> bool {
    node.alive && matches!(node.info.role, Role::Compute | Role::Page)
}

/// A segment's witnesses. One on a member's machine counts only if the fleet lacks two machines that could take its place.
fn choose(fleet: &Fleet, own: &NodeInfo, is_stuck: bool, parties: &Parties) -> BTreeSet<NodeName> {
    let machine = |name| fleet.nodes.get(name).map(|node| &node.info.machine);
    let shared = parties.members.each_ref().map(machine);
    let usual = [&own.name].into_iter().chain(&parties.page_server);
    if !is_stuck && usual.clone().all(|name| !shared.contains(&machine(name))) {
        return usual.cloned().collect();
    }
    // Stand-ins follow this node by name, which spreads the work.
    let others = fleet.nodes.range(&own.name..).chain(fleet.nodes.range(..&own.name)).map(|(_, node)| node);
    let candidates = (usual.clone().filter_map(|name| fleet.nodes.get(name)))
        .chain(others.clone().filter(|node| node.takes_work()))
        .chain(others)
        .filter(|node| is_witness(node) && !(is_stuck && node.info.machine == own.machine));
    let apart_from = |mut machines: BTreeSet<_>| {
        let apart = candidates.clone().filter(|node| machines.insert(Some(&node.info.machine)));
        BTreeSet::from_iter(apart.take(WITNESSES).map(|node| node.info.name.clone()))
    };
    let mut chosen = apart_from(shared.into());
    let are_enough = chosen.len() == WITNESSES;
    if !are_enough {
        chosen.extend(usual.clone().cloned());
    }
    if is_stuck {
        // Nothing tells whether the page server's disk is stuck too.
        let avoided = usual.clone().map(machine).chain(shared.into_iter().filter(|_| are_enough));
        chosen.extend(apart_from(avoided.collect()));
    }
    chosen
}

impl Shared {
    pub fn tell_witnesses(self: &Arc<Self>, parties: &Parties, add: impl Fn(&mut Unsent)) {
        let own = &self.node.info;
        for witness in choose(&self.node.fleet(), own, self.receipts.is_stuck(), parties) {
            add(self.unsent.lock().entry(witness).or_insert_with_key(|witness| {
                tokio::spawn(self.clone().supply(witness.clone()));
                Unsent::default()
            }));
        }
    }

    /// Runs for as long as the witness has an entry in `unsent`.
    async fn supply(self: Arc<Self>, witness: NodeName) {
        while let Some(Unsent { receipts, caught_up }) = self.next_for(&witness) {
            let request = KeepReceipts {
                receipts: receipts.iter().map(|(segment, (_, receipt))| (*segment, *receipt)).collect(),
                caught_up: caught_up.into_iter().collect(),
            };
            let is_synced = if witness == self.node.info.name {
                self.witness(request).await
            } else {
                matches!(timeout(SYNC_TIME_MAX, self.node.link(&witness).call(&request)).await, Ok(Ok(true)))
            };
            for (segment, (tag, (_, commit))) in receipts.into_iter().filter(|_| is_synced) {
                self.step(tag, Input::Witnessed { segment, commit });
            }
        }
    }

    fn next_for(&self, witness: &NodeName) -> Option<Unsent> {
        let mut unsent = self.unsent.lock();
        let next = unsent.remove(witness).filter(|it| !it.receipts.is_empty() || !it.caught_up.is_empty())?;
        unsent.insert(witness.clone(), Unsent::default());
        Some(next)
    }

    /// Gives whether this node has synced the receipts.
    pub fn witness(&self, request: KeepReceipts) -> impl Future<Output = bool> + use<> {
        let synced = self.receipts.keep(request);
        async move { timeout(SYNC_TIME_MAX, synced).await.is_ok() }
    }

    /// Answers take-overs. A witness that is silent isn't waited for, since its disk may be lost. It reports when it is back.
    pub async fn canvass(self: Arc<Self>) {
        loop {
            let askers = self.canvassers.next().await;
            let question = ReadReceipts(askers.iter().map(|(_, segment)| *segment).collect());
            let (fleet, deadline) = (self.node.fleet(), Instant::now() + ANSWER_TIME_MAX);
            let witnesses = fleet.nodes.values().filter(|node| is_witness(node));
            let calls: Vec<_> =
                witnesses.map(|node| self.node.link(&node.info.name).call(&question)).collect();
            let mut receipts = self.receipts.of(&question.0);
            for call in calls {
                receipts.extend(timeout_at(deadline, call).await.into_iter().flatten().flatten());
            }
            receipts.sort();
            let highest = BTreeMap::from_iter(receipts);
            for (tag, segment) in askers {
                self.step(tag, Input::Attested(highest.get(&segment).copied().unwrap_or_default()));
            }
        }
    }
}
