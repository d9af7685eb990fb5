//! Dumps and files as other programs write them load whole, or are refused with the cause and the way forward.

mod own;

use std::fs;

use serde_json::json;
use tidewell_testkit::{Api, Cluster};
use tokio::process::Command;

use crate::{fails, sqlite_file, start, succeeds};

const CHILD_FIRST: &str = "CREATE TABLE trip (boat INTEGER REFERENCES boat (id) ON DELETE CASCADE);
INSERT INTO trip VALUES(1);
CREATE TABLE boat (id INTEGER PRIMARY KEY AUTOINCREMENT);
INSERT INTO boat VALUES(1);
";
const SEQUENCE: &str = "PRAGMA writable_schema=ON;
CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);
DELETE FROM sqlite_sequence;
INSERT INTO sqlite_sequence VALUES('boat',7);
PRAGMA writable_schema=OFF;
";
const D1_SEQUENCE: &str = "DELETE FROM sqlite_sequence;\nINSERT INTO \"sqlite_sequence\" VALUES('boat',7);\n";
const DEFER: &str = "PRAGMA defer_foreign_keys=TRUE;\n";

fn wrapped(statements: &str) -> String {
    format!("PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n{statements}COMMIT;\n")
}

pub fn fed(cluster: &Cluster, arguments: &[&str], input: impl AsRef<[u8]>) -> Command {
    let (mut command, path) = (cluster.command(arguments), cluster.dir().join("input"));
    fs::write(&path, input).unwrap();
    command.stdin(fs::File::open(path).unwrap());
    command
}

#[tokio::test]
async fn ordinary_dumps_replay_in_the_shell_as_they_import() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let statistics = "ANALYZE sqlite_schema;\nINSERT INTO sqlite_stat1 VALUES('boat',NULL,'1');\n";
    let trigger = "CREATE TRIGGER t AFTER INSERT ON boat BEGIN SELECT 1; END;\n";
    for (name, dump) in [
        ("sqlite3", wrapped(&format!("{CHILD_FIRST}{statistics}{SEQUENCE}"))),
        (
            "recovered",
            format!(".dbconfig defensive off\n{}", wrapped(&format!("{SEQUENCE}{CHILD_FIRST}{SEQUENCE}"))),
        ),
        ("d1", format!("{DEFER}{CHILD_FIRST}{D1_SEQUENCE}")),
        ("d1-trigger", format!("{DEFER}{CHILD_FIRST}{D1_SEQUENCE}{trigger}")),
    ] {
        let imported = format!("{name}-imported");
        api.create(name).await;
        succeeds(&mut fed(&cluster, &["sql", name], &dump)).await;
        succeeds(&mut fed(&cluster, &["db", "import", &imported, "-"], &dump)).await;
        for database in [name, &imported].map(|name| api.database(name)) {
            database.run("INSERT INTO boat DEFAULT VALUES").await;
            assert_eq!(database.rows("SELECT * FROM trip, boat").await, json!([[1, 1], [1, 8]]), "{name}");
        }
    }

    // The last table with AUTOINCREMENT had been dropped.
    let dump = wrapped(&format!("CREATE TABLE t (a);\n{D1_SEQUENCE}"));
    api.create("dropped").await;
    succeeds(&mut fed(&cluster, &["sql", "dropped"], &dump)).await;
    succeeds(&mut fed(&cluster, &["db", "import", "dropped-imported", "-"], &dump)).await;

    // Foreign keys act again for whatever isn't part of a load.
    let migrated = api.create("migrated").await;
    succeeds(&mut fed(&cluster, &["sql", "migrated"], format!("{DEFER}{CHILD_FIRST}DELETE FROM boat;")))
        .await;
    assert_eq!(migrated.value("SELECT count(*) FROM trip").await, 0);
    let orphan = format!("{DEFER}CREATE TABLE other (a);\nINSERT INTO trip VALUES(5);");
    fails(&mut fed(&cluster, &["sql", "migrated"], orphan), "line 3: FOREIGN KEY").await;
}

