//! Nodes that are left with a copy of the cluster's store.

use std::fs;

use object_store::ObjectStoreExt;
use serde_json::json;
use tempfile::TempDir;
use tidewell_testkit::{PATIENCE, eventually};
use tokio::time::timeout;

use super::{backup, head_of, id_of};
use crate::catalog::keys;
use crate::identity::{COPY, TAKE_OVER, copy_bucket, second_cluster, spawn, with_a_row};
use crate::rebuilds::{kill_all, restart_all, until_it_serves};
use crate::{sqlite_file, start};

#[tokio::test]
async fn a_node_that_misses_a_move_to_another_bucket_ends() {
    let cluster = with_a_row(&[]).await;
    cluster.pause("page-1");
    let mut moved = ["catalog", "page", "compute", "gateway"].map(|role| cluster.names(role)).concat();
    moved.retain(|name| name != "page-1");
    for name in &moved {
        cluster.kill(name).await;
    }
    copy_bucket(&cluster).await;
    let _moved: Vec<_> = moved.iter().map(|name| spawn(&cluster, name, &[COPY])).collect();
    until_it_serves(&cluster.api()).await;

    cluster.resume("page-1");
    eventually("it ends", async || !cluster.is_running("page-1")).await;
    let log = fs::read_to_string(cluster.dir().join("logs/page-1.log")).unwrap();
    assert!(log.contains("is not the cluster's store"), "{log}");
    assert_eq!(cluster.api().database("shop").value("SELECT x FROM t").await, 1);
}

async fn a_drills_bucket_is_refused(goes_on: bool) {
    let (mut cluster, dir) = (with_a_row(&[]).await, TempDir::new().unwrap());
    let api = cluster.api();
    backup(&cluster).await;
    copy_bucket(&cluster).await;
    let mut drill = second_cluster(&cluster, dir.path(), false, &[COPY, TAKE_OVER]).spawn().unwrap();
    eventually("the drill answers", async || dir.path().join("cluster.json").exists()).await;
    drill.kill().await.unwrap();
    if goes_on {
        api.create("later").await;
        backup(&cluster).await;
    }
    kill_all(&cluster, "catalog").await;

    let mut members =
        Vec::from_iter(cluster.names("catalog").iter().map(|name| spawn(&cluster, name, &[COPY])));
    let ends = members.iter_mut().map(|member| Box::pin(member.wait()));
    let first = timeout(PATIENCE, futures::future::select_all(ends)).await.expect("one ends").0;
    assert_eq!(first.unwrap().code(), Some(2));
    futures::future::try_join_all(members.iter_mut().map(|member| member.kill())).await.unwrap();
    restart_all(&mut cluster, "catalog").await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_cluster_that_has_gone_on_since_a_drill_is_refused_on_the_drills_bucket() {
    a_drills_bucket_is_refused(true).await;
}

#[tokio::test]
async fn an_idle_cluster_is_refused_on_a_drills_bucket() {
    a_drills_bucket_is_refused(false).await;
}

#[tokio::test]
async fn a_drill_reports_a_branch_that_lacks_its_ancestors_packs() {
    let (cluster, dir) = (start(&[]).await, TempDir::new().unwrap());
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    for name in ["sound", "harmed"] {
        api.import(name, sqlite_file("CREATE TABLE t AS SELECT randomblob(2000000)")).await.unwrap();
        api.post("databases", json!({"name": format!("of-{name}"), "from": {"database": name}})).await;
    }
    let (folder, head) = (format!("db/{}", id_of(&api, "harmed").await), head_of(&api, "harmed").await);
    for key in keys(&bucket, &folder).await.iter().filter(|key| **key != head) {
        bucket.delete(key).await.unwrap();
    }
    backup(&cluster).await;
    copy_bucket(&cluster).await;

    let _drill = second_cluster(&cluster, dir.path(), false, &[COPY, TAKE_OVER]).spawn().unwrap();
    eventually("the drill answers", async || dir.path().join("cluster.json").exists()).await;
    let read = |n| fs::read_to_string(dir.path().join(format!("catalog-{n}/rebuild-report.txt"))).ok();
    let report = (1..=3).find_map(read).unwrap();
    assert!(report.contains("Database of-harmed lacks objects") && !report.contains("sound"), "{report}");
}
