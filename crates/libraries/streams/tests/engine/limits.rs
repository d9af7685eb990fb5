//! SQL that asks for too much, or for what isn't its own, gets an error and leaves the database working.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_engine::Access;
use tidewell_hrana::{Stmt, StreamRequest, code, to_json};
use tokio::task::{JoinSet, yield_now};

use crate::host::{Client, TestDb, batch, execute, numbers};

const ENDLESS: u64 = u64::MAX / 2;

#[tokio::test]
async fn files_and_extensions_are_out_of_reach() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("other.db").display().to_string();
    let mut stream = TestDb::new("CREATE TABLE t (n)").await.stream();
    for sql in [
        format!("ATTACH '{path}' AS other"),
        format!("ATTACH 'file:{path}?vfs=unix' AS other"),
        "ATTACH '' AS other".to_owned(),
        "ATTACH ':memory:' AS other".to_owned(),
        format!("VACUUM INTO '{path}'"),
        format!("VACUUM INTO 'file:' || '{path}?vfs=unix'"),
        format!("SELECT load_extension('{path}')"),
    ] {
        assert_eq!(stream.fails(&sql).await, code::SQLITE_AUTH, "{sql}");
    }
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    stream.ok("VACUUM").await;
}

#[tokio::test]
async fn a_runaway_statement_shares_its_thread_and_is_stopped() {
    let db =
        TestDb::with("CREATE TABLE t (n)", |config| config.statement_time_max = Duration::from_millis(300))
            .await;
    let runaway = async { db.stream().fails(&format!("{} SELECT count(*) FROM n", numbers(ENDLESS))).await };
    tokio::pin!(runaway);
    tokio::select! {
        biased;
        _ = &mut runaway => panic!("it kept the only thread to itself"),
        _ = async { db.stream().ok("INSERT INTO t VALUES (1)").await } => {}
    }
    assert_eq!(runaway.await, code::SQLITE_INTERRUPT);

    let mut stream = db.stream();
    stream.script("BEGIN; INSERT INTO t VALUES (2)").await;
    assert_eq!(
        stream.fails(&format!("{} INSERT INTO t SELECT max(i) FROM n", numbers(ENDLESS))).await,
        code::SQLITE_INTERRUPT
    );
    assert!(stream.report().cpu >= Duration::from_millis(300));
    assert_eq!(stream.fails("INSERT INTO t VALUES (3)").await, code::TRANSACTION_ABORTED);
}

#[tokio::test]
async fn each_limit_gives_its_own_error() {
    let db = TestDb::with("CREATE TABLE t (v)", |config| {
        config.spill_from_bytes = 1 << 20;
        config.spill_bytes_max = 32 << 20;
        config.database_memory_bytes_max = 24 << 20;
        config.database_bytes_max = 8 << 20;
        config.response_bytes_max = 1 << 20;
    })
    .await;
    let endless = numbers(ENDLESS);
    for (sql, code) in [
        ("SELECT zeroblob(2000000000)".to_owned(), "SQLITE_TOOBIG"),
        ("SELECT length(randomblob(100000000))".to_owned(), code::SQLITE_NOMEM),
        (
            format!("{} SELECT length(group_concat(hex(zeroblob(500)))) FROM n", numbers(100_000)),
            code::SQLITE_NOMEM,
        ),
        (format!("{endless} SELECT randomblob(1000) FROM n ORDER BY 1"), code::SQLITE_FULL),
        (format!("CREATE TEMP TABLE big AS {endless} SELECT zeroblob(1000) FROM n"), code::SQLITE_FULL),
        (format!("{endless} INSERT INTO t SELECT zeroblob(1000) FROM n"), code::SQLITE_FULL),
        (format!("{endless} SELECT i FROM n"), code::RESPONSE_TOO_LARGE),
        (
            format!("{} INSERT INTO t SELECT zeroblob(1000) FROM n RETURNING v", numbers(2000)),
            code::RESPONSE_TOO_LARGE,
        ),
    ] {
        assert_eq!(db.stream().fails(&sql).await, code, "{sql}");
        assert_eq!(db.stream().ok("SELECT count(*), tidewell_position() FROM t").await, "0|1", "{sql}");
    }
    assert!(db.database.memory_bytes() < 1 << 20);
}

#[tokio::test]
async fn only_a_lack_of_temporary_space_is_blamed_on_it() {
    let schema =
        "CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t VALUES (9223372036854775807)";
    let db = TestDb::with(schema, |config| config.spill_bytes_max = 1 << 20).await;
    let mut stream = db.stream();
    let sort = format!("{} SELECT randomblob(1000) FROM n ORDER BY 1", numbers(ENDLESS));
    let mut message = async |sql: &str| {
        let script = StreamRequest::Sequence { sql: Some(sql.into()), sql_id: None };
        stream.request(script).await.unwrap_err().message
    };
    assert!(message(&sort).await.contains("limit on temporary space"));
    assert_eq!(message("INSERT INTO t DEFAULT VALUES").await, "database or disk is full");
}

