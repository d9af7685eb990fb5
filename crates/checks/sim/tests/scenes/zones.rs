//! Log nodes in three zones. Every commit is in two of them, so no zone's loss loses one or needs an operator.

use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};
use tokio::time::{Duration, timeout};

use crate::lost_copies::{reports, rows};
use crate::play_with;
use crate::slow_logs::{AWAKE, SMALL, create, members, stop_uploads};

const OPTIONS: &[&str] = &[AWAKE, "log-1=--zone=a", "log-2=--zone=a", "log-3=--zone=b", "log-4=--zone=c"];

fn logs(lab: &Lab) -> [NodeId; 4] {
    lab.role("log").try_into().unwrap()
}

async fn wake_without_zone_c(lab: &Lab) -> Database {
    lab.kill(logs(lab)[3]);
    sleep_ms(5000).await;
    stop_uploads(lab).await;
    create(lab, "shop").await
}

#[test]
fn a_hiccup_leaves_no_zone_out_of_a_segment() {
    play_with(OPTIONS, async |scene| {
        let (lab, [.., late]) = (&scene.lab, logs(&scene.lab));
        let shop = crate::api(lab, 0).create("shop").await;
        // A compute knows of a zone only from its next heartbeat on, and the cluster has just formed.
        sleep_ms(2000).await;
        lab.pause(late);
        let hiccup = async {
            sleep_ms(300).await;
            lab.resume(late);
        };
        tokio::join!(shop.run("CREATE TABLE t (x)"), hiccup);
        assert!(members(lab, "shop").await.contains(&late));
    });
}

async fn wake_without_naming_zone_c(lab: &Lab) -> Database {
    let [.., late] = logs(lab);
    lab.wipe(late);
    crate::node_names::retire(lab, late).await;
    lab.nodes[late].rename();
    sleep_ms(5000).await;
    create(lab, "shop").await
}

/// Returns as zone c's only node starts.
async fn wake_before_zone_c_is_named(lab: &Lab) -> Database {
    let shop = wake_without_naming_zone_c(lab).await;
    lab.start_node(logs(lab)[3]).await;
    shop
}

async fn await_listing(lab: &Lab, node: NodeId) {
    let (api, name) = (crate::api(lab, 0), lab.nodes[node].present_name());
    eventually("it is listed", async || api.get("nodes").await.to_string().contains(&name)).await;
}

#[test]
fn a_database_that_woke_before_a_third_zone_was_known_moves_into_it() {
    play_with(OPTIONS, async |scene| {
        let (lab, [.., late]) = (&scene.lab, logs(&scene.lab));
        let shop = wake_before_zone_c_is_named(lab).await;
        sleep_ms(15_000).await;
        let members = crate::api(lab, 0).show("shop").await["log_nodes"].to_string();
        assert!(members.contains(&lab.nodes[late].present_name()), "{members}");
        shop.run(SMALL).await;
    });
}

/// These nodes die just after a third zone is named, and a minute passes.
async fn lose_as_zone_c_is_named(lab: &Lab, dead: &[NodeId]) -> Database {
    let shop = wake_before_zone_c_is_named(lab).await;
    await_listing(lab, logs(lab)[3]).await;
    sleep_ms(1000).await;
    dead.iter().for_each(|node| lab.kill(*node));
    sleep_ms(60_000).await;
    shop
}

async fn commits_in_zone_a_alone(lab: &Lab, dead: &[NodeId]) -> bool {
    let shop = lose_as_zone_c_is_named(lab, dead).await;
    // The database may have moved into zone c by now.
    logs(lab)[2..].iter().filter(|node| !dead.contains(node)).for_each(|node| lab.pause(*node));
    matches!(timeout(Duration::from_millis(500), shop.script(SMALL)).await, Ok(Ok(_)))
}

#[test]
fn a_third_zone_binds_an_awake_database() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let (shop, [_, _, of_b, late]) = (wake_before_zone_c_is_named(lab).await, logs(lab));
        sleep_ms(15_000).await;
        [of_b, late].into_iter().for_each(|node| lab.pause(node));
        assert!(timeout(Duration::from_millis(500), shop.script(SMALL)).await.is_err(), "it has committed");
    });
}

#[test]
fn so_does_one_that_is_lost_at_once() {
    play_with(OPTIONS, async |scene| {
        assert!(!commits_in_zone_a_alone(&scene.lab, &logs(&scene.lab)[3..]).await, "it has committed");
    });
}

#[test]
fn so_does_one_that_is_named_just_before_the_catalog_stops() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        assert!(!commits_in_zone_a_alone(lab, &lab.role("catalog")).await, "it has committed");
    });
}

async fn zones_bind(lab: &Lab) -> bool {
    crate::api(lab, 0).get("nodes").await["zones_bind"] == true
}

pub async fn until_zones_bind(lab: &Lab) {
    eventually("zones bind", async || zones_bind(lab).await).await;
}

