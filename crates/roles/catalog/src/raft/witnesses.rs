//! What the store and the log nodes can say of a catalog most of whose members have restarted, perhaps on old disks.
//!
//! One that knows of a later command than the members hold shows them to be behind. Each has every change that had to be
//! backed up before it was acknowledged, so the log nodes' notes suffice while the store is down. A slow store is waited
//! for. Both hear of other commands only a moment later, so the next leader also raises a [fence](crate::fence).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::backup::Absence;
use tidewell_catalog_state::read;
use tidewell_core::ClusterId;
use tidewell_wire::fleet::{NodeInfo, NodeState, Progress, ReadProgress, Role};
use tokio::time::{sleep, timeout};

use super::behind::Verdict;
use super::gate::Gate;
use crate::backup_keys::reached_from;
use crate::marker;

const LOG_NODE_TIME: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(100);

/// The nodes of a role that may be in use, each at its present address, and whether it has called from there. The table
/// may have forgotten that one has joined, or come back.
pub fn present(gate: &Gate, role: Role) -> Vec<(NodeInfo, bool)> {
    let known: Vec<_> = gate.state.read(read::nodes).into_iter().map(|record| record.state).collect();
    let callers = gate.callers.of(gate.state.read(read::cluster).or(gate.node.cluster()));
    let has_called =
        |node: &NodeState| callers.iter().any(|it| it.name == node.info.name || it.disk == node.info.disk);
    let is_retired = |info: &NodeInfo| {
        known.iter().any(|node| node.info.name == info.name && node.retired_disks.contains(&info.disk))
    };
    let has_left = |node| gate.state.read(|table| read::has_left(table, node));
    let others = known.iter().filter(|node| !has_called(node) && !has_left(node));
    let all =
        callers.iter().map(|info| (info.clone(), true)).chain(others.map(|it| (it.info.clone(), false)));
    all.filter(|(info, _)| info.role == role && !is_retired(info)).collect()
}

pub fn absence(gate: &Gate, node: &NodeInfo) -> Absence {
    // A node that has come back to a catalog that serves may have taken commits since the operator's word.
    let is_back = || gate.has_served() && gate.callers.of(None).iter().any(|it| it.name == node.name);
    if gate.waivers.cover(&node.name) && !is_back() || gate.stall.is_lost(node) {
        Absence::Lost
    } else if gate.roll.is_given_up(node.name.as_str()) {
        Absence::GivenUp
    } else {
        Absence::Unexplained
    }
}

/// Whether the log nodes that have answered can speak for the rest. Every commit and every note is on two machines.
pub fn are_enough<'a>(gate: &Gate, silent: impl Iterator<Item = &'a NodeInfo>) -> bool {
    let mut silent: Vec<_> =
        silent.filter(|node| absence(gate, node) == Absence::Unexplained).cloned().collect();
    silent.sort_by(|one, other| one.name.cmp(&other.name));
    let are_enough = silent.iter().map(|node| &node.machine).collect::<BTreeSet<_>>().len() <= 1;
    gate.stall.note_witnesses(if are_enough { Vec::new() } else { silent });
    are_enough
}

/// Judges a catalog whose weakest majority's logs end at `held`.
pub async fn ask(gate: &Gate, cluster: Option<ClusterId>, held: Progress) -> Verdict {
    let store = async {
        let next = Progress { index: held.index + 1, ..held };
        let (is_ours, later) =
            tokio::join!(marker::exists(&gate.store, cluster), reached_from(&gate.store, next));
        // A catalog that has no id yet may not have written its marker either.
        let is_ours = is_ours.ok()? || cluster.is_none();
        Some(later.ok()?.last().copied().filter(|_| is_ours))
    };
    let (store, (heard, logs_vouch, has_every_note)) =
        tokio::join!(gate.within_patience(store), ask_log_nodes(gate, cluster));
    let is_slow = matches!(store, Err(true));
    gate.stall.note_store(is_slow || !has_every_note && !matches!(store, Ok(Some(_))));
    match store.ok().flatten() {
        Some(Some(later)) if later.era > held.era.max(heard.map_or(0, |heard| heard.era)) && logs_vouch => {
            Verdict::Supplanted
        }
        _ if heard > Some(held) => {
            Verdict::Behind("a log node has heard of later changes than most members hold".into())
        }
        Some(Some(later)) if later.era == held.era => {
            Verdict::Behind("the backup in the store has later changes than most members hold".into())
        }
        Some(None) if logs_vouch => Verdict::Sound,
        None if logs_vouch && !is_slow && has_every_note && cluster.is_some() => Verdict::Sound,
        _ => {
            sleep(PAUSE).await;
            Verdict::Unknown
        }
    }
}

/// Gives the latest that any has heard of, whether enough have answered, and whether enough of those have notes.
async fn ask_log_nodes(gate: &Gate, cluster: Option<ClusterId>) -> (Option<Progress>, bool, bool) {
    // No log node keeps word of a catalog without an id.
    let Some(id) = cluster else { return (None, true, true) };
    let nodes = present(gate, Role::Log);
    let answers = join_all(nodes.iter().map(async |(node, has_called)| {
        let ask = async { timeout(LOG_NODE_TIME, heard_by(gate, node, id)).await.ok()? };
        let answer = gate.roll.unless_missing(node.name.as_str(), ask).await?;
        // Knowing nothing is an answer too, but any other node that now has the address would give it.
        (answer.is_some() || *has_called).then_some(answer)
    }));
    let answers = answers.await;
    let silent = nodes.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
    let blank = nodes.iter().zip(&answers).filter(|(_, answer)| answer.flatten().is_none());
    let blank = BTreeSet::from_iter(blank.map(|((node, _), _)| &node.machine));
    // One of only two log machines may have the only note of another's arrival. One that drains may have left before that.
    let is_staying = |node: &&NodeInfo| {
        gate.state.read(|table| {
            read::is_admitted(table, &node.name)
                && read::node(table, &node.name).is_some_and(|it| !it.state.draining)
        })
    };
    let staying =
        BTreeSet::from_iter(nodes.iter().map(|(node, _)| node).filter(is_staying).map(|node| &node.machine));
    let has_every_note =
        (!answers.contains(&Some(None)) || blank.len() < 2) && staying.difference(&blank).count() >= 2;
    let heard = answers.iter().copied().flatten().flatten().max();
    (heard, are_enough(gate, silent.map(|((node, _), _)| node)), has_every_note)
}

/// How far a log node knows the catalog to have come, if it answers.
async fn heard_by(gate: &Gate, node: &NodeInfo, cluster: ClusterId) -> Option<Option<Progress>> {
    gate.node.network.link_to(node).call(&ReadProgress(cluster)).await.ok()
}
