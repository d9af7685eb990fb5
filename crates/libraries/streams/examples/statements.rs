//! The engine's own cost for each request, on one thread and a host in memory.
//!
//! `cargo run --release -p tidewell-streams --example statements`

use std::sync::Arc;
use std::time::Instant;

use tidewell_budget::Config;
use tidewell_core::PageSize;
use tidewell_engine::{Access, MemoryStorage};
use tidewell_hrana::{Batch, Stmt, StreamRequest};
use tidewell_sql_text::SessionState;
use tidewell_streams::Database;

const ROWS: i64 = 10_000;

async fn run(database: &Database, request: StreamRequest) {
    let mut session = database.session(SessionState::default());
    let results =
        session.pipeline(&[request, StreamRequest::Close], Access::ReadWrite).await.expect("it is served");
    results.into_iter().for_each(|result| drop(result.into_result().expect("it succeeds")));
}

async fn time(name: &str, count: i64, mut once: impl AsyncFnMut(i64)) {
    let started = Instant::now();
    for index in 0..count {
        once(index * 7919 % ROWS + 1).await;
    }
    println!("{name:<40} {:>7.1} µs", started.elapsed().as_secs_f64() * 1e6 / count as f64);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let config = Arc::new(Config::new(std::env::temp_dir()));
    let storage = Arc::new(MemoryStorage::new(PageSize::DEFAULT));
    let database = Database::new(config.clone(), storage.clone());
    let others: String =
        (0..28).map(|n| format!("CREATE TABLE other{n} (id INTEGER PRIMARY KEY, a, b UNIQUE, c);")).collect();
    let sql = format!(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, balance, name); {others}
         CREATE TABLE orders (id INTEGER PRIMARY KEY, user REFERENCES users); CREATE INDEX by_user ON orders (user);
         WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS})
         INSERT INTO users SELECT i, 0, hex(randomblob(40)) FROM n"
    );
    run(&database, StreamRequest::Sequence { sql: Some(sql), sql_id: None }).await;

    let read = |id: i64| Stmt::new("SELECT * FROM users WHERE id = ?").with_args([id.into()]);
    let update =
        |id: i64| Stmt::new("UPDATE users SET balance = balance + 1 WHERE id = ?").with_args([id.into()]);
    let insert = |id: i64| Stmt::new("INSERT INTO orders (user) VALUES (?)").with_args([id.into()]);
    let execute = |stmt| StreamRequest::Execute { stmt };
    time("read by key", 200_000, async |id| run(&database, execute(read(id))).await).await;
    time("one-row UPDATE", 200_000, async |id| run(&database, execute(update(id))).await).await;
    time("five statements in a transaction", 50_000, async |id| {
        let batch =
            Batch::transaction("BEGIN IMMEDIATE", [read(id), update(id), insert(id), insert(id), read(id)]);
        run(&database, StreamRequest::Batch { batch }).await;
    })
    .await;
    println!("{:<40} {:>7} KiB", "held by the database after those", database.memory_bytes() >> 10);
    time("read on a new connection, 30 tables", 2_000, async |id| {
        run(&Database::new(config.clone(), storage.clone()), execute(read(id))).await;
    })
    .await;
}
