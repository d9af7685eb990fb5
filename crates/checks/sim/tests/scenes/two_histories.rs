//! Two old log disks lose commits that a follower has read, and their positions are given out again.

use serde_json::{Value, json};
use tidewell_faults::client::{Statement, Stream, Transport};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::record::Source;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Database, eventually};

use crate::holes::accept_loss;
use crate::lost_copies::{commit_to_two, rows, start};
use crate::lost_uploads::{back_up, rebuild};
use crate::slow_logs::{AWAKE, SMALL, create, stop_uploads};
use crate::{api, keys, play_with, play_without_detours};

/// Ten commits to `t`, which followers have had time to read. Gives the two log nodes that have them.
pub async fn commit_what_will_be_lost(lab: &Lab, shop: &Database) -> Vec<NodeId> {
    let two = commit_to_two(lab, shop, Lab::kill).await;
    sleep_ms(5000).await;
    two
}

pub async fn lose_it(lab: &Lab, two: &[NodeId]) {
    two.iter().for_each(|node| lab.kill(*node));
    two.iter().for_each(|node| lab.put_back_disk(*node));
    start(lab, &lab.role("log")).await;
    go_on(lab).await;
}

/// Frees the take-over, if it knows the disks to be old.
pub async fn go_on(lab: &Lab) {
    sleep_ms(5000).await;
    accept_loss(lab).await.ok();
}

/// Those past it change another page, so they apply cleanly to either history.
pub async fn commit_past_the_old_end(shop: &Database) {
    assert_eq!(rows(shop).await, 0);
    for table in [["later"; 10].as_slice(), &["last"; 5]].concat() {
        shop.run(&format!("INSERT INTO {table} VALUES (0)")).await;
    }
    sleep_ms(5000).await;
}

async fn reports_of(lab: &Lab, node: NodeId) -> f64 {
    lab.metric(node, "tidewell_compute_doubtful_take_overs_total").await.unwrap()
}

/// Counts the rows of `t` and of `later`, from the store.
async fn stored_counts(lab: &Lab, shop: &Database) -> (Value, Value) {
    lab.heal().await;
    api(lab, 0).evict("shop").await;
    (rows(shop).await, shop.value("SELECT count(*) FROM later").await)
}

/// Leaves one page server, so that the database stays with it while it is paused.
pub async fn set_up(lab: &Lab) -> (Database, NodeId) {
    lab.role("page")[1..].iter().for_each(|node| lab.kill(*node));
    sleep_ms(10_000).await;
    let shop = create(lab, "shop").await;
    shop.run("CREATE TABLE later (x)").await;
    shop.run("CREATE TABLE last (x)").await;
    (shop, lab.role("page")[0])
}

#[test]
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
        assert_eq!(reports_of(lab, page_server).await, 1.0);
    });
}

#[test]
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

#[test]
fn a_page_server_that_has_not_heard_of_a_rewind_gives_no_lost_page() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, page_server) = set_up(lab).await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        lab.pause(page_server);
        lab.network.cut(&[page_server], &lab.role("catalog"));
        lose_it(lab, &two).await;
        lab.resume(page_server);
        let mut later = 0;
        for _ in 0..3 {
            later += u64::from(shop.execute("INSERT INTO later VALUES (0)", &[]).await.is_ok());
        }
        // The next primary has no page of its own, and asks at a position that both histories have.
        lab.role("compute").into_iter().for_each(|node| lab.kill(node));
        start(lab, &lab.role("compute")).await;
        sleep_ms(5000).await;
        match shop.execute("SELECT count(*) FROM t", &[]).await {
            Ok(answer) => assert_eq!(answer.rows, json!([[0]]), "it mixes two histories"),
            Err(refusal) => assert_eq!(refusal.status, 503),
        }
        assert_eq!(stored_counts(lab, &shop).await, (json!(0), json!(later)));
    });
}

