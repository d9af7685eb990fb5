//! What a client is told when its compute or its gateway goes away.

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Database, Stream, eventually};

use super::{execute, refused, second_gateway, until_metric};
use crate::start;

const OVERDUE: &str = "tidewell_gateway_calls_overdue";

async fn in_transaction(database: &Database) -> Stream {
    let mut stream = database.stream();
    stream.rows("BEGIN").await;
    stream.rows("SELECT count(*) FROM t").await;
    stream
}

async fn stays_aborted(stream: Stream) {
    fails_until_rollback(stream, "TRANSACTION_ABORTED").await;
}

async fn fails_until_rollback(mut stream: Stream, code: &str) {
    refused(stream.execute("INSERT INTO t VALUES ('tail')", &[]).await, 200, code);
    stream.rows("ROLLBACK").await;
    stream.rows("SELECT 1").await;
}

#[tokio::test]
async fn an_unanswered_read_is_resent_and_an_unanswered_write_happens_once() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v); INSERT INTO t VALUES ('before')").await;
    let (mut piped, mut cursor, quiet) = (shop.stream(), shop.stream(), in_transaction(&shop).await);
    // Only the statement that takes a transaction's snapshot waits for the log nodes.
    piped.rows("BEGIN").await;
    cursor.rows("BEGIN").await;
    let zombie = api.compute_of("shop").await;

    // No commit or read can finish while the log nodes sleep, so all four are surely in the compute's hands.
    let logs = cluster.names("log");
    logs.iter().for_each(|log| cluster.pause(log));
    let probe = json!({"condition": {"type": "is_autocommit"}, "stmt": {"sql": "SELECT 1"}});
    let steps = json!([{"stmt": {"sql": "SELECT 2"}}, probe]);
    let by_cursor = api
        .request("POST", "/db/shop/v3/cursor")
        .json(&json!({"baton": cursor.baton, "batch": {"steps": steps}}));
    let (read, write, by_pipeline, by_cursor, ()) = tokio::join!(
        shop.execute("SELECT v FROM t WHERE v = 'before'", &[]),
        shop.script("INSERT INTO t VALUES ('maybe')"),
        piped.send(vec![execute("SELECT 1")]),
        Api::send(by_cursor),
        async {
            until_metric(&cluster, OVERDUE, 4.0).await;
            cluster.pause(&zombie);
            logs.iter().for_each(|log| cluster.resume(log));
        }
    );
    assert_eq!(read.unwrap().rows, json!([["before"]]));
    // It is sent again only if the take-over has dropped its record.
    if write.is_err() {
        refused(write, 500, "OUTCOME_UNKNOWN");
    }
    refused(by_pipeline, 200, "OUTCOME_UNKNOWN");
    let lines = by_cursor.unwrap().text().await.unwrap();
    let [first, error] =
        &lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect::<Vec<Value>>()[..]
    else {
        panic!("{lines}")
    };
    assert_eq!((&error["type"], &error["error"]["code"]), (&json!("step_error"), &json!("OUTCOME_UNKNOWN")));
    cursor.baton = first["baton"].clone();

    let settled = shop.rows("SELECT v FROM t").await;
    assert_eq!(settled, json!([["before"], ["maybe"]]));
    cluster.resume(&zombie);
    // The new compute can't tell whose commit that was.
    for stream in [piped, cursor, quiet] {
        fails_until_rollback(stream, "OUTCOME_UNKNOWN").await;
    }
    api.evict("shop").await;
    assert_eq!(shop.rows("SELECT v FROM t").await, settled);
}

#[tokio::test]
async fn requests_are_held_while_no_compute_runs_and_a_refused_one_never_commits() {
    let mut cluster = start(&["--computes", "1", "--gateways", "2"]).await;
    let (api, far) = (cluster.api(), second_gateway(&cluster));
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    let mut stream = in_transaction(&shop).await;
    cluster.kill("compute-1").await;
    eventually("its death shows", async || !api.healthy(Some("compute-1")).await).await;

    let raw = far
        .request("POST", "/db/shop/v2/pipeline")
        .json(&json!({"requests": [execute("INSERT INTO t VALUES (0)")]}));
    let (alone, inside) = tokio::join!(raw.send(), stream.execute("INSERT INTO t VALUES (0)", &[]));
    let alone = alone.unwrap();
    assert_eq!((alone.status().as_u16(), alone.headers().contains_key("retry-after")), (503, true));
    let body: Value = alone.json().await.unwrap();
    assert_eq!((&body["code"], &body["error"]), (&json!("UNAVAILABLE"), &body["message"]));
    assert!(refused(inside, 200, "UNAVAILABLE").ends_with(" ms"));

    let held = tokio::spawn(join_all((1..=20).map(|n| {
        let shop = shop.clone();
        async move { shop.run(&format!("INSERT INTO t VALUES ({n})")).await }
    })));
    cluster.restart("compute-1").await;
    held.await.unwrap();
    stays_aborted(stream).await;
    assert_eq!(far.database("shop").rows("SELECT count(*), min(v) FROM t").await, json!([[20, 1]]));
}

