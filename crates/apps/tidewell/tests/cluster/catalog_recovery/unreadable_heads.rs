//! A branch or its parent has no readable head at a rebuild whose backup lacks it. Putting the head back must still help.

use std::fs;

use futures::future::join_all;
use object_store::path::Path as Key;
use object_store::{ObjectStoreExt, PutPayload};
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use super::branches::expire_history;
use super::{
    allow_deletion, backup, empty_tiers, fail_writes, flip, head_of, id_of, idle_piece, rebuild,
    rebuild_unaccepted, reports, with_new_token,
};
use crate::catalog::{BACKUP, keys, lose_the_catalog};
use crate::log_disks::log_files;
use crate::rebuilds::{STAY_AWAKE, add, create, end, holds, kill_all, recovered_name, report, restart_all};
use crate::{sqlite_file, start};

const REWRITE: &str = "DELETE FROM t; VACUUM; INSERT INTO t VALUES (1, randomblob(3000000))";
const READ: &str = "SELECT hex(substr(pad, -16)) FROM t";

/// What is left of the rows.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    BranchToLogNodes,
    BranchBeyondAGap,
    /// And the log has the branch's first commit.
    ParentBesideLog,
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
    let gap = if known == Known::BranchBeyondAGap { Some(idle_piece(&cluster).await) } else { None };
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    if let Some(piece) = gap {
        saved = backup(&cluster).await;
        flip(&cluster, &piece, 10).await;
    }
    let name =
        async |name: &str, is_kept| if is_kept { name.into() } else { recovered_name(&api, name).await };
    let parent = name("parent", known != Known::Neither).await;
    let branch = name("branch", matches!(known, Known::BranchToLogNodes | Known::BranchBeyondAGap)).await;
    let folder = format!("db/{}", id_of(&api, whose).await);
    let last = head_of(&api, whose).await;
    if known == Known::ParentBesideLog {
        fail_writes(&cluster, Some("db/")).await;
        api.database("branch").run("CREATE TABLE u (x)").await;
    }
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

    let mut members = match (known, harm) {
        // Only the hold can keep the packs of a branch that has left no trace.
        (Known::ParentOnly, Head::Missing) => rebuild_unaccepted(&mut cluster, &[]).await,
        _ => rebuild(&mut cluster, &[]).await,
    };
    api.wait_until_healthy().await;
    if whose == "branch" {
        give_up_the_packs().await;
    }
    for (key, bytes) in heads {
        bucket.put(&key, bytes.into()).await.unwrap();
    }
    if known == Known::BranchToLogNodes {
        reports(&cluster, "Database branch can't be read");
        let refusal = api.call("POST", "rebuild/accept", json!({"allow_deletion": true})).await.unwrap_err();
        assert!(refusal.message.contains("may be branches"), "{refusal:?}");
    }
    backup(&cluster).await;
    end(&cluster, members).await;
    members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    give_up_the_packs().await;
    restart_all(&mut cluster, "page").await;
    api.wait_until_healthy().await;
    let read = api.database(&branch).execute(READ, &[]).await;
    assert!(read.is_ok(), "the branch has lost its pages: {:?}", read.err());
    assert_eq!(api.database(&branch).value(READ).await, written);
    if known == Known::ParentBesideLog {
        assert_eq!(api.database(&branch).value("SELECT count(*) FROM u").await, 0);
    }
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
async fn a_branch_that_only_the_log_knows_keeps_its_packs_and_its_commit() {
    branch_is_whole_once_the_head_is_back(Known::ParentBesideLog, "branch", Head::Missing).await;
}

#[tokio::test]
async fn a_branch_whose_creation_lies_beyond_a_gap_keeps_its_packs() {
    branch_is_whole_once_the_head_is_back(Known::BranchBeyondAGap, "branch", Head::Missing).await;
}

#[tokio::test]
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
    allow_deletion(&api).await;
    eventually("nothing is left", async || keys(&bucket, "db").await.is_empty()).await;
}

