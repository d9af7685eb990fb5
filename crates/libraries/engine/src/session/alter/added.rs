//! An `ADD COLUMN` whose default a replica's older SQLite would [read otherwise](Implied) in the rows that lack it.
//!
//! The statement also stores the value in those rows.

use std::hash::{DefaultHasher, Hash, Hasher};

use tidewell_hrana::{Error, Value, code};

use super::Implied;
use crate::connection::{Connection, Prepared};
use crate::ffi::sys;
use crate::session::schema::{self, value_of};
use crate::sql::{AlterColumn, quoted};

/// Such a column's `hidden` in `table_xinfo`.
const STORED: i64 = 3;

pub struct DoubtfulDefault<'a>(AlterColumn<'a>);

impl<'a> DoubtfulDefault<'a> {
    pub fn of(statement: &'a str) -> Option<Self> {
        let added = AlterColumn::parse_added(statement)?;
        // The table may be strict. A key's `SET DEFAULT` can come before the default, or after it.
        let declared_type = added.definition.declared_type();
        let is_doubtful = |it| Implied::by(Implied::REPLICAS, &declared_type, true, it) != Implied::AsHere;
        let is_doubtful = added.definition.expressions("DEFAULT").any(is_doubtful);
        is_doubtful.then_some(Self(added))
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
        let refusal = |why| {
            let message = format!(
                "versions of SQLite differ on the default of {column:.100} in older rows, and storing it in them would \
                {why}. Quote the default, or declare a numeric type"
            );
            Err(Error::new(code::SQL_INPUT_ERROR, message))
        };
        // Unlike the others, it can't be switched off.
        let triggers = "SELECT 1 FROM temp.sqlite_schema WHERE type = 'trigger' AND lower(tbl_name) = ?";
        if value_of(connection, triggers, &[table.as_str().into()])? != Value::Null {
            return refusal("fire a temporary trigger");
        }
        let before = self.hash_stored_columns(connection)?;
        let store = format!("UPDATE OR ABORT main.{} SET {column} = {column}", quoted(&table));
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, false);
        let stored = connection.run_own(&store, &[]);
        connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, true);
        stored?;
        if self.hash_stored_columns(connection)? != before {
            return refusal("change the values of a stored column");
        }
        Ok(())
    }

    /// An update computes them again, and another SQLite may have given them other values.
    fn hash_stored_columns(&self, connection: &Connection) -> Result<u64, Error> {
        let (table, mut hasher) = (&self.0.table.name, DefaultHasher::new());
        let mut columns = schema::inspect(connection, "main", "table_xinfo", table)?;
        columns.retain(|column| column[6] == Value::Integer(STORED));
        if !columns.is_empty() {
            let values =
                Vec::from_iter(columns.iter().map(|column| quoted(&schema::text(&column[1])))).join(", ");
            // No index has the new column, so this reads the table.
            let read = format!("SELECT {}, {values} FROM main.{}", quoted(&self.0.column), quoted(table));
            connection.for_each_row(&read, &[], |row| {
                format!("{row:?}").hash(&mut hasher);
                Ok(())
            })?;
        }
        Ok(hasher.finish())
    }
}
