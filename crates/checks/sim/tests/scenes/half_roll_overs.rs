//! The catalog comes back to a roll-over that it never recorded, and some of that segment's members are silent.

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};

use crate::forgetful_catalog::{serves, start};
use crate::lost_copies::rows;
use crate::lost_uploads::back_up;
use crate::power_cuts::come_back_without;
use crate::rebuilds::backup;
use crate::slow_logs::{AWAKE, SMALL, create, members};
use crate::{api, keys, play_without_detours};

const OPTIONS: &[&str] = &[AWAKE, "page=--upload-age-ms=600000"];
const ROWS: u64 = 12;

/// Ends in a power cut. Gives the two log nodes that are in both segments, and that alone have the last ten rows.
async fn commit_in_half_a_roll_over(lab: &Lab) -> [NodeId; 2] {
    commit_in_half_a_roll_over_after(lab, async |_| ()).await
}

/// The `prelude` is given those two, just before the catalog stops.
async fn commit_in_half_a_roll_over_after(lab: &Lab, prelude: impl AsyncFnOnce([NodeId; 2])) -> [NodeId; 2] {
    let shop = create(lab, "shop").await;
    back_up(&api(lab, 0)).await;
    sleep_ms(4000).await;
    let old = members(lab, "shop").await;
    prelude([old[1], old[2]]).await;
    lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
    lab.restart(old[0]).await;
    // The read shows the writer its loss, so the next segment begins where that node's copy ends.
    for sql in ["SELECT x FROM t", SMALL, SMALL] {
        shop.run(sql).await;
        sleep_ms(3000).await;
    }
    lab.role("log").into_iter().filter(|node| !old.contains(node)).for_each(|node| lab.kill(node));
    for _ in 2..ROWS {
        shop.run(SMALL).await;
    }
    lab.cut_power(&lab.all());
    [old[1], old[2]]
}

async fn go_on_is_refused(lab: &Lab, late: NodeId) {
    sleep_ms(20_000).await;
    let said = api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.expect_err("it goes on").message;
    assert!(said.contains(&lab.nodes[late].name) && !said.contains("go-on"), "{said}");
}

async fn has_every_row_once_all_are_back(lab: &Lab, shop: &Database) {
    sleep_ms(30_000).await;
    shop.script("SELECT 1").await.ok();
    lab.heal().await;
    assert_eq!(rows(shop).await, ROWS, "commits are lost");
}

#[test]
fn a_restarted_catalog_waits_for_a_late_log_node_beside_an_empty_one() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let [late, emptied] = commit_in_half_a_roll_over(lab).await;
        lab.wipe(emptied);
        let shop = come_back_without(lab, &[late]).await;
        go_on_is_refused(lab, late).await;
        has_every_row_once_all_are_back(lab, &shop).await;
    });
}

#[test]
fn a_restarted_catalog_waits_for_a_late_log_node_beside_an_old_one() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        for node in lab.role("log") {
            lab.save_disk(node).await;
        }
        let [late, old] = commit_in_half_a_roll_over(lab).await;
        lab.put_back_disk(old);
        let shop = come_back_without(lab, &[late]).await;
        go_on_is_refused(lab, late).await;
        has_every_row_once_all_are_back(lab, &shop).await;
    });
}

#[test]
fn a_restarted_catalog_never_goes_on_without_two_members_of_a_roll_over() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let late = commit_in_half_a_roll_over(lab).await;
        let shop = come_back_without(lab, &late).await;
        go_on_is_refused(lab, late[0]).await;
        has_every_row_once_all_are_back(lab, &shop).await;
    });
}

#[test]
fn a_restarted_catalog_goes_on_without_one_member_of_a_roll_over_if_it_is_told_to() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let [late, _] = commit_in_half_a_roll_over(lab).await;
        let shop = come_back_without(lab, &[late]).await;
        sleep_ms(20_000).await;
        api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.unwrap();
        assert_eq!(rows(&shop).await, ROWS);
    });
}

