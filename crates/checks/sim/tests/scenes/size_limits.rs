//! A size limit that is set while a commit is on its way.

use serde_json::json;

use crate::{api, play_without_detours};

#[test]
fn a_large_commit_keeps_to_a_limit_that_is_set_during_its_upload() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        let faults = json!({"latency_ms": [5, 5], "error_rate": 0.0, "request_bytes_per_s": 1_000_000});
        lab.store_faults(faults).await;
        let limit = async {
            tidewell_faults::sleep_ms(1000).await;
            api.call("PATCH", "databases/shop", json!({"size_limit_bytes": 1_000_000})).await.unwrap()
        };
        let (commit, limited) = tokio::join!(
            shop.script("CREATE TABLE t AS SELECT randomblob(1000000) FROM generate_series(1, 20)"),
            limit
        );
        assert_eq!(limited["position"], 0);
        assert_eq!(commit.err().map(|it| it.code).as_deref(), Some("SQLITE_FULL"));
    });
}
