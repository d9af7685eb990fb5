//! The catalog's members restart on disks that lack their last commands, of which no witness has heard.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Database, eventually};
use tokio::time::{Duration, timeout};

use crate::node_names::retire;
use crate::slow_logs::{AWAKE, members};
use crate::{api, play_without_detours};

use crate::holes::{accept_loss, close_segment, until_stopped};

pub const READ: &str = "SELECT x FROM t";

/// An idle database with the row 0, which every witness knows of.
pub async fn shop(lab: &Lab) -> Database {
    let shop = api(lab, 0).create("shop").await;
    shop.run("CREATE TABLE t AS SELECT 0 AS x").await;
    api(lab, 0).evict("shop").await;
    sleep_ms(4000).await;
    shop
}

/// Keeps the members' next commands from the backup, the log nodes' heartbeats and one follower, which it gives.
pub async fn blind_the_witnesses(lab: &Lab) -> NodeId {
    let catalog = lab.role("catalog");
    let leader = patiently(|| lab.leader_among(&catalog)).await.unwrap();
    let lagging = *catalog.iter().find(|member| **member != leader).unwrap();
    lab.network.cut(&catalog, &[lab.role("store"), lab.role("log")].concat());
    lab.pause(lagging);
    for member in catalog.into_iter().filter(|member| *member != lagging) {
        lab.save_disk(member).await;
    }
    lagging
}

/// Suspends the shop, and keeps the call's audit entry from the log nodes. Its note would tell them of the catalog's progress.
pub async fn suspend_unheard(lab: &Lab) {
    let (gateway, asked) = (lab.role("gateway")[1], api(lab, 1));
    lab.network.cut(&[gateway], &lab.role("log"));
    let call = async {
        loop {
            asked.call("POST", "databases/shop/suspend", json!({})).await.expect_err("it has left a note");
        }
    };
    tokio::select! {
        () = call => {}
        () = eventually("it is idle", async || api(lab, 0).show("shop").await["state"] == "idle") => {}
    }
    sleep_ms(20).await;
    lab.network.reset(gateway);
}

/// Kills the members, and puts back the disks of the two that have gone on.
pub fn forget(lab: &Lab, lagging: NodeId) {
    for member in lab.role("catalog") {
        if member == lagging {
            lab.kill(member)
        } else {
            lab.put_back_disk(member)
        }
        lab.network.reset(member);
    }
    lab.network.heal();
}

pub async fn start(lab: &Lab, role: &str) {
    for node in lab.role(role) {
        lab.restart(node).await;
    }
}

pub async fn serves(lab: &Lab) -> bool {
    let answer = timeout(Duration::from_secs(10), api(lab, 0).call("GET", "databases", Value::Null)).await;
    matches!(answer, Ok(Ok(_)))
}

pub async fn until_it_serves(lab: &Lab) {
    eventually("the catalog serves", async || serves(lab).await).await;
}

pub fn was_rebuilt(lab: &Lab) -> bool {
    let log = |id: NodeId| std::fs::read_to_string(lab.dir.join(format!("logs/{}.log", lab.nodes[id].name)));
    lab.role("catalog").into_iter().any(|member| log(member).unwrap().contains("rebuilding the catalog"))
}

/// Commits the row 1, and reads it back once no compute remembers it, and then from cold.
pub async fn keeps_its_commits(lab: &Lab, shop: &Database) {
    eventually("it commits", async || shop.script("INSERT INTO t VALUES (1)").await.is_ok()).await;
    start(lab, "compute").await;
    lab.heal().await;
    for _ in ["taken over", "cold"] {
        eventually("it is read", async || shop.script(READ).await.is_ok()).await;
        assert_eq!(shop.rows("SELECT DISTINCT x FROM t").await, json!([[0], [1]]), "a commit is lost");
        api(lab, 0).evict("shop").await;
    }
}

/// The page servers would know of the wake, so they restart too.
async fn forget_a_wake(lab: &Lab) -> (Database, Vec<NodeId>) {
    let shop = shop(lab).await;
    let lagging = blind_the_witnesses(lab).await;
    shop.run(READ).await;
    let holders = members(lab, "shop").await;
    forget(lab, lagging);
    start(lab, "page").await;
    (shop, holders)
}

#[test]
fn the_writer_of_a_forgotten_wake_is_fenced() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, holders) = forget_a_wake(lab).await;
        // One log machine isn't waited for.
        lab.pause(holders[0]);
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        keeps_its_commits(lab, &shop).await;
        assert!(!was_rebuilt(lab));
    });
}

