//! What the engine does for scripts of migrations, apart from their [drops](super::drops).

use tidewell_engine::Connection;
use tidewell_hrana::{Error, code};
use tidewell_sql_text::pragmas::Assignment;
use tidewell_sql_text::{Copying, TableChange, Term, quoted};

use super::drops::violation;
use super::schema;

pub const MIGRATIONS_TABLE: &str = "_tidewell_migrations";
/// Sets `foreign_keys`, and unlike that PRAGMA does so inside a transaction too.
pub const KEYS_PRAGMA: &str = "tidewell_foreign_keys";

/// Due before each try at a PRAGMA.
pub fn set_keys(connection: &Connection, sql: &str) -> Result<(), Error> {
    let Some(assignment) = Assignment::parse(sql).filter(|it| it.name == KEYS_PRAGMA) else { return Ok(()) };
    // SQLite wouldn't see it mended.
    if !assignment.is_on() && connection.handle().has_deferred_violations() {
        return Err(violation("a row lacks its parent where the script turns foreign keys off".into()));
    }
    connection.set_keys(assignment.is_on());
    Ok(())
}

/// Whether a statement has failed on a name in double quotes, though it only copies the columns of an empty table.
///
/// drizzle-kit writes such copies, and a history that has one must still apply to a new database. No value can be wrong.
pub fn copies_no_row(connection: &Connection, sql: &str, error: &Error) -> Result<bool, Error> {
    let copying = error.message.starts_with("no such column: \"").then(|| Copying::parse(sql)).flatten();
    let Some(copying) = copying.filter(|it| it.is_bare && !it.terms.contains(&Term::Other)) else {
        return Ok(false);
    };
    let schema = copying.from_schema.map(|schema| quoted(&schema) + ".").unwrap_or_default();
    Ok(connection
        .run_own(&format!("SELECT 1 FROM {schema}{} LIMIT 1", quoted(&copying.from)), &[])?
        .is_empty())
}

/// Keeps a database's record of its migrations from tools that drop or rename every table they don't know. Without the
/// record, a script would be applied again. Due before each try at a statement that may change the schema.
pub fn keep_record(connection: &Connection, sql: &str) -> Result<(), Error> {
    if let Some(TableChange::Drop(table) | TableChange::Rename(table, _)) = TableChange::parse(sql)
        && table.name.eq_ignore_ascii_case(MIGRATIONS_TABLE)
        && schema::has_table(connection, "main", MIGRATIONS_TABLE)?
        && !connection.run_own(&format!("SELECT 1 FROM main.{MIGRATIONS_TABLE} LIMIT 1"), &[])?.is_empty()
    {
        let message = format!(
            "{MIGRATIONS_TABLE} keeps migrations from being applied twice. Have your tool ignore it, as with \
             tablesFilter: [\"!{MIGRATIONS_TABLE}\"] for drizzle-kit. To forget them, delete its rows first"
        );
        return Err(Error::new(code::SQL_INPUT_ERROR, message));
    }
    Ok(())
}
