//! The audit log: one for the cluster, and one for each team, so that no team's calls can push out another's.

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, Timestamp};
use tidewell_wire::audit::{AuditEntry, ReadAudit};

use crate::read::PAGE_MAX;
use crate::table::{collect_from, decode, load};
use crate::{Table, TableMut, keys, read};

const ENTRIES_MAX: u64 = 100_000;
const KEPT_MS: u64 = 92 * 24 * 3_600_000;

#[derive(Serialize, Deserialize)]
struct StoredEntry(AuditEntry);

impl Format for StoredEntry {
    const NAME: &'static str = "audit entry";
    const MAGIC: [u8; 4] = *b"TWau";
    const VERSION: u16 = 1;
}

/// Adds a call, or its status. A late copy changes nothing.
pub(crate) fn record(table: &mut impl TableMut, now: Timestamp, mut entry: AuditEntry) {
    let known = load(table, &keys::audit("", Some(entry.id))).map(|StoredEntry(known)| known);
    if known.as_ref().is_some_and(|known| known.status.is_some() || entry.status.is_none()) {
        return;
    }
    // The database may be there only before the call, or only after it.
    let owner = || read::lookup(table, entry.database.as_ref()?)?.row.team;
    entry.team = known.and_then(|known| known.team).or(entry.team.clone()).or_else(owner);
    let (id, team) = (entry.id, entry.team.clone().filter(|team| read::team(table, team).is_some()));
    let bytes = StoredEntry(entry).encode();
    for log in team.as_deref().into_iter().chain([""]) {
        let (key, counter, all) =
            (keys::audit(log, Some(id)), keys::audit_count(log), keys::audit(log, None));
        let count =
            table.get(&counter).map_or(0, |count| u64::from_be_bytes(count.try_into().expect("it is a u64")));
        let mut count = count + u64::from(table.get(&key).is_none());
        table.put(&key, &bytes);
        let recent = keys::audit(log, Some((Timestamp(now.0.saturating_sub(KEPT_MS)), 0)));
        for oldest in collect_from(table, &all, &all, 2, |key, _| key.to_vec()) {
            if count > ENTRIES_MAX || oldest < recent {
                table.delete(&oldest);
                count -= 1;
            }
        }
        table.put(&counter, &count.to_be_bytes());
    }
}

pub fn audit(table: &impl Table, ReadAudit { team, after, limit }: &ReadAudit) -> Vec<AuditEntry> {
    let log = team.as_deref().unwrap_or_default();
    let (from, limit) = (keys::after(keys::audit(log, Some(*after))), PAGE_MAX.min(*limit as usize));
    collect_from(table, &keys::audit(log, None), &from, limit, |_, entry| decode::<StoredEntry>(entry).0)
}
