//! A disk that takes no more writes, on every node of a role at once, gives refusals and never damage.
//!
//! A limit on file size stands in for a failing disk: every write past it fails, in new files and in old ones. A full
//! disk is a real one: a small file system in memory, which a test mounts in a namespace of its own and then fills.

use std::fs::{self, File};
use std::io::{self, ErrorKind};

use serde_json::json;
use tidewell_testkit::{Api, Cluster, Failure, eventually};
use tokio::process::Command;

use crate::writers::Load;
use crate::{sqlite_file, start, succeeds};

const ROWS: &str = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 40000) SELECT randomblob(1000) FROM n";

async fn limit_files(cluster: &Cluster, name: &str, bytes: &str) {
    let limit = [format!("--pid={}", cluster.node(name).pid), format!("--fsize={bytes}:")];
    let set = Command::new("prlimit").args(limit).output().await.unwrap();
    assert!(set.status.success() || !cluster.is_running(name), "{set:?}");
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Failing,
    Full,
}

/// Runs this test again where it may mount file systems. Gives true in that second run.
async fn in_own_namespace() -> bool {
    const INSIDE: &str = "TIDEWELL_TEST_MAY_MOUNT";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(std::env::current_exe().unwrap()).env(INSIDE, "1");
    let printed = succeeds(command.args(["--exact", std::thread::current().name().unwrap()])).await;
    assert!(printed.contains(" 1 passed"), "{printed}");
    false
}

/// Moves a node's folder to a file system of its own, until the result is dropped.
async fn give_own_disk(cluster: &mut Cluster, name: &str) -> impl Drop + use<> {
    struct Mounted(std::path::PathBuf);
    impl Drop for Mounted {
        fn drop(&mut self) {
            std::process::Command::new("umount").arg("--lazy").arg(&self.0).status().ok();
        }
    }
    let folder = cluster.node(name).data_dir;
    cluster.kill(name).await;
    let script = r#"cd "$0" && mount -t tmpfs -o size=192m disk "$0" && cp -r . "$0""#;
    succeeds(Command::new("sh").args(["-c", script]).arg(&folder)).await;
    cluster.restart(name).await;
    eventually("the node is back", async || cluster.api().healthy(None).await).await;
    Mounted(folder)
}

fn fill_disk(cluster: &Cluster, name: &str) {
    let mut filler = File::create(cluster.node(name).data_dir.join("filler")).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut filler).unwrap_err().kind(), ErrorKind::StorageFull);
}

/// Whether the work was done, unless the client can't know. Any other kind of error fails the test.
fn outcome<T>(result: Result<T, Failure>) -> Option<bool> {
    let Err(failure) = result else { return Some(true) };
    let refused = ["UNAVAILABLE", "OVERLOADED", "TRANSACTION_ABORTED", "SQLITE_FULL", "SQLITE_IOERR"]
        .contains(&&*failure.code);
    assert!(refused || failure.outcome_unknown(), "{failure:?}");
    refused.then_some(false)
}

/// Everything that needs scratch space: an import, an export, a large transaction, a large sort and an upload.
async fn heavy_work(api: &Api, file: Vec<u8>) -> [Option<bool>; 2] {
    let (big, bulk_load) = (api.database("big"), format!("INSERT INTO t {ROWS} ORDER BY 1"));
    let suspend = api.call("POST", "databases/db-0/suspend", json!({}));
    let (imported, exported, loaded, suspended) =
        tokio::join!(api.import("imported", file), api.export("kept"), big.script(&bulk_load), suspend);
    if let Ok(exported) = &exported {
        assert!(exported.len() > 200_000);
    }
    outcome(exported);
    outcome(suspended);
    [outcome(imported), outcome(loaded)]
}

