//! Page servers that run on through a rebuild.

use std::time::Duration;

use serde_json::Value;
use tidewell_testkit::{Cluster, eventually};
use tokio::process::Child;
use tokio::time::timeout;

use super::backup;
use crate::catalog::lose_the_catalog;
use crate::rebuilds::{STAY_AWAKE, restart_all, start_members};
use crate::start;

async fn until_it_is_empty(cluster: &Cluster) {
    let is_empty = async || cluster.metric("page-1", "tidewell_page_databases").await == Some(0.0);
    eventually("the page server has no database", is_empty).await;
}

/// Drains a page server whose one database had only a replica awake when the catalog was lost.
async fn drain_after_a_rebuild() -> (Cluster, Vec<Child>) {
    let mut cluster = start(&[&STAY_AWAKE[..], &["--page-servers", "1"]].concat()).await;
    let api = cluster.api();
    // With no head it never falls due, which would tell the page server of its row.
    api.create("shop").await.replica(None).run("SELECT count(*) FROM sqlite_schema").await;
    let has_it = async || cluster.metric("page-1", "tidewell_page_databases").await == Some(1.0);
    eventually("the page server has it", has_it).await;
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    restart_all(&mut cluster, "compute").await;

    let members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    cluster.add_node("page-2", "page-1").await;
    eventually("another can take its work", async || api.healthy(Some("page-2")).await).await;
    api.post("nodes/page-1/drain", Value::Null).await;
    (cluster, members)
}

#[tokio::test]
async fn one_that_served_only_a_replica_can_be_drained() {
    let (cluster, _members) = drain_after_a_rebuild().await;
    timeout(Duration::from_secs(10), until_it_is_empty(&cluster)).await.expect("the drain never ends");
}

#[tokio::test]
async fn a_restart_ends_the_drain_of_one_that_served_only_a_replica() {
    let (mut cluster, _members) = drain_after_a_rebuild().await;
    cluster.restart("page-1").await;
    cluster.api().wait_until_healthy().await;
    until_it_is_empty(&cluster).await;
    cluster.api().database("shop").run("CREATE TABLE t (x)").await;
}
