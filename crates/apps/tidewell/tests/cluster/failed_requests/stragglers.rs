//! What follows a `ROLLBACK` that is sent as `@tursodatabase/serverless` sends it.

use std::time::Duration;

use super::orphans::exec;
use super::*;

async fn rolled_back(api: &Api, begin: &str) -> Client {
    let mut client = Client::new(api, "v3");
    for sql in [begin, DEBIT, "ROLLBACK"] {
        assert_eq!(exec(&mut client, sql).await, OK);
    }
    client
}

/// Whatever would wait for this then fails at once, so no test has to measure a wait.
async fn close(client: &Client) {
    client.clone().send(json!([{"type": "close"}])).await;
}

#[tokio::test]
async fn a_query_goes_ahead_and_the_write_behind_it_is_still_refused() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = rolled_back(&cluster.api(), "BEGIN ").await;
    close(&client).await;
    for _ in 0..2 {
        assert_eq!(client.cursor(steps(&["SELECT 1"])).await[1]["type"], "row");
    }
    assert_eq!(exec(&mut client, CREDIT).await, ABORTED);
    assert_eq!(stored(&shop).await, "");
}

/// The `ROLLBACK` takes the mark out of its URL, so nothing else would hold that write back.
#[tokio::test]
async fn a_write_is_refused_behind_the_rollback_of_a_client_that_has_lost_its_baton() {
    let (cluster, shop) = shop(&["--node-option", "gateway=--public-url=http://127.0.0.1:1"]).await;
    for statements in [&["SELECT 1", "ROLLBACK"][..], &["ROLLBACK"]] {
        let mut client = Client::new(&cluster.api(), "in-transaction/v3");
        for sql in statements {
            assert_eq!(exec(&mut client, sql).await, OK);
        }
        client.path = "v3";
        close(&client).await;
        assert_eq!(exec(&mut client, CREDIT).await, ABORTED);
    }
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_write_goes_ahead_if_the_program_wrote_its_own_begin() {
    let (cluster, _) = shop(&[]).await;
    let mut client = rolled_back(&cluster.api(), "BEGIN").await;
    close(&client).await;
    assert_eq!(exec(&mut client, CREDIT).await, OK);
}

/// It would otherwise commit after the writes that its client has sent since.
#[tokio::test]
async fn a_write_is_dropped_if_its_client_gives_up_while_it_waits() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = rolled_back(&cluster.api(), "BEGIN ").await;
    let request = client.request("pipeline", "requests", &json!([execute(DEBIT)]));
    assert!(request.timeout(Duration::from_millis(100)).send().await.unwrap_err().is_timeout());
    // This one waits as long, and began later.
    assert_eq!(exec(&mut client, CREDIT).await, OK);
    assert_eq!(stored(&shop).await, "credit");
}
