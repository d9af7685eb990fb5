//! Log nodes join, return and are drained while the store refuses uploads. The catalog is then lost, and some of them are late.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::eventually;
use tokio::time::{Duration, timeout};

use crate::forgetful_catalog::{READ, serves, shop, until_it_serves};
use crate::lost_copies::rows;
use crate::slow_logs::{AWAKE, SMALL};
use crate::{api, play_without_detours};

const OPTIONS: &[&str] = &[AWAKE, "page=--upload-age-ms=600000"];

async fn refuse_uploads(lab: &Lab) {
    lab.store_faults(json!({"put_error_rate": 1.0})).await;
}

async fn take_uploads(lab: &Lab) {
    lab.store_faults(json!({"put_error_rate": 0.0})).await;
}

async fn set_draining(lab: &Lab, node: NodeId, is_draining: bool) {
    let path = format!("nodes/{}/drain", lab.nodes[node].present_name());
    api(lab, 0).call(if is_draining { "POST" } else { "DELETE" }, &path, Value::Null).await.unwrap();
}

pub async fn listed(lab: &Lab, node: NodeId) -> Value {
    let (all, name) = (api(lab, 0).get("nodes").await, lab.nodes[node].present_name());
    all["nodes"].as_array().unwrap().iter().find(|it| it["name"] == name).cloned().unwrap_or_default()
}

async fn drain_to_the_end(lab: &Lab, node: NodeId) {
    set_draining(lab, node, true).await;
    eventually("its drain ends", async || listed(lab, node).await["databases"] == 0).await;
}

async fn change_leader(lab: &Lab) {
    let catalog = lab.role("catalog");
    lab.restart(patiently(|| lab.leader_among(&catalog)).await.unwrap()).await;
    until_it_serves(lab).await;
}

/// Two of four log nodes leave, and a third dies. The two come back while uploads fail, and a commit is tried on them alone.
fn a_rebuild_misses_no_commit(are_retired: bool, come_back: impl AsyncFn(&Lab, NodeId) + Send + 'static) {
    play_without_detours(OPTIONS, async move |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let [first, second, dead, paused] = lab.role("log")[..] else { panic!("there are four") };
        for node in [first, second] {
            drain_to_the_end(lab, node).await;
        }
        [first, second, dead].into_iter().for_each(|node| lab.kill(node));
        for node in [first, second].into_iter().filter(|_| are_retired) {
            crate::node_names::retire(lab, node).await;
        }
        sleep_ms(5000).await;
        refuse_uploads(lab).await;
        for node in [first, second] {
            come_back(lab, node).await;
        }
        sleep_ms(2000).await;
        let commit = async {
            shop.script(READ).await?;
            lab.pause(paused);
            shop.script(SMALL).await
        };
        let has_committed = matches!(timeout(Duration::from_secs(8), commit).await, Ok(Ok(_)));
        let late = [first, second, paused, lab.role("store")[0]];
        lab.except(&late[3..]).into_iter().for_each(|node| lab.kill(node));
        take_uploads(lab).await;
        lab.empty_catalog();
        lab.set_rebuilding(true);
        for node in lab.except(&late) {
            lab.start_node(node).await;
        }
        sleep_ms(30_000).await;
        lab.set_rebuilding(false);
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1 + u64::from(has_committed), "a commit is lost");
    });
}

#[test]
fn a_rebuild_misses_no_commit_of_log_nodes_that_have_returned() {
    a_rebuild_misses_no_commit(false, async |lab, node| lab.start_node(node).await);
}

#[test]
fn nor_of_those_that_were_undrained_before_they_returned() {
    a_rebuild_misses_no_commit(false, async |lab, node| {
        set_draining(lab, node, false).await;
        lab.start_node(node).await;
    });
}

#[test]
fn nor_of_those_that_have_joined() {
    a_rebuild_misses_no_commit(true, async |lab, node| {
        lab.wipe(node);
        lab.nodes[node].rename();
        lab.start_node(node).await;
    });
}

