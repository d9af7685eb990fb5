//! A function that isn't allowed can't be reached, from a statement or from any part of a schema.

use rusqlite::Connection;
use tidewell_core::PageSize;
use tidewell_engine::MemoryStorage;
use tidewell_hrana::{Stmt, Value, code};

use crate::host::{Client, TestDb};

/// A database that plain SQLite made.
fn imported(script: &str) -> TestDb {
    let file = tempfile::NamedTempFile::new().unwrap();
    Connection::open(&file).unwrap().execute_batch(&format!("PRAGMA synchronous = OFF; {script}")).unwrap();
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&std::fs::read(&file).unwrap().into());
    TestDb::on(storage, |_| {})
}

/// SQLite's own switch for `fts3_tokenizer` doesn't hold for bound arguments.
#[tokio::test]
async fn withheld_functions_are_refused_with_bound_arguments() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let mut stream = imported(&format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t (x)")).stream();
        for (name, arity) in [
            ("fts3_tokenizer", 1),
            ("fts3_tokenizer", 2),
            ("fts5", 1),
            ("load_extension", 1),
            ("load_extension", 2),
            ("rtreedepth", 1),
            ("rtreenode", 2),
            ("sqlite_log", 2),
        ] {
            let call = format!("SELECT \"{}\"({})", name.to_uppercase(), vec!["?"; arity].join(", "));
            let stmt = Stmt::new(call).with_args(vec![Value::from("simple"); arity]);
            let error = stream.run(stmt).await.unwrap_err();
            assert_eq!(error.code, code::SQLITE_AUTH, "{name}, {encoding}");
            assert!(error.message.contains(name), "{}", error.message);
        }
    }
}

#[tokio::test]
async fn an_imported_schema_loads_but_reaches_no_withheld_function() {
    let mut stream = imported(
        "CREATE TABLE checked (x CHECK (rtreedepth(x) = 0)); INSERT INTO checked VALUES (x'0000');
        CREATE TABLE defaulted (x DEFAULT (rtreedepth(x'0000')));
        CREATE VIEW viewed AS SELECT rtreedepth(x'0000');
        CREATE TABLE watched (x); CREATE TRIGGER watch AFTER INSERT ON watched BEGIN SELECT rtreedepth(x'0000'); END",
    )
    .stream();
    for sql in [
        "INSERT INTO checked VALUES (x'0000')",
        "PRAGMA integrity_check",
        "INSERT INTO defaulted DEFAULT VALUES",
        "SELECT * FROM viewed",
        "INSERT INTO watched VALUES (1)",
        // The engine's own statements, which pass the authorizer, check the rows.
        "ALTER TABLE checked ALTER COLUMN x TO x BLOB CHECK (rtreedepth(x) < 1)",
    ] {
        let message = stream.run(Stmt::new(sql)).await.expect_err(sql).message;
        assert!(message.contains("rtreedepth() is not available"), "{sql}: {message}");
    }
    assert_eq!(stream.ok("SELECT hex(x) FROM checked").await, "0000");
    // Plain SQLite could not open an export that had these.
    for sql in ["CREATE INDEX i ON checked (rtreedepth(x))", "CREATE TABLE u (x CHECK (fts3_tokenizer(x)))"] {
        stream.fails(sql).await;
    }
}

#[test]
fn a_local_connection_loses_them_too() {
    let local = Connection::open_in_memory().unwrap();
    let ask =
        || local.query_row("SELECT typeof(fts3_tokenizer(?))", ["simple"], |row| row.get::<_, String>(0));
    assert_eq!(ask().unwrap(), "blob");
    tidewell_sql_functions::add_functions(&local).unwrap();
    assert!(ask().unwrap_err().to_string().contains("not available"));
}

#[tokio::test]
async fn the_allowed_modules_work() {
    let db = TestDb::new(
        "CREATE VIRTUAL TABLE a USING fts3 (x); CREATE VIRTUAL TABLE b USING fts4 (x, tokenize = porter);
        CREATE VIRTUAL TABLE c USING fts5 (x); CREATE VIRTUAL TABLE d USING fts4aux (b);
        CREATE VIRTUAL TABLE e USING fts5vocab (c, row); CREATE VIRTUAL TABLE f USING fts3tokenize (simple);
        CREATE VIRTUAL TABLE g USING rtree (id, x, y); CREATE VIRTUAL TABLE h USING rtree_i32 (id, x, y);
        INSERT INTO b VALUES ('tides'); INSERT INTO c VALUES ('ebb')",
    )
    .await;
    let sql = "SELECT (SELECT term FROM d), (SELECT term FROM e), (SELECT token FROM f WHERE input = 'Low'),
        rtreecheck('g'), (SELECT count(*) > 0 FROM dbstat), (SELECT value FROM json_each('[7]'))";
    assert_eq!(db.stream().ok(sql).await, "tide|ebb|low|ok|1|7");
}

/// What a statement may do is decided from its tokens, so they must be SQLite's.
#[tokio::test]
async fn a_parameters_name_may_hold_quotes_and_semicolons() {
    let mut stream = TestDb::new("CREATE TABLE t (x)").await.stream();
    for name in ["$a(;)", ":a::b(')", "@a(--)", "$a(()"] {
        let insert = format!("WITH n AS (SELECT {name}) INSERT INTO t SELECT * FROM n");
        let result = stream.run(Stmt::new(&insert).with_args([Value::from(1)])).await.expect(name);
        assert_eq!(result.affected_row_count, 1, "{name}");
        assert_eq!(stream.fails(&format!("{insert}; SELECT 1")).await, code::SQL_MANY_STATEMENTS);
    }
}

#[tokio::test]
async fn only_the_planner_reads_the_samples_that_outlive_their_rows() {
    let db = TestDb::new(&format!(
        "CREATE TABLE t (a, b); CREATE INDEX by_a ON t (a); CREATE INDEX by_b ON t (b);
        CREATE TABLE twin (tbl, idx, neq, nlt, ndlt, sample);
        {} INSERT INTO t SELECT max(i, 900), max(i, 900) FROM n; ANALYZE",
        crate::host::numbers(1000)
    ))
    .await;
    let mut stream = db.stream();
    for before in ["ANALYZE", "VACUUM"] {
        stream.ok(before).await;
        for (a, b, index) in [(900, 950, "by_b"), (950, 900, "by_a")] {
            let plan =
                stream.ok(&format!("EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = {a} AND b = {b}")).await;
            assert!(plan.contains(index), "{plan}");
        }
    }
    stream.script("DELETE FROM t; INSERT INTO twin SELECT * FROM sqlite_stat4").await;
    for table in ["sqlite_stat4", "twin"] {
        assert_eq!(stream.ok(&format!("SELECT count(*) > 0, count(sample) FROM {table}")).await, "1|0");
    }
    assert_eq!(stream.ok("DELETE FROM sqlite_stat4 WHERE rowid = 1 RETURNING sample").await, "Null");
}
