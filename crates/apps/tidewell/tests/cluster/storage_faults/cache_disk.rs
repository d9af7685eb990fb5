//! A page server's disk tier.

use std::path::PathBuf;

use nix::sys::stat::Mode;
use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use super::{id_of, objects, random_file};
use crate::start;

const PAGE: &str = "page-1";
const ROWS: u64 = 6000;

async fn with_shop() -> Cluster {
    let cluster = start(&["--page-servers", "1", "--node-option", "page=--disk-cache-mb=100"]).await;
    cluster.api().import("shop", random_file(ROWS)).await.unwrap();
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
    eventually("the tier is written", async || {
        let index = std::fs::read(file(cluster, "index")).unwrap();
        let lengths = index.chunks(64).map(|record| u32::from_le_bytes(record[32..36].try_into().unwrap()));
        let listed: u64 = lengths.map(|length| u64::from(length).div_ceil(4088) * 4096).sum();
        listed > ROWS * 1000
            && cluster.metric(PAGE, "tidewell_page_disk_cache_bytes").await == Some(listed as f64)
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
#[should_panic(expected = "an acknowledged commit can't be read")]
async fn no_commit_rests_on_a_pack_that_only_the_tier_has() {
    let mut cluster = with_shop().await;
    scan(&cluster, "shop").await;
    settle(&cluster).await;
    cluster.crash().await;
    cluster.start_again().await;
    let pack = objects(&cluster, &id_of(&cluster, "shop").await).await.remove(0);
    cluster.store().bucket().delete(&pack.location).await.unwrap();

    let shop = cluster.api().database("shop");
    if shop.script("UPDATE t SET x = 1 WHERE rowid = 3000").await.is_ok() {
        cluster.crash().await;
        std::fs::remove_file(file(&cluster, "ranges")).unwrap();
        cluster.start_again().await;
        let read = cluster.api().database("shop").script("SELECT x FROM t WHERE rowid = 3000").await;
        read.expect("an acknowledged commit can't be read");
    }
}
