//! Gives a name to the right one of the databases that have had it since the backup.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_catalog_state::backup::{free_name, rename};
use tidewell_catalog_state::{TableMut, read};
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::row::Row;

use super::census::Census;

/// Sees that a name goes to the last database whose creation under it was acknowledged, though the backup lacks the
/// deletions before that. Gives the rows that have lost theirs, as they were.
pub fn make_way_for_creations(table: &mut impl TableMut, now: Timestamp, census: &mut Census) -> Vec<Row> {
    census.creations.sort_by_key(|row| row.id.time());
    let mut last: BTreeMap<_, _> =
        census.creations.iter().flat_map(|row| [(row.name.clone(), row), (row.full_name(), row)]).collect();
    last.retain(|_, row| read::entry(table, row.id).is_none() && !read::is_spent(table, row.id));
    let free = |(name, row): (&String, &&Row)| free_name(table, now, name, row);
    let renamed = last.iter().filter_map(free).collect();
    let named: BTreeSet<_> = last.into_values().map(|row| row.id).collect();
    census.rows.append(&mut census.creations);
    census.rows.sort_by_key(|row| !named.contains(&row.id));
    renamed
}

/// Undoes that for a database that has been undeleted since, which shows in a commit under the name that is later than
/// all that its holder did. Each of `woken` is the row of a database's last wake with a commit.
pub fn give_back_names<'a>(
    table: &mut impl TableMut,
    now: Timestamp,
    woken: impl Iterator<Item = &'a Row>,
    backed_up: &BTreeSet<DatabaseId>,
    written: impl Fn(DatabaseId) -> Timestamp,
) {
    let mut woken = Vec::from_iter(woken);
    woken.sort_by_key(|row| written(row.id));
    let mut given = BTreeSet::new();
    for (id, name) in
        woken.into_iter().flat_map(|row| [(&row.id, row.full_name()), (&row.id, row.name.clone())])
    {
        let Some(holder) = read::lookup(table, &name).map(|holder| holder.row.id) else { continue };
        let is_outdone = !backed_up.contains(&holder) && holder.time().max(written(holder)) < written(*id);
        if (is_outdone || given.contains(&name)) && rename(table, now, *id, &name) {
            given.insert(name);
        }
    }
}
