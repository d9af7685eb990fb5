//! What a commit's third disk can vouch for, and what it can't.

use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;

use crate::lost_copies::{commit_to_two, reports_by, rows};
use crate::play_with;
use crate::slow_logs::{AWAKE, SMALL, create, stop_uploads};
use crate::two_histories::go_on;

async fn has_ten_rows_or_a_report(lab: &Lab) {
    lab.heal().await;
    go_on(lab).await;
    let rows = rows(&crate::api(lab, 0).database("shop")).await;
    sleep_ms(10_000).await;
    let reports = reports_by(lab, "compute").await + reports_by(lab, "page").await;
    assert!(rows == 10 || reports > 0.0, "commits are lost with no report");
}

#[test]
fn commits_that_two_old_machines_lose_are_reported_though_both_usual_witnesses_ran_on_them() {
    const SHARED: &[&str] = &[AWAKE, "compute-1=--machine=log-1", "page=--machine=log-2"];
    play_with(SHARED, async |scene| {
        let (lab, logs, computes) = (&scene.lab, scene.lab.role("log"), scene.lab.role("compute"));
        [logs[3], computes[1], computes[2]].into_iter().for_each(|node| lab.kill(node));
        sleep_ms(3000).await;
        let shop = create(lab, "shop").await;
        crate::lost_copies::start(lab, &computes[1..]).await;
        sleep_ms(3000).await;
        stop_uploads(lab).await;
        let witnesses = [&computes[..1], &lab.role("page")].concat();
        for node in &witnesses {
            lab.save_disk(*node).await;
        }
        for node in &logs[..2] {
            lab.save_recent_disk(*node).await;
        }
        lab.kill(logs[2]);
        for _ in 0..10 {
            shop.run(SMALL).await;
        }
        lab.cut_power(&[logs.clone(), computes, lab.role("page")].concat());
        witnesses.iter().chain(&logs[..2]).for_each(|node| lab.put_back_disk(*node));
        has_ten_rows_or_a_report(lab).await;
    });
}

/// A limit of the promises. No disk that knew of the commits is left, so the cluster is just as if they had never been made.
#[test]
#[should_panic(expected = "commits are lost with no report")]
fn commits_that_two_old_disks_lose_are_reported_though_their_receipts_are_lost_too() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        [lab.role("compute"), lab.role("page")].concat().into_iter().for_each(|node| lab.wipe(node));
        two.into_iter().for_each(|node| lab.put_back_disk(node));
        has_ten_rows_or_a_report(lab).await;
    });
}
