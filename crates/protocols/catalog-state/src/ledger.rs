//! Teams, quotas, totals and what [each hour](crate::hours) gets of them.
//!
//! All of it follows from the difference between a row's two versions, in the same step that changes the row, so
//! nothing is counted twice and nothing ever adds up all the rows.

use tidewell_core::{Format, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::row::Usage;
use tidewell_wire::team::{Quota, Scope, Team, Totals};

use crate::quota::{self, counts_sizes, stored_bytes, unstored_bytes, within};
use crate::records::{self, DELETED, StoredTeam};
use crate::table::load;
use crate::verdict::Verdict;
use crate::{Entry, Table, TableMut, hours, keys, trash};

fn new_team(name: &str, id: u64, quota: Quota) -> Team {
    Team { name: name.to_owned(), id, token_epoch: 0, quota, quota_version: 0, totals: Totals::default() }
}

fn save_team(table: &mut impl TableMut, team: Team) {
    table.put(&keys::team(&team.name), &StoredTeam(team).encode());
}

pub(crate) fn create_team(table: &mut impl TableMut, name: String, id: u64, quota: Quota) -> Verdict {
    match load(table, &keys::team(&name)) {
        Some(StoredTeam(team)) if team.token_epoch == DELETED => {
            return Err(Refusal::Conflict(format!(
                "`{name}` was a deleted team's name, and can't be used again"
            )));
        }
        Some(team) if team.exists() && team.0.id == id => {}
        None if !name.is_empty() => save_team(table, new_team(&name, id, quota)),
        _ => return Err(Refusal::NameTaken),
    }
    Ok(())
}

pub(crate) fn delete_team(table: &mut impl TableMut, name: &str) -> Verdict {
    let StoredTeam(team) =
        load(table, &keys::team(name)).filter(|_| !name.is_empty()).ok_or(Refusal::NotFound)?;
    for (prefix, kind) in [
        (keys::name(Some(name), ""), "databases"),
        (keys::trash_named(Some(name), None), "deleted databases"),
    ] {
        if crate::table::has_any(table, &prefix) {
            return Err(Refusal::Conflict(format!("the team still has {kind}: erase them first")));
        }
    }
    crate::migrations::forget_team(table, name);
    crate::pauses::forgive(table, name);
    save_team(table, Team { token_epoch: DELETED, ..team });
    Ok(())
}

pub(crate) fn edit_team(
    table: &mut impl TableMut,
    name: &str,
    edit: impl FnOnce(&mut Team) -> Verdict,
) -> Verdict {
    let StoredTeam(mut team) =
        load(table, &keys::team(name)).filter(StoredTeam::exists).ok_or(Refusal::NotFound)?;
    edit(&mut team)?;
    save_team(table, team);
    Ok(())
}

pub(crate) fn admit_database(table: &impl Table, entry: &Entry) -> Verdict {
    let Some(name) = &entry.row.team else { return Ok(()) };
    let team = records::team(table, name).ok_or(Refusal::NotFound)?;
    within(&team, team.quota.databases, team.totals.databases + 1, "databases")?;
    quota::admit(table, &team, entry)
}

/// Only its size needs room. Its history may have carried its team past the quota before, and can't be cut in the trash.
pub(crate) fn readmit_database(table: &impl Table, entry: &Entry) -> Verdict {
    let mut bare = entry.clone();
    let size_bytes = entry.size_bytes();
    bare.row.head.iter_mut().for_each(|head| head.stored_bytes = head.stored_bytes.min(size_bytes));
    admit_database(table, &bare)
}

pub(crate) fn admit_wake(table: &impl Table, entry: &Entry) -> Verdict {
    admit_wake_beside(table, entry, 0)
}

/// `kept` of the team's free places are for others.
pub fn admit_wake_beside(table: &impl Table, entry: &Entry, kept: u64) -> Verdict {
    let team =
        entry.row.team.as_ref().filter(|_| !entry.is_awake()).and_then(|name| records::team(table, name));
    team.map_or(Ok(()), |team| {
        within(&team, team.quota.awake, team.totals.awake + kept + 1, "awake databases")
    })
}

/// What one row adds to its team's totals.
fn share(table: &impl Table, entry: Option<&Entry>) -> Totals {
    entry.map_or_else(Totals::default, |entry| Totals {
        databases: u64::from(!entry.row.deleted && !entry.is_trashed()),
        stored_bytes: stored_bytes(&entry.row),
        reserved_bytes: quota::reserved_bytes(table, entry),
        awake: u64::from(entry.is_awake()),
    })
}

/// The team without a name stands for the cluster.
pub(crate) fn edit_totals(table: &mut impl TableMut, name: &str, edit: impl FnOnce(&mut Totals)) -> Totals {
    let stored = load::<StoredTeam>(table, &keys::team(name));
    let team = stored.map_or_else(|| new_team(name, 0, Quota::default()), |team| team.0);
    let mut totals = team.totals;
    edit(&mut totals);
    if totals != team.totals {
        save_team(table, Team { totals, ..team });
    }
    totals
}

pub(crate) fn account(
    table: &mut impl TableMut,
    now: Timestamp,
    before: Option<&Entry>,
    after: Option<&Entry>,
) {
    let row = &after.or(before).expect("there is an entry").row;
    if let Some(team) = &row.team {
        trash::account(table, team, before, after);
    }
    if after.is_none() {
        hours::erase(table, &Scope::Database(row.id));
    }
    let (old, new) = (share(table, before), share(table, after));
    let used = row.usage.with(before.map(|entry| entry.row.usage).unwrap_or_default(), u64::saturating_sub);
    let billable = used != Usage::default() || old.stored_bytes != new.stored_bytes;
    if old == new && !billable {
        return;
    }
    let teams = row.team.iter().map(|team| (team.as_str(), Scope::Team(team.clone())));
    for (name, scope) in teams.chain([("", Scope::All)]) {
        let totals = edit_totals(table, name, |totals| {
            totals.databases = totals.databases + new.databases - old.databases;
            totals.stored_bytes = totals.stored_bytes + new.stored_bytes - old.stored_bytes;
            totals.reserved_bytes = totals.reserved_bytes + new.reserved_bytes - old.reserved_bytes;
            totals.awake = totals.awake + new.awake - old.awake;
        });
        if billable {
            hours::add(table, &scope, now, used, totals.stored_bytes);
        }
    }
    if billable && after.is_some() {
        hours::add(table, &Scope::Database(row.id), now, used, new.stored_bytes);
    }
}

pub(crate) fn count_sizes(table: &mut impl TableMut) {
    if counts_sizes(table) {
        return;
    }
    let mut added = std::collections::BTreeMap::<String, u64>::new();
    let entries = records::ids(table).into_iter().filter_map(|id| records::entry(table, id));
    for Entry { row, .. } in entries.filter(|entry| !entry.is_trashed()) {
        for team in row.team.iter().cloned().chain([String::new()]) {
            *added.entry(team).or_default() += unstored_bytes(&row);
        }
    }
    for (team, bytes) in added {
        edit_totals(table, &team, |totals| totals.reserved_bytes += bytes);
    }
    table.put(keys::COUNTS_SIZES, &[]);
}
