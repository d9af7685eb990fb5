//! Requests under a baton whose answer was lost.

use serde_json::json;

use super::*;

#[tokio::test]
async fn a_retry_behind_a_rollback_runs_once_however_often_it_is_sent() {
    let (cluster, shop) = shop(&[]).await;
    for is_held in [true, false] {
        let client = Client::begun(&cluster.api(), "v3").await;
        if !is_held {
            cluster.api().suspend("shop").await;
        }
        let retry = ["ROLLBACK", "BEGIN IMMEDIATE", CREDIT, "COMMIT"];
        assert_eq!(client.clone().run(&retry).await, [OK; 4]);
        assert_eq!(client.clone().run(&retry).await[1..], [UNKNOWN; 3]);
    }
    assert_eq!(stored(&shop).await, "credit,credit");
}

#[tokio::test]
async fn a_commit_whose_request_was_cut_off_is_not_called_aborted() {
    let (cluster, shop) = shop(&[]).await;
    let admin = cluster.api();
    let own = with_token(&admin, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let mut client = Client::begun(&own, "v3").await;
    tokio::join!(client.run(&["COMMIT", ENDLESS]), async {
        eventually("it has committed", async || stored(&shop).await == "debit").await;
        admin.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    });
    assert_eq!(Client { api: admin, ..client }.run(&["COMMIT"]).await, [UNKNOWN]);
}

#[tokio::test]
async fn no_statement_is_told_that_a_committed_transaction_was_aborted() {
    let (cluster, _) = shop(&[]).await;
    let api = cluster.api();
    let mut late = Client::new(&api, "v3");
    let writer = Client::begun(&api, "v3").await;
    writer.clone().run(&["COMMIT"]).await;
    late.run(&["BEGIN"]).await;
    late.clone().run(&[CREDIT, "COMMIT"]).await;
    for _ in 0..300 {
        Client::begun(&api, "v3").await.run(&["COMMIT"]).await;
    }
    for client in [&writer, &late] {
        assert_eq!(client.clone().run(&["SELECT 1"]).await, [UNKNOWN]);
    }

    api.suspend("shop").await;
    for mut client in [writer, late] {
        assert_eq!(client.run(&["SELECT 1"]).await, [UNKNOWN]);
        assert_eq!(client.run(&["COMMIT"]).await, [UNKNOWN]);
        assert_eq!(client.run(&["ROLLBACK"]).await, [OK]);
        assert_eq!(client.run(&["SELECT 1"]).await, [OK]);
    }
}
