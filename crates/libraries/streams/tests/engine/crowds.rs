//! More readers of one database at once than its memory could hold, if each had what it has alone.

use std::time::Duration;

use futures::poll;
use tokio::time::Instant;

use crate::host::*;

const TRIP: Duration = Duration::from_millis(100);

/// A table of 2.3 MB, with 128 MiB for its readers.
async fn database() -> TestDb {
    let script = format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, pad); {} INSERT INTO t SELECT i, zeroblob(1000) FROM n",
        numbers(2300)
    );
    let made = TestDb::new(&script).await;
    TestDb::on(made.storage, |config| config.database_memory_bytes_max = 128 << 20)
}

async fn read_together(db: &TestDb, readers: usize, sql: &str, expected: &str) {
    side_by_side((0..readers).map(async |_| assert_eq!(db.stream().ok(sql).await, expected))).await;
}

#[tokio::test]
async fn readers_that_scan_or_sort_are_all_answered() {
    let db = database().await;
    read_together(&db, 300, "SELECT sum(id) FROM t WHERE hex(pad) != ''", "2646150").await;
    read_together(&db, 300, "SELECT count(*) FROM (SELECT 1 FROM t GROUP BY id || hex(pad))", "2300").await;
}

/// So many are left near a crowd's end. Each takes many turns, as any does on a loaded machine.
#[tokio::test]
async fn the_last_of_a_crowd_are_answered_though_their_sorts_overlap() {
    let slow = "instr(hex(pad) || hex(pad) || hex(pad), '01') = 0";
    let sql =
        format!("SELECT count(*) FROM (SELECT 1 FROM t WHERE {slow} GROUP BY id || hex(pad) HAVING {slow})");
    read_together(&database().await, 31, &sql, "2300").await;
}

#[tokio::test(start_paused = true)]
async fn cold_readers_wait_for_the_store_together() {
    let mut waits = Vec::new();
    for readers in [1, 300] {
        let (db, began) = (database().await, Instant::now());
        db.conditions.lock().latency = Some(TRIP);
        read_together(&db, readers, "SELECT count(*) FROM t", "2300").await;
        let counted = began.elapsed();

        let (db, began) = (database().await, Instant::now());
        db.conditions.lock().latency = Some(TRIP);
        let own_page = |reader| format!("SELECT length(pad) FROM t WHERE id = {}", 1 + 7 * reader);
        side_by_side((0..readers).map(async |it| assert_eq!(db.stream().ok(&own_page(it)).await, "1000")))
            .await;
        waits.push((counted, began.elapsed()));
    }
    assert!(waits[1].0 < waits[0].0 + TRIP && waits[1].1 < waits[0].1 + TRIP, "{waits:?}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_passes_a_crowd_and_one_that_finds_no_memory_is_told_to_try_again() {
    let db = database().await;
    db.stream().ok("SELECT 1").await;
    // Each holds 3 MB of its answer while it waits for a page.
    let requests = [execute("SELECT zeroblob(3000000)"), execute("SELECT count(*) FROM t")];
    db.conditions.lock().latency = Some(TRIP);
    let read = async |_| {
        let results = db.stream().pipeline(&requests, tidewell_engine::Access::ReadOnly).await?;
        results.into_iter().try_for_each(|result| result.into_result().map(drop))
    };
    let refusals: Vec<_> =
        side_by_side((0..60).map(read)).await.into_iter().filter_map(Result::err).collect();
    assert!((1..30).contains(&refusals.len()), "{}", refusals.len());
    for refusal in refusals {
        assert!(refusal.code == "OVERLOADED" && refusal.retry_after_ms.is_some(), "{refusal:?}");
    }

    db.conditions.lock().latency = None;
    let _unread = db.database.count_answer(64 << 20);
    let endless = format!("{} SELECT count(*) FROM n", numbers(1 << 40));
    let mut crowd = Box::pin(read_together(&db, 40, &endless, ""));
    for _ in 0..40 {
        assert!(poll!(&mut crowd).is_pending());
    }
    let mut writer = db.stream();
    tokio::select! {
        () = crowd => unreachable!("its queries never end"),
        _ = writer.ok("INSERT INTO t VALUES (0, 0)") => {}
    }
}
