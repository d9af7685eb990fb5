//! Rebuilds a lost catalog from its backup, and says what is missing from it.
//!
//! The backup is a second or so behind what was lost. Heads recorded in that time are found again in the store, and
//! open segments are taken over from the log nodes as after any crash. What remains is worked out by comparing the
//! rows with the store's objects and the log nodes' segments, before any node can act on the rows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_catalog_state::backup::{drop_intentions, ids, revive, unfound};
use tidewell_catalog_state::{MemoryTable, Op, apply, read};
use tidewell_core::{DatabaseId, Format, HeadRef, PinId, Position, Timestamp};
use tidewell_layer_format::{ROOT, uploaded_under, written_by};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::{discover, is_undercut};
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::log::ListHeld;
use tidewell_wire::row::{Pin, PinPurpose, Row};
use tidewell_wire::{Call, Ping};
use tokio::time::{sleep, timeout};

use super::{FOLDER, Piece, Stored, insist, part_key};
use crate::disk::Block;
use crate::member::Member;

const REQUESTS_IN_FLIGHT: usize = 64;
const LOAD_PAIRS: usize = 2048;
const CALL_TIME: Duration = Duration::from_secs(5);
const REPORT: &str = "rebuild-report.txt";

/// Loads the newest backup among `keys`, if there is one, and gives the era that follows it.
pub async fn from(member: &Member, keys: &[String]) -> anyhow::Result<u64> {
    let Some(stem) = keys.iter().filter_map(|key| key.strip_suffix("-end")).max() else { return Ok(0) };
    let (era, index) = stem[FOLDER.len()..].split_once('-').context("a backup has a malformed key")?;
    let logs = keys
        .iter()
        .filter(|key| key.ends_with("-log") && key[FOLDER.len()..].starts_with(era) && ***key > *stem);
    let (mut table, taken) = read_base(member, stem).await?;
    let mut report = Vec::new();
    let now = replay(member, &mut table, index.parse()?, logs.cloned().collect(), &mut report)
        .await
        .unwrap_or(taken);

    crate::identity::claim_store(member, &table).await;
    let nodes: Vec<_> = read::nodes(&table).into_iter().map(|record| record.state).collect();
    for compute in nodes.iter().filter(|node| node.info.role == Role::Compute) {
        // It may be writing to a segment that no row here lists, and that nothing would ever seal.
        while ask(member, &compute.info, Ping).await == Some(compute.info.incarnation) {
            tracing::warn!(compute = %compute.info.name, "the rebuild waits for this compute to be stopped or restarted");
            sleep(CALL_TIME).await;
        }
    }
    drop_intentions(&mut table, now);
    let Found { mut newer_heads, uploads } = compare_with_store(member, &table, &mut report).await?;
    let ids = ids(&table);
    ids.iter().for_each(|id| revive(&mut table, now, *id, newer_heads.remove(id)));
    uploads.into_iter().for_each(|(database, pin)| keep_upload(&mut table, now, database, pin));
    let log_nodes = nodes
        .iter()
        .filter(|node| node.info.role == Role::Log && !node.retired_disks.contains(&node.info.disk));
    let ends =
        compare_with_log(member, &table, log_nodes.map(|node| &node.info).collect(), &mut report).await;
    ids.iter().for_each(|id| keep_history(&mut table, now, *id, ends.as_ref()));

    report.insert(0, format!(
        "Rebuilt {} databases from a backup whose last change is from {}. Any later change to teams, settings, \
         tokens' revocation or usage is lost. Findings: {}.",
        read::totals(&table).databases,
        jiff::Timestamp::from_millisecond(now.0 as i64)?,
        report.len(),
    ));
    report.iter().for_each(|finding| tracing::warn!(finding, "rebuild"));
    tidewell_node::write_atomically(
        &member.node.args.data_dir.join(REPORT),
        (report.join("\n") + "\n").as_bytes(),
    )?;

    unfound(&mut table);
    let mut pairs = table.into_iter().peekable();
    while pairs.peek().is_some() {
        let op = Op::Load(pairs.by_ref().take(LOAD_PAIRS).collect());
        insist("load the backup", || member.proposer.propose(op.clone())).await;
    }
    Ok(era.parse::<u64>()? + 1)
}

async fn get(member: &Member, key: String) -> anyhow::Result<Piece> {
    let stored = Stored::decode(&member.store.get(&key).await?).with_context(|| key.clone())?;
    anyhow::ensure!(stored.key == key, "{key} holds {}", stored.key);
    Ok(stored.piece)
}

