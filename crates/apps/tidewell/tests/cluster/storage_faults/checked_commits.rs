//! The check of the blocks under commits.

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use super::{fill, id_of, objects};
use crate::{sqlite_file, start};

const ONE_SERVER: [&str; 4] = ["--page-servers", "1", "--idle-timeout-ms", "600000"];
const UPDATE: &str = "UPDATE t SET n = n + 1 WHERE rowid = 500";

fn table(rows: u64) -> String {
    format!("CREATE TABLE t (n, x); {}", fill(rows, "0, randomblob(1000)"))
}

/// Flips a bit in the slots of the block that has this page alone.
async fn garble_block_of(cluster: &Cluster, page: u32) {
    let (bucket, start) = (cluster.store().bucket(), [*b"TWb2", 1u32.to_le_bytes(), page.to_le_bytes()]);
    for object in objects(cluster, &id_of(cluster, "shop").await).await {
        let mut bytes = bucket.get(&object.location).await.unwrap().bytes().await.unwrap().to_vec();
        if let Some(at) = bytes.windows(12).position(|it| it == start.as_flattened()) {
            bytes[at + 11] ^= 1;
            bucket.put(&object.location, bytes.into()).await.unwrap();
            return;
        }
    }
    panic!("no block has that page alone");
}

#[tokio::test]
async fn a_commit_outlives_the_wake_sets_copy_of_a_garbled_page_above_it() {
    let cluster = start(&[&ONE_SERVER[..], &["--node-option", "page=--warm-mb=0"]].concat()).await;
    let api = cluster.api();
    // The gap leaves the root of `t` a block of its own.
    let gap = format!("{}; ALTER TABLE t RENAME TO gap", table(3000));
    let shop = api.import("shop", sqlite_file(&format!("{gap}; {}", table(20_000)))).await.unwrap();
    let root = shop.value("SELECT rootpage FROM sqlite_schema WHERE name = 't'").await;
    api.evict("shop").await;
    garble_block_of(&cluster, root.as_u64().unwrap() as u32).await;
    shop.run(UPDATE).await;
    api.evict("shop").await;

    // The schema comes first in a wake set, and this one leaves no room for anything else.
    let text = || String::from_iter((0..3000).map(|_| format!("{:032x}", rand::random::<u128>())));
    let views = String::from_iter((0..60).map(|n| format!("CREATE VIEW v{n} AS SELECT '{}';", text())));
    shop.run(&format!("BEGIN; {views} COMMIT")).await;
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT n FROM t WHERE rowid = 500").await, 1);
    assert_eq!(shop.script(UPDATE).await.unwrap_err().code, "DAMAGED");
}

#[tokio::test]
async fn branches_that_queue_behind_a_check_share_the_next() {
    let cluster = start(&ONE_SERVER).await;
    let (api, server) = (cluster.api(), &cluster.names("page")[0]);
    let shop = api.import("shop", sqlite_file(&table(1000))).await.unwrap();
    let pack = objects(&cluster, &id_of(&cluster, "shop").await).await.remove(0).location;
    let checked = async || cluster.metric(server, "tidewell_page_checked_bytes_total").await.unwrap();
    let branch = |n: u32| {
        let (api, body) = (api.clone(), json!({"name": format!("twig-{n}"), "from": {"database": "shop"}}));
        tokio::spawn(async move { api.post("databases", body).await })
    };
    shop.run(UPDATE).await;
    branch(0).await.unwrap();
    let one_check = checked().await;

    cluster.store().set_faults(json!({"hangs": pack.to_string()})).await;
    let mut branches = Vec::new();
    for n in 1..=8 {
        let position = shop.run(UPDATE).await;
        branches.push(branch(n));
        eventually("it is uploaded", async || api.show("shop").await["uploaded_position"] == position).await;
    }
    cluster.store().set_faults(json!({"hangs": null})).await;
    futures::future::try_join_all(branches).await.unwrap();
    let checks = checked().await / one_check;
    assert!((2.0..=5.0).contains(&checks), "{checks} checks for nine branches");
}
