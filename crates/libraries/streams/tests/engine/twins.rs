//! Several streams take turns on one pooled connection, and each must answer as its twin does: a plain SQLite connection
//! of its own, which keeps no statement.
//!
//! There are few different statements, so that one stream often finds another's program. They set PRAGMAs, read counters
//! in triggers and replace views, while the database goes cold, wakes elsewhere and reserves rowids.
//!
//! A stream differs from SQLite in one way: the rest of a transaction never commits without its start. [`Aftermath`] says
//! just which statements that affects, and what they must answer.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use tidewell_budget::Config;
use tidewell_core::PageSize;
use tidewell_engine::{Access, MemoryStorage, Spares};
use tidewell_hrana::{StreamResponse, code};
use tidewell_streams::Session;

use crate::differential::{Answer, plain_answer, run_seeds};
use crate::host::{Client, TestDb, execute};

const TURNS: usize = 150;
const TURNS_A_THEME: usize = 15;

const SCHEMA: &str = "
    CREATE TABLE p (id INTEGER PRIMARY KEY, name TEXT, v DEFAULT 0 CHECK (v < 50));
    CREATE INDEX by_name ON p (name);
    CREATE TABLE c (id INTEGER PRIMARY KEY AUTOINCREMENT, p REFERENCES p ON DELETE CASCADE);
    CREATE TABLE r (p REFERENCES p ON DELETE RESTRICT);
    CREATE TABLE d (p REFERENCES p DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE log (v);
    CREATE TABLE tally (k, n);
    CREATE TRIGGER count AFTER INSERT ON c BEGIN
        UPDATE tally SET n = n + 1 WHERE k = new.id / 2;
        INSERT INTO tally SELECT new.id / 2, 1 WHERE changes() = 0;
    END;
    CREATE VIRTUAL TABLE words USING fts5 (v);
    CREATE VIRTUAL TABLE older USING fts4 (v);
    CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
    INSERT INTO p (name) VALUES ('ann'), ('Ann'), ('bo')";

/// In a template, `{a|b}` is a choice.
const TEMPLATES: [&str; 27] = [
    "SELECT * FROM {p|c|r|d|log|tally|x} ORDER BY 1",
    "SELECT * FROM rate",
    "SELECT id FROM p WHERE name LIKE 'ann%' ORDER BY 1",
    "SELECT changes(), total_changes(), last_insert_rowid()",
    "SELECT rowid FROM words('w1') UNION ALL SELECT count(*) FROM boxes",
    "INSERT {|OR ROLLBACK} INTO p (name, v) VALUES ('ANNA', {1|60})",
    "INSERT INTO {c|r|d} (p) VALUES ({1|99})",
    "INSERT INTO {c|r} (p) VALUES ({2|99})",
    "INSERT INTO {log|x} VALUES ({changes|total_changes|last_insert_rowid}())",
    "INSERT INTO log SELECT id FROM p WHERE changes() = 1 ORDER BY id LIMIT 2",
    "UPDATE p SET v = (v + changes()) % 40 WHERE id {=|<} 3",
    "REPLACE INTO p (id, name) VALUES ({1|2}, 'Ann')",
    "DELETE FROM {p WHERE id = 2|r|d|log}",
    "INSERT INTO {words|older} VALUES ('w{1|2}')",
    "REPLACE INTO boxes VALUES ({1|2}, 0, 1)",
    "CREATE VIEW rate AS WITH k (v) AS (VALUES ({19|21})) SELECT * FROM k",
    "DROP VIEW rate",
    "{CREATE TABLE x (v)|DROP TABLE IF EXISTS x|ANALYZE|PRAGMA user_version = 1}",
    "{CREATE TRIGGER note AFTER UPDATE ON p BEGIN INSERT INTO log VALUES (changes()); END|DROP TRIGGER note}",
    "{|EXPLAIN} PRAGMA {foreign_keys|ignore_check_constraints|recursive_triggers} = {0|1}",
    "{|EXPLAIN} PRAGMA {foreign_keys|ignore_check_constraints} = {0|1}",
    "PRAGMA defer_foreign_keys = 1",
    "PRAGMA {query_only = 0|query_only = 0|query_only = 1|count_changes = 0|count_changes = 1}",
    "PRAGMA {foreign_keys|defer_foreign_keys|foreign_key_check}",
    "{SAVEPOINT|RELEASE|ROLLBACK TO} s",
    "{BEGIN|BEGIN IMMEDIATE}",
    "{COMMIT|COMMIT|ROLLBACK}",
];
/// Statements that bear on each other. For a while, the streams run only one such set and a few others.
const THEMES: [&[&str]; 7] = [
    &[],
    &[
        "INSERT INTO {words|older} VALUES ('w1')",
        "INSERT {|OR IGNORE|OR REPLACE} INTO {log|d} VALUES (1), (3)",
        "SELECT changes(), total_changes(), last_insert_rowid()",
    ],
    &[
        "{BEGIN|BEGIN IMMEDIATE|COMMIT|ROLLBACK|SAVEPOINT s}",
        "{INSERT OR ROLLBACK INTO p (v) VALUES (60)|PRAGMA query_only = 1|PRAGMA query_only = 0}",
        "{INSERT INTO log VALUES (0)|SELECT count(*) FROM log}",
    ],
    &["{|EXPLAIN} PRAGMA ignore_check_constraints = {0|1}", "INSERT INTO p (v) VALUES (60)"],
    &["{|EXPLAIN} PRAGMA foreign_keys = {0|1}", "INSERT INTO r VALUES (99)"],
    &["PRAGMA defer_foreign_keys = 1", "INSERT INTO r VALUES (99)", "DELETE FROM r", "SELECT * FROM r"],
    &[
        "CREATE VIEW rate AS WITH k (v) AS (VALUES ({19|21})) SELECT * FROM k",
        "DROP VIEW rate",
        "SELECT * FROM rate",
    ],
];
/// Only one stream has these, since it then keeps its connection.
const TEMPORARY: &str = "{CREATE TEMP TABLE x (v)|DROP TABLE temp.x|CREATE TEMP VIEW rate AS SELECT 0 AS v}";
/// In a transaction SQLite may apply it in part, which a later connection of the same stream can't imitate.
const BETWEEN_TRANSACTIONS: &str = "PRAGMA case_sensitive_like = {0|1}";

pub fn fill(template: &str, rng: &mut StdRng) -> String {
    let parts = template.split(['{', '}']).enumerate();
    let choose = |(at, part): (usize, &str)| match at % 2 {
        0 => part.to_owned(),
        _ => part.split('|').collect::<Vec<_>>().choose(rng).unwrap().to_string(),
    };
    parts.map(choose).collect()
}

/// What a stream remembers of a transaction that ended without its client's asking.
#[derive(Clone, Copy, PartialEq)]
enum Aftermath {
    Nothing,
    /// It was in this request, whose later writes were sent for it.
    Lost {
        is_owed_rollback: bool,
    },
    /// Its client may still send `ROLLBACK`, as it was told to, or as some do after a failed `COMMIT`.
    Told,
}

const REFUSED: &str = "refused, for its transaction has failed";

impl Aftermath {
    /// The statement's answer, if it mustn't run.
    fn meet(&mut self, sql: &str) -> Option<Answer> {
        let verb = sql.split_whitespace().next().unwrap();
        let reads = ["SELECT", "EXPLAIN", "PRAGMA"].contains(&verb) && !sql.contains("user_version");
        let (answer, next) = match (*self, sql) {
            (Self::Nothing, _) => return None,
            _ if reads => return None,
            (_, "ROLLBACK") => (Some(Ok(Vec::new())), Self::Nothing),
            (_, "COMMIT") => (Some(Err(REFUSED.into())), Self::Told),
            (Self::Lost { .. }, _) if verb != "BEGIN" => {
                (Some(Err(REFUSED.into())), Self::Lost { is_owed_rollback: true })
            }
            _ => (None, Self::Nothing),
        };
        *self = next;
        answer
    }

    fn end_request(&mut self) {
        if let Self::Lost { is_owed_rollback } = *self {
            *self = if is_owed_rollback { Self::Told } else { Self::Nothing };
        }
    }
}

struct Pair {
    stream: Session,
    twin: Connection,
    aftermath: Aftermath,
}

impl Pair {
    async fn send(&mut self, statements: &[String], context: &str) {
        let requests: Vec<_> = statements.iter().map(|sql| execute(sql)).collect();
        let results = self.stream.pipeline(&requests, Access::ReadWrite).await.unwrap();
        for (sql, result) in statements.iter().zip(results) {
            let answer = match result.into_result() {
                Ok(StreamResponse::Execute { result }) => Ok(result.rows),
                Err(error) if error.code == code::TRANSACTION_ABORTED => Err(REFUSED.into()),
                other => Err(other.unwrap_err().message),
            };
            let expected = self.aftermath.meet(sql).unwrap_or_else(|| self.twins_answer(sql));
            assert_eq!(answer, expected, "{context}: {sql} in {statements:?}");
        }
        self.aftermath.end_request();
        assert_eq!(self.stream.state().in_transaction(), !self.twin.is_autocommit(), "{context}");
    }

    fn twins_answer(&mut self, sql: &str) -> Answer {
        self.settle_twin();
        let was_open = !self.twin.is_autocommit();
        let answer = plain_answer(&self.twin, sql);
        if answer.is_err() && self.twin.is_autocommit() && (was_open || sql.starts_with("BEGIN")) {
            let commits = sql == "COMMIT";
            self.aftermath =
                if commits { Aftermath::Told } else { Aftermath::Lost { is_owed_rollback: !was_open } };
        }
        self.settle_twin();
        answer
    }

    /// Plain SQLite may answer from an old schema, and may keep an R-Tree's lock after a rollback. A read mends both.
    fn settle_twin(&self) {
        if self.twin.is_autocommit() {
            let defers: bool =
                self.twin.query_row("PRAGMA defer_foreign_keys", [], |row| row.get(0)).unwrap();
            plain_answer(&self.twin, "SELECT 1 FROM main.sqlite_schema LIMIT 0").unwrap();
            self.twin.pragma_update(None, "defer_foreign_keys", defers).unwrap();
        }
    }
}

async fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let file = tempfile::NamedTempFile::new().unwrap();
    let open = || {
        let twin = Connection::open(&file).unwrap();
        twin.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = ON").unwrap();
        twin
    };
    open().execute_batch(SCHEMA).unwrap();
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&std::fs::read(&file).unwrap().into());
    let spares = Spares::new(Config::new(std::env::temp_dir()).into());
    let mut db = TestDb::sharing(&spares, None, storage.clone());
    let mut pairs =
        [(); 3].map(|()| Pair { stream: db.stream(), twin: open(), aftermath: Aftermath::Nothing });

    let mut templates = Vec::new();
    for turn in 0..TURNS {
        if turn % TURNS_A_THEME == 0 {
            templates = TEMPLATES.sample(rng, 3).chain(THEMES.choose(rng).unwrap().iter()).collect();
        }
        if rng.random_bool(0.1) {
            if !pairs.iter().any(|pair| pair.stream.holds_connection()) {
                db = TestDb::sharing(&spares, None, storage.clone());
                for Pair { stream, .. } in &mut pairs {
                    let standing = stream.stream_state();
                    *stream = db.database.session(stream.state().clone());
                    stream.inherit(standing);
                }
            }
            if rng.random_bool(0.3) {
                db.stream().script("BEGIN CONCURRENT; COMMIT").await;
            }
            let mut conditions = db.conditions.lock();
            conditions.latency = Some(Duration::from_millis(100));
            conditions.arrivals.clear();
        }
        let who = rng.random_range(0..pairs.len());
        let (pair, context) = (&mut pairs[who], format!("seed {seed}, turn {turn}, stream {who}"));
        if rng.random_bool(0.1) {
            let template = if who == 0 && seed.is_multiple_of(3) { TEMPORARY } else { BETWEEN_TRANSACTIONS };
            pair.send(&[fill(template, rng)], &context).await;
        }
        if rng.random_bool(0.4) {
            pair.send(&["BEGIN".to_owned()], &context).await;
        }
        for _ in 0..rng.random_range(1..4) {
            let count = rng.random_range(1..4);
            let request: Vec<_> = (0..count).map(|_| fill(templates.choose(rng).unwrap(), rng)).collect();
            pair.send(&request, &context).await;
        }
        for end in ["COMMIT", "ROLLBACK"] {
            if !pair.twin.is_autocommit() {
                pair.send(&[end.to_owned()], &context).await;
            }
        }
    }
    let tables = ["p", "c", "r", "d", "log", "tally", "words", "older", "boxes"];
    let contents = |plain: &Connection| tables.map(|it| plain_answer(plain, &format!("SELECT * FROM {it}")));
    assert_eq!(contents(&db.plain().0), contents(&open()), "seed {seed}");
}

#[test]
fn streams_that_share_connections_agree_with_connections_of_their_own() {
    run_seeds("0..60", run_seed);
}
