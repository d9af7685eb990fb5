//! The wake queue. A paused store keeps wakes under way for as long as a test needs.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;

use super::{refused, second_gateway, until_metric};
use crate::start;

const WAITING: &str = "tidewell_gateway_wakes_waiting";

#[tokio::test]
async fn requests_for_one_idle_database_share_one_wake() {
    let cluster =
        start(&["--node-option", "gateway=--wakes-max=1", "--node-option", "gateway=--wake-queue-max=0"])
            .await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    api.evict("shop").await;
    cluster.store().set_faults(json!({"latency_ms": [300, 300]})).await;
    join_all((0..100).map(|_| shop.run("INSERT INTO t VALUES (1)"))).await;
    let shown = api.show("shop").await;
    assert_eq!((&shown["term"], &shown["position"]), (&json!(2), &json!(101)));
}

#[tokio::test]
async fn a_full_queue_refuses_wakes_forgets_clients_that_left_and_passes_awake_databases() {
    let limits = ["--node-option", "gateway=--wakes-max=1", "--node-option", "gateway=--wake-queue-max=2"];
    let cluster = start(&[&limits[..], &["--gateways", "2"]].concat()).await;
    let (api, far) = (cluster.api(), second_gateway(&cluster));
    for name in ["a", "b", "c", "d", "awake"] {
        far.create(name).await.run("CREATE TABLE t (n)").await;
        far.evict(name).await;
    }
    far.database("awake").run("INSERT INTO t VALUES (1)").await;
    let insert = |name: &str| {
        let database = api.database(name);
        tokio::spawn(async move { database.script("INSERT INTO t VALUES (1)").await })
    };

    let store = cluster.names("store").remove(0);
    cluster.pause(&store);
    let a = insert("a");
    until_metric(&cluster, "tidewell_gateway_wakes_running", 1.0).await;
    let (b, c) = (insert("b"), insert("c"));
    until_metric(&cluster, WAITING, 2.0).await;
    assert!(refused(insert("d").await.unwrap(), 429, "OVERLOADED").contains("retry after"));
    assert_eq!(api.database("awake").value("SELECT n FROM t").await, 1);
    c.abort();
    until_metric(&cluster, WAITING, 1.0).await;
    cluster.resume(&store);

    for waited in [a, b] {
        waited.await.unwrap().unwrap();
    }
    for never_woken in ["c", "d"] {
        let shown = api.show(never_woken).await;
        assert_eq!((&shown["term"], &shown["position"]), (&json!(1), &json!(1)));
    }
}

#[tokio::test]
async fn wakes_wait_at_the_gateway_until_a_page_server_has_room() {
    let cluster = start(&["--page-servers", "1"]).await;
    let api = cluster.api();
    let names: Vec<_> = (0..100).map(|n| format!("db-{n}")).collect();
    join_all(names.iter().map(async |name| {
        api.create(name).await.run("CREATE TABLE t AS SELECT 7 AS n").await;
        api.evict(name).await;
    }))
    .await;
    let server = cluster.names("page").remove(0);
    cluster.pause(&server);
    let (mut wakes, mut names) = (Vec::new(), names.iter());
    while cluster.metric("gateway-1", WAITING).await == Some(0.0) {
        let database =
            api.database(names.next().expect("far fewer than the limit fill a server without room"));
        wakes.push(tokio::spawn(async move { database.value("SELECT n FROM t").await }));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.resume(&server);
    for wake in wakes {
        assert_eq!(wake.await.unwrap(), 7);
    }
}
