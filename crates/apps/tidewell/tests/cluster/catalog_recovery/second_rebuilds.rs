//! A rebuild that has lost commits, and what comes after it.

use object_store::path::Path as Key;
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};
use tokio::process::Child;
use tokio::time::sleep;

use super::{backup, fail_writes, flip, head_of, id_of, rebuild, reports};
use crate::catalog::{A_WHILE, keys, lose_the_catalog};
use crate::rebuilds::{
    STAY_AWAKE, add, create, end, holds, kill_all, restart_all, start_members, until_it_serves,
};
use crate::start;

async fn begin(flags: &[&str]) -> Cluster {
    start(&[&STAY_AWAKE[..], &["--node-option", "page=--grace-ms=300"], flags].concat()).await
}

/// Rebuilds without the log nodes, lets page servers tidy, and rebuilds with them.
async fn rebuild_twice(cluster: &mut Cluster) -> Vec<Child> {
    lose_the_catalog(cluster, &backup(cluster).await).await;
    kill_all(cluster, "log").await;
    let members = rebuild(cluster, &["--rebuild-without", &cluster.names("log").join(",")]).await;
    restart_all(cluster, "log").await;
    sleep(A_WHILE).await;
    backup(cluster).await;
    end(cluster, members).await;
    rebuild(cluster, &[]).await
}

#[tokio::test]
async fn a_large_commit_that_one_rebuild_missed_is_kept_for_the_next() {
    let mut cluster = begin(&["--log-disk-limit-mb", "16"]).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.suspend("shop").await;
    api.database("shop").run("SELECT * FROM t").await;
    kill_all(&cluster, "page").await;
    api.database("shop").run("INSERT INTO t VALUES (2, randomblob(4000000))").await;
    add(&api, "shop", 3).await;
    let uploads = format!("db/{}/large", id_of(&api, "shop").await);
    assert!(!keys(&cluster.store().bucket(), &uploads).await.is_empty());

    let _members = rebuild_twice(&mut cluster).await;
    holds(&api, "shop", 3).await;
    let bucket = cluster.store().bucket();
    eventually("its uploads are deleted", async || keys(&bucket, &uploads).await.is_empty()).await;
}

#[tokio::test]
async fn a_second_rebuild_follows_the_log_from_a_head_that_has_no_records() {
    let mut cluster = begin(&[]).await;
    let api = cluster.api();
    create(&api, "source").await;
    api.database("source").run("UPDATE t SET pad = randomblob(2000000)").await;
    api.suspend("source").await;
    for (name, copy) in [("branch", false), ("copy", true)] {
        api.post("databases", json!({"name": name, "from": {"database": "source", "copy": copy}})).await;
    }
    fail_writes(&cluster, Some("db/")).await;
    for (name, x) in [("branch", 2), ("branch", 3), ("copy", 2), ("copy", 3)] {
        add(&api, name, x).await;
    }
    let _members = rebuild_twice(&mut cluster).await;
    for name in ["branch", "copy"] {
        holds(&api, name, 3).await;
    }
}

#[tokio::test]
async fn log_nodes_that_one_rebuild_gave_up_are_waited_for_by_the_next_once_they_are_back() {
    let mut cluster = begin(&[]).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    let without = cluster.names("log").join(",");
    let mut members = rebuild(&mut cluster, &["--rebuild-without", &without]).await;
    api.wait_until_healthy().await;
    fail_writes(&cluster, Some("db/")).await;
    add(&api, "shop", 2).await;
    backup(&cluster).await;

    kill_all(&cluster, "log").await;
    let (leader, mut lost) = (cluster.catalog_leader().await, Vec::new());
    for (name, member) in cluster.names("catalog").into_iter().zip(&mut members).filter(|it| it.0 != leader) {
        member.kill().await.unwrap();
        cluster.wipe(&name).await;
        lost.push(name);
    }
    for name in [lost, cluster.names("compute"), cluster.names("page")].concat() {
        cluster.restart(&name).await;
    }
    fail_writes(&cluster, None).await;
    let behind = cluster.node(&leader).data_dir.join("behind");
    eventually("the leader knows", async || behind.exists()).await;
    sleep(A_WHILE).await;
    restart_all(&mut cluster, "log").await;
    api.wait_until_healthy().await;
    holds(&api, "shop", 2).await;
}