async fn read_base(member: &Member, stem: &str) -> anyhow::Result<(MemoryTable, Timestamp)> {
    let Piece::BaseEnd { parts, taken } = get(member, format!("{stem}-end")).await? else {
        anyhow::bail!("{stem} has no end")
    };
    let mut parts =
        stream::iter(0..parts).map(|part| get(member, part_key(stem, part))).buffered(REQUESTS_IN_FLIGHT);
    let mut table = MemoryTable::new();
    while let Some(part) = parts.try_next().await? {
        let Piece::BasePart(pairs) = part else { anyhow::bail!("{stem} has a malformed part") };
        for (_, block) in pairs {
            table.extend(
                Block::unpack(&block)?.pairs.iter().map(|(key, value)| (key.to_vec(), value.to_vec())),
            );
        }
    }
    Ok((table, taken))
}

/// Applies the entries after `through`, up to the first that is missing. Gives the time of the last.
async fn replay(
    member: &Member,
    table: &mut MemoryTable,
    mut through: u64,
    keys: Vec<String>,
    report: &mut Vec<String>,
) -> Option<Timestamp> {
    let mut now = None;
    let mut pieces = stream::iter(keys).map(|key| get(member, key)).buffered(REQUESTS_IN_FLIGHT);
    while let Some(piece) = pieces.next().await {
        match piece {
            Ok(Piece::Log { first, last, batches }) if first <= through + 1 => {
                for (_, batch) in batches.into_iter().filter(|(index, _)| *index > through) {
                    now = Some(batch.now);
                    batch.ops.into_iter().for_each(|op| drop(apply(table, batch.now, op)));
                }
                through = through.max(last);
            }
            Ok(_) => report.push(format!(
                "Part of the backup is left out, since the entries after {through} are missing."
            )),
            Err(error) => report.push(format!("Part of the backup can't be read: {error:#}.")),
        }
    }
    report.dedup();
    now
}

async fn ask<C: Call>(member: &Member, node: &NodeInfo, request: C) -> Option<C::Reply> {
    let reply = member.node.network.link(&node.address).call(&request);
    timeout(CALL_TIME, reply).await.ok()?.ok()
}

/// What the store holds that the backup may not know of.
struct Found {
    newer_heads: BTreeMap<DatabaseId, HeadRef>,
    /// Large transactions' uploads.
    uploads: BTreeSet<(DatabaseId, PinId)>,
}

