//! Questions about the table. Each costs in proportion to its answer, never to the number of databases.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::List;
use tidewell_wire::keyring::DEFAULT_GROUP;
use tidewell_wire::row::Row;
use tidewell_wire::team::{ListTeams, Team, Totals};

use crate::records::{StoredTeam, without_trash};
use crate::table::{collect_from, decode, keys_between, load};
use crate::terms::fences;
use crate::{Entry, Table, keys};

pub use crate::records::{PAGE_MAX, backup, entry, lookup, named_at, node, nodes, owned, pins, row, team};
pub use crate::spent::{row_or_tombstone, row_unless_intended};

pub use crate::audit::audit;
pub use crate::crashes::{crashes, may_take_over};
pub use crate::ends::ending;
pub use crate::hosts::ambiguity;
pub use crate::hours::usage;
pub use crate::identity::{cluster, is_empty};
pub use crate::keyring::{keyring, keyring_under, revocations, revoked_between};
pub use crate::ledger::admit_wake_beside;
pub use crate::loans::{borrowed, remains};
pub use crate::migrations::{migrations, newcomers, round, running_migrations};
pub use crate::namesakes::list_namesakes;
pub use crate::nodes::{arrival, has_left, is_admitted, is_passed_over};
pub use crate::quota::{counts_sizes, storage_room};
pub use crate::secrets::lacks_first_secrets;
pub use crate::siblings::branches;
pub use crate::spent::is_spent;
pub use crate::stamps::stamp;
pub use crate::trash::{OVERSTAY_MS_MAX, list_trash, trashed};
pub use crate::version::{is_0_4, version};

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

/// Whether a catalog before that of this `era` may have created the row, and given out terms of which nothing is known.
pub fn is_lost_creation(table: &impl Table, era: u64, row: &Row) -> bool {
    // Until the first fence, a sender may be of a version that names no era.
    let is_from_before = row.extras.sent_in_era.map_or(era > 0 && fences(table) > 0, |sent| sent != era);
    is_from_before && row_unless_intended(table, row.id).is_none()
}
