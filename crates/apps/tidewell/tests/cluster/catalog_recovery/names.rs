//! Names, settings, tokens and the trash, when the backup lacks their latest change.

use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_testkit::{Api, eventually};
use tokio::time::{sleep, timeout};

use super::{backup, fail_writes, id_of, lose_and_rebuild, rebuild, reports, with_new_token};
use crate::catalog::{A_WHILE, BACKUP, keys, lose_the_catalog, names};
use crate::rebuilds::{
    STAY_AWAKE, add, create, holds, recovered_name, restart_all, start_members, until_it_serves,
};
use crate::{sqlite_file, start};

#[tokio::test]
async fn an_import_that_a_rebuild_overtakes_gets_its_name_and_team() {
    let cluster = start(&[]).await;
    let (api, store) = (cluster.api(), cluster.store());
    let team = with_new_token(&api, "teams", json!({"name": "acme"})).await;
    let backup = backup(&cluster).await;
    store.set_faults(json!({"latency_ms": [1500, 1500]})).await;
    let rebuild = async {
        sleep(Duration::from_millis(700)).await;
        store.set_faults(json!({"latency_ms": [0, 2]})).await;
        lose_the_catalog(&cluster, &backup).await;
        let is_written = eventually("it is written", async || !keys(&store.bucket(), "db").await.is_empty());
        // On a busy machine it may not have got that far, and then waits for the catalog first.
        timeout(A_WHILE, is_written).await.ok();
        start_members(&cluster, &[])
    };
    let file = sqlite_file("CREATE TABLE t(x, pad); INSERT INTO t (x) VALUES (1)");
    let (imported, _members) = tokio::join!(team.import("shop", file), rebuild);
    imported.unwrap();
    holds(&team, "shop", 1).await;
    assert_eq!(team.get("account").await["totals"]["databases"], 1);
}

#[tokio::test]
async fn a_database_whose_name_has_gone_back_to_another_is_reported() {
    let cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "shop").await;
    let backup = backup(&cluster).await;
    api.delete("shop").await;
    create(&api, "shop").await;
    // An export waits for the page server, which therefore has the row.
    api.export("shop").await.unwrap();
    let new = recovered_name(&api, "shop").await;
    lose_the_catalog(&cluster, &backup).await;
    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    reports(&cluster, &format!("Database {new} was last named shop"));
}

#[tokio::test]
async fn a_database_that_has_committed_since_its_deletion_is_back_and_other_trash_gets_a_new_window() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, mut ids) = (cluster.api(), Vec::new());
    for name in ["back", "deleted"] {
        create(&api, name).await;
        ids.push(id_of(&api, name).await);
        api.delete(name).await;
    }
    let erased_at = async || api.get("deleted?name=deleted").await["deleted"][0]["erased_at"].take();
    let (backup, before) = (backup(&cluster).await, erased_at().await);
    api.post(&format!("deleted/{}/undelete", ids[0]), json!({})).await;
    add(&api, "back", 2).await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    holds(&api, "back", 2).await;
    reports(&cluster, "The deleted database back has taken commits since");
    assert!(erased_at().await.as_str() > before.as_str());
}

#[tokio::test]
async fn a_database_that_the_backup_has_awake_in_the_trash_is_back_only_if_it_has_committed_since() {
    let mut cluster = start(&STAY_AWAKE).await;
    let (api, computes) = (cluster.api(), cluster.names("compute"));
    for name in ["back", "deleted"] {
        create(&api, name).await;
    }
    let id = id_of(&api, "back").await;
    computes.iter().for_each(|name| cluster.pause(name));
    let delete = async |name| api.call("DELETE", &format!("databases/{name}"), Value::Null).await.ok();
    let back_up = async {
        let both = async || api.get("deleted").await["deleted"].as_array().unwrap().len() == 2;
        eventually("both are in the trash", both).await;
        let backup = backup(&cluster).await;
        computes.iter().for_each(|name| cluster.resume(name));
        backup
    };
    let (backup, ..) = tokio::join!(back_up, delete("back"), delete("deleted"));
    api.post(&format!("deleted/{id}/undelete"), json!({})).await;
    add(&api, "back", 2).await;

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    holds(&api, "back", 2).await;
    assert_eq!(api.get("deleted").await["deleted"][0]["name"], "deleted");
}

