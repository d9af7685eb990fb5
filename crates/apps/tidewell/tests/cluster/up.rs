//! `tidewell up` itself.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, PATIENCE, eventually};
use tokio::process::Command;

use crate::{TIDEWELL, fails, start, succeeds};

#[tokio::test]
async fn secrets_stay_in_files_that_only_their_owner_reads() {
    let cluster = start(&[]).await;
    let counts =
        ["gateway", "compute", "log", "page", "catalog", "store"].map(|role| cluster.names(role).len());
    assert_eq!(counts, [1, 2, 4, 2, 3, 1]);
    cluster.api().create("shop").await.run("CREATE TABLE t (n)").await;

    for file in ["cluster.json", "credentials.json"] {
        assert_eq!(fs::metadata(cluster.dir().join(file)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let secrets: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("credentials.json")).unwrap()).unwrap();
    let mut public = fs::read_to_string(cluster.dir().join("logs/up.log")).unwrap();
    for node in cluster.nodes() {
        assert_eq!(fs::metadata(&node.data_dir).unwrap().permissions().mode() & 0o777, 0o700);
        public += &fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap();
        public += &fs::read_to_string(cluster.dir().join(format!("logs/{}.log", node.name))).unwrap();
        let metrics = reqwest::get(&node.metrics_url).await.unwrap().text().await.unwrap();
        assert!(metrics.contains("tidewell_") && !metrics.contains("shop"), "{}: {metrics}", node.name);
        public += &metrics;
    }
    for name in ["secret", "admin_token", "store_secret_key"] {
        assert!(!public.contains(secrets[name].as_str().unwrap()), "{name} has leaked");
    }
}

#[tokio::test]
async fn a_dead_node_of_any_role_is_started_again_on_its_address() {
    let cluster = Cluster::start_supervised(TIDEWELL, &[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (node)").await;
    for name in ["store-1", "catalog-1", "log-1", "page-1", "compute-1", "gateway-1"] {
        let old = cluster.node(name);
        cluster.kill(name).await;
        eventually("cluster.json names the new process", async || cluster.node(name).pid != old.pid).await;
        assert_eq!(cluster.node(name).address, old.address);
        api.wait_until_healthy().await;
        let insert = format!("INSERT OR IGNORE INTO t (rowid, node) VALUES ({}, '{name}')", old.pid);
        eventually("a write commits", async || shop.script(&insert).await.is_ok()).await;
    }
    api.evict("shop").await;
    assert_eq!(shop.rows("SELECT count(*) FROM t").await, json!([[6]]));
}

#[tokio::test]
async fn what_the_store_acknowledged_survives_its_crash() {
    let mut cluster = start(&[]).await;
    let (bucket, sizes) = (cluster.store().bucket(), [10, 1_000_000]);
    let key = |kind: &str, size| object_store::path::Path::from(format!("test/{kind}/{size}"));
    for size in sizes {
        bucket.put(&key("deleted", size), vec![7; size].into()).await.unwrap();
        bucket.copy(&key("deleted", size), &key("copy", size)).await.unwrap();
        bucket.delete(&key("deleted", size)).await.unwrap();
    }
    cluster.restart("store-1").await;
    for size in sizes {
        assert!(bucket.get(&key("copy", size)).await.unwrap().bytes().await.unwrap() == vec![7; size]);
        assert!(matches!(
            bucket.head(&key("deleted", size)).await,
            Err(object_store::Error::NotFound { .. })
        ));
    }
}

#[tokio::test]
async fn one_node_that_cannot_start_does_not_keep_the_cluster_down() {
    let mut cluster = start(&[]).await;
    cluster.api().create("shop").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    cluster.api().suspend("shop").await;
    let broken = cluster.node("log-1").data_dir;
    cluster.stop().await;
    fs::remove_dir_all(&broken).unwrap();
    fs::write(&broken, "not a folder").unwrap();
    cluster.start_again().await;
    assert_eq!(cluster.api().database("shop").value("UPDATE t SET n = n + 1 RETURNING n").await, 2);
    assert!(fs::read_to_string(cluster.dir().join("logs/up.log")).unwrap().contains("log-1 ended"));
}

#[tokio::test]
async fn a_full_log_file_is_set_aside_and_its_node_writes_on() {
    let cluster = start(&["--catalog-nodes", "1"]).await;
    let [log, older] = ["log", "log.1"].map(|ending| cluster.dir().join(format!("logs/catalog-1.{ending}")));
    let before = fs::read(&log).unwrap();
    fs::File::options().append(true).open(&log).unwrap().set_len(16 << 20).unwrap();
    eventually("the file is emptied", async || fs::metadata(&log).unwrap().len() < 1 << 20).await;
    assert!(fs::read(older).unwrap().starts_with(&before));
    cluster.kill("compute-1").await;
    eventually("the node logs again", async || fs::read(&log).unwrap().starts_with(b"{")).await;
}

#[tokio::test]
async fn nodes_end_when_it_is_killed() {
    let cluster = start(&[]).await;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.node("log-1").pid)).unwrap();
    let up = status.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap().parse().unwrap();
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(up), nix::sys::signal::SIGKILL).unwrap();
    let nodes = cluster.nodes();
    eventually("no node runs", async || !nodes.iter().any(|node| cluster.is_running(&node.name))).await;
}

