//! What the first leader does after most members have restarted, before it answers anything.
//!
//! The [witnesses](crate::raft::witnesses) lag, so the members may have forgotten their last commands unnoticed. The writer of a
//! forgotten wake or roll-over would go on committing to a segment that no row lists. So the leader seals every such
//! segment, and only then looks at what the nodes hold. It finishes the roll-overs that were under way, and
//! whatever else its rows can't account for has the catalog rebuilt. It does neither while a silent node may know more of
//! such a segment than the others do. Where it can, it marks that row, to [`settle`] it later, and serves the rest.
//!
//! An unlisted segment may as well be one whose `Switch` is still on its way. A seal costs that writer a roll-over.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::backup::{Canvass, Holdings, Ruling};
use tidewell_catalog_state::{Op, read, terms};
use tidewell_core::{DatabaseId, NodeName, SegmentId};
use tidewell_wire::Call;
use tidewell_wire::awaited::Awaited;
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::rebuild::{HeldSegment, ListVersions, ListWritten, ReadDiskStamp, Uploaded, Written};
use tidewell_wire::row::{Row, Unsettled};
use tokio::time::sleep;

use crate::backup::{batches, census};
use crate::member::Member;
use crate::raft::witnesses::{absence, are_enough, present};
use crate::retry::insist;

const PAUSE: Duration = Duration::from_millis(250);

/// Returns once no segment that the rows lack can commit, or the catalog is recorded to be behind.
pub async fn raise(member: &Member, era: u64) -> anyhow::Result<()> {
    let Some(restart) = member.behind.restarted_at() else { return Ok(()) };
    // A leader proposes nothing until it has been through this.
    if batches(member, restart + 1, member.state.applied_index()).await?.is_none_or(|since| !since.is_empty())
    {
        return Ok(());
    }
    if member.state.read(terms::fences) >= member.options.fences_max {
        tracing::warn!("the catalog will be rebuilt, since its restarts have used up their share of terms");
        return Ok(member.behind.record(Some(era)).await?);
    }
    let (Round { logs, rulings, marks, .. }, versions) =
        tokio::join!(hear_enough(member), served_versions(member));
    // Or what they hold may have come from a later leader.
    insist("confirm that this member leads", || member.barrier.pass()).await;
    let has_newer_copy = |(id, version): &(DatabaseId, u64)| {
        row(member, *id).is_some_and(|row| !row.deleted && row.version < *version).then_some(*id)
    };
    let mut fenced: BTreeMap<_, _> =
        unlisted(member, &logs).map(|segment| (segment.database, None)).collect();
    let mut behind = forgotten_upload(member, &logs).or_else(|| versions.iter().find_map(has_newer_copy));
    for (id, ruling) in rulings {
        match ruling {
            Ruling::RollOver(next) => _ = fenced.insert(id, Some(next)),
            Ruling::Rebuild => behind = Some(id),
            Ruling::Keep | Ruling::Wait(_) => {}
        }
    }
    if let Some(database) = behind {
        return record_behind(member, era, database).await;
    }
    fenced.retain(|id, _| !marks.contains_key(id));
    let roll_overs = fenced.values().flatten().count();
    tracing::info!(
        databases = fenced.len(),
        roll_overs,
        unsettled = marks.len(),
        "sealed the segments that no row lists"
    );
    // In one command, since the next leader skips the fence if it finds any.
    let (fenced, marks) = (Vec::from_iter(fenced), Vec::from_iter(marks));
    let op = if marks.is_empty() { Op::Fenced(fenced) } else { Op::FencedInPart(fenced, marks) };
    insist("record the seals", || member.proposer.propose(op.clone())).await;
    Ok(())
}

/// Raises the fence again, for those of the rows that are marked. They take no `Switch`, just as if the catalog didn't serve.
pub async fn settle(member: &Member, era: u64, mut ids: BTreeSet<DatabaseId>) -> anyhow::Result<()> {
    let mark_of = |id| row(member, id)?.extras.unsettled;
    ids.retain(|id| mark_of(*id).is_some());
    let Round { logs, rulings, mut marks, .. } = seal_unlisted(member, Some(&ids)).await;
    member.barrier.pass().await?;
    let is_ahead = rulings.iter().find(|(_, ruling)| matches!(ruling, Ruling::Rebuild));
    if let Some(database) = is_ahead.map(|(id, _)| *id).or_else(|| forgotten_upload(member, &logs)) {
        return record_behind(member, era, database).await;
    }
    marks.retain(|id, mark| mark_of(*id).as_deref() != Some(mark));
    let settled = rulings.into_iter().filter_map(|(id, ruling)| match ruling {
        Ruling::Keep => Some((id, Ok(None))),
        Ruling::RollOver(next) => Some((id, Ok(Some(next)))),
        Ruling::Rebuild | Ruling::Wait(_) => None,
    });
    let news = settled.chain(marks.into_iter().map(|(id, mark)| (id, Err(mark))));
    join_all(news.map(|(id, ruling)| member.proposer.propose(Op::Settle(id, ruling.into())))).await;
    Ok(())
}

