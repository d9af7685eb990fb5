//! Whatever a request makes the engine allocate stays near its database's limit. The whole heap is counted, so a
//! structure that nobody has charged shows here.

use tidewell_hrana::StreamRequest;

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
