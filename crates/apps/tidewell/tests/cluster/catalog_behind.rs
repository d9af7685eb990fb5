//! Most of the catalog's members on empty or old disks at once, so that together they lack what it committed.

use std::fs;

use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};
use tokio::time::timeout;

use crate::catalog::{A_WHILE, copy_folder, members, names, whole_backup};
use crate::start;

async fn work(cluster: &Cluster) {
    cluster.api().create("new").await;
    commit(cluster).await;
}

/// Each step leaves a commit that an older catalog knows nothing of.
async fn commit(cluster: &Cluster) {
    let api = cluster.api();
    api.database("old").run("INSERT INTO t VALUES (2)").await;
    api.evict("old").await;
    api.database("old").run("INSERT INTO t VALUES (3)").await;
    api.database("new").run("CREATE TABLE t AS SELECT 4 AS x").await;
}

async fn begin() -> Cluster {
    let cluster = start(&["--idle-timeout-ms", "600000"]).await;
    cluster.api().create("old").await.run("CREATE TABLE t AS SELECT 1 AS x").await;
    cluster.api().evict("old").await;
    whole_backup(&cluster).await;
    cluster.until_progress_is_known().await;
    cluster
}

async fn restart_catalog_and_computes(cluster: &mut Cluster) {
    for name in [cluster.names("compute"), cluster.names("catalog")].concat() {
        cluster.restart(&name).await;
    }
}

async fn lacks_nothing(cluster: &Cluster) {
    let api = cluster.api();
    api.wait_until_healthy().await;
    assert_eq!(names(&api).await, ["new", "old"]);
    for (name, rows) in [("old", json!([[1], [2], [3]])), ("new", json!([[4]]))] {
        assert_eq!(api.database(name).rows("SELECT x FROM t").await, rows);
        api.evict(name).await;
        assert_eq!(api.database(name).rows("SELECT x FROM t").await, rows);
    }
}

fn rebuilds(cluster: &Cluster) -> usize {
    let log = |name: &String| fs::read_to_string(cluster.dir().join(format!("logs/{name}.log"))).unwrap();
    cluster.names("catalog").iter().map(|name| log(name).matches("rebuilding the catalog").count()).sum()
}

#[tokio::test]
async fn a_stale_survivor_of_two_lost_disks_recovers_every_commit() {
    let mut cluster = begin().await;
    let [leader, follower, stale] = members(&cluster).await;
    cluster.kill(&stale).await;
    cluster.api().create("new").await;
    whole_backup(&cluster).await;
    // So neither the survivor nor the backup knows of these commits' segments.
    cluster.store().set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup/"})).await;
    commit(&cluster).await;
    cluster.wipe(&leader).await;
    cluster.wipe(&follower).await;
    cluster.store().set_faults(json!({"put_error_rate": 0.0})).await;
    restart_catalog_and_computes(&mut cluster).await;
    lacks_nothing(&cluster).await;

    let before = rebuilds(&cluster);
    restart_catalog_and_computes(&mut cluster).await;
    lacks_nothing(&cluster).await;
    assert_eq!(rebuilds(&cluster), before, "sound disks need no rebuild");
}

#[tokio::test]
async fn a_leader_that_survives_two_lost_disks_keeps_what_the_backup_lacks() {
    let mut cluster = begin().await;
    let [_, one, other] = members(&cluster).await;
    cluster.store().set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup/"})).await;
    work(&cluster).await;
    cluster.wipe(&one).await;
    cluster.wipe(&other).await;
    cluster.restart(&one).await;
    cluster.restart(&other).await;
    eventually("the rebuild begins", async || rebuilds(&cluster) > 0).await;
    cluster.store().set_faults(json!({"put_error_rate": 0.0})).await;
    lacks_nothing(&cluster).await;
}

#[tokio::test]
async fn a_lost_disk_that_comes_back_after_the_rebuild_is_set_aside() {
    let mut cluster = begin().await;
    // The other two go on to a later term than the survivor's.
    let [survivor, one, other] = members(&cluster).await;
    cluster.kill(&survivor).await;
    for _ in 0..20 {
        cluster.api().create("filler").await;
        cluster.api().delete("filler").await;
    }
    let (folder, old) = (cluster.node(&one).data_dir, cluster.dir().join("old"));
    cluster.kill(&one).await;
    copy_folder(&folder, &old).await;
    cluster.wipe(&one).await;
    cluster.wipe(&other).await;
    restart_catalog_and_computes(&mut cluster).await;
    cluster.api().wait_until_healthy().await;
    work(&cluster).await;

    cluster.wipe(&one).await;
    fs::rename(old, &folder).unwrap();
    cluster.restart(&one).await;
    eventually("it starts afresh", async || folder.join("before-rebuild/state.redb").exists()).await;
    for name in [survivor, other] {
        cluster.api().wait_until_healthy().await;
        cluster.restart(&name).await;
    }
    lacks_nothing(&cluster).await;
}

/// Puts every member's disk back to before `work`.
async fn with_old_disks() -> Cluster {
    let mut cluster = begin().await;
    let old = |cluster: &Cluster, name: &str| cluster.dir().join(format!("old-{name}"));
    for name in cluster.names("catalog") {
        cluster.kill(&name).await;
        copy_folder(&cluster.node(&name).data_dir, &old(&cluster, &name)).await;
        cluster.restart(&name).await;
        cluster.api().wait_until_healthy().await;
    }
    work(&cluster).await;
    whole_backup(&cluster).await;
    cluster.until_progress_is_known().await;
    for name in cluster.names("catalog") {
        cluster.wipe(&name).await;
        fs::rename(old(&cluster, &name), cluster.node(&name).data_dir).unwrap();
    }
    cluster
}

async fn answers_nothing(cluster: &Cluster) {
    let answer = timeout(2 * A_WHILE, cluster.api().call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "answered from old disks: {answer:?}");
}

#[tokio::test]
async fn the_store_shows_that_every_disk_is_old() {
    let mut cluster = with_old_disks().await;
    for name in cluster.names("log") {
        cluster.kill(&name).await;
    }
    // With no witness at all, it waits for one.
    cluster.store().set_faults(json!({"error_rate": 1.0})).await;
    restart_catalog_and_computes(&mut cluster).await;
    answers_nothing(&cluster).await;
    cluster.store().set_faults(json!({"error_rate": 0.0})).await;
    eventually("the rebuild begins", async || rebuilds(&cluster) > 0).await;
    for name in cluster.names("log") {
        cluster.restart(&name).await;
    }
    lacks_nothing(&cluster).await;
}

#[tokio::test]
async fn restarted_log_nodes_show_that_every_disk_is_old_while_the_store_is_down() {
    let mut cluster = with_old_disks().await;
    cluster.store().set_faults(json!({"error_rate": 1.0})).await;
    for name in cluster.names("log") {
        cluster.restart(&name).await;
    }
    restart_catalog_and_computes(&mut cluster).await;
    let folder = cluster.node("catalog-1").data_dir;
    eventually("the members know", async || folder.join("behind").exists()).await;
    answers_nothing(&cluster).await;
    cluster.store().set_faults(json!({"error_rate": 0.0})).await;
    lacks_nothing(&cluster).await;
}
