//! The tables that make a database large: about 30 MB, read by joins through every kind of index.
//!
//! Each cell has a reader, who has loans of books, each with a note. Triggers replace all of those whenever the cell
//! changes, with rows that follow from its key and value alone. So the model of the cells also says what any join must
//! give. One reader's rows lie far apart, and their keys change, so that a cold join needs many pages and whatever
//! was noted about their places goes stale.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::model::{self, Cells, KEYS, MODULUS, pad};
use crate::statement::Statement;

const LOANS_MIN: u64 = 12;
const LOANS_SPREAD: u64 = 16;

/// What a join gave for the readers in `keys`, taking the newest `limit` loans.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Joined {
    pub keys: Range<u64>,
    pub limit: u64,
    pub rows: u64,
    pub sum: u64,
    /// Rows whose pads or values don't fit each other.
    pub bad: u64,
}

impl Joined {
    pub fn expected(&self, cells: &Cells) -> Self {
        let loans = |key: u64| {
            let value = cells.0[key as usize].0;
            (0..LOANS_MIN + value % LOANS_SPREAD).map(move |number| (number * KEYS + key, value))
        };
        let mut loans: Vec<_> = self.keys.clone().flat_map(loans).collect();
        loans.sort_unstable_by(|a, b| b.cmp(a));
        loans.truncate(self.limit as usize);
        let sum = loans.iter().map(|(id, value)| (value + 1) * (id + 1) % MODULUS).sum();
        Self { rows: loans.len() as u64, sum, bad: 0, ..self.clone() }
    }
}

/// One book in sixteen overflows its page.
fn book_pad(value: &str, id: &str) -> String {
    pad(&format!("({value} + {id})"), &format!("iif(({value} + {id} / {KEYS}) % 16 = 0, 5000, 500)"))
}

/// Makes and fills the tables. Run twice, it changes nothing the second time.
fn tables() -> Vec<String> {
    let loans = "FROM loan WHERE reader = NEW.k";
    vec![
        "CREATE TABLE IF NOT EXISTS reader (id INTEGER PRIMARY KEY, handle TEXT UNIQUE, v, pad)".into(),
        "CREATE TABLE IF NOT EXISTS loan (id INTEGER PRIMARY KEY, reader INTEGER, isbn TEXT, v, pad)".into(),
        "CREATE INDEX IF NOT EXISTS loan_reader ON loan (reader)".into(),
        "CREATE TABLE IF NOT EXISTS book (isbn TEXT PRIMARY KEY, v, pad)".into(),
        "CREATE TABLE IF NOT EXISTS note (isbn TEXT PRIMARY KEY, v, pad) WITHOUT ROWID".into(),
        "CREATE VIEW IF NOT EXISTS restock (k, v) AS SELECT 0, 0".into(),
        format!(
            "CREATE TRIGGER IF NOT EXISTS lend INSTEAD OF INSERT ON restock BEGIN
               DELETE FROM book WHERE isbn IN (SELECT isbn {loans});
               DELETE FROM note WHERE isbn IN (SELECT isbn {loans});
               DELETE {loans};
               INSERT OR REPLACE INTO reader VALUES (NEW.k, 'reader-' || NEW.k, NEW.v, {});
               INSERT INTO loan SELECT id, NEW.k, printf('%08x-%d', (NEW.v + id) * 2654435761 % 4294967296, id), NEW.v, {}
                 FROM (SELECT k * {KEYS} + NEW.k AS id FROM number WHERE k < {LOANS_MIN} + NEW.v % {LOANS_SPREAD});
               INSERT INTO book SELECT isbn, v, {} {loans};
               INSERT INTO note SELECT isbn, v, {} {loans};
             END",
            pad("NEW.v", "2000"),
            pad("NEW.v", "400"),
            book_pad("v", "id"),
            pad("v", "150"),
        ),
        "INSERT INTO restock SELECT k, 0 FROM number WHERE k NOT IN (SELECT id FROM reader)".into(),
    ]
}

/// Follows the [`model::schema`], in a database that is empty or was imported from [`file`].
pub fn schema() -> Vec<Statement> {
    let follow = [
        "CREATE TRIGGER IF NOT EXISTS put AFTER INSERT ON cell BEGIN INSERT INTO restock VALUES (NEW.k, NEW.v); END",
        "CREATE TRIGGER IF NOT EXISTS taken AFTER DELETE ON cell BEGIN INSERT INTO restock VALUES (OLD.k, 0); END",
    ];
    tables().iter().map(String::as_str).chain(follow).map(Statement::new).collect()
}

