//! Rebuilds from a backup that is damaged or unfinished.

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};

use super::{
    backup, fail_writes, flip, head_of, id_of, idle_piece, lose_and_rebuild, rebuild, reports, with_new_token,
};
use crate::catalog::{BACKUP, keys, lose_the_catalog, members, names};
use crate::rebuilds::{add, create, end, holds, report};
use crate::start;

async fn newest(cluster: &Cluster, part: &str) -> Key {
    let keys = keys(&cluster.store().bucket(), BACKUP).await.into_iter();
    keys.filter(|key| key.as_ref().contains(part)).max().unwrap()
}

#[tokio::test]
async fn commands_after_a_gap_destroy_nothing_and_deletions_are_kept() {
    let mut cluster = start(&["--node-option", "page=--grace-ms=300"]).await;
    let api = cluster.api();
    for name in ["protected", "unprotected", "undeleted", "parent"] {
        create(&api, name).await;
        api.database(name).run("UPDATE t SET pad = randomblob(2000000)").await;
        api.suspend(name).await;
    }
    let protect = async |name: &str, is_on: bool| {
        api.call("PATCH", &format!("databases/{name}"), json!({"delete_protection": is_on})).await.unwrap();
    };
    protect("unprotected", true).await;
    let piece = idle_piece(&cluster).await;
    protect("protected", true).await;
    assert_eq!(
        api.call("DELETE", "databases/protected?erase=true", Value::Null).await.unwrap_err().status,
        409
    );
    protect("unprotected", false).await;
    api.delete("unprotected").await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    api.erase("parent").await;
    let id = id_of(&api, "undeleted").await;
    api.delete("undeleted").await;
    api.post(&format!("deleted/{id}/undelete"), json!({})).await;
    lose_the_catalog(&cluster, &backup(&cluster).await).await;
    flip(&cluster, &piece, 10).await;

    let _members = rebuild(&mut cluster, &[]).await;
    let mut names = names(&api).await;
    names.retain(|name| name != "filler");
    assert_eq!(names, ["branch", "protected", "undeleted"]);
    reports(&cluster, "Database parent is deleted");
    for name in &names {
        holds(&api, name, 1).await;
    }
}

#[tokio::test]
async fn a_revocation_that_falls_in_a_gap_still_holds() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    let team = with_new_token(&api, "teams", json!({"name": "acme"})).await;
    create(&team, "shop").await;
    let reader = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let before = backup(&cluster).await;
    api.call("DELETE", "teams/acme/tokens", Value::Null).await.unwrap();
    let after = backup(&cluster).await;
    lose_the_catalog(&cluster, &after).await;
    for piece in after.iter().filter(|key| !before.contains(key)) {
        flip(&cluster, piece, 10).await;
    }
    cluster.restart("gateway-1").await;

    let _members = rebuild(&mut cluster, &[]).await;
    for revoked in [team, reader] {
        assert_eq!(revoked.database("shop").execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    }
    reports(&cluster, "token is therefore revoked");
    holds(&with_new_token(&api, "teams/acme/tokens", json!({})).await, "shop", 1).await;
}

/// Loses both followers' disks after `harm` is done to the backup, and expects the leader's table to lose nothing.
async fn a_surviving_table_loses_nothing(harm: impl AsyncFnOnce(&Cluster, Key)) {
    let mut cluster = start(&[]).await;
    let (api, piece) = (cluster.api(), idle_piece(&cluster).await);
    let team = with_new_token(&api, "teams", json!({"name": "acme"})).await;
    create(&team, "shop").await;
    api.evict("shop").await;
    backup(&cluster).await;
    harm(&cluster, piece).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    team.create("latest").await;

    let [leader, followers @ ..] = members(&cluster).await;
    for follower in &followers {
        cluster.wipe(follower).await;
    }
    for follower in &followers {
        cluster.restart(follower).await;
    }
    let folder = cluster.node(&leader).data_dir;
    eventually("the leader knows", async || folder.join("behind").exists()).await;
    fail_writes(&cluster, None).await;
    eventually("it has rebuilt", async || crate::rebuilds::find_report(&cluster).is_some()).await;
    api.wait_until_healthy().await;
    assert_eq!(names(&team).await, ["latest", "shop"]);
    reports(&cluster, "Findings: 0.");
}

