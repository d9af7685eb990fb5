//! A healthy list of nodes means that every segment has its copies.

use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};

use crate::log_disks::{holds_rows, insert, restart_after, spoil, unuploaded, wait_for_three_copies};
use crate::{fails, start, succeeds};

async fn count(cluster: &Cluster, node: &str, metric: &str) -> f64 {
    cluster.metric(node, metric).await.unwrap_or(0.0)
}

#[tokio::test]
async fn a_record_that_a_read_finds_damaged_is_copied_again() {
    let (mut cluster, database) = unuploaded(&["--idle-timeout-ms", "600000"]).await;
    let nodes = cluster.names("log");
    insert(&database, 0..60).await;
    wait_for_three_copies(&cluster).await;
    // After this no node has the records in memory, and each counts as a copy again.
    restart_after(&mut cluster, async |_| {}).await;
    database.run("SELECT 1").await;
    cluster.api().wait_until_healthy().await;
    for (node, fifths) in nodes.iter().zip(2..) {
        spoil(&cluster, node, |bytes| bytes[bytes.len() * fifths / 5] ^= 1);
    }
    for node in [cluster.names("page"), cluster.names("compute")].concat() {
        cluster.restart(&node).await;
    }
    eventually("an answer", async || database.execute("SELECT * FROM t", &[]).await.is_ok()).await;
    let mut finder = None;
    eventually("a node has found its damage, and holds all that it should", async || {
        for node in &nodes {
            if count(&cluster, node, "tidewell_log_damaged_frames_total").await > 0.0
                && count(&cluster, node, "tidewell_log_short_segments").await == 0.0
                && count(&cluster, node, "tidewell_log_unsynced_bytes").await == 0.0
            {
                finder = Some(node.clone());
            }
        }
        finder.is_some()
    })
    .await;
    // It takes effect at once. Its answer waits for a backup, and that time would hide a node that is healthy too soon.
    let api = cluster.api();
    tokio::spawn(async move { api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 1})).await });
    eventually("its segment is closed", async || cluster.api().show("shop").await["compute"].is_null()).await;
    cluster.api().wait_until_healthy().await;

    restart_after(&mut cluster, async |cluster| {
        for other in nodes.iter().filter(|node| Some(*node) != finder.as_ref()) {
            cluster.wipe(other).await;
        }
    })
    .await;
    holds_rows(&cluster, &database, 60).await;
}

#[tokio::test]
async fn a_retired_node_is_listed_until_its_copies_are_made_again() {
    let cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    api.create("shop").await.run("CREATE TABLE t (x)").await;
    let members: Vec<String> = serde_json::from_value(api.show("shop").await["log_nodes"].clone()).unwrap();
    let spare = cluster.names("log").into_iter().find(|node| !members.contains(node)).unwrap();
    api.post(&format!("nodes/{spare}/drain"), Value::Null).await;
    let lost = &members[0];
    cluster.wipe(lost).await;
    api.post(&format!("nodes/{lost}/retire"), Value::Null).await;
    let listed = async || {
        let nodes = api.get("nodes").await;
        nodes["nodes"].as_array().unwrap().iter().find(|node| node["name"] == **lost).cloned()
    };
    eventually("the node counts as dead", async || listed().await.is_none_or(|node| node["alive"] == false))
        .await;
    assert_eq!(listed().await.expect("its segment is short of a copy")["healthy"], false);

    api.call("DELETE", &format!("nodes/{spare}/drain"), Value::Null).await.unwrap();
    eventually("it is left out", async || listed().await.is_none()).await;
    api.wait_until_healthy().await;
}

#[tokio::test]
async fn a_node_that_is_retired_while_it_runs_is_not_healthy_until_it_starts_anew() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    succeeds(&mut cluster.command(&["nodes", "retire", "log-1", "--force"])).await;
    let is_explained =
        async || succeeds(&mut cluster.command(&["nodes", "list"])).await.contains("empty folder");
    eventually("the list says why it takes no work", is_explained).await;
    assert!(!api.healthy(Some("log-1")).await);
    fails(&mut cluster.command(&["nodes", "undrain", "log-1"]), "retired").await;

    cluster.wipe("log-1").await;
    cluster.restart("log-1").await;
    eventually("it is healthy", async || api.healthy(Some("log-1")).await).await;
}

#[tokio::test]
async fn a_log_node_that_runs_is_not_retired_without_force_though_it_is_not_healthy() {
    let (mut cluster, database) = unuploaded(&["--idle-timeout-ms", "600000"]).await;
    insert(&database, 0..1).await;
    // With only two nodes left, the copies that the restart puts in doubt can't be made again.
    cluster.kill("log-1").await;
    cluster.restart("log-2").await;
    eventually("the restarted node is alive", async || {
        let nodes = cluster.api().get("nodes").await;
        nodes["nodes"].as_array().unwrap().iter().any(|node| node["name"] == "log-2" && node["alive"] == true)
    })
    .await;
    assert!(!cluster.api().healthy(Some("log-2")).await);
    fails(&mut cluster.command(&["nodes", "retire", "log-2"]), "--force").await;
}
