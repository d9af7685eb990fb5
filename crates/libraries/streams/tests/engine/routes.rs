//! How many calls to a page server a cold request makes, where that server has every page at hand.

use std::time::Duration;

use tidewell_core::PageSize;
use tidewell_engine::MemoryStorage;
use tidewell_hrana::{NamedArg, Stmt, Value};

use crate::host::{Client, Conditions, Tally, TestDb, numbers};

async fn application() -> TestDb {
    let others: String = (0..200).map(|n| format!("CREATE TABLE other{n} (a, b UNIQUE, c);")).collect();
    let script = format!(
        "{others}
         CREATE TABLE users (id INTEGER PRIMARY KEY, mail TEXT UNIQUE COLLATE NOCASE, team, seen, bio);
         CREATE INDEX by_team ON users (team, seen DESC);
         CREATE TABLE events (device, id, trace BLOB UNIQUE, note, PRIMARY KEY (device, id)) WITHOUT ROWID;
         {0} INSERT INTO users SELECT i, iif(i % 9, printf('%060dA', i), NULL), i % 700, i, zeroblob(400) FROM n;
         {0} INSERT INTO events SELECT i % 50, i, CAST(printf('%060d', i) AS BLOB), zeroblob(600) FROM n;",
        numbers(20_000)
    );
    TestDb::new(&script).await
}

fn cold(source: &TestDb) -> TestDb {
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&source.storage.file());
    let (db, latency) = (TestDb::on(storage, |_| {}), Some(Duration::from_millis(100)));
    *db.conditions.lock() = Conditions { latency, routes: Some(Tally::default()), ..Conditions::default() };
    db
}

fn tally(db: &TestDb) -> Tally {
    db.conditions.lock().routes.clone().unwrap()
}

fn wasted_nothing(db: &TestDb) -> bool {
    let used = tally(db).used;
    db.conditions.lock().arrivals.keys().all(|page| used.contains(page))
}

#[tokio::test(start_paused = true)]
async fn the_schema_takes_one_call_and_a_row_one_more_with_no_page_wasted() {
    let source = application().await;
    let with = |sql, args: &[Value]| Stmt::new(sql).with_args(args.to_vec());
    let named_args = vec![NamedArg { name: "id".into(), value: Value::Float(7001.0) }];
    let trace = Value::Blob(format!("{:060}", 12_345).into());
    for (stmt, needs_scout) in [
        (Stmt::new("SELECT seen FROM users WHERE id = 12345"), false),
        (Stmt { named_args, ..Stmt::new("SELECT seen FROM users WHERE id = :id LIMIT 1") }, false),
        (with("SELECT seen FROM users WHERE mail = ?", &[format!("{:060}a", 12_346).into()]), false),
        (
            with("SELECT length(note) FROM events WHERE id = ? AND device = ?", &[4321.into(), 21.into()]),
            false,
        ),
        (with("SELECT length(note) FROM events WHERE trace = ?", &[trace]), false),
        (with("SELECT mail FROM users WHERE team = ? ORDER BY seen LIMIT 1", &[5.into()]), true),
        (with("SELECT mail FROM users WHERE team = 5 AND seen = ? LIMIT 1", &[7005.into()]), true),
        (with("SELECT (SELECT seen FROM users WHERE id = ?), (SELECT 1 FROM other1)", &[9.into()]), true),
    ] {
        let db = cold(&source);
        let rows = db.stream().run(stmt.clone()).await.unwrap().rows;
        assert_eq!(
            (rows.len(), &rows),
            (1, &source.stream().run(stmt.clone()).await.unwrap().rows),
            "{stmt:?}"
        );
        let tally = tally(&db);
        let trees_without_a_key = usize::from(stmt.sql.as_ref().unwrap().contains("other1"));
        assert_eq!(tally.calls, 2 + trees_without_a_key, "{stmt:?}");
        assert!(wasted_nothing(&db), "{stmt:?}");
        assert_eq!(tally.prefetches > 0, needs_scout, "{stmt:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_descends_each_tree_in_one_call() {
    let source = application().await;
    for (sql, trees) in [
        ("UPDATE users SET bio = zeroblob(400) WHERE id = 777", 1),
        ("UPDATE events SET note = zeroblob(600) WHERE device = 21 AND id = 4321", 1),
        ("INSERT OR IGNORE INTO events VALUES (21, 4321, NULL, NULL)", 1),
    ] {
        let db = cold(&source);
        db.stream().ok(sql).await;
        assert_eq!(tally(&db).calls, 1 + trees, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_sqlite_converts_ends_its_route_and_changes_no_answer() {
    let db = cold(&application().await);
    let mut stream = db.stream();
    assert_eq!(stream.ok("SELECT seen FROM users WHERE id = '4000'").await, "4000");
    assert_eq!(stream.ok("SELECT seen FROM users WHERE mail = 4000").await, "");
    assert!(wasted_nothing(&db));
}

#[tokio::test(start_paused = true)]
async fn later_scouts_read_the_schema_only_if_it_has_changed() {
    let db = cold(&application().await);
    let mut stream = db.stream();
    stream.ok("SELECT 1").await;
    let schema_leaf = *db.conditions.lock().arrivals.keys().max().unwrap();
    let mut schema_reads = async |sql: &str, ddl: &str| {
        stream.script(ddl).await;
        db.conditions.lock().routes = Some(Tally::default());
        assert_eq!(stream.ok(sql).await, "3");
        let tally = tally(&db);
        assert!(!tally.prefetched.is_empty(), "no scout found anything for {sql}");
        tally.used.iter().filter(|page| **page == schema_leaf).count()
    };
    let count =
        |table, n| format!("SELECT count(bio) FROM {table} WHERE id IN ({n}, {n} + 6000, {n} + 12000)");
    assert_eq!(schema_reads(&count("users", 1000), "").await, 1);
    assert_eq!(schema_reads(&count("users", 2000), "").await, 0);
    assert!(schema_reads(&count("people", 3000), "ALTER TABLE users RENAME TO people").await > 0);
    assert_eq!(schema_reads(&count("people", 4000), "").await, 0);
}
