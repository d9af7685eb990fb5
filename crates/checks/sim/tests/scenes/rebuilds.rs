//! The catalog's backup, and what a rebuild makes of it and of records that never committed.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ObjectStoreExt;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::{api, keys, play_without_detours};

/// The keys of a backup that holds every change so far. A deletion waits for that, even one of nothing.
pub async fn backup(lab: &Lab) -> Vec<Key> {
    assert_eq!(api(lab, 1).call("DELETE", "databases/nothing", Value::Null).await.unwrap_err().status, 404);
    keys(lab, "catalog/backup").await
}

/// As [`rebuild`], from a store that has lost the backup's later pieces.
pub async fn rebuild_from(lab: &Lab, backup: &[Key]) {
    lab.empty_catalog();
    for key in keys(lab, "catalog/backup").await.iter().filter(|key| !backup.contains(key)) {
        lab.bucket().delete(key).await.unwrap();
    }
    rebuild(lab).await
}

/// Whether tokens are suspended, and whether deletion is held.
pub async fn holds(lab: &Lab) -> [bool; 2] {
    let rebuild = api(lab, 1).get("rebuild").await;
    ["tokens_suspended", "deletion_held"].map(|field| rebuild[field] == true)
}

/// Loses every member's disk, and returns once the catalog serves again.
pub async fn rebuild(lab: &Lab) {
    lab.empty_catalog();
    lab.set_rebuilding(true);
    for member in lab.role("catalog") {
        lab.restart(member).await;
    }
    lab.set_rebuilding(false);
    let api = api(lab, 1);
    eventually("it serves", async || api.call("GET", "databases", Value::Null).await.is_ok()).await;
}

#[test]
fn a_record_that_a_take_over_left_out_stays_out_however_often_the_catalog_is_rebuilt() {
    a_record_that_a_take_over_left_out_stays_out(0);
}

#[test]
fn it_stays_out_though_the_first_rebuild_lacks_two_log_disks() {
    a_record_that_a_take_over_left_out_stays_out(2);
}

fn a_record_that_a_take_over_left_out_stays_out(lost_disks: usize) {
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let shown = api.show("shop").await;
        let [compute, holder] = [&shown["compute"], &shown["log_nodes"][0]]
            .map(|name| lab.named(name.as_str().unwrap()).unwrap());
        let others: Vec<_> = lab.role("log").into_iter().filter(|node| *node != holder).collect();
        lab.network.cut(&[compute], &others);
        // Its client hangs up, or the gateway would send it again.
        let patience = std::time::Duration::from_millis(140);
        tokio::time::timeout(patience, shop.script("DELETE FROM t")).await.unwrap_err();
        sleep_ms(10).await;
        for node in [compute, holder] {
            lab.kill(node);
            lab.network.reset(node);
        }
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "the take-over leaves it out");
        api.evict("shop").await;
        scene.heal().await;

        for lost_disks in [lost_disks, 0, 0] {
            // A deletion waits for the backup, even one of nothing.
            api.call("DELETE", "databases/nothing", Value::Null).await.unwrap_err();
            for node in &others[..lost_disks] {
                lab.empty_catalog();
                lab.wipe(*node);
                lab.restart(*node).await;
            }
            rebuild(lab).await;
            assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "the deletion is back");
            api.evict("shop").await;
        }
    });
}

#[test]
fn a_rebuild_does_not_wait_for_log_nodes_that_were_removed_from_an_idle_cluster() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let removed = &lab.role("log")[..2];
        for node in removed {
            api.post(&format!("nodes/{}/drain", lab.names(&[*node])), Value::Null).await;
        }
        sleep_ms(5000).await;
        removed.iter().for_each(|node| lab.kill(*node));
        sleep_ms(15_000).await;
        rebuild(lab).await;
    });
}

#[test]
fn a_change_waits_for_a_slow_backup_that_moves() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        lab.store_faults(json!({"latency_ms": [5000, 5000], "error_rate": 0.0})).await;
        let change = async |second: u64| {
            sleep_ms(1000 * second).await;
            api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 9000 + second})).await.unwrap();
        };
        futures::future::join_all((0..12).map(change)).await;
    });
}

#[test]
fn a_whole_backup_needs_nobody_unless_two_log_machines_have_lost_their_notes() {
    play_without_detours(&[], async |scene| {
        let (lab, logs) = (&scene.lab, scene.lab.role("log"));
        api(lab, 0).create("shop").await;
        for (emptied, is_held) in [(&logs[..1], false), (&logs[1..3], true)] {
            backup(lab).await;
            lab.empty_catalog();
            for node in emptied {
                lab.wipe(*node);
                lab.restart(*node).await;
            }
            rebuild(lab).await;
            assert_eq!(holds(lab).await, [is_held; 2]);
            scene.heal().await;
        }
    });
}

