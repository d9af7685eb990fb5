//! No transaction ends unless its client ended it or is told, however it began.

use tidewell_engine::Access;
use tidewell_hrana::*;
use tidewell_streams::Session;

use crate::host::{Client, TestDb, batch, execute};

const DEBIT: &str = "INSERT INTO t VALUES ('debit')";
const CREDIT: &str = "INSERT INTO t VALUES ('credit')";
const STORED: &str = "SELECT v FROM t";

async fn shop() -> TestDb {
    TestDb::new(
        "CREATE TABLE t (v UNIQUE); CREATE TABLE child (v REFERENCES t (v) DEFERRABLE INITIALLY DEFERRED)",
    )
    .await
}

fn script(sql: &str) -> StreamRequest {
    StreamRequest::Sequence { sql: Some(sql.into()), sql_id: None }
}

fn steps(statements: &[&str]) -> StreamRequest {
    StreamRequest::Batch { batch: batch(statements) }
}

/// A statement that `@libsql/client` sends of its own accord.
fn drivers(sql: &str) -> Stmt {
    Stmt { want_rows: Some(false), ..Stmt::new(sql) }
}

async fn errors(stream: &mut Session, requests: &[StreamRequest]) -> Vec<Error> {
    let results = stream.pipeline(requests, Access::ReadWrite).await.unwrap();
    let each = |result: StreamResult| match result.into_result() {
        Ok(StreamResponse::Batch { result }) => result.step_errors,
        other => vec![other.err()],
    };
    results.into_iter().flat_map(each).flatten().collect()
}

#[tokio::test]
async fn a_transaction_that_its_own_requests_close_rolls_back_fails() {
    let db = shop().await;
    for begin in ["BEGIN", "begin immediate", "/* */ BEGIN CONCURRENT", "SAVEPOINT s"] {
        let stored = StreamRequest::Execute { stmt: Stmt { sql_id: Some(0), ..Stmt::default() } };
        for (mut requests, failures) in [
            (vec![execute(begin)], 1),
            (vec![execute(begin), execute(DEBIT), execute(STORED)], 3),
            (vec![StreamRequest::StoreSql { sql_id: 0, sql: begin.into() }, stored], 1),
            (vec![script(&format!("{begin}; {DEBIT}"))], 1),
            (vec![script(&format!("BEGIN; COMMIT; {begin}; {STORED}"))], 1),
            (vec![steps(&[STORED, begin, DEBIT])], 2),
        ] {
            requests.push(StreamRequest::Close);
            let errors = errors(&mut db.stream(), &requests).await;
            assert_eq!(errors.len(), failures, "{requests:?}");
            assert!(errors.iter().all(|it| it.message.contains("transaction()")), "{errors:?}");
        }
    }
    assert_eq!(db.stream().ok(STORED).await, "");
}

#[tokio::test]
async fn a_close_may_end_a_transaction_that_only_gave_queries_one_snapshot() {
    let requests = [execute("BEGIN"), execute(STORED), execute(STORED), StreamRequest::Close];
    assert_eq!(errors(&mut shop().await.stream(), &requests).await, []);
}

#[tokio::test]
async fn a_pragma_that_only_reads_is_one_of_a_snapshots_queries() {
    let db = shop().await;
    for (sql, failures) in [
        ("PRAGMA user_version", 0),
        ("PRAGMA table_info(t)", 0),
        ("PRAGMA table_info(absent)", 0),
        ("PRAGMA integrity_check", 0),
        ("PRAGMA foreign_key_check", 0),
        ("PRAGMA data_version", 0),
        ("EXPLAIN QUERY PLAN DELETE FROM t", 0),
        ("PRAGMA user_version = 1", 3),
        ("PRAGMA defer_foreign_keys = ON", 3),
    ] {
        let requests = [execute("BEGIN"), execute(sql), execute(STORED), StreamRequest::Close];
        assert_eq!(errors(&mut db.stream(), &requests).await.len(), failures, "{sql}");
    }
}

/// A stream as `transaction()` of `@libsql/client` opens it, which has made its debit.
async fn in_a_transaction_object(db: &TestDb) -> Session {
    let (mut stream, manner) = (db.stream(), Manner::of_version(true));
    let first = [StreamRequest::Execute { stmt: drivers("BEGIN IMMEDIATE") }];
    stream.inherit(StreamState::new(manner, Form::Pipeline(&first)));
    stream.expect(manner);
    assert_eq!(errors(&mut stream, &first).await, []);
    stream.ok(DEBIT).await;
    stream
}

