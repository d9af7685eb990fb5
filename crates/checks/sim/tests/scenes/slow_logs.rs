//! Log nodes whose disks or links are slow, stalled or full. Slowness may cost time, and never stops a database.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId, Options};
use tidewell_faults::sleep_ms;
use tidewell_sim::{defaults, start_lab};
use tidewell_testkit::{Database, eventually};
use tokio::time::{Instant, timeout};

use crate::lost_copies::commit_to_two;
use crate::{api, play_with, play_without_detours};

pub const AWAKE: &str = "compute=--idle-timeout-ms=600000";
const LARGE: &str = "INSERT INTO t VALUES (randomblob(3000000))";
pub const SMALL: &str = "INSERT INTO t VALUES (0)";

pub async fn create(lab: &Lab, name: &str) -> Database {
    let database = api(lab, 0).create(name).await;
    database.run("CREATE TABLE t (x)").await;
    database
}

pub async fn members(lab: &Lab, name: &str) -> Vec<NodeId> {
    let names = api(lab, 0).show(name).await["log_nodes"].clone();
    names.as_array().unwrap().iter().map(|name: &Value| lab.named(name.as_str().unwrap()).unwrap()).collect()
}

pub async fn stop_uploads(lab: &Lab) {
    lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
}

#[test]
fn commits_go_on_while_every_sync_takes_seconds() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_secs(3)));
        shop.run(SMALL).await;
        // By now the writer has learnt how long to wait.
        let started = Instant::now();
        for _ in 0..10 {
            shop.run(SMALL).await;
        }
        assert!(started.elapsed() < Duration::from_secs(60), "{:?}", started.elapsed());
    });
}

/// How long a commit takes beside two stalled disks, half a minute after a spell in which every sync took about `slow`.
async fn time_to_leave_two_stalled_disks(lab: &Lab, slow: Duration) -> Duration {
    let shop = create(lab, "shop").await;
    lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, slow));
    for _ in 0..5 {
        shop.run(SMALL).await;
    }
    lab.heal().await;
    sleep_ms(30_000).await;
    members(lab, "shop").await[..2].iter().for_each(|node| lab.stall_disk(*node));
    let started = Instant::now();
    shop.run(SMALL).await;
    started.elapsed()
}

#[test]
fn a_writer_soon_leaves_two_stalled_disks() {
    play_with(&[AWAKE], async |scene| {
        let time = time_to_leave_two_stalled_disks(&scene.lab, Duration::from_millis(10)).await;
        assert!(time < Duration::from_secs(2), "{time:?}");
    });
}

#[test]
fn a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell() {
    play_with(&[AWAKE], async |scene| {
        let time = time_to_leave_two_stalled_disks(&scene.lab, Duration::from_secs(4)).await;
        assert!(time < Duration::from_secs(2), "its patience has outlasted the slow spell: {time:?}");
    });
}

/// The two stalled nodes answer an opening before the spare does.
#[test]
fn a_writer_soon_leaves_two_stalled_disks_for_a_spare_that_is_further_away() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let members = members(lab, "shop").await;
        let spares = Vec::from_iter(lab.role("log").into_iter().filter(|node| !members.contains(node)));
        lab.network.slow_links(&lab.role("compute"), &spares, 60, None);
        members[..2].iter().for_each(|node| lab.stall_disk(*node));
        timeout(Duration::from_secs(2), shop.run(SMALL)).await.expect("it has passed the spare over");
    });
}

/// The third member was never slow, so its quick sync shows no recovery.
#[test]
fn a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell_of_theirs_alone() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        lab.kill(lab.role("log")[3]);
        let shop = create(lab, "shop").await;
        let two = &members(lab, "shop").await[..2];
        two.iter().for_each(|node| lab.slow_disk(*node, Duration::from_secs(4)));
        for _ in 0..5 {
            shop.run(SMALL).await;
        }
        sleep_ms(15_000).await;
        lab.heal().await;
        sleep_ms(30_000).await;
        two.iter().for_each(|node| lab.stall_disk(*node));
        timeout(Duration::from_secs(2), shop.run(SMALL))
            .await
            .expect("its patience has outlasted the slow spell");
    });
}

#[test]
fn a_large_record_crosses_a_slow_link_once() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        lab.network.slow_links(&lab.role("compute"), &lab.role("log"), 0, Some(4_000_000));
        let started = Instant::now();
        shop.run(LARGE).await;
        // It would wait behind a second copy, which takes another 750 ms.
        shop.run(SMALL).await;
        assert!(started.elapsed() < Duration::from_millis(1400), "{:?}", started.elapsed());
    });
}

