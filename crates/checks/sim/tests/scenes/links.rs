//! Nodes that are only partly broken: their work soon goes on elsewhere, and operators are told which link is at fault.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_faults::lab::NodeId;
use tidewell_faults::scene::Scene;
use tidewell_faults::sleep_ms;
use tidewell_faults::workload::Database;
use tidewell_sim::{defaults, start_lab};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{api, play, play_without_detours};

const QUICK: Duration = Duration::from_millis(100);

async fn listed(scene: &Scene, node: NodeId) -> Option<Value> {
    let list = api(&scene.lab, 1).get("nodes").await;
    list["nodes"].as_array()?.iter().find(|it| it["name"] == scene.lab.nodes[node].name).cloned()
}

async fn assert_listed(scene: &Scene, node: NodeId, measure: Value, peer: &str, condition: &str) {
    let shown = listed(scene, node).await.unwrap();
    let link = json!({"peer": peer, "condition": condition});
    assert!(shown["measure"] == measure && shown["bad_links"].as_array().unwrap().contains(&link), "{shown}");
    assert_eq!(shown["healthy"], measure.is_null() || measure == "passed over", "{shown}");
}

/// Sends ten commits a second for four seconds, and gives when the last that was slow or failed came back.
async fn disturbed_for_ms(scene: &Scene, database: &Arc<Database>) -> u128 {
    let (began, mut commits) = (Instant::now(), JoinSet::new());
    for _ in 0..40 {
        let (session, database) = (scene.near.clone(), database.clone());
        commits.spawn(async move {
            let sent = Instant::now();
            let is_good = session.touch(&database).await.is_ok() && sent.elapsed() < QUICK;
            if is_good { 0 } else { began.elapsed().as_millis() }
        });
        sleep_ms(100).await;
    }
    commits.join_all().await.into_iter().max().unwrap()
}

/// A database that has been committing undisturbed, and the node that has it as `field`.
async fn busy(scene: &mut Scene, field: &str) -> (Arc<Database>, NodeId) {
    let database = scene.create("db").await;
    for _ in 0..5 {
        disturbed_for_ms(scene, &database).await;
    }
    let node = scene.serving(&database, field).await[0];
    (database, node)
}

async fn assert_moves(scene: &Scene, database: &Arc<Database>, field: &str, from: NodeId, within_ms: u128) {
    let took_ms = disturbed_for_ms(scene, database).await;
    assert!(took_ms <= within_ms, "commits were disturbed for {took_ms} ms");
    assert_ne!(scene.serving(database, field).await, [from]);
}

#[test]
fn a_compute_that_is_cut_from_the_log_is_replaced_and_the_log_nodes_are_not() {
    cut_compute_from("log", 4);
}

#[test]
fn a_compute_that_is_cut_from_one_gateway_is_replaced_and_the_gateway_is_not() {
    cut_compute_from("gateway", 1);
}

fn cut_compute_from(role: &'static str, count: usize) {
    play_without_detours(&[], async move |mut scene| {
        let (database, compute) = busy(&mut scene, "compute").await;
        let (lab, others) = (&scene.lab, scene.lab.role(role));
        lab.network.cut(&[compute], &others[..count]);
        assert_moves(&scene, &database, "compute", compute, 1000).await;
        assert_listed(&scene, compute, json!("replaced"), &lab.nodes[others[0]].name, "cut").await;
        assert_listed(&scene, others[0], Value::Null, &lab.nodes[compute].name, "cut").await;
        scene.heal().await;
        sleep_ms(30_000).await;
        assert_eq!(listed(&scene, compute).await.unwrap()["bad_links"], json!([]));
        scene.conclude().await;
    });
}

#[test]
fn a_slow_compute_is_drained() {
    play(async |mut scene| {
        let (database, compute) = busy(&mut scene, "compute").await;
        scene.lab.network.delay(compute, 100);
        assert_moves(&scene, &database, "compute", compute, 1500).await;
        // The delay is drawn afresh for each packet, so any one link may seem quick for a moment.
        let shown = listed(&scene, compute).await.unwrap();
        let slow = shown["bad_links"].as_array().unwrap().iter().filter(|link| link["condition"] == "slow");
        assert!(shown["measure"] == "drained" && shown["healthy"] == false && slow.count() >= 3, "{shown}");
        scene.heal().await;
        scene.conclude().await;
    });
}

