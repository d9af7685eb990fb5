//! Log nodes' disks: damaged, torn, old, empty and full. Uploads are stopped first, so the log is the only copy.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use tidewell_testkit::{Cluster, Database, eventually};

use crate::start;

const LIMIT_MB: u64 = 8;

/// A database with three log nodes, and a store that takes no uploads.
pub async fn unuploaded(flags: &[&str]) -> (Cluster, Database) {
    let cluster = start(&[&["--log-nodes", "3"], flags].concat()).await;
    let database = cluster.api().create("shop").await;
    database.run("CREATE TABLE t (id INTEGER PRIMARY KEY, filler BLOB)").await;
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    (cluster, database)
}

pub async fn insert(database: &Database, rows: std::ops::Range<u64>) {
    for id in rows {
        database.run(&format!("INSERT INTO t VALUES ({id}, randomblob(300))")).await;
    }
}

pub fn log_files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|end| end == "frames")).collect();
    files.sort();
    files
}

/// Changes the written part of the node's newest file.
pub fn spoil(cluster: &Cluster, node: &str, change: impl FnOnce(&mut [u8])) {
    let path = log_files(&cluster.node(node).data_dir).pop().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let written = bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    change(&mut bytes[..written]);
    fs::write(path, bytes).unwrap();
}

/// Waits until every log node has synced all that any has, so that any one of them may be the only one left.
pub async fn wait_for_three_copies(cluster: &Cluster) {
    eventually("the log nodes to agree", async || {
        let mut figures = Vec::new();
        for node in cluster.names("log") {
            let unsynced = cluster.metric(&node, "tidewell_log_unsynced_bytes").await;
            figures.push((cluster.metric(&node, "tidewell_log_live_bytes").await, unsynced));
        }
        figures.iter().all(|figure| *figure == (figures[0].0, Some(0.0)))
    })
    .await;
}

/// Kills everything that has the records in memory. Then `harm` has its way with the log's folders.
pub async fn restart_after(cluster: &mut Cluster, harm: impl AsyncFnOnce(&Cluster)) {
    let nodes = [cluster.names("compute"), cluster.names("page"), cluster.names("log")].concat();
    for node in nodes.iter().filter(|node| cluster.is_running(node)) {
        cluster.kill(node).await;
    }
    harm(cluster).await;
    for node in &nodes {
        cluster.restart(node).await;
    }
}

/// The rows are there now, and again from the store alone, and then the log nodes hold nothing.
pub async fn holds_rows(cluster: &Cluster, database: &Database, count: u64) {
    let query = "SELECT count(*), coalesce(max(id) + 1, 0) FROM t";
    eventually("an answer", async || database.execute(query, &[]).await.is_ok()).await;
    assert_eq!(database.rows(query).await, json!([[count, count]]));
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    cluster.api().evict("shop").await;
    assert_eq!(database.rows(query).await, json!([[count, count]]));
    let is_empty = |node: &String| log_files(&cluster.node(node).data_dir).is_empty();
    eventually("the logs to be empty", async || cluster.names("log").iter().all(is_empty)).await;
}

#[tokio::test]
async fn damaged_frames_and_a_torn_tail_are_made_up_from_the_other_nodes() {
    let (mut cluster, database) = unuploaded(&[]).await;
    insert(&database, 0..60).await;
    wait_for_three_copies(&cluster).await;
    restart_after(&mut cluster, async |cluster| {
        // No node is left with a whole copy.
        spoil(cluster, "log-1", |bytes| bytes[5000..7000].fill(0x55));
        spoil(cluster, "log-2", |bytes| bytes[bytes.len() / 2] ^= 1);
        spoil(cluster, "log-3", |bytes| bytes.rchunks_mut(700).next().unwrap().fill(0));
    })
    .await;
    holds_rows(&cluster, &database, 60).await;
    for node in ["log-1", "log-2"] {
        assert!(cluster.metric(node, "tidewell_log_damaged_frames_total").await >= Some(1.0));
    }
}

#[tokio::test]
async fn an_old_disk_is_not_believed() {
    let (mut cluster, database) = unuploaded(&[]).await;
    insert(&database, 0..10).await;
    let folder = cluster.node("log-1").data_dir;
    let backup: Vec<_> =
        log_files(&folder).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    // These commits are on log-1 and log-2 alone.
    cluster.kill("log-3").await;
    insert(&database, 10..20).await;
    restart_after(&mut cluster, async |_| {
        log_files(&folder).iter().for_each(|path| fs::remove_file(path).unwrap());
        backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    })
    .await;
    holds_rows(&cluster, &database, 20).await;
}

#[tokio::test]
async fn every_disk_can_be_lost_in_turn_with_no_upload_at_all() {
    let (mut cluster, database) = unuploaded(&[]).await;
    for (round, node) in (0..).zip(cluster.names("log")) {
        insert(&database, round * 10..round * 10 + 10).await;
        cluster.wipe(&node).await;
        eventually("the loss to show", async || !cluster.api().healthy(Some(&node)).await).await;
        cluster.restart(&node).await;
        cluster.api().wait_until_healthy().await;
    }
    restart_after(&mut cluster, async |_| {}).await;
    holds_rows(&cluster, &database, 30).await;
}

/// A file that is renamed meanwhile counts once.
fn allocated_bytes(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).unwrap().filter_map(|entry| entry.ok()?.metadata().ok());
    let blocks: std::collections::BTreeMap<_, _> = files.map(|file| (file.ino(), file.blocks())).collect();
    (blocks.values().sum::<u64>() + fs::metadata(folder).unwrap().blocks()) * 512
}

#[tokio::test]
async fn a_log_that_cannot_drain_stays_in_its_limit_refuses_writes_and_recovers() {
    let (mut cluster, database) = unuploaded(&["--log-disk-limit-mb", &LIMIT_MB.to_string()]).await;
    let folders: Vec<_> = cluster.names("log").iter().map(|node| cluster.node(node).data_dir).collect();
    let watcher = tokio::spawn(async move {
        loop {
            folders.iter().for_each(|folder| assert!(allocated_bytes(folder) <= LIMIT_MB << 20));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    let mut count = 0;
    let refusal = loop {
        match database.execute(&format!("INSERT INTO t VALUES ({count}, randomblob(400000))"), &[]).await {
            Ok(_) => count += 1,
            Err(refusal) => break refusal,
        }
    };
    assert!(
        count > 3 && refusal.code == "OVERLOADED" && refusal.message.contains("retry after"),
        "{refusal:?}"
    );

    // A take-over and a read need no allowance.
    restart_after(&mut cluster, async |_| {}).await;
    holds_rows(&cluster, &database, count).await;
    for id in count..count + 40 {
        database.run(&format!("INSERT INTO t VALUES ({id}, randomblob(400000))")).await;
    }
    assert!(!watcher.is_finished(), "a log folder passed its limit");
}
