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
    /// The collation of each of those columns, in upper case. Empty if the key is the rowid.
    collations: Vec<String>,
    /// Its columns that an `ON DELETE` action sets.
    pub set_by_actions: Vec<String>,
    pub has_cascade: bool,
}

fn key_of(connection: &Connection, table: &str) -> Result<Vec<String>, Error> {
    let mut columns = inspect(connection, "main", "table_info", table)?;
    columns.retain(|column| column[5].as_integer() > Some(0));
    Ok(column_names(&columns))
}

fn collations_of(connection: &Connection, table: &str) -> Result<Vec<String>, Error> {
    let indexes = inspect(connection, "main", "index_list", table)?;
    let Some(index) = indexes.iter().find(|it| text(&it[3]) == "pk") else { return Ok(Vec::new()) };
    let mut columns = inspect(connection, "main", "index_xinfo", &text(&index[1]))?;
    columns.retain(|column| column[5].as_integer() == Some(1));
    columns.sort_by_key(|column| column[1].as_integer());
    Ok(columns.iter().map(|column| text(&column[4]).to_ascii_uppercase()).collect())
}

impl Table {
    pub fn of(connection: &Connection, name: &str) -> Result<Self, Error> {
        let references = inspect(connection, "main", "foreign_key_list", name)?;
        let set = references.iter().filter(|it| text(&it[6]).starts_with("SET"));
        Ok(Self {
            key: key_of(connection, name)?,
            collations: collations_of(connection, name)?,
            set_by_actions: set.map(|it| text(&it[3]).to_ascii_lowercase()).collect(),
            has_cascade: references.iter().any(|it| text(&it[6]) == "CASCADE"),
        })
    }

    /// Gives one form to all keys that compare as equal.
    pub fn fold(&self, key: &[Value]) -> Vec<Value> {
        let fold = |(at, value): (usize, &Value)| match (value, self.collations.get(at).map(String::as_str)) {
            (Value::Text(text), Some("NOCASE")) => text.to_ascii_lowercase().into(),
            (Value::Text(text), Some("RTRIM")) => text.trim_end_matches(' ').into(),
            (&Value::Float(real), _) if real == (real as i64) as f64 => Value::Integer(real as i64),
            _ => value.clone(),
        };
        key.iter().enumerate().map(fold).collect()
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
