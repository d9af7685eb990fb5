//! Data that moves here answers as it did.

use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::json;

use crate::dumps::fed;
use crate::{fails, sqlite_file, start, succeeds};

const LOOK_UP: &str = "SELECT count(*) FROM payment WHERE reference = 1799400000123450.0";

/// As sqlite3 writes one: virtual tables as they are stored, rowids only if asked, and triggers last.
fn dump(script: &str, has_rowids: bool) -> String {
    let database = Connection::open_in_memory().unwrap();
    database.execute_batch(script).unwrap();
    let mut dump = "PRAGMA writable_schema = ON;\n".to_owned();
    let mut schema = database
        .prepare("SELECT type, name, rootpage, sql FROM sqlite_schema WHERE sql NOTNULL ORDER BY type")
        .unwrap();
    for row in schema.query_map([], |row| <(String, String, i64, String)>::try_from(row)).unwrap() {
        let (kind, name, root, sql) = row.unwrap();
        if kind == "table" && root == 0 {
            dump += &format!("INSERT INTO sqlite_schema VALUES ('table', '{name}', '{name}', 0, '{sql}');\n");
            continue;
        }
        dump += &format!("{sql};\n");
        let (rowid, columns) =
            if has_rowids && name == "recipe" { ("rowid,", "(rowid, slug, body)") } else { ("", "") };
        let Ok(mut query) = database.prepare(&format!("SELECT {rowid} * FROM {name} WHERE {root}")) else {
            continue;
        };
        let (count, mut rows) = (query.column_count(), query.raw_query());
        while let Some(row) = rows.next().unwrap() {
            let quote =
                |value: ValueRef<'_>| database.query_row("SELECT quote(?)", [value], |it| it.get(0)).unwrap();
            let values: Vec<String> = (0..count).map(|at| quote(row.get_ref_unwrap(at))).collect();
            dump += &format!("INSERT INTO {name} {columns} VALUES ({});\n", values.join(", "));
        }
    }
    dump
}

