//! The foreign keys in a schema, and how many rows break them.
//!
//! `PRAGMA foreign_key_check` won't do in the middle of a migration. It checks all of a table's keys or none, and fails
//! if one of them lacks its unique index, which tools drop first and make again last.

use tidewell_hrana::Error;

use super::schema::text;
use crate::connection::Connection;
use crate::sql::quoted;

/// One foreign key. Its names are in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Reference {
    schema: &'static str,
    pub child: String,
    pub from: Vec<String>,
    pub parent: String,
    /// Empty for the parent's primary key.
    to: Vec<String>,
}

/// A child's rows whose key isn't NULL.
#[derive(Clone, Copy, Default)]
pub(super) struct Census {
    pub with_parent: i64,
    pub orphans: i64,
}

/// Those that refer to `table`, or are declared in it.
pub(super) fn involving(
    connection: &Connection,
    schema: &'static str,
    table: &str,
) -> Result<Vec<Reference>, Error> {
    let children = format!(
        "SELECT lower(name) FROM {schema}.sqlite_schema
        WHERE type = 'table' AND rootpage > 0 AND instr(lower(sql), 'references')"
    );
    let mut found = Vec::new();
    for child in connection.run_own(&children, &[])? {
        let child = text(&child[0]);
        let rows =
            connection.run_own(&format!("PRAGMA {schema}.foreign_key_list({})", quoted(&child)), &[])?;
        for key in rows.chunk_by(|a, b| a[0] == b[0]) {
            let names = |at: usize| {
                key.iter().filter_map(|row| row[at].as_text()).map(str::to_ascii_lowercase).collect()
            };
            let parent = text(&key[0][2]).to_ascii_lowercase();
            if parent == table || child == table {
                found.push(Reference { schema, child: child.clone(), from: names(3), parent, to: names(4) });
            }
        }
    }
    Ok(found)
}

impl Reference {
    /// The columns of `parent` that it would refer to. `None` if there is no such table, or it lacks them.
    pub fn key_in(&self, connection: &Connection, parent: &str) -> Result<Option<Vec<String>>, Error> {
        let mut columns =
            connection.run_own(&format!("PRAGMA {}.table_xinfo({})", self.schema, quoted(parent)), &[])?;
        let key = if self.to.is_empty() {
            columns.retain(|column| column[5].as_integer() > Some(0));
            columns.sort_by_key(|column| column[5].as_integer());
            columns.iter().map(|column| text(&column[1]).to_ascii_lowercase()).collect()
        } else {
            let exists = |name: &&String| columns.iter().any(|it| text(&it[1]).eq_ignore_ascii_case(name));
            self.to.iter().filter(exists).cloned().collect::<Vec<_>>()
        };
        Ok((key.len() == self.from.len()).then_some(key))
    }

    /// Looks for each row's parent in the table `parent`.
    pub fn census(&self, connection: &Connection, parent: &str) -> Result<Census, Error> {
        let all = |conditions: Vec<String>| conditions.join(" AND ");
        let has_key = all(self.from.iter().map(|from| format!("c.{} IS NOT NULL", quoted(from))).collect());
        let (schema, child) = (self.schema, quoted(&self.child));
        let (found, join) = match self.key_in(connection, parent)? {
            None => ("NULL".to_owned(), String::new()),
            Some(key) => {
                // As in SQLite's own check, the parent's affinity and collation decide.
                let matches =
                    |(to, from): (&String, &String)| format!("p.{} = +c.{}", quoted(to), quoted(from));
                let on = all(key.iter().zip(&self.from).map(matches).collect());
                (
                    format!("p.{}", quoted(&key[0])),
                    format!("LEFT JOIN {schema}.{} AS p ON {on}", quoted(parent)),
                )
            }
        };
        let count =
            format!("SELECT count({found}), count(*) FROM {schema}.{child} AS c {join} WHERE {has_key}");
        let counts = connection.run_own(&count, &[])?;
        let [with_parent, rows] = [0, 1].map(|at| counts[0][at].as_integer().unwrap_or_default());
        Ok(Census { with_parent, orphans: rows - with_parent })
    }
}
