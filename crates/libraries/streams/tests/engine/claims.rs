//! Concurrent transactions that wait for each other, where they would have conflicted.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_core::activity::Wait;
use tidewell_engine::Access;
use tidewell_hrana::{NamedArg, Stmt, StreamRequest, StreamResult, Value, code};
use tidewell_streams::Session;
use tokio::time::{Instant, sleep, timeout};

use crate::concurrent::begun;
use crate::host::{Client, TestDb, batch, execute, numbers, side_by_side};

const BEGIN: &str = "BEGIN CONCURRENT";
const PLACE: &str = "INSERT INTO orders (account) VALUES (1)";
const SECOND: Duration = Duration::from_secs(1);

async fn shop() -> TestDb {
    let script = format!(
        "CREATE TABLE accounts (id INTEGER PRIMARY KEY, n INTEGER, name TEXT UNIQUE);
         CREATE TABLE stock (id INTEGER PRIMARY KEY, sold INTEGER);
         CREATE TABLE orders (id INTEGER PRIMARY KEY, account REFERENCES accounts);
         CREATE INDEX by_account ON orders (account);
         CREATE TABLE lines (id INTEGER PRIMARY KEY AUTOINCREMENT, product);
         CREATE TABLE payments (account);
         {} INSERT INTO accounts SELECT i, 0, 'a' || i FROM n;
         INSERT INTO stock SELECT id, 0 FROM accounts",
        numbers(200)
    );
    TestDb::new(&script).await
}

/// Whether it is still waiting after a tenth of a second. It can then be awaited again.
async fn waits<F: Future>(work: &mut Pin<&mut F>) -> bool {
    timeout(SECOND / 10, work).await.is_err()
}

