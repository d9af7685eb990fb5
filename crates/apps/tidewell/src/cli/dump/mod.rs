//! Runs a SQL dump into a local database, which is then imported like any other. So a bad dump creates nothing.

mod collations;
mod reals;
mod rowids;

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use reals::Literals;
pub use reals::{Printer, has_fifteen_digits};
use rowids::Filled;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::Null;
use rusqlite::{Connection, Row};
use tidewell_sql_text::pragmas::pragma_refusal;
use tidewell_sql_text::tokens;
use tidewell_sqlite_file::Digits;

use super::encoding::{RECOVERY_OPENING, is_marked_utf16};
use super::statements::{Piece, Script};

/// Whether a file that starts so is text, in UTF-8 or UTF-16.
pub fn is_text(start: &[u8]) -> bool {
    let marked = is_marked_utf16(start);
    // A dump's strings may hold control characters.
    let is_utf8 = str::from_utf8(start).err().is_none_or(|error| error.error_len().is_none());
    let is_plain = |byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace() || *byte == 0;
    let nuls = start.iter().filter(|byte| **byte == 0).count();
    marked || !start.is_empty() && nuls <= start.len() / 2 && (is_utf8 || start.iter().all(is_plain))
}

pub const FROM_CSV: &str = "Tidewell imports SQLite files and SQL dumps, so make a SQLite file of the rows first, with \
    `sqlite3 rows.db '.import --csv FILE TABLE'`, and then run `tidewell db import NAME rows.db`";

/// Whether a text that doesn't load is a table of values, by its name or by a first line that has several and is no SQL.
pub fn is_csv(path: &Path, start: &[u8]) -> bool {
    const OPENINGS: [&str; 12] = [
        "pragma ", "begin;", "begin ", "create ", "insert ", "drop ", "delete ", "set ", "select ", "--",
        "/*", ".",
    ];
    let text = encoding_rs::UTF_8.decode(start).0.to_lowercase();
    let line = text.trim_start().lines().next().unwrap_or_default();
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("csv") || it.eq_ignore_ascii_case("tsv"))
        || !OPENINGS.iter().any(|opening| line.starts_with(opening))
            && !line.contains('\0')
            && !line.ends_with([';', '('])
            && line.contains([',', ';', '\t'])
}

/// The digits that one of Tidewell's own dumps names among its first statements.
pub fn stated_digits(text: impl Read) -> Result<Option<Digits>> {
    let mut script = Script::new(text)?;
    while let Some((_, Piece::Sql(sql))) = script.next()?
        && tokens(&sql).next().is_some_and(|verb| verb.is_any(&["PRAGMA", "BEGIN"]))
    {}
    Ok(script.stated_digits())
}

pub fn load(
    text: impl Read,
    database: &mut Connection,
    digits: Digits,
    printer: Option<Printer>,
) -> Result<Filled> {
    tidewell_sqlite::use_digits(database, digits);
    tidewell_sql_functions::add_functions(database)?;
    database.collation_needed(collations::stand_in)?;
    // The import builds each vector index afresh, so its entries here needn't take any room.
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
    let (mut script, mut filled) = (Script::new(text)?, Filled::default());
    let (mut literals, mut has_committed) =
        ((digits != Digits::Seventeen).then(|| Literals::new(printer)), false);
    while let Some((line, piece)) = script.next()? {
        match piece {
            Piece::Sql(sql) => {
                if let Some(why) = pragma_refusal(&sql) {
                    anyhow::bail!("line {line}: {why}");
                }
                filled.note(&sql);
                has_committed = tokens(&sql).accept("COMMIT");
                let outcome =
                    with_own_tables(&sql, async |sql| run(database, literals.as_mut(), sql)).now_or_never();
                collations::check_unused()
                    .and(outcome.expect("nothing is awaited"))
                    .with_context(|| format!("line {line}"))?;
            }
            Piece::Command(command) if command == RECOVERY_OPENING => {}
            Piece::Command(_) => anyhow::bail!("line {line} is a command of the sqlite3 shell, not SQL"),
        }
    }
    ensure!(database.is_autocommit(), "it ends inside a transaction, so it was probably cut short");
    database.execute_batch("PRAGMA writable_schema = RESET")?;
    let objects: i64 = database.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    literals.map(Literals::check).transpose()?;
    ensure!(objects > 0 || has_committed, "it creates nothing; a dump that failed ends in ROLLBACK");
    if objects == 0 {
        // SQLite has yet to write its file's first page.
        database.execute_batch("VACUUM")?;
    }
    Ok(filled)
}

