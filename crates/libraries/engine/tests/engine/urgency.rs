//! A lock holder among its database's other statements.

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
