//! A script is applied whole, or its error says how far it got.

use serde_json::json;

use crate::dumps::fed;
use crate::{fails, start, succeeds};

const DEFER: &str = "PRAGMA defer_foreign_keys=TRUE;\n";
const CHILD: &str =
    "CREATE TABLE trip (boat REFERENCES boat ON DELETE CASCADE);\nINSERT INTO trip VALUES(1);\n";
const PARENT: &str = "CREATE TABLE boat (id INTEGER PRIMARY KEY);\nINSERT INTO boat VALUES(1);\n";

#[tokio::test]
async fn a_failed_script_says_what_was_committed() {
    let cluster = start(&[]).await;
    cluster.api().create("shop").await.run("CREATE TABLE t (a UNIQUE ON CONFLICT ROLLBACK)").await;
    for (script, account) in [
        ("INSERT INTO t VALUES (1);\nSELECT mistake;", "note: what came before that has been committed"),
        (
            "INSERT INTO t VALUES (2);\nBEGIN;\nDELETE FROM t;\nSELECT mistake;",
            "that began on line 2 has been committed",
        ),
        ("BEGIN;\nSELECT mistake;", "has been rolled back"),
        ("BEGIN;\nINSERT INTO t VALUES (1);", "has been rolled back"),
    ] {
        fails(&mut fed(&cluster, &["sql", "shop"], script), account).await;
    }
}

#[tokio::test]
async fn a_d1_script_stays_in_one_transaction_until_a_cascade_could_run() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    let trigger = "CREATE TRIGGER scrap AFTER INSERT ON trip BEGIN DELETE FROM boat; END;\n";
    let sound = format!("{DEFER}{CHILD}{trigger}{PARENT}");
    fails(
        &mut fed(&cluster, &["sql", "shop"], format!("{sound}CREATE INDEX i ON boat (no_such(id));")),
        "line 7",
    )
    .await;
    assert_eq!(shop.value("SELECT count(*) FROM sqlite_schema").await, 0);
    succeeds(&mut fed(&cluster, &["sql", "shop"], &sound)).await;
    assert_eq!(shop.rows("SELECT * FROM trip, boat").await, json!([[1, 1]]));

    let scrapped = cluster.api().create("scrapped").await;
    let script = format!("{sound}INSERT INTO trip VALUES(1);\nSELECT mistake;");
    fails(&mut fed(&cluster, &["sql", "scrapped"], script), "has been committed").await;
    assert_eq!(scrapped.value("SELECT count(*) FROM trip").await, 0);
}

#[tokio::test]
async fn counters_that_come_before_their_tables_are_kept() {
    let cluster = start(&[]).await;
    let table = |name| {
        format!(
            "CREATE TABLE {name} (id INTEGER PRIMARY KEY AUTOINCREMENT);\nINSERT INTO {name} VALUES(1);\n"
        )
    };
    let counters = "DELETE FROM \"sqlite_sequence\";\nINSERT INTO \"sqlite_sequence\" VALUES('tasks',3);
INSERT INTO \"sqlite_sequence\" VALUES('users',8);\nCREATE TABLE tags (a);\n";
    let dump = format!("BEGIN TRANSACTION;\n{counters}{}{}COMMIT;\n", table("tasks"), table("users"));
    cluster.api().create("replayed").await;
    succeeds(&mut fed(&cluster, &["sql", "replayed"], &dump)).await;
    succeeds(&mut fed(&cluster, &["db", "import", "imported", "-"], &dump)).await;
    for name in ["replayed", "imported"] {
        let counters = cluster.api().database(name).rows("SELECT * FROM sqlite_sequence ORDER BY 1").await;
        assert_eq!(counters, json!([["tasks", 3], ["users", 8]]), "{name}");
    }
}
