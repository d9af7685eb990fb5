//! Whatever a request makes the engine allocate stays near its database's limit. The whole heap is counted, so a
//! structure that nobody has charged shows here.

use tidewell_budget::fiber;
use tidewell_hrana::{Stmt, StreamRequest};

use crate::heap::{allowed_bytes, peak_bytes};
use crate::host::{Client, TestDb};

const LIMIT_BYTES: usize = 8 << 20;

/// Each script runs on a database of its own, and may fail.
async fn assert_modest(scripts: impl IntoIterator<Item = (String, String)>) {
    let mut greedy = Vec::new();
    for (name, script) in scripts {
        let tables = "CREATE TABLE t (a); CREATE TABLE u (a PRIMARY KEY); INSERT INTO t VALUES (1)";
        let db = TestDb::with(tables, |config| config.database_memory_bytes_max = LIMIT_BYTES as u64).await;
        db.conditions.lock().has_concurrent_transactions = true;
        let (bytes_max, script) = (
            allowed_bytes(LIMIT_BYTES, &script),
            StreamRequest::Sequence { sql: Some(script), sql_id: None },
        );
        let peak = peak_bytes(db.stream().request(script)).await;
        greedy.extend((peak > bytes_max).then(|| format!("{name}: {} MiB", peak >> 20)));
    }
    assert!(greedy.is_empty(), "{greedy:#?}");
}

#[tokio::test]
async fn a_long_name_is_paid_for_each_time_that_it_is_noted() {
    let long = "x".repeat(100_000);
    let savepoints = "SAVEPOINT s; DELETE FROM u;".repeat(1000);
    let columns = Vec::from_iter((0..1000).map(|at| format!("c{at}"))).join(",");
    let family = format!(
        "CREATE TABLE {long} (a PRIMARY KEY); CREATE TABLE c (a REFERENCES {long});
        INSERT INTO {long} VALUES (1); INSERT INTO c VALUES (1);"
    );
    let keys = format!("CREATE TABLE {long} (a{});", " REFERENCES u".repeat(1000));
    let scripts = [
        (
            "a copy",
            format!(
                "BEGIN; INSERT INTO t SELECT a FROM u; UPDATE t SET a = 1 RETURNING 1, '{long}'; {savepoints}"
            ),
        ),
        ("a drop", format!("{family} BEGIN; DROP TABLE {long}; {savepoints}")),
        (
            "columns",
            format!(
                "CREATE TABLE {long} (a); BEGIN CONCURRENT; UPDATE {long} SET {}",
                ["a = 1"; 1000].join(",")
            ),
        ),
        ("keys of a drop", format!("{keys} DROP TABLE u")),
        ("keys of a column", format!("{keys} ALTER TABLE u ALTER a TO a TEXT PRIMARY KEY")),
        (
            "a long column's keys",
            format!("CREATE TABLE c ({long}{}); DROP TABLE u", " REFERENCES u".repeat(1000)),
        ),
        (
            "a wide key",
            format!("CREATE TABLE c ({columns}, FOREIGN KEY ({columns}) REFERENCES {long}); DROP TABLE u"),
        ),
    ];
    assert_modest(scripts.map(|(name, script)| (name.into(), format!("PRAGMA foreign_keys = ON; {script}"))))
        .await;
}

#[tokio::test]
async fn no_statement_has_all_of_its_tokens_listed() {
    let shapes = [
        "SELECT @",
        "WITH n AS (SELECT @) SELECT 1",
        "INSERT INTO t (@) VALUES (1)",
        "INSERT INTO t VALUES (@)",
        "BEGIN; INSERT INTO t SELECT @ FROM u",
        "UPDATE t SET @",
        "PRAGMA @",
        "SAVEPOINT @",
        "DROP TABLE @",
        "CREATE INDEX i ON t (@)",
        "CREATE INDEX i ON t (libsql_vector_idx(@))",
        "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT @; END",
        "CREATE VIRTUAL TABLE v USING fts5(@)",
        "CREATE TABLE w (a @); BEGIN CONCURRENT; INSERT INTO w VALUES (1)",
        "ALTER TABLE t ADD COLUMN b @",
        "ALTER TABLE t ALTER COLUMN a TO a @",
    ];
    let fill = |shape: &'static str| {
        ["*", "a,", "a ", "DEFAULT "].into_iter().map(move |filler| {
            (shape.replace('@', filler), shape.replace('@', &filler.repeat((2 << 20) / filler.len())))
        })
    };
    assert_modest(shapes.into_iter().flat_map(fill)).await;
}

#[tokio::test]
async fn the_keys_of_a_wide_index_take_little() {
    let index = format!("CREATE INDEX wide ON w ({})", ["a"; 1000].join(","));
    let rows = Stmt::new(format!("INSERT INTO w VALUES {}", ["(?1)"; 100].join(",")))
        .with_args(["x".repeat(500).as_str().into()]);
    let literals = (0..8).map(|number| Stmt::new(format!("INSERT INTO w VALUES ('{number:04000}')")));
    let last_parameters =
        (0..32).map(|number| Stmt::new(format!("DELETE FROM w WHERE a = ?32766 -- {number}")));
    for (name, statements) in [
        ("rows", vec![rows]),
        ("a default", vec![Stmt::new("INSERT INTO w DEFAULT VALUES")]),
        ("literals", literals.collect()),
        ("parameters", last_parameters.collect()),
    ] {
        let table = format!("CREATE TABLE w (a DEFAULT '{}' CHECK (length(a) < 100))", "x".repeat(100_000));
        let db = TestDb::on(TestDb::new(&format!("{table}; {index}")).await.storage, |config| {
            config.database_memory_bytes_max = LIMIT_BYTES as u64
        });
        db.stream().ok("BEGIN CONCURRENT").await;
        let peak = peak_bytes(async {
            for stmt in statements {
                db.stream().run(stmt).await.expect_err(name);
            }
        });
        let peak = peak.await;
        assert!(peak < allowed_bytes(LIMIT_BYTES, ""), "{name}: {} MiB", peak >> 20);
    }
}

#[tokio::test]
async fn memory_that_grows_slowly_is_refused_too() {
    let db =
        TestDb::with("CREATE TABLE t (a)", |config| config.database_memory_bytes_max = LIMIT_BYTES as u64)
            .await;
    let mut held = tidewell_sqlite::Charge::default();
    let grow = || {
        let is_refused = (0..4 * LIMIT_BYTES).step_by(32 << 10).any(|bytes| {
            fiber::block_on(tokio::task::yield_now()).unwrap();
            held.set(bytes).is_err()
        });
        drop(held);
        is_refused
    };
    assert!(fiber::run(db.database.budget(), &mut Default::default(), grow).await.unwrap());
}
