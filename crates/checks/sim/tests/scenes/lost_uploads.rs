//! A catalog is rebuilt from a store that lacks some of what was uploaded to it.

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, eventually};

use crate::{api, keys, play_without_detours};

/// Eight of these are enough for a pack, and too few to be uploaded unasked.
const ROW_BYTES: u64 = 150_000;

/// A deletion waits for the backup, even one of nothing.
pub async fn back_up(api: &Api) {
    assert_eq!(api.call("DELETE", "databases/nothing", Value::Null).await.unwrap_err().status, 404);
}

/// Starts these nodes, which are dead, with empty disks for the catalog.
pub async fn rebuild(lab: &Lab, nodes: &[NodeId]) {
    lab.role("catalog").into_iter().for_each(|member| lab.wipe(member));
    lab.set_rebuilding(true);
    for node in nodes {
        lab.start_node(*node).await;
    }
    lab.set_rebuilding(false);
    eventually("it serves", async || api(lab, 0).call("GET", "databases", Value::Null).await.is_ok()).await;
}

async fn copy_bucket(lab: &Lab) -> Vec<(Path, PutPayload)> {
    let mut objects = Vec::new();
    for key in keys(lab, "").await {
        let bytes = lab.bucket().get(&key).await.unwrap().bytes().await.unwrap();
        objects.push((key, bytes.into()));
    }
    objects
}

async fn put_back(lab: &Lab, old_bucket: Vec<(Path, PutPayload)>) {
    for key in keys(lab, "").await {
        lab.bucket().delete(&key).await.unwrap();
    }
    for (key, bytes) in old_bucket {
        lab.bucket().put(&key, bytes).await.unwrap();
    }
}

#[test]
fn page_servers_that_have_erased_databases_serve_them_after_a_rebuild_on_an_old_copy() {
    play_without_detours(&["page=--grace-ms=100"], async |scene| {
        let (lab, api, members) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("catalog"));
        let names = Vec::from_iter((0..8).map(|number| format!("shop-{number}")));
        for name in &names {
            api.create(name).await.run("CREATE TABLE t AS SELECT 7 AS x").await;
            api.evict(name).await;
        }
        // Until nothing more is written or deleted.
        sleep_ms(5000).await;
        back_up(&api).await;
        let old_bucket = copy_bucket(lab).await;
        for name in &names {
            api.erase(name).await;
        }
        // Until their last listings are over.
        sleep_ms(20_000).await;
        members.iter().for_each(|member| lab.kill(*member));
        put_back(lab, old_bucket).await;
        rebuild(lab, &members).await;
        scene.heal().await;
        for name in &names {
            assert_eq!(api.database(name).value("SELECT x FROM t").await, 7);
        }
    });
}

#[test]
fn a_log_node_that_misses_a_rebuild_keeps_the_commits_at_positions_that_are_given_out_again() {
    play_without_detours(
        &["compute=--idle-timeout-ms=600000", "page=--upload-age-ms=60000"],
        async |scene| {
            let (lab, api) = (&scene.lab, api(&scene.lab, 0));
            let logs = lab.role("log");
            let [absent, second, third, spare] = logs[..] else { panic!("there are four log nodes") };
            api.post(&format!("nodes/{}/drain", lab.names(&[spare])), json!({})).await;
            let shop = api.create("shop").await;
            shop.run("CREATE TABLE t (x)").await;
            api.evict("shop").await;
            back_up(&api).await;
            let old_bucket = copy_bucket(lab).await;

            for _ in 0..20 {
                shop.run("INSERT INTO t VALUES ('lost with the bucket')").await;
            }
            eventually("it is uploaded", async || api.show("shop").await["uploaded_position"] == 21).await;
            // This record keeps the database known to the log nodes.
            shop.run("INSERT INTO t VALUES ('lost with the bucket')").await;
            sleep_ms(500).await;
            lab.pause(absent);
            let stopped = ["catalog", "page", "compute", "gateway"].map(|role| lab.role(role)).concat();
            stopped.iter().for_each(|node| lab.kill(*node));
            put_back(lab, old_bucket).await;
            rebuild(lab, &stopped).await;
            scene.heal().await;

            assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
            let compute = lab.named(&api.compute_of("shop").await).unwrap();
            let members = api.show("shop").await["log_nodes"].take();
            assert!(members.as_array().unwrap().contains(&json!(lab.names(&[absent]))), "{members}");
            // The commit is on two nodes alone, for long enough that each reads the row.
            lab.role("page").into_iter().for_each(|node| lab.kill(node));
            lab.network.cut(&[compute], &[third]);
            shop.run("INSERT INTO t VALUES ('acknowledged')").await;
            lab.kill(compute);
            lab.network.reset(compute);
            lab.role("compute").into_iter().for_each(|node| lab.kill(node));
            sleep_ms(30_000).await;
            lab.wipe(second);
            scene.heal().await;
            assert_eq!(shop.rows("SELECT x FROM t").await, json!([["acknowledged"]]));
        },
    );
}

