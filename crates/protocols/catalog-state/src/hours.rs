//! Hourly usage, and which of it [moves to the store](tidewell_wire::hours).
//!
//! An hour in which nothing changes has no record. A scope is queued for a move when it begins a new record and has a
//! piece's worth of old ones. So one that is idle is never looked at, and one that is seldom used costs few requests.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::hours::{Hour, Piece, RecentUsage, hour_of, key, report};
use tidewell_wire::row::{Row, Usage};
use tidewell_wire::team::{Payers, ReadUsage, Scope, Sum, SumUsage, USAGE_DAYS};

use crate::records::{self, StoredTeam};
use crate::table::{collect, collect_from, decode, keys_between, load};
use crate::verdict::{Verdict, require};
use crate::{Table, TableMut, hold, keys, spent};

/// How long hourly usage is kept. Totals are kept for ever.
const HOURS_KEPT: u32 = USAGE_DAYS as u32 * 24;
/// These stay in the table, so that a question about the last day needs no store.
const HOURS_RECENT: u32 = 25;
const PIECE_RECORDS_MIN: usize = 16;
/// Expired pieces gather for so long, and then share one listing and one deletion.
const EXPIRY_SLACK_HOURS: u32 = 30 * 24;

/// Each may have hundreds of hours to read.
const SUMS_PER_CALL: usize = 256;

/// What the store needs for one scope.
pub struct Move {
    pub piece: Option<Piece>,
    /// For the catalog, once the store has done it.
    pub moved: Moved,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub scope: Scope,
    /// The piece's hours. Absent for an erased database, all of whose pieces go.
    pub hours: Option<Range<u32>>,
    /// Pieces that end by this hour go.
    pub expired: Option<u32>,
}

fn first_hours(table: &impl Table, scope: &Scope, limit: usize) -> Vec<u32> {
    let prefix = keys::usage_of(scope);
    collect_from(table, &prefix, &prefix, limit, |key, _| keys::last_hour(key))
}

fn records(table: &impl Table, scope: &Scope) -> Vec<(u32, Hour)> {
    collect(table, &keys::usage_of(scope), |key, value| (keys::last_hour(key), decode(value)))
}

/// The store has the hours from this one until the table's first.
fn first_stored(table: &impl Table, scope: &Scope) -> Option<u32> {
    table.get(&keys::stored_usage(scope)).map(|hour| keys::last_hour(&hour))
}

fn forget(table: &mut impl TableMut, scope: &Scope, until: u32, spared: usize) {
    let old = keys_between(table, &keys::usage_of(scope), &keys::usage(scope, until), usize::MAX);
    old.iter().rev().skip(spared).for_each(|key| table.delete(key));
}

pub(crate) fn add(table: &mut impl TableMut, scope: &Scope, now: Timestamp, used: Usage, stored_bytes: u64) {
    let mut key = keys::usage(scope, hour_of(now));
    let so_far: Hour = load(table, &key).unwrap_or_else(|| {
        key = keys::usage(scope, begin(table, scope, hour_of(now)));
        load(table, &key).unwrap_or_default()
    });
    table.put(&key, &Hour { usage: so_far.usage.with(used, u64::saturating_add), stored_bytes }.encode());
}

/// Prepares for an hour that has no record, and gives the one to count in. That is later only if the clock has gone
/// back among the hours that have moved.
fn begin(table: &mut impl TableMut, scope: &Scope, hour: u32) -> u32 {
    // The newest of the expired hours stays, since its stored bytes carry forward.
    forget(table, scope, hour.saturating_sub(HOURS_KEPT), 1);
    let hours = first_hours(table, scope, PIECE_RECORDS_MIN + 1);
    if hours.get(PIECE_RECORDS_MIN).is_some_and(|next| next + HOURS_RECENT <= hour) {
        table.put(&keys::moving_usage(scope), &[]);
    }
    hours
        .first()
        .copied()
        .filter(|first| *first > hour && first_stored(table, scope).is_some())
        .unwrap_or(hour)
}

pub(crate) fn erase(table: &mut impl TableMut, scope: &Scope) {
    forget(table, scope, u32::MAX, 0);
    if first_stored(table, scope).is_some() {
        table.put(&keys::stored_usage(scope), &u32::MAX.to_be_bytes());
        table.put(&keys::moving_usage(scope), &[]);
    }
}

/// Whether any usage of this database that is still found, in the store or in the table, is to be deleted.
pub fn is_erased(table: &impl Table, id: DatabaseId) -> bool {
    table.get(&keys::row(id)).is_none() && spent::is_spent(table, id) && !hold::is_in_force(table)
}

/// The next database that has a row or hours in the table. Earlier releases left the hours of erased ones there.
pub fn database_after(table: &impl Table, id: DatabaseId) -> Option<DatabaseId> {
    let from = keys::row(DatabaseId(id.0.checked_add(1)?));
    collect_from(table, keys::ROWS, &from, 1, |key, _| keys::last_id(&key[..from.len()])).pop()
}

pub(crate) fn forget_erased(table: &mut impl TableMut, id: DatabaseId) -> Verdict {
    require(is_erased(table, id)).map(|()| erase(table, &Scope::Database(id)))
}

