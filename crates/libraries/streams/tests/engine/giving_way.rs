//! A lock holder that waits for many cold pages, with other writers behind it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use tidewell_engine::Access;
use tidewell_hrana::{Condition, CursorEntry, StmtResult, StreamRequest, StreamResponse};
use tidewell_streams::Session;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::host::*;

const TRIP: Duration = Duration::from_secs(2);
/// Each row says which page comes next.
const CHASE: &str =
    "WITH RECURSIVE c (id) AS (VALUES (1) UNION ALL SELECT next FROM c JOIN t USING (id) LIMIT 100)
    SELECT count(*) FROM c";
const OTHER: &str = "INSERT INTO seen (x) VALUES (0)";

async fn filled() -> TestDb {
    TestDb::new(&format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, next, pad); CREATE TABLE seen (id INTEGER PRIMARY KEY AUTOINCREMENT, x);
         CREATE VIRTUAL TABLE words USING fts5 (x);
         CREATE TRIGGER note AFTER INSERT ON seen BEGIN INSERT INTO words VALUES ('seen'); END;
         {} INSERT INTO t SELECT i, i * 1237 % 3989 + 1, zeroblob(3000) FROM n",
        numbers(4000)
    ))
    .await
}

async fn cold() -> TestDb {
    let db = TestDb::on(filled().await.storage, |_| {});
    *db.conditions.lock() =
        Conditions { lock_is_awaited: true, latency: Some(TRIP), ..Conditions::default() };
    db
}

#[derive(Clone, Copy, Debug)]
enum Form {
    Pipeline,
    Batch,
    Script,
    Cursor,
}

/// Sends the statements in one request, and gives all that it is told.
async fn send(stream: &mut Session, form: Form, statements: &[&str]) -> String {
    let requests = match form {
        Form::Pipeline => {
            let describe = |sql: &str| StreamRequest::Describe { sql: Some(sql.into()), sql_id: None };
            statements.iter().flat_map(|sql| [describe(sql), execute(sql)]).collect()
        }
        Form::Batch => vec![StreamRequest::Batch { batch: batch(statements) }],
        Form::Script => vec![StreamRequest::Sequence { sql: Some(statements.join(";")), sql_id: None }],
        Form::Cursor => {
            let (chunks, _unread) = mpsc::channel(1);
            let entries: Vec<CursorEntry> =
                stream.cursor(&batch(statements), Access::ReadWrite, &chunks).await.unwrap();
            return format!("{entries:?}");
        }
    };
    send_all(stream, &requests).await
}

async fn send_all(stream: &mut Session, requests: &[StreamRequest]) -> String {
    let told = |it: StmtResult| (it.rows, it.affected_row_count, it.last_insert_rowid);
    let show = |response| match response {
        Ok(StreamResponse::Execute { result }) => format!("{:?}", told(result)),
        Ok(StreamResponse::Batch { result }) => {
            let results: Vec<_> = result.step_results.into_iter().map(|it| it.map(told)).collect();
            format!("{results:?} {:?}", result.step_errors)
        }
        other => format!("{other:?}"),
    };
    let results = stream.pipeline(requests, Access::ReadWrite).await.unwrap();
    results.into_iter().map(|result| show(result.into_result())).collect()
}

/// Ends any transaction, and gives what the stream and its database are left with.
async fn outcome(stream: &mut Session) -> Vec<String> {
    let is_open = stream.state().in_transaction();
    if is_open {
        stream.ok("COMMIT").await;
    }
    let mut found = vec![is_open.to_string()];
    for query in [
        "SELECT changes(), total_changes(), last_insert_rowid(), tidewell_position()",
        "SELECT * FROM seen",
        "SELECT count(*) FROM words ('seen')",
        "SELECT name FROM sqlite_schema UNION ALL SELECT name FROM temp.sqlite_schema",
        "PRAGMA recursive_triggers",
        "PRAGMA integrity_check",
    ] {
        found.push(stream.ok(query).await);
    }
    found
}

/// Sends a request to a cold database with a writer behind it. All must be as if they had run in turn.
async fn assert_serial(form: Form, statements: &[&str], other_is_first: bool) {
    assert_serial_after(10 * TRIP, form, statements, other_is_first).await;
}