#[test]
fn only_the_database_that_was_rolling_over_waits_for_a_late_log_node() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let [late, emptied] = commit_in_half_a_roll_over(lab).await;
        lab.wipe(emptied);
        let shop = come_back_without(lab, &[late]).await;
        sleep_ms(20_000).await;
        assert!(serves(lab).await, "the whole catalog waits");
        create(lab, "other").await;
        // By now the table has the empty disk, so only the row's mark knows that one was lost.
        start(lab, "catalog").await;
        go_on_is_refused(lab, late).await;
        for database in [&shop, &shop.replica(None)] {
            database.script("SELECT x FROM t").await.expect_err("it serves");
        }
        has_every_row_once_all_are_back(lab, &shop).await;
    });
}

#[test]
fn a_roll_over_stays_in_doubt_when_the_only_node_that_showed_it_falls_silent() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let late = commit_in_half_a_roll_over(lab).await;
        let shop = come_back_without(lab, &late).await;
        go_on_is_refused(lab, late[0]).await;
        assert!(serves(lab).await, "the whole catalog waits");
        let old = members(lab, "shop").await;
        let shower = lab.role("log").into_iter().find(|node| !old.contains(node)).unwrap();
        lab.kill(shower);
        go_on_is_refused(lab, shower).await;
        has_every_row_once_all_are_back(lab, &shop).await;
    });
}

#[test]
fn a_rebuild_waits_for_a_late_log_node_that_may_be_in_an_unlisted_segment() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        for node in lab.role("log") {
            lab.save_recent_disk(node).await;
        }
        let [late, old] = commit_in_half_a_roll_over(lab).await;
        lab.put_back_disk(old);
        lab.role("catalog").into_iter().for_each(|member| lab.wipe(member));
        lab.set_rebuilding(true);
        let shop = come_back_without(lab, &[late]).await;
        lab.set_rebuilding(false);
        has_every_row_once_all_are_back(lab, &shop).await;
    });
}

#[test]
fn a_wake_that_died_long_ago_does_not_stop_a_restarted_catalog() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, logs) = (&scene.lab, scene.lab.role("log"));
        let shop = api(lab, 0).create("shop").await;
        let (near, far) = logs.split_at(2);
        let cut_off = [&logs[1..], &lab.role("catalog")].concat();
        lab.network.cut(&lab.role("compute"), &cut_off);
        tokio::select! {
            _ = shop.script("CREATE TABLE t (x)") => panic!("its wake has ended"),
            () = sleep_ms(800) => {}
        }
        [lab.role("gateway"), lab.role("compute")].concat().into_iter().for_each(|node| lab.kill(node));
        assert!(lab.metric(near[0], "tidewell_log_segments").await >= Some(1.0));
        lab.heal().await;
        sleep_ms(60_000).await;

        lab.restart(near[1]).await;
        sleep_ms(5000).await;
        [far, &lab.role("catalog")].concat().into_iter().for_each(|node| lab.kill(node));
        come_back_without(lab, far).await;
        sleep_ms(20_000).await;
        // The catalog goes on. This lab then has too few log nodes for a wake.
        let said = api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.unwrap_err().message;
        assert_eq!(said, "even so, no database can wake until log nodes take work on three machines");
    });
}

#[test]
fn a_log_node_that_missed_the_end_of_a_segment_keeps_no_sign_of_a_roll_over() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let left = members(lab, "shop").await[0];
        lab.network.cut(&[left], &lab.except(&[left]));
        for _ in 0..15 {
            shop.run(SMALL).await;
            lab.network.reset(left);
            sleep_ms(1000).await;
        }
        lab.network.heal();
        sleep_ms(60_000).await;
        assert!(!members(lab, "shop").await.contains(&left));
        assert_eq!(lab.metric(left, "tidewell_log_segments").await, Some(0.0));
    });
}

