//! The audit log: one for the cluster, and one for each team, each in order of time.
//!
//! An entry also stands in one *queue*, with the calls of the same team and [`CallKind`]. A full queue of routine calls
//! drops its oldest entries from both logs. Any other's go to the [`archive`]. A log drops entries only for their age.
//!
//! Keys that were deleted lately slow a scan that crosses them. So each log and queue remembers where its keys start,
//! and is scanned only once it has a batch to drop. Entries leave through [`forget`] alone.

pub mod archive;

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, Timestamp};
use tidewell_wire::audit::{AuditEntry, CallId, CallKind, ReadAudit};

use crate::records::{self, PAGE_MAX};
use crate::table::{collect_from, decode, load};
use crate::version::is_0_3;
use crate::{Table, TableMut, keys};

/// A queue keeps at least this many in the table.
pub const AUDIT_QUEUE_LENGTH: u64 = 100_000;
const KEPT_MS: u64 = 92 * 24 * 3_600_000;
/// How far past its time the oldest entry gets before a batch is dropped.
const SLACK_MS: u64 = 60_000;
const BATCH: usize = 64;
/// The name of the cluster's log, and of the team of calls that concern none.
const CLUSTER: &str = "";

#[derive(Serialize, Deserialize)]
struct StoredEntry(AuditEntry);

impl Format for StoredEntry {
    const NAME: &'static str = "audit entry";
    const MAGIC: [u8; 4] = *b"TWau";
    const VERSION: u16 = 1;
}

/// Of a queue, or of a log, whose length isn't kept.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Extent {
    /// No key is below this one.
    start: CallId,
    length: u64,
}

impl Format for Extent {
    const NAME: &'static str = "extent of an audit queue";
    const MAGIC: [u8; 4] = *b"TWaq";
    const VERSION: u16 = 1;
}

/// A destructive call counts as one only once it may have done something, so a flood of failures pushes out none.
fn queue_for(kind: CallKind, status: Option<u16>) -> CallKind {
    match (kind, status) {
        (CallKind::Routine, _) | (_, Some(400..500 | 503)) => CallKind::Routine,
        (_, None) => CallKind::Unanswered,
        (kind, Some(_)) => kind,
    }
}

/// Adds a call, or its status. A late copy changes nothing. A call with no `kind` joins no queue.
pub(crate) fn record(
    table: &mut impl TableMut,
    now: Timestamp,
    mut entry: AuditEntry,
    kind: Option<CallKind>,
) {
    let id = entry.id;
    let known = load(table, &keys::audit(CLUSTER, Some(id))).map(|StoredEntry(known)| known);
    if known.as_ref().is_some_and(|known| known.status.is_some() || entry.status.is_none()) {
        return;
    }
    if let Some(known) = &known {
        leave_queue(table, known, &[CallKind::Routine, CallKind::Unanswered]);
    }
    // The database may be there only before the call, or only after it.
    let owner = || records::lookup(table, entry.database.as_ref()?)?.row.team;
    entry.team = known.and_then(|known| known.team).or(entry.team.clone()).or_else(owner);
    let team = entry.team.clone().filter(|team| records::team(table, team).is_some());
    let queue = kind.map(|kind| queue_for(kind, entry.status));
    let bytes = StoredEntry(entry).encode();
    let logs = || team.as_deref().into_iter().chain([CLUSTER]);
    logs().for_each(|log| table.put(&keys::audit(log, Some(id)), &bytes));
    if let Some(queue) = queue {
        join_queue(table, team.as_deref().unwrap_or(CLUSTER), queue, id);
    }
    logs().for_each(|log| drop_aged(table, now, log, id));
}

/// Up to a batch of the oldest calls under a prefix, and the one after them.
fn oldest(table: &impl Table, prefix: &[u8], start: CallId) -> Vec<CallId> {
    collect_from(table, prefix, &keys::with_call(prefix, start), BATCH + 1, |key, _| keys::last_call(key))
}

fn join_queue(table: &mut impl TableMut, team: &str, queue: CallKind, id: CallId) {
    let key = keys::audit_queue(team, queue);
    let Extent { mut start, length } = load(table, &key).unwrap_or(Extent { start: id, length: 0 });
    table.put(&keys::with_call(&key, id), &[]);
    start = start.min(id);
    let mut excess = Vec::new();
    if length >= AUDIT_QUEUE_LENGTH && queue != CallKind::Routine && is_0_3(table) {
        archive::LongQueue { team: team.into(), kind: queue }.list(table);
    } else if length >= AUDIT_QUEUE_LENGTH + BATCH as u64 {
        excess = oldest(table, &key, start);
        start = excess.pop().expect("the queue is longer than a batch");
    }
    table.put(&key, &Extent { start, length: length + 1 }.encode());
    excess.into_iter().for_each(|id| forget(table, team, id, &[queue]));
}

/// `queues` are those that it may be in.
fn leave_queue(table: &mut impl TableMut, entry: &AuditEntry, queues: &[CallKind]) {
    let teams = entry.team.as_deref().into_iter().chain([CLUSTER]);
    let mut keys = teams.flat_map(|team| queues.iter().map(|queue| keys::audit_queue(team, *queue)));
    let Some(key) = keys.find(|key| table.get(&keys::with_call(key, entry.id)).is_some()) else { return };
    let extent: Extent = load(table, &key).expect("a queue with an entry has an extent");
    table.delete(&keys::with_call(&key, entry.id));
    table.put(&key, &Extent { length: extent.length - 1, ..extent }.encode());
}

/// `added` is the call that the log has just been given.
fn drop_aged(table: &mut impl TableMut, now: Timestamp, log: &str, added: CallId) {
    let key = keys::audit_extent(log);
    let before: Extent = load(table, &key).unwrap_or_default();
    let (mut start, recent) = (before.start.min(added), now.0.saturating_sub(KEPT_MS));
    if start.0.0 < recent.saturating_sub(SLACK_MS) {
        let found = oldest(table, &keys::audit(log, None), start);
        let aged = found.iter().take(BATCH).take_while(|(time, _)| time.0 < recent).count();
        start = found.get(aged).copied().unwrap_or((Timestamp(recent), 0));
        found[..aged].iter().for_each(|id| forget(table, log, *id, &CallKind::ALL));
    }
    if start != before.start {
        table.put(&key, &Extent { start, length: 0 }.encode());
    }
}

/// Takes a call that `log` holds out of every log, and out of its queue, which is among `queues`.
fn forget(table: &mut impl TableMut, log: &str, id: CallId, queues: &[CallKind]) {
    let StoredEntry(entry) = load(table, &keys::audit(log, Some(id))).expect("the log holds it");
    leave_queue(table, &entry, queues);
    for log in entry.team.as_deref().into_iter().chain([CLUSTER]) {
        table.delete(&keys::audit(log, Some(id)));
    }
}

/// Only the entries that the table has.
pub fn audit(table: &impl Table, ReadAudit { team, after, limit }: &ReadAudit) -> Vec<AuditEntry> {
    let log = team.as_deref().unwrap_or(CLUSTER);
    let (from, limit) = (keys::after(keys::audit(log, Some(*after))), PAGE_MAX.min(*limit as usize));
    collect_from(table, &keys::audit(log, None), &from, limit, |_, entry| decode::<StoredEntry>(entry).0)
}
