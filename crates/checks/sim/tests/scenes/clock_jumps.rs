//! Deletions while the cluster holds off a jump of its members' clocks.

use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::scene::Scene;
use tidewell_faults::{patiently, sleep_ms};
use tokio::time::{Duration, timeout};

use crate::slow_logs::AWAKE;
use crate::{api, play_without_detours};

const WINDOW_MS: u64 = 12 * 60_000;

/// Restarts the members one at a time, so that the cluster keeps its time.
async fn jump(scene: &Scene, by_s: i32) {
    let lab = &scene.lab;
    api(lab, 0).post("databases", json!({"name": "shop", "history_ms": WINDOW_MS})).await;
    lab.start_clocks_ahead(by_s);
    for member in lab.role("catalog") {
        sleep_ms(5000).await;
        lab.restart(member).await;
    }
    sleep_ms(10_000).await;
    scene.heal().await;
}

async fn trash(lab: &Lab) -> Vec<Value> {
    api(lab, 0).get("deleted").await["deleted"].as_array().unwrap().clone()
}

/// The cluster follows the jump meanwhile.
#[test]
fn a_deletion_after_a_jump_ahead_gets_its_whole_time_in_the_trash() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        jump(&scene, 300).await;
        api.call("DELETE", "databases/shop", Value::Null).await.expect("the deletion is refused");
        sleep_ms(WINDOW_MS - 10_000).await;
        assert_eq!(trash(lab).await.len(), 1, "its time was cut short");
        patiently(|| async { trash(lab).await.is_empty().then_some(()) }).await.expect("it is erased");
    });
}

#[test]
fn a_deletion_after_a_jump_back_waits_for_nothing() {
    play_without_detours(&[], async |scene| {
        jump(&scene, -300).await;
        let api = api(&scene.lab, 0);
        api.call("DELETE", "databases/shop", Value::Null).await.expect("the deletion is refused");
        assert_eq!(trash(&scene.lab).await.len(), 1);
    });
}

#[test]
fn a_jump_of_days_dates_no_deletion() {
    play_without_detours(&[], async |scene| {
        jump(&scene, 48 * 3600).await;
        let refusal = api(&scene.lab, 0).call("DELETE", "databases/shop", Value::Null).await.unwrap_err();
        assert!(refusal.status == 503 && refusal.message.contains("jumped"), "{refusal:?}");
    });
}

/// Restarts the members together, so that nothing in the cluster holds the jump off.
async fn restart_ahead(lab: &Lab, by_s: i32) {
    lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
    lab.start_clocks_ahead(by_s);
    crate::lost_copies::start(lab, &lab.role("catalog")).await;
    sleep_ms(30_000).await;
}

#[test]
fn members_that_restart_days_ahead_of_the_store_erase_no_trash_and_no_history() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("gone").await;
        api.delete("gone").await;
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let position = api.show("shop").await["position"].take();
        shop.run("DELETE FROM t").await;
        api.evict("shop").await;

        restart_ahead(lab, 48 * 3600).await;
        shop.run("INSERT INTO t VALUES (8)").await;
        api.evict("shop").await;
        sleep_ms(30_000).await;
        restart_ahead(lab, 0).await;
        let in_trash = trash(lab).await.len();
        let restored = api.call("POST", "databases/shop/restore", json!({"position": position})).await;
        assert_eq!((in_trash, restored.err().map(|it| it.message)), (1, None));
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]));
    });
}

#[test]
fn a_store_that_is_behind_keeps_no_branch_halted_after_its_resets_gateway_has_died() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        lab.store_faults(json!({"latency_ms": [10, 20], "error_rate": 0.0})).await;
        restart_ahead(lab, 3600).await;
        near.create("main").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
        near.evict("main").await;
        near.post("databases", json!({"name": "preview", "from": {"database": "main"}})).await;
        near.database("preview").run("UPDATE t SET x = 8").await;

        // The branch is halted, and its compute doesn't hear of that, so the reset waits.
        lab.network.cut(&lab.role("compute"), &lab.role("catalog"));
        let reset = near.call("POST", "databases/preview/reset", Value::Null);
        timeout(Duration::from_millis(500), reset).await.unwrap_err();
        lab.kill(scene.near_gateway());
        scene.heal().await;
        sleep_ms(10_000).await;
        assert_eq!(far.database("preview").value("SELECT x FROM t").await, 8);
    });
}