async fn record_behind(member: &Member, era: u64, database: DatabaseId) -> anyhow::Result<()> {
    tracing::error!(%database, "the catalog lacks its latest changes, and will be rebuilt: a node is ahead of a row");
    Ok(member.behind.record(Some(era)).await?)
}

fn row(member: &Member, id: DatabaseId) -> Option<Row> {
    member.state.read(|table| read::row_unless_intended(table, id))
}

fn segments(logs: &[Written]) -> impl Iterator<Item = &HeldSegment> {
    logs.iter().flat_map(|log| &log.segments)
}

/// The segments that a writer may hold under a `Switch` which the rows lack. A log node's restart seals all of its own.
fn unlisted<'a>(member: &'a Member, logs: &'a [Written]) -> impl Iterator<Item = &'a HeldSegment> {
    segments(logs).filter(|segment| {
        let is_known =
            |row: Row| row.term > segment.term || row.segments.iter().any(|it| it.id == segment.id);
        segment.handle.is_some() && !row(member, segment.database).is_some_and(is_known)
    })
}

struct Round {
    /// What the log nodes hold once those segments are sealed.
    logs: Vec<Written>,
    silent: Vec<NodeInfo>,
    rulings: Vec<(DatabaseId, Ruling)>,
    /// In place of the rulings of rows that can wait alone.
    marks: BTreeMap<DatabaseId, Unsettled>,
}

/// Gives a round in which the catalog as a whole needn't wait for a silent log node.
async fn hear_enough(member: &Member) -> Round {
    // This member may be deposed as it waits.
    let gate = &*scopeguard::guard(&member.gate, |gate| gate.stall.note_witnesses(Vec::new()));
    loop {
        let mut round = seal_unlisted(member, None).await;
        let waits = round
            .rulings
            .iter()
            .filter_map(|(_, it)| if let Ruling::Wait(awaited) = it { Some(awaited.clone()) } else { None });
        if let Some(Awaited { nodes, can_give_up }) = waits.reduce(Awaited::and) {
            round.silent.retain(|node| nodes.contains(&node.name));
            gate.stall.note_holders(round.silent, can_give_up);
        } else if are_enough(gate, round.silent.iter()) {
            return round;
        }
        sleep(PAUSE).await;
    }
}

async fn seal_unlisted(member: &Member, only: Option<&BTreeSet<DatabaseId>>) -> Round {
    let nodes: Vec<_> = present(&member.gate, Role::Log).into_iter().map(|(node, _)| node).collect();
    let mut logs = list(member, &nodes, &[], &[]).await;
    let is_wanted = |id| only.is_none_or(|only| only.contains(&id));
    // No `Switch` to a segment that opens later can have been forgotten.
    let early: BTreeSet<_> = segments(&logs).filter(|it| is_wanted(it.database)).map(|it| it.id).collect();
    let narrow = |log: &mut Written| {
        log.segments.retain(|segment| early.contains(&segment.id));
        log.uploads.retain(|(id, _)| is_wanted(*id));
    };
    logs.iter_mut().for_each(narrow);
    let list_again = async |logs: &[Written], seal: &[SegmentId], stamp: &[SegmentId]| {
        let answered: Vec<_> = logs.iter().map(|log| log.node.clone()).collect();
        let mut logs = list(member, &answered, seal, stamp).await;
        logs.iter_mut().for_each(narrow);
        logs
    };
    let ids: Vec<_> = unlisted(member, &logs).map(|segment| segment.id).collect();
    if !ids.is_empty() {
        logs = list_again(&logs, &ids, &[]).await;
        // A roll-over sends each record to both segments. Only by now is the listed one sure to be no shorter.
        logs = list_again(&logs, &[], &[]).await;
    }
    // Where that isn't enough, the listed one must stop too, and a take-over's records show who made them.
    let mut stopped = BTreeSet::new();
    while let ahead = outrun(member, &logs)
        && !stopped.is_superset(&ahead)
    {
        stopped.extend(ahead);
        let theirs = || segments(&logs).filter(|segment| stopped.contains(&segment.database));
        let is_take_overs = |segment: &&HeldSegment| {
            let is_its = |row: Row| row.term == segment.term && row.owner.is_some_and(|it| it.taking_over);
            row(member, segment.database).is_some_and(is_its)
        };
        let seal: Vec<_> = theirs().map(|segment| segment.id).collect();
        let stamp: Vec<_> = theirs().filter(is_take_overs).map(|segment| segment.id).collect();
        logs = list_again(&logs, &seal, &stamp).await;
    }
    let mut silent = nodes;
    silent.retain(|node| logs.iter().all(|log| log.node.name != node.name));
    let (canvass, mut holdings) = (canvass(member, &logs, &silent).await, holdings(&logs));
    only.into_iter().flatten().for_each(|id| _ = holdings.entry(*id).or_default());

    let (mut rulings, mut marks) = (Vec::new(), BTreeMap::new());
    for (id, held) in holdings {
        match row(member, id) {
            Some(row) if !row.deleted => match held.ruling(&row, &canvass) {
                Ruling::Wait(awaited) if let Some(mark) = held.mark(&row, &canvass, awaited.clone()) => {
                    marks.insert(id, mark);
                }
                ruling => rulings.push((id, ruling)),
            },
            None if !held.is_empty() => rulings.push((id, Ruling::Rebuild)),
            _ => {}
        }
    }
    Round { logs, silent, rulings, marks }
}

