//! Nothing that ran on a connection before changes an answer: neither another stream's SQL, nor the engine's own.

use std::time::Duration;

use tidewell_engine::{Access, MemoryStorage};
use tidewell_hrana::{Stmt, code};

use crate::host::{Client, TestDb, execute, numbers};

const SHOP: &str = "
    CREATE TABLE customers (id INTEGER PRIMARY KEY); INSERT INTO customers VALUES (1);
    CREATE TABLE orders (customer REFERENCES customers, amount CHECK (amount > 0))";

fn order(customer: i64, amount: i64) -> Stmt {
    Stmt::new("INSERT INTO orders VALUES (?, ?)").with_args([customer.into(), amount.into()])
}

#[tokio::test]
async fn a_reader_cannot_turn_off_a_writers_constraints() {
    for (name, off, on, bad) in
        [("ignore_check_constraints", 1, 0, order(1, -5)), ("foreign_keys", 0, 1, order(99, 5))]
    {
        // Neither is ever run, and both act while they are prepared.
        let explained = Stmt::new(format!("EXPLAIN PRAGMA {name} = {on}"));
        let unbound = Stmt::new(format!("PRAGMA {name} = {on}")).with_args([1.into()]);
        for stmt in [explained, unbound] {
            let db = TestDb::new(SHOP).await;
            let requests = [
                execute(&format!("PRAGMA {name} = {off}")),
                execute("INSERT INTO orders VALUES (?, ?)"),
                tidewell_hrana::StreamRequest::Execute { stmt },
            ];
            db.stream().pipeline(&requests, Access::ReadOnly).await.unwrap();
            assert_eq!(db.stream().run(bad.clone()).await.expect_err(name).code, code::SQLITE_CONSTRAINT);
        }
    }
}

#[tokio::test]
async fn a_program_for_deferred_keys_ends_with_its_transaction() {
    let orphan = "INSERT INTO orders VALUES (iif((SELECT count(*) FROM orders), 99, 1), 1)";
    let load = format!("BEGIN; PRAGMA defer_foreign_keys = ON; {orphan}; COMMIT");
    for is_one_request in [false, true] {
        let db = TestDb::new(SHOP).await;
        let mut requests: Vec<_> = load.split("; ").map(execute).collect();
        if !is_one_request {
            db.stream().pipeline(&requests.split_off(0), Access::ReadWrite).await.unwrap();
        }
        requests.extend(["BEGIN", orphan, "COMMIT"].map(execute));
        let results = db.stream().pipeline(&requests, Access::ReadWrite).await.unwrap();
        assert!(results.into_iter().nth_back(1).unwrap().into_result().is_err());
        assert_eq!(db.stream().ok("SELECT customer FROM orders").await, "1");
    }
}

#[tokio::test]
async fn a_setting_that_sqlite_applied_in_part_stays_with_its_stream() {
    let db = TestDb::new(
        "CREATE TABLE users (name TEXT); CREATE INDEX by_name ON users (name);
        INSERT INTO users VALUES ('ann'), ('Ann'), ('ANNA'); CREATE VIRTUAL TABLE boxes USING rtree (id, low, high)",
    )
    .await;
    let steps = ["BEGIN", "INSERT INTO boxes VALUES (1, 1, 2)", "PRAGMA case_sensitive_like = ON", "COMMIT"];
    db.stream().pipeline(&steps.map(execute), Access::ReadWrite).await.unwrap();
    assert_eq!(db.stream().ok("SELECT count(*) FROM users WHERE name LIKE 'ann%'").await, "3");
}

#[tokio::test]
async fn a_view_of_constants_follows_the_schema() {
    let view = |rate| format!("CREATE VIEW rates AS WITH r (rate) AS (VALUES ({rate})) SELECT * FROM r");
    let (db, read) = (TestDb::new(&view(19)).await, "SELECT rate FROM rates");
    assert_eq!(db.stream().ok(read).await, "19");
    db.stream().script(&format!("BEGIN; DROP VIEW rates; {}; COMMIT", view(21))).await;
    assert_eq!(db.stream().ok(read).await, "21");
    db.stream().script(&format!("BEGIN; DROP VIEW rates; {}; {read}; ROLLBACK", view(23))).await;
    assert_eq!(db.stream().ok(read).await, "21");
    db.stream().ok("DROP VIEW rates").await;
    assert_eq!(db.stream().fails(read).await, code::SQLITE_UNKNOWN);
}

#[tokio::test]
async fn a_temporary_trigger_that_was_rolled_back_is_gone() {
    for rollback in ["ROLLBACK TO s", "ROLLBACK; BEGIN"] {
        let db = TestDb::new("CREATE TABLE items (x); CREATE TABLE audit (x)").await;
        let mut stream = db.stream();
        let trigger =
            "CREATE TEMP TRIGGER note AFTER INSERT ON items BEGIN INSERT INTO audit VALUES (1); END";
        stream.script(&format!("BEGIN; SAVEPOINT s; {trigger}")).await;
        db.stream().ok("CREATE TABLE other (x)").await;
        stream.ok("SELECT * FROM items").await;
        stream.script(&format!("{rollback}; INSERT INTO items VALUES (1); COMMIT")).await;
        assert_eq!(db.stream().ok("SELECT count(*) FROM audit").await, "0", "{rollback}");
    }
}

