//! The usage counts work once, whatever becomes of its statement.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_engine::{Access, Counts};
use tidewell_hrana::Stmt;
use tokio::sync::mpsc;

use crate::host::{Client, TestDb, batch, numbers};

async fn counted(db: &TestDb, work: impl Future) -> Counts {
    let before = db.database.counts();
    work.await;
    db.database.counts().beyond(before)
}

fn stored_rows(db: &TestDb) -> u64 {
    let (plain, _file) = db.plain();
    let mut tables = plain.prepare("SELECT name FROM sqlite_schema WHERE type = 'table'").unwrap();
    let count = |name: String| {
        plain.query_row(&format!("SELECT count(*) FROM {name}"), [], |row| row.get::<_, u32>(0))
    };
    tables.query_map([], |row| count(row.get(0)?)).unwrap().map(|count| u64::from(count.unwrap())).sum()
}

#[tokio::test(start_paused = true)]
async fn the_rows_written_are_those_that_were_stored_or_undone() {
    let schema = "CREATE TABLE t (a NOT NULL); CREATE TABLE other (a); CREATE VIEW v AS SELECT 1 AS a;
        CREATE TRIGGER fill INSTEAD OF INSERT ON v BEGIN
            INSERT OR FAIL INTO t SELECT nullif(value, new.a + 1) FROM generate_series(1, new.a + 1); END";
    for seed in 0..8 {
        let (db, mut random) = (TestDb::new(schema).await, StdRng::seed_from_u64(seed));
        let (before, mut undone) = (db.database.counts(), 0);
        for step in 0..30 {
            let rows = random.random_range(1..200);
            let sound = format!("SELECT value FROM generate_series(1, {rows})");
            let broken = format!("SELECT nullif(value, {0}) FROM generate_series(1, {0})", rows + 1);
            let (sql, is_kept) = match random.random_range(0..7) {
                0 => (format!("INSERT INTO t {sound}"), true),
                1 => (format!("INSERT OR FAIL INTO t {broken}"), true),
                2 => (format!("INSERT OR IGNORE INTO t {broken}"), true),
                3 => (format!("CREATE TABLE t{step} AS {sound}"), true),
                4 => (format!("INSERT INTO v VALUES ({rows})"), true),
                5 => (format!("INSERT INTO t {broken}"), false),
                _ => (format!("INSERT OR ROLLBACK INTO t {broken}"), false),
            };
            let (begin, end) = [
                ("SELECT 1", "SELECT 1"),
                ("BEGIN", "COMMIT"),
                ("BEGIN CONCURRENT", "COMMIT"),
                ("BEGIN", "ROLLBACK"),
            ][random.random_range(0..4)];
            let mut stream = db.stream();
            stream.ok(begin).await;
            stream.ok("SELECT count(*) FROM v, t").await;
            db.stream().ok("INSERT INTO other VALUES (1)").await;
            _ = stream.run(Stmt::new(&sql)).await;
            _ = stream.run(Stmt::new(end)).await;
            drop(stream);
            undone += if is_kept && end != "ROLLBACK" { 0 } else { rows };
            let written = db.database.counts().beyond(before).rows_written;
            assert_eq!(written, stored_rows(&db) + undone, "seed {seed}: {begin}; {sql}; {end}");
        }
    }
}

#[tokio::test]
async fn rows_of_virtual_tables_and_of_dropped_cursors_are_read() {
    let db = TestDb::new(&format!(
        "CREATE VIRTUAL TABLE notes USING fts5 (body); CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
         {} INSERT INTO notes SELECT 'word' FROM n; INSERT INTO boxes SELECT rowid, 0, 1 FROM notes",
        numbers(500)
    ))
    .await;
    for source in ["notes WHERE notes MATCH 'word'", "boxes WHERE low < 5", "generate_series(1, 500)"] {
        let query = async { db.stream().ok(&format!("SELECT count(1) FROM {source}")).await };
        assert_eq!(counted(&db, query).await.rows_read, 500, "{source}");
    }
    let (sender, mut chunks) = mpsc::channel::<tidewell_streams::CursorChunk>(1);
    let endless = batch(&[&format!("{} SELECT i FROM n", numbers(1 << 60))]);
    let mut received = 0;
    let dropped = async {
        let mut stream = db.stream();
        let read = async {
            received = chunks.recv().await.unwrap().entries.len() as u64;
            drop(chunks);
        };
        _ = tokio::join!(stream.cursor(&endless, Access::ReadWrite, &sender), read);
    };
    let read = counted(&db, dropped).await.rows_read;
    assert!(received > 100 && read >= received, "{read} of {received}");
}

#[tokio::test]
async fn a_replay_is_billed_in_place_of_its_first_run() {
    for begin in ["BEGIN", "BEGIN CONCURRENT"] {
        let db =
            TestDb::new("CREATE TABLE t (a); CREATE TABLE one AS SELECT 1; CREATE TABLE other (a)").await;
        let (before, mut stream, mut used) = (db.database.cpu_time(), db.stream(), Duration::ZERO);
        let mut replays = 0;
        for sql in [
            begin,
            &format!("{} SELECT count(*) FROM n, one", numbers(500_000)),
            "INSERT INTO t VALUES (1)",
            "COMMIT",
        ] {
            stream.ok(sql).await;
            (used, replays) = (used + stream.report().cpu, replays + stream.report().replays);
            if sql.starts_with("WITH") {
                db.stream().ok("INSERT INTO other VALUES (1)").await;
            }
        }
        let share = (db.database.cpu_time() - before).div_duration_f64(used);
        assert!(replays > 0 && (0.2..0.85).contains(&share), "{begin}: {share} of {replays} replays' time");
    }
}

#[tokio::test]
async fn a_short_replay_leaves_a_long_first_run_billed() {
    const ROWS: u64 = 500_000;
    for (cached, replay) in [(ROWS, "the same answer"), (1, "a conflict")] {
        let db = TestDb::new("CREATE TABLE t (a); CREATE TABLE cache AS SELECT NULL AS a").await;
        let (before, mut stream) = (db.database.cpu_time(), db.stream());
        stream.ok("BEGIN").await;
        stream.ok(&format!("{} SELECT coalesce(a, (SELECT max(i) FROM n)) FROM cache", numbers(ROWS))).await;
        let used = stream.report().cpu;
        db.stream().ok(&format!("UPDATE cache SET a = {cached}")).await;
        assert_eq!(stream.run(Stmt::new("INSERT INTO t VALUES (1)")).await.is_ok(), cached == ROWS);
        let billed = db.database.cpu_time() - before;
        assert!(stream.report().replays > 0 && billed > used / 2, "{replay}: {billed:?} of {used:?}");
    }
}

#[tokio::test]
#[should_panic = "ranked rows were not counted"]
async fn a_search_reads_all_the_rows_that_it_ranks() {
    let fill = format!("{} INSERT INTO notes SELECT 'word' FROM n", numbers(500));
    let db = TestDb::new(&format!("CREATE VIRTUAL TABLE notes USING fts5 (body); {fill}")).await;
    let query = async { db.stream().ok("SELECT rowid FROM notes('word') ORDER BY rank LIMIT 3").await };
    assert!(counted(&db, query).await.rows_read >= 500, "ranked rows were not counted");
}
