//! A log disk that has gone back is known by its stamp, before it answers a writer.

use std::path::PathBuf;

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};

use crate::holes::accept_loss;
use crate::lost_copies::{reports, rows, start};
use crate::slow_logs::{AWAKE, SMALL, create, members, stop_uploads};
use crate::{api, play_with};

/// Commits ten rows that only two log nodes get, after saving their disks. `before` comes in between. Gives those two.
async fn commit_after_copies(lab: &Lab, before: impl FnOnce()) -> (Database, Vec<NodeId>) {
    let shop = create(lab, "shop").await;
    let two = members(lab, "shop").await[..2].to_vec();
    stop_uploads(lab).await;
    sleep_ms(1000).await;
    for node in &two {
        lab.save_disk(*node).await;
    }
    lab.role("log").into_iter().filter(|node| !two.contains(node)).for_each(|node| lab.kill(node));
    before();
    for _ in 0..10 {
        shop.run(SMALL).await;
    }
    (shop, two)
}

/// Cuts the power of all but the catalog, swaps those disks for their copies, and empties the computes' disks. Gives the
/// nodes that are down.
fn go_back(lab: &Lab, old: &[NodeId]) -> Vec<NodeId> {
    let nodes = ["log", "page", "compute"].map(|role| lab.role(role)).concat();
    lab.cut_power(&nodes);
    old.iter().for_each(|node| lab.swap_disk(*node));
    lab.role("compute").into_iter().for_each(|node| lab.wipe(node));
    nodes
}

fn stamp_path(lab: &Lab, node: NodeId) -> PathBuf {
    let name = &lab.nodes[node].name;
    lab.dir.join(format!("{name}.volume/{name}/stamp"))
}

async fn found_old(lab: &Lab) -> f64 {
    let count = |node| lab.metric(node, "tidewell_log_old_disks_total");
    join_all(lab.role("log").into_iter().map(count)).await.into_iter().flatten().sum()
}

async fn assert_refuses(shop: &Database) {
    let refusal =
        async || shop.execute("SELECT count(*) FROM t", &[]).await.expect_err("it served an old state");
    eventually("it says why", async || refusal().await.message.contains("a commit may be missing")).await;
}

#[test]
fn two_old_disks_stop_the_database_through_restarts_until_a_right_one_returns() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        start(lab, &go_back(lab, &two)).await;
        assert_refuses(&shop).await;
        assert_eq!(found_old(lab).await, 2.0);

        start(lab, &go_back(lab, &[])).await;
        assert_refuses(&shop).await;
        assert_eq!(found_old(lab).await, 0.0);

        lab.swap_disk(two[0]);
        lab.heal().await;
        assert_eq!(rows(&shop).await, 10);
        assert_eq!(found_old(lab).await, 0.0);
    });
}

#[test]
fn accepting_two_old_disks_loses_nothing_that_the_third_has() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let two = members(lab, "shop").await[..2].to_vec();
        stop_uploads(lab).await;
        join_all(two.iter().map(|node| lab.save_disk(*node))).await;
        for _ in 0..10 {
            shop.run(SMALL).await;
        }
        sleep_ms(1000).await;
        start(lab, &go_back(lab, &two)).await;
        assert_refuses(&shop).await;
        assert_eq!(accept_loss(lab).await.unwrap()["accepted"], true);
        assert_eq!(rows(&shop).await, 10);
        assert!(lab.require_health().await);
    });
}

/// The copies have the stamps of a commit, so at the usual pace the next stamps would come after the cut.
#[test]
fn commits_that_lack_their_third_copy_are_stamped_in_a_hurry() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let shop = create(lab, "shop").await;
        let two = members(lab, "shop").await[..2].to_vec();
        stop_uploads(lab).await;
        sleep_ms(1000).await;
        shop.run(SMALL).await;
        sleep_ms(20).await;
        join_all(two.iter().map(|node| lab.save_disk(*node))).await;
        lab.role("log").into_iter().filter(|node| !two.contains(node)).for_each(|node| lab.kill(node));
        for _ in 0..10 {
            shop.run(SMALL).await;
        }
        sleep_ms(100).await;
        start(lab, &go_back(lab, &two)).await;
        assert_refuses(&shop).await;
    });
}

#[test]
fn one_old_disk_is_repaired_and_sound_ones_pass() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        start(lab, &go_back(lab, &two[..1])).await;
        assert_eq!((rows(&shop).await, reports(lab).await), (json!(10), 0.0));
        assert!(lab.require_health().await);
        assert_eq!(found_old(lab).await, 1.0);
    });
}

/// As when a running node's folder is copied, and its stamp comes last.
#[test]
fn copies_whose_stamps_are_later_than_their_frames_are_found_old() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        let stamps: Vec<_> = two.iter().map(|node| std::fs::read(stamp_path(lab, *node)).unwrap()).collect();
        let nodes = go_back(lab, &two);
        two.iter()
            .zip(stamps)
            .for_each(|(node, stamp)| std::fs::write(stamp_path(lab, *node), stamp).unwrap());
        start(lab, &nodes).await;
        assert_refuses(&shop).await;
        assert_eq!(found_old(lab).await, 2.0);
    });
}

#[test]
fn sound_disks_pass_after_the_files_of_their_last_writes_have_gone() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        for write in [SMALL, "INSERT INTO t VALUES (randomblob(3000000))"] {
            rows(&shop).await;
            shop.run(write).await;
            // Or the write's stamp could come after its file has gone, and name none.
            sleep_ms(2000).await;
            api(lab, 0).evict("shop").await;
            sleep_ms(60_000).await;
            for node in lab.role("log") {
                assert_eq!(lab.metric(node, "tidewell_log_allocated_bytes").await, Some(0.0));
            }
            start(lab, &go_back(lab, &[])).await;
            assert!(lab.require_health().await);
            assert_eq!(found_old(lab).await, 0.0);
        }
    });
}

