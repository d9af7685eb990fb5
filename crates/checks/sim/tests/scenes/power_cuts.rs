//! Some machines don't return from a power cut. They are silent, as dead machines are, and refuse nothing.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Database, eventually};
use tokio::time::{Duration, timeout};

use crate::forgetful_catalog::{
    READ, blind_the_witnesses, keeps_its_commits, serves, shop, start, was_rebuilt,
};
use crate::slow_logs::{AWAKE, members};
use crate::{api, play_with, play_without_detours};

const UNUPLOADED: &str = "page=--upload-age-ms=600000";
const OPTIONS: &[&str] = &[AWAKE, UNUPLOADED];
const WITH_TIMER: &[&str] = &[AWAKE, UNUPLOADED, "catalog=--give-up-after-ms=15000"];
const AGAIN: &str = "INSERT INTO t VALUES (0)";
const COUNT: &str = "SELECT count(*) FROM t";
/// These two are in simulated time, which no load on the real machine changes.
const AT_ONCE: Duration = Duration::from_millis(2500);
const BACK_WITHIN: Duration = Duration::from_secs(5);

/// An awake database whose second row is only on the first two of these log nodes.
async fn thinly_kept(lab: &Lab) -> Vec<NodeId> {
    let shop = shop(lab).await;
    shop.run(READ).await;
    let holders = members(lab, "shop").await;
    lab.pause(holders[2]);
    shop.run(AGAIN).await;
    holders
}

/// Gives a new client of the shop, since an earlier one's connection has died with its gateway.
pub async fn come_back_without(lab: &Lab, missing: &[NodeId]) -> Database {
    lab.network.cut(missing, &lab.except(missing));
    for node in lab.except(missing) {
        lab.start_node(node).await;
    }
    eventually("the gateway listens", async || api(lab, 0).request("GET", "/").send().await.is_ok()).await;
    api(lab, 0).database("shop")
}

async fn go_on(lab: &Lab) -> Result<Value, String> {
    api(lab, 0).call("POST", "nodes/go-on", Value::Null).await.map_err(|error| error.message)
}

async fn refusal(shop: &Database) -> String {
    timeout(AT_ONCE, shop.script(READ)).await.expect("the request is held").unwrap_err().message
}

/// The list, and the names of the nodes that have `flag`.
async fn listed(lab: &Lab, flag: &str) -> (Value, String) {
    let list = timeout(AT_ONCE, api(lab, 1).call("GET", "nodes", Value::Null)).await.unwrap().unwrap();
    let flagged = list["nodes"].as_array().unwrap().iter().filter(|node| node[flag] == true);
    let names = flagged.map(|node| node["name"].as_str().unwrap()).collect::<Vec<_>>().join(",");
    (list, names)
}

pub fn log_of(lab: &Lab, node: NodeId) -> String {
    std::fs::read_to_string(lab.dir.join(format!("logs/{}.log", lab.nodes[node].name))).unwrap()
}

#[test]
fn the_cluster_waits_and_says_for_whom_until_one_call_has_it_go_on() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let holders = thinly_kept(lab).await;
        let [member, page, compute] = ["catalog", "page", "compute"].map(|role| lab.role(role)[0]);
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &[member, holders[0], page, compute]).await;
        sleep_ms(60_000).await;
        lab.store_faults(json!({"latency_ms": [50, 300]})).await;

        let advice = "waits for catalog-1, which may know of changes that its restarted members lack. Start it again \
                      or, to go on without it, run `tidewell nodes go-on`";
        assert!(refusal(&shop).await.contains(advice));
        let created = timeout(AT_ONCE, api(lab, 0).call("POST", "databases", json!({"name": "new"}))).await;
        assert!(created.unwrap().unwrap_err().message.contains(advice));
        let (list, alive) = listed(lab, "alive").await;
        assert!(list["catalog_serves"] == false && list["waiting"].as_str().unwrap().contains(advice));
        let down =
            lab.all().into_iter().filter(|node| alive.split(',').all(|name| name != lab.nodes[*node].name));
        assert_eq!(down.collect::<Vec<_>>(), [member, holders[0], page, compute]);

        let began = tokio::time::Instant::now();
        assert_eq!(go_on(lab).await.unwrap()["without"], json!(["catalog-1", lab.nodes[holders[0]].name]));
        assert_eq!(shop.value(COUNT).await, 2);
        assert!(began.elapsed() < BACK_WITHIN, "it took {:?}", began.elapsed());
        assert_eq!(listed(lab, "given_up").await.1, lab.names(&holders[..1]));
        scene.heal().await;
        assert_eq!([listed(lab, "given_up").await.1, listed(lab, "retired").await.1], ["", ""]);
        keeps_its_commits(lab, &shop).await;
        assert!(!was_rebuilt(lab));
    });
}

