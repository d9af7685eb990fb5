//! A database at its size limit or its team's quota, whose deletions add pages.

use serde_json::json;
use tidewell_faults::sleep_ms;

use crate::{api, play_without_detours};

const ROOM: u64 = 1_000_000;
const SCHEMA: &str =
    "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3), (4), (5), (6);
    CREATE TABLE notes AS SELECT zeroblob(900000) AS note;
    CREATE TRIGGER noted AFTER DELETE ON t BEGIN INSERT INTO notes VALUES (zeroblob(300000)); END";

#[test]
fn only_deletions_may_pass_a_limit_and_none_may_pass_twice_that() {
    play_without_detours(&[], async |scene| {
        let admin = api(&scene.lab, 0);
        for (name, quota, limit) in [("red", Some(ROOM), None), ("blue", None, Some(ROOM))] {
            let team = admin.post("teams", json!({"name": name, "quota": {"stored_bytes": quota}})).await;
            let team = admin.with_token(team["token"].as_str().unwrap());
            team.post("databases", json!({"name": name, "size_limit_bytes": limit})).await;
            let database = team.database(name);
            let is_refused =
                async |sql| assert_eq!(database.script(sql).await.expect_err(sql).code, "SQLITE_FULL");
            database.run(SCHEMA).await;
            is_refused("BEGIN; INSERT INTO t VALUES (7); DELETE FROM t WHERE id = 1; COMMIT").await;
            is_refused("BEGIN; DELETE FROM t WHERE id = 1; UPDATE t SET id = 7 WHERE id = 6; COMMIT").await;
            database.run("DELETE FROM t WHERE id = 1").await;
            database.run("BEGIN; SELECT * FROM t; DELETE FROM t WHERE id = 2; COMMIT").await;
            is_refused("INSERT INTO notes VALUES (zeroblob(10000))").await;
            database.run("WITH old AS (SELECT 3) DELETE FROM t WHERE id IN old").await;
            is_refused("DELETE FROM t WHERE id = 4").await;
            database.run("DELETE FROM notes; VACUUM").await;
        }
    });
}

/// An open bug.
#[test]
#[should_panic(expected = "the deletion is refused: SQLITE_FULL")]
fn a_deletion_passes_a_quota_that_history_has_filled_twice() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        api.post("teams", json!({"name": "red", "quota": {"stored_bytes": ROOM}})).await;
        api.post("databases", json!({"name": "shop", "team": "red"})).await;
        let shop = api.database("shop");
        shop.run(SCHEMA).await;
        for _ in 0..3 {
            shop.run("UPDATE notes SET note = randomblob(900000)").await;
            api.suspend("shop").await;
        }
        sleep_ms(5000).await;
        let deleted = shop.script("DELETE FROM t WHERE id = 1").await;
        deleted.unwrap_or_else(|it| panic!("the deletion is refused: {}", it.code));
    });
}
