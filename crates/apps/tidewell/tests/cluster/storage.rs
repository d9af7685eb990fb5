//! What the store holds as databases age, branch and are deleted, and page servers under tight budgets.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, eventually};

use crate::start;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const SHORT_GRACE: [&str; 2] = ["--node-option", "page=--grace-ms=300"];

async fn create(api: &Api, name: &str, rows: u64) -> Database {
    api.post("databases", json!({"name": name, "history_ms": 1000})).await;
    let numbers =
        format!("WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {rows})");
    let fill = format!("{numbers} INSERT INTO t SELECT 0, randomblob(1000) FROM n");
    api.database(name).run(&format!("CREATE TABLE t (round, pad); {fill}")).await;
    api.database(name)
}

async fn overwrite(database: &Database, round: u64) {
    database.run(&format!("UPDATE t SET round = {round}, pad = randomblob(1000)")).await;
}

async fn assert_cold(api: &Api, name: &str, round: u64, rows: u64) {
    api.evict(name).await;
    let database = api.database(name);
    assert_eq!(database.rows("SELECT round, count(*) FROM t GROUP BY 1").await, json!([[round, rows]]));
    assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
}

/// The bytes of every database's objects.
async fn stored(cluster: &Cluster) -> u64 {
    let objects: Vec<_> = cluster.store().bucket().list(Some(&"db".into())).try_collect().await.unwrap();
    objects.iter().map(|object| object.size).sum()
}

/// Waits for a silence longer than the history window and the grace time together.
async fn due_work_ends(cluster: &Cluster) {
    eventually("the due work ends", async || {
        let before = cluster.store().requests().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.store().requests().await == before
    })
    .await;
}

#[tokio::test]
async fn an_idle_databases_history_expires_and_then_it_costs_nothing() {
    // With so small a log, each overwrite is a large transaction, whose uploads must go too.
    for flags in [&[][..], &["--log-disk-limit-mb", "16"]] {
        let cluster = start(&[&SHORT_GRACE, flags].concat()).await;
        let api = cluster.api();
        let shop = create(&api, "shop", 4000).await;
        let stray = format!("db/{}/0-0000000000000001", api.show("shop").await["id"].as_str().unwrap());
        cluster.store().bucket().put(&stray.into(), vec![0; 8 << 20].into()).await.unwrap();
        for round in 1..=6 {
            overwrite(&shop, round).await;
        }
        api.suspend("shop").await;
        let size = api.show("shop").await["size_bytes"].as_u64().unwrap();
        eventually("history and strays are deleted", async || stored(&cluster).await < size * 3 / 2).await;
        due_work_ends(&cluster).await;
        let refusal = api.call("POST", "databases/shop/restore", json!({"position": 2})).await;
        assert!(format!("{:?}", refusal.unwrap_err()).contains("history"));
        assert_cold(&api, "shop", 6, 4000).await;
    }
}

/// Changes a new database's window while its last upload is under way. Gives its oldest position as the call answers it,
/// and as it is shown just after the change.
async fn change_window_during_an_upload(cluster: &Cluster, from_ms: u64, to_ms: u64) -> [Value; 2] {
    let (api, store) = (cluster.api(), cluster.store());
    api.post("databases", json!({"name": "shop", "history_ms": from_ms})).await;
    api.database("shop").run("CREATE TABLE t (pad); INSERT INTO t VALUES (randomblob(500000))").await;
    store.set_faults(json!({"latency_ms": [3000, 3000]})).await;
    let change = async {
        eventually("the upload has begun", async || store.total("bytes_in").await > 400_000).await;
        // The call itself waits for the slow store, since it is answered once it is backed up.
        let in_force = async {
            eventually("it is in force", async || api.show("shop").await["history_ms"] == to_ms).await;
            let oldest = api.show("shop").await["oldest_position"].take();
            store.set_faults(json!({"latency_ms": [0, 0]})).await;
            oldest
        };
        let (changed, oldest) =
            tokio::join!(api.call("PATCH", "databases/shop", json!({"history_ms": to_ms})), in_force);
        [changed.unwrap()["oldest_position"].take(), oldest]
    };
    tokio::join!(api.suspend("shop"), change).1
}

#[tokio::test]
async fn a_window_that_is_shortened_during_an_upload_takes_effect() {
    let cluster = start(&SHORT_GRACE).await;
    change_window_during_an_upload(&cluster, DAY_MS, 0).await;
    eventually("history expires", async || cluster.api().show("shop").await["oldest_position"] == 2).await;
}