#[test]
fn a_revocation_outlives_its_backup_and_every_log_disk_that_first_noted_it() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        let revoked = api.with_token(token["token"].as_str().unwrap()).database("shop");
        let saved = backup(lab).await;
        api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        for node in lab.role("log") {
            lab.wipe(node);
            scene.heal().await;
            sleep_ms(3000).await;
        }
        rebuild_from(lab, &saved).await;
        let refusal = api.call("POST", "rebuild/accept", json!({"tokens": "keep"})).await.unwrap_err();
        assert!(refusal.message.contains("has revoked the tokens"), "{refusal:?}");
        assert_eq!(revoked.execute("SELECT 1", &[]).await.unwrap_err().status, 401);
    });
}

/// Neither a heartbeat nor a gateway can leave a note in the leader's stead.
#[test]
fn a_change_is_noted_before_it_is_acknowledged_though_the_log_nodes_are_out_of_reach() {
    play_without_detours(&[], async |scene| {
        let (lab, api, logs) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("log"));
        api.create("shop").await;
        let saved = backup(lab).await;
        lab.network.cut(&logs, &lab.except(&logs));
        let answer = api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 9000})).await;
        lab.empty_catalog();
        lab.network.heal();
        rebuild_from(lab, &saved).await;
        match answer {
            Ok(_) => assert_eq!(holds(lab).await, [true; 2], "the change is undone unnoticed"),
            Err(failure) => assert_eq!(failure.code, "OUTCOME_UNKNOWN"),
        }
    });
}

#[test]
fn a_change_is_noted_before_it_is_acknowledged_even_on_full_log_disks() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        let saved = backup(lab).await;
        lab.role("log").into_iter().for_each(|node| lab.fill_disk(node));
        api.delete("shop").await;
        lab.cut_power(&[lab.role("catalog"), lab.role("log")].concat());
        for node in lab.role("log") {
            lab.mend_disk(node);
            lab.restart(node).await;
        }
        rebuild_from(lab, &saved).await;
        assert_eq!(holds(lab).await, [true; 2], "the deletion is undone unnoticed");
    });
}

#[test]
fn a_replica_that_is_cut_off_takes_no_token_once_a_rebuild_has_suspended_it() {
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
        let replica = api.with_token(token["token"].as_str().unwrap()).database("shop").replica(None);
        let saved = backup(lab).await;
        api.post("teams", json!({"name": "acme"})).await;
        assert_eq!(replica.value("SELECT x FROM t").await, 7);
        let side = [lab.role("compute"), vec![scene.near_gateway()]].concat();
        lab.network.cut(&side, &lab.role("catalog"));

        // A piece that is on its way would otherwise land after the later ones are deleted, and make a gap.
        lab.empty_catalog();
        sleep_ms(100).await;
        assert_eq!(replica.value("SELECT x FROM t").await, 7, "its lease outlasts the members");
        rebuild_from(lab, &saved).await;
        let read = replica.execute("SELECT x FROM t", &[]).await;
        assert!(read.is_err(), "the replica has outlived its era");
        assert_eq!(holds(lab).await, [true; 2]);
    });
}

#[test]
fn a_catalog_that_is_lost_while_pieces_overtake_each_other_has_a_whole_backup() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        for round in 0..3 {
            lab.store_faults(json!({"latency_ms": [10, 900], "error_rate": 0.1})).await;
            let create = async |number: u64| {
                sleep_ms(20 * number).await;
                let name = format!("shop-{round}-{number}");
                api.call("POST", "databases", json!({"name": name})).await.ok().map(|_| name)
            };
            let calls: FuturesUnordered<_> = (0..1000).map(create).collect();
            let made: Vec<_> = calls.filter_map(std::future::ready).take(40).collect().await;
            lab.empty_catalog();
            lab.store_faults(json!({"latency_ms": [10, 20], "error_rate": 0.0})).await;
            rebuild(lab).await;
            assert_eq!(holds(lab).await, [false; 2]);
            assert_eq!(made.len(), 40);
            for name in made {
                api.show(&name).await;
            }
            scene.heal().await;
        }
    });
}

#[test]
fn a_piece_of_the_backup_that_hangs_holds_up_no_later_change() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        lab.store_faults(json!({"latency_ms": [10, 20], "error_rate": 0.0})).await;
        api.create("first").await;
        sleep_ms(5000).await;
        // A request keeps the latency that it began with.
        lab.store_faults(json!({"latency_ms": [2500, 2500]})).await;
        let before = keys(lab, "catalog/backup").await.len();
        let overtake = async {
            sleep_ms(300).await;
            lab.store_faults(json!({"latency_ms": [10, 20]})).await;
            api.create("third").await;
        };
        tokio::join!(api.create("second"), overtake);
        assert_eq!(keys(lab, "catalog/backup").await.len(), before + 1, "the later piece holds both");
    });
}
