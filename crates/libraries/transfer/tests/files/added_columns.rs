//! A row from before an `ADD COLUMN` keeps the value that its SQLite gave it.

use super::*;

fn written_by(version: u32, script: &str) -> Vec<u8> {
    let mut file = build("", script);
    file[96..100].copy_from_slice(&version.to_be_bytes());
    file
}

fn value_in(file: &[u8], script: &str, query: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(integrity_check(file, dir.path()).unwrap(), "ok");
    let database = Connection::open(dir.path().join("a.db")).unwrap();
    database.execute_batch(script).unwrap();
    database.query_row(query, [], |row| row.get(0)).unwrap()
}

/// The check's only complaint must be the one that the source had too.
fn value_beside_misfits(file: &[u8], query: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    integrity_check(file, dir.path()).unwrap();
    let database = Connection::open(dir.path().join("a.db")).unwrap();
    let value = |query| database.query_row(query, [], |row| row.get::<_, String>(0)).unwrap();
    assert_eq!(
        value("SELECT group_concat(integrity_check) FROM pragma_integrity_check"),
        "TEXT value in t.code"
    );
    value(query)
}

fn respell(from: &str, to: &str) -> String {
    format!(
        "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}');
        PRAGMA writable_schema = RESET"
    )
}

/// The values are those that each version gave.
#[tokio::test]
async fn an_import_keeps_the_values_of_an_added_column() {
    for (definition, values) in [
        ("TEXT DEFAULT 0.00", ["'0.00'", "'0.00'", "'0.00'", "'0.0'"]),
        ("VARCHAR(9) NOT NULL DEFAULT (-(1.50))", ["'-1.50'", "'-1.50'", "'-1.50'", "'-1.5'"]),
        ("TEXT DEFAULT 1e3", ["'1e3'", "'1e3'", "'1e3'", "'1000.0'"]),
        ("TEXT DEFAULT 03000000000", ["'03000000000'", "'3000000000'", "'3000000000'", "'3000000000'"]),
        ("TEXT DEFAULT 007", ["'7'"; 4]),
        ("TEXT DEFAULT true", ["'1'"; 4]),
        ("DEFAULT +1.0 -- Why.\n", ["1", "1.0", "1.0", "1.0"]),
        ("DEFAULT 1.50", ["1.5"; 4]),
        ("DEFAULT 1234567890123456789", ["1234567890123456789"; 4]),
        ("INTEGER DEFAULT 0x100000000", ["'0x100000000'", "4294967296", "4294967296", "4294967296"]),
        ("REAL DEFAULT 0.00", ["0.0"; 4]),
    ] {
        for (version, value) in [3_045_001, 3_046_000, 3_054_001, 3_055_000].into_iter().zip(values) {
            for form in ["", "WITHOUT ROWID"] {
                let script = format!(
                    "CREATE TABLE t (v AS (1), x PRIMARY KEY) {form}; INSERT INTO t VALUES (1);
                    ALTER TABLE t ADD c {definition} CHECK (1)"
                );
                let exported = round_trip(&written_by(version, &script), u64::MAX).await.unwrap();
                assert_eq!(value_in(&exported, "", "SELECT quote(c) FROM t"), value, "{version}: {script}");
            }
        }
    }
}

#[tokio::test]
async fn storing_them_suits_their_index_and_changes_nothing_else() {
    let script = format!(
        "CREATE TABLE t (x); INSERT INTO t VALUES (1), (2), (3); ALTER TABLE t ADD c TEXT DEFAULT '0.00';
        ALTER TABLE t ADD d TEXT DEFAULT '0.00'; UPDATE t SET c = '0.0' WHERE x = 2; CREATE INDEX i ON t (c, d);
        CREATE TRIGGER changed AFTER UPDATE ON t BEGIN DELETE FROM t; END; {}",
        respell("''0.00''", "0.00")
    );
    let exported = round_trip(&written_by(3_045_001, &script), u64::MAX).await.unwrap();
    let rows = "SELECT group_concat(c || '/' || d ORDER BY x) FROM t";
    assert_eq!(
        value_in(&exported, "INSERT INTO t (x) VALUES (4)", rows),
        "0.00/0.00,0.0/0.00,0.00/0.00,0.0/0.0"
    );
    assert_eq!(
        value_in(&exported, "", "SELECT sql FROM sqlite_schema"),
        "CREATE TABLE t (x, c TEXT DEFAULT 0.00, d TEXT DEFAULT 0.00)"
    );
}

