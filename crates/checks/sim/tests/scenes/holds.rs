//! The notes that prove a backup, and what an operator does with the hold of a rebuild that they don't prove.

use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::Failure;
use tokio::time::timeout;

use crate::rebuilds::{backup, holds, rebuild, rebuild_from};
use crate::{api, keys, play_without_detours};

async fn accept(lab: &Lab, tokens: &str) -> Result<Value, Failure> {
    api(lab, 0).call("POST", "rebuild/accept", json!({"tokens": tokens})).await
}

async fn rebuild_without_a_team(lab: &Lab) {
    let saved = backup(lab).await;
    api(lab, 0).post("teams", json!({"name": "lost"})).await;
    rebuild_from(lab, &saved).await;
    assert_eq!(holds(lab).await, [true; 2]);
}

#[test]
fn a_later_rebuild_holds_what_was_put_back_and_says_where_the_doubted_backup_ended() {
    play_without_detours(&["page=--grace-ms=100"], async |scene| {
        let (lab, api, bucket) = (&scene.lab, api(&scene.lab, 0), scene.lab.bucket());
        lab.store_faults(json!({"error_rate": 0.0})).await;
        api.create("shop").await;
        let saved = backup(lab).await;
        api.create("late").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
        api.evict("late").await;
        let id = api.show("late").await["id"].as_str().unwrap().to_owned();
        sleep_ms(10_000).await;
        let mut objects = Vec::new();
        for key in keys(lab, &format!("db/{id}")).await {
            objects.push((bucket.get(&key).await.unwrap().bytes().await.unwrap(), key.clone()));
            bucket.delete(&key).await.unwrap();
        }
        rebuild_from(lab, &saved).await;
        assert_eq!(api.get("databases").await["databases"].as_array().unwrap().len(), 1);
        let first = api.get("rebuild").await["report"].to_string();
        let end = first.split_once("backup ends at ").unwrap().1.split_once(' ').unwrap().0;

        for (bytes, key) in &objects {
            bucket.put(key, bytes.clone().into()).await.unwrap();
        }
        for _ in 0..2 {
            backup(lab).await;
            rebuild(lab).await;
        }
        scene.heal().await;
        api.erase(&format!("recovered-{id}")).await;
        sleep_ms(30_000).await;
        let is_kept = keys(lab, &format!("db/{id}")).await.len() == objects.len();
        let last = api.get("rebuild").await["report"].to_string();
        assert_eq!([is_kept, last.contains(&format!("backup ends at {end}"))], [true; 2], "{last}");
    });
}

#[test]
fn tokens_that_were_kept_are_not_said_to_be_revoked() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        api(lab, 0).create("shop").await;
        for (choice, other) in [("keep", "revoke"), ("revoke", "keep")] {
            rebuild_without_a_team(lab).await;
            for _ in 0..2 {
                accept(lab, choice).await.unwrap();
            }
            assert_eq!(accept(lab, other).await.expect_err("it did nothing").status, 409);
        }
        rebuild(lab).await;
        assert_eq!(accept(lab, "revoke").await.expect_err("it did nothing").status, 409);
    });
}

#[test]
fn tokens_that_an_acceptance_has_revoked_stay_so_without_the_backups_end() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        api(lab, 0).create("shop").await;
        rebuild_without_a_team(lab).await;
        let saved = backup(lab).await;
        accept(lab, "revoke").await.unwrap();
        rebuild_from(lab, &saved).await;
        assert_eq!(accept(lab, "keep").await.expect_err("they work again").status, 409);
    });
}

#[test]
fn a_change_is_noted_while_two_log_disks_hang() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        lab.store_faults(json!({"latency_ms": [1, 2], "error_rate": 0.0})).await;
        lab.role("log")[..2].iter().for_each(|node| lab.stall_disk(*node));
        for step in 0..10 {
            let change = api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 9000 + step}));
            timeout(Duration::from_secs(3), change).await.expect("it waits for them").unwrap();
        }
    });
}

