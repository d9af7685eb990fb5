//! What a push needs to know of a table's keys.

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value};
use tidewell_schema_changes::references::{Action, referring_to};
use tidewell_schema_changes::schema::{column_names, inspect, text};
use tidewell_sql_text::quoted;
use tidewell_sqlite::SqliteError;

use crate::change::{Change, list};

pub struct Table {
    /// Its primary key, in the order of its columns.
    pub key: Vec<String>,
    /// Its columns that an `ON DELETE` action sets.
    pub set_by_actions: Vec<String>,
    pub has_cascade: bool,
}

fn key_of(connection: &Connection, table: &str) -> Result<Vec<String>, Error> {
    let mut columns = inspect(connection, "main", "table_info", table)?;
    columns.retain(|column| column[5].as_integer() > Some(0));
    Ok(column_names(&columns))
}

impl Table {
    pub fn of(connection: &Connection, name: &str) -> Result<Self, Error> {
        let references = inspect(connection, "main", "foreign_key_list", name)?;
        let set = references.iter().filter(|it| text(&it[6]).starts_with("SET"));
        Ok(Self {
            key: key_of(connection, name)?,
            set_by_actions: set.map(|it| text(&it[3]).to_ascii_lowercase()).collect(),
            has_cascade: references.iter().any(|it| text(&it[6]) == "CASCADE"),
        })
    }
}

/// Gives the table and the key of each row that an action would reach if a `deletion` ran.
pub fn for_each_child(
    connection: &Connection,
    deletion: &Change<'_>,
    mut each: impl FnMut(&str, &[Value]) -> Result<(), SqliteError>,
) -> Result<(), Error> {
    for reference in referring_to(connection, "main", &deletion.table)? {
        let to = reference.key_in(connection, &reference.parent)?;
        let Some(to) = to.filter(|_| reference.on_delete != Action::None) else { continue };
        let key = list(&key_of(connection, &reference.child)?, ", ", |name, _| format!("c.{name}"));
        let find = format!(
            "SELECT {} FROM (SELECT * FROM main.{} WHERE {}) AS p JOIN main.{} AS c ON {}",
            if key.is_empty() { "c._rowid_" } else { &key },
            quoted(&deletion.table),
            deletion.filter,
            quoted(&reference.child),
            list(&to, " AND ", |name, at| format!("p.{name} = c.{}", quoted(&reference.from[at]))),
        );
        let args = Vec::from_iter(deletion.key.iter().map(|it| it.1.clone()));
        connection.for_each_row(&find, &args, |child| each(&reference.child, &child))?;
    }
    Ok(())
}
