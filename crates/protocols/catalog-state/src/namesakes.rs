//! Remembers which databases have had a name, since a local copy's push names no database.

use tidewell_core::DatabaseId;
use tidewell_wire::row::Row;
use tidewell_wire::trash::ListNamesakes;

use crate::records::{self, PAGE_MAX};
use crate::table::collect_from;
use crate::version::is_0_3;
use crate::{Entry, Table, keys};

const FORMER_NAMES_MAX: usize = 16;

pub fn list_namesakes(table: &impl Table, list: &ListNamesakes) -> Vec<Row> {
    ids(table, list).into_iter().filter_map(|id| Some(records::entry(table, id)?.row)).collect()
}

fn ids(table: &impl Table, ListNamesakes { team, name, after, limit }: &ListNamesakes) -> Vec<DatabaseId> {
    let (team, limit, mut ids) = (team.as_deref(), PAGE_MAX.min(*limit as usize), Vec::new());
    for prefix in [keys::trash_named(team, Some(name)), keys::formerly_named(team, name)] {
        let from = after.map(|id| keys::after(keys::with_id(&prefix, id))).unwrap_or_default();
        ids.extend(collect_from(table, &prefix, &from, limit, |key, _| keys::last_id(key)));
    }
    ids.sort_unstable();
    ids.dedup();
    ids.truncate(limit);
    ids
}

/// Due for every change of a row.
pub(crate) fn note(table: &impl Table, before: Option<&Entry>, after: &mut Entry) {
    if !after.has_come_to_its_name_since(before) || !is_0_3(table) {
        return;
    }
    let (name, row) = (after.row.own_name().to_owned(), &mut after.row);
    let former = before.map(|it| it.row.own_name()).filter(|it| !it.is_empty() && *it != name);
    let names = &mut row.extras.former_names;
    names.retain(|it| *it != name && Some(&**it) != former);
    names.extend(former.map(str::to_owned));
    names.drain(..names.len().saturating_sub(FORMER_NAMES_MAX));
    let list = ListNamesakes { team: row.team.clone(), name, after: None, limit: 2 };
    row.extras.has_namesakes |= ids(table, &list).iter().any(|id| *id != row.id);
}

impl Entry {
    pub(crate) fn former_name_keys(&self) -> impl Iterator<Item = Vec<u8>> {
        let Row { id, team, extras, .. } = &self.row;
        extras
            .former_names
            .iter()
            .map(|name| keys::with_id(&keys::formerly_named(team.as_deref(), name), *id))
    }
}
