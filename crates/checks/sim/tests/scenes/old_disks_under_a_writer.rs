//! The two log nodes that have a database's last commits restart, while its compute lives on.

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};

use crate::lost_copies::{commit_to_two, reports, rows, start};
use crate::slow_logs::{AWAKE, SMALL, create, members};
use crate::{api, play_with};

/// Stops the log nodes and page servers after ten such commits, and puts back `old` of the two disks. Gives the two.
async fn stop_after_commits(lab: &Lab, old: usize) -> (Database, Vec<NodeId>) {
    let shop = create(lab, "shop").await;
    let two = commit_to_two(lab, &shop, Lab::kill).await;
    sleep_ms(500).await;
    [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
    two[..old].iter().for_each(|node| lab.put_back_disk(*node));
    (shop, two)
}

/// Commits one more row, and counts the rows once all the computes have restarted.
async fn rows_with_one_more(lab: &Lab, shop: &Database) -> Value {
    lab.heal().await;
    rows(shop).await;
    shop.run(SMALL).await;
    lab.role("compute").into_iter().for_each(|node| lab.kill(node));
    start(lab, &lab.role("compute")).await;
    rows(shop).await
}

async fn fenced(lab: &Lab, compute: NodeId) -> f64 {
    lab.metric(compute, "tidewell_compute_fenced_total").await.unwrap()
}

#[test]
fn a_writer_reports_commits_that_two_old_disks_have_lost_and_its_later_ones_last() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, _) = stop_after_commits(lab, 2).await;
        start(lab, &[lab.role("log"), lab.role("page")].concat()).await;
        sleep_ms(5000).await;
        assert_eq!((rows(&shop).await, reports(lab).await), (json!(0), 1.0));
        assert_eq!(rows_with_one_more(lab, &shop).await, 1);
    });
}

#[test]
fn a_writer_whose_log_node_returns_on_an_old_disk_waits_for_the_other_that_had_its_commits() {
    return_one_late(1, 10, 0.0);
}

#[test]
fn a_writer_reports_the_loss_when_the_second_old_disk_returns_late() {
    return_one_late(2, 0, 1.0);
}

/// One of the two returns late, by when there are enough log nodes for a new segment without it.
fn return_one_late(old: usize, rows_left: u64, reported: f64) {
    play_with(&[AWAKE], async move |scene| {
        let lab = &scene.lab;
        let (shop, two) = stop_after_commits(lab, old).await;
        let early = [lab.role("log"), lab.role("page")].concat().into_iter().filter(|node| *node != two[1]);
        start(lab, &early.collect::<Vec<_>>()).await;
        sleep_ms(10_000).await;
        assert!(members(lab, "shop").await.contains(&two[1]), "it has closed the segment");
        lab.start_node(two[1]).await;
        sleep_ms(5000).await;
        assert_eq!((rows(&shop).await, reports(lab).await), (json!(rows_left), reported));
        assert_eq!(rows_with_one_more(lab, &shop).await, rows_left + 1);
    });
}

#[test]
fn a_writer_goes_on_if_either_restarted_log_node_has_its_commits() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = stop_after_commits(lab, 0).await;
        let writer = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
        let others = [lab.role("log"), lab.role("page")].concat().into_iter().filter(|node| *node != two[1]);
        start(lab, &others.collect::<Vec<_>>()).await;
        eventually("it rolls over", async || !members(lab, "shop").await.contains(&two[1])).await;
        assert_eq!((rows(&shop).await, reports(lab).await, fenced(lab, writer).await), (json!(10), 0.0, 0.0));
        assert_eq!(rows_with_one_more(lab, &shop).await, 11);
    });
}