/// A SQLite file with the tables as they are while there is no cell.
pub fn file(page_bytes: u64) -> anyhow::Result<Vec<u8>> {
    model::file_of(page_bytes, false, &[model::numbers().join(";"), tables().join(";")].join(";"))
}

/// Has an audit read each table in its own order, since `integrity_check` would fetch a page for each row.
/// That is left to exports.
pub fn with_scans(audit: Statement) -> Statement {
    Statement { sql: audit.sql.replace(model::INTEGRITY, &scans()), ..audit }
}

fn scans() -> String {
    let value = |key: &str| format!("coalesce((SELECT v FROM cell WHERE k = {key} % {KEYS}), 0)");
    let loans = format!("(SELECT sum({LOANS_MIN} + v % {LOANS_SPREAD}) FROM reader)");
    let tables = [
        ("reader", "id", KEYS.to_string(), pad("v", "2000")),
        ("loan", "id", loans.clone(), pad("v", "400")),
        ("book", "substr(isbn, 10)", loans.clone(), book_pad("v", "substr(isbn, 10)")),
        ("note", "substr(isbn, 10)", loans, pad("v", "150")),
    ];
    let scan = |(table, id, rows, pad): (&str, &str, String, String)| {
        let wrong = format!("count(*) != {rows} OR sum(v != {} OR pad IS NOT {pad})", value(id));
        format!(" || (SELECT iif({wrong}, ', but a {table} is wrong', '') FROM {table})")
    };
    format!("'ok'{}", tables.map(scan).concat())
}

/// One statement that returns a [`Joined`], as JSON. A single reader is sought through an index, as applications do.
pub fn join(keys: Range<u64>, limit: u64) -> Statement {
    let Range { start, end } = keys;
    let readers = match end - start {
        1 => format!("r.handle = 'reader-{start}'"),
        _ => format!("r.id >= {start} AND r.id < {end}"),
    };
    Statement::new(&format!(
        "SELECT json_object('keys', json_object('start', {start}, 'end', {end}), 'limit', {limit},
           'rows', count(*), 'sum', coalesce(sum((v + 1) * (id + 1) % {MODULUS}), 0), 'bad', coalesce(sum(bad), 0))
         FROM (SELECT l.id, b.v, r.v != b.v OR l.v != b.v OR n.v != b.v
             OR r.pad IS NOT {} OR l.pad IS NOT {} OR b.pad IS NOT {} OR n.pad IS NOT {} AS bad
           FROM reader r JOIN loan l ON l.reader = r.id JOIN book b ON b.isbn = l.isbn JOIN note n ON n.isbn = l.isbn
           WHERE {readers} ORDER BY l.id DESC LIMIT {limit})",
        pad("b.v", "2000"),
        pad("b.v", "400"),
        book_pad("b.v", "l.id"),
        pad("b.v", "150"),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Change;

    #[test]
    fn sqlite_and_the_model_agree_on_every_join_and_scan_until_a_row_is_spoilt() {
        let db = rusqlite::Connection::open_in_memory().unwrap();
        for statement in model::schema(1).into_iter().chain(schema()) {
            db.execute_batch(&statement.sql).unwrap();
        }
        let mut cells = Cells::default();
        for (op, keys, bytes) in [(7, 0..9, 10), (8, 5..7, 0), (9, 2..6, 99)] {
            let sql = format!("INSERT INTO change VALUES (1, {op}, {}, {}, {bytes})", keys.start, keys.end);
            db.execute_batch(&sql).unwrap();
            cells.apply(op, &Change { keys, bytes }, |_, _| {});
        }
        let agree = |keys, limit| {
            let json: String = db.query_row(&join(keys, limit).sql, [], |row| row.get(0)).unwrap();
            let joined: Joined = serde_json::from_str(&json).unwrap();
            joined.rows > 0 && joined == joined.expected(&cells)
        };
        let scan =
            || db.query_row(&format!("SELECT {}", scans()), [], |row| row.get::<_, String>(0)).unwrap();
        assert_eq!(scan(), "ok");
        assert!((0..10).all(|key| agree(key..key + 1, 20)) && agree(3..8, 30) && agree(0..KEYS, 100_000));
        for spoil in [
            "UPDATE book SET pad = zeroblob(500) WHERE isbn LIKE '%-3'",
            "UPDATE note SET v = v + 1 WHERE isbn LIKE '%-3'",
            "DELETE FROM loan WHERE id = 3",
            "INSERT INTO restock VALUES (3, 0)",
        ] {
            db.execute_batch(&format!("BEGIN; {spoil}")).unwrap();
            assert!(!agree(3..4, 100) && scan() != "ok", "{spoil}");
            db.execute_batch("ROLLBACK").unwrap();
        }
    }
}
