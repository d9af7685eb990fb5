//! A branch keeps its packs, whichever way a rebuild takes to its parent's state. Restarted log
//! nodes offer records that they had trimmed, and an older head may have more history.

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_core::Timestamp;
use tidewell_testkit::{Api, eventually};

use super::{backup, fail_writes, flip, head_of, id_of, rebuild, reports};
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
    RowWithLatestHead,
    DamagedLedger,
}

/// What befalls the store just before the rebuild.
#[derive(Clone, Copy, PartialEq)]
enum Harm {
    None,
    ParentsLedger,
    BranchsLedger,
    PacksLost,
}

pub async fn expire_history(api: &Api, parent: &str) {
    api.call("PATCH", &format!("databases/{parent}"), json!({"history_ms": 0})).await.unwrap();
    eventually("the parent has deleted all that it will", async || {
        let shown = api.show(parent).await;
        let rests = shown["head"]["due"].as_u64().is_none_or(|due| due > Timestamp::now().0 + 600_000);
        rests && shown["uploaded_position"] == shown["position"]
    })
    .await;
}

/// The backup lacks the branch.
async fn branch_outlives_a_rebuild(parent: Parent, harm: Harm) {
    let flags = ["--log-nodes", "3", "--node-option", "page=--grace-ms=500"];
    let mut cluster = start(&[&STAY_AWAKE[..], &flags].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let read = "SELECT hex(substr(pad, -16)) FROM t";
    let rewrite = async || {
        api.database("parent").run(REWRITE).await;
        let written = api.database("parent").value(read).await;
        api.evict("parent").await;
        written
    };
    create(&api, "busy").await;
    let mut saved = backup(&cluster).await;
    if parent == Parent::CreationOnLogNodes {
        fail_writes(&cluster, Some(BACKUP)).await;
    }
    let history_ms = if parent == Parent::DamagedLedger { 3_600_000 } else { 1000 };
    api.post("databases", json!({"name": "parent", "history_ms": history_ms})).await;
    let folder = format!("db/{}", id_of(&api, "parent").await);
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
            for key in keys(&bucket, &folder).await {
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
    let written = rewrite().await;
    eventually("its first history and the heads that had it are gone", async || {
        // So that the log nodes keep the files that hold its trimmed records.
        add(&api, "busy", 2).await;
        let shown = api.show("parent").await;
        parent == Parent::DamagedLedger
            || shown["oldest_position"] == shown["position"] && shown["head"]["due"].is_null()
    })
    .await;
    if parent == Parent::RowWithLatestHead {
        saved = backup(&cluster).await;
    }
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let recovered = recovered_name(&api, "branch").await;
    let heads = [head_of(&api, "parent").await, head_of(&api, "branch").await];
    lose_the_catalog(&cluster, &saved).await;
    restart_all(&mut cluster, "log").await;
    kill_all(&cluster, "page").await;
    // As if its grace time had not yet passed.
    for (key, bytes) in garbage {
        bucket.put(&key, bytes.into()).await.unwrap();
    }
    let earlier = keys(&bucket, &folder).await;
    match harm {
        Harm::None => {}
        Harm::ParentsLedger => flip(&cluster, &heads[0], 30).await,
        Harm::BranchsLedger => flip(&cluster, &heads[1], 30).await,
        Harm::PacksLost => {
            for key in &earlier {
                if bucket.get_range(key, 0..4).await.is_ok_and(|start| start == "TWb2") {
                    bucket.delete(key).await.unwrap();
                }
            }
        }
    }

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    assert_eq!(api.database("parent").value(read).await, written);
    if harm == Harm::PacksLost {
        return reports(&cluster, "may lack pages");
    }
    rewrite().await;
    expire_history(&api, "parent").await;
    let is_named = api.call("GET", "databases/branch", Value::Null).await.is_ok();
    let branch = if is_named { "branch" } else { &recovered };
    api.evict(branch).await;
    restart_all(&mut cluster, "page").await;
    assert_eq!(api.database(branch).value(read).await, written);
    holds(&api, branch, 1).await;
    assert!(!report(&cluster).contains("may lack pages"), "{}", report(&cluster));

    api.erase(branch).await;
    eventually("the parent keeps nothing for it", async || {
        let mut bytes = 0;
        for key in keys(&bucket, &folder).await.iter().filter(|key| earlier.contains(key)) {
            bytes += bucket.head(key).await.map_or(0, |object| object.size);
        }
        bytes < 100_000
    })
    .await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_only_log_nodes_know() {
    branch_outlives_a_rebuild(Parent::CreationOnLogNodes, Harm::None).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_has_no_head_in_the_backup() {
    branch_outlives_a_rebuild(Parent::RowWithoutHead, Harm::None).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_whose_older_head_has_more_history() {
    branch_outlives_a_rebuild(Parent::RowWithOlderHead, Harm::None).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_carries_a_damaged_ledger() {
    branch_outlives_a_rebuild(Parent::DamagedLedger, Harm::None).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_whose_only_head_is_damaged() {
    branch_outlives_a_rebuild(Parent::RowWithoutHead, Harm::ParentsLedger).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_whose_later_head_is_damaged() {
    branch_outlives_a_rebuild(Parent::RowWithOlderHead, Harm::ParentsLedger).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_whose_recorded_head_is_damaged() {
    branch_outlives_a_rebuild(Parent::RowWithLatestHead, Harm::ParentsLedger).await;
}

#[tokio::test]
async fn a_branch_whose_own_ledger_is_damaged_keeps_its_packs() {
    branch_outlives_a_rebuild(Parent::CreationOnLogNodes, Harm::BranchsLedger).await;
}

#[tokio::test]
async fn a_parent_whose_packs_are_lost_comes_from_the_log_though_it_has_a_branch() {
    branch_outlives_a_rebuild(Parent::RowWithoutHead, Harm::PacksLost).await;
}

/// The parent's recorded head is away, and the one before has the same commits as records, and no pack.
#[tokio::test]
async fn a_branch_in_the_backup_keeps_its_packs_when_its_parent_gets_an_earlier_head() {
    let mut cluster = start(&[&STAY_AWAKE[..], &["--node-option", "page=--grace-ms=500"]].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let (parent, read) = (api.create("parent").await, "SELECT hex(substr(pad, -16)) FROM t");
    parent.run("CREATE TABLE t AS SELECT 1 AS x, randomblob(300000) AS pad").await;
    let written = parent.value(read).await;
    api.export("parent").await.unwrap();
    let earlier = head_of(&api, "parent").await;
    let bytes = bucket.get(&earlier).await.unwrap().bytes().await.unwrap();
    api.evict("parent").await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    kill_all(&cluster, "page").await;
    let recorded = head_of(&api, "parent").await;
    assert_ne!(recorded, earlier);
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    // As if its grace time had not yet passed.
    bucket.put(&earlier, bytes.into()).await.unwrap();
    bucket.delete(&recorded).await.unwrap();

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    parent.run(REWRITE).await;
    api.evict("parent").await;
    expire_history(&api, "parent").await;
    restart_all(&mut cluster, "page").await;
    assert_eq!(api.database("branch").value(read).await, written);
}
