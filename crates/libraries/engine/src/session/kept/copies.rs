//! Which tables a transaction has filled from which, so that a rebuild is known whatever it does to other columns.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_hrana::Error;

use crate::connection::Connection;
use crate::session::references::involving;
use crate::session::schema::{column_names, value_of};
use crate::sql::{Copying, Term, quoted};

/// For each of a copy's columns that came straight from the dropped table, the name that it had there.
pub(super) type Origins = BTreeMap<String, String>;

/// A [`Copying`] that has succeeded. Most lead to no drop, so nothing is looked up until one comes.
#[derive(Clone)]
pub(super) struct Fill {
    pub copying: Arc<Copying>,
    /// How many rows it added. `None` if it made the table.
    pub rows: Option<i64>,
    /// The columns that have been updated since.
    pub updated: Vec<String>,
}

impl Fill {
    /// Its table's origins in its source. `None` if the table has other rows too.
    pub fn origins(&self, connection: &Connection, table: &str) -> Result<Option<Origins>, Error> {
        let Copying { columns, terms, from, .. } = &*self.copying;
        let stored = stored_columns(connection, table)?;
        if stored.is_empty() || self.rows.is_some() && self.rows != Some(count(connection, table)?) {
            return Ok(None);
        }
        let mut sources = Vec::new();
        for term in terms {
            match term {
                Term::All => {
                    sources.extend(names(connection, from, |hidden| hidden != 1)?.into_iter().map(Some))
                }
                Term::Column(name) => sources.push(Some(name.clone())),
                Term::Other => sources.push(None),
            }
        }
        let targets = if columns.is_empty() { &stored } else { columns };
        Ok((targets.len() == sources.len()).then(|| {
            let pairs = targets.iter().zip(sources).filter(|(target, _)| !self.updated.contains(target));
            pairs.filter_map(|(target, source)| Some((target.clone(), source?))).collect()
        }))
    }

    /// False if its source has foreign keys, and its table has neither one of its own nor a column that may hold those.
    pub fn may_carry_keys(&self, connection: &Connection, schema: &'static str) -> Result<bool, Error> {
        let Copying { into, from, terms, .. } = &*self.copying;
        let keys_of = |table: &String| -> Result<Vec<String>, Error> {
            let own = involving(connection, schema, table)?.into_iter().filter(|it| it.child == *table);
            Ok(own.flat_map(|it| it.from).collect())
        };
        let keys = keys_of(from)?;
        let may_be_key = |term: &Term| !matches!(term, Term::Column(name) if !keys.contains(name));
        Ok(keys.is_empty() || terms.iter().any(may_be_key) || !keys_of(into)?.is_empty())
    }
}

pub(super) fn count(connection: &Connection, table: &str) -> Result<i64, Error> {
    let count = value_of(connection, &format!("SELECT count(*) FROM {}", quoted(table)), &[])?;
    Ok(count.as_integer().unwrap_or_default())
}

pub(super) fn stored_columns(connection: &Connection, table: &str) -> Result<Vec<String>, Error> {
    names(connection, table, |hidden| hidden == 0)
}

/// A column's `hidden` is 1 for a virtual table's own, and more for a generated one.
fn names(connection: &Connection, table: &str, is_such: fn(i64) -> bool) -> Result<Vec<String>, Error> {
    let mut columns = connection.run_own(&format!("PRAGMA table_xinfo({})", quoted(table)), &[])?;
    columns.retain(|column| column[6].as_integer().is_some_and(is_such));
    Ok(column_names(&columns))
}
