//! Two old log disks lose commits that a follower has read, and their positions are given out again.

use serde_json::json;
use tidewell_faults::client::{Statement, Stream, Transport};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::record::Source;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Database;

use crate::lost_copies::{commit_to_two, rows, start};
use crate::slow_logs::{AWAKE, create};
use crate::{api, play_with};

/// Ten commits to `t`, which followers have had time to read. Gives the two log nodes that have them.
async fn commit_what_will_be_lost(lab: &Lab, shop: &Database) -> Vec<NodeId> {
    let two = commit_to_two(lab, shop, Lab::kill).await;
    sleep_ms(5000).await;
    two
}

async fn lose_it(lab: &Lab, two: &[NodeId]) {
    two.iter().for_each(|node| lab.kill(*node));
    two.iter().for_each(|node| lab.put_back_disk(*node));
    start(lab, &lab.role("log")).await;
    sleep_ms(5000).await;
}

/// Those past it change another page, so they apply cleanly to either history.
async fn commit_past_the_old_end(shop: &Database) {
    assert_eq!(rows(shop).await, 0);
    for table in [["later"; 10].as_slice(), &["last"; 5]].concat() {
        shop.run(&format!("INSERT INTO {table} VALUES (0)")).await;
    }
    sleep_ms(5000).await;
}

/// Leaves one page server, so that the database stays with it while it is paused.
async fn set_up(lab: &Lab) -> (Database, NodeId) {
    lab.role("page")[1..].iter().for_each(|node| lab.kill(*node));
    sleep_ms(10_000).await;
    let shop = create(lab, "shop").await;
    shop.run("CREATE TABLE later (x)").await;
    shop.run("CREATE TABLE last (x)").await;
    (shop, lab.role("page")[0])
}

/// An open bug.
#[test]
#[should_panic(expected = "it mixes two histories")]
fn a_page_server_drops_the_lost_commits_that_it_has_read() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, page_server) = set_up(lab).await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        lab.pause(page_server);
        lose_it(lab, &two).await;
        lab.resume(page_server);
        commit_past_the_old_end(&shop).await;
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        api(lab, 0).evict("shop").await;
        let counts = (rows(&shop).await, shop.value("SELECT count(*) FROM later").await);
        assert_eq!(counts, (json!(0), json!(10)), "it mixes two histories");
    });
}

/// An open bug.
#[test]
#[should_panic(expected = "it mixes two histories")]
fn a_replica_drops_the_lost_commits_that_it_has_read() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, page_server) = set_up(lab).await;
        let replica_has = async |lost: u32, later: u32| {
            // It overflows unless the counts are these.
            let check = [Statement::new(&format!(
                "SELECT abs(-9223372036854775807 - ((SELECT count(*) FROM t) != {lost} \
                 OR (SELECT count(*) FROM later) != {later}))"
            ))];
            let source = Source::Replica { min_position: None };
            let stream = || Stream::new(&scene.far.client, "shop", source, Transport::Pipeline);
            patiently(|| async { stream().run(&check, true).await.ok() }).await.is_some()
        };
        assert!(replica_has(0, 0).await);
        let two = commit_what_will_be_lost(lab, &shop).await;
        assert!(replica_has(10, 0).await);
        lab.kill(page_server);
        lose_it(lab, &two).await;
        lab.start_node(page_server).await;
        commit_past_the_old_end(&shop).await;
        assert!(replica_has(0, 10).await, "it mixes two histories");
    });
}
