//! Connections that end in the middle of a transaction.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const RUST: &str = "x-libsql-client-version: libsql-remote-0.10.0\r\n";

/// Sends a pipeline on a connection of its own, without its last `missing` bytes.
pub(super) async fn post(client: &Client, headers: &str, sql: &str, missing: usize) -> TcpStream {
    let mut socket = TcpStream::connect(&client.api.url["http://".len()..]).await.unwrap();
    post_on(&mut socket, client, headers, sql, missing).await;
    socket
}

async fn post_on(socket: &mut TcpStream, client: &Client, headers: &str, sql: &str, missing: usize) {
    let body = json!({"baton": client.baton, "requests": [execute(sql)]}).to_string();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", client.api.token, body.len());
    let request = format!("POST /db/shop/v3/pipeline HTTP/1.1\r\n{headers}{head}\r\n\r\n{body}");
    socket.write_all(&request.as_bytes()[..request.len() - missing]).await.unwrap();
}

/// The connection ends once the answer has been read.
async fn answer_to(client: &Client, headers: &str, sql: &str) -> Value {
    read_answer(&mut post(client, headers, sql, 0).await).await
}

async fn read_answer(socket: &mut TcpStream) -> Value {
    let mut answer = Vec::new();
    while !answer.ends_with(b"]}") {
        answer.push(socket.read_u8().await.unwrap());
    }
    serde_json::from_str(str::from_utf8(&answer).unwrap().split_once("\r\n\r\n").unwrap().1).unwrap()
}

#[tokio::test]
async fn a_client_that_hangs_up_in_a_request_or_its_answer_loses_its_transaction() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v3").await;
    drop(post(&client, "", CREDIT, 10).await);
    until_the_lock_is_free(&cluster.api()).await;
    assert_eq!(client.run(&["COMMIT"]).await, [ABORTED]);

    let client = Client::begun(&cluster.api(), "v3").await;
    post(&client, "", &large(300), 0).await.read_exact(&mut [0; 1000]).await.unwrap();
    until_the_lock_is_free(&cluster.api()).await;
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn the_rust_clients_transaction_ends_with_its_own_connection_and_not_with_a_proxys() {
    let (cluster, _) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v3").await;
    let proxies = ["Host: upstream\r\n", "X-Forwarded-For: 127.0.0.2\r\n"];
    for proxy in proxies.into_iter().chain([""]) {
        let mut answer = answer_to(&client, &format!("{proxy}{RUST}"), CREDIT).await;
        assert_eq!(codes(&answer["results"]), [OK]);
        client.baton = answer["baton"].take();
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    until_the_lock_is_free(&cluster.api()).await;
    assert_eq!(client.run(&["COMMIT"]).await, [ABORTED]);
}

#[tokio::test]
async fn the_rust_clients_transaction_is_watched_from_its_first_request() {
    let (cluster, _) = shop(&[]).await;
    let mut client = Client::new(&cluster.api(), "v3");
    client.baton = answer_to(&client, RUST, "BEGIN IMMEDIATE").await["baton"].take();
    until_the_lock_is_free(&cluster.api()).await;
    assert_eq!(client.run(&["COMMIT"]).await, [ABORTED]);
}

/// Tasks that share that client share its connections, and it closes one when a task gives up on its request.
#[tokio::test]
async fn the_rust_clients_transaction_outlives_a_connection_that_another_request_has_taken() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let mut client = Client::begun(&api, "v3").await;
    let mut socket = post(&client, RUST, CREDIT, 0).await;
    client.baton = read_answer(&mut socket).await["baton"].take();
    post_on(&mut socket, &Client::new(&api, "v3"), RUST, ENDLESS, 0).await;
    eventually("the other request runs", async || running(&api).await.len() == 2).await;
    drop(socket);
    eventually("it is stopped", async || running(&api).await.len() < 2).await;
    // The same, while the other request is still being sent.
    let mut socket = post(&client, RUST, CREDIT, 0).await;
    client.baton = read_answer(&mut socket).await["baton"].take();
    post_on(&mut socket, &Client::new(&api, "v3"), RUST, ENDLESS, 10).await;
    socket.shutdown().await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.ok();
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    assert_eq!(client.run(&["COMMIT"]).await, [OK]);
    assert_eq!(stored(&shop).await, "debit,credit,credit");
}

/// nginx would take one for the final answer.
#[tokio::test]
async fn no_interim_answer_is_sent_unasked() {
    let (cluster, _) = shop(&[]).await;
    let headers = format!("X-Request-Id: 1\r\nHost: upstream\r\n{RUST}");
    let (mut socket, mut status) =
        (post(&Client::new(&cluster.api(), "v3"), &headers, "SELECT 1", 0).await, [0; 12]);
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 200"));
}