#[tokio::test]
async fn a_transaction_object_writes_nothing_once_a_statement_has_ended_it() {
    for (end, stored) in [
        (steps(&["ROLLBACK"]), ""),
        (steps(&[STORED, "rollback transaction"]), ""),
        (script("ROLLBACK"), ""),
        (script("ROLLBACK; BEGIN; ROLLBACK"), ""),
        (steps(&["INSERT INTO child VALUES (404)", "COMMIT"]), ""),
        (steps(&["COMMIT"]), "debit"),
        (script("END"), "debit"),
    ] {
        let db = shop().await;
        let mut stream = in_a_transaction_object(&db).await;
        stream.request(end.clone()).await.unwrap();
        stream.fails(CREDIT).await;
        let commit = stream.run(drivers("COMMIT")).await.unwrap_err();
        assert_eq!(commit.code == code::TRANSACTION_ABORTED, stored.is_empty(), "{end:?}: {commit:?}");
        assert_eq!(db.stream().ok(STORED).await, stored, "{end:?}");
    }
}

#[tokio::test]
async fn a_stream_that_ends_its_transaction_as_it_began_it_writes_on() {
    for (end, is_aborted) in [("COMMIT", false), ("ROLLBACK", false), ("ROLLBACK", true)] {
        let mut stream = in_a_transaction_object(&shop().await).await;
        if is_aborted {
            stream.abort("it was idle");
        }
        stream.run(drivers(end)).await.unwrap();
        stream.ok(CREDIT).await;
    }
}

#[tokio::test]
async fn a_release_that_fails_to_commit_aborts_its_transaction() {
    let db = shop().await;
    let mut stream = db.stream();
    stream.script(&format!("SAVEPOINT s; {DEBIT}")).await;
    db.conditions.lock().is_full = true;
    assert_eq!(stream.fails("RELEASE s").await, code::SQLITE_FULL);
    db.conditions.lock().is_full = false;
    for sql in [CREDIT, "RELEASE s"] {
        assert_eq!(stream.fails(sql).await, code::TRANSACTION_ABORTED);
    }
    stream.ok("ROLLBACK").await;
    assert_eq!(stream.ok(STORED).await, "");

    // A deferred key may be mended, as in SQLite.
    stream.script("SAVEPOINT s; INSERT INTO child VALUES ('debit')").await;
    assert_eq!(stream.fails("RELEASE s").await, code::SQLITE_CONSTRAINT);
    stream.script(&format!("{DEBIT}; RELEASE s")).await;
    assert_eq!(db.stream().ok("SELECT v FROM child").await, "debit");
}

/// Sends statements as `batch` of `@libsql/client` does, or as `migrate` does. Gives the number of errors, and what is stored.
async fn as_a_batch(is_migration: bool, statements: &[&str]) -> (usize, String) {
    let opening = ["PRAGMA foreign_keys=off", "BEGIN DEFERRED"].into_iter().skip((!is_migration).into());
    let mut steps: Vec<_> = opening.map(|sql| Step { condition: None, stmt: drivers(sql) }).collect();
    let last_is_ok = |steps: &[Step]| Condition::Ok { step: steps.len() as u32 - 1 };
    for stmt in statements.iter().copied().map(Stmt::new).chain([drivers("COMMIT")]) {
        steps.push(Step { condition: Some(last_is_ok(&steps)), stmt });
    }
    let condition = Some(Condition::Not { cond: last_is_ok(&steps).into() });
    steps.push(Step { condition, stmt: drivers("ROLLBACK") });

    let requests = [StreamRequest::Batch { batch: Batch { steps } }, StreamRequest::Close];
    let (db, manner) = (shop().await, Manner::of_version(true));
    let mut stream = db.stream();
    stream.inherit(StreamState::new(manner, Form::Pipeline(&requests)));
    stream.expect(manner);
    let failures = errors(&mut stream, &requests).await.len();
    (failures, db.stream().ok("SELECT coalesce(group_concat(v ORDER BY rowid), '') FROM t").await)
}

#[tokio::test]
async fn a_batch_or_a_migration_writes_nothing_once_a_statement_has_ended_it() {
    for is_migration in [false, true] {
        assert_eq!(as_a_batch(is_migration, &[DEBIT, CREDIT]).await, (0, "debit,credit".into()));
        assert_eq!(as_a_batch(is_migration, &[DEBIT, "ROLLBACK", CREDIT]).await.1, "");
        assert_eq!(as_a_batch(is_migration, &[DEBIT, "ROLLBACK", CREDIT, "BEGIN"]).await.1, "");
        assert_eq!(as_a_batch(is_migration, &[DEBIT, "COMMIT", CREDIT]).await.1, "debit");
    }
}

