//! Batches of inserts into an index of random keys, whose pages aren't cached. The clock is simulated.

use tidewell_hrana::{Batch, Stmt, StreamRequest, Value};

use crate::cold::cold;
use crate::host::{TestDb, numbers};

#[tokio::test(start_paused = true)]
async fn a_batch_of_inserts_asks_for_its_leaves_and_their_neighbours_together() {
    let script = format!(
        "CREATE TABLE events (id INTEGER PRIMARY KEY, code UNIQUE, at);
         CREATE INDEX events_at ON events (at);
         {} INSERT INTO events SELECT i, printf('%08x%0100d', i * 2654435761 % 4294967296, i), i FROM n;",
        numbers(100_000)
    );
    let insert = |row: i64| {
        let code = format!("{:08x}{row:0100}", row * 40_503_001 % (1 << 32));
        let args = vec![Value::Text(code.as_str().into()), Value::Integer(200_000 + row)];
        Stmt { args, ..Stmt::new("INSERT INTO events (code, at) VALUES (?, ?)") }
    };
    let request = StreamRequest::Batch { batch: Batch::transaction("BEGIN IMMEDIATE", (1..200).map(insert)) };
    let events = TestDb::new(&script).await;
    let (plain, scouted) = (cold(&events, false, &request).await, cold(&events, true, &request).await);
    assert_eq!(scouted.2, plain.2);
    assert!(plain.0 > 100 && scouted.0 <= 10, "{} trips, and {} alone", scouted.0, plain.0);
    assert!(scouted.1 <= plain.1 + plain.1 / 4, "{} pages, not {}", scouted.1, plain.1);
}