#[tokio::test]
async fn a_window_that_is_lengthened_during_an_upload_keeps_what_was_there() {
    let cluster = start(&SHORT_GRACE).await;
    let [answered, oldest] = change_window_during_an_upload(&cluster, 0, DAY_MS).await;
    assert_eq!(answered, oldest);
    assert_eq!(cluster.api().show("shop").await["oldest_position"], oldest);
    cluster.api().post("databases/shop/restore", json!({"position": oldest})).await;
}

#[tokio::test]
async fn a_chain_of_branches_outlives_its_ancestors_and_leaves_nothing() {
    let cluster = start(&SHORT_GRACE).await;
    let api = cluster.api();
    create(&api, "b0", 1000).await;
    for link in 1..=10 {
        let parent = format!("b{}", link - 1);
        api.database(&parent)
            .run(&format!("UPDATE t SET pad = randomblob(1000) WHERE rowid / 50 = {link}"))
            .await;
        let branch = json!({"name": format!("b{link}"), "history_ms": 1000, "from": {"database": parent}});
        api.post("databases", branch).await;
        overwrite(&api.database(&parent), link).await;
        api.suspend(&parent).await;
    }
    due_work_ends(&cluster).await;
    for link in 0..10 {
        assert_cold(&api, &format!("b{link}"), link + 1, 1000).await;
        api.erase(&format!("b{link}")).await;
    }
    assert_cold(&api, "b10", 0, 1000).await;
    api.erase("b10").await;
    eventually("every object is deleted", async || stored(&cluster).await == 0).await;
}

#[tokio::test]
async fn deleted_ancestors_keep_only_what_their_branches_can_read() {
    let cluster = start(&SHORT_GRACE).await;
    let api = cluster.api();
    create(&api, "b0", 2000).await;
    for link in 1..=20 {
        let (parent, child) = (format!("b{}", link - 1), format!("b{link}"));
        api.post("databases", json!({"name": child, "history_ms": 1000, "from": {"database": parent}})).await;
        // Only the parent can read this.
        overwrite(&api.database(&parent), 1).await;
        api.suspend(&parent).await;
        api.database(&child)
            .run(&format!("UPDATE t SET pad = randomblob(1000) WHERE rowid / 300 = {link} % 7"))
            .await;
        api.erase(&parent).await;
    }
    api.suspend("b20").await;
    let size = api.show("b20").await["size_bytes"].as_u64().unwrap();
    eventually("the ancestors are trimmed", async || stored(&cluster).await < 4 * size).await;
    due_work_ends(&cluster).await;
    assert_cold(&api, "b20", 0, 2000).await;

    overwrite(&api.database("b20"), 2).await;
    api.suspend("b20").await;
    let own = format!("db/{}/", api.show("b20").await["id"].as_str().unwrap());
    eventually("the last loan is given back", async || {
        let objects: Vec<_> = cluster.store().bucket().list(Some(&"db".into())).try_collect().await.unwrap();
        objects.iter().all(|object| object.location.as_ref().starts_with(&own))
    })
    .await;
    assert_cold(&api, "b20", 2, 2000).await;
}

#[tokio::test]
async fn ingest_stays_within_its_budget_while_uploads_are_stuck() {
    const BUDGET_MB: u64 = 32;
    let budget = format!("page=--ingest-mb={BUDGET_MB}");
    let cluster = start(&["--page-servers", "1", "--node-option", &budget]).await;
    let api = cluster.api();
    let names = ["a", "b", "c"];
    let databases = join_all(names.map(|name| create(&api, name, 500))).await;
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    for round in 1..=60 {
        join_all(databases.iter().map(|database| overwrite(database, round))).await;
    }
    let server = &cluster.names("page")[0];
    let held_mb = async || cluster.metric(server, "tidewell_page_ingest_bytes").await.unwrap() as u64 >> 20;
    eventually("the budget is in use", async || held_mb().await >= BUDGET_MB / 2).await;
    assert!(held_mb().await <= BUDGET_MB);
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    for name in names {
        assert_cold(&api, name, 60, 500).await;
    }
}

#[tokio::test]
async fn while_every_put_fails_uploads_wait_for_one_probe_and_then_all_go() {
    let cluster = start(&["--page-servers", "1", "--node-option", "page=--upload-age-ms=50"]).await;
    let (api, server) = (cluster.api(), &cluster.names("page")[0]);
    let names: Vec<_> = (0..20).map(|n| format!("db-{n}")).collect();
    let databases = futures::future::join_all(names.iter().map(|name| api.create(name))).await;
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    for database in &databases {
        database.run("CREATE TABLE t AS SELECT 7 AS x").await;
    }
    let all_wait = async || cluster.metric(server, "tidewell_page_uploads_waiting").await == Some(20.0);
    eventually("no database tries for itself", all_wait).await;

    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    for (database, name) in databases.iter().zip(&names) {
        api.evict(name).await;
        assert_eq!(database.value("SELECT x FROM t").await, 7);
    }
}