#[tokio::test]
async fn another_team_has_its_room_at_once_and_its_erased_objects_go_when_the_head_is_back() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=500"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let quota = json!({"name": "other", "quota": {"stored_bytes": 1_500_000}});
    let other = with_new_token(&api, "teams", quota).await;
    let file = sqlite_file("CREATE TABLE t AS SELECT randomblob(1000000)");
    other.import("first", file.clone()).await.unwrap();
    let erased = format!("db/{}", id_of(&api, "first").await);
    create(&api, "parent").await;
    api.evict("parent").await;
    let saved = backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let head = head_of(&api, "branch").await;
    lose_the_catalog(&cluster, &saved).await;
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    bucket.delete(&head).await.unwrap();

    let members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    reports(&cluster, "Database branch may be a branch");
    other.erase("first").await;
    other.import("second", file).await.unwrap();
    assert_eq!(api.database("branch").execute("SELECT x FROM t", &[]).await.unwrap_err().code, "DAMAGED");
    assert!(!keys(&bucket, &erased).await.is_empty());

    bucket.put(&head, bytes.into()).await.unwrap();
    backup(&cluster).await;
    end(&cluster, members).await;
    let _members = rebuild(&mut cluster, &[]).await;
    eventually("the erased objects have gone", async || keys(&bucket, &erased).await.is_empty()).await;
    holds(&api, "branch", 1).await;
}

#[tokio::test]
async fn commits_that_only_the_log_has_follow_a_head_that_is_put_back() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.evict("shop").await;
    let (head, saved) = (head_of(&api, "shop").await, backup(&cluster).await);
    fail_writes(&cluster, Some("db/")).await;
    for x in 2..=4 {
        add(&api, "shop", x).await;
    }
    lose_the_catalog(&cluster, &saved).await;
    empty_tiers(&cluster).await;
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    bucket.delete(&head).await.unwrap();

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    reports(&cluster, "Database shop can't be read");
    bucket.put(&head, bytes.into()).await.unwrap();
    eventually("it can be read", async || api.database("shop").execute("SELECT x FROM t", &[]).await.is_ok())
        .await;
    holds(&api, "shop", 4).await;
}

async fn an_import_with_no_row_and_no_head_is_not_taken_to_begin_empty(first_commit: &str) {
    let mut cluster = start(&[&STAY_AWAKE[..], &["--log-disk-limit-mb", "16"]].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let saved = backup(&cluster).await;
    let file = "CREATE TABLE t AS SELECT 1 AS x, randomblob(5000000) AS pad";
    api.import("shop", sqlite_file(file)).await.unwrap();
    let (name, head) = (recovered_name(&api, "shop").await, head_of(&api, "shop").await);
    let written = api.database("shop").value(READ).await;
    empty_tiers(&cluster).await;
    api.database("shop").run(first_commit).await;
    lose_the_catalog(&cluster, &saved).await;
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    bucket.delete(&head).await.unwrap();

    let members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    reports(&cluster, &format!("Database {name} can't be read"));
    assert_eq!(api.database(&name).execute(READ, &[]).await.unwrap_err().code, "DAMAGED");
    bucket.put(&head, bytes.into()).await.unwrap();
    backup(&cluster).await;
    end(&cluster, members).await;
    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    assert_eq!(api.database(&name).value(READ).await, written);
    assert_eq!(api.database(&name).value("SELECT count(*) FROM u").await, 1);
    holds(&api, &name, 1).await;
}

#[tokio::test]
async fn an_imports_first_commit_waits_for_its_head() {
    an_import_with_no_row_and_no_head_is_not_taken_to_begin_empty("CREATE TABLE u AS SELECT 1").await;
}

#[tokio::test]
async fn an_imports_large_first_commit_waits_for_its_head() {
    let large = "CREATE TABLE u AS SELECT randomblob(4000000)";
    an_import_with_no_row_and_no_head_is_not_taken_to_begin_empty(large).await;
}

#[tokio::test]
async fn a_branch_is_read_as_soon_as_its_head_is_back() {
    let mut cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "parent").await;
    api.evict("parent").await;
    let saved = backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let head = head_of(&api, "branch").await;
    lose_the_catalog(&cluster, &saved).await;
    let bytes = bucket.get(&head).await.unwrap().bytes().await.unwrap();
    bucket.delete(&head).await.unwrap();

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    // A shorter window has a page server visit it, with no client waiting.
    api.call("PATCH", "databases/branch", json!({"history_ms": 60_000})).await.unwrap();
    let has_looked = |name: &String| {
        let log = fs::read_to_string(cluster.dir().join(format!("logs/{name}.log"))).unwrap();
        log.contains("can't load the head")
    };
    eventually("a page server has looked", async || cluster.names("page").iter().any(has_looked)).await;
    bucket.put(&head, bytes.into()).await.unwrap();
    holds(&api, "branch", 1).await;
}

