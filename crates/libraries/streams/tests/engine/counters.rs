//! `changes()` and its like give what they would on a connection that the stream had to itself.

use std::time::Duration;

use tidewell_hrana::Stmt;

use crate::host::{Client, TestDb, numbers};

#[tokio::test]
async fn a_trigger_reads_the_count_of_its_own_last_step() {
    let db = TestDb::new(
        "CREATE TABLE sales (item); CREATE TABLE totals (item, n);
        CREATE TRIGGER count_sale AFTER INSERT ON sales BEGIN
            UPDATE totals SET n = n + 1 WHERE item = new.item;
            INSERT INTO totals SELECT new.item, 1 WHERE changes() = 0;
        END",
    )
    .await;
    let mut stream = db.stream();
    for item in [1, 2, 3, 1] {
        stream.ok(&format!("INSERT INTO sales VALUES ({item})")).await;
    }
    assert_eq!(stream.ok("SELECT * FROM totals").await, "1|2;2|1;3|1");
}

#[tokio::test]
async fn a_trigger_between_two_rows_brings_back_no_other_streams_count() {
    let db = TestDb::new(
        "CREATE TABLE sales (item); CREATE TABLE other (x);
        CREATE TRIGGER note AFTER UPDATE ON sales BEGIN INSERT INTO other VALUES (new.item); END",
    )
    .await;
    let mut stream = db.stream();
    stream.ok("INSERT INTO sales VALUES (0), (0)").await;
    db.stream().ok(&format!("{} INSERT INTO other SELECT i FROM n", numbers(77))).await;
    stream.ok("UPDATE sales SET item = changes() + 0 * item").await;
    assert_eq!(stream.ok("SELECT *, changes(), total_changes() FROM sales").await, "2|2|6;2|2|6");
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_the_lock_keeps_the_count() {
    for hold in ["BEGIN", "CREATE TEMP TABLE mine (x)"] {
        let db = TestDb::new("CREATE TABLE t (n); CREATE TABLE log (n)").await;
        let (mut stream, mut writer) = (db.stream(), db.stream());
        stream.script(&format!("INSERT INTO t VALUES (1), (2), (3); {hold}")).await;
        writer.script("BEGIN IMMEDIATE; INSERT INTO t VALUES (4)").await;
        let commit = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            writer.ok("COMMIT").await
        };
        let (logged, _) = tokio::join!(stream.ok("INSERT INTO log VALUES (changes()) RETURNING n"), commit);
        assert_eq!(logged, "3", "{hold}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_database_keeps_the_count() {
    let warm =
        TestDb::new("CREATE TABLE stock (n); CREATE TABLE orders (n); INSERT INTO stock VALUES (5)").await;
    let db = TestDb::on(warm.storage.clone(), |_| {});
    db.conditions.lock().latency = Some(Duration::from_millis(100));
    let sale = "BEGIN IMMEDIATE; UPDATE stock SET n = n - 1 WHERE n > 0;
        INSERT INTO orders SELECT 1 WHERE changes() = 1; COMMIT";
    db.stream().script(sale).await;
    assert_eq!(db.stream().ok("SELECT n, (SELECT count(*) FROM orders) FROM stock").await, "4|1");
}

/// A full-text index's own writes count, so it must not be made to write them sooner.
#[tokio::test(start_paused = true)]
async fn reserving_rowids_leaves_the_counts_as_they_would_be() {
    let schema =
        "CREATE TABLE t (id INTEGER PRIMARY KEY, u UNIQUE); CREATE VIRTUAL TABLE words USING fts5 (v)";
    let insert = "INSERT OR IGNORE INTO t (u) VALUES (1), (2) RETURNING id";
    let mut totals = Vec::new();
    for begin in ["BEGIN", "BEGIN CONCURRENT"] {
        let db = TestDb::new(&format!("{schema}; {begin}; COMMIT")).await;
        let (mut stream, mut other) = (db.stream(), db.stream());
        stream.script("BEGIN IMMEDIATE; INSERT INTO words VALUES ('a')").await;
        assert_eq!(stream.ok(insert).await, "1;2");
        totals.push(stream.ok("SELECT total_changes()").await);
        if begin == "BEGIN CONCURRENT" {
            other.ok(begin).await;
            assert_eq!(other.ok("INSERT INTO t (u) VALUES (3) RETURNING id").await, "3");
            assert_eq!(stream.ok("INSERT INTO t (u) VALUES (4) RETURNING id").await, "4");
            stream.ok("COMMIT").await;
            assert_eq!(other.fails("COMMIT").await, "SQLITE_BUSY", "its rowid would come late");
        }
    }
    assert_eq!(totals[0], totals[1]);
}

#[tokio::test(start_paused = true)]
async fn stepping_over_anothers_rowid_leaves_the_counts_as_they_would_be() {
    let inserts = [
        "INSERT OR IGNORE INTO t (u) VALUES (1), (2)",
        "INSERT OR IGNORE INTO t (u) VALUES (0), (0)",
        "INSERT INTO plain VALUES (1), (2)",
        // SQLite gives these a savepoint of its own accord, and needs it for the second.
        "INSERT INTO t (u) VALUES (1), (2)",
        "INSERT INTO t (u) VALUES (1), (0)",
        // SQLite prepares this again once it has its argument.
        "INSERT INTO plain VALUES ((SELECT 1 FROM t WHERE u > ?)), (2)",
    ];
    for (module, insert) in ["fts5", "fts4"].into_iter().flat_map(|module| inserts.map(|it| (module, it))) {
        let schema = format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, u UNIQUE); INSERT INTO t (u) VALUES (0); CREATE TABLE plain (x);
            CREATE INDEX part ON t (id) WHERE u > 5; CREATE VIRTUAL TABLE words USING {module} (v)"
        );
        let mut answers = Vec::new();
        for overlap in ["", "BEGIN CONCURRENT; INSERT INTO t (u) VALUES (3); INSERT INTO plain VALUES (3)"] {
            let db = TestDb::new(&schema).await;
            let (mut stream, mut other) = (db.stream(), db.stream());
            other.script(overlap).await;
            stream.script("BEGIN; INSERT INTO words (rowid, v) VALUES (77, 'a')").await;
            let args = insert.matches('?').map(|_| 5.into()).collect();
            let inserted =
                stream.run(Stmt { args, ..Stmt::new(insert) }).await.map(|it| it.affected_row_count);
            let counts = "SELECT total_changes(), last_insert_rowid() = 77, (SELECT count(*) FROM t)";
            answers.push((inserted, stream.ok(counts).await));
        }
        assert_eq!(answers[0], answers[1], "{module}: {insert}");
    }
}