#[tokio::test]
async fn a_surviving_table_fills_a_gap_in_the_backup() {
    a_surviving_table_loses_nothing(async |cluster, piece| flip(cluster, &piece, 10).await).await;
}

#[tokio::test]
async fn a_surviving_table_replaces_a_damaged_base() {
    a_surviving_table_loses_nothing(async |cluster, _| {
        flip(cluster, &newest(cluster, "-base-").await, 10).await
    })
    .await;
}

#[tokio::test]
async fn an_unfinished_base_is_not_taken_for_a_backup_of_the_surviving_table() {
    a_surviving_table_loses_nothing(async |cluster, _| {
        let part = format!("{BACKUP}/000000-{:016}-base-000000", 1_000_000).into();
        cluster.store().bucket().put(&part, "a part".into()).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_rebuild_from_an_earlier_catalogs_backup_passes_the_lost_ones_terms() {
    let mut cluster = start(&["--page-servers", "1"]).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    let first = backup(&cluster).await;
    let members = lose_and_rebuild(&mut cluster, &first).await;
    for x in 2..=4 {
        add(&api, "shop", x).await;
        api.evict("shop").await;
    }
    let term = async || api.show("shop").await["term"].as_u64().unwrap();
    let before = term().await;
    end(&cluster, members).await;
    cluster.store().bucket().delete(&newest(&cluster, "-end").await).await.unwrap();
    // They would remember the terms.
    for name in cluster.names("log") {
        cluster.restart(&name).await;
    }

    let _members = rebuild(&mut cluster, &[]).await;
    assert!(term().await > before + (1 << 24), "the term was {before}");
    holds(&api, "shop", 4).await;
}

/// Rebuilds, rotates a token, and rebuilds again with nothing of that catalog left in the store.
#[tokio::test]
async fn a_rebuild_passes_a_catalog_that_only_the_nodes_remember() {
    let mut cluster = start(&[]).await;
    let (api, path) = (cluster.api(), "databases/shop/tokens");
    create(&api, "shop").await;
    api.evict("shop").await;
    let new_token =
        async || with_new_token(&api, path, json!({"access": "read_only"})).await.database("shop");
    let (revoked, first) = (new_token().await, backup(&cluster).await);
    let members = lose_and_rebuild(&mut cluster, &first).await;
    api.wait_until_healthy().await;
    api.call("DELETE", path, json!(null)).await.unwrap();
    let term = async || api.show("shop").await["term"].as_u64().unwrap();
    let (later, before) = (new_token().await, term().await);
    end(&cluster, members).await;
    let bucket = cluster.store().bucket();
    for key in keys(&bucket, BACKUP).await.iter().filter(|key| !first.contains(key)) {
        bucket.delete(key).await.unwrap();
    }

    let _members = rebuild(&mut cluster, &[]).await;
    assert!(term().await > before + (1 << 24), "the term was {before}");
    reports(&cluster, "is older than the last rebuild");
    for token in [revoked, later] {
        assert_eq!(token.execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    }
    holds(&api, "shop", 1).await;
}

#[tokio::test]
async fn a_backup_that_ends_as_an_erased_parents_head_goes_shows_that_it_was_erased() {
    let mut cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let piece = idle_piece(&cluster).await;
    create(&api, "parent").await;
    api.database("parent").run("UPDATE t SET pad = randomblob(3000000)").await;
    api.evict("parent").await;
    api.post("databases", json!({"name": "branch", "from": {"database": "parent"}})).await;
    let (parent, head) = (id_of(&api, "parent").await, head_of(&api, "parent").await);
    let until_it_goes = async {
        eventually("its head has gone", async || bucket.head(&head).await.is_err()).await;
        keys(&bucket, BACKUP).await
    };
    let ((), saved) = tokio::join!(api.erase("parent"), until_it_goes);
    lose_the_catalog(&cluster, &saved).await;
    flip(&cluster, &piece, 10).await;

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    let report = report(&cluster);
    assert!(
        !report.contains("may be a branch") && !report.contains(&format!("{parent} has lost")),
        "{report}"
    );
    holds(&api, "branch", 1).await;
}
