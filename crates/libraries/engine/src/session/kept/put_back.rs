//! Runs a drop's `ON DELETE` actions after all, for a migration that saved the rows which they reach and puts them back.
//!
//! Such a migration was written for SQLite's drop, and this gives it SQLite's rows. It loses nothing that it hadn't
//! saved, since every table that the actions reach must have been copied whole.

use std::collections::BTreeMap;

use tidewell_hrana::Error;

use super::copies::{Fill, count, stored_columns};
use crate::connection::Connection;
use crate::session::references::{Action, Reference, involving};
use crate::session::schema::primary_key;
use crate::sql::{Copying, quoted};

pub(super) struct PutBack {
    /// As they were at the drop.
    references: Vec<Reference>,
    /// Each copy, with the table that it saves.
    saved: BTreeMap<String, String>,
}

impl PutBack {
    /// `None` unless each of `holders` that an action would reach has been saved.
    pub fn plan(
        connection: &Connection,
        schema: &'static str,
        fills: &BTreeMap<String, Fill>,
        holders: &BTreeMap<String, bool>,
        references: &[Reference],
    ) -> Result<Option<Self>, Error> {
        let mut saved = BTreeMap::new();
        for (copy, fill) in fills.iter().filter(|(_, fill)| holders.contains_key(&fill.copying.from)) {
            if is_whole(connection, schema, copy, fill)? {
                saved.insert(copy.clone(), fill.copying.from.clone());
            }
        }
        let is_safe =
            holders.iter().all(|(holder, is_spared)| !is_spared || saved.values().any(|it| it == holder));
        let references: Vec<_> =
            references.iter().filter(|it| holders.contains_key(&it.child)).cloned().collect();
        Ok((is_safe && references.iter().all(|it| it.on_delete != Action::SetDefault))
            .then_some(Self { references, saved }))
    }

    pub fn is_begun_by(&self, insert: &str) -> bool {
        Copying::parse(insert).is_some_and(|it| self.saved.get(&it.from) == Some(&it.into))
    }

    /// Does nothing, and gives false, unless the keys are among those that there are `now`.
    pub fn run_actions(&self, connection: &Connection, now: &[Reference]) -> Result<bool, Error> {
        if !self.references.iter().all(|reference| now.contains(reference)) {
            return Ok(false);
        }
        for reference in &self.references {
            let child = format!("{}.{} AS c", reference.schema, quoted(&reference.child));
            let nulls: Vec<_> =
                reference.from.iter().map(|name| format!("{} = NULL", quoted(name))).collect();
            let action = match reference.on_delete {
                Action::Cascade => format!("DELETE FROM {child}"),
                Action::SetNull => format!("UPDATE {child} SET {}", nulls.join(", ")),
                Action::SetDefault | Action::None => continue,
            };
            connection.run_own(&format!("{action} WHERE {}", reference.has_key()), &[])?;
        }
        Ok(true)
    }
}

/// Whether `copy` has every row of its source, and each column that an action could lose, but for the primary key.
fn is_whole(connection: &Connection, schema: &'static str, copy: &str, fill: &Fill) -> Result<bool, Error> {
    let source = &fill.copying.from;
    let Some(origins) = fill.origins(connection, copy)? else { return Ok(false) };
    let mut keys = involving(connection, schema, source)?;
    keys.retain(|it| it.child == *source && it.on_delete != Action::None);
    let mut needed: Vec<_> = keys.iter().flat_map(|it| it.from.clone()).collect();
    if keys.iter().any(|it| it.on_delete == Action::Cascade) {
        let own_key = primary_key(connection, schema, source)?;
        needed.extend(stored_columns(connection, source)?.into_iter().filter(|it| !own_key.contains(it)));
    }
    Ok(needed.iter().all(|column| origins.values().any(|it| it == column))
        && count(connection, copy)? == count(connection, source)?)
}
