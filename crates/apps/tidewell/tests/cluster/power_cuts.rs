//! The manual's steps after a power cut from which some machines don't return.

use std::fs;

use tidewell_testkit::{Cluster, Database, eventually};

use crate::{start, succeeds};

/// An awake database, and one of its log nodes.
async fn shop(options: &[&str]) -> (Cluster, Database, String) {
    let cluster = start(&[&["--idle-timeout-ms", "600000"], options].concat()).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
    let log_node = cluster.api().show("shop").await["log_nodes"][0].as_str().unwrap().to_owned();
    (cluster, shop, log_node)
}

async fn restart_without(cluster: &mut Cluster, missing: &[&str]) {
    let nodes = ["compute", "catalog", "log", "page", "gateway"].map(|role| cluster.names(role)).concat();
    nodes.iter().for_each(|name| cluster.pause(name));
    for name in &nodes {
        cluster.kill(name).await;
    }
    for name in nodes.iter().filter(|name| !missing.contains(&name.as_str())) {
        cluster.restart(name).await;
    }
}

async fn until_it_is_read(shop: &Database) {
    eventually("it is read", async || shop.execute("SELECT x FROM t", &[]).await.is_ok()).await;
    assert_eq!(shop.value("SELECT x FROM t").await, 7);
}

#[tokio::test]
async fn the_list_names_the_missing_nodes_and_one_command_goes_on_without_them() {
    let (mut cluster, shop, log_node) = shop(&[]).await;
    restart_without(&mut cluster, &["catalog-1", &log_node]).await;
    let notes =
        ["catalog-1 is down, and is waited for", &format!("\n{log_node} is down"), "`tidewell nodes go-on`"];
    let names_them = async || {
        let output = cluster.command(&["nodes", "list"]).output().await.unwrap();
        notes.iter().all(|note| String::from_utf8_lossy(&output.stdout).contains(note))
    };
    eventually("the list names them", names_them).await;
    let slip = cluster.command(&["nodes", "retire", "catalog-1"]).output().await.unwrap();
    assert!(!slip.status.success() && String::from_utf8_lossy(&slip.stderr).contains("--force"));

    succeeds(&mut cluster.command(&["nodes", "go-on"])).await;
    until_it_is_read(&shop).await;
    for name in ["catalog-1", &log_node] {
        cluster.restart(name).await;
    }
    cluster.api().wait_until_healthy().await;
}

#[tokio::test]
async fn a_dead_log_node_is_given_up_after_the_time_that_up_was_given() {
    let (mut cluster, shop, log_node) = shop(&["--give-up-after-ms", "2000"]).await;
    restart_without(&mut cluster, &[&log_node]).await;
    until_it_is_read(&shop).await;
}

#[tokio::test]
async fn five_members_go_on_without_one_unaided() {
    let (mut cluster, shop, _) = shop(&["--catalog-nodes", "5"]).await;
    restart_without(&mut cluster, &["catalog-1"]).await;
    until_it_is_read(&shop).await;
    cluster.restart("catalog-1").await;
    cluster.api().wait_until_healthy().await;
}

#[tokio::test]
async fn the_list_names_a_zone_whose_loss_would_stop_the_cluster() {
    let mut options = vec!["--gateways=2".to_owned()];
    for (role, count) in [("catalog", 3), ("log", 4), ("page", 2), ("compute", 2), ("gateway", 2)] {
        options.extend(
            (1..=count)
                .zip("abca".chars())
                .map(|(n, zone)| format!("--node-option={role}-{n}=--zone={zone}")),
        );
    }
    let cluster = start(&options.iter().map(String::as_str).collect::<Vec<_>>()).await;
    eventually("zones bind", async || cluster.api().get("nodes").await["zones_bind"] == true).await;
    let list = succeeds(&mut cluster.command(&["nodes", "list"])).await;
    let risks: Vec<_> = list.lines().filter(|line| line.contains("zone")).collect();
    let risk = "the cluster would not survive the loss of zone a: 2 of the 3 log machines that a wake needs would be left";
    assert_eq!(risks, [risk, "zones bind: every commit is in two zones"]);
}

#[tokio::test]
async fn the_list_warns_while_receipts_may_share_the_log_nodes_machines() {
    let shared = ["log-1", "compute-1", "page-1", "log-2", "compute-2", "page-2"];
    let options =
        shared.map(|name| format!("--node-option={name}=--machine=host{}", &name[name.len() - 1..]));
    let mut cluster = start(&options.each_ref().map(String::as_str)).await;
    let warns = async |cluster: &Cluster| {
        succeeds(&mut cluster.command(&["nodes", "list"])).await.contains("receipt")
    };
    assert!(warns(&cluster).await);
    for name in ["compute-1", "compute-2"] {
        cluster.restart_with(name, &[&format!("--machine={name}")]).await;
    }
    eventually("two other machines can keep receipts", async || !warns(&cluster).await).await;
}

#[tokio::test]
async fn up_says_whom_the_catalog_waits_for_and_not_that_it_answers() {
    let (mut cluster, ..) = shop(&[]).await;
    let (folder, said) = (cluster.node("catalog-1").data_dir, cluster.dir().join("logs/up.log"));
    cluster.stop().await;
    fs::remove_dir_all(&folder).unwrap();
    fs::write(&folder, "no member can start on a file").unwrap();
    fs::remove_file(&said).unwrap();
    cluster.start_again().await;
    succeeds(&mut cluster.command(&["nodes", "go-on"])).await;
    until_it_is_read(&cluster.api().database("shop")).await;
    let said = fs::read_to_string(said).unwrap();
    assert!(said.contains("waits for catalog-1") && !said.contains("answers at"), "{said}");
}
