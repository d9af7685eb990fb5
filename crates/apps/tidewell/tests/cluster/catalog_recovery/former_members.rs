//! Members that are no longer the catalog's, and still run.

use serde_json::Value;
use tidewell_testkit::eventually;

use super::backup;
use crate::rebuilds::until_it_serves;
use crate::{start, succeeds};

#[tokio::test]
async fn a_retired_member_that_boots_again_gets_no_vote() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    backup(&cluster).await;
    for name in cluster.names("catalog") {
        cluster.kill(&name).await;
    }
    cluster.wipe("catalog-3").await;
    for name in ["catalog-2", "catalog-3"] {
        cluster.restart(name).await;
    }
    let is_advised = async || {
        api.call("GET", "nodes", Value::Null)
            .await
            .is_ok_and(|it| it.to_string().contains("retire catalog-1"))
    };
    eventually("the catalog waits for the silent member", is_advised).await;
    succeeds(&mut cluster.command(&["nodes", "retire", "catalog-1", "--force"])).await;
    until_it_serves(&api).await;

    cluster.restart("catalog-1").await;
    eventually("it ends", async || !cluster.is_running("catalog-1")).await;
    assert!(cluster.log("catalog-1").contains("empty the data folder"));
}

#[tokio::test]
async fn a_rebuild_waits_while_a_former_member_is_only_paused() {
    let mut cluster = start(&[]).await;
    let (api, members) = (cluster.api(), cluster.names("catalog"));
    cluster.add_node("catalog-4", "catalog-1").await;
    eventually("it has joined", async || api.healthy(Some("catalog-4")).await).await;
    api.create("shop").await;
    backup(&cluster).await;
    cluster.pause("catalog-4");
    for name in &members {
        cluster.wipe(name).await;
    }
    for name in &members {
        cluster.restart_with(name, &["--rebuild"]).await;
    }
    let waits = async || members.iter().any(|name| cluster.log(name).contains("where its catalog-4 was"));
    eventually("the rebuild waits", waits).await;
    cluster.kill("catalog-4").await;
    until_it_serves(&api).await;
}
