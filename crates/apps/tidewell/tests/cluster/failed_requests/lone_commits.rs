//! A `COMMIT` that came alone, and is sent again by a client that says so.

use super::*;

const REPEAT: &str = "COMMIT /* repeated */";

/// The outcome of a lone statement under the client's baton, and the position in the answer. The client keeps its baton.
async fn alone(client: &Client, sql: &str) -> (String, Option<u64>) {
    let requests = json!([execute(sql), {"type": "close"}]);
    let response = Api::send(client.request("pipeline", "requests", &requests)).await.unwrap();
    let position =
        response.headers().get("Tidewell-Position").map(|it| it.to_str().unwrap().parse().unwrap());
    (codes(&response.json::<Value>().await.unwrap()["results"]).remove(0), position)
}

#[tokio::test]
async fn a_repeat_gets_the_answer_of_the_commit_that_was_stored() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    for first in ["COMMIT", REPEAT] {
        let client = Client::begun(&api, "v3").await;
        let answer = alone(&client, first).await;
        assert_eq!(answer.0, OK);
        shop.run(CREDIT).await;
        assert_eq!(alone(&client, REPEAT).await, answer);
        assert_eq!(alone(&client, REPEAT).await, answer);
    }
    assert_eq!(stored(&shop).await, "debit,credit,debit,credit");
}

#[tokio::test]
async fn a_stream_goes_on_after_a_repeat_with_its_settings() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v3").await;
    client.run(&["PRAGMA case_sensitive_like = 1"]).await;
    assert_eq!(client.clone().run(&["COMMIT"]).await, [OK]);
    let results = client.send(json!([execute(REPEAT), {"type": "get_autocommit"}])).await;
    assert_eq!(codes(&results), [OK; 2]);
    assert_eq!(results[1]["response"]["is_autocommit"], true);
    assert_eq!(client.run(&["INSERT INTO t SELECT 'careful' WHERE 'a' NOT LIKE 'A'"]).await, [OK]);
    assert_eq!(stored(&shop).await, "debit,careful");
}

#[tokio::test]
async fn a_late_repeat_settles_only_its_own_transaction_of_a_held_stream() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = Client::new(&cluster.api(), "v3");
    client.run(&["CREATE TEMP TABLE own (v)", "BEGIN", DEBIT]).await;
    let earlier = client.clone();
    assert_eq!(client.run(&["COMMIT"]).await, [OK]);
    client.run(&["BEGIN", CREDIT]).await;
    assert_eq!(alone(&earlier, REPEAT).await.0, OK);
    assert_eq!(client.run(&[CREDIT]).await, [OK]);
    assert_eq!(client.clone().run(&["ROLLBACK"]).await, [OK]);
    assert_ne!(alone(&client, REPEAT).await.0, OK);
    assert_eq!(stored(&shop).await, "debit");
}

#[tokio::test]
async fn nothing_else_is_taken_for_the_repeat_of_a_lone_commit() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();

    // This client may have sent another transaction's statements since, which were lost.
    let client = Client::begun(&api, "v3").await;
    assert_eq!(alone(&client, "COMMIT").await.0, OK);
    assert_eq!(alone(&client, "COMMIT").await.0, UNKNOWN);
    assert_eq!(codes(&client.clone().send(leaving(&["COMMIT"])).await)[0], UNKNOWN);
    assert_eq!(client.clone().run(&[REPEAT, CREDIT]).await, [UNKNOWN; 2]);
    let reader = with_token(&api, "databases/shop/tokens", json!({"access": "read_only"})).await;
    assert_eq!(alone(&Client { api: reader, ..client }, REPEAT).await.0, "FORBIDDEN");

    // Its `COMMIT` was not alone.
    let client = Client::begun(&api, "v3").await;
    assert_eq!(client.clone().run(&["ROLLBACK", "BEGIN", CREDIT, "COMMIT"]).await, [OK; 4]);
    assert_eq!(alone(&client, REPEAT).await.0, UNKNOWN);

    // It missed an answer, so what was committed is more than it knows of.
    let mut client = Client::begun(&api, "v3").await;
    let behind = client.clone();
    client.run(&[CREDIT]).await;
    assert_eq!(alone(&client, "COMMIT").await.0, OK);
    assert_eq!(alone(&behind, REPEAT).await.0, UNKNOWN);

    let mut client = Client::begun(&api, "v3").await;
    client.run(&["ROLLBACK", "PRAGMA foreign_keys = 1", "BEGIN", DEBIT, ORPHAN]).await;
    assert_eq!(alone(&client, "COMMIT").await.0, CONSTRAINT);
    assert_eq!(alone(&client, REPEAT).await.0, ABORTED);
    assert_eq!(stored(&shop).await, "debit,credit,debit,credit");
}

