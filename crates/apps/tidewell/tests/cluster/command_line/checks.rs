//! `tidewell check` fails for a database that has lost something, and for no other.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use tidewell_relay::Way;
use tidewell_testkit::{Cluster, eventually};

use super::wire::Wire;
use crate::{fails, sqlite_file, start, succeeds};

const TABLE: &str = "CREATE TABLE t (x);
    WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 10000) INSERT INTO t SELECT randomblob(1000) FROM n";
const REWRITE: &str = "UPDATE t SET x = randomblob(1001); VACUUM";

async fn objects(cluster: &Cluster) -> Vec<Path> {
    let folder = format!("db/{}", cluster.api().show("shop").await["id"].as_str().unwrap());
    cluster.store().bucket().list(Some(&folder.into())).map_ok(|it| it.location).try_collect().await.unwrap()
}

/// Flips a bit in the last piece with this magic, has the check name its object, and puts it back.
async fn is_noticed(cluster: &Cluster, keys: &[Path], magic: &[u8]) {
    let bucket = cluster.store().bucket();
    for key in keys {
        let sound = bucket.get(key).await.unwrap().bytes().await.unwrap();
        let Some(at) = memchr::memmem::rfind(&sound, magic) else { continue };
        if magic == b"TWb2" && memchr::memmem::find(&sound, b"TWhd").is_some() {
            continue;
        }
        let mut flipped = sound.to_vec();
        flipped[at + 10] ^= 1;
        bucket.put(key, flipped.into()).await.unwrap();
        fails(&mut cluster.command(&["check", "shop"]), key.filename().unwrap()).await;
        return drop(bucket.put(key, sound.into()).await.unwrap());
    }
    panic!("no object has such a piece");
}

#[tokio::test]
async fn damage_to_a_sheet_the_ledger_or_the_history_is_found() {
    let cluster = start(&[]).await;
    let shop = cluster.api().import("shop", sqlite_file(TABLE)).await.unwrap();
    let first = objects(&cluster).await;
    is_noticed(&cluster, &first, b"TWd2").await;
    is_noticed(&cluster, &first, b"TWlg").await;
    shop.run(REWRITE).await;
    cluster.api().suspend("shop").await;
    succeeds(&mut cluster.command(&["check", "shop"])).await;
    is_noticed(&cluster, &first, b"TWb2").await;
}

#[tokio::test]
async fn damage_that_only_a_check_has_found_stops_commits_until_it_is_mended() {
    let cluster = start(&[]).await;
    let shop = cluster.api().import("shop", sqlite_file(TABLE)).await.unwrap();
    shop.run("PRAGMA integrity_check").await;
    let bucket = cluster.store().bucket();
    let listed: Vec<_> = bucket.list(Some(&"db".into())).try_collect().await.unwrap();
    let pack = listed.into_iter().max_by_key(|it| it.size).unwrap().location;
    let sound = bucket.get(&pack).await.unwrap().bytes().await.unwrap();
    let mut flipped = sound.to_vec();
    flipped[sound.len() / 2] ^= 1;
    bucket.put(&pack, flipped.into()).await.unwrap();
    fails(&mut cluster.command(&["check", "shop"]), pack.filename().unwrap()).await;
    let update = "UPDATE t SET x = random() WHERE rowid = 1";
    let is_refused = async || shop.script(update).await.is_err_and(|it| it.code == "DAMAGED");
    eventually("its commits are refused", is_refused).await;
    bucket.put(&pack, sound.into()).await.unwrap();
    shop.run(update).await;
}

#[tokio::test]
async fn objects_that_are_collected_during_a_check_are_no_damage() {
    let cluster = start(&["--node-option", "page=--grace-ms=1000"]).await;
    let (api, wire) = (cluster.api(), Wire::to(&cluster.manifest().store_url).await);
    let shop = api.import("shop", sqlite_file(TABLE)).await.unwrap();
    api.call("PATCH", "databases/shop", json!({"history_ms": 1000})).await.unwrap();
    let first = objects(&cluster).await;
    wire.hold(Way::ToTarget);
    let mut check = cluster.command(&["check", "shop", "--store-url", &wire.url]);
    let (said, ()) = tokio::join!(succeeds(&mut check), async {
        wire.caught().await;
        shop.run(REWRITE).await;
        api.evict("shop").await;
        let are_gone = async || objects(&cluster).await.iter().all(|key| !first.contains(key));
        eventually("the first objects are collected", are_gone).await;
        wire.release();
    });
    assert!(said.contains("sound at position 2"), "{said}");
}

#[tokio::test]
async fn a_branch_may_lose_its_parents_signposts_and_not_its_packs() {
    let cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let keys = "ALTER TABLE t ADD k; UPDATE t SET k = 'key' || rowid; CREATE UNIQUE INDEX i ON t (k)";
    let shop = api.import("shop", sqlite_file(&format!("{TABLE}; {keys}"))).await.unwrap();
    let mut by_magic = BTreeMap::new();
    for key in objects(&cluster).await {
        by_magic.insert(bucket.get_range(&key, 0..4).await.unwrap().to_vec(), key);
    }
    let [signposts, pack] = [b"TWg1", b"TWb2"].map(|magic| &by_magic[&magic[..]]);
    api.post("databases", json!({"name": "twig", "from": {"database": "shop"}})).await;
    shop.run(REWRITE).await;
    eventually("the parent's old signposts are deleted", async || {
        shop.run("INSERT INTO t (x) VALUES (1)").await;
        api.evict("shop").await;
        !objects(&cluster).await.contains(signposts)
    })
    .await;
    succeeds(&mut cluster.command(&["check", "twig"])).await;

    bucket.delete(pack).await.unwrap();
    let folder = format!("db/{}/", api.show("shop").await["id"].as_str().unwrap());
    fails(&mut cluster.command(&["check", "twig"]), &folder).await;
}

#[tokio::test]
async fn a_token_that_is_not_shown_the_head_checks_nothing() {
    let cluster = start(&[]).await;
    let team = cluster.api().post("teams", json!({"name": "acme"})).await;
    let token = team["token"].as_str().unwrap();
    cluster.api().with_token(token).import("shop", sqlite_file("CREATE TABLE t (x)")).await.unwrap();
    fails(cluster.command(&["check", "shop"]).env("TIDEWELL_TOKEN", token), "admin token").await;
}
