//! Seeded random transactions that overlap, against plain SQLite running them one after another.
//!
//! Every answer, even in a transaction that was rolled back, must be what plain SQLite gives at the position where the
//! transaction says that it ran. `SERIAL_SEEDS=0..1000` chooses the seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use tidewell_hrana::{Error, Stmt, StmtResult, Value, code};

use crate::differential::plain_answer;
use crate::host::{Client, TestDb, side_by_side};

const CLIENTS: u64 = 5;
const TRANSACTIONS: usize = 50;

const SCHEMA: &str = "
    CREATE TABLE account (id INTEGER PRIMARY KEY, n INTEGER CHECK (n < 150));
    CREATE TABLE entry (id INTEGER PRIMARY KEY, account REFERENCES account ON DELETE CASCADE, v);
    CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, account REFERENCES account DEFERRABLE INITIALLY DEFERRED, v);
    CREATE TABLE tag (name TEXT PRIMARY KEY, account, v);
    CREATE TABLE pair (a, b, PRIMARY KEY (a, b)) WITHOUT ROWID;
    CREATE TABLE audit (id INTEGER PRIMARY KEY, account, n);
    CREATE VIRTUAL TABLE words USING fts5 (v);
    CREATE TRIGGER audited AFTER UPDATE ON account BEGIN INSERT INTO audit (account, n) VALUES (new.id, new.n); END;
    WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30) INSERT INTO account SELECT i, 0 FROM n;";

const TABLES: [&str; 8] = ["account", "entry", "job", "tag", "pair", "audit", "words", "sqlite_sequence"];

/// In a statement, `{id}` is a rowid and `{any}` a value that the engine chooses. Both are returned, in that order.
fn statement(rng: &mut StdRng) -> String {
    let (a, b, n) = (rng.random_range(1..33), rng.random_range(1..33), rng.random_range(1..40));
    let or = ["", "", "", "OR REPLACE", "OR FAIL", "OR ROLLBACK"].choose(rng).unwrap();
    let table = ["entry", "job"].choose(rng).unwrap();
    match rng.random_range(0..100) {
        0..14 => format!("SELECT * FROM account WHERE id = {a}"),
        14..18 => format!("SELECT id, v FROM {table} WHERE account = {a} ORDER BY id"),
        18..20 => format!("SELECT sum(n) FROM account WHERE id BETWEEN {a} AND {a} + 3"),
        20..22 => format!("SELECT id, n FROM audit WHERE account = {a} ORDER BY id"),
        22..25 => "SELECT changes(), last_insert_rowid()".into(),
        25..35 => format!("UPDATE {or} account SET n = n + {n} WHERE id IN ({a}, {b})"),
        35..40 => format!("UPDATE account SET n = {n} WHERE id = {a} RETURNING *"),
        40..56 => {
            format!("INSERT {or} INTO {table} (id, account, v) VALUES ({{id}}, {a}, {{any}}) RETURNING id, v")
        }
        56..60 => format!(
            "INSERT INTO {table} VALUES ({{id}}, {a}, {{any}}), ({{id}}, {b}, {{any}}) \
             ON CONFLICT DO UPDATE SET v = 'overwritten' RETURNING id, v"
        ),
        60..64 => format!(
            "INSERT {or} INTO tag (rowid, name, v) VALUES ({{id}}, 't{a}{n}', {{any}}) RETURNING rowid, v"
        ),
        64..66 => format!("INSERT INTO {table} (account, v) SELECT id, n FROM account WHERE id = {a}"),
        66..68 => format!(
            "INSERT {or} INTO entry VALUES ((SELECT coalesce(max(id), 0) FROM entry) + 2, {a}, 'given')"
        ),
        68..71 => format!("INSERT {or} INTO pair VALUES ({a}, {n} % 3)"),
        71..75 => format!("DELETE FROM {table} WHERE account = {a}"),
        75..77 => format!("DELETE FROM {table} WHERE id = (SELECT max(id) FROM {table})"),
        77 => format!("DELETE FROM account WHERE id = {a}"),
        78..81 => format!("INSERT OR IGNORE INTO account VALUES ({a}, 0)"),
        81..85 => format!("SAVEPOINT s{}", n % 2),
        85..88 => format!("ROLLBACK TO s{}", n % 2),
        88..90 => format!("RELEASE s{}", n % 2),
        90 => format!("INSERT INTO words VALUES ('w{a} w{b}')"),
        91 => format!("UPDATE words SET v = 'w{b}' WHERE rowid = {a}"),
        92 => format!("SELECT rowid FROM words('w{a}') ORDER BY rowid"),
        93 => "PRAGMA defer_foreign_keys = 1".into(),
        94 => format!("PRAGMA ignore_check_constraints = {}", n % 2),
        95 => format!("CREATE INDEX IF NOT EXISTS by_{table} ON {table} (account)"),
        96 => format!("DROP INDEX IF EXISTS by_{table}"),
        97 => "CREATE TEMP TABLE IF NOT EXISTS notes (n)".into(),
        98 => format!("INSERT INTO notes SELECT n FROM account WHERE id = {a}"),
        _ => "SELECT * FROM notes".into(),
    }
}