#[test]
fn the_writer_of_a_forgotten_wake_is_fenced_after_a_member_is_given_up() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, _) = forget_a_wake(lab).await;
        let catalog = lab.role("catalog");
        let lost = *catalog.iter().find(|member| lab.has_saved_disk(**member)).unwrap();
        for member in catalog.into_iter().filter(|member| *member != lost) {
            lab.start_node(member).await;
        }
        retire(lab, lost).await;
        lab.wipe(lost);
        lab.nodes[lost].rename();
        keeps_its_commits(lab, &shop).await;
    });
}

#[test]
fn a_catalog_waits_for_two_log_machines_that_could_commit_without_it() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, holders) = forget_a_wake(lab).await;
        lab.network.cut(&lab.role("catalog"), &holders[..2]);
        start(lab, "catalog").await;
        sleep_ms(10_000).await;
        assert!(!serves(lab).await, "it serves beside a writer that it can't fence");
        lab.network.heal();
        until_it_serves(lab).await;
        keeps_its_commits(lab, &shop).await;
    });
}

/// The third holder has forgotten the empty segment, so no node that answers gives the wake away.
#[test]
fn a_catalog_waits_for_two_log_machines_that_alone_know_of_a_wake() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, holders) = forget_a_wake(lab).await;
        let others = Vec::from_iter(lab.role("log").into_iter().filter(|it| !holders[..2].contains(it)));
        lab.network.cut(&lab.role("compute"), &others);
        lab.network.cut(&lab.role("catalog"), &holders[..2]);
        lab.restart(holders[2]).await;
        start(lab, "catalog").await;
        sleep_ms(10_000).await;
        assert!(!serves(lab).await, "it serves beside a writer that it can't fence");
        lab.network.heal();
        until_it_serves(lab).await;
        keeps_its_commits(lab, &shop).await;
    });
}

#[test]
fn a_catalog_that_waits_for_log_nodes_goes_on_once_one_is_retired() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        let lost = &lab.role("log")[..2];
        lost.iter().chain(&lab.role("catalog")).for_each(|node| lab.kill(*node));
        start(lab, "catalog").await;
        sleep_ms(5000).await;
        let refusal = api(lab, 0).call("GET", "databases", Value::Null).await.unwrap_err();
        assert!(refusal.message.contains("waits for log-1 and log-2"), "{refusal:?}");
        retire(lab, lost[0]).await;
        assert!(serves(lab).await);
    });
}

#[test]
fn a_page_server_that_was_away_does_not_keep_to_a_forgotten_row() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let lagging = blind_the_witnesses(lab).await;
        shop.run(READ).await;
        // It learns a later version than the next wake would make.
        shop.replica(None).run(READ).await;
        forget(lab, lagging);
        lab.role("page").into_iter().for_each(|node| lab.pause(node));
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        lab.heal().await;
        eventually("it commits", async || shop.script("INSERT INTO t VALUES (1)").await.is_ok()).await;
        let api = api(lab, 0);
        eventually("it is uploaded", async || {
            api.show("shop").await["uploaded_position"].as_u64() >= Some(2)
        })
        .await;
        keeps_its_commits(lab, &shop).await;
    });
}

/// No segment is left to show it, and the page server would take the next wake's row for an old one.
#[test]
fn a_page_server_shows_a_forgotten_wake_and_suspend() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let lagging = blind_the_witnesses(lab).await;
        shop.run(READ).await;
        suspend_unheard(lab).await;
        sleep_ms(100).await;
        forget(lab, lagging);
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        assert!(was_rebuilt(lab));
        keeps_its_commits(lab, &shop).await;
    });
}

#[test]
fn a_page_server_that_was_away_drops_a_forgotten_wake_and_suspend() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let lagging = blind_the_witnesses(lab).await;
        for _ in 0..3 {
            shop.run(READ).await;
            suspend_unheard(lab).await;
        }
        sleep_ms(100).await;
        forget(lab, lagging);
        lab.role("page").into_iter().for_each(|node| lab.pause(node));
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        lab.heal().await;
        start(lab, "compute").await;
        assert!(lab.require_health().await && !was_rebuilt(lab));
        assert_eq!(shop.rows(READ).await, json!([[0]]));
        keeps_its_commits(lab, &shop).await;
    });
}

