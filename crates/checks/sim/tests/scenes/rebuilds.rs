//! The catalog's backup, and what a rebuild makes of it and of records that never committed.

use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::{api, play_without_detours};

/// Loses every member's disk, and returns once the catalog serves again.
async fn rebuild(lab: &Lab) {
    lab.role("catalog").into_iter().for_each(|member| lab.wipe(member));
    lab.set_rebuilding(true);
    for member in lab.role("catalog") {
        lab.restart(member).await;
    }
    lab.set_rebuilding(false);
    let api = api(lab, 0);
    eventually("it serves", async || api.call("GET", "databases", Value::Null).await.is_ok()).await;
}

#[test]
fn a_record_that_a_take_over_left_out_stays_out_however_often_the_catalog_is_rebuilt() {
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
        let shown = api.show("shop").await;
        let [compute, holder] = [&shown["compute"], &shown["log_nodes"][0]]
            .map(|name| lab.named(name.as_str().unwrap()).unwrap());
        let others: Vec<_> = lab.role("log").into_iter().filter(|node| *node != holder).collect();
        lab.network.cut(&[compute], &others);
        let die = async {
            sleep_ms(150).await;
            for node in [compute, holder] {
                lab.kill(node);
                lab.network.reset(node);
            }
        };
        tokio::join!(shop.script("DELETE FROM t"), die).0.unwrap_err();
        assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "the take-over leaves it out");
        api.evict("shop").await;
        scene.heal().await;

        for _ in 0..3 {
            // A deletion waits for the backup, even one of nothing.
            api.call("DELETE", "databases/nothing", Value::Null).await.unwrap_err();
            rebuild(lab).await;
            assert_eq!(shop.rows("SELECT x FROM t").await, json!([[7]]), "the deletion is back");
            api.evict("shop").await;
        }
    });
}

#[test]
fn a_rebuild_does_not_wait_for_log_nodes_that_were_removed_from_an_idle_cluster() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let removed = &lab.role("log")[..2];
        for node in removed {
            api.post(&format!("nodes/{}/drain", lab.names(&[*node])), Value::Null).await;
        }
        sleep_ms(5000).await;
        removed.iter().for_each(|node| lab.kill(*node));
        sleep_ms(15_000).await;
        rebuild(lab).await;
    });
}

#[test]
fn a_change_waits_for_a_slow_backup_that_moves() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.create("shop").await;
        lab.store_faults(json!({"latency_ms": [5000, 5000], "error_rate": 0.0})).await;
        let change = async |second: u64| {
            sleep_ms(1000 * second).await;
            api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 9000 + second})).await.unwrap();
        };
        futures::future::join_all((0..12).map(change)).await;
    });
}
