//! Nodes that are given the wrong store, disk or catalog, and second clusters on a store that is in use.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_testkit::{Cluster, PATIENCE, eventually};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::catalog::{copy_folder, whole_backup};
use crate::{TIDEWELL, fails, start};

pub const COPY: &str = "--store-bucket=copy";

/// The node's command, with more options, which override its own.
pub fn command(cluster: &Cluster, name: &str, options: &[&str]) -> Command {
    let words = cluster.node(name).command;
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).args(options).kill_on_drop(true);
    command
}

pub fn spawn(cluster: &Cluster, name: &str, options: &[&str]) -> Child {
    command(cluster, name, options).stderr(Stdio::null()).spawn().unwrap()
}

pub async fn is_refused(mut command: Command, cause: &str) {
    timeout(PATIENCE, fails(&mut command, cause)).await.expect("it ends");
}

pub async fn with_a_row(flags: &[&str]) -> Cluster {
    let cluster = start(flags).await;
    cluster.api().create("shop").await.run("CREATE TABLE t AS SELECT 1 AS x").await;
    cluster.api().evict("shop").await;
    whole_backup(&cluster).await;
    cluster
}

async fn keys(cluster: &Cluster, bucket: &str) -> Vec<String> {
    let keys = cluster.store().bucket_named(bucket).list(None).map_ok(|object| object.location.to_string());
    keys.try_collect().await.unwrap()
}

/// Copies every object to the bucket `copy`, and gives their keys.
pub async fn copy_bucket(cluster: &Cluster) -> Vec<String> {
    let (from, to) = (cluster.store().bucket(), cluster.store().bucket_named("copy"));
    for key in keys(cluster, "tidewell").await {
        let bytes = from.get(&key.as_str().into()).await.unwrap().bytes().await.unwrap();
        to.put(&key.into(), bytes.into()).await.unwrap();
    }
    keys(cluster, "copy").await
}

#[tokio::test]
async fn no_role_works_on_an_empty_store_or_on_a_whole_copy() {
    let mut cluster = with_a_row(&[]).await;
    let copied = copy_bucket(&cluster).await;
    for name in ["page-1", "compute-1", "gateway-1", "catalog-2"] {
        cluster.kill(name).await;
        for bucket in ["--store-bucket=empty", COPY] {
            is_refused(
                command(&cluster, name, &[bucket]),
                &format!("{} is not the", bucket.replace('=', " ")),
            )
            .await;
        }
        cluster.restart(name).await;
        cluster.api().wait_until_healthy().await;
    }
    assert_eq!(keys(&cluster, "copy").await, copied);
}

#[tokio::test]
async fn a_page_server_that_cannot_check_its_store_yet_reads_and_never_writes() {
    let mut cluster = with_a_row(&["--page-servers", "1"]).await;
    let (api, copied) = (cluster.api(), copy_bucket(&cluster).await);
    cluster.store().set_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/probe/"})).await;
    cluster.kill("page-1").await;
    let mut astray = spawn(&cluster, "page-1", &[COPY]);
    api.database("shop").run("INSERT INTO t SELECT x + 1 FROM t").await;
    let refusal = api.call("POST", "databases/shop/suspend", json!({})).await.unwrap_err();
    assert_eq!((refusal.status, keys(&cluster, "copy").await), (503, copied));

    cluster.store().set_faults(json!({"put_error_rate": 0.0})).await;
    assert_eq!(timeout(PATIENCE, astray.wait()).await.unwrap().unwrap().code(), Some(2));
    cluster.restart("page-1").await;
    api.evict("shop").await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1], [2]]));
}

#[tokio::test]
async fn every_node_can_restart_while_the_store_is_down() {
    let mut cluster = with_a_row(&[]).await;
    let (api, store) = (cluster.api(), cluster.store());
    store.set_faults(json!({"error_rate": 1.0})).await;
    for name in ["catalog", "page", "compute", "gateway"].map(|role| cluster.names(role)).concat() {
        cluster.restart(&name).await;
    }
    api.wait_until_healthy().await;
    api.create("new").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
    store.set_faults(json!({"error_rate": 0.0})).await;
    api.evict("new").await;
    assert_eq!(api.database("new").value("SELECT x FROM t").await, 7);
}

#[tokio::test]
async fn a_whole_cluster_may_move_to_a_copy_of_its_store_unless_that_is_old() {
    let mut cluster = with_a_row(&[]).await;
    copy_bucket(&cluster).await;
    cluster.api().database("shop").run("INSERT INTO t VALUES (2)").await;
    cluster.api().evict("shop").await;
    whole_backup(&cluster).await;
    // So that the members' disks know how far the backup reaches.
    cluster.until_progress_is_known().await;
    for name in cluster.names("catalog") {
        cluster.kill(&name).await;
    }
    is_refused(command(&cluster, "catalog-1", &[COPY]), "is an old copy of the cluster's store").await;

    copy_bucket(&cluster).await;
    cluster.stop().await;
    cluster.start_again_with(&["--port=0", "--store-latency-ms=0..2", COPY]).await;
    cluster.api().database("shop").run("INSERT INTO t VALUES (3)").await;
    cluster.api().evict("shop").await;
    assert_eq!(cluster.api().database("shop").value("SELECT sum(x) FROM t").await, 6);
}

