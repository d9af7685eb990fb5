//! Objects are deleted while somebody who has been held up still means to use them.

use tidewell_faults::record::Target;
use tidewell_faults::sleep_ms;
use tidewell_faults::workload::{Operator, Origin, Point};

use crate::{fill, play_with};

/// The position stays in the history, but under a newer checkpoint than the one whose packs the branch names.
#[test]
fn a_branch_whose_gateway_was_frozen_past_its_pin_is_whole() {
    play_with(
        &["gateway=--abandon-ms=1000", "page=--upload-age-ms=120000", "store=--store-latency-ms=40..60"],
        async |mut scene| {
            scene.operator.history_ms = 0;
            let mut near = Operator::new(scene.near.clone(), 600_000, 0);
            for (round, freeze_after_ms) in (30..300).step_by(45).enumerate() {
                let parent = scene.create(&format!("parent-{round}")).await;
                fill(&scene.far, &parent).await;
                assert!(scene.far.suspend(&parent, false).await);
                fill(&scene.far, &parent).await;
                let (name, now) =
                    (format!("branch-{round}"), Point { target: Target::Now, since: scene.far.record.now() });
                let freeze = async {
                    sleep_ms(freeze_after_ms).await;
                    scene.lab.pause(scene.near_gateway());
                    sleep_ms(2000).await;
                    assert!(scene.far.suspend(&parent, false).await);
                    sleep_ms(8000).await;
                    scene.lab.resume(scene.near_gateway());
                };
                let (branch, ()) = tokio::join!(near.create(&name, Origin::Branch(&parent, now)), freeze);
                scene.databases.push(branch.expect("the branch is made"));
            }
            scene.conclude().await;
        },
    );
}
