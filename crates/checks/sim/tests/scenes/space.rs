//! What a database no longer needs leaves the store with time alone.

use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database};

use crate::{api, play};

/// An awake database keeps so much, whatever its window.
const AWAKE_HISTORY_MS: u64 = 75_000;

async fn filled(api: &Api) -> Database {
    api.post("databases", json!({"name": "shop", "history_ms": 0, "idle_timeout_ms": 60_000})).await;
    let shop = api.database("shop");
    shop.run("CREATE TABLE t AS SELECT randomblob(1000) AS x FROM generate_series(1, 2000)").await;
    api.suspend("shop").await;
    shop
}

async fn is_small(api: &Api) -> Option<()> {
    (api.show("shop").await["head"]["stored_bytes"].as_u64()? < 500_000).then_some(())
}

#[test]
fn a_vacuum_that_is_checkpointed_before_its_suspend_frees_the_space() {
    play(async |scene| {
        let api = api(&scene.lab, 0);
        let shop = filled(&api).await;
        let position = shop.run("DELETE FROM t; VACUUM").await;
        let is_uploaded =
            || async { (api.show("shop").await["uploaded_position"] == position).then_some(()) };
        patiently(is_uploaded).await.expect("a database that has shrunk gets a checkpoint");
        api.suspend("shop").await;

        assert!(is_small(&api).await.is_none());
        sleep_ms(AWAKE_HISTORY_MS).await;
        patiently(|| is_small(&api)).await.expect("the space comes back");
    });
}

#[test]
fn values_that_are_overwritten_with_zeros_leave_with_time_alone() {
    play(async |scene| {
        let api = api(&scene.lab, 0);
        filled(&api).await.run("UPDATE t SET x = zeroblob(1000)").await;
        api.suspend("shop").await;
        sleep_ms(AWAKE_HISTORY_MS).await;
        patiently(|| is_small(&api)).await.expect("the space comes back");
    });
}
