//! A page server's disk tier.

use std::path::PathBuf;

use nix::sys::stat::Mode;
use object_store::ObjectStoreExt;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use super::{id_of, objects, random_file};
use crate::start;

const PAGE: &str = "page-1";
const ROWS: u64 = 6000;

async fn with_shop() -> Cluster {
    with_rows(ROWS, &[]).await
}

async fn with_rows(rows: u64, flags: &[&str]) -> Cluster {
    let cluster =
        start(&[&["--page-servers", "1", "--node-option", "page=--disk-cache-mb=100"], flags].concat()).await;
    cluster.api().import("shop", random_file(rows)).await.unwrap();
    cluster
}

fn file(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.node(PAGE).data_dir.join("tier").join(name)
}

/// Reads every row, and gives how many megabytes the store sent.
async fn scan(cluster: &Cluster, name: &str) -> u64 {
    let before = cluster.store().total("bytes_out").await;
    assert_eq!(cluster.api().database(name).value("SELECT count(hex(x)) FROM t").await, ROWS);
    cluster.api().suspend(name).await;
    (cluster.store().total("bytes_out").await - before) / 1_000_000
}

/// Waits until the index on disk lists all that the tier holds.
async fn settle(cluster: &Cluster) {
    settle_over(cluster, ROWS * 1000).await;
}

async fn settle_over(cluster: &Cluster, bytes: u64) {
    eventually("the tier is written", async || {
        let index = std::fs::read(file(cluster, "index")).unwrap();
        let lengths = index.chunks(64).map(|record| u32::from_le_bytes(record[32..36].try_into().unwrap()));
        let listed: u64 = lengths.map(|length| u64::from(length).div_ceil(4088) * 4096).sum();
        listed > bytes && cluster.metric(PAGE, "tidewell_page_disk_cache_bytes").await == Some(listed as f64)
    })
    .await;
}

async fn is_wiped(cluster: &Cluster) {
    let is_blank = |name| std::fs::read(file(cluster, name)).unwrap().iter().all(|&byte| byte == 0);
    eventually("the tier is wiped", async || is_blank("ranges") && is_blank("index")).await;
}

#[tokio::test]
async fn pages_outlast_a_crash_until_they_are_evicted_through_a_branch_or_erased() {
    let mut cluster = with_shop().await;
    cluster.api().post("databases", json!({"name": "twig", "from": {"database": "shop"}})).await;
    assert!(scan(&cluster, "shop").await >= 5);
    settle(&cluster).await;
    cluster.crash().await;
    cluster.start_again().await;
    assert!(scan(&cluster, "twig").await < 5);
    cluster.api().evict("twig").await;
    is_wiped(&cluster).await;
    assert!(scan(&cluster, "twig").await >= 5);
    settle(&cluster).await;
    for name in ["shop", "twig"] {
        cluster.api().erase(name).await;
    }
    is_wiped(&cluster).await;
}

#[tokio::test]
async fn a_server_that_was_down_learns_of_an_eviction_and_a_deletion() {
    let mut cluster = with_shop().await;
    for deletes in [false, true] {
        assert!(scan(&cluster, "shop").await >= 5);
        settle(&cluster).await;
        cluster.kill(PAGE).await;
        match deletes {
            false => cluster.api().evict("shop").await,
            true => cluster.api().delete("shop").await,
        }
        cluster.restart(PAGE).await;
        is_wiped(&cluster).await;
    }
}

#[tokio::test]
async fn reads_go_to_the_store_while_the_cache_disk_hangs() {
    let mut cluster = with_shop().await;
    cluster.kill(PAGE).await;
    // A read of a pipe waits for a writer.
    std::fs::remove_file(file(&cluster, "index")).unwrap();
    nix::unistd::mkfifo(&file(&cluster, "index"), Mode::S_IRWXU).unwrap();
    cluster.restart(PAGE).await;
    scan(&cluster, "shop").await;
    cluster.api().evict("shop").await;
}

#[tokio::test]
async fn no_commit_rests_on_a_pack_that_only_the_tier_has() {
    // The larger pack goes back in parts.
    for rows in [ROWS, 2 * ROWS] {
        let mut cluster = with_rows(rows, &[]).await;
        cluster.api().post("databases/shop/warm", json!({})).await;
        settle(&cluster).await;
        let (pack, bytes) = restart_and_lose_pack(&mut cluster).await;
        cluster.api().database("shop").run("UPDATE t SET x = 1 WHERE rowid = 3000").await;
        assert_eq!(cluster.metric(PAGE, "tidewell_page_objects_put_back_total").await, Some(1.0));

        cluster.crash().await;
        std::fs::remove_file(file(&cluster, "ranges")).unwrap();
        cluster.start_again().await;
        assert_eq!(cluster.api().database("shop").value("SELECT x FROM t WHERE rowid = 3000").await, 1);
        assert!(cluster.store().bucket().get(&pack).await.unwrap().bytes().await.unwrap() == bytes);
    }
}

