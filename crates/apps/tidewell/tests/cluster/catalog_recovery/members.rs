//! Catalogs that must go on, or say that they can't, with members that are dead or unfit.

use std::process::Stdio;

use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};
use tokio::time::sleep;

use super::fail_writes;
use crate::catalog::{A_WHILE, command_of, members};
use crate::identity::{COPY, copy_bucket, is_refused, spawn, with_a_row};
use crate::rebuilds::{kill_all, restart_all, until_it_serves};
use crate::start;

#[tokio::test]
async fn a_new_member_gets_no_vote_until_its_store_has_passed() {
    let mut cluster = with_a_row(&[]).await;
    let (api, [_, follower, _]) = (cluster.api(), members(&cluster).await);
    copy_bucket(&cluster).await;
    fail_writes(&cluster, Some("catalog/probe/")).await;
    let own = [
        "--name=catalog-4".into(),
        format!("--listen={}", cluster.reserve_port()),
        format!("--metrics-listen={}", cluster.reserve_port()),
        format!("--data-dir={}", cluster.dir().join("catalog-4").display()),
        COPY.into(),
    ];
    let mut astray = spawn(&cluster, &follower, &own.each_ref().map(String::as_str));
    sleep(A_WHILE).await;
    fail_writes(&cluster, None).await;
    eventually("it ends", async || astray.try_wait().unwrap().is_some()).await;
    assert_eq!(astray.wait().await.unwrap().code(), Some(2));
    cluster.kill(&follower).await;
    api.create("after").await;
}

/// A cluster that is founded and has no id yet, since its marker can't be written. Its members are dead.
async fn without_an_id() -> Cluster {
    let mut cluster = start(&[]).await;
    for node in cluster.nodes().into_iter().filter(|node| node.role != "store") {
        cluster.wipe(&node.name).await;
    }
    let bucket = cluster.store().bucket();
    for key in crate::catalog::keys(&bucket, "catalog").await {
        object_store::ObjectStoreExt::delete(&bucket, &key).await.unwrap();
    }
    fail_writes(&cluster, Some("catalog/marker/")).await;
    restart_all(&mut cluster, "catalog").await;
    let has_tried = |name: &String| cluster.log(name).contains("can't write the cluster's marker");
    eventually("the catalog is founded", async || cluster.names("catalog").iter().any(has_tried)).await;
    kill_all(&cluster, "catalog").await;
    fail_writes(&cluster, None).await;
    for role in ["log", "page", "compute", "gateway"] {
        restart_all(&mut cluster, role).await;
    }
    cluster
}

#[tokio::test]
async fn a_first_start_that_was_cut_short_before_its_marker_starts_again() {
    let mut cluster = without_an_id().await;
    restart_all(&mut cluster, "catalog").await;
    until_it_serves(&cluster.api()).await;
}

#[tokio::test]
async fn a_second_new_cluster_is_refused_before_the_first_has_its_marker() {
    let (mut cluster, dir) = (without_an_id().await, tempfile::TempDir::new().unwrap());
    let mut second = cluster.command(&["up", "--port=0", "--no-restart", "--store-bucket=tidewell"]);
    second
        .args(["--store-url", &cluster.manifest().store_url, "--dir"])
        .arg(dir.path())
        .stdout(Stdio::null());
    std::fs::copy(cluster.dir().join("credentials.json"), dir.path().join("credentials.json")).unwrap();
    is_refused(second, "another new cluster has claimed").await;
    restart_all(&mut cluster, "catalog").await;
    until_it_serves(&cluster.api()).await;
}

#[tokio::test]
async fn a_cluster_that_has_no_id_yet_can_give_up_a_dead_member() {
    let mut cluster = without_an_id().await;
    for name in ["catalog-1", "catalog-2"] {
        cluster.restart(name).await;
    }
    let api = cluster.api();
    eventually("the catalog serves", async || {
        // The member was never listed as a node, so only the first half of this can succeed.
        cluster.command(&["nodes", "retire", "catalog-3", "--force"]).output().await.unwrap();
        api.healthy(Some("catalog-1")).await
    })
    .await;
}

#[tokio::test]
async fn members_restart_in_turn_beside_a_dead_one_while_the_store_is_slow() {
    let mut cluster = with_a_row(&[]).await;
    let [leader, dead, other] = members(&cluster).await;
    cluster.store().set_faults(json!({"latency_ms": [2100, 2300]})).await;
    cluster.kill(&dead).await;
    let pledge = format!("tidewell_catalog_pledges_held{{by=\"{other}\"");
    eventually("it has pledged", async || cluster.metric(&leader, &pledge).await == Some(1.0)).await;
    cluster.restart(&other).await;
    until_it_serves(&cluster.api()).await;
}

#[tokio::test]
async fn a_leader_without_a_majority_does_not_count_as_one() {
    let cluster = start(&[]).await;
    let [leader, followers @ ..] = members(&cluster).await;
    for name in &followers {
        cluster.kill(name).await;
    }
    eventually("it says so", async || cluster.metric(&leader, "tidewell_catalog_leader ").await == Some(0.0))
        .await;
}

#[tokio::test]
async fn a_leader_that_alone_cannot_reach_the_store_hands_over() {
    let cluster = with_a_row(&[]).await;
    let (api, [_, cut_off, _]) = (cluster.api(), members(&cluster).await);
    let store = cluster.manifest().store_url.replace("http://", "");
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = tokio::spawn(async move {
        let mut carried = tokio::task::JoinSet::new();
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = tokio::net::TcpStream::connect(&store).await.unwrap();
            carried.spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    cluster.kill(&cut_off).await;
    let _member =
        command_of(&cluster, &cut_off, &[("--store-url", &url)]).stderr(Stdio::null()).spawn().unwrap();
    let mut others = cluster.names("catalog");
    others.retain(|name| *name != cut_off);
    for name in &others {
        api.post(&format!("nodes/{name}/drain"), Value::Null).await;
    }
    eventually("it leads", async || cluster.catalog_leader().await == cut_off).await;
    for name in &others {
        api.call("DELETE", &format!("nodes/{name}/drain"), Value::Null).await.unwrap();
    }

    relay.abort();
    let revoke = async || api.call("DELETE", "databases/shop/tokens", Value::Null).await.is_ok();
    eventually("a revocation is backed up", revoke).await;
    assert_ne!(cluster.catalog_leader().await, cut_off);
}
