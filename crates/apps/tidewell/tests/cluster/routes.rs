//! The pages of a lookup come together, and those that come unasked are never stale.

use tidewell_testkit::Cluster;

use crate::{sqlite_file, start};

async fn page_calls(cluster: &Cluster) -> f64 {
    let mut calls = 0.0;
    for node in cluster.names("compute") {
        calls += cluster.metric(&node, "tidewell_compute_fetch_seconds_count").await.unwrap();
    }
    calls
}

#[tokio::test]
async fn a_cold_row_takes_a_call_for_the_schema_and_one_for_each_wait_for_the_store() {
    let others: String = (0..200).map(|number| format!("CREATE TABLE t{number} (a, b UNIQUE, c);")).collect();
    let file = sqlite_file(&format!(
        "{others} CREATE TABLE people (id INTEGER PRIMARY KEY, mail TEXT UNIQUE, visits, pad);
         WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
         INSERT INTO people SELECT i, printf('%0200d', i), 0, zeroblob(400) FROM n;"
    ));
    let cluster = start(&[]).await;
    let api = cluster.api();
    let database = api.import("people", file).await.unwrap();
    let visits = |id| format!("SELECT visits FROM people WHERE mail = '{id:0200}'");
    api.evict("people").await;
    let before = page_calls(&cluster).await;
    assert_eq!(database.value(&visits(7000)).await, 0);
    let calls = page_calls(&cluster).await - before;
    assert!((2.0..=4.0).contains(&calls), "{calls} calls");

    // The page server is behind these commits, so the pages that it sends unasked are from before them.
    for id in (500..20_000).step_by(1000) {
        database.run(&format!("UPDATE people SET visits = id, pad = zeroblob(3000) WHERE id = {id}")).await;
        assert_eq!(database.value(&visits(id + 300)).await, 0);
        assert_eq!(database.value(&visits(id)).await, id);
    }
    assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
}
