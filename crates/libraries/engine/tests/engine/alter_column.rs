//! `ALTER COLUMN` either leaves a sound database or changes nothing.

use tidewell_hrana::{Stmt, code};

use crate::host::{Client, TestDb};

const SCHEMA: &str = "
    CREATE TABLE p (id INTEGER PRIMARY KEY, k TEXT UNIQUE);
    CREATE TABLE \"a table\" (id INTEGER PRIMARY KEY, `n` text DEFAULT (1 + 2), v DECIMAL(9, 2), u TEXT UNIQUE, CHECK (id > 0));
    CREATE TABLE w (k TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE child (k REFERENCES p (k) ON UPDATE SET NULL);
    CREATE INDEX by_n ON \"a table\" (n);
    CREATE TRIGGER never AFTER UPDATE ON \"a table\" BEGIN SELECT RAISE(ABORT, 'a trigger fired'); END;
    INSERT INTO p VALUES (1, '1');
    INSERT INTO child VALUES ('1');
    INSERT INTO \"a table\" VALUES (1, '10', NULL, 'x'), (2, '9', 5, 'X');
    ALTER TABLE \"a table\" ADD late DEFAULT 'old';";

#[tokio::test]
async fn rows_and_indexes_follow_the_new_definition() {
    let db = TestDb::new(SCHEMA).await;
    let (mut stream, position) = (db.stream(), db.position());
    stream
        .ok("ALTER TABLE `a table` ALTER COLUMN \"n\" TO \"n\" integer NOT NULL DEFAULT 7; -- comment")
        .await;
    assert_eq!(db.position(), position + 1);
    stream
        .script(
            "BEGIN; ALTER TABLE main.[a table] ALTER COLUMN late TO late DEFAULT 'new';
             ALTER TABLE [a table] ALTER COLUMN u TO u TEXT UNIQUE COLLATE RTRIM;
             INSERT INTO [a table] (id) VALUES (3); COMMIT",
        )
        .await;
    assert_eq!(
        db.stream().ok("SELECT n, typeof(n), late FROM [a table] ORDER BY n").await,
        "7|integer|new;9|integer|old;10|integer|old"
    );
    assert_eq!(db.stream().fails("INSERT INTO [a table] (n) VALUES (NULL)").await, code::SQLITE_CONSTRAINT);
    assert_eq!(
        crate::differential::plain_answer(&db.plain().0, "PRAGMA integrity_check"),
        Ok(vec![vec!["ok".into()]])
    );
}

#[tokio::test]
async fn stored_values_follow_a_generated_columns_new_expression() {
    let db = TestDb::new(
        "CREATE TABLE g (s AS (n * 2) STORED, n INTEGER PRIMARY KEY, v AS (n + 1), w AS (v * 10) STORED);
        CREATE INDEX by_s ON g (s); CREATE INDEX by_v ON g (v, w); INSERT INTO g VALUES (5)",
    )
    .await;
    let mut stream = db.stream();
    stream.ok("ALTER TABLE g ALTER COLUMN s TO s TEXT AS (n * 3) STORED").await;
    assert_eq!(stream.ok("SELECT typeof(s), n FROM g WHERE s = '15'").await, "text|5");
    stream.ok("ALTER TABLE g ALTER COLUMN v TO v AS (n + 2)").await;
    assert_eq!(stream.ok("SELECT * FROM g").await, "15|5|7|70");
    assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
}

#[tokio::test]
async fn values_are_converted_as_a_copy_into_a_new_table_converts_them() {
    let types = ["REAL", "TEXT", "INTEGER", "NUMERIC", "BLOB"];
    for (old, new) in types.into_iter().flat_map(|old| types.map(|new| (old, new))) {
        let db = TestDb::new(&format!(
            "CREATE TABLE t (c {old}); CREATE INDEX by_c ON t (c); CREATE TABLE copy (c {new});
            INSERT INTO t VALUES (5.0), (-7), (2.5), (1e15), ('3.0'), ('x'), (x'01'), (NULL);
            INSERT INTO copy SELECT +c FROM t ORDER BY rowid"
        ))
        .await;
        let mut stream = db.stream();
        stream.ok(&format!("ALTER TABLE t ALTER COLUMN c TO c {new}")).await;
        let copied = stream.ok("SELECT quote(c) FROM copy ORDER BY rowid").await;
        assert_eq!(stream.ok("SELECT quote(c) FROM t ORDER BY rowid").await, copied, "{old} to {new}");
    }
}

#[tokio::test]
async fn a_change_that_does_not_fit_changes_nothing() {
    let db = TestDb::new(SCHEMA).await;
    let position = db.position();
    for change in [
        "[a table] ALTER COLUMN v TO v NOT NULL",
        "[a table] ALTER COLUMN v TO v NOT NULL ON CONFLICT IGNORE",
        "[a table] ALTER COLUMN v TO v CHECK (v > 5)",
        "[a table] ALTER COLUMN v TO v REFERENCES p (id)",
        "[a table] ALTER COLUMN v TO v UNIQUE",
        "[a table] ALTER COLUMN v TO v AS (id + 1)",
        "[a table] ALTER COLUMN v TO v, extra",
        "[a table] ALTER COLUMN v TO v) WITHOUT ROWID --",
        "[a table] ALTER COLUMN v TO v DEFAULT",
        "[a table] ALTER COLUMN v TO renamed",
        "[a table] ALTER COLUMN u TO u TEXT",
        "[a table] ALTER COLUMN u TO u TEXT UNIQUE COLLATE NOCASE",
        "[a table] ALTER COLUMN id TO id TEXT PRIMARY KEY",
        "[a table] ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT",
        "[a table] ALTER COLUMN missing TO missing",
        "w ALTER COLUMN k TO k TEXT PRIMARY KEY DESC",
        "missing ALTER COLUMN v TO v",
        "sqlite_schema ALTER COLUMN sql TO sql",
    ] {
        let mut stream = db.stream();
        stream.fails(&format!("ALTER TABLE {change}")).await;
        stream.script("BEGIN; CREATE TABLE earlier (x)").await;
        stream.fails(&format!("ALTER TABLE {change}")).await;
        stream.script("SELECT * FROM earlier, [a table]; ROLLBACK").await;
        assert_eq!(
            (db.position(), stream.ok("PRAGMA integrity_check").await.as_str()),
            (position, "ok"),
            "{change}"
        );
    }
}

#[tokio::test]
async fn it_rolls_back_with_its_transaction() {
    let db = TestDb::new(SCHEMA).await;
    let mut stream = db.stream();
    stream.script("BEGIN; CREATE TABLE x (a); ALTER TABLE [a table] ALTER n TO n INT NOT NULL; ROLLBACK; CREATE TABLE x (b)").await;
    assert_eq!(
        stream.ok("INSERT INTO [a table] (n) VALUES (NULL), (1) RETURNING typeof(n)").await,
        "null;text"
    );
}

#[tokio::test]
async fn a_parents_children_are_left_alone() {
    let mut stream = TestDb::new(SCHEMA).await.stream();
    stream.ok("ALTER TABLE p ALTER COLUMN k TO k INTEGER UNIQUE").await;
    assert_eq!(stream.ok("SELECT typeof(p.k), child.k FROM p, child").await, "integer|1");
}

#[tokio::test]
async fn what_would_meddle_with_it_is_named() {
    for (name, create) in [
        ("pragma_integrity_check", "CREATE VIRTUAL TABLE pragma_integrity_check USING fts5 (a)"),
        ("meddler", "CREATE TEMP TRIGGER meddler AFTER UPDATE ON p BEGIN DELETE FROM child; END"),
    ] {
        let mut stream = TestDb::new(SCHEMA).await.stream();
        stream.ok(create).await;
        let error =
            stream.run(Stmt::new("ALTER TABLE p ALTER COLUMN k TO k INTEGER UNIQUE")).await.unwrap_err();
        assert!(error.message.contains(name), "{error}");
    }
}
