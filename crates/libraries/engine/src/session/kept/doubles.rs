//! Refuses to put saved rows back beside those that the drop of an earlier transaction has kept.
//!
//! Nothing of that drop is remembered, but the schema shows it: a rebuilt parent is listed after its child. Some tools
//! create tables in that order too. So only an `INSERT` that would give the child a second copy of its every row is refused.

use tidewell_hrana::{Error, Value};

use super::copies::{Fill, count, stored_columns};
use crate::connection::Connection;
use crate::session::rebuild::violation;
use crate::session::references::{Action, involving};
use crate::session::schema::{self, column_names, inspect, primary_key, value_of};
use crate::sql::{Copying, quoted};

/// Due before each try at an `INSERT` that may write.
pub fn refuse_doubles(connection: &Connection, insert: &str) -> Result<(), Error> {
    let Some(copying) = Copying::parse(insert).filter(|it| it.is_bare) else { return Ok(()) };
    let (child, copy) = (copying.into.clone(), copying.from.clone());
    if !schema::checks_keys(connection)?
        || !connection.writes_of(insert)?.iter().any(|it| it.table.0 == "main" && it.table.1 == child)
    {
        return Ok(());
    }
    if !connection.handle().is_autocommit() {
        schema::lock(connection)?;
    }
    if is_newer(connection, &copy, &child)?
        && let Some(parent) = newer_ancestor(connection, &child)?
        && doubles_every_row(connection, copying)?
    {
        return Err(violation(format!(
            "{child} has the rows of {copy} already, so this INSERT would double them. A rebuild of {parent} keeps \
             them, where SQLite's drop deletes them. To put saved rows back, run DELETE FROM {child} first. To add \
             them a second time, end the INSERT with WHERE true"
        )));
    }
    Ok(())
}

/// Whether `table` was created after `other`. A temporary one was.
fn is_newer(connection: &Connection, table: &str, other: &str) -> Result<bool, Error> {
    if connection.hooks().policy.touched_temp.get() && schema::has_table(connection, "temp", table)? {
        return Ok(true);
    }
    let place = "(SELECT rowid FROM main.sqlite_schema WHERE type = 'table' AND lower(name) = ?)";
    let query = format!("SELECT {place} > {place}");
    Ok(value_of(connection, &query, &[table.into(), other.into()])? == Value::Integer(1))
}

/// A table that may have been rebuilt, and from which a cascade reaches `table`.
fn newer_ancestor(connection: &Connection, table: &str) -> Result<Option<String>, Error> {
    let (mut reached, mut next) = (vec![table.to_owned()], 0);
    while let Some(child) = reached.get(next).cloned() {
        for key in involving(connection, "main", &child)? {
            if key.child == child && key.on_delete == Action::Cascade {
                if is_newer(connection, &key.parent, &child)? {
                    return Ok(Some(key.parent));
                } else if !reached.contains(&key.parent) {
                    reached.push(key.parent);
                }
            }
        }
        next += 1;
    }
    Ok(None)
}

/// Whether the source has just the rows of the table that it fills, in every column but the primary key.
fn doubles_every_row(connection: &Connection, mut copying: Copying) -> Result<bool, Error> {
    // A temporary copy may have that table's name.
    let mut stored = inspect(connection, "main", "table_xinfo", &copying.into)?;
    stored.retain(|column| column[6] == Value::Integer(0));
    let stored = column_names(&stored);
    if copying.columns.is_empty() {
        copying.columns.clone_from(&stored);
    }
    let fill = Fill { copying: copying.into(), rows: None, updated: Vec::new() };
    let Copying { into, from, .. } = &*fill.copying;
    let Some(mut origins) = fill.origins(connection, into)? else { return Ok(false) };
    // A constant such as NULL passes for a column's name.
    let sources = stored_columns(connection, from)?;
    origins.retain(|_, source| sources.contains(source));
    let (key, is_filled) = (primary_key(connection, "main", into)?, |it: &String| origins.contains_key(it));
    if origins.is_empty()
        || !key.is_empty() && key.iter().all(is_filled)
        || !stored.iter().all(|it| is_filled(it) || key.contains(it))
    {
        return Ok(false);
    }
    let (filled, read): (Vec<_>, Vec<_>) =
        origins.iter().map(|(to, from)| (quoted(to), quoted(from))).unzip();
    let (filled, read, into) = (filled.join(", "), read.join(", "), format!("main.{}", quoted(into)));
    let rows = value_of(connection, &format!("SELECT count(*) FROM {into}"), &[])?;
    let tally =
        |columns: &str, table: &str| format!("SELECT {columns}, count(*) FROM {table} GROUP BY {columns}");
    let new = format!("{} EXCEPT {} LIMIT 1", tally(&read, &quoted(from)), tally(&filled, &into));
    Ok(rows != 0.into()
        && rows == count(connection, from)?.into()
        && connection.run_own(&new, &[])?.is_empty())
}
