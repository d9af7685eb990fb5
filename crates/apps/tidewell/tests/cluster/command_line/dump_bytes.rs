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

#[tokio::test]
async fn a_sector_of_zeros_is_refused_in_utf16_too() {
    let cluster = start(&[]).await;
    let text = format!("\u{feff}CREATE TABLE t (a);\nINSERT INTO t VALUES('{}');", "x".repeat(1000));
    for (encode, at) in
        [(u16::to_le_bytes as fn(_) -> _, 512), (u16::to_be_bytes, 512), (u16::to_le_bytes, 513)]
    {
        let mut dump: Vec<u8> = text.replace('x', "ж").encode_utf16().flat_map(encode).collect();
        dump[at..at + 512].fill(0);
        fails(&mut fed(&cluster, &["db", "import", "bad", "-"], dump), "line 2 has a block of zero").await;
    }
}

#[tokio::test]
async fn a_dump_that_was_saved_in_another_encoding_is_refused_whole() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    for dump in [
        [OPENING, b"INSERT INTO t VALUES('caf\xe9');\r\nCOMMIT;\r\n"].concat(),
        // In Windows-1252, the last string is UTF-8 by chance.
        [OPENING, b"INSERT INTO t VALUES('\xe4'),('\xf6'),('Fu\xdf\x93');\nEND;"].concat(),
        b"PRAGMA foreign_keys=OFF;\n\n\nCREATE TABLE t AS SELECT 'caf\xe9';".into(),
    ] {
        fails(&mut fed(&cluster, &["db", "import", "bad", "-"], &dump), "line 4 is not UTF-8").await;
        fails(&mut fed(&cluster, &["sql", "shop"], &dump), "line 4 is not UTF-8").await;
        assert_eq!(shop.value("SELECT count(*) FROM sqlite_schema").await, 0);
    }
}
