//! The rows of `sqlite_schema`.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode};
use tidewell_sql_text::tokens;
use tidewell_sqlite_file::fields;

use super::index::{Rules, rules};
use super::{Header, damaged};
use crate::Error;
use crate::job::{abandonment, confine, share_of_sql};

/// A compute must load the schema within a statement's time limit. Parsing can take the square of the text's length.
const LOAD_TIME_MAX: Duration = Duration::from_secs(60);
/// A parsed schema can take fifty times its text. This is room for thousands of tables.
const USUAL_BYTES_MAX: u64 = 32 << 20;
/// As much as a compute lets one connection take. Such schemas load one at a time.
const LARGE_BYTES_MAX: u64 = 576 << 20;
/// SQLite forgets an interrupt that comes between two statements, so one is sent this often.
const INTERRUPT_EVERY: Duration = Duration::from_millis(20);
static LARGE_TURN: Mutex<()> = Mutex::new(());
/// How SQLite says that the schema's rows don't fit together.
const CONTRADICTIONS: [&str; 4] = ["invalid rootpage", "orphan index", "already", "no such table"];

#[derive(Clone)]
pub struct SchemaRow {
    pub kind: String,
    pub name: String,
    pub(crate) table: String,
    /// Zero for a view, a trigger or a virtual table.
    pub root: u32,
    /// Empty for an index that a constraint implies.
    pub sql: String,
}

impl SchemaRow {
    /// That of a virtual table, in lower case.
    pub fn module(&self) -> Option<String> {
        (self.kind == "table" && self.root == 0).then_some(())?;
        Some(tokens(&self.sql).skip_while(|token| !token.is("USING")).nth(1)?.name().to_ascii_lowercase())
    }

    pub fn parse(record: &[u8], encoding: u32) -> Option<Self> {
        let (header_bytes, fields) = fields(record)?;
        let mut body = &record[header_bytes..];
        let mut fields = fields.map(|(kind, bytes)| Some((kind, body.split_off(..bytes as usize)?)));
        let [kind, name, table, root, sql] = [(); 5].map(|()| fields.next().flatten());
        let root = match root? {
            (9, _) => 1,
            (0..=6 | 8, bytes) => {
                bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)).try_into().ok()?
            }
            _ => return None,
        };
        let text = |field: Option<(u64, &[u8])>| Some(decode(field?.1, encoding));
        Some(Self { kind: text(kind)?, name: text(name)?, table: text(table)?, root, sql: text(sql)? })
    }
}

fn decode(bytes: &[u8], encoding: u32) -> String {
    let unit = match encoding {
        2 => u16::from_le_bytes,
        3 => u16::from_be_bytes,
        _ => return String::from_utf8_lossy(bytes).into(),
    };
    String::from_utf16_lossy(&bytes.as_chunks().0.iter().copied().map(unit).collect::<Vec<_>>())
}

/// Gives the rules of each tree. Refuses a schema that SQLite can't load, since no statement would work on it.
pub fn load(rows: &[SchemaRow], header: &Header) -> Result<HashMap<String, Rules>, Error> {
    let mut all = HashMap::new();
    for (name, rules) in with_schema(rows, |blank| rules(blank, rows, header))? {
        // SQLite overlooks some such rows, such as one that calls a constraint's index a table.
        if all.insert(name.clone(), rules).is_some() {
            return Err(damaged(format!("its schema names {name:.100} twice")));
        }
    }
    Ok(all)
}

/// Loads a schema for `ask` to look into. It may keep its thread for minutes, unless its caller goes.
///
/// SQLite sees only the rows' text. They are put in a blank database, with blank pages for their roots.
pub fn with_schema<T>(
    rows: &[SchemaRow],
    ask: impl Fn(&Connection) -> rusqlite::Result<T>,
) -> Result<T, Error> {
    let abandoned = abandonment();
    let load = || {
        let blank = Connection::open_in_memory()?;
        tidewell_sql_functions::add_functions(&blank)?;
        let ((_loading, ended), interrupter) = (mpsc::channel::<()>(), blank.get_interrupt_handle());
        let (abandoned, deadline) = (abandoned.clone(), Instant::now() + LOAD_TIME_MAX);
        std::thread::spawn(move || {
            while ended.recv_timeout(INTERRUPT_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                if abandoned.is_cancelled() || Instant::now() > deadline {
                    interrupter.interrupt();
                }
            }
        });
        blank.execute_batch(
            "PRAGMA page_size = 512; CREATE TABLE filler (bytes); PRAGMA writable_schema = ON",
        )?;
        blank.execute("INSERT INTO filler VALUES (zeroblob(512 * ?))", [rows.len() as i64 + 2])?;
        blank.execute("DELETE FROM sqlite_schema", [])?;
        let mut insert = blank.prepare("INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, nullif(?, ''))")?;
        for (blank_root, row) in (3..).zip(rows) {
            let root = if row.root == 0 { 0 } else { blank_root };
            insert.execute((&row.kind, &row.name, &row.table, root, &row.sql))?;
        }
        blank.execute_batch("PRAGMA writable_schema = RESET")?;
        blank.prepare("SELECT name FROM sqlite_schema")?;
        ask(&blank)
    };
    let loaded = match confine(USUAL_BYTES_MAX, load)? {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) => {
            let _turn = loop {
                match LARGE_TURN.try_lock_for(INTERRUPT_EVERY) {
                    _ if abandoned.is_cancelled() => return Err(Error::abandoned()),
                    Some(turn) => break turn,
                    None => {}
                }
            };
            confine(LARGE_BYTES_MAX, load)?
        }
        loaded => loaded,
    };
    loaded.map_err(|error| refusal(rows, &error))
}

/// A definition that SQLite refuses may be sound in the program that wrote it. Rows that contradict each other are not.
fn refusal(rows: &[SchemaRow], error: &rusqlite::Error) -> Error {
    if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) {
        // A team may take only as much as it leaves free.
        let mib = LARGE_BYTES_MAX.min(share_of_sql().1 / 2) >> 20;
        return Error::Invalid(format!("the database's schema takes over {mib} MiB of memory to load"));
    }
    if error.sqlite_error_code() == Some(ErrorCode::OperationInterrupted) {
        return Error::Invalid(format!("the database's schema takes over {LOAD_TIME_MAX:?} to load"));
    }
    let message = error.to_string();
    let named = message.strip_prefix("malformed database schema (").and_then(|rest| rest.split_once(") - "));
    let Some((name, cause)) = named.filter(|(_, cause)| !CONTRADICTIONS.iter().any(|it| cause.contains(it)))
    else {
        return damaged(format!("{message:.300}"));
    };
    let sql = rows.iter().find(|row| row.name == name).map_or("", |row| &row.sql);
    Error::Invalid(if tokens(sql).zip(tokens(sql).skip(1)).any(|(a, b)| a.is("RANDOM") && b.is("ROWID")) {
        format!(
            "table {name:.100} has libSQL's RANDOM ROWID, which SQLite lacks: take those words out of a dump, and import that"
        )
    } else {
        format!(
            "SQLite {} refuses the definition of {name:.100} ({cause:.200}). If it needs another dialect or an extension, \
             change it in a dump, and import that. It reads: {sql:.300}",
            rusqlite::version()
        )
    })
}
