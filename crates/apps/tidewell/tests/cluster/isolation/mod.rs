//! A request reaches only the database that it means, and one team can't use up a node.

mod names;
mod tokens;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

/// The same gateway, under the token that a call gives.
async fn granted(api: &Api, path: &str, body: Value) -> Api {
    api.with_token(api.post(path, body).await["token"].as_str().unwrap())
}

async fn team(cluster: &Cluster, name: &str) -> Api {
    granted(&cluster.api(), "teams", json!({"name": name})).await
}

/// Deletes a database, and gives the path of the call that brings it back.
async fn delete(api: &Api, name: &str) -> String {
    let id = api.show(name).await["id"].take();
    api.delete(name).await;
    format!("deleted/{}/undelete", id.as_str().unwrap())
}

/// A connection that has sent the head of a request.
async fn send_head(api: &Api, call: &str, body_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(api.url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "{call} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\nContent-Length: {body_bytes}\r\n\r\n",
        api.token
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    socket
}
