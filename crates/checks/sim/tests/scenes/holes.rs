//! Commits that no log node has any longer stop their database, until a disk is back or an operator accepts the loss.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, Failure, eventually};
use tokio::time::timeout;

use crate::lost_copies::{commit_to_two, rows, start};
use crate::lost_uploads::{back_up, rebuild};
use crate::slow_logs::{AWAKE, SMALL, create, members, stop_uploads};
use crate::two_histories::go_on;
use crate::{api, play_with, play_without_detours};

pub async fn accept_loss(lab: &Lab) -> Result<Value, Failure> {
    api(lab, 0).call("POST", "databases/shop/accept-loss", json!({})).await
}

/// Commits three rows to all of a segment's members and ten to two, which it gives, and closes it with none uploaded.
pub async fn close_segment(lab: &Lab) -> (Database, Vec<NodeId>) {
    let (api, shop) = (api(lab, 0), create(lab, "shop").await);
    stop_uploads(lab).await;
    for _ in 0..3 {
        shop.run(SMALL).await;
    }
    let two = commit_to_two(lab, &shop, Lab::kill).await;
    // Its suspend waits for an upload, which can't be made.
    timeout(Duration::from_secs(3), api.call("POST", "databases/shop/suspend", json!({}))).await.ok();
    assert_eq!(api.show("shop").await["state"], "suspending");
    (shop, two)
}

pub async fn until_stopped(lab: &Lab, shop: &Database) {
    let api = api(lab, 0);
    eventually("it is stopped", async || {
        let shown = api.show("shop").await;
        shown["loss"] == "commit" && shown["compute"].is_null()
    })
    .await;
    for side in [shop, &shop.replica(None)] {
        let refusal = side.execute("SELECT count(*) FROM t", &[]).await.expect_err("it serves");
        assert!(refusal.code == "DAMAGED" && refusal.message.contains("accept-loss shop"), "{refusal:?}");
    }
}

/// It has these rows, takes another, and has them all in the store. No log node misses anything.
async fn goes_on_with(lab: &Lab, shop: &Database, count: u64) {
    assert_eq!(rows(shop).await, count);
    assert_eq!(shop.run(SMALL).await, count + 2);
    let api = api(lab, 0);
    api.evict("shop").await;
    assert_eq!((rows(shop).await, &api.show("shop").await["loss"]), (json!(count + 1), &Value::Null));
    assert_eq!(accept_loss(lab).await.unwrap()["accepted"], false);
}

#[test]
fn commits_that_two_old_disks_lose_from_a_closed_segment_are_reported() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = close_segment(lab).await;
        [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        lab.heal().await;
        shop.execute(SMALL, &[]).await.ok();
        until_stopped(lab, &shop).await;
        sleep_ms(60_000).await;
        until_stopped(lab, &shop).await;
        let suspend = api(lab, 0).call("POST", "databases/shop/suspend", json!({})).await;
        assert_eq!(suspend.unwrap_err().code, "DAMAGED");

        let answer = accept_loss(lab).await.unwrap();
        assert_eq!((&answer["accepted"], &answer["position"]), (&json!(true), &json!(4)));
        goes_on_with(lab, &shop, 3).await;
        api(lab, 0).wait_until_healthy().await;
    });
}

async fn takes_no_commit(lab: &Lab, shop: &Database, holder: NodeId) {
    let refusal = shop.execute(SMALL, &[]).await.expect_err("it has committed above a hole");
    assert!(refusal.status == 503 && refusal.message.contains(&lab.nodes[holder].name), "{refusal:?}");
}

#[test]
fn a_writer_over_a_hole_commits_nothing_and_is_stopped() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = close_segment(lab).await;
        [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        start(lab, &lab.role("log")).await;
        // No page server is there to find the hole yet, and the compute has kept its pages.
        assert_eq!(rows(&shop).await, 13);
        takes_no_commit(lab, &shop, two[0]).await;
        lab.heal().await;
        until_stopped(lab, &shop).await;
        accept_loss(lab).await.unwrap();
        goes_on_with(lab, &shop, 3).await;
    });
}

#[test]
fn a_writer_waits_while_the_last_holder_of_a_closed_segment_is_dead() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = close_segment(lab).await;
        // So that nothing is copied.
        lab.network.cut(&lab.role("log"), &two);
        start(lab, &lab.role("log")).await;
        assert_eq!(rows(&shop).await, 13);
        shop.run(SMALL).await;
        sleep_ms(500).await;
        two.iter().for_each(|node| lab.kill(*node));
        lab.network.heal();
        lab.put_back_disk(two[1]);
        start(lab, &lab.except(&two[..1])).await;
        sleep_ms(10_000).await;
        takes_no_commit(lab, &shop, two[0]).await;
        lab.heal().await;
        goes_on_with(lab, &shop, 14).await;
    });
}

