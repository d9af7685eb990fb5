//! Statements that libSQL's driver would change between describing them and sending them.

use tidewell_hrana::{Dialect, Manner, Stmt, StreamRequest};

use crate::host::{Client, TestDb};

async fn refusal(dialect: Dialect, sql: &str) -> Option<String> {
    let mut stream = TestDb::new("CREATE TABLE t (a UNIQUE, b)").await.stream();
    stream.expect(Manner { dialect, ..Manner::default() });
    let described = stream.request(StreamRequest::Describe { sql: Some(sql.into()), sql_id: None }).await;
    described.err().map(|error| error.message)
}

#[tokio::test]
async fn a_limit_with_a_comma_is_refused_to_the_driver_that_would_swap_it() {
    for sql in [
        "SELECT a FROM t LIMIT 2, 5",
        "select a from t limit /* skip */ max(?, 1), ?",
        "SELECT a FROM t LIMIT :on, @returning",
        "SELECT a FROM t LIMIT (SELECT a FROM t LIMIT 1), 5",
        "DELETE FROM t WHERE a IN (SELECT a FROM t LIMIT 3, -1)",
        "CREATE VIEW v AS SELECT a FROM t LIMIT 1, 2",
    ] {
        assert!(refusal(Dialect::Libsql, sql).await.is_some_and(|it| it.contains("OFFSET")), "{sql}");
        assert_eq!(refusal(Dialect::Plain, sql).await, None);
    }
    for sql in [
        "SELECT (SELECT a FROM t LIMIT 1), (SELECT 1, 2) = (1, 2) FROM t LIMIT max(1, 2) OFFSET 3; -- a, b",
        "SELECT :limit, @limit, $limit, 'LIMIT 1, 2', a AS \"limit\", b FROM t",
        "INSERT INTO t SELECT * FROM t LIMIT 1 RETURNING a, b",
        "INSERT INTO t SELECT * FROM t LIMIT 1 ON CONFLICT DO UPDATE SET a = 1, b = 2",
        "CREATE TRIGGER r AFTER DELETE ON t BEGIN SELECT 1 LIMIT 1; SELECT 1, 2; END;",
    ] {
        assert_eq!(refusal(Dialect::Libsql, sql).await, None, "{sql}");
    }
}

#[tokio::test]
async fn several_statements_are_refused_to_the_driver_that_would_drop_all_but_one() {
    let sql = "DELETE FROM t; INSERT INTO t VALUES (1, 2)";
    assert!(refusal(Dialect::Libsql, sql).await.is_some_and(|it| it.contains("one statement")));
    assert_eq!(refusal(Dialect::Plain, sql).await, None);
}

#[tokio::test]
async fn a_negative_offset_is_refused_where_the_driver_has_not_shown_the_original() {
    let db = TestDb::new("CREATE TABLE t (a, offset)").await;
    for (dialect, want_rows, query, is_refused) in [
        (Dialect::Libsql, false, "SELECT a FROM t LIMIT 3 OFFSET - 1", true),
        (Dialect::Libsql, false, "SELECT a FROM t LIMIT (SELECT 3 LIMIT 1) OFFSET - 1", true),
        (Dialect::Libsql, false, "SELECT a FROM t LIMIT - 1 OFFSET 3", false),
        (Dialect::Libsql, false, "SELECT a FROM t LIMIT 3 OFFSET - 1 + 2", false),
        (Dialect::Libsql, false, "SELECT (offset - 1) FROM t LIMIT 3", false),
        (Dialect::Libsql, true, "SELECT a FROM t LIMIT 3 OFFSET - 1", false),
        (Dialect::Plain, false, "SELECT a FROM t LIMIT 3 OFFSET - 1", false),
    ] {
        let mut stream = db.stream();
        stream.expect(Manner { dialect, ..Manner::default() });
        let sql = format!("DELETE FROM t WHERE a IN ({query});");
        let outcome = stream.run(Stmt { want_rows: Some(want_rows), ..Stmt::new(sql.as_str()) }).await;
        assert_eq!(outcome.err().map(|it| it.message.contains("swap")), is_refused.then_some(true), "{sql}");
    }
}
