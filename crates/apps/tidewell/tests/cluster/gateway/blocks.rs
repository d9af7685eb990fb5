//! The ways round a block, and what a block must leave working.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};

use super::budgets::team_with_shop;
use super::{execute, refused};
use crate::{sqlite_file, start, succeeds};

const LARGE: &str = "INSERT INTO t SELECT randomblob(100000) FROM generate_series(1, 600)";

/// Gives each statement's error code, or null.
async fn codes(team: &Api, baton: impl serde::Serialize, statements: &[&str]) -> Value {
    let body = json!({"baton": baton, "requests": Vec::from_iter(statements.iter().map(|sql| execute(sql)))});
    let answer = Api::send(team.request("POST", "/db/shop/v3/pipeline").json(&body)).await.unwrap();
    let answer: Value = answer.json().await.unwrap();
    answer["results"].as_array().unwrap().iter().map(|it| it["error"]["code"].clone()).collect()
}

#[tokio::test]
async fn an_aborted_transactions_second_try_is_blocked() {
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({})).await;
    let mut open = shop.stream();
    open.rows("BEGIN IMMEDIATE").await;
    team.suspend("shop").await;
    assert_eq!(open.execute("INSERT INTO t VALUES (0)", &[]).await.unwrap_err().code, "TRANSACTION_ABORTED");
    shop.run("SELECT 1").await;
    cluster.api().post("teams/red/block", json!({})).await;
    assert_eq!(
        codes(&team, &open.baton, &["ROLLBACK", "INSERT INTO t VALUES (1)"]).await,
        json!([null, "BLOCKED"])
    );
}

#[tokio::test]
async fn a_pragma_that_writes_is_blocked_after_a_commit() {
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({})).await;
    let mut open = shop.stream();
    open.rows("BEGIN IMMEDIATE").await;
    cluster.api().post("teams/red/block", json!({})).await;
    assert_eq!(
        codes(&team, &open.baton, &["COMMIT", "PRAGMA user_version = 7"]).await,
        json!([null, "BLOCKED"])
    );
}

#[tokio::test]
async fn a_stream_that_closes_under_a_block_lets_go_of_the_lock() {
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({})).await;
    let (mut open, compute) = (shop.stream(), team.compute_of("shop").await);
    open.rows("BEGIN IMMEDIATE").await;
    team.call("PATCH", "databases/shop", json!({"block_reads": true})).await.unwrap();
    assert_eq!(open.execute("INSERT INTO t VALUES (1)", &[]).await.unwrap_err().code, "BLOCKED");
    eventually("it lets go", async || team.get("databases/shop/running").await["running"] == json!([])).await;
    let timed_out = cluster.metric(&compute, "tidewell_compute_aborted_transactions").await;
    assert_eq!(timed_out, Some(0.0));
}

#[tokio::test]
async fn a_large_commit_that_is_refused_leaves_nothing_in_the_store() {
    let cluster = start(&[]).await;
    let (team, shop) = team_with_shop(&cluster, json!({})).await;
    let block =
        async |is_set| team.call("PATCH", "databases/shop", json!({"block_writes": is_set})).await.unwrap();
    let (store, before) = (cluster.store(), cluster.store().total("stored_bytes").await);
    let grown = async || store.total("stored_bytes").await.saturating_sub(before) > 1_000_000;
    block(true).await;
    assert_eq!(shop.script(LARGE).await.unwrap_err().code, "BLOCKED");
    assert!(!grown().await);

    block(false).await;
    store.set_faults(json!({"put_bytes_per_s": 2_000_000})).await;
    let (outcome, _) = tokio::join!(shop.script(LARGE), async {
        eventually("the upload begins", grown).await;
        block(true).await;
        store.set_faults(json!({"put_bytes_per_s": null})).await;
    });
    assert_eq!(outcome.unwrap_err().code, "BLOCKED");
    eventually("it is deleted while the database is awake", async || {
        shop.run("SELECT 1").await;
        !grown().await
    })
    .await;
}