/// Wakes the database on a segment that leaves out one of the two log nodes with its closed one, and gives those two.
async fn wake_above_two_copies(lab: &Lab) -> (Database, Vec<NodeId>) {
    let (shop, two) = close_segment(lab).await;
    // So that nothing is copied.
    lab.network.cut(&lab.role("log"), &two);
    lab.network.cut(&lab.role("compute"), &two[..1]);
    start(lab, &lab.role("log")).await;
    assert_eq!(rows(&shop).await, 13);
    (shop, two)
}

/// A limit of the promises. The disks may as well go just after the answer, so no look before it could help.
#[test]
#[should_panic(expected = "it has committed above a hole")]
fn a_writer_commits_nothing_above_a_hole_that_it_has_yet_to_hear_of() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = wake_above_two_copies(lab).await;
        lab.role("page").into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        takes_no_commit(lab, &shop, two[0]).await;
    });
}

/// Up to the answer, this is a history with no loss at all.
#[test]
fn an_accepted_hole_also_takes_a_commit_that_was_answered_before_it_opened() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = wake_above_two_copies(lab).await;
        shop.run(SMALL).await;
        lab.role("page").into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        lab.heal().await;
        until_stopped(lab, &shop).await;
        accept_loss(lab).await.unwrap();
        goes_on_with(lab, &shop, 3).await;
    });
}

#[test]
fn a_hole_waits_for_a_silent_holder_and_mends_if_a_retired_one_returns() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, two) = close_segment(lab).await;
        [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        lab.put_back_disk(two[0]);
        start(lab, &lab.except(&two[1..])).await;
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        sleep_ms(60_000).await;
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], false);

        api.post(&format!("nodes/{}/retire", lab.nodes[two[1]].name), json!({})).await;
        until_stopped(lab, &shop).await;
        lab.start_node(two[1]).await;
        goes_on_with(lab, &shop, 13).await;
    });
}

#[test]
fn a_rewind_waits_for_the_upload_of_a_closed_segment_that_only_the_page_server_has() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = close_segment(lab).await;
        two.iter().for_each(|node| lab.kill(*node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        start(lab, &lab.role("log")).await;
        assert_eq!(rows(&shop).await, 13);
        let nodes = [lab.role("log"), lab.role("compute")].concat();
        lab.cut_power(&nodes);
        start(lab, &nodes).await;
        sleep_ms(20_000).await;
        lab.heal().await;
        goes_on_with(lab, &shop, 13).await;
    });
}

#[test]
fn a_take_over_without_two_of_its_disks_waits_until_that_is_accepted() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        stop_uploads(lab).await;
        shop.run(SMALL).await;
        // The commit has waited for two members, and the third must have it too.
        for member in members(lab, "shop").await {
            eventually("it has synced both commits", async || {
                lab.metric(member, "tidewell_log_appends_total").await >= Some(2.0)
                    && lab.metric(member, "tidewell_log_unsynced_bytes").await == Some(0.0)
            })
            .await;
        }
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        [lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.wipe(*node));
        lab.heal().await;
        sleep_ms(60_000).await;
        let refusal = shop.execute("SELECT 1", &[]).await.expect_err("it serves");
        assert!(refusal.status == 503 && refusal.message.contains("accept-loss shop"), "{refusal:?}");
        assert_eq!(api(lab, 0).get("databases").await["databases"][0]["loss"], "disks");

        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], true);
        goes_on_with(lab, &shop, 1).await;
    });
}

#[test]
fn a_take_over_without_two_of_its_disks_waits_however_little_the_third_has() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        stop_uploads(lab).await;
        sleep_ms(100).await;
        lab.pause(members(lab, "shop").await[2]);
        shop.run(SMALL).await;
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        [lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.wipe(*node));
        lab.heal().await;
        sleep_ms(60_000).await;
        shop.execute("SELECT 1", &[]).await.expect_err("it serves");
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], true);
        goes_on_with(lab, &shop, 0).await;
    });
}

#[test]
fn a_log_node_that_returns_with_commits_past_a_rewind_reports_them() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        [two.clone(), lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|it| lab.kill(it));
        lab.put_back_disk(two[0]);
        start(lab, &lab.except(&two[1..])).await;
        api(lab, 0).post(&format!("nodes/{}/retire", lab.nodes[two[1]].name), json!({})).await;
        go_on(lab).await;
        assert_eq!(rows(&shop).await, 0);
        assert!(!members(lab, "shop").await.contains(&two[1]));

        lab.start_node(two[1]).await;
        sleep_ms(120_000).await;
        for node in lab.role("log") {
            let reports = lab.metric(node, "tidewell_log_lost_histories_total").await;
            assert_eq!(reports, Some(f64::from(node == two[1])));
        }
    });
}