#[tokio::test]
async fn a_search_finds_what_it_found_or_the_dump_is_refused() {
    let cluster = start(&[]).await;
    let table = "CREATE TABLE recipe (slug TEXT PRIMARY KEY, body)";
    let rows = "INSERT INTO recipe VALUES ('bread', 'flour'), ('soup', 'leek'), ('tart', 'plum')";
    let gap = format!("{table}; {rows}; DELETE FROM recipe WHERE slug = 'bread'");
    let index =
        |module: &str, options: &str| format!("CREATE VIRTUAL TABLE words USING {module} (body{options})");
    let (external, all) =
        (index("fts5", ", content = recipe"), "INSERT INTO words (words) VALUES ('rebuild')");
    let view = "CREATE VIEW shown AS SELECT rowid AS n, body FROM recipe";
    let fed_by = |source: &str| {
        format!(
            "{table}; {}; CREATE TRIGGER t AFTER INSERT ON recipe BEGIN INSERT INTO words (rowid, body) {source}; END; {rows}",
            index("fts5", "")
        )
    };
    let fed_with_gap = |source| {
        format!("{}; DELETE FROM recipe WHERE rowid = 1; DELETE FROM words WHERE rowid = 1", fed_by(source))
    };
    let cases = [
        (format!("{gap}; {external}; {all}"), true),
        (format!("{gap}; {}; {all}", index("fts4", ", content=recipe")), true),
        (format!("{gap}; {view}; {}; {all}", index("fts5", ", content = shown, content_rowid = n")), true),
        (format!("{gap}; {}; {all}", index("fts5", ", cont = recipe")), true),
        (format!("{gap}; {external}; INSERT INTO words (rowid, body) VALUES (2, 'leek')"), false),
        (fed_with_gap("VALUES (new.rowid, new.body)"), false),
        (fed_with_gap(r#"VALUES ("new"."rowid", new.body)"#), false),
        (fed_with_gap("VALUES (last_insert_rowid(), new.body)"), false),
        (fed_with_gap("SELECT rowid, body FROM recipe WHERE slug = new.slug"), false),
        (fed_with_gap("SELECT r.rowid, body FROM recipe AS r WHERE slug = new.slug"), false),
        (fed_by("VALUES (new.rowid, new.body)"), true),
    ];
    for (number, (script, loads)) in cases.into_iter().enumerate() {
        let name = format!("case-{number}");
        let import = |has_rowids| fed(&cluster, &["db", "import", &name, "-"], dump(&script, has_rowids));
        if !loads {
            fails(&mut import(false), "--preserve-rowids").await;
        }
        succeeds(&mut import(!loads)).await;
        let search =
            "SELECT slug FROM words JOIN recipe ON recipe.rowid = words.rowid WHERE words MATCH 'leek'";
        assert_eq!(cluster.api().database(&name).rows(search).await, json!([["soup"]]), "{script}");
    }
}

#[tokio::test]
async fn a_dump_loads_if_its_index_numbers_rows_by_itself() {
    let cluster = start(&[]).await;
    let script = "CREATE TABLE recipe (slug TEXT PRIMARY KEY, body); CREATE VIRTUAL TABLE words USING fts5 (slug, body);
        CREATE TRIGGER a AFTER INSERT ON recipe BEGIN INSERT INTO words VALUES (new.slug, new.body); END;
        CREATE TRIGGER b AFTER DELETE ON recipe BEGIN
            DELETE FROM words WHERE rowid IN (SELECT w.rowid FROM words AS w WHERE slug = old.slug); END;
        INSERT INTO recipe VALUES ('bread', 'flour'), ('soup', 'leek'); DELETE FROM recipe WHERE slug = 'bread'";
    succeeds(&mut fed(&cluster, &["db", "import", "book", "-"], dump(script, false))).await;
    let found = cluster.api().database("book").rows("SELECT slug FROM words ('leek')").await;
    assert_eq!(found, json!([["soup"]]));
}

/// A limit of dumps. Nothing in the dump says that the index's numbers are the table's.
#[tokio::test]
#[should_panic(expected = "the search has found another row")]
async fn rowids_that_an_application_stored_find_their_rows_or_the_dump_is_refused() {
    let cluster = start(&[]).await;
    let script =
        "CREATE TABLE recipe (slug TEXT PRIMARY KEY, body); CREATE VIRTUAL TABLE words USING fts5 (body);
        INSERT INTO recipe (rowid, slug, body) VALUES (2, 'soup', 'leek'), (3, 'tart', 'plum');
        INSERT INTO words (rowid, body) SELECT rowid, body FROM recipe";
    let mut import = fed(&cluster, &["db", "import", "book", "-"], dump(script, false));
    if import.output().await.unwrap().status.success() {
        let search = "SELECT slug FROM words ('leek') JOIN recipe ON recipe.rowid = words.rowid";
        let found = cluster.api().database("book").rows(search).await;
        assert_eq!(found, json!([["soup"]]), "the search has found another row");
    }
}

#[tokio::test]
async fn a_dump_that_adds_a_second_counter_gives_no_id_again() {
    let cluster = start(&[]).await;
    let dump = "CREATE TABLE a (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO a VALUES (2);
        CREATE TABLE b (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO b VALUES (5);
        INSERT INTO \"sqlite_sequence\" VALUES ('a', 7); INSERT INTO sqlite_sequence VALUES ('b', 1);";
    cluster.api().create("replayed").await;
    succeeds(&mut fed(&cluster, &["sql", "replayed"], dump)).await;
    succeeds(&mut fed(&cluster, &["db", "import", "imported", "-"], dump)).await;
    for database in ["replayed", "imported"].map(|name| cluster.api().database(name)) {
        assert_eq!(
            database.rows("SELECT * FROM sqlite_sequence ORDER BY 1").await,
            json!([["a", 7], ["b", 5]])
        );
        assert_eq!(database.value("INSERT INTO a DEFAULT VALUES RETURNING id").await, 8);
    }
}

#[tokio::test]
async fn a_number_is_found_wherever_its_database_goes() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let script = "CREATE TABLE payment (reference TEXT PRIMARY KEY); INSERT INTO payment VALUES ('1.79940000012345e+15');";
    api.import("old", by_libsql(sqlite_file(script))).await.unwrap().run("CREATE TABLE t (a); VACUUM").await;
    api.post("databases/old/restore", json!({"position": 1})).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "old"}})).await;
    api.post("databases", json!({"name": "copy", "from": {"database": "old", "copy": true}})).await;
    api.import("exported", api.export("old").await.unwrap()).await.unwrap();
    succeeds(&mut fed(&cluster, &["db", "import", "dumped", "-"], script)).await;
    succeeds(&mut fed(&cluster, &["db", "import", "told", "-", "--real-digits", "15"], sqlite_file(script)))
        .await;

    // The command copies a file that is open with its own SQLite.
    let path = cluster.dir().join("live.db");
    std::fs::write(&path, by_libsql(sqlite_file(&format!("PRAGMA journal_mode = WAL; {script}")))).unwrap();
    let application = Connection::open(&path).unwrap();
    application.execute_batch("INSERT INTO payment VALUES ('other')").unwrap();
    let said = cluster.command(&["db", "import", "live"]).arg(&path).output().await.unwrap();
    assert!(said.status.success() && !String::from_utf8_lossy(&said.stderr).contains("WAL"), "{said:?}");
    for name in ["old", "old/replica", "branch", "copy", "exported", "dumped", "told", "live"] {
        assert_eq!(api.database(name).value(LOOK_UP).await, 1, "{name}");
    }

    let new = api.create("new").await;
    fails(&mut fed(&cluster, &["sql", "new"], script), "tidewell db import").await;
    new.run("INSERT INTO payment VALUES (1799400000123450.0)").await;
    let again = api.import("new-exported", api.export("new").await.unwrap()).await.unwrap();
    assert_eq!(again.value(&format!("{LOOK_UP} AND reference = '1799400000123450.0'")).await, 1);
}

