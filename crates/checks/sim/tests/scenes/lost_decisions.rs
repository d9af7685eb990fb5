//! A rebuild goes by what came of the calls that its backup lacks, and not by what they asked for.

use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, eventually};

use crate::forgetful_catalog::{start, until_it_serves, was_rebuilt};
use crate::old_buckets::{copy, recover};
use crate::rebuilds::{backup, rebuild_from};
use crate::slow_logs::{AWAKE, members};
use crate::{api, play_without_detours};

/// The bucket is copied before `calls`, and the operator keeps the tokens after a recovery from that copy.
fn token_of_a_branch(is_deleted: bool, calls: impl AsyncFnOnce(&Api, &Lab) + Send + 'static) {
    play_without_detours(&[], async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("main").await.run("CREATE TABLE t (x)").await;
        api.post("databases", json!({"name": "shop", "from": {"database": "main"}})).await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        let objects = copy(lab).await;
        calls(&api, lab).await;
        backup(lab).await;

        let report = recover(lab, &objects, true).await;
        api.post("rebuild/accept", json!({"tokens": "keep"})).await;
        api.database("shop").run("SELECT 1").await;
        let old = api.with_token(token["token"].as_str().unwrap()).database("shop");
        let refusal = old.script("SELECT 1").await.err().map(|it| it.status);
        assert_eq!(refusal, is_deleted.then_some(401), "{report}");
        assert_eq!(report.contains("a deletion of database shop"), is_deleted, "{report}");
    });
}

async fn reset(api: &Api) {
    api.post("databases/shop/reset", Value::Null).await;
}

/// Gives the path that undeletes it.
async fn delete(api: &Api) -> String {
    let id = api.show("shop").await["id"].take();
    api.delete("shop").await;
    format!("deleted/{}/undelete", id.as_str().unwrap())
}

#[test]
fn a_refused_undeletion_hides_no_deletion() {
    token_of_a_branch(true, async |api, _| {
        let undelete = delete(api).await;
        api.post("databases/main/rename", json!({"name": "shop"})).await;
        assert_eq!(api.call("POST", &undelete, Value::Null).await.unwrap_err().status, 409);
    });
}

#[test]
fn nor_do_resets_before_it() {
    token_of_a_branch(true, async |api, _| {
        reset(api).await;
        reset(api).await;
        delete(api).await;
    });
}

#[test]
fn an_expiry_that_has_run_out_is_a_deletion() {
    token_of_a_branch(true, async |api, _| {
        api.call("PUT", "databases/shop/expiry", json!({"expires_in_s": 1})).await.unwrap();
        eventually("it expires", async || api.call("GET", "databases/shop", Value::Null).await.is_err())
            .await;
    });
}

#[test]
fn a_branch_that_was_reset_and_undeleted_keeps_its_tokens() {
    token_of_a_branch(false, async |api, _| {
        reset(api).await;
        api.post(&delete(api).await, Value::Null).await;
        reset(api).await;
    });
}

#[test]
fn a_deletion_outlasts_log_disks_that_are_replaced_one_at_a_time() {
    token_of_a_branch(true, async |api, lab| {
        delete(api).await;
        for node in lab.role("log") {
            lab.wipe(node);
            lab.start_node(node).await;
            sleep_ms(5000).await;
            api.wait_until_healthy().await;
        }
    });
}

#[test]
fn it_outlasts_two_that_are_drained_and_replaced_together() {
    token_of_a_branch(true, async |api, lab| {
        let logs = lab.role("log");
        logs[2..].iter().for_each(|node| lab.kill(*node));
        delete(api).await;
        lab.heal().await;
        api.wait_until_healthy().await;
        for &node in &logs[..2] {
            api.post(&format!("nodes/{}/drain", lab.nodes[node].name), Value::Null).await;
            sleep_ms(1000).await;
        }
        logs[..2].iter().for_each(|node| lab.wipe(*node));
        lab.heal().await;
        sleep_ms(5000).await;
    });
}

#[test]
fn only_an_erasure_is_reported_as_one() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("erased").await;
        let erased = api.show("erased").await["id"].take();
        api.delete("erased").await;
        api.create("shop").await;
        let (undelete, saved) = (delete(&api).await, backup(lab).await);
        api.post(&undelete, Value::Null).await;
        delete(&api).await;
        api.call("DELETE", &format!("deleted/{}", erased.as_str().unwrap()), Value::Null).await.unwrap();
        lab.role("page").into_iter().for_each(|server| lab.wipe(server));
        rebuild_from(lab, &saved).await;
        let report = api.get("rebuild").await["report"].to_string();
        let names = |name| report.contains(&format!("an erasure of database {name}"));
        assert_eq!([names("erased"), names("shop")], [true, false], "{report}");
    });
}

#[test]
fn the_report_names_a_lost_import_and_a_lost_copy() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let objects = copy(lab).await;
        api.import("imported", api.export("shop").await.unwrap()).await.unwrap();
        api.post("databases", json!({"name": "copied", "from": {"database": "shop", "copy": true}})).await;
        let lost = [api.show("imported").await, api.show("copied").await];
        let report = recover(lab, &objects, true).await;
        assert!(lost.iter().all(|it| report.contains(it["id"].as_str().unwrap())), "{report}");
    });
}

