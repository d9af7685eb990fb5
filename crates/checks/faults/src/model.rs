//! The workload's tables, as SQL and as plain Rust.
//!
//! Every write adds a row to `journal` that names the write before it, so a state spells out its own history.
//! It also changes ranges of `cell`, where each new value depends on the old one. A lost, repeated, reordered or
//! partial write, or one stale page, therefore shows in every later digest of those cells.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::statement::Statement;

pub const KEYS: u64 = 1024;
pub const PAD_BYTES_MAX: u64 = 12_000;
pub(crate) const MODULUS: u64 = 2_147_483_647;
/// The message with which a write fails if its name has come to mean another database.
pub const ANOTHER_LIFE: &str = "another life";

/// Gives each cell in `keys` a new value and a pad of `bytes`, or deletes them if `bytes` is 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub keys: Range<u64>,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub cells: u64,
    pub sum: u64,
    pub bytes: u64,
    /// Cells whose pad or index entry doesn't fit their value.
    pub bad: u64,
}

/// A value, and the length of its pad. An absent cell is all zeros.
pub type Cell = (u64, u64);

pub struct Cells(pub Vec<Cell>);

impl Default for Cells {
    fn default() -> Self {
        Self(vec![(0, 0); KEYS as usize])
    }
}

impl Cells {
    /// Applies a change, and tells `overwritten` what each cell held.
    pub fn apply(&mut self, op: Op, change: &Change, mut overwritten: impl FnMut(usize, Cell)) {
        for key in change.keys.clone() {
            let cell = &mut self.0[key as usize];
            overwritten(key as usize, *cell);
            *cell =
                if change.bytes == 0 { (0, 0) } else { ((cell.0 * 31 + op + key) % MODULUS, change.bytes) };
        }
    }

    pub fn digest(&self, keys: Range<u64>) -> Digest {
        let mut digest = Digest::default();
        for key in keys {
            let (value, bytes) = self.0[key as usize];
            digest.cells += u64::from(bytes > 0);
            digest.sum += value * (key + 1) % MODULUS;
            digest.bytes += bytes;
        }
        digest
    }
}

/// A pad is a slice of one random blob, so it doesn't compress, and yet SQL can verify it.
pub(crate) fn pad(value: &str, bytes: &str) -> String {
    format!("substr((SELECT bytes FROM noise), {value} % 20000 + 1, {bytes})")
}

const NOISE: [&str; 3] = [
    "CREATE TABLE IF NOT EXISTS noise (one INTEGER PRIMARY KEY, bytes)",
    "INSERT OR IGNORE INTO noise VALUES (1, randomblob(32768))",
    "CREATE TABLE IF NOT EXISTS ballast (k INTEGER PRIMARY KEY, v, pad)",
];

/// Replaces the ballast: bulk that is outside the model, and that an audit verifies by itself.
pub fn ballast(op: Op, rows: u64) -> [Statement; 2] {
    let fill = format!(
        "WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT {rows})
         INSERT INTO ballast SELECT k, k + {op}, {} FROM n",
        pad(&format!("(k + {op})"), &PAD_BYTES_MAX.to_string())
    );
    ["DELETE FROM ballast", &fill].map(Statement::new)
}

/// A SQLite file with nothing but ballast, to be imported and then given the [`schema`].
pub fn file(page_bytes: u64, auto_vacuum: bool, rows: u64) -> anyhow::Result<Vec<u8>> {
    let [_, fill] = ballast(0, rows);
    file_of(page_bytes, auto_vacuum, &fill.sql)
}

pub fn file_of(page_bytes: u64, auto_vacuum: bool, fill: &str) -> anyhow::Result<Vec<u8>> {
    let file = tempfile::NamedTempFile::new()?;
    let settings = format!("PRAGMA page_size = {page_bytes}; PRAGMA auto_vacuum = {}", u8::from(auto_vacuum));
    let script = [&settings, "PRAGMA synchronous = OFF", &NOISE.join(";"), fill].join(";");
    rusqlite::Connection::open(&file)?.execute_batch(&script)?;
    Ok(std::fs::read(file)?)
}

pub(crate) fn numbers() -> [String; 2] {
    let fill = format!(
        "WITH RECURSIVE n(k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM n LIMIT {KEYS})
         INSERT OR IGNORE INTO number SELECT k FROM n"
    );
    ["CREATE TABLE IF NOT EXISTS number (k INTEGER PRIMARY KEY)".into(), fill]
}

