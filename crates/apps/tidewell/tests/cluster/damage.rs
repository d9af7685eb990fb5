//! A missing or damaged object is called `DAMAGED` on every path that reads it, with no hint to try again.

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Failure, eventually};

use crate::{sqlite_file, start};

const TABLE: &str = "CREATE TABLE t (n, pad);
    WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    INSERT INTO t SELECT i, randomblob(1000) FROM n";
const SCAN: &str = "SELECT sum(length(hex(pad))) FROM t";

/// Objects, and what they held.
type Harmed = Vec<(object_store::path::Path, Vec<u8>)>;
type Harm = fn(&[u8]) -> Option<Vec<u8>>;
const HARMS: [(&str, Harm); 4] = [
    ("missing", |_| None),
    ("empty", |_| Some(Vec::new())),
    ("cut", |bytes| Some(bytes[..bytes.len() / 2].to_vec())),
    ("garbled", |bytes| Some(bytes.iter().map(|byte| byte ^ 0x55).collect())),
];

/// Harms a database's heads, or all its other objects.
async fn harm(cluster: &Cluster, name: &str, heads: bool, harm: Harm) -> Harmed {
    let (bucket, shown) = (cluster.store().bucket(), cluster.api().show(name).await);
    let objects: Vec<_> = bucket.list(None).try_collect().await.unwrap();
    let mut harmed = Vec::new();
    for key in objects.into_iter().map(|object| object.location) {
        if key.as_ref().contains(shown["id"].as_str().unwrap())
            && (shown["head"]["object"]["key"] == key.as_ref()) == heads
        {
            let bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap();
            match harm(&bytes) {
                Some(left) => drop(bucket.put(&key, left.into()).await.unwrap()),
                None => bucket.delete(&key).await.unwrap(),
            }
            harmed.push((key, bytes.to_vec()));
        }
    }
    assert!(!harmed.is_empty(), "{name} has no such object");
    harmed
}

#[track_caller]
fn is_damage<T>(path: &str, harmed: &Harmed, status: u16, outcome: Result<T, Failure>) {
    let failure = outcome.err().unwrap_or_else(|| panic!("{path} succeeded"));
    assert_eq!((failure.status, &*failure.code), (status, "DAMAGED"), "{path}: {failure:?}");
    let is_named = harmed.iter().any(|(key, _)| failure.message.contains(key.filename().unwrap()));
    assert!(is_named && !failure.message.contains("retry"), "{path}: {failure:?}");
}

async fn every_read_fails(api: &Api, name: &str, harmed: &Harmed) {
    let database = api.database(name);
    let post = |endpoint: &str, body: Value| {
        Api::send(api.request("POST", &format!("/db/{name}/{endpoint}")).json(&body))
    };
    let step = json!({"stmt": {"sql": SCAN}});
    is_damage(&format!("{name}, pipeline"), harmed, 500, database.execute(SCAN, &[]).await);
    is_damage(&format!("{name}, replica"), harmed, 500, database.replica(None).execute(SCAN, &[]).await);
    is_damage(
        &format!("{name}, cursor"),
        harmed,
        500,
        post("v3/cursor", json!({"batch": {"steps": [step]}})).await,
    );
    is_damage(&format!("{name}, version 1"), harmed, 500, post("v1/execute", step).await);
    is_damage(&format!("{name}, export"), harmed, 500, api.export(name).await);
}

#[tokio::test]
async fn a_harmed_head_is_damage_to_every_call() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    join_all(HARMS.map(async |(name, how)| {
        api.import(name, sqlite_file(TABLE)).await.unwrap();
        let harmed = harm(&cluster, name, true, how).await;
        let from = |source: Value| json!({"name": format!("{name}-child"), "from": source});
        let now = jiff::Timestamp::now().to_string();
        for (method, path, body) in [
            ("POST", "databases".into(), from(json!({"database": name}))),
            ("POST", "databases".into(), from(json!({"database": name, "timestamp": now}))),
            ("POST", "databases".into(), from(json!({"database": name, "copy": true}))),
            ("GET", format!("databases/{name}/commit"), Value::Null),
            ("POST", format!("databases/{name}/restore"), json!({"position": 0})),
        ] {
            is_damage(&format!("{name}, {path} {body}"), &harmed, 500, api.call(method, &path, body).await);
        }
        every_read_fails(&api, name, &harmed).await;

        // Nothing remembers the damage once the object is put back.
        for (key, bytes) in harmed {
            cluster.store().bucket().put(&key, bytes.into()).await.unwrap();
        }
        eventually("it reads again", async || api.database(name).execute(SCAN, &[]).await.is_ok()).await;
    }))
    .await;
}

#[tokio::test]
async fn a_harmed_layer_is_damage_to_what_reads_it_and_ends_a_transaction() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    join_all(HARMS.map(async |(name, how)| {
        let database = api.import(name, sqlite_file(TABLE)).await.unwrap();
        let harmed = harm(&cluster, name, false, how).await;
        every_read_fails(&api, name, &harmed).await;
        if name == "missing" {
            let copy = json!({"name": "copy", "from": {"database": name, "copy": true}});
            is_damage("copy", &harmed, 500, api.call("POST", "databases", copy).await);
        }
        let mut stream = database.stream();
        stream.rows("BEGIN").await;
        is_damage(&format!("{name}, in a transaction"), &harmed, 200, stream.execute(SCAN, &[]).await);
        assert_eq!(stream.execute("COMMIT", &[]).await.unwrap_err().code, "TRANSACTION_ABORTED");
    }))
    .await;
}