#[tokio::test]
async fn what_cannot_be_replayed_leaves_nothing_and_points_to_the_import() {
    let cluster = start(&[]).await;
    let empty = cluster.api().create("empty").await;
    let full_text = "CREATE TABLE t (a);\nPRAGMA writable_schema=ON;
INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','f','f',0,'CREATE VIRTUAL TABLE f USING fts5vocab(g,row)');\n";
    for (number, (input, cause)) in [
        (wrapped(full_text).into_bytes(), "virtual table"),
        (format!("BEGIN TRANSACTION;\n{CHILD_FIRST}COMMIT;").into_bytes(), "Foreign keys are on"),
        (
            format!("{DEFER}{CHILD_FIRST}INSERT INTO trip VALUES(2);").into_bytes(),
            "a row of trip refers to one that boat lacks",
        ),
        (sqlite_file(CHILD_FIRST.split_inclusive('\n').next().unwrap()), "database file"),
    ]
    .into_iter()
    .enumerate()
    {
        for wanted in [cause, "tidewell db import"] {
            fails(&mut fed(&cluster, &["sql", "empty"], &input), wanted).await;
        }
        assert_eq!(empty.value("SELECT count(*) FROM sqlite_schema").await, 0, "{cause}");
        succeeds(&mut fed(&cluster, &["db", "import", &format!("imported-{number}"), "-"], &input)).await;
    }
}

#[tokio::test]
async fn a_vector_index_of_libsqls_is_built_afresh() {
    const TABLES: &str = "CREATE TABLE chart (id INTEGER PRIMARY KEY, shape F32_BLOB(1));
        CREATE TABLE libsql_vector_meta_shadow (name TEXT PRIMARY KEY, metadata BLOB) WITHOUT ROWID;
        CREATE TABLE near_shadow (index_key INTEGER, data BLOB, PRIMARY KEY (index_key));
        CREATE INDEX near_shadow_idx ON near_shadow (index_key);
        INSERT INTO chart VALUES (1, x'0000803f'), (2, x'00000040');
        INSERT INTO near_shadow VALUES (1, zeroblob(90000)), (2, zeroblob(90000));";
    const INDEX: &str = "CREATE INDEX near ON chart (libsql_vector_idx(shape, 'metric=l2'))";
    let cluster = start(&[]).await;
    // libSQL leaves the index's own tree empty.
    let file = |pragma: &str| {
        sqlite_file(&format!(
            "{pragma}; {TABLES} CREATE INDEX near ON chart (shape) WHERE 0; CREATE INDEX kept ON chart (-id);
            PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = '{}' WHERE name = 'near'",
            INDEX.replace('\'', "''")
        ))
    };
    for (name, input) in [
        ("file", file("")),
        ("shrinking", file("PRAGMA page_size = 512; PRAGMA auto_vacuum = FULL")),
        ("dump", wrapped(&format!("{TABLES} {INDEX}; CREATE INDEX kept ON chart (-id);")).into_bytes()),
    ] {
        let output = fed(&cluster, &["db", "import", name, "-"], input).output().await.unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() && said.contains("vector indexes were built afresh"),
            "{name}: {said}"
        );
        succeeds(&mut cluster.command(&["check", name])).await;
        let database = cluster.api().database(name);
        assert_eq!(database.value("SELECT count(*) FROM chart").await, 2);
        database.run("INSERT INTO chart VALUES (3, x'00004040'); DELETE FROM chart WHERE id = 1").await;
        assert_eq!(
            database.rows("SELECT id, hex(shape) FROM chart").await,
            json!([[2, "00000040"], [3, "00004040"]])
        );
        assert_eq!(database.rows("SELECT id FROM vector_top_k('near', '[9]', 5)").await, json!([[3], [2]]));
        assert_eq!(
            database.rows("SELECT name FROM sqlite_schema ORDER BY 1").await,
            json!([["chart"], ["kept"], ["near"]])
        );
        assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
    }
}