/// Sets up an empty database. Run twice, it changes nothing the second time.
pub fn schema(life: Life) -> Vec<Statement> {
    let (new_pad, [numbers, fill_numbers]) = (pad("v", "NEW.bytes"), numbers());
    let statements = [
        "CREATE TABLE IF NOT EXISTS identity (one INTEGER PRIMARY KEY, life)",
        &format!("INSERT OR IGNORE INTO identity VALUES (1, {life})"),
        &numbers,
        &fill_numbers,
        "CREATE TABLE IF NOT EXISTS cell (k INTEGER PRIMARY KEY, v, pad)",
        "CREATE INDEX IF NOT EXISTS cell_v ON cell (v)",
        "CREATE TABLE IF NOT EXISTS journal (position INTEGER PRIMARY KEY, parent, life, op, low, high, bytes)",
        "CREATE VIEW IF NOT EXISTS change (life, op, low, high, bytes) AS SELECT 0, 0, 0, 0, 0",
        &format!(
            "CREATE TRIGGER IF NOT EXISTS apply INSTEAD OF INSERT ON change BEGIN
               SELECT RAISE(ABORT, '{ANOTHER_LIFE}') FROM identity WHERE life != NEW.life;
               DELETE FROM cell WHERE NEW.bytes = 0 AND k >= NEW.low AND k < NEW.high;
               INSERT OR REPLACE INTO cell SELECT k, v, {new_pad} FROM (
                 SELECT k, (coalesce(v, 0) * 31 + NEW.op + k) % {MODULUS} AS v
                 FROM number LEFT JOIN cell USING (k) WHERE NEW.bytes > 0 AND k >= NEW.low AND k < NEW.high);
             END"
        ),
        "CREATE TRIGGER IF NOT EXISTS first_change AFTER INSERT ON journal BEGIN
           INSERT INTO change VALUES (NEW.life, NEW.op, NEW.low, NEW.high, NEW.bytes);
         END",
        "CREATE VIEW IF NOT EXISTS doomed (position, life, op, low, high, bytes, report) AS SELECT 0, 0, 0, 0, 0, 0, 0",
        "CREATE TRIGGER IF NOT EXISTS doom INSTEAD OF INSERT ON doomed BEGIN
           INSERT INTO journal VALUES (NEW.position, 0, NEW.life, NEW.op, NEW.low, NEW.high, NEW.bytes);
           SELECT RAISE(ABORT, NEW.report);
         END",
        "CREATE VIEW IF NOT EXISTS unplaced (position, parent, life, op, low, high, bytes) AS SELECT 0, 0, 0, 0, 0, 0, 0",
        "CREATE TRIGGER IF NOT EXISTS place INSTEAD OF INSERT ON unplaced BEGIN
           INSERT INTO journal VALUES (NEW.position, NEW.parent, NEW.life, NEW.op, NEW.low, NEW.high, NEW.bytes);
         END",
        "CREATE TABLE IF NOT EXISTS receipt (id INTEGER PRIMARY KEY AUTOINCREMENT, op UNIQUE, luck, told_id, told_luck)",
    ];
    NOISE.into_iter().chain(statements).map(Statement::new).collect()
}

/// Gives a branch or copy a life of its own. Run twice, it changes nothing the second time.
pub fn adopt(life: Life, source: Life) -> Vec<Statement> {
    vec![Statement::with("UPDATE identity SET life = ?1 WHERE life = ?2", [life, source])]
}

pub(crate) const INTEGRITY: &str = "(SELECT group_concat(integrity_check) FROM pragma_integrity_check)";
const LAST_OP: &str = "coalesce((SELECT op FROM journal ORDER BY position DESC LIMIT 1), 0)";

/// One statement for each change. The first also writes the journal, and returns its row.
pub fn write(life: Life, op: Op, changes: &[Change]) -> Vec<Statement> {
    let first = format!(
        "INSERT INTO journal VALUES (tidewell_position() + 1, {LAST_OP}, ?1, ?2, ?3, ?4, ?5)
         RETURNING json_object('position', position, 'op', op, 'parent', parent)"
    );
    let statement = |(index, change): (usize, &Change)| {
        let sql = if index == 0 { &first } else { "INSERT INTO change VALUES (?1, ?2, ?3, ?4, ?5)" };
        Statement::with(sql, [life, op, change.keys.start, change.keys.end, change.bytes])
    };
    changes.iter().enumerate().map(statement).collect()
}

