//! A quota of bytes bounds the sizes of a team's databases, however little they store and however they grow.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, eventually};

use super::{refused, with_new_token};
use crate::{sqlite_file, start};

const FILL: &str = "INSERT INTO t VALUES (zeroblob(600000))";

async fn team(cluster: &Cluster) -> Api {
    let team = json!({"name": "red", "quota": {"stored_bytes": 1_000_000}});
    with_new_token(&cluster.api(), "teams", team).await
}

async fn with_table(team: &Api, name: &str) -> Database {
    let database = team.create(name).await;
    database.run("CREATE TABLE t (b)").await;
    database
}

#[tokio::test]
async fn pages_that_compress_or_are_shared_count_at_their_size() {
    let cluster = start(&[]).await;
    let team = team(&cluster).await;
    let shop = with_table(&team, "shop").await;
    shop.run(FILL).await;
    team.suspend("shop").await;
    let account = team.get("account").await;
    assert!(account["totals"]["stored_bytes"].as_u64().unwrap() < 100_000, "{account}");
    assert_eq!(account["charged_bytes"], team.show("shop").await["size_bytes"]);

    refused(shop.script(FILL).await, 200, "SQLITE_FULL");
    for copy in [false, true] {
        let twin = json!({"name": "twin", "from": {"database": "shop", "copy": copy}});
        refused(team.call("POST", "databases", twin).await, 403, "QUOTA_EXCEEDED");
    }
    let file = sqlite_file(&format!("CREATE TABLE t (b); {FILL}"));
    let unstated = reqwest::Body::wrap_stream(futures::stream::iter([Ok::<_, std::io::Error>(file.clone())]));
    refused(team.import("twin", unstated).await, 403, "QUOTA_EXCEEDED");
    refused(team.import("twin", file.clone()).await, 403, "QUOTA_EXCEEDED");
    shop.run("UPDATE t SET b = randomblob(600000)").await;

    team.delete("shop").await;
    eventually("a deletion frees the room", async || team.get("account").await["charged_bytes"] == 0).await;
    team.import("twin", file).await.unwrap();
}

#[tokio::test]
async fn room_that_a_database_gives_back_is_not_its_to_use_again() {
    let cluster = start(&["--idle-timeout-ms", "600000"]).await;
    let team = team(&cluster).await;
    let (first, second) = (with_table(&team, "first").await, with_table(&team, "second").await);
    let full = first.run(FILL).await;
    refused(second.script(FILL).await, 200, "SQLITE_FULL");
    // An export has all commits uploaded, and leaves the database awake.
    team.export("first").await.unwrap();
    first.run("DELETE FROM t; VACUUM").await;
    team.export("first").await.unwrap();
    eventually("the other may have the room", async || second.script(FILL).await.is_ok()).await;

    refused(first.script(FILL).await, 200, "SQLITE_FULL");
    let restore = || team.call("POST", "databases/first/restore", json!({"position": full}));
    refused(restore().await, 403, "QUOTA_EXCEEDED");
    team.call("DELETE", "databases/second", Value::Null).await.unwrap();
    eventually("the restore fits", async || restore().await.is_ok()).await;
    assert_eq!(first.value("SELECT length(b) FROM t").await, 600_000);
}

#[tokio::test]
async fn a_new_quota_binds_an_awake_database_at_once() {
    let cluster = start(&[]).await;
    let admin = cluster.api();
    let team = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    let shop = with_table(&team, "shop").await;
    admin.call("PUT", "teams/red/quota", json!({"stored_bytes": 1_000_000})).await.unwrap();
    shop.run(FILL).await;
    refused(shop.script(FILL).await, 200, "SQLITE_FULL");
}
