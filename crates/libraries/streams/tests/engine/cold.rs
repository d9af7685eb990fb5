//! How many trips to the store a cold request takes one after another. The clock is simulated.

use std::time::Duration;

use tidewell_core::PageNo;
use tidewell_hrana::{Batch, NamedArg, Stmt, StreamRequest, StreamResponse, Value, code};
use tokio::time::Instant;

use crate::host::{Client, Conditions, TestDb, execute, numbers};

const TRIP: Duration = Duration::from_secs(1);

async fn shop() -> TestDb {
    let script = format!(
        "CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT UNIQUE, balance INTEGER NOT NULL, bio);
         CREATE TABLE orders (id INTEGER PRIMARY KEY, user INTEGER REFERENCES users, code TEXT, note);
         CREATE TABLE sparse (id INTEGER PRIMARY KEY, user, note);
         CREATE TABLE files (content);
         CREATE TABLE deep (id PRIMARY KEY, note) WITHOUT ROWID;
         CREATE INDEX orders_user ON orders (user);
         CREATE INDEX orders_code ON orders (code);
         CREATE INDEX sparse_user ON sparse (user);
         {0} INSERT INTO users SELECT i, (i * 7919 % 10007) || '@example.com', 100, zeroblob(900) FROM n;
         {1} INSERT INTO orders SELECT i, i * 31 % 5000 + 1, i * 7919 % 100003, zeroblob(300) FROM n;
         {1} INSERT INTO sparse SELECT i * 90000000000000, i % 5000, zeroblob(100) FROM n;
         {1} INSERT INTO deep SELECT i * 7919 % 100003, zeroblob(300) FROM n;
         INSERT INTO files VALUES (zeroblob(8000000));",
        numbers(5000),
        numbers(100_000)
    );
    TestDb::new(&script).await
}