struct Transaction {
    /// The position on which it ran.
    base: u64,
    has_committed: bool,
    steps: Vec<(String, Result<StmtResult, Error>)>,
}

#[derive(Default)]
struct Tally {
    replays: u32,
    conflicts: u32,
}

async fn transaction(db: &TestDb, rng: &mut StdRng, tally: &mut Tally) -> Transaction {
    let begins = [
        "BEGIN CONCURRENT",
        "BEGIN CONCURRENT",
        "BEGIN CONCURRENT",
        "BEGIN",
        "SAVEPOINT whole",
        "BEGIN IMMEDIATE",
    ];
    let mut statements = vec![begins.choose(rng).unwrap().to_string()];
    statements.extend((0..rng.random_range(1..8)).map(|_| statement(rng)));
    statements.push(if rng.random_bool(0.9) { "COMMIT" } else { "ROLLBACK" }.into());
    let (mut stream, mut done) =
        (db.stream(), Transaction { base: 0, has_committed: false, steps: Vec::new() });
    for template in statements {
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..10))).await;
        let any = ["random()", "hex(randomblob(900))", "uuid4()", "strftime('%f')"].choose(rng).unwrap();
        let result = stream.run(Stmt::new(template.replace("{id}", "NULL").replace("{any}", any))).await;
        let report = stream.report();
        (tally.replays, tally.conflicts) =
            (tally.replays + report.replays, tally.conflicts + report.conflicts);
        if let Err(error) = &result
            && error.code == code::SQLITE_BUSY
        {
            assert_eq!((report.conflicts, report.commits), (1, 0), "{template}: {error:?}");
            break;
        }
        done.has_committed = report.commits > 0;
        done.base = report.position.map_or(done.base, |position| position.0 - u64::from(report.commits));
        done.steps.push((template, result));
        if !stream.state().in_transaction() {
            break;
        }
    }
    done
}

/// Puts in what the engine chose. A statement that failed gets rowids that nothing else has.
fn as_chosen(template: &str, result: &Result<StmtResult, Error>) -> String {
    let mut sql = template.replace("CONCURRENT", "");
    for row in 0..template.matches("{id}").count() {
        let [id, any] = match result.as_ref().map(|result| &result.rows[row][..]) {
            Ok([Value::Integer(id), Value::Integer(any)]) => [id.to_string(), any.to_string()],
            Ok([Value::Integer(id), Value::Text(any)]) => [id.to_string(), format!("'{any}'")],
            Ok(other) => panic!("{template} gave {other:?}"),
            Err(_) => [format!("-1 - {row}"), "0".into()],
        };
        sql = sql.replacen("{id}", &id, 1).replacen("{any}", &any, 1);
    }
    sql
}

/// For `entry`, by the schema's version: the rowid above its last gap. No later row goes below that.
type Gaps = BTreeMap<i64, i64>;

fn schema_version(plain: &Connection) -> i64 {
    plain.pragma_query_value(None, "schema_version", |row| row.get(0)).unwrap()
}

fn next_entry(plain: &Connection, gaps: &Gaps) -> i64 {
    let next: i64 =
        plain.query_row("SELECT coalesce(max(id), 0) + 1 FROM entry", [], |row| row.get(0)).unwrap();
    next.max(gaps.get(&schema_version(plain)).copied().unwrap_or(next))
}