/// Stops the database for a hole after its third row. Gives the log nodes whose saved disks have the rest.
pub async fn make_hole(lab: &Lab) -> (Database, Vec<NodeId>) {
    let (shop, two) = close_segment(lab).await;
    [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
    two.iter().for_each(|node| lab.swap_disk(*node));
    lab.heal().await;
    until_stopped(lab, &shop).await;
    (shop, two)
}

#[test]
fn a_loss_is_not_accepted_once_its_disk_is_back() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = make_hole(lab).await;
        eventually("the rest is uploaded", async || api(lab, 0).show("shop").await["uploaded_position"] == 4)
            .await;
        // So the page server has had no time to read from the disk.
        lab.role("page").into_iter().for_each(|node| lab.pause(node));
        lab.swap_disk(two[0]);
        lab.start_node(two[0]).await;
        sleep_ms(500).await;
        lab.role("page").into_iter().for_each(|node| lab.resume(node));
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], false);
        goes_on_with(lab, &shop, 13).await;
    });
}

#[test]
fn a_loss_is_not_accepted_while_a_holder_is_silent() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = make_hole(lab).await;
        lab.swap_disk(two[0]);
        let refusal = accept_loss(lab).await.expect_err("it is accepted");
        assert!(refusal.status == 503 && refusal.message.contains("doesn't answer"), "{refusal:?}");
        lab.start_node(two[0]).await;
        goes_on_with(lab, &shop, 13).await;
    });
}

#[test]
fn a_rebuild_leaves_a_stopped_database_waiting_for_its_disk() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = make_hole(lab).await;
        back_up(&api(lab, 0)).await;
        rebuild(lab, &lab.role("catalog")).await;
        lab.heal().await;
        sleep_ms(20_000).await;
        until_stopped(lab, &shop).await;
        lab.swap_disk(two[0]);
        lab.start_node(two[0]).await;
        goes_on_with(lab, &shop, 13).await;
    });
}

#[test]
fn an_accepted_take_over_asks_again_for_a_disk_that_is_being_put_back() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        [two.clone(), lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|it| lab.kill(it));
        for node in &two {
            lab.save_disk(*node).await;
            lab.wipe(*node);
        }
        lab.heal().await;
        sleep_ms(20_000).await;
        assert_eq!(api(lab, 0).show("shop").await["loss"], "disks");

        lab.put_back_disk(two[0]);
        timeout(Duration::from_secs(5), accept_loss(lab)).await.ok();
        lab.start_node(two[0]).await;
        goes_on_with(lab, &shop, 10).await;
    });
}

#[test]
fn a_hole_waits_for_a_dead_node_whose_new_disk_has_a_copy() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let ((shop, two), holders) = (close_segment(lab).await, members(lab, "shop").await);
        let spare = lab.role("log").into_iter().find(|node| !holders.contains(node)).unwrap();
        lab.kill(two[0]);
        sleep_ms(10_000).await;
        // The new disk can't join beside two dead log nodes.
        for node in [two[0], spare] {
            api.post(&format!("nodes/{}/retire", lab.nodes[node].name), json!({})).await;
        }
        lab.wipe(two[0]);
        lab.start_node(two[0]).await;
        sleep_ms(60_000).await;

        [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        lab.put_back_disk(two[1]);
        start(lab, &lab.except(&two[..1])).await;
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        sleep_ms(60_000).await;
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], false);
        lab.start_node(two[0]).await;
        goes_on_with(lab, &shop, 13).await;
    });
}

#[test]
fn a_loss_is_accepted_after_a_rebuild() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, _) = make_hole(lab).await;
        back_up(&api(lab, 0)).await;
        rebuild(lab, &lab.role("catalog")).await;
        lab.heal().await;
        until_stopped(lab, &shop).await;
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], true);
        goes_on_with(lab, &shop, 3).await;
    });
}

#[test]
fn a_loss_is_accepted_once_a_silent_holder_is_retired() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = make_hole(lab).await;
        lab.kill(two[0]);
        accept_loss(lab).await.expect_err("it is accepted");
        api(lab, 0).post(&format!("nodes/{}/retire", lab.nodes[two[0]].name), json!({})).await;
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], true);
        goes_on_with(lab, &shop, 3).await;
    });
}

/// Deletes a database that is stopped for a hole, and gives its id in the trash.
async fn trash_hole(lab: &Lab) -> (Database, String) {
    let (shop, _) = make_hole(lab).await;
    let id = api(lab, 0).show("shop").await["id"].as_str().unwrap().to_owned();
    api(lab, 0).delete("shop").await;
    sleep_ms(30_000).await;
    (shop, id)
}

#[test]
fn a_hole_in_the_trash_leaves_its_log_nodes_healthy() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        trash_hole(lab).await;
        assert!(api(lab, 0).healthy(None).await, "a log node is unhealthy");
    });
}

#[test]
fn a_loss_is_accepted_after_an_undelete() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, id) = trash_hole(lab).await;
        api(lab, 0).post(&format!("deleted/{id}/undelete"), json!({})).await;
        eventually("the hole counts again", async || !api(lab, 0).healthy(None).await).await;
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], true);
        goes_on_with(lab, &shop, 3).await;
        api(lab, 0).wait_until_healthy().await;
    });
}
