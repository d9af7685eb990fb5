//! What the store and the log nodes can say of a catalog most of whose members have restarted, perhaps on old disks.
//!
//! The backup can be of any age, so the store may show that the disks are old, but never that they aren't. For that,
//! half the log nodes must have heard of nothing later. They hear only with each heartbeat, so the next leader also
//! compares its rows with the records that they hold, before it answers anything.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, maybe_done};
use tidewell_catalog_state::backup::Holdings;
use tidewell_catalog_state::read;
use tidewell_core::{ClusterId, DatabaseId};
use tidewell_wire::fleet::{NodeInfo, NodeState, Progress, ReadProgress, Role};
use tidewell_wire::rebuild::{ListWritten, Uploaded};
use tidewell_wire::row::Row;
use tokio::time::{sleep, timeout};

use super::behind::Verdict;
use super::gate::Gate;
use crate::backup::census::{self, has_left};
use crate::backup::reach::reached_from;
use crate::backup::{batches, insist, marker};
use crate::disk::State;
use crate::identity::Callers;
use crate::member::Member;

const LOG_NODE_TIME: Duration = Duration::from_secs(1);
/// How long the store is waited for, if the log nodes have vouched without it.
const STORE_TIME: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);

/// The log nodes that are in use, each at its present address, and whether it has called from there.
fn log_nodes(state: &State, callers: &Callers, cluster: Option<ClusterId>) -> Vec<(NodeState, bool)> {
    let callers = callers.of(cluster);
    let nodes = state.read(read::nodes).into_iter().map(|record| record.state);
    let in_use = nodes.filter(|node| {
        node.info.role == Role::Log && !node.retired_disks.contains(&node.info.disk) && !has_left(node)
    });
    let locate = |node: NodeState| {
        let is_it = |caller: &&NodeInfo| caller.name == node.info.name || caller.disk == node.info.disk;
        match callers.iter().find(is_it) {
            Some(info) => (NodeState { info: info.clone(), ..node }, true),
            None => (node, false),
        }
    };
    in_use.map(locate).collect()
}

/// Judges a catalog whose weakest majority's logs end at `held`.
pub(super) async fn ask(gate: &Gate, cluster: Option<ClusterId>, held: Progress) -> Verdict {
    let store = async {
        let next = Progress { index: held.index + 1, ..held };
        let (is_ours, later) =
            tokio::join!(marker::exists(&gate.store, cluster), reached_from(&gate.store, next));
        // A catalog that has no id yet may not have written its marker either.
        let is_ours = is_ours.ok()? || cluster.is_none();
        later.ok().filter(|_| is_ours).map(|later| later.last().copied())
    };
    let mut store = std::pin::pin!(maybe_done(store));
    let (_, (heard, silent)) = tokio::join!(timeout(STORE_TIME, &mut store), ask_log_nodes(gate, cluster));
    let (logs_vouch, heard) = (heard.len() >= silent.len(), heard.into_iter().flatten().max());
    // No log node keeps word of a catalog without an id, so there the store has to do.
    if cluster.is_none() {
        (&mut store).await;
    }
    match store.take_output().flatten() {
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
        None if logs_vouch && cluster.is_some() => Verdict::Sound,
        _ => {
            gate.stall.note_witnesses(silent);
            sleep(PAUSE).await;
            Verdict::Unknown
        }
    }
}

/// Gives what those that answer have heard, and the names of the others.
async fn ask_log_nodes(gate: &Gate, cluster: Option<ClusterId>) -> (Vec<Option<Progress>>, Vec<String>) {
    let Some(id) = cluster else { return Default::default() };
    let nodes = log_nodes(&gate.state, &gate.callers, cluster);
    let answers = join_all(nodes.iter().map(async |(node, has_called)| {
        let answer = gate.node.network.link(&node.info.address).call(&ReadProgress(id));
        // Knowing nothing is an answer too, but any other node that now has the address would give it.
        timeout(LOG_NODE_TIME, answer).await.ok()?.ok().filter(|heard| heard.is_some() || *has_called)
    }));
    let answers = answers.await;
    let silent = nodes
        .iter()
        .zip(&answers)
        .filter(|(_, answer)| answer.is_none())
        .map(|((node, _), _)| &node.info.name);
    let silent = silent.filter(|name| !gate.given_up.contains(name)).map(ToString::to_string).collect();
    (answers.into_iter().flatten().collect(), silent)
}

/// Records that the catalog is behind, if this is its first leader since most members restarted, and a log node holds
/// commits or has seen uploads that the rows can't account for.
pub async fn compare_rows(member: &Member, era: u64) -> anyhow::Result<()> {
    let Some(restart) = member.behind.restarted_at() else { return Ok(()) };
    if batches(member, restart + 1, member.state.applied_index()).await?.is_none_or(|since| !since.is_empty())
    {
        return Ok(());
    }
    let nodes = log_nodes(&member.state, &member.callers, member.state.read(read::cluster));
    let answers = join_all(nodes.iter().map(|(node, _)| census::ask(member, &node.info, ListWritten))).await;
    let (mut holdings, mut uploads) = (BTreeMap::<DatabaseId, Holdings>::new(), Vec::new());
    for ((node, _), written) in nodes.iter().zip(answers).filter_map(|(node, it)| Some((node, it.ok()?))) {
        written
            .segments
            .into_iter()
            .for_each(|it| holdings.entry(it.database).or_default().add(&node.info, it));
        uploads.extend(written.uploads);
    }
    // Or they may have come from a later leader.
    insist("confirm that this member leads", || member.barrier.pass()).await;
    let lags = |id: DatabaseId, lags: &dyn Fn(&Row) -> bool| {
        let row = member.state.read(|table| read::row_or_tombstone(table, id));
        row.is_none_or(|row| !row.deleted && lags(&row)).then_some(id)
    };
    let outrun = holdings.iter().find_map(|(id, held)| lags(*id, &|row| held.outrun(row)));
    let forgotten =
        || uploads.iter().find_map(|(id, uploaded)| lags(*id, &|row| Uploaded::of(row) < *uploaded));
    if let Some(database) = outrun.or_else(forgotten) {
        tracing::error!(%database, "the catalog lacks its latest changes, and will be rebuilt: the log is ahead of a row");
        member.behind.record(Some(era)).await?;
    }
    Ok(())
}