#[tokio::test]
async fn a_value_that_cannot_be_worked_out_is_refused_only_if_a_row_lacks_it() {
    let (insert, alter) =
        ("INSERT INTO t (x) VALUES (1)", "ALTER TABLE t ADD c DEFAULT (CAST(1.50 AS TEXT))");
    let file = |first, second| written_by(3_045_001, &format!("CREATE TABLE t (x); {first}; {second}"));
    round_trip(&file(alter, insert), u64::MAX).await.unwrap();
    let refusal = round_trip(&file(insert, alter), u64::MAX).await.map(drop).unwrap_err().to_string();
    assert!(refusal.contains(r#"UPDATE "t" SET "c" = "c""#), "{refusal}");
}

#[tokio::test]
async fn an_export_leaves_no_such_value_to_its_readers_version() {
    let file =
        build("", "CREATE TABLE t (x); INSERT INTO t VALUES (1); ALTER TABLE t ADD c TEXT DEFAULT 0.00");
    let exported = round_trip(&file, u64::MAX).await.unwrap();
    assert_eq!(value_in(&exported, &respell("0.00", "''0.00''"), "SELECT c FROM t"), "0.0");
}

#[tokio::test]
async fn no_stored_column_is_computed_again() {
    let script = format!(
        "CREATE TABLE t (x, s AS ('then') STORED); INSERT INTO t VALUES (1); ALTER TABLE t ADD c TEXT DEFAULT 0.00; {}",
        respell("then", "anew")
    );
    let exported = round_trip(&build("", &script), u64::MAX).await.unwrap();
    assert_eq!(value_in(&exported, "", "SELECT s FROM t"), "then");
    let refusal =
        round_trip(&written_by(3_045_001, &script), u64::MAX).await.map(drop).unwrap_err().to_string();
    assert!(refusal.contains(r#"UPDATE "t" SET "c" = "c""#), "{refusal}");
}

#[tokio::test]
async fn a_table_with_the_name_of_a_pragmas_function_is_no_obstacle() {
    let script = "CREATE TABLE pragma_notes (x); CREATE TABLE pragma_table_list (x);
        CREATE TABLE t (x); INSERT INTO t VALUES (1); ALTER TABLE t ADD c TEXT DEFAULT 0.00";
    let exported = round_trip(&written_by(3_045_001, script), u64::MAX).await.unwrap();
    assert_eq!(value_in(&exported, "", "SELECT c FROM t"), "0.00");
}

/// A replica gets the pages as they are stored, and has an older SQLite.
#[tokio::test]
async fn nor_does_an_import_of_a_newer_file() {
    let script = "CREATE TABLE t (x); INSERT INTO t VALUES (1); ALTER TABLE t ADD c TEXT DEFAULT 0.00";
    let (store, database, temp) = (Store::in_memory(), DatabaseId(7), std::env::temp_dir());
    let body = stream::iter([Ok(written_by(3_055_000, script).into())]);
    let head = import(&store, database, body, u64::MAX, InWalMode::Accept, &temp).await.unwrap().head;
    let head = tidewell_layer_reader::Head::open(&store, database, &head).await.unwrap();
    let spool = tidewell_layer_writer::to_spool(&head.view(Position(0)).await.unwrap(), &temp).await.unwrap();
    let pages =
        (1..=spool.page_count()).flat_map(|page| spool.read(tidewell_core::PageNo(page)).unwrap().unwrap());
    assert_eq!(value_in(&Vec::from_iter(pages), &respell("0.00", "''0.00''"), "SELECT c FROM t"), "0.0");
}

/// libSQL's `ALTER COLUMN` converts no row.
#[tokio::test]
async fn no_other_column_is_converted_to_its_type() {
    for index in ["", "CREATE INDEX i ON t (code);"] {
        let script = format!(
            "CREATE TABLE t (code CLOB); INSERT INTO t VALUES ('00123'); ALTER TABLE t ADD c DEFAULT 0.0; {}; {index}",
            respell("CLOB", "INTEGER")
        );
        let exported = round_trip(&written_by(3_055_000, &script), u64::MAX).await.unwrap();
        assert_eq!(value_beside_misfits(&exported, "SELECT quote(code) FROM t NOT INDEXED"), "'00123'");
        let refusal = round_trip(&written_by(3_045_001, &script), u64::MAX).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("would change other values"), "{refusal}");
    }
}

#[tokio::test]
async fn an_export_that_leaves_them_unstored_imports_with_the_same_values() {
    let script = format!(
        "CREATE TABLE t (code CLOB); INSERT INTO t VALUES ('00123'); ALTER TABLE t ADD c TEXT DEFAULT 0.00; {}",
        respell("CLOB", "INTEGER")
    );
    let mut file = written_by(3_045_001, &script);
    tidewell_transfer::note_reader(&mut file, 3_055_000);
    for _ in 0..2 {
        file = round_trip(&file, u64::MAX).await.unwrap();
        assert_eq!(value_beside_misfits(&file, "SELECT c || code FROM t"), "0.000123");
    }
}

#[tokio::test]
async fn an_exports_note_ends_when_another_sqlite_writes_the_file() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("a.db");
    let mut file = written_by(3_045_001, "CREATE TABLE t (id); INSERT INTO t VALUES (1)");
    tidewell_transfer::note_reader(&mut file, 3_055_000);
    std::fs::write(&path, file).unwrap();
    Connection::open(&path).unwrap().execute_batch("ALTER TABLE t ADD c TEXT DEFAULT 0.00").unwrap();
    let mut file = std::fs::read(&path).unwrap();
    file[96..100].copy_from_slice(&3_045_001_u32.to_be_bytes());
    let file = round_trip(&file, u64::MAX).await.unwrap();
    assert_eq!(value_in(&file, "", "SELECT c FROM t"), "0.00");
}

#[tokio::test]
async fn a_long_default_is_not_written_into_every_row() {
    let script = format!(
        "CREATE TABLE t AS WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 1000) SELECT i FROM n;
        ALTER TABLE t ADD terms DEFAULT '{}'; ALTER TABLE t ADD c DEFAULT 1.0",
        "x".repeat(100_000)
    );
    let file = written_by(3_055_000, &script);
    assert_eq!(round_trip(&file, u64::MAX).await.unwrap().len(), file.len());
    let refusal = round_trip(&written_by(3_045_001, &script), u64::MAX).await.map(drop).unwrap_err();
    assert!(refusal.to_string().contains("far larger"), "{refusal}");
}
