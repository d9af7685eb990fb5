//! The catalog's members on old and empty disks, as zombies, replaced, moved, and all lost.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use tidewell_core::{Body, Generation, Position, Record, Term, Timestamp};
use tidewell_layer_format::{Retention, written_by};
use tidewell_layer_reader::{Head, Store, StoreOptions};
use tidewell_layer_writer::{Depth, Timeline, Upload, discover};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::rebuilds::{report, until_it_serves};
use crate::{fails, start, succeeds};

/// Several election timeouts. Only ever used to see that something does *not* happen.
pub const A_WHILE: Duration = Duration::from_secs(4);
pub const BACKUP: &str = "catalog/backup";

/// The leader, and then its followers.
pub async fn members(cluster: &Cluster) -> [String; 3] {
    let (leader, mut names) = (cluster.catalog_leader().await, cluster.names("catalog"));
    names.sort_by_key(|name| *name != leader);
    names.try_into().unwrap()
}

pub async fn names(api: &Api) -> Vec<String> {
    let list = api.get("databases").await;
    list["databases"].as_array().unwrap().iter().map(|row| row["name"].as_str().unwrap().to_owned()).collect()
}

pub async fn copy_folder(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-a").arg(from).arg(to)).await;
}

/// The node's command, with the values of some options changed.
pub fn command_of(cluster: &Cluster, name: &str, changes: &[(&str, &str)]) -> Command {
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
async fn nodes_find_the_catalog_when_only_the_last_member_on_their_list_is_left() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    api.create("before").await;
    for (old, new) in [("catalog-1", "catalog-4"), ("catalog-2", "catalog-5")] {
        let retire = async || api.call("POST", &format!("nodes/{old}/retire"), Value::Null).await.is_ok();
        eventually("a member is retired", retire).await;
        cluster.kill(old).await;
        cluster.add_node(new, "catalog-3").await;
        eventually("the newcomer is healthy", async || api.healthy(Some(new)).await).await;
    }
    let (record, newest) =
        (cluster.node("gateway-1").data_dir.join("members"), cluster.node("catalog-5").address);
    let knows =
        || std::fs::read(&record).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(&newest));
    eventually("the gateway knows the newcomers", async || knows()).await;

    cluster.wipe("catalog-3").await;
    cluster.restart("gateway-1").await;
    eventually("the gateway has found them", async || api.healthy(Some("gateway-1")).await).await;
    cluster.restart("catalog-3").await;
    eventually("the member is back", async || api.healthy(Some("catalog-3")).await).await;
    assert_eq!(names(&api).await, ["before"]);
}

#[tokio::test]
async fn the_only_listed_member_of_a_grown_catalog_rejoins_on_an_empty_folder() {
    let mut cluster = start(&["--catalog-nodes", "1"]).await;
    let api = cluster.api();
    api.create("before").await;
    for new in ["catalog-2", "catalog-3"] {
        cluster.add_node(new, "catalog-1").await;
        eventually("the newcomer is healthy", async || api.healthy(Some(new)).await).await;
    }
    cluster.wipe("catalog-1").await;
    eventually("the others serve without it", async || {
        api.healthy(Some("catalog-2")).await && !api.healthy(Some("catalog-1")).await
    })
    .await;
    cluster.restart("catalog-1").await;
    eventually("the member is back", async || {
        assert!(cluster.is_running("catalog-1"), "it has refused to start");
        api.healthy(Some("catalog-1")).await
    })
    .await;
    assert_eq!(names(&api).await, ["before"]);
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
    let backup = whole_backup(&cluster).await;
    for name in ["awake", "uploaded-later", "woken-later"] {
        api.database(name).run("INSERT INTO t VALUES (2)").await;
    }
    api.suspend("uploaded-later").await;
    api.create("created-later").await.run("CREATE TABLE t(x)").await;
    api.suspend("created-later").await;
    let recovered = format!("recovered-{}", api.show("created-later").await["id"].as_str().unwrap());
    for name in cluster.names("page") {
        cluster.restart(&name).await;
    }

    let _first = rebuild_from(&mut cluster, &backup).await;
    api.wait_until_healthy().await;

    assert_eq!(names(&api).await, ["awake", "idle", &recovered, "uploaded-later", "woken-later"]);
    for (name, rows) in [
        ("awake", json!([[1], [2]])),
        ("idle", json!([[1]])),
        ("uploaded-later", json!([[1], [2]])),
        ("woken-later", json!([[1], [2]])),
        (&recovered, json!([])),
    ] {
        assert_eq!(api.database(name).rows("SELECT x FROM t").await, rows, "{name}");
        api.database(name).run("INSERT INTO t VALUES (3)").await;
        api.evict(name).await;
        assert_eq!(api.database(name).value("SELECT max(x) FROM t").await, 3, "{name}");
    }
    let report = report(&cluster);
    for finding in ["Findings: 1.", &format!("{recovered} was created after the backup")] {
        assert!(report.contains(finding), "no {finding:?} in {report}");
    }
}

