//! Finds the children that a program has saved before a [rebuild](super::rebuild), and could only put back as new rows.

use tidewell_hrana::{Error, Value};

use super::references::involving;
use super::schema::{self, column_names, inspect, text};
use crate::connection::Connection;
use crate::sql::quoted;

/// A table that has only rows of `child`, with their parents and all that it takes to put them back, but without their
/// own keys. One with a key of its own counts only if the program `may_expect_cascade`.
pub(super) fn table_of(
    connection: &Connection,
    schema: &'static str,
    child: &str,
    may_expect_cascade: bool,
) -> Result<Option<String>, Error> {
    let (all, mut key) =
        (schema::columns(connection, schema, child)?, schema::primary_key(connection, schema, child)?);
    let mut needed = inspect(connection, schema, "table_xinfo", child)?;
    // It has no default, and is neither in the key nor generated.
    needed.retain(|column| column[4..7] == [Value::Null, Value::Integer(0), Value::Integer(0)]);
    let needed = column_names(&needed);
    if key.is_empty() && schema::has_own_key(connection, schema, child)? {
        key.clone_from(&all);
    }
    let mut references = involving(connection, schema, child)?;
    references.retain(|it| it.child == child);
    let has_temp = connection.hooks().policy.touched_temp.get();
    for place in ["main", "temp"].into_iter().take(1 + usize::from(has_temp)) {
        let tables = format!("SELECT name FROM {place}.sqlite_schema WHERE type = 'table' AND rootpage > 0");
        for table in connection.run_own(&tables, &[])?.iter().map(|row| text(&row[0])) {
            let columns = schema::columns(connection, place, &table)?;
            let has = |wanted: &[String]| wanted.iter().all(|it| columns.contains(it));
            // A list of parents is no copy of their children, and nor is a table with references of its own.
            let may_be_saved = columns.iter().all(|it| all.contains(it))
                && (key.is_empty() || !has(&key))
                && (has(&all) || references.iter().any(|it| has(&it.from) && columns.len() > it.from.len()))
                && !(place == schema && table.eq_ignore_ascii_case(child))
                && inspect(connection, place, "foreign_key_list", &table)?.is_empty()
                && schema::has_rows(connection, place, &table.to_ascii_lowercase())?;
            if !may_be_saved
                || !may_expect_cascade && schema::has_own_key(connection, place, &table)?
                || has_values(connection, schema, child, needed.iter().filter(|it| !columns.contains(it)))?
            {
                continue;
            }
            let columns = Vec::from_iter(columns.iter().map(|it| quoted(it))).join(", ");
            let others = format!(
                "SELECT {columns} FROM {place}.{} EXCEPT SELECT {columns} FROM {schema}.{} LIMIT 1",
                quoted(&table),
                quoted(child)
            );
            if connection.run_own(&others, &[])?.is_empty() {
                return Ok(Some(table));
            }
        }
    }
    Ok(None)
}

fn has_values<'a>(
    connection: &Connection,
    schema: &str,
    table: &str,
    columns: impl Iterator<Item = &'a String>,
) -> Result<bool, Error> {
    for column in columns {
        let first =
            format!("SELECT 1 FROM {schema}.{} WHERE {} NOTNULL LIMIT 1", quoted(table), quoted(column));
        if !connection.run_own(&first, &[])?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}
