//! Management calls whose gateway stands still for so long that the catalog gives up what it kept for them.

use serde_json::json;
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::{api, play_with};

const QUICK_TO_ABANDON: &[&str] = &["gateway=--abandon-ms=1000"];

#[test]
fn a_copy_that_the_catalog_has_given_up_is_to_be_tried_again_and_is_no_conflict() {
    play_with(QUICK_TO_ABANDON, async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        far.create("shop").await.run("CREATE TABLE t AS SELECT 7 AS x, randomblob(500000)").await;
        far.suspend("shop").await;
        lab.store_faults(json!({"latency_ms": [200, 200], "error_rate": 0.0})).await;
        let (copies, copy) = (
            lab.store_total("copy").await,
            json!({"name": "copy", "from": {"database": "shop", "copy": true}}),
        );
        let freeze = async {
            eventually("the copy has begun", async || lab.store_total("copy").await > copies).await;
            lab.pause(scene.near_gateway());
            sleep_ms(8000).await;
            lab.heal().await;
        };
        let failure = tokio::join!(near.call("POST", "databases", copy.clone()), freeze).0.unwrap_err();
        assert!(failure.code == "UNAVAILABLE" && failure.message.contains("held up"), "{failure:?}");
        near.post("databases", copy).await;
        assert_eq!(far.database("copy").value("SELECT x FROM t").await, 7);
    });
}

#[test]
fn a_restore_whose_point_expires_on_its_way_to_the_compute_is_told_the_window() {
    play_with(QUICK_TO_ABANDON, async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        far.post("databases", json!({"name": "shop", "history_ms": 60_000})).await;
        let position = far.database("shop").run("CREATE TABLE t (x)").await;
        far.database("shop").run("INSERT INTO t VALUES (1)").await;
        far.evict("shop").await;
        // The point of an idle database is pinned without a compute.
        lab.role("compute").into_iter().for_each(|compute| lab.kill(compute));
        sleep_ms(5000).await;
        let restore = near.call("POST", "databases/shop/restore", json!({"position": position}));
        let meanwhile = async {
            sleep_ms(500).await;
            lab.pause(scene.near_gateway());
            for compute in lab.role("compute") {
                lab.start_node(compute).await;
            }
            far.call("PATCH", "databases/shop", json!({"history_ms": 400})).await.unwrap();
            for _ in 0..2 {
                sleep_ms(3000).await;
                far.database("shop").run("INSERT INTO t VALUES (2)").await;
                far.evict("shop").await;
            }
            lab.heal().await;
        };
        let failure = tokio::join!(restore, meanwhile).0.unwrap_err();
        assert!(
            failure.code == "OUTSIDE_HISTORY" && failure.message.contains("at most 400ms"),
            "{failure:?}"
        );
        assert_eq!(far.database("shop").value("SELECT count(*) FROM t").await, 3);
    });
}
