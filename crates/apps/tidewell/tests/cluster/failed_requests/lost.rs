//! Connections that end in the middle of a transaction.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const RUST: &str = "x-libsql-client-version: libsql-remote-0.10.0\r\n";

/// Sends a pipeline on a connection of its own, without its last `missing` bytes.
async fn post(client: &Client, headers: &str, sql: &str, missing: usize) -> TcpStream {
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
