//! A database loses its compute while its head can't be read. The damage stays with it, and so do its commits.

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};

use super::{empty_tiers, fail_writes, head_of, id_of, with_new_token};
use crate::log_disks::{restart_after, spoil, wait_for_three_copies};
use crate::rebuilds::{STAY_AWAKE, create, holds, kill_all, restart_all};
use crate::{start, succeeds};

/// Each leaves another page count than the head's, or than the commit before it.
const GROWTH: [&str; 2] =
    ["INSERT INTO t VALUES (2, randomblob(50000))", "INSERT INTO t VALUES (3, randomblob(90000))"];

#[derive(Clone, Copy)]
enum Head {
    Missing,
    CutShort,
}

/// `shop`, of team `red`, loses its compute and its head. Only the log has `commits`. Also gives what puts the head back.
async fn take_over(harm: Head, commits: &[&str]) -> (Cluster, impl Future) {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&with_new_token(&api, "teams", json!({"name": "red"})).await, "shop").await;
    api.evict("shop").await;
    let head = head_of(&api, "shop").await;
    fail_writes(&cluster, Some("db/")).await;
    api.database("shop").run("SELECT x FROM t").await;
    for commit in commits {
        api.database("shop").run(commit).await;
    }
    empty_tiers(&cluster).await;
    kill_all(&cluster, "compute").await;
    fail_writes(&cluster, None).await;
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    match harm {
        Head::Missing => bucket.delete(&head).await.unwrap(),
        Head::CutShort => drop(bucket.put(&head, bytes.slice(..20).into()).await.unwrap()),
    }
    for role in ["page", "compute"] {
        restart_all(&mut cluster, role).await;
    }
    api.wait_until_healthy().await;
    (cluster, async move { bucket.put(&head, bytes.into()).await.unwrap() })
}

async fn until_a_suspend_names_the_damage(cluster: &Cluster) {
    eventually("a suspend names the damage", async || {
        let suspend = cluster.api().call("POST", "databases/shop/suspend", json!({})).await;
        suspend.is_err_and(|it| it.code == "DAMAGED")
    })
    .await;
}

#[tokio::test]
async fn it_says_so_to_a_suspend_and_can_be_erased() {
    let (cluster, _) = take_over(Head::Missing, &GROWTH).await;
    until_a_suspend_names_the_damage(&cluster).await;
    cluster.api().erase("shop").await;
}

#[tokio::test]
async fn it_goes_to_sleep_unasked_and_lets_its_teams_others_wake() {
    let (cluster, _) = take_over(Head::Missing, &GROWTH).await;
    let api = cluster.api();
    api.post("databases", json!({"name": "sound", "team": "red"})).await;
    api.call("PUT", "teams/red/quota", json!({"awake": 1})).await.unwrap();
    eventually("it has no compute", async || api.show("shop").await["state"] == "suspending").await;
    api.database("sound").run("CREATE TABLE t (x)").await;
}

async fn is_deleted_and_comes_back_whole(harm: Head, commits: &[&str]) {
    let (cluster, put_back) = take_over(harm, commits).await;
    let api = cluster.api();
    let (id, read) =
        (id_of(&api, "shop").await, async |name| api.database(name).execute("SELECT x FROM t", &[]).await);
    api.call("DELETE", "databases/shop", Value::Null).await.expect("the deletion waits for the head");
    assert_eq!(read("shop").await.unwrap_err().status, 404);
    create(&api, "shop").await;

    api.post(&format!("deleted/{id}/undelete"), json!({"name": "old"})).await;
    assert_eq!(read("old").await.unwrap_err().code, "DAMAGED");
    put_back.await;
    eventually("it can be read", async || read("old").await.is_ok()).await;
    holds(&api, "old", 1 + commits.len() as u64).await;
    holds(&api, "shop", 1).await;
}

#[tokio::test]
async fn it_can_be_deleted_and_comes_back_with_the_commits_that_only_the_log_has() {
    is_deleted_and_comes_back_whole(Head::Missing, &GROWTH).await;
}

#[tokio::test]
async fn it_can_be_deleted_and_comes_back_if_no_commit_follows_its_damaged_head() {
    is_deleted_and_comes_back_whole(Head::CutShort, &[]).await;
}

/// Only the head or that record has the page count.
#[tokio::test]
async fn it_goes_to_sleep_if_no_log_node_can_give_its_last_record() {
    let mut cluster = start(&[&STAY_AWAKE[..], &["--log-nodes", "3", "--computes", "1"]].concat()).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    let head = head_of(&api, "shop").await;
    fail_writes(&cluster, Some("db/")).await;
    api.database("shop").run("INSERT INTO t VALUES (2, CAST('needle' || randomblob(300) AS BLOB))").await;
    // A first take-over closes the record's segment, so that the next has no need of it.
    restart_all(&mut cluster, "compute").await;
    eventually("it is taken over", async || {
        api.database("shop").execute("SELECT x FROM t", &[]).await.is_ok()
    })
    .await;
    wait_for_three_copies(&cluster).await;
    let bucket = cluster.store().bucket();
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    restart_after(&mut cluster, async |cluster| {
        empty_tiers(cluster).await;
        cluster.store().bucket().delete(&head).await.unwrap();
        for name in cluster.names("log") {
            spoil(cluster, &name, |bytes| {
                let at = bytes.windows(6).rposition(|it| it == b"needle").unwrap();
                bytes[at] ^= 1;
            });
        }
    })
    .await;

    eventually("it has no compute", async || {
        let tries = cluster.metric("compute-1", "tidewell_compute_take_overs").await;
        assert!(tries < Some(2.0), "the take-over is tried again");
        api.call("GET", "databases/shop", Value::Null).await.is_ok_and(|it| it["state"] == "suspending")
    })
    .await;
    let read = async || api.database("shop").execute("SELECT x FROM t", &[]).await;
    assert_eq!(read().await.unwrap_err().code, "DAMAGED");

    fail_writes(&cluster, None).await;
    bucket.put(&head, bytes.into()).await.unwrap();
    let team = with_new_token(&api, "teams", json!({"name": "red"})).await;
    create(&team, "sound").await;
    assert_eq!(team.call("POST", "databases/sound/accept-loss", json!({})).await.unwrap_err().status, 403);
    let list = succeeds(&mut cluster.command(&["db", "list"])).await;
    assert!(list.lines().any(|line| line.starts_with("shop") && line.trim().ends_with("commit")), "{list}");
    let accept = async |what| succeeds(&mut cluster.command(&["db", "accept-loss", what])).await;
    assert_eq!(accept("--all").await.trim(), "shop goes on from position 2");
    assert_eq!(accept("shop").await.trim(), "shop has no loss to accept");
    holds(&api, "shop", 1).await;
    assert!(api.get("audit").await.to_string().contains("/api/v1/databases/shop/accept-loss"));
}
