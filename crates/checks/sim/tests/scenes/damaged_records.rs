//! A log node finds damage without being asked for the record, and no restart makes it forget.

use std::os::unix::fs::FileExt;

use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};

use crate::lost_copies::{commit_to_two, reports, rows, start};
use crate::play_with;
use crate::slow_logs::{AWAKE, create, members, stop_uploads};

const MARK: &[u8] = b"Qz7#kW9$vB2&xN5";

fn marked_insert() -> String {
    format!("INSERT INTO t VALUES ('{}')", MARK.escape_ascii())
}

fn damage_marked_record(lab: &Lab, node: NodeId) {
    let name = &lab.nodes[node].name;
    let files = std::fs::read_dir(lab.dir.join(format!("{name}.volume/{name}"))).unwrap();
    let mut marked = files.map(|entry| entry.unwrap().path()).filter_map(|path| {
        let offset = std::fs::read(&path).ok()?.windows(MARK.len()).position(|bytes| bytes == MARK)?;
        Some((path, offset as u64))
    });
    let (path, offset) = marked.next().expect("it has the record");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[MARK[0] ^ 1], offset).and_then(|()| file.sync_all()).unwrap();
}

#[test]
fn a_damaged_record_that_nobody_reads_is_found() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        stop_uploads(lab).await;
        shop.run(&marked_insert()).await;
        sleep_ms(1000).await;
        let member = members(lab, "shop").await[0];
        damage_marked_record(lab, member);
        sleep_ms(5000).await;
        assert_eq!(lab.metric(member, "tidewell_log_damaged_frames_total").await, Some(1.0));
    });
}

#[test]
fn a_damaged_last_commit_beside_a_lost_disk_is_reported_after_any_number_of_restarts() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let two = commit_to_two(lab, &shop, Lab::kill).await;
        // It gets a file to itself.
        shop.run(&format!("{}, (randomblob(300000))", marked_insert())).await;
        lab.cut_power(&["log", "page", "compute"].map(|role| lab.role(role)).concat());
        [&two[..1], &lab.role("compute"), &lab.role("page")]
            .concat()
            .into_iter()
            .for_each(|node| lab.wipe(node));
        damage_marked_record(lab, two[1]);
        for _ in 0..2 {
            start(lab, &two).await;
            sleep_ms(20_000).await;
            lab.kill(two[1]);
        }
        lab.heal().await;
        assert_eq!((rows(&shop).await, reports(lab).await), (10.into(), 1.0));
    });
}

/// Gives the silent log node.
async fn leave_the_only_good_copy_silent(lab: &Lab, shop: &Database) -> NodeId {
    let two = commit_to_two(lab, shop, Lab::kill).await;
    shop.run(&marked_insert()).await;
    lab.cut_power(&[lab.role("log"), lab.role("page")].concat());
    damage_marked_record(lab, two[1]);
    start(lab, &lab.except(&two[..1])).await;
    sleep_ms(10_000).await;
    two[0]
}

#[test]
fn a_writer_that_waits_for_the_only_good_copy_takes_no_commit_and_holds_up_no_drain() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let compute = crate::api(lab, 0).compute_of("shop").await;
        leave_the_only_good_copy_silent(lab, &shop).await;
        let refusal = shop.script(&marked_insert()).await.unwrap_err();
        let api = crate::api(lab, 0);
        api.post(&format!("nodes/{compute}/drain"), serde_json::json!({})).await;
        let held = || lab.metric(lab.named(&compute).unwrap(), "tidewell_compute_databases");
        eventually("its compute is empty", async || held().await == Some(0.0)).await;
        assert_eq!(refusal.code, "UNAVAILABLE");
        lab.heal().await;
        assert_eq!(rows(&shop).await, 11);
    });
}

/// A limit of the promises. A commit above the missing one would be lost with it, if that node never came back.
#[test]
#[should_panic(expected = "writes wait for the silent node")]
fn a_database_commits_while_the_only_good_copy_of_an_earlier_commit_is_silent() {
    play_with(&[AWAKE], async |scene| {
        let shop = create(&scene.lab, "shop").await;
        leave_the_only_good_copy_silent(&scene.lab, &shop).await;
        shop.script(&marked_insert()).await.expect("writes wait for the silent node");
    });
}

#[test]
fn going_on_fails_while_a_writer_waits_for_the_only_good_copy() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        let silent = leave_the_only_good_copy_silent(lab, &shop).await;
        let go_on = crate::api(lab, 0).call("POST", "nodes/go-on", serde_json::Value::Null).await;
        for said in [
            go_on.expect_err("it goes on").message,
            shop.script("SELECT x FROM t").await.unwrap_err().message,
        ] {
            assert!(said.contains(&lab.nodes[silent].name), "{said}");
        }
        lab.heal().await;
        assert_eq!(rows(&shop).await, 11);
    });
}