/// Up to `limit` of the scopes that wait for a move.
pub fn queued(table: &impl Table, after: Option<&Scope>, limit: usize) -> Vec<Scope> {
    let from = after.map(|scope| keys::after(keys::moving_usage(scope))).unwrap_or_default();
    collect_from(table, keys::MOVING_USAGE, &from, limit, |key, _| keys::scope_of(key))
}

pub fn plan(table: &impl Table, now: Timestamp, scope: Scope) -> Move {
    let (mut records, hour) = (records(table, &scope), hour_of(now));
    let Some(&(first, _)) = records.first() else {
        return Move { piece: None, moved: Moved { scope, hours: None, expired: Some(u32::MAX) } };
    };
    // Here too the newest stays.
    let count = records.partition_point(|(old, _)| old + HOURS_RECENT <= hour).saturating_sub(1);
    let hours = first..records[count].0;
    records.truncate(count);
    let piece = (count > 0).then(|| Piece { key: key(&scope, &hours), records });
    let kept = hour.saturating_sub(HOURS_KEPT);
    let expires =
        first_stored(table, &scope).is_some_and(|first| first < kept.saturating_sub(EXPIRY_SLACK_HOURS));
    let expired = (expires && !hold::is_in_force(table)).then_some(kept);
    Move { piece, moved: Moved { scope, hours: Some(hours), expired } }
}

pub(crate) fn record_move(table: &mut impl TableMut, Moved { scope, hours, expired }: Moved) -> Verdict {
    require(first_hours(table, &scope, 1).pop() == hours.as_ref().map(|hours| hours.start))?;
    table.delete(&keys::moving_usage(&scope));
    match hours {
        None => table.delete(&keys::stored_usage(&scope)),
        Some(hours) => {
            forget(table, &scope, hours.end, 0);
            let first =
                first_stored(table, &scope).unwrap_or(u32::MAX).min(hours.start).max(expired.unwrap_or(0));
            table.put(&keys::stored_usage(&scope), &first.to_be_bytes());
        }
    }
    Ok(())
}

/// The scope's records, the hours of the span that only the store has, and the rest of the span.
fn span(
    table: &impl Table,
    now: Timestamp,
    request: &ReadUsage,
) -> (Vec<(u32, Hour)>, Range<u32>, Range<u32>) {
    let records = records(table, &request.scope);
    let (Some(&(first, _)), Some(&(last, _))) = (records.first(), records.last()) else {
        return Default::default();
    };
    let earliest = first_stored(table, &request.scope).unwrap_or(first).min(first);
    let latest = hour_of(now).max(last);
    let from = hour_of(request.from).max(earliest).max(latest.saturating_sub(HOURS_KEPT));
    let until = hour_of(request.to).min(latest).saturating_add(1);
    (records, from..until.min(first), from.max(first)..until)
}

pub fn usage(table: &impl Table, now: Timestamp, request: &ReadUsage) -> RecentUsage {
    let (records, stored, recent) = span(table, now, request);
    RecentUsage { stored, hours: report(&records, recent) }
}

/// `owned` has the ascending ids of the team's databases, if those are asked for.
pub fn sums(
    table: &impl Table,
    now: Timestamp,
    SumUsage { of, from, to }: SumUsage,
    owned: &[DatabaseId],
) -> (Vec<Sum>, Option<Payers>) {
    let sum = |scope: Scope, name| {
        let (records, stored, hours) = span(table, now, &ReadUsage { scope: scope.clone(), from, to });
        let records = &records[..records.partition_point(|(hour, _)| *hour < hours.end)];
        let counted = records.iter().filter(|(hour, _)| hours.contains(hour));
        let usage = counted.fold(Usage::default(), |sum, (_, it)| sum.with(it.usage, u64::saturating_add));
        let last = records.last().filter(|_| !hours.is_empty());
        Sum { scope, name, stored, recent: last.map(|(_, last)| Hour { usage, ..*last }) }
    };
    match of {
        Payers::Teams { after } => {
            let from = keys::after(keys::team(after.as_deref().unwrap_or_default()));
            let names = collect_from(table, keys::TEAMS, &from, SUMS_PER_CALL, |_, it| {
                decode::<StoredTeam>(it).0.name
            });
            let next = names.get(SUMS_PER_CALL - 1).map(|last| Payers::Teams { after: Some(last.clone()) });
            (names.into_iter().map(|name| sum(Scope::Team(name.clone()), name)).collect(), next)
        }
        Payers::Databases { team, after } => {
            let ids: Vec<_> = match &team {
                Some(_) => {
                    let rest = &owned[owned.partition_point(|id| Some(*id) <= after)..];
                    rest.iter().copied().take(SUMS_PER_CALL).collect()
                }
                None => {
                    let next = |id: &DatabaseId| database_after(table, *id);
                    std::iter::successors(next(&after.unwrap_or(DatabaseId(0))), next)
                        .take(SUMS_PER_CALL)
                        .collect()
                }
            };
            let rows = ids.iter().filter_map(|id| records::row(table, *id)).filter(|row| !row.deleted);
            let name = |row: &Row| if team.is_some() { row.own_name().to_owned() } else { row.full_name() };
            let sums = rows.map(|row| sum(Scope::Database(row.id), name(&row))).collect();
            (sums, ids.get(SUMS_PER_CALL - 1).map(|last| Payers::Databases { team, after: Some(*last) }))
        }
    }
}
