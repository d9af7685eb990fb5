//! A zone is lost for good, and the other two lose power later. `nodes go-on` then gives the whole zone up.

use std::cell::Cell;
use std::ops::Range;

use futures::future::join_all;
use serde_json::Value;
use tidewell_faults::lab::{self, Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_sim::{Run, defaults, start_lab};
use tidewell_testkit::{Database, eventually};
use tokio::time::{Duration, timeout};

use crate::api;
use crate::forgetful_catalog::{READ, blind_the_witnesses, forget, shop};
use crate::lost_copies::{reports, rows};
use crate::power_cuts::come_back_without;
use crate::slow_logs::{AWAKE, SMALL, create, members};
use crate::zones::until_zones_bind;

/// The log nodes take turns at three zones.
fn play(seeds: Range<u64>, script: impl AsyncFnOnce(&Lab) + Send + 'static) {
    play_in(3, seeds, async |lab| {
        until_zones_bind(lab).await;
        script(lab).await
    })
}

fn play_in(zones: usize, seeds: Range<u64>, script: impl AsyncFnOnce(&Lab) + Send + 'static) {
    tidewell_sim::scene(seeds, async move |dir| {
        let direct =
            ["gateway", "compute", "log", "page", "catalog"].map(|role| format!("{role}=--no-detours"));
        let zones = (0..6).map(|n| format!("log-{}=--zone=zone-{}", n + 1, n % zones));
        let others = [AWAKE, "page=--upload-age-ms=600000"].map(String::from);
        let node_option = direct.into_iter().chain(zones).chain(others).collect();
        let options = lab::Options { power_loss: true, six_log_nodes: true, node_option, ..defaults() };
        script(&start_lab(dir, &options, false).await.unwrap()).await
    })
}

fn seed() -> usize {
    Run::assigned().unwrap().0 as usize
}

/// The two log nodes of this one's zone.
fn zone_of(lab: &Lab, node: NodeId) -> Vec<NodeId> {
    let logs = lab.role("log");
    let place = logs.iter().position(|it| *it == node).unwrap();
    logs.into_iter().skip(place % 3).step_by(3).collect()
}

async fn go_on(lab: &Lab) -> Result<Value, String> {
    sleep_ms(20_000).await;
    api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.map_err(|error| error.message)
}

#[test]
fn every_busy_database_goes_on_without_the_zone_and_with_its_commits() {
    play(0..4, async |lab| {
        let names = Vec::from_iter((0..24).map(|n| format!("shop-{n}")));
        let shops = join_all(names.iter().map(|name| create(lab, name))).await;
        let away =
            [zone_of(lab, lab.role("log")[seed() % 3]), vec![lab.role("catalog")[seed() % 3]]].concat();
        let acknowledged = vec![Cell::new(0); shops.len()];
        let writers = shops.iter().zip(&acknowledged).map(async |(shop, count)| {
            for turn in 0.. {
                count.set(count.get() + u64::from(shop.script(SMALL).await.is_ok()));
                // Many commits are under way as the zone goes, and few in the long wait.
                sleep_ms(if turn < 80 { 10 } else { 1000 }).await;
            }
        });
        let faults = async {
            sleep_ms(300).await;
            lab.cut_power(&away);
            sleep_ms([400, 800, 3000, 60_000][seed() % 4]).await;
            lab.cut_power(&lab.except(&away));
        };
        tokio::select! {
            _ = join_all(writers) => unreachable!(),
            () = faults => {}
        }
        come_back_without(lab, &away).await;
        go_on(lab).await.unwrap();
        for (name, count) in names.iter().zip(acknowledged) {
            let shop = api(lab, 0).database(name);
            assert!(rows(&shop).await.as_u64() >= Some(count.get()), "{name} has lost a commit");
            shop.run(SMALL).await;
        }
    });
}

/// The catalog is down while a writer leaves a zone, so no row lists its next segment.
#[test]
fn so_does_one_that_was_leaving_the_zone() {
    play(0..3, async |lab| {
        let shop = create(lab, "shop").await;
        let away = zone_of(lab, members(lab, "shop").await[seed() % 3]);
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        lab.cut_power(&away);
        for _ in 0..10 {
            shop.run(SMALL).await;
            sleep_ms(2000).await;
        }
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &away).await;
        go_on(lab).await.unwrap();
        assert_eq!(rows(&shop).await, 10);
    });
}

/// The segment that no row lists has a member in the lost zone, so the fence can't tell which of its two nodes that is.
#[test]
fn so_does_one_that_was_rolling_over_within_all_three_zones() {
    play(0..3, async |lab| {
        let shop = create(lab, "shop").await;
        let old = members(lab, "shop").await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        lab.restart(old[0]).await;
        for _ in 0..4 {
            shop.run(SMALL).await;
            sleep_ms(3000).await;
        }
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &zone_of(lab, old[seed() % 3])).await;
        go_on(lab).await.unwrap();
        assert_eq!(rows(&shop).await, 4);
        shop.run(SMALL).await;
    });
}

