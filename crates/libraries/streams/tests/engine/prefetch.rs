//! Prefetching within one long statement, and its counters. The clock is simulated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_budget::{Predictor, PrefetchMeter};
use tidewell_hrana::{Stmt, StreamRequest};

use crate::cold::cold;
use crate::host::{Client, TestDb, batch, execute, numbers};

/// Its indexes have thousands of leaves each, in no order of the table's.
async fn ledger() -> TestDb {
    let script = format!(
        "CREATE TABLE payers (id INTEGER PRIMARY KEY, name);
         CREATE TABLE payments (id INTEGER PRIMARY KEY, code UNIQUE, day, payer, note);
         CREATE INDEX payments_day ON payments (day);
         {0} INSERT INTO payers SELECT i, zeroblob(300) FROM n;
         {1} INSERT INTO payments SELECT i, printf('%08x%0100d', i * 2654435761 % 4294967296, i),
             i * 7919 % 100003, i * 104729 % 50000 + 1, zeroblob(100) FROM n;",
        numbers(50_000),
        numbers(100_000)
    );
    TestDb::new(&script).await
}

#[tokio::test(start_paused = true)]
async fn a_statement_of_thousands_of_rows_takes_few_trips() {
    let insert = |code| format!("{} INSERT INTO payments (code, day) SELECT {code}, 0 FROM n", numbers(3000));
    let (ledger, mut failures) = (ledger().await, Vec::new());
    for sql in [
        insert("printf('%08x', i * 40503001 % 4294967296)"),
        insert("uuid4()"),
        insert("lower(hex(randomblob(8)))"),
        insert("printf('%08x', random() & 0xffffffff)"),
        "UPDATE payments SET code = substr(code, 3, 6) || id WHERE day < 2000".to_owned(),
        "DELETE FROM payments WHERE id BETWEEN 50000 AND 53000".to_owned(),
        "SELECT sum(length(note)) FROM payments WHERE day < 3000".to_owned(),
        "SELECT sum(length(name)) FROM payments JOIN payers ON payers.id = payer WHERE day < 2000".to_owned(),
    ] {
        let (trips, pages, _) = cold(&ledger, true, &execute(&sql)).await;
        let outcome = format!("{trips} trips for {pages} pages: {sql}");
        println!("{outcome}");
        failures.extend((trips > 20 || !(1500..=6000).contains(&pages)).then_some(outcome));
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_scout_knows_the_random_keys_that_later_statements_will_draw() {
    let insert = "INSERT INTO payments (code, day) VALUES (uuid4(), abs(random()) % 100000)";
    let request =
        StreamRequest::Batch { batch: batch(&[&["BEGIN"], &[insert; 30][..], &["COMMIT"]].concat()) };
    let (trips, pages, _) = cold(&ledger().await, true, &request).await;
    assert!(trips <= 10 && pages <= 200, "{trips} trips for {pages} pages");
}

#[tokio::test(start_paused = true)]
async fn only_a_scan_that_cannot_stop_early_begins_at_full_speed() {
    let (ledger, mut failures) = (ledger().await, Vec::new());
    for (sql, trips_max, pages_max) in [
        ("SELECT sum(length(name)) FROM payers", 16, 4300),
        ("SELECT count(*) FROM payers", 16, 4300),
        ("SELECT id FROM payers WHERE name = 1 ORDER BY id DESC", 16, 4300),
        ("SELECT length(name) FROM payers LIMIT 100", 8, 80),
        ("SELECT sum(length(name)) FROM payers WHERE id < 100", 8, 80),
        ("SELECT id, count(name) FROM payers GROUP BY id LIMIT 100", 8, 80),
        ("SELECT EXISTS (SELECT 1 FROM payers WHERE id + 0 = 100)", 8, 80),
    ] {
        // A statement's bytecode is only looked at on a connection that has lately missed a page.
        let script = Some(format!("SELECT day FROM payments WHERE id = 500; {sql}"));
        let (trips, pages, _) =
            cold(&ledger, false, &StreamRequest::Sequence { sql: script, sql_id: None }).await;
        let outcome = format!("{trips} trips for {pages} pages: {sql}");
        println!("{outcome}");
        failures.extend((trips > trips_max || pages > pages_max).then_some(outcome));
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test]
async fn no_two_statements_draw_the_same_random_values() {
    let db = TestDb::new("CREATE TABLE drawn (value)").await;
    let draw = "INSERT INTO drawn VALUES (random()), (randomblob(8)), (uuid4()), (random())";
    let once = StreamRequest::Execute { stmt: Stmt::new(draw) };
    let requests = [
        once.clone(),
        StreamRequest::Sequence { sql: Some(format!("{draw}; {draw}")), sql_id: None },
        StreamRequest::Batch { batch: batch(&[draw, draw]) },
        once,
    ];
    for mut stream in [db.stream(), db.stream()] {
        for length in [1, 1, 4, 4] {
            stream.pipeline(&requests[..length], tidewell_engine::Access::ReadWrite).await.unwrap();
        }
    }
    assert_eq!(db.stream().ok("SELECT count(*), count(DISTINCT value) FROM drawn").await, "112|112");
}

#[derive(Debug, Default)]
struct Counts(Mutex<Vec<(Predictor, u64, u64)>>);

impl PrefetchMeter for Counts {
    fn count(&self, predictor: Predictor, used_bytes: u64, wasted_bytes: u64) {
        self.0.lock().push((predictor, used_bytes / 4096, wasted_bytes / 4096));
    }
}

#[tokio::test(start_paused = true)]
async fn each_predictor_is_told_apart_with_what_it_used_and_wasted() {
    let counts = Arc::<Counts>::default();
    let db = TestDb::on(ledger().await.storage, |config| config.prefetch_meter = Some(counts.clone()));
    db.conditions.lock().latency = Some(Duration::from_secs(1));
    let run = async |sql, predictor| {
        db.stream().ok(sql).await;
        let counts = std::mem::take(&mut *counts.0.lock());
        let predictors: BTreeSet<_> = counts.iter().map(|it| it.0 as usize).collect();
        assert_eq!(predictors.len(), counts.len(), "each is told once");
        counts.into_iter().find(|it| it.0 == predictor).map(|(_, used, wasted)| (used, wasted))
    };
    let three = "SELECT name FROM payers WHERE id IN (10000, 20000, 30000)";
    // The statement itself was first to ask for one interior page and its leaf.
    let (used, wasted) = run(three, Predictor::Scout).await.unwrap();
    assert!((4..=5).contains(&used) && wasted == 0, "{used} used, {wasted} wasted");
    assert_eq!(run(three, Predictor::Scout).await, None, "nothing is missed twice");
    let range = "SELECT sum(length(name)) FROM payers WHERE id BETWEEN 40000 AND 43000";
    let (used, wasted) = run(range, Predictor::ScanLeaves).await.unwrap();
    assert!((1..=250).contains(&used) && wasted > 0, "{used} used, {wasted} wasted");
}