#[tokio::test(start_paused = true)]
async fn keys_stay_deferred_until_the_transaction_that_follows() {
    for meanwhile in ["a temporary table", "a new schema", "a wait for the lock"] {
        let db = TestDb::new(SHOP).await;
        let (mut stream, mut other) = (db.stream(), db.stream());
        if meanwhile != "a new schema" {
            stream.ok("CREATE TEMP TABLE scratch (x)").await;
        }
        other.script("BEGIN; SELECT * FROM customers").await;
        stream.ok("PRAGMA defer_foreign_keys = ON").await;
        if meanwhile == "a new schema" {
            db.stream().ok("CREATE TABLE more (x)").await;
        }
        if meanwhile == "a wait for the lock" {
            other.ok("INSERT INTO customers VALUES (5)").await;
            let commit = async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                other.ok("COMMIT").await
            };
            tokio::join!(stream.ok("BEGIN IMMEDIATE"), commit);
        } else {
            other.ok("COMMIT").await;
            stream.ok("BEGIN").await;
        }
        stream.run(order(2, 1)).await.expect(meanwhile);
        stream.script("INSERT INTO customers VALUES (2); COMMIT").await;
    }
}

#[tokio::test]
async fn an_integrity_check_short_of_memory_never_ends_a_transaction_unseen() {
    const MEMORY_BYTES: u64 = 4 << 20;
    let storage = MemoryStorage::new(65_536.try_into().unwrap());
    let db = TestDb::on(storage, |config| config.database_memory_bytes_max = MEMORY_BYTES);
    let schema = "CREATE TABLE ledger (side); CREATE VIRTUAL TABLE docs USING fts5 (body); INSERT INTO docs VALUES ('a')";
    db.stream().script(schema).await;
    let mut outcomes = std::collections::BTreeSet::new();
    for left in (0..512 << 10).step_by(4 << 10) {
        let mut stream = db.stream();
        stream.script("BEGIN IMMEDIATE; INSERT INTO ledger VALUES ('debit')").await;
        let others = db.database.count_answer((MEMORY_BYTES - db.database.memory_bytes() - left) as usize);
        let check = stream.run(Stmt::new("PRAGMA quick_check (ledger)")).await;
        drop(others);
        assert!(stream.state().in_transaction(), "with {left} bytes left: {check:?}");
        outcomes.insert(check.is_ok());
    }
    assert_eq!(outcomes.len(), 2, "the limit was always met, or never");
}

#[tokio::test]
async fn an_imported_file_does_not_choose_the_size_of_the_page_cache() {
    let rows = format!("CREATE TABLE t (v); {} INSERT INTO t SELECT zeroblob(1000) FROM n", numbers(12_000));
    let storage = TestDb::new(&rows).await.storage;
    let mut file = storage.file().to_vec();
    file[48..52].copy_from_slice(&1_000_000_u32.to_be_bytes());
    storage.load(&file.into());
    let db = TestDb::on(storage, |config| config.database_memory_bytes_max = 8 << 20);
    assert_eq!(db.stream().ok("SELECT count(*) FROM t").await, "12000");
    db.stream().ok("CREATE TABLE other (x)").await;
    db.storage.load(&db.storage.file());
    assert_eq!(db.stream().ok("SELECT count(*) FROM t").await, "12000");
}

#[tokio::test]
async fn an_integrity_check_finds_no_damage_in_what_a_connection_remembers_of_a_text_index() {
    for check in ["PRAGMA integrity_check", "PRAGMA \"quick_check\"", "SELECT * FROM health"] {
        let db = TestDb::new(
            "CREATE VIRTUAL TABLE docs USING FTS5 (body); INSERT INTO docs VALUES ('apples');
            CREATE VIEW health AS SELECT * FROM Pragma_Integrity_Check",
        )
        .await;
        let mut reader = db.stream();
        reader.script("PRAGMA case_sensitive_like = ON; BEGIN; SELECT * FROM docs ('apples')").await;
        db.stream()
            .script("INSERT INTO docs VALUES ('pears'); INSERT INTO docs (docs) VALUES ('optimize')")
            .await;
        reader.ok("COMMIT").await;
        assert_eq!(reader.ok(check).await, "ok", "{check}");
    }
}

#[tokio::test]
async fn anothers_undone_change_of_schema_leaves_keys_deferred() {
    let db = TestDb::new(
        "CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE r (p REFERENCES p ON DELETE RESTRICT);
        INSERT INTO p VALUES (1); INSERT INTO r VALUES (1)",
    )
    .await;
    db.stream().script("BEGIN; CREATE TABLE x (v); ROLLBACK").await;
    db.stream().script("PRAGMA defer_foreign_keys = 1; REPLACE INTO p VALUES (1)").await;
    assert_eq!(db.stream().ok("SELECT * FROM p, r").await, "1|1");
}

#[tokio::test]
async fn a_connection_keeps_at_most_one_long_statement_and_that_follows_the_schema() {
    use tidewell_hrana::{Stmt, Value};
    let db = TestDb::new("CREATE TABLE t (a); CREATE TABLE seen (a)").await;
    let insert = async |rows: usize| {
        let sql = format!("INSERT INTO t VALUES {}", vec!["(?)"; rows].join(", "));
        db.stream().run(Stmt::new(sql).with_args(vec![Value::Null; rows])).await.unwrap().rows_written
    };
    for rows in 5000..5030 {
        assert_eq!(insert(rows).await, rows as u64);
    }
    assert!(db.database.memory_bytes() < 5 << 20, "{}", db.database.memory_bytes());
    db.stream().ok("CREATE TRIGGER copy AFTER INSERT ON t BEGIN INSERT INTO seen VALUES (1); END").await;
    assert_eq!([insert(5029).await, insert(5029).await], [2 * 5029; 2]);
}