/// The catalog has forgotten the wake, and of the second row's two log nodes one is in the lost zone.
#[test]
fn going_on_drops_no_commit_of_a_forgotten_wake() {
    play(0..3, async |lab| {
        let shop = shop(lab).await;
        let lagging = blind_the_witnesses(lab).await;
        shop.run(READ).await;
        let holders = members(lab, "shop").await;
        lab.pause(holders[(seed() + 1) % 3]);
        shop.run(SMALL).await;
        lab.cut_power(&lab.all());
        forget(lab, lagging);
        [lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|node| lab.wipe(node));
        let shop = come_back_without(lab, &zone_of(lab, holders[seed() % 3])).await;
        go_on(lab).await.ok();
        sleep_ms(30_000).await;
        if shop.script(READ).await.is_ok() {
            assert_eq!(rows(&shop).await, 2, "it serves without a commit");
        }
        lab.heal().await;
        assert_eq!(rows(&shop).await, 2);
    });
}

/// The catalog has forgotten a roll-over, and both log nodes that have the last row stay away. Only one of them was in the
/// listed segment, so nothing but the unlisted one holds the database up. They share a zone if there are only two.
async fn go_on_without_both_copies(lab: &Lab, zones: usize) {
    let zone = |node: &NodeId| lab.role("log").iter().position(|it| it == node).unwrap() % zones;
    let shop = shop(lab).await;
    shop.run(READ).await;
    sleep_ms(4000).await;
    let mut old = members(lab, "shop").await;
    let spread = old.clone();
    old.sort_by_key(|node| spread.iter().filter(|it| zone(it) == zone(node)).count());
    // Only one spare is left until the power cut, so that the roll-over keeps the other two members.
    let mut spares = Vec::from_iter(lab.role("log").into_iter().filter(|node| !old.contains(node)));
    spares.sort_by_key(|node| zone(node) != zone(&old[2]));
    spares[1..].iter().for_each(|node| lab.kill(*node));
    sleep_ms(1000).await;
    let lagging = blind_the_witnesses(lab).await;
    api(lab, 0).post(&format!("nodes/{}/drain", lab.nodes[old[2]].name), Value::Null).await;
    eventually("it rolls over", async || !members(lab, "shop").await.contains(&old[2])).await;
    let mut holders = members(lab, "shop").await;
    let new = *holders.iter().find(|node| !old.contains(node)).unwrap();
    let behind = *holders.iter().find(|node| old.contains(node) && zone(node) != zone(&new)).unwrap();
    holders.retain(|node| *node != behind);
    shop.run(SMALL).await;
    sleep_ms(100).await;
    lab.pause(behind);
    shop.run(SMALL).await;
    lab.cut_power(&lab.all());
    forget(lab, lagging);
    [lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|node| lab.wipe(node));
    let shop = come_back_without(lab, &holders).await;
    go_on(lab).await.ok();
    sleep_ms(30_000).await;
    shop.script(READ).await.expect_err("it serves without a commit");
    lab.heal().await;
    assert_eq!(rows(&shop).await, 3);
}

#[test]
fn nor_one_of_a_forgotten_roll_over_whose_copies_are_in_two_silent_zones() {
    play(0..2, async |lab| go_on_without_both_copies(lab, 3).await);
}

#[test]
fn nor_if_both_are_in_one_of_only_two_zones() {
    play_in(2, 0..2, async |lab| go_on_without_both_copies(lab, 2).await);
}

#[test]
fn log_nodes_of_two_zones_are_not_given_up_together() {
    play(0..2, async |lab| {
        let shop = create(lab, "shop").await;
        let holders = members(lab, "shop").await;
        lab.pause(holders[2]);
        shop.run(SMALL).await;
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &holders[..2]).await;
        go_on(lab).await.expect_err("it goes on");
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1);
    });
}

/// Wakes while a zone is away. Gives the anchor, and the zone of the other two members.
async fn anchored(lab: &Lab) -> (Database, NodeId, Vec<NodeId>) {
    zone_of(lab, lab.role("log")[2]).into_iter().for_each(|node| lab.kill(node));
    sleep_ms(5000).await;
    let (shop, mut holders) = (create(lab, "shop").await, members(lab, "shop").await);
    let is_crowded = |node: &NodeId| zone_of(lab, *node).iter().all(|it| holders.contains(it));
    let crowd = zone_of(lab, holders.iter().copied().find(is_crowded).unwrap());
    holders.retain(|node| !crowd.contains(node));
    (shop, holders[0], crowd)
}

