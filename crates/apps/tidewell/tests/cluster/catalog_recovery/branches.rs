//! A branch that the backup lacks keeps its packs, though restarted log nodes offer another way to its parent's state.

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_testkit::eventually;

use super::{backup, fail_writes, flip, head_of, id_of, rebuild};
use crate::catalog::{BACKUP, keys, lose_the_catalog};
use crate::rebuilds::{STAY_AWAKE, add, create, holds, kill_all, recovered_name, report, restart_all};
use crate::start;

const REWRITE: &str = "UPDATE t SET pad = randomblob(300000)";

/// What the rebuild finds of the parent.
#[derive(Clone, Copy, PartialEq)]
enum Parent {
    CreationOnLogNodes,
    RowWithoutHead,
    RowWithOlderHead,
    DamagedLedger,
}

async fn branch_outlives_a_rebuild(parent: Parent) {
    let flags = ["--log-nodes", "3", "--node-option", "page=--grace-ms=500"];
    let mut cluster = start(&[&STAY_AWAKE[..], &flags].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let write = async |sql| {
        api.database("parent").run(sql).await;
        api.evict("parent").await;
    };
    create(&api, "busy").await;
    let mut saved = backup(&cluster).await;
    if parent == Parent::CreationOnLogNodes {
        fail_writes(&cluster, Some(BACKUP)).await;
    }
    let history_ms = if parent == Parent::DamagedLedger { 3_600_000 } else { 1000 };
    api.post("databases", json!({"name": "parent", "history_ms": history_ms})).await;
    if parent != Parent::CreationOnLogNodes {
        saved = backup(&cluster).await;
    }
    // The commits that the backup lacks are all of one wake, so that the log leads through them.
    api.database("parent").run("CREATE TABLE t AS SELECT 1 AS x, randomblob(300000) AS pad").await;
    let mut garbage = Vec::new();
    match parent {
        Parent::RowWithOlderHead => {
            api.evict("parent").await;
            saved = backup(&cluster).await;
            for key in keys(&bucket, &format!("db/{}", id_of(&api, "parent").await)).await {
                if let Ok(object) = bucket.get(&key).await {
                    garbage.push((key, object.bytes().await.unwrap()));
                }
            }
        }
        Parent::DamagedLedger => {
            api.export("parent").await.unwrap();
            kill_all(&cluster, "page").await;
            flip(&cluster, &head_of(&api, "parent").await, 30).await;
            restart_all(&mut cluster, "page").await;
        }
        _ => {}
    }
    write(REWRITE).await;
    eventually("its first history has expired", async || {
        // So that the log nodes keep the files that hold its trimmed records.
        add(&api, "busy", 2).await;
        let shown = api.show("parent").await;
        parent == Parent::DamagedLedger || shown["oldest_position"] == shown["position"]
    })
    .await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let read = "SELECT hex(substr(pad, -16)) FROM t";
    let (written, recovered) =
        (api.database("branch").value(read).await, recovered_name(&api, "branch").await);
    api.evict("branch").await;
    lose_the_catalog(&cluster, &saved).await;
    restart_all(&mut cluster, "log").await;
    kill_all(&cluster, "page").await;
    // As if its grace time had not yet passed.
    for (key, bytes) in garbage {
        bucket.put(&key, bytes.into()).await.unwrap();
    }

    let _members = rebuild(&mut cluster, &[]).await;
    assert!(!report(&cluster).contains("may lack pages"), "{}", report(&cluster));
    api.wait_until_healthy().await;
    write(REWRITE).await;
    let is_named = api.call("GET", "databases/branch", Value::Null).await.is_ok();
    let branch = if is_named { "branch" } else { &recovered };
    assert_eq!(api.database(branch).value(read).await, written);
    holds(&api, branch, 1).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_only_log_nodes_know() {
    branch_outlives_a_rebuild(Parent::CreationOnLogNodes).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_has_no_head_in_the_backup() {
    branch_outlives_a_rebuild(Parent::RowWithoutHead).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_whose_older_head_has_more_history() {
    branch_outlives_a_rebuild(Parent::RowWithOlderHead).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_carries_a_damaged_ledger() {
    branch_outlives_a_rebuild(Parent::DamagedLedger).await;
}