/// A limit of the promises. A restarted node can't prove that its disk is current.
#[test]
#[should_panic(expected = "the take-over waits for")]
fn a_database_serves_unaided_after_a_power_cut_that_leaves_one_log_node_dead() {
    play_with(OPTIONS, async |scene| {
        let (lab, holders) = (&scene.lab, thinly_kept(&scene.lab).await);
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &holders[..1]).await;
        sleep_ms(60_000).await;
        assert_eq!(shop.value(COUNT).await, 2);
    });
}

/// An open bug. The catalog can't tell that the two hold no segment of a wake that it has forgotten.
#[test]
#[should_panic(expected = "the catalog waits for two dead log nodes")]
fn the_catalog_serves_unaided_after_a_power_cut_that_leaves_two_log_nodes_dead() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        lab.cut_power(&lab.all());
        come_back_without(lab, &lab.role("log")[..2]).await;
        sleep_ms(60_000).await;
        assert!(serves(lab).await, "the catalog waits for two dead log nodes");
    });
}

/// An open bug. The other two can't tell that it hasn't been back since their disks were copied.
#[test]
#[should_panic(expected = "the catalog waits for a dead member")]
fn the_catalog_serves_unaided_after_a_power_cut_beside_a_member_that_died_long_before() {
    play_with(OPTIONS, async |scene| {
        let (lab, dead) = (&scene.lab, scene.lab.role("catalog")[0]);
        shop(lab).await;
        lab.kill(dead);
        sleep_ms(30_000).await;
        lab.cut_power(&lab.except(&[dead]));
        come_back_without(lab, &[dead]).await;
        sleep_ms(60_000).await;
        assert!(serves(lab).await, "the catalog waits for a dead member");
    });
}

/// The log nodes that answer hold just what they would if the commit had never been made. Only a receipt shows it.
#[test]
fn going_on_beside_an_old_disk_that_no_stamp_gives_away_loses_nothing() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        for node in lab.role("log") {
            lab.save_recent_disk(node).await;
        }
        let holders = thinly_kept(lab).await;
        lab.cut_power(&lab.all());
        lab.put_back_disk(holders[1]);
        let shop = come_back_without(lab, &holders[..1]).await;
        sleep_ms(20_000).await;
        go_on(lab).await.ok();
        let (read, again) = (shop.script(READ).await, go_on(lab).await);
        scene.heal().await;
        assert_eq!(shop.value(COUNT).await, 2, "going on has lost a commit");
        for said in [read.unwrap_err().message, again.unwrap_err()] {
            assert!(said.contains(&lab.names(&holders[..1])) && !said.contains("go-on"), "{said}");
        }
    });
}

#[test]
fn a_log_node_that_has_come_back_is_waited_for_again() {
    play_with(OPTIONS, async |scene| {
        let lab = &scene.lab;
        // The other three are then in every segment.
        let spare = lab.role("log")[3];
        lab.kill(spare);
        let holders = thinly_kept(lab).await;
        let name = lab.names(&holders[..1]);
        for rows in [2, 3] {
            lab.cut_power(&[lab.role("log"), lab.role("compute")].concat());
            let shop = come_back_without(lab, &holders[..1]).await;
            sleep_ms(60_000).await;
            let said = refusal(&shop).await;
            assert!(said.contains(&format!("waits for {name},")) && said.contains("nodes go-on"), "{said}");
            assert_eq!(listed(lab, "awaited").await.1, name);
            go_on(lab).await.unwrap();
            assert_eq!(timeout(BACK_WITHIN, shop.value(COUNT)).await.unwrap(), rows);
            scene.heal().await;
            api(lab, 0).evict("shop").await;
            lab.kill(spare);
            shop.run(AGAIN).await;
        }
    });
}

#[test]
fn with_a_timer_it_goes_on_unaided_and_then_outlasts_a_rolling_restart() {
    play_with(WITH_TIMER, async |scene| {
        let lab = &scene.lab;
        let (holders, catalog) = (thinly_kept(lab).await, lab.role("catalog"));
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &[catalog[0], holders[0]]).await;
        sleep_ms(1000).await;
        assert!(!serves(lab).await, "it went on early");
        // The two nodes' times run together, and the request is held meanwhile.
        assert_eq!(timeout(2 * BACK_WITHIN, shop.value(COUNT)).await.unwrap(), 2);
        for member in &catalog[1..] {
            sleep_ms(6000).await;
            lab.restart(*member).await;
            assert!(serves(lab).await);
        }
        keeps_its_commits(lab, &shop).await;
    });
}

#[test]
fn no_node_is_done_without_beside_a_log_disk_that_is_known_to_be_old() {
    play_with(WITH_TIMER, async |scene| {
        let lab = &scene.lab;
        for node in lab.role("log") {
            lab.save_disk(node).await;
        }
        let holders = thinly_kept(lab).await;
        lab.role("compute").into_iter().for_each(|node| lab.wipe(node));
        sleep_ms(1000).await;
        lab.cut_power(&lab.all());
        lab.put_back_disk(holders[1]);
        let shop = come_back_without(lab, &holders[..1]).await;
        waits_until_all_are_back(&scene, &shop).await;
    });
}