#[test]
fn a_restarted_anchor_is_enough_once_the_zone_of_the_other_two_is_given_up() {
    play(0..2, async |lab| {
        let (shop, _, crowd) = anchored(lab).await;
        shop.run(SMALL).await;
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &crowd).await;
        go_on(lab).await.unwrap();
        assert_eq!(rows(&shop).await, 1);
        shop.run(SMALL).await;
        lab.heal().await;
        api(lab, 0).evict("shop").await;
        assert_eq!(rows(&shop).await, 2);
        assert_eq!(reports(lab).await, 0.0);
    });
}

/// One zone has just returned, another's log nodes stall and restart, and the third is lost. The catalog serves throughout.
#[test]
fn going_on_is_enough_for_a_zone_that_is_lost_soon_after_another_returns() {
    play(0..3, async |lab| {
        let [lost, stalled, returning] = [0, 1, 2].map(|place| zone_of(lab, lab.role("log")[place]));
        returning.iter().for_each(|node| lab.kill(*node));
        sleep_ms(5000).await;
        let names = Vec::from_iter((0..12).map(|n| format!("shop-{n}")));
        let shops = join_all(names.iter().map(|name| create(lab, name))).await;
        join_all(returning.iter().map(|node| lab.start_node(*node))).await;
        stalled.iter().for_each(|node| lab.pause(*node));
        join_all(shops.iter().map(|shop| shop.run(SMALL))).await;
        let others = ["compute", "page", "catalog"].map(|role| lab.role(role)[0]);
        lab.cut_power(&[&lost[..], &others, &stalled].concat());
        join_all(stalled.iter().map(|node| lab.start_node(*node))).await;
        join_all(shops.iter().map(|shop| timeout(Duration::from_secs(20), shop.script(READ)))).await;
        go_on(lab).await.unwrap();
        for shop in &shops {
            assert_eq!(rows(shop).await, 1);
            shop.run(SMALL).await;
        }
    });
}

/// The anchor can't prove that its disk is current, so the database must not go on unaided.
#[test]
fn waiting_for_that_zone_keeps_a_commit_that_the_anchors_old_disk_lacks() {
    play(0..2, async |lab| {
        let (shop, anchor, crowd) = anchored(lab).await;
        lab.save_recent_disk(anchor).await;
        shop.run(SMALL).await;
        let others = [lab.role("compute"), lab.role("page")].concat();
        lab.cut_power(&[&others[..], &crowd, &[anchor]].concat());
        lab.put_back_disk(anchor);
        others.iter().for_each(|node| lab.wipe(*node));
        lab.network.cut(&crowd, &lab.except(&crowd));
        for node in [others, vec![anchor], zone_of(lab, lab.role("log")[2])].concat() {
            lab.start_node(node).await;
        }
        sleep_ms(60_000).await;
        shop.script(READ).await.expect_err("it has gone on");
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1);
    });
}

#[test]
fn nor_is_that_zone_given_up_beside_an_anchor_that_came_back_empty() {
    play(0..2, async |lab| {
        let (shop, anchor, crowd) = anchored(lab).await;
        shop.run(SMALL).await;
        lab.cut_power(&lab.all());
        [vec![anchor], lab.role("compute"), lab.role("page")]
            .concat()
            .into_iter()
            .for_each(|node| lab.wipe(node));
        let shop = come_back_without(lab, &crowd).await;
        go_on(lab).await.expect_err("it goes on");
        lab.heal().await;
        assert_eq!(rows(&shop).await, 1);
    });
}

async fn revoke_beside_one_zone(lab: &Lab) {
    let (api, near) = (api(lab, 0), zone_of(lab, lab.role("log")[0]));
    lab.role("log").into_iter().filter(|node| !near.contains(node)).for_each(|node| lab.kill(node));
    let revoke = async || api.call("DELETE", "databases/shop/tokens", Value::Null).await.is_ok();
    assert_ne!(timeout(Duration::from_secs(30), revoke()).await, Ok(true));
    lab.start_node(lab.role("log")[1]).await;
    eventually("two zones are enough", revoke).await;
}

#[test]
fn a_revocation_is_not_acknowledged_on_one_zones_notes() {
    play(0..2, async |lab| {
        create(lab, "shop").await;
        revoke_beside_one_zone(lab).await;
    });
}

#[test]
fn nor_once_a_zone_is_drained_and_stopped() {
    play(0..2, async |lab| {
        create(lab, "shop").await;
        api(lab, 0).evict("shop").await;
        for node in ["log-3", "log-6"] {
            api(lab, 0).call("POST", &format!("nodes/{node}/drain"), Value::Null).await.unwrap();
        }
        sleep_ms(20_000).await;
        zone_of(lab, lab.role("log")[2]).into_iter().for_each(|node| lab.kill(node));
        sleep_ms(20_000).await;
        revoke_beside_one_zone(lab).await;
    });
}