#[test]
fn a_take_over_fetches_and_commits_a_record_that_takes_seconds_to_send() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let (computes, logs, members) = (lab.role("compute"), lab.role("log"), members(lab, "shop").await);
        let others: Vec<_> = logs.iter().copied().filter(|node| *node != members[0]).collect();
        // The record reaches one node, so the take-over has to write it again.
        lab.network.slow_links(&computes, &others, 0, Some(100_000));
        timeout(Duration::from_millis(300), shop.script(LARGE)).await.unwrap_err();
        computes.iter().for_each(|node| lab.kill(*node));
        computes.iter().for_each(|node| lab.network.reset(*node));
        lab.network.heal();
        others[..2].iter().for_each(|node| lab.kill(*node));
        lab.network.slow_links(&computes, &logs, 0, Some(1_500_000));
        lab.network.slow_links(&logs, &computes, 0, Some(1_500_000));
        for node in [others, computes].concat() {
            lab.start_node(node).await;
        }
        eventually("it serves", async || shop.execute("SELECT 1", &[]).await.is_ok()).await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 1);
    });
}

#[test]
fn a_repair_waits_for_a_record_that_is_still_arriving() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        stop_uploads(lab).await;
        shop.run(LARGE).await;
        lab.network.slow_links(&lab.role("log"), &lab.role("log"), 0, Some(500_000));
        let lost = members(lab, "shop").await[0];
        lab.wipe(lost);
        lab.start_node(lost).await;
        sleep_ms(2000).await;
        api(lab, 0).wait_until_healthy().await;
    });
}

#[test]
fn a_writer_leaves_two_members_whose_disks_something_else_has_filled() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        members(lab, "shop").await[..2].iter().for_each(|node| lab.fill_disk(*node));
        sleep_ms(1000).await;
        for _ in 0..3 {
            shop.run("INSERT INTO t VALUES (randomblob(400000))").await;
        }
    });
}

#[test]
fn a_writer_leaves_two_stalled_disks_though_their_nodes_confirm_its_reads() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        members(lab, "shop").await[..2].iter().for_each(|node| lab.stall_disk(*node));
        let reads = async {
            loop {
                timeout(Duration::from_millis(200), shop.execute("SELECT count(*) FROM t", &[])).await.ok();
                sleep_ms(20).await;
            }
        };
        tokio::select! {
            _ = shop.run(SMALL) => {}
            _ = reads => {}
        }
    });
}

#[test]
fn one_stalled_disk_with_a_long_queue_holds_up_no_commit_and_is_not_healthy() {
    tidewell_sim::scene(0..2, async |dir| {
        let options = Options {
            power_loss: true,
            log_disk_limit_mb: 256,
            node_option: vec![AWAKE.into()],
            ..defaults()
        };
        let lab = &start_lab(dir, &options, false).await.unwrap();
        let (shop, mut busy) = (create(lab, "shop").await, Vec::new());
        let stalled = members(lab, "shop").await[0];
        for name in (0..20).map(|number| format!("busy-{number}")) {
            let database = create(lab, &name).await;
            busy.extend(members(lab, &name).await.contains(&stalled).then_some(database));
        }
        lab.stall_disk(stalled);
        assert!(busy.len() >= 6, "their records must make a queue of 16 MiB");
        join_all(busy.iter().map(|database| database.run(LARGE))).await;
        sleep_ms(1000).await;
        let mut databases = vec![shop];
        for number in 0..8 {
            databases.push(api(lab, 0).create(&format!("new-{number}")).await);
        }
        for database in databases {
            database.run("CREATE TABLE wide AS SELECT randomblob(100000)").await;
        }
        sleep_ms(7000).await;
        assert!(!api(lab, 0).healthy(Some(&lab.nodes[stalled].name)).await);
    });
}

/// Their page server is then the witness.
#[test]
fn commits_go_on_with_two_log_nodes_while_their_computes_disk_is_stalled() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let two = members(lab, "shop").await[..2].to_vec();
        lab.stall_disk(lab.named(&api(lab, 0).compute_of("shop").await).unwrap());
        lab.role("log").into_iter().filter(|node| !two.contains(node)).for_each(|node| lab.kill(node));
        for _ in 0..10 {
            timeout(Duration::from_secs(1), shop.run(SMALL)).await.expect("it commits");
        }
    });
}

#[test]
fn commits_go_on_with_two_log_nodes_while_their_page_servers_disk_is_stalled() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        lab.role("page").into_iter().for_each(|node| lab.stall_disk(node));
        timeout(Duration::from_secs(5), commit_to_two(lab, &shop, Lab::pause)).await.expect("it commits");
    });
}

