//! Runs a SQL dump into a local database, which is then imported like any other. So a bad dump creates nothing.

use std::collections::{BTreeSet, VecDeque};
use std::io::Read;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::Null;
use rusqlite::{Connection, ErrorCode};
use tidewell_engine::{quoted, tokens};

use super::statements::{Piece, RECOVERY_OPENING, Script};

/// Whether a file that starts so is text, in UTF-8 or UTF-16.
pub fn is_text(start: &[u8]) -> bool {
    let marked = start.starts_with(&[0xff, 0xfe]) || start.starts_with(&[0xfe, 0xff]);
    // A dump's strings may hold control characters.
    let is_utf8 = str::from_utf8(start).err().is_none_or(|error| error.error_len().is_none());
    let is_plain = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace() || *byte == 0;
    let nuls = start.iter().filter(|byte| **byte == 0).count();
    marked || !start.is_empty() && nuls <= start.len() / 2 && (is_utf8 || start.iter().all(is_plain))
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
    let (mut script, mut own_tables) = (Script::new(text), OwnTables::default());
    while let Some((line, piece)) = script.next()? {
        match piece {
            Piece::Sql(sql) => {
                let outcome = own_tables.execute(&sql, async |sql| run(database, sql)).now_or_never();
                outcome.expect("nothing is awaited").with_context(|| format!("line {line}"))?;
            }
            Piece::Command(command) if command == RECOVERY_OPENING => {}
            Piece::Command(_) => anyhow::bail!("line {line} is a command of the sqlite3 shell, not SQL"),
        }
    }
    ensure!(database.is_autocommit(), "it ends inside a transaction, so it was probably cut short");
    database.execute_batch("PRAGMA writable_schema = RESET")?;
    let objects: i64 = database.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    ensure!(objects > 0, "it creates nothing; a dump that failed ends in ROLLBACK");
    reindex_long_reals(database)
}

/// A dump carries a full-text index as it was stored, and an older SQLite indexed only 15 digits of a real number.
fn reindex_long_reals(database: &Connection) -> Result<()> {
    let columns = "SELECT text.name, content.name, field.name FROM sqlite_schema AS text
        JOIN sqlite_schema AS content ON content.name = text.name || '_content' AND content.rootpage > 0
        JOIN pragma_table_info(content.name) AS field WHERE text.sql LIKE 'CREATE VIRTUAL TABLE %USING%fts%'";
    let columns: Vec<(String, String, String)> =
        database.prepare(columns)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    let mut stale = BTreeSet::new();
    for (table, content, column) in columns {
        let (content, it) = (quoted(&content), quoted(&column));
        let differs = format!("typeof({it}) = 'real' AND {it} || '' != printf('%!.15g', {it})");
        if database.prepare(&format!("SELECT 1 FROM {content} WHERE {differs}"))?.exists([])? {
            stale.insert(table);
        }
    }
    for table in stale {
        // One that is sound stays as it is, and so does one that needs a tokenizer which we lack.
        let command = |word| {
            database.execute_batch(&format!("INSERT INTO {0} ({0}) VALUES ('{word}')", quoted(&table)))
        };
        if command("integrity-check")
            .is_err_and(|error| error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt))
        {
            command("rebuild").with_context(|| format!("can't rebuild the full-text table {table:?}"))?;
            eprintln!(
                "note: the full-text table {table:?} was indexed again, as SQLite now writes more digits of a real"
            );
        }
    }
    Ok(())
}

/// Sees to a dump's statements on the tables that SQLite makes by itself, when it needs them.
///
/// Dumps create those. They also fill `sqlite_sequence` before the first table that uses it, or after the last is gone.
#[derive(Default)]
pub struct OwnTables {
    /// What is to be done to `sqlite_sequence` as soon as it exists.
    waiting: VecDeque<String>,
}

impl OwnTables {
    pub async fn execute<T: Default>(
        &mut self,
        sql: &str,
        mut run: impl AsyncFnMut(&str) -> Result<T>,
    ) -> Result<T> {
        let mut words = tokens(sql).filter(|token| !token.is_any(&["IF", "NOT", "EXISTS"]));
        let [Some(verb), Some(_), Some(table)] = [(); 3].map(|()| words.next()) else {
            return run(sql).await;
        };
        let is_own = ["sqlite_sequence", "sqlite_stat1", "sqlite_stat4"].contains(&&*table.name());
        let is_early = |error: &anyhow::Error| error.to_string() == "no such table: sqlite_sequence";
        let result = match run(sql).await {
            Err(error)
                if is_own && verb.is("CREATE") && error.to_string().contains("reserved for internal use") =>
            {
                T::default()
            }
            Err(error) if is_own && verb.is_any(&["INSERT", "DELETE"]) && is_early(&error) => {
                self.waiting.push_back(sql.into());
                T::default()
            }
            outcome => outcome?,
        };
        while verb.is("CREATE")
            && let Some(early) = self.waiting.front()
        {
            match run(early).await {
                Err(error) if is_early(&error) => break,
                outcome => outcome.context("an earlier statement on sqlite_sequence")?,
            };
            self.waiting.pop_front();
        }
        Ok(result)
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