#[tokio::test]
async fn a_name_goes_back_to_an_undeleted_copy_whose_objects_bear_its_sources_generation() {
    let cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "source").await;
    for _ in 0..4 {
        api.evict("source").await;
        api.database("source").run("UPDATE t SET pad = randomblob(300000)").await;
    }
    api.evict("source").await;
    api.post("databases", json!({"name": "shop", "from": {"database": "source", "copy": true}})).await;
    let (id, backup) = (id_of(&api, "shop").await, backup(&cluster).await);
    fail_writes(&cluster, Some(BACKUP)).await;
    delete_unsaved(&api, "shop").await;
    create(&api, "shop").await;
    delete_unsaved(&api, "shop").await;
    assert!(
        api.call("POST", &format!("deleted/{id}/undelete"), json!({})).await.unwrap_err().outcome_unknown()
    );
    add(&api, "shop", 2).await;
    // An export waits for the page server, which therefore has the row.
    api.export("shop").await.unwrap();

    lose_the_catalog(&cluster, &backup).await;
    fail_writes(&cluster, None).await;
    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    holds(&api, "shop", 2).await;
}

/// Deletes a database while the backup takes no writes.
async fn delete_unsaved(api: &Api, name: &str) {
    let path = format!("databases/{name}");
    assert!(api.call("DELETE", &path, Value::Null).await.unwrap_err().outcome_unknown());
    eventually("its name is free", async || {
        api.call("GET", &path, Value::Null).await.is_err_and(|it| it.status == 404)
    })
    .await;
}

#[tokio::test]
async fn a_revocation_covers_the_tokens_of_a_catalog_that_is_lost() {
    let mut cluster = start(&[]).await;
    let (api, paths) = (cluster.api(), ["databases/shop/tokens", "teams/acme/tokens"]);
    create(&with_new_token(&api, "teams", json!({"name": "acme"})).await, "app").await;
    create(&api, "shop").await;
    let revoke = async || {
        for path in paths {
            api.call("DELETE", path, Value::Null).await.unwrap();
        }
    };
    let backup = backup(&cluster).await;
    revoke().await;
    let tokens = [
        with_new_token(&api, paths[0], json!({"access": "read_only"})).await.database("shop"),
        with_new_token(&api, paths[1], json!({})).await.database("app"),
    ];
    // With their notes, the rebuild itself would revoke every token.
    for name in cluster.names("log") {
        cluster.kill(&name).await;
        std::fs::remove_file(cluster.node(&name).data_dir.join("notes")).unwrap();
        cluster.restart(&name).await;
    }
    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    api.wait_until_healthy().await;
    revoke().await;
    for token in tokens {
        assert_eq!(token.execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    }
}

#[tokio::test]
async fn settings_and_teams_are_acknowledged_only_once_they_are_backed_up() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    api.post("teams", json!({"name": "acme"})).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    let calls = [
        ("PATCH", "databases/shop", json!({"delete_protection": true})),
        ("POST", "databases", json!({"name": "guarded", "delete_protection": true})),
        ("POST", "teams", json!({"name": "other"})),
        ("PUT", "teams/acme/quota", json!({"databases": 5})),
    ];
    let answers = calls.map(async |(method, path, body)| (path, api.call(method, path, body).await));
    for (path, answer) in futures::future::join_all(answers).await {
        assert!(answer.as_ref().is_err_and(|it| it.outcome_unknown()), "{path}: {answer:?}");
    }
    api.create("plain").await;
}

#[tokio::test]
async fn the_record_of_a_new_token_is_backed_up_though_no_row_changes() {
    let mut cluster = start(&[]).await;
    let (api, bucket) = (cluster.api(), cluster.store().bucket());
    api.post("teams", json!({"name": "acme"})).await;
    backup(&cluster).await;
    api.post("teams/acme/tokens", json!({})).await;
    eventually("a piece of the backup has the call", async || {
        let mut has_it = false;
        for key in keys(&bucket, BACKUP).await {
            let bytes = bucket.get(&key).await.unwrap().bytes().await.unwrap();
            has_it |= String::from_utf8_lossy(&bytes).contains("acme/tokens");
        }
        has_it
    })
    .await;
    let backup = keys(&bucket, BACKUP).await;
    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    assert!(api.get("audit").await.to_string().contains("acme/tokens"));
}