/// Runs the transaction on a copy of the model, which it replaces if the transaction committed.
fn check(
    model: &mut Vec<u8>,
    transaction: &Transaction,
    jobs: &mut BTreeSet<i64>,
    gaps: &mut Gaps,
    seed: u64,
) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &model).unwrap();
    let plain = Connection::open(&file).unwrap();
    plain.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY").unwrap();
    let story: Vec<_> = transaction.steps.iter().map(|(sql, _)| sql).collect();
    let (mut own_jobs, mut own_gap, version) = (BTreeSet::new(), None, schema_version(&plain));
    for (template, result) in &transaction.steps {
        let context = format!("seed {seed}, at {}: {template} in {story:#?}", transaction.base);
        let table = template.split_once("INTO ").map(|(_, rest)| rest.split(' ').next().unwrap());
        let mut next = if table == Some("entry") { next_entry(&plain, gaps) } else { 0 };
        for row in result.iter().filter(|_| template.contains("{id}")).flat_map(|result| &result.rows) {
            let (table, id) = (table.unwrap(), row[0].as_integer().unwrap());
            let taken = plain_answer(&plain, &format!("SELECT 1 FROM {table} WHERE rowid >= {id}"));
            assert_eq!(taken, Ok(Vec::new()), "rowid {id} was taken, or came late; {context}");
            own_jobs.extend((table == "job").then_some(id));
            if table == "entry" {
                assert!(id >= next, "rowid {id} is in a gap; {context}");
                own_gap = (id > next && schema_version(&plain) == version).then_some(id).or(own_gap);
                next = id + 1;
            }
        }
        let sql = as_chosen(template, result);
        let sql = sql.replace("entry (account, v) SELECT", &format!("entry (id, account, v) SELECT {next},"));
        let expected = plain_answer(&plain, &sql);
        let told = result.as_ref().map(|it| it.rows.clone()).map_err(|error| error.message.clone());
        // An insert that fails leaves its rowid behind, and the model wasn't told that one.
        let knows_rowid = plain.last_insert_rowid() >= 0;
        if knows_rowid || !template.contains("last_insert_rowid") {
            assert_eq!(told, expected, "{context}");
        }
        if let Ok(StmtResult { affected_row_count, last_insert_rowid, .. }) = result {
            let counts = ["INSERT", "UPDATE", "DELETE"].iter().any(|verb| template.starts_with(verb));
            assert_eq!(*affected_row_count, if counts { plain.changes() } else { 0 }, "{context}");
            assert!(
                last_insert_rowid.is_none_or(|id| !knows_rowid || id == plain.last_insert_rowid()),
                "{context}"
            );
        }
    }
    if transaction.has_committed {
        assert!(plain.is_autocommit() && own_jobs.is_disjoint(jobs), "seed {seed}: {story:#?}");
        let stored = plain_answer(&plain, "SELECT id FROM job").unwrap();
        jobs.extend(stored.iter().filter_map(|row| row[0].as_integer()));
        gaps.extend(own_gap.map(|id| (version, id)));
        *model = std::fs::read(&file).unwrap();
    }
}

fn contents(image: &[u8]) -> Vec<Vec<Vec<Value>>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, image).unwrap();
    let plain = Connection::open(&file).unwrap();
    let rows = TABLES
        .iter()
        .map(|table| format!("SELECT * FROM {table} ORDER BY 1, 2").replace("words ORDER BY 1, 2", "words"));
    rows.chain(["PRAGMA integrity_check".into()]).map(|sql| plain_answer(&plain, &sql).unwrap()).collect()
}

async fn run_seed(seed: u64) {
    let db = TestDb::with(SCHEMA, |config| config.spill_from_bytes = [0, 16 << 20][seed as usize % 2]).await;
    let (mut model, mut position) = (db.storage.file().to_vec(), db.position());
    let client = async |number| {
        let (rng, mut tally) = (&mut StdRng::seed_from_u64(seed * CLIENTS + number), Tally::default());
        let mut transactions = Vec::new();
        for _ in 0..TRANSACTIONS {
            transactions.push(transaction(&db, rng, &mut tally).await);
            if seed.is_multiple_of(3) && rng.random_bool(0.1) {
                let mut conditions = db.conditions.lock();
                conditions.latency = Some(Duration::from_millis(5));
                conditions.arrivals.clear();
            }
        }
        (transactions, tally)
    };
    let (transactions, tallies): (Vec<_>, Vec<_>) =
        side_by_side((0..CLIENTS).map(client)).await.into_iter().unzip();
    let mut transactions: Vec<_> = transactions.into_iter().flatten().collect();
    transactions.sort_by_key(|transaction| (transaction.base, transaction.has_committed));
    let (mut jobs, mut gaps) = (BTreeSet::new(), Gaps::new());
    for transaction in &transactions {
        assert_eq!(transaction.base, position, "seed {seed}: each commit takes the next position");
        check(&mut model, transaction, &mut jobs, &mut gaps, seed);
        position += u64::from(transaction.has_committed);
    }
    assert!(contents(&db.storage.file()) == contents(&model), "seed {seed}: the stored rows differ");
    let replays: u32 = tallies.iter().map(|tally| tally.replays).sum();
    let conflicts: u32 = tallies.iter().map(|tally| tally.conflicts).sum();
    assert!(
        conflicts > 0 && replays > conflicts + 40,
        "seed {seed}: {replays} replays, {conflicts} conflicts"
    );
}

#[tokio::test(start_paused = true)]
async fn overlapping_transactions_agree_with_a_serial_run() {
    let seeds = std::env::var("SERIAL_SEEDS").unwrap_or("0..10".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run_seed(seed).await;
    }
}