#[tokio::test]
async fn a_concurrent_transaction_counts_as_a_serial_one_does() {
    let schema = "CREATE TABLE docs (v); CREATE TABLE plain (x); CREATE VIRTUAL TABLE words USING fts5 (v);
        CREATE TRIGGER indexes AFTER INSERT ON docs BEGIN INSERT INTO words VALUES (new.v); END; CREATE TABLE other (x)";
    let mut totals = Vec::new();
    for begin in ["BEGIN", "BEGIN CONCURRENT"] {
        let db = TestDb::new(schema).await;
        let mut stream = db.stream();
        stream
            .script(&format!("{begin}; INSERT INTO docs VALUES ('a'); INSERT INTO plain VALUES (1), (2)"))
            .await;
        totals.push(stream.ok("SELECT total_changes()").await);
        if begin == "BEGIN CONCURRENT" {
            db.stream().ok("INSERT INTO other VALUES (1)").await;
        }
        stream.ok("COMMIT").await;
    }
    assert_eq!(totals[0], totals[1]);
}

/// Naming the rowid makes SQLite ready to replace a row, and it then checks foreign keys only after the change.
#[tokio::test]
async fn an_insert_that_fails_leaves_no_row_while_rowids_are_reserved() {
    let mut kept = Vec::new();
    for (conflict, insert) in [
        ("", "INSERT OR REPLACE INTO children (parent) VALUES (?)"),
        ("ON CONFLICT REPLACE", "INSERT INTO children (parent) VALUES (?)"),
        (
            "",
            "INSERT INTO children (parent) VALUES (?) ON CONFLICT (id) DO UPDATE SET parent = excluded.parent",
        ),
        ("", "INSERT OR REPLACE INTO children (parent) VALUES (1), (?)"),
        ("", "INSERT INTO children (parent) VALUES (?)"),
    ] {
        let mut outcomes = Vec::new();
        for (before, begin) in [("", "BEGIN"), ("BEGIN CONCURRENT; END", "BEGIN"), ("", "BEGIN CONCURRENT")] {
            let db = TestDb::new(&format!(
                "CREATE TABLE parents (id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1);
                CREATE TABLE children (id INTEGER PRIMARY KEY {conflict}, parent REFERENCES parents);
                CREATE VIRTUAL TABLE words USING fts5 (v); {before}"
            ))
            .await;
            let mut stream = db.stream();
            stream.script(&format!("{begin}; INSERT INTO words VALUES ('a')")).await;
            let with = |parent: i64| Stmt { args: vec![parent.into()], ..Stmt::new(insert) };
            assert_eq!(stream.run(with(99)).await.unwrap_err().code, "SQLITE_CONSTRAINT");
            stream.run(with(1)).await.unwrap();
            let total = stream.ok("SELECT total_changes()").await;
            stream.ok("COMMIT").await;
            outcomes.push((total, stream.ok("SELECT parent FROM children").await));
        }
        kept.extend(
            outcomes
                .iter()
                .filter(|it| **it != outcomes[0] || it.1.contains("99"))
                .map(|it| (insert, it.clone())),
        );
    }
    assert!(kept.is_empty(), "{kept:#?}");
}

#[tokio::test]
async fn a_replace_that_may_break_a_key_takes_no_lock_where_there_is_no_text_index() {
    let db = TestDb::new(
        "CREATE TABLE p (id PRIMARY KEY); INSERT INTO p VALUES (1); CREATE TABLE c (p REFERENCES p)",
    )
    .await;
    let mut stream = db.stream();
    stream.ok("BEGIN CONCURRENT").await;
    assert_eq!(stream.fails("REPLACE INTO c VALUES (99)").await, "SQLITE_CONSTRAINT");
    stream.ok("REPLACE INTO c VALUES (1)").await;
    assert!(!stream.holds_write_lock());
    db.stream().ok("INSERT INTO p VALUES (2)").await;
    let mut later = db.stream();
    tokio::join!(later.ok("REPLACE INTO c VALUES (NULL)"), stream.ok("COMMIT"));
    assert_eq!(stream.ok("SELECT rowid, p FROM c").await, "1|1;2|Null");
}