#[test]
fn a_page_server_that_was_away_drops_the_forgotten_changes_of_an_awake_row() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run(READ).await;
        sleep_ms(4000).await;
        let lagging = blind_the_witnesses(lab).await;
        shop.replica(None).run(READ).await;
        suspend_unheard(lab).await;
        for _ in 0..3 {
            shop.replica(None).run(READ).await;
            suspend_unheard(lab).await;
        }
        shop.replica(None).run(READ).await;
        forget(lab, lagging);
        lab.role("page").into_iter().for_each(|node| lab.pause(node));
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        lab.heal().await;
        keeps_its_commits(lab, &shop).await;
    });
}

/// Has the writer leave a log node, and returns once it has.
async fn roll_over(lab: &Lab) {
    let left = members(lab, "shop").await[0];
    api(lab, 0).post(&format!("nodes/{}/drain", lab.nodes[left].name), Value::Null).await;
    eventually("it rolls over", async || !members(lab, "shop").await.contains(&left)).await;
}

#[test]
fn the_writer_of_a_forgotten_roll_over_is_fenced() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run(READ).await;
        sleep_ms(4000).await;
        let lagging = blind_the_witnesses(lab).await;
        roll_over(lab).await;
        forget(lab, lagging);
        start(lab, "page").await;
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        keeps_its_commits(lab, &shop).await;
        assert!(!was_rebuilt(lab));
    });
}

#[test]
fn a_commit_after_a_forgotten_roll_over_counts_before_any_log_node_hears_its_fate() {
    play_without_detours(&[AWAKE, "page=--upload-age-ms=600000"], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run(READ).await;
        sleep_ms(4000).await;
        let lagging = blind_the_witnesses(lab).await;
        roll_over(lab).await;
        shop.run("UPDATE t SET x = 7").await;
        for node in [lab.role("compute"), lab.role("page")].concat() {
            lab.kill(node);
        }
        forget(lab, lagging);
        lab.heal().await;
        eventually("it is read", async || shop.script(READ).await.is_ok()).await;
        assert_eq!(shop.rows(READ).await, json!([[7]]), "a commit is lost");
    });
}

#[test]
fn a_slow_store_is_waited_for_since_only_its_backup_knows_of_a_deletion() {
    play_without_detours(&[], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let lagging = blind_the_witnesses(lab).await;
        lab.network.heal();
        for node in lab.role("log") {
            lab.save_disk(node).await;
        }
        api(lab, 0).delete("shop").await;
        // Their notes of it are gone too.
        lab.role("log").into_iter().for_each(|node| lab.put_back_disk(node));
        forget(lab, lagging);
        start(lab, "log").await;
        start(lab, "page").await;
        lab.store_faults(json!({"latency_ms": [2500, 2500]})).await;
        start(lab, "catalog").await;
        sleep_ms(15_000).await;
        lab.heal().await;
        until_it_serves(lab).await;
        assert_eq!(shop.script(READ).await.expect_err("the deletion is undone").status, 404);
    });
}

/// The log nodes lose power too, and the store is down, so only their notes know of what the call has done.
async fn forget_a_call(lab: &Lab, method: &str, path: &str, body: Value) {
    let lagging = blind_the_witnesses(lab).await;
    lab.network.heal();
    api(lab, 0).call(method, path, body).await.unwrap();
    lab.cut_power(&[lab.role("log"), lab.role("page")].concat());
    forget(lab, lagging);
    lab.store_faults(json!({"error_rate": 1.0})).await;
    for role in ["log", "page", "catalog"] {
        start(lab, role).await;
    }
    sleep_ms(15_000).await;
    lab.heal().await;
    until_it_serves(lab).await;
}

#[test]
fn the_log_nodes_know_of_a_forgotten_branch_while_the_store_is_down() {
    play_without_detours(&[], async |scene| {
        let lab = &scene.lab;
        shop(lab).await;
        forget_a_call(lab, "POST", "databases", json!({"name": "twig", "from": {"database": "shop"}})).await;
        keeps_row_0(&api(lab, 0).database("twig")).await;
    });
}

async fn keeps_row_0(database: &Database) {
    eventually("it is read", async || {
        database.script(READ).await.map_or_else(|it| it.status == 404, |_| true)
    })
    .await;
    assert_eq!(database.rows(READ).await, json!([[0]]));
}

