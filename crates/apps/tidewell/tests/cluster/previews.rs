//! A preview's life, from the command line.

use serde_json::{Value, json};

use crate::catalog::{lose_the_catalog, whole_backup};
use crate::rebuilds::{start_members, until_it_serves};
use crate::{fails, start, succeeds};

#[tokio::test]
async fn a_preview_is_compared_and_reset_and_stays_so_after_a_rebuild() {
    let cluster = start(&[]).await;
    let (api, db) = (cluster.api(), |words: &str| {
        cluster.command(&Vec::from_iter(["db"].into_iter().chain(words.split(' '))))
    });
    api.create("main").await.run("CREATE TABLE t (x); CREATE TABLE same (x); CREATE INDEX i ON t (x)").await;
    succeeds(&mut db("branch main preview --expires-in-s 3600 --history-ms 7000000")).await;
    let open = async || api.with_token(succeeds(&mut db("token preview")).await.trim()).database("preview");
    let revoked = open().await;
    succeeds(&mut db("revoke-tokens preview")).await;
    let (preview, before) = (open().await, api.show("preview").await);
    preview.run("DROP INDEX i; ALTER TABLE t ADD y; INSERT INTO t VALUES ('own', 1)").await;
    assert_eq!(
        succeeds(&mut db("diff preview")).await,
        "- CREATE TABLE t (x)\n+ CREATE TABLE t (x, y)\n- CREATE INDEX i ON t (x)\n"
    );
    succeeds(&mut db("branch preview child --delete-protection")).await;
    fails(&mut db("reset child"), "delete_protection").await;
    fails(&mut db("reset main"), "no branch").await;

    api.database("main").run("INSERT INTO t VALUES ('newer')").await;
    succeeds(&mut db("reset preview")).await;
    lose_the_catalog(&cluster, &whole_backup(&cluster).await).await;
    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    assert_eq!(preview.rows("SELECT * FROM t").await, json!([["newer"]]));
    assert_eq!(revoked.script("SELECT 1").await.unwrap_err().status, 401);
    let after = api.show("preview").await;
    assert!(after["id"] != before["id"] && after["expires_at"].is_string());
    assert_eq!([&after["expires_at"], &after["history_ms"]], [&before["expires_at"], &before["history_ms"]]);
    assert_eq!(after["parent"], json!({"id": before["parent"]["id"], "name": "main", "position": 4}));
    assert_eq!(api.show("child").await["parent"]["name"], "preview");
    succeeds(&mut db("undelete preview --as earlier")).await;
    assert_eq!(api.database("earlier").value("SELECT x FROM t").await, "own");
    succeeds(&mut db("expire preview none")).await;
    assert_eq!(api.show("preview").await["expires_at"], Value::Null);

    api.delete("main").await;
    api.create("main").await;
    fails(&mut db("reset preview"), "parent is deleted").await;
}

#[tokio::test]
async fn undoing_a_reset_brings_back_no_revoked_token() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("main").await;
    let old = api.post("databases", json!({"name": "preview", "from": {"database": "main"}})).await;
    let token = api.post("databases/preview/tokens", json!({"access": "read_write"})).await;
    api.post("databases/preview/reset", Value::Null).await;
    api.call("DELETE", "databases/preview/tokens", Value::Null).await.unwrap();
    api.delete("preview").await;
    api.post(&format!("deleted/{}/undelete", old["id"].as_str().unwrap()), Value::Null).await;
    let revoked = api.with_token(token["token"].as_str().unwrap()).database("preview");
    assert_eq!(revoked.script("SELECT 1").await.unwrap_err().status, 401);
}

#[tokio::test]
async fn a_reset_is_refused_while_commits_are_blocked() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("main").await;
    api.post("databases", json!({"name": "preview", "from": {"database": "main"}})).await;
    api.call("PATCH", "databases/preview", json!({"block_writes": true})).await.unwrap();
    assert_eq!(api.call("POST", "databases/preview/reset", Value::Null).await.unwrap_err().code, "BLOCKED");
}
