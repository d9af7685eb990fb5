//! What a stream keeps, and what it must not leave for the next.

use tidewell_engine::Access;
use tidewell_hrana::{Condition, Stmt, StreamRequest, StreamResponse, code};
use tidewell_sql_text::SessionState;

use crate::host::{Client, TestDb, batch, execute, numbers};

const SETTINGS: &str =
    "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A', foreign_keys, query_only
    FROM pragma_foreign_keys, pragma_query_only";

#[tokio::test]
async fn state_follows_its_stream_and_no_other() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    let mut stream = db.stream();
    stream.request(StreamRequest::StoreSql { sql_id: 0, sql: "SELECT 42".into() }).await.unwrap();
    stream
        .script("INSERT INTO t VALUES (1), (2); PRAGMA foreign_keys = OFF; PRAGMA case_sensitive_like = 1; PRAGMA query_only = 1")
        .await;
    assert!(!stream.holds_connection());
    assert_eq!(db.stream().ok(SETTINGS).await, "0|0|0|1|1|0");
    let elsewhere = TestDb::on(db.storage.clone(), |_| {});
    let mut resumed = elsewhere.database.session(from_baton(stream.state()));
    assert_eq!(resumed.ok(SETTINGS).await, "2|2|2|0|0|1");
    assert_eq!(resumed.run(Stmt { sql_id: Some(0), ..Stmt::default() }).await.unwrap().rows, [[42.into()]]);

    db.stream().ok("PRAGMA defer_foreign_keys = ON").await;
    assert_eq!(db.stream().ok("PRAGMA defer_foreign_keys").await, "0");
}

fn from_baton(state: &SessionState) -> SessionState {
    SessionState::decode(&state.encode()).unwrap()
}

#[tokio::test]
async fn temporary_objects_are_private_and_their_loss_is_an_error() {
    let db = TestDb::new("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    let mut stream = db.stream();
    stream.ok("CREATE TABLE temp.t (n)").await;
    assert!(stream.holds_connection());
    assert_eq!(
        db.database.session(from_baton(stream.state())).fails("DELETE FROM t").await,
        code::STREAM_EXPIRED
    );
    stream.script("BEGIN; INSERT INTO t VALUES (2); INSERT INTO main.t VALUES (2)").await;
    stream.abort("a test");
    stream.ok("ROLLBACK").await;
    assert_eq!(stream.ok("SELECT count(*) FROM t").await, "0");
    stream.request(StreamRequest::Close).await.unwrap();
    assert_eq!(db.stream().ok("SELECT n FROM t").await, "1");

    let mut stream = db.stream();
    stream.script("CREATE TEMP VIEW v AS SELECT 1; DROP VIEW v").await;
    assert!(!stream.holds_connection() && !stream.state().has_temp_objects());
}

#[tokio::test]
async fn temporary_objects_count_though_their_request_ends_in_a_transaction() {
    let db = TestDb::new("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    for script in [
        "CREATE TEMP TABLE t (n); BEGIN",
        "BEGIN; CREATE TEMP TABLE t (n); COMMIT; BEGIN",
        "SAVEPOINT a; CREATE TEMP TABLE t (n); RELEASE a; SAVEPOINT b",
    ] {
        let mut stream = db.stream();
        stream.script(script).await;
        let mut revived = db.database.session(from_baton(stream.state()));
        _ = revived.run(Stmt::new("ROLLBACK")).await;
        assert_eq!(revived.fails("DELETE FROM t").await, code::STREAM_EXPIRED, "{script}");
        stream.abort("it was idle");
        stream.script("ROLLBACK; DELETE FROM t").await;
        assert_eq!(db.stream().ok("SELECT count(*) FROM t").await, "1", "{script}");
    }
}

#[tokio::test]
async fn an_aborted_transaction_defers_no_foreign_key_of_the_next() {
    let mut stream = TestDb::new("CREATE TABLE t (n)").await.stream();
    stream.script("BEGIN; PRAGMA defer_foreign_keys = ON").await;
    stream.abort("it was idle");
    stream.script("ROLLBACK; BEGIN").await;
    assert_eq!(stream.ok("PRAGMA defer_foreign_keys").await, "0");
}

#[tokio::test]
async fn an_aborted_transaction_fails_until_the_client_ends_it() {
    let db = TestDb::new("CREATE TABLE t (n UNIQUE)").await;
    let mut stream = db.stream();
    stream.script("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1)").await;
    let revived = db.database.session(from_baton(stream.state()));
    stream.abort("it was idle");
    assert!(!stream.holds_connection());
    for mut stream in [stream, revived] {
        for sql in ["INSERT INTO t VALUES (2)", "SELECT 1", "ROLLBACK TO s", "RELEASE s", "BEGIN"] {
            assert_eq!(stream.fails(sql).await, code::TRANSACTION_ABORTED);
        }
        let asked = stream.request(StreamRequest::GetAutocommit).await.unwrap();
        assert_eq!(asked, StreamResponse::GetAutocommit { is_autocommit: false });
        stream.ok("/* done */ rollback;").await;
        assert_eq!(stream.ok("SELECT count(*) FROM t").await, "0");
    }

    // A rollback by SQL's own rules is the client's business.
    let mut stream = db.stream();
    stream.ok("BEGIN").await;
    assert_eq!(stream.fails("INSERT OR ROLLBACK INTO t VALUES (1), (1)").await, code::SQLITE_CONSTRAINT);
    assert!(!stream.state().in_transaction());
}

#[tokio::test]
async fn a_refusal_aborts_a_transaction_that_has_yet_to_read() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    let debit = "INSERT INTO t VALUES (1)";
    for request in [execute(debit), StreamRequest::Describe { sql: Some(debit.into()), sql_id: None }] {
        let mut stream = db.stream();
        stream.ok("BEGIN").await;
        db.stream().ok("INSERT INTO t VALUES (0)").await;
        db.conditions.lock().latency = Some(std::time::Duration::ZERO);
        db.conditions.lock().arrivals.clear();
        db.conditions.lock().fails_reads = true;
        assert_eq!(stream.request(request).await.unwrap_err().code, code::UNAVAILABLE);
        db.conditions.lock().fails_reads = false;
        assert_eq!(stream.fails("INSERT INTO t VALUES (2)").await, code::TRANSACTION_ABORTED);
    }
}