#[test]
fn the_log_nodes_know_of_a_forgotten_deletion_while_the_store_is_down() {
    play_without_detours(&[], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        forget_a_call(lab, "DELETE", "databases/shop", Value::Null).await;
        assert_eq!(shop.script(READ).await.expect_err("the deletion is undone").status, 404);
    });
}

/// Only the forgotten head has the commit, which the log nodes have dropped.
#[test]
fn restarted_log_nodes_know_of_a_forgotten_upload() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let lagging = blind_the_witnesses(lab).await;
        shop.run("UPDATE t SET x = 7").await;
        let holders = members(lab, "shop").await;
        suspend_unheard(lab).await;
        // The metric lags.
        sleep_ms(1500).await;
        for node in holders {
            let is_empty = async || lab.metric(node, "tidewell_log_allocated_bytes").await == Some(0.0);
            eventually("it gives the record's space back", is_empty).await;
        }
        for node in [lab.role("log"), lab.role("page"), lab.role("compute")].concat() {
            lab.kill(node);
        }
        forget(lab, lagging);
        lab.heal().await;
        eventually("it is read", async || shop.script(READ).await.is_ok()).await;
        assert_eq!(shop.rows(READ).await, json!([[7]]), "a commit is lost");
    });
}

/// The row and the log nodes then have different commits at one position.
#[test]
fn a_commit_after_a_forgotten_acceptance_of_a_loss_is_kept() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = close_segment(lab).await;
        [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        lab.heal().await;
        until_stopped(lab, &shop).await;
        sleep_ms(10_000).await;
        let lagging = blind_the_witnesses(lab).await;
        accept_loss(lab).await.unwrap();
        shop.run("INSERT INTO t VALUES (7)").await;
        forget(lab, lagging);
        start(lab, "compute").await;
        start(lab, "page").await;
        lab.heal().await;
        eventually("it is read", async || shop.script(READ).await.is_ok()).await;
        assert_eq!(shop.rows(READ).await, json!([[0], [0], [0], [7]]));
    });
}

#[test]
fn a_large_transaction_outlives_its_forgotten_pin() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run(READ).await;
        sleep_ms(4000).await;
        lab.store_faults(json!({"put_bytes_per_s": 1_500_000})).await;
        let lagging = blind_the_witnesses(lab).await;
        let forget_and_sweep = async {
            sleep_ms(300).await;
            forget(lab, lagging);
            start(lab, "catalog").await;
            until_it_serves(lab).await;
            for history_ms in (3_600_000..3_600_008).rev() {
                sleep_ms(2000).await;
                api(lab, 0).call("PATCH", "databases/shop", json!({"history_ms": history_ms})).await.ok();
            }
        };
        let large = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) \
                     INSERT INTO t SELECT randomblob(100000) FROM n";
        tokio::join!(shop.run(large), forget_and_sweep);
        start(lab, "compute").await;
        lab.heal().await;
        eventually("it is taken over", async || shop.script("SELECT 1").await.is_ok()).await;
        assert_eq!(shop.value("SELECT count(hex(x)) FROM t").await, 301);
    });
}

#[test]
fn a_catalog_that_forgets_a_restores_pin_is_rebuilt() {
    play_without_detours(&[AWAKE, "page=--upload-age-ms=600000"], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run("INSERT INTO t VALUES (1)").await;
        api(lab, 0).evict("shop").await;
        shop.run(READ).await;
        sleep_ms(4000).await;
        // Or the log nodes would hear of the restore's upload.
        crate::slow_logs::stop_uploads(lab).await;
        // Or a gateway's note of the call would give the catalog away.
        lab.network.cut(&lab.role("gateway"), &lab.role("log"));
        let lagging = blind_the_witnesses(lab).await;
        let (gateway, is_restored) = (api(lab, 0), async || shop.rows(READ).await == json!([[0]]));
        let restore = gateway.call("POST", "databases/shop/restore", json!({"position": 1}));
        timeout(Duration::from_millis(400), restore).await.ok();
        eventually("it is restored", is_restored).await;
        for node in lab.role("gateway") {
            lab.kill(node);
            lab.network.reset(node);
        }
        forget(lab, lagging);
        start(lab, "page").await;
        start(lab, "catalog").await;
        start(lab, "gateway").await;
        until_it_serves(lab).await;
        assert!(was_rebuilt(lab), "nothing keeps the restore's history");
        lab.heal().await;
        keeps_its_commits(lab, &shop).await;
    });
}
