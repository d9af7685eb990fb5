//! Recoveries from the bucket alone, and rehearsals on copied disks.

use std::fs;

use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};

use crate::catalog::{copy_folder, whole_backup};
use crate::identity::{COPY, TAKE_OVER, copy_bucket, with_a_row};
use crate::rebuilds::{holds, kill_all};
use crate::{TIDEWELL, start, succeeds};

const STEPS: [&str; 2] = ["--node-option=catalog-1=--rebuild", TAKE_OVER];

/// The manual's drill, with new credentials. Each role has its own.
async fn drill(cluster: &Cluster) -> Cluster {
    copy_bucket(cluster).await;
    let store = format!("--store-url={}", cluster.manifest().store_url);
    let mut drill = Cluster::stopped(TIDEWELL, &[&STEPS[..], &[&store, COPY]].concat()).await;
    let old: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("credentials.json")).unwrap()).unwrap();
    let mut make = drill.command(&["credentials", "--store-keys-from-env"]);
    make.env("AWS_ACCESS_KEY_ID", old["store_access_key"].as_str().unwrap());
    make.env("AWS_SECRET_ACCESS_KEY", old["store_secret_key"].as_str().unwrap());
    succeeds(make.arg(drill.dir().join("credentials.json"))).await;
    drill.start_again().await;
    drill
}

#[tokio::test]
async fn a_drill_of_a_cluster_in_three_zones_serves_and_lists_none_of_its_nodes() {
    let mut options = Vec::new();
    for (role, count) in [("catalog", 3), ("log", 4), ("page", 2), ("compute", 2), ("gateway", 1)] {
        for (n, zone) in (1..=count).zip("abca".chars()) {
            let own = [format!("--zone={zone}"), format!("--name={role}-host{n}")];
            options.extend(own.map(|option| format!("--node-option={role}-{n}={option}")));
        }
    }
    let cluster = start(&Vec::from_iter(options.iter().map(String::as_str))).await;
    let api = cluster.api();
    eventually("zones bind", async || api.get("nodes").await["zones_bind"] == true).await;
    crate::rebuilds::create(&api, "shop").await;
    api.evict("shop").await;
    api.call("DELETE", "databases/nothing", Value::Null).await.unwrap_err();
    // The stand-in goes on as the store.
    for role in ["catalog", "gateway", "compute", "page", "log"] {
        kill_all(&cluster, role).await;
    }

    let drill = drill(&cluster).await;
    holds(&drill.api(), "shop", 1).await;
    succeeds(&mut drill.command(&["rebuild", "accept", "--keep-tokens", "--allow-deletion"])).await;
    let is_clean = async || {
        let nodes = drill.api().get("nodes").await["nodes"].take();
        nodes.as_array().unwrap().iter().all(|node| node["healthy"] == true)
    };
    eventually("only the new nodes are listed", is_clean).await;
}

#[tokio::test]
async fn a_rebuild_beside_copied_disks_at_new_addresses_waits_for_the_operators_word() {
    let mut cluster = with_a_row(&["--catalog-nodes", "1"]).await;
    whole_backup(&cluster).await;
    for role in ["catalog", "gateway", "compute", "page", "log"] {
        kill_all(&cluster, role).await;
    }
    let (member, folder) = (cluster.reserve_port(), cluster.dir().to_owned());
    let at_new_address = |cluster: &Cluster, name: &str, address, more: &[&str]| {
        let options = [
            format!("--listen={address}"),
            format!("--data-dir={}", folder.join(format!("copy-of-{name}")).display()),
        ];
        let mut words = cluster.node(name).command;
        let listed = words.iter().position(|word| word == "--catalog").unwrap() + 1;
        words[listed] = member.to_string();
        let mut copy = tokio::process::Command::new(&words[0]);
        copy.args(&words[1..]).args(options).args(more).kill_on_drop(true);
        copy
    };
    copy_folder(&cluster.node("log-1").data_dir, &folder.join("copy-of-log-1")).await;
    let address = cluster.reserve_port();
    let mut log = at_new_address(&cluster, "log-1", address, &[]).spawn().unwrap();
    let rehearsal = at_new_address(&cluster, "catalog-1", member, &["--rebuild"]);
    crate::identity::is_refused(rehearsal, "start every member with --take-over-store").await;
    log.kill().await.unwrap();
    for name in ["log", "page", "compute", "gateway", "catalog"].map(|role| cluster.names(role)).concat() {
        cluster.restart(&name).await;
    }
    cluster.api().wait_until_healthy().await;
    assert_eq!(cluster.api().database("shop").rows("SELECT x FROM t").await, json!([[1]]));
}
