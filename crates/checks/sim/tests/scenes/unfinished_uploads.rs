//! A large transaction that is abandoned in the store.

use serde_json::json;
use tidewell_faults::sleep_ms;

use crate::{api, keys, play_without_detours};

#[test]
#[should_panic(expected = "the abandoned objects stay")]
fn a_large_transaction_that_is_abandoned_before_the_first_head_leaves_nothing() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("db").await;
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "manifest"})).await;
        database
            .script("CREATE TABLE t AS SELECT randomblob(12000000)")
            .await
            .expect_err("it has no manifest");
        assert!(!keys(lab, "db").await.is_empty());
        api.suspend("db").await;
        sleep_ms(120_000).await;
        assert!(keys(lab, "db").await.is_empty(), "the abandoned objects stay");
    });
}
