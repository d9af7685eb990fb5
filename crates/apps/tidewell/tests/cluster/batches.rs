//! Cold wakes and idle suspends go to the catalog in batches, and each is still its own.

use futures::future::join_all;
use serde_json::json;
use tidewell_testkit::eventually;

use crate::start;

const DATABASES: usize = 40;

#[tokio::test]
async fn cold_wakes_share_batches_and_each_is_counted_once() {
    let cluster = start(&["--computes", "1", "--idle-timeout-ms", "1500"]).await;
    let api = cluster.api();
    let names: Vec<_> = (0..DATABASES).map(|number| format!("db-{number}")).collect();
    let compute = &cluster.names("compute")[0];
    let batches = async || cluster.metric(compute, "tidewell_compute_wake_batches").await.unwrap();
    join_all(names.iter().map(async |name| {
        api.create(name).await.run(&format!("CREATE TABLE t AS SELECT '{name}' AS name")).await;
        api.evict(name).await;
    }))
    .await;
    assert_eq!(batches().await, 0.0, "a database with no head waits for nothing");

    let read_all = async || {
        let reads = names.iter().map(async |name| api.database(name).value("SELECT name FROM t").await);
        assert_eq!(json!(join_all(reads).await), json!(names));
        for name in &names {
            eventually("it goes idle", async || api.show(name).await["state"] == "idle").await;
        }
    };
    cluster.store().set_faults(json!({"latency_ms": [200, 200]})).await;
    read_all().await;
    let cold = batches().await;
    assert!((1.0..DATABASES as f64).contains(&cold), "{cold} batches");
    read_all().await;
    assert_eq!(batches().await, cold, "a database with pages on its compute waits for nothing");
    for name in &names {
        assert_eq!(api.get(&format!("databases/{name}/usage")).await["wakes"], 3, "{name}");
    }
}
