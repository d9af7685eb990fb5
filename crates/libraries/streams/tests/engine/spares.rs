//! Connections that pass between databases, and bursts of requests that each need one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_budget::Config;
use tidewell_engine::*;
use tidewell_hrana::code;

use crate::host::{Client, TestDb};

const SCHEMA: &str =
    "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b); CREATE INDEX t_a ON t (a); CREATE INDEX t_b ON t (b);";

fn spares() -> Arc<Spares> {
    Spares::new(Config::new(std::env::temp_dir()).into())
}

async fn wake(spares: &Arc<Spares>, team: &str, script: &str) -> TestDb {
    TestDb::sharing(spares, Some(team), TestDb::new(script).await.storage)
}

fn wide_tables(count: usize) -> String {
    let columns: Vec<_> =
        (0..25).map(|column| format!("column_number_{column} TEXT DEFAULT 'none'")).collect();
    let table = |n| format!("CREATE TABLE w{n} (id INTEGER PRIMARY KEY, {});", columns.join(","));
    let filled = |n| format!("{} INSERT INTO w{n} (id) VALUES ({n});", table(n));
    format!("BEGIN; {} COMMIT;", (0..count).map(filled).collect::<String>())
}

#[tokio::test]
async fn a_teams_databases_with_one_schema_share_a_connection_and_nothing_else() {
    let (spares, mut awake) = (spares(), Vec::new());
    for n in 0..4 {
        let rows = format!("INSERT INTO t (a, b) VALUES ({n}, zeroblob({n} * 9000))");
        let db = wake(&spares, "team", &format!("{SCHEMA} {rows}")).await;
        let mut stream = db.stream();
        let state =
            "SELECT a, last_insert_rowid(), total_changes(), (SELECT * FROM pragma_foreign_keys) FROM t";
        assert_eq!(stream.ok(state).await, format!("{n}|0|0|1"));
        stream.script(&format!("PRAGMA foreign_keys = OFF; INSERT INTO t (a) VALUES ({n} + 10)")).await;
        let (plain, _file) = db.plain();
        let summary = "SELECT group_concat(a) || (SELECT * FROM pragma_integrity_check) FROM t";
        assert_eq!(plain.query_row(summary, [], |row| row.get(0)), Ok(format!("{n},{}ok", n + 10)));
    }
    // One that has had a single request needn't be suspended first.
    for n in 0..4 {
        awake.push(wake(&spares, "team", &format!("{SCHEMA} INSERT INTO t (a) VALUES ({n})")).await);
        assert_eq!(awake[n].stream().ok("SELECT a FROM t").await, n.to_string());
        assert_eq!(awake[n].database.memory_bytes(), 0, "its connection's memory has gone with it");
    }
    assert_eq!(spares.opened(), 1);
    for (n, db) in awake.iter().enumerate() {
        assert_eq!(db.stream().ok("SELECT a FROM t").await, n.to_string());
    }
    assert_eq!(spares.opened(), 4, "each keeps the connection of its second request");
}

#[tokio::test]
async fn another_team_gets_none() {
    let spares = spares();
    for team in ["one", "another", "one", "another"] {
        wake(&spares, team, SCHEMA).await.stream().ok("SELECT * FROM t").await;
    }
    assert_eq!(spares.opened(), 2);
}

#[tokio::test]
async fn schemas_that_differ_only_beyond_the_first_page_are_told_apart() {
    let spares = spares();
    let long = "x".repeat(9000);
    let mut first_pages = Vec::new();
    for n in [1, 2, 1] {
        let db =
            wake(&spares, "team", &format!("{} CREATE VIEW v AS SELECT '{long}', {n} AS n", wide_tables(20)))
                .await;
        first_pages.push(db.storage.file().slice(..4096));
        assert_eq!(db.stream().ok("SELECT n FROM v").await, n.to_string());
    }
    assert_eq!(first_pages[0], first_pages[1]);
}