#[tokio::test]
async fn a_database_that_was_just_created_keeps_its_name_and_team() {
    let mut cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "acme"})).await;
    team.create("empty").await;
    let backup = keys(&cluster.store().bucket(), BACKUP).await;
    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    assert_eq!(names(&team).await, ["empty"]);
}

#[tokio::test]
async fn a_database_that_was_created_while_the_store_took_no_writes_survives_a_rebuild() {
    let mut cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "acme"})).await;
    let backup = backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    team.post("databases", json!({"name": "unwritten", "idle_timeout_ms": 7000})).await;
    lose_the_catalog(&cluster, &backup).await;
    cluster.wipe("log-1").await;
    restart_all(&mut cluster, "log").await;
    let _members = rebuild(&mut cluster, &[]).await;
    cluster.api().post("rebuild/accept", json!({"tokens": "keep"})).await;
    assert_eq!(names(&team).await, ["unwritten"]);
    assert_eq!(team.show("unwritten").await["idle_timeout_ms"], 7000);
    let keeps_it = |node: &String| {
        let file = std::fs::read(cluster.node(node).data_dir.join("notes")).unwrap_or_default();
        String::from_utf8_lossy(&file).contains("unwritten")
    };
    eventually("the log nodes drop it", async || !cluster.names("log").iter().any(keeps_it)).await;
}

#[tokio::test]
async fn a_name_goes_to_the_last_database_that_was_created_under_it_while_the_store_took_no_writes() {
    let mut cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    create(&api, "backed-up").await;
    let backup = backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    let replace = async |name| {
        let old = recovered_name(&api, name).await;
        delete_unsaved(&api, name).await;
        create(&api, name).await;
        add(&api, name, 2).await;
        (name, old)
    };
    let twice = async {
        create(&api, "new").await;
        replace("new").await
    };
    let replaced: [_; 2] = tokio::join!(replace("backed-up"), twice).into();

    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    for (name, old) in replaced {
        holds(&api, name, 2).await;
        holds(&api, &old, 1).await;
        reports(&cluster, &format!("Database {old} was last named {name}"));
    }
}

#[tokio::test]
async fn a_name_goes_back_to_a_database_that_was_undeleted_under_it_while_the_store_took_no_writes() {
    let cluster = start(&STAY_AWAKE).await;
    let api = cluster.api();
    for name in ["undone", "kept"] {
        create(&api, name).await;
    }
    let backup = backup(&cluster).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    let replace_and_undelete = async |name, back_as| {
        let (old, path) = (recovered_name(&api, name).await, id_of(&api, name).await);
        delete_unsaved(&api, name).await;
        create(&api, name).await;
        let new = recovered_name(&api, name).await;
        if back_as == name {
            delete_unsaved(&api, name).await;
        }
        let answer = api.call("POST", &format!("deleted/{path}/undelete"), json!({"name": back_as})).await;
        assert!(answer.unwrap_err().outcome_unknown());
        add(&api, back_as, 2).await;
        // An export waits for the page server, which therefore has the row.
        api.export(back_as).await.unwrap();
        (old, new)
    };
    let ((_, abandoned), (aside, _)) =
        tokio::join!(replace_and_undelete("undone", "undone"), replace_and_undelete("kept", "aside"));

    lose_the_catalog(&cluster, &backup).await;
    fail_writes(&cluster, None).await;
    let _members = start_members(&cluster, &[]);
    until_it_serves(&api).await;
    for (name, last) in [("undone", 2), (&abandoned, 1), ("kept", 1), (&aside, 2)] {
        holds(&api, name, last).await;
    }
    reports(&cluster, &format!("Database {abandoned} was last named undone"));
}

#[tokio::test]
async fn a_creation_that_only_the_catalog_could_keep_is_not_acknowledged() {
    let cluster = start(&[]).await;
    fail_writes(&cluster, Some(BACKUP)).await;
    for name in &cluster.names("log")[1..] {
        cluster.kill(name).await;
    }
    let answer = cluster.api().call("POST", "databases", json!({"name": "shop"})).await;
    assert!(answer.as_ref().is_err_and(|it| it.outcome_unknown()), "{answer:?}");
}

#[tokio::test]
async fn a_taken_name_is_refused_as_such_while_the_store_takes_no_writes() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    fail_writes(&cluster, Some(BACKUP)).await;
    let answer = api.call("POST", "databases", json!({"name": "shop", "delete_protection": true})).await;
    assert_eq!(answer.unwrap_err().status, 409);
}
