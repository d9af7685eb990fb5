//! An unusual file is not called damaged, and doesn't hide damage either.

use crate::dumps::fed;
use crate::{fails, sqlite_file, start, succeeds};

#[tokio::test]
async fn broken_constraints_are_no_damage_and_hide_none() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let file = |rows: u32, edit: &str| {
        sqlite_file(&format!(
            "PRAGMA encoding = 'UTF-16'; CREATE TABLE t (a, b, c);
            CREATE INDEX i ON t (a COLLATE NOCASE); CREATE INDEX j ON t (a) WHERE a != 'last';
            WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {rows}) INSERT INTO t SELECT 'x' || i, NULL, 5 FROM n;
            INSERT INTO t VALUES ('last', 1, ''); PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(sql, 'b, c)', 'b NOT NULL, c TEXT)'); {edit}"
        ))
    };
    for rows in [1, 300] {
        let name = format!("loose-{rows}");
        let loose = api.import(&name, file(rows, "")).await.unwrap();
        assert_eq!(loose.value("SELECT count(*) FROM t").await, rows + 1);
        succeeds(&mut cluster.command(&["check", &name])).await;
        let damaged = file(rows, "UPDATE sqlite_schema SET sql = replace(sql, 'last', 'none')");
        let refusal = api.import("damaged", damaged).await.unwrap_err().message;
        assert!(refusal.contains("index j disagrees") && !refusal.contains("value in"), "{refusal}");
    }
}

#[tokio::test]
async fn a_full_text_index_of_shorter_reals_is_rebuilt_from_a_dump() {
    let cluster = start(&[]).await;
    for (module, column) in [("fts5", "c0"), ("fts4", "c0price")] {
        // It indexes what an older SQLite made of the number.
        let script = |stored: &str| {
            format!(
                "CREATE VIRTUAL TABLE goods USING {module} (price); INSERT INTO goods VALUES ('0.3');
                UPDATE goods_content SET {column} = {stored};"
            )
        };
        let import = |input: Vec<u8>| fed(&cluster, &["db", "import", module, "-"], input);
        fails(&mut import(script("'changed'").into()), "fails its check").await;
        fails(&mut import(sqlite_file(&script("0.1 + 0.2"))), "import a dump").await;
        succeeds(&mut import(script("0.1 + 0.2").into())).await;
        let found = "SELECT count(*) FROM goods WHERE goods MATCH '30000000000000004'";
        assert_eq!(cluster.api().database(module).value(found).await, 1);
    }
}