#[tokio::test]
async fn a_transaction_moves_between_gateways_and_a_stopping_one_answers_what_it_holds() {
    let cluster = start(&["--gateways", "2"]).await;
    let (api, far) = (cluster.api(), second_gateway(&cluster));
    api.create("shop").await.run("CREATE TABLE t (v)").await;
    let (mut here, mut there) = (api.database("shop").stream(), far.database("shop").stream());
    here.rows("BEGIN IMMEDIATE").await;
    there.baton = here.baton.clone();
    there.rows("INSERT INTO t VALUES ('first')").await;

    let health = async || api.request("GET", "/health").send().await.map(|it| it.status().as_u16()).ok();
    assert_eq!(health().await, Some(200));
    far.post("nodes/gateway-1/drain", Value::Null).await;
    eventually("a load balancer is told", async || health().await == Some(503)).await;

    let shop = api.database("shop");
    tokio::join!(shop.run("INSERT INTO t VALUES ('second')"), async {
        until_metric(&cluster, OVERDUE, 1.0).await;
        let pid = nix::unistd::Pid::from_raw(cluster.node("gateway-1").pid);
        nix::sys::signal::kill(pid, nix::sys::signal::SIGTERM).unwrap();
        eventually("it stops listening", async || health().await.is_none()).await;
        there.rows("COMMIT").await;
    });
    eventually("it ends", async || !cluster.is_running("gateway-1")).await;
    assert_eq!(far.database("shop").rows("SELECT v FROM t").await, json!([["first"], ["second"]]));
}

#[tokio::test]
async fn a_route_to_a_deleted_database_does_not_break_its_successors_transaction() {
    let cluster = start(&["--gateways", "2"]).await;
    let (api, far) = (cluster.api(), second_gateway(&cluster));
    api.create("shop").await;
    let endpoints = |api: &Api| [api.database("shop"), api.database("shop").replica(None)];
    for database in endpoints(&far) {
        database.run("SELECT 1").await;
    }
    api.delete("shop").await;
    api.create("shop").await.run("CREATE TABLE t (v)").await;
    for (here, there) in endpoints(&api).into_iter().zip(endpoints(&far)) {
        let mut stream = there.stream();
        stream.baton = in_transaction(&here).await.baton;
        stream.rows("COMMIT").await;
    }
}

#[tokio::test]
async fn replicas_spread_under_load_keep_their_transactions_and_fail_over_unseen() {
    let cluster = start(&["--computes", "3"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let position = shop.run("CREATE TABLE t (v); INSERT INTO t VALUES (1)").await;
    let replica = shop.replica(Some(position));
    let mut snapshot = in_transaction(&replica).await;
    refused(replica.script("DELETE FROM t").await, 200, "SQLITE_READONLY");

    let slow = "WITH RECURSIVE n (i) AS (SELECT v FROM t UNION ALL SELECT i + 1 FROM n LIMIT 100000) SELECT count(*) FROM n";
    let replicas = async || api.show("shop").await["replicas"].as_array().unwrap().clone();
    eventually("a second replica starts", async || {
        assert!(join_all((0..32).map(|_| replica.value(slow))).await.iter().all(|count| count == 100_000));
        assert_eq!(snapshot.rows("SELECT count(*) FROM t").await, json!([[1]]));
        replicas().await.len() > 1
    })
    .await;

    let position = shop.run("INSERT INTO t VALUES (2)").await;
    assert_eq!(snapshot.rows("SELECT count(*) FROM t").await, json!([[1]]));
    let holder = replicas().await[0].as_str().unwrap().to_owned();
    let endless = slow.replace(" LIMIT 100000", "");
    let (cut_off, ()) = tokio::join!(snapshot.execute(&endless, &[]), async {
        until_metric(&cluster, OVERDUE, 1.0).await;
        cluster.kill(&holder).await;
    });
    refused(cut_off, 200, "TRANSACTION_ABORTED");
    stays_aborted(snapshot).await;
    assert_eq!(shop.replica(Some(position)).value("SELECT count(*) FROM t").await, 2);
    refused(shop.replica(Some(position + 1)).script("SELECT 1").await, 503, "UNAVAILABLE");
}