#[tokio::test]
async fn a_script_that_has_committed_is_never_refused() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    db.database.stop();
    let sql = format!("INSERT INTO t VALUES (1); {} SELECT count(*) FROM n", numbers(u64::MAX / 2));
    let error =
        db.stream().request(StreamRequest::Sequence { sql: Some(sql), sql_id: None }).await.unwrap_err();
    assert_eq!((error.code.as_str(), error.retry_after_ms, db.position()), (code::OUTCOME_UNKNOWN, None, 2));
}

#[tokio::test]
async fn a_script_that_has_committed_is_not_refused_when_it_comes_as_a_batch() {
    for (is_chained, expected) in [(true, code::OUTCOME_UNKNOWN), (false, code::UNAVAILABLE)] {
        let db = TestDb::new("CREATE TABLE t (n)").await;
        db.database.stop();
        let endless = format!("{} SELECT count(*) FROM n", numbers(u64::MAX / 2));
        let mut batch = batch(&["INSERT INTO t VALUES (1)", &endless]);
        batch.steps[1].condition = is_chained.then_some(Condition::Ok { step: 0 });
        let requests = [StreamRequest::Batch { batch }, StreamRequest::GetAutocommit, StreamRequest::Close];
        let first = db.stream().pipeline(&requests, Access::ReadWrite).await.unwrap().remove(0);
        let Ok(StreamResponse::Batch { result }) = first.into_result() else { panic!("it is a batch") };
        assert_eq!((result.step_errors[1].as_ref().unwrap().code.as_str(), db.position()), (expected, 2));
    }
}

#[tokio::test]
async fn a_scripts_result_depends_on_what_it_saw_after_its_last_commit() {
    let db = TestDb::new("CREATE TABLE t (n UNIQUE)").await;
    let (mut stream, mut other) = (db.stream(), db.stream());
    stream.ok("BEGIN IMMEDIATE").await;
    let mut waiting = Box::pin(other.ok("INSERT INTO t VALUES (2)"));
    assert!(futures::poll!(&mut waiting).is_pending());
    let sql = Some("INSERT INTO t VALUES (1); COMMIT; INSERT OR IGNORE INTO t VALUES (2)".into());
    tokio::join!(stream.request(StreamRequest::Sequence { sql, sql_id: None }), waiting).0.unwrap();
    // The host lets a result leave only if all its marks are durable.
    assert_eq!((stream.report().commits, stream.commit_marks().last().unwrap().position.0), (1, 3));
}

