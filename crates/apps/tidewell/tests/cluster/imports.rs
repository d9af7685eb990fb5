//! Files as people have them are imported, take writes, and export as files that SQLite opens.

use std::fs;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::ObjectStore;
use rusqlite::Connection;
use serde_json::json;

use crate::{fails, plain_rows, sqlite_file, start, succeeds};

const CONTENT: &str = "
    CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT, body TEXT);
    CREATE INDEX by_title ON notes (title);
    CREATE VIRTUAL TABLE words USING fts5 (title);
    CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
    WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
    INSERT INTO notes SELECT i, 'café 😀 ' || (i * 7 % 500), printf('%.*c', iif(i % 500, 100, 90000), 'x') FROM n;
    INSERT INTO words SELECT title FROM notes;
    INSERT INTO boxes SELECT id, id, id + 2 FROM notes;
    DELETE FROM notes WHERE id BETWEEN 900 AND 1100;";
const WRITES: &str = "
    INSERT INTO notes (title, body) SELECT 'naïve ' || id, body FROM notes WHERE id < 700;
    DELETE FROM notes WHERE id BETWEEN 1400 AND 2900;
    INSERT INTO words VALUES ('café 7');";
const READS: [&str; 4] = [
    "SELECT id, title, length(body) FROM notes ORDER BY title, id",
    "SELECT count(*) FROM words WHERE words MATCH 'cafe 7'",
    "SELECT id FROM boxes WHERE low < 50 AND high > 47 ORDER BY id",
    "PRAGMA integrity_check",
];

#[tokio::test]
async fn every_form_of_file() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let forms = [
        "page_size = 512",
        "page_size = 16384",
        "page_size = 65536",
        "journal_mode = WAL",
        "encoding = 'UTF-16le'",
        "encoding = 'UTF-16be'",
        "auto_vacuum = FULL",
        "auto_vacuum = INCREMENTAL",
    ];
    join_all(forms.iter().enumerate().map(async |(number, form)| {
        let name = format!("form-{number}");
        let (path, file) = (cluster.dir().join(&name), sqlite_file(&format!("PRAGMA {form}; {CONTENT}")));
        fs::write(&path, &file).unwrap();
        let import = api.request("PUT", &format!("/api/v1/databases/{name}/file?closed=true"));
        tidewell_testkit::Api::send(import.body(file)).await.unwrap();
        let (database, plain) = (api.database(&name), Connection::open(&path).unwrap());
        for writes in ["SELECT 1", WRITES, "VACUUM"] {
            database.run(writes).await;
            plain.execute_batch(&writes.replace("SELECT 1", "")).unwrap();
            fs::write(path.with_extension("export"), api.export(&name).await.unwrap()).unwrap();
            let exported = Connection::open(path.with_extension("export")).unwrap();
            api.evict(&name).await;
            for sql in READS {
                let expected = plain_rows(&plain, sql);
                assert!(database.rows(sql).await == expected, "{form}: {sql}");
                assert!(plain_rows(&exported, sql) == expected, "{form}, exported: {sql}");
            }
        }
        succeeds(&mut cluster.command(&["check", &name])).await;
    }))
    .await;
}

#[tokio::test]
async fn a_wal_file_is_picked_up_and_left_as_it_was() {
    let cluster = start(&[]).await;
    let at = |name: &str| cluster.dir().join(name);
    let live = Connection::open(at("live.db")).unwrap();
    let pragmas = "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = 2";
    live.execute_batch(&format!("{pragmas}; {CONTENT}")).unwrap();
    let expected = plain_rows(&live, READS[0]);
    live.execute_batch(&format!("BEGIN; {WRITES}")).unwrap();
    for suffix in ["db", "db-wal"] {
        // Reading the files in this process would drop its locks on them.
        succeeds(
            tokio::process::Command::new("cp")
                .args([at(&format!("live.{suffix}")), at(&format!("copied.{suffix}"))]),
        )
        .await;
    }
    let copies = || ["copied.db", "copied.db-wal"].map(|name| fs::read(at(name)).unwrap());
    let before = copies();
    for name in ["live", "copied"] {
        succeeds(cluster.command(&["db", "import", name]).arg(at(&format!("{name}.db")))).await;
    }
    let input = fs::File::open(at("copied.db")).unwrap();
    succeeds(cluster.command(&["db", "import", "redirected", "-"]).stdin(input)).await;
    for name in ["live", "copied", "redirected"] {
        assert!(cluster.api().database(name).rows(READS[0]).await == expected, "{name}");
    }
    assert!(copies() == before);
}

