//! What a token that doesn't open a database can do to it, or learn of it.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::time::Instant;

use super::{delete, granted, team};
use crate::start;

async fn token_for(api: &Api, name: &str) -> Api {
    granted(api, &format!("databases/{name}/tokens"), json!({"access": "read_write"})).await
}

#[tokio::test]
async fn a_teams_revocation_covers_its_trash_unless_database_tokens_are_kept() {
    let cluster = start(&[]).await;
    let status_after = async |name: &str, query: &str| {
        let (admin, owner) = (cluster.api(), team(&cluster, name).await);
        owner.create(name).await;
        let database = token_for(&owner, name).await.database(name);
        let undelete = delete(&owner, name).await;
        admin.call("DELETE", &format!("teams/{name}/tokens{query}"), Value::Null).await.unwrap();
        admin.post(&undelete, json!({})).await;
        database.script("SELECT 1").await.map_or_else(|failure| failure.status, |_| 200)
    };
    let statuses =
        tokio::join!(status_after("leaked", ""), status_after("kept", "?keep_database_tokens=true"));
    assert_eq!(statuses, (401, 200));
}

#[tokio::test]
async fn a_teams_quota_of_wakes_is_told_only_to_its_own_tokens() {
    let cluster = start(&[]).await;
    let owner = granted(&cluster.api(), "teams", json!({"name": "red", "quota": {"awake": 1}})).await;
    owner.create("awake").await.run("SELECT 1").await;
    owner.create("idle").await;
    let revoked = token_for(&owner, "idle").await;
    owner.call("DELETE", "databases/idle/tokens", Value::Null).await.unwrap();
    for (api, status) in [(team(&cluster, "blue").await, 404), (revoked, 401), (owner, 429)] {
        for side in [api.database("idle"), api.database("idle").replica(None)] {
            assert_eq!(side.script("SELECT 1").await.unwrap_err().status, status);
        }
    }
}

/// They gather while the catalog is paused. In a line, each would ask for a placement before the owner's could.
#[tokio::test]
async fn refused_requests_do_not_take_turns_ahead_of_the_owners() {
    const REFUSED: usize = 300;
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let revoked = token_for(&api, "shop").await.database("shop");
    api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    let members = cluster.names("catalog");
    members.iter().for_each(|member| cluster.pause(member));
    let owner = async {
        let has_gathered = async || {
            cluster.metric("gateway-1", "tidewell_gateway_connections").await >= Some(REFUSED as f64)
        };
        eventually("the requests gather", has_gathered).await;
        members.iter().for_each(|member| cluster.resume(member));
        shop.run("SELECT 1").await;
    };
    let (refusals, ()) = tokio::join!(join_all((0..REFUSED).map(|_| revoked.script("SELECT 1"))), owner);
    assert!(refusals.into_iter().all(|refusal| refusal.unwrap_err().status == 401));
    let placements = cluster.metric("gateway-1", "tidewell_gateway_lookups").await.unwrap();
    assert!(placements < (REFUSED / 2) as f64, "{placements} placements were asked for");
}

/// Gives a database whose replica has just renewed its lease on a compute other than its primary's, and that compute.
async fn with_distant_replica(cluster: &Cluster) -> (String, String) {
    let api = cluster.api();
    for name in (0..).map(|n| format!("shop-{n}")) {
        let shop = api.create(&name).await;
        shop.run("CREATE TABLE t (x)").await;
        shop.replica(None).run("SELECT 1").await;
        let shown = api.show(&name).await;
        if shown["replicas"][0] != shown["compute"] {
            return (name, shown["replicas"][0].as_str().unwrap().into());
        }
    }
    unreachable!()
}

/// A paused compute stands for one that is cut off: it hears nothing, and its lease runs on.
#[tokio::test]
async fn a_revocation_or_deletion_outwaits_a_replica_that_it_cannot_tell() {
    let outwaits = async |call: &str| {
        let cluster = start(&["--computes", "2"]).await;
        let (name, replica) = with_distant_replica(&cluster).await;
        let served = Instant::now();
        cluster.pause(&replica);
        cluster.api().call("DELETE", &format!("databases/{name}{call}"), Value::Null).await.unwrap();
        assert!(served.elapsed() > Duration::from_secs(10), "{call:?} returned after {:?}", served.elapsed());
        cluster.resume(&replica);
    };
    join_all(["/tokens", "", "?erase=true"].map(outwaits)).await;
}

/// A client that repeats an unanswered deletion takes 404 for its success.
#[tokio::test]
async fn a_repeated_deletion_outwaits_a_replica_that_it_cannot_tell() {
    let cluster = start(&["--computes", "2"]).await;
    let (api, (name, replica)) = (cluster.api(), with_distant_replica(&cluster).await);
    let (path, served) = (format!("databases/{name}?erase=true"), Instant::now());
    cluster.pause(&replica);
    let repeat = async {
        let is_gone = async || {
            api.call("GET", &format!("databases/{name}"), Value::Null).await.is_err_and(|it| it.status == 404)
        };
        eventually("its name is free", is_gone).await;
        assert_eq!(api.call("DELETE", &path, Value::Null).await.unwrap_err().status, 404);
        assert!(served.elapsed() > Duration::from_secs(10), "it returned after {:?}", served.elapsed());
    };
    tokio::join!(api.call("DELETE", &path, Value::Null), repeat).0.unwrap();
    cluster.resume(&replica);
}

#[tokio::test]
async fn a_revocation_outwaits_a_primary_that_was_replaced_unawares() {
    let cluster = start(&["--computes", "2"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let (primary, served) = (api.compute_of("shop").await, Instant::now());
    cluster.pause(&primary);
    shop.run("SELECT 1").await;
    api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    assert!(served.elapsed() > Duration::from_secs(10), "it returned after {:?}", served.elapsed());
    cluster.resume(&primary);
}

#[tokio::test]
async fn a_token_that_opens_nothing_is_not_called_valid() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let validate =
        async |own: &Api| Api::send(own.request("GET", "/v1/auth/validate")).await.err().map(|it| it.status);
    for end in ["databases/shop/tokens", "databases/shop"] {
        let own = token_for(&api, "shop").await;
        assert_eq!(validate(&own).await, None);
        api.call("DELETE", end, serde_json::Value::Null).await.unwrap();
        assert_eq!(validate(&own).await, Some(401), "{end}");
    }
}
