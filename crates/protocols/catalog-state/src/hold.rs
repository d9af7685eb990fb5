//! What a rebuild holds back if it can't prove its backup whole, until an operator accepts its report.
//!
//! Objects are held by a pin on every database, of a branch that doesn't exist and may use anything from before the
//! rebuild. Tokens are suspended by raising each epoch to the era's first, with a key that remembers the old one. So a
//! hold is in force for just as long as any of those keys is left, and a later rebuild finds it in its backup.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::rebuild::{Hold, RebuildReport, Recovery, first_token_epoch, next_first_epoch};
use tidewell_wire::row::Pin;
use tidewell_wire::team::Team;

use crate::table::{collect, collect_from, load};
use crate::version::is_0_3;
use crate::{Table, TableMut, keys, records, trash};

pub(crate) const HOLDER: DatabaseId = DatabaseId(Pin::HOLD.0);
/// How many databases one command frees, of their tokens and of their pins.
pub(crate) const FREED_AT_ONCE: usize = 1024;
const ORPHANS_NAMED_MAX: usize = 100;

#[derive(Serialize, Deserialize)]
struct StoredReport(RebuildReport);

impl Format for StoredReport {
    const NAME: &'static str = "rebuild's report";
    const MAGIC: [u8; 4] = *b"TWrr";
    const VERSION: u16 = 1;
}

#[derive(Default, Serialize, Deserialize)]
struct Recoveries(Vec<Recovery>);

impl Format for Recoveries {
    const NAME: &'static str = "list of recoveries";
    const MAGIC: [u8; 4] = *b"TWry";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Suspension {
    /// Absent for a database's tokens.
    pub(crate) team: Option<String>,
    pub(crate) was: u32,
    pub(crate) is: u32,
}

impl Format for Suspension {
    const NAME: &'static str = "suspension of tokens";
    const MAGIC: [u8; 4] = *b"TWsu";
    const VERSION: u16 = 1;
}

pub(crate) fn first_keys(table: &impl Table, prefix: &[u8], limit: usize) -> Vec<Vec<u8>> {
    collect_from(table, prefix, prefix, limit, |key, _| key.to_vec())
}

/// The latest rebuild's.
pub fn report(table: &impl Table) -> Option<RebuildReport> {
    load(table, keys::REBUILD).map(|StoredReport(report)| report)
}

/// What names this catalog outside the cluster. The rebuilds of the first releases left no report.
pub fn rebuild_number(table: &impl Table) -> u64 {
    report(table).map_or_else(|| records::backup(table).map_or(0, |it| it.era), |it| it.number)
}

pub fn record_report(table: &mut impl TableMut, report: RebuildReport) {
    table.put(keys::REBUILD, &StoredReport(report).encode());
}

pub fn is_in_force(table: &impl Table) -> bool {
    [keys::SUSPENSIONS, &keys::ancestors_of(HOLDER)]
        .iter()
        .any(|prefix| !first_keys(table, prefix, 1).is_empty())
}

pub fn hold(table: &impl Table) -> Hold {
    let orphans = collect(table, keys::ORPHANS, |key, _| keys::last_id(key));
    let orphans = orphans.into_iter().filter_map(|id| records::row(table, id)).filter(|row| !row.deleted);
    Hold {
        suspends_tokens: !first_keys(table, keys::SUSPENSIONS, 1).is_empty(),
        keeps_objects: !first_keys(table, &keys::ancestors_of(HOLDER), 1).is_empty(),
        orphans: orphans.map(|row| row.name).take(ORPHANS_NAMED_MAX).collect(),
    }
}

/// Whether the database may be a branch, and no rebuild has found of what.
pub fn is_orphan(table: &impl Table, id: DatabaseId) -> bool {
    table.get(&keys::with_id(keys::ORPHANS, id)).is_some()
}

pub fn set_orphan(table: &mut impl TableMut, id: DatabaseId, is_orphan: bool) {
    let key = keys::with_id(keys::ORPHANS, id);
    if is_orphan { table.put(&key, &[]) } else { table.delete(&key) }
}

fn timed_first_epoch(table: &impl Table) -> Option<u32> {
    table.get(keys::FIRST_EPOCH).map(|bytes| u32::from_be_bytes(bytes.try_into().expect("it is a u32")))
}

/// No token from before the last rebuild has an epoch this high, even one of a catalog that the backup never knew.
pub fn first_epoch(table: &impl Table, era: u64) -> u32 {
    timed_first_epoch(table).unwrap_or(0).max(first_token_epoch(era))
}

/// Takes the first epoch from the clock. The recovery gets the random `id`.
pub fn time_first_epoch(table: &mut impl TableMut, now: Timestamp, id: u64) {
    let first_epoch = next_first_epoch(timed_first_epoch(table).unwrap_or(0), now);
    table.put(keys::FIRST_EPOCH, &first_epoch.to_be_bytes());
    let all = [recoveries(table), vec![Recovery { first_epoch, id }]].concat();
    table.put(keys::RECOVERIES, &Recoveries(all).encode());
}

pub fn recoveries(table: &impl Table) -> Vec<Recovery> {
    load::<Recoveries>(table, keys::RECOVERIES).unwrap_or_default().0
}

/// The epoch from which a team's tokens work, or will again if they are kept.
pub(crate) fn unsuspended_epoch(table: &impl Table, team: &Team) -> u32 {
    let suspension = load::<Suspension>(table, &keys::suspended_team(&team.name));
    suspension.filter(|it| it.is == team.token_epoch).map_or(team.token_epoch, |it| it.was)
}

/// For tokens that are revoked.
pub(super) fn forget_suspensions(table: &mut impl TableMut) {
    first_keys(table, keys::SUSPENSIONS, usize::MAX).iter().for_each(|key| table.delete(key));
}

/// Whether a database is in the trash, and held. The backup may lack its undeletion, a lifted expiry or a longer window.
/// Commands from before version 8 held only the first two.
pub(crate) fn holds_in_trash(table: &impl Table, id: DatabaseId) -> bool {
    table.get(&keys::pin(id, Pin::HOLD)).is_some()
        && trash::trashed(table, id).zip(report(table)).is_some_and(|(trashed, report)| {
            is_0_3(table)
                || trashed.at <= report.at
                || trashed.row.extras.expires_at.is_some_and(|at| at <= trashed.at)
        })
}
