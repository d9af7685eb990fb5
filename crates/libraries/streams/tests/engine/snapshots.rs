//! A transaction is bound to whatever it has been told, and to nothing once it has ended.

use std::time::Duration;

use tidewell_engine::Access;
use tidewell_hrana::{Batch, Condition, Error, Stmt, StreamRequest, StreamResponse, Value};
use tidewell_streams::Session;
use tokio::time::timeout;

use crate::host::{Client, TestDb, batch, execute, side_by_side};

fn describe(sql: &str) -> StreamRequest {
    StreamRequest::Describe { sql: Some(sql.into()), sql_id: None }
}

fn is_conflict(error: Error) -> bool {
    error.extended_code.as_deref() == Some("SQLITE_BUSY_SNAPSHOT")
}

async fn write_and_commit(stream: &mut Session) -> Result<(), Error> {
    stream.run(Stmt::new("INSERT INTO seen VALUES (1)")).await?;
    stream.run(Stmt::new("COMMIT")).await.map(drop)
}

#[tokio::test]
async fn an_answer_from_the_schema_alone_binds_its_transaction() {
    let schema = "CREATE TABLE flags (is_new); INSERT INTO flags VALUES (0); CREATE TABLE seen (x);
        CREATE VIEW rate AS WITH r (n) AS (VALUES (1)) SELECT * FROM r";
    let questions = [
        execute("SELECT * FROM archive"),
        execute("INSERT INTO archive VALUES (1)"),
        execute("SELECT * FROM rate"),
        execute("SELECT 1 IN rate"),
        describe("SELECT * FROM archive"),
        describe("SELECT * FROM rate"),
    ];
    let related = "CREATE TABLE archive (x); DROP VIEW rate; CREATE VIEW rate AS SELECT 2 AS other";
    for (question, begin) in questions.iter().flat_map(|it| [(it, "BEGIN"), (it, "BEGIN CONCURRENT")]) {
        let db = TestDb::new(schema).await;
        let mut stream = db.stream();
        stream.ok(begin).await;
        _ = stream.request(question.clone()).await;
        db.stream().script(&format!("BEGIN; {related}; UPDATE flags SET is_new = 1; COMMIT")).await;
        assert!(write_and_commit(&mut stream).await.is_err_and(is_conflict), "{begin}: {question:?}");

        let db = TestDb::new(schema).await;
        let mut stream = db.stream();
        stream.ok(begin).await;
        _ = stream.request(question.clone()).await;
        db.stream().script("BEGIN; CREATE TABLE unrelated (x); UPDATE flags SET is_new = 1; COMMIT").await;
        write_and_commit(&mut stream).await.unwrap();
    }
}

#[tokio::test]
async fn a_rollback_by_a_constraint_gives_up_the_snapshot() {
    for next in [&[][..], &["BEGIN"]] {
        let db = TestDb::new(
            "CREATE TABLE sites (name NOT NULL); CREATE TABLE log (x);
            CREATE VIRTUAL TABLE boxes USING rtree (id, low, high); INSERT INTO boxes VALUES (1, 0, 1)",
        )
        .await;
        let mut stream = db.stream();
        stream.script("BEGIN CONCURRENT; UPDATE boxes SET high = 5 WHERE id = 1").await;
        db.stream().ok("INSERT INTO log VALUES (1)").await;
        let steps = [&["INSERT OR ROLLBACK INTO sites VALUES (NULL)"], next, &["SELECT count(*) FROM log"]];
        let requests: Vec<_> = steps.concat().into_iter().map(execute).collect();
        let last = stream.pipeline(&requests, Access::ReadWrite).await.unwrap().pop().unwrap().into_result();
        let Ok(StreamResponse::Execute { result }) = last else { panic!("{last:?}") };
        assert_eq!(result.rows, [[Value::Integer(1)]], "{next:?}");
    }
}