#[tokio::test]
async fn a_folder_from_another_cluster_with_the_same_secrets_is_refused() {
    let (other, kept) = (with_a_row(&[]).await, TempDir::new().unwrap());
    for name in ["log-1", "catalog-1"] {
        other.kill(name).await;
    }
    for name in ["log-1", "catalog-1", "credentials.json"] {
        copy_folder(&other.dir().join(name), kept.path()).await;
    }
    drop(other);
    let mut cluster = Cluster::stopped(TIDEWELL, &["--no-restart"]).await;
    copy_folder(&kept.path().join("credentials.json"), cluster.dir()).await;
    cluster.start_again().await;
    cluster.api().create("own").await;
    for name in ["log-1", "catalog-1"] {
        cluster.kill(name).await;
        let folder = format!("--data-dir={}", kept.path().join(name).display());
        is_refused(command(&cluster, name, &[&folder]), "belongs to").await;
        cluster.restart(name).await;
        cluster.api().wait_until_healthy().await;
    }
    assert_eq!(crate::catalog::names(&cluster.api()).await, ["own"]);
}

#[tokio::test]
async fn log_nodes_ignore_a_new_catalog_at_their_own_catalogs_addresses() {
    let mut cluster = with_a_row(&["--idle-timeout-ms", "600000"]).await;
    let (api, members) = (cluster.api(), cluster.names("catalog"));
    api.database("shop").run("INSERT INTO t VALUES (2)").await;
    whole_backup(&cluster).await;
    for name in &members {
        cluster.wipe(name).await;
    }
    let empty = "--store-bucket=empty";
    let mut strangers: Vec<_> = members[1..].iter().map(|name| spawn(&cluster, name, &[empty])).collect();
    is_refused(command(&cluster, &members[0], &[empty, "--rebuild"]), "--rebuild finds no cluster").await;
    strangers.push(spawn(&cluster, &members[0], &[empty]));
    for name in cluster.names("log") {
        let log = cluster.dir().join(format!("logs/{name}.log"));
        eventually("it objects", async || fs::read_to_string(&log).unwrap().contains("but catalog-")).await;
    }
    let answer = timeout(Duration::from_secs(2), api.call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "the gateway believed the new catalog: {answer:?}");

    for mut stranger in strangers {
        stranger.kill().await.unwrap();
    }
    for name in &members {
        cluster.wipe(name).await;
    }
    let _first = spawn(&cluster, &members[0], &["--rebuild"]);
    for name in cluster.names("compute").iter().chain(&members[1..]) {
        cluster.restart(name).await;
    }
    api.wait_until_healthy().await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1], [2]]));
}

/// Starts a second cluster with `--rebuild` on the store of `cluster`, with its secrets or with new ones.
pub fn second_cluster(cluster: &Cluster, dir: &Path, same_secrets: bool, flags: &[&str]) -> Command {
    let mut credentials: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("credentials.json")).unwrap()).unwrap();
    if !same_secrets {
        credentials["secret"] = "a secret for a drill".into();
    }
    fs::write(dir.join("credentials.json"), credentials.to_string()).unwrap();
    let mut up = cluster.command(&["up", "--port=0", "--no-restart", "--node-option=catalog-1=--rebuild"]);
    up.args(["--store-url", &cluster.manifest().store_url, "--dir"])
        .arg(dir)
        .args(flags)
        .stdout(Stdio::null());
    up
}

pub const TAKE_OVER: &str = "--node-option=catalog=--take-over-store";

#[tokio::test]
async fn a_drill_on_a_live_clusters_store_is_refused_and_changes_nothing() {
    let cluster = with_a_row(&[]).await;
    let objects = async || {
        let mut keys = keys(&cluster, "tidewell").await;
        keys.retain(|key| !key.starts_with("catalog/probe/"));
        keys
    };
    let before = objects().await;
    for (same_secrets, flags, cause) in [
        (false, &[][..], "start every member with --take-over-store"),
        (true, &[], "start every member with --take-over-store"),
        (true, &[TAKE_OVER], "is alive"),
    ] {
        let dir = TempDir::new().unwrap();
        is_refused(second_cluster(&cluster, dir.path(), same_secrets, flags), cause).await;
    }
    let after = objects().await;
    assert!(before.iter().all(|key| after.contains(key)), "{before:?} became {after:?}");
    assert_eq!(cluster.api().database("shop").value("SELECT x FROM t").await, 1);
}

#[tokio::test]
async fn a_store_is_all_that_a_new_cluster_needs_if_it_is_told_to_take_it_over() {
    let (cluster, dir) = (with_a_row(&[]).await, TempDir::new().unwrap());
    copy_bucket(&cluster).await;
    let _up = second_cluster(&cluster, dir.path(), false, &[COPY, TAKE_OVER]).spawn().unwrap();
    eventually("it answers", async || dir.path().join("cluster.json").exists()).await;
    let mut sql = cluster.command(&["sql", "shop", "SELECT x + 41 FROM t"]);
    assert!(crate::succeeds(sql.env("TIDEWELL_DIR", dir.path())).await.contains("42"));
}

#[tokio::test]
async fn a_new_machine_does_not_displace_a_running_node_of_its_name() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    for (twin, name) in [("twin-log", "log-1"), ("twin-member", "catalog-2")] {
        cluster.add_node_named(twin, name, name).await;
        eventually("it ends", async || !cluster.is_running(twin)).await;
        assert!(cluster.log(twin).contains("another --name"), "{}", cluster.log(twin));
        // Nor does it win the name while its holder restarts.
        cluster.kill(name).await;
        cluster.restart(twin).await;
        eventually("it ends again", async || !cluster.is_running(twin)).await;
        cluster.restart(name).await;
        api.wait_until_healthy().await;
    }
}
