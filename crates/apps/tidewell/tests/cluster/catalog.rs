//! The catalog's members on old and empty disks, as zombies, replaced, moved, and all lost.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::Command;
use tokio::time::timeout;

use crate::{fails, start, succeeds};

/// Several election timeouts. Only ever used to see that something does *not* happen.
const A_WHILE: Duration = Duration::from_secs(4);

/// The leader, and then its followers.
async fn members(cluster: &Cluster) -> [String; 3] {
    let (leader, mut names) = (cluster.catalog_leader().await, cluster.names("catalog"));
    names.sort_by_key(|name| *name != leader);
    names.try_into().unwrap()
}

async fn names(api: &Api) -> Vec<String> {
    let list = api.get("databases").await;
    list["databases"].as_array().unwrap().iter().map(|row| row["name"].as_str().unwrap().to_owned()).collect()
}

async fn copy_folder(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-a").arg(from).arg(to)).await;
}

/// The node's command, with the values of some options changed.
fn command_of(cluster: &Cluster, name: &str, changes: &[(&str, &str)]) -> Command {
    let mut words = cluster.node(name).command;
    for (option, value) in changes {
        let at = words
            .iter()
            .position(|word| word == option)
            .unwrap_or_else(|| panic!("no {option} in {words:?}"));
        words[at + 1] = value.to_string();
    }
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).kill_on_drop(true);
    command
}

/// A row is on two members only. One forgets it and the other is paused: plain Raft would elect the third.
async fn a_member_that_forgot_elects_nobody_who_lacks_it(old_disk: bool) {
    let mut cluster = start(&[]).await;
    let (api, [leader, forgetful, behind]) = (cluster.api(), members(&cluster).await);
    api.create("before").await;
    let (folder, old): (PathBuf, _) = (cluster.node(&forgetful).data_dir, cluster.dir().join("old"));
    cluster.kill(&forgetful).await;
    copy_folder(&folder, &old).await;
    cluster.restart(&forgetful).await;
    api.wait_until_healthy().await;

    // Killed and not paused, so that the row doesn't wait in its socket. It restarts only after the leader's pause.
    cluster.kill(&behind).await;
    api.create("on-two").await;
    cluster.pause(&leader);
    cluster.wipe(&forgetful).await;
    if old_disk {
        fs::rename(old, folder).unwrap();
    }
    cluster.restart(&forgetful).await;
    cluster.restart(&behind).await;
    let answer = timeout(A_WHILE, api.call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "answered without the only member that knows: {answer:?}");

    cluster.resume(&leader);
    api.wait_until_healthy().await;
    cluster.kill(&leader).await;
    assert_eq!(names(&api).await, ["before", "on-two"]);
}

#[tokio::test]
async fn a_member_on_an_empty_disk_elects_nobody_who_lacks_a_row() {
    a_member_that_forgot_elects_nobody_who_lacks_it(false).await;
}

#[tokio::test]
async fn a_member_on_an_old_disk_elects_nobody_who_lacks_a_row() {
    a_member_that_forgot_elects_nobody_who_lacks_it(true).await;
}

#[tokio::test]
async fn every_member_can_lose_its_disk_in_turn() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    let database = api.create("log").await;
    database.run("CREATE TABLE t(member)").await;
    for member in members(&cluster).await {
        database.run(&format!("INSERT INTO t VALUES ('{member}')")).await;
        api.evict("log").await;
        cluster.wipe(&member).await;
        cluster.restart(&member).await;
        api.wait_until_healthy().await;
    }
    assert_eq!(database.value("SELECT count(*) FROM t").await, 3);
}

#[tokio::test]
async fn a_deposed_leader_answers_nothing_from_its_old_rows() {
    let cluster = start(&["--gateways", "2"]).await;
    let (api, [zombie, ..]) = (cluster.api(), members(&cluster).await);
    let stale = Api::new(&cluster.manifest().gateways[1], &api.token);
    api.create("doomed").await;
    assert_eq!(names(&stale).await, ["doomed"]);

    // The second gateway sleeps through the election, and so asks the old leader first.
    cluster.pause("gateway-2");
    cluster.pause(&zombie);
    api.delete("doomed").await;
    api.create("new").await.run("CREATE TABLE t(x)").await;
    let term = api.show("new").await["term"].clone();
    let listing = tokio::spawn(async move { names(&stale).await });
    cluster.resume("gateway-2");
    cluster.resume(&zombie);
    assert_eq!(listing.await.unwrap(), ["new"]);
    api.wait_until_healthy().await;
    assert_eq!(api.show("new").await["term"], term, "the zombie set off a take-over");
}

