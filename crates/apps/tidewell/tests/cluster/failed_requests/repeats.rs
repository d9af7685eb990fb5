//! Requests under a baton whose answer was lost.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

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

#[tokio::test]
async fn a_commit_that_runs_on_through_a_drain_is_not_called_aborted() {
    let cluster = start(&["--computes", "2"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    let (mut client, drain) =
        (Client::begun(&api, "v3").await, format!("nodes/{}/drain", api.compute_of("shop").await));
    let are_running = async |count| {
        let is_endless =
            |stream: &&Value| stream["sql"].as_str().is_some_and(|sql| sql.contains("RECURSIVE"));
        eventually("the queries run", async || {
            running(&api).await.iter().filter(is_endless).count() == count
        })
        .await;
    };
    // The drain waits for this query before it ends any stream.
    let mut reader = Client::new(&api, "v3");
    let query = tokio::spawn(async move { reader.run(&[ENDLESS]).await });
    are_running(1).await;
    api.post(&drain, Value::Null).await;
    sleep(Duration::from_secs(1)).await;
    let mut first = client.clone();
    let _first = tokio::spawn(async move { first.run(&[ENDLESS, "COMMIT"]).await });
    are_running(2).await;
    query.abort();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(client.run(&["COMMIT"]).await, [UNKNOWN]);
}

#[tokio::test]
async fn a_repeated_commit_that_reaches_no_compute_is_not_called_refused() {
    let (cluster, _) = shop(&["--node-option", "gateway=--hold-ms=3000"]).await;
    let store = |id: i32, sql: &str| json!({"type": "store_sql", "sql_id": id, "sql": sql});
    let named = |id: i32| json!({"type": "execute", "stmt": {"sql_id": id}});
    let mut client = Client::begun(&cluster.api(), "v3").await;
    client.send(json!([store(1, "COMMIT"), store(2, CREDIT)])).await;
    assert_eq!(client.clone().run(&["COMMIT"]).await, [OK]);
    cluster.api().suspend("shop").await;
    cluster.kill("compute-1").await;
    assert_eq!(client.clone().run(&["COMMIT"]).await, [UNKNOWN]);
    assert_eq!(codes(&client.clone().send(leaving(&["COMMIT"])).await)[0], UNKNOWN);
    let others = [
        (json!([execute("RELEASE s")]), UNKNOWN),
        (json!([{"type": "sequence", "sql": format!("{CREDIT}; END")}]), UNKNOWN),
        (json!([{"type": "sequence", "sql_id": 1}]), UNKNOWN),
        (json!([named(1)]), UNKNOWN),
        (json!([store(3, "RELEASE s"), named(3)]), UNKNOWN),
        (json!([named(2)]), "UNAVAILABLE"),
    ];
    let repeats = others.map(async |(requests, code)| {
        assert_eq!(codes(&client.clone().send(requests.clone()).await).pop().unwrap(), code, "{requests}");
    });
    futures::future::join_all(repeats).await;
}

#[tokio::test]
async fn a_commit_stays_unknown_where_an_earlier_one_of_its_request_stands() {
    let (cluster, _) = shop(&[]).await;
    let api = cluster.api();
    let (mut client, mut between) = (Client::begun(&api, "v3").await, Client::new(&api, "v3"));
    let logs = cluster.names("log");
    let twice = async {
        eventually("the other waits for the lock", async || running(&api).await.len() == 2).await;
        client.run(&["COMMIT", "BEGIN IMMEDIATE", CREDIT, "COMMIT"]).await
    };
    let loses_the_log = async {
        assert_eq!(between.run(&["BEGIN IMMEDIATE"]).await, [OK]);
        logs.iter().for_each(|log| cluster.pause(log));
        tokio::spawn(between.request("pipeline", "requests", &json!([execute("ROLLBACK")])).send());
    };
    assert_eq!(tokio::join!(twice, loses_the_log).0, [OK, UNKNOWN, UNKNOWN, UNKNOWN]);
    logs.iter().for_each(|log| cluster.resume(log));
    eventually("it serves", async || api.database("shop").script("SELECT 1").await.is_ok()).await;
    assert_eq!(client.run(&["COMMIT", "ROLLBACK"]).await, [UNKNOWN, OK]);
}