#[test]
fn only_a_log_node_that_has_left_waits_for_the_store_and_does_so_under_any_leader() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let [left, restarted, ..] = lab.role("log")[..] else { panic!("there are four") };
        drain_to_the_end(lab, left).await;
        [left, restarted].into_iter().for_each(|node| lab.kill(node));
        sleep_ms(5000).await;
        refuse_uploads(lab).await;
        lab.start_node(left).await;
        sleep_ms(2000).await;
        change_leader(lab).await;
        lab.start_node(restarted).await;
        sleep_ms(10_000).await;
        assert_eq!(listed(lab, restarted).await["alive"], true);
        assert_eq!(listed(lab, left).await["alive"], false);
        take_uploads(lab).await;
        eventually("it takes work", async || listed(lab, left).await["healthy"] == true).await;
    });
}

#[test]
fn a_log_node_that_never_left_is_undrained_by_a_new_leader_without_the_store() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, node) = (&scene.lab, scene.lab.role("log")[0]);
        drain_to_the_end(lab, node).await;
        refuse_uploads(lab).await;
        change_leader(lab).await;
        crate::forgetful_catalog::start(lab, "compute").await;
        api(lab, 0).create("shop").await;
        set_draining(lab, node, false).await;
        assert_eq!(listed(lab, node).await["draining"], false);
    });
}

#[test]
fn a_drain_ends_only_once_the_backup_has_the_creations_that_its_node_keeps() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, logs) = (&scene.lab, scene.lab.role("log"));
        refuse_uploads(lab).await;
        api(lab, 0).create("shop").await;
        for node in &logs {
            set_draining(lab, *node, true).await;
        }
        sleep_ms(30_000).await;
        let mut keepers = 0;
        for node in &logs {
            keepers += u64::from(listed(lab, *node).await["databases"] != 0);
        }
        assert!(keepers >= 2, "only {keepers} of the nodes that keep its row may not be stopped");
        let created = api(lab, 0).call("POST", "databases", json!({"name": "late"})).await;
        assert!(created.is_err(), "draining nodes have taken another row");
        take_uploads(lab).await;
        for node in &logs {
            eventually("its drain ends", async || listed(lab, *node).await["databases"] == 0).await;
        }
    });
}

/// Two log nodes come back beside one that runs, and take a commit if they may. The catalog then restarts on disks from
/// before that, with the store down and those three silent. `is_dead_retired` leaves that one as the only log machine.
fn old_disks_miss_no_commit(is_dead_retired: bool) {
    play_without_detours(OPTIONS, async move |scene| {
        let (lab, shop, catalog) = (&scene.lab, shop(&scene.lab).await, scene.lab.role("catalog"));
        let [first, second, dead, lone] = lab.role("log")[..] else { panic!("there are four") };
        for node in [first, second] {
            drain_to_the_end(lab, node).await;
            lab.kill(node);
        }
        lab.kill(dead);
        if is_dead_retired {
            crate::node_names::retire(lab, dead).await;
        }
        sleep_ms(8000).await;
        for member in &catalog {
            lab.save_disk(*member).await;
        }
        for node in [first, second] {
            lab.start_node(node).await;
            api(lab, 0)
                .call("DELETE", &format!("nodes/{}/drain", lab.nodes[node].name), Value::Null)
                .await
                .ok();
        }
        let has_committed = matches!(timeout(Duration::from_secs(20), shop.script(SMALL)).await, Ok(Ok(_)));
        assert!(has_committed || !is_dead_retired, "a retired node keeps others from joining");
        let store = lab.role("store")[0];
        lab.except(&[store]).into_iter().for_each(|node| lab.kill(node));
        catalog.iter().for_each(|member| lab.put_back_disk(*member));
        lab.store_faults(json!({"error_rate": 1.0})).await;
        let mut silent = vec![first, second, lone];
        silent.extend(is_dead_retired.then_some(dead));
        for node in lab.except(&silent) {
            lab.start_node(node).await;
        }
        sleep_ms(120_000).await;
        assert!(!(has_committed && serves(lab).await), "the catalog has passed over every copy of a commit");
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1 + u64::from(has_committed), "a commit is lost");
    });
}

#[test]
fn old_disks_miss_no_commit_of_log_nodes_that_join_while_another_is_down() {
    old_disks_miss_no_commit(false);
}

#[test]
fn nor_of_those_that_join_a_lone_log_machine() {
    old_disks_miss_no_commit(true);
}