/// Rebuilds while the head with rows 2 to 6 is damaged, and gives that head once it is sound again.
async fn give_up_a_head(cluster: &mut Cluster) -> (Vec<Child>, Key) {
    let api = cluster.api();
    create(&api, "shop").await;
    api.suspend("shop").await;
    let backup = backup(cluster).await;
    let (bucket, folder) = (cluster.store().bucket(), format!("db/{}", id_of(&api, "shop").await));
    let earlier = keys(&bucket, &folder).await;
    for x in 2..=6 {
        add(&api, "shop", x).await;
    }
    api.evict("shop").await;
    for log in cluster.names("log") {
        eventually("it has trimmed", async || {
            cluster.metric(&log, "tidewell_log_live_bytes").await == Some(0.0)
        })
        .await;
    }
    let head = head_of(&api, "shop").await;
    lose_the_catalog(cluster, &backup).await;
    kill_all(cluster, "page").await;
    // A head that this one has replaced may have those rows too, until it is deleted.
    let mut later = keys(&bucket, &folder).await;
    later.retain(|key| !earlier.contains(key));
    assert!(later.contains(&head));
    for key in &later {
        flip(cluster, key, 30).await;
    }
    let members = rebuild(cluster, &[]).await;
    reports(cluster, "shop may have lost commits");
    for key in &later {
        flip(cluster, key, 30).await;
    }
    (members, head)
}

#[tokio::test]
async fn a_head_that_was_given_up_stays_for_a_second_rebuild() {
    let mut cluster = begin(&[]).await;
    let (api, (members, _)) = (cluster.api(), give_up_a_head(&mut cluster).await);
    // A shorter window has its page server tidy it.
    api.call("PATCH", "databases/shop", json!({"history_ms": 1000})).await.unwrap();
    sleep(A_WHILE).await;
    backup(&cluster).await;
    end(&cluster, members).await;
    let _members = rebuild(&mut cluster, &[]).await;
    holds(&api, "shop", 6).await;
}

#[tokio::test]
async fn a_head_that_was_given_up_never_replaces_later_commits() {
    let mut cluster = begin(&[]).await;
    let (api, (members, head)) = (cluster.api(), give_up_a_head(&mut cluster).await);
    fail_writes(&cluster, Some("db/")).await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1]]), "no head was given up");
    api.database("shop").run("INSERT INTO t (x) VALUES (7)").await;
    backup(&cluster).await;
    end(&cluster, members).await;
    let _members = rebuild(&mut cluster, &[]).await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1], [7]]), "{head} is back");
}

#[tokio::test]
async fn a_paused_compute_forgets_the_pages_of_commits_that_are_lost() {
    let mut cluster = begin(&[]).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.export("shop").await.unwrap();
    let backup = backup(&cluster).await;
    fail_writes(&cluster, Some("db/")).await;
    add(&api, "shop", 99).await;
    let old = api.compute_of("shop").await;
    let other = cluster.names("compute").into_iter().find(|name| *name != old).unwrap();
    cluster.pause(&old);
    lose_the_catalog(&cluster, &backup).await;
    for name in cluster.names("log") {
        cluster.wipe(&name).await;
    }
    for name in [cluster.names("log"), cluster.names("page"), vec![other.clone()]].concat() {
        cluster.restart(&name).await;
    }
    fail_writes(&cluster, None).await;
    let _members = start_members(&cluster, &["--rebuild-without", &cluster.names("log").join(",")]);
    until_it_serves(&api).await;
    eventually("it is known to be away", async || !api.healthy(Some(&old)).await).await;
    eventually("it wakes", async || api.database("shop").execute("SELECT 1", &[]).await.is_ok()).await;
    add(&api, "shop", 2).await;
    api.suspend("shop").await;

    cluster.resume(&old);
    api.wait_until_healthy().await;
    cluster.kill(&other).await;
    holds(&api, "shop", 2).await;
}
