//! The catalog restarts beside the segment of a wake that it hasn't recorded, and two log machines are silent.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Database;
use tokio::time::{Duration, timeout};

use crate::forgetful_catalog::{
    READ, blind_the_witnesses, forget, keeps_its_commits, serves, shop, was_rebuilt,
};
use crate::lost_copies::rows;
use crate::lost_uploads::{back_up, rebuild};
use crate::power_cuts::come_back_without;
use crate::slow_logs::{AWAKE, SMALL, members};
use crate::{api, play_without_detours};

const OPTIONS: &[&str] = &[AWAKE, "page=--upload-age-ms=600000"];

async fn only_the_shop_waits(lab: &Lab, silent: &[NodeId]) -> Database {
    for role in ["catalog", "gateway", "compute", "page"] {
        lab.role(role).into_iter().for_each(|node| lab.kill(node));
    }
    lab.network.heal();
    let (shop, api) = (come_back_without(lab, silent).await, api(lab, 0));
    sleep_ms(20_000).await;
    api.call("POST", "nodes/go-on", Value::Null).await.ok();
    assert!(serves(lab).await, "the whole catalog waits");
    for side in [&shop, &shop.replica(None)] {
        let said = side.script(READ).await.expect_err("it serves").message;
        assert!(said.contains(&lab.nodes[silent[0]].name), "{said}");
    }
    let patience = Duration::from_secs(30);
    let branch = api.call("POST", "databases", json!({"name": "twig", "from": {"database": "shop"}}));
    assert!(timeout(patience, branch).await.ok().is_none_or(|it| it.expect_err("it branches").status == 503));
    assert!(!matches!(timeout(patience, api.export("shop")).await, Ok(Ok(_))), "it is exported");
    shop
}

/// Gives two log nodes that could have been its other members.
async fn begin_a_wake(lab: &Lab) -> Vec<NodeId> {
    let (shop, logs) = (shop(lab).await, lab.role("log"));
    lab.network.cut(&lab.role("compute"), &[&logs[1..], &lab.role("catalog")].concat());
    timeout(Duration::from_millis(800), shop.script(READ)).await.expect_err("its wake has ended");
    assert!(lab.metric(logs[0], "tidewell_log_segments").await >= Some(1.0));
    // Or the cut's end could hand a second log node the `Open`, and two that are sealed settle the wake.
    lab.role("compute").into_iter().for_each(|node| lab.kill(node));
    logs[1..].iter().for_each(|node| lab.network.reset(*node));
    logs[2..].to_vec()
}

/// Gives the two log nodes that have its commit.
async fn forget_a_wake(lab: &Lab) -> Vec<NodeId> {
    let shop = shop(lab).await;
    let lagging = blind_the_witnesses(lab).await;
    shop.run(READ).await;
    let holders = members(lab, "shop").await;
    lab.network.cut(&lab.role("compute"), &holders[2..]);
    shop.run(SMALL).await;
    lab.role("compute").into_iter().for_each(|node| lab.kill(node));
    lab.network.reset(holders[2]);
    forget(lab, lagging);
    holders[..2].to_vec()
}

#[test]
fn only_the_database_that_was_waking_waits_for_two_silent_log_nodes() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let shop = only_the_shop_waits(lab, &begin_a_wake(lab).await).await;
        lab.heal().await;
        keeps_its_commits(lab, &shop).await;
        assert!(!was_rebuilt(lab));
    });
}

#[test]
fn a_forgotten_wake_that_waits_alone_keeps_its_commit_through_another_restart() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, silent) = (&scene.lab, forget_a_wake(&scene.lab).await);
        only_the_shop_waits(lab, &silent).await;
        let shop = only_the_shop_waits(lab, &silent).await;
        lab.heal().await;
        assert_eq!(rows(&shop).await, 2);
    });
}

#[test]
fn a_wake_that_waits_alone_keeps_its_commits_through_a_rebuild() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let is_forgotten = tidewell_sim::Run::assigned().is_some_and(|(seed, _)| seed % 2 == 0);
        let silent = if is_forgotten { forget_a_wake(lab).await } else { begin_a_wake(lab).await };
        let shop = only_the_shop_waits(lab, &silent).await;
        back_up(&api(lab, 0)).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        lab.network.heal();
        rebuild(lab, &lab.role("catalog")).await;
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1 + u64::from(is_forgotten));
    });
}

