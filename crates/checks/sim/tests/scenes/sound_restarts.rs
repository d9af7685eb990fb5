//! The catalog's members restart on sound disks while a writer changes its segment. That must set off no rebuild.

use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};
use tokio::time::{Duration, timeout};

use crate::forgetful_catalog::{READ, keeps_its_commits, shop, start, until_it_serves, was_rebuilt};
use crate::play_without_detours;
use crate::slow_logs::{AWAKE, members};

const OPTIONS: &[&str] = &[AWAKE, "page=--upload-age-ms=600000"];
const AGAIN: &str = "INSERT INTO t VALUES (0)";

/// An awake database with a commit in its open segment, and that segment's members.
async fn awake(lab: &Lab) -> (Database, Vec<NodeId>) {
    let shop = shop(lab).await;
    shop.run(AGAIN).await;
    sleep_ms(2000).await;
    (shop, members(lab, "shop").await)
}

async fn leave_in_doubt(shop: &Database) {
    let answer = timeout(Duration::from_millis(500), shop.script(AGAIN)).await;
    assert!(!matches!(answer, Ok(Ok(_))), "it has committed");
}

/// The writer leaves a restarted member while the catalog is down, and its next record reaches only the new member.
async fn outgrow_the_listed_segment(lab: &Lab) -> Database {
    let (shop, old) = awake(lab).await;
    lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
    lab.restart(old[0]).await;
    shop.run(AGAIN).await;
    sleep_ms(5000).await;
    lab.network.cut(&lab.role("compute"), &old[1..]);
    leave_in_doubt(&shop).await;
    shop
}

async fn goes_on_without_a_rebuild(lab: &Lab, shop: &Database, rows_min: u64) {
    lab.heal().await;
    until_it_serves(lab).await;
    assert!(!was_rebuilt(lab), "sound disks have set off a rebuild");
    eventually("it is read", async || shop.script(READ).await.is_ok()).await;
    assert_eq!(shop.rows(&format!("SELECT count(*) >= {rows_min} FROM t")).await, json!([[1]]));
    keeps_its_commits(lab, shop).await;
}

#[test]
fn a_power_cut_during_a_roll_over_sets_off_no_rebuild() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, outgrow_the_listed_segment(&scene.lab).await);
        lab.cut_power(&["log", "compute", "page"].map(|role| lab.role(role)).concat());
        goes_on_without_a_rebuild(lab, &shop, 3).await;
    });
}

#[test]
fn a_catalog_that_returns_during_a_roll_over_is_not_rebuilt() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, outgrow_the_listed_segment(&scene.lab).await);
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        goes_on_without_a_rebuild(lab, &shop, 3).await;
    });
}

#[test]
fn nor_is_it_if_the_last_record_has_reached_one_node_of_each_segment() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, (shop, old)) = (&scene.lab, awake(&scene.lab).await);
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        lab.restart(old[0]).await;
        shop.run(AGAIN).await;
        sleep_ms(5000).await;
        let others = Vec::from_iter(lab.role("log").into_iter().filter(|node| *node != old[1]));
        lab.network.cut(&lab.role("compute"), &others);
        leave_in_doubt(&shop).await;
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        goes_on_without_a_rebuild(lab, &shop, 3).await;
    });
}

#[test]
fn a_restart_of_the_catalog_during_a_take_over_sets_off_no_rebuild() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let (shop, old) = awake(lab).await;
        lab.network.cut(&lab.role("compute"), &old[1..]);
        leave_in_doubt(&shop).await;
        lab.cut_power(&[lab.role("log"), lab.role("compute")].concat());
        lab.network.heal();
        start(lab, "log").await;
        sleep_ms(3000).await;
        // The take-over copies that record, and waits for the syncs.
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_secs(3)));
        start(lab, "compute").await;
        eventually("the record is copied", async || {
            lab.metric(old[0], "tidewell_log_appends_total").await > Some(0.0)
        })
        .await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        goes_on_without_a_rebuild(lab, &shop, 2).await;
    });
}

/// The log nodes have run on, so the take-over trusts all three.
#[test]
fn nor_does_one_during_a_take_over_that_copies_a_record_of_one_trusted_member() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, computes) = (&scene.lab, scene.lab.role("compute"));
        let (shop, old) = awake(lab).await;
        lab.network.cut(&computes, &old[1..]);
        let die = async {
            sleep_ms(50).await;
            lab.cut_power(&computes);
        };
        tokio::join!(leave_in_doubt(&shop), die);
        computes.iter().for_each(|node| lab.network.reset(*node));
        // The take-over must hear the member that has the record.
        lab.network.join(&computes, &old[1..2]);
        sleep_ms(3000).await;
        let appends = || lab.metric(old[1], "tidewell_log_appends_total");
        let before = appends().await;
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_secs(3)));
        start(lab, "compute").await;
        eventually("the record is copied", async || appends().await > before).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        goes_on_without_a_rebuild(lab, &shop, 2).await;
    });
}
