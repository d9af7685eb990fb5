//! Names that pass from one database to another, and back.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{delete, granted, send_head, until_read};
use crate::start;

const EMPTYING: &str = r#"{"requests":[{"type":"execute","stmt":{"sql":"DELETE FROM t"}}]}"#;

async fn create_shop(api: &Api, row: &str) {
    api.create("shop").await.run(&format!("CREATE TABLE t (x); INSERT INTO t VALUES ('{row}')")).await;
}

/// Sends the rest of a request, and gives its status.
async fn finish(mut socket: TcpStream, body: &str) -> String {
    socket.write_all(body.as_bytes()).await.unwrap();
    let mut start = [0; 12];
    socket.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

#[tokio::test]
async fn a_remembered_route_does_not_follow_a_database_to_its_new_name() {
    let cluster = start(&["--gateways", "2", "--computes", "1"]).await;
    let api = cluster.api();
    let shop = Api::new(&cluster.manifest().gateways[1], &api.token).database("shop");
    create_shop(&api, "old").await;
    for side in [&shop, &shop.replica(None)] {
        side.run("SELECT 1").await;
    }
    api.post(&delete(&api, "shop").await, json!({"name": "old-shop"})).await;
    let old = api.database("old-shop");
    for side in [&old, &old.replica(None)] {
        side.run("SELECT 1").await;
    }
    create_shop(&api, "new").await;
    assert_eq!(shop.replica(None).rows("SELECT x FROM t").await, json!([["new"]]));
    shop.run("DELETE FROM t").await;
    assert_eq!(old.rows("SELECT x FROM t").await, json!([["old"]]));
}

/// The gateway that holds the request still has the route from the first database's earlier time under the name.
#[tokio::test]
async fn a_held_request_does_not_reach_an_undeleted_namesake() {
    let cluster = start(&["--gateways", "2", "--computes", "1"]).await;
    let api = cluster.api();
    let holder = Api::new(&cluster.manifest().gateways[1], &api.token);
    create_shop(&api, "first").await;
    holder.database("shop").run("SELECT 1").await;
    let undelete = delete(&api, "shop").await;
    create_shop(&api, "second").await;
    let branch = r#"{"name":"branch","from":{"database":"shop"}}"#;
    let sql = send_head(&holder, "POST /db/shop/v3/pipeline", EMPTYING.len()).await;
    let call = send_head(&holder, "POST /api/v1/databases", branch.len()).await;
    tokio::join!(until_read(&sql), until_read(&call));
    // Clocks can't tell the order of two events that are closer.
    sleep(Duration::from_millis(500)).await;
    api.delete("shop").await;
    api.post(&undelete, json!({})).await;
    api.database("shop").run("SELECT 1").await;
    assert_eq!([finish(sql, EMPTYING).await, finish(call, branch).await], ["404"; 2]);
    assert_eq!(holder.database("shop").rows("SELECT x FROM t").await, json!([["first"]]));
}

#[tokio::test]
async fn a_small_request_is_dated_from_its_first_byte() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let held = send_head(&api, "POST /db/shop/v3/pipeline", EMPTYING.len()).await;
    until_read(&held).await;
    sleep(Duration::from_millis(400)).await;
    api.erase("shop").await;
    create_shop(&api, "new").await;
    assert_eq!(finish(held, EMPTYING).await, "404");
}

#[tokio::test]
async fn a_gateway_finds_an_awake_database_without_the_catalog() {
    let cluster = start(&["--gateways", "2", "--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    create_shop(&api, "kept").await;
    let other = Api::new(&cluster.manifest().gateways[1], &api.token);
    other.create("known").await.run("SELECT 1").await;
    for member in cluster.names("catalog") {
        cluster.kill(&member).await;
    }
    other.database("shop").run("INSERT INTO t VALUES ('new')").await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([["kept"], ["new"]]));
}

#[tokio::test]
async fn a_gateway_that_restarts_without_the_catalog_serves_just_the_tokens_that_it_did() {
    let mut cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let api = cluster.api();
    create_shop(&api, "kept").await;
    let issue = async || granted(&api, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let revoked = issue().await;
    api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    let valid = issue().await;
    let list = cluster.node("gateway-1").data_dir.join("computes");
    eventually("the gateway lists every compute", async || {
        let list = std::fs::read(&list).unwrap_or_default();
        cluster.names("compute").iter().all(|name| String::from_utf8_lossy(&list).contains(name))
    })
    .await;
    for node in cluster.names("catalog").iter().chain(&cluster.names("gateway")) {
        cluster.kill(node).await;
    }
    cluster.restart("gateway-1").await;
    let shop = valid.database("shop");
    eventually("it finds the database", async || shop.script("SELECT 1").await.is_ok()).await;
    shop.run("INSERT INTO t VALUES ('new')").await;
    // Only the catalog's word refuses a token, so this is held.
    let refused = timeout(Duration::from_secs(4), revoked.database("shop").script("DELETE FROM t")).await;
    assert!(!matches!(refused, Ok(Ok(_))));
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([["kept"], ["new"]]));
}