#[tokio::test]
async fn a_block_just_after_a_lift_has_its_own_grace() {
    let cluster = start(&[]).await;
    let (admin, (_, shop)) =
        (cluster.api(), team_with_shop(&cluster, json!({"monthly": {"rows_read": 1_u64 << 50}})).await);
    for _ in 0..3 {
        let (mut endless, mut open) = (shop.stream(), shop.stream());
        endless.rows("BEGIN").await;
        admin.post("teams/red/block", json!({})).await;
        let count = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
        assert_eq!(endless.execute(count, &[]).await.unwrap_err().code, "BLOCKED");
        admin.call("DELETE", "teams/red/block", Value::Null).await.unwrap();
        open.rows("BEGIN IMMEDIATE").await;
        admin.post("teams/red/block", json!({})).await;
        open.rows("COMMIT").await;
        admin.call("DELETE", "teams/red/block", Value::Null).await.unwrap();
    }
}

#[tokio::test]
async fn a_blocked_team_neither_imports_nor_branches_an_empty_database() {
    let cluster = start(&[]).await;
    let (team, _) = team_with_shop(&cluster, json!({})).await;
    team.create("empty").await;
    cluster.api().post("teams/red/block", json!({})).await;
    refused(team.import("report", sqlite_file("CREATE TABLE t (n)")).await.map(drop), 409, "BLOCKED");
    let branch = json!({"name": "branch", "from": {"database": "empty"}});
    refused(team.call("POST", "databases", branch).await, 409, "BLOCKED");
}

#[tokio::test]
async fn a_block_or_a_spent_budget_is_shown() {
    let cluster = start(&[]).await;
    let (admin, (team, _)) = (cluster.api(), team_with_shop(&cluster, json!({})).await);
    let shown = async || {
        let answer = Api::send(team.request("GET", "/v1/organizations/red")).await.unwrap();
        let answer: Value = answer.json().await.unwrap();
        ["blocked_reads", "blocked_writes"].map(|field| answer["organization"][field] == true)
    };
    assert_eq!(shown().await, [false; 2]);
    admin.call("PUT", "teams/red/quota", json!({"monthly": {"cpu_ms": 0}})).await.unwrap();
    assert_eq!(shown().await, [true; 2]);
    admin.call("PUT", "teams/red/quota", json!({"monthly": null})).await.unwrap();
    admin.post("teams/red/block", json!({})).await;
    assert_eq!(shown().await, [true; 2]);
    let mine = succeeds(&mut cluster.command(&["teams", "mine", "--team", "red", "--json"])).await;
    assert_eq!(serde_json::from_str::<Value>(&mine).unwrap()["blocked"], true);
}

#[tokio::test]
async fn a_list_is_no_budget() {
    let cluster = start(&[]).await;
    let (admin, _) = (cluster.api(), team_with_shop(&cluster, json!({})).await);
    for body in [json!({"monthly": [1, 2]}), json!([1, 2])] {
        refused(admin.call("PUT", "teams/red/quota", body).await, 400, "BAD_REQUEST");
    }
    refused(admin.call("POST", "teams", json!({"name": "blue", "quota": [1]})).await, 400, "BAD_REQUEST");
}

#[tokio::test]
async fn an_export_outlasts_the_catalog_but_not_a_block() {
    let cluster = start(&[]).await;
    let (admin, (_, shop)) = (cluster.api(), team_with_shop(&cluster, json!({})).await);
    shop.run(LARGE).await;
    let begin = async || Api::send(admin.request("GET", "/api/v1/databases/shop.red/file")).await.unwrap();
    // Reads slowly enough that the gateway looks at the allowance several times.
    let length = async |mut export: reqwest::Response| {
        let mut bytes = 0;
        while let Some(chunk) = export.chunk().await? {
            tokio::time::sleep(Duration::from_nanos(80 * chunk.len() as u64)).await;
            bytes += chunk.len();
        }
        Ok::<_, reqwest::Error>(bytes)
    };
    let mut export = begin().await;
    let mut begun = 0;
    while begun < 4096 {
        begun += export.chunk().await.unwrap().unwrap().len();
    }
    let members = cluster.names("catalog");
    members.iter().for_each(|member| cluster.pause(member));
    let whole = length(export).await;
    members.iter().for_each(|member| cluster.resume(member));
    assert!(begun + whole.unwrap() > 60_000_000);

    let export = begin().await;
    admin.post("teams/red/block", json!({})).await;
    assert!(length(export).await.is_err());
}
