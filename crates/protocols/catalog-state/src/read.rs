//! Questions about the table. Each costs in proportion to its answer, never to the number of databases.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::List;
use tidewell_wire::keyring::DEFAULT_GROUP;
use tidewell_wire::names::{name_in_label, split};
use tidewell_wire::row::{Pin, Row};
use tidewell_wire::team::{ListTeams, Team, Totals};

pub use crate::audit::audit;
pub use crate::crashes::{crashes, may_take_over};
pub use crate::ends::ending;
pub use crate::hosts::ambiguity;
pub use crate::hours::usage;
pub use crate::identity::{cluster, is_empty};
pub use crate::keyring::{keyring, revocations, revoked_between};
use crate::ledger::StoredTeam;
pub use crate::ledger::admit_wake_beside;
pub use crate::loans::{borrowed, remains};
pub use crate::migrations::{migrations, newcomers, round, running_migrations};
pub use crate::namesakes::list_namesakes;
pub use crate::nodes::{arrival, has_left, is_admitted, is_passed_over};
use crate::pins::StoredPin;
pub use crate::quota::{counts_sizes, storage_room};
pub use crate::secrets::{keyring_under, lacks_first_secrets};
pub use crate::siblings::branches;
pub use crate::spent::is_spent;
pub use crate::stamps::stamp;
use crate::table::{collect, collect_from, decode, keys_between, load};
pub use crate::trash::{OVERSTAY_MS_MAX, list_trash, trashed};
pub use crate::version::{is_0_4, version};
use crate::{Backup, Entry, NodeRecord, Table, keys, trash};

/// The most that one page of a list holds.
pub const PAGE_MAX: usize = 10_000;

pub fn entry(table: &impl Table, id: DatabaseId) -> Option<Entry> {
    let mut entry: Entry = load(table, &keys::row(id))?;
    crate::terms::allow_for_fences(table, &mut entry.row);
    Some(entry)
}

pub fn row(table: &impl Table, id: DatabaseId) -> Option<Row> {
    entry(table, id).map(|entry| entry.row)
}

/// The row, or a tombstone if it has been dropped.
pub fn row_or_tombstone(table: &impl Table, id: DatabaseId) -> Option<Row> {
    row(table, id).or_else(|| is_spent(table, id).then(|| Row::tombstone(id, Timestamp(0))))
}

/// The same, but absent for a database that was only announced. The table knows nothing of its creation.
pub fn row_unless_intended(table: &impl Table, id: DatabaseId) -> Option<Row> {
    row_or_tombstone(table, id).filter(|_| !entry(table, id).is_some_and(|entry| entry.is_intended()))
}

pub fn lookup(table: &impl Table, name: &str) -> Option<Entry> {
    let (own, team) = split(name);
    let find = |own| Some((own, keys::last_id(&table.get(&keys::name(team, own))?)));
    let (own, id) = find(own).or_else(|| find(name_in_label(own, name.split_once('@')?.1)?))?;
    let entry = entry(table, id).filter(|entry| entry.row.own_name() == own);
    Some(entry.expect("this catalog member's disk is damaged: a name leads to the wrong row"))
}

/// When a database got its name: as its creation began, unless it was undeleted or renamed since.
pub fn named_at(table: &impl Table, id: DatabaseId) -> Timestamp {
    let time = |bytes: Vec<u8>| Timestamp(u64::from_be_bytes(bytes.try_into().expect("it is a u64")));
    table.get(&keys::named(id)).map_or(id.time(), time)
}

