//! Ways in which systems of this kind have failed, tried on this one. Each ends by reading back from cold.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use tidewell_testkit::{Api, Cluster, Database, eventually};
use tokio::process::Command;

use crate::{fails, start, succeeds};

/// Adds 200 rows of about 500 bytes, which carry `mark`.
async fn add(database: &Database, mark: u64) {
    let rows = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 200)";
    let insert = format!("{rows} INSERT INTO t SELECT {mark}, randomblob(500) FROM n");
    database.run(&format!("CREATE TABLE IF NOT EXISTS t (mark, pad); {insert}")).await;
}

async fn holds_from_cold(api: &Api, name: &str, marks: impl IntoIterator<Item = u64>) {
    api.evict(name).await;
    let expected: Vec<_> = marks.into_iter().map(|mark| [mark, 200]).collect();
    assert_eq!(api.database(name).rows("SELECT mark, count(*) FROM t GROUP BY mark").await, json!(expected));
    assert_eq!(api.database(name).value("PRAGMA integrity_check").await, "ok");
}

async fn node_of(api: &Api, name: &str, pointer: &str) -> String {
    api.show(name).await.pointer(pointer).unwrap().as_str().unwrap().into()
}

/// A database's keys, the smallest object first.
async fn keys_of(cluster: &Cluster, name: &str) -> Vec<Path> {
    let shown = cluster.api().show(name).await;
    let mut objects: Vec<_> = cluster.store().bucket().list(None).try_collect().await.unwrap();
    objects.retain(|object| object.location.as_ref().contains(shown["id"].as_str().unwrap()));
    objects.sort_by_key(|object| object.size);
    assert!(!objects.is_empty());
    objects.into_iter().map(|object| object.location).collect()
}

#[tokio::test]
async fn a_wiped_log_node_is_not_believed_when_it_has_nothing() {
    let mut cluster = start(&["--log-nodes", "5"]).await;
    let api = cluster.api();
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    let shop = api.create("shop").await;
    add(&shop, 1).await;
    let shown = api.show("shop").await;
    let name = |pointer| shown.pointer(pointer).unwrap().as_str().unwrap();
    let [missed, wiped, delayed] = ["/log_nodes/0", "/log_nodes/1", "/log_nodes/2"].map(name);
    cluster.pause(name("/page_server"));
    cluster.pause(missed);
    add(&shop, 2).await;
    cluster.pause(delayed);
    for node in [name("/compute"), name("/page_server"), missed] {
        cluster.kill(node).await;
    }
    cluster.wipe(wiped).await;
    for node in [wiped, missed, name("/page_server")] {
        cluster.restart(node).await;
    }
    let early =
        tokio::time::timeout(Duration::from_secs(5), shop.execute("SELECT max(mark) FROM t", &[])).await;
    if let Ok(Ok(answer)) = early {
        assert_eq!(answer.rows, json!([[2]]));
    }
    cluster.resume(delayed);
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    holds_from_cold(&api, "shop", [1, 2]).await;
}

#[tokio::test]
async fn failed_uploads_and_a_store_outage_leave_no_hole() {
    let mut cluster = start(&[]).await;
    let (api, store) = (cluster.api(), cluster.store());
    let shop = api.create("shop").await;
    for mark in 0..6 {
        store.set_faults(json!({"error_rate": 0.3})).await;
        add(&shop, mark).await;
        api.suspend("shop").await;
    }
    add(&shop, 6).await;
    shop.run("PRAGMA integrity_check").await;
    cluster.kill("store-1").await;
    add(&shop, 7).await;
    cluster.restart("store-1").await;
    api.suspend("shop").await;
    for node in ["log", "page"].map(|role| cluster.names(role)).concat() {
        cluster.wipe(&node).await;
        cluster.restart(&node).await;
    }
    api.wait_until_healthy().await;
    assert!(succeeds(&mut cluster.command(&["check", "shop"])).await.contains("1600 rows"));
    holds_from_cold(&api, "shop", 0..8).await;
}

#[tokio::test]
async fn swapped_cut_or_missing_objects_are_refused_and_named() {
    let cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    for (name, mark) in [("other", 2), ("swapped", 3), ("cut", 4), ("missing", 5)] {
        add(&api.create(name).await, mark).await;
        api.evict(name).await;
    }
    for (from, to) in keys_of(&cluster, "other").await.iter().zip(keys_of(&cluster, "swapped").await) {
        bucket.copy(from, &to).await.unwrap();
    }
    for key in keys_of(&cluster, "cut").await {
        let bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap();
        bucket.put(&key, bytes.slice(..bytes.len() / 2).into()).await.unwrap();
    }
    for key in keys_of(&cluster, "missing").await {
        bucket.delete(&key).await.unwrap();
    }
    let refused = async |name| {
        api.database(name).execute("SELECT sum(mark) FROM t", &[]).await.unwrap_err();
        api.export(name).await.unwrap_err();
        fails(&mut cluster.command(&["check", name]), api.show(name).await["id"].as_str().unwrap()).await;
    };
    tokio::join!(refused("swapped"), refused("cut"), refused("missing"));
    holds_from_cold(&api, "other", [2]).await;
    assert!(api.healthy(None).await);
}

