//! Browsers, TLS, and clients that are slow or send too much.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{execute, refused, second_gateway, until_metric, with_new_token};
use crate::start;

#[tokio::test]
async fn a_page_of_any_origin_can_call_and_read_failures() {
    let cluster = start(&[]).await;
    let stranger = cluster.api().with_token("");
    let from_page =
        |method| stranger.request(method, "/db/shop/v2/pipeline").header("origin", "https://app.test");
    let asked = "authorization,tidewell-min-position";
    let preflight =
        Api::send(from_page("OPTIONS").header("access-control-request-headers", asked)).await.unwrap();
    assert_eq!(preflight.headers()["access-control-allow-headers"], asked);
    let failure = from_page("POST").send().await.unwrap();
    assert_eq!(
        (failure.status().as_u16(), &failure.headers()["content-type"]),
        (401, &"application/json".parse().unwrap())
    );
    for response in [preflight, failure] {
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
    }
}

/// Makes the folder. Gives a new certificate, its file, and its key's.
pub fn write_certificate(folder: &Path, host: &str) -> (rcgen::Certificate, PathBuf, PathBuf) {
    let identity = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    std::fs::create_dir(folder).unwrap();
    let (cert, key) = (folder.join("cert.pem"), folder.join("key.pem"));
    std::fs::write(&cert, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    (identity.cert, cert, key)
}

#[tokio::test]
async fn it_serves_tls_with_a_given_certificate_and_follows_its_renewal() {
    let cluster = start(&["--gateways", "2"]).await;
    let (api, node) = (cluster.api(), cluster.node("gateway-2"));
    api.create("shop").await;
    let folder = cluster.dir().join("tls");
    let (identity, cert, key) = write_certificate(&folder, "127.0.0.1");
    cluster.kill(&node.name).await;
    let arguments: Vec<_> = node.command[1..].iter().map(String::as_str).collect();
    let gateway = |key| {
        let mut command = cluster.command(&arguments);
        command.arg("--tls-cert").arg(&cert).arg("--tls-key").arg(key);
        command
    };
    crate::fails(&mut gateway(&cert), "private key").await;
    let _running = gateway(&key).stderr(std::process::Stdio::null()).spawn().unwrap();

    let trusted = [reqwest::Certificate::from_der(identity.der()).unwrap()];
    let client = reqwest::Client::builder().no_proxy().tls_certs_only(trusted).build().unwrap();
    let query = |scheme| {
        let request = client.post(format!("{scheme}://{}/db/shop/v2/pipeline", node.address));
        Api::send(request.bearer_auth(&api.token).json(&json!({"requests": [execute("SELECT 6 * 7")]})))
    };
    eventually("it answers", async || query("https").await.is_ok()).await;
    assert!(query("https").await.unwrap().text().await.unwrap().contains(r#""42""#));
    assert_eq!(query("http").await.unwrap_err().status, 0);

    let renew = async |year, expires| {
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
        let new_key = rcgen::KeyPair::generate().unwrap();
        let renewed = parameters.self_signed(&new_key).unwrap();
        std::fs::write(&cert, renewed.pem()).unwrap();
        std::fs::write(&key, new_key.serialize_pem()).unwrap();
        let expiry = async || cluster.metric(&node.name, "tidewell_gateway_certificate_expiry").await;
        eventually("it has read the files", async || expiry().await == Some(expires)).await;
        let trusted = [reqwest::Certificate::from_der(renewed.der()).unwrap()];
        let client = reqwest::Client::builder().no_proxy().tls_certs_only(trusted).build().unwrap();
        client.get(format!("https://{}/", node.address)).send().await.unwrap();
    };
    renew(2100, 4_102_444_800.0).await;
    // Its confinement names the old folder.
    std::fs::rename(&folder, folder.with_extension("old")).unwrap();
    std::fs::create_dir(&folder).unwrap();
    renew(2101, 4_133_980_800.0).await;
}

#[tokio::test]
async fn a_client_that_stalls_is_cut_off() {
    let cluster = start(&["--node-option", "gateway=--client-stall-ms=2000"]).await;
    let (api, address) = (cluster.api(), cluster.node("gateway-1").address);
    api.create("shop").await;
    let begin = async |call: &str, length: usize, body: &str| {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        let head =
            format!("{call} HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-length: {length}", api.token);
        socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        socket
    };
    for (call, status) in [("POST /db/shop/v2/pipeline", "408"), ("PUT /api/v1/databases/new/file", "400")] {
        let mut line = [0; 12];
        begin(call, 100_000, "SQLite format 3").await.read_exact(&mut line).await.unwrap();
        assert_eq!(str::from_utf8(&line).unwrap(), format!("HTTP/1.1 {status}"));
    }

    let endless =
        "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT hex(zeroblob(999)) FROM n";
    let body = json!({"batch": {"steps": [{"stmt": {"sql": endless}}]}}).to_string();
    let mut deaf = begin("POST /db/shop/v3/cursor", body.len(), &body).await;
    deaf.read_exact(&mut [0; 1000]).await.unwrap();
    assert_eq!(api.database("shop").value("SELECT 1").await, 1);
    drop(api);
    until_metric(&cluster, "tidewell_gateway_connections", 0.0).await;
    let mut rest = Vec::new();
    _ = deaf.read_to_end(&mut rest).await;
    assert!(!rest.ends_with(b"0\r\n\r\n"), "the answer ended as if it were whole");
}

#[tokio::test]
async fn an_oversized_statement_fails_its_transaction_instead_of_dropping_out_of_it() {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    let huge = [Value::from("x".repeat(33 << 20))];
    refused(shop.execute("INSERT INTO t VALUES (?)", &huge).await, 413, "TOO_LARGE");
    let mut stream = shop.stream();
    stream.rows("BEGIN").await;
    stream.execute("INSERT INTO t VALUES (?)", &[Value::from("x".repeat(30 << 20))]).await.unwrap();
    refused(stream.execute("INSERT INTO t VALUES (?)", &huge).await, 200, "TOO_LARGE");
    for sql in ["INSERT INTO t VALUES (3)", "COMMIT"] {
        refused(stream.execute(sql, &[]).await, 200, "TRANSACTION_ABORTED");
    }
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
}

fn post(database: &str, token: &str, sql: &str) -> String {
    request(database, token, json!([execute(sql), {"type": "close"}]))
}

fn request(database: &str, token: &str, requests: Value) -> String {
    let body = json!({"requests": requests}).to_string();
    let head = format!("POST /db/{database}/v2/pipeline HTTP/1.1\r\nauthorization: Bearer {token}");
    format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// Reads one answer of a stated length, and gives its status and body.
async fn answer(socket: &mut TcpStream) -> (u16, String) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap().into());
    }
    let length = head.lines().find_map(|line| line.strip_prefix("Content-Length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    socket.read_exact(&mut body).await.unwrap();
    (head[9..12].parse().unwrap(), String::from_utf8(body).unwrap())
}

#[tokio::test]
async fn requests_of_every_kind_follow_each_other_on_one_connection() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let mut socket = TcpStream::connect(cluster.node("gateway-1").address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let select = |text: &str| post("shop", &api.token, &format!("SELECT '{text}'"));
    let requests = [
        (select("first"), 200, "first"),
        (post("shop", "tw_wrong", "SELECT 1"), 401, "not valid"),
        (post("absent", &api.token, "SELECT 1"), 404, "no database"),
        (select(&format!("{}second", " ".repeat(40_000))), 200, "second"),
        ("GET /db/shop/v2 HTTP/1.1\r\n\r\n".into(), 200, "speaks"),
        (select("third"), 200, "third"),
    ];
    let all: String = requests.iter().map(|request| request.0.as_str()).collect();
    for piece in all.as_bytes().chunks(97) {
        socket.write_all(piece).await.unwrap();
    }
    for (_, status, text) in requests {
        let answer = answer(&mut socket).await;
        assert!(answer.0 == status && answer.1.contains(text), "{answer:?}");
    }
}

#[tokio::test]
async fn one_team_cannot_take_every_connection() {
    let cluster = start(&["--gateways", "2", "--node-option", "gateway-1=--connections-max=16"]).await;
    let (api, address) = (second_gateway(&cluster), cluster.node("gateway-1").address);
    let mut tokens = Vec::new();
    for team in ["red", "blue"] {
        let own = with_new_token(&api, "teams", json!({"name": team})).await;
        own.create(team).await;
        let for_database =
            with_new_token(&own, &format!("databases/{team}/tokens"), json!({"access": "read_write"})).await;
        tokens.push([own.token, for_database.token]);
    }
    let ask = async |socket: &mut TcpStream, database, token: &str| {
        socket.write_all(post(database, token, "SELECT 1").as_bytes()).await.unwrap();
        answer(socket).await.0
    };
    // The team uses both kinds of token, keeps even the connections that were refused, and opens silent ones too.
    let (mut served, mut others) = (Vec::new(), Vec::new());
    for token in tokens[0].iter().cycle().take(20) {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        match ask(&mut socket, "red", token).await {
            200 => served.push(socket),
            429 => others.push(socket),
            status => panic!("{status}"),
        }
    }
    assert!((7..=8).contains(&served.len()), "{} were served", served.len());
    for _ in 0..16 {
        others.push(TcpStream::connect(&address).await.unwrap());
    }
    for token in &tokens[1] {
        others.push(TcpStream::connect(&address).await.unwrap());
        assert_eq!(ask(others.last_mut().unwrap(), "blue", token).await, 200);
    }
    for socket in &mut served {
        assert_eq!(ask(socket, "red", &tokens[0][0]).await, 200);
    }
}

#[tokio::test]
async fn a_revoked_token_takes_none_of_its_teams_connections() {
    let cluster = start(&["--gateways", "2", "--node-option", "gateway-1=--connections-max=16"]).await;
    let red = with_new_token(&second_gateway(&cluster), "teams", json!({"name": "red"})).await;
    red.create("shop").await;
    let revoked = with_new_token(&red, "databases/shop/tokens", json!({"access": "read_write"})).await;
    red.call("DELETE", "databases/shop/tokens", serde_json::Value::Null).await.unwrap();
    let (mut sockets, mut status) = (Vec::new(), 0);
    for api in [&revoked; 8].into_iter().chain([&red]) {
        let mut socket = TcpStream::connect(cluster.node("gateway-1").address).await.unwrap();
        socket.write_all(post("shop", &api.token, "SELECT 1").as_bytes()).await.unwrap();
        status = answer(&mut socket).await.0;
        sockets.push(socket);
    }
    assert_eq!(status, 200, "a revoked token holds the team's share");
}

#[tokio::test]
async fn a_begin_whose_client_has_left_leaves_no_transaction() {
    let cluster = start(&["--computes", "1"]).await;
    let api = cluster.api();
    let mut first = api.create("shop").await.stream();
    first.rows("BEGIN IMMEDIATE").await;
    let metric = async |name| cluster.metric("compute-1", name).await.unwrap();
    let before = metric("tidewell_compute_requests_total").await;
    let mut socket = TcpStream::connect(cluster.node("gateway-1").address).await.unwrap();
    let begin = request("shop", &api.token, json!([execute("BEGIN IMMEDIATE")]));
    socket.write_all(begin.as_bytes()).await.unwrap();
    until_metric(&cluster, "tidewell_gateway_calls_overdue", 1.0).await;
    drop(socket);
    until_metric(&cluster, "tidewell_gateway_calls_overdue", 0.0).await;
    first.rows("COMMIT").await;
    // If the compute hears of the hang-up only once the BEGIN has the lock, a close follows the BEGIN and the COMMIT.
    eventually("the BEGIN is dropped or closed", async || {
        metric("tidewell_compute_requests_total").await + metric("tidewell_compute_dropped_requests").await
            == before + 3.0
    })
    .await;
    assert_eq!(metric("tidewell_compute_held_streams").await, 0.0);
}
