//! A request that is held up never reaches a later database of the same name.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Failure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::start;

/// Makes `shop` anew, with one commit.
async fn replace(api: &Api) {
    // Clocks can't tell the order of two events that are closer than this.
    tokio::time::sleep(Duration::from_millis(300)).await;
    api.delete("shop").await;
    api.create("shop").await.run("CREATE TABLE t (n)").await;
}

async fn is_untouched(api: &Api) {
    let listed = api.get("databases").await;
    assert_eq!(listed["databases"].as_array().unwrap().len(), 1, "{listed}");
    assert_eq!(api.show("shop").await["position"], 1);
}

#[tokio::test]
async fn a_call_with_an_id_reaches_no_other_database() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    let call = async |id: &Value, method: &str, path: &str, body: Value| -> Result<(), Failure> {
        let request = api.request(method, &format!("/api/v1/databases{path}")).json(&body);
        Api::send(request.header("Tidewell-Database-Id", id.as_str().unwrap())).await.map(drop)
    };
    let old = api.show("shop").await["id"].take();
    replace(&api).await;
    for (method, path, body) in [
        ("DELETE", "/shop", json!({})),
        ("PATCH", "/shop", json!({"history_ms": 1})),
        ("POST", "/shop/restore", json!({"position": 0})),
        ("POST", "/shop/suspend", json!({})),
        ("POST", "/shop/tokens", json!({"access": "read_only"})),
        ("DELETE", "/shop/tokens", json!({})),
        ("GET", "/shop/file", json!({})),
        ("POST", "", json!({"name": "branch", "from": {"database": "shop"}})),
    ] {
        assert_eq!(call(&old, method, path, body).await.unwrap_err().status, 404, "{method} {path}");
    }
    assert_eq!(call(&"shop".into(), "DELETE", "/shop", json!({})).await.unwrap_err().status, 400);
    is_untouched(&api).await;
    call(&api.show("shop").await["id"], "DELETE", "/shop", json!({})).await.unwrap();
}

#[tokio::test]
async fn sql_with_an_id_reaches_no_other_database() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let old = api.show("shop").await["id"].take();
    replace(&api).await;
    let statuses = async |id: &Value| {
        let insert = json!({"sql": "INSERT INTO t VALUES (1)"});
        let pipeline = json!({"requests": [{"type": "execute", "stmt": insert}]});
        let mut statuses = Vec::new();
        for (path, body) in [
            ("v3/pipeline", pipeline.to_string()),
            // Too large for the gateway's quick path.
            ("v2/pipeline", pipeline.to_string() + &" ".repeat(100_000)),
            ("replica/v3/pipeline", pipeline.to_string()),
            ("v3/cursor", json!({"batch": {"steps": [{"stmt": insert}]}}).to_string()),
            ("v1/execute", json!({"stmt": insert}).to_string()),
        ] {
            let request = api.request("POST", &format!("/db/shop/{path}")).body(body);
            let answer = request.header("Tidewell-Database-Id", id.as_str().unwrap()).send().await.unwrap();
            statuses.push(answer.status().as_u16());
        }
        statuses
    };
    assert_eq!([statuses(&old).await, statuses(&"shop".into()).await], [[404; 5], [400; 5]]);
    is_untouched(&api).await;
    assert_eq!(statuses(&api.show("shop").await["id"]).await, [200; 5]);
    assert_eq!(api.database("shop").value("SELECT count(*) FROM t").await, 4);
}

#[tokio::test]
async fn a_request_whose_body_is_late_means_the_database_of_its_arrival() {
    let cluster = start(&["--node-option=gateway=--client-stall-ms=600000"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    let insert = json!({"sql": "INSERT INTO t VALUES (1)"});
    let mut held = Vec::new();
    for (path, body) in [
        ("/db/shop/v3/pipeline", json!({"requests": [{"type": "execute", "stmt": insert}]})),
        ("/db/shop/v1/execute", json!({"stmt": insert})),
        ("/api/v1/databases/shop/restore", json!({"position": 0})),
        ("/api/v1/databases", json!({"name": "branch", "from": {"database": "shop"}})),
    ] {
        let (host, body) = (api.url.trim_start_matches("http://"), body.to_string());
        let mut socket = TcpStream::connect(host).await.unwrap();
        let head = format!(
            "POST {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
             Expect: 100-continue\r\nConnection: close\r\n\r\n",
            api.token,
            body.len()
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        held.push((path, socket, body));
    }
    replace(&api).await;
    for (path, mut socket, body) in held {
        let mut answer = String::new();
        socket.write_all(body.as_bytes()).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 404"), "{path}: {answer}");
    }
    is_untouched(&api).await;
}

#[tokio::test]
async fn a_gateway_that_knew_the_earlier_database_still_finds_the_later_one() {
    let cluster = start(&["--gateways", "2"]).await;
    let api = cluster.api();
    let other = Api::new(&cluster.manifest().gateways[1], &api.token).database("shop");
    api.create("shop").await;
    other.run("CREATE TABLE earlier (n)").await;
    replace(&api).await;
    assert_eq!(other.rows("SELECT name FROM sqlite_schema").await, json!([["t"]]));
}
