//! Transactions that take the write lock late: deferred ones at their first write, and concurrent ones at `COMMIT`.

use std::time::Duration;

use tidewell_engine::Access;
use tidewell_hrana::{Stmt, StreamRequest, Value, code};
use tidewell_streams::Session;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::host::{Client, TestDb, batch, numbers, side_by_side};

const BANK: &str = "
    CREATE TABLE account (id INTEGER PRIMARY KEY, n INTEGER);
    CREATE TABLE entry (id INTEGER PRIMARY KEY, v);
    INSERT INTO account VALUES (1, 0), (2, 0), (3, 0)";

/// Sends each statement in a request of its own.
pub async fn begun(db: &TestDb, statements: &[&str]) -> Session {
    let mut stream = db.stream();
    for sql in statements {
        stream.ok(sql).await;
    }
    stream
}

/// A commit that no test reads.
async fn overtake(db: &TestDb) {
    db.stream().ok("UPDATE account SET n = n + 1 WHERE id = 3").await;
}

#[tokio::test(start_paused = true)]
async fn a_deferred_transaction_carries_on_if_its_reads_still_hold() {
    let db = TestDb::new(BANK).await;
    for begin in ["BEGIN", "BEGIN DEFERRED TRANSACTION", "SAVEPOINT whole"] {
        let reads =
            [begin, "SELECT n, random(), datetime('now', 'subsec') FROM account WHERE id = 1", "SAVEPOINT s"];
        let mut stream = begun(&db, &reads).await;
        std::thread::sleep(Duration::from_millis(3));
        overtake(&db).await;
        stream.ok("UPDATE account SET n = n + 10 WHERE id = 1").await;
        assert!(stream.holds_write_lock());
        assert_eq!(stream.report().position.unwrap().0, db.position());
        stream.script("ROLLBACK TO s; UPDATE account SET n = n + 1 WHERE id = 1; COMMIT").await;
    }
    assert_eq!(db.stream().ok("SELECT n FROM account").await, "3;0;3");
}

#[tokio::test(start_paused = true)]
async fn a_deferred_transaction_that_conflicts_stays_open_as_it_was() {
    let db = TestDb::new(BANK).await;
    let before =
        ["BEGIN", "CREATE TEMP TABLE mine AS SELECT n FROM account", "SAVEPOINT s", "PRAGMA query_only = 0"];
    let mut stream = begun(&db, &before).await;
    stream.ok("PRAGMA case_sensitive_like = 1").await;
    stream.ok("SELECT n FROM account WHERE id = 3").await;
    db.stream().script("UPDATE account SET n = 7; ALTER TABLE entry RENAME TO moved").await;
    let error = stream.run(Stmt::new("DELETE FROM account")).await.unwrap_err();
    assert_eq!(error.extended_code.as_deref(), Some("SQLITE_BUSY_SNAPSHOT"));
    assert!(error.message.contains("(SELECT n FROM account WHERE id = 3)"), "{error:?}");
    assert!(!stream.holds_write_lock());
    let look =
        "SELECT sum(n), (SELECT sum(n) FROM mine), 'a' LIKE 'A', (SELECT count(*) FROM entry) FROM account";
    assert_eq!(stream.ok(look).await, "0|0|0|0");
    assert_eq!(stream.fails("DELETE FROM account").await, code::SQLITE_BUSY);
    stream.script("RELEASE s; COMMIT").await;
    assert_eq!(stream.ok("SELECT sum(n) FROM account").await, "21");
}

