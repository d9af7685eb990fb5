//! Deletions that can't finish for a while.

use serde_json::json;
use tidewell_faults::sleep_ms;

use crate::{api, play};

#[test]
fn a_deletion_that_outlasts_its_time_in_the_trash_still_waits_for_the_compute() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("databases", json!({"name": "shop", "history_ms": 400})).await;
        let shop = api.database("shop");
        shop.run("CREATE TABLE t (n)").await;
        // A commit that hangs keeps the compute from suspending it, and the catalog from sealing its log.
        lab.role("log").into_iter().for_each(|log| lab.pause(log));
        tokio::spawn(async move { shop.script("INSERT INTO t VALUES (1)").await });
        sleep_ms(100).await;
        let replace = async {
            api.call("DELETE", "databases/shop", json!(null)).await.unwrap();
            api.create("shop").await
        };
        let mend = async {
            sleep_ms(3000).await;
            lab.heal().await
        };
        tokio::join!(replace, mend);
    });
}

#[test]
fn a_deletion_erases_nothing_that_has_just_been_given_a_window() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("databases", json!({"name": "shop", "history_ms": 0})).await;
        api.database("shop").run("CREATE TABLE t (n)").await;
        // The deletion reads the row, and then waits for the compute's meters.
        lab.pause(lab.named(&api.compute_of("shop").await).unwrap());
        let lengthen = async {
            sleep_ms(100).await;
            api.call("PATCH", "databases/shop", json!({"history_ms": 3_600_000})).await
        };
        let (deleted, lengthened) = tokio::join!(api.call("DELETE", "databases/shop", json!(null)), lengthen);
        lab.heal().await;
        lengthened.unwrap();
        assert_eq!(deleted.expect_err("it is erased").status, 409);
        assert_eq!(api.database("shop").value("SELECT count(*) FROM t").await, 0);
    });
}

#[test]
fn a_change_of_another_setting_does_not_stop_it() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        api.post("databases", json!({"name": "shop", "history_ms": 0})).await;
        api.database("shop").run("CREATE TABLE t (n)").await;
        lab.pause(lab.named(&api.compute_of("shop").await).unwrap());
        let change = async {
            sleep_ms(100).await;
            api.call("PATCH", "databases/shop", json!({"idle_timeout_ms": 60_000})).await
        };
        let (deleted, changed) = tokio::join!(api.call("DELETE", "databases/shop", json!(null)), change);
        changed.unwrap();
        deleted.unwrap();
        assert_eq!(api.call("GET", "databases/shop", json!(null)).await.unwrap_err().status, 404);
    });
}