async fn fails_on_every(role: &str, fault: Fault) {
    if fault == Fault::Full && !in_own_namespace().await {
        return;
    }
    let flags = ["--log-disk-limit-mb", "64", "--node-option", "gateway=--hold-ms=3000"];
    let mut cluster = start(&flags).await;
    let (names, mut disks) = (cluster.names(role), Vec::new());
    for name in names.iter().filter(|_| fault == Fault::Full) {
        disks.push(give_own_disk(&mut cluster, name).await);
    }
    let load = Load::start(&cluster).await;
    let api = load.api.clone();
    let file = sqlite_file("CREATE TABLE t (pad); INSERT INTO t VALUES (randomblob(200000))");
    api.import("kept", file.clone()).await.unwrap();
    api.create("big").await.run("CREATE TABLE t (pad)").await;

    for name in &names {
        match fault {
            Fault::Failing => limit_files(&cluster, name, "4096").await,
            Fault::Full => fill_disk(&cluster, name),
        }
    }
    let [imported, loaded] = heavy_work(&api, file).await;
    for name in &names {
        match fault {
            Fault::Failing => limit_files(&cluster, name, "unlimited").await,
            Fault::Full => fs::remove_file(cluster.node(name).data_dir.join("filler")).unwrap(),
        }
    }
    eventually("the cluster has recovered", async || {
        assert!(names.iter().all(|name| cluster.is_running(name)), "its disk has ended a node");
        api.healthy(None).await
    })
    .await;

    load.verify().await;
    let exists = api.call("GET", "databases/imported", json!(null)).await.is_ok();
    assert_eq!(exists, imported.unwrap_or(exists));
    for name in ["kept", "big", "db-0", "imported"].into_iter().take(3 + usize::from(exists)) {
        api.evict(name).await;
        succeeds(&mut cluster.command(&["check", name])).await;
    }
    let rows = api.database("big").value("SELECT count(*) FROM t").await;
    assert_eq!(rows, if loaded.unwrap_or(rows != 0) { 40_000 } else { 0 });
}

macro_rules! for_each_role {
    ($($role:ident)*) => {$(
        mod $role {
            #[tokio::test]
            async fn failing() {
                super::fails_on_every(stringify!($role), super::Fault::Failing).await;
            }

            #[tokio::test]
            async fn full() {
                super::fails_on_every(stringify!($role), super::Fault::Full).await;
            }
        }
    )*};
}

for_each_role!(gateway compute log page catalog store);

/// Returns once the log node has seen that its disk is full.
async fn give_full_log_disk(cluster: &mut Cluster, name: &str) -> impl Drop + use<> {
    let disk = give_own_disk(cluster, name).await;
    fill_disk(cluster, name);
    let knows = async || cluster.metric(name, "tidewell_log_fill_permille").await == Some(1000.0);
    eventually("it has seen that", knows).await;
    disk
}

#[tokio::test]
async fn writers_leave_a_log_node_whose_disk_something_else_has_filled() {
    if !in_own_namespace().await {
        return;
    }
    let mut cluster = start(&["--log-nodes", "3", "--log-disk-limit-mb", "64"]).await;
    let full = &cluster.names("log")[0];
    let _disk = give_full_log_disk(&mut cluster, full).await;
    let load = Load::start(&cluster).await;
    let refuses = async || cluster.metric(full, "tidewell_log_busy_appends").await > Some(0.0);
    eventually("it has no room, and the other two go on", refuses).await;
    load.advance().await;

    cluster.add_node("log-spare", full).await;
    let spare_has_all = async || cluster.metric("log-spare", "tidewell_log_databases").await >= Some(6.0);
    eventually("every writer has moved", spare_has_all).await;
    assert!(cluster.is_running(full) && load.take_failures().is_empty());
    load.verify().await;
}

#[tokio::test]
async fn new_segments_avoid_a_log_node_whose_disk_something_else_has_filled() {
    if !in_own_namespace().await {
        return;
    }
    let mut cluster = start(&["--log-nodes", "5", "--log-disk-limit-mb", "64"]).await;
    let full = &cluster.names("log")[0];
    let _disk = give_full_log_disk(&mut cluster, full).await;

    // It would be in 24 of 40 segments. It may still stand in, when the others are slow to answer.
    let mut members = Vec::new();
    for name in (0..40).map(|n| format!("db-{n}")) {
        cluster.api().create(&name).await.run("CREATE TABLE t (x)").await;
        members.extend(cluster.api().show(&name).await["log_nodes"].as_array().unwrap().clone());
    }
    assert!(members.len() == 120 && members.iter().filter(|node| *node == full).count() <= 6, "{members:?}");
}