#[tokio::test]
async fn a_refusal_that_follows_many_rows_starts_the_marks_time() {
    let (cluster, _) = shop(&["--node-option", "gateway=--public-url=http://127.0.0.1:1"]).await;
    let request = cluster.api().request("POST", "/db/shop/in-transaction/v3/pipeline");
    let request =
        request.json(&json!({"requests": [execute("SELECT hex(zeroblob(2000000))"), execute(CREDIT)]}));
    let answer: Value = Api::send(request).await.unwrap().json().await.unwrap();
    assert_eq!(codes(&answer["results"]), [OK, UNKNOWN]);
    assert!(
        answer["base_url"].as_str().is_some_and(|url| url.contains("/orphaned-")),
        "{}",
        answer["base_url"]
    );
}

#[tokio::test]
async fn a_client_that_forgets_its_baton_is_known_by_its_base_url() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    let send = async |url: &str, (name, value): (&str, &str), baton: &Value, sql| {
        let request = Api::new(url.trim_end_matches('/'), &api.token).request("POST", "/v3/pipeline");
        let request = request.header(name, value).json(&json!({"baton": baton, "requests": [execute(sql)]}));
        Api::send(request).await.unwrap().json::<Value>().await.unwrap()
    };
    let (fetch, none) = (("connection", "keep-alive"), &Value::Null);
    let own = &api.url["http://".len()..];
    let begun =
        answer_to(&Client::new(&api, "v3"), &format!("host: {own}\r\nconnection: keep-alive\r\n"), "BEGIN")
            .await;
    let marked = begun["base_url"].as_str().unwrap();
    assert_eq!(
        codes(&send(marked, fetch, &begun["baton"], "CREATE TEMP TABLE u (v)").await["results"]),
        [OK]
    );
    // Its refusals last only for a while, which a query doesn't start.
    assert_eq!(send(marked, fetch, none, "SELECT 1").await["base_url"], Value::Null);
    let orphan = send(marked, fetch, none, CREDIT).await;
    let commit = send(marked, fetch, &orphan["baton"], "COMMIT").await;
    assert_eq!([codes(&orphan["results"]), codes(&commit["results"])], [[UNKNOWN]; 2]);
    assert_eq!((&commit["base_url"], stored(&shop).await), (&shop.url().into(), "".into()));

    // Behind a proxy, the gateway's own address isn't the client's.
    for headers in [
        format!("Host: {own}\r\nConnection: keep-alive\r\n"),
        format!("host: {own}\r\nconnection: keep-alive\r\nx-forwarded-proto: https\r\n"),
        "Host: localhost:1\r\nConnection: close\r\n".into(),
        "host: localhost:1\r\nconnection: keep-alive\r\n".into(),
    ] {
        assert_eq!(
            answer_to(&Client::new(&api, "v3"), &headers, "BEGIN").await["base_url"],
            Value::Null,
            "{headers}"
        );
    }
}

/// An open bug: a client whose `ROLLBACK` was lost too sends the same, and must be able to write again.
#[tokio::test]
#[should_panic(expected = "the refusals have lapsed")]
async fn a_client_that_has_forgotten_its_baton_is_refused_for_as_long_as_it_tries_again() {
    let (cluster, _) = shop(&["--node-option", "gateway=--public-url=http://127.0.0.1:1"]).await;
    let mut path = "/db/shop/in-transaction/".to_owned();
    for (pause, why) in [(0, "it isn't refused"), (6, "the refusals have lapsed")] {
        tokio::time::sleep(std::time::Duration::from_secs(pause)).await;
        let request = cluster.api().request("POST", &format!("{path}v3/pipeline"));
        let response = Api::send(request.json(&json!({"requests": [execute(CREDIT)]}))).await.unwrap();
        let answer: Value = response.json().await.unwrap();
        assert_eq!(codes(&answer["results"]), [UNKNOWN], "{why}");
        path = answer["base_url"].as_str().unwrap().replace("http://127.0.0.1:1", "");
    }
}

/// Without its stream's number.
fn base_url(answer: &Value) -> Option<String> {
    let url = answer["base_url"].as_str()?.strip_suffix('/').unwrap();
    Some(format!("{}/", url.trim_end_matches(|it: char| it.is_ascii_digit())))
}

#[tokio::test]
async fn a_large_request_gets_a_base_url_just_as_a_small_one_would() {
    let (cluster, shop) = shop(&[]).await;
    let client = Client::new(&cluster.api(), "v3");
    let (own, begin) = (&client.api.url["http://".len()..], format!("BEGIN{}", " ".repeat(100_000)));
    for (name, expected) in [("host", Some(shop.url() + "in-transaction-/")), ("Host", None)] {
        let headers = format!("{name}: {own}\r\nconnection: keep-alive\r\n");
        assert_eq!(base_url(&answer_to(&client, &headers, &begin).await), expected);
    }
}

#[tokio::test]
async fn behind_a_proxy_the_base_url_is_the_public_one() {
    let (cluster, _) = shop(&["--node-option", "gateway=--public-url=https://db.example.com/sql/"]).await;
    let request =
        Client::new(&cluster.api(), "v3").request("pipeline", "requests", &json!([execute("BEGIN")]));
    let answer: Value = Api::send(request).await.unwrap().json().await.unwrap();
    assert_eq!(base_url(&answer).unwrap(), "https://db.example.com/sql/db/shop/in-transaction-/");
}
