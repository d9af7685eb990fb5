//! Recoveries from copies of the bucket that lack nodes, decisions, or whole earlier recoveries.

use object_store::path::Path as Key;
use object_store::{ObjectStoreExt, PutPayload};
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};

use crate::lost_copies::start;
use crate::node_names::retire;
use crate::rebuilds::{backup, holds, rebuild, rebuild_from};
use crate::slow_logs::{AWAKE, members};
use crate::{api, keys, play_without_detours};

pub const TAKE_OVER: &str = "catalog=--take-over-store";

type Objects = Vec<(Key, PutPayload)>;

/// Once the database is uploaded, and the log nodes have dropped its records.
pub async fn copy(lab: &Lab) -> Objects {
    lab.store_faults(json!({"error_rate": 0.0})).await;
    api(lab, 0).evict("shop").await;
    sleep_ms(15_000).await;
    let mut objects = Vec::new();
    for key in [backup(lab).await, keys(lab, "db").await].concat() {
        objects.push((key.clone(), lab.bucket().get(&key).await.unwrap().bytes().await.unwrap().into()));
    }
    objects
}

pub async fn put_back(lab: &Lab, objects: &Objects) {
    for key in [keys(lab, "catalog/backup").await, keys(lab, "db").await].concat() {
        lab.bucket().delete(&key).await.unwrap();
    }
    for (key, bytes) in objects {
        lab.bucket().put(key, bytes.clone()).await.unwrap();
    }
}

/// Gives the report. Only the log nodes can keep their disks.
pub async fn recover(lab: &Lab, objects: &Objects, keeps_log: bool) -> String {
    lab.empty_catalog();
    let roles = ["compute", "page"].into_iter().chain((!keeps_log).then_some("log"));
    let emptied: Vec<_> = roles.flat_map(|role| lab.role(role)).collect();
    emptied.iter().for_each(|node| lab.wipe(*node));
    sleep_ms(5000).await;
    put_back(lab, objects).await;
    for node in [emptied, lab.role("gateway")].concat() {
        lab.restart(node).await;
    }
    rebuild(lab).await;
    api(lab, 0).get("rebuild").await["report"].to_string()
}

/// Gives a backup with one log node, and three that came later and alone have the database's commit.
async fn commit_to_newcomers(lab: &Lab) -> (Vec<Key>, Vec<NodeId>, Database) {
    let (api, mut old) = (api(lab, 0), lab.role("log"));
    let (shop, new) = (api.create("shop").await, old.split_off(1));
    for node in &new {
        lab.wipe(*node);
        retire(lab, *node).await;
        lab.nodes[*node].rename();
    }
    let saved = backup(lab).await;
    start(lab, &new).await;
    for node in old {
        api.post(&format!("nodes/{}/drain", lab.nodes[node].name), Value::Null).await;
    }
    sleep_ms(5000).await;
    shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
    (saved, new, shop)
}

#[test]
fn a_rebuild_waits_for_log_nodes_that_its_backup_lacks() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (saved, new, shop) = commit_to_newcomers(lab).await;
        lab.empty_catalog();
        new.iter().for_each(|node| lab.kill(*node));
        // A piece that the last leader had sent would otherwise land after the later ones are deleted, and make a gap.
        sleep_ms(5000).await;
        for node in [lab.role("compute"), lab.role("page")].concat() {
            lab.restart(node).await;
        }
        let late = async {
            sleep_ms(15_000).await;
            start(lab, &new).await;
        };
        tokio::join!(rebuild_from(lab, &saved), late);
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]));
        let report = api(lab, 0).get("rebuild").await["report"].to_string();
        assert!(report.contains("Findings: 0") && !report.contains("Too few log nodes"), "{report}");
        let doubts = ["have restarted", "lost the end"].map(|it| report.contains(it));
        assert_eq!((holds(lab).await, doubts), ([true; 2], [true, false]), "{report}");
    });
}

#[test]
fn log_disks_that_came_and_went_since_the_backup_leave_a_doubt_once() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (saved, new, _) = commit_to_newcomers(lab).await;
        api.evict("shop").await;
        for node in new {
            lab.wipe(node);
            retire(lab, node).await;
        }
        sleep_ms(2000).await;
        rebuild_from(lab, &saved).await;
        assert_eq!(holds(lab).await, [true; 2], "their notes of uploads are gone");
        api.post("rebuild/accept", json!({"tokens": "keep", "allow_deletion": true})).await;
        rebuild(lab).await;
        assert_eq!(holds(lab).await, [false; 2]);
    });
}

