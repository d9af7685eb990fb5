//! A log node that lacks what it is counted for: the list of nodes shows it, and a take-over looks for it elsewhere.

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};

use crate::slow_logs::{AWAKE, SMALL, create, members, stop_uploads};
use crate::{api, play_with, play_without_detours};

#[test]
fn a_member_that_misses_a_commit_and_the_close_of_its_segment_is_not_healthy_without_them() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        stop_uploads(lab).await;
        let shop = create(lab, "shop").await;
        // By now its members seldom ask the catalog about it.
        sleep_ms(50_000).await;
        let (api, member) = (api(lab, 0), members(lab, "shop").await[0]);
        lab.network.cut(&[lab.named(&api.compute_of("shop").await).unwrap()], &[member]);
        shop.run("INSERT INTO t VALUES (randomblob(100000))").await;
        eventually("the writer has left it", async || !members(lab, "shop").await.contains(&member)).await;
        sleep_ms(4000).await;
        let is_healthy = api.healthy(Some(&lab.nodes[member].name)).await;
        sleep_ms(300).await;
        assert!(!is_healthy || lab.metric(member, "tidewell_log_live_bytes").await > Some(100_000.0));
    });
}

/// Commits ten rows that only two log nodes get, after saving their disks as copies that no stamp gives away. Gives those two.
pub async fn commit_to_two(lab: &Lab, shop: &Database, stop: fn(&Lab, NodeId)) -> Vec<NodeId> {
    let two = members(lab, "shop").await[..2].to_vec();
    stop_uploads(lab).await;
    for node in &two {
        lab.save_recent_disk(*node).await;
    }
    // With no spare, the writer keeps its segment.
    lab.role("log").into_iter().filter(|node| !two.contains(node)).for_each(|node| stop(lab, node));
    for _ in 0..10 {
        shop.run(SMALL).await;
    }
    two
}

pub async fn start(lab: &Lab, nodes: &[NodeId]) {
    join_all(nodes.iter().map(|node| lab.start_node(*node))).await;
}

pub async fn reports(lab: &Lab) -> f64 {
    reports_by(lab, "compute").await
}

pub async fn reports_by(lab: &Lab, role: &str) -> f64 {
    let count = |node| lab.metric(node, "tidewell_compute_doubtful_take_overs_total");
    join_all(lab.role(role).into_iter().map(count)).await.into_iter().flatten().sum()
}

pub async fn rows(shop: &Database) -> Value {
    eventually("it serves", async || shop.execute("SELECT 1", &[]).await.is_ok()).await;
    shop.value("SELECT count(*) FROM t").await
}

#[test]
fn commits_that_two_old_disks_have_lost_are_reported_and_saved_by_their_page_server() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let (computes, two) = (lab.role("compute"), commit_to_two(lab, &shop, Lab::kill).await);
        sleep_ms(5000).await;
        computes.iter().for_each(|node| lab.wipe(*node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        for node in [lab.role("log"), computes].concat() {
            lab.start_node(node).await;
        }

        sleep_ms(1000).await;
        let refusal = shop.execute("SELECT count(*) FROM t", &[]).await.expect_err("it served an old state");
        assert!(refusal.message.contains("lost commits"), "{refusal:?}");
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        eventually("it serves", async || shop.execute("SELECT 1", &[]).await.is_ok()).await;
        shop.run(SMALL).await;
        api(lab, 0).evict("shop").await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 11);
        assert!(reports(lab).await > 0.0);
    });
}

struct Cut {
    /// What keeps the commits from the third member.
    stop: fn(&Lab, NodeId),
    is_writers_disk_full: bool,
    are_other_computes_disks_full: bool,
    after_ms: u64,
    /// How many of the two disks go back.
    old: usize,
}

const CUT: Cut = Cut {
    stop: Lab::kill,
    is_writers_disk_full: false,
    are_other_computes_disks_full: false,
    after_ms: 500,
    old: 2,
};