#[tokio::test]
async fn messages_and_names_count_towards_an_answers_size() {
    let db = TestDb::with("CREATE TABLE t (v)", |config| config.response_bytes_max = 1 << 20).await;
    let long = "a".repeat(4000);
    let (failing, named) = (format!("SELECT * FROM {long}"), format!("SELECT 1 WHERE :{long}"));
    for requests in [
        vec![execute(&failing); 2000],
        vec![StreamRequest::Batch { batch: batch(&[failing.as_str(); 2000]) }],
        vec![StreamRequest::Describe { sql: Some(named), sql_id: None }; 2000],
    ] {
        let results = db.stream().pipeline(&requests, Access::ReadWrite).await.unwrap();
        assert!(to_json(&results).len() < 2 << 20);
    }
}

#[tokio::test]
async fn deep_nesting_is_an_error_and_not_a_crash() {
    let chain = |link: fn(usize) -> String| (1..1500).map(link).collect::<String>();
    let triggers = chain(|i| {
        format!(
            "CREATE TABLE t{i} (n); CREATE TRIGGER r{i} INSERT ON t{i} BEGIN INSERT INTO t{} VALUES (1); END;",
            i - 1
        )
    });
    let db = TestDb::new(&format!("BEGIN; CREATE TABLE t0 (n); {triggers} COMMIT")).await;
    let tables: String = (1..20_000).map(|i| format!(", c{i} AS (SELECT * FROM c{})", i - 1)).collect();
    for sql in [
        "INSERT INTO t1499 VALUES (1)".to_owned(),
        format!("WITH c0 AS (SELECT 1) {tables} SELECT * FROM c19999"),
        format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000)),
        format!("SELECT 1{}", " + 1".repeat(100_000)),
    ] {
        db.stream().fails(&sql).await;
    }
    assert_eq!(db.stream().ok(&format!("SELECT 1{}", " + 1".repeat(900))).await, "901");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn one_long_instruction_does_not_hold_up_other_tasks() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    let (mut slow, mut quick) = (db.stream(), db.stream());
    let search = "SELECT printf('%.*c', 300000, 'a') LIKE '%' || printf('%.*c', 1900, 'a') || 'b'";
    let slow = tokio::spawn(async move { slow.ok(search).await });
    let mut answered = 0;
    while !slow.is_finished() && answered < 200 {
        quick = tokio::spawn(async move { (quick.ok("SELECT * FROM t").await, quick).1 }).await.unwrap();
        answered += 1;
    }
    assert_eq!((answered, slow.await.unwrap().as_str()), (200, "0"));
}

#[tokio::test]
async fn text_functions_on_large_values_end() {
    let mut stream = TestDb::new("").await.stream();
    let with =
        "WITH v (a, b) AS (SELECT printf('%.*c', 20000000, 'z'), printf('%.*c', 10000000, 'z') || 'y')";
    let results = stream.ok(&format!("{with} SELECT instr(a, b), length(replace(a, b, '')), length(unhex(a, replace(b, 'z', 'x') || 'z')) FROM v")).await;
    assert_eq!(results, "0|20000000|0");
    assert_eq!(
        stream.fails(&format!("{with} SELECT ltrim(a, replace(b, 'z', 'x') || 'z') FROM v")).await,
        "SQLITE_TOOBIG"
    );
    assert_eq!(stream.fails(&format!("{with} SELECT replace(a, 'z', b) FROM v")).await, "SQLITE_TOOBIG");
}

#[tokio::test]
async fn answers_being_built_share_their_databases_memory() {
    let db = TestDb::with("", |config| config.database_memory_bytes_max = 24 << 20).await;
    let rows = format!("{} SELECT zeroblob(1000) FROM n", numbers(10_000));
    let answers =
        futures::future::join_all((0..8).map(async |_| db.stream().run(Stmt::new(&rows)).await)).await;
    let codes: Vec<_> = answers.into_iter().filter_map(Result::err).map(|error| error.code).collect();
    assert!(!codes.is_empty() && codes.iter().all(|code| code == code::SQLITE_NOMEM), "{codes:?}");
    assert_eq!(db.stream().run(Stmt::new(&rows)).await.unwrap().rows.len(), 10_000);
}

#[tokio::test]
async fn a_flood_of_long_statements_takes_few_turns_from_a_neighbour() {
    let (flooded, endless) = (TestDb::new("").await, format!("{} SELECT count(*) FROM n", numbers(ENDLESS)));
    let turns = Arc::new(AtomicUsize::new(0));
    let mut flood = JoinSet::new();
    for _ in 0..200 {
        let (mut stream, sql, turns) = (flooded.stream(), endless.clone(), turns.clone());
        flood.spawn(async move {
            let mut run = pin!(stream.fails(&sql));
            poll_fn(|context| (turns.fetch_add(1, Relaxed), run.as_mut().poll(context)).1).await
        });
    }
    while turns.load(Relaxed) < 1000 {
        yield_now().await;
    }
    let before = turns.load(Relaxed);
    let neighbour = tokio::spawn(async move {
        for _ in 0..20 {
            yield_now().await;
        }
        turns.load(Relaxed)
    });
    let turns_for_each = (neighbour.await.unwrap() - before) / 20;
    assert!(turns_for_each < 20, "the flood had {turns_for_each} turns for each of its neighbour's");
}

