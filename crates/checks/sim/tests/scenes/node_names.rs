//! A disk has one name for life, a retired disk never serves, and the operator is told who is missing.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId, Signal};
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::copied_disks::start_copy;
use crate::lost_copies::start;
use crate::rebuilds::{backup, holds, rebuild};
use crate::slow_logs::{AWAKE, members};
use crate::{api, play_without_detours};

pub async fn retire(lab: &Lab, node: NodeId) {
    let (api, path) = (api(lab, 0), format!("nodes/{}/retire", lab.nodes[node].present_name()));
    eventually("it is retired", async || api.call("POST", &path, Value::Null).await.is_ok()).await;
}

#[test]
fn log_disks_keep_their_names_on_renamed_hosts() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let nodes = ["log", "compute", "page"].map(|role| lab.role(role)).concat();
        nodes.iter().for_each(|node| lab.kill(*node));
        lab.role("log").into_iter().for_each(|node| lab.nodes[node].rename());
        start(lab, &nodes).await;
        sleep_ms(5000).await;
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]));
    });
}

/// The release before ignores the folder's name, and takes the one in its options.
#[test]
fn a_disk_keeps_a_name_that_it_took_after_going_back() {
    play_without_detours(&[], async |scene| {
        let (lab, api, node) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("log")[0]);
        let file = lab.dir.join(format!("{0}.volume/{0}/name", lab.nodes[node].name));
        lab.kill(node);
        retire(lab, node).await;
        let first = std::fs::read(&file).unwrap();
        std::fs::remove_file(&file).unwrap();
        lab.nodes[node].rename();
        let name = lab.nodes[node].present_name();
        for _ in 0..2 {
            lab.start_node(node).await;
            sleep_ms(10_000).await;
            assert!(api.healthy(Some(&name)).await, "it has gone back to its retired name");
            lab.kill(node);
            std::fs::write(&file, &first).unwrap();
        }
    });
}

#[test]
fn a_rebuild_reads_a_replacement_and_not_the_retired_disk_of_its_name() {
    play_without_detours(&[], async |scene| {
        let (lab, api, logs) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("log"));
        api.create("shop").await;
        lab.save_disk(logs[0]).await;
        lab.wipe(logs[0]);
        retire(lab, logs[0]).await;
        scene.heal().await;
        backup(lab).await;
        let nodes = api.get("nodes").await["nodes"].take();
        let members = nodes.as_array().unwrap().iter().filter(|node| node["role"] == "catalog");
        let members = Vec::from_iter(members.map(|node| node["address"].as_str().unwrap().to_owned()));

        lab.empty_catalog();
        lab.wipe(logs[1]);
        lab.start_node(logs[1]).await;
        lab.pause(logs[0]);
        let retired = start_copy(lab, logs[0], &members);
        let late = async {
            sleep_ms(15_000).await;
            lab.resume(logs[0]);
        };
        tokio::join!(rebuild(lab), late);
        assert_eq!(holds(lab).await, [false; 2], "the replacement is unread");
        retired.kill(Signal::SIGKILL as i32);
    });
}

#[test]
fn a_node_that_starts_on_a_retired_disk_comes_back_as_a_new_one() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        for node in ["log", "compute", "page", "gateway"].map(|role| lab.role(role)[1]) {
            lab.kill(node);
            retire(lab, node).await;
            lab.start_node(node).await;
            eventually("it serves", async || api.healthy(Some(&lab.nodes[node].name)).await).await;
        }
    });
}

#[test]
fn retired_log_disks_that_are_put_back_vouch_for_an_empty_segment() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        api.evict("shop").await;
        sleep_ms(15_000).await;
        shop.run("SELECT x FROM t").await;
        sleep_ms(5000).await;
        let (two, computes) = (&members(lab, "shop").await[..2], lab.role("compute"));
        two.iter().chain(&computes).for_each(|node| lab.kill(*node));
        start(lab, &computes).await;
        sleep_ms(3000).await;
        for node in two {
            retire(lab, *node).await;
        }
        // No take-over can ask them before they have heard that they are retired.
        computes.iter().for_each(|node| lab.kill(*node));
        start(lab, two).await;
        sleep_ms(30_000).await;
        start(lab, &computes).await;
        // The next segment needs a third log node that isn't retired.
        sleep_ms(10_000).await;
        lab.wipe(two[1]);
        lab.restart(two[1]).await;

        eventually("it serves", async || shop.script("SELECT x FROM t").await.is_ok()).await;
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]));
        for node in two {
            eventually("it is as new", async || api.healthy(Some(&lab.nodes[*node].name)).await).await;
        }
    });
}

#[test]
fn the_nodes_are_listed_while_a_rebuild_waits_for_them() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        backup(lab).await;
        lab.empty_catalog();
        let late = &lab.role("log")[..2];
        late.iter().for_each(|node| lab.kill(*node));
        let look = async {
            sleep_ms(30_000).await;
            let nodes = api.get("nodes").await["nodes"].take();
            let logs = nodes.as_array().unwrap().iter().filter(|node| node["role"] == "log");
            assert_eq!(logs.filter(|node| node["alive"] == false).count(), 2, "{nodes}");
            start(lab, late).await;
        };
        tokio::join!(rebuild(lab), look);
    });
}

#[test]
fn going_on_does_not_succeed_while_no_database_can_wake() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        lab.role("log")[2..].iter().for_each(|node| lab.kill(*node));
        sleep_ms(10_000).await;
        let refusal = api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.unwrap_err();
        assert!(refusal.status == 409 && refusal.message.contains("three machines"), "{refusal:?}");
    });
}

/// Replaces the first of four log nodes, after the `fault` has hit the last few. It must wait until so many are `retired`.
fn a_new_log_node_waits(faulty: usize, retired: usize, fault: fn(&Lab, NodeId)) {
    play_without_detours(&[], async move |scene| {
        let (lab, api, logs) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("log"));
        lab.wipe(logs[0]);
        retire(lab, logs[0]).await;
        logs.iter().rev().take(faulty).for_each(|node| fault(lab, *node));
        lab.nodes[logs[0]].rename();
        lab.start_node(logs[0]).await;
        for node in logs.iter().rev().take(retired) {
            sleep_ms(30_000).await;
            assert_eq!(crate::arrivals::listed(lab, logs[0]).await["alive"], false, "too few know of it");
            retire(lab, *node).await;
        }
        let name = lab.nodes[logs[0]].present_name();
        eventually("it takes work", async || api.healthy(Some(&name)).await).await;
    });
}

#[test]
fn one_hung_log_disk_keeps_out_no_new_node() {
    a_new_log_node_waits(1, 0, Lab::stall_disk);
}

#[test]
fn two_hung_log_disks_of_three_keep_a_new_node_out_until_one_is_retired() {
    a_new_log_node_waits(2, 1, Lab::stall_disk);
}

#[test]
fn a_new_log_node_joins_once_all_hung_disks_are_retired() {
    a_new_log_node_waits(3, 3, Lab::stall_disk);
}

#[test]
fn a_new_log_node_joins_once_all_dead_ones_are_retired() {
    a_new_log_node_waits(3, 3, Lab::kill);
}