#[tokio::test]
async fn a_node_put_back_on_an_older_folder_publishes_nothing_old() {
    let mut cluster = start(&["--log-nodes", "3", "--page-servers", "1", "--computes", "1"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let names = ["catalog-1", "catalog-2", "log-1", "page-1", "compute-1"];
    for (round, name) in (0..).zip(names) {
        let (folder, copy) = (cluster.node(name).data_dir, cluster.dir().join("older"));
        add(&shop, 3 * round).await;
        cluster.pause(name);
        succeeds(Command::new("cp").arg("-a").args([&folder, &copy])).await;
        cluster.resume(name);
        add(&shop, 3 * round + 1).await;
        api.suspend("shop").await;
        add(&shop, 3 * round + 2).await;
        cluster.wipe(name).await;
        std::fs::rename(copy, folder).unwrap();
        cluster.restart(name).await;
        api.wait_until_healthy().await;
        holds_from_cold(&api, "shop", 0..3 * round + 3).await;
    }
}

#[tokio::test]
async fn a_paused_page_server_and_catalog_leader_do_no_harm_when_they_resume() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.post("databases", json!({"name": "shop", "history_ms": 1000})).await;
    let shop = api.database("shop");
    add(&shop, 0).await;
    api.suspend("shop").await;
    add(&shop, 1).await;
    let zombies = [node_of(&api, "shop", "/page_server").await, cluster.catalog_leader().await];
    zombies.iter().for_each(|name| cluster.pause(name));
    for mark in 2..6 {
        api.suspend("shop").await;
        add(&shop, mark).await;
        shop.run("UPDATE t SET pad = randomblob(500)").await;
    }
    zombies.iter().for_each(|name| cluster.resume(name));
    api.wait_until_healthy().await;
    for mark in 6..9 {
        add(&shop, mark).await;
        holds_from_cold(&api, "shop", 0..=mark).await;
    }
    succeeds(&mut cluster.command(&["check", "shop"])).await;
}

#[tokio::test]
async fn an_idle_branch_outlives_its_parent_being_overwritten_and_deleted() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    api.post("databases", json!({"name": "parent", "history_ms": 1000})).await;
    let parent = api.database("parent");
    add(&parent, 1).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    add(&api.database("branch"), 2).await;
    api.evict("branch").await;
    for _ in 0..12 {
        parent.run("UPDATE t SET mark = mark + 10, pad = randomblob(500)").await;
        api.suspend("parent").await;
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
    api.erase("parent").await;
    cluster.stop().await;
    cluster.start_again().await;
    holds_from_cold(&api, "branch", [1, 2]).await;
}

#[tokio::test]
async fn a_frozen_replica_catches_up_and_never_mixes_positions() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.post("databases", json!({"name": "shop", "history_ms": 1000})).await;
    let shop = api.database("shop");
    add(&shop, 2).await;
    shop.replica(Some(2)).run("SELECT 1").await;
    let primary = node_of(&api, "shop", "/compute").await;
    let frozen = cluster.names("compute").into_iter().find(|name| *name != primary).unwrap();
    cluster.pause(&frozen);
    for _ in 0..10 {
        shop.run("UPDATE t SET mark = mark + 1, pad = randomblob(500)").await;
        api.suspend("shop").await;
    }
    cluster.resume(&frozen);
    eventually("the replica has caught up", async || {
        let Ok(answer) = shop.replica(None).execute("SELECT DISTINCT mark FROM t", &[]).await else {
            return false;
        };
        assert_eq!(answer.rows, json!([[answer.position]]));
        answer.position == 12
    })
    .await;
    holds_from_cold(&api, "shop", [12]).await;
}

#[tokio::test]
async fn a_transaction_that_the_server_ended_commits_none_of_its_rows() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    add(&shop, 1).await;
    for cause in ["another writer waited", "suspended", "the compute died"] {
        let mut stream = shop.stream();
        stream.rows("BEGIN").await;
        stream.rows("INSERT INTO t VALUES (2, NULL)").await;
        match cause {
            "another writer waited" => drop(shop.run("UPDATE t SET pad = random()").await),
            "suspended" => api.suspend("shop").await,
            _ => cluster.kill(&node_of(&api, "shop", "/compute").await).await,
        }
        for sql in ["INSERT INTO t VALUES (3, NULL)", "INSERT INTO t VALUES (4, NULL)", "COMMIT"] {
            let failure = stream.execute(sql, &[]).await.expect_err(cause);
            assert_eq!(
                (failure.status, &*failure.code),
                (200, "TRANSACTION_ABORTED"),
                "{cause}: {failure:?}"
            );
        }
        assert_eq!(stream.rows("SELECT count(*) FROM t").await, json!([[200]]));
    }
    holds_from_cold(&api, "shop", [1]).await;
}