#[test]
fn a_rebuild_brings_back_no_revoked_named_token_and_keeps_none_that_it_cannot_list() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("teams", json!({"name": "red"})).await;
        api.create("shop.red").await;
        let make = async |name: &str| {
            let made = api.post("tokens?team=red", json!({"name": name, "access": "read_only"})).await;
            api.with_token(made["token"].as_str().unwrap()).database("shop")
        };
        let revoke =
            async |name| api.call("DELETE", &format!("tokens/{name}?team=red"), Value::Null).await.unwrap();
        let status = async |shop: &tidewell_testkit::Database| {
            shop.script("SELECT 1").await.map_or_else(|it| it.status, |_| 200)
        };
        let (kept, first, second) = (make("kept").await, make("first").await, make("second").await);
        revoke("first").await;
        rebuild(lab).await;
        assert_eq!([status(&kept).await, status(&first).await], [200, 401]);

        let saved = backup(lab).await;
        let unlisted = make("unlisted").await;
        rebuild_from(lab, &saved).await;
        accept(lab, "keep").await.unwrap();
        assert_eq!([status(&kept).await, status(&unlisted).await], [200, 401]);

        let saved = backup(lab).await;
        revoke("second").await;
        rebuild_from(lab, &saved).await;
        accept(lab, "keep").await.ok();
        assert_eq!([status(&make("new").await).await, status(&second).await], [200, 401]);
    });
}

#[test]
fn an_erasure_that_the_lost_catalog_began_waits_for_the_hold() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        let names = Vec::from_iter((0..8).map(|number| format!("db-{number}")));
        for name in &names {
            api.create(name).await.run("CREATE TABLE t (x)").await;
            api.evict(name).await;
        }
        for name in &names {
            api.erase(name).await;
        }
        let objects = keys(lab, "db").await;
        rebuild_without_a_team(lab).await;
        sleep_ms(10_000).await;
        assert_eq!((objects.len() >= names.len(), keys(lab, "db").await), (true, objects));
    });
}

#[test]
fn an_acceptance_decides_at_once_for_named_tokens() {
    play_without_detours(&[crate::slow_logs::AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("teams", json!({"name": "red"})).await;
        let shop = api.create("shop.red").await;
        let make = || api.call("POST", "tokens?team=red", json!({"name": "app", "access": "read_only"}));
        let named = api.with_token(make().await.unwrap()["token"].as_str().unwrap()).database("shop");
        for (choice, works) in [("keep", true), ("revoke", false)] {
            let saved = backup(lab).await;
            api.post("teams", json!({"name": choice})).await;
            rebuild_from(lab, &saved).await;
            shop.run("SELECT 1").await;
            accept(lab, choice).await.unwrap();
            assert_eq!(named.script("SELECT 1").await.is_ok(), works, "after {choice}");
        }
        make().await.expect("the revoked token has left its name");
    });
}

#[test]
fn the_report_names_the_changes_that_the_backup_lacks() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        for name in ["deleted", "renamed", "tuned", "undeleted", "untouched"] {
            api.create(name).await;
        }
        api.database("untouched").run("CREATE TABLE t (x)").await;
        api.evict("untouched").await;
        let token = api.post("databases/undeleted/tokens", json!({"access": "read_only"})).await;
        let (id, saved) = (api.show("undeleted").await["id"].take(), backup(lab).await);
        api.delete("deleted").await;
        api.post("databases/renamed/rename", json!({"name": "other"})).await;
        api.call("PATCH", "databases/tuned", json!({"history_ms": 3_600_000})).await.unwrap();
        api.delete("undeleted").await;
        api.post(&format!("deleted/{}/undelete", id.as_str().unwrap()), Value::Null).await;
        let branch =
            api.post("databases", json!({"name": "branch", "from": {"database": "untouched"}})).await;
        let branch = branch["id"].as_str().unwrap();
        lab.empty_catalog();
        for key in keys(lab, &format!("db/{branch}")).await {
            lab.bucket().delete(&key).await.unwrap();
        }
        lab.role("page").into_iter().for_each(|server| lab.wipe(server));
        rebuild_from(lab, &saved).await;
        scene.heal().await;

        let report = api.get("rebuild").await["report"].to_string();
        for line in
            ["deletion of database deleted", "renaming of database renamed", "of database tuned", branch]
        {
            assert!(report.contains(line), "no {line:?} in {report}");
        }
        assert!(!report.contains("untouched") && !report.contains("database undeleted"), "{report}");
        accept(lab, "keep").await.unwrap();
        api.with_token(token["token"].as_str().unwrap()).database("undeleted").run("SELECT 1").await;
    });
}
