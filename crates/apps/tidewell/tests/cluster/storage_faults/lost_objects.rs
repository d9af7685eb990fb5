//! An object is missing or damaged, and all that doesn't need it goes on.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde_json::{Value, json};
use tidewell_core::Timestamp;
use tidewell_testkit::{Cluster, Database, eventually};

use super::{fill, id_of, objects, random_file, stored_bytes};
use crate::{sqlite_file, start};

async fn flip_a_bit(cluster: &Cluster, key: &Path, at: impl Fn(usize) -> usize) {
    let bucket = cluster.store().bucket();
    let mut bytes = bucket.get(key).await.unwrap().bytes().await.unwrap().to_vec();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    bucket.put(key, bytes.into()).await.unwrap();
}

async fn delete_those_that_start_with(cluster: &Cluster, name: &str, magic: &[u8]) -> usize {
    let (bucket, mut count) = (cluster.store().bucket(), 0);
    for object in objects(cluster, &id_of(cluster, name).await).await {
        if bucket.get_range(&object.location, 0..4).await.is_ok_and(|start| start == magic) {
            bucket.delete(&object.location).await.unwrap();
            count += 1;
        }
    }
    count
}

#[tokio::test]
async fn a_restore_to_damaged_history_is_refused_and_uploads_go_on() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.import("shop", random_file(3000)).await.unwrap();
    let pack = objects(&cluster, &id_of(&cluster, "shop").await).await.remove(0).location;
    let target = shop.run("UPDATE t SET x = randomblob(1000) WHERE rowid % 2").await;
    shop.run(&format!("DELETE FROM t; VACUUM; {}", fill(3000, "randomblob(1000)"))).await;
    api.evict("shop").await;
    cluster.store().bucket().delete(&pack).await.unwrap();

    let refusal = api.call("POST", "databases/shop/restore", json!({"position": target})).await.unwrap_err();
    assert_eq!(refusal.code, "DAMAGED");
    shop.run("INSERT INTO t VALUES (1)").await;
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT count(hex(x)) FROM t").await, 3001);
}

#[tokio::test]
async fn a_second_restore_to_one_position_is_refused_if_its_history_was_damaged_meanwhile() {
    let options = ["--idle-timeout-ms", "600000", "--node-option", "page=--upload-age-ms=200"];
    let cluster = start(&[&options[..], &["--page-servers", "1"]].concat()).await;
    let (api, rows) = (cluster.api(), fill(1500, "randomblob(500), randomblob(450)"));
    let table = format!("CREATE TABLE t (x, y); {rows}");
    let shop = api.import("shop", sqlite_file(&format!("CREATE TABLE u (x); {table}"))).await.unwrap();
    let pack = objects(&cluster, &id_of(&cluster, "shop").await).await.remove(0).location;
    let target = json!({"position": shop.run("UPDATE t SET x = randomblob(500)").await});
    shop.run(&format!("DROP TABLE t; VACUUM; {table}")).await;
    api.evict("shop").await;
    api.post("databases/shop/restore", target.clone()).await;
    let position = shop.run("INSERT INTO u VALUES (1)").await;
    eventually("it is uploaded", async || api.show("shop").await["uploaded_position"] == position).await;
    flip_a_bit(&cluster, &pack, |length| length / 2).await;

    assert_eq!(api.call("POST", "databases/shop/restore", target).await.unwrap_err().code, "DAMAGED");
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT x FROM u").await, 1);
}

/// Commits `later` before a checkpoint finds a damaged block, and restores to a position that needs none of that block.
/// Gives the restore's position.
async fn restore_after_damage(later: &str, ingest_mb: u32) -> (Cluster, Value) {
    let memory = ["--node-option", &format!("page=--ingest-mb={ingest_mb}")];
    let options = ["--idle-timeout-ms", "600000", "--node-option", "page=--upload-age-ms=200"];
    let mut cluster =
        start(&[&options[..], &memory, &["--page-servers", "1", "--log-disk-limit-mb", "64"]].concat()).await;
    let (api, server) = (cluster.api(), cluster.names("page").remove(0));
    let shop = api.create("shop").await;
    let sound = shop.run("CREATE TABLE t (x, y); CREATE TABLE u (x); INSERT INTO u VALUES (1)").await;
    api.evict("shop").await;
    shop.run(&fill(4000, "randomblob(500), randomblob(450)")).await;
    api.evict("shop").await;
    shop.rows("SELECT count(hex(x)), (SELECT count(*) FROM u) FROM t").await;
    let bucket = cluster.store().bucket();
    for object in objects(&cluster, &id_of(&cluster, "shop").await).await {
        if object.size > 2_000_000 && bucket.get_range(&object.location, 0..4).await.unwrap() != b"TWch"[..] {
            flip_a_bit(&cluster, &object.location, |length| length / 2).await;
        }
    }
    // The scan may have left a sound copy of the block on its disk.
    cluster.wipe(&server).await;
    shop.run("UPDATE t SET x = randomblob(500)").await;
    shop.run(later).await;
    cluster.restart(&server).await;
    api.wait_until_healthy().await;
    let failures = async || cluster.metric(&server, "tidewell_page_upload_failures").await.unwrap_or(0.0);
    eventually("a checkpoint has met the damage", async || failures().await >= 1.0).await;

    let position = api.post("databases/shop/restore", json!({"position": sound})).await["position"].take();
    (cluster, position)
}

