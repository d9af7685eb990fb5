//! A recovery's options are left in, and the catalog's disks are lost again while the log nodes are late.

use serde_json::json;
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;

use crate::lost_copies::start;
use crate::old_buckets::TAKE_OVER;
use crate::rebuilds::{backup, rebuild};
use crate::slow_logs::AWAKE;
use crate::{api, play_without_detours};

/// Only the log has the commit. The nodes of the `late` roles start long after the members.
async fn a_rebuild_waits_for(lab: &Lab, late: &[&str]) {
    let shop = api(lab, 0).create("shop").await;
    backup(lab).await;
    lab.store_faults(json!({"put_error_rate": 1, "put_error_keys": "db/"})).await;
    shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
    lab.except(&lab.role("store")).into_iter().for_each(|node| lab.kill(node));
    lab.store_faults(json!({"put_error_rate": 0})).await;
    let late = Vec::from_iter(late.iter().flat_map(|role| lab.role(role)));
    start(lab, &lab.except(&[late.clone(), lab.role("catalog")].concat())).await;
    let come_late = async {
        sleep_ms(20_000).await;
        start(lab, &late).await;
    };
    tokio::join!(rebuild(lab), come_late);
    assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]));
}

#[test]
fn take_over_store_gives_up_no_late_log_node() {
    play_without_detours(&[AWAKE, TAKE_OVER], async |scene| a_rebuild_waits_for(&scene.lab, &["log"]).await);
}

#[test]
fn nor_does_it_if_every_disk_is_late() {
    play_without_detours(&[AWAKE, TAKE_OVER], async |scene| {
        a_rebuild_waits_for(&scene.lab, &["log", "compute", "page"]).await
    });
}

#[test]
fn rebuild_without_gives_up_no_node_once_the_catalog_has_served() {
    const OPTIONS: &[&str] = &[AWAKE, "catalog=--rebuild-without=log-1,log-2,log-3,log-4"];
    play_without_detours(OPTIONS, async |scene| {
        sleep_ms(2000).await;
        a_rebuild_waits_for(&scene.lab, &["log"]).await
    });
}
