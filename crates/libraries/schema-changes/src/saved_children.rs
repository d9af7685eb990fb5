//! Finds the children that a program has saved before a [rebuild](super::rebuild), and could only put back as new rows.

use tidewell_engine::Connection;
use tidewell_hrana::Error;
use tidewell_sql_text::quoted;

use super::references::involving;
use super::schema::{self, inspect, text};

/// A table that has only rows of `child`, with their parents and without their own keys.
pub fn table_of(connection: &Connection, schema: &'static str, child: &str) -> Result<Option<String>, Error> {
    let (all, mut key) =
        (schema::columns(connection, schema, child)?, schema::primary_key(connection, schema, child)?);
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
            let columns = Vec::from_iter(columns.iter().map(|it| quoted(it))).join(", ");
            let others = format!(
                "SELECT {columns} FROM {place}.{} EXCEPT SELECT {columns} FROM {schema}.{} LIMIT 1",
                quoted(&table),
                quoted(child)
            );
            if may_be_saved && connection.run_own(&others, &[])?.is_empty() {
                return Ok(Some(table));
            }
        }
    }
    Ok(None)
}