/// libSQL's `quote()` writes this literal for one real, and its server's dump writes it for the next.
#[tokio::test]
async fn a_dump_that_quote_wrote_keeps_its_values() {
    let cluster = start(&[]).await;
    let dump = "CREATE TABLE t (x); INSERT INTO t VALUES (958.447699);";
    let import = |name, dump| fed(&cluster, &["db", "import", name, "-", "--real-digits", "15"], dump);
    fails(&mut import("doubtful", dump), "--real-literals").await;
    for printer in ["quote", "exact"] {
        succeeds(import(printer, dump).args(["--real-literals", printer])).await;
    }
    let with_a_sign = format!("{dump} INSERT INTO t VALUES (0.30000000000000004);");
    succeeds(&mut import("evident", &with_a_sign)).await;
    for (name, count) in [("quote", 1), ("exact", 0), ("evident", 0)] {
        assert_eq!(
            cluster.api().database(name).value("SELECT count(*) FROM t WHERE x = 958.447699").await,
            count
        );
    }
}

#[tokio::test]
async fn a_dump_carries_what_an_export_does() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let get = async |path: String| Api::send(api.request("GET", &path)).await.unwrap().bytes().await.unwrap();
    let file = sqlite_file(
        "PRAGMA page_size = 1024; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA user_version = 7; PRAGMA application_id = -99;
        CREATE TABLE t AS SELECT '1.79940000012345e+15' AS pasted, 958.447699 AS real",
    );
    let facts = "SELECT *, 1.1 * 3 || '', 958.447699
        FROM t, pragma_page_size, pragma_auto_vacuum, pragma_user_version, pragma_application_id";
    for digits in ["15", "15-portable", "17"] {
        let [source, dumped, replayed] =
            ["source", "dumped", "replayed"].map(|name| format!("{name}-{digits}"));
        succeeds(&mut fed(&cluster, &["db", "import", &source, "-", "--real-digits", digits], &file)).await;
        let dump = get(format!("/db/{source}/dump")).await;
        succeeds(&mut fed(&cluster, &["db", "import", &dumped, "-"], &dump)).await;
        assert_eq!(api.database(&dumped).rows(facts).await, api.database(&source).rows(facts).await);
        api.create(&replayed).await;
        let replay = fed(&cluster, &["sql", &replayed], &dump).output().await.unwrap();
        assert_eq!(replay.status.success(), digits == "17", "{replay:?}");
    }
    api.create("empty").await;
    succeeds(&mut fed(&cluster, &["db", "import", "blank", "-"], get("/db/empty/dump".into()).await)).await;
}

#[tokio::test]
async fn a_dump_that_says_it_failed_is_refused_by_every_way_in() {
    const CAUSE: &str = "couldn't read all of its database";
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let failed = "BEGIN TRANSACTION;\nCREATE TABLE b (x);\nROLLBACK; -- due to errors\n";
    let mut dumps = vec![wrapped("CREATE TABLE a (x);\n") + failed, failed.replace('\n', "\r\n")];
    for report in [
        "/****** CORRUPTION ERROR *******/",
        "/**** ERROR: (11) malformed *****/",
        "/****** ERROR: I/O ******/",
    ] {
        dumps.push(format!("CREATE TABLE IF NOT EXISTS a (x);\nINSERT INTO a VALUES(1);\n{report}\n"));
    }
    dumps.push(dumps[2].replace('\n', "\r"));
    for dump in &dumps {
        assert!(shop.script(dump).await.unwrap_err().message.contains(CAUSE), "{dump}");
        let refusal = api.call("POST", "migrations", json!({"name": "one", "prefix": "", "sql": dump})).await;
        assert!(refusal.unwrap_err().message.contains(CAUSE), "{dump}");
        fails(&mut fed(&cluster, &["db", "import", "other", "-"], dump), CAUSE).await;
        fails(&mut fed(&cluster, &["each", "migrate", "-", "--name", "one", "--prefix="], dump), CAUSE).await;
    }
    assert_eq!(shop.value("SELECT count(*) FROM sqlite_schema").await, 0);
    for dump in &dumps {
        fails(&mut fed(&cluster, &["sql", "shop"], dump), CAUSE).await;
    }

    // The same words in a row are only text.
    let sound = "CREATE TABLE c (x);\nINSERT INTO c VALUES('\nROLLBACK; -- due to errors\n/****** CORRUPTION ERROR *******/\n'); -- due to errors\n";
    succeeds(&mut fed(&cluster, &["db", "import", "other", "-"], sound)).await;
    shop.script(sound).await.unwrap();
    // A definition keeps its author's comments, and sqlite3 reports only between statements.
    let sound = "CREATE TABLE d (/****** ERROR: a code ******/ x);\n\
        CREATE TRIGGER e AFTER INSERT ON d BEGIN SELECT 1;\n/****** ERROR: none ******/\nSELECT 2; END;\n";
    succeeds(&mut fed(&cluster, &["db", "import", "third", "-"], sound)).await;
    shop.script(sound).await.unwrap();
}