#[tokio::test]
async fn a_dumps_reals_keep_their_values_though_its_source_misreads_them() {
    let cluster = start(&[]).await;
    let dump = "CREATE TABLE t (x REAL, y AS (round(x, 6)) STORED); INSERT INTO t VALUES (958.447699);";
    succeeds(&mut fed(
        &cluster,
        &["db", "import", "old", "-", "--real-digits", "15", "--real-literals", "exact"],
        dump,
    ))
    .await;
    let query = "SELECT x = 958447699 / 1e6 AND y > x AND y = round(x, 6) FROM t";
    assert_eq!(cluster.api().database("old").value(query).await, 1);
}

#[tokio::test]
async fn a_dumps_schema_reads_its_numbers_as_its_source_did() {
    let cluster = start(&[]).await;
    let dump = "CREATE TABLE t (x, y AS (x = 958.447699) STORED); INSERT INTO t VALUES (958.4476990000001);";
    succeeds(&mut fed(&cluster, &["db", "import", "old", "-", "--real-digits", "15"], dump)).await;
    let stored = cluster.api().database("old").value("SELECT y FROM t WHERE x = 958.447699").await;
    assert_eq!(stored, 1, "the column was computed with another number");
}

#[tokio::test]
async fn the_call_takes_a_file_in_wal_mode_only_if_it_is_said_to_be_closed() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    for (mode, query, status) in
        [("wal", "", 400), ("wal", "?closed=false", 400), ("wal", "?closed=true", 201), ("delete", "", 201)]
    {
        let file = sqlite_file(&format!("PRAGMA journal_mode = {mode}; CREATE TABLE t AS SELECT 7"));
        let request = api.request("PUT", &format!("/api/v1/databases/{mode}/file{query}"));
        let answer = request.body(file).send().await.unwrap();
        assert_eq!(answer.status(), status);
        assert_eq!(answer.text().await.unwrap().contains("WAL mode"), status == 400);
    }
    for mode in ["wal", "delete"] {
        assert_eq!(api.database(mode).value("SELECT * FROM t").await, 7);
    }
}

#[tokio::test]
async fn an_added_column_keeps_its_sources_values_whatever_the_digits_and_though_its_file_is_open() {
    let cluster = start(&[]).await;
    let script = "CREATE TABLE t (x); INSERT INTO t VALUES (1); ALTER TABLE t ADD c DEFAULT 1.0";
    let path = cluster.dir().join("open.db");
    std::fs::write(&path, by_libsql(sqlite_file(&format!("PRAGMA journal_mode = WAL; {script}")))).unwrap();
    let application = rusqlite::Connection::open(&path).unwrap();
    application.execute_batch("PRAGMA schema_version").unwrap();
    for digits in ["15", "15-portable", "17"] {
        let name = format!("shop-{digits}");
        succeeds(&mut cluster.command(&[
            "db",
            "import",
            &name,
            path.to_str().unwrap(),
            "--real-digits",
            digits,
        ]))
        .await;
        assert_eq!(
            cluster.api().database(&name).value("SELECT typeof(c) FROM t").await,
            "integer",
            "{digits}"
        );
    }
}

fn by_libsql(mut file: Vec<u8>) -> Vec<u8> {
    file[96..100].copy_from_slice(&3_045_001_u32.to_be_bytes());
    file
}