/// The head lands, is never recorded, and has none of the objects that its upload was to add.
async fn rebuild_beside_a_bare_head(lab: &Lab, has_head: bool, is_backed_up: bool) {
    let api = api(lab, 0);
    lab.store_faults(json!({"error_rate": 0.0})).await;
    if !is_backed_up {
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup"})).await;
    }
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    if has_head {
        api.evict("shop").await;
    }
    for _ in 0..8 {
        shop.run(&format!("INSERT INTO t VALUES (randomblob({ROW_BYTES}))")).await;
    }
    let read = "SELECT count(*), sum(length(hex(x))), max(hex(substr(x, -8))) FROM t";
    let written = shop.rows(read).await;
    let folder = format!("db/{}", api.show("shop").await["id"].as_str().unwrap());
    let before = keys(lab, &folder).await;
    lab.store_faults(json!({"latency_ms": [1000, 1000]})).await;
    let stopped = ["catalog", "page", "compute", "gateway"].map(|role| lab.role(role)).concat();
    let lose_the_catalog = async {
        sleep_ms(700).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        sleep_ms(10_000).await;
        stopped.iter().for_each(|node| lab.kill(*node));
    };
    _ = tokio::join!(api.call("POST", "databases/shop/suspend", json!({})), lose_the_catalog);
    lab.store_faults(json!({"latency_ms": [0, 10], "put_error_rate": 0.0})).await;
    let mut held_bytes = 0.0;
    for node in lab.role("log") {
        held_bytes += lab.metric(node, "tidewell_log_live_bytes").await.unwrap();
    }
    assert!(held_bytes > 3.0 * 8.0 * ROW_BYTES as f64, "an upload was recorded: {held_bytes}");
    let mut added = Vec::new();
    for key in keys(lab, &folder).await.into_iter().filter(|key| !before.contains(key)) {
        added.push((lab.bucket().head(&key).await.unwrap().size, key));
    }
    added.sort();
    assert!(added.len() >= 2, "the upload has a head and a pack: {added:?}");
    for (_, key) in &added[1..] {
        lab.bucket().delete(key).await.unwrap();
    }

    rebuild(lab, &stopped).await;
    assert_eq!(shop.rows(read).await, written);
    api.evict("shop").await;
    assert_eq!(shop.rows(read).await, written);
}

const UNHURRIED: &[&str] = &["page=--upload-age-ms=60000"];

#[test]
fn a_head_without_its_packs_is_passed_over_for_the_one_before() {
    play_without_detours(UNHURRIED, async |scene| rebuild_beside_a_bare_head(&scene.lab, true, true).await);
}

#[test]
fn a_first_head_without_its_packs_is_passed_over_for_the_log() {
    play_without_detours(UNHURRIED, async |scene| rebuild_beside_a_bare_head(&scene.lab, false, true).await);
}

#[test]
fn a_first_head_without_its_packs_is_passed_over_though_the_backup_lacks_its_database() {
    play_without_detours(UNHURRIED, async |scene| rebuild_beside_a_bare_head(&scene.lab, false, false).await);
}
