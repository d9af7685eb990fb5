//! A branch or its parent has no readable head at a rebuild whose backup lacks it. Putting the head back must still help.

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_testkit::eventually;

use super::branches::expire_history;
use super::{backup, fail_writes, head_of, id_of, rebuild, reports};
use crate::catalog::{BACKUP, keys, lose_the_catalog};
use crate::rebuilds::{create, end, holds, kill_all, recovered_name, restart_all};
use crate::{sqlite_file, start};

const REWRITE: &str = "DELETE FROM t; VACUUM; INSERT INTO t VALUES (1, randomblob(3000000))";
const READ: &str = "SELECT hex(substr(pad, -16)) FROM t";

/// What is left of the rows.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    BranchToLogNodes,
    ParentOnly,
    Neither,
}

#[derive(Clone, Copy, PartialEq)]
enum Head {
    Missing,
    CutShort,
}

async fn branch_is_whole_once_the_head_is_back(known: Known, whose: &str, harm: Head) {
    let mut cluster = start(&["--node-option", "page=--grace-ms=500"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "bystander").await;
    api.evict("bystander").await;
    let bystander = format!("db/{}", id_of(&api, "bystander").await);
    let mut saved = backup(&cluster).await;
    let file = "PRAGMA page_size = 8192; CREATE TABLE t AS SELECT 1 AS x, randomblob(2000000) AS pad";
    api.import("parent", sqlite_file(file)).await.unwrap();
    let written = api.database("parent").value(READ).await;
    api.evict("parent").await;
    if known != Known::Neither {
        saved = backup(&cluster).await;
    }
    if known == Known::BranchToLogNodes {
        fail_writes(&cluster, Some(BACKUP)).await;
    }
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let name =
        async |name: &str, is_kept| if is_kept { name.into() } else { recovered_name(&api, name).await };
    let parent = name("parent", known != Known::Neither).await;
    let branch = name("branch", known == Known::BranchToLogNodes).await;
    let folder = format!("db/{}", id_of(&api, whose).await);
    let last = head_of(&api, whose).await;
    lose_the_catalog(&cluster, &saved).await;
    kill_all(&cluster, "page").await;
    let mut heads = Vec::new();
    for key in keys(&bucket, &folder).await {
        let bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap();
        if key == last || !bytes.starts_with(b"TWb2") {
            match harm {
                Head::Missing => bucket.delete(&key).await.unwrap(),
                Head::CutShort => drop(bucket.put(&key, bytes.slice(..20).into()).await.unwrap()),
            }
            heads.push((key, bytes));
        }
    }
    let give_up_the_packs = async || {
        api.database(&parent).run(REWRITE).await;
        api.evict(&parent).await;
        expire_history(&api, &parent).await;
    };

    let mut members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    if whose == "branch" {
        give_up_the_packs().await;
    }
    for (key, bytes) in heads {
        bucket.put(&key, bytes.into()).await.unwrap();
    }
    if known == Known::BranchToLogNodes {
        reports(&cluster, "Database branch can't be read");
    } else {
        backup(&cluster).await;
        end(&cluster, members).await;
        members = rebuild(&mut cluster, &[]).await;
        api.wait_until_healthy().await;
    }
    give_up_the_packs().await;
    restart_all(&mut cluster, "page").await;
    api.wait_until_healthy().await;
    let read = api.database(&branch).execute(READ, &[]).await;
    assert!(read.is_ok(), "the branch has lost its pages: {:?}", read.err());
    assert_eq!(api.database(&branch).value(READ).await, written);
    holds(&api, &branch, 1).await;
    holds(&api, &parent, 1).await;

    api.erase("bystander").await;
    eventually("the branch holds no stranger's objects", async || keys(&bucket, &bystander).await.is_empty())
        .await;
    drop(members);
}

#[tokio::test]
async fn a_branch_whose_head_is_missing_keeps_its_packs() {
    branch_is_whole_once_the_head_is_back(Known::BranchToLogNodes, "branch", Head::Missing).await;
}

#[tokio::test]
async fn a_branch_with_no_row_and_a_damaged_head_keeps_its_packs() {
    branch_is_whole_once_the_head_is_back(Known::ParentOnly, "branch", Head::CutShort).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_that_only_a_second_rebuild_finds() {
    branch_is_whole_once_the_head_is_back(Known::Neither, "parent", Head::Missing).await;
}

#[tokio::test]
async fn a_branch_keeps_the_packs_of_a_parent_with_no_row_and_a_damaged_head() {
    branch_is_whole_once_the_head_is_back(Known::Neither, "parent", Head::CutShort).await;
}

#[tokio::test]
#[should_panic(expected = "the branch has lost its pages")]
async fn a_branch_that_has_left_no_trace_keeps_its_packs() {
    branch_is_whole_once_the_head_is_back(Known::ParentOnly, "branch", Head::Missing).await;
}

#[tokio::test]
async fn erasing_the_databases_with_unknown_ancestors_lets_the_others_objects_go() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=500"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "parent").await;
    api.evict("parent").await;
    let (saved, mut branches) = (backup(&cluster).await, Vec::new());
    for name in ["first", "second"] {
        api.post("databases", json!({"name": name, "from": {"database": "parent"}})).await;
        branches.push((recovered_name(&api, name).await, format!("db/{}", id_of(&api, name).await)));
    }
    lose_the_catalog(&cluster, &saved).await;
    kill_all(&cluster, "page").await;
    for (_, folder) in &branches {
        for key in keys(&bucket, folder).await {
            bucket.put(&key, "damage".into()).await.unwrap();
        }
    }

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    api.erase("parent").await;
    for (name, _) in &branches {
        reports(&cluster, &format!("Database {name} may be a branch"));
        assert_eq!(api.database(name).execute(READ, &[]).await.unwrap_err().code, "DAMAGED");
        api.erase(name).await;
    }
    eventually("nothing is left", async || keys(&bucket, "db").await.is_empty()).await;
}