#[test]
fn a_log_node_takes_no_commit_while_the_catalog_could_forget_that_it_is_back() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, api, catalog) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("catalog"));
        let [returner, other, late, spare] = lab.role("log")[..] else { panic!("there are four") };
        let shop = shop(lab).await;
        api.post("nodes/log-1/drain", Value::Null).await;
        sleep_ms(30_000).await;
        [returner, spare].into_iter().for_each(|node| lab.kill(node));
        sleep_ms(5000).await;
        let lagging = blind_the_witnesses(lab).await;
        lab.network.join(&catalog, &[returner]);
        lab.start_node(returner).await;
        let commit = async {
            shop.script(READ).await?;
            lab.pause(late);
            shop.script(SMALL).await
        };
        let has_committed = matches!(timeout(Duration::from_secs(3), commit).await, Ok(Ok(_)));
        lab.cut_power(&lab.except(&[spare]));
        forget(lab, lagging);
        let shop = come_back_without(lab, &[returner, other]).await;
        sleep_ms(30_000).await;
        lab.network.join(&[other], &lab.except(&[other, returner]));
        lab.start_node(other).await;
        shop.script(READ).await.ok();
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1 + u64::from(has_committed), "a commit is lost");
    });
}

/// Drains and stops these log nodes, and kills the last. The members' disks are saved, and their backup ends here.
async fn stop_before_a_return(lab: &Lab, returners: &[NodeId]) {
    for node in returners {
        api(lab, 0).post(&format!("nodes/{}/drain", lab.nodes[*node].name), Value::Null).await;
    }
    sleep_ms(30_000).await;
    returners.iter().chain(lab.role("log").last()).for_each(|node| lab.kill(*node));
    sleep_ms(5000).await;
    for member in lab.role("catalog") {
        lab.save_disk(member).await;
    }
    lab.network.cut(&lab.role("catalog"), &lab.role("store"));
}

/// Tries a commit without the `paused` log node. The members' disks then go back, and those that are `late` stay down.
async fn commit_and_forget(lab: &Lab, shop: &Database, paused: NodeId, late: &[NodeId]) {
    let commit = async {
        shop.script(READ).await?;
        lab.pause(paused);
        shop.script(SMALL).await
    };
    let has_committed = matches!(timeout(Duration::from_secs(3), commit).await, Ok(Ok(_)));
    lab.cut_power(&lab.except(&lab.role("log")[3..]));
    lab.role("catalog").into_iter().for_each(|member| lab.put_back_disk(member));
    lab.network.heal();
    let shop = come_back_without(lab, late).await;
    sleep_ms(30_000).await;
    let last = *late.last().unwrap();
    lab.network.join(&[last], &lab.except(late));
    lab.start_node(last).await;
    shop.script(READ).await.ok();
    lab.heal().await;
    assert_eq!(rows(&shop).await, 1 + u64::from(has_committed), "a commit is lost");
}

#[test]
fn nor_does_it_once_the_leader_that_held_it_back_is_gone() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, catalog) = (&scene.lab, scene.lab.role("catalog"));
        let [returner, other, third, _] = lab.role("log")[..] else { panic!("there are four") };
        let shop = shop(lab).await;
        stop_before_a_return(lab, &[returner]).await;
        let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
        lab.network.cut(&catalog, &[other, third]);
        lab.start_node(returner).await;
        sleep_ms(300).await;
        lab.kill(leader);
        commit_and_forget(lab, &shop, third, &[returner, other]).await;
    });
}

/// The one machine that could note their return is the one that a restarted catalog may do without.
#[test]
fn nor_do_two_that_come_back_beside_a_single_log_machine() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let [first, second, single, _] = lab.role("log")[..] else { panic!("there are four") };
        let shop = shop(lab).await;
        stop_before_a_return(lab, &[first, second]).await;
        for node in [first, second] {
            lab.start_node(node).await;
        }
        sleep_ms(1000).await;
        commit_and_forget(lab, &shop, single, &[first, second, single]).await;
    });
}
