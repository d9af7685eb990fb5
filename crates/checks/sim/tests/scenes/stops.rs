//! The stops of embedded replicas, through a catalog that forgets, expiry and changes of token.

use serde_json::json;
use tidewell_faults::client::Client;
use tidewell_faults::client::local_copy::{LocalCopy, Protocol, history_of};
use tidewell_faults::lab::Lab;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Database, eventually};

use crate::forgetful_catalog::{blind_the_witnesses, forget, start, until_it_serves, was_rebuilt};
use crate::slow_logs::AWAKE;
use crate::two_histories::{commit_past_the_old_end, commit_what_will_be_lost, lose_it, set_up};
use crate::{api, play_with, play_without_detours};

const ROWS: u64 = 40;

/// Each row has a page of its own.
pub async fn fill(shop: &Database) {
    let numbers = format!("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})");
    shop.run(&format!("CREATE TABLE wide AS {numbers} SELECT 2 AS x, zeroblob(3000) FROM n")).await;
}

async fn change(shop: &Database, row: u64) {
    let sql = format!("UPDATE wide SET x = x + 1 WHERE rowid = 1 + {row} % {ROWS}");
    eventually("it commits", async || shop.script(&sql).await.is_ok()).await;
}

/// Holds it against a new copy in the other protocol.
pub async fn caught_up(client: &Client, copy: &LocalCopy) -> LocalCopy {
    let pull = |mut copy: LocalCopy| async move {
        copy.pages_received = 0;
        copy.pull(client, "shop").await.ok().map(|()| copy)
    };
    let pulled = patiently(|| pull(copy.clone())).await.expect("it pulls");
    let fresh = patiently(|| pull(LocalCopy::new(Protocol::PullUpdates))).await.unwrap();
    assert!(pulled.file[100..] == fresh.file[100..], "the copy is torn");
    pulled
}

pub async fn new_replica(lab: &Lab) -> LocalCopy {
    caught_up(&lab.session.client, &LocalCopy::new(Protocol::Frames)).await
}

async fn new_reader(lab: &Lab) -> Client {
    let token = api(lab, 0).post("databases/shop/tokens", json!({"access": "read_only"})).await;
    lab.session.client.with_token(token["token"].as_str().unwrap())
}

#[test]
fn a_forgotten_stops_numbers_never_stand_for_another_position() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, client) = (&scene.lab, &scene.lab.session.client);
        let shop = api(lab, 0).create("shop").await;
        fill(&shop).await;
        let known = new_replica(lab).await;
        sleep_ms(4000).await;
        let lagging = blind_the_witnesses(lab).await;
        change(&shop, 1).await;
        let forgotten = caught_up(client, &known).await;
        // This one would have the generation end, and pass to the next.
        let mut stray = LocalCopy { frames: 1, ..known.clone() };
        tokio::select! {
            outcome = stray.pull(client, "shop") => assert!(outcome.is_err(), "nobody has witnessed the end"),
            () = sleep_ms(300) => {}
        }
        forget(lab, lagging);
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        assert!(!was_rebuilt(lab));

        change(&shop, 2).await;
        assert!(caught_up(client, &known).await.pages_received < 5);
        caught_up(client, &forgotten).await;
        caught_up(client, &stray).await;
    });
}

#[test]
fn replicas_go_on_after_a_power_cut_that_lost_nothing() {
    play_with(&[AWAKE], async |scene| {
        let (lab, client) = (&scene.lab, &scene.lab.session.client);
        let shop = api(lab, 0).create("shop").await;
        fill(&shop).await;
        let mut copies = vec![new_replica(lab).await];
        for (row, roles) in (0..).zip([&["log", "compute"][..], &["log", "compute", "page", "catalog"]]) {
            change(&shop, row).await;
            copies.push(caught_up(client, &copies[0]).await);
            let history = history_of(client, "shop").await.unwrap();
            lab.cut_power(&Vec::from_iter(roles.iter().flat_map(|role| lab.role(role))));
            lab.heal().await;
            change(&shop, row + 10).await;
            assert_ne!(patiently(|| async { history_of(client, "shop").await.ok() }).await, Some(history));
            for copy in &copies {
                assert!(caught_up(client, copy).await.pages_received < ROWS as usize);
            }
        }
    });
}

/// A replica pulls commits that two old log disks then lose.
fn lose_a_stops_commits(is_forgotten: bool) {
    play_without_detours(&[AWAKE], async move |scene| {
        let (lab, client) = (&scene.lab, &scene.lab.session.client);
        let (shop, page_server) = set_up(lab).await;
        let before = new_replica(lab).await;
        let two = commit_what_will_be_lost(lab, &shop).await;
        let lagging = if is_forgotten { Some(blind_the_witnesses(lab).await) } else { None };
        let mut ahead = caught_up(client, &before).await;
        lab.kill(page_server);
        if let Some(lagging) = lagging {
            forget(lab, lagging);
            start(lab, "catalog").await;
        }
        lose_it(lab, &two).await;
        lab.start_node(page_server).await;
        commit_past_the_old_end(&shop).await;
        assert!(!was_rebuilt(lab));
        if is_forgotten {
            caught_up(client, &before).await;
            caught_up(client, &ahead).await;
        } else {
            assert_eq!(ahead.pull(client, "shop").await.unwrap_err().code, "START_AFRESH");
        }
    });
}

#[test]
fn a_take_over_that_loses_a_stops_commits_ends_the_list() {
    lose_a_stops_commits(false);
}

#[test]
fn a_replica_at_a_forgotten_stop_keeps_no_lost_commit() {
    lose_a_stops_commits(true);
}

#[test]
fn a_generation_ends_while_the_store_takes_no_writes() {
    play_without_detours(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        fill(&api(lab, 0).create("shop").await).await;
        lab.store_faults(json!({"put_error_rate": 1})).await;
        let stray = LocalCopy { frames: 2, ..new_replica(lab).await };
        assert!(caught_up(&lab.session.client, &stray).await.generation > stray.generation);
    });
}

#[test]
fn replicas_that_stop_anywhere_catch_up_through_expiry_ends_and_new_tokens() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        api.call("PATCH", "databases/shop", json!({"history_ms": 5000})).await.unwrap();
        fill(&shop).await;
        let (mut copies, mut clients) = (vec![new_replica(lab).await], vec![lab.session.client.clone()]);
        for _ in 0..300 {
            let client = &clients[fastrand::usize(clients.len().saturating_sub(3)..clients.len())];
            let mut copy = copies[fastrand::usize(copies.len().saturating_sub(8)..copies.len())].clone();
            match fastrand::u8(..24) {
                0 => clients.push(new_reader(lab).await),
                1 => {
                    api.evict("shop").await;
                    sleep_ms(fastrand::u64(..8000)).await;
                }
                2 => _ = shop.run("CREATE TABLE IF NOT EXISTS spare AS SELECT zeroblob(30000)").await,
                3 => _ = shop.run("DROP TABLE IF EXISTS spare").await,
                4 => _ = shop.run("VACUUM").await,
                5..12 => change(&shop, fastrand::u64(..ROWS)).await,
                12..17 => copies.push(caught_up(client, &copy).await),
                step => {
                    if step < 19 {
                        copy = LocalCopy::new(Protocol::Frames);
                    }
                    let outcome = copy.ask_for_frames(client, "shop").await;
                    assert!(outcome.as_ref().err().is_none_or(|it| it.status == 503), "{outcome:?}");
                    copies.push(copy);
                }
            }
        }
        for copy in copies {
            caught_up(&lab.session.client, &copy).await;
        }
    });
}
