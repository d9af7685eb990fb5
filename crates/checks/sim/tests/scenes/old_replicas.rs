//! A rewind gives positions out again, while a replica of the lost history may still have its lease.

use serde_json::json;
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::Database;
use tokio::time::{Duration, Instant};

use crate::holes::accept_loss;
use crate::lost_copies::{rows, start};
use crate::slow_logs::{AWAKE, create, members, stop_uploads};
use crate::{api, play_without_detours};

const READ: &str = "SELECT x FROM t";

/// A replica reads a commit through the second gateway. The commit is then lost, and another takes its position.
async fn commit_twice_at_one_position(lab: &Lab, is_cut_off: bool) -> Database {
    let shop = create(lab, "shop").await;
    api(lab, 0).suspend("shop").await;
    stop_uploads(lab).await;
    let position = shop.run("INSERT INTO t VALUES ('lost')").await;
    let replica = api(lab, 1).database("shop").replica(Some(position));
    assert_eq!(replica.rows(READ).await, json!([["lost"]]));
    let primary = lab.named(&api(lab, 0).compute_of("shop").await).unwrap();
    let holders = members(lab, "shop").await;
    for compute in lab.role("compute").into_iter().filter(|it| is_cut_off && *it != primary) {
        if lab.metric(compute, "tidewell_compute_databases").await > Some(0.0) {
            let side = [compute, lab.role("gateway")[1]];
            lab.network.cut(&side, &lab.except(&side));
        }
    }
    let wiped = [holders, lab.role("page"), vec![primary]].concat();
    wiped.iter().for_each(|node| lab.wipe(*node));
    start(lab, &wiped).await;
    let accept = async {
        loop {
            accept_loss(lab).await.ok();
            sleep_ms(200).await;
        }
    };
    tokio::select! {
        count = rows(&shop) => assert_eq!(count, 0),
        () = accept => {}
    }
    assert_eq!(shop.run("INSERT INTO t VALUES ('new')").await, position);
    replica
}

#[test]
fn a_replica_that_is_cut_off_never_answers_a_new_position_with_lost_rows() {
    play_without_detours(&[AWAKE], async |scene| {
        let replica = commit_twice_at_one_position(&scene.lab, true).await;
        replica.execute(READ, &[]).await.expect_err("it answers from the lost history");
        scene.lab.heal().await;
        rows(&replica).await;
        assert_eq!(replica.rows(READ).await, json!([["new"]]));
    });
}

#[test]
fn a_new_history_does_not_wait_for_the_lease_of_a_replica_that_answers() {
    play_without_detours(&[AWAKE], async |scene| {
        let began = Instant::now();
        let replica = commit_twice_at_one_position(&scene.lab, false).await;
        assert!(began.elapsed() < Duration::from_secs(8), "{:?}", began.elapsed());
        assert_eq!(replica.rows(READ).await, json!([["new"]]));
    });
}
