//! Keeps a migration that rebuilds a table from deleting the rows that refer to it.
//!
//! A rebuild copies the table, drops it, and renames the copy. With foreign keys on, the drop first deletes every row,
//! and `ON DELETE` actions follow. Two tools get there by default: Alembic counts on SQLite's default of off, and
//! drizzle-kit turns them off on another stream. Each names its copy in a way of its own, which shows what is meant.

use tidewell_hrana::{Error, Value};

use crate::connection::Connection;
use crate::ffi::Statement;
use crate::sql::{quoted, tokens};

/// Whether `statement` drops a table for a rebuild, while foreign keys are on.
pub(super) fn would_lose_rows(connection: &Connection, statement: &str) -> Result<bool, Error> {
    let mut tokens = tokens(statement);
    if !(tokens.accept("DROP") && tokens.accept("TABLE")) {
        return Ok(false);
    }
    let Some(table) = tokens.take_while(|token| !token.is(";")).last().map(|token| token.name()) else {
        return Ok(false);
    };
    let copies = [format!("_alembic_tmp_{table}").chars().take(50).collect(), format!("__new_{table}")];
    // Only preparing, unlike running, reads without binding an open transaction to this snapshot.
    let exists = |name: &String| {
        let query = format!("SELECT 1 FROM main.{}", quoted(name));
        !name.eq_ignore_ascii_case(&table) && Statement::prepare(connection.handle(), &query).is_ok()
    };
    Ok(copies.iter().any(exists) && connection.run_own("PRAGMA foreign_keys", &[])? == [[Value::Integer(1)]])
}
