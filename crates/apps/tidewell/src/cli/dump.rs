//! Runs a SQL dump into a local database, which is then imported like any other. So a bad dump creates nothing.

use std::io::Read;

use anyhow::{Result, ensure};
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::Null;
use tidewell_engine::tokens;

use super::statements::{Piece, Script};

/// The first line of what sqlite3's `.recover` writes.
pub const RECOVERY_OPENING: &str = ".dbconfig defensive off";

/// Whether a file that starts so is text, in UTF-8 or with the mark of UTF-16.
pub fn is_text(start: &[u8]) -> bool {
    let marked = start.starts_with(&[0xff, 0xfe]) || start.starts_with(&[0xfe, 0xff]);
    // A dump's strings may hold control characters.
    let is_utf8 = str::from_utf8(start).err().is_none_or(|error| error.error_len().is_none());
    let is_plain = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace();
    marked || !start.is_empty() && (start.iter().all(is_plain) || is_utf8 && !start.contains(&0))
}

pub fn load(text: impl Read, database: &mut Connection) -> Result<()> {
    tidewell_engine::add_functions(database)?;
    // This lets a vector index be created, for the import to leave out as it does a file's.
    let pure = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    database.create_scalar_function(tidewell_transfer::VECTOR_INDEX_MARK, -1, pure, |_| Ok(Null))?;
    // As in sqlite3, since dumps list tables in any order.
    database.execute_batch("PRAGMA foreign_keys = OFF")?;
    // A dump may come from anyone, and mustn't reach this machine's other files. VACUUM attaches a nameless one.
    database.authorizer(Some(|context: AuthContext<'_>| match context.action {
        AuthAction::Attach { filename: "" } => Authorization::Allow,
        AuthAction::Attach { .. } | AuthAction::Unknown { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    }))?;
    let mut script = Script::new(text);
    while let Some((line, piece)) = script.next()? {
        match piece {
            Piece::Sql(sql) => match run(database, &sql) {
                Err(error) if !is_harmless(&sql, &error) => return Err(error.context(format!("line {line}"))),
                _ => {}
            },
            Piece::Command(command) if command == RECOVERY_OPENING => {}
            Piece::Command(_) => anyhow::bail!("line {line} is a command of the sqlite3 shell, not SQL"),
        }
    }
    ensure!(database.is_autocommit(), "it ends inside a transaction, so it was probably cut short");
    database.execute_batch("PRAGMA writable_schema = RESET")?;
    let objects: i64 = database.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    ensure!(objects > 0, "it creates nothing; a dump that failed ends in ROLLBACK");
    Ok(())
}

/// Whether a statement failed only because SQLite makes its own tables when it needs them. Dumps create those, and
/// fill `sqlite_sequence` even if the last table that used it has been dropped.
pub fn is_harmless(sql: &str, error: &anyhow::Error) -> bool {
    let mut words = tokens(sql).filter(|token| !token.is_any(&["IF", "NOT", "EXISTS"]));
    let [Some(verb), Some(_), Some(table)] = [(); 3].map(|()| words.next()) else { return false };
    let (table, cause) = (table.name(), error.to_string());
    if verb.is("CREATE") {
        ["sqlite_sequence", "sqlite_stat1", "sqlite_stat4"].contains(&&*table)
            && cause.contains("reserved for internal use")
    } else {
        verb.is_any(&["INSERT", "DELETE"])
            && table == "sqlite_sequence"
            && cause == "no such table: sqlite_sequence"
    }
}

fn run(database: &Connection, sql: &str) -> Result<()> {
    let all_rows = || {
        let mut statement = database.prepare(sql)?;
        let mut rows = statement.raw_query();
        while rows.next()?.is_some() {}
        Ok(())
    };
    all_rows().map_err(|error| match error {
        // Its own message would repeat the statement, which may be megabytes.
        rusqlite::Error::SqlInputError { msg, .. } => anyhow::anyhow!("{msg:.300}"),
        error => anyhow::anyhow!("{error}"),
    })
}
