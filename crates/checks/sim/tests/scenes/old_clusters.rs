//! A cluster of version 6 or 7 is raised to version 8 as it opens. Its nodes here are this release, told to claim less.

use serde_json::Value;
use tidewell_faults::lab::{self, Lab, NodeId};
use tidewell_faults::nemesis::Episode;
use tidewell_faults::scene::{Scene, commit};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_sim::{Run, defaults, start_lab};

use crate::rebuilds::{backup, rebuild};

fn play(seeds: u64, script: impl AsyncFnOnce(&Scene, u64) + Send + 'static) {
    let seed = Run::assigned().map_or(0, |(seed, _)| seed);
    tidewell_sim::scene(0..seeds, async move |dir| {
        let (older_version, episodes) = (6 + seed as u16 % 2, vec![Episode::Upgrades]);
        let options = lab::Options { power_loss: true, older_version, episodes, ..defaults() };
        let mut scene = Scene::new(start_lab(dir, &options, false).await.unwrap());
        let shop = scene.create("shop").await;
        script(&scene, seed).await;
        // The first answer of any leader shows it, so nothing was served before.
        assert_eq!(version(&scene.lab).await, 8);
        scene.heal().await;
        commit(&scene.far, &shop, 3).await;
        scene.conclude().await;
    })
}

async fn version(lab: &Lab) -> Value {
    let client = lab.session.client.through(0);
    let status = patiently(|| async { client.call("GET", "upgrade", Value::Null).await.ok() }).await;
    status.expect("the catalog answers")["cluster_version"].take()
}

async fn start_on_this_release(lab: &Lab, nodes: &[NodeId]) {
    lab.cut_power(nodes);
    for &node in nodes {
        lab.nodes[node].install(false);
        lab.start_node(node).await;
    }
}

#[test]
fn a_stopped_cluster_opens_though_its_power_is_cut_as_it_does() {
    play(8, async |Scene { lab, .. }, seed| {
        start_on_this_release(lab, &lab.all()).await;
        sleep_ms(seed * seed * 50).await;
        start_on_this_release(lab, &lab.all()).await;
    });
}

#[test]
fn it_opens_without_a_node_that_is_down_and_takes_that_one_in_later() {
    play(2, async |Scene { lab, far, databases, .. }, _| {
        // After a power cut the catalog waits for its members and log nodes, at any version.
        let late = ["gateway", "page", "compute"].map(|role| lab.role(role)[0]);
        lab.cut_power(&lab.all());
        start_on_this_release(lab, &lab.except(&late)).await;
        commit(far, &databases[0], 3).await;
        start_on_this_release(lab, &late).await;
    });
}

#[test]
fn an_old_backup_is_rebuilt_at_version_8() {
    play(2, async |Scene { lab, .. }, _| {
        backup(lab).await;
        lab.empty_catalog();
        lab.role("catalog").into_iter().for_each(|member| lab.nodes[member].install(false));
        start_on_this_release(lab, &lab.except(&lab.role("catalog"))).await;
        rebuild(lab).await;
    });
}

#[test]
fn nodes_that_are_upgraded_beside_a_running_cluster_stay_out_of_it() {
    play(2, async |Scene { lab, far, databases, .. }, _| {
        let early = [lab.role("catalog")[0], lab.role("log")[0], lab.role("compute")[0]];
        start_on_this_release(lab, &early).await;
        sleep_ms(10_000).await;
        commit(far, &databases[0], 3).await;
        assert_eq!(version(lab).await, lab.options.older_version);
        let healthy = lab.session.client.through(0).healthy().await.unwrap();
        assert!(early.iter().all(|node| !healthy.contains(&lab.nodes[*node].name)), "{healthy:?}");
        start_on_this_release(lab, &lab.all()).await;
    });
}