/// All of a team's databases, with those in its trash.
pub fn owned(table: &impl Table, team: &str) -> Vec<DatabaseId> {
    let mut ids = collect(table, &keys::name(Some(team), ""), |_, id| keys::last_id(id));
    ids.extend(collect(table, &keys::trash_named(Some(team), None), |key, _| keys::last_id(key)));
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// The default group has no index, so its list also costs for the other groups' databases that it passes.
pub fn list(table: &impl Table, List { team, group, prefix, after, limit }: &List) -> Vec<Row> {
    let key = |name: &str| match (team, group) {
        (Some(team), Some(group)) if group != DEFAULT_GROUP => keys::in_group(team, group, name),
        _ => keys::name(team.as_deref(), name),
    };
    let is_member = |row: &Row| {
        group.as_ref().is_none_or(|group| group == row.extras.group.as_deref().unwrap_or(DEFAULT_GROUP))
    };
    let mut from = after.as_ref().map(|after| keys::after(key(after))).unwrap_or_default();
    let (limit, mut rows) = (PAGE_MAX.min(*limit as usize), Vec::new());
    while rows.len() < limit {
        let found = collect_from(table, &key(prefix), &from, limit - rows.len(), |key, id| {
            (key.to_vec(), keys::last_id(id))
        });
        let Some((last, _)) = found.last() else { break };
        from = keys::after(last.clone());
        rows.extend(found.iter().filter_map(|(_, id)| row(table, *id)).filter(is_member));
    }
    rows
}

pub fn pins(table: &impl Table, database: DatabaseId) -> Vec<Pin> {
    collect(table, &keys::pins_on(database), |_, pin| decode::<StoredPin>(pin).0)
}

/// Up to `limit` rows, in order of id.
pub fn entries(table: &impl Table, after: Option<DatabaseId>, limit: usize) -> Vec<Entry> {
    let next = |id: &DatabaseId| crate::hours::database_after(table, *id);
    let ids = std::iter::successors(next(&after.unwrap_or(DatabaseId(0))), next);
    ids.filter_map(|id| entry(table, id)).take(limit).collect()
}

/// Up to `limit` of the rows that name a node, in order of id.
pub fn entries_on(
    table: &impl Table,
    node: &NodeName,
    after: Option<DatabaseId>,
    limit: usize,
) -> Vec<Entry> {
    rows_on(table, node, after, limit).into_iter().filter_map(|id| entry(table, id)).collect()
}

/// The same rows' ids.
pub fn rows_on(
    table: &impl Table,
    node: &NodeName,
    after: Option<DatabaseId>,
    limit: usize,
) -> Vec<DatabaseId> {
    let prefix = keys::duties_of(node);
    let from = after.map(|after| [keys::with_id(&prefix, after), vec![u8::MAX]].concat()).unwrap_or_default();
    let mut ids = collect_from(table, &prefix, &from, limit, |key, _| keys::split_duty(key).1);
    ids.dedup();
    ids
}

/// Whether a log node shares an open segment with a disk that is dead, retired or replaced.
pub fn is_log_needed(table: &impl Table, name: &NodeName) -> bool {
    let next = |after| entries_on(table, name, after, 1).pop();
    std::iter::successors(next(None), |entry| next(Some(entry.row.id))).any(|entry| {
        let members = entry.row.open_segment().into_iter().flat_map(|open| &open.members);
        members.filter(|other| other.node != *name).any(|other| {
            let state = node(table, &other.node).map(|it| it.state);
            state.is_none_or(|it| !it.alive || it.is_retired() || it.info.disk != other.disk)
        })
    })
}

/// How many duties each node has.
pub fn duty_counts(table: &impl Table) -> BTreeMap<NodeName, u64> {
    let mut counts: Vec<(Vec<u8>, u64)> = Vec::new();
    table.scan(keys::DUTIES, |key, _| {
        if !key.starts_with(keys::DUTIES) {
            return ControlFlow::Break(());
        }
        match (counts.last_mut(), keys::split_duty(key).0) {
            (Some((last, count)), node) if last == node => *count += 1,
            (_, node) => counts.push((node.to_vec(), 1)),
        }
        ControlFlow::Continue(())
    });
    counts.into_iter().map(|(node, count)| (String::from_utf8_lossy(&node).as_ref().into(), count)).collect()
}

/// Up to `limit` rows whose time has come, longest overdue first.
pub fn due(table: &impl Table, now: Timestamp, limit: usize) -> Vec<Entry> {
    let due = keys_between(table, keys::DUE, &keys::due(now.next(), DatabaseId(0)), limit);
    due.iter().filter_map(|key| entry(table, keys::last_id(key))).collect()
}

pub fn nodes(table: &impl Table) -> Vec<NodeRecord> {
    collect(table, keys::NODES, |_, record| decode(record))
}

pub fn team(table: &impl Table, name: &str) -> Option<Team> {
    load(table, &keys::team(name)).filter(StoredTeam::exists).map(|team| without_trash(table, team))
}

/// A team is billed for what its deleted databases store, but that doesn't count against its quota.
fn without_trash(table: &impl Table, StoredTeam(mut team): StoredTeam) -> Team {
    team.totals.stored_bytes -= trash::bytes(table, &team.name);
    team
}

pub fn teams(table: &impl Table, request: &ListTeams) -> Vec<Team> {
    let from = keys::after(keys::team(request.after.as_deref().unwrap_or_default()));
    let limit = PAGE_MAX.min(request.limit as usize);
    let mut teams = Vec::new();
    table.scan(&from, |key, team| {
        if !key.starts_with(keys::TEAMS) || teams.len() >= limit {
            return ControlFlow::Break(());
        }
        teams.extend(Some(decode(team)).filter(StoredTeam::exists));
        ControlFlow::Continue(())
    });
    teams.into_iter().map(|team| without_trash(table, team)).collect()
}

pub fn totals(table: &impl Table) -> Totals {
    load::<StoredTeam>(table, &keys::team("")).map(|team| team.0.totals).unwrap_or_default()
}

/// Absent until the catalog is founded.
pub fn backup(table: &impl Table) -> Option<Backup> {
    load(table, keys::BACKUP)
}

pub fn node(table: &impl Table, name: &NodeName) -> Option<NodeRecord> {
    load(table, &keys::node(name))
}
