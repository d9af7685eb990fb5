//! A team's quotas, and its share of a gateway's transfers.

use std::time::Duration;

use serde_json::json;

use super::{refused, with_catalog_silent, with_new_token};
use crate::{sqlite_file, start};

#[tokio::test]
async fn quotas_bound_databases_wakes_and_bytes() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let team =
        with_new_token(&admin, "teams", json!({"name": "red", "quota": {"databases": 2, "awake": 1}})).await;
    let (first, second) = (team.create("first").await, team.create("second").await);
    let file = sqlite_file("CREATE TABLE t (n)");
    refused(team.call("POST", "databases", json!({"name": "third"})).await, 403, "QUOTA_EXCEEDED");
    refused(team.import("third", file.clone()).await, 403, "QUOTA_EXCEEDED");

    first.run("CREATE TABLE t (b); INSERT INTO t VALUES (randomblob(200000))").await;
    let is_sized =
        async || team.get("databases").await["databases"][0]["size_bytes"].as_u64() > Some(200_000);
    tidewell_testkit::eventually("the list shows an awake database's size", is_sized).await;
    assert!(refused(second.script("SELECT 1").await, 429, "OVERLOADED").contains("quota"));
    admin.create("elsewhere").await.run("SELECT 1").await;
    team.suspend("first").await;
    second.run("SELECT 1").await;

    admin.call("PUT", "teams/red/quota?merge=false", json!({"stored_bytes": 100_000})).await.unwrap();
    assert!(team.get("account").await["totals"]["stored_bytes"].as_u64().unwrap() > 200_000);
    refused(team.import("third", file).await, 403, "QUOTA_EXCEEDED");
    let grown = first.script("INSERT INTO t VALUES (randomblob(200000))").await;
    assert!(grown.unwrap_err().message.contains("quota"));
    first.run("DELETE FROM t").await;
}

#[tokio::test]
async fn the_quota_of_stored_bytes_holds_before_anything_is_uploaded() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let team =
        with_new_token(&admin, "teams", json!({"name": "red", "quota": {"stored_bytes": 1_000_000}})).await;
    let shop = team.create("shop").await;
    shop.run("CREATE TABLE t (b)").await;
    let insert = async |bytes| shop.script(&format!("INSERT INTO t VALUES (randomblob({bytes}))")).await;
    assert!(refused(insert(2_000_000).await, 200, "SQLITE_FULL").contains("quota"));
    // Each refusal asks the catalog again, which must not hand out the same room twice.
    for attempt in 0..8 {
        assert_eq!(insert(300_000).await.is_ok(), attempt < 3, "insert {attempt}");
    }
    team.suspend("shop").await;
    refused(insert(300_000).await, 200, "SQLITE_FULL");
    shop.run("DELETE FROM t WHERE rowid = 1").await;
    insert(290_000).await.unwrap();

    admin.call("PUT", "teams/red/quota", json!({"stored_bytes": 5_000_000})).await.unwrap();
    insert(2_000_000).await.unwrap();
    refused(insert(3_000_000).await, 200, "SQLITE_FULL");
    admin.call("PUT", "teams/red/quota", json!({"stored_bytes": null})).await.unwrap();
    insert(3_000_000).await.unwrap();
}

#[tokio::test]
async fn databases_that_grow_at_once_share_their_teams_room() {
    let cluster = start(&[]).await;
    let quota = json!({"name": "red", "quota": {"stored_bytes": 1_000_000}});
    let team = with_new_token(&cluster.api(), "teams", quota).await;
    let mut databases = Vec::new();
    for n in 0..6 {
        databases.push(team.create(&format!("shop-{n}")).await);
        databases[n].run("CREATE TABLE t (b)").await;
    }
    // Nor is a silent catalog's consent taken for granted.
    let inserts = databases.iter().map(|shop| shop.script("INSERT INTO t VALUES (randomblob(400000))"));
    let answers =
        with_catalog_silent(&cluster, Duration::from_secs(2), futures::future::join_all(inserts)).await;
    let (grown, full): (Vec<_>, Vec<_>) = answers.into_iter().partition(Result::is_ok);
    assert_eq!(grown.len(), 2);
    full.into_iter().for_each(|answer| drop(refused(answer, 200, "SQLITE_FULL")));
}

#[tokio::test]
async fn one_teams_stalled_imports_leave_room_for_others() {
    let cluster = start(&["--node-option", "gateway=--client-stall-ms=600000"]).await;
    let admin = cluster.api();
    let red = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    let blue = with_new_token(&admin, "teams", json!({"name": "blue"})).await;
    let stalled = (0..40).map(|number| {
        let body = reqwest::Body::wrap_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
        red.request("PUT", &format!("/api/v1/databases/red-{number}/file")).body(body).send()
    });
    let others = async {
        for number in 0..10 {
            blue.import(&format!("blue-{number}"), sqlite_file("CREATE TABLE t (n)")).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = futures::future::join_all(stalled) => panic!("an import ended without its file"),
        () = others => {}
    }
}