#[test]
fn the_record_of_a_token_an_export_and_a_restore_outlasts_a_stalled_backup() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await.run("CREATE TABLE t (x); INSERT INTO t VALUES (7)").await;
        let saved = backup(lab).await;
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup"})).await;
        api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        api.export("shop").await.unwrap();
        api.post("databases/shop/restore", json!({"position": 1})).await;
        sleep_ms(10_000).await;
        lab.empty_catalog();
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        rebuild_from(lab, &saved).await;
        let calls = api.get("audit").await.to_string();
        assert!(["shop/tokens", "shop/file", "shop/restore"].iter().all(|it| calls.contains(it)), "{calls}");
    });
}

#[test]
fn refused_calls_stay_undone_beyond_a_gap() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let create = async |name| api.call("POST", "databases", json!({"name": name, "team": "acme"})).await;
        api.post("teams", json!({"name": "acme"})).await;
        create("shop").await.unwrap();
        let before = backup(lab).await;
        api.call("PUT", "teams/acme/quota", json!({"databases": 1})).await.unwrap();
        let gap = Vec::from_iter(backup(lab).await.into_iter().filter(|key| !before.contains(key)));
        assert_ne!(create("early").await.unwrap_err().status / 100, 5);

        // The members flush this one's verdict and restart, before the store has the call.
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup"})).await;
        create("late").await.unwrap_err();
        sleep_ms(15_000).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        scene.heal().await;

        let mut saved = backup(lab).await;
        saved.retain(|key| !gap.contains(key));
        rebuild_from(lab, &saved).await;
        assert!(api.get("rebuild").await["report"].to_string().contains("has a gap"));
        let listed = api.get("databases").await["databases"].take();
        let names = Vec::from_iter(listed.as_array().unwrap().iter().map(|it| it["name"].to_string()));
        assert_eq!(names.len(), 1, "a refused creation has taken effect: {names:?}");
    });
}

/// The bucket is copied before a commit, whose upload `replace` must not take along with the log disks.
fn a_lost_upload_is_named(replace: impl AsyncFnOnce(&Api, &Lab) + Send + 'static) {
    play_without_detours(&[AWAKE], async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t (x)").await;
        let objects = copy(lab).await;
        shop.run("INSERT INTO t VALUES (7)").await;
        replace(&api, lab).await;
        let report = recover(lab, &objects, true).await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
        assert!(report.contains("Database shop has lost commits"), "{report}");
    });
}

#[test]
fn the_note_of_an_upload_outlasts_log_disks_that_are_replaced_one_at_a_time() {
    a_lost_upload_is_named(async |api, lab| {
        copy(lab).await;
        for node in lab.role("log") {
            lab.wipe(node);
            lab.start_node(node).await;
            sleep_ms(5000).await;
            api.wait_until_healthy().await;
        }
        // What was handed on is no progress that a restarted catalog could lack.
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        assert!(!was_rebuilt(lab));
    });
}

#[test]
fn so_does_one_that_is_made_while_all_its_log_nodes_drain() {
    a_lost_upload_is_named(async |api, lab| {
        let holders = members(lab, "shop").await;
        for &node in &holders {
            api.post(&format!("nodes/{}/drain", lab.nodes[node].name), Value::Null).await;
        }
        copy(lab).await;
        holders.iter().for_each(|node| lab.wipe(*node));
        lab.heal().await;
        sleep_ms(5000).await;
    });
}

/// The catalog is lost as soon as the call has been answered.
fn the_record_outlasts_the_catalog(path: &'static str, body: Value, trace: &'static str) {
    play_without_detours(&[], async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await.run("CREATE TABLE t (x)").await;
        let saved = backup(lab).await;
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup"})).await;
        api.post(path, body).await;
        // Or else the gateway would tell the next catalog.
        lab.role("gateway").into_iter().for_each(|gateway| lab.kill(gateway));
        lab.empty_catalog();
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        start(lab, "gateway").await;
        rebuild_from(lab, &saved).await;
        let calls = api.get("audit").await.to_string();
        assert!(calls.contains(trace), "the audit log has lost the call");
    });
}

#[test]
fn the_record_of_a_drain_outlasts_a_stalled_backup() {
    the_record_outlasts_the_catalog("nodes/compute-1/drain", Value::Null, "nodes/compute-1/drain");
}

#[test]
fn that_of_a_drain_is_noted_once_the_log_nodes_are_back() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let saved = backup(lab).await;
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup"})).await;
        lab.role("log").into_iter().for_each(|node| lab.kill(node));
        api.post("nodes/compute-1/drain", Value::Null).await;
        sleep_ms(5000).await;
        start(lab, "log").await;
        sleep_ms(30_000).await;
        lab.role("gateway").into_iter().for_each(|gateway| lab.kill(gateway));
        lab.empty_catalog();
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        start(lab, "gateway").await;
        rebuild_from(lab, &saved).await;
        assert!(
            api.get("audit").await.to_string().contains("compute-1/drain"),
            "the audit log has lost the call"
        );
    });
}

#[test]
fn so_does_that_of_a_suspend() {
    the_record_outlasts_the_catalog("databases/shop/suspend", Value::Null, "databases/shop/suspend");
}

#[test]
fn so_does_that_of_a_creation() {
    the_record_outlasts_the_catalog("databases", json!({"name": "newcomer"}), "newcomer");
}

#[test]
fn so_does_that_of_a_branch() {
    the_record_outlasts_the_catalog(
        "databases",
        json!({"name": "twig", "from": {"database": "shop"}}),
        "twig",
    );
}