#[tokio::test]
async fn a_csv_file_is_told_the_way_to_an_import() {
    let cluster = start(&[]).await;
    let import = |text: &[u8]| fed(&cluster, &["db", "import", "shop", "-"], text);
    let utf16: Vec<_> = "\u{feff}id\tname\r\n1\tAda\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    for csv in [&b"id,name\n1,O'Neil\n"[..], "\u{feff}\"id\";\"name\"\r\n1;Ada\r\n".as_bytes(), &utf16] {
        fails(&mut import(csv), ".import --csv").await;
    }
    fails(&mut import(b"CREATE TABLE t (a, b) oops\n"), "line 1").await;
}

#[tokio::test]
async fn a_comment_hides_no_lines_that_end_in_a_bare_carriage_return() {
    let cluster = start(&[]).await;
    let (api, script) = (cluster.api(), "CREATE TABLE a (x);\r-- And another.\rCREATE TABLE b (x);\r");
    let shop = api.create("shop").await;
    for command in [&["sql", "shop"][..], &["db", "import", "other", "-"]] {
        fails(&mut fed(&cluster, command, script), "carriage return").await;
    }
    let refusal = api.call("POST", "migrations", json!({"name": "one", "prefix": "", "sql": script})).await;
    assert!(refusal.unwrap_err().message.contains("carriage return"));
    assert_eq!(shop.value("SELECT count(*) FROM sqlite_schema").await, 0);
    let sound = "SELECT '--\r1' /* --\r1 */; -- Why.\r\r\nSELECT 2;\r-- Done.\r";
    succeeds(&mut fed(&cluster, &["each", "migrate", "-", "--name", "one", "--prefix="], sound)).await;
}

#[tokio::test]
async fn an_import_over_http_leaves_no_commit_in_a_wal_file() {
    send_an_open_file(async |api| api.request("PUT", "/api/v1/databases/shop/file")).await;
}

/// An open bug. The file has the bytes of one that was closed before its last commit, and Turso's clients send those.
#[tokio::test]
#[should_panic(expected = "a commit is missing")]
async fn tursos_upload_leaves_no_commit_in_a_wal_file() {
    send_an_open_file(async |api| {
        api.post("databases", json!({"name": "shop", "awaits_upload": true})).await;
        api.request("POST", "/v1/upload").header("host", "shop.localhost")
    })
    .await;
}

async fn send_an_open_file(call: impl AsyncFnOnce(&Api) -> reqwest::RequestBuilder) {
    let cluster = start(&[]).await;
    let (api, path) = (cluster.api(), cluster.dir().join("open.db"));
    let source = rusqlite::Connection::open(&path).unwrap();
    let script =
        "PRAGMA journal_mode = WAL; CREATE TABLE t (x); PRAGMA wal_checkpoint; INSERT INTO t VALUES (1)";
    source.execute_batch(script).unwrap();
    let import = call(&api).await.body(fs::read(&path).unwrap());
    if Api::send(import).await.is_ok() {
        assert_eq!(api.database("shop").value("SELECT count(*) FROM t").await, 1, "a commit is missing");
    }
}

#[tokio::test]
async fn a_script_that_asks_for_wal_mode_is_imported() {
    let cluster = start(&[]).await;
    let script = "PRAGMA journal_mode = WAL;\nCREATE TABLE t (n);\nINSERT INTO t VALUES (7);\n";
    succeeds(&mut fed(&cluster, &["db", "import", "shop", "-"], script)).await;
    assert_eq!(cluster.api().database("shop").value("SELECT n FROM t").await, 7);
}
