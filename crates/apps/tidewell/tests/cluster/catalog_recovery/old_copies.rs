//! The store has lost its latest objects, as an old copy of the bucket has, and the other nodes have run on.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};
use tokio::time::sleep;

use super::{
    backup, flip, id_of, idle_piece, lose_and_rebuild, rebuild, rebuild_unaccepted, reports, with_new_token,
};
use crate::catalog::{keys, lose_the_catalog};
use crate::rebuilds::{
    STAY_AWAKE, add, create, end, holds, kill_all, report, restart_all, start_members, until_it_serves,
};
use crate::start;

/// Every key, once the backup is whole.
async fn copy(cluster: &Cluster) -> Vec<Key> {
    [backup(cluster).await, keys(&cluster.store().bucket(), "db").await].concat()
}

async fn lose_all_but(cluster: &Cluster, copy: &[Key]) {
    lose_the_catalog(cluster, copy).await;
    lose_later_uploads(cluster, copy).await;
}

async fn lose_later_uploads(cluster: &Cluster, copy: &[Key]) {
    let bucket = cluster.store().bucket();
    for key in keys(&bucket, "db").await.iter().filter(|key| !copy.contains(key)) {
        bucket.delete(key).await.unwrap();
    }
}

async fn until_the_log_is_empty(cluster: &Cluster) {
    for name in cluster.names("log") {
        let is_empty = async || cluster.metric(&name, "tidewell_log_databases").await == Some(0.0);
        eventually("the log is trimmed", is_empty).await;
    }
}

#[tokio::test]
async fn a_database_whose_served_head_is_lost_goes_on_from_an_older_one() {
    let mut cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    let copy = copy(&cluster).await;
    api.database("shop").run("INSERT INTO t VALUES (7, randomblob(3000000))").await;
    api.suspend("shop").await;
    until_the_log_is_empty(&cluster).await;
    assert_eq!(api.database("shop").value("SELECT count(*) FROM t").await, 2);
    api.export("shop").await.unwrap();
    lose_all_but(&cluster, &copy).await;

    let _members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    reports(&cluster, "Database shop has lost commits after position 2, up to 3");
    holds(&api, "shop", 1).await;
    for role in ["compute", "page"] {
        restart_all(&mut cluster, role).await;
    }
    api.wait_until_healthy().await;
    holds(&api, "shop", 2).await;
}

#[tokio::test]
async fn a_served_head_that_is_put_back_is_found_by_a_second_rebuild() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    create(&api, "shop").await;
    api.evict("shop").await;
    let copy = copy(&cluster).await;
    add(&api, "shop", 2).await;
    api.suspend("shop").await;
    until_the_log_is_empty(&cluster).await;
    assert_eq!(api.database("shop").value("SELECT count(*) FROM t").await, 2);
    api.export("shop").await.unwrap();
    let mut lost = Vec::new();
    for key in keys(&bucket, "db").await.into_iter().filter(|key| !copy.contains(key)) {
        lost.push((bucket.get(&key).await.unwrap().bytes().await.unwrap(), key));
    }
    lose_all_but(&cluster, &copy).await;
    let members = start_members(&cluster, &[]);
    api.wait_until_healthy().await;
    assert_eq!(api.database("shop").rows("SELECT x FROM t").await, json!([[1]]));

    end(&cluster, members).await;
    for (bytes, key) in lost {
        bucket.put(&key, bytes.into()).await.unwrap();
    }
    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    holds(&api, "shop", 2).await;
}

#[tokio::test]
async fn an_upload_that_waited_for_the_catalog_spares_the_head_that_the_rebuild_went_back_to() {
    let soon = ["--node-option", "page=--upload-age-ms=3000", "--node-option", "page=--grace-ms=2000"];
    let mut cluster = start(&[&STAY_AWAKE[..], &soon].concat()).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    let names = Vec::from_iter((0..8).map(|number| format!("shop{number}")));
    let mut saved = Vec::new();
    for name in &names {
        create(&api, name).await;
        api.evict(name).await;
    }
    let copy = copy(&cluster).await;
    for key in copy.iter().filter(|key| key.as_ref().starts_with("db/")) {
        // Garbage may go meanwhile.
        if let Ok(object) = bucket.get(key).await {
            saved.push((key, object.bytes().await.unwrap()));
        }
    }
    for name in &names {
        add(&api, name, 2).await;
        api.suspend(name).await;
    }
    until_the_log_is_empty(&cluster).await;
    for name in &names {
        add(&api, name, 3).await;
    }
    lose_the_catalog(&cluster, &copy).await;
    // The uploads fall due, and the older heads' grace ends.
    sleep(Duration::from_secs(5)).await;
    lose_later_uploads(&cluster, &copy).await;
    for (key, bytes) in saved {
        bucket.put(key, bytes.into()).await.unwrap();
    }

    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    sleep(Duration::from_secs(2)).await;
    for role in ["compute", "page"] {
        restart_all(&mut cluster, role).await;
    }
    for name in &names {
        let read = async || {
            let failure = api.database(name).execute("SELECT x FROM t", &[]).await.err();
            assert!(!format!("{failure:?}").contains("DAMAGED"), "the older head is gone: {failure:?}");
            failure.is_none()
        };
        eventually("the database is read", read).await;
    }
}