async fn canvass(member: &Member, logs: &[Written], silent: &[NodeInfo]) -> Canvass {
    // A disk that doesn't say can't pass for a sound one.
    let stamp = async |log: &Written| {
        (log.node.disk, ask(member, &log.node, ReadDiskStamp).await.unwrap_or_default())
    };
    let stamps = BTreeMap::from_iter(join_all(logs.iter().map(stamp)).await);
    let read = logs.iter().map(|log| log.node.clone()).collect();
    let unread: Vec<_> = silent.iter().map(|node| (node.clone(), absence(&member.gate, node))).collect();
    member
        .state
        .read(|table| Canvass::new(table, read, |disk| stamps.get(&disk).copied(), &unread).heed_zones(table))
        .explain_drained(|node| absence(&member.gate, node))
}

async fn ask<C: Call>(member: &Member, node: &NodeInfo, request: C) -> Option<C::Reply> {
    let ask = async { census::ask(member, node, request).await.ok() };
    member.gate.roll.unless_missing(node.name.as_str(), ask).await
}

/// Gives the answers of those that answer.
async fn list(member: &Member, nodes: &[NodeInfo], seal: &[SegmentId], stamp: &[SegmentId]) -> Vec<Written> {
    let answers = join_all(nodes.iter().map(async |node| {
        let log = ask(member, node, ListWritten { seal: seal.to_vec(), stamp: stamp.to_vec() }).await;
        log.filter(|log| log.node.name == node.name)
    }));
    answers.await.into_iter().flatten().collect()
}

/// The versions of the rows that page servers have seen. A silent one isn't waited for, since it holds no commit.
async fn served_versions(member: &Member) -> Vec<(DatabaseId, u64)> {
    let servers = present(&member.gate, Role::Page);
    let answers = join_all(servers.iter().map(|(node, _)| ask(member, node, ListVersions))).await;
    answers.into_iter().flatten().flatten().collect()
}

fn holdings(logs: &[Written]) -> BTreeMap<DatabaseId, Holdings> {
    let mut holdings = BTreeMap::<DatabaseId, Holdings>::new();
    for log in logs {
        for segment in &log.segments {
            holdings.entry(segment.database).or_default().add(&log.node, segment.clone());
        }
    }
    holdings
}

/// The databases of which the log nodes hold records that their rows can't account for.
fn outrun(member: &Member, logs: &[Written]) -> BTreeSet<DatabaseId> {
    let mut holdings = holdings(logs);
    let has_answered = |name: &NodeName| logs.iter().any(|log| log.node.name == *name);
    holdings.retain(|id, held| !held.is_empty() && lags(member, *id, |row| held.outrun(row, has_answered)));
    holdings.into_keys().collect()
}

fn forgotten_upload(member: &Member, logs: &[Written]) -> Option<DatabaseId> {
    let mut uploads = logs.iter().flat_map(|log| &log.uploads);
    uploads.find(|(id, uploaded)| lags(member, *id, |row| Uploaded::of(row) < *uploaded)).map(|(id, _)| *id)
}

fn lags(member: &Member, id: DatabaseId, lags: impl Fn(&Row) -> bool) -> bool {
    row(member, id).is_none_or(|row| !row.deleted && lags(&row))
}