#[test]
fn two_of_a_databases_log_nodes_are_never_done_without() {
    play_with(WITH_TIMER, async |scene| {
        let lab = &scene.lab;
        let holders = thinly_kept(lab).await;
        lab.cut_power(&lab.all());
        let shop = come_back_without(lab, &holders[..2]).await;
        sleep_ms(20_000).await;
        assert!(serves(lab).await, "the catalog itself can do without them");
        waits_until_all_are_back(&scene, &shop).await;
    });
}

#[test]
fn no_member_is_done_without_beside_an_empty_one() {
    play_with(WITH_TIMER, async |scene| {
        let lab = &scene.lab;
        thinly_kept(lab).await;
        let catalog = lab.role("catalog");
        lab.cut_power(&lab.all());
        lab.wipe(catalog[1]);
        let shop = come_back_without(lab, &catalog[..1]).await;
        waits_until_all_are_back(&scene, &shop).await;
    });
}

async fn waits_until_all_are_back(scene: &crate::Scene, shop: &Database) {
    sleep_ms(40_000).await;
    for said in [go_on(&scene.lab).await.unwrap_err(), refusal(shop).await] {
        assert!(said.contains("tidewell nodes retire") && !said.contains("go-on"), "{said}");
    }
    scene.heal().await;
    eventually("it is read", async || shop.script(READ).await.is_ok()).await;
    assert_eq!(shop.value(COUNT).await, 2);
}

async fn lose_the_leader_beside_a_laggard(lab: &Lab, is_retired: bool) {
    shop(lab).await;
    let catalog = lab.role("catalog");
    let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
    lab.pause(*catalog.iter().find(|member| **member != leader).unwrap());
    api(lab, 0).create("later").await;
    sleep_ms(8000).await;
    lab.cut_power(&lab.all());
    let shop = come_back_without(lab, &[leader]).await;
    sleep_ms(8000).await;
    let path =
        if is_retired { format!("nodes/{}/retire", lab.nodes[leader].name) } else { "nodes/go-on".into() };
    api(lab, 0).call("POST", &path, Value::Null).await.unwrap();
    api(lab, 0).show("later").await;
    shop.run(AGAIN).await;
    assert!(!was_rebuilt(lab), "sound disks have set off a rebuild");
}

#[test]
fn a_member_that_is_given_up_beside_one_that_lagged_sets_off_no_rebuild() {
    play_with(&[], async |scene| lose_the_leader_beside_a_laggard(&scene.lab, false).await);
}

#[test]
fn a_member_that_is_retired_beside_one_that_lagged_sets_off_no_rebuild() {
    play_with(&[], async |scene| lose_the_leader_beside_a_laggard(&scene.lab, true).await);
}

/// The operator was wrong: a follower's disk is old, and only the missing leader knows of a wake.
#[test]
fn a_member_that_returns_with_a_change_that_the_others_lack_starts_afresh() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (idle, catalog) = (shop(lab).await, lab.role("catalog"));
        let lagging = blind_the_witnesses(lab).await;
        idle.run(READ).await;
        let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
        let old = *catalog.iter().find(|member| ![leader, lagging].contains(member)).unwrap();
        lab.pause(leader);
        lab.kill(lagging);
        lab.put_back_disk(old);
        catalog.iter().for_each(|member| lab.network.reset(*member));
        lab.network.heal();
        start(lab, "page").await;
        let shop = come_back_without(lab, &[leader]).await;
        go_on(lab).await.unwrap();
        eventually("it commits", async || shop.script("INSERT INTO t VALUES (1)").await.is_ok()).await;
        scene.heal().await;
        let says_so = async || log_of(lab, leader).contains("lacks a change that it had applied");
        eventually("the old leader has noticed", says_so).await;
        scene.heal().await;
        keeps_its_commits(lab, &shop).await;
    });
}

/// The leader, a log node and the writer keep their power, and still reach each other.
#[test]
fn nodes_that_were_only_cut_off_rejoin_with_nothing_lost() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        let (holders, catalog) = (thinly_kept(lab).await, lab.role("catalog"));
        let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
        let shown = api(lab, 0).show("shop").await;
        let owner = lab.all().into_iter().find(|node| shown["compute"] == lab.nodes[*node].name).unwrap();
        let island = [leader, holders[0], owner];
        lab.cut_power(&lab.except(&island));
        let shop = come_back_without(lab, &island).await;
        sleep_ms(8000).await;
        go_on(lab).await.unwrap();
        shop.run(AGAIN).await;
        api(lab, 0).create("later").await;
        scene.heal().await;
        api(lab, 0).show("later").await;
        assert_eq!(shop.value(COUNT).await, 3);
        keeps_its_commits(lab, &shop).await;
        assert!(!was_rebuilt(lab));
    });
}
