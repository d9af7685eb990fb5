//! A catalog of five goes on without one silent member unaided, even beside an old disk.

use serde_json::{Value, json};
use tidewell_faults::lab::{self, Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_sim::{defaults, start_lab};
use tidewell_testkit::eventually;

use crate::forgetful_catalog::{READ, keeps_its_commits, serves, shop, start, was_rebuilt};
use crate::power_cuts::{come_back_without, log_of};
use crate::{Scene, api};

fn play(script: impl AsyncFnOnce(Scene) + Send + 'static) {
    tidewell_sim::scene(0..3, async move |dir| {
        let roles = ["gateway", "compute", "log", "page", "catalog"];
        let node_option = roles.map(|role| format!("{role}=--no-detours")).into();
        let options = lab::Options { power_loss: true, five_members: true, node_option, ..defaults() };
        script(Scene::new(start_lab(dir, &options, false).await.unwrap())).await
    })
}

/// The leader comes first.
async fn members(lab: &Lab) -> Vec<NodeId> {
    let mut members = lab.role("catalog");
    let leader = patiently(|| lab.leader_among(&members)).await.unwrap();
    members.sort_by_key(|member| *member != leader);
    members
}

/// A drain is a change that no witness need hear of.
#[test]
fn a_change_that_only_one_sound_disk_has_outlasts_a_power_cut() {
    play(async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        let members = members(lab).await;
        lab.network.cut(&members, &lab.role("store"));
        members[3..].iter().for_each(|member| lab.pause(*member));
        lab.save_disk(members[1]).await;
        api(lab, 0).call("POST", "nodes/compute-3/drain", Value::Null).await.unwrap();
        lab.cut_power(&members);
        lab.put_back_disk(members[1]);
        members.iter().for_each(|member| lab.network.reset(*member));
        lab.network.heal();
        let shop = come_back_without(lab, &members[..1]).await;
        eventually("the catalog serves", async || serves(lab).await).await;
        let list = api(lab, 0).call("GET", "nodes", Value::Null).await.unwrap();
        let drained = list["nodes"].as_array().unwrap().iter().any(|node| node["draining"] == true);
        // A rebuild restarts the computes, which ends their drains.
        assert!(drained || was_rebuilt(lab), "the drain is lost");
        keeps_its_commits(lab, &shop).await;
        assert!(!log_of(lab, members[0]).contains("lacks a change that it had applied"));
    });
}

#[test]
fn a_dead_member_beside_two_that_lagged_needs_no_operator_and_no_rebuild() {
    play(async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        let members = members(lab).await;
        members[3..].iter().for_each(|member| lab.pause(*member));
        api(lab, 0).create("later").await;
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &members[..1]).await;
        sleep_ms(1000).await;
        assert!(serves(lab).await && !was_rebuilt(lab));
        api(lab, 0).show("later").await;
        keeps_its_commits(lab, &shop).await;
        scene.heal().await;
    });
}

#[test]
fn two_silent_members_are_waited_for_until_they_are_given_up() {
    play(async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        let members = lab.role("catalog");
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &members[..2]).await;
        sleep_ms(30_000).await;
        assert!(!serves(lab).await, "it went on, though one old disk could hide a change");
        let answer = api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.unwrap();
        assert_eq!(answer["without"], json!(["catalog-1", "catalog-2"]));
        keeps_its_commits(lab, &shop).await;
        scene.heal().await;
    });
}

/// The leader may hold an acknowledgement that the restarted member's disk has forgotten. It can't pledge without the store.
#[test]
fn a_member_that_passes_over_a_live_leader_first_ends_its_term() {
    play(async |scene| {
        let lab = &scene.lab;
        let members = members(lab).await;
        lab.network.cut(&members, &lab.role("store"));
        lab.kill(members[1]);
        lab.network.cut(&members[..1], &members[1..2]);
        lab.start_node(members[1]).await;
        let has_leapt = |member: &NodeId| log_of(lab, *member).contains("leaping to a later term");
        eventually("the others leap", async || members[2..].iter().any(has_leapt)).await;
        let is_deposed = async || log_of(lab, members[0]).contains("no longer leading the catalog");
        eventually("the leader is deposed", is_deposed).await;
        scene.heal().await;
    });
}

/// Cuts these members off from each other, so that only the remaining one reaches a majority.
async fn keep_from_leading(lab: &Lab, members: &[NodeId]) {
    (1..members.len()).for_each(|split| lab.network.cut(&members[..split], &members[split..]));
    sleep_ms(4000).await;
}

/// The others have found that they are behind, and their rebuild still waits for the store.
#[test]
fn a_member_that_was_passed_over_and_then_leads_knows_that_the_catalog_is_behind() {
    play(async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        let members = members(lab).await;
        let (others, absent) = (&members[..4], members[4]);
        lab.pause(absent);
        for member in others {
            lab.save_disk(*member).await;
        }
        api(lab, 0).create("later").await;
        lab.role("store").into_iter().for_each(|node| lab.kill(node));
        others.iter().for_each(|member| lab.put_back_disk(*member));
        lab.network.reset(absent);
        for member in others {
            lab.start_node(*member).await;
        }
        let knows = |member: &NodeId| log_of(lab, *member).contains("will be rebuilt");
        eventually("they find that they are behind", async || others.iter().any(knows)).await;
        sleep_ms(5000).await;
        lab.resume(absent);
        sleep_ms(5000).await;
        keep_from_leading(lab, others).await;
        scene.heal().await;
        let shown = api(lab, 0).call("GET", "databases/later", Value::Null).await;
        assert!(shown.is_ok(), "an acknowledged creation is lost: {shown:?}");
    });
}

/// Its log goes past theirs, but not as far as a wake that they have forgotten.
#[test]
fn a_member_that_was_passed_over_and_then_leads_first_raises_the_fence() {
    play(async |scene| {
        let lab = &scene.lab;
        let other = api(lab, 0).create("other").await;
        other.run("CREATE TABLE t (x)").await;
        api(lab, 0).evict("other").await;
        let (shop, members) = (shop(lab).await, members(lab).await);
        let (others, absent) = (&members[..4], members[4]);
        lab.network.cut(&members, &[lab.role("store"), lab.role("log")].concat());
        for member in others {
            lab.save_disk(*member).await;
        }
        other.run(READ).await;
        sleep_ms(50).await;
        lab.pause(absent);
        shop.run(READ).await;
        others.iter().for_each(|member| lab.put_back_disk(*member));
        members.iter().for_each(|member| lab.network.reset(*member));
        lab.network.heal();
        start(lab, "page").await;
        for member in others {
            lab.start_node(*member).await;
        }
        let is_in = |member: &NodeId| log_of(lab, *member).matches("caught up with the catalog").count() > 1;
        eventually("they pass the gate", async || others.iter().all(is_in)).await;
        lab.resume(absent);
        keep_from_leading(lab, others).await;
        lab.network.heal();
        keeps_its_commits(lab, &shop).await;
        let has_fenced = |member: &NodeId| log_of(lab, *member).contains("sealed the segments");
        assert!(members.iter().any(has_fenced) || was_rebuilt(lab), "the wake's writer isn't fenced");
    });
}
