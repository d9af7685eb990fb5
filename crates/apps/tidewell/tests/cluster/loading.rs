//! Databases that grow through SQL with their indexes in place.

use serde_json::{Value, json};
use tidewell_testkit::Cluster;

use crate::start;

/// Rows of which four fill a page.
fn insert(rows: u32) -> String {
    format!(
        "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO t SELECT NULL, random(), 0, zeroblob(900) FROM n"
    )
}

async fn count(cluster: &Cluster, node: &str, metric: &str) -> f64 {
    cluster.metric(node, metric).await.unwrap()
}

#[tokio::test]
async fn small_changes_to_many_pages_are_logged_as_differences() {
    let cluster = start(&["--computes", "1", "--page-servers", "1"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (id INTEGER PRIMARY KEY, k UNIQUE, n, pad)").await;
    shop.run(&insert(60_000)).await;
    assert_eq!(count(&cluster, "compute-1", "tidewell_compute_large_commits").await, 1.0);

    // One byte of each of 60 MB of pages, which the commit through the store has left in the cache.
    shop.run("UPDATE t SET n = 1 WHERE id % 4 = 0").await;
    assert_eq!(count(&cluster, "compute-1", "tidewell_compute_large_commits").await, 1.0);
    assert_eq!(count(&cluster, "compute-1", "tidewell_compute_fetched_pages").await, 0.0);
    api.evict("shop").await;
    assert!(count(&cluster, "page-1", "tidewell_page_record_bytes").await < 500_000.0);
    assert_eq!(shop.value("SELECT sum(n) FROM t").await, 15_000);

    // A second commit through the store replaces just the cached pages that it changes.
    shop.run(&format!("BEGIN; UPDATE t SET n = 2 WHERE id <= 1000; {}; COMMIT", insert(60_000))).await;
    assert_eq!(count(&cluster, "compute-1", "tidewell_compute_large_commits").await, 2.0);
    for _ in 0..2 {
        assert_eq!(shop.value("SELECT sum(n) FROM t").await, 16_750);
        assert_eq!(shop.value("PRAGMA integrity_check").await, "ok");
        api.evict("shop").await;
    }
}

#[tokio::test]
async fn a_suspend_waits_for_a_survey_that_outlasts_the_hold_time() {
    let cluster = start(&["--node-option", "gateway=--hold-ms=4000"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (id INTEGER PRIMARY KEY, k UNIQUE, n, pad)").await;
    // Through the log. A large transaction would be read back from the store, and surveyed before the suspend.
    for _ in 0..10 {
        shop.run(&insert(3000)).await;
    }
    // Only the survey reads the index, which takes 400 KB.
    cluster.store().set_faults(json!({"get_bytes_per_s": 60_000})).await;
    let began = std::time::Instant::now();
    let shown = api.call("POST", "databases/shop/suspend", Value::Null).await.unwrap();
    assert_eq!([&shown["state"], &shown["page_server"]], [&json!("idle"), &Value::Null]);
    assert!(began.elapsed().as_secs() >= 4, "the survey was too quick to show anything");
}