/// The same, with a writer that comes after this delay.
async fn assert_serial_after(delay: Duration, form: Form, statements: &[&str], other_is_first: bool) {
    let in_turn = filled().await;
    let mut stream = in_turn.stream();
    if other_is_first {
        in_turn.stream().ok(OTHER).await;
    }
    let answer = send(&mut stream, form, statements).await;
    if !other_is_first {
        in_turn.stream().ok(OTHER).await;
    }
    let expected = (answer, outcome(&mut stream).await);

    let (db, began) = (cold().await, Instant::now());
    let mut stream = db.stream();
    let slow = async {
        let answer = send(&mut stream, form, statements).await;
        // The other would wait for ever.
        assert!(
            !stream.state().in_transaction() || db.position() == in_turn.position() - 1,
            "it kept the lock"
        );
        answer
    };
    let behind = async {
        sleep(delay).await;
        db.stream().ok(OTHER).await;
        assert!(!other_is_first || began.elapsed() < 30 * TRIP, "{form:?} {statements:?} kept the lock");
        String::new()
    };
    let answer = side_by_side([slow.boxed_local(), behind.boxed_local()]).await.concat();
    assert_eq!((answer, outcome(&mut stream).await), expected, "{form:?} {statements:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cold_write_lets_others_commit_and_then_takes_effect_once_as_if_it_came_after_them() {
    let write = format!("INSERT INTO seen (x) {CHASE} RETURNING id");
    // After one trip the other is in line before the lock is given up.
    for delay in [TRIP, 10 * TRIP] {
        assert_serial_after(delay, Form::Pipeline, &[&write], true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_transaction_that_has_told_nothing_lets_others_commit_and_then_takes_effect_once() {
    let (write, read) = (&*format!("INSERT INTO seen (x) {CHASE}"), "SELECT count(*) FROM seen");
    let last = "INSERT INTO seen (x) SELECT total_changes()";
    for form in [Form::Pipeline, Form::Batch, Form::Script, Form::Cursor] {
        assert_serial(form, &["BEGIN IMMEDIATE", read, write, read, "COMMIT", last, read], true).await;
        assert_serial(form, &["BEGIN IMMEDIATE", write, read], true).await;
    }
    for statements in [
        &["BEGIN", read, CHASE, last, "COMMIT"][..],
        &["BEGIN CONCURRENT", last, write, "COMMIT"],
        &["SAVEPOINT s", write, "ROLLBACK TO s", last, "RELEASE s"],
        &["PRAGMA recursive_triggers", "PRAGMA recursive_triggers = 1", "BEGIN", write, "COMMIT"],
        &["BEGIN", write, "CREATE TEMP TABLE mine (x)", "COMMIT"],
        &[&format!("CREATE TABLE copy AS {CHASE}"), last],
    ] {
        assert_serial(Form::Batch, statements, true).await;
    }
}

/// Sends a request whose first statement leaves a trace, with a writer that comes during its cold transaction. All must
/// be as if that writer had come just before the transaction.
async fn assert_resumes(earlier: &str, request: impl AsyncFn(&mut Session) -> String) {
    let mut found = Vec::new();
    for is_cold in [false, true] {
        let db = cold().await;
        db.conditions.lock().latency = None;
        let mut stream = db.stream();
        stream.script(earlier).await;
        let answer = if is_cold {
            db.conditions.lock().latency = Some(TRIP);
            let behind = async {
                sleep(20 * TRIP).await;
                write_soon(&db).await
            };
            side_by_side([request(&mut stream).boxed_local(), behind.boxed_local()]).await.concat()
        } else {
            db.stream().ok(OTHER).await;
            request(&mut stream).await
        };
        let marks = BTreeSet::from_iter(stream.commit_marks().iter().map(|it| (it.request, it.step)));
        found.push((answer, marks, outcome(&mut stream).await, stream.ok("SELECT max(id) FROM t").await));
    }
    assert_eq!(found[0], found[1]);
}

/// It commutes with [`OTHER`].
const TRACE: &str = "INSERT INTO t (next) VALUES (0) RETURNING id";

#[tokio::test(start_paused = true)]
async fn a_cold_transaction_lets_others_commit_though_its_request_has_committed() {
    let (write, read) = (&*format!("INSERT INTO seen (x) {CHASE}"), "SELECT count(*), changes() FROM seen");
    let (ask, set) = ("PRAGMA recursive_triggers", "PRAGMA recursive_triggers = 1");
    for form in [Form::Pipeline, Form::Batch, Form::Script, Form::Cursor] {
        for statements in [
            &[TRACE, "BEGIN", read, ask, set, write, "COMMIT", TRACE, read][..],
            &[TRACE, set, "SAVEPOINT s", write, read, "RELEASE s"],
            &[TRACE, "BEGIN IMMEDIATE", write, read],
            &[TRACE, &format!("CREATE TABLE copy AS {CHASE}"), read],
        ] {
            assert_resumes("SELECT 1", async |stream| send(stream, form, statements).await).await;
        }
        let statements = ["COMMIT", "BEGIN", write, read, "COMMIT"];
        assert_resumes("BEGIN", async |stream| send(stream, form, &statements).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_transaction_starts_again_from_the_middle_of_an_earlier_batch() {
    let mut first = batch(&[TRACE, "SELECT nothing", TRACE, "BEGIN", "SELECT count(*) FROM seen", TRACE]);
    first.steps[2].condition = Some(Condition::Ok { step: 1 });
    first.steps[4].condition = Some(Condition::Error { step: 1 });
    first.steps[5].condition = Some(Condition::Error { step: 2 });
    let requests = [
        StreamRequest::Batch { batch: first },
        StreamRequest::StoreSql { sql_id: 1, sql: format!("INSERT INTO seen (x) {CHASE}") },
        StreamRequest::Sequence { sql: None, sql_id: Some(1) },
        StreamRequest::Batch { batch: batch(&[TRACE, "COMMIT", TRACE]) },
    ];
    assert_resumes("SELECT 1", async |stream| send_all(stream, &requests).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_cold_transaction_lets_others_commit_though_its_stream_has_temporary_objects() {
    let (write, own) =
        (&*format!("INSERT INTO seen (x) {CHASE}"), "INSERT INTO mine VALUES (1) RETURNING rowid");
    let statements = [own, "BEGIN", own, "CREATE TEMP TABLE more (x)", write, "COMMIT", "SELECT * FROM mine"];
    for form in [Form::Pipeline, Form::Batch, Form::Script, Form::Cursor] {
        assert_resumes("CREATE TEMP TABLE mine (x)", async |stream| send(stream, form, &statements).await)
            .await;
        assert_serial(form, &["CREATE TEMP TABLE mine (x)", "BEGIN", own, write, "COMMIT", own], true).await;
    }
}

/// Sends two requests on one stream of a cold database, with a writer behind the second.
async fn assert_lets_by(earlier: &str, statements: &[&str]) {
    let db = cold().await;
    let mut stream = db.stream();
    stream.ok(earlier).await;
    side_by_side([send(&mut stream, Form::Batch, statements).boxed_local(), write_soon(&db).boxed_local()])
        .await;
}

async fn write_soon(db: &TestDb) -> String {
    sleep(10 * TRIP).await;
    let began = Instant::now();
    let answer = db.stream().ok(OTHER).await;
    assert!(began.elapsed() < 20 * TRIP, "another writer is locked out");
    answer
}

/// Keeps the cache empty, for ever.
async fn evict(db: &TestDb) {
    loop {
        sleep(TRIP / 2).await;
        db.conditions.lock().arrivals.clear();
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_of_more_than_the_cache_holds_lets_others_commit() {
    let (db, write) = (cold().await, format!("INSERT INTO seen (x) {CHASE}"));
    let mut stream = db.stream();
    let others = async {
        for _ in 0..100 {
            write_soon(&db).await;
        }
    };
    tokio::select! {
        _ = stream.ok(&write) => {}
        () = others => panic!("it never commits"),
        () = evict(&db) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_write_lets_others_commit_though_its_request_has_committed() {
    assert_lets_by("SELECT 1", &[OTHER, &format!("INSERT INTO seen (x) {CHASE}")]).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_run_reads_no_page_of_the_first_that_has_changed_since() {
    for is_restored in [false, true] {
        let (db, changed) = (cold().await, filled().await);
        // The first run has read the first of these rows by then, and reads the second afterwards.
        let change = "UPDATE t SET pad = 7 WHERE id IN (1, 4000)";
        changed.stream().ok(change).await;
        let write =
            format!("INSERT INTO seen (x) {CHASE} UNION ALL SELECT length(pad) FROM t WHERE id IN (1, 4000)");
        let meddle = async {
            sleep(20 * TRIP).await;
            match is_restored {
                true => db.storage.load(&changed.storage.file()),
                false => _ = db.stream().ok(change).await,
            }
            evict(&db).await;
        };
        let mut stream = db.stream();
        tokio::select! {
            _ = stream.ok(&write) => {}
            () = meddle => unreachable!(),
        }
        assert_eq!(stream.ok("SELECT x FROM seen").await, "100;1;1");
        assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_write_that_gives_way_changes_its_temporary_tables_once() {
    let db = cold().await;
    let mut stream = db.stream();
    stream
        .script(
            "CREATE TEMP TABLE mine (id INTEGER PRIMARY KEY AUTOINCREMENT, seen, pad);
             CREATE VIRTUAL TABLE temp.notes USING fts5 (x);
             CREATE TEMP TRIGGER copy AFTER INSERT ON seen BEGIN
                 INSERT INTO mine (seen, pad) VALUES (new.id, zeroblob(20000000)); INSERT INTO notes VALUES ('mine');
             END",
        )
        .await;
    let write = format!("INSERT INTO seen (x) {CHASE} RETURNING id");
    assert_eq!(
        side_by_side([stream.ok(&write).boxed_local(), write_soon(&db).boxed_local()]).await,
        ["", "2"]
    );
    assert_eq!(stream.ok("SELECT * FROM seen").await, "1|0;2|100");
    assert_eq!(stream.ok("SELECT id, seen FROM mine").await, "1|2");
    assert_eq!(stream.ok("SELECT rowid FROM notes ('mine')").await, "1");
    assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_has_answered_keeps_its_lock() {
    let db = cold().await;
    let mut stream = db.stream();
    stream.ok("BEGIN IMMEDIATE").await;
    let slow = async { stream.script(&format!("INSERT INTO seen (x) {CHASE}; COMMIT")).await };
    let behind = async { drop(db.stream().ok(OTHER).await) };
    side_by_side([slow.boxed_local(), behind.boxed_local()]).await;
    assert_eq!(db.stream().ok("SELECT x FROM seen").await, "100;0");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_gives_way_and_rolls_back_leaves_the_next_to_commit() {
    let (db, write) = (cold().await, format!("INSERT INTO seen (x) {CHASE}"));
    db.stream().script(&format!("BEGIN; {write}; ROLLBACK; {OTHER}; BEGIN; {write}; COMMIT")).await;
    assert_eq!(db.stream().ok("SELECT * FROM seen").await, "1|0;2|100");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_cancelled_while_it_waits_for_pages_never_commits() {
    let (doomed, write) = (
        "INSERT INTO seen (x) SELECT -1 FROM t WHERE id = (SELECT next FROM t WHERE id = 2000)",
        &*format!("INSERT INTO seen (x) {CHASE}"),
    );
    for (statements, kept) in [(&[doomed][..], ""), (&[doomed, "BEGIN", write, "COMMIT"], "100")] {
        let db = cold().await;
        let mut stream = db.stream();
        stream.ok("SELECT * FROM seen, words").await;
        let cancel = async {
            sleep(TRIP / 2).await;
            let monitor = db.database.monitor();
            assert!(monitor.cancel(monitor.running()[0].id));
            String::new()
        };
        let sent = send(&mut stream, Form::Batch, statements);
        let answer = side_by_side([sent.boxed_local(), cancel.boxed_local()]).await.concat();
        assert!(answer.contains("SQLITE_INTERRUPT"), "{answer}");
        assert_eq!(stream.ok("SELECT x FROM seen").await, kept);
    }
}

/// Each call of `optimize` commits by itself.
#[tokio::test(start_paused = true)]
async fn a_statement_that_has_committed_keeps_its_lock() {
    let fill = format!("{} INSERT INTO large SELECT hex(randomblob(500)) FROM n", numbers(500));
    let twice = format!("INSERT INTO small VALUES ('word'); {fill};").repeat(2);
    let indexes = "CREATE VIRTUAL TABLE small USING fts4 (x); CREATE VIRTUAL TABLE large USING fts4 (x)";
    let db = TestDb::on(TestDb::new(&format!("{indexes}; {twice}")).await.storage, |_| {});
    db.conditions.lock().latency = Some(5 * TRIP);
    db.stream().script("BEGIN; SELECT optimize(small) FROM small, large LIMIT 1; ROLLBACK").await;
    db.conditions.lock().lock_is_awaited = true;
    let both = "SELECT optimize(small), optimize(large) FROM small, large LIMIT 1";
    assert_eq!(db.stream().ok(both).await, "Index optimized|Index optimized");
}

#[tokio::test(start_paused = true)]
async fn only_the_run_that_answers_counts_as_usage() {
    let (db, write) = (cold().await, format!("INSERT INTO t (next) {CHASE}"));
    let (mut stream, statements) = (db.stream(), ["BEGIN", &write, "COMMIT"]);
    let behind = async {
        sleep(10 * TRIP).await;
        db.stream().ok("INSERT INTO t (next) VALUES (0)").await
    };
    side_by_side([send(&mut stream, Form::Batch, &statements).boxed_local(), behind.boxed_local()]).await;
    assert_eq!(stream.ok("SELECT next FROM t WHERE id > 4000").await, "0;100");
    let counts = db.database.counts();
    assert_eq!((counts.rows_written, counts.failures), (2, 0));
}
