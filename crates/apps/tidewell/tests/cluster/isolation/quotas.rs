//! A quota of bytes holds from the call that sets it, whatever the team's databases were doing.

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::{Api, Cluster, eventually};

use super::{delete, series, team};
use crate::{sqlite_file, start};

const MIB: u64 = 1 << 20;

fn growth(mib: u64) -> String {
    format!("CREATE TABLE IF NOT EXISTS t (x); {} INSERT INTO t SELECT randomblob({MIB}) FROM n", series(mib))
}

async fn set_quota(cluster: &Cluster, mib: u64) {
    cluster.api().call("PUT", "teams/red/quota", json!({"stored_bytes": mib * MIB})).await.unwrap();
}

async fn cannot_grow(red: &Api, name: &str, mib: u64) {
    assert_eq!(red.database(name).script(&growth(mib)).await.expect_err(name).code, "SQLITE_FULL");
}

#[tokio::test]
async fn a_lowered_quota_takes_back_the_room_that_was_set_aside() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    set_quota(&cluster, 10_000).await;
    red.create("shop").await.run("CREATE TABLE t (x)").await;
    set_quota(&cluster, 3).await;
    cannot_grow(&red, "shop", 4).await;
    red.create("other").await.run(&growth(1)).await;
}

#[tokio::test]
async fn a_first_quota_counts_what_has_yet_to_be_uploaded() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    red.create("shop").await.run(&growth(3)).await;
    red.create("other").await;
    set_quota(&cluster, 4).await;
    cannot_grow(&red, "other", 2).await;
}

#[tokio::test]
async fn a_quota_that_is_set_during_a_wake_binds_that_database() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    let names = ["a", "b", "c", "d"];
    for name in names {
        red.create(name).await.run("CREATE TABLE t (x)").await;
        cluster.api().evict(name).await;
    }
    let lookups = async || cluster.metric("gateway-1", "tidewell_gateway_lookups").await.unwrap();
    let before = lookups().await;
    cluster.store().set_faults(json!({"latency_ms": [400, 400]})).await;
    let set = async {
        eventually("the wakes have begun", async || lookups().await >= before + 4.0).await;
        set_quota(&cluster, 1).await;
    };
    tokio::join!(join_all(names.map(async |name| red.database(name).run("SELECT * FROM t").await)), set);
    for name in names {
        cannot_grow(&red, name, 2).await;
    }
}

#[tokio::test]
async fn an_erased_database_frees_its_room_at_once() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    red.import("shop", sqlite_file(&growth(1))).await.unwrap();
    cluster.store().set_faults(json!({"latency_ms": [500, 500]})).await;
    red.erase("shop").await;
    assert_eq!(red.get("account").await["charged_bytes"], 0);
}

#[tokio::test]
async fn an_undelete_needs_room_for_the_databases_size_and_not_its_history() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    set_quota(&cluster, 3).await;
    let shop = red.create("shop").await;
    shop.run(&growth(1)).await;
    for _ in 0..5 {
        shop.run(&format!("UPDATE t SET x = randomblob({MIB})")).await;
    }
    red.suspend("shop").await;
    assert!(red.get("account").await["charged_bytes"].as_u64().unwrap() > 3 * MIB);
    let undelete = delete(&red, "shop").await;
    red.create("other").await.run(&growth(2)).await;
    assert_eq!(red.call("POST", &undelete, json!({})).await.unwrap_err().code, "QUOTA_EXCEEDED");
    red.erase("other").await;
    red.post(&undelete, json!({})).await;
}

#[tokio::test]
async fn a_quota_call_leaves_an_open_transaction_alone_and_binds_its_commit() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    set_quota(&cluster, 10_000).await;
    let shop = red.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    for (quota_mib, mib, failure) in [(10_000, 1, None), (3, 4, Some("SQLITE_FULL"))] {
        let mut stream = shop.stream();
        stream.rows("BEGIN IMMEDIATE").await;
        stream.rows(&format!("INSERT INTO t VALUES (randomblob({}))", mib * MIB)).await;
        set_quota(&cluster, quota_mib).await;
        assert_eq!(stream.execute("COMMIT", &[]).await.err().map(|it| it.code).as_deref(), failure);
    }
}

#[tokio::test]
async fn a_parent_and_its_branch_free_their_room_once_both_are_erased() {
    let cluster = start(&[]).await;
    for (name, [first, last]) in [("red", ["parent", "branch"]), ("blue", ["branch", "parent"])] {
        let team = team(&cluster, name).await;
        cluster.store().set_faults(json!({})).await;
        team.import(&format!("{name}-parent"), sqlite_file(&growth(1))).await.unwrap();
        let branch =
            json!({"name": format!("{name}-branch"), "from": {"database": format!("{name}-parent")}});
        team.post("databases", branch).await;
        cluster.store().set_faults(json!({"latency_ms": [500, 500]})).await;
        team.erase(&format!("{name}-{first}")).await;
        assert!(team.get("account").await["charged_bytes"].as_u64().unwrap() >= MIB, "the {last} uses them");
        team.erase(&format!("{name}-{last}")).await;
        assert_eq!(team.get("account").await["charged_bytes"], 0, "{first} first");
    }
}
