//! An upload takes the place of the database that its caller named.

use serde_json::json;
use tidewell_testkit::{Api, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{granted, send_head_to, team};
use crate::{sqlite_file, start};

#[tokio::test]
async fn an_upload_keeps_the_expiry() {
    let cluster = start(&[]).await;
    let red = team(&cluster, "red").await;
    let waiting =
        red.post("databases", json!({"name": "pr", "awaits_upload": true, "expires_in_s": 9000})).await;
    let own = granted(&red, "databases/pr/tokens", json!({"access": "read_write"})).await;
    Api::send(own.request("POST", "/v1/upload").body(sqlite_file("CREATE TABLE t (x)"))).await.unwrap();
    assert_eq!(red.show("pr").await["expires_at"], waiting["expires_at"]);
}

#[tokio::test]
async fn an_upload_fills_no_database_that_is_renamed_meanwhile() {
    let cluster = start(&[]).await;
    let (red, file) = (team(&cluster, "red").await, sqlite_file("CREATE TABLE t (x)"));
    let waiting = red.post("databases", json!({"name": "pr", "awaits_upload": true})).await;
    let scoped = granted(&red, "tokens", json!({"name": "ci", "access": "manage", "prefix": "pr"})).await;
    let mut socket = send_head_to(&scoped, "pr.localhost", "POST /v1/upload", file.len()).await;
    eventually("the upload has found its database", async || {
        red.get("audit").await.to_string().contains("/v1/upload")
    })
    .await;
    red.post("databases/pr/rename", json!({"name": "keep"})).await;
    socket.write_all(&file).await.unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(
        (str::from_utf8(&status), &red.show("keep").await["id"]),
        (Ok("HTTP/1.1 409"), &waiting["id"])
    );
}
