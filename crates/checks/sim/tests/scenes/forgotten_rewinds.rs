//! The catalog is rebuilt from a backup that is older than a rewind, and the commits that it gave up are back.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::Database;

use crate::holes::{accept_loss, make_hole};
use crate::lost_copies::{rows, start};
use crate::lost_uploads::{back_up, rebuild};
use crate::slow_logs::AWAKE;
use crate::two_histories::{commit_what_will_be_lost, go_on, set_up, store_an_unrecorded_head};
use crate::{api, play_with};

pub async fn stop_backups(lab: &Lab) {
    lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "catalog/backup"})).await;
}

/// Goes on from the other disks of `two` log nodes. They and the page server must be down.
pub async fn rewind_with_no_backup(lab: &Lab, shop: &Database, two: &[NodeId], page_server: NodeId) {
    stop_backups(lab).await;
    two.iter().for_each(|node| lab.swap_disk(*node));
    start(lab, &lab.role("log")).await;
    go_on(lab).await;
    lab.start_node(page_server).await;
    assert_eq!(rows(shop).await, 0);
}

async fn commit_later(lab: &Lab, shop: &Database, later: u32, is_uploaded: bool) {
    for _ in 0..later {
        shop.run("INSERT INTO later VALUES (0)").await;
    }
    if is_uploaded {
        api(lab, 0).evict("shop").await;
    }
}

/// Rebuilds the catalog from a backup that lacks the rewind, with a disk that has the lost commits.
pub async fn rebuild_with(lab: &Lab, disk: NodeId) {
    let nodes = [lab.role("catalog"), lab.role("page"), lab.role("compute"), vec![disk]].concat();
    nodes.iter().for_each(|node| lab.kill(*node));
    lab.swap_disk(disk);
    lab.store_faults(json!({"put_error_rate": 0.0})).await;
    rebuild(lab, &nodes).await;
    lab.heal().await;
}

async fn counts_after_a_forgotten_rewind(lab: &Lab, later: u32, is_uploaded: bool) -> (Value, Value) {
    let (shop, page_server) = set_up(lab).await;
    let two = commit_what_will_be_lost(lab, &shop).await;
    back_up(&api(lab, 0)).await;
    [&two[..], &[page_server]].concat().into_iter().for_each(|node| lab.kill(node));
    rewind_with_no_backup(lab, &shop, &two, page_server).await;
    commit_later(lab, &shop, later, is_uploaded).await;
    rebuild_with(lab, two[0]).await;
    (rows(&shop).await, shop.value("SELECT count(*) FROM later").await)
}

#[test]
fn after_a_rewind_it_keeps_the_later_commits() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(counts_after_a_forgotten_rewind(&scene.lab, 3, false).await, (json!(0), json!(3)));
    });
}

#[test]
fn after_a_rewind_it_puts_no_lost_commit_on_a_later_head() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(counts_after_a_forgotten_rewind(&scene.lab, 3, true).await, (json!(0), json!(3)));
    });
}

async fn counts_after_a_forgotten_acceptance(lab: &Lab, later: u32, is_uploaded: bool) -> (Value, Value) {
    let (shop, two) = make_hole(lab).await;
    sleep_ms(10_000).await;
    back_up(&api(lab, 0)).await;
    stop_backups(lab).await;
    accept_loss(lab).await.unwrap();
    assert_eq!(rows(&shop).await, 3);
    shop.run("CREATE TABLE later (x)").await;
    commit_later(lab, &shop, later, is_uploaded).await;
    rebuild_with(lab, two[0]).await;
    (rows(&shop).await, shop.value("SELECT count(*) FROM later").await)
}

#[test]
fn after_an_accepted_loss_it_keeps_the_later_commits() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(counts_after_a_forgotten_acceptance(&scene.lab, 15, false).await, (json!(3), json!(15)));
    });
}

#[test]
fn after_an_accepted_loss_it_puts_no_lost_commit_on_a_later_head() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(counts_after_a_forgotten_acceptance(&scene.lab, 3, true).await, (json!(3), json!(3)));
    });
}

#[test]
fn it_passes_over_a_head_of_the_lost_commits() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, page_server) = set_up(lab).await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        back_up(&api(lab, 0)).await;
        store_an_unrecorded_head(lab, page_server).await;
        [&two[..], &[page_server]].concat().into_iter().for_each(|node| lab.kill(node));
        lab.network.heal();
        rewind_with_no_backup(lab, &shop, &two, page_server).await;
        shop.run("INSERT INTO later VALUES (0)").await;
        rebuild_with(lab, two[0]).await;
        assert_eq!(rows(&shop).await, 0, "it takes the lost commits");
        assert_eq!(shop.value("SELECT count(*) FROM later").await, 1);
    });
}

/// The head of the later history has no record left, so only its root has the term.
#[test]
fn after_a_rewind_it_puts_no_lost_commit_on_a_head_whose_history_has_expired() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, page_server) = set_up(lab).await;
        api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
        shop.run("INSERT INTO later VALUES (zeroblob(3000000))").await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        back_up(&api).await;
        [&two[..], &[page_server]].concat().into_iter().for_each(|node| lab.kill(node));
        rewind_with_no_backup(lab, &shop, &two, page_server).await;
        for _ in 0..3 {
            shop.run("UPDATE later SET x = randomblob(3000000)").await;
        }
        api.evict("shop").await;
        sleep_ms(200_000).await;
        rebuild_with(lab, two[0]).await;
        assert_eq!(rows(&shop).await, 0, "it mixes two histories");
    });
}