/// The catalog records two log nodes as draining and dead, in either order. Their writer hears of neither.
async fn commit_to_nodes_whose_drain_has_not_ended(lab: &Lab, is_drained_first: bool) -> [NodeId; 2] {
    let prelude = async |two: [NodeId; 2]| {
        let catalog = lab.role("catalog");
        lab.network.cut(&[lab.role("compute"), vec![lab.role("gateway")[0]]].concat(), &catalog);
        for is_drains_turn in [is_drained_first, !is_drained_first] {
            for node in two {
                match is_drains_turn {
                    true => drain(lab, node).await,
                    false => lab.network.cut(&[node], &catalog),
                }
            }
            sleep_ms(4000).await;
        }
    };
    let late = commit_in_half_a_roll_over_after(lab, prelude).await;
    lab.network.heal();
    late
}

async fn waits_for_nodes_whose_drain_has_not_ended(lab: &Lab, is_drained_first: bool) {
    let late = commit_to_nodes_whose_drain_has_not_ended(lab, is_drained_first).await;
    let shop = come_back_without(lab, &late).await;
    has_every_row_once_all_are_back(lab, &shop).await;
}

async fn drain(lab: &Lab, node: NodeId) {
    api(lab, 1).post(&format!("nodes/{}/drain", lab.nodes[node].name), Value::Null).await;
}

#[test]
fn a_restarted_catalog_waits_for_log_nodes_that_went_down_during_their_drain() {
    play_without_detours(OPTIONS, async |scene| {
        waits_for_nodes_whose_drain_has_not_ended(&scene.lab, true).await
    });
}

#[test]
fn a_restarted_catalog_waits_for_log_nodes_that_went_down_before_their_drain() {
    play_without_detours(OPTIONS, async |scene| {
        waits_for_nodes_whose_drain_has_not_ended(&scene.lab, false).await
    });
}

#[test]
fn a_restarted_catalog_does_not_wait_for_log_nodes_that_went_down_after_their_drain() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, two) = (&scene.lab, &scene.lab.role("log")[..2]);
        crate::forgetful_catalog::shop(lab).await;
        for &node in two {
            drain(lab, node).await;
            let is_empty = |it: &Value| it["name"] == lab.nodes[node].name && it["databases"] == 0;
            eventually("it may stop", async || {
                api(lab, 1).get("nodes").await["nodes"].as_array().unwrap().iter().any(is_empty)
            })
            .await;
            lab.kill(node);
        }
        sleep_ms(5000).await;
        // A repeated drain changes nothing.
        drain(lab, two[0]).await;
        drain(lab, two[1]).await;
        start(lab, "catalog").await;
        crate::forgetful_catalog::until_it_serves(lab).await;
    });
}

async fn undrain(lab: &Lab, node: NodeId) -> bool {
    let path = format!("nodes/{}/drain", lab.nodes[node].name);
    api(lab, 1).call("DELETE", &path, Value::Null).await.is_ok()
}

/// Drains two log nodes and cuts them off, in either order. No row names them, since the database is asleep.
async fn take_two_away(lab: &Lab, is_drained_first: bool) -> (Database, [NodeId; 2]) {
    let shop = create(lab, "shop").await;
    api(lab, 0).evict("shop").await;
    let late = [lab.role("log")[0], lab.role("log")[1]];
    if !is_drained_first {
        lab.network.cut(&late, &lab.role("catalog"));
        sleep_ms(4000).await;
    }
    for node in late {
        drain(lab, node).await;
    }
    if is_drained_first {
        sleep_ms(30_000).await;
        lab.network.cut(&late, &lab.except(&late));
        sleep_ms(10_000).await;
    }
    (shop, late)
}

