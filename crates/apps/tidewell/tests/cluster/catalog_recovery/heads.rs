//! Which of a database's heads a rebuild goes on from.

mod unsaved;

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_testkit::eventually;

use super::{backup, fail_writes, flip, head_of, id_of, idle_piece, lose_and_rebuild, rebuild, reports};
use crate::catalog::{keys, lose_the_catalog, upload_a_forgetful_head};
use crate::rebuilds::{STAY_AWAKE, add, create, holds, kill_all, recovered_name, restart_all};
use crate::{sqlite_file, start};

#[tokio::test]
async fn a_copy_keeps_the_commits_that_it_uploaded_after_the_backup() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    create(&api, "source").await;
    for x in 2..=5 {
        // Each new page server raises its generation.
        api.evict("source").await;
        restart_all(&mut cluster, "page").await;
        add(&api, "source", x).await;
    }
    api.evict("source").await;
    api.post("databases", json!({"name": "copy", "from": {"database": "source", "copy": true}})).await;
    let backup = backup(&cluster).await;
    add(&api, "copy", 6).await;
    api.evict("copy").await;
    let head = head_of(&api, "copy").await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    assert_eq!(api.show("copy").await["head"]["position"], 7, "{head} is passed over");
    holds(&api, "copy", 6).await;
}

#[tokio::test]
async fn a_head_that_is_damaged_where_it_says_what_it_is_is_reported() {
    let mut cluster = start(&[]).await;
    let (api, names) = (cluster.api(), ["length", "seal", "cut"]);
    for name in names {
        create(&api, name).await;
        api.suspend(name).await;
    }
    let (backup, mut heads) = (backup(&cluster).await, Vec::new());
    for name in names {
        add(&api, name, 2).await;
        api.suspend(name).await;
        heads.push((head_of(&api, name).await, api.show(name).await["head"]["object"]["length"].take()));
    }
    lose_the_catalog(&cluster, &backup).await;
    let bucket = cluster.store().bucket();
    let after_root = bucket.head(&heads[0].0).await.unwrap().size - heads[0].1.as_u64().unwrap();
    flip(&cluster, &heads[0].0, after_root as usize + 4).await;
    flip(&cluster, &heads[1].0, 8).await;
    bucket.put(&heads[2].0, bucket.get_range(&heads[2].0, 0..50).await.unwrap().into()).await.unwrap();

    let _members = rebuild(&mut cluster, &[]).await;
    names.iter().for_each(|name| reports(&cluster, &format!("Database {name} may have lost commits")));
}

#[tokio::test]
async fn damage_to_one_databases_history_holds_up_no_rebuild() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.database("shop").run("UPDATE t SET pad = randomblob(2000000)").await;
    api.evict("shop").await;
    let mut chunks = 0;
    for key in keys(&bucket, &format!("db/{}", id_of(&api, "shop").await)).await {
        if bucket.get_range(&key, 0..4).await.unwrap() == "TWch" {
            flip(&cluster, &key, 1000).await;
            chunks += 1;
        }
    }
    assert!(chunks > 0);
    assert_eq!(api.database("shop").value("SELECT x FROM t").await, 1);
    let backup = backup(&cluster).await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    holds(&api, "shop", 1).await;
}

#[tokio::test]
async fn the_log_is_not_replayed_through_a_large_commit_whose_objects_are_gone() {
    let flags = ["--log-disk-limit-mb", "64", "--log-nodes", "3", "--node-option", "page=--grace-ms=500"];
    let mut cluster = start(&[&STAY_AWAKE[..], &flags].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "busy").await;
    api.post("databases", json!({"name": "shop", "history_ms": 1000})).await;
    let (backup, uploads) = (backup(&cluster).await, format!("db/{}/large", id_of(&api, "shop").await));
    let rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000) SELECT randomblob(2000) FROM n";
    api.database("shop").run(&format!("CREATE TABLE t(x, pad); CREATE TABLE large AS {rows}")).await;
    assert!(!keys(&bucket, &uploads).await.is_empty());
    add(&api, "shop", 1).await;
    api.suspend("shop").await;
    eventually("its uploads and its first history are gone", async || {
        // So that the log nodes keep the files that hold its trimmed records.
        add(&api, "busy", 2).await;
        let head = api.show("shop").await["head"].take();
        head["floor"].as_u64() >= Some(2) && head["due"].is_null() && keys(&bucket, &uploads).await.is_empty()
    })
    .await;
    lose_the_catalog(&cluster, &backup).await;
    restart_all(&mut cluster, "log").await;

    let _members = rebuild(&mut cluster, &[]).await;
    holds(&api, "shop", 1).await;
}

/// Gives the position of a head that drops what a pin in the backup holds, and the position after a rebuild.
async fn rebuild_past_a_pin(has_gap: bool) -> (u64, u64, String) {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t AS SELECT randomblob(8000000) AS x").await;
    api.suspend("shop").await;
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;
    let position = api.database("shop").run("UPDATE t SET x = randomblob(8000000)").await;
    api.suspend("shop").await;
    let (piece, head) = (idle_piece(&cluster).await, head_of(&api, "shop").await);
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    upload_a_forgetful_head(&cluster, head.as_ref(), true).await;
    if has_gap {
        flip(&cluster, &piece, 10).await;
    }
    let _members = rebuild(&mut cluster, &[]).await;
    let rebuilt = api.show("shop").await["head"]["position"].as_u64().unwrap();
    (position + 1, rebuilt, crate::rebuilds::report(&cluster))
}

#[tokio::test]
async fn a_pin_that_may_have_gone_in_a_gap_of_the_backup_costs_no_commit() {
    let (uploaded, rebuilt, report) = rebuild_past_a_pin(true).await;
    assert_eq!(rebuilt, uploaded, "{report}");
}