#[tokio::test]
async fn a_batch_or_a_migration_may_commit_and_work_outside_until_it_begins_again() {
    for is_migration in [false, true] {
        for outside in ["VACUUM", "PRAGMA optimize", "CREATE TABLE other (v)"] {
            let outcome = as_a_batch(is_migration, &[DEBIT, "COMMIT", outside, "BEGIN", CREDIT]).await;
            assert_eq!(outcome, (0, "debit,credit".into()), "{outside}");
        }
    }
}

#[tokio::test]
async fn a_transaction_object_that_has_ended_may_vacuum_and_still_not_write() {
    for end in ["COMMIT", "ROLLBACK"] {
        let mut stream = in_a_transaction_object(&shop().await).await;
        stream.script(&format!("{end}; VACUUM")).await;
        stream.fails(CREDIT).await;
    }
}

#[tokio::test]
async fn a_setting_that_changes_answers_is_refused_if_its_stream_closes_behind_it() {
    let db = shop().await;
    for (name, value, default) in [
        ("count_changes", "ON", "OFF"),
        ("full_column_names", "1", "0"),
        ("ignore_check_constraints", "true", "false"),
        ("reverse_unordered_selects", "yes", "no"),
        ("short_column_names", "OFF", "ON"),
    ] {
        let (set, unset) = (format!("PRAGMA {name} = {value}"), format!("PRAGMA {name} = {default}"));
        for (sql, failures) in [(format!("{set}; {STORED}"), 0), (set, 1), (unset, 0)] {
            let errors = errors(&mut db.stream(), &[script(&sql), StreamRequest::Close]).await;
            assert_eq!(errors.len(), failures, "{sql}");
        }
    }
}

#[tokio::test]
async fn a_temporary_object_is_refused_if_its_stream_closes_behind_it() {
    let db = TestDb::new("CREATE TABLE t (x)").await;
    let trigger = "CREATE TEMPORARY TRIGGER kept AFTER DELETE ON t BEGIN SELECT 1; END";
    for (sql, failures) in [
        ("CREATE TEMP TABLE t AS SELECT * FROM main.t", 1),
        ("CREATE TEMP TABLE own AS SELECT * FROM main.t", 1),
        ("create view if not exists \"Temp\".own AS SELECT 1", 1),
        ("BEGIN; CREATE VIRTUAL TABLE temp.own USING fts5 (x); COMMIT", 1),
        ("create view if not exists \"Temp\".t AS SELECT 1", 1),
        ("BEGIN; CREATE VIRTUAL TABLE temp.t USING fts5 (x); COMMIT", 1),
        (&format!("{trigger}; SELECT * FROM t"), 1),
        (&format!("{trigger}; DELETE FROM t"), 0),
        ("CREATE TEMP TABLE own (x)", 1),
        ("CREATE TEMP TABLE own (x); SELECT * FROM own; CREATE TEMP TABLE IF NOT EXISTS own (x)", 0),
        ("CREATE TEMP TABLE own (x); DROP TABLE own; CREATE TEMP TABLE own (x)", 1),
        ("CREATE TEMP TABLE own (x); SELECT * FROM own", 0),
        ("CREATE TEMP TABLE t (x); DROP TABLE t", 0),
        ("CREATE TABLE temp (x)", 0),
    ] {
        let errors = errors(&mut db.stream(), &[script(sql), StreamRequest::Close]).await;
        assert_eq!(errors.len(), failures, "{sql}");
    }
    db.stream().ok(trigger).await;
}

#[tokio::test]
async fn an_empty_statement_hides_no_temporary_object() {
    let db = TestDb::new("CREATE TABLE t (x)").await;
    for sql in ["; CREATE TEMP TABLE t (x)", ";; CREATE TEMP TRIGGER r AFTER DELETE ON t BEGIN SELECT 1; END"]
    {
        assert_eq!(errors(&mut db.stream(), &[execute(sql), StreamRequest::Close]).await.len(), 1, "{sql}");
    }
}

/// `migrate()` of `@libsql/client` ends with one, whose failure would end its program.
#[tokio::test]
async fn a_setting_succeeds_after_a_temporary_table_is_refused() {
    let db = TestDb::new("CREATE TABLE t (x)").await;
    for (last, failures) in [("PRAGMA foreign_keys=on", 1), ("PRAGMA table_info(t)", 2)] {
        let requests = [execute("CREATE TEMP TABLE t (x)"), execute(last), StreamRequest::Close];
        assert_eq!(errors(&mut db.stream(), &requests).await.len(), failures, "{last}");
    }
}