/// The backup ends while the two are away. The same processes come back, and take commits.
async fn rebuild_waits_for_undrained_nodes(lab: &Lab, is_drained_first: bool, go_down_again: bool) {
    let (shop, late) = take_two_away(lab, is_drained_first).await;
    let (catalog, third, spare) = (lab.role("catalog"), lab.role("log")[2], lab.role("log")[3]);
    let saved = backup(lab).await;
    lab.network.heal();
    for node in late {
        assert!(undrain(lab, node).await);
    }
    lab.kill(spare);
    sleep_ms(10_000).await;
    shop.run("SELECT x FROM t").await;
    lab.pause(third);
    for _ in 0..ROWS {
        shop.run(SMALL).await;
    }
    if go_down_again {
        lab.cut_power(&[&late[..], &[third], &lab.role("compute"), &lab.role("page")].concat());
        lab.start_node(spare).await;
        sleep_ms(4000).await;
        for node in late {
            drain(lab, node).await;
        }
        sleep_ms(4000).await;
    }
    lab.cut_power(&lab.except(&lab.role("store")));
    for key in keys(lab, "catalog/backup").await.iter().filter(|key| !saved.contains(key)) {
        lab.bucket().delete(key).await.unwrap();
    }
    catalog.iter().for_each(|member| lab.wipe(*member));
    lab.set_rebuilding(true);
    let shop = come_back_without(lab, &late).await;
    lab.set_rebuilding(false);
    has_every_row_once_all_are_back(lab, &shop).await;
}

#[test]
fn a_rebuild_waits_for_log_nodes_that_went_down_before_their_drain() {
    play_without_detours(OPTIONS, async |scene| {
        rebuild_waits_for_undrained_nodes(&scene.lab, false, false).await
    });
}

#[test]
fn a_rebuild_waits_for_log_nodes_that_had_left_and_were_undrained() {
    play_without_detours(OPTIONS, async |scene| {
        rebuild_waits_for_undrained_nodes(&scene.lab, true, false).await
    });
}

#[test]
fn a_rebuild_waits_for_undrained_log_nodes_that_are_down_and_draining_again() {
    play_without_detours(OPTIONS, async |scene| {
        rebuild_waits_for_undrained_nodes(&scene.lab, true, true).await
    });
}

#[test]
fn an_undrained_log_node_that_had_left_stays_down_until_the_backup_and_a_log_node_have_its_return() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, catalog) = (&scene.lab, scene.lab.role("catalog"));
        let (_, late) = take_two_away(lab, true).await;
        let (others, store) = (&lab.role("log")[2..], lab.role("store"));
        // Only two log machines are in use, so the note of one is enough.
        for (unreached, is_safe) in [
            ([others, &store].concat(), false),
            (store, false),
            (others.to_vec(), false),
            (others[..1].to_vec(), true),
        ] {
            lab.network.heal();
            lab.network.cut(&catalog, &unreached);
            sleep_ms(20_000).await;
            assert!(undrain(lab, late[0]).await);
            sleep_ms(5000).await;
            let is_alive = crate::arrivals::listed(lab, late[0]).await["alive"] == true;
            assert_eq!(is_alive, is_safe, "without {unreached:?}");
        }
    });
}

#[test]
fn a_revocation_is_not_noted_on_one_machine_for_drains_that_never_ended() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, api, catalog) = (&scene.lab, api(&scene.lab, 0), scene.lab.role("catalog"));
        let team = api.post("teams", json!({"name": "acme"})).await;
        let team = api.with_token(team["token"].as_str().unwrap());
        let mut down = lab.role("log");
        let last = down.pop().unwrap();
        down.iter().for_each(|node| lab.kill(*node));
        sleep_ms(4000).await;
        for node in down {
            drain(lab, node).await;
        }
        sleep_ms(15_000).await;
        for member in &catalog {
            lab.save_disk(*member).await;
        }
        let is_revoked = api.call("DELETE", "teams/acme/tokens", Value::Null).await.is_ok();
        lab.cut_power(&lab.except(&lab.role("log")[..3]));
        catalog.iter().for_each(|member| lab.put_back_disk(*member));
        come_back_without(lab, &[vec![last], lab.role("store")].concat()).await;
        sleep_ms(60_000).await;
        let works = team.call("GET", "databases", Value::Null).await.is_ok();
        assert!(!(is_revoked && works), "the revoked token works again");
    });
}
