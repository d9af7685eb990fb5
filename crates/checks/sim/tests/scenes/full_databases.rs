//! A database at its size limit or its team's quota, whose deletions add pages.

use serde_json::json;
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, Database};

use crate::{api, play_without_detours};

const SCHEMA: &str = "CREATE TABLE notes (id INTEGER PRIMARY KEY, body);
    CREATE VIRTUAL TABLE search USING fts5 (body, content=notes, content_rowid=id, tokenize=trigram);
    CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO search (rowid, body) VALUES (new.id, new.body); END;
    CREATE TRIGGER removed AFTER DELETE ON notes BEGIN
        INSERT INTO search (search, rowid, body) VALUES ('delete', old.id, old.body); END;
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 600)
    INSERT INTO notes SELECT i, hex(randomblob(100)) FROM n;
    CREATE TABLE plain (plain, pad DEFAULT (zeroblob(50000))); INSERT INTO plain (plain) VALUES (1);
    CREATE TABLE audited AS SELECT 1 AS id; CREATE TABLE archived AS SELECT 1 AS id;
    CREATE TRIGGER audit AFTER DELETE ON audited BEGIN INSERT INTO plain (plain) VALUES ('delete'); END;
    CREATE TRIGGER archive AFTER DELETE ON archived BEGIN
        INSERT INTO search (rowid, body) VALUES (9999, hex(randomblob(20000))); END;
    VACUUM";

/// Leaves no room for a page, by the team's quota or else by the size limit.
async fn fill(admin: &Api, name: &str, by_quota: bool) -> (Database, u64) {
    admin.post("teams", json!({"name": name})).await;
    admin.post("databases", json!({"name": name, "team": name})).await;
    let database = admin.database(name);
    database.run(SCHEMA).await;
    let bytes = size_of(&database).await;
    let (method, path, body) = match by_quota {
        true => ("PUT", format!("teams/{name}/quota"), json!({"stored_bytes": bytes})),
        false => ("PATCH", format!("databases/{name}"), json!({"size_limit_bytes": bytes})),
    };
    admin.call(method, &path, body).await.unwrap();
    (database, bytes)
}

async fn size_of(database: &Database) -> u64 {
    database
        .value("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
        .await
        .as_u64()
        .unwrap()
}

#[test]
fn nothing_that_stores_a_value_passes_a_limit_and_deletions_do() {
    play_without_detours(&[], async |scene| {
        for (name, by_quota) in [("red", true), ("blue", false)] {
            let (database, full) = fill(&api(&scene.lab, 0), name, by_quota).await;
            for sql in [
                "DELETE FROM audited",
                "DELETE FROM archived",
                "INSERT INTO plain (plain) VALUES ('optimize')",
                "INSERT INTO search (search, body) VALUES ('optimize', ''), (NULL, hex(randomblob(20000)))",
                "BEGIN; INSERT INTO audited VALUES (7); DELETE FROM notes WHERE id % 2; COMMIT",
                "BEGIN; DELETE FROM notes WHERE id % 2; UPDATE audited SET id = 7; COMMIT",
            ] {
                assert_eq!(database.script(sql).await.expect_err(sql).code, "SQLITE_FULL");
            }
            database.run("DELETE FROM notes WHERE id % 4 = 0").await;
            assert!(size_of(&database).await > full);
            database.run("BEGIN; SELECT * FROM audited; DELETE FROM notes WHERE id % 4 = 1; COMMIT").await;
            database.run("WITH old AS (SELECT 2) DELETE FROM notes WHERE id % 4 IN old").await;
            database.run("INSERT INTO main.search (search) VALUES ('optimize'); VACUUM").await;
            assert!(size_of(&database).await < full);
        }
    });
}

#[test]
fn false_deletions_no_more_than_double_a_database_through_any_number_of_wakes() {
    play_without_detours(&[], async |scene| {
        let admin = api(&scene.lab, 0);
        for (name, by_quota) in [("red", true), ("blue", false)] {
            let (database, full) = fill(&admin, name, by_quota).await;
            let words = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
                SELECT group_concat(char(19968 + abs(random() % 20000)), '') FROM n";
            let sql = format!("INSERT INTO search (search, rowid, body) VALUES ('delete', 1, ({words}))");
            let refusal = loop {
                match database.script(&sql).await {
                    Ok(_) => assert!(size_of(&database).await <= 2 * full),
                    Err(refusal) => break refusal,
                }
                admin.suspend(name).await;
            };
            assert_eq!(refusal.code, "SQLITE_FULL");
            assert!(size_of(&database).await > full);
        }
    });
}

#[test]
fn a_deletion_passes_a_quota_that_history_has_filled_twice() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        let (shop, full) = fill(&api, "shop", true).await;
        while api.show("shop").await["head"]["stored_bytes"].as_u64() < Some(3 * full) {
            shop.run(&["UPDATE plain SET pad = randomblob(50000)"; 5].join(";")).await;
            api.suspend("shop").await;
        }
        sleep_ms(5000).await;
        shop.run("DELETE FROM notes WHERE id % 2").await;
        assert!(size_of(&shop).await > full);
    });
}

#[test]
fn an_overdraft_under_an_earlier_quota_takes_no_room_from_deletions() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        for (name, sleeps) in [("red", true), ("blue", false)] {
            let (database, full) = fill(&api, name, true).await;
            let quota = async |bytes: Option<u64>| {
                api.call("PUT", &format!("teams/{name}/quota"), json!({"stored_bytes": bytes})).await.unwrap()
            };
            database.run("DELETE FROM notes WHERE id % 4 = 0").await;
            if sleeps {
                api.evict(name).await;
            }
            quota(None).await;
            database.run(&format!("INSERT INTO plain VALUES (2, zeroblob({})); VACUUM", 2 * full)).await;
            let grown = size_of(&database).await;
            quota(Some(grown)).await;
            database.run("DELETE FROM notes WHERE id % 4 = 1").await;
            assert!(size_of(&database).await > grown);
        }
    });
}