#[tokio::test]
async fn foreign_keys_stay_off_across_a_suspend_and_constraints_speak_as_sqlite_does() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id UNIQUE REFERENCES parent ON DELETE CASCADE);
        INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)").await;
    let mut stream = shop.stream();
    stream.rows("PRAGMA foreign_keys = OFF").await;
    api.evict("shop").await;
    let rebuild =
        "BEGIN; CREATE TABLE new (id INTEGER PRIMARY KEY, more); INSERT INTO new SELECT id, 0 FROM parent;
        DROP TABLE parent; ALTER TABLE new RENAME TO parent; COMMIT";
    for sql in rebuild.split(';') {
        stream.rows(sql).await;
    }
    api.evict("shop").await;
    assert_eq!(shop.rows("SELECT * FROM child").await, json!([[1]]));

    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": "INSERT INTO child VALUES (1)"}}]});
    let answer = Api::send(api.request("POST", "/db/shop/v2/pipeline").json(&body)).await.unwrap();
    let error = answer.json::<serde_json::Value>().await.unwrap()["results"][0]["error"].take();
    assert!(error["message"].as_str().unwrap().contains("UNIQUE constraint failed: child.id"), "{error}");
    assert_eq!([&error["code"], &error["extended_code"]], ["SQLITE_CONSTRAINT", "SQLITE_CONSTRAINT_UNIQUE"]);
}

/// Writes 100 KB at a time until a write is refused or stalls, and gives how many were acknowledged.
async fn write_until_stopped(database: &Database) -> u64 {
    database.run("CREATE TABLE big (pad)").await;
    for acknowledged in 0..3000 {
        let insert = database.execute("INSERT INTO big VALUES (randomblob(100000))", &[]);
        match tokio::time::timeout(Duration::from_secs(4), insert).await {
            Ok(Ok(_)) => continue,
            Ok(Err(failure)) => assert_eq!(failure.code, "OVERLOADED", "{failure:?}"),
            Err(_stalled) => {}
        }
        return acknowledged;
    }
    panic!("300 MB were acknowledged with nowhere to go");
}

#[tokio::test]
async fn one_database_whose_uploads_always_fail_does_not_stop_its_neighbours() {
    let cluster = start(&["--log-nodes", "3", "--page-servers", "1", "--log-disk-limit-mb", "16"]).await;
    let api = cluster.api();
    let (cursed, neighbour) = (api.create("cursed").await, api.create("neighbour").await);
    cluster
        .store()
        .set_faults(json!({"put_error_rate": 1, "put_error_keys": api.show("cursed").await["id"]}))
        .await;
    let acknowledged = write_until_stopped(&cursed).await;
    // Twice the log's whole budget.
    for mark in 0..320 {
        add(&neighbour, mark).await;
    }
    holds_from_cold(&api, "neighbour", 0..320).await;
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    api.evict("cursed").await;
    assert!(
        (0..=1).contains(&(cursed.value("SELECT count(*) FROM big").await.as_u64().unwrap() - acknowledged))
    );
}

#[tokio::test]
async fn log_disks_that_filled_while_the_store_was_down_recover_unaided() {
    let mut cluster = start(&["--log-nodes", "3", "--log-disk-limit-mb", "8"]).await;
    let api = cluster.api();
    let names: Vec<_> = (0..12).map(|number| format!("db-{number}")).collect();
    let databases = join_all(names.iter().map(|name| api.create(name))).await;
    cluster.kill("store-1").await;
    let counts = join_all(databases.iter().map(write_until_stopped)).await;
    for name in cluster.names("log") {
        let used = succeeds(Command::new("du").arg("-sk").arg(cluster.node(&name).data_dir)).await;
        assert!(used.split('\t').next().unwrap().parse::<u64>().unwrap() <= 8 << 10, "{used}");
        cluster.restart(&name).await;
    }
    cluster.restart("store-1").await;
    for (name, acknowledged) in names.iter().zip(counts) {
        let database = api.database(name);
        eventually("it takes writes again", async || {
            database.script("CREATE TABLE IF NOT EXISTS after (n)").await.is_ok()
        })
        .await;
        add(&database, 1).await;
        holds_from_cold(&api, name, [1]).await;
        assert!(
            (0..=1).contains(
                &(database.value("SELECT count(*) FROM big").await.as_u64().unwrap() - acknowledged)
            )
        );
    }
}