#[tokio::test]
async fn a_repeat_waits_for_a_commit_that_is_still_running() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let mut client = Client::new(&api, "v3");
    assert_eq!(client.run(&["BEGIN CONCURRENT", DEBIT]).await, [OK; 2]);
    let mut holder = Client::new(&api, "v3");
    assert_eq!(holder.run(&["BEGIN IMMEDIATE", CREDIT]).await, [OK; 2]);
    let overdue = async |count| {
        let has = async || cluster.metric("gateway-1", "tidewell_gateway_calls_overdue").await == Some(count);
        eventually("they wait", has).await;
    };
    let again = async {
        overdue(1.0).await;
        let free = async {
            overdue(2.0).await;
            holder.run(&["ROLLBACK"]).await
        };
        tokio::join!(alone(&client, REPEAT), free).0
    };
    let (first, again) = tokio::join!(alone(&client, "COMMIT"), again);
    assert_eq!([first.0, again.0], [OK; 2]);
    assert_eq!(stored(&shop).await, "debit");
}

#[tokio::test]
async fn a_repeat_of_a_commit_that_failed_learns_that_nothing_was_stored() {
    let (cluster, shop) = shop(&[]).await;
    for start in ["PRAGMA foreign_keys = 1", "CREATE TEMP TABLE own (v)"] {
        let mut client = Client::new(&cluster.api(), "v3");
        assert_eq!(client.run(&[start, "BEGIN", DEBIT, ORPHAN]).await, [OK; 4]);
        assert_eq!(client.clone().run(&["COMMIT"]).await, [CONSTRAINT]);
        for _ in 0..2 {
            assert_eq!(client.clone().run(&[REPEAT]).await, [ABORTED], "{start}");
        }
        assert!(running(&cluster.api()).await.iter().all(|stream| stream["holds_lock"] != true));
    }
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_stream_expires_if_the_commit_whose_answer_it_lost_has_left_a_temporary_table() {
    let (cluster, shop) = shop(&[]).await;
    for next in [REPEAT, "ROLLBACK"] {
        let mut client = Client::begun(&cluster.api(), "v3").await;
        assert_eq!(client.run(&["CREATE TEMP TABLE t (v)"]).await, [OK]);
        assert_eq!(client.clone().send(json!([execute("COMMIT"), {"type": "close"}])).await[0]["type"], "ok");
        assert_eq!(client.run(&[next]).await, [OK]);
        assert_eq!(client.run(&["DELETE FROM t"]).await, ["STREAM_EXPIRED"], "{next}");
    }
    assert_eq!(stored(&shop).await, "debit,debit");

    // A transaction that was rolled back has left none.
    let mut client = Client::begun(&cluster.api(), "v3").await;
    assert_eq!(client.run(&["CREATE TEMP TABLE t (v)"]).await, [OK]);
    assert_eq!(client.clone().run(&["ROLLBACK"]).await, [OK]);
    assert_eq!(client.run(&[REPEAT]).await, [ABORTED]);
    assert_eq!(client.run(&[CREDIT]).await, [OK]);
}