#[tokio::test(start_paused = true)]
async fn concurrent_transactions_write_side_by_side_and_keep_what_they_were_told() {
    let db = TestDb::new(BANK).await;
    db.stream()
        .script(
            "CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, v, at DEFAULT (julianday('now')));
             CREATE TABLE named (id TEXT PRIMARY KEY DEFAULT (uuid4()), v, twice AS (v * 2))",
        )
        .await;
    let inserts = [
        ("entry", "INSERT INTO entry (v) VALUES (random())"),
        ("entry", "INSERT OR REPLACE INTO entry VALUES (NULL, randomblob(9)), (NULL, 2)"),
        ("job", "INSERT INTO job DEFAULT VALUES"),
        (
            "job",
            "WITH one AS (SELECT 1) INSERT INTO main.job AS j (v, id) VALUES ((SELECT * FROM one), NULL)",
        ),
        ("named", "INSERT INTO named VALUES (uuid4(), 4)"),
        ("named", "INSERT INTO named VALUES (uuid7(), 7)"),
        ("named", "insert into \"NAMED\" (v) values (5) on conflict do nothing"),
    ];
    let (mut streams, mut told) = (Vec::new(), Vec::new());
    // The first ones show what such a transaction does, so the last three needn't wait to find that out.
    for end in [Some("COMMIT"); 8].into_iter().chain([None; 3]) {
        let mut stream = begun(&db, &["BEGIN CONCURRENT"]).await;
        for (table, insert) in inserts {
            let result = stream.run(Stmt::new(format!("{insert} RETURNING rowid, *"))).await.unwrap();
            assert_eq!(result.last_insert_rowid, result.rows.last().unwrap()[0].as_integer());
            told.extend(result.rows.into_iter().map(|row| (table, row)));
        }
        assert!(!stream.holds_write_lock());
        match end {
            Some(end) => _ = stream.ok(end).await,
            None => streams.push(stream),
        }
    }
    std::thread::sleep(Duration::from_millis(3));
    overtake(&db).await;
    // An ordinary writer steps over their rowids, and they commit in order however they ask.
    let ordinary = async { db.stream().ok("INSERT INTO entry (v) VALUES ('ordinary')").await };
    tokio::join!(ordinary, side_by_side(streams.iter_mut().rev().map(|stream| stream.ok("COMMIT"))));
    for (table, row) in told {
        let find =
            Stmt::new(format!("SELECT rowid, * FROM {table} WHERE rowid = ?")).with_args([row[0].clone()]);
        assert_eq!(db.stream().run(find).await.unwrap().rows, [row]);
    }
    assert_eq!(db.stream().ok("SELECT count(*), max(id) FROM entry").await, "34|34");
}

#[tokio::test(start_paused = true)]
async fn a_lone_transaction_gets_the_rowids_that_sqlite_gives() {
    let db = TestDb::new(BANK).await;
    let insert = "INSERT INTO entry (v) VALUES (1) RETURNING id";
    let mut stream = begun(&db, &["BEGIN CONCURRENT", insert, insert, "ROLLBACK", "BEGIN CONCURRENT"]).await;
    assert_eq!(stream.ok(insert).await, "1");
    stream.ok("DELETE FROM entry").await;
    assert_eq!(
        stream.ok("INSERT INTO entry (id) VALUES (NULL), ('1e1'), (NULL) RETURNING id").await,
        "1;10;11"
    );
    stream.ok("COMMIT").await;
    assert_eq!(stream.report().replays, 0);
    // The plans follow the schema, forwards and back.
    stream.script("BEGIN; DROP TABLE entry; CREATE TABLE entry (v, id)").await;
    assert_eq!(stream.ok(insert).await, "Null");
    stream.ok("ROLLBACK").await;
    assert_eq!(stream.ok(insert).await, "12");
}

#[tokio::test(start_paused = true)]
async fn a_conflict_names_its_statement_and_commits_nothing() {
    let db = TestDb::new(BANK).await;
    let conflicts = [
        ("SELECT sum(n) FROM account", "UPDATE account SET n = n + 1"),
        ("UPDATE account SET n = n + 1 WHERE id = 1 RETURNING n", "UPDATE account SET n = n + 1"),
        ("DELETE FROM account WHERE id = 4", "INSERT INTO account VALUES (4, 0)"),
        ("INSERT INTO account VALUES (5, 0)", "INSERT INTO account VALUES (5, 1)"),
        ("INSERT INTO account VALUES (5, 0)", "DELETE FROM account WHERE id = 5"),
        ("SELECT tidewell_position()", "INSERT INTO account VALUES (6, 0)"),
        ("PRAGMA user_version", "PRAGMA user_version = 1"),
        ("SELECT * FROM account WHERE 0", "ALTER TABLE account ADD COLUMN more"),
        ("SELECT * FROM later", "CREATE TABLE later (x)"),
        ("REPLACE INTO account (n) VALUES (9)", "INSERT INTO account (n) SELECT 8"),
    ];
    for (own, other) in conflicts {
        let mut stream = begun(&db, &["BEGIN CONCURRENT", "INSERT INTO entry (v) VALUES (1)"]).await;
        _ = stream.run(Stmt::new(own)).await;
        db.stream().ok(other).await;
        let position = db.position();
        let error = stream.run(Stmt::new("COMMIT")).await.expect_err(own);
        assert_eq!(error.code, code::SQLITE_BUSY);
        assert!(error.message.contains(&format!("statement 2 ({own})")), "{error:?}");
        assert_eq!(stream.fails("INSERT INTO entry (v) VALUES (2)").await, code::TRANSACTION_ABORTED);
        stream.ok("ROLLBACK").await;
        assert_eq!((db.position(), stream.ok("SELECT count(*) FROM entry").await.as_str()), (position, "0"));
    }
}