#[tokio::test]
async fn each_database_is_planned_by_its_own_statistics() {
    let spares = spares();
    let with_statistics = |a, b| {
        let rows = format!("('t', 't_a', '9000 {a}'), ('t', 't_b', '9000 {b}')");
        format!("{SCHEMA} ANALYZE; INSERT INTO sqlite_stat1 VALUES {rows};")
    };
    let plan =
        async |db: &TestDb| db.stream().ok("EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 1 AND b = 1").await;
    for (a, b, index) in [(1, 900, "t_a"), (900, 1, "t_b"), (1, 900, "t_a")] {
        let db = wake(&spares, "team", &with_statistics(a, b)).await;
        assert!(plan(&db).await.contains(index));
        // New statistics leave the schema's version as it is.
        let swap = "UPDATE sqlite_stat1 SET idx = iif(idx = 't_a', 't_b', 't_a'); ANALYZE sqlite_schema";
        db.stream().script(swap).await;
        assert!(!plan(&db).await.contains(index));
    }
}

#[tokio::test]
async fn a_connection_that_has_changed_its_schema_stays_with_its_database() {
    for change in ["ALTER TABLE t RENAME a TO c", "ALTER TABLE t ALTER COLUMN a TO a DEFAULT 5"] {
        let spares = spares();
        wake(&spares, "team", SCHEMA).await.stream().script(change).await;
        let other = wake(&spares, "team", SCHEMA).await;
        assert_eq!(other.stream().ok("INSERT INTO t (b) VALUES (1) RETURNING a IS NULL").await, "1");
        assert_eq!(spares.opened(), 2);
    }
}

#[tokio::test]
async fn one_with_a_virtual_table_stays_too() {
    let spares = spares();
    for (weights, best) in [("9, 1", "1"), ("1, 9", "2")] {
        let script = format!(
            "CREATE VIRTUAL TABLE f USING fts5 (a, b); INSERT INTO f VALUES ('x', 'y'), ('y', 'x');
             INSERT INTO f (f, rank) VALUES ('rank', 'bm25({weights})')"
        );
        let db = wake(&spares, "team", &script).await;
        assert_eq!(db.stream().ok("SELECT rowid FROM f ('x') ORDER BY rank LIMIT 1").await, best);
    }
}

/// A cold database with room for about twenty connections.
async fn large_schema() -> (TestDb, Arc<Spares>) {
    let config = Config { database_memory_bytes_max: 24 << 20, ..Config::new(std::env::temp_dir()) };
    let spares = Spares::new(config.into());
    let db = wake(&spares, "team", &wide_tables(200)).await;
    db.conditions.lock().latency = Some(Duration::from_millis(20));
    (db, spares)
}

#[tokio::test(start_paused = true)]
async fn a_burst_on_a_large_schema_takes_turns_on_the_connections_that_fit() {
    let (db, spares) = large_schema().await;
    let read = async |n| {
        assert_eq!(db.stream().ok(&format!("SELECT id FROM w{n} WHERE id = {n}")).await, format!("{n}"))
    };
    join_all((0..200).map(read)).await;
    assert!((2..30).contains(&spares.opened()), "it opened {}", spares.opened());
}

#[tokio::test(start_paused = true)]
async fn when_transactions_hold_them_all_a_reader_is_refused_and_a_writer_is_not() {
    let (db, _) = large_schema().await;
    db.stream().ok("SELECT 1").await;
    let mut held = Vec::new();
    let refusal = loop {
        let mut stream = db.stream();
        match stream.run(tidewell_hrana::Stmt::new("BEGIN")).await {
            Ok(_) => held.push(stream),
            Err(error) => break error,
        }
    };
    assert_eq!(refusal.code, code::OVERLOADED);
    assert_eq!(held[0].ok("SELECT id FROM w7").await, "7");
    db.stream().ok("UPDATE w7 SET id = 8").await;
    assert_eq!(db.stream().ok("SELECT id FROM w7").await, "8");
}