/// Lists every object once.
async fn compare_with_store(
    member: &Member,
    table: &MemoryTable,
    report: &mut Vec<String>,
) -> anyhow::Result<Found> {
    let (client, mut uploads, mut stored) = (member.node.store()?, BTreeSet::new(), BTreeSet::new());
    let (mut unknown, mut headed, mut later) =
        (BTreeSet::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let (mut listing, mut last) = (client.listing(ROOT, None), None);
    while let Some(object) = listing.next().await {
        let Ok(object) = object else {
            sleep(CALL_TIME / 50).await;
            listing = client.listing(ROOT, last.clone());
            continue;
        };
        let offset = last.insert(object.key).as_str();
        uploads.extend(uploaded_under(offset));
        let Some((id, generation)) = written_by(offset) else { continue };
        stored.insert(id);
        match read::row(table, id) {
            None => drop(unknown.insert(id)),
            Some(row) if row.head.as_ref().is_some_and(|head| head.object.key == offset) => {
                headed.insert(id, object.modified);
            }
            Some(row)
                if generation > row.generation
                    || (generation == row.generation && row.page_server.is_some()) =>
            {
                later.entry(id).or_default().push((object.modified, offset.to_string()));
            }
            Some(_) => {}
        }
    }
    let searches = later.into_iter().filter_map(|(id, mut objects)| {
        objects.retain(|(written, _)| headed.get(&id).is_none_or(|head| written >= head));
        // Of two heads at one position, the first in this order wins: the other may have been refused.
        objects.sort_by(|a, b| b.cmp(a));
        let keys = objects.into_iter().map(|(_, key)| key).collect();
        let row = read::row(table, id).filter(|row| !row.deleted)?;
        // Settling, a survey and the expiry of history each replace a head at its own position.
        let is_gone = row.head.is_some() && !headed.contains_key(&id);
        let at_least = if is_gone { row.uploaded() } else { row.uploaded().next() };
        // A branch's pin goes only after its objects have, and no deleted branch's matters.
        let is_there =
            |child| stored.contains(&child) && read::row(table, child).is_some_and(|row| !row.deleted);
        let branches = read::pins(table, id).into_iter().filter_map(|pin| match pin.purpose {
            PinPurpose::Branch { position, child } if is_there(child) => Some(position),
            _ => None,
        });
        Some(newest_head(member, row, at_least, keys, branches.collect()))
    });
    let found: Vec<_> =
        stream::iter(searches.collect::<Vec<_>>()).buffer_unordered(REQUESTS_IN_FLIGHT).try_collect().await?;
    let newer: BTreeMap<_, _> = found.into_iter().flatten().collect();

    for id in unknown {
        report.push(format!(
            "The objects under {ROOT}{id}/ have no row: that database was created after the backup."
        ));
    }
    let rows = ids(table).into_iter().filter_map(|id| read::row(table, id));
    for row in rows.filter(|row| !row.deleted && row.head.is_some()) {
        if !headed.contains_key(&row.id) && !newer.contains_key(&row.id) {
            report.push(format!(
                "Database {} can't be read: its head is gone. It may have been deleted.",
                row.name
            ));
        }
    }
    Ok(Found { newer_heads: newer, uploads })
}

/// Pins an upload that an open segment may name, in case its own pin is lost. The position of its commit is unknown,
/// so it gets a restore's pin, which lasts until the database is idle.
fn keep_upload(table: &mut MemoryTable, now: Timestamp, database: DatabaseId, id: PinId) {
    if let Some(row) = read::row(table, database) {
        let purpose = PinPurpose::Restore { position: row.uploaded(), term: row.term };
        // This is refused if the pin is there, or the row has no open segment.
        apply(table, now, Command::Pin(Pin { id, database, purpose }).into());
    }
}

/// Holds an awake database's history until its log is uploaded, since that may have a restore whose pin is lost.
/// If the log's `ends` are unknown, that is until it is idle.
fn keep_history(table: &mut MemoryTable, now: Timestamp, database: DatabaseId, ends: Option<&Ends>) {
    let Some(row) = read::row(table, database).filter(|row| row.owner.is_some()) else { return };
    let position = ends.map_or(Position(u64::MAX), |ends| ends.get(&database).copied().unwrap_or_default());
    if position > row.uploaded() {
        let (id, purpose) = (Pin::ALL_HISTORY, PinPurpose::Upload { position, term: row.term });
        // An earlier rebuild may have left one.
        apply(table, now, Command::Unpin { database, pin: id }.into());
        apply(table, now, Command::Pin(Pin { id, database, purpose }).into());
    }
}

/// A head holds only committed records, so any that is whole will do, whether or not it was recorded. The exception
/// is one that gives up the packs of `branches`. The catalog can't have recorded that, so the log has its records.
async fn newest_head(
    member: &Member,
    row: Row,
    at_least: Position,
    keys: Vec<String>,
    branches: Vec<Position>,
) -> anyhow::Result<Option<(DatabaseId, HeadRef)>> {
    let floor = row.floor();
    let mut newest: Option<HeadRef> = None;
    for key in keys {
        let store = &member.store.with_own_cache();
        let head = match discover(store, row.id, &key, floor).await {
            Err(tidewell_layer_format::Error::Missing(_) | tidewell_layer_format::Error::Damaged { .. }) => {
                None
            }
            head => head?,
        };
        if let Some(head) = &head
            && Head::open(store, row.id, head).await?.view(head.position).await.is_err()
        {
            continue;
        }
        if let (Some(earlier), Some(later), false) = (&row.head, &head, branches.is_empty())
            && is_undercut(store, row.id, [earlier, later], &branches).await?
        {
            continue;
        }
        let rank = |head: &HeadRef| (head.position, written_by(&head.object.key));
        newest = head.filter(|head| head.position >= at_least).into_iter().chain(newest).max_by_key(rank);
    }
    Ok(newest.map(|head| (row.id, head)))
}

/// The last position that any log node holds of each database.
type Ends = BTreeMap<DatabaseId, Position>;

/// Reports the records of segments that were opened after the backup. Gives the ends, if every node answered.
async fn compare_with_log(
    member: &Member,
    table: &MemoryTable,
    nodes: Vec<&NodeInfo>,
    report: &mut Vec<String>,
) -> Option<Ends> {
    let answers = futures::future::join_all(nodes.iter().map(|node| ask(member, node, ListHeld))).await;
    let (mut lost, mut ends, all_answered) =
        (BTreeMap::new(), Ends::new(), answers.iter().all(Option::is_some));
    for (node, answer) in nodes.iter().zip(answers) {
        if answer.is_none() {
            report.push(format!(
                "Log node {} didn't answer, so commits that it holds may be lost unseen.",
                node.name
            ));
        }
        for (id, segment, last) in answer.unwrap_or_default() {
            ends.entry(id).and_modify(|end| *end = last.max(*end)).or_insert(last);
            let row = read::row(table, id);
            let accounted = |row: &Row| {
                row.deleted
                    || last <= row.position.max(row.uploaded())
                    || row.segments.iter().any(|known| known.id == segment)
            };
            if !row.as_ref().is_some_and(accounted) {
                let name = row.map_or_else(|| format!("with the id {id}"), |row| row.name);
                lost.entry(name).and_modify(|most: &mut Position| *most = last.max(*most)).or_insert(last);
            }
        }
    }
    for (name, last) in lost {
        report.push(format!(
            "Database {name} has lost commits up to position {last}, in a segment that the backup lacks."
        ));
    }
    all_answered.then_some(ends)
}