async fn restore_past_damage(later: &str, ingest_mb: u32) {
    let (cluster, position) = restore_after_damage(later, ingest_mb).await;
    let api = cluster.api();
    eventually("it is uploaded", async || api.show("shop").await["uploaded_position"] == position).await;
    api.evict("shop").await;
    assert_eq!(api.database("shop").rows("SELECT x FROM u").await, json!([[1]]));
}

#[tokio::test]
async fn a_restore_gets_past_a_damaged_block_despite_later_commits() {
    restore_past_damage("INSERT INTO u VALUES (2)", 640).await;
}

#[tokio::test]
async fn a_restore_gets_past_a_damaged_block_despite_a_later_large_transaction() {
    restore_past_damage("INSERT INTO u VALUES (randomblob(20000000))", 640).await;
}

#[tokio::test]
async fn a_restore_gets_past_a_damaged_block_despite_a_transaction_larger_than_memory() {
    restore_past_damage("INSERT INTO u VALUES (randomblob(20000000))", 64).await;
}

#[tokio::test]
async fn history_whose_volume_is_missing_expires_and_uploads_go_on() {
    let cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    eventually("a volume is made, and lost", async || {
        // Each ends an epoch.
        for _ in 0..20 {
            shop.run("INSERT INTO t VALUES (1)").await;
            api.post("databases/shop/restore", json!({"position": 1})).await;
        }
        api.evict("shop").await;
        delete_those_that_start_with(&cluster, "shop", b"TWlg").await > 0
    })
    .await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    let position = shop.run("INSERT INTO t VALUES (2)").await;
    api.evict("shop").await;
    let id = id_of(&cluster, "shop").await;
    eventually("the history has gone", async || {
        api.show("shop").await["oldest_position"] == position && objects(&cluster, &id).await.len() <= 4
    })
    .await;
    assert_eq!(shop.rows("SELECT x FROM t").await, json!([[2]]));
}

#[tokio::test]
async fn a_copy_does_without_missing_signposts() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let rows = fill(12_000, "hex(randomblob(8)), randomblob(450)");
    api.import("shop", sqlite_file(&format!("CREATE TABLE t (k TEXT UNIQUE, v); {rows}"))).await.unwrap();
    assert_eq!(delete_those_that_start_with(&cluster, "shop", b"TWg1").await, 1);
    api.post("databases", json!({"name": "copy", "from": {"database": "shop", "copy": true}})).await;
    assert_eq!(api.database("copy").value("SELECT count(hex(v)) FROM t").await, 12_000);
}

#[tokio::test]
async fn a_checkpoint_that_keeps_meeting_a_damaged_block_leaves_nothing_and_the_records_are_uploaded() {
    let mut cluster = start(&["--page-servers", "1", "--node-option", "page=--grace-ms=300"]).await;
    let (api, server) = (cluster.api(), cluster.names("page").remove(0));
    let rows = fill(70_000, "randomblob(400), randomblob(550)");
    let shop = api.import("shop", sqlite_file(&format!("CREATE TABLE t (x, y); {rows}"))).await.unwrap();
    shop.rows("SELECT count(hex(x)) FROM t").await;
    let id = id_of(&cluster, "shop").await;
    let pack = objects(&cluster, &id).await.remove(0);
    flip_a_bit(&cluster, &pack.location, |length| length / 10 * 9).await;
    // Its disk has a sound copy of the block.
    cluster.wipe(&server).await;
    cluster.restart(&server).await;
    api.wait_until_healthy().await;

    let position = shop.run("UPDATE t SET x = randomblob(400)").await;
    let failures = async || cluster.metric(&server, "tidewell_page_upload_failures").await.unwrap_or(0.0);
    _ = api.call("GET", "databases/shop/commit", json!(null)).await;
    eventually("the checkpoint has failed twice", async || failures().await >= 2.0).await;
    eventually("the store has only the pack and the records", async || {
        let shown = api.show("shop").await;
        let needed = shown["head"]["stored_bytes"].as_u64().unwrap();
        // What the caches had of the damaged pack is saved beside it.
        let saved = objects(&cluster, &id)
            .await
            .into_iter()
            .filter(|it| it.location.as_ref().starts_with(&format!("{}.saved/", pack.location)));
        let saved = saved.map(|it| it.size).sum::<u64>().min(pack.size);
        shown["uploaded_position"] == position
            && stored_bytes(&cluster, &id).await < needed + saved + (4 << 20)
    })
    .await;
}

