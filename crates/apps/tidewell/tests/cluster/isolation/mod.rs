//! A request reaches only the database that it means, and one team can't use up a node.

mod answers;
mod compute_shares;
mod gateway_shares;
mod gateway_work;
mod management;
mod named_tokens;
mod names;
mod own_signed;
mod plain_names;
mod quotas;
mod rotations;
mod schemas;
mod stopping;
mod team_names;
mod team_tokens;
mod tokens;
mod uploads;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

/// The same gateway, under the token that a call gives.
async fn granted(api: &Api, path: &str, body: Value) -> Api {
    api.with_token(api.post(path, body).await["token"].as_str().unwrap())
}

async fn team(cluster: &Cluster, name: &str) -> Api {
    granted(&cluster.api(), "teams", json!({"name": name})).await
}

/// The one value in the table `t` of the database at a host, or the status of the refusal.
async fn at_host(api: &Api, label: &str) -> Result<String, u16> {
    let request = api.request("POST", "/v1/execute").header("host", format!("{label}.localhost"));
    let answer = Api::send(request.json(&json!({"stmt": {"sql": "SELECT * FROM t"}}))).await;
    let answer: Value = answer.map_err(|failure| failure.status)?.json().await.unwrap();
    Ok(answer["result"]["rows"][0][0]["value"].as_str().unwrap().into())
}

/// Deletes a database, and gives the path of the call that brings it back.
async fn delete(api: &Api, name: &str) -> String {
    let id = api.show(name).await["id"].take();
    api.delete(name).await;
    format!("deleted/{}/undelete", id.as_str().unwrap())
}

/// A connection that has sent the head of a request.
async fn send_head(api: &Api, call: &str, body_bytes: usize) -> TcpStream {
    send_head_to(api, "localhost", call, body_bytes).await
}

async fn send_head_to(api: &Api, host: &str, call: &str, body_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(api.url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "{call} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {}\r\nContent-Length: {body_bytes}\r\n\r\n",
        api.token
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    socket
}

/// Waits until the gateway has read all that was sent to it.
async fn until_read(socket: &TcpStream) {
    let ports = [socket.local_addr(), socket.peer_addr()].map(|end| format!(":{:04X} ", end.unwrap().port()));
    let is_empty_end =
        |line: &&str| ports.iter().all(|port| line.contains(port)) && line.contains(" 01 00000000:00000000 ");
    eventually("the gateway has read the request", async || {
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter(is_empty_end).count() == 2
    })
    .await;
}

/// A node's peak of memory so far.
fn peak_mib(cluster: &Cluster, node: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node(node).pid)).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// The start of a statement that has the rows `n(i)`, from 1.
fn series(count: u64) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}

/// A node's CPU time in user mode, in hundredths of a second.
fn cpu_ticks(cluster: &Cluster, node: &str) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.node(node).pid)).unwrap();
    stat.split(' ').nth(13).unwrap().parse().unwrap()
}
