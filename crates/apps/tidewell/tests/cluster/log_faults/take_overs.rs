//! What a take-over makes of a log's last records.

use std::fs;

use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use crate::log_disks::{holds_rows, insert, restart_after, spoil, unuploaded, wait_for_three_copies};

/// Commits ten rows to two nodes. Then one of those loses its disk, and `harm` has its way with the other's. Gives the
/// rows that are left, and the computes' reports of a loss.
async fn lose_a_disk(harm: impl FnOnce(&mut [u8])) -> (u64, Vec<String>) {
    let (mut cluster, database) = unuploaded(&["--idle-timeout-ms", "600000"]).await;
    let id = cluster.api().show("shop").await["id"].as_str().unwrap().to_owned();
    cluster.kill("log-3").await;
    insert(&database, 0..10).await;
    restart_after(&mut cluster, async |cluster: &Cluster| {
        cluster.wipe("log-1").await;
        spoil(cluster, "log-2", harm);
    })
    .await;
    let query = "SELECT count(*) FROM t";
    eventually("an answer", async || database.execute(query, &[]).await.is_ok()).await;
    let log = |node: &String| fs::read_to_string(cluster.dir().join(format!("logs/{node}.log"))).unwrap();
    let logs: String = cluster.names("compute").iter().map(log).collect();
    let reports = logs.lines().filter(|line| line.contains(&id) && line.contains("may be lost"));
    (database.value(query).await.as_u64().unwrap(), reports.map(String::from).collect())
}

#[tokio::test]
async fn a_commit_that_two_disks_may_have_lost_is_reported() {
    let (rows, reports) = lose_a_disk(|bytes| bytes[bytes.len() - 100] ^= 1).await;
    assert_eq!(rows, 9);
    assert!(reports.iter().any(|report| report.contains("log-1") && report.contains("log-2")), "{reports:?}");
}

#[tokio::test]
async fn one_lost_disk_loses_nothing_and_reports_nothing() {
    assert_eq!(lose_a_disk(|_| {}).await, (10, vec![]));
}

#[tokio::test]
async fn a_last_commit_needs_no_room_for_a_second_copy() {
    let (mut cluster, database) =
        unuploaded(&["--log-disk-limit-mb", "64", "--idle-timeout-ms", "600000"]).await;
    database.run("INSERT INTO t VALUES (0, randomblob(5000000))").await;
    wait_for_three_copies(&cluster).await;
    cluster.crash().await;
    cluster.start_again_with(&["--port", "0", "--log-nodes", "3", "--log-disk-limit-mb", "8"]).await;
    cluster.store().set_faults(json!({"latency_ms": [0, 2], "error_rate": 0})).await;
    holds_rows(&cluster, &cluster.api().database("shop"), 1).await;
}