#[test]
fn a_rebuild_does_not_wait_for_a_log_node_whose_retirement_had_just_returned() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        let ((saved, new, _), old) = (commit_to_newcomers(lab).await, lab.role("log")[0]);
        api(lab, 0).evict("shop").await;
        new.iter().for_each(|node| lab.wipe(*node));
        sleep_ms(5000).await;
        lab.slow_disk(old, std::time::Duration::from_millis(100));
        for node in new {
            retire(lab, node).await;
        }
        lab.cut_power(&[lab.role("catalog"), vec![old]].concat());
        lab.start_node(old).await;
        rebuild_from(lab, &saved).await;
    });
}

#[test]
fn a_migration_stays_stopped_though_the_backup_lacks_its_stop() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        api.evict("shop").await;
        lab.role("compute").into_iter().for_each(|node| lab.kill(node));
        api.post("migrations", json!({"name": "oops", "sql": "DELETE FROM t;", "prefix": "shop"})).await;
        let saved = backup(lab).await;
        api.post("migrations/oops/stop", Value::Null).await;
        for gateway in lab.role("gateway") {
            lab.restart(gateway).await;
        }
        rebuild_from(lab, &saved).await;
        scene.heal().await;
        sleep_ms(30_000).await;
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]));
        assert_eq!(api.get("migrations/oops").await["state"], "stopped");
    });
}

#[test]
fn a_commit_is_not_put_on_another_historys_head() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
        shop.run("CREATE TABLE orders (id); CREATE TABLE payments (id)").await;
        let monday = copy(lab).await;
        shop.run("INSERT INTO orders VALUES (2)").await;
        let tuesday = copy(lab).await;
        recover(lab, &monday, true).await;
        shop.run("INSERT INTO orders VALUES (3)").await;
        copy(lab).await;
        shop.run("INSERT INTO payments VALUES (3)").await;

        let report = recover(lab, &tuesday, true).await;
        let state = "SELECT (SELECT id FROM orders), (SELECT id FROM payments)";
        assert_eq!(shop.rows(state).await, json!([[2, null]]));
        assert!(report.contains("Database shop may have lost commits"), "{report}");
        backup(lab).await;
        rebuild(lab).await;
        assert_eq!(shop.rows(state).await, json!([[2, null]]), "the next rebuild takes it for missed");

        // The records that are kept for another rebuild hold up no drain.
        let api = api(lab, 0);
        api.evict("shop").await;
        let is_empty = |node: &Value| node["role"] != "log" || node["databases"] == 0;
        let are_empty = async || api.get("nodes").await["nodes"].as_array().unwrap().iter().all(is_empty);
        eventually("no log node counts a database", are_empty).await;
    });
}

#[test]
fn a_late_trim_of_old_records_casts_no_doubt_on_the_commits_after_a_rebuild() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
        shop.run("CREATE TABLE t (x)").await;
        sleep_ms(1000).await;
        let late = members(lab, "shop").await[0];
        lab.kill(late);
        let objects = copy(lab).await;
        lab.empty_catalog();
        lab.start_node(late).await;
        rebuild(lab).await;
        eventually("it trims", async || lab.metric(late, "tidewell_log_live_bytes").await == Some(0.0)).await;
        shop.run("INSERT INTO t VALUES (7)").await;

        let report = recover(lab, &objects, true).await;
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "{report}");
    });
}

#[test]
fn two_recoveries_of_one_copy_share_no_term_and_no_token() {
    play_without_detours(&[TAKE_OVER], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("teams", json!({"name": "acme"})).await;
        api.post("databases", json!({"name": "shop", "team": "acme"})).await;
        let objects = copy(lab).await;
        let make = async |path: &str, body: Value| {
            api.with_token(api.post(path, body).await["token"].as_str().unwrap()).database("shop")
        };
        recover(lab, &objects, false).await;
        let first_term = api.show("shop").await["term"].as_u64().unwrap();
        let mut old = vec![make("teams/acme/tokens", Value::Null).await];
        for _ in 0..60 {
            api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        }
        old.push(make("databases/shop/tokens", json!({"access": "read_write"})).await);

        recover(lab, &objects, false).await;
        let is_later = api.show("shop").await["term"].as_u64().unwrap() > first_term;
        let mut refusals = Vec::new();
        for shop in &old {
            refusals.push(shop.script("SELECT 1").await.err().map(|it| it.status));
        }
        assert_eq!((is_later, refusals), (true, vec![Some(401); 2]));

        let held = make("teams/acme/tokens", Value::Null).await;
        api.post("rebuild/accept", json!({"tokens": "keep"})).await;
        eventually("a token of the hold works", async || held.script("SELECT 1").await.is_ok()).await;
        api.call("DELETE", "teams/acme/tokens", Value::Null).await.unwrap();
        for shop in old.iter().chain([&held]) {
            assert_eq!(shop.script("SELECT 1").await.unwrap_err().status, 401);
        }
    });
}