#[tokio::test]
async fn a_stale_write_is_replayed_or_named_a_conflict_whatever_bound_it() {
    let db = TestDb::new("CREATE TABLE seen (x)").await;
    for (read, commits) in [
        ("SELECT tidewell_position() > 0", true),
        ("SELECT tidewell_position()", false),
        ("SELECT count(*) FROM seen", false),
    ] {
        let mut stream = db.stream();
        stream.script("BEGIN").await;
        stream.ok(read).await;
        db.stream().ok("INSERT INTO seen VALUES (0)").await;
        if commits {
            write_and_commit(&mut stream).await.unwrap();
        }
        for _ in (0..2).filter(|_| !commits) {
            assert!(write_and_commit(&mut stream).await.is_err_and(is_conflict), "{read}");
        }
    }
}

#[tokio::test]
async fn a_query_that_writes_is_replayed_like_any_write() {
    let db = TestDb::new(
        "CREATE VIRTUAL TABLE docs USING fts4 (body); CREATE TABLE other (x);
        INSERT INTO docs VALUES ('a'); INSERT INTO docs VALUES ('b')",
    )
    .await;
    let mut stream = db.stream();
    stream.script("BEGIN; SELECT count(*) FROM docs").await;
    db.stream().ok("INSERT INTO other VALUES (1)").await;
    assert_eq!(stream.ok("SELECT optimize(docs) FROM docs LIMIT 1").await, "Index optimized");
    stream.ok("COMMIT").await;
}

#[tokio::test]
async fn a_script_is_bound_only_to_its_success() {
    let db = TestDb::new("CREATE TABLE jobs (tries CHECK (tries < 9)); INSERT INTO jobs VALUES (0)").await;
    for (added, commits) in [(0, true), (8, false)] {
        let mut stream = db.stream();
        stream.script("BEGIN CONCURRENT; SELECT * FROM jobs; UPDATE jobs SET tries = tries + 1").await;
        db.stream().ok(&format!("INSERT INTO jobs VALUES ({added})")).await;
        assert_eq!(stream.run(Stmt::new("COMMIT")).await.is_ok(), commits);
    }
    assert_eq!(db.stream().ok("SELECT * FROM jobs").await, "1;1;8");
}

