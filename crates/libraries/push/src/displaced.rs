//! Finds the deletions that may have been the work of a `REPLACE`.
//!
//! A client sends each row that a `REPLACE` displaces as a deletion, just before the write that displaced it. SQLite would fire
//! no deletion's trigger for that row, and a `BEFORE` trigger of the write would still see it. Two statements have the same
//! bytes, so where triggers could tell them apart, the push is refused.

use std::collections::{BTreeMap, VecDeque};

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Stmt, Value, to_json};
use tidewell_schema_changes::schema::{column_names, inspect};
use tidewell_sql_text::{only_statement, quoted, tokens};
use tidewell_sqlite::Held;

use super::change::{Change, sql_of};
use super::keys::list;
use crate::refusal::{START_AFRESH, refusal};
use crate::steps::Steps;

/// By table, the latest rows that the push has deleted since it last wrote one there.
#[derive(Default)]
pub struct Displaced(BTreeMap<String, Deleted>);

pub struct Deleted {
    columns: Vec<String>,
    /// One write displaces at most a row for each index, and one for its rowid.
    rows_max: usize,
    rows: VecDeque<(Stmt, Vec<Value>, Held)>,
}

impl Displaced {
    /// Due before the deletion runs.
    pub fn note(&mut self, connection: &Connection, deletion: &Change<'_>, stmt: &Stmt) -> Result<(), Error> {
        let table = &deletion.table;
        if !self.0.contains_key(table) {
            let columns = column_names(&inspect(connection, "main", "table_info", table)?);
            let rows_max = inspect(connection, "main", "index_list", table)?.len() + 1;
            self.0.insert(table.clone(), Deleted { columns, rows_max, rows: VecDeque::new() });
        }
        let Deleted { columns, rows_max, rows } = self.0.get_mut(table).expect("it has been inserted");
        // The deletion fails by itself if its table is missing.
        if !columns.is_empty()
            && let Some(row) = deletion.read_before(connection, &list(columns, ", ", |name, _| name))?
        {
            let memory = connection.hold(to_json(&(stmt, &row)).len())?;
            rows.push_back((stmt.clone(), row, memory));
            rows.drain(..rows.len().saturating_sub(*rows_max));
        }
        Ok(())
    }

    /// Due before any other change. The copy's own cascades may come between a deletion and its write, but those insert nothing.
    pub fn take(&mut self, write: &Change<'_>) -> Option<Deleted> {
        let deleted = self.0.remove(&write.table);
        if write.key.is_empty() {
            self.0.clear();
        }
        deleted.filter(|it| !it.rows.is_empty())
    }
}

impl Deleted {
    /// Refuses a write if any of these rows conflicts with its own. The connection must have triggers and actions off.
    ///
    /// SQLite decides that in a trial, so collations, expressions and partial indexes all count.
    pub fn require_no_conflict(
        &self,
        request: &mut dyn Steps,
        table: &str,
        write: &Stmt,
    ) -> Result<(), Error> {
        request.connection().command("SAVEPOINT trial")?;
        // A trigger may have kept the row.
        for (deletion, ..) in &self.rows {
            request.execute(deletion)?;
        }
        let sql = only_statement(sql_of(write))?;
        let (verb, rest) = sql.split_at(tokens(sql).next().map_or(0, |it| it.end()));
        request.execute(&Stmt { sql: Some(format!("{verb} OR REPLACE {rest}")), ..write.clone() })?;
        request.between_steps(|connection| {
            self.bring_back(connection, table)?;
            connection.command("ROLLBACK TO trial")?;
            connection.command("RELEASE trial")
        })
    }

    fn bring_back(&self, connection: &Connection, table: &str) -> Result<(), Error> {
        let insert = format!(
            "INSERT OR IGNORE INTO main.{} ({}) VALUES ({}) RETURNING 1",
            quoted(table),
            list(&self.columns, ", ", |name, _| name),
            list(&self.columns, ", ", |_, _| "?".into())
        );
        for (_, row, _) in &self.rows {
            if connection.run_own(&insert, row)?.is_empty() {
                return Err(refusal(format_args!(
                    "it deletes a row of {table} and then gives its key or a UNIQUE value to another, which may have been \
                     a REPLACE, and triggers could leave other rows for that. {START_AFRESH}. Save such a row by UPDATE, \
                     or push between the two writes"
                )));
            }
        }
        Ok(())
    }
}
