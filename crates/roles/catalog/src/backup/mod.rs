//! The catalog's backup in the store, which the leader keeps.
//!
//! ```text
//! catalog/backup/ERA-INDEX-base-PART    the whole table as of that index of Raft's log, in parts
//! catalog/backup/ERA-INDEX-end          that base is complete
//! catalog/backup/ERA-INDEX-done         it once was, which shows a rebuild that lacks it how much is missing
//! catalog/backup/ERA-INDEX-log          the applied entries up to that index, since an earlier object
//! ```
//!
//! The state machine is deterministic, so a base and the entries since give the table. Keys sort by age, and what
//! is under a key is true whoever wrote it, so a deposed leader's late request does no harm. While nothing changes,
//! nothing is asked of the store.
//!
//! A new base replaces the older objects of its own era. The backups that rebuilds started from are never deleted.

mod branches;
pub mod census;
mod changes;
mod heir;
mod listing;
mod names;
pub mod reach;
mod read;
mod rebuild;
mod report;
mod salvage;
mod saved;
mod undone;

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use openraft::{EntryPayload, RaftLogReader};
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::backup::Musts;
use tidewell_catalog_state::{Backup, Op};
use tidewell_core::{Format, Timestamp};
use tidewell_wire::fleet::NodeState;

use crate::backup_keys::{FOLDER, part_key, place, stem};
use crate::disk::Pairs;
use crate::entries::{Batch, Entry};
use crate::member::Member;
use crate::retry::insist;

pub use self::saved::{catch_up, progress};

const PUTS_IN_FLIGHT: usize = 16;
/// A new leader has the decisions in so many of the last entries noted again.
const NOTED_AGAIN: u64 = 256;

#[derive(Serialize, Deserialize)]
enum Piece {
    BasePart(Pairs),
    BaseEnd {
        parts: u64,
        taken: Timestamp,
    },
    /// The batches at indexes `first..=last`, as they were stored before version 8.
    Log {
        first: u64,
        last: u64,
        batches: Vec<(u64, Batch)>,
    },
    /// The same, with the index and the place of each op that was refused. Beyond a gap no rebuild could tell.
    JudgedLog {
        first: u64,
        last: u64,
        batches: Vec<(u64, Batch)>,
        refused: BTreeSet<(u64, u32)>,
    },
}

#[derive(Serialize, Deserialize)]
struct Stored {
    /// Its own key, so that it is refused under any other.
    key: String,
    piece: Piece,
}

impl Format for Stored {
    const NAME: &'static str = "catalog backup";
    const MAGIC: [u8; 4] = *b"TWcb";
    const VERSION: u16 = 1;
}

/// For work that passes over the whole table between two waits. Raft's heartbeats must not queue behind it.
async fn apart<T>(work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    std::future::poll_fn(|task| tidewell_executor::block_in_place(|| work.as_mut().poll(task))).await
}

/// Founds the catalog: on the store's backup if it has one, or else empty. A new leader may repeat this.
pub async fn found(member: &Member) -> anyhow::Result<()> {
    let keys = insist("look for a backup", || member.store.list(FOLDER)).await;
    let era = apart(rebuild::from(member, &keys)).await?;
    insist("found the catalog", || {
        member.proposer.propose(Op::BackedUp(Backup { era, ..Backup::default() }))
    })
    .await;
    Ok(())
}

/// Backs up each change, for as long as this member leads. Ends only if its own disk fails.
pub async fn keep(member: &Member, witnesses: impl Fn() -> Vec<NodeState>) -> anyhow::Result<()> {
    let backup = member.state.read(tidewell_catalog_state::read::backup).expect("the catalog is founded");
    member.saved.through.send_replace(0);
    let through = backup.through.unwrap_or(0);
    // The last leader may have stored these and not noted them. Their senders now wait for this one.
    *member.saved.unnoted.lock() =
        undone::decisions_at(member, backup.era, through.saturating_sub(NOTED_AGAIN)..=through);
    member.saved.stored.send_replace((through, member.state.read(Musts::of)));
    tokio::select! {
        failed = changes::store(member, backup) => failed,
        never = saved::note(member, witnesses) => never,
    }
}

/// The log's batches at `first..=last`, unless it no longer reaches back that far.
pub async fn batches(member: &Member, first: u64, last: u64) -> std::io::Result<Option<Vec<(u64, Batch)>>> {
    if first > last {
        return Ok(Some(Vec::new()));
    }
    let entries = member.log.clone().try_get_log_entries(first..=last).await?;
    let whole = entries.len() as u64 == last + 1 - first;
    Ok(whole.then(|| batches_of(entries)))
}

fn batches_of(entries: Vec<Entry>) -> Vec<(u64, Batch)> {
    let batches = entries.into_iter().filter_map(|entry| match entry.payload {
        EntryPayload::Normal(batch) => Some((entry.log_id.index, batch)),
        EntryPayload::Blank | EntryPayload::Membership(_) => None,
    });
    batches.collect()
}

async fn put(member: &Member, key: String, piece: Piece) -> anyhow::Result<u64> {
    let stored = Stored { key, piece };
    let bytes = Bytes::from(stored.encode());
    member.store.put(&stored.key, bytes.clone()).await?;
    Ok(bytes.len() as u64)
}

async fn put_log(
    member: &Member,
    era: u64,
    first: u64,
    last: u64,
    batches: Vec<(u64, Batch)>,
) -> anyhow::Result<u64> {
    let verdicts = member.state.verdicts().at(first..=last).into_iter();
    let refused = verdicts.flat_map(|(index, it)| it.refused.into_iter().map(move |place| (index, place)));
    let piece = Piece::JudgedLog { first, last, batches, refused: refused.collect() };
    put(member, format!("{}-log", stem(era, last)), piece).await
}

/// Stores the whole table under the index that it has reached, unless another is given. Gives that, and its bytes.
async fn put_base(member: &Member, era: u64, index: Option<u64>) -> anyhow::Result<(Option<u64>, u64)> {
    let taken = Timestamp::now();
    member.state.flush().await?;
    let snapshot = member.state.snapshot()?;
    let through = index.or(snapshot.meta.last_log_id.map(|last| last.index));
    let stem = stem(era, through.unwrap_or(0));
    let mut parts = snapshot.snapshot.parts();
    let puts = futures::stream::poll_fn(|task| parts.poll_recv(task)).enumerate().map(|(part, pairs)| {
        let key = part_key(&stem, part as u64);
        async move { put(member, key, Piece::BasePart(pairs?)).await }
    });
    let sizes: Vec<u64> = puts.buffer_unordered(PUTS_IN_FLIGHT).try_collect().await?;
    for suffix in ["end", "done"] {
        put(member, format!("{stem}-{suffix}"), Piece::BaseEnd { parts: sizes.len() as u64, taken }).await?;
    }
    Ok((through, sizes.iter().sum()))
}

async fn save_base(member: &Member, old: Backup) -> anyhow::Result<Backup> {
    let (through, base_bytes) = put_base(member, old.era, None).await?;
    let stem = stem(old.era, through.unwrap_or(0));
    if old.through.is_some() {
        let mut older = member.store.list(FOLDER).await?;
        older.retain(|key| *key < stem && place(key).is_some_and(|place| place.era == old.era));
        member.store.delete(older).await?;
    }
    Ok(Backup { era: old.era, through, base_bytes, log_bytes: 0, log_objects: 0 })
}