#[tokio::test]
async fn a_dead_member_is_replaced_and_the_newcomer_votes() {
    let cluster = start(&[]).await;
    let (api, [leader, dead, _]) = (cluster.api(), members(&cluster).await);
    api.create("before").await;
    cluster.kill(&dead).await;
    api.post(&format!("nodes/{dead}/retire"), Value::Null).await;
    fails(&mut command_of(&cluster, &dead, &[]), "no longer a member").await;

    let folder = cluster.dir().join("catalog-4");
    let address = cluster.node(&dead).address.replace("127.0.0.1", "127.0.0.4");
    let changes = [("--name", "catalog-4"), ("--listen", &address), ("--data-dir", folder.to_str().unwrap())];
    let _newcomer = command_of(&cluster, &dead, &changes).stderr(Stdio::null()).spawn().unwrap();
    eventually("the newcomer is healthy", async || api.healthy(Some("catalog-4")).await).await;
    cluster.kill(&leader).await;
    api.create("after").await;
    assert_eq!(names(&api).await, ["after", "before"]);
}

#[tokio::test]
async fn members_find_each_other_on_new_addresses() {
    let mut cluster = start(&[]).await;
    cluster.api().create("kept").await.run("CREATE TABLE t(x); INSERT INTO t VALUES (7)").await;
    let old: Vec<_> = cluster.names("catalog").iter().map(|name| cluster.node(name).address).collect();
    cluster.stop().await;
    let _taken: Vec<_> = old.iter().map(|address| TcpListener::bind(address).unwrap()).collect();
    cluster.start_again().await;
    assert_eq!(cluster.api().database("kept").value("SELECT x FROM t").await, 7);
}

#[tokio::test]
async fn a_drained_leader_hands_over() {
    let cluster = start(&[]).await;
    let leader = cluster.catalog_leader().await;
    cluster.api().post(&format!("nodes/{leader}/drain"), Value::Null).await;
    eventually("another member leads", async || cluster.catalog_leader().await != leader).await;
}

#[tokio::test]
async fn a_lost_catalog_is_rebuilt_and_says_what_it_lacks() {
    lose_and_rebuild_the_catalog(json!({})).await;
}

#[tokio::test]
async fn a_lost_catalog_is_rebuilt_from_a_store_that_lists_as_seaweedfs_does() {
    lose_and_rebuild_the_catalog(json!({"lists_as_seaweedfs": true})).await;
}

async fn lose_and_rebuild_the_catalog(store_faults: Value) {
    let mut cluster = start(&["--idle-timeout-ms", "600000"]).await;
    cluster.store().set_faults(store_faults).await;
    let api = cluster.api();
    for name in ["awake", "idle", "uploaded-later", "woken-later"] {
        api.create(name).await.run("CREATE TABLE t(x); INSERT INTO t VALUES (1)").await;
        if name != "awake" {
            api.suspend(name).await;
        }
    }
    // What the store holds of the catalog now is all that the rebuild will get.
    let (bucket, leader) = (cluster.store().bucket(), cluster.catalog_leader().await);
    eventually("the backup is whole", async || {
        cluster.metric(&leader, "tidewell_catalog_backup_behind").await == Some(0.0)
    })
    .await;
    let backup = backup_keys(&bucket).await;
    for name in ["awake", "uploaded-later", "woken-later"] {
        api.database(name).run("INSERT INTO t VALUES (2)").await;
    }
    api.suspend("uploaded-later").await;
    api.create("created-later").await.run("CREATE TABLE t(x)").await;
    api.suspend("created-later").await;

    let catalogs = cluster.names("catalog");
    for name in &catalogs {
        cluster.wipe(name).await;
    }
    for late in backup_keys(&bucket).await.iter().filter(|key| !backup.contains(key)) {
        object_store::ObjectStoreExt::delete(&bucket, late).await.unwrap();
    }
    for name in cluster.names("compute").iter().chain(&catalogs[1..]) {
        cluster.restart(name).await;
    }
    fails(&mut command_of(&cluster, &catalogs[0], &[]), "--rebuild").await;
    let _first =
        command_of(&cluster, &catalogs[0], &[]).arg("--rebuild").stderr(Stdio::null()).spawn().unwrap();
    api.wait_until_healthy().await;

    assert_eq!(names(&api).await, ["awake", "idle", "uploaded-later", "woken-later"]);
    for (name, rows) in [
        ("awake", json!([[1], [2]])),
        ("idle", json!([[1]])),
        ("uploaded-later", json!([[1], [2]])),
        ("woken-later", json!([[1]])),
    ] {
        assert_eq!(api.database(name).rows("SELECT x FROM t").await, rows, "{name}");
        api.database(name).run("INSERT INTO t VALUES (3)").await;
        api.evict(name).await;
        assert_eq!(api.database(name).value("SELECT max(x) FROM t").await, 3, "{name}");
    }
    let read =
        |name: &String| fs::read_to_string(cluster.node(name).data_dir.join("rebuild-report.txt")).ok();
    let report = catalogs.iter().find_map(read).unwrap();
    for finding in
        ["Findings: 2", "created after the backup", "woken-later has lost commits up to position 3"]
    {
        assert!(report.contains(finding), "no {finding:?} in {report}");
    }
}

async fn backup_keys(bucket: &impl object_store::ObjectStore) -> Vec<object_store::path::Path> {
    let listing = bucket.list(Some(&"catalog/backup".into()));
    futures::TryStreamExt::try_collect::<Vec<_>>(listing)
        .await
        .unwrap()
        .into_iter()
        .map(|object| object.location)
        .collect()
}