async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let began = Instant::now();
    (work.await, began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_the_rows_writer_however_it_spells_its_key() {
    let named = Stmt {
        named_args: vec![NamedArg { name: "who".into(), value: 1.into() }],
        ..Stmt::new("SELECT n FROM accounts WHERE :who = rowid")
    };
    let reads = [
        Stmt::new("SELECT n FROM accounts WHERE id = 1"),
        Stmt::new("SELECT `a`.`N` FROM main.Accounts AS a WHERE (a.id IN (?) AND 1=1)")
            .with_args([Value::Float(1.0)]),
        Stmt::new("UPDATE accounts SET n = n WHERE id = ? RETURNING n").with_args([1.into()]),
        named,
    ];
    for read in reads {
        let db = shop().await;
        let mut first = begun(&db, &[BEGIN, "UPDATE accounts SET n = n + 5 WHERE id = 1"]).await;
        let mut second = begun(&db, &[BEGIN, "UPDATE stock SET sold = 1 WHERE id = 9"]).await;
        {
            let mut reading = pin!(second.run(read.clone()));
            assert!(waits(&mut reading).await, "{:?}", read.sql);
            first.ok("COMMIT").await;
            assert_eq!(reading.await.unwrap().rows, [[Value::Integer(5)]]);
        }
        assert!(!second.holds_write_lock());
        second.ok("COMMIT").await;
        assert_eq!(db.stream().ok("SELECT sum(sold) FROM stock").await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_write_waits_only_if_it_would_change_an_answer() {
    let db = shop().await;
    let told =
        [BEGIN, "SELECT n FROM accounts WHERE id = 1", "UPDATE stock SET sold = sold + 1 WHERE id = 1"];
    let mut holder = begun(&db, &told).await;
    for other in [
        "UPDATE accounts SET n = 7 WHERE id = 2",
        "UPDATE accounts SET name = 'new' WHERE id = 1",
        "UPDATE stock SET sold = sold + 1 WHERE id = 1",
        "SELECT * FROM stock WHERE id = 1",
        PLACE,
    ] {
        assert_eq!(timed(db.stream().ok(other)).await.1, Duration::ZERO, "{other}");
    }
    let mut lone = db.stream();
    let mut spoiling = pin!(lone.ok("UPDATE accounts SET n = n + 1 WHERE id = 1 RETURNING n"));
    assert!(waits(&mut spoiling).await);
    holder.ok("UPDATE accounts SET n = 10 WHERE id = 1").await;
    holder.ok("COMMIT").await;
    assert_eq!(spoiling.await, "11");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_changes_no_row_waits_for_nobody() {
    let db = shop().await;
    let mut holder = begun(&db, &[BEGIN, PLACE]).await;
    let queries = "SELECT n FROM accounts WHERE id = 1;".repeat(200);
    let send = async |script: &str| {
        let request = StreamRequest::Sequence { sql: Some(script.into()), sql_id: None };
        let results = db.stream().pipeline(&[request], Access::ReadWrite).await.unwrap();
        assert!(matches!(results[..], [StreamResult::Ok { .. }]), "{results:?}");
    };
    for script in [
        &queries,
        "CREATE TEMP TABLE report AS SELECT * FROM accounts",
        "CREATE TABLE IF NOT EXISTS stock (id)",
        "CREATE TABLE new (id)",
    ] {
        assert_eq!(timed(send(script)).await.1, Duration::ZERO, "{script:.50}");
    }
    let ends_in_a_write = queries + PLACE;
    let mut writing = pin!(send(&ends_in_a_write));
    assert!(waits(&mut writing).await);
    holder.ok("COMMIT").await;
    writing.await;
}

#[tokio::test(start_paused = true)]
async fn rowids_commit_in_order_whoever_adds_the_rows() {
    let later: [&[&str]; 5] = [
        &[BEGIN, PLACE, "COMMIT"],
        &[PLACE],
        &["BEGIN EXCLUSIVE", PLACE, "COMMIT"],
        &["BEGIN", "SELECT 1 FROM stock", PLACE, "COMMIT"],
        &["INSERT INTO orders (account) SELECT 1"],
    ];
    for statements in later {
        let db = shop().await;
        begun(&db, &[BEGIN, PLACE, "COMMIT"]).await;
        let mut first = begun(&db, &[BEGIN, PLACE]).await;
        let mut second = pin!(begun(&db, statements));
        assert!(waits(&mut second).await, "{statements:?}");
        assert_eq!(db.stream().ok("SELECT id FROM orders").await, "1");
        first.ok("COMMIT").await;
        second.await;
        assert_eq!(db.stream().ok("SELECT id FROM orders").await, "1;2;3", "{statements:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_high_rowid_that_is_never_stored_raises_nobodys() {
    const ADD: &str = "INSERT INTO lines (product) VALUES (1) RETURNING id";
    const HIGH: &str = "INSERT INTO lines VALUES (9223372036854775806, 0)";
    let ways: [(&[&str], &str); 4] = [
        (&[BEGIN, HIGH], "ROLLBACK"),
        (&[BEGIN, HIGH, ADD], "ROLLBACK"),
        (&[BEGIN, "UPDATE lines SET id = 1 << 62 WHERE id = 1", ADD], "ROLLBACK"),
        (&[BEGIN, PLACE, "SAVEPOINT s", HIGH, "ROLLBACK TO s"], "COMMIT"),
    ];
    for (statements, end) in ways {
        let db = shop().await;
        db.stream().ok(ADD).await;
        let _bystander = begun(&db, &[BEGIN, "SELECT 1"]).await;
        let mut first = begun(&db, statements).await;
        let mut second = begun(&db, &[BEGIN, ADD]).await;
        first.ok(end).await;
        second.ok("COMMIT").await;
        db.stream().ok(ADD).await;
        assert_eq!(db.stream().ok("SELECT id FROM lines").await, "1;2;3", "{statements:?}");
    }

    // If it is stored after all, no lower one follows it.
    let db = shop().await;
    begun(&db, &[BEGIN, HIGH, "ROLLBACK"]).await;
    let (mut first, mut second) = (begun(&db, &[BEGIN, HIGH]).await, begun(&db, &[BEGIN, ADD]).await);
    first.ok("COMMIT").await;
    assert_eq!(second.fails("COMMIT").await, code::SQLITE_BUSY);
}

#[tokio::test(start_paused = true)]
async fn a_cycle_fails_one_transaction_at_once() {
    let add = |id| format!("UPDATE accounts SET n = n + 1 WHERE id = {id} RETURNING n");
    let db = shop().await;
    let (mut first, mut second) = (begun(&db, &[BEGIN, &add(1)]).await, begun(&db, &[BEGIN, &add(2)]).await);
    let mut waiting = pin!(first.run(Stmt::new(add(2))));
    assert!(waits(&mut waiting).await);
    let began = Instant::now();
    second.ok(&add(1)).await;
    second.ok("COMMIT").await;
    assert_eq!(waiting.await.unwrap_err().extended_code.as_deref(), Some("SQLITE_BUSY_SNAPSHOT"));
    assert_eq!(began.elapsed(), Duration::ZERO);
    assert_eq!(db.stream().ok("SELECT n FROM accounts WHERE id < 3").await, "1;1");
}

#[tokio::test(start_paused = true)]
async fn a_holder_is_passed_once_it_has_had_its_time() {
    let (read, write) = ("SELECT n FROM accounts WHERE id = 1", "UPDATE accounts SET n = 1 WHERE id = 1");
    for (held, other, is_busy, seconds) in
        [(read, write, true, 1), (PLACE, PLACE, false, 10), (PLACE, PLACE, true, 20)]
    {
        let db = shop().await;
        let mut holder = begun(&db, &[BEGIN, held]).await;
        let holding = async {
            loop {
                sleep(SECOND / 3).await;
                if is_busy {
                    holder.ok("SELECT 1").await;
                }
            }
        };
        let mut lone = db.stream();
        let (_, waited) = tokio::select! { done = timed(lone.ok(other)) => done, never = holding => never };
        assert_eq!(waited.as_secs(), seconds, "{held}");
        // Its rowid would come late, or its answer has changed.
        holder.ok("UPDATE stock SET sold = 1 WHERE id = 1").await;
        assert_eq!(holder.fails("COMMIT").await, code::SQLITE_BUSY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_only_reads_never_fails_and_soon_waits_for_nobody() {
    let db = shop().await;
    let read = |id| format!("SELECT n FROM accounts WHERE id = {id}");
    let write = "UPDATE accounts SET n = n + 1 WHERE id = 2";
    // The first of its kind is taken for a writer.
    let mut reader = begun(&db, &[BEGIN, "SELECT sum(sold) FROM stock"]).await;
    let mut writer = begun(&db, &[BEGIN, "UPDATE stock SET sold = sold + 1", write]).await;
    {
        let mut reading = pin!(async { reader.ok(&read(2)).await });
        assert!(waits(&mut reading).await);
        writer.ok("COMMIT").await;
        assert_eq!(reading.await, "0", "it keeps its snapshot, since an earlier answer has changed");
    }
    assert_eq!(reader.ok("SELECT sum(sold) FROM stock").await, "0");
    reader.ok("COMMIT").await;

    let mut writer = begun(&db, &[BEGIN, write]).await;
    let (mut reader, waited) = timed(begun(&db, &[BEGIN, &read(2)])).await;
    assert_eq!(waited.as_secs(), 1, "it reads past a writer that sits idle");
    reader.ok("COMMIT").await;

    let (mut reader, waited) = timed(begun(&db, &[BEGIN, &read(2)])).await;
    assert_eq!(waited + timed(writer.ok("COMMIT")).await.1, Duration::ZERO);
    assert_eq!(reader.ok(&read(2)).await, "1");
    reader.ok("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn claims_end_with_their_transaction_and_a_read_only_token_makes_none() {
    let ends: [fn(Session) -> Option<Session>; 2] = [
        |_| None,
        |mut stream| {
            stream.abort("its token was revoked");
            Some(stream)
        },
    ];
    for end in ends {
        let db = shop().await;
        let (holder, mut lone) = (begun(&db, &[BEGIN, PLACE]).await, db.stream());
        let mut waiting = pin!(lone.ok(PLACE));
        assert!(waits(&mut waiting).await);
        let _kept = end(holder);
        assert_eq!(timed(waiting).await.1, Duration::ZERO);
    }

    let db = shop().await;
    let mut holder = begun(&db, &[BEGIN, PLACE]).await;
    let mut dropped = begun(&db, &[BEGIN, "UPDATE stock SET sold = 1 WHERE id = 1 RETURNING sold"]).await;
    assert!(waits(&mut pin!(dropped.ok(PLACE))).await);
    assert_eq!(dropped.fails("COMMIT").await, code::TRANSACTION_ABORTED);
    let mut reader = db.stream();
    let reads = [execute(BEGIN), execute("SELECT sold FROM stock WHERE id = 1")];
    reader.pipeline(&reads, Access::ReadOnly).await.unwrap();
    assert_eq!(timed(db.stream().ok("UPDATE stock SET sold = 2 WHERE id = 1")).await.1, Duration::ZERO);
    holder.ok("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_the_slow_reader_of_a_batch_that_has_committed() {
    let db = shop().await;
    begun(&db, &[BEGIN, "COMMIT"]).await;
    let steps = batch(&["UPDATE stock SET sold = 1 WHERE id = 1", "SELECT zeroblob(9000) FROM stock"]);
    let (mut stream, (chunks, _unread)) = (db.stream(), tokio::sync::mpsc::channel(1));
    let mut stalled = pin!(stream.cursor(&steps, Access::ReadWrite, &chunks));
    assert!(waits(&mut stalled).await);
    let told = [BEGIN, "UPDATE stock SET sold = sold + 1 WHERE id = 1 RETURNING sold", "COMMIT"];
    assert_eq!(timed(begun(&db, &told)).await.1, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_and_its_holder_are_listed_and_it_can_be_cancelled() {
    let db = shop().await;
    let (mut holder, mut lone) = (begun(&db, &[BEGIN, PLACE]).await, db.stream());
    let mut waiting = pin!(lone.run(Stmt::new("INSERT INTO orders (account) VALUES (2)")));
    assert!(waits(&mut waiting).await);
    let running = db.database.monitor().running();
    let waiter = running.iter().find(|it| it.waits_for == Some(Wait::Lock)).unwrap();
    assert!(running.iter().any(|it| it.waits_for == Some(Wait::Client) && it.sql.contains("orders")));
    db.database.monitor().cancel(waiter.id);
    assert_eq!(waiting.await.unwrap_err().code, code::SQLITE_INTERRUPT);
    holder.ok("COMMIT").await;
    assert_eq!(db.stream().ok("SELECT account FROM orders").await, "1");
    assert!(db.database.monitor().running().is_empty());
}

const CLIENTS: u64 = 16;
const COMMITS: u32 = 60;
const TRIP: Duration = Duration::from_millis(2);

/// A transaction's statements, and whether it is sent as a batch.
type Work = fn(&mut StdRng) -> (Vec<Stmt>, bool);

/// Each client commits its transactions a statement at a time, beside a reader that polls by rowid. Gives how many tries
/// failed, and how many times faster that was than with the lock.
async fn crowd(work: Work) -> (u32, f64) {
    let (db, failures, trips, left) = (shop().await, Cell::new(0), Cell::new(0), Cell::new(CLIENTS));
    let send = async |statements: &[Stmt], rng: &mut StdRng| {
        let mut stream = begun(&db, &[BEGIN]).await;
        for stmt in statements.iter().cloned().chain([Stmt::new("COMMIT")]) {
            sleep(TRIP / 2 * rng.random_range(1..4)).await;
            if let Err(error) = stream.run(stmt).await {
                assert_eq!(error.code, code::SQLITE_BUSY);
                return false;
            }
        }
        true
    };
    let client = async |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..COMMITS {
            let (statements, is_batch) = work(rng);
            trips.update(|trips| trips + statements.len() as u32);
            if is_batch {
                let mut whole = batch(&vec!["BEGIN IMMEDIATE"; statements.len() + 2]);
                let stmts = statements.into_iter().chain([Stmt::new("COMMIT")]);
                whole.steps[1..].iter_mut().zip(stmts).for_each(|(step, stmt)| step.stmt = stmt);
                db.stream().request(StreamRequest::Batch { batch: whole }).await.unwrap();
                continue;
            }
            while !send(&statements, rng).await {
                failures.update(|count| count + 1);
            }
        }
        left.update(|left| left - 1);
    };
    let poll = async |table: &str| {
        let (mut last, mut seen) = ("0".to_owned(), 0);
        loop {
            let is_last = left.get() == 0;
            let new = db.stream().ok(&format!("SELECT id FROM {table} WHERE id > {last}")).await;
            new.split_terminator(';').for_each(|id| (last, seen) = (id.to_owned(), seen + 1));
            if is_last {
                return assert_eq!(
                    db.stream().ok(&format!("SELECT count(*) FROM {table}")).await,
                    seen.to_string()
                );
            }
            sleep(TRIP / 2).await;
        }
    };
    let (_, took) =
        timed(async { tokio::join!(side_by_side((0..CLIENTS).map(client)), poll("orders"), poll("lines")) })
            .await;
    let commits = CLIENTS as u32 * COMMITS;
    assert_eq!(db.stream().ok("SELECT sum(n) FROM accounts").await, commits.to_string());
    (failures.get(), (TRIP * trips.get()).div_duration_f64(took))
}

/// By Zipf's law, so the first has an eighth of all.
fn key(rng: &mut StdRng) -> i64 {
    200_f64.powf(rng.random()) as i64
}

fn with(sql: &str, key: i64) -> Stmt {
    Stmt::new(sql).with_args([key.into()])
}

fn order(rng: &mut StdRng, read: &str, returning: &str, lines: usize) -> Vec<Stmt> {
    let (account, mut products) = (key(rng), Vec::from_iter((0..lines).map(|_| key(rng))));
    products.sort_unstable();
    let mut statements = vec![
        with(&format!("SELECT {read} FROM accounts WHERE id = ?"), account),
        with("INSERT INTO orders (account) VALUES (?) RETURNING id", account),
    ];
    statements.extend(products.iter().map(|&it| with("INSERT INTO lines (product) VALUES (?)", it)));
    statements.extend(
        products
            .iter()
            .map(|&it| with(&format!("UPDATE stock SET sold = sold + 1 WHERE id = ? {returning}"), it)),
    );
    statements.push(with("UPDATE accounts SET n = n + 1 WHERE id = ?", account));
    statements
}

#[tokio::test(start_paused = true)]
async fn orders_overlap_on_busy_rows_and_none_fails() {
    let works: [(&str, Work); 3] = [
        ("returning", |rng| (order(rng, "name", "RETURNING sold", 1), false)),
        ("mixed", |rng| (order(rng, "name", "", 1), rng.random_bool(0.1))),
        ("checkout", |rng| (order(rng, "n", "", 1), false)),
    ];
    for (name, work) in works {
        let (failures, gain) = crowd(work).await;
        assert!(failures == 0 && gain > 3.0, "{name}: {failures} failures, {gain:.1} times faster");
    }
}

#[tokio::test(start_paused = true)]
async fn few_fail_where_no_key_names_the_rows_or_the_count_of_rows_varies() {
    let works: [(&str, Work); 3] = [
        ("cart", |rng| {
            let lines = rng.random_range(1..5);
            (order(rng, "name", "RETURNING sold", lines), false)
        }),
        ("range", |rng| {
            let read = with("SELECT sum(n) FROM accounts WHERE id BETWEEN ?1 AND ?1 + 3", key(rng));
            (vec![read, with("UPDATE accounts SET n = n + 1 WHERE id = ?", key(rng))], false)
        }),
        ("another index", |rng| {
            let account = key(rng);
            let read = Stmt::new("SELECT n FROM accounts WHERE name = ?")
                .with_args([format!("a{account}").as_str().into()]);
            (vec![read, with("UPDATE accounts SET n = n + 1 WHERE id = ?", account)], false)
        }),
    ];
    for (name, work) in works {
        let (failures, gain) = crowd(work).await;
        assert!(
            failures * 50 < CLIENTS as u32 * COMMITS,
            "{name}: {failures} failures, {gain:.1} times faster"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn few_fail_in_a_shop_with_several_kinds_of_transaction() {
    let (failures, gain) = crowd(visit).await;
    assert!(
        failures * 100 < CLIENTS as u32 * COMMITS && gain > 4.0,
        "{failures} failures, {gain:.1} times faster"
    );
}

fn visit(rng: &mut StdRng) -> (Vec<Stmt>, bool) {
    let account = key(rng);
    let [read, pay, debit] = [
        "SELECT n FROM accounts WHERE id = ?",
        "UPDATE accounts SET n = n + 1 WHERE id = ?",
        "UPDATE accounts SET n = n - 1 WHERE id = ?",
    ]
    .map(|sql| with(sql, account));
    match rng.random_range(0..20) {
        0..7 => (order(rng, "name", "", 1), false),
        7..12 => (order(rng, "n", "", 1), false),
        12..15 => (vec![read, pay, with("INSERT INTO payments VALUES (?)", account)], false),
        15..18 => (vec![read, debit, with("UPDATE accounts SET n = n + 2 WHERE id = ?", key(rng))], false),
        _ => (vec![pay], true),
    }
}

/// The rowids are 1 and 102, and then the second is deleted.
async fn with_a_deleted_row_above_a_gap() -> TestDb {
    let db = shop().await;
    db.stream().script("CREATE TRIGGER ordering AFTER INSERT ON payments BEGIN INSERT INTO orders (account) VALUES (1); END").await;
    db.stream().ok(PLACE).await;
    let many = format!("INSERT INTO orders (account) VALUES {}", ["(1)"; 100].join(", "));
    let mut undone = begun(&db, &[BEGIN, &many]).await;
    let mut above = db.stream();
    above.ok(BEGIN).await;
    above.ok(PLACE).await;
    undone.ok("ROLLBACK").await;
    above.ok("COMMIT").await;
    assert_eq!(db.stream().ok("DELETE FROM orders WHERE id > 1 RETURNING id").await, "102");
    db
}

#[tokio::test(start_paused = true)]
async fn no_row_goes_into_a_gap_whose_upper_rows_were_deleted() {
    let ways: [&[&str]; 4] = [
        &[PLACE],
        &[BEGIN, PLACE, "COMMIT"],
        &["INSERT INTO orders (account) SELECT 1"],
        &["INSERT INTO payments VALUES (1)"],
    ];
    for (way, pause) in ways.into_iter().flat_map(|way| [(way, Duration::ZERO), (way, 60 * SECOND)]) {
        let db = with_a_deleted_row_above_a_gap().await;
        sleep(pause).await;
        begun(&db, way).await;
        assert_eq!(db.stream().ok("SELECT id FROM orders").await, "1;102", "{way:?}");
        let anew = "BEGIN; DROP TABLE orders; CREATE TABLE orders (id INTEGER PRIMARY KEY, account)";
        db.stream().script(&format!("{anew}; {PLACE}; COMMIT; {PLACE}")).await;
        assert_eq!(db.stream().ok("SELECT id FROM orders").await, "1;2", "{way:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_into_one_that_skipped_rows_have_left() {
    let schema = "CREATE TABLE tags (id INTEGER PRIMARY KEY, name UNIQUE, n); CREATE TABLE log (a);
        INSERT INTO tags (name) VALUES ('old'); INSERT INTO log (rowid) VALUES (500)";
    let trigger = "CREATE TRIGGER noting BEFORE INSERT ON tags BEGIN INSERT INTO log VALUES (1); END";
    // With no skipped row before the new ones there is no gap, and the next rowid is SQLite's.
    for (names, next) in [("('old'), ('old'), ('a'), ('b')", "4"), ("('a'), ('b'), ('old'), ('old')", "2")] {
        for action in ["NOTHING", "UPDATE SET n = 1"] {
            let insert = format!("INSERT INTO tags (name) VALUES {names} ON CONFLICT DO {action}");
            let ways: [&[&str]; 2] = [&[BEGIN, &insert, "COMMIT"], &[BEGIN, "COMMIT", &insert]];
            for (way, more) in ways.into_iter().flat_map(|way| [(way, "SELECT 1"), (way, trigger)]) {
                let db = TestDb::new(&format!("{schema}; {more}")).await;
                begun(&db, way).await;
                db.stream().ok("DELETE FROM tags WHERE id > 1").await;
                let given = db.stream().ok("INSERT INTO tags (name) VALUES ('c') RETURNING id").await;
                assert_eq!(given, next, "{way:?} after {more}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "a gap was filled"]
async fn nor_does_one_after_a_wake() {
    let woken = TestDb::on(with_a_deleted_row_above_a_gap().await.storage, |_| {});
    assert_eq!(woken.stream().ok(&format!("{PLACE} RETURNING id")).await, "102", "a gap was filled");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_large_transactions_takes_turns_and_all_commit() {
    const ROWS: u64 = 100;
    const CLIENTS: u64 = 60;
    let script = format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, n); {} INSERT INTO t SELECT i, 0 FROM n",
        numbers(ROWS * CLIENTS)
    );
    let (db, open, most) = (TestDb::new(&script).await, Cell::new(0), Cell::new(0));
    let client = async |number: u64| {
        let update = |row| {
            Stmt::new("UPDATE t SET n = n + 1 WHERE id = ?")
                .with_args([((number * ROWS + row) as i64).into()])
        };
        let updates = Vec::from_iter((1..=ROWS).map(|row| StreamRequest::Execute { stmt: update(row) }));
        let mut stream = begun(&db, &[BEGIN]).await;
        stream.pipeline(&updates, Access::ReadWrite).await.unwrap();
        open.update(|open| open + 1);
        most.set(most.get().max(open.get()));
        sleep(SECOND / 10).await;
        open.update(|open| open - 1);
        stream.ok("COMMIT").await;
    };
    side_by_side((0..CLIENTS).map(client)).await;
    assert_eq!(db.stream().ok("SELECT sum(n) FROM t").await, (ROWS * CLIENTS).to_string());
    assert!((10..=25).contains(&most.get()), "{} were open at once", most.get());
}

#[tokio::test(start_paused = true)]
#[should_panic = "it stalled"]
async fn a_thread_can_add_a_row_on_a_second_connection_inside_its_transaction() {
    let db = shop().await;
    let _own = begun(&db, &[BEGIN, PLACE]).await;
    assert!(timed(db.stream().ok(PLACE)).await.1 < SECOND, "it stalled");
}
