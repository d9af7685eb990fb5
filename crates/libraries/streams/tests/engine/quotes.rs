//! In a statement's own query, double quotes mean a name. A stored definition may still mean a string by them.

use tidewell_hrana::Stmt;

use crate::host::{Client, TestDb};

const USERS: &str =
    "CREATE TABLE users (id INTEGER PRIMARY KEY, name); CREATE TABLE new (id INTEGER PRIMARY KEY, full_name)";
const COPY: &str = r#"INSERT INTO new ("id", "full_name") SELECT "id", "full_name" FROM main.users"#;

#[tokio::test]
async fn an_unknown_name_never_becomes_a_value() {
    let mut stream = TestDb::new(&format!("{USERS}; INSERT INTO users VALUES (1, 'Ann')")).await.stream();
    stream.ok("CREATE TEMP TABLE users (id)").await;
    for sql in [
        COPY,
        r#"UPDATE main.users SET name = "nmae""#,
        r#"SELECT "nmae" FROM main.users"#,
        r#"INSERT INTO new SELECT count(*), "full_name" FROM temp.users"#,
    ] {
        let error = stream.run(Stmt::new(sql)).await.expect_err(sql);
        assert!(error.message.starts_with("no such column"), "{error}");
    }
}

#[tokio::test]
async fn a_history_with_such_a_copy_replays_on_an_empty_table() {
    for begin in ["", "BEGIN", "BEGIN CONCURRENT"] {
        let mut stream = TestDb::new(USERS).await.stream();
        stream.script(begin).await;
        stream.ok(COPY).await;
        stream.ok("INSERT INTO users VALUES (1, 'Ann')").await;
        stream.fails(COPY).await;
    }
}

#[tokio::test]
async fn stored_definitions_keep_their_strings() {
    let db = TestDb::new(
        r#"CREATE TABLE t (a CHECK (a != "bad"), b DEFAULT "usual", c AS (a || "!"), spare, e F32_BLOB(2));
        CREATE TABLE log (what); CREATE INDEX some ON t (a || "?") WHERE b = "usual";
        CREATE INDEX near ON t (libsql_vector_idx(e, "metric=l2")) WHERE b = "usual";
        CREATE VIEW v AS SELECT c, b, "seen" FROM t;
        CREATE TRIGGER note AFTER INSERT ON t BEGIN INSERT INTO log VALUES ("added"); END"#,
    )
    .await;
    let mut stream = db.stream();
    for change in [
        "SELECT 1",
        "VACUUM",
        r#"ALTER TABLE t ALTER COLUMN a TO a TEXT NOT NULL CHECK (a != "bad")"#,
        "ALTER TABLE t ADD other CHECK (other IS NULL)",
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t DROP spare",
    ] {
        stream.script(&format!("INSERT INTO t (a, e) VALUES ('x', vector('[1, 2]')); {change}")).await;
        let all = "SELECT * FROM v, log, vector_top_k('near', '[1, 2]', 1)";
        assert_eq!(stream.ok(all).await, "x!|usual|seen|added|1", "{change}");
        stream.fails("INSERT INTO t (a) VALUES ('bad')").await;
        stream.script("DELETE FROM t; DELETE FROM log").await;
    }
}
