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

#[tokio::test]
async fn a_counter_is_kept_though_its_table_never_comes() {
    let cluster = start(&[]).await;
    let script = "CREATE TABLE t (a);\nINSERT INTO sqlite_sequence VALUES('later',7);\n";
    cluster.api().create("replayed").await;
    succeeds(&mut fed(&cluster, &["sql", "replayed"], script)).await;
    succeeds(&mut fed(&cluster, &["db", "import", "imported", "-"], script)).await;
    for database in ["replayed", "imported"].map(|name| cluster.api().database(name)) {
        assert_eq!(
            database.rows("SELECT name FROM sqlite_schema").await,
            json!([["t"], ["sqlite_sequence"]])
        );
        database.run("CREATE TABLE later (id INTEGER PRIMARY KEY AUTOINCREMENT)").await;
        assert_eq!(database.value("INSERT INTO later VALUES (NULL) RETURNING id").await, 8);
    }
}

#[tokio::test]
async fn a_comment_that_is_never_closed_fails_its_script() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (a); INSERT INTO t VALUES (1)").await;
    for rest in ["/* one */\n/* two\nINSERT INTO t VALUES (2);", "DELETE FROM t\n/* some * /\nWHERE a = 2;"] {
        let script = format!("CREATE TABLE IF NOT EXISTS t (a);\n{rest}");
        for command in [&["sql", "shop"][..], &["db", "import", "bad", "-"]] {
            fails(&mut fed(&cluster, command, &script), "line 3: this comment is never closed").await;
        }
    }
    assert_eq!(shop.rows("SELECT * FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_table_that_replaces_rows_ends_a_d1_load_only_when_it_does() {
    let cluster = start(&[]).await;
    let docks = "CREATE TABLE dock (id INTEGER PRIMARY KEY, name UNIQUE ON CONFLICT REPLACE);
INSERT INTO dock VALUES(1,'north');\n";
    let berths =
        "CREATE TABLE berth (dock REFERENCES dock ON DELETE CASCADE);\nINSERT INTO berth VALUES(1);\n";
    let export = format!("{DEFER}{CHILD}{berths}{docks}{PARENT}");
    let renamed =
        format!("{DEFER}{}ALTER TABLE pier RENAME TO dock;\n{berths}", docks.replace("dock", "pier"));
    let replace = "INSERT INTO dock VALUES(2,'north');";
    for (name, script, left) in [
        ("export", export.clone(), json!([[1, 1]])),
        ("replaced", export + replace, json!([[2, 0]])),
        ("renamed", renamed + replace, json!([[2, 0]])),
    ] {
        let database = cluster.api().create(name).await;
        succeeds(&mut fed(&cluster, &["sql", name], script)).await;
        assert_eq!(database.rows("SELECT id, (SELECT count(*) FROM berth) FROM dock").await, left, "{name}");
    }
}
