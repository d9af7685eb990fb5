//! Objects are deleted while somebody who has been held up still means to use them.

use std::sync::Arc;

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::record::Target;
use tidewell_faults::sleep_ms;
use tidewell_faults::workload::{Database, Operator, Origin, Point};

use crate::{Scene, commit, fill, fill_with, play_with};

/// Uploads only when asked, and garbage that lasts long enough to be used.
const UNHURRIED: &[&str] =
    &["gateway=--abandon-ms=1000", "page=--upload-age-ms=120000", "page=--grace-ms=3000"];

/// Leaves nothing of the old pages, with more changes than a head would hold by itself.
async fn rewrite(scene: &mut Scene, database: &Database, bytes: u64) {
    fill(&scene.far, database).await;
    fill_with(&scene.far, database, 0).await;
    scene.operator.vacuum(database).await;
    fill(&scene.far, database).await;
    fill_with(&scene.far, database, bytes).await;
}

async fn set_history(scene: &Scene, database: &Database, history_ms: u64) {
    let path = format!("databases/{}", database.name);
    scene.far.client.call("PATCH", &path, json!({"history_ms": history_ms})).await.unwrap();
}

/// Databases whose next suspend replaces their checkpoints. Gives the positions of those.
async fn prepare_parents(scene: &mut Scene, history_ms: u64) -> Vec<Point> {
    scene.operator.history_ms = 0;
    let mut checkpoints = Vec::new();
    for number in 0..8 {
        let parent = scene.create(&format!("parent-{number}")).await;
        set_history(scene, &parent, history_ms).await;
        rewrite(scene, &parent, 1000).await;
        assert!(scene.far.suspend(&parent, false).await);
        checkpoints.push(Point { target: Target::Position(parent.newest()), since: scene.far.record.now() });
        rewrite(scene, &parent, 2000).await;
    }
    checkpoints
}

/// So little garbage goes only when its database is next written.
async fn conclude_after_garbage(mut scene: Scene, branches: Vec<Arc<Database>>) {
    sleep_ms(5000).await;
    join_all(scene.databases.iter().map(|parent| commit(&scene.far, parent, 1))).await;
    assert!(scene.far.evict_all(&scene.databases).await);
    scene.databases.extend(branches);
    scene.conclude().await;
}

/// Some pins come before the page server reads them, some while it uploads, and some too late.
#[test]
fn a_branch_or_restore_that_races_with_the_end_of_its_history_is_whole_or_refused() {
    play_with(UNHURRIED, async |mut scene| {
        let checkpoints = prepare_parents(&mut scene, 600_000).await;
        assert!(scene.far.evict_all(&scene.databases).await);
        scene.lab.store_faults(json!({"latency_ms": [200, 200]})).await;
        let races = (0..).zip(&scene.databases).zip(checkpoints).map(async |((number, parent), point)| {
            let branch = async {
                sleep_ms(100 * number).await;
                let mut operator = Operator::new(scene.near.clone(), 600_000, 0);
                if number % 2 == 1 {
                    _ = operator.restore(parent, point).await;
                    return None;
                }
                operator.create(&format!("branch-{number}"), Origin::Branch(parent, point)).await
            };
            tokio::join!(branch, set_history(&scene, parent, 0)).0
        });
        let branches: Vec<_> = join_all(races).await.into_iter().flatten().collect();
        assert!(!branches.is_empty());
        conclude_after_garbage(scene, branches).await;
    });
}

#[test]
fn a_branch_whose_gateway_was_frozen_past_its_pin_is_whole() {
    freeze_the_gateway_of_branches(UNHURRIED);
}

/// The catalog doesn't give these branches up, so only their first pins hold their packs.
#[test]
fn a_branch_whose_gateway_was_frozen_briefly_is_whole() {
    freeze_the_gateway_of_branches(&["page=--upload-age-ms=120000", "page=--grace-ms=3000"]);
}

/// The position stays in the history, but under a newer checkpoint than the one whose packs the branch names.
fn freeze_the_gateway_of_branches(options: &'static [&str]) {
    play_with(options, async |mut scene| {
        prepare_parents(&mut scene, 0).await;
        let (lab, gateway) = (&scene.lab, scene.near_gateway());
        lab.network.slow_links(&lab.role("catalog"), &[gateway], 100, None);
        // The freeze finds each call at another step.
        let branches = (0..).zip(&scene.databases).map(async |(number, parent)| {
            sleep_ms(50 * number).await;
            let now = Point { target: Target::Now, since: scene.far.record.now() };
            let mut operator = Operator::new(scene.near.clone(), 600_000, 0);
            operator
                .create(&format!("branch-{number}"), Origin::Branch(parent, now))
                .await
                .expect("it is made")
        });
        let freeze = async {
            sleep_ms(500).await;
            lab.pause(gateway);
            sleep_ms(2500).await;
            join_all(scene.databases.iter().map(|parent| scene.far.suspend(parent, false))).await;
            lab.heal().await;
        };
        let (branches, ()) = tokio::join!(join_all(branches), freeze);
        conclude_after_garbage(scene, branches).await;
    });
}
