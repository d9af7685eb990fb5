//! What a rebuild reports of log disks whose last frame is damaged.

use tidewell_testkit::Cluster;

use super::{backup, lose_and_rebuild};
use crate::log_disks::{insert, restart_after, spoil, wait_for_three_copies};
use crate::rebuilds::{STAY_AWAKE, kill_all, report};
use crate::start;

/// What has become of the other copies of a frame. Unless they are sound, `log-3` never had one.
#[derive(PartialEq)]
enum Others {
    Sound,
    Lost,
    Damaged,
}

/// The report of a rebuild, after `log-2` has had its last frame damaged.
async fn rebuild_after(damage: fn(&mut [u8]), others: Others) -> String {
    let is_the_last_copy = others != Others::Sound;
    let mut cluster = start(&[&STAY_AWAKE[..], &["--log-nodes", "3"]].concat()).await;
    let database = cluster.api().create("shop").await;
    database.run("CREATE TABLE t (id INTEGER PRIMARY KEY, filler BLOB)").await;
    let backup = backup(&cluster).await;
    cluster.store().set_faults(serde_json::json!({"put_error_rate": 1})).await;
    if is_the_last_copy {
        cluster.kill("log-3").await;
    }
    insert(&database, 0..3).await;
    if !is_the_last_copy {
        wait_for_three_copies(&cluster).await;
    }
    kill_all(&cluster, "catalog").await;
    restart_after(&mut cluster, async |cluster: &Cluster| {
        match others {
            Others::Sound => {}
            Others::Lost => cluster.wipe("log-1").await,
            Others::Damaged => spoil(cluster, "log-1", damage),
        }
        spoil(cluster, "log-2", damage);
    })
    .await;
    let _members = lose_and_rebuild(&mut cluster, &backup).await;
    report(&cluster)
}

fn flip_a_bit(bytes: &mut [u8]) {
    bytes[bytes.len() - 100] ^= 1;
}

#[tokio::test]
async fn a_damaged_last_record_beside_a_lost_disk_is_reported() {
    let report = rebuild_after(flip_a_bit, Others::Lost).await;
    assert!(report.contains("shop may have lost commits: the log's record at position 4"), "{report}");
}

#[tokio::test]
async fn damage_that_names_no_database_is_reported_beside_a_lost_disk() {
    let report = rebuild_after(|bytes| bytes[..64].fill(1), Others::Lost).await;
    assert!(report.contains("log-2 has damaged or torn frames"), "{report}");
}

#[tokio::test]
async fn damage_that_names_no_database_is_reported_if_two_disks_have_it() {
    let report = rebuild_after(|bytes| bytes[..64].fill(1), Others::Damaged).await;
    assert!(report.contains("log-1 has damaged") && report.contains("log-2 has damaged"), "{report}");
}

#[tokio::test]
async fn a_damaged_record_that_has_other_copies_is_no_finding() {
    let report = rebuild_after(flip_a_bit, Others::Sound).await;
    assert!(report.contains("Findings: 0."), "{report}");
}
