//! `ADD COLUMN` leaves no row to a default that a replica's older SQLite would read otherwise.

use tidewell_core::PageSize;
use tidewell_engine::MemoryStorage;
use tidewell_hrana::code;

use crate::host::{Client, TestDb};

const SCHEMA: &str = "
    CREATE TABLE t (id INTEGER PRIMARY KEY, x UNIQUE);
    CREATE TABLE child (t REFERENCES t ON UPDATE SET NULL);
    CREATE TRIGGER never AFTER UPDATE ON t BEGIN SELECT RAISE(ABORT, 'a trigger fired'); END;
    INSERT INTO t VALUES (1, 'a'), (2, 'b');
    INSERT INTO child VALUES (1)";

/// What the rows of a table hold in its column `c`, whatever its default is.
fn stored(db: &TestDb, table: &str) -> String {
    let plain = db.plain();
    let respell = format!(
        "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'DEFAULT', 'DEFAULT ''nothing'' CHECK (1) /*') || '*/)'
        WHERE name = '{table}';
        PRAGMA writable_schema = RESET"
    );
    plain.0.execute_batch(&respell).unwrap();
    plain
        .0
        .query_row(&format!("SELECT group_concat(DISTINCT quote(c)) FROM {table}"), [], |row| row.get(0))
        .unwrap()
}

#[tokio::test]
async fn a_default_on_which_versions_differ_is_stored_in_the_older_rows() {
    for (added, value) in [
        ("t ADD c TEXT DEFAULT 0.00", "'0.0'"),
        ("main.[T] ADD COLUMN `c` VARCHAR(9) NOT NULL DEFAULT (-1.50); -- Why.", "'-1.5'"),
        ("t ADD c DEFAULT 1.0", "1.0"),
        ("t ADD c CONSTRAINT point CHECK (c > 0) DEFAULT 1.0", "1.0"),
        ("t ADD c DECIMAL(9, 2) DEFAULT 0.00", "'nothing'"),
        ("t ADD c REAL DEFAULT 1.0", "'nothing'"),
        ("t ADD c TEXT DEFAULT '0.00'", "'nothing'"),
    ] {
        let db = TestDb::new(SCHEMA).await;
        let (mut stream, position) = (db.stream(), db.position());
        stream.ok(&format!("ALTER TABLE {added}")).await;
        assert_eq!(db.position(), position + 1);
        assert_eq!(stored(&db, "t"), value, "{added}");
        assert_eq!(stream.ok("SELECT total_changes(), t FROM child").await, "0|1");
        assert_eq!(stream.fails("UPDATE t SET x = x").await, code::SQLITE_CONSTRAINT);
        assert_eq!(stream.fails("INSERT INTO child VALUES (9)").await, code::SQLITE_CONSTRAINT);
    }
}

#[tokio::test]
async fn storing_it_is_part_of_the_statement() {
    let db = TestDb::new(SCHEMA).await;
    let (mut stream, columns) = (db.stream(), "SELECT count(*) FROM pragma_table_info('t')");
    stream.script("BEGIN; INSERT INTO t VALUES (3, 'c')").await;
    stream.fails("ALTER TABLE t ADD c DEFAULT 1.0 CHECK (c > 1)").await;
    stream.fails("ALTER TABLE t ADD c DEFAULT 1.0 REFERENCES t").await;
    stream.script("SAVEPOINT s; ALTER TABLE t ADD c DEFAULT 1.0; ROLLBACK TO s").await;
    assert_eq!(stream.ok(columns).await, "2");
    stream.script("ALTER TABLE t ADD c DEFAULT 1.0; COMMIT").await;
    assert_eq!(db.stream().ok("SELECT count(c) FROM t").await, "3");
    assert_eq!(stored(&db, "t"), "1.0");

    let position = db.position();
    stream.script("CREATE TEMP TABLE t (x); INSERT INTO t VALUES (1); ALTER TABLE t ADD d DEFAULT 1.0").await;
    assert_eq!(db.position(), position);
}

