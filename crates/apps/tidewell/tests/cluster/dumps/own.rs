//! Tidewell's own dump has all that is live and nothing that was deleted, and imports again.

use super::*;

/// Imports a file as `source`, and dumps it.
async fn dump_of(cluster: &Cluster, source: &str, script: &str) -> String {
    let api = cluster.api();
    api.import(source, sqlite_file(script)).await.unwrap();
    Api::send(api.request("GET", &format!("/db/{source}/dump"))).await.unwrap().text().await.unwrap()
}

fn respell(from: &str, to: &str) -> String {
    format!("PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}')")
}

#[tokio::test]
async fn a_table_may_have_the_name_of_a_pragmas_function() {
    let cluster = start(&[]).await;
    let tables = ["index_list", "index_info", "index_xinfo", "table_info", "table_xinfo", "table_list"];
    let script = tables.map(|it| format!("CREATE TABLE pragma_{it} AS SELECT '{it}' AS x;")).concat();
    let dump = dump_of(&cluster, "source", &script).await;
    let anothers = dump.lines().filter(|line| !line.starts_with("--")).collect::<String>();
    for (name, dump) in [("own", dump), ("anothers", anothers)] {
        succeeds(&mut fed(&cluster, &["db", "import", name, "-"], dump)).await;
        for table in tables {
            assert_eq!(
                cluster.api().database(name).value(&format!("SELECT x FROM pragma_{table}")).await,
                table
            );
        }
    }
}

#[tokio::test]
async fn a_missing_collation_stops_a_dump_only_if_something_is_sorted_by_it() {
    let cluster = start(&[]).await;
    let script = |index| {
        format!(
            "CREATE TABLE t (name COLLATE nocase); INSERT INTO t VALUES ('a'), ('B'); {index}; {}",
            respell("nocase", "localized")
        )
    };
    let dump = dump_of(&cluster, "plain", &script("")).await;
    succeeds(&mut fed(&cluster, &["db", "import", "copy", "-"], dump)).await;
    assert_eq!(cluster.api().database("copy").rows("SELECT * FROM t").await, json!([["a"], ["B"]]));
    let dump = dump_of(&cluster, "indexed", &script("CREATE INDEX i ON t (name)")).await;
    fails(&mut fed(&cluster, &["db", "import", "other", "-"], dump), "import the database's file").await;
}

/// An open bug. A dump has an index's rows as they are stored.
#[tokio::test]
#[should_panic(expected = "a deleted word shows")]
async fn a_dump_lacks_the_deleted_words_of_a_full_text_index() {
    let cluster = start(&[]).await;
    for (number, module) in [
        "fts5 (body)",
        "fts5 (body, content = t, tokenize = porter)",
        "fts5 (body, content = '', contentless_delete = 1)",
        "fts4 (body)",
        "fts4 (content=t)",
        "fts3 (body, tokenize porter)",
    ]
    .into_iter()
    .enumerate()
    {
        let index = |name| {
            format!(
                "CREATE VIRTUAL TABLE {name} USING {module}; INSERT INTO {name} (rowid, body) SELECT id, body FROM t;
                DELETE FROM {name} WHERE rowid = 2;"
            )
        };
        let script = format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, body);
            WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 40000)
            INSERT INTO t SELECT i, iif(i = 2, 'secret', 'kept w' || i) FROM n; {} {} DELETE FROM t WHERE id = 2",
            index("f"),
            index("\"G g\"")
        );
        let dump = dump_of(&cluster, &format!("source-{number}"), &script).await;
        assert!(!dump.contains("736563726574"), "a deleted word shows in {module}");
        let copy = format!("copy-{number}");
        succeeds(&mut fed(&cluster, &["db", "import", &copy, "-"], dump)).await;
        let found = "SELECT (SELECT count(*) FROM f WHERE f MATCH 'kept'), rowid FROM [G g] WHERE body MATCH 'w39999'";
        assert_eq!(cluster.api().database(&copy).rows(found).await, json!([[39999, 39999]]), "{module}");
    }
}
