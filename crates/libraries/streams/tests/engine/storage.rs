//! Snapshots, the write lock, commits and positions.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidewell_core::{PageSize, Position};
use tidewell_engine::{Access, MemoryStorage};
use tidewell_hrana::{StreamRequest, code};

use crate::host::{Client, TestDb, execute, numbers};

const COUNTER: &str = "CREATE TABLE t (n); INSERT INTO t VALUES (0)";

#[tokio::test]
async fn only_a_change_raises_the_position() {
    let db = TestDb::new("BEGIN IMMEDIATE; SELECT 1; COMMIT; VACUUM").await;
    let empty = db.position();
    assert!(empty <= 1, "only VACUUM may have written");
    let mut stream = db.stream();
    stream.script(COUNTER).await;
    assert_eq!((stream.report().commits, stream.report().position), (2, Some(Position(empty + 2))));
    stream
        .script(
            "BEGIN IMMEDIATE; COMMIT; UPDATE t SET n = 0; DELETE FROM t WHERE n = 9; BEGIN; DELETE FROM t; ROLLBACK;
             CREATE TEMP TABLE scratch (x); INSERT INTO scratch VALUES (1); PRAGMA user_version = 0",
        )
        .await;
    assert_eq!(stream.ok("SELECT tidewell_position()").await, (empty + 2).to_string());
    assert_eq!(TestDb::new("BEGIN IMMEDIATE; COMMIT").await.position(), 0);
}

