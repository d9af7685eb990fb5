//! A request that writes many rows finds its leaves before it takes the lock. The clock is simulated.

use std::time::Duration;

use tidewell_hrana::{Batch, NamedArg, Step, Stmt, StreamRequest, Value};
use tokio::time::Instant;

use crate::host::{Client, Conditions, TestDb, batch, numbers};

const TRIP: Duration = Duration::from_millis(100);
const ROWS: u64 = 100;

/// Each of its trees has three levels.
async fn events() -> TestDb {
    let script = format!(
        "CREATE TABLE events (id INTEGER PRIMARY KEY, code TEXT UNIQUE, tag TEXT, note);
         CREATE INDEX events_by_tag ON events (tag);
         {} INSERT INTO events SELECT i, printf('%-60x', i * 2654435761 % 4294967296),
             printf('%-60x', i * 40503001 % 4294967296), zeroblob(100) FROM n",
        numbers(60_000)
    );
    TestDb::new(&script).await
}

/// That of the row with this id, which need not exist.
fn code(id: u64) -> String {
    format!("{:<60x}", id * 2654435761 % 4294967296)
}

fn stmt(sql: &str, args: impl IntoIterator<Item = String>) -> Stmt {
    Stmt { args: args.into_iter().map(Value::Text).collect(), ..Stmt::new(sql) }
}

fn transaction(statements: impl IntoIterator<Item = Stmt>) -> StreamRequest {
    let all = [Stmt::new("BEGIN IMMEDIATE")].into_iter().chain(statements).chain([Stmt::new("COMMIT")]);
    StreamRequest::Batch { batch: Batch { steps: all.map(|stmt| Step { condition: None, stmt }).collect() } }
}

/// A copy that has only its schema cached.
async fn cold_copy(events: &TestDb) -> TestDb {
    let storage = tidewell_engine::MemoryStorage::new(tidewell_core::PageSize::DEFAULT);
    storage.load(&events.storage.file());
    let db = TestDb::on(storage, |_| {});
    *db.conditions.lock() = Conditions { latency: Some(TRIP), ..Conditions::default() };
    db.stream().ok("SELECT count(*) FROM sqlite_schema").await;
    db
}

#[tokio::test(start_paused = true)]
async fn many_rows_are_written_with_few_waits_under_the_lock_however_they_are_spelled() {
    let (events, mut failures) = (events().await, Vec::new());
    let (new, old) = (|| (100_000..100_000 + ROWS).map(code), || (1..=ROWS).map(|row| code(row * 593)));
    let each = |sql, codes: &mut dyn Iterator<Item = String>| Vec::from_iter(codes.map(|it| stmt(sql, [it])));
    let insert = "INSERT INTO events (code, note) VALUES";
    let tuples = |tuple: &dyn Fn(usize, String) -> String| {
        format!("{insert} {}", Vec::from_iter(new().enumerate().map(|(at, it)| tuple(at, it))).join(", "))
    };
    let named = |it| Stmt {
        named_args: vec![NamedArg { name: "code".into(), value: Value::Text(it) }],
        ..Stmt::new(format!("{insert} (:code, 1)"))
    };
    let pairs = || new().flat_map(|it| [it, "note".to_owned()]);
    for (name, statements) in [
        ("single rows", each("INSERT INTO events (code) VALUES (?)", &mut new())),
        ("named parameters", new().map(named).collect()),
        ("single literals", new().map(|it| Stmt::new(format!("{insert} ('{it}', -1.5)"))).collect()),
        ("many rows", vec![stmt(&tuples(&|_, _| "(?, upper(?))".into()), pairs())]),
        ("numbered", vec![stmt(&tuples(&|at, _| format!("(?{}, ?2)", 2 * at + 1)), pairs().take(199))]),
        ("many literals", vec![Stmt::new(tuples(&|_, it| format!("('{it}', ')')")) + " RETURNING id")]),
        (
            "upserts",
            each("INSERT INTO events (code) VALUES (?) ON CONFLICT DO UPDATE SET note = 1", &mut old()),
        ),
        ("updates", each("UPDATE events SET note = zeroblob(99) WHERE code = ?", &mut old())),
        ("indexed updates", each("UPDATE events SET tag = substr(tag, 2) WHERE code = ?", &mut old())),
        ("deletes", each("DELETE FROM events WHERE code = ?", &mut old())),
    ] {
        let (db, warm) = (cold_copy(&events).await, cold_copy(&events).await);
        warm.conditions.lock().latency = None;
        let (request, started) = (transaction(statements), Instant::now());
        db.stream().request(request.clone()).await.unwrap();
        let trips = started.elapsed().div_duration_f64(TRIP).round();
        let waits = db.conditions.lock().waits_under_lock;
        let pages = db.conditions.lock().arrivals.len();
        warm.stream().request(request).await.unwrap();
        assert!(db.storage.file() == warm.storage.file() && db.position() == warm.position());
        let outcome = format!("{name}: {waits} waits under the lock, and {trips} trips for {pages} pages");
        println!("{outcome}");
        failures.extend((waits > 6 || trips > 20.0 || !(100..900).contains(&pages)).then_some(outcome));
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn another_writer_commits_while_one_gathers_its_leaves() {
    let db = cold_copy(&events().await).await;
    let small = async || {
        let started = Instant::now();
        db.stream().ok("UPDATE events SET note = zeroblob(100) WHERE id = 5").await;
        started.elapsed()
    };
    small().await;
    let rows = (100_000..100_000 + ROWS).map(|id| stmt("INSERT INTO events (code) VALUES (?)", [code(id)]));
    let large = async { db.stream().request(transaction(rows)).await.unwrap() };
    let later = async {
        tokio::time::sleep(TRIP / 2).await;
        small().await
    };
    assert!(tokio::join!(large, later).1 < TRIP / 10);
}

#[tokio::test(start_paused = true)]
async fn statements_that_fail_and_reads_that_fail_are_left_to_the_real_run() {
    let db = cold_copy(&events().await).await;
    let odd = [
        "INSERT INTO nowhere VALUES (1), (2",
        "INSERT INTO events VALUES (), (?0), (?99999999999)",
        "INSERT",
    ];
    db.stream().request(StreamRequest::Batch { batch: batch(&odd.repeat(10)) }).await.unwrap();
    db.conditions.lock().failing_prefetches = usize::MAX;
    let rows = (100_000..100_020).map(|id| stmt("INSERT INTO events (code) VALUES (?)", [code(id)]));
    db.stream().request(transaction(rows)).await.unwrap();
    assert_eq!(db.stream().ok("SELECT max(id) FROM events").await, "60020");
}
