//! Catalogs whose disks have all gone back further than the backup shows, and the log nodes that a rebuild reads.

use std::fs;

use serde_json::Value;
use tidewell_testkit::{Cluster, eventually};
use tokio::time::{sleep, timeout};

use super::{backup, fail_writes, lose_and_rebuild};
use crate::catalog::{A_WHILE, BACKUP, copy_folder, keys, members, names};
use crate::rebuilds::{STAY_AWAKE, add, create, end, holds, kill_all, restart_all};
use crate::start;

/// Copies the members' disks as they are at one moment.
async fn copy_disks(cluster: &Cluster) {
    let members = cluster.names("catalog");
    members.iter().for_each(|name| cluster.pause(name));
    for name in &members {
        copy_folder(&cluster.node(name).data_dir, &cluster.dir().join(format!("old-{name}"))).await;
    }
    members.iter().for_each(|name| cluster.resume(name));
}

/// Leaves the members dead.
async fn put_disks_back(cluster: &Cluster) {
    for name in cluster.names("catalog") {
        cluster.wipe(&name).await;
        fs::rename(cluster.dir().join(format!("old-{name}")), cluster.node(&name).data_dir).unwrap();
    }
}

/// Puts every member's disk back to before a wake and its commits, which the backup lacks too. The log nodes are left dead.
async fn with_old_disks() -> Cluster {
    let mut cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    copy_disks(&cluster).await;
    for x in 2..=4 {
        add(&api, "shop", x).await;
    }
    cluster.until_progress_is_known().await;
    put_disks_back(&cluster).await;
    kill_all(&cluster, "log").await;
    for role in ["compute", "page"] {
        restart_all(&mut cluster, role).await;
    }
    fail_writes(&cluster, None).await;
    cluster
}

#[tokio::test]
async fn the_store_alone_never_vouches_for_the_members_disks() {
    let mut cluster = with_old_disks().await;
    let api = cluster.api();
    restart_all(&mut cluster, "catalog").await;
    let answer = timeout(A_WHILE, api.call("GET", "databases", Value::Null)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "answered from old disks: {answer:?}");
    restart_all(&mut cluster, "log").await;
    api.wait_until_healthy().await;
    holds(&api, "shop", 4).await;
}

#[tokio::test]
async fn records_of_a_forgotten_term_show_a_rollback_that_no_log_node_had_heard_of() {
    let mut cluster = with_old_disks().await;
    for name in cluster.names("log") {
        fs::remove_file(cluster.node(&name).data_dir.join("notes")).unwrap();
    }
    for role in ["log", "catalog"] {
        restart_all(&mut cluster, role).await;
    }
    cluster.api().wait_until_healthy().await;
    holds(&cluster.api(), "shop", 4).await;
}

#[tokio::test]
async fn a_creation_survives_disks_that_go_back_to_just_before_it() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    copy_disks(&cluster).await;
    backup(&cluster).await;
    api.create("empty").await;
    put_disks_back(&cluster).await;
    // So that only the backup shows it.
    kill_all(&cluster, "log").await;
    for name in cluster.names("log") {
        fs::remove_file(cluster.node(&name).data_dir.join("notes")).unwrap();
    }
    for role in ["log", "catalog"] {
        restart_all(&mut cluster, role).await;
    }
    api.wait_until_healthy().await;
    assert_eq!(names(&api).await, ["empty"]);
}

#[tokio::test]
async fn disks_from_before_a_rebuild_are_rebuilt_again_after_a_power_cut_of_every_log_node() {
    let mut cluster = start(&[]).await;
    let (api, members) = (cluster.api(), cluster.names("catalog"));
    create(&api, "shop").await;
    api.evict("shop").await;
    backup(&cluster).await;
    kill_all(&cluster, "catalog").await;
    let old = |cluster: &Cluster, name: &str| cluster.dir().join(format!("old-{name}"));
    for name in &members {
        copy_folder(&cluster.node(name).data_dir, &old(&cluster, name)).await;
    }
    let whole = keys(&cluster.store().bucket(), BACKUP).await;
    let rebuilt = lose_and_rebuild(&mut cluster, &whole).await;
    add(&api, "shop", 2).await;
    sleep(A_WHILE / 2).await;
    end(&cluster, rebuilt).await;
    kill_all(&cluster, "log").await;
    members.iter().for_each(|name| fs::rename(old(&cluster, name), cluster.node(name).data_dir).unwrap());
    for role in ["log", "catalog"] {
        restart_all(&mut cluster, role).await;
    }
    api.wait_until_healthy().await;
    holds(&api, "shop", 2).await;
}

#[tokio::test]
async fn log_disks_that_have_moved_to_nodes_of_other_names_are_read() {
    let mut cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    for old in cluster.names("log") {
        let new = format!("moved-{old}");
        cluster.kill(&old).await;
        fs::rename(cluster.node(&old).data_dir, cluster.dir().join(&new)).unwrap();
        if old == "log-1" {
            // As the folders of earlier releases are.
            fs::remove_file(cluster.dir().join(&new).join("name")).ok();
        }
        cluster.add_node(&new, &old).await;
        eventually("it has kept its name", async || api.healthy(Some(&old)).await).await;
    }
    let backup = backup(&cluster).await;
    fail_writes(&cluster, Some("db/")).await;
    add(&api, "shop", 2).await;
    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    holds(&api, "shop", 2).await;
}

#[tokio::test]
async fn a_rebuild_does_not_wait_for_log_nodes_that_were_drained_and_stopped() {
    let mut cluster = start(&["--log-nodes", "6"]).await;
    let api = cluster.api();
    for name in ["log-5", "log-6"] {
        let shows = async |field: &str, value: Value| {
            let nodes = api.get("nodes").await["nodes"].take();
            nodes.as_array().unwrap().iter().any(|node| node["name"] == name && node[field] == value)
        };
        api.post(&format!("nodes/{name}/drain"), Value::Null).await;
        eventually("its drain has ended", async || shows("databases", 0.into()).await).await;
        cluster.terminate(name).await;
        eventually("it is known to be dead", async || shows("alive", false.into()).await).await;
    }
    create(&api, "shop").await;
    backup(&cluster).await;
    let [_, lost @ ..] = members(&cluster).await;
    for name in &lost {
        cluster.wipe(name).await;
    }
    for name in &lost {
        cluster.restart(name).await;
    }
    eventually("it has rebuilt", async || crate::rebuilds::find_report(&cluster).is_some()).await;
    holds(&api, "shop", 1).await;
}
