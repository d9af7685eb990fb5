//! Judges a write that takes the key or a `UNIQUE` value of a row that has just been deleted.
//!
//! A client sends each row that a `REPLACE` displaces as a deletion, just before the write that displaced it. SQLite would fire
//! no deletion's trigger for that row, and a `BEFORE` trigger of the write would still see it. A pull turns an unpushed upsert
//! into the same two changes. Both run as two statements, so the push is refused wherever the three could differ.

use std::collections::{BTreeMap, VecDeque};

use tidewell_engine::{Connection, is_hosts};
use tidewell_hrana::{Error, Stmt, Value, to_json};
use tidewell_schema_changes::schema::{Rows, column_names, inspect, value_of};
use tidewell_sql_text::quoted;
use tidewell_sqlite::Held;

use crate::change::{Change, list, with_clause};
use crate::refusal::{START_AFRESH, refusal};
use crate::steps::Steps;
use crate::triggers::Triggers;

pub struct Displaced {
    /// By table, the latest rows that the push has deleted since it last wrote one there.
    tables: BTreeMap<String, Deleted>,
    /// The copy has pulled since its last push.
    may_be_replayed: bool,
    /// That pull may have brought a column which the copy's upserts didn't know.
    may_have_new_columns: bool,
}

pub struct Deleted {
    /// As `table_info` gives them.
    columns: Rows,
    /// One write displaces at most a row for each index, and one for its rowid.
    rows_max: usize,
    rows: VecDeque<Row>,
}

struct Row {
    slot: Option<u64>,
    deletion: Stmt,
    /// Absent if the server had no such row, or if nothing needs them.
    values: Option<Vec<Value>>,
    _memory: Held,
}

impl Displaced {
    pub fn new(may_be_replayed: bool, may_have_migrated: bool) -> Self {
        Self {
            tables: BTreeMap::new(),
            may_be_replayed,
            may_have_new_columns: may_be_replayed && may_have_migrated,
        }
    }

    pub fn forget_schema(&mut self) {
        self.tables.clear();
    }

    /// Due before a deletion runs.
    pub fn note(
        &mut self,
        connection: &Connection,
        triggers: &Triggers,
        (deletion, stmt): (&Change<'_>, &Stmt),
        slot: Option<u64>,
    ) -> Result<(), Error> {
        let table = &deletion.table;
        let needs_values = triggers.on(table).can_tell_a_replace || self.may_have_new_columns;
        if !needs_values && !triggers.bear_on(table) {
            return Ok(());
        }
        if !self.tables.contains_key(table) {
            let columns = inspect(connection, "main", "table_info", table)?;
            let rows_max = inspect(connection, "main", "index_list", table)?.len() + 1;
            self.tables.insert(table.clone(), Deleted { columns, rows_max, rows: VecDeque::new() });
        }
        let deleted = self.tables.get_mut(table).expect("it has been inserted");
        // The deletion fails by itself if its table is missing.
        let values = match needs_values && !deleted.columns.is_empty() {
            true => deletion.read(connection, &deleted.names(), &deletion.key)?,
            false => None,
        };
        let _memory = connection.hold(to_json(&(stmt, &values)).len())?;
        deleted.rows.push_back(Row { slot, deletion: stmt.clone(), values, _memory });
        deleted.rows.drain(..deleted.rows.len().saturating_sub(deleted.rows_max));
        Ok(())
    }

    /// Due before any other change, whose row will have this `slot`. Gives the rows that it needs a trial against.
    ///
    /// The copy's own cascades may come between a deletion and its write, but those insert nothing.
    pub fn judge(
        &mut self,
        connection: &Connection,
        triggers: &Triggers,
        write: &Change<'_>,
        slot: Option<u64>,
    ) -> Result<Option<Deleted>, Error> {
        let (table, inserts) = (&write.table, write.key.is_empty());
        let deleted = self.tables.remove(table);
        if inserts {
            self.tables.clear();
        }
        let Some(deleted) = deleted else { return Ok(None) };
        let can_tell = triggers.on(table).can_tell_a_replace;
        if let Some(old) = deleted.rows.iter().rfind(|it| inserts && slot.is_some() && it.slot == slot) {
            if can_tell || self.may_be_replayed && triggers.bear_on(table) {
                return Err(refusal(format_args!(
                    "it deletes a row of {table} and inserts its key again, which may have been an upsert or a REPLACE, and \
                     triggers could leave other rows for each. {START_AFRESH}. Save such a row by UPDATE"
                )));
            }
            if let Some(values) = old.values.as_ref().filter(|_| self.may_have_new_columns) {
                deleted.require_last_columns(connection, write, values)?;
            }
        }
        Ok(Some(deleted).filter(|it| can_tell && it.rows.iter().any(|row| row.values.is_some())))
    }
}

impl Deleted {
    fn names(&self) -> String {
        list(&column_names(&self.columns), ", ", |name, _| name)
    }

    /// A pull replays an upsert with the columns that it knew, so any that have been added since get their defaults.
    fn require_last_columns(
        &self,
        connection: &Connection,
        insert: &Change<'_>,
        old: &[Value],
    ) -> Result<(), Error> {
        for ((column, name), old) in self.columns.iter().zip(column_names(&self.columns)).zip(old).rev() {
            let default = column[4].as_text().unwrap_or("NULL");
            let test = format!("SELECT ?1 IS ({default}) OR CAST(?1 AS TEXT) = CAST(({default}) AS TEXT)");
            let is_default = |value: &Value| match value_of(connection, &test, std::slice::from_ref(value)) {
                Ok(answer) => Ok(answer == Value::Integer(1)),
                // A bare or quoted name is a default too, and stands for its text.
                Err(error) if !is_hosts(&error) => Ok(value.as_text() == Some(default.trim_matches('"'))),
                Err(error) => Err(error),
            };
            if let Some(given) = insert.given(&name).filter(|it| **it != Value::Null)
                && !is_default(given)?
            {
                break;
            }
            if insert.given(&name) != Some(old) && !is_default(old)? {
                return Err(refusal(format_args!(
                    "it replaces a row of {} and puts {name} back to its default, which a pull does to an upsert if that \
                     column is new. In that row on the server, set it to its default, and push again. Push before each pull",
                    insert.table
                )));
            }
        }
        Ok(())
    }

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
        for row in &self.rows {
            request.execute(&row.deletion)?;
        }
        request.execute(&with_clause(write, "REPLACE"))?;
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
            self.names(),
            vec!["?"; self.columns.len()].join(", ")
        );
        for values in self.rows.iter().filter_map(|it| it.values.as_ref()) {
            if connection.run_own(&insert, values)?.is_empty() {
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