#[tokio::test]
async fn regexp_matches_or_names_what_is_too_much() {
    let mut stream = TestDb::new(
        r"CREATE TABLE t (id DEFAULT (uuid4()), mail CHECK (mail REGEXP '^\w+@\w+$'));
          INSERT INTO t (mail) VALUES ('zoë@b'), ('Ann@c'), (NULL)",
    )
    .await
    .stream();
    assert_eq!(stream.fails("INSERT INTO t (mail) VALUES ('@')").await, "SQLITE_CONSTRAINT");
    for (sql, expected) in [
        ("SELECT mail FROM t WHERE mail REGEXP '(?i)^ann'", "Ann@c"),
        ("SELECT count(*) FROM t a, t b WHERE a.mail REGEXP b.mail", "2"),
        ("SELECT 123 REGEXP '2', 'a' NOT REGEXP '', ('a' REGEXP NULL) IS NULL", "1|0|1"),
        ("SELECT printf('%.*c', 10000000, 'a') REGEXP '(a+)+b'", "0"),
        (r"SELECT count(DISTINCT id) FROM t WHERE id REGEXP '^\w{8}-\w{4}-4\w{3}-[89ab]\w{3}-\w{12}$'", "3"),
    ] {
        assert_eq!(stream.ok(sql).await, expected, "{sql}");
    }
    for (sql, cause) in [
        ("SELECT 'a' REGEXP '('", "unclosed group"),
        ("SELECT 'a' REGEXP '(?=a)'", "look-around"),
        ("SELECT 'a' REGEXP '((a{99}){99}){99}'", "too complex"),
        (r"SELECT 'a' REGEXP '(?i)' || replace(printf('%.*c', 250, 'x'), 'x', '[\S]')", "too complex"),
        (r"SELECT printf('%.*c', 10000000, 'a') REGEXP '\w{60}b'", "this long"),
    ] {
        let message = stream.run(Stmt::new(sql)).await.unwrap_err().message;
        assert!(message.contains(cause), "{sql}: {message}");
    }
}

#[tokio::test]
async fn a_statement_that_is_interrupted_has_changed_nothing() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    db.database.stop();
    let (mut stream, mut inserted) = (db.stream(), 0);
    // Each length puts the look at the limits at another instruction, the last one included.
    for length in 0..300 {
        let sql = format!("INSERT INTO t VALUES (0{})", " + 1".repeat(length));
        for _ in 0..5 {
            inserted += u64::from(stream.run(Stmt::new(&sql)).await.is_ok());
            assert_eq!(db.position(), 1 + inserted, "{sql}");
        }
    }
    assert_eq!(
        stream.fails(&format!("{} SELECT count(*) FROM n", numbers(ENDLESS))).await,
        code::UNAVAILABLE
    );
}

#[tokio::test]
async fn the_end_of_the_disk_is_kept_for_small_spills() {
    let db = TestDb::with("CREATE TABLE t (v)", |config| config.spill_reserve_bytes = u64::MAX).await;
    let insert = |rows| format!("{} INSERT INTO t SELECT zeroblob(100000) FROM n", numbers(rows));
    assert_eq!(db.stream().fails(&insert(3000)).await, code::SQLITE_FULL);
    db.stream().ok(&insert(300)).await;
}

#[tokio::test]
async fn a_schema_cannot_outgrow_what_an_export_takes() {
    let view = |name: &str| format!("CREATE VIEW {name} AS SELECT /* {} */ 1", "x".repeat(23_000_000));
    let db = TestDb::new(&format!("{}; {}", view("a"), view("b"))).await;
    let mut stream = db.stream();
    let error = stream.run(Stmt::new(view("c"))).await.unwrap_err();
    assert_eq!(
        (&*error.code, &*error.message),
        (code::SQLITE_FULL, "the database's schema would be over 64 MiB")
    );
    stream.script(&format!("BEGIN; {}; DROP VIEW a; COMMIT", view("c"))).await;
    assert_eq!(stream.ok("SELECT name FROM sqlite_schema").await, "b;c");
}

#[tokio::test]
async fn the_time_limit_stops_a_rank_within_its_call() {
    let script = format!(
        "CREATE VIRTUAL TABLE docs USING fts5 (body); INSERT INTO docs VALUES ('{}')",
        "a ".repeat(2000)
    );
    let db = TestDb::on(TestDb::new(&script).await.storage, |config| {
        config.statement_time_max = std::time::Duration::from_millis(100)
    });
    // The whole call would take 2,000 times the square of the phrases, which is about a minute's work.
    let rank = format!("SELECT bm25(docs) FROM docs WHERE docs MATCH '{}'", "a ".repeat(4000));
    let mut stream = db.stream();
    assert_eq!(stream.fails(&rank).await, code::SQLITE_INTERRUPT);
    assert!(
        db.database.longest_unseated_turn() < std::time::Duration::from_secs(5)
            && stream.report().cpu.as_secs() < 5
    );
}