/// As [`write`], but no answer depends on the position.
pub fn unplaced_write(life: Life, op: Op, changes: &[Change]) -> Vec<Statement> {
    let mut statements = write(life, op, changes);
    statements[0].sql =
        format!("INSERT INTO unplaced VALUES (tidewell_position() + 1, {LAST_OP}, ?1, ?2, ?3, ?4, ?5)");
    statements
}

/// Returns its new rowid and a random number, as a JSON array.
pub fn receipt(op: Op) -> Statement {
    Statement::with(
        "INSERT INTO receipt (op, luck) VALUES (?1, abs(random())) RETURNING json_array(id, luck)",
        [op],
    )
}

/// Stores what [`receipt`] returned, for an audit to compare.
pub fn countersign(op: Op, [id, luck]: [u64; 2]) -> Statement {
    Statement::with("UPDATE receipt SET told_id = ?2, told_luck = ?3 WHERE op = ?1", [op, id, luck])
}

/// Makes a change, and then fails. Its message is the position and state that it saw, as a JSON array.
pub fn doomed_write(life: Life, op: Op, change: &Change) -> Statement {
    let sql = format!(
        "INSERT INTO doomed VALUES (tidewell_position() + 1, ?1, ?2, ?3, ?4, ?5,
           json_array(tidewell_position(), {LAST_OP}))"
    );
    Statement::with(&sql, [life, op, change.keys.start, change.keys.end, change.bytes])
}

/// Has a query run as part of a write that changes nothing.
pub fn as_empty_write(query: Statement) -> Statement {
    Statement { sql: format!("UPDATE identity SET life = life RETURNING ({})", query.sql), ..query }
}

/// Has a query run only after rows that outweigh every buffer on their way to the client.
pub fn after_padding(query: Statement) -> Statement {
    let padding = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 400)
        SELECT hex(zeroblob(50000)) FROM n";
    Statement { sql: format!("{padding} UNION ALL {}", query.sql), ..query }
}

/// One statement that returns a [`Seen`](crate::record::Seen) and the database's life, as JSON.
///
/// It returns the journal back to position `known` and a little further, so that the record holds the whole
/// history of every state that anyone saw, unanswered writes included.
pub fn view(keys: Range<u64>, known: u64, audit: bool) -> Statement {
    let digest = digest(&keys).sql;
    let right_ballast = pad("v", &PAD_BYTES_MAX.to_string());
    let audit = match audit {
        true => format!(
            "SELECT json_object('writes', count(*), 'op_sum', coalesce(sum(op), 0),
               'integrity', {INTEGRITY}
                 || (SELECT iif(sum(pad IS NOT {right_ballast}) OR count(*) != max(k) OR min(v - k) != max(v - k),
                   ', but the ballast is wrong', '') FROM ballast)
                 || (SELECT iif(sum(id IS NOT told_id OR luck IS NOT told_luck), ', but a receipt is wrong', '')
                   FROM receipt)) FROM journal"
        ),
        false => "NULL".into(),
    };
    let sql = format!(
        "SELECT json_object(
           'life', (SELECT life FROM identity), 'position', tidewell_position(), 'state', {LAST_OP},
           'keys', json_object('start', ?1, 'end', ?2), 'audit', json(({audit})),
           'links', json((SELECT json_group_array(json_object('position', position, 'op', op, 'parent', parent))
             FROM (SELECT * FROM journal ORDER BY position DESC LIMIT 16 + max(0, tidewell_position() - ?3)))),
           'digest', json(({digest})))"
    );
    Statement::with(&sql, [keys.start, keys.end, known])
}

/// One statement that returns a [`Digest`], as JSON.
pub fn digest(keys: &Range<u64>) -> Statement {
    let right_pad = pad("c.v", "length(c.pad)");
    let sql = format!(
        "SELECT json_object(
           'cells', count(*), 'sum', coalesce(sum(v * (k + 1) % {MODULUS}), 0),
           'bytes', coalesce(sum(length(pad)), 0),
           'bad', coalesce(sum(pad IS NOT {right_pad}
             OR NOT EXISTS (SELECT 1 FROM cell i INDEXED BY cell_v WHERE i.v = c.v AND i.k = c.k)), 0))
         FROM cell c WHERE k >= ?1 AND k < ?2"
    );
    Statement::with(&sql, [keys.start, keys.end])
}

/// Names one write. It also names the state which that write leaves, and 0 names the empty state.
pub type Op = u64;

/// Names a database from its creation to its deletion. One name may have many lives.
pub type Life = u64;