/// Due after a load. A dump carries virtual tables as they were stored, which may not suit the rows as they are now.
pub fn mend_indexes(database: &Connection, filled: &Filled) -> Result<()> {
    reals::reindex_long_reals(database)?;
    rowids::mend(database, filled)
}

/// Leaves out a row whose text isn't UTF-8, since no SQL could name that.
fn rows<T>(database: &Connection, sql: &str) -> Result<Vec<T>>
where
    T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
{
    let mut query = database.prepare(sql)?;
    Ok(query
        .query_map([], |row| Ok(T::try_from(row).ok()))?
        .filter_map(Result::transpose)
        .collect::<Result<_, _>>()?)
}

/// Only a table with AUTOINCREMENT makes `sqlite_sequence`, which then outlasts it.
const MAKE_SEQUENCE: [&str; 4] = [
    "SAVEPOINT tidewell_sequence",
    "CREATE TABLE main.tidewell_sequence (id INTEGER PRIMARY KEY AUTOINCREMENT)",
    "DROP TABLE main.tidewell_sequence",
    "RELEASE tidewell_sequence",
];

/// SQLite would use a table's first counter, which is only the highest id that its rows have.
const KEEP_HIGHEST_COUNTERS: &str = "DELETE FROM main.sqlite_sequence WHERE rowid NOT IN
    (SELECT kept FROM (SELECT rowid AS kept, max(seq + 0) FROM main.sqlite_sequence GROUP BY name))";

/// Runs a dump's statement, which may be on one of the tables that SQLite makes by itself, when it needs them.
///
/// Dumps create those. They also fill `sqlite_sequence` before the first table that uses it, or after the last is gone,
/// or without emptying it first.
pub async fn with_own_tables<T: Default>(
    sql: &str,
    mut run: impl AsyncFnMut(&str) -> Result<T>,
) -> Result<T> {
    let result = making_own_tables(sql, &mut run).await?;
    if inserted_table(sql).is_some_and(|table| table == "sqlite_sequence") {
        run(KEEP_HIGHEST_COUNTERS).await?;
    }
    Ok(result)
}

/// In lower case.
fn inserted_table(sql: &str) -> Option<String> {
    tokens(sql).next().filter(|verb| verb.is_any(&["INSERT", "REPLACE"]))?;
    tidewell_sql_text::inserted_table(sql)
}

async fn making_own_tables<T: Default>(sql: &str, run: &mut impl AsyncFnMut(&str) -> Result<T>) -> Result<T> {
    let mut words = tokens(sql).filter(|token| !token.is_any(&["IF", "NOT", "EXISTS"]));
    let [Some(verb), Some(_), Some(table)] = [(); 3].map(|()| words.next()) else {
        return run(sql).await;
    };
    let is_own = ["sqlite_sequence", "sqlite_stat1", "sqlite_stat4"].contains(&&*table.name());
    let is_early = |error: &anyhow::Error| error.to_string() == "no such table: sqlite_sequence";
    match run(sql).await {
        Err(error)
            if is_own && verb.is("CREATE") && error.to_string().contains("reserved for internal use") =>
        {
            Ok(T::default())
        }
        Err(error) if is_own && verb.is("DELETE") && is_early(&error) => Ok(T::default()),
        Err(error) if is_own && verb.is("INSERT") && is_early(&error) => {
            for sql in MAKE_SEQUENCE {
                run(sql).await?;
            }
            run(sql).await
        }
        outcome => outcome,
    }
}

fn run(database: &Connection, literals: Option<&mut Literals>, sql: &str) -> Result<()> {
    let (sql, values) = match (inserted_table(sql), literals) {
        // libSQL's `VACUUM` repeats its rows.
        (Some(table), _) if table == tidewell_transfer::LIBSQLS_VECTOR_TABLE => return Ok(()),
        (Some(_), Some(literals)) => literals.bind_misread(database, sql)?,
        _ => (sql.into(), Vec::new()),
    };
    let all_rows = || {
        let mut statement = database.prepare(&sql)?;
        for (index, value) in (1..).zip(&values) {
            statement.raw_bind_parameter(index, value)?;
        }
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