/// Each read waits for pages, so that the others commit meanwhile.
#[tokio::test(start_paused = true)]
async fn a_batch_that_reads_before_it_writes_never_conflicts() {
    let add = ["SELECT n FROM counter", "SELECT count(*) FROM seen", "UPDATE counter SET n = n + 1"];
    for (begin, end) in [
        ("BEGIN", "COMMIT"),
        ("BEGIN CONCURRENT", "COMMIT"),
        ("SAVEPOINT s", "RELEASE s"),
        ("BEGIN IMMEDIATE", "COMMIT"),
    ] {
        let warm =
            TestDb::new("CREATE TABLE counter (n); INSERT INTO counter VALUES (0); CREATE TABLE seen (x)")
                .await;
        let db = TestDb::on(warm.storage.clone(), |_| {});
        db.conditions.lock().latency = Some(Duration::from_millis(100));
        db.conditions.lock().has_concurrent_transactions = begin == "BEGIN IMMEDIATE";
        let send = async |_| {
            let mut batch = batch(&[&[begin][..], &add, &[end]].concat());
            batch.steps[4].stmt = Stmt { sql_id: Some(1), ..Stmt::default() };
            let requests =
                [StreamRequest::StoreSql { sql_id: 1, sql: end.into() }, StreamRequest::Batch { batch }];
            db.stream().pipeline(&requests, Access::ReadWrite).await.unwrap();
        };
        side_by_side((0..4).map(send)).await;
        assert_eq!(db.stream().ok("SELECT n FROM counter").await, "4", "{begin}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_takes_the_lock_only_for_a_write_that_is_still_to_come() {
    let db = TestDb::new("CREATE TABLE seen (x)").await;
    let (mut stream, mut writer) = (db.stream(), db.stream());
    stream.script("INSERT INTO seen VALUES (1); BEGIN; SELECT * FROM seen").await;
    assert!(!stream.holds_write_lock());
    let script = "ROLLBACK; BEGIN; SELECT * FROM missing; INSERT INTO seen VALUES (2)";
    stream.request(StreamRequest::Sequence { sql: Some(script.into()), sql_id: None }).await.unwrap_err();
    assert!(!stream.holds_write_lock());

    writer.ok("BEGIN IMMEDIATE").await;
    let private = "ROLLBACK; BEGIN; SELECT * FROM seen; CREATE TEMP TABLE mine (x); INSERT INTO mine VALUES (1); COMMIT";
    timeout(Duration::from_secs(1), stream.script(private)).await.unwrap();
    let private = "BEGIN; SELECT * FROM seen; UPDATE mine SET x = 2; DROP TABLE mine; COMMIT";
    timeout(Duration::from_secs(1), stream.script(private)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_writes_nothing_waits_for_no_lock() {
    let db = TestDb::new("CREATE TABLE seen (x)").await;
    let mut writer = db.stream();
    writer.ok("BEGIN IMMEDIATE").await;
    let mut waited = Vec::new();
    for script in [
        "BEGIN; SELECT * FROM seen; COMMIT; SELECT stop; DELETE FROM seen",
        "BEGIN; SELECT * FROM seen; ROLLBACK; SELECT stop; DELETE FROM seen",
        "SAVEPOINT a; SELECT * FROM seen; SAVEPOINT b; RELEASE a; SELECT stop; DELETE FROM seen",
        "BEGIN; SELECT * FROM seen; CREATE TABLE temp.mine (x); INSERT INTO mine VALUES (1); SELECT stop",
        "BEGIN; SELECT * FROM seen; DROP TABLE IF EXISTS mine; CREATE TEMP TABLE mine AS SELECT * FROM seen;
            CREATE INDEX i ON mine (x); DELETE FROM mine; DROP TABLE mine; SELECT stop",
        "BEGIN; SELECT * FROM seen; CREATE TABLE IF NOT EXISTS seen (x); SELECT stop",
        "BEGIN; SELECT * FROM seen; DROP TABLE IF EXISTS missing; SELECT stop",
        "BEGIN; SELECT * FROM seen; SELECT stop; SELEKT 1",
        "PRAGMA query_only = ON; BEGIN; SELECT * FROM seen; SELECT stop; DELETE FROM seen",
    ] {
        let request = StreamRequest::Sequence { sql: Some(script.into()), sql_id: None };
        match timeout(Duration::from_secs(1), db.stream().request(request)).await {
            Ok(answer) => assert!(answer.unwrap_err().message.contains("no such column: stop"), "{script}"),
            Err(_) => waited.push(script),
        }
    }
    assert!(waited.is_empty(), "{waited:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_will_write_waits_before_it_reads() {
    let steps = |sql: &str| batch(&sql.split("; ").collect::<Vec<_>>());
    let mut guarded = steps("BEGIN; SELECT count(*) FROM seen; ROLLBACK; DELETE FROM seen");
    guarded.steps[2].condition = Some(Condition::Error { step: 1 });
    let others = [
        "SAVEPOINT a; SELECT count(*) FROM seen; SAVEPOINT a; RELEASE a; ROLLBACK TO a; DELETE FROM seen",
        "BEGIN; SELECT count(*) FROM seen; SAVEPOINT a; RELEASE a; CREATE TABLE IF NOT EXISTS other (x)",
        "BEGIN; SELECT count(*) FROM seen; DROP TABLE IF EXISTS missing; CREATE INDEX i ON seen (x)",
        "BEGIN; SELECT count(*) FROM seen; INSERT INTO missing VALUES (1); DELETE FROM seen",
        "BEGIN; SELECT count(*) FROM seen; CREATE TEMP TABLE mine (x); INSERT INTO seen SELECT * FROM mine",
        "BEGIN; SELECT 1 FROM seen; COMMIT; BEGIN; SELECT count(*) FROM seen; DELETE FROM seen",
        "PRAGMA query_only = 1; BEGIN; SELECT count(*) FROM seen; PRAGMA query_only = 0; DELETE FROM seen",
    ];
    for batch in others.map(steps).into_iter().chain([guarded]) {
        let db = TestDb::new("CREATE TABLE seen (x)").await;
        let (mut stream, mut writer) = (db.stream(), db.stream());
        writer.script("BEGIN; INSERT INTO seen VALUES (1)").await;
        let commit = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            writer.ok("COMMIT").await
        };
        let (answer, _) = tokio::join!(stream.request(StreamRequest::Batch { batch: batch.clone() }), commit);
        let Ok(StreamResponse::Batch { result }) = answer else { panic!("{answer:?}") };
        assert!(result.step_results.last().unwrap().is_some(), "{batch:?}: {result:?}");
    }
}

/// Sends the batch, after `before` on the same stream, while another holds the lock and is about to change `seen`.
async fn conflicts(before: &str, batch: Batch) -> bool {
    let warm = TestDb::new(
        "CREATE TABLE seen (x); CREATE VIRTUAL TABLE words USING fts5 (v); CREATE TABLE docs (v);
        CREATE TRIGGER indexes AFTER INSERT ON docs BEGIN INSERT INTO words VALUES (new.v); END;
        CREATE VIRTUAL TABLE old USING fts4 (v); INSERT INTO old VALUES ('a'); INSERT INTO old VALUES ('b');
        CREATE INDEX by_value ON docs (v)",
    )
    .await;
    // Its connections have yet to use a virtual table.
    let db = TestDb::on(warm.storage.clone(), |_| {});
    let (mut stream, mut writer) = (db.stream(), db.stream());
    stream.script(before).await;
    writer.script("BEGIN; INSERT INTO seen VALUES (1)").await;
    let commit = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        writer.ok("COMMIT").await
    };
    let (answer, _) = tokio::join!(stream.request(StreamRequest::Batch { batch }), commit);
    let Ok(StreamResponse::Batch { result }) = answer else { panic!("{answer:?}") };
    let has_conflict = result.step_errors.iter().flatten().cloned().any(is_conflict);
    assert!(has_conflict || result.step_results.last().unwrap().is_some(), "{result:?}");
    has_conflict
}

/// Each case has what its stream ran before, and the batch's statements after its first read.
async fn assert_none_conflicts(cases: &[(&str, &[&str])]) {
    let mut failed = Vec::new();
    for &(before, writes) in cases {
        for begin in ["BEGIN", "BEGIN CONCURRENT"] {
            let steps = [&[begin, "SELECT count(*) FROM seen"], writes, &["COMMIT"]].concat();
            if conflicts(before, batch(&steps)).await {
                failed.push(format!("{before}: {steps:?}"));
            }
        }
    }
    assert!(failed.is_empty(), "{failed:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_never_conflicts_over_a_virtual_table_or_a_temporary_object() {
    const TRIGGER: &str = "CREATE TEMP TRIGGER g AFTER INSERT ON mine BEGIN DELETE FROM docs; END";
    const MINE: &str = "CREATE TEMP TABLE mine (x)";
    let cases: [(&str, &[&str]); 13] = [
        ("", &["DROP TABLE IF EXISTS words"]),
        ("", &["CREATE TABLE IF NOT EXISTS copy AS SELECT * FROM words"]),
        ("", &["SELECT optimize(old) FROM old LIMIT 1"]),
        ("", &["CREATE TEMP TABLE docs (v)", "DELETE FROM main.docs"]),
        ("", &["CREATE TEMP TABLE docs (v, v)", "DELETE FROM docs"]),
        ("", &["SAVEPOINT s", "CREATE TEMP TABLE docs (v)", "ROLLBACK TO s", "DELETE FROM docs"]),
        ("", &[MINE, TRIGGER, "INSERT INTO mine VALUES (1)"]),
        ("", &[MINE, "CREATE TABLE mine AS SELECT * FROM temp.mine"]),
        (MINE, &["INSERT INTO docs VALUES ('a')"]),
        (MINE, &[TRIGGER, "INSERT INTO mine VALUES (1)"]),
        (&format!("{MINE}; {TRIGGER}"), &["INSERT INTO temp.mine VALUES (1)"]),
        (
            &format!("{MINE}; {TRIGGER}"),
            &["ALTER TABLE mine RENAME TO yours", "INSERT INTO yours VALUES (1)"],
        ),
        ("CREATE TEMP TABLE docs (v)", &["DROP TABLE docs", "DELETE FROM docs"]),
    ];
    assert_none_conflicts(&cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_never_conflicts_over_a_query_that_writes() {
    const VIEW: &str = "CREATE VIEW tidy AS SELECT 1 AS rowid, optimize(old) AS v FROM old LIMIT 1";
    const STATS: &str = "CREATE VIEW stats AS SELECT * FROM pragma_optimize(0x10002)";
    const MINE: &str = "CREATE TEMP TABLE mine (x)";
    const TEMP_VIEW: &str = "CREATE TEMP VIEW tidy AS SELECT optimize(old) FROM old LIMIT 1";
    let cases: [(&str, &[&str]); 13] = [
        ("", &["SELECT * FROM pragma_optimize(0x10002)"]),
        ("", &["SELECT count(*) FROM main.'PRAGMA_optimize'(0x10002)"]),
        ("", &["SELECT [Optimize] /* ! */ (old) FROM old LIMIT 1"]),
        (MINE, &["INSERT INTO mine SELECT count(*) FROM pragma_optimize(0x10002)"]),
        ("", &[TEMP_VIEW, "SELECT * FROM tidy"]),
        ("", &[MINE, "INSERT INTO mine SELECT count(*) FROM pragma_optimize(0x10002)"]),
        (TEMP_VIEW, &["SELECT * FROM tidy"]),
        (&format!("BEGIN; SELECT 1 FROM seen; SELECT 2 FROM seen; END; {VIEW}"), &["SELECT * FROM tidy"]),
        (&format!("{STATS}; {MINE}"), &["SELECT * FROM seen", "INSERT INTO mine SELECT count(*) FROM stats"]),
        (VIEW, &["CREATE TEMP VIEW mine AS SELECT * FROM tidy", "SELECT * FROM mine"]),
        (&format!("{VIEW}; CREATE VIRTUAL TABLE far USING fts4 (v, content=tidy)"), &["SELECT v FROM far"]),
        (STATS, &["SELECT 1 WHERE 1 IN stats"]),
        (
            "CREATE TEMP TABLE mine (x);
            CREATE TEMP TRIGGER g AFTER INSERT ON mine BEGIN SELECT * FROM pragma_optimize(0x10002); END",
            &["INSERT INTO mine VALUES (1)"],
        ),
    ];
    assert_none_conflicts(&cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_view_that_writes_makes_only_its_own_readers_wait_for_the_lock() {
    const TIDY: &str = "CREATE VIEW tidy AS SELECT optimize(old) FROM old";
    let mut waited = Vec::new();
    for (schema, query) in [
        (TIDY, "SELECT optimize FROM plain"),
        (TIDY, "SELECT * FROM old"),
        (
            &format!("{TIDY}; CREATE VIRTUAL TABLE near USING fts5 (optimize, content=seen)"),
            "SELECT * FROM near",
        ),
        (&format!("{TIDY}; CREATE VIRTUAL TABLE far USING fts4 (v, content=tidy)"), "SELECT * FROM plain"),
        ("", "SELECT * FROM seen WHERE optimize = 'pragma_optimize'"),
        ("", "WITH optimize (x) AS (SELECT 1) SELECT * FROM optimize"),
    ] {
        let db = TestDb::new(&format!(
            "CREATE TABLE seen (optimize); CREATE VIEW plain AS SELECT optimize FROM seen;
            CREATE VIRTUAL TABLE old USING fts4 (content); {schema}"
        ))
        .await;
        let (mut stream, mut writer) = (db.stream(), db.stream());
        writer.ok("BEGIN IMMEDIATE").await;
        let script = format!("BEGIN; {query}; {query}; COMMIT");
        if timeout(Duration::from_secs(1), stream.script(&script)).await.is_err() {
            waited.push(format!("{schema}: {query}"));
        }
    }
    assert!(waited.is_empty(), "{waited:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_never_conflicts_behind_a_commit_that_a_temporary_key_refuses() {
    let keys = "CREATE TEMP TABLE p (id PRIMARY KEY); CREATE TEMP TABLE c (p REFERENCES p DEFERRABLE INITIALLY DEFERRED)";
    for end in ["COMMIT", "RELEASE s"] {
        let steps =
            ["SAVEPOINT s", "SELECT count(*) FROM seen", "INSERT INTO c VALUES (1)", end, "DELETE FROM docs"];
        assert!(!conflicts(keys, batch(&steps)).await, "{end}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_never_conflicts_for_a_step_that_a_failure_skips() {
    for skipped in ["COMMIT", "RELEASE s", "PRAGMA query_only = 1"] {
        let steps = ["SAVEPOINT s", "SELECT count(*) FROM seen", "SELECT stop", skipped, "DELETE FROM docs"];
        let mut steps = batch(&steps);
        steps.steps[3].condition = Some(Condition::Ok { step: 2 });
        assert!(!conflicts("", steps).await, "{skipped}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reading_transaction_of_a_clients_batch_leaves_the_lock_to_a_later_write() {
    let db = TestDb::new("CREATE TABLE seen (x)").await;
    let chained = |steps: &[&str]| {
        let mut batch = batch(steps);
        (0..).zip(&mut batch.steps[1..]).for_each(|(step, it)| it.condition = Some(Condition::Ok { step }));
        batch
    };
    let read = ["BEGIN", "SELECT count(*) FROM seen", "COMMIT"];
    let write = "INSERT INTO seen VALUES (2)";
    let mut guarded = chained(&[&read[..], &["ROLLBACK", write]].concat());
    guarded.steps[3].condition = Some(Condition::Not { cond: Condition::Ok { step: 2 }.into() });
    guarded.steps[4].condition = None;
    for batch in [chained(&[&read[..], &[write]].concat()), guarded] {
        let (mut stream, mut writer) = (db.stream(), db.stream());
        writer.script("DELETE FROM seen; BEGIN; INSERT INTO seen VALUES (1)").await;
        let commit = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            writer.ok("COMMIT").await
        };
        let (answer, _) = tokio::join!(stream.request(StreamRequest::Batch { batch }), commit);
        let Ok(StreamResponse::Batch { result }) = answer else { panic!("{answer:?}") };
        assert_eq!(result.step_results[1].as_ref().unwrap().rows, [[Value::Integer(0)]], "it waited");
    }
}

#[tokio::test]
async fn a_query_that_names_no_table_settles_no_snapshot() {
    let db = TestDb::new("CREATE TABLE seen (x)").await;
    let mut stream = db.stream();
    stream.script("BEGIN; SELECT 1").await;
    db.stream().ok("INSERT INTO seen VALUES (0)").await;
    assert_eq!(stream.ok("SELECT count(*) FROM seen").await, "1");
    write_and_commit(&mut stream).await.unwrap();
}