#[tokio::test]
async fn a_sql_dump_loads_however_it_was_saved_or_not_at_all() {
    const DUMP: &str = "PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE child (parent REFERENCES parent, note);
INSERT INTO child VALUES(1,'it''s; ü');
CREATE TABLE parent (id INTEGER PRIMARY KEY);
INSERT INTO parent VALUES(1);
CREATE TRIGGER adopt AFTER INSERT ON parent BEGIN
  INSERT INTO child VALUES (new.id, 'adopted'); -- one; two
END;
COMMIT;
";
    let cluster = start(&[]).await;
    let (api, file) = (cluster.api(), cluster.dir().join("dump.sql"));
    let windows = format!("\u{feff}{}", DUMP.replace('\n', "\r\n"));
    let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let recovered = format!(".dbconfig defensive off\n{DUMP}");
    for (name, bytes) in [
        ("plain", DUMP.as_bytes()),
        ("windows", windows.as_bytes()),
        ("powershell", &utf16),
        ("recovered", recovered.as_bytes()),
    ] {
        fs::write(&file, bytes).unwrap();
        succeeds(cluster.command(&["db", "import", name, "-"]).stdin(fs::File::open(&file).unwrap())).await;
        api.database(name).run("INSERT INTO parent VALUES (2)").await;
        assert_eq!(
            api.database(name).rows("SELECT * FROM child").await,
            json!([[1, "it's; ü"], [2, "adopted"]])
        );
    }

    let additions = "CREATE TABLE t (id DEFAULT (uuid4()), a CHECK (a REGEXP 'red'), b AS (ceil(length(id) / 5.0)) STORED);
        INSERT INTO t (a) VALUES ('\x1b[31mred');";
    fs::write(&file, additions).unwrap();
    succeeds(cluster.command(&["db", "import", "additions"]).arg(&file)).await;
    assert_eq!(api.database("additions").rows("SELECT a, b FROM t").await, json!([["\x1b[31mred", 8.0]]));

    let outside = cluster.dir().join("outside.db");
    for (dump, cause) in [
        (DUMP.replace("COMMIT;", "").into_bytes(), "cut short"),
        (DUMP.replace("COMMIT;", "ROLLBACK; -- due to errors").into_bytes(), ".recover"),
        (
            DUMP.replace("INTO parent VALUES(1)", "INTO nobody VALUES(1)").into_bytes(),
            "line 6: no such table: nobody",
        ),
        (DUMP.chars().map(|latin1| latin1 as u8).collect(), "line 4 is not UTF-8"),
        (format!("-- Edited.\n{DUMP}").chars().map(|latin1| latin1 as u8).collect(), "line 5 is not UTF-8"),
        (format!("CREATE TABLE t (a); VACUUM INTO '{}'", outside.display()).into_bytes(), "authoriz"),
        (format!("ATTACH '{}' || '' AS o; CREATE TABLE o.t (a)", outside.display()).into_bytes(), "authoriz"),
    ] {
        fs::write(&file, dump).unwrap();
        fails(cluster.command(&["db", "import", "bad"]).arg(&file), cause).await;
    }
    assert!(!outside.exists());
    fails(&mut cluster.command(&["db", "show", "bad"]), "bad").await;
}

/// SQLite itself writes such rows, here too, so refusing them would refuse some exports.
#[tokio::test]
async fn rows_that_break_a_constraint_are_kept_and_can_be_found() {
    let cluster = start(&[]).await;
    let script = "CREATE TABLE t (a CHECK (a > 0), b); PRAGMA ignore_check_constraints = 1; INSERT INTO t VALUES (0, NULL);
        PRAGMA writable_schema = 1; UPDATE sqlite_schema SET sql = replace(sql, 'b)', 'b NOT NULL)')";
    let database = cluster.api().import("loose", sqlite_file(script)).await.unwrap();
    assert_eq!(database.rows("SELECT * FROM t").await, json!([[0, null]]));
    let findings = json!([["NULL value in t.b"], ["CHECK constraint failed in t"]]);
    assert_eq!(database.rows("PRAGMA quick_check").await, findings);
}

#[tokio::test]
async fn a_refused_or_broken_off_import_leaves_nothing_behind() {
    let cluster = start(&[]).await;
    let (api, store) = (cluster.api(), cluster.store());
    let file = sqlite_file(CONTENT);
    // The catalog's backup is written meanwhile.
    let objects = async || {
        let mut objects: Vec<_> = store.bucket().list(None).try_collect().await.unwrap();
        objects.retain(|object| !object.location.as_ref().starts_with("catalog/backup/"));
        objects
    };
    let before = objects().await;
    let damaged = [&file[..40_960], &[0; 40_960], &file[81_920..]].concat();
    assert!(api.import("notes", damaged).await.unwrap_err().message.contains("damaged"));
    let broken =
        futures::stream::iter([Ok(file[..100_000].to_vec()), Err(std::io::Error::other("unplugged"))]);
    api.import("notes", reqwest::Body::wrap_stream(broken)).await.unwrap_err();
    assert_eq!(objects().await, before);
    assert_eq!(api.get("databases").await["databases"], json!([]));
    api.import("notes", file).await.unwrap();
}

#[tokio::test]
async fn an_export_is_consistent_and_blocks_no_writer() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let accounts = "CREATE TABLE accounts (balance, pad);
        WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 10000)
        INSERT INTO accounts SELECT 0, randomblob(3000) FROM n";
    let bank = api.import("bank", sqlite_file(accounts)).await.unwrap();
    let transfer = "UPDATE accounts SET balance = balance + iif(rowid = 1, 1, -1) WHERE rowid IN (1, 10000)";
    bank.run(transfer).await;
    // The file is larger than the sockets' buffers, so the export stays under way until it is read.
    let export = api.request("GET", "/api/v1/databases/bank/file").send().await.unwrap();
    for _ in 0..20 {
        bank.run(transfer).await;
    }
    fs::write(cluster.dir().join("bank.db"), export.bytes().await.unwrap()).unwrap();
    let exported = Connection::open(cluster.dir().join("bank.db")).unwrap();
    assert_eq!(
        plain_rows(&exported, "SELECT sum(balance), max(balance), count(*) FROM accounts"),
        json!([[0, 1, 10000]])
    );
}