#[tokio::test]
async fn what_cannot_work_is_refused_with_the_cause() {
    let cluster = start(&[]).await;
    let other = tempfile::tempdir().unwrap();
    let (other, url) = (other.path().to_str().unwrap(), cluster.manifest().url);
    let fresh = &format!("{other}/fresh");
    for (flags, cause) in [
        (&["--port", "0"][..], "already running"),
        (&["--dir", other, "--port", url.rsplit(':').next().unwrap()], "is not free"),
        (&["--dir", fresh, "--store-url", &url], "tidewell credentials"),
        (&["--dir", other, "--log-nodes", "2"], "--log-nodes"),
        (&["--dir", other, "--store-latency-ms", "9..1"], "MIN <= MAX"),
        (&["--dir", other, "--port", "0", "--node-option", "page=--unheard-of"], "--unheard-of"),
        (&["--dir", other, "--store-url", &url], "made without --store-url"),
        (&["--dir", other, "--catalog-nodes", "5"], "--catalog-nodes 3"),
    ] {
        fails(&mut cluster.command(&[&["up"], flags].concat()), cause).await;
    }
    assert!(cluster.api().healthy(None).await);
}

#[tokio::test]
async fn a_folder_comes_back_whole_without_the_flags_that_made_it() {
    let mut cluster = start(&["--log-nodes", "8", "--catalog-nodes", "1"]).await;
    let names: Vec<_> = (0..10).map(|number| format!("shop-{number}")).collect();
    for name in &names {
        cluster.api().create(name).await.run("CREATE TABLE t (n); INSERT INTO t VALUES (7)").await;
    }
    cluster.crash().await;
    cluster.start_again_with(&["--port", "0"]).await;
    for name in &names {
        assert_eq!(cluster.api().database(name).value("SELECT n FROM t").await, 7);
    }
}

#[tokio::test]
async fn a_copy_of_the_folder_is_refused_beside_its_running_cluster() {
    a_copy_is_refused_after(&[]).await;
}

#[tokio::test]
async fn so_is_a_copy_from_before_a_rotation_of_the_secret() {
    a_copy_is_refused_after(&["add", "use", "drop"]).await;
}

async fn a_copy_is_refused_after(rotation: &[&str]) {
    let mut cluster = start(&[]).await;
    cluster.api().create("shop").await.run("CREATE TABLE t (n)").await;
    cluster.stop().await;
    let copy = tempfile::tempdir().unwrap();
    succeeds(Command::new("cp").arg("-a").arg(cluster.dir().join(".")).arg(copy.path())).await;
    let credentials = cluster.dir().join("credentials.json");
    for step in rotation {
        succeeds(&mut cluster.command(&["credentials", credentials.to_str().unwrap(), "--rotate", step]))
            .await;
    }
    cluster.start_again().await;
    // Nodes that don't answer, as after Ctrl-Z, will go on later.
    let nodes: Vec<_> = cluster.nodes().into_iter().map(|node| node.name).collect();
    nodes.iter().for_each(|node| cluster.pause(node));
    let mut beside = cluster.command(&["up", "--port", "0", "--dir", copy.path().to_str().unwrap()]);
    tokio::time::timeout(PATIENCE, fails(&mut beside, "from another copy of its folder")).await.unwrap();
    nodes.iter().for_each(|node| cluster.resume(node));
    cluster.api().database("shop").run("INSERT INTO t VALUES (1)").await;
}
