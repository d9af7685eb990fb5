//! Keeps the children of a dropped table from going to other parents that have the same keys.
//!
//! A key with an action allows only a [rebuild](super::rebuild). One with none lets the parents return in any way. Unless
//! a whole copy takes the table's name at once, each must then have the values that it had.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use tidewell_budget::Reservation;
use tidewell_engine::Connection;
use tidewell_hrana::Error;
use tidewell_sql_text::{Table, quoted};
use tidewell_sqlite::SqliteError;

use super::references::{Reference, referring_to};
use super::schema;

/// What a parent takes beside its digests, with its share of the set's nodes.
const ENTRY_BYTES: usize = 64;

/// What may take a dropped table's children.
#[derive(Clone)]
pub enum Heir {
    /// The table of this name, until the next write. So a tool's rebuild takes no memory for its rows.
    Copy(Arc<str>),
    Same(Arc<Parents>),
}

/// The rows that had children.
pub struct Parents {
    columns: Vec<String>,
    /// The digest of a child's key, and then those of its parent's columns.
    rows: BTreeSet<Vec<u64>>,
    _memory: Reservation,
}

/// The keys by which rows of other tables refer to it.
pub fn keys_in_use(connection: &Connection, (schema, name): &Table) -> Result<Vec<Reference>, Error> {
    let mut used = Vec::new();
    for reference in referring_to(connection, schema, name)? {
        if reference.child != *name && reference.is_used(connection)? {
            used.push(reference);
        }
    }
    Ok(used)
}

fn for_each_parent(
    connection: &Connection,
    reference: &Reference,
    table: &str,
    columns: &[String],
    mut visit: impl FnMut(Vec<u64>) -> Result<(), SqliteError>,
) -> Result<(), Error> {
    if reference.key_in(connection, table)?.is_none() {
        return Ok(());
    }
    let key = Vec::from_iter(reference.from.iter().map(|name| format!("hex(c.{})", quoted(name))));
    let mut terms = vec![key.join(" || ' ' || ")];
    terms.extend(columns.iter().map(|name| format!("hex(p.{})", quoted(name))));
    let query = format!("SELECT {} {}", terms.join(", "), reference.rows(connection, table, true)?);
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    connection
        .for_each_row(&query, &[], |row| visit(row.iter().map(|it| hasher.hash_one(it.as_text())).collect()))
}

impl Parents {
    pub fn of(connection: &Connection, references: &[Reference], table: &str) -> Result<Arc<Self>, Error> {
        let schema = references.first().map_or("main", |it| it.schema);
        let (columns, mut rows) = (schema::columns(connection, schema, table)?, BTreeSet::new());
        let mut memory = Reservation::new(connection.file().budget.clone());
        for reference in references {
            for_each_parent(connection, reference, table, &columns, |row| {
                let bytes = ENTRY_BYTES + size_of_val(&*row);
                rows.insert(row);
                memory.resize(rows.len() * bytes).then_some(()).ok_or_else(SqliteError::out_of_memory)
            })?;
        }
        Ok(Self { columns, rows, _memory: memory }.into())
    }

    /// A child whose key had one of these, and has another row in `table`.
    pub fn child_with_another<'a>(
        &self,
        connection: &Connection,
        references: &'a [Reference],
        (schema, table): &Table,
    ) -> Result<Option<&'a str>, Error> {
        let now = schema::columns(connection, schema, table)?;
        // A new name in the place of one that has gone may be the same column.
        let former = |(at, name): (usize, &String)| {
            let renamed = self.columns.get(at).filter(|old| !now.contains(old)).map(|_| at);
            Some((self.columns.iter().position(|old| old == name).or(renamed)?, name.clone()))
        };
        let (places, columns): (Vec<_>, Vec<_>) = now.iter().enumerate().filter_map(former).unzip();
        for reference in references {
            let mut has_another = false;
            for_each_parent(connection, reference, table, &columns, |row| {
                let mut known = self.rows.range(vec![row[0]]..).take_while(|old| old[0] == row[0]).peekable();
                has_another |= known.peek().is_some()
                    && !known.any(|old| places.iter().map(|at| &old[at + 1]).eq(&row[1..]));
                Ok(())
            })?;
            if has_another {
                return Ok(Some(&reference.child));
            }
        }
        Ok(None)
    }
}