#[tokio::test]
async fn commits_are_refused_while_the_tier_has_the_last_parts_of_a_pack() {
    let mut cluster = with_rows(2 * ROWS, &["--computes", "1", "--node-option", "page=--warm-mb=0"]).await;
    let (read, write) =
        ("SELECT length(x) FROM t WHERE rowid = 3000", "UPDATE t SET x = 1 WHERE rowid = 3000");
    cluster.api().database("shop").run(read).await;
    cluster.api().suspend("shop").await;
    settle_over(&cluster, 0).await;
    let (pack, bytes) = restart_and_lose_pack(&mut cluster).await;
    // The second wake finds its pages on the compute.
    for _ in 0..2 {
        let shop = cluster.api().database("shop");
        assert_eq!(shop.value(read).await, 1000);
        assert_eq!(shop.script(write).await.unwrap_err().code, "DAMAGED");
        cluster.api().suspend("shop").await;
    }
    cluster.store().bucket().put(&pack, bytes.into()).await.unwrap();
    cluster.api().database("shop").run(write).await;
    cluster.api().evict("shop").await;
    assert_eq!(cluster.api().database("shop").value(read).await, 1);
}

#[tokio::test]
async fn the_last_parts_of_a_pack_outlast_the_tier_and_their_owner_until_no_branch_uses_them() {
    let mut cluster = with_rows(2 * ROWS, &["--node-option", "page=--warm-mb=0"]).await;
    let (read, id) = ("SELECT hex(x) FROM t WHERE rowid = 3000", id_of(&cluster, "shop").await);
    // Without its parent's outlines, the branch reads whole groups.
    cluster.api().evict("shop").await;
    cluster.api().post("databases", json!({"name": "twig", "from": {"database": "shop"}})).await;
    let row = cluster.api().database("twig").value(read).await;
    cluster.api().suspend("twig").await;
    settle_over(&cluster, 0).await;
    restart_and_lose_pack(&mut cluster).await;
    let (api, twig) = (cluster.api(), cluster.api().database("twig"));
    assert_eq!(twig.script("UPDATE t SET x = 1 WHERE rowid = 3000").await.unwrap_err().code, "DAMAGED");
    api.erase("shop").await;
    eventually("only what the branch uses is left", async || {
        objects(&cluster, &id).await.iter().all(|it| it.location.as_ref().contains(".saved/"))
    })
    .await;
    api.evict("twig").await;
    is_wiped(&cluster).await;
    assert_eq!(twig.value(read).await, row);
    api.erase("twig").await;
    eventually("nothing is left", async || objects(&cluster, &id).await.is_empty()).await;
}

#[tokio::test]
async fn a_single_leaf_of_a_lost_pack_outlasts_the_tier() {
    let mut cluster = with_rows(2 * ROWS, &[]).await;
    let read = "SELECT hex(x) FROM t WHERE rowid = 3000";
    cluster.api().age("shop").await;
    cluster.api().database("shop").run(read).await;
    cluster.api().suspend("shop").await;
    settle_over(&cluster, 0).await;
    restart_and_lose_pack(&mut cluster).await;
    let shop = cluster.api().database("shop");
    assert_eq!(shop.script("UPDATE t SET x = 1 WHERE rowid = 3000").await.unwrap_err().code, "DAMAGED");
    cluster.api().evict("shop").await;
    shop.script(read).await.expect("the leaf was not saved");
}

#[tokio::test]
async fn branches_put_a_pack_back_once_and_leave_no_parts_of_an_earlier_try() {
    let mut cluster = with_rows(2 * ROWS, &[]).await;
    let names = ["one", "two", "three"];
    for name in names {
        cluster.api().post("databases", json!({"name": name, "from": {"database": "shop"}})).await;
    }
    cluster.api().post("databases/shop/warm", json!({})).await;
    settle(&cluster).await;
    let (pack, _) = restart_and_lose_pack(&mut cluster).await;
    let (api, store) = (cluster.api(), cluster.store());
    let bucket = store.bucket();
    let cut_short = bucket.create_multipart(&pack).await.unwrap();
    bucket.put(&format!("{pack}.parts").into(), cut_short.clone().into()).await.unwrap();

    let write = async |name| _ = api.database(name).run("UPDATE t SET x = 1 WHERE rowid = 3000").await;
    futures::future::join_all(names.map(write)).await;
    assert_eq!(cluster.metric(PAGE, "tidewell_page_objects_put_back_total").await, Some(1.0));
    assert!(bucket.put_part(&pack, &cut_short, 0, "x".into()).await.is_err(), "its parts are still stored");
}

async fn restart_and_lose_pack(cluster: &mut Cluster) -> (Path, Vec<u8>) {
    cluster.crash().await;
    cluster.start_again().await;
    let pack = objects(cluster, &id_of(cluster, "shop").await).await.remove(0).location;
    let bytes = cluster.store().bucket().get(&pack).await.unwrap().bytes().await.unwrap();
    cluster.store().bucket().delete(&pack).await.unwrap();
    (pack, bytes.into())
}
