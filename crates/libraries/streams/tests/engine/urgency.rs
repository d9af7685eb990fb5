//! Statements whose waits are dear: a lock holder with writers behind it, and a check of every page.

use std::time::Duration;

use futures::poll;
use tokio::time::timeout;

use crate::host::*;

#[tokio::test]
async fn only_a_holder_that_keeps_writers_waiting_passes_the_readers_that_have_every_seat() {
    let db = TestDb::new("CREATE TABLE t (a)").await;
    let mut writer = db.stream();
    writer.ok("BEGIN IMMEDIATE").await;
    let (mut streams, endless) =
        ([db.stream(), db.stream()], format!("{} SELECT count(*) FROM n", numbers(1 << 40)));
    // Each has given way, and keeps its seat until it is polled again.
    let mut readers = streams.each_mut().map(|stream| Box::pin(stream.ok(&endless)));
    for reader in &mut readers {
        assert!(poll!(reader).is_pending());
    }

    db.conditions.lock().lock_is_awaited = true;
    let insert = format!("{} INSERT INTO t SELECT i FROM n", numbers(20_000));
    for sql in [&*insert, "COMMIT", "INSERT INTO t VALUES (0)"] {
        timeout(Duration::from_secs(60), writer.ok(sql)).await.expect(sql);
    }
    assert_eq!(db.position(), 3);

    db.conditions.lock().lock_is_awaited = false;
    assert!(timeout(Duration::from_millis(200), writer.ok("INSERT INTO t VALUES (0)")).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_cold_integrity_check_does_not_follow_scattered_chains_a_page_at_a_time() {
    const TRIP: Duration = Duration::from_millis(100);
    // Long rows take the pages that every sixth short one left.
    let script = format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, pad); {} INSERT INTO t SELECT i, zeroblob(4000) FROM n;
         DELETE FROM t WHERE id % 6 = 0; CREATE TABLE long (pad); {} INSERT INTO long SELECT zeroblob(200000) FROM n",
        numbers(1500),
        numbers(5)
    );
    let made = TestDb::new(&script).await;
    let (db, started) = (TestDb::on(made.storage, |_| {}), tokio::time::Instant::now());
    db.conditions.lock().latency = Some(TRIP);
    assert_eq!(db.stream().ok("PRAGMA integrity_check").await, "ok");
    let (trips, pages) = (started.elapsed().div_duration_f64(TRIP), db.conditions.lock().arrivals.len());
    println!("{trips:.0} trips for {pages} pages");
    assert!(pages > 1200 && trips < 80.0, "{trips} trips for {pages} pages");
}