/// Two pings in five aren't late here.
#[test]
fn a_compute_whose_packets_are_only_often_late_is_drained() {
    play(async |mut scene| {
        let (database, compute) = busy(&mut scene, "compute").await;
        let lab = &scene.lab;
        lab.network.slow_links(&[compute], &lab.except(&[compute]), 100, None);
        assert_moves(&scene, &database, "compute", compute, 1500).await;
        assert_listed(&scene, compute, json!("drained"), "log-1", "slow").await;
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_paused_compute_is_replaced_within_a_second() {
    play(async |mut scene| {
        let (database, compute) = busy(&mut scene, "compute").await;
        scene.lab.pause(compute);
        assert_moves(&scene, &database, "compute", compute, 1000).await;
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_page_server_that_is_cut_from_the_store_is_replaced() {
    cut_page_servers_from_the_store(1);
}

#[test]
fn no_page_server_is_replaced_if_all_are_cut_from_the_store() {
    cut_page_servers_from_the_store(2);
}

fn cut_page_servers_from_the_store(victims: usize) {
    play(async move |mut scene| {
        let (database, server) = busy(&mut scene, "page_server").await;
        let lab = &scene.lab;
        let cut = if victims == 1 { vec![server] } else { lab.role("page") };
        lab.network.cut(&cut, &lab.role("store"));
        assert_eq!(disturbed_for_ms(&scene, &database).await, 0);
        sleep_ms(3000).await;
        assert_eq!(scene.serving(&database, "page_server").await == [server], victims == 2);
        if victims == 1 {
            assert_listed(&scene, server, json!("replaced"), "the store", "cut").await;
            let series = r#"tidewell_bad_link{to="the store",condition="cut"}"#;
            assert_eq!(lab.metric(server, series).await, Some(1.0));
        }
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_gateway_that_is_cut_from_every_compute_costs_them_nothing() {
    play_without_detours(&[], async |mut scene| {
        let (database, compute) = busy(&mut scene, "compute").await;
        let (lab, path) = (scene.lab.clone(), format!("databases/{}", database.name));
        let term = api(&lab, 1).get(&path).await["term"].clone();
        lab.network.cut(&[scene.near_gateway()], &lab.role("compute"));
        let (session, wanted) = (scene.near.clone(), database.clone());
        let stuck = tokio::spawn(async move { drop(session.touch(&wanted).await) });
        sleep_ms(5000).await;
        assert_listed(&scene, scene.near_gateway(), json!("replaced"), &lab.nodes[compute].name, "cut").await;
        assert!(term.is_u64() && api(&lab, 1).get(&path).await["term"] == term);
        scene.heal().await;
        stuck.await.unwrap();
        scene.conclude().await;
    });
}

#[test]
fn a_link_that_takes_a_detour_is_listed_and_moves_nothing() {
    tidewell_sim::scene(0..2, async |dir| {
        let mut scene = Scene::new(start_lab(dir, &defaults(), false).await.unwrap());
        let (database, compute) = busy(&mut scene, "compute").await;
        scene.lab.network.cut(&[compute], &[scene.near_gateway()]);
        disturbed_for_ms(&scene, &database).await;
        assert_eq!(scene.serving(&database, "compute").await, [compute]);
        assert_listed(&scene, compute, json!("passed over"), "gateway-1", "detoured").await;
        scene.heal().await;
        sleep_ms(5000).await;
        assert_eq!(listed(&scene, compute).await.unwrap()["bad_links"], json!([]));
        scene.conclude().await;
    });
}

#[test]
fn a_node_leaves_the_list_once_it_is_retired_and_has_stopped() {
    play(async |scene| {
        let compute = scene.lab.role("compute")[0];
        api(&scene.lab, 1).post("nodes/compute-1/retire", json!({})).await;
        assert_eq!(listed(&scene, compute).await.unwrap()["retired"], true);
        scene.lab.wipe(compute);
        assert_eq!(listed(&scene, compute).await, None);
        // On another disk, it is back.
        scene.heal().await;
        scene.conclude().await;
    });
}