#[tokio::test]
async fn a_rebuild_finds_the_head_that_replaced_a_deleted_one_at_the_same_position() {
    let mut cluster = start(&["--idle-timeout-ms", "600000", "--node-option", "page=--grace-ms=300"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    api.post("databases", json!({"name": "shop", "history_ms": 1000})).await;
    // Each export has a head uploaded. The second isn't settled, so the suspend replaces it.
    for sql in ["CREATE TABLE t(x)", "INSERT INTO t VALUES (1)"] {
        api.database("shop").run(sql).await;
        api.export("shop").await.unwrap();
    }
    let head = api.show("shop").await["head"]["object"]["key"].as_str().unwrap().into();
    let backup = whole_backup(&cluster).await;
    api.evict("shop").await;
    eventually("the old head is deleted", async || {
        matches!(bucket.head(&head).await, Err(object_store::Error::NotFound { .. }))
    })
    .await;

    let _first = rebuild_from(&mut cluster, &backup).await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_rebuild_keeps_a_large_transaction_whose_pin_the_backup_lacks() {
    // With so small a log, the insert is a large transaction.
    let mut cluster = start(&["--idle-timeout-ms", "600000", "--log-disk-limit-mb", "16"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t(x)").await;
    let backup = whole_backup(&cluster).await;
    // The rebuild finds this head, and has its page server delete strays at once.
    api.export("shop").await.unwrap();
    let id = api.show("shop").await["id"].as_str().unwrap().to_owned();
    let (page_servers, log_nodes) = (cluster.names("page"), cluster.names("log"));
    for name in &page_servers {
        cluster.kill(name).await;
    }
    shop.run("INSERT INTO t VALUES (randomblob(4000000))").await;
    let uploads = format!("db/{id}/large");
    assert!(!keys(&bucket, &uploads).await.is_empty());
    let stray = format!("db/{id}/0-0000000000000001").into();
    bucket.put(&stray, "stray".into()).await.unwrap();

    // The page server doesn't learn of the transaction until it has swept.
    let _first = rebuild_from(&mut cluster, &backup).await;
    until_it_serves(&api).await;
    log_nodes.iter().for_each(|name| cluster.pause(name));
    for name in &page_servers {
        cluster.restart(name).await;
    }
    eventually("the stray is deleted", async || {
        matches!(bucket.head(&stray).await, Err(object_store::Error::NotFound { .. }))
    })
    .await;
    log_nodes.iter().for_each(|name| cluster.resume(name));
    api.wait_until_healthy().await;
    assert_eq!(shop.value("SELECT length(x) FROM t").await, 4_000_000);
    api.evict("shop").await;
    assert_eq!(shop.value("PRAGMA integrity_check").await, "ok");
    eventually("its uploads are deleted", async || keys(&bucket, &uploads).await.is_empty()).await;
}

#[tokio::test]
async fn a_rebuild_passes_over_a_head_that_gives_up_a_branchs_packs() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t AS SELECT randomblob(8000000) AS x").await;
    api.suspend("shop").await;
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;
    api.database("shop").run("UPDATE t SET x = randomblob(8000000)").await;
    api.suspend("shop").await;
    let backup = whole_backup(&cluster).await;
    let key = api.show("shop").await["head"]["object"]["key"].take();
    let refused = upload_a_forgetful_head(&cluster, key.as_str().unwrap(), true).await;

    let _first = rebuild_from(&mut cluster, &backup).await;
    api.wait_until_healthy().await;
    assert_ne!(api.show("shop").await["head"]["object"]["key"], refused);
    api.evict("branch").await;
    assert_eq!(api.database("branch").value("PRAGMA integrity_check").await, "ok");
}

/// Does what a page server with no history to keep would, had it read the pins before there were any. Gives the key.
pub async fn upload_a_forgetful_head(cluster: &Cluster, after: &str, with_a_commit: bool) -> String {
    let store = Store::new(Arc::new(cluster.store().bucket()), StoreOptions::default());
    let (database, _) = written_by(after).unwrap();
    let head = discover(&store, database, after, Position(0)).await.unwrap().unwrap();
    let page_size = Head::open(&store, database, &head).await.unwrap().page_size();
    let timeline = Timeline::open(&store, database, page_size, Some(&head)).await.unwrap();
    let (now, position, page_count) = (Timestamp::now(), head.position.next(), head.page_count);
    let record = Record {
        database,
        term: Term(2),
        position,
        timestamp: now,
        page_count,
        body: Body::Pages(vec![]),
        origin: None,
        touched: None,
    };
    if with_a_commit {
        timeline.apply(&record.encode()).await.unwrap();
    }
    let upload = Upload {
        depth: Depth::Log,
        log_bytes_max: usize::MAX,
        generation: Generation(1000),
        retention: &Retention { now, history_ms: 0, grace_ms: 0, hold: None, pins: Some(vec![]) },
        shape: None,
        lesson: None,
        scratch: cluster.dir(),
        is_past_0_3: true,
        is_past_0_4: true,
    };
    timeline.upload(upload).await.unwrap().reference().object.key.clone()
}

/// The keys of a backup that holds every change so far.
pub async fn whole_backup(cluster: &Cluster) -> Vec<Key> {
    let leader = cluster.catalog_leader().await;
    eventually("the backup is whole", async || {
        cluster.metric(&leader, "tidewell_catalog_backup_behind").await == Some(0.0)
    })
    .await;
    keys(&cluster.store().bucket(), BACKUP).await
}

#[tokio::test]
async fn the_backup_counts_as_behind_until_the_store_takes_it() {
    let cluster = start(&["--catalog-nodes", "1"]).await;
    let shop = cluster.api().create("shop").await;
    whole_backup(&cluster).await;
    cluster.store().set_faults(json!({"put_error_rate": 1, "put_error_keys": BACKUP})).await;
    shop.run("CREATE TABLE t (x)").await;
    cluster.api().evict("shop").await;
    let behind = cluster.metric("catalog-1", "tidewell_catalog_backup_behind").await;
    assert!(behind > Some(0.0), "{behind:?}");
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    whole_backup(&cluster).await;
}

/// Loses every member's disk and all later backups.
pub async fn lose_the_catalog(cluster: &Cluster, backup: &[Key]) {
    let bucket = cluster.store().bucket();
    for name in cluster.names("catalog") {
        cluster.wipe(&name).await;
    }
    for late in keys(&bucket, BACKUP).await.iter().filter(|key| !backup.contains(key)) {
        bucket.delete(late).await.unwrap();
    }
}

/// Loses the catalog, and starts a rebuild. Gives the member that does it.
pub async fn rebuild_from(cluster: &mut Cluster, backup: &[Key]) -> Child {
    lose_the_catalog(cluster, backup).await;
    let catalogs = cluster.names("catalog");
    for name in cluster.names("compute").iter().chain(&catalogs[1..]) {
        cluster.restart(name).await;
    }
    fails(&mut command_of(cluster, &catalogs[0], &[]), "--rebuild").await;
    command_of(cluster, &catalogs[0], &[]).arg("--rebuild").stderr(Stdio::null()).spawn().unwrap()
}

pub async fn keys(bucket: &impl ObjectStore, folder: &str) -> Vec<Key> {
    bucket.list(Some(&folder.into())).map_ok(|object| object.location).try_collect().await.unwrap()
}
