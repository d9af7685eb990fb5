//! What lets the catalog's backup and its rebuild cope with very many databases.

use futures::future::join_all;
use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;

use crate::rebuilds::{backup, rebuild_from};
use crate::{api, play_without_detours};

async fn calm_store(lab: &Lab) {
    lab.store_faults(json!({"latency_ms": [10, 20], "error_rate": 0.0, "put_error_rate": 0.0})).await;
}

/// Page servers would tell a rebuild of their rows.
async fn forget_rows(lab: &Lab) {
    for node in lab.role("page") {
        lab.restart(node).await;
    }
}

#[test]
fn a_rebuild_passes_over_idle_copies_and_recovers_those_that_were_written_since_its_backup() {
    const COPIES: u64 = 60;
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        calm_store(lab).await;
        let template = api.create("template").await;
        template.run("CREATE TABLE t AS SELECT 0 AS x").await;
        // The second round's copies have objects of a later lineage than the first.
        for round in 0..2 {
            template.run("UPDATE t SET x = x + 1").await;
            api.evict("template").await;
            let name = |number| format!("copy-{round}-{number}");
            let copy = async |number| {
                let from = json!({"database": "template", "copy": true});
                api.post("databases", json!({"name": name(number), "from": from})).await
            };
            join_all((0..COPIES).map(copy)).await;
            sleep_ms(5000).await;
            let backup = backup(lab).await;
            for number in 0..2 {
                api.database(&name(number)).run("UPDATE t SET x = 100").await;
            }
            api.evict(&name(0)).await;
            forget_rows(lab).await;

            let before = lab.store_total("list").await.unwrap();
            rebuild_from(lab, &backup).await;
            let listings = lab.store_total("list").await.unwrap() - before;
            assert!(listings < COPIES, "{listings} listings");
            for (number, x) in [(0, 100), (1, 100), (2, round + 1)] {
                assert_eq!(api.database(&name(number)).value("SELECT x FROM t").await, x);
            }
        }
    });
}

#[test]
fn a_bucket_that_is_listed_in_ranges_through_errors_shows_every_database_that_the_backup_lacks() {
    play_without_detours(&[], async |scene| {
        let (lab, api, bucket) = (&scene.lab, api(&scene.lab, 0), scene.lab.bucket());
        calm_store(lab).await;
        api.create("template").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
        api.evict("template").await;
        // These come first in each range, and belong to no database.
        let pad =
            async |n: u32| bucket.put(&format!("db/{:02x}-{n}", n / 5).into(), "".into()).await.unwrap();
        for first in (0..5 * 256).step_by(64) {
            join_all((first..first + 64).map(pad)).await;
        }
        let (backup, mut ids) = (backup(lab).await, Vec::new());
        for number in 0..20 {
            let (name, from) = (format!("copy-{number}"), json!({"database": "template", "copy": true}));
            ids.push(api.post("databases", json!({"name": name, "from": from})).await["id"].take());
        }
        forget_rows(lab).await;
        lab.store_faults(json!({"listed_keys_max": 3, "error_rate": 0.2})).await;
        rebuild_from(lab, &backup).await;
        calm_store(lab).await;
        for id in ids {
            let copy = api.database(&format!("recovered-{}", id.as_str().unwrap()));
            assert_eq!(copy.value("SELECT x FROM t").await, 7);
        }
    });
}
