//! Which tokens may end a transaction that waits for its next request, and what it does when its own ends.

use serde_json::json;

use super::*;

#[tokio::test]
async fn a_transaction_ends_with_its_token() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let team = with_token(&admin, "teams", json!({"name": "red"})).await;
    team.create("shop").await.run("CREATE TABLE t (v)").await;
    for (life, revocation, waits) in [
        (None, Some("databases/shop/tokens"), false),
        (None, Some("databases/shop/tokens"), true),
        (Some(5), None, true),
        (None, Some("teams/red/tokens"), true),
    ] {
        let request = json!({"access": "read_write", "expires_in_s": life});
        let own = with_token(&admin, "databases/shop/tokens", request).await;
        let client =
            Client::begun(if revocation == Some("teams/red/tokens") { &team } else { &own }, "v3").await;
        if let Some(path) = revocation {
            admin.call("DELETE", path, Value::Null).await.unwrap();
        }
        if waits {
            until_the_lock_is_free(&admin).await;
        }
        assert_eq!(Client { api: admin.clone(), ..client }.run(&["COMMIT"]).await, [ABORTED]);
    }
    assert_eq!(stored(&admin.database("shop")).await, "");
}

#[tokio::test]
async fn a_readers_earlier_baton_does_not_end_the_transaction_that_a_writer_has_taken_over() {
    let (cluster, shop) = shop(&[]).await;
    let read_only = with_token(&cluster.api(), "databases/shop/tokens", json!({"access": "read_only"})).await;
    let mut reader = Client::new(&read_only, "v3");
    reader.run(&["BEGIN"]).await;
    let mut writer = Client { api: cluster.api(), ..reader.clone() };
    assert_eq!(writer.run(&[DEBIT]).await, [OK]);
    // The second request has a baton that leads to no connection, as the gateway's own `close` does.
    reader.run(&["SELECT 1"]).await;
    reader.send(json!([{"type": "close"}])).await;
    assert_eq!(writer.run(&["COMMIT"]).await, [OK]);
    assert_eq!(stored(&shop).await, "debit");
}

#[tokio::test]
async fn a_readers_transaction_that_a_writer_has_committed_is_not_called_aborted() {
    let (cluster, _) = shop(&[]).await;
    let read_only = with_token(&cluster.api(), "databases/shop/tokens", json!({"access": "read_only"})).await;
    let mut reader = Client::new(&read_only, "v3");
    reader.run(&["BEGIN"]).await;
    let writer = Client { api: cluster.api(), ..reader.clone() };
    assert_eq!(writer.clone().run(&[DEBIT, "COMMIT"]).await, [OK; 2]);
    for mut client in [writer, reader] {
        assert_eq!(client.run(&["COMMIT"]).await, [UNKNOWN]);
    }
}
