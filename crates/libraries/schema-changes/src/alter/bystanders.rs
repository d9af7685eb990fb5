//! Keeps an update of one column from changing the others.
//!
//! An update stores the whole row. So it computes stored columns again, and gives each value its column's affinity, which
//! the rows lack if libSQL's `ALTER COLUMN` changed that. The indexes of such columns wouldn't follow.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value, code};
use tidewell_sql_text::quoted;

use crate::schema::{inspect, text};

/// A column's `hidden` in `table_xinfo`.
const ORDINARY: Value = Value::Integer(0);
const STORED: Value = Value::Integer(3);

/// Runs an update of a table, and fails if any of its values then reads otherwise. Its caller must undo it.
/// Only the `affected` columns, whose names are in lower case, may change.
pub fn update(
    connection: &Connection,
    table: &str,
    affected: &[String],
    (sql, args): (&str, &[Value]),
) -> Result<(), Error> {
    let mut columns = inspect(connection, "main", "table_xinfo", table)?;
    columns.retain(|column| {
        [ORDINARY, STORED].contains(&column[6]) && !affected.contains(&text(&column[1]).to_ascii_lowercase())
    });
    if columns.is_empty() {
        return connection.run_own(sql, args).map(drop);
    }
    let columns = Vec::from_iter(columns.iter().map(|column| quoted(&text(&column[1])))).join(", ");
    let read = format!("SELECT {columns} FROM {}", own_tree(connection, table)?);
    let before = hash_rows(connection, &read)?;
    connection.run_own(sql, args)?;
    if hash_rows(connection, &read)? != before {
        let message = "rewriting the rows would change other values, which don't fit their column's present type or \
            expression. Give that column its earlier definition first. If there are several, rebuild the table";
        return Err(Error::new(code::SQL_INPUT_ERROR, message));
    }
    Ok(())
}

/// The table, for a query that must read its rows and not an index.
pub fn own_tree(connection: &Connection, table: &str) -> Result<String, Error> {
    let has_rowid = inspect(connection, "main", "index_info", table)?.is_empty();
    let indexes = inspect(connection, "main", "index_list", table)?;
    Ok(match indexes.iter().find(|index| !has_rowid && text(&index[3]) == "pk") {
        Some(key) => format!("main.{} INDEXED BY {}", quoted(table), quoted(&text(&key[1]))),
        None => format!("main.{} NOT INDEXED", quoted(table)),
    })
}

fn hash_rows(connection: &Connection, query: &str) -> Result<u64, Error> {
    let mut hasher = DefaultHasher::new();
    connection.for_each_row(query, &[], |row| {
        for value in &row {
            std::mem::discriminant(value).hash(&mut hasher);
            match value {
                Value::Null => {}
                Value::Integer(integer) => integer.hash(&mut hasher),
                // Adding zero drops the sign of a zero, as storing it may.
                Value::Float(real) => (real + 0.0).to_bits().hash(&mut hasher),
                Value::Text(text) => text.hash(&mut hasher),
                Value::Blob(blob) => blob.hash(&mut hasher),
            }
        }
        Ok(())
    })?;
    Ok(hasher.finish())
}