#[tokio::test]
async fn a_missing_head_that_was_recorded_beyond_a_gap_is_reported() {
    let mut cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.evict("shop").await;
    let folder = format!("db/{}", id_of(&api, "shop").await);
    let (earlier, piece) = (keys(&bucket, &folder).await, idle_piece(&cluster).await);
    add(&api, "shop", 2).await;
    api.evict("shop").await;
    let last = api.show("shop").await["position"].take();
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    kill_all(&cluster, "page").await;
    for name in cluster.names("log") {
        cluster.wipe(&name).await;
    }
    restart_all(&mut cluster, "log").await;
    flip(&cluster, &piece, 10).await;
    for key in keys(&bucket, &folder).await.iter().filter(|key| !earlier.contains(key)) {
        bucket.delete(key).await.unwrap();
    }

    let lost = cluster.names("log").join(",");
    let _members = rebuild(&mut cluster, &["--rebuild-without", &lost]).await;
    reports(&cluster, "Database shop has lost commits");
    reports(&cluster, &format!("up to {last}."));
}

#[tokio::test]
async fn a_parent_that_was_erased_beyond_a_gap_is_not_taken_to_lack_its_head() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=500"]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "old").await;
    api.evict("old").await;
    let (old, piece) = (format!("db/{}", id_of(&api, "old").await), idle_piece(&cluster).await);
    create(&api, "parent").await;
    api.database("parent").run(REWRITE).await;
    api.evict("parent").await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let (parent, head) = (id_of(&api, "parent").await, head_of(&api, "parent").await);
    api.erase("parent").await;
    eventually("its head has gone", async || bucket.head(&head).await.is_err()).await;
    eventually("its page server has said so and let go", async || {
        are_zero(&cluster, "page", "tidewell_page_databases").await
    })
    .await;
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    flip(&cluster, &piece, 10).await;

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    let report = report(&cluster);
    assert!(
        !report.contains("may be a branch") && !report.contains(&format!("{parent} has lost")),
        "{report}"
    );
    api.erase("old").await;
    eventually("the erased objects have gone", async || keys(&bucket, &old).await.is_empty()).await;
    holds(&api, "branch", 1).await;
}

/// Whether every node of the role has this gauge at zero.
async fn are_zero(cluster: &Cluster, role: &str, gauge: &str) -> bool {
    let names = cluster.names(role);
    join_all(names.iter().map(|name| cluster.metric(name, gauge))).await.iter().all(|it| *it == Some(0.0))
}

/// The catalog is lost, and so is the head with `shop`'s second row, which the backup never had. Gives what the store has lost.
async fn with_an_unsaved_head_missing() -> (Cluster, Vec<(Key, PutPayload)>) {
    let cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.evict("shop").await;
    let folder = format!("db/{}", id_of(&api, "shop").await);
    let (earlier, saved) = (keys(&bucket, &folder).await, backup(&cluster).await);
    fail_writes(&cluster, Some(BACKUP)).await;
    let is_log_empty = async || are_zero(&cluster, "log", "tidewell_log_segments").await;
    eventually("the log is empty", is_log_empty).await;
    add(&api, "shop", 2).await;
    eventually("the log has the commit", async || !is_log_empty().await).await;
    api.evict("shop").await;
    eventually("the log is trimmed", is_log_empty).await;
    lose_the_catalog(&cluster, &saved).await;
    kill_all(&cluster, "page").await;
    let mut lost = Vec::new();
    for key in keys(&bucket, &folder).await.into_iter().filter(|key| !earlier.contains(key)) {
        let bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap();
        bucket.delete(&key).await.unwrap();
        lost.push((key, bytes.into()));
    }
    (cluster, lost)
}

#[tokio::test]
async fn a_missing_head_that_only_the_log_nodes_remember_is_reported_and_recovered_once_it_is_back() {
    let (mut cluster, lost) = with_an_unsaved_head_missing().await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    reports(&cluster, "Database shop has lost commits");

    for (key, bytes) in lost {
        bucket.put(&key, bytes).await.unwrap();
    }
    backup(&cluster).await;
    end(&cluster, members).await;
    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    holds(&api, "shop", 2).await;
}

#[tokio::test]
async fn a_missing_head_that_the_backup_lacks_is_reported_after_the_log_nodes_restart() {
    let (mut cluster, _) = with_an_unsaved_head_missing().await;
    // Until then a restarted node finds the trimmed record again.
    let has_no_files = |name: &String| log_files(&cluster.node(name).data_dir).is_empty();
    eventually("the log's files have gone", async || cluster.names("log").iter().all(has_no_files)).await;
    restart_all(&mut cluster, "log").await;
    let _members = rebuild(&mut cluster, &[]).await;
    cluster.api().wait_until_healthy().await;
    let rows = cluster.api().database("shop").value("SELECT count(*) FROM t").await;
    assert!(rows == 2 || report(&cluster).contains("Database shop"), "a commit is lost unreported");
}