/// Cuts the power soon after those commits, and puts their disks back. Their compute returns only when the
/// others, which took over, have lost power again.
/// Gives the rows that are left, and the reports of a loss.
async fn cut_power(lab: &Lab, cut: Cut) -> (Value, f64) {
    let Cut { stop, is_writers_disk_full, are_other_computes_disks_full, after_ms, old } = cut;
    let shop = create(lab, "shop").await;
    let writer = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
    if is_writers_disk_full {
        lab.fill_disk(writer);
    }
    let others: Vec<_> = lab.role("compute").into_iter().filter(|node| *node != writer).collect();
    if are_other_computes_disks_full {
        others.iter().for_each(|node| lab.fill_disk(*node));
    }
    let two = commit_to_two(lab, &shop, stop).await;
    sleep_ms(after_ms).await;
    let nodes = ["log", "page", "compute"].map(|role| lab.role(role)).concat();
    lab.cut_power(&nodes);
    two[..old].iter().for_each(|node| lab.put_back_disk(*node));
    start(lab, &nodes.into_iter().filter(|node| *node != writer).collect::<Vec<_>>()).await;
    let rows = rows(&shop).await;
    sleep_ms(5000).await;
    lab.cut_power(&others);
    lab.start_node(writer).await;
    sleep_ms(70_000).await;
    start(lab, &others).await;
    sleep_ms(5000).await;
    (rows, reports(lab).await)
}

#[test]
fn commits_that_two_old_disks_lose_in_a_power_cut_are_reported() {
    play_with(&[AWAKE], async |scene| assert_eq!(cut_power(&scene.lab, CUT).await, (json!(0), 1.0)));
}

#[test]
fn commits_that_two_old_disks_lose_beside_a_silent_third_are_reported() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(cut_power(&scene.lab, Cut { stop: Lab::pause, ..CUT }).await, (json!(0), 1.0))
    });
}

#[test]
fn commits_that_two_old_disks_lose_in_a_power_cut_right_after_them_are_reported() {
    play_with(&[AWAKE], async |scene| {
        let (rows, reports) = cut_power(&scene.lab, Cut { stop: Lab::pause, after_ms: 0, ..CUT }).await;
        assert!(rows == 10 || reports > 0.0, "commits are lost with no report");
    });
}

#[test]
fn commits_that_two_old_disks_lose_are_reported_though_their_computes_disk_is_full() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(cut_power(&scene.lab, Cut { is_writers_disk_full: true, ..CUT }).await, (json!(0), 1.0));
    });
}

#[test]
fn commits_that_two_old_disks_lose_are_reported_though_their_take_overs_disk_is_full() {
    play_with(&[AWAKE], async |scene| {
        let cut = Cut { are_other_computes_disks_full: true, ..CUT };
        assert_eq!(cut_power(&scene.lab, cut).await, (json!(0), 1.0));
    });
}

/// A compute drains itself when it is told to end, and so looks like one that an operator has removed.
#[test]
fn commits_that_two_old_disks_lose_are_reported_though_their_compute_was_stopped_in_order() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, writer) = lose_commits(lab, Lab::terminate).await;
        start(lab, &lab.except(&[writer])).await;
        assert_eq!(rows(&shop).await, 0);
        sleep_ms(5000).await;
        lab.start_node(writer).await;
        sleep_ms(5000).await;
        assert_eq!(reports(lab).await, 1.0);
    });
}

#[test]
fn commits_that_two_old_disks_lose_are_reported_though_their_take_over_dies_beside_a_silent_compute() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, writer) = lose_commits(lab, Lab::kill).await;
        let heir = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
        let third = lab.role("compute").into_iter().find(|node| ![writer, heir].contains(node)).unwrap();
        start(lab, &lab.role("page")).await;
        sleep_ms(3000).await;
        lab.network.slow_links(&[heir], &[third], 0, Some(1));
        start(lab, &lab.role("log")).await;
        assert_eq!(rows(&shop).await, 0);
        sleep_ms(100).await;
        lab.cut_power(&[heir]);
        lab.heal().await;
        sleep_ms(5000).await;
        assert_eq!(reports(lab).await, 1.0);
    });
}