#[tokio::test]
async fn read_only_streams_and_transactions_cannot_write() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    for sql in [
        "INSERT INTO t VALUES (1)",
        "BEGIN IMMEDIATE",
        "VACUUM",
        "PRAGMA user_version = 1",
        "ALTER TABLE t ALTER n TO n INT",
    ] {
        let result = db.stream().pipeline(&[execute(sql)], Access::ReadOnly).await.unwrap().remove(0);
        assert_eq!(result.into_result().unwrap_err().code, code::SQLITE_READONLY, "{sql}");
    }
    let mut stream = db.stream();
    for begin in ["BEGIN READONLY", "begin transaction readonly;"] {
        stream.ok(begin).await;
        assert_eq!(stream.fails("INSERT INTO t VALUES (1)").await, code::SQLITE_READONLY);
        stream.script("SELECT * FROM t; COMMIT; INSERT INTO t VALUES (1)").await;
    }
    assert_eq!(db.position(), 3);
}

#[tokio::test]
async fn a_resent_request_runs_only_if_it_could_not_have_written() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    let resend = async |statements: &[&str]| {
        db.stream().pipeline(&[StreamRequest::Batch { batch: batch(statements) }], Access::Resent).await
    };
    resend(&[
        "BEGIN IMMEDIATE",
        "WITH a AS (SELECT 1), b (x) AS (VALUES (2)) SELECT * FROM t",
        "PRAGMA user_version",
        "END",
    ])
    .await
    .unwrap();
    for write in [
        "CREATE TABLE t (n)",
        "DELETE FROM gone",
        "WITH a (x) AS (SELECT 1) DELETE FROM t",
        "PRAGMA main.\"user_version\"(1)",
    ] {
        assert_eq!(resend(&["SELECT 1", write]).await.unwrap_err().code, code::OUTCOME_UNKNOWN, "{write}");
    }
}

#[tokio::test]
async fn sqlites_own_temporary_tables_tie_no_stream_to_its_connection() {
    let db = TestDb::new("CREATE TABLE t (x)").await;
    for leaves in ["INSERT INTO mine DEFAULT VALUES", "CREATE INDEX i ON mine (x); ANALYZE temp"] {
        let mut stream = db.stream();
        stream
            .script(&format!("CREATE TEMP TABLE mine (id INTEGER PRIMARY KEY AUTOINCREMENT, x); {leaves}"))
            .await;
        assert!(stream.holds_connection());
        stream.ok("DROP TABLE mine").await;
        assert!(!stream.holds_connection(), "{leaves}");
        let mut resumed = db.database.session(stream.state().clone());
        assert_eq!(resumed.ok("SELECT count(*) FROM temp.sqlite_schema").await, "0");
    }
}

#[tokio::test]
async fn a_script_that_has_changed_temporary_rows_is_not_told_that_it_did_nothing() {
    for (start, expected, staged) in [
        ("INSERT INTO staged VALUES (1)", code::OUTCOME_UNKNOWN, "1"),
        ("BEGIN; INSERT INTO staged VALUES (1); COMMIT", code::OUTCOME_UNKNOWN, "1"),
        ("SAVEPOINT s; INSERT INTO staged VALUES (1); RELEASE s", code::OUTCOME_UNKNOWN, "1"),
        ("BEGIN; INSERT INTO staged VALUES (1); ROLLBACK", code::UNAVAILABLE, "0"),
        ("SELECT * FROM staged", code::UNAVAILABLE, "0"),
    ] {
        let db = TestDb::new("CREATE TABLE t (a)").await;
        let mut stream = db.stream();
        stream.ok("CREATE TEMP TABLE staged (a)").await;
        db.conditions.lock().fails_commits = true;
        let sql = Some(format!("{start}; INSERT INTO t VALUES (1)"));
        let error = stream.request(StreamRequest::Sequence { sql, sql_id: None }).await.expect_err(start);
        assert_eq!(
            (&*error.code, &*stream.ok("SELECT count(*) FROM staged").await),
            (expected, staged),
            "{start}"
        );
    }
}