#[test]
fn a_database_that_was_written_after_its_expiry_is_not_deleted_for_it() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let made = api.post("databases", json!({"name": "undeleted", "expires_in_s": 5})).await;
        api.post("databases", json!({"name": "lifted", "expires_in_s": 40})).await;
        sleep_ms(20_000).await;
        let saved = backup(lab).await;
        api.post(&format!("deleted/{}/undelete", made["id"].as_str().unwrap()), Value::Null).await;
        api.call("PUT", "databases/lifted/expiry", json!({"expires_in_s": 86_400})).await.unwrap();
        sleep_ms(30_000).await;
        let databases = ["undeleted", "lifted"].map(|name| api.database(name));
        for database in &databases {
            database.run("CREATE TABLE t (x)").await;
        }
        for node in lab.role("page") {
            lab.kill(node);
        }
        rebuild_from(lab, &saved).await;
        scene.heal().await;
        sleep_ms(10_000).await;
        for database in &databases {
            database.run("SELECT x FROM t").await;
        }
    });
}

#[test]
fn what_is_deleted_during_a_hold_stays_in_the_trash() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("databases", json!({"name": "shop", "history_ms": 5000})).await;
        let saved = backup(lab).await;
        api.call("PATCH", "databases/shop", json!({"history_ms": 3_600_000})).await.unwrap();
        rebuild_from(lab, &saved).await;
        api.delete("shop").await;
        sleep_ms(30_000).await;
        assert_eq!(api.get("deleted").await["deleted"].as_array().unwrap().len(), 1);
    });
}

#[test]
fn a_revocation_outlives_a_bucket_and_log_disks_that_go_back_together() {
    play_without_detours(&[], async |scene| {
        let (lab, api, logs) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("log"));
        api.create("shop").await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        let saved = backup(lab).await;
        sleep_ms(3000).await;
        for node in &logs {
            lab.save_disk(*node).await;
        }
        api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        lab.empty_catalog();
        logs.iter().for_each(|node| lab.kill(*node));
        logs.iter().for_each(|node| lab.put_back_disk(*node));
        start(lab, &logs).await;
        for node in ["page", "compute", "gateway"].map(|role| lab.role(role)).concat() {
            lab.restart(node).await;
        }
        rebuild_from(lab, &saved).await;
        let revoked = api.with_token(token["token"].as_str().unwrap()).database("shop");
        assert!(revoked.script("SELECT 1").await.is_err(), "the revoked token works again");
    });
}

#[test]
fn keeping_tokens_brings_back_no_deleted_databases() {
    keep_tokens_after_a_deletion(true);
}

/// A limit of the promises. Nothing that is left has heard of the deletion.
#[test]
#[should_panic(expected = "the deleted database's token works again")]
fn nor_does_it_where_only_the_bucket_is_left() {
    keep_tokens_after_a_deletion(false);
}

fn keep_tokens_after_a_deletion(keeps_log: bool) {
    play_without_detours(if keeps_log { &[] } else { &[TAKE_OVER] }, async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        let objects = copy(lab).await;
        api.delete("shop").await;
        recover(lab, &objects, keeps_log).await;
        api.post("rebuild/accept", json!({"tokens": "keep"})).await;
        api.database("shop").run("SELECT 1").await;
        let deleted = api.with_token(token["token"].as_str().unwrap()).database("shop");
        assert!(deleted.script("SELECT 1").await.is_err(), "the deleted database's token works again");
    });
}

#[test]
fn a_rebuild_does_not_wait_for_log_nodes_of_its_backup_that_were_retired_since() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        api(lab, 0).create("shop").await;
        let saved = backup(lab).await;
        for &node in &lab.role("log")[..2] {
            lab.wipe(node);
            retire(lab, node).await;
        }
        rebuild_from(lab, &saved).await;
        assert_eq!(holds(lab).await, [true; 2], "their notes are gone");
    });
}

#[test]
fn two_recoveries_of_one_copy_share_no_cursor_and_no_number() {
    play_without_detours(&[TAKE_OVER], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        let objects = copy(lab).await;
        recover(lab, &objects, false).await;
        let (cursor, number) =
            (api.get("changes").await["cursor"].take(), api.get("rebuild").await["number"].take());
        let follow = format!("changes?cursor={}", cursor.as_str().unwrap());
        api.get(&follow).await;

        recover(lab, &objects, false).await;
        let acceptance = json!({"number": number, "tokens": "keep"});
        let answers = [
            api.call("GET", &follow, Value::Null).await,
            api.call("POST", "rebuild/accept", acceptance).await,
        ];
        assert_eq!(answers.map(|it| it.err().map(|it| it.status)), [Some(410), Some(409)]);
    });
}