#[test]
fn commits_that_two_old_disks_lose_are_reported_by_their_page_server_if_their_computes_disk_is_lost() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, _) = lose_commits(lab, Lab::wipe).await;
        lab.heal().await;
        assert_eq!(rows(&shop).await, 0);
        sleep_ms(5000).await;
        assert_eq!(reports_by(lab, "page").await, 1.0);
    });
}

/// Stops the log nodes and page servers after those commits, and then their compute, which it gives. Puts the disks back.
async fn lose_commits(lab: &Lab, stop: fn(&Lab, NodeId)) -> (Database, NodeId) {
    let shop = create(lab, "shop").await;
    let writer = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
    let two = commit_to_two(lab, &shop, Lab::kill).await;
    sleep_ms(500).await;
    [lab.role("log"), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
    // By then it waits for them to confirm its handles, and so can't suspend the database.
    sleep_ms(300).await;
    stop(lab, writer);
    sleep_ms(10_000).await;
    two.iter().for_each(|node| lab.put_back_disk(*node));
    (shop, writer)
}

/// The files are as release 0.2.0 wrote them: a receipt for position 302 of a segment, and its end at 301.
#[test]
fn a_loss_that_the_last_release_had_yet_to_report_is_reported_whichever_compute_starts_first() {
    play_with(&[AWAKE], async |scene| {
        let (lab, computes) = (&scene.lab, scene.lab.role("compute"));
        create(lab, "shop").await;
        let shown = api(lab, 0).show("shop").await;
        let database = u128::from_str_radix(shown["id"].as_str().unwrap(), 16).unwrap().to_le_bytes();
        let leave = |node: NodeId, file: &str, parts: &[&[u8]]| {
            let (node, bytes) = (&lab.nodes[node].name, parts.concat());
            let path = lab.dir.join(format!("{node}.volume/{node}/{file}"));
            std::fs::write(&path, [&bytes[..], &tidewell_core::checksum(&bytes).to_le_bytes()].concat())
                .unwrap();
            path
        };
        for (segment, order) in [(2_u128, [0, 1]), (3, [1, 0])] {
            let segment = segment.to_le_bytes();
            computes[..2].iter().for_each(|node| lab.wipe(*node));
            start(lab, &computes).await;
            sleep_ms(5000).await;
            computes[..2].iter().for_each(|node| lab.kill(*node));
            leave(
                computes[0],
                "receipts.1",
                &[b"TWrp\x01\0\x24\0\0\0\x7f\x01", &segment, &database, b"\xae\x02"],
            );
            let end = b"\xad\x02\x01\x03log";
            let untold =
                leave(computes[1], "untold.1", &[b"TWut\x02\0\x29\0\0\0\x03\x01", &database, &segment, end]);
            for index in order {
                lab.start_node(computes[index]).await;
                sleep_ms(80_000).await;
            }
            assert_eq!((reports(lab).await, untold.exists()), (1.0, false));
        }
    });
}

#[test]
fn one_old_disk_in_a_power_cut_loses_nothing_and_reports_nothing() {
    play_with(&[AWAKE], async |scene| {
        assert_eq!(cut_power(&scene.lab, Cut { old: 1, ..CUT }).await, (json!(10), 0.0));
    });
}

#[test]
fn a_receipt_lasts_as_long_as_its_segment_is_open() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let writer = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
        let node = &lab.nodes[writer].name;
        let folder = lab.dir.join(format!("{node}.volume/{node}"));
        let length = |name| {
            let envelope = std::fs::read(folder.join(name)).unwrap();
            u32::from_le_bytes(envelope[6..10].try_into().unwrap())
        };
        // One receipt takes more than this, and an empty list less.
        let is_kept =
            || ["receipts.0", "receipts.1"].map(length).into_iter().filter(|it| *it > 0).min().unwrap() > 18;
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        sleep_ms(130_000).await;
        assert!(is_kept());
        start(lab, &lab.role("log").into_iter().filter(|node| !two.contains(node)).collect::<Vec<_>>()).await;
        sleep_ms(130_000).await;
        assert!(!is_kept());
    });
}
