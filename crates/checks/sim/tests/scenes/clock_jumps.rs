//! Deletions while the cluster holds off a jump of its members' clocks.

use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::scene::Scene;
use tidewell_faults::{patiently, sleep_ms};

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