#[tokio::test]
async fn the_commits_of_a_head_that_is_passed_over_are_reported() {
    let (uploaded, rebuilt, report) = rebuild_past_a_pin(false).await;
    assert!(
        report.contains(&format!("shop has lost commits after position {rebuilt}, up to {uploaded}")),
        "{report}"
    );
}

#[tokio::test]
async fn a_rebuild_takes_the_heads_that_follow_a_damaged_ledger() {
    let mut cluster = start(&[]).await;
    let (api, names) = (cluster.api(), ["backed-up", "written-since"]);
    let write = async |name| {
        api.database(name).run("INSERT INTO t VALUES (2, randomblob(200000))").await;
        api.evict(name).await;
    };
    for name in names {
        api.create(name).await.run("CREATE TABLE t AS SELECT 1 AS x, randomblob(200000) AS pad").await;
        api.evict(name).await;
        flip(&cluster, &head_of(&api, name).await, 30).await;
    }
    write(names[0]).await;
    let backup = backup(&cluster).await;
    write(names[1]).await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    for name in names {
        holds(&api, name, 2).await;
    }
}

#[tokio::test]
async fn the_log_is_followed_from_a_recorded_head_whose_ledger_is_damaged() {
    let mut cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    let (head, backup) = (head_of(&api, "shop").await, backup(&cluster).await);
    flip(&cluster, &head, 30).await;
    fail_writes(&cluster, Some("db/")).await;
    add(&api, "shop", 2).await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    holds(&api, "shop", 2).await;
    assert!(!crate::rebuilds::report(&cluster).contains("can't be read"));
}

#[tokio::test]
async fn a_database_without_its_head_waits_for_no_log_disk_that_is_given_up() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.evict("shop").await;
    let head = head_of(&api, "shop").await;
    fail_writes(&cluster, Some("db/")).await;
    add(&api, "shop", 2).await;
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    kill_all(&cluster, "page").await;
    for name in cluster.names("log") {
        cluster.wipe(&name).await;
    }
    restart_all(&mut cluster, "log").await;
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    bucket.delete(&head).await.unwrap();

    let lost = cluster.names("log").join(",");
    let _members = rebuild(&mut cluster, &["--rebuild-without", &lost]).await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("shop").execute("SELECT x FROM t", &[]).await.unwrap_err().code, "DAMAGED");
    reports(&cluster, "shop can't be read: its head is missing");
    reports(&cluster, "shop may have lost commits after position 2");
    bucket.put(&head, bytes.into()).await.unwrap();
    restart_all(&mut cluster, "page").await;
    api.wait_until_healthy().await;
    holds(&api, "shop", 1).await;
}

#[tokio::test]
async fn a_copy_that_lacks_its_packs_is_reported() {
    let mut cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    api.import("source", sqlite_file("CREATE TABLE t AS SELECT randomblob(2000000) AS x")).await.unwrap();
    let backup = backup(&cluster).await;
    api.post("databases", json!({"name": "copy", "from": {"database": "source", "copy": true}})).await;
    let (id, head) = (id_of(&api, "copy").await, head_of(&api, "copy").await);
    // As if they had not yet been copied.
    for key in keys(&bucket, &format!("db/{id}")).await.iter().filter(|key| **key != head) {
        bucket.delete(key).await.unwrap();
    }

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    reports(&cluster, &format!("Database recovered-{id} lacks objects"));
}

#[tokio::test]
async fn a_store_that_is_taken_over_is_searched_for_idle_databases_that_lack_objects() {
    let mut cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    for name in ["whole", "shop"] {
        api.import(name, sqlite_file("CREATE TABLE t AS SELECT 1 AS x, randomblob(2000000) AS pad"))
            .await
            .unwrap();
        eventually("it is idle", async || api.show(name).await["page_server"].is_null()).await;
    }
    let (folder, head) = (format!("db/{}", id_of(&api, "shop").await), head_of(&api, "shop").await);
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    for key in keys(&bucket, &folder).await.iter().filter(|key| **key != head) {
        bucket.delete(key).await.unwrap();
    }

    let _members = rebuild(&mut cluster, &["--take-over-store"]).await;
    reports(&cluster, "Database shop lacks objects");
    reports(&cluster, "Findings: 1.");
    holds(&api, "whole", 1).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_that_a_damaged_ledger_hid_from_a_rebuild() {
    const REWRITE: &str = "DELETE FROM t; VACUUM; INSERT INTO t VALUES (2, randomblob(2000000))";
    let mut cluster = start(&["--node-option", "page=--grace-ms=100"]).await;
    let api = cluster.api();
    let write = async |sql| {
        api.database("parent").run(sql).await;
        api.evict("parent").await;
    };
    api.create("parent").await;
    write("CREATE TABLE t AS SELECT 1 AS x, randomblob(2000000) AS pad").await;
    let backup = backup(&cluster).await;
    write(REWRITE).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let branch = recovered_name(&api, "branch").await;
    write(REWRITE).await;
    write(REWRITE).await;
    let (damaged, floor) =
        (head_of(&api, "parent").await, api.show("parent").await["oldest_position"].take());
    flip(&cluster, &damaged, 30).await;
    write(REWRITE).await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    assert_eq!(api.show("parent").await["oldest_position"], floor);
    flip(&cluster, &damaged, 30).await;
    api.call("PATCH", "databases/parent", json!({"history_ms": 0})).await.unwrap();
    for _ in 0..3 {
        write(REWRITE).await;
    }
    let branch =
        if api.call("GET", "databases/branch", json!(null)).await.is_ok() { "branch" } else { &branch };
    assert_eq!(api.database(branch).value("SELECT length(hex(pad)) FROM t").await, 4_000_000);
}
