//! Why a cluster doesn't go on unaided without nodes that stay down after a power cut.
//!
//! Each history here is within the promises, and leaves the nodes that answer with no trace of its last commit. So a rule
//! that goes on where the silent nodes are merely dead goes on here too. `nodes go-on` stands for any such rule.

use serde_json::Value;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::Database;

use crate::forgetful_catalog::{READ, blind_the_witnesses, forget, shop};
use crate::lost_copies::rows;
use crate::power_cuts::come_back_without;
use crate::slow_logs::{AWAKE, SMALL, members};
use crate::{api, play_without_detours};

const OPTIONS: &[&str] = &[AWAKE, "page=--upload-age-ms=600000"];

fn witnesses(lab: &Lab) -> Vec<NodeId> {
    [lab.role("compute"), lab.role("page")].concat()
}

/// Of the second row's two log nodes, one is silent. The other's disk has gone back, as have the witnesses'.
async fn hide_a_commit_on_one_log_node(lab: &Lab) -> Database {
    let shop = shop(lab).await;
    shop.run(READ).await;
    let [silent, old, late] = members(lab, "shop").await[..] else { panic!("it has three members") };
    lab.save_recent_disk(old).await;
    for node in witnesses(lab) {
        lab.save_disk(node).await;
    }
    lab.pause(late);
    shop.run(SMALL).await;
    lab.cut_power(&lab.all());
    witnesses(lab).into_iter().chain([old]).for_each(|node| lab.put_back_disk(node));
    come_back_without(lab, &[silent]).await
}

/// The second row's two log nodes are silent, and the catalog has forgotten its wake. Every log disk is sound.
async fn hide_a_wake_on_two_log_nodes(lab: &Lab) -> Database {
    let shop = shop(lab).await;
    let lagging = blind_the_witnesses(lab).await;
    shop.run(READ).await;
    let holders = members(lab, "shop").await;
    lab.pause(holders[2]);
    shop.run(SMALL).await;
    lab.cut_power(&lab.all());
    forget(lab, lagging);
    witnesses(lab).into_iter().for_each(|node| lab.wipe(node));
    come_back_without(lab, &holders[..2]).await
}

/// A member of the catalog is away, and returns to record a wake. The other two go back to when it was away. Of the second
/// row's log nodes, one is silent with that member, and the other's disk has gone back.
async fn hide_a_wake_on_one_member(lab: &Lab) -> (Database, NodeId) {
    let shop = shop(lab).await;
    for node in lab.role("log") {
        lab.save_recent_disk(node).await;
    }
    let member = blind_the_witnesses(lab).await;
    shop.run(READ).await;
    let [silent, old, late] = members(lab, "shop").await[..] else { panic!("it has three members") };
    lab.role("log").into_iter().filter(|it| ![silent, old, late].contains(it)).for_each(|it| lab.kill(it));
    lab.pause(late);
    shop.run(SMALL).await;
    lab.resume(member);
    sleep_ms(1000).await;
    lab.cut_power(&lab.all());
    forget(lab, member);
    lab.put_back_disk(old);
    witnesses(lab).into_iter().for_each(|node| lab.wipe(node));
    (come_back_without(lab, &[member, silent]).await, member)
}

async fn waiting_keeps_the_row(lab: &Lab, shop: Database) {
    sleep_ms(60_000).await;
    shop.script(READ).await.expect_err("it has gone on");
    lab.heal().await;
    assert_eq!(rows(&shop).await, 2);
}

async fn go_on(lab: &Lab) {
    sleep_ms(20_000).await;
    api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.ok();
}

#[test]
fn waiting_for_one_log_node_keeps_a_commit_that_nothing_else_shows() {
    play_without_detours(OPTIONS, async |scene| {
        waiting_keeps_the_row(&scene.lab, hide_a_commit_on_one_log_node(&scene.lab).await).await
    });
}

#[test]
fn nothing_but_the_silent_log_node_shows_that_commit() {
    play_without_detours(OPTIONS, async |scene| {
        let shop = hide_a_commit_on_one_log_node(&scene.lab).await;
        go_on(&scene.lab).await;
        assert_eq!(rows(&shop).await, 1);
    });
}

#[test]
fn waiting_for_two_log_nodes_keeps_a_wake_that_nothing_else_shows() {
    play_without_detours(OPTIONS, async |scene| {
        waiting_keeps_the_row(&scene.lab, hide_a_wake_on_two_log_nodes(&scene.lab).await).await
    });
}

#[test]
fn nothing_but_the_two_silent_log_nodes_shows_that_wake() {
    play_without_detours(OPTIONS, async |scene| {
        hide_a_wake_on_two_log_nodes(&scene.lab).await;
        go_on(&scene.lab).await;
        assert_eq!(api(&scene.lab, 0).show("shop").await["position"], 1);
    });
}

#[test]
fn waiting_for_one_member_keeps_a_wake_that_nothing_else_shows() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let (shop, member) = hide_a_wake_on_one_member(lab).await;
        sleep_ms(60_000).await;
        // The log node stays away for longer, and only this member knows that the database must wait for it.
        lab.network.join(&[member], &lab.except(&[member]));
        lab.start_node(member).await;
        waiting_keeps_the_row(lab, shop).await
    });
}

#[test]
fn nothing_but_the_silent_member_shows_that_wake() {
    play_without_detours(OPTIONS, async |scene| {
        let (shop, _) = hide_a_wake_on_one_member(&scene.lab).await;
        go_on(&scene.lab).await;
        assert_eq!(api(&scene.lab, 0).show("shop").await["state"], "idle");
        assert_eq!(rows(&shop).await, 1);
    });
}

/// A limit of the promises. The command can't tell this history from one in which it loses nothing.
#[test]
#[should_panic(expected = "going on has lost a commit")]
fn going_on_keeps_a_commit_whose_receipt_is_out_of_reach() {
    play_without_detours(OPTIONS, async |scene| {
        let shop = hide_a_commit_on_one_log_node(&scene.lab).await;
        go_on(&scene.lab).await;
        shop.script(READ).await.ok();
        scene.lab.heal().await;
        assert_eq!(rows(&shop).await, 2, "going on has lost a commit");
    });
}
