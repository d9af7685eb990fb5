//! A dump's strings keep whatever bytes they have, and stray zeros are refused by their line.

use serde_json::json;

use crate::dumps::fed;
use crate::{fails, start, succeeds};

const OPENING: &[u8] = b"PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCREATE TABLE t (a);\n";

#[tokio::test]
async fn zeros_that_could_hide_rows_are_refused() {
    let cluster = start(&[]).await;
    let (rows, hole) = ("INSERT INTO t VALUES('a sound row');\n".repeat(100), "\0".repeat(4096));
    for damaged in [
        format!("INSERT INTO t VALUES(1){hole}INSERT INTO t VALUES(2);"),
        format!("INSERT INTO t VALUES('one{hole}two');"),
        "INSERT INTO t VALUES(1) -- \0\n, (2);".into(),
        "DELETE FROM t /* \0 */ WHERE 0;".into(),
        "-- a comment\0\0\0INSERT INTO t VALUES(2);".into(),
    ] {
        let dump = [OPENING, format!("{rows}{damaged}\nCOMMIT;\n").as_bytes()].concat();
        fails(&mut fed(&cluster, &["db", "import", "bad", "-"], dump), "line 104 has a").await;
    }
    let unmarked: Vec<u8> = OPENING.iter().flat_map(|&byte| [byte, 0]).collect();
    fails(&mut fed(&cluster, &["db", "import", "bad", "-"], unmarked), "UTF-16").await;
    assert_eq!(cluster.api().get("databases").await["databases"], json!([]));
}

#[tokio::test]
async fn strings_keep_a_nul_and_bytes_that_are_not_utf8() {
    let cluster = start(&[]).await;
    let d1 = b"PRAGMA defer_foreign_keys=TRUE;\nCREATE TABLE t (a);\nINSERT INTO t VALUES('a\0''\\0041\n;'),('\0');";
    let sqlite3 = [OPENING, b"INSERT INTO t VALUES('\xe9''''\n'),('\xc3\xa9');\nCOMMIT;"].concat();
    for (name, dump, values) in
        [("d1", &d1[..], ["6100275C303034310A3B", "00"]), ("sqlite3", &sqlite3, ["E927270A", "C3A9"])]
    {
        let imported = format!("{name}-imported");
        cluster.api().create(name).await;
        succeeds(&mut fed(&cluster, &["db", "import", &imported, "-"], dump)).await;
        succeeds(&mut fed(&cluster, &["sql", name], dump)).await;
        for name in [name, &imported] {
            let stored = cluster.api().database(name).rows("SELECT hex(a), typeof(a) FROM t").await;
            assert_eq!(stored, json!(values.map(|value| [value, "text"])), "{name}");
        }
    }
}
