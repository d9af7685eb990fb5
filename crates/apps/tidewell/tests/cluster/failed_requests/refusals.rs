//! Requests that the gateway must answer itself.

use serde_json::json;

use super::*;

#[tokio::test]
async fn an_outage_leaves_each_stream_as_its_client_believes() {
    let (mut cluster, shop) = shop(&["--node-option", "gateway=--hold-ms=3000"]).await;
    let api = cluster.api();
    let mut clients = ["v3", "v3", "v2", "v3", "v3"].map(|path| Client::new(&api, path));
    for (client, first) in clients
        .iter_mut()
        .zip(["PRAGMA foreign_keys = OFF", "CREATE TEMP TABLE t (v)"].into_iter().chain(["BEGIN"; 3]))
    {
        assert_eq!(client.run(&[first]).await, [OK]);
    }
    let [unchecked, temporary, knex, python, serverless] = &mut clients;
    cluster.kill("compute-1").await;
    let (outside, hidden, commit, closing, rollback) = tokio::join!(
        unchecked.run(&[DEBIT]),
        temporary.run(&["DELETE FROM t"]),
        knex.run(&["COMMIT"]),
        python.send(leaving(&["COMMIT"])),
        serverless.send(json!([{"type": "sequence", "sql": "ROLLBACK"}, {"type": "get_autocommit"}])),
    );
    assert!([outside, hidden, commit].iter().all(|codes| *codes == ["UNAVAILABLE"] || *codes == [UNKNOWN]));
    assert!(closing[0]["type"] == "error" && !python.baton.is_null(), "{closing}");
    assert_eq!(
        (codes(&rollback), &rollback[1]["response"]["is_autocommit"]),
        (vec![OK.to_owned(); 2], &json!(true))
    );

    cluster.restart("compute-1").await;
    eventually("it serves again", async || shop.script("SELECT 1").await.is_ok()).await;
    assert_eq!(unchecked.run(&[ORPHAN]).await, [OK]);
    assert_eq!(temporary.run(&["DELETE FROM t"]).await, ["STREAM_EXPIRED"]);
    assert_eq!(knex.run(&["COMMIT"]).await, [UNKNOWN]);
    assert_eq!(knex.run(&[CREDIT]).await, [OK]);
    assert_eq!(serverless.run(&[CREDIT]).await, [OK]);
    assert_ne!(python.run(&[CREDIT]).await, [OK]);
    assert_eq!(stored(&shop).await, "credit,credit");
}

#[tokio::test]
async fn a_replicas_transaction_refuses_a_position_that_it_cannot_show() {
    let (cluster, shop) = shop(&[]).await;
    for (count, first) in (1..).zip(["SELECT * FROM t", "SELECT * FROM (SELECT 1)"]) {
        let mut reader = Client::new(&cluster.api(), "replica/v3");
        assert_eq!(reader.run(&["BEGIN", first]).await, [OK; 2]);
        let mut later = shop.replica(Some(shop.run(DEBIT).await)).stream();
        later.baton = reader.baton;
        assert_eq!(later.execute("SELECT * FROM t", &[]).await.unwrap_err().code, "UNAVAILABLE");
        later.rows("ROLLBACK").await;
        assert_eq!(later.rows("SELECT count(*) FROM t").await, json!([[count]]));
    }
    // One that has yet to settle its snapshot can show it.
    let mut reader = Client::new(&cluster.api(), "replica/v3");
    assert_eq!(reader.run(&["BEGIN", "SELECT 1"]).await, [OK; 2]);
    let mut later = shop.replica(Some(shop.run(DEBIT).await)).stream();
    later.baton = reader.baton;
    assert_eq!(later.rows("SELECT count(*) FROM t").await, json!([[3]]));
}

#[tokio::test]
async fn a_concurrent_transaction_reads_nothing_that_the_log_has_not_confirmed() {
    let (cluster, _) = shop(&[]).await;
    let [mut first_read, mut begun_again] = [(); 2].map(|()| Client::new(&cluster.api(), "v3"));
    first_read.run(&["BEGIN CONCURRENT"]).await;
    begun_again.run(&["BEGIN CONCURRENT", "SELECT * FROM t"]).await;
    cluster.names("log").iter().for_each(|log| cluster.pause(log));
    tokio::select! {
        codes = first_read.run(&["SELECT * FROM t"]) => assert_ne!(codes, [OK]),
        codes = begun_again.run(&["ROLLBACK", "BEGIN CONCURRENT"]) => assert_ne!(codes, [OK; 2]),
        () = tokio::time::sleep(std::time::Duration::from_secs(3)) => {}
    }
}

/// Knex packs a `Promise.all` into one pipeline, and fails for good if it gets too few results.
#[tokio::test]
async fn each_statement_of_a_pipeline_that_is_too_large_gets_its_error() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v2").await;
    let insert = format!("INSERT INTO t VALUES ('{}')", "x".repeat(1 << 20));
    assert_eq!(client.run(&[insert.as_str(); 33]).await, ["TOO_LARGE"; 33]);
    assert_eq!(client.run(&[CREDIT, "ROLLBACK", "SELECT 1"]).await, [ABORTED, OK, OK]);
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn each_statement_gets_its_error_if_the_pipeline_is_too_large_even_without_its_long_texts() {
    let (cluster, _) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v2").await;
    let insert = format!("INSERT INTO t VALUES ('{}')", "x".repeat(1 << 20));
    let short = json!({"type": "text", "value": "x".repeat(200)});
    let mut requests =
        vec![json!({"type": "execute", "stmt": {"sql": "SELECT ?100", "args": vec![short; 100]}}); 200];
    requests.extend(vec![execute(&insert); 28]);
    assert_eq!(codes(&client.send(requests.into()).await).len(), 228, "too few results");
}