/// That is one fault where a machine's roles share a disk.
#[test]
fn commits_go_on_with_two_log_nodes_while_both_witnesses_disks_are_stalled() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let (row, two) = (api(lab, 0).show("shop").await, members(lab, "shop").await[..2].to_vec());
        for role in ["compute", "page_server"] {
            lab.stall_disk(lab.named(row[role].as_str().unwrap()).unwrap());
        }
        lab.role("log").into_iter().filter(|node| !two.contains(node)).for_each(|node| lab.kill(node));
        for _ in 0..10 {
            timeout(Duration::from_secs(1), shop.run(SMALL)).await.expect("it commits");
        }
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 10);
    });
}

#[test]
fn no_read_shows_a_commit_that_only_two_disks_know_of() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        commit_to_two(lab, &shop, Lab::kill).await;
        [lab.role("page"), lab.role("compute")].concat().into_iter().for_each(|node| lab.stall_disk(node));
        let reader = api(lab, 0).database("shop");
        let read = async {
            sleep_ms(500).await;
            while reader.value("SELECT count(*) FROM t").await == 10 {}
        };
        tokio::select! {
            _ = shop.run(SMALL) => panic!("the commit is answered"),
            () = read => panic!("a read shows the commit"),
            () = sleep_ms(3000) => {}
        }
        lab.heal().await;
        assert_eq!(reader.value("SELECT count(*) FROM t").await, 11);
    });
}

/// An operator who has seen a drained node empty may stop it, or wipe it, at any moment.
#[test]
fn a_drained_log_node_stays_empty_beside_a_dead_one_until_its_drain_is_lifted() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("nodes/log-1/drain", json!({})).await;
        sleep_ms(2000).await;
        let (awake, idle) = (create(lab, "awake").await, create(lab, "idle").await);
        api.suspend("idle").await;
        lab.kill(lab.named("log-2").unwrap());
        sleep_ms(5000).await;
        awake.run(SMALL).await;
        let refusal = idle.execute(SMALL, &[]).await.expect_err("it woke on too few log nodes");
        assert!(refusal.message.contains("three log nodes"), "{refusal:?}");
        assert_eq!(lab.metric(lab.named("log-1").unwrap(), "tidewell_log_live_bytes").await, Some(0.0));
        api.call("DELETE", "nodes/log-1/drain", Value::Null).await.unwrap();
        idle.run(SMALL).await;
    });
}

#[test]
fn a_segment_returns_to_a_zone_whose_only_disk_had_stalled() {
    const ZONES: &[&str] = &[AWAKE, "log-1=--zone=a", "log-2=--zone=a", "log-3=--zone=b", "log-4=--zone=c"];
    play_with(ZONES, async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let stalled = lab.named("log-4").unwrap();
        let is_member_after_a_commit = async || {
            shop.run(SMALL).await;
            sleep_ms(200).await;
            members(lab, "shop").await.contains(&stalled)
        };
        eventually("it is in three zones", is_member_after_a_commit).await;
        lab.stall_disk(stalled);
        eventually("it has left the zone", async || !is_member_after_a_commit().await).await;
        sleep_ms(30_000).await;
        assert!(!is_member_after_a_commit().await, "it went back to a disk that is still stalled");
        lab.heal().await;
        sleep_ms(17_000).await;
        assert!(is_member_after_a_commit().await);
    });
}

async fn total(lab: &Lab, series: &str) -> f64 {
    join_all(lab.role("log").into_iter().map(|node| lab.metric(node, series)))
        .await
        .into_iter()
        .flatten()
        .sum()
}

#[test]
fn a_late_record_is_not_sent_again_to_the_nodes_that_have_it() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        lab.kill(lab.role("log")[3]);
        let shop = create(lab, "shop").await;
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_secs(3)));
        shop.run(SMALL).await;
        assert_eq!(total(lab, "tidewell_log_appends_total").await, 6.0);
    });
}

/// A writer that has proposed a roll-over can neither suspend nor roll over again, until the catalog has decided.
#[test]
fn only_a_few_writers_at_a_time_wait_for_the_catalog_as_a_precaution() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        join_all((0..150).map(async |number| create(lab, &format!("shop-{number}")).await)).await;
        sleep_ms(1000).await;
        let (restarted, series) = (lab.role("log")[0], "tidewell_log_segments");
        lab.role("catalog").into_iter().for_each(|member| lab.pause(member));
        let before = total(lab, series).await - lab.metric(restarted, series).await.unwrap();
        lab.restart(restarted).await;
        sleep_ms(5000).await;
        let opened = total(lab, series).await - lab.metric(restarted, series).await.unwrap() - before;
        assert!((3.0..=3.0 * 64.0).contains(&opened), "{opened}");
        scene.heal().await;
    });
}
