//! What a WebSocket is told when its database's objects are lost, and when the database is then made anew.

use object_store::ObjectStoreExt;

use super::script;
use crate::{sqlite_file, start, succeeds};

const SCRIPT: &str = r#"
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { call, ready } from "./sockets.js";

const socket = await ready();
const { error } = await socket.run("SELECT * FROM t");
assert.equal(error.code, "DAMAGED");
assert.doesNotMatch(error.message, /retry/);

// Each request means the database of its own arrival, not of the socket's.
await setTimeout(300);
await call("DELETE", "/api/v1/databases/shop");
await call("POST", "/api/v1/databases", { name: "shop" });
assert.equal((await socket.run("CREATE TABLE t (n)")).type, "response_ok");
socket.close();
"#;

#[tokio::test]
async fn a_socket_hears_of_damage_and_goes_on_to_a_new_database() {
    let cluster = start(&[]).await;
    cluster.api().import("shop", sqlite_file("CREATE TABLE t (n)")).await.unwrap();
    let shown = cluster.api().show("shop").await;
    cluster.store().bucket().delete(&shown["head"]["object"]["key"].as_str().unwrap().into()).await.unwrap();
    succeeds(&mut script("lost.js", SCRIPT, &cluster).await).await;
}
