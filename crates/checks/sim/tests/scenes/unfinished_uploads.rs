//! A large transaction that is abandoned in the store, and a restore that can't be stored.

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_faults::sleep_ms;

use crate::{api, keys, play_without_detours};

#[test]
fn a_large_transaction_that_is_abandoned_before_the_first_head_leaves_nothing() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("db").await;
        // The compute can't list what it has uploaded, and so leaves that to the sweep.
        let faults = json!({"put_error_rate": 1.0, "put_error_keys": "manifest", "lacks": "ListObjectsV2"});
        lab.store_faults(faults).await;
        database
            .script("CREATE TABLE t AS SELECT randomblob(12000000)")
            .await
            .expect_err("it has no manifest");
        sleep_ms(1000).await;
        lab.store_faults(json!({"lacks": null})).await;
        assert!(!keys(lab, "db").await.is_empty());
        api.suspend("db").await;
        sleep_ms(120_000).await;
        assert!(keys(lab, "db").await.is_empty(), "the abandoned objects stay");
    });
}

#[test]
fn a_restore_whose_target_is_lost_after_its_rehearsal_holds_up_no_upload() {
    play_without_detours(&["page=--disk-cache-mb=0"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("db").await;
        let target = database.run("CREATE TABLE t AS SELECT randomblob(2000000) AS x").await;
        api.evict("db").await;
        let its_objects = keys(lab, "db").await;
        let sound = database.run("UPDATE t SET x = 1; VACUUM").await;
        api.evict("db").await;
        lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
        let restored = api.post("databases/db/restore", json!({"position": target})).await;
        for key in its_objects {
            lab.bucket().delete(&key).await.unwrap();
        }
        for server in lab.role("page") {
            lab.restart(server).await;
        }
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        sleep_ms(30_000).await;
        assert_eq!(api.show("db").await["uploaded_position"], restored["position"]);
        // It sleeps, but no database with such damage becomes idle.
        api.call("POST", "databases/db/suspend", json!({})).await.ok();
        assert!(api.show("db").await["compute"].is_null());
        assert_eq!(database.script("UPDATE t SET x = 2").await.unwrap_err().code, "DAMAGED");
        api.post("databases/db/restore", json!({"position": sound})).await;
        database.run("UPDATE t SET x = x + 2").await;
        api.evict("db").await;
        assert_eq!(database.value("SELECT x FROM t").await, 3);
    });
}
