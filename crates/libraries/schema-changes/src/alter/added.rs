//! An `ADD COLUMN` whose default a replica's older SQLite would [read otherwise](Implied) in the rows that lack it.
//!
//! The statement also stores the value in those rows.

use tidewell_engine::{Connection, Prepared};
use tidewell_hrana::{Error, Value, code};
use tidewell_sql_text::{AlterColumn, quoted};
use tidewell_sqlite::sys;

use super::{Implied, bystanders};
use crate::schema::{self, value_of};

pub struct DoubtfulDefault<'a>(AlterColumn<'a>);

impl<'a> DoubtfulDefault<'a> {
    pub fn of(statement: &'a str) -> Option<Self> {
        let added = AlterColumn::parse_added(statement)?;
        // The table may be strict.
        Implied::differs_in_replicas(&added.definition, true).then_some(Self(added))
    }

    /// Whether the table is in the main database.
    pub fn is_replicated(&self, connection: &Connection) -> Result<bool, Error> {
        Ok(match &self.0.table.schema {
            Some(schema) => schema.eq_ignore_ascii_case("main"),
            None => !schema::has_table(connection, "temp", &self.0.table.name.to_ascii_lowercase())?,
        })
    }

    /// Runs the user's statement, and then the update.
    pub fn add(&self, connection: &mut Connection, mut prepared: Prepared) -> Result<(), Error> {
        schema::as_one_statement(connection, |connection| {
            let outcome = connection.stepped(prepared.statement.step());
            prepared.statement.reset();
            outcome.and_then(|_| self.store(connection))
        })
    }

    fn store(&self, connection: &Connection) -> Result<(), Error> {
        let (table, column) = (self.0.table.name.to_ascii_lowercase(), quoted(&self.0.column));
        if !schema::has_rows(connection, "main", &table)? {
            return Ok(());
        }
        let refusal = |why: &str| {
            let message = format!(
                "versions of SQLite differ on the default of {column:.100}, so quote it or declare a numeric type. It \
                can't be stored in the older rows: {why}"
            );
            Error::new(code::SQL_INPUT_ERROR, message)
        };
        // Unlike the others, it can't be switched off.
        let triggers = "SELECT 1 FROM temp.sqlite_schema WHERE type = 'trigger' AND lower(tbl_name) = ?";
        if value_of(connection, triggers, &[table.as_str().into()])? != Value::Null {
            return Err(refusal("that would fire a temporary trigger"));
        }
        let store = format!("UPDATE OR ABORT main.{} SET {column} = {column}", quoted(&table));
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, false);
        let stored = bystanders::update(connection, &table, &[], (&store, &[]));
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, true);
        stored.map_err(
            |error| if error.code == code::SQL_INPUT_ERROR { refusal(&error.message) } else { error },
        )
    }
}
