//! What becomes of a request whose client hangs up.

use std::time::Duration;

use serde_json::json;
use tidewell_testkit::eventually;
use tokio::time::timeout;

use crate::start;

pub fn count(numbers: u64) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {numbers}) SELECT count(*) FROM n"
    )
}

#[tokio::test]
async fn a_query_stops_when_its_client_hangs_up_and_a_write_goes_on() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (a)").await;
    let compute = api.compute_of("shop").await;
    let refusals = async || cluster.metric(&compute, "tidewell_compute_refusals").await.unwrap();
    let before = refusals().await;

    let (endless, long_write) = (count(1 << 60), format!("INSERT INTO t {}", count(10_000_000)));
    let both = async { tokio::join!(shop.execute(&endless, &[]), shop.execute(&long_write, &[])) };
    assert!(timeout(Duration::from_secs(1), both).await.is_err());
    // A statement that runs to its time limit is answered, and is no refusal.
    eventually("the query is stopped", async || refusals().await > before).await;
    eventually("the write commits", async || shop.value("SELECT count(*) FROM t").await == 1).await;
    assert_eq!(refusals().await, before + 1.0);
}

#[tokio::test]
async fn so_does_a_query_in_a_transaction_and_a_cursors() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (a)").await;
    let (mut open, endless) = (shop.stream(), count(1 << 60));
    open.rows("BEGIN").await;
    open.rows("INSERT INTO t VALUES ('gone')").await;
    let cursor = json!({"batch": {"steps": [{"stmt": {"sql": endless}}]}});
    tokio::select! {
        answer = open.execute(&endless, &[]) => panic!("{:?}", answer.err()),
        _ = api.request("POST", "/db/shop/v3/cursor").json(&cursor).send() => panic!("the cursor has ended"),
        () = api.until_statements("shop", "running", 2) => {}
    }
    // Neither would count as dropped if it ran to its time limit.
    let compute = api.compute_of("shop").await;
    let dropped = async || cluster.metric(&compute, "tidewell_compute_dropped_requests").await.unwrap();
    eventually("both are stopped", async || dropped().await == 2.0).await;
    shop.run("INSERT INTO t VALUES (1)").await;
    assert_eq!(shop.rows("SELECT a FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_write_that_still_waits_for_the_lock_is_dropped_with_its_client() {
    a_waiting_write_is_dropped(false).await;
}

#[tokio::test]
async fn so_is_one_that_has_waited_for_a_claim_first() {
    a_waiting_write_is_dropped(true).await;
}

async fn a_waiting_write_is_dropped(waits_for_claim: bool) {
    let cluster = start(&["--gateways", "1"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (a)").await;
    let (mut holder, mut claimant) = (shop.stream(), shop.stream());
    // It has no claims, since it takes the lock before any concurrent transaction has begun.
    holder.execute("BEGIN IMMEDIATE", &[]).await.unwrap();
    if waits_for_claim {
        claimant.execute("BEGIN CONCURRENT", &[]).await.unwrap();
        claimant.execute("INSERT INTO t VALUES ('claimed')", &[]).await.unwrap();
    }
    let waits = async {
        api.until_statements("shop", "lock", 1).await;
        if waits_for_claim {
            claimant.execute("ROLLBACK", &[]).await.unwrap();
        }
    };
    tokio::select! {
        answer = shop.execute("INSERT INTO t VALUES ('gone')", &[]) => panic!("{:?}", answer.err()),
        () = waits => {}
    }
    let abandoned = async || cluster.metric("gateway-1", "tidewell_gateway_abandoned_requests").await;
    eventually("the gateway sees the hang-up", async || abandoned().await == Some(1.0)).await;
    // This follows the gateway's notice to the compute, and outlasts the age below which no request looks for one.
    holder.execute(&format!("INSERT INTO t {}", count(1_000_000)), &[]).await.unwrap();
    holder.execute("COMMIT", &[]).await.unwrap();
    shop.run("INSERT INTO t VALUES (1)").await;
    assert_eq!(shop.value("SELECT sum(a = 'gone') FROM t").await, 0);
}
