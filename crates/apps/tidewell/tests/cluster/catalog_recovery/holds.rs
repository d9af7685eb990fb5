//! A rebuild that can't prove its backup whole, and the command that ends its hold.

use serde_json::json;
use tidewell_testkit::eventually;

use super::{backup, id_of, reports, with_new_token};
use crate::catalog::{keys, lose_the_catalog};
use crate::rebuilds::{create, start_members, until_it_serves};
use crate::{fails, start, succeeds};

#[tokio::test]
async fn tokens_and_deletion_wait_for_the_operator_and_nodes_start_again_by_themselves() {
    let cluster = start(&["--node-option", "page=--grace-ms=500"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let rebuild = |words: &[&str]| cluster.command(&[&["rebuild"], words].concat());
    fails(&mut rebuild(&["show"]), "no report of a rebuild").await;
    let team = with_new_token(&api, "teams", json!({"name": "acme"})).await;
    for name in ["shop", "erased"] {
        create(&team, name).await;
        api.evict(name).await;
    }
    let old = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let (erased, saved) = (format!("db/{}", id_of(&api, "erased").await), backup(&cluster).await);
    api.delete("erased").await;
    lose_the_catalog(&cluster, &saved).await;

    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    api.wait_until_healthy().await;
    reports(&cluster, "Later deletions, teams, settings and uploads may be undone, and so may renames");
    for name in [cluster.names("compute"), cluster.names("page")].concat() {
        let log = std::fs::read_to_string(cluster.dir().join(format!("logs/{name}.log"))).unwrap();
        assert_eq!(log.matches(r#""message":"starting""#).count(), 2, "{name}");
    }
    for token in [&team, &old] {
        let refusal = token.database("shop").execute("SELECT 1", &[]).await.unwrap_err();
        assert!(refusal.status == 401 && refusal.message.contains("suspended"), "{refusal:?}");
    }
    let new = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_only"})).await;
    assert_eq!(new.database("shop").value("SELECT x FROM t").await, 1);
    api.erase("erased").await;
    let shown = succeeds(&mut rebuild(&["show"])).await;
    assert!(
        shown.contains("lost the end of the backup") && shown.contains("still suspends tokens, and holds"),
        "{shown}"
    );

    let gauge = async || cluster.metric("catalog-1", "tidewell_catalog_rebuild_holds").await;
    eventually("the hold shows", async || gauge().await == Some(1.0)).await;
    fails(&mut rebuild(&["accept"]), "--keep-tokens").await;
    assert_eq!(new.call("POST", "rebuild/accept", json!({"tokens": "keep"})).await.unwrap_err().status, 403);
    assert_eq!(
        api.call("POST", "rebuild/accept", json!({"tokens": "keep", "number": 7})).await.unwrap_err().status,
        409
    );
    assert!(succeeds(&mut rebuild(&["accept", "--keep-tokens"])).await.contains("still holds deletion"));
    for token in [&team, &old, &new] {
        assert_eq!(token.database("shop").value("SELECT x FROM t").await, 1);
    }
    assert!(!keys(&bucket, &erased).await.is_empty());
    assert!(succeeds(&mut rebuild(&["accept", "--allow-deletion"])).await.contains("holds nothing"));
    eventually("the erased objects have gone", async || keys(&bucket, &erased).await.is_empty()).await;
}

#[tokio::test]
async fn kept_tokens_outlast_the_catalog_on_a_database_that_woke_while_they_were_suspended() {
    let cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    let team = with_new_token(&api, "teams", json!({"name": "acme"})).await;
    let named = with_new_token(&team, "tokens", json!({"name": "app", "access": "read_write"})).await;
    for name in ["shop", "deleted"] {
        create(&team, name).await;
        api.evict(name).await;
    }
    let saved = backup(&cluster).await;
    api.delete("deleted").await;
    lose_the_catalog(&cluster, &saved).await;
    let members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("shop").value("SELECT x FROM t").await, 1);

    api.post("rebuild/accept", json!({"tokens": "keep"})).await;
    drop(members);
    tokio::time::sleep(2 * tidewell_node::TEAM_LEASE).await;
    for token in [team, named] {
        assert_eq!(token.database("shop").value("SELECT x FROM t").await, 1);
    }
}
