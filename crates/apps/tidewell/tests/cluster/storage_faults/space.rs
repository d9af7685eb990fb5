//! What a database no longer needs leaves the store.

use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use super::{fill, id_of, random_file, stored_bytes};
use crate::start;

const SHORT_GRACE: [&str; 2] = ["--node-option", "page=--grace-ms=300"];

/// Runs a script on 12 MB of random rows, and waits until they take half of that.
async fn shrinks_after(script: &str) {
    let cluster = start(&SHORT_GRACE).await;
    let api = cluster.api();
    let shop = api.import("shop", random_file(12_000)).await.unwrap();
    api.call("PATCH", "databases/shop", json!({"history_ms": 1})).await.unwrap();
    shop.run(script).await;
    api.suspend("shop").await;
    // A checkpoint that ended before the suspend keeps an awake database's 75 s of history, unless the window shrinks.
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    let id = id_of(&cluster, "shop").await;
    eventually("the space comes back", async || stored_bytes(&cluster, &id).await < 6_000_000).await;
}

#[tokio::test]
async fn vacuum_frees_the_space_of_deleted_rows() {
    shrinks_after("DELETE FROM t; VACUUM").await;
}

#[tokio::test]
async fn values_that_are_overwritten_with_zeros_leave_the_store() {
    shrinks_after("UPDATE t SET x = zeroblob(1000)").await;
}

#[tokio::test]
async fn the_packs_of_uploads_whose_heads_were_refused_go_while_the_database_stays_awake() {
    let cluster =
        start(&[&SHORT_GRACE[..], &["--page-servers", "1", "--idle-timeout-ms", "600000"]].concat()).await;
    let (api, store, server) = (cluster.api(), cluster.store(), &cluster.names("page")[0]);
    let shop = api.create("shop").await;
    let id = id_of(&cluster, "shop").await;
    store
        .set_faults(json!({"put_error_rate": 1, "put_error_keys": id, "put_error_bytes_max": 1_000_000}))
        .await;
    let position = shop.run(&format!("CREATE TABLE t (x); {}", fill(7000, "randomblob(1000)"))).await;
    let failures = async || cluster.metric(server, "tidewell_page_upload_failures").await;
    eventually("uploads have failed", async || failures().await >= Some(2.0)).await;
    store.set_faults(json!({"put_error_rate": 0})).await;
    eventually("the store has only what the head needs", async || {
        let shown = api.show("shop").await;
        let needed = shown["head"]["stored_bytes"].as_u64().unwrap_or(0);
        shown["uploaded_position"] == position && stored_bytes(&cluster, &id).await < needed + 4_000_000
    })
    .await;
}

async fn restart_page_servers(cluster: &mut Cluster) {
    for name in cluster.names("page") {
        cluster.restart(&name).await;
    }
}

#[tokio::test]
async fn an_erased_parent_goes_though_its_branchs_page_server_restarts_after_the_last_expiry() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=2000"]).await;
    let api = cluster.api();
    api.import("parent", random_file(3000)).await.unwrap();
    let parent = id_of(&cluster, "parent").await;
    api.post("databases", json!({"name": "branch", "history_ms": 0, "from": {"database": "parent"}})).await;
    api.erase("parent").await;
    api.database("branch").run("UPDATE t SET x = randomblob(1001); VACUUM").await;
    api.suspend("branch").await;
    // After each of the first visits, well within the grace time for which a loan's return waits.
    let mut seen = json!(null);
    for _ in 0..3 {
        eventually("a visit has ended", async || {
            let shown = api.show("branch").await;
            shown["page_server"].is_null() && std::mem::replace(&mut seen, shown["head"].clone()) != seen
        })
        .await;
        restart_page_servers(&mut cluster).await;
        if seen["due"].is_null() {
            break;
        }
    }
    eventually("the parent's objects are gone", async || stored_bytes(&cluster, &parent).await == 0).await;
    assert_eq!(api.database("branch").value("SELECT sum(length(hex(x))) / 2 FROM t").await, 3_003_000);
}

#[tokio::test]
async fn a_large_transaction_commits_without_the_catalog_and_its_upload_goes_afterwards() {
    let cluster = start(&[&SHORT_GRACE[..], &["--log-disk-limit-mb", "16"]].concat()).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let (id, members) = (id_of(&cluster, "shop").await, cluster.names("catalog"));
    members.iter().for_each(|name| cluster.pause(name));
    shop.run(&fill(6000, "randomblob(1000)")).await;
    members.iter().for_each(|name| cluster.resume(name));
    api.wait_until_healthy().await;
    api.evict("shop").await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    eventually("the upload is deleted", async || stored_bytes(&cluster, &id).await < 9_000_000).await;
    assert_eq!(shop.value("SELECT count(hex(x)) FROM t").await, 6000);
}

/// An open bug.
#[tokio::test]
#[should_panic(expected = "it is stored twice")]
async fn a_vacuum_that_moves_no_row_stores_little() {
    let cluster = start(&[]).await;
    let shop = cluster.api().import("shop", random_file(4000)).await.unwrap();
    let id = id_of(&cluster, "shop").await;
    let before = stored_bytes(&cluster, &id).await;
    shop.run("DELETE FROM t WHERE rowid > 3960; VACUUM").await;
    cluster.api().evict("shop").await;
    assert!(stored_bytes(&cluster, &id).await < before * 3 / 2, "it is stored twice");
}
