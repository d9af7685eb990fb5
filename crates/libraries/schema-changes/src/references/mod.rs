//! The foreign keys in a schema, and which rows break them.
//!
//! `PRAGMA foreign_key_check` won't do in the middle of a migration. It checks all of a table's keys or none, and fails
//! if one of them lacks its unique index, which tools drop first and make again last.

mod orphans;

pub use orphans::{OldOrphans, Orphans};
use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value, code};
use tidewell_sql_text::quoted;
use tidewell_sqlite::Held;

use super::schema::{self, columns, inspect, primary_key, text};

/// One foreign key. Its names are in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reference {
    pub schema: &'static str,
    pub child: String,
    pub from: Vec<String>,
    pub parent: String,
    /// Empty for the parent's primary key.
    to: Vec<String>,
    pub on_delete: Action,
    pub on_update: Action,
    _memory: Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Cascade,
    SetNull,
    SetDefault,
    None,
}

pub fn referring_to(
    connection: &Connection,
    schema: &'static str,
    table: &str,
) -> Result<Vec<Reference>, Error> {
    let mut references = involving(connection, schema, table)?;
    references.retain(|reference| reference.parent == table);
    Ok(references)
}

/// Those that refer to `table`, or are declared in it.
pub fn involving(
    connection: &Connection,
    schema: &'static str,
    table: &str,
) -> Result<Vec<Reference>, Error> {
    let children = format!(
        "SELECT lower(name), instr(lower(sql), ?) FROM {schema}.sqlite_schema
        WHERE type = 'table' AND rootpage > 0 AND instr(lower(sql), 'references')"
    );
    let mut found = Vec::new();
    for row in connection.run_own(&children, &[table.into()])? {
        let child = text(&row[0]);
        // Reading has replaced its bad bytes, so no SQL can reach it.
        let is_garbled =
            child.contains(char::REPLACEMENT_CHARACTER) && !schema::has_table(connection, schema, &child)?;
        if is_garbled && row[1].as_integer() > Some(0) {
            let message = format!(
                "{child} may refer to {table}, and can't be checked, since its name is not valid UTF-8"
            );
            return Err(Error::new(code::SQLITE_UNKNOWN, message));
        }
        let rows = inspect(connection, schema, "foreign_key_list", &child)?;
        for key in rows.chunk_by(|a, b| a[0] == b[0]) {
            let names = |at: usize| {
                key.iter().filter_map(|row| row[at].as_text()).map(str::to_ascii_lowercase).collect()
            };
            let parent = text(&key[0][2]).to_ascii_lowercase();
            if parent == table || child == table {
                let [on_update, on_delete] = [5, 6].map(|at| match key[0][at].as_text() {
                    Some("CASCADE") => Action::Cascade,
                    Some("SET NULL") => Action::SetNull,
                    Some("SET DEFAULT") => Action::SetDefault,
                    _ => Action::None,
                });
                let columns = key.iter().flat_map(|row| &row[3..5]).filter_map(Value::as_text);
                let column_bytes: usize = columns.map(|name| size_of::<String>() + name.len()).sum();
                let _memory = connection
                    .hold(2 * size_of::<Reference>() + child.len() + parent.len() + column_bytes)?;
                let (child, from, to) = (child.clone(), names(3), names(4));
                found.push(Reference { schema, child, from, parent, to, on_delete, on_update, _memory });
            }
        }
    }
    Ok(found)
}

impl Reference {
    /// The columns of `parent` that it would refer to. `None` if there is no such table, or it lacks them.
    pub fn key_in(&self, connection: &Connection, parent: &str) -> Result<Option<Vec<String>>, Error> {
        let columns = columns(connection, self.schema, parent)?;
        let key = match self.to.is_empty() {
            true => primary_key(connection, self.schema, parent)?,
            false => self.to.iter().filter(|name| columns.contains(name)).cloned().collect(),
        };
        // A view or a virtual table has columns too, but can be no parent.
        let is_table = schema::has_table(connection, self.schema, parent)?;
        Ok((is_table && key.len() == self.from.len()).then_some(key))
    }

    /// Whether any row's key isn't NULL.
    pub fn is_used(&self, connection: &Connection) -> Result<bool, Error> {
        let (schema, child, has_key) = (self.schema, quoted(&self.child), self.has_key());
        let query = format!("SELECT 1 FROM {schema}.{child} AS c WHERE {has_key} LIMIT 1");
        Ok(!connection.run_own(&query, &[])?.is_empty())
    }

    /// The condition for that, on a row `c`.
    pub fn has_key(&self) -> String {
        self.from
            .iter()
            .map(|from| format!("c.{} IS NOT NULL", quoted(from)))
            .collect::<Vec<_>>()
            .join(" AND ")
    }

    /// The end of a query, from `FROM` on, for the child's rows `c` whose key isn't NULL, and which have a row in the
    /// table `parent` or else lack one.
    pub fn rows(&self, connection: &Connection, parent: &str, have_parent: bool) -> Result<String, Error> {
        let all = |conditions: Vec<String>| conditions.join(" AND ");
        let (schema, child, has_key) = (self.schema, quoted(&self.child), self.has_key());
        let (found, join) = match self.key_in(connection, parent)? {
            None => ("NULL".to_owned(), String::new()),
            Some(key) => {
                // As in SQLite's own check, the parent's affinity and collation decide.
                let collations = self.collations_in(connection, parent)?;
                let matches = |(at, (to, from)): (usize, (&String, &String))| {
                    let collate = collations.get(at).map(|name| format!("COLLATE {}", quoted(name)));
                    format!("p.{} {} = +c.{}", quoted(to), collate.unwrap_or_default(), quoted(from))
                };
                let on = all(key.iter().zip(&self.from).enumerate().map(matches).collect());
                (
                    format!("p.{}", quoted(&key[0])),
                    format!("LEFT JOIN {schema}.{} AS p ON {on}", quoted(parent)),
                )
            }
        };
        let test = if have_parent { "NOTNULL" } else { "ISNULL" };
        Ok(format!("FROM {schema}.{child} AS c {join} WHERE {has_key} AND {found} {test}"))
    }

    /// Whether there are any such [rows](Self::rows).
    pub fn has_rows(&self, connection: &Connection, parent: &str, have_parent: bool) -> Result<bool, Error> {
        let rows = self.rows(connection, parent, have_parent)?;
        Ok(!connection.run_own(&format!("SELECT 1 {rows} LIMIT 1"), &[])?.is_empty())
    }

    /// A key that names no columns compares as the primary key's index does. Empty if the columns' own collations count.
    fn collations_in(&self, connection: &Connection, parent: &str) -> Result<Vec<String>, Error> {
        let indexes = inspect(connection, self.schema, "index_list", parent)?;
        let index = indexes.iter().find(|index| self.to.is_empty() && index[3].as_text() == Some("pk"));
        let Some(index) = index else { return Ok(Vec::new()) };
        let columns = inspect(connection, self.schema, "index_xinfo", &text(&index[1]))?;
        Ok(columns.iter().map(|column| text(&column[4])).collect())
    }
}