/// The trips and pages that `request` takes with only page 1 and the roots cached, and its rows.
pub async fn cold(shop: &TestDb, scouts: bool, request: &StreamRequest) -> (u32, usize, String) {
    let storage = tidewell_engine::MemoryStorage::new(tidewell_core::PageSize::DEFAULT);
    storage.load(&shop.storage.file());
    let db = TestDb::on(storage, |config| config.scout_after = config.scout_after.filter(|_| scouts));
    let roots = shop.stream().ok("SELECT rootpage FROM sqlite_schema UNION SELECT 1").await;
    let started = Instant::now();
    db.conditions.lock().arrivals =
        roots.split(';').map(|root| (PageNo(root.parse().unwrap()), started)).collect();
    db.conditions.lock().latency = Some(TRIP);
    db.conditions.lock().failing_prefetches = shop.conditions.lock().failing_prefetches;
    db.conditions.lock().sends_chains = shop.conditions.lock().sends_chains;
    let results = match db.stream().request(request.clone()).await.unwrap() {
        StreamResponse::Execute { result } => vec![result],
        StreamResponse::Batch { result } => result.step_results.into_iter().flatten().collect(),
        StreamResponse::Sequence => Vec::new(),
        other => panic!("{other:?}"),
    };
    let rows: Vec<_> = results.into_iter().map(|result| result.rows).collect();
    let pages = db.conditions.lock().arrivals.values().filter(|at| **at > started).count();
    let stored = tidewell_core::checksum(&db.storage.file());
    (started.elapsed().div_duration_f64(TRIP).round() as u32, pages, format!("{rows:?} {stored}"))
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_keeps_missing_is_scouted_for_even_if_pages_come_quickly() {
    let (shop, call) = (shop().await, Duration::from_millis(1));
    let db = TestDb::on(shop.storage.clone(), |_| {});
    db.stream().ok("SELECT 1").await;
    db.conditions.lock().latency = Some(call);
    let (keys, started) = ((1..=30).map(|n| format!("'{}'", n * 3001)).collect::<Vec<_>>(), Instant::now());
    let query = format!("SELECT sum(length(note)) FROM orders WHERE code IN ({})", keys.join(","));
    assert_eq!(db.stream().ok(&query).await, shop.stream().ok(&query).await);
    let pages = db.conditions.lock().arrivals.len();
    assert!(pages > 60 && started.elapsed() < 16 * call, "{pages} pages took {:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_scout_fetches_independent_pages_together_and_changes_nothing() {
    let shop = shop().await;
    let order = [
        "SELECT balance FROM users WHERE email = '5831@example.com'",
        "UPDATE users SET balance = balance - 1 WHERE id = 4000",
        "INSERT INTO orders (user, code) VALUES (4000, '555')",
        "INSERT INTO orders (user, code) VALUES (1234, '81')",
        "DELETE FROM orders WHERE id = 50000",
    ];
    for (request, trips_max) in [
        (execute("SELECT id, code FROM orders WHERE id = 77777"), 2),
        (execute("SELECT id, code FROM orders WHERE user = 1234"), 4),
        (execute("SELECT id, length(note) FROM sparse WHERE user = 1234"), 4),
        (execute("SELECT email FROM users WHERE id IN (5, 900, 1800, 2700, 3600, 4500)"), 2),
        (StreamRequest::Batch { batch: Batch::transaction("BEGIN IMMEDIATE", order.map(Stmt::new)) }, 6),
        (
            StreamRequest::Sequence {
                sql: Some(format!("BEGIN; {}; COMMIT", order.join(";"))),
                sql_id: None,
            },
            6,
        ),
    ] {
        let (plain, scouted) = (cold(&shop, false, &request).await, cold(&shop, true, &request).await);
        println!(
            "{} trips for {} pages alone, {} for {} with the scout",
            plain.0, plain.1, scouted.0, scouted.1
        );
        assert_eq!(scouted.2, plain.2, "{request:?}");
        assert!(scouted.0 <= trips_max, "{} trips for {request:?}", scouted.0);
        assert!(scouted.1 <= plain.1 + plain.1 / 4, "{} pages, not {}, for {request:?}", scouted.1, plain.1);
    }
}

/// Each of 800 owners has 50 posts, far apart. Each post has an author with a text key, and a topic.
async fn forum() -> TestDb {
    let script = format!(
        "CREATE TABLE authors (id TEXT PRIMARY KEY, name, bio);
         CREATE TABLE topics (id INTEGER PRIMARY KEY, name);
         CREATE TABLE posts (id INTEGER PRIMARY KEY, owner, author, topic, code UNIQUE, views NOT NULL, body);
         CREATE INDEX posts_owner ON posts (owner);
         {0} INSERT INTO authors SELECT printf('%0100d', i * 7919 % 20011), i, zeroblob(400) FROM n;
         {1} INSERT INTO topics SELECT i, zeroblob(90) FROM n;
         {2} INSERT INTO posts SELECT i, i % 800, printf('%0100d', (i * 31 % 20000 + 1) * 7919 % 20011),
             i * 37 % 499 + 1, printf('%040d', i * 7919 % 100003), 0, zeroblob(300) FROM n;",
        numbers(20_000),
        numbers(500),
        numbers(40_000)
    );
    TestDb::new(&script).await
}

/// Each case has the most trips that it may take, and the most pages for every hundred that it needs.
async fn check_scouted(db: &TestDb, cases: impl IntoIterator<Item = (Stmt, u32, usize)>) {
    let mut failures = Vec::new();
    for (stmt, trips_max, percent_max) in cases {
        let request = StreamRequest::Execute { stmt: stmt.clone() };
        let (plain, scouted) = (cold(db, false, &request).await, cold(db, true, &request).await);
        let outcome = format!(
            "{} trips for {} pages alone, {} for {} with the scout: {:?}",
            plain.0, plain.1, scouted.0, scouted.1, stmt.sql
        );
        println!("{outcome}");
        assert_eq!(scouted.2, plain.2, "{outcome}");
        failures
            .extend((scouted.0 > trips_max || scouted.1 * 100 > plain.1 * percent_max).then_some(outcome));
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_join_fetches_the_rows_within_its_limit_together() {
    let join = |rest: &str| {
        Stmt::new(format!(
            "SELECT a.name FROM posts p CROSS JOIN authors a ON a.id = p.author WHERE p.owner = 77 {rest}"
        ))
    };
    let named_args = vec![NamedArg { name: "n".into(), value: Value::Float(20.0) }];
    let left =
        "SELECT a.name FROM posts p LEFT JOIN authors a ON a.id = p.author WHERE p.owner = 77 LIMIT 20";
    let small =
        "SELECT t.name FROM posts p CROSS JOIN topics t ON t.id = p.topic WHERE p.owner = 77 LIMIT 20";
    let cases = [
        (join("ORDER BY p.id DESC LIMIT 20"), 6, 150),
        (join("LIMIT ?").with_args([Value::from(20)]), 6, 150),
        (Stmt { named_args, ..join("LIMIT :n") }, 6, 150),
        (join("LIMIT 10 OFFSET 10"), 6, 160),
        (Stmt::new(left), 6, 150),
        // These need more rows than they give.
        (join("ORDER BY a.name LIMIT 1"), 6, 150),
        (join("AND a.name % 10 > 0 LIMIT 20"), 6, 200),
        (join("AND p.topic % 7 = 0 LIMIT 5"), 9, 200),
        // The topics arrive with the posts.
        (Stmt::new(small), 3, 130),
    ];
    check_scouted(&forum().await, cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_scout_that_has_spent_a_whole_pass_still_helps_a_later_statement() {
    // While the lookup waits, the counts use up the scout's first pass.
    let counts = format!("{} SELECT count(*) FROM n;", numbers(300_000)).repeat(8);
    let sql = format!(
        "SELECT name FROM topics WHERE id = 400; {counts}
         SELECT a.name FROM posts p CROSS JOIN authors a ON a.id = p.author WHERE p.owner = 77 LIMIT 20"
    );
    let request = StreamRequest::Sequence { sql: Some(sql), sql_id: None };
    let (trips, ..) = cold(&forum().await, true, &request).await;
    assert!(trips <= 7, "{trips} trips");
}

#[tokio::test(start_paused = true)]
async fn a_write_of_many_rows_fetches_them_and_their_index_entries_together() {
    let cases = [
        (Stmt::new("DELETE FROM posts WHERE owner = 77"), 10, 130),
        (Stmt::new("UPDATE posts SET views = views + 1 WHERE owner = 77"), 5, 115),
        (Stmt::new("UPDATE posts SET code = code || 'x' WHERE owner = 77"), 12, 130),
    ];
    check_scouted(&forum().await, cases).await;
}

/// The rows grow in no order, so one chain of overflow pages says nothing of where the next is.
async fn files(count: u64) -> TestDb {
    let grow = |i| format!("UPDATE files SET body = zeroblob(18000) WHERE id = {};", i * 49 % count + 1);
    let script = format!(
        "CREATE TABLE files (id INTEGER PRIMARY KEY, kind, body); CREATE INDEX files_kind ON files (kind);
         BEGIN; {} INSERT INTO files SELECT i, i % 3, zeroblob(1500) FROM n; {} COMMIT",
        numbers(count),
        (0..count).map(grow).collect::<String>()
    );
    TestDb::new(&script).await
}

#[tokio::test(start_paused = true)]
async fn the_scout_follows_overflow_chains_together() {
    let cases = [
        (Stmt::new("DELETE FROM files"), 12, 130),
        (Stmt::new("DELETE FROM files WHERE id > 5"), 12, 130),
        (Stmt::new("DELETE FROM files WHERE kind = 1"), 8, 130),
        (Stmt::new("SELECT count(substr(body, -1)) FROM files"), 14, 130),
    ];
    check_scouted(&files(120).await, cases).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_follows_overflow_chains_together_if_it_reads_them() {
    let (files, mut failures) = (files(2000).await, Vec::new());
    for (sql, trips_max, pages_max) in [
        ("SELECT sum(length(hex(body))) FROM files", 130, 9500),
        ("PRAGMA quick_check", 130, 9500),
        ("DELETE FROM files", 130, 9500),
        ("DELETE FROM files WHERE id > 5", 130, 9500),
        ("DELETE FROM files WHERE id % 100 > 0", 130, 9500),
        ("SELECT sum(kind) FROM files NOT INDEXED", 15, 1100),
        ("SELECT sum(length(hex(body))) FROM files WHERE id % 100 = 0", 100, 1900),
    ] {
        let (trips, pages, _) = cold(&files, false, &execute(sql)).await;
        let outcome = format!("{trips} trips for {pages} pages: {sql}");
        println!("{outcome}");
        failures.extend((trips > trips_max || pages > pages_max).then_some(outcome));
    }
    assert_eq!(failures, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn writers_in_line_fetch_their_pages_while_they_wait() {
    let db = shop().await;
    let started = Instant::now();
    db.conditions.lock().latency = Some(TRIP);
    let update = async |writer: u32| {
        db.stream().ok(&format!("UPDATE orders SET note = 'seen' WHERE id = {}", 1 + writer * 4000)).await
    };
    futures::future::join_all((0..24).map(update)).await;
    assert!(started.elapsed() <= TRIP * 12, "{:?} for 24 writers", started.elapsed());
    assert_eq!(db.stream().ok("SELECT count(*) FROM orders WHERE note = 'seen'").await, "24");
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_misses_lie_close_together_fetches_whole_regions() {
    let script = format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, pad); {} INSERT INTO t SELECT i, zeroblob(12000) FROM n",
        numbers(400)
    );
    let (small, large) = (TestDb::new(&script).await, shop().await);
    // The scout foresees writes as plain as these, so regions are tried without it.
    let cost = async |made: &TestDb, lock_is_awaited, sql: &str| {
        let storage = tidewell_engine::MemoryStorage::new(tidewell_core::PageSize::DEFAULT);
        storage.load(&made.storage.file());
        let (db, started) = (TestDb::on(storage, |config| config.scout_after = None), Instant::now());
        *db.conditions.lock() = Conditions { lock_is_awaited, latency: Some(TRIP), ..Conditions::default() };
        db.stream().ok(sql).await;
        let pages = db.conditions.lock().arrivals.len();
        (started.elapsed().div_duration_f64(TRIP).round() as u32, pages)
    };
    let replace =
        |rows| format!("{} REPLACE INTO t SELECT i * 37 % 400 + 1, zeroblob(12001) FROM n", numbers(rows));
    let scouted = cold(&small, true, &execute(&replace(256))).await.0;
    let (alone, awaited) =
        (cost(&small, false, &replace(256)).await, cost(&small, true, &replace(256)).await);
    println!("{scouted} {alone:?} {awaited:?}");
    assert!(scouted <= 20, "{scouted} trips with the scout");
    assert!(alone.0 <= 60 && awaited.0 <= 40, "{alone:?} alone, {awaited:?} awaited");
    let (_, pages) = cost(&small, false, &replace(2)).await;
    assert!(pages <= 40, "{pages} pages for a short write that holds up nobody");
    let scattered = "UPDATE orders SET note = 'seen' WHERE id IN (7000, 21000, 35000, 49000, 63000, 77000)";
    let (alone, awaited) = (cost(&large, false, scattered).await, cost(&large, true, scattered).await);
    assert!(awaited.1 <= alone.1 + 2 * 64, "{alone:?} alone, {awaited:?} awaited");
}

#[tokio::test(start_paused = true)]
async fn scans_read_ahead() {
    let shop = shop().await;
    for (sql, pages_per_trip_min, pages_max) in [
        ("SELECT sum(length(code)) FROM orders NOT INDEXED", 80, 9000),
        ("SELECT id FROM orders WHERE note = 1 ORDER BY id DESC", 80, 9000),
        ("SELECT sum(length(note)) FROM orders WHERE id BETWEEN 50000 AND 51000", 10, 500),
        ("SELECT sum(length(note)) FROM deep", 80, 10_000),
        ("SELECT length(hex(content)) FROM files", 80, 2000),
    ] {
        // Only its own pages say where a lone chain goes.
        shop.conditions.lock().sends_chains = sql.contains("files");
        let (trips, pages, _) = cold(&shop, false, &execute(sql)).await;
        println!("{trips} trips for {pages} pages");
        assert!(
            pages >= trips as usize * pages_per_trip_min && pages <= pages_max,
            "{trips} trips, {pages} pages: {sql}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_with_a_row_under_each_parent_asks_for_no_whole_groups_and_a_scan_does() {
    let script = format!(
        "CREATE TABLE posts (board, body);
         CREATE INDEX by_board ON posts (board);
         {} INSERT INTO posts SELECT i % 400, zeroblob(3000) FROM n",
        numbers(12_000)
    );
    let db = TestDb::new(&script).await;
    for (rows, is_scan) in [("board = 7", false), ("rowid < 3000", true)] {
        let db = TestDb::on(db.storage.clone(), |config| config.scout_after = None);
        db.conditions.lock().latency = Some(TRIP);
        db.stream().ok(&format!("SELECT sum(length(body)) FROM posts WHERE {rows}")).await;
        assert_eq!(db.conditions.lock().groups_asked > 0, is_scan, "{rows}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_that_cannot_be_read_is_never_called_damaged() {
    let script = format!(
        "CREATE TABLE report (line); CREATE TABLE t (b); {} INSERT INTO t SELECT zeroblob(9000) FROM n",
        numbers(50)
    );
    let db = TestDb::new(&script).await;
    let (position, pages) = (db.position(), db.storage.file().len() as u32 / 4096);
    for missing in [3, 4, 5, pages / 2, pages] {
        for sql in [
            "PRAGMA integrity_check",
            "PRAGMA quick_check",
            "INSERT INTO report SELECT * FROM pragma_integrity_check",
            "INSERT INTO report SELECT * FROM pragma_integrity_check RETURNING line",
        ] {
            let db = TestDb::on(db.storage.clone(), |_| {});
            let present = (1..=pages).filter(|page| *page != missing);
            *db.conditions.lock() = Conditions {
                fails_reads: true,
                latency: Some(TRIP),
                arrivals: present.map(|page| (PageNo(page), Instant::now())).collect(),
                ..Conditions::default()
            };
            let outcome = db.stream().run(Stmt::new(sql)).await;
            assert_eq!(outcome.expect_err(sql).code, code::UNAVAILABLE, "page {missing}: {sql}");
            assert_eq!(db.position(), position);
        }
    }
}

#[tokio::test]
async fn a_first_page_that_cannot_be_read_is_a_refusal() {
    let made = TestDb::new("CREATE TABLE t (n)").await;
    let db = TestDb::on(made.storage.clone(), |_| {});
    *db.conditions.lock() = Conditions { fails_reads: true, latency: Some(TRIP), ..Conditions::default() };
    let outcome = db.stream().run(Stmt::new("SELECT n FROM t")).await;
    assert_eq!(outcome.unwrap_err().code, code::UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn the_scout_outlasts_prefetches_that_are_given_up() {
    let (shop, query) =
        (shop().await, execute("SELECT length(note) FROM orders WHERE user BETWEEN 100 AND 104"));
    let (trips, _, rows) = cold(&shop, true, &query).await;
    shop.conditions.lock().failing_prefetches = 3;
    let (hindered, _, same_rows) = cold(&shop, true, &query).await;
    assert!(hindered <= trips + 1 && rows == same_rows, "{hindered} trips, against {trips}");
}