/// Its compute can't tell this from two zones without a catalog, where it must go on.
#[test]
fn zones_do_not_bind_while_a_compute_that_cannot_hear_of_the_third_may_commit() {
    crate::play_without_detours(OPTIONS, async |scene| {
        let (lab, [_, _, of_b, late]) = (&scene.lab, logs(&scene.lab));
        let shop = wake_without_naming_zone_c(lab).await;
        lab.network.cut(&lab.role("compute"), &[lab.role("catalog"), vec![late]].concat());
        lab.start_node(late).await;
        await_listing(lab, late).await;
        sleep_ms(60_000).await;
        assert!(!zones_bind(lab).await, "the promise has started");
        lab.heal().await;
        until_zones_bind(lab).await;
        // Whichever compute is back first takes over, and a write that met the old one would be left in doubt.
        assert_eq!(rows(&shop).await, 0);
        shop.run(SMALL).await;
        [of_b, late].into_iter().for_each(|node| lab.pause(node));
        assert!(timeout(Duration::from_millis(500), shop.script(SMALL)).await.is_err(), "it has committed");
    });
}

#[test]
fn nor_until_the_commits_from_before_are_uploaded() {
    play_with(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, wake_without_naming_zone_c(&scene.lab).await);
        stop_uploads(lab).await;
        shop.run(SMALL).await;
        lab.start_node(logs(lab)[3]).await;
        sleep_ms(60_000).await;
        assert!(!zones_bind(lab).await, "the promise has started");
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        until_zones_bind(lab).await;
        crate::api(lab, 0).post("nodes/log-3/retire", json!({})).await;
        assert!(!zones_bind(lab).await, "two zones bind");
    });
}

/// Only the row's anchor lets a take-over go on with one member.
#[test]
fn a_third_zone_that_is_lost_at_once_still_has_the_anchor_recorded() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let shop = lose_as_zone_c_is_named(lab, &logs(lab)[3..]).await;
        stop_uploads(lab).await;
        shop.run(SMALL).await;
        let lost = [&logs(lab)[..2], &lab.role("compute"), &lab.role("page")].concat();
        lost.into_iter().for_each(|node| lab.wipe(node));
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1);
        assert_eq!(reports(lab).await, 0.0);
    });
}

#[test]
fn two_zones_still_commit_without_the_catalog_once_a_third_is_named() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let shop = lose_as_zone_c_is_named(lab, &lab.role("catalog")).await;
        lab.pause(logs(lab)[0]);
        timeout(Duration::from_millis(500), shop.run(SMALL)).await.expect("it waits");
    });
}

#[test]
fn two_copies_in_one_zone_are_no_commit() {
    play_with(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, wake_without_zone_c(&scene.lab).await);
        lab.pause(logs(lab)[2]);
        assert!(timeout(Duration::from_millis(500), shop.script(SMALL)).await.is_err(), "it has committed");
    });
}

#[test]
fn a_database_outlives_its_compute_and_the_zone_of_two_of_its_log_nodes() {
    play_with(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, wake_without_zone_c(&scene.lab).await);
        shop.run(SMALL).await;
        let lost = [&logs(lab)[..2], &lab.role("compute"), &lab.role("page")].concat();
        lost.into_iter().for_each(|node| lab.wipe(node));
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1);
        assert_eq!(reports(lab).await, 0.0);
    });
}

#[test]
fn a_spare_without_a_zone_counts_for_none_and_gives_its_seat_back() {
    play_with(&[AWAKE, "log-1=--zone=a", "log-3=--zone=b", "log-4=--zone=c"], async |scene| {
        let (lab, shop) = (&scene.lab, wake_without_zone_c(&scene.lab).await);
        let [a, spare, b, c] = logs(lab);
        for zoned in [a, b] {
            assert!(members(lab, "shop").await.contains(&spare));
            lab.pause(zoned);
            assert!(
                timeout(Duration::from_millis(500), shop.script(SMALL)).await.is_err(),
                "it has committed"
            );
            lab.resume(zoned);
            shop.run(SMALL).await;
        }
        lab.heal().await;
        sleep_ms(20_000).await;
        assert!(members(lab, "shop").await.contains(&c), "the spare has kept its seat");
    });
}

#[test]
fn no_log_node_is_in_every_quorum_once_a_zone_is_retired() {
    play_with(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, wake_without_zone_c(&scene.lab).await);
        crate::api(lab, 0).post("nodes/log-4/retire", json!({})).await;
        sleep_ms(20_000).await;
        shop.run(SMALL).await;
        lab.kill(logs(lab)[2]);
        timeout(Duration::from_secs(10), shop.run(SMALL)).await.expect("it waits for its anchor");
    });
}

#[test]
fn a_database_outlives_its_compute_with_a_spare_and_either_zone() {
    play_with(&[AWAKE, "log-1=--zone=a", "log-3=--zone=b", "log-4=--zone=c"], async |scene| {
        let (lab, shop) = (&scene.lab, wake_without_zone_c(&scene.lab).await);
        let ([_, spare, ..], mut zoned) = (logs(lab), members(lab, "shop").await);
        zoned.retain(|node| *node != spare);
        shop.run(SMALL).await;
        let (seed, _) = tidewell_sim::Run::assigned().unwrap();
        let lost = [vec![spare, zoned[seed as usize % 2]], lab.role("compute"), lab.role("page")].concat();
        lost.into_iter().for_each(|node| lab.wipe(node));
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1);
        assert_eq!(reports(lab).await, 0.0);
    });
}
