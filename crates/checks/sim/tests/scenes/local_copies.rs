//! Clients' local copies, through take-overs and through new histories.

use serde_json::json;
use tidewell_faults::client::local_copy::LocalCopy;
use tidewell_faults::lab::Lab;
use tidewell_faults::scene::commit;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Database, eventually};
use tokio::time::Instant;

use crate::holes::{accept_loss, close_segment, until_stopped};
use crate::lost_uploads::{back_up, rebuild};
use crate::slow_logs::{AWAKE, SMALL, create};
use crate::{api, play, play_with};

async fn pulled(lab: &Lab, copy: &LocalCopy) -> LocalCopy {
    let pull = || async {
        let mut copy = copy.clone();
        copy.pull(&lab.session.client, "shop").await.ok().map(|()| copy)
    };
    patiently(pull).await.expect("it pulls")
}

async fn new_copies(lab: &Lab) -> [LocalCopy; 2] {
    let [frames, updates] = LocalCopy::both();
    [pulled(lab, &frames).await, pulled(lab, &updates).await]
}

/// The database passes the copies' position with other commits.
async fn are_not_mixed(lab: &Lab, shop: &Database, [mut frames, updates]: [LocalCopy; 2]) {
    eventually("it commits", async || shop.script("CREATE TABLE IF NOT EXISTS other (x)").await.is_ok())
        .await;
    for _ in 0..15 {
        shop.run("INSERT INTO other VALUES (1)").await;
        assert_eq!(frames.pull(&lab.session.client, "shop").await.unwrap_err().code, "START_AFRESH");
        assert!(pulled(lab, &updates).await.file[100..] == new_copies(lab).await[0].file[100..]);
    }
}

#[test]
fn a_copy_that_has_lost_commits_never_gets_the_new_historys_on_top() {
    play_with(&[AWAKE], async |scene| {
        let lab = &scene.lab;
        let (shop, two) = close_segment(lab).await;
        let copies = new_copies(lab).await;
        [two.clone(), lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        two.iter().for_each(|node| lab.put_back_disk(*node));
        lab.heal().await;
        until_stopped(lab, &shop).await;
        for mut copy in copies.clone() {
            assert_eq!(copy.pull(&lab.session.client, "shop").await.unwrap_err().code, "DAMAGED");
        }
        accept_loss(lab).await.unwrap();
        are_not_mixed(lab, &shop, copies).await;
    });
}

#[test]
fn a_rebuild_of_the_catalog_begins_another_history() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        shop.run(SMALL).await;
        let copies = new_copies(lab).await;
        back_up(&api(lab, 0)).await;
        let members = lab.role("catalog");
        members.iter().for_each(|member| lab.kill(*member));
        rebuild(lab, &members).await;
        are_not_mixed(lab, &shop, copies).await;
    });
}

#[test]
fn a_waiting_poll_lets_its_database_sleep_and_hears_of_each_commit() {
    play(async |mut scene| {
        let (lab, shop) = (scene.lab.clone(), scene.create("shop").await);
        let (api, [_, mut copy]) = (api(&lab, 1), new_copies(&lab).await);
        api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 10_000})).await.unwrap();
        copy.request.wait_ms = 40_000;
        // The pauses end between two of the looks that a gateway takes unasked.
        for (pause_ms, state, kills) in
            [(500, "active", false), (21_500, "idle", false), (500, "active", true)]
        {
            let compute = scene.serving(&shop, "compute").await[0];
            copy = pulled(&lab, &copy).await;
            let write = async {
                sleep_ms(pause_ms).await;
                assert_eq!(api.show("shop").await["state"], state);
                if kills {
                    lab.kill(compute);
                }
                commit(&scene.far, &shop, 1).await;
                Instant::now()
            };
            let before = copy.position;
            let (position, committed) = tokio::join!(scene.near.pull(&shop, &mut copy), write);
            assert!(position.unwrap() > before && committed.elapsed().as_millis() < 1500);
        }
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_copy_that_keeps_its_token_gets_only_what_changed_in_each_generation() {
    play_with(&[AWAKE], async |scene| {
        let (lab, shop) = (&scene.lab, create(&scene.lab, "shop").await);
        shop.run("CREATE TABLE large AS SELECT zeroblob(800000)").await;
        let token = api(lab, 0).post("databases/shop/tokens", json!({"access": "read_only"})).await;
        let reader = lab.session.client.with_token(token["token"].as_str().unwrap());
        let [mut copy, _] = new_copies(lab).await;
        sleep_ms(2000).await;
        for sleeps in [false, true] {
            for _ in 0..70 {
                shop.run(SMALL).await;
            }
            if sleeps {
                api(lab, 0).evict("shop").await;
            }
            copy.pages_received = 0;
            copy.pull(&reader, "shop").await.unwrap();
            assert!((1..100).contains(&copy.pages_received), "{}", copy.pages_received);
        }
    });
}

#[test]
fn a_waiting_poll_ends_when_its_database_loses_the_name() {
    play_with(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        for (method, path, body) in [
            ("POST", "databases/shop/rename", json!({"name": "other"})),
            ("DELETE", "databases/shop", json!(null)),
        ] {
            create(lab, "shop").await;
            let [_, mut copy] = new_copies(lab).await;
            copy.request.wait_ms = 20_000;
            let change = async {
                sleep_ms(1000).await;
                api.call(method, path, body).await.unwrap();
            };
            let (outcome, ()) = tokio::join!(copy.pull(&lab.session.client, "shop"), change);
            assert_eq!(outcome.unwrap_err().code, "NOT_FOUND", "{path}");
        }
    });
}