#[test]
fn a_compute_drops_the_lost_commits_that_it_has_cached() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, page_server) = set_up(lab).await;
        let writer = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
        let two = commit_what_will_be_lost(lab, &shop).await;
        lab.pause(writer);
        lab.kill(page_server);
        sleep_ms(100).await;
        lose_it(lab, &two).await;
        lab.start_node(page_server).await;
        assert_eq!(rows(&shop).await, 0);
        // It comes back to the very position of the first compute's pages.
        for _ in 0..10 {
            shop.run("INSERT INTO later VALUES (0)").await;
        }
        lab.resume(writer);
        sleep_ms(10_000).await;
        lab.role("compute").into_iter().filter(|node| *node != writer).for_each(|node| lab.kill(node));
        assert_eq!(rows(&shop).await, 0, "it mixes two histories");
    });
}

#[test]
fn a_head_that_overtakes_a_rewind_saves_its_commits() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, page_server) = set_up(lab).await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        lab.pause(page_server);
        [lab.role("compute"), two.clone()].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        start(lab, &lab.role("log")).await;
        sleep_ms(3000).await;
        // So the take-over decides where the log ends, and then has no nodes for its new segment.
        let drain = async |method| {
            for node in &two {
                api.call(method, &format!("nodes/{}/drain", lab.nodes[*node].name), json!({})).await.unwrap();
            }
        };
        drain("POST").await;
        start(lab, &lab.role("compute")).await;
        go_on(lab).await;
        lab.resume(page_server);
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        eventually("they are uploaded", async || api.show("shop").await["uploaded_position"] == 13).await;
        drain("DELETE").await;

        assert_eq!(rows(&shop).await, 10, "it mixes two histories");
        assert_eq!(shop.run(SMALL).await, 14);
        assert_eq!(stored_counts(lab, &shop).await, (json!(11), json!(0)));
    });
}

/// Returns between the page server's upload and its swap.
pub async fn store_an_unrecorded_head(lab: &Lab, page_server: NodeId) {
    // A delay is drawn at random, and may be tiny. At this rate the store's answer takes about a second.
    lab.network.slow_links(&lab.role("store"), &[page_server], 0, Some(200));
    lab.store_faults(json!({"put_error_rate": 0.0})).await;
    eventually("the head is stored", async || !keys(lab, "db").await.is_empty()).await;
}

#[test]
fn a_head_that_a_rewind_overtakes_is_refused() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, page_server) = set_up(lab).await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        store_an_unrecorded_head(lab, page_server).await;
        lab.pause(page_server);
        lose_it(lab, &two).await;
        lab.heal().await;
        commit_past_the_old_end(&shop).await;
        assert_eq!(stored_counts(lab, &shop).await, (json!(0), json!(10)), "it mixes two histories");
    });
}

async fn counts_after_a_rebuild_beside_a_fenced_head(lab: &Lab, is_written: bool) -> (Value, Value) {
    let (members, (shop, page_server)) = (lab.role("catalog"), set_up(lab).await);
    let two = commit_what_will_be_lost(lab, &shop).await;
    store_an_unrecorded_head(lab, page_server).await;
    lab.kill(page_server);
    stop_uploads(lab).await;
    lab.network.heal();
    lose_it(lab, &two).await;
    lab.start_node(page_server).await;
    if is_written {
        commit_past_the_old_end(&shop).await;
    } else {
        assert_eq!(rows(&shop).await, 0);
    }
    back_up(&api(lab, 0)).await;
    members.iter().for_each(|member| lab.kill(*member));
    rebuild(lab, &members).await;
    stored_counts(lab, &shop).await
}

#[test]
fn a_rebuild_passes_over_a_head_that_a_rewind_has_fenced() {
    play_with(&[AWAKE], async |scene| {
        let counts = counts_after_a_rebuild_beside_a_fenced_head(&scene.lab, true).await;
        assert_eq!(counts, (json!(0), json!(10)), "it mixes two histories");
    });
}

/// No record of a later term gives the head away, so only the row's fence does.
#[test]
fn a_rebuild_passes_over_a_head_that_a_rewind_has_fenced_though_no_commit_has_followed() {
    play_with(&[AWAKE], async |scene| {
        let counts = counts_after_a_rebuild_beside_a_fenced_head(&scene.lab, false).await;
        assert_eq!(counts, (json!(0), json!(0)), "the lost commits are back");
    });
}