#[tokio::test]
async fn a_transaction_keeps_its_snapshot_and_a_stale_one_cannot_write() {
    let db = TestDb::new(COUNTER).await;
    for first_read in ["SELECT n FROM t", "SELECT tidewell_position()"] {
        let mut reader = db.stream();
        let before = db.stream().ok("SELECT n, tidewell_position() FROM t").await;
        reader.script(&format!("BEGIN; {first_read}")).await;
        db.stream().ok("UPDATE t SET n = n + 1").await;
        assert_eq!(reader.ok("SELECT n, tidewell_position() FROM t").await, before);
        assert_eq!(reader.fails("UPDATE t SET n = 100").await, code::SQLITE_BUSY);
        assert!(reader.state().in_transaction() && !reader.holds_write_lock());
    }
    let mut late = db.stream();
    late.ok("BEGIN").await;
    db.stream().ok("UPDATE t SET n = n + 1").await;
    assert_eq!(late.ok("UPDATE t SET n = n + 1 RETURNING n").await, "4");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn writers_wait_their_turn_and_never_see_busy() {
    let db = TestDb::new(COUNTER).await;
    let scripts = [
        "UPDATE t SET n = n + 1",
        "SELECT 1; UPDATE t SET n = n + 1",
        "BEGIN; UPDATE t SET n = n + 1; COMMIT",
        "BEGIN IMMEDIATE; CREATE TABLE u (x); UPDATE t SET n = n + 1; DROP TABLE u; COMMIT",
    ];
    let writers = scripts.repeat(8).into_iter().map(|script| {
        let db = db.clone();
        tokio::spawn(async move {
            for _ in 0..50 {
                let requests = [StreamRequest::Sequence { sql: Some(script.into()), sql_id: None }];
                db.stream()
                    .pipeline(&requests, Access::ReadWrite)
                    .await
                    .unwrap()
                    .remove(0)
                    .into_result()
                    .unwrap();
            }
        })
    });
    futures::future::try_join_all(writers).await.unwrap();
    assert_eq!(db.stream().ok("SELECT n, tidewell_position() FROM t").await, "1600|1602");
}

#[tokio::test]
async fn a_failed_commit_shows_no_row_and_refuses_the_whole_request() {
    let db = TestDb::new(COUNTER).await;
    let mut stream = db.stream();
    db.conditions.lock().fails_commits = true;
    let requests = [execute("PRAGMA foreign_keys = 0"), execute("UPDATE t SET n = 1 RETURNING n")];
    assert_eq!(stream.pipeline(&requests, Access::ReadWrite).await.unwrap_err().code, code::UNAVAILABLE);
    assert_eq!(stream.ok("SELECT n, foreign_keys FROM t, pragma_foreign_keys").await, "0|1");
    stream.script("BEGIN; UPDATE t SET n = 2").await;
    let results = stream.pipeline(&[execute("COMMIT")], Access::ReadWrite).await.unwrap();
    assert_eq!(results[0].clone().into_result().unwrap_err().code, code::UNAVAILABLE);
    assert_eq!((stream.ok("SELECT n FROM t").await.as_str(), db.position()), ("0", 2));
}

#[tokio::test]
async fn a_refusal_inside_a_transaction_aborts_all_of_it() {
    let db = TestDb::new(COUNTER).await;
    let mut stream = db.stream();
    stream.ok("BEGIN").await;
    db.conditions.lock().fails_locks = true;
    assert_eq!(stream.fails("INSERT INTO t VALUES (1)").await, code::UNAVAILABLE);
    db.conditions.lock().fails_locks = false;
    assert_eq!(stream.fails("INSERT INTO t VALUES (2)").await, code::TRANSACTION_ABORTED);
    assert_eq!(stream.fails("COMMIT").await, code::TRANSACTION_ABORTED);
    assert_eq!(stream.ok("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn storage_pragmas_have_no_effect() {
    let db = TestDb::new(COUNTER).await;
    let mut stream = db.stream();
    assert_eq!(stream.ok("PRAGMA locking_mode = EXCLUSIVE").await, "normal");
    assert_eq!(stream.ok("PRAGMA main.journal_mode = WAL").await, "delete");
    stream
        .script(
            "PRAGMA JOURNAL_MODE = 'off'; PRAGMA page_size = 512; PRAGMA auto_vacuum = 1; PRAGMA synchronous = 0;
             PRAGMA busy_timeout = 9999; PRAGMA hard_heap_limit = 1; PRAGMA writable_schema = 1; PRAGMA mmap_size = 99999;
             PRAGMA temp_store_directory = '.'; PRAGMA schema_version = 0; PRAGMA wal_checkpoint(TRUNCATE); VACUUM;
             UPDATE t SET n = 1; BEGIN; UPDATE t SET n = 2; ROLLBACK",
        )
        .await;
    assert_eq!(stream.fails("DELETE FROM sqlite_schema").await, code::SQLITE_UNKNOWN);
    let (plain, _file) = db.plain();
    let stored = "SELECT n || page_size || auto_vacuum FROM t, pragma_page_size, pragma_auto_vacuum";
    assert_eq!(plain.query_row(stored, [], |row| row.get::<_, String>(0)).unwrap(), "140960");
}

#[tokio::test]
async fn a_restore_is_seen_even_if_the_counters_match() {
    let (db, other) =
        (TestDb::new(COUNTER).await, TestDb::new("CREATE TABLE t (m); INSERT INTO t VALUES (7)").await);
    let mut stream = db.stream();
    stream.script("CREATE TEMP TABLE kept (x); INSERT INTO kept VALUES (5)").await;
    assert_eq!(stream.ok("SELECT * FROM t").await, "0");
    db.storage.load(&other.storage.file());
    assert_eq!(stream.fails("SELECT n FROM t").await, code::SQL_INPUT_ERROR);
    assert_eq!(stream.ok("SELECT m, x FROM t, kept").await, "7|5");
}

#[tokio::test]
async fn a_file_saved_in_wal_mode_opens() {
    let mut file = TestDb::new(COUNTER).await.storage.file().to_vec();
    file[18..20].fill(2);
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&Bytes::from(file));
    assert_eq!(TestDb::on(storage, |_| {}).stream().ok("UPDATE t SET n = 3 RETURNING n").await, "3");
}

#[tokio::test]
async fn a_large_transaction_needs_little_memory() {
    let db = TestDb::with("CREATE TABLE t (v)", |config| {
        config.spill_from_bytes = 1 << 20;
        config.database_memory_bytes_max = 16 << 20;
    })
    .await;
    let load = format!("{} INSERT INTO t SELECT randomblob(500) FROM n", numbers(100_000));
    let script = format!(
        "{load}; CREATE INDEX t_v ON t (v); BEGIN; SAVEPOINT s; UPDATE t SET v = 1; ROLLBACK TO s;
        DELETE FROM t WHERE rowid % 2; COMMIT; VACUUM"
    );
    db.stream().script(&script).await;
    assert_eq!(
        db.stream()
            .ok("SELECT count(DISTINCT v) FROM t UNION ALL SELECT * FROM pragma_integrity_check")
            .await,
        "50000;ok"
    );
    assert!(
        db.database.memory_bytes() < 400 << 10,
        "an idle connection holds {}",
        db.database.memory_bytes()
    );
}

#[tokio::test(start_paused = true)]
async fn a_request_can_be_dropped_at_any_wait() {
    let rows =
        format!("CREATE TABLE t (n, pad); {} INSERT INTO t SELECT 0, zeroblob(3000) FROM n", numbers(2000));
    let db = TestDb::new(&rows).await;
    let requests = ["UPDATE t SET n = n + 1", "UPDATE t SET n = n + 1", "COMMIT"].map(execute);
    for round in 1.. {
        let mut stream = db.stream();
        stream.ok("BEGIN").await;
        db.conditions.lock().latency = Some(Duration::from_millis(5));
        db.conditions.lock().arrivals.clear();
        let mut running = stream.pipeline(&requests, Access::ReadWrite).boxed();
        let mut has_finished = false;
        for _ in 0..round * round {
            has_finished = has_finished || (&mut running).now_or_never().is_some();
            tokio::time::advance(Duration::from_millis(3)).await;
        }
        drop(running);
        db.conditions.lock().latency = None;
        let total = db.stream().ok("SELECT sum(n) FROM t").await;
        assert!(!stream.holds_write_lock());
        assert_eq!(total, if has_finished { "4000" } else { "0" });
        if has_finished {
            break;
        }
        assert_eq!(stream.fails("INSERT INTO t VALUES (1, 1)").await, code::TRANSACTION_ABORTED);
    }
}

/// Stock SQLite empties the file here, unless the connection has read it since it last saw it empty.
#[tokio::test]
async fn rolling_back_to_a_first_savepoint_keeps_the_database() {
    for earlier in ["", "SELECT * FROM sqlite_schema", "BEGIN IMMEDIATE; COMMIT"] {
        let db = TestDb::new(earlier).await;
        let other = TestDb::on(db.storage.clone(), |_| {});
        let undone = "SAVEPOINT s; PRAGMA user_version = 1; ROLLBACK TO s";
        TestDb::new(earlier)
            .await
            .stream()
            .script(&format!("{undone}; {COUNTER}; COMMIT; SELECT * FROM t"))
            .await;
        other.stream().script(COUNTER).await;
        db.stream().script(&format!("{undone}; COMMIT")).await;
        assert_eq!(other.stream().ok("SELECT n FROM t").await, "0", "after {earlier:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn pages_that_end_as_they_began_are_no_commit_though_their_old_images_are_not_at_hand() {
    let rows = format!(
        "CREATE TABLE t (n, filler); {} INSERT INTO t SELECT 5, zeroblob(1000) FROM n",
        numbers(4000)
    );
    for is_spilled in [false, true] {
        let db = TestDb::with(&rows, |config| config.spill_from_bytes *= usize::from(!is_spilled)).await;
        for (last, commits) in [(5, 0), (7, 1)] {
            let (mut stream, position) = (db.stream(), db.position());
            stream.script("BEGIN; SAVEPOINT s; UPDATE t SET n = 6; ROLLBACK TO s").await;
            stream.ok(&format!("UPDATE t SET n = {last} WHERE rowid = 4000")).await;
            db.conditions.lock().latency = (!is_spilled).then_some(Duration::from_millis(1));
            db.conditions.lock().arrivals.clear();
            stream.ok("COMMIT").await;
            assert_eq!(db.position(), position + commits, "{is_spilled}");
        }
    }
}