#[tokio::test]
async fn an_awake_database_that_the_copy_lacks_takes_no_commits() {
    let cluster = start(&STAY_AWAKE).await;
    let (api, copy) = (cluster.api(), copy(&cluster).await);
    create(&api, "shop").await;
    api.suspend("shop").await;
    until_the_log_is_empty(&cluster).await;
    assert_eq!(api.database("shop").value("SELECT count(*) FROM t").await, 1);
    api.export("shop").await.unwrap();
    lose_all_but(&cluster, &copy).await;

    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    let write = async || match api.database("shop").execute("INSERT INTO t (x) VALUES (2)", &[]).await {
        Ok(_) => panic!("it is served without its head"),
        Err(failure) => format!("{failure:?}").contains("DAMAGED"),
    };
    eventually("the write is refused", write).await;
}

async fn a_revocation_outlives_its_backup(path: &str) {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    let team = with_new_token(&api, "teams", json!({"name": "acme"})).await;
    create(&team, "shop").await;
    let revoked = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let saved = backup(&cluster).await;
    api.call("DELETE", path, Value::Null).await.unwrap();
    lose_the_catalog(&cluster, &saved).await;
    restart_all(&mut cluster, "log").await;

    let members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    assert_eq!(revoked.database("shop").execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    reports(&cluster, "token is therefore revoked");

    // The next rebuild has all that it needs.
    let fresh = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_write"})).await;
    backup(&cluster).await;
    end(&cluster, members).await;
    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    assert_eq!(fresh.database("shop").value("SELECT x FROM t").await, 1);
}

#[tokio::test]
async fn a_databases_tokens_stay_revoked_without_the_backups_last_piece() {
    a_revocation_outlives_its_backup("databases/shop/tokens").await;
}

#[tokio::test]
async fn a_teams_tokens_stay_revoked_without_the_backups_last_piece() {
    a_revocation_outlives_its_backup("teams/acme/tokens").await;
}

#[tokio::test]
async fn a_revocation_while_the_log_nodes_are_down_outlives_its_backup() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    create(&api, "shop").await;
    api.evict("shop").await;
    let revoked = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let saved = backup(&cluster).await;
    kill_all(&cluster, "log").await;
    let unnoted = api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap_err();
    assert!(unnoted.outcome_unknown() && unnoted.message.contains("too few log nodes"), "{unnoted:?}");
    assert_eq!(revoked.database("shop").execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    // The call isn't repeated. Any later answer that waits for the backup shows that they have noted it.
    restart_all(&mut cluster, "log").await;
    backup(&cluster).await;
    lose_the_catalog(&cluster, &saved).await;

    let _members = rebuild(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    let write = async || match revoked.database("shop").execute("DELETE FROM t", &[]).await {
        Ok(_) => panic!("the revoked token works again"),
        Err(failure) => failure.status == 401,
    };
    eventually("the token is refused", write).await;
}

#[tokio::test]
async fn a_deletion_a_team_and_a_setting_that_are_lost_with_the_backups_end_are_reported() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    for name in ["deleted", "protected"] {
        api.create(name).await;
    }
    let saved = backup(&cluster).await;
    api.delete("deleted").await;
    api.post("teams", json!({"name": "acme"})).await;
    api.call("PATCH", "databases/protected", json!({"delete_protection": true})).await.unwrap();

    let _members = lose_and_rebuild(&mut cluster, &saved).await;
    api.wait_until_healthy().await;
    let are_undone = api.call("GET", "databases/deleted", Value::Null).await.is_ok()
        && api.call("GET", "teams/acme", Value::Null).await.is_err_and(|it| it.status == 404)
        && api.show("protected").await["delete_protection"] == false;
    assert!(!are_undone || report(&cluster).contains("deletion"), "they are undone with no finding");
}

#[tokio::test]
async fn a_backup_that_has_every_revocation_and_erasure_is_not_doubted() {
    let mut cluster = start(&[]).await;
    let api = cluster.api();
    for name in ["shop", "erased"] {
        create(&api, name).await;
        api.evict(name).await;
    }
    until_the_log_is_empty(&cluster).await;
    api.erase("erased").await;
    api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    let token = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let saved = backup(&cluster).await;
    add(&api, "shop", 2).await;
    backup(&cluster).await;

    lose_the_catalog(&cluster, &saved).await;
    let _members = rebuild_unaccepted(&mut cluster, &[]).await;
    api.wait_until_healthy().await;
    assert_eq!(token.database("shop").value("SELECT count(*) FROM t").await, 2);
    reports(&cluster, "Findings: 0.");
    assert_eq!(api.get("rebuild").await["deletion_held"], false);
}

#[tokio::test]
async fn a_database_that_only_the_log_nodes_notes_show_is_reported() {
    let mut cluster = start(&[]).await;
    let (api, copy) = (cluster.api(), copy(&cluster).await);
    create(&api, "orders").await;
    api.evict("orders").await;
    until_the_log_is_empty(&cluster).await;
    let id = id_of(&api, "orders").await;
    kill_all(&cluster, "page").await;
    lose_all_but(&cluster, &copy).await;

    let _members = rebuild(&mut cluster, &[]).await;
    reports(&cluster, &format!("A database with the id {id} has lost its commits up to position 2"));
}

#[tokio::test]
async fn a_database_from_after_a_gap_is_not_served_empty_for_lack_of_its_head() {
    let mut cluster = start(&[]).await;
    let (api, piece) = (cluster.api(), idle_piece(&cluster).await);
    api.create("orders").await;
    let copy = copy(&cluster).await;
    api.database("orders").run("CREATE TABLE t (x)").await;
    api.evict("orders").await;
    until_the_log_is_empty(&cluster).await;
    kill_all(&cluster, "page").await;
    lose_all_but(&cluster, &copy).await;
    flip(&cluster, &piece, 10).await;

    let _members = rebuild(&mut cluster, &[]).await;
    reports(&cluster, "Database orders can't be read");
}
