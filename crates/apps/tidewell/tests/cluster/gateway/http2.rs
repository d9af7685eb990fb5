//! HTTP/2, which a gateway offers under TLS.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http;
use h2::client::{ResponseFuture, SendRequest};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};
use tokio::net::TcpStream;
use tokio::process::Child;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::connections::write_certificate;
use crate::start;

/// One connection to the second gateway.
struct Browser {
    requests: SendRequest<Bytes>,
    token: String,
    gateway: Child,
}

impl Browser {
    /// It starts that gateway again, with TLS. The cluster gets the database `shop`, with its feed on.
    async fn open(cluster: &Cluster) -> Self {
        let (api, node) = (cluster.api(), cluster.node("gateway-2"));
        api.post("databases", json!({"name": "shop", "row_changes": true})).await;
        api.database("shop").run("CREATE TABLE t (x)").await;
        let (identity, cert, key) = write_certificate(&cluster.dir().join("tls"), "localhost");
        cluster.kill(&node.name).await;
        let mut command = cluster.command(&Vec::from_iter(node.command[1..].iter().map(String::as_str)));
        command.arg("--tls-cert").arg(cert).arg("--tls-key").arg(key).stderr(std::process::Stdio::null());
        let gateway = command.spawn().unwrap();
        eventually("it listens", async || TcpStream::connect(&node.address).await.is_ok()).await;

        let mut roots = RootCertStore::empty();
        roots.add(identity.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let mut config = config.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let socket = TcpStream::connect(&node.address).await.unwrap();
        let socket = TlsConnector::from(Arc::new(config)).connect("localhost".try_into().unwrap(), socket);
        let socket = socket.await.unwrap();
        assert_eq!(socket.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
        let (requests, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let token = api.post("databases/shop/tokens", json!({"access": "read_write"})).await["token"]
            .as_str()
            .unwrap()
            .to_owned();
        let browser = Self { requests, token, gateway };
        eventually("it serves", async || read(browser.send("changes", None).await).await.0 == 200).await;
        browser
    }

    /// Only the host names the database.
    async fn send(&self, path: &str, body: Option<Value>) -> ResponseFuture {
        let request = http::Request::builder()
            .method(if body.is_some() { "POST" } else { "GET" })
            .uri(format!("https://shop.localhost/{path}"))
            .header("authorization", format!("Bearer {}", self.token));
        let mut requests = self.requests.clone().ready().await.unwrap();
        let (answer, mut stream) = requests.send_request(request.body(()).unwrap(), body.is_none()).unwrap();
        body.inspect(|body| stream.send_data(body.to_string().into(), true).unwrap());
        answer
    }

    /// So many calls that wait for the next commit.
    async fn polls(&self, count: usize) -> Vec<ResponseFuture> {
        let cursor = read(self.send("changes", None).await).await.1["cursor"].take();
        let path = format!("changes?wait_ms=60000&cursor={}", cursor.as_str().unwrap());
        futures::future::join_all((0..count).map(|_| self.send(&path, None))).await
    }
}

async fn read(answer: ResponseFuture) -> (u16, Value) {
    let (head, mut body) = answer.await.unwrap().into_parts();
    let mut bytes = Vec::new();
    while let Some(data) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend(data);
    }
    (head.status.as_u16(), serde_json::from_slice(&bytes).unwrap())
}

async fn await_connections(cluster: &Cluster, count: f64) {
    let open = async || cluster.metric("gateway-2", "tidewell_gateway_connections").await;
    eventually("so many connections are counted", async || open().await == Some(count)).await;
}

#[tokio::test]
async fn one_connection_carries_many_polls_and_the_large_write_that_ends_them() {
    let cluster = start(&["--gateways", "2"]).await;
    let browser = Browser::open(&cluster).await;
    let (abandoned, polls) = (browser.polls(5).await, browser.polls(10).await);
    await_connections(&cluster, 15.0).await;
    let text = "x".repeat(1 << 20);
    let insert =
        json!({"stmt": {"sql": "INSERT INTO t VALUES (?)", "args": [{"type": "text", "value": text}]}});
    drop(abandoned);
    assert_eq!(read(browser.send("v1/execute", Some(insert)).await).await.0, 200);
    for (_, answer) in futures::future::join_all(polls.into_iter().map(read)).await {
        assert!(answer["transactions"][0]["changes"][0]["after"]["x"] == text);
    }
    await_connections(&cluster, 1.0).await;
}

#[tokio::test]
async fn a_teams_requests_count_as_its_connections_and_an_unread_answer_is_given_up() {
    let options =
        ["--node-option", "gateway=--connections-max=20", "--node-option", "gateway=--client-stall-ms=2000"];
    let cluster = start(&[&["--gateways", "2"], &options[..]].concat()).await;
    let browser = Browser::open(&cluster).await;
    let (refusal, _, polls) = futures::future::select_all(browser.polls(11).await).await;
    assert_eq!(refusal.unwrap().status(), 429);
    cluster.api().database("shop").run("INSERT INTO t VALUES (zeroblob(1000000))").await;
    // None of them gives back any of its window.
    let unread = futures::future::try_join_all(polls).await.unwrap();
    for mut body in unread.into_iter().map(http::Response::into_body) {
        while body.data().await.expect("the stream is reset before its end").is_ok() {}
    }
    await_connections(&cluster, 1.0).await;
}

#[tokio::test]
async fn requests_that_are_cancelled_while_the_gateway_stalls_end_no_other() {
    let cluster = start(&["--gateways", "2"]).await;
    let browser = Browser::open(&cluster).await;
    let kept = browser.polls(1).await.remove(0);
    let gateway = Pid::from_raw(browser.gateway.id().unwrap() as i32);
    kill(gateway, Signal::SIGSTOP).unwrap();
    // The client's task gets a turn to send the requests, and then one to send their resets.
    let cancelled = futures::future::join_all((0..100).map(|_| browser.send("changes", None))).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    drop(cancelled);
    tokio::time::sleep(Duration::from_millis(100)).await;
    kill(gateway, Signal::SIGCONT).unwrap();
    let insert = json!({"stmt": {"sql": "INSERT INTO t VALUES (1)"}});
    assert_eq!(read(browser.send("v1/execute", Some(insert)).await).await.0, 200);
    assert_eq!(read(kept).await.1["transactions"][0]["changes"][0]["after"]["x"], 1);
}

#[tokio::test]
async fn imports_that_wait_for_a_turn_hold_up_none_that_has_one() {
    let cluster = start(&["--gateways", "2"]).await;
    let (browser, api) = (Browser::open(&cluster).await, cluster.api());
    let team = api.post("teams", json!({"name": "acme"})).await;
    api.database("shop").run("INSERT INTO t VALUES (zeroblob(3000000))").await;
    let file = Bytes::from(api.export("shop").await.unwrap());
    let import = async |number| {
        let request =
            http::Request::put(format!("https://localhost/api/v1/databases/db-{number}/file?closed=true"))
                .header("authorization", format!("Bearer {}", team["token"].as_str().unwrap()));
        let mut requests = browser.requests.clone().ready().await.unwrap();
        let (answer, mut stream) = requests.send_request(request.body(()).unwrap(), false).unwrap();
        stream.send_data(file.clone(), true).unwrap();
        read(answer).await.0
    };
    // A team has eight turns.
    assert_eq!(futures::future::join_all((0..14).map(import)).await, [201; 14]);
}