#[tokio::test]
async fn a_pragma_that_describes_a_temporary_view_has_used_it() {
    let db = shop().await;
    let describes =
        steps(&["BEGIN", "CREATE TEMP VIEW own AS SELECT v FROM t", "PRAGMA table_info(own)", "COMMIT"]);
    assert_eq!(errors(&mut db.stream(), &[describes, StreamRequest::Close]).await, []);
}

#[tokio::test]
async fn a_temporary_table_that_hides_a_real_one_must_be_dropped_before_its_stream_closes() {
    let db = TestDb::new("CREATE TABLE t (x); CREATE VIEW v AS SELECT 1; INSERT INTO t VALUES (1)").await;
    db.stream().script("CREATE TABLE other (x); CREATE TABLE json_tree (x)").await;
    for (sql, failures) in [
        ("CREATE TEMP TABLE t (x); CREATE INDEX i ON t (x)", 1),
        ("CREATE TEMP TABLE IF NOT EXISTS [T] (x); INSERT INTO t VALUES (2)", 1),
        ("BEGIN; CREATE TABLE temp.t (x); SELECT * FROM t; COMMIT", 1),
        ("CREATE TEMP VIEW v AS SELECT 2; PRAGMA table_info(v)", 1),
        ("CREATE TEMP TABLE t (x); DROP TABLE main.t; CREATE TABLE main.t (x)", 1),
        ("CREATE TEMP TABLE t (x); DROP TABLE main.t; ALTER TABLE other RENAME TO t", 1),
        ("CREATE TEMP TABLE t (x); BEGIN; DROP TABLE main.t; ROLLBACK", 1),
        ("CREATE TEMP TABLE t (x); SAVEPOINT a; DROP TABLE t; ROLLBACK TO a; RELEASE a", 1),
        ("SAVEPOINT a; CREATE TEMP TABLE t (x); SAVEPOINT a; DELETE FROM t; ROLLBACK TO a; COMMIT", 1),
        ("CREATE TEMP TABLE json_tree (x); DELETE FROM json_tree", 1),
        ("SAVEPOINT a; CREATE TEMP TABLE t (x); DELETE FROM t; ROLLBACK TO a; RELEASE a", 0),
        ("CREATE TEMP TABLE other (x); DROP TABLE main.other", 0),
        ("CREATE TEMP TABLE json_each (x); DELETE FROM json_each", 0),
        ("CREATE TEMP TABLE generate_series (x); DELETE FROM generate_series", 0),
        ("CREATE VIRTUAL TABLE temp.dbstat USING dbstat(main); SELECT count(*) FROM dbstat", 0),
        ("CREATE TEMP TABLE own (x); ALTER TABLE own RENAME TO t", 1),
        ("CREATE TEMP TABLE t (x); ALTER TABLE t RENAME TO own", 0),
        ("CREATE TEMP TABLE t (x); DELETE FROM t; DROP TABLE IF EXISTS temp.T", 0),
        ("CREATE TEMP VIEW v AS SELECT 2; SELECT * FROM v; DROP VIEW v", 0),
        ("BEGIN; CREATE TEMP TABLE t (x); DELETE FROM t; ROLLBACK", 0),
        ("CREATE TEMP TABLE own (x); CREATE INDEX i ON own (x); INSERT INTO own VALUES (1)", 0),
        (
            "BEGIN; CREATE TEMP TABLE own AS SELECT * FROM t; DELETE FROM t; INSERT INTO t SELECT * FROM own; END",
            0,
        ),
    ] {
        let errors = errors(&mut db.stream(), &[script(sql), StreamRequest::Close]).await;
        assert_eq!(errors.len(), failures, "{sql}");
        assert!(errors.iter().all(|error| error.message.contains("real one")), "{sql}: {errors:?}");
        assert_eq!(db.stream().ok("SELECT * FROM t").await, "1", "{sql}");
    }
    db.stream().script("CREATE TEMP TABLE t (x); DELETE FROM t").await;

    // What was meant for the refused table must not reach the real one.
    let heedless = [execute("CREATE TEMP TABLE t (x)"), execute("DELETE FROM t"), StreamRequest::Close];
    assert_eq!(errors(&mut db.stream(), &heedless).await.len(), 2);
    assert_eq!(db.stream().ok("SELECT * FROM t").await, "1");
}
