//! What becomes of a request whose client hangs up.

use std::time::Duration;

use tidewell_testkit::eventually;
use tokio::time::timeout;

use crate::start;

fn count(numbers: u64) -> String {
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
