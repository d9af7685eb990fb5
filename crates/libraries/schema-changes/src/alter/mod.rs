//! libSQL's `ALTER COLUMN`, which SQLite lacks and drizzle-kit's migrations need.
//!
//! The column's definition is swapped in the stored `CREATE TABLE`, as libSQL does. Unlike there, the rows are then
//! brought into line and checked, as far as the difference between the two definitions calls for. If a row doesn't fit,
//! or anything would be lost, nothing changes. It all happens within a savepoint. See journal/decisions/sql/alter-column.md.

mod added;
mod bystanders;
mod dependants;
mod implied;
mod mentions;
mod shape;
mod values;

use std::collections::BTreeSet;

pub use added::DoubtfulDefault;
use dependants::Keys;
pub use implied::Implied;
use shape::Shape;
use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value, code};
use tidewell_sql_text::{AlterColumn, Definition, quoted};
use tidewell_sqlite::sys;

use super::schema::{self, text, value_of};

pub fn alter_column(connection: &mut Connection, statement: &str) -> Result<(), Error> {
    let alter = AlterColumn::parse(statement).expect("its kind was told by parsing it");
    let checks_keys = schema::checks_keys(connection)?;
    if connection.handle().is_autocommit() && !connection.file().holds_write_lock() {
        Target::find(connection, &alter)?.fetch_rows_for(&alter.definition)?;
    }
    // Rewriting rows with the values that they have is no UPDATE of the user's, and must set off nothing.
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, false);
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, false);
    let altered = schema::as_one_statement(connection, |connection| {
        let target = Target::find(connection, &alter)?;
        if connection.file().budget.config.only_stores_defaults {
            return target.store_defaults(alter.definition.text);
        }
        target.change(&alter.definition, checks_keys)
    });
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_TRIGGER, true);
    connection.handle().set_flag(sys::SQLITE_DBCONFIG_ENABLE_FKEY, checks_keys);
    altered
}

fn refuse(why: impl Into<String>) -> Error {
    Error::new(code::SQLITE_UNKNOWN, why)
}

fn misfit(why: impl Into<String>) -> Error {
    Error::new(code::SQLITE_CONSTRAINT, why)
}

/// The column that is to change, as it was found.
struct Target<'a> {
    connection: &'a Connection,
    /// Both are in lower case.
    table: String,
    column: String,
    schema_row: Value,
    create_table: String,
    is_strict: bool,
    has_rowid: bool,
}

impl<'a> Target<'a> {
    fn find(connection: &'a Connection, alter: &AlterColumn<'_>) -> Result<Self, Error> {
        let table = alter.table.name.to_ascii_lowercase();
        let name = [Value::from(table.as_str())];
        // Such a name would stand in for one of the functions used here, and a temporary trigger can't be switched off.
        let obstacles = "SELECT name FROM main.sqlite_schema WHERE lower(name) GLOB 'pragma_*' UNION ALL
            SELECT name FROM temp.sqlite_schema
            WHERE lower(name) GLOB 'pragma_*' OR type = 'trigger' AND lower(tbl_name) = ?";
        // Storing defaults uses only those that are sought in `temp`, where a file has nothing.
        if !connection.file().budget.config.only_stores_defaults
            && let Value::Text(obstacle) = value_of(connection, obstacles, &name)?
        {
            return Err(refuse(format!("ALTER COLUMN can't run while {obstacle} exists")));
        }
        let shadows =
            connection.run_own("SELECT 1 FROM temp.pragma_table_list(?) WHERE schema = 'temp'", &name)?;
        if !alter.table.schema.as_ref().map_or(shadows.is_empty(), |it| it.eq_ignore_ascii_case("main")) {
            return Err(refuse("ALTER COLUMN works only on tables of the main database"));
        }
        let find = "SELECT s.rowid, s.sql, l.strict, l.wr
            FROM temp.pragma_table_list(?) AS l JOIN main.sqlite_schema AS s USING (name, type)
            WHERE l.schema = 'main' AND type = 'table' AND lower(name) NOT GLOB 'sqlite_*'";
        let found = connection.run_own(find, &name)?.pop();
        let row = found.ok_or_else(|| refuse(format!("no such table: {}", alter.table.name)))?;
        // Reading replaces bytes that aren't UTF-8, and the whole text will be written back.
        let is_exact = "SELECT 1 FROM main.sqlite_schema WHERE rowid = ? AND sql = ?";
        if value_of(connection, is_exact, &row[..2])? == Value::Null {
            return Err(refuse(format!("the definition of {table} is not valid UTF-8; rebuild the table")));
        }
        let column = alter.column.to_ascii_lowercase();
        if !alter.definition.is_one_of(&column) && !connection.file().budget.config.only_stores_defaults {
            let why = format!("TO must be followed by one definition of {column}; RENAME COLUMN renames");
            return Err(refuse(why));
        }
        Ok(Self {
            connection,
            table,
            column,
            schema_row: row[0].clone(),
            create_table: text(&row[1]),
            is_strict: row[2] == Value::Integer(1),
            has_rowid: row[3] == Value::Integer(0),
        })
    }