/// As after an upgrade from a release without stamps.
#[test]
fn a_disk_that_has_no_room_for_its_first_stamp_is_sound() {
    crate::play_without_detours(&[AWAKE], async |scene| {
        let (lab, node) = (&scene.lab, scene.lab.role("log")[0]);
        lab.wipe(node);
        lab.network.cut(&[node], &lab.role("catalog"));
        lab.start_node(node).await;
        sleep_ms(2000).await;
        lab.fill_disk(node);
        lab.network.heal();
        for _ in 0..2 {
            sleep_ms(10_000).await;
            assert!(api(lab, 0).healthy(None).await && !stamp_path(lab, node).exists());
            assert_eq!(found_old(lab).await, 0.0);
            lab.cut_power(&[node]);
            lab.start_node(node).await;
        }
        lab.mend_disk(node);
        eventually("it is stamped", async || stamp_path(lab, node).exists()).await;
    });
}

#[test]
fn full_disks_are_stamped_and_found_old() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        let nodes = go_back(lab, &two);
        two.iter().for_each(|node| lab.fill_disk(*node));
        start(lab, &nodes).await;
        assert_refuses(&shop).await;
        let is_stamped = async || lab.metric(two[0], "tidewell_log_stamps_total").await > Some(0.0);
        eventually("a full disk is stamped", is_stamped).await;
    });
}

#[test]
fn commits_of_a_catalog_outage_are_stamped_once_it_is_over() {
    play_with(&[AWAKE], async |scene| {
        let (lab, members) = (&scene.lab, scene.lab.role("catalog"));
        let (shop, two) = commit_after_copies(lab, || members.iter().for_each(|node| lab.pause(*node))).await;
        sleep_ms(30_000).await;
        members.iter().for_each(|node| lab.resume(*node));
        sleep_ms(10_000).await;
        start(lab, &go_back(lab, &two)).await;
        assert_refuses(&shop).await;
    });
}

/// A restarted catalog needs the log nodes of all machines but one, so one more returns with it.
#[test]
fn commits_of_a_catalog_outage_are_stamped_once_it_has_restarted() {
    play_with(&[AWAKE], async |scene| {
        let (lab, catalog) = (&scene.lab, scene.lab.role("catalog"));
        let (shop, two) = commit_after_copies(lab, || lab.cut_power(&catalog)).await;
        sleep_ms(30_000).await;
        let spares = lab.role("log").into_iter().filter(|node| !two.contains(node)).skip(1);
        start(lab, &spares.chain(catalog).collect::<Vec<_>>()).await;
        sleep_ms(10_000).await;
        start(lab, &go_back(lab, &two)).await;
        sleep_ms(10_000).await;
        assert_eq!(found_old(lab).await, 2.0);
        if let Ok(answer) = shop.execute("SELECT count(*) FROM t", &[]).await {
            assert_eq!(answer.rows, json!([[10]]));
        }
    });
}

/// The catalog's members wait for the log nodes' word, and the log nodes for the catalog's.
#[test]
fn old_disks_that_start_long_before_the_catalog_are_found_when_it_answers() {
    play_with(&[AWAKE], async |scene| {
        let (lab, members) = (&scene.lab, scene.lab.role("catalog"));
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        lab.cut_power(&members);
        start(lab, &go_back(lab, &two)).await;
        sleep_ms(40_000).await;
        start(lab, &members).await;
        assert_refuses(&shop).await;
    });
}

#[test]
fn old_disks_that_cant_reach_the_catalog_answer_no_take_over() {
    crate::play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        let nodes = go_back(lab, &two);
        lab.network.cut(&two, &lab.role("catalog"));
        start(lab, &nodes).await;
        sleep_ms(5000).await;
        shop.execute("SELECT count(*) FROM t", &[]).await.expect_err("it served an old state");
        lab.heal().await;
        assert_refuses(&shop).await;
    });
}

#[test]
fn a_rebuilt_catalog_knows_old_disks_by_the_stamps_in_its_backup() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = commit_after_copies(lab, || ()).await;
        sleep_ms(500).await;
        api(lab, 0).create("news").await;
        sleep_ms(3000).await;
        lab.role("catalog").into_iter().for_each(|node| lab.wipe(node));
        lab.set_rebuilding(true);
        start(lab, &[go_back(lab, &two), lab.role("catalog")].concat()).await;
        sleep_ms(30_000).await;
        assert_eq!(found_old(lab).await, 2.0);
        assert_refuses(&shop).await;
        let log_of = |node: NodeId| {
            std::fs::read_to_string(lab.dir.join(format!("logs/{}.log", lab.nodes[node].name)))
        };
        let logs: String = lab.role("catalog").into_iter().map(|node| log_of(node).unwrap()).collect();
        assert!(
            logs.contains("are unread or replaced, so commits may be lost unseen"),
            "the report is silent"
        );
    });
}

#[test]
fn a_log_node_makes_no_stamp_without_writes() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let path = stamp_path(lab, members(lab, "shop").await[0]);
        // Its time. The rest changes when the file of the last write is freed.
        let stamp = || std::fs::read(&path).unwrap()[..20].to_vec();
        sleep_ms(1000).await;
        let before = stamp();
        rows(&shop).await;
        sleep_ms(200_000).await;
        assert_eq!(stamp(), before);
        shop.run(SMALL).await;
        sleep_ms(1000).await;
        assert_ne!(stamp(), before);
    });
}