#[tokio::test]
async fn a_database_whose_uploads_fail_leaves_memory_for_its_neighbours() {
    const ROW: &str = "INSERT OR REPLACE INTO t (rowid, x) VALUES (1, randomblob(1000000))";
    let options = ["page=--ingest-mb=32", "page=--upload-age-ms=200", "gateway=--hold-ms=2000"];
    let flags = options.map(|option| ["--node-option", option]).concat();
    let cluster = start(&[&flags[..], &["--page-servers", "1"]].concat()).await;
    let api = cluster.api();
    let hurt = api.import("hurt", sqlite_file("CREATE TABLE t (x)")).await.unwrap();
    let faults = json!({"put_error_rate": 1.0, "put_error_keys": id_of(&cluster, "hurt").await});
    cluster.store().set_faults(faults).await;
    for _ in 0..32 {
        hurt.run(ROW).await;
    }
    api.call("POST", "databases", json!({"name": "branch", "from": {"database": "hurt"}})).await.unwrap_err();

    let sound = api.create("sound").await;
    let position = sound.run(&format!("CREATE TABLE t (x); {}", [ROW; 20].join(";"))).await;
    eventually("it is uploaded", async || api.show("sound").await["uploaded_position"] == position).await;
}

/// Gives the head that it has damaged, and two positions, of which only that head's ledger lists the first.
async fn with_a_damaged_ledger(cluster: &Cluster) -> (Database, Path, [u64; 2]) {
    let api = cluster.api();
    let shop = api.import("shop", random_file(300)).await.unwrap();
    let old = shop.run("INSERT INTO t VALUES (1)").await;
    let last = shop.run(&format!("DELETE FROM t; {}", fill(400, "randomblob(1000)"))).await;
    api.evict("shop").await;
    let head = api.show("shop").await["head"]["object"]["key"].as_str().unwrap().into();
    flip_a_bit(cluster, &head, |length| length - 30).await;
    (shop, head, [old, last])
}

#[tokio::test]
async fn a_database_whose_ledger_is_damaged_uploads_its_commits_and_keeps_its_history() {
    let cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    let (shop, head, [old, last]) = with_a_damaged_ledger(&cluster).await;
    let restore =
        async |position| api.call("POST", "databases/shop/restore", json!({"position": position})).await;
    let position = shop.run(&fill(200, "randomblob(1000)")).await;
    api.evict("shop").await;
    assert_eq!(api.show("shop").await["uploaded_position"], position);
    assert_eq!(restore(old).await.unwrap_err().code, "DAMAGED");
    restore(last).await.unwrap();
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT count(hex(x)) FROM t").await, 400);

    flip_a_bit(&cluster, &head, |length| length - 30).await;
    restore(old).await.unwrap();
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT count(hex(x)) FROM t").await, 301);
}

#[tokio::test]
async fn damaged_history_that_a_branch_holds_lets_its_database_rest_until_the_branch_goes() {
    let cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    let ((shop, ..), id) = (with_a_damaged_ledger(&cluster).await, id_of(&cluster, "shop").await);
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;
    shop.run("DELETE FROM t; VACUUM; INSERT INTO t VALUES (randomblob(200000))").await;
    api.evict("shop").await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    let in_an_hour = Timestamp::now().0 + 3_600_000;
    eventually("no visit is due soon", async || {
        api.show("shop").await["head"]["due"].as_u64() > Some(in_an_hour)
    })
    .await;
    assert_eq!(api.database("branch").value("SELECT count(hex(x)) FROM t").await, 400);

    api.erase("branch").await;
    eventually("the history has gone", async || stored_bytes(&cluster, &id).await < 500_000).await;
}

#[tokio::test]
async fn history_whose_ledger_is_damaged_expires() {
    let cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    let ((shop, ..), id) = (with_a_damaged_ledger(&cluster).await, id_of(&cluster, "shop").await);
    shop.run("DELETE FROM t; VACUUM; INSERT INTO t VALUES (randomblob(200000))").await;
    api.evict("shop").await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    eventually("the history has gone", async || stored_bytes(&cluster, &id).await < 500_000).await;
    assert_eq!(shop.value("SELECT max(length(hex(x))) FROM t").await, 400_000);
}