    fn old_definition(&self) -> Result<Definition<'_>, Error> {
        let found = Definition::all_in(&self.create_table).find(|it| it.name() == self.column);
        found.ok_or_else(|| refuse(format!("no such column: {}", self.column)))
    }

    /// The table and the column, for use in SQL.
    fn quoted(&self) -> (String, String) {
        (format!("main.{}", quoted(&self.table)), quoted(&self.column))
    }

    fn value_of(&self, sql: &str) -> Result<Value, Error> {
        value_of(self.connection, sql, &[])
    }

    /// Gives the column this definition in the schema, without a look at the rows. Returns the `CREATE TABLE`.
    fn define(&self, definition: &str) -> Result<String, Error> {
        let create_table = self.old_definition()?.replaced_in(&self.create_table, definition);
        schema::replace(self.connection, &self.schema_row, &create_table).map(|()| create_table)
    }

    fn change(&self, new: &Definition<'_>, checks_keys: bool) -> Result<(), Error> {
        let (old, (table, column)) = (self.old_definition()?, self.quoted());
        // SQLite is the judge of what a definition means, so the new one is tried on before any row is read.
        let was = Shape::of(self, &self.create_table)?;
        let will_be =
            Shape::of(self, &self.define(new.text)?).map_err(|error| match error.code.as_str() {
                "SQLITE_CORRUPT" => {
                    refuse(format!("the new definition of {column} can't be used: {}", error.message))
                }
                _ => error,
            })?;
        if will_be.layout != was.layout {
            return Err(refuse(
                "ALTER COLUMN can't add, remove or change PRIMARY KEY, UNIQUE, AUTOINCREMENT or GENERATED",
            ));
        }
        // A schema is read without a check of its collations.
        self.value_of(&format!("SELECT '' < '' COLLATE {}", quoted(&will_be.collation)))?;
        self.define(old.text)?;

        let retypes = will_be.affinity != was.affinity;
        let recomputes = new.expressions("AS").ne(old.expressions("AS"));
        // These change how values compare, and so what indexes, keys and generated columns make of them.
        let reinterprets = retypes || recomputes || will_be.collation != was.collation;
        if !was.is_generated && (retypes || will_be.default != was.default) {
            self.store_implied_values(&was)?;
        }
        let converts = match was.is_generated {
            true => retypes || recomputes,
            false => retypes && self.check_conversion(was.affinity, will_be.affinity)?,
        };
        // An update would look for each row under its converted key.
        if converts && was.is_in_key && !self.has_rowid {
            return Err(refuse(
                "ALTER COLUMN can't convert the key of a WITHOUT ROWID table; rebuild the table",
            ));
        }
        let mut affected = if reinterprets { self.with_derived_columns()? } else { Vec::new() };
        let keys = Keys::survey(self, &affected)?;
        affected.retain(|name| converts || *name != self.column);
        self.check_text_indexes(&affected, reinterprets)?;
        let first_null = format!("SELECT 1 FROM {table} WHERE {column} IS NULL LIMIT 1");
        if will_be.is_not_null
            && !was.is_not_null
            && !reinterprets
            && self.value_of(&first_null)? != Value::Null
        {
            return Err(misfit(format!("NOT NULL constraint failed: {}.{}", self.table, self.column)));
        }

        self.define(new.text)?;
        if reinterprets {
            self.rewrite(&was, &affected)?;
        }
        let old_checks = BTreeSet::from_iter(old.expressions("CHECK"));
        let constrains = new.expressions("CHECK").any(|check| !old_checks.contains(check))
            || self.is_strict && will_be.declared_type != was.declared_type;
        if reinterprets || constrains {
            let check = if reinterprets { "integrity_check" } else { "quick_check" };
            let verdict = text(&self.value_of(&format!("PRAGMA main.{check}({})", quoted(&self.table)))?);
            if verdict != "ok" {
                return Err(misfit(verdict));
            }
        }
        keys.check(self, checks_keys)
    }
}
