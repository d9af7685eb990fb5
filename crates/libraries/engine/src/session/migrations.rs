//! Keeps a database's record of its migrations from tools that drop or rename every table they don't know. Without
//! the record, a script would be applied again.

use tidewell_hrana::{Error, code};

use super::schema;
use crate::connection::Connection;
use crate::sql::TableChange;

pub const MIGRATIONS_TABLE: &str = "_tidewell_migrations";

/// Due before each try at a statement that may change the schema.
pub(super) fn keep_record(connection: &Connection, sql: &str) -> Result<(), Error> {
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