#[tokio::test(start_paused = true)]
async fn what_the_client_was_not_told_follows_the_serial_order() {
    let db = TestDb::new(BANK).await;
    let audit =
        "CREATE TRIGGER audit AFTER UPDATE ON account BEGIN INSERT INTO entry (v) VALUES (new.n); END";
    db.stream().ok(audit).await;
    let add = ["BEGIN CONCURRENT", "UPDATE account SET n = n + 1 WHERE id = 1"];
    for mut stream in [begun(&db, &add).await, begun(&db, &add).await] {
        stream.ok("COMMIT").await;
    }
    assert_eq!(db.stream().ok("SELECT * FROM entry").await, "1|1;2|2");
}

#[tokio::test(start_paused = true)]
async fn autoincrement_never_gives_the_rowid_of_a_row_that_came_and_went() {
    let db = TestDb::new("CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, v)").await;
    // The first comes before the database has had any concurrent transaction.
    for stray in
        ["INSERT INTO job (v) VALUES (2)", "INSERT INTO job (v) SELECT 2", "INSERT INTO job VALUES (3, 2)"]
    {
        let mut other = begun(&db, &["BEGIN IMMEDIATE", stray]).await;
        let mut stream = begun(&db, &["BEGIN CONCURRENT", "INSERT INTO job (v) VALUES (1)"]).await;
        other.script("COMMIT; DELETE FROM job").await;
        assert_eq!(stream.fails("COMMIT").await, code::SQLITE_BUSY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replay_starts_from_the_settings_and_counters_that_the_transaction_did() {
    let db = TestDb::new(BANK).await;
    db.stream().ok("CREATE TABLE child (parent REFERENCES account)").await;
    let statements = [
        "INSERT INTO entry VALUES (40, 0)",
        "PRAGMA defer_foreign_keys = 1",
        "BEGIN CONCURRENT",
        "INSERT INTO entry (v) VALUES (format('%d %d %d', last_insert_rowid(), changes(), 'a' LIKE 'A'))",
        "PRAGMA case_sensitive_like = 1",
        "INSERT INTO entry (v) VALUES (format('%d %d %d', last_insert_rowid(), total_changes(), 'a' LIKE 'A'))",
        "INSERT INTO child VALUES (9)",
    ];
    let mut stream = begun(&db, &statements).await;
    overtake(&db).await;
    assert_eq!(stream.fails("COMMIT").await, code::SQLITE_CONSTRAINT);
    stream.script("INSERT INTO account VALUES (9, 0); COMMIT").await;
    assert_eq!(stream.ok("SELECT v FROM entry WHERE id > 40").await, "40 1 1;41 2 0");
    assert_eq!(stream.ok("SELECT 'a' LIKE 'A', * FROM pragma_defer_foreign_keys").await, "0|0");
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_replayed_takes_the_lock() {
    let db = TestDb::new(BANK).await;
    db.stream()
        .script(
            "CREATE VIRTUAL TABLE words USING fts5 (v); CREATE TABLE tree (depth);
             CREATE TRIGGER grow AFTER INSERT ON tree BEGIN INSERT INTO tree VALUES (1); END",
        )
        .await;
    let large =
        Stmt::new("UPDATE account SET n = length(?) WHERE id = 2").with_args([Value::Blob(vec![0; 5 << 20])]);
    let others = [
        "CREATE TABLE more (x)",
        "PRAGMA user_version = 5",
        "INSERT INTO entry (v) SELECT 1",
        "INSERT INTO words VALUES ('a')",
        "INSERT INTO tree VALUES (0)",
    ];
    for stmt in others.map(Stmt::new).into_iter().chain([large]) {
        for (first, end) in
            [("SELECT 1 FROM account", "ROLLBACK"), ("UPDATE account SET n = n + 1 WHERE id = 1", "COMMIT")]
        {
            let mut stream = begun(&db, &["BEGIN CONCURRENT", first]).await;
            overtake(&db).await;
            stream.run(stmt.clone()).await.unwrap();
            assert!(stream.holds_write_lock(), "{:?}", stmt.sql);
            stream.ok(end).await;
        }
    }
    assert_eq!(db.stream().ok("SELECT n FROM account").await, "6;5242880;12");
}

#[tokio::test(start_paused = true)]
async fn a_transcript_takes_bounded_memory() {
    let db = TestDb::new(BANK).await;
    let mut stream = begun(&db, &["BEGIN CONCURRENT", "SELECT n FROM account WHERE id = 1"]).await;
    for _ in 0..200 {
        stream.run(Stmt::new("SELECT length(?)").with_args([Value::Blob(vec![0; 100_000])])).await.unwrap();
        assert!(db.database.memory_bytes() < 6 << 20 && !stream.holds_write_lock());
    }
    assert!(db.database.memory_bytes() < 1 << 20);
    overtake(&db).await;
    assert_eq!(stream.fails("DELETE FROM entry").await, code::SQLITE_BUSY);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_that_was_read_in_part_depends_only_on_that_part() {
    for (changed, commits) in [(90_000, true), (5, false)] {
        let db =
            TestDb::new(&format!("{BANK}; {} INSERT INTO entry SELECT i, 0 FROM n", numbers(100_000))).await;
        let mut stream = begun(&db, &["BEGIN CONCURRENT", "UPDATE account SET n = 1"]).await;
        let (chunks, mut reader) = mpsc::channel(1);
        let (scan, read_one) = (batch(&["SELECT * FROM entry"]), async move { drop(reader.recv().await) });
        _ = tokio::join!(stream.cursor(&scan, Access::ReadWrite, &chunks), read_one);
        db.stream().ok(&format!("UPDATE entry SET v = 1 WHERE id = {changed}")).await;
        assert_eq!(stream.run(Stmt::new("COMMIT")).await.is_ok(), commits);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_while_catching_up_loses_the_whole_transaction() {
    let db = TestDb::new(BANK).await;
    let write =
        ["BEGIN CONCURRENT", "INSERT INTO entry (v) VALUES (1)", "UPDATE account SET n = 1 WHERE id = 1"];
    let mut streams = [begun(&db, &write).await, begun(&db, &write).await, begun(&db, &write).await];
    overtake(&db).await;

    let holder = begun(&db, &["BEGIN IMMEDIATE"]).await;
    assert!(tokio::time::timeout(Duration::from_secs(1), streams[0].ok("COMMIT")).await.is_err());
    assert_eq!(streams[0].fails("DELETE FROM account").await, code::TRANSACTION_ABORTED);
    drop(holder);

    db.conditions.lock().fails_locks = true;
    assert_eq!(streams[1].fails("CREATE TABLE more (x)").await, code::UNAVAILABLE);
    assert_eq!(streams[1].fails("COMMIT").await, code::TRANSACTION_ABORTED);

    *db.conditions.lock() = Default::default();
    (db.conditions.lock().fails_reads, db.conditions.lock().latency) = (true, Some(Duration::from_secs(1)));
    assert_eq!(streams[2].fails("COMMIT").await, code::UNAVAILABLE);
    *db.conditions.lock() = Default::default();
    assert_eq!(streams[2].ok("UPDATE account SET n = n WHERE id = 1 RETURNING n").await, "0");
    assert_eq!(db.stream().ok("SELECT count(*) FROM entry").await, "0");
}

#[tokio::test(start_paused = true)]
async fn the_setting_makes_plain_begins_concurrent() {
    let db = TestDb::new(BANK).await;
    db.conditions.lock().has_concurrent_transactions = true;
    for (begin, locks) in
        [("BEGIN", false), ("begin deferred;", false), ("BEGIN IMMEDIATE", false), ("BEGIN EXCLUSIVE", true)]
    {
        let stream = begun(&db, &[begin, "DELETE FROM account"]).await;
        assert_eq!(stream.holds_write_lock(), locks, "{begin}");
    }
    for wrong in ["BEGIN CONCURRENT now", "BEGIN IMMEDIATE now"] {
        assert_eq!(db.stream().fails(wrong).await, code::SQL_PARSE_ERROR);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_is_sent_whole_never_conflicts() {
    let db = TestDb::new(BANK).await;
    db.conditions.lock().has_concurrent_transactions = true;
    db.conditions.lock().latency = Some(Duration::from_millis(100));
    let add = async |begin| {
        db.stream()
            .script(&format!("{begin}; UPDATE account SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT"))
            .await;
    };
    side_by_side(["BEGIN IMMEDIATE", "BEGIN", "BEGIN CONCURRENT"].repeat(3).into_iter().map(add)).await;
    assert_eq!(db.stream().ok("SELECT n FROM account WHERE id = 1").await, "9");
}

#[tokio::test(start_paused = true)]
async fn cold_transactions_wait_for_their_pages_side_by_side() {
    const TRIP: Duration = Duration::from_millis(100);
    let mut waits = Vec::new();
    for begin in ["BEGIN IMMEDIATE", "BEGIN CONCURRENT"] {
        let db = TestDb::new(&format!(
            "{BANK}; {} INSERT INTO entry SELECT i, zeroblob(900) FROM n",
            numbers(1000)
        ))
        .await;
        db.conditions.lock().latency = Some(TRIP);
        let began = Instant::now();
        let change = async |client: u32| {
            let [first, second] = [0, 30]
                .map(|at| format!("UPDATE entry SET v = randomblob(900) WHERE id = {}", client * 60 + at));
            begun(&db, &[begin, &first, &second, "COMMIT"]).await;
        };
        side_by_side((1..=16).map(change)).await;
        waits.push(began.elapsed());
    }
    assert!(waits[0] > 30 * TRIP && waits[1] < 6 * TRIP, "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn autoincrement_never_gives_a_rowid_that_a_restore_or_a_rename_brought() {
    let table = |name| format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY AUTOINCREMENT, v)");
    let used = |name| format!("{}; INSERT INTO {name} (v) VALUES (1), (2); DELETE FROM {name}", table(name));
    for is_restore in [true, false] {
        let db = TestDb::new(&format!("{}; {}", table("job"), used("copy"))).await;
        let later = TestDb::new(&used("job")).await;
        let mut stream = begun(&db, &["BEGIN CONCURRENT", "INSERT INTO job (v) VALUES (3)"]).await;
        match is_restore {
            true => db.storage.load(&later.storage.file()),
            false => db.stream().script("DROP TABLE job; ALTER TABLE copy RENAME TO job").await,
        }
        assert_eq!(stream.fails("COMMIT").await, code::SQLITE_BUSY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_with_no_room_for_another_column_takes_rows_once_rowids_are_reserved() {
    let columns: Vec<_> = (0..2000).map(|number| format!("c{number}")).collect();
    let db = TestDb::new(&format!("CREATE TABLE wide ({})", columns.join(", "))).await;
    let row = format!("({})", vec!["1"; 2000].join(", "));
    begun(&db, &["BEGIN CONCURRENT", &format!("INSERT INTO wide VALUES {row}, {row}"), "COMMIT"]).await;
    assert_eq!(db.stream().ok("SELECT rowid FROM wide").await, "1;2");
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_fails_past_the_transcripts_room_leaves_its_transaction_whole() {
    let long = "x".repeat(4 << 20);
    for failing in ["ROLLBACK SAVEPOINT a", "ROLLBACK TO a", "COMMIT a b", "BEGIN", "SELECT a", "PRAGMA a a"]
    {
        for describes in [false, true] {
            let db = TestDb::new(BANK).await;
            let mut stream = begun(&db, &["BEGIN CONCURRENT", "UPDATE account SET n = 5 WHERE id = 1"]).await;
            overtake(&db).await;
            stream.run(Stmt::new(format!("{failing} /* {long} */"))).await.expect_err(failing);
            if describes {
                let describe =
                    StreamRequest::Describe { sql: Some("SELECT n FROM account".into()), sql_id: None };
                stream.request(describe).await.expect(failing);
            }
            stream.ok("COMMIT").await;
            assert_eq!(db.stream().ok("SELECT n FROM account").await, "5;0;1", "{failing}");
        }
    }
}