#[tokio::test]
async fn it_is_refused_where_that_would_do_more() {
    let source = TestDb::new(
        "CREATE TABLE t (x); CREATE TABLE g (x, s AS ('then') STORED UNIQUE); CREATE TABLE h (x, s AS (x) STORED);
        INSERT INTO t VALUES (1); INSERT INTO g VALUES (1); INSERT INTO h VALUES (1)",
    )
    .await;
    let (plain, file) = source.plain();
    let respell = "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'then', 'anew')";
    plain.execute_batch(respell).unwrap();
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&std::fs::read(&file).unwrap().into());
    let db = TestDb::on(storage, |_| {});
    let mut stream = db.stream();
    stream.ok("ALTER TABLE h ADD c DEFAULT 1.0").await;
    assert_eq!(stored(&db, "h"), "1.0");
    stream.ok("CREATE TEMP TRIGGER own AFTER UPDATE ON t BEGIN DELETE FROM t; END").await;
    for table in ["t", "g"] {
        let add = |default| format!("ALTER TABLE {table} ADD d TEXT DEFAULT {default}");
        assert_eq!(stream.fails(&add("0.00")).await, code::SQL_INPUT_ERROR);
        stream.ok(&add("'0.00'")).await;
    }
}

/// libSQL's `ALTER COLUMN` converts no row, and an update would.
#[tokio::test]
async fn no_change_of_a_column_converts_another() {
    let script = "CREATE TABLE t (code CLOB, n TEXT); INSERT INTO t VALUES ('00123', '1'); ALTER TABLE t ADD late DEFAULT 1";
    let mut stream = respelled(script, "CLOB", "INTEGER").await.stream();
    for change in ["ADD c DEFAULT 0.0", "ALTER COLUMN late TO late DEFAULT 2", "ALTER COLUMN n TO n INTEGER"]
    {
        let outcome = stream.run(tidewell_hrana::Stmt::new(format!("ALTER TABLE t {change}"))).await;
        assert_eq!(stream.ok("SELECT quote(code) FROM t").await, "'00123'", "{change}");
        assert!(outcome.unwrap_err().message.contains("would change other values"), "{change}");
    }
    stream.ok("ALTER TABLE t ALTER COLUMN code TO code TEXT").await;
    stream.ok("ALTER TABLE t ADD c DEFAULT 0.0").await;
    assert_eq!(stream.ok("SELECT quote(code) FROM t").await, "'00123'");
}

#[tokio::test]
async fn a_new_type_computes_only_the_stored_columns_that_depend_on_it() {
    let script =
        "CREATE TABLE t (code TEXT, price, kind AS (typeof(code)) STORED, total AS (price * 2) STORED);
        INSERT INTO t VALUES ('1', 10)";
    let retype = "ALTER TABLE t ALTER COLUMN code TO code INTEGER";
    let mut stream = respelled(script, "* 2", "* 3").await.stream();
    let outcome = stream.run(tidewell_hrana::Stmt::new(retype)).await;
    assert_eq!(stream.ok("SELECT kind || total FROM t").await, "text20");
    assert!(outcome.unwrap_err().message.contains("would change other values"));

    stream.ok("UPDATE t SET price = price").await;
    stream.ok(retype).await;
    assert_eq!(stream.ok("SELECT kind || total FROM t").await, "integer30");
}

/// An open bug.
#[tokio::test]
#[should_panic(expected = "would change other values")]
async fn two_retyped_columns_get_their_types_back() {
    let script = "CREATE TABLE t (zip CLOB, phone CLOB); CREATE INDEX i ON t (zip, phone);
        INSERT INTO t VALUES ('007', '007')";
    let mut stream = respelled(script, "CLOB", "INTEGER").await.stream();
    stream.ok("INSERT INTO t VALUES (1, 1)").await;
    stream.ok("ALTER TABLE t ALTER COLUMN zip TO zip TEXT").await;
    stream.ok("ALTER TABLE t ALTER COLUMN phone TO phone TEXT").await;
    let all = "SELECT group_concat(quote(zip) || quote(phone), ' ') FROM t";
    assert_eq!(stream.ok(all).await, "'007''007' '1''1'");
    assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
}

/// A database whose schema was edited with no look at its rows, as libSQL's `ALTER COLUMN` does.
async fn respelled(script: &str, from: &str, to: &str) -> TestDb {
    let source = TestDb::new(script).await;
    let (plain, file) = source.plain();
    let respell =
        format!("PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}')");
    plain.execute_batch(&respell).unwrap();
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&std::fs::read(&file).unwrap().into());
    TestDb::on(storage, |_| {})
}
