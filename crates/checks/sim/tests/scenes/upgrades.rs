//! What waits for an upgrade to be final.

use serde_json::{Value, json};
use tidewell_faults::lab::{self, Lab};
use tidewell_faults::nemesis::Episode;
use tidewell_faults::sleep_ms;
use tidewell_sim::{defaults, start_lab};
use tidewell_testkit::{Api, eventually};

use crate::api;
use crate::old_buckets::{copy, recover};
use crate::rebuilds::{backup, holds, rebuild, rebuild_from};

/// On a cluster of version 6, whose nodes have all gone forward.
pub fn play_before_finalizing(script: impl AsyncFnOnce(&Lab, Api) + Send + 'static) {
    tidewell_sim::scene(0..2, async move |dir| {
        let options = lab::Options { power_loss: true, episodes: vec![Episode::Upgrades], ..defaults() };
        let lab = start_lab(dir, &options, false).await.unwrap();
        let api = api(&lab, 0);
        api.create("shop").await;
        for node in lab.all() {
            lab.nodes[node].install(false);
            lab.restart(node).await;
        }
        let are_upgraded = async || {
            let status = api.call("GET", "upgrade", Value::Null).await.unwrap_or_default();
            status["nodes"]
                .as_array()
                .is_some_and(|all| all.iter().all(|it| it["newest_version"].as_u64() > Some(6)))
        };
        eventually("all run the new release", are_upgraded).await;
        assert!(lab.require_health().await);
        script(&lab, api).await
    })
}

pub async fn is_in_use(api: &Api) -> bool {
    api.get("upgrade").await["cluster_version"] != 6
}

#[test]
fn requests_and_errors_count_once_the_backup_has_the_upgrade() {
    play_before_finalizing(async |lab, api| {
        let counts = async || {
            let usage = api.get("databases/shop/usage").await;
            json!([usage["requests"], usage["errors"]])
        };
        let work = async || {
            let shop = api.database("shop");
            shop.value("SELECT 1").await;
            shop.run("SELECT 2; SELECT 3").await;
            shop.execute("SELECT * FROM nowhere", &[]).await.unwrap_err();
            api.suspend("shop").await;
        };
        work().await;
        assert_eq!(counts().await, json!([0, 0]));

        lab.store_faults(json!({"put_error_rate": 1, "put_error_keys": "catalog/backup/"})).await;
        api.post("upgrade/finalize", Value::Null).await;
        sleep_ms(8000).await;
        assert!(!is_in_use(&api).await);
        lab.heal().await;
        eventually("the new version is in use", async || is_in_use(&api).await).await;
        // Each compute hears of it with its next heartbeat.
        sleep_ms(2000).await;
        work().await;
        assert_eq!(counts().await, json!([3, 1]));

        backup(lab).await;
        rebuild(lab).await;
        assert_eq!(counts().await, json!([3, 1]));
        let hours = api.get("usage").await["hours"].take();
        let total = |name| hours.as_array().unwrap().iter().map(|it| it[name].as_u64().unwrap()).sum::<u64>();
        assert_eq!(["requests", "errors"].map(total), [3, 1]);
    });
}

#[test]
fn a_backup_from_before_the_upgrade_is_known_to_be_old_and_leaves_the_upgrade_final() {
    play_before_finalizing(async |lab, api| {
        let old = backup(lab).await;
        api.post("upgrade/finalize", Value::Null).await;
        eventually("the new version is in use", async || is_in_use(&api).await).await;
        rebuild_from(lab, &old).await;
        assert_eq!(holds(lab).await, [true, true]);
        eventually("it is in use again", async || is_in_use(&api).await).await;
    });
}

#[test]
fn a_copy_from_before_the_upgrade_revokes_the_tokens_of_a_rebuild_after_it() {
    play_before_finalizing(async |lab, api| {
        let objects = copy(lab).await;
        api.post("upgrade/finalize", Value::Null).await;
        eventually("the new version is in use", async || is_in_use(&api).await).await;
        backup(lab).await;
        rebuild(lab).await;
        let revoke = async || api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        revoke().await;
        let token = api.post("databases/shop/tokens", json!({"access": "read_write"})).await;
        revoke().await;

        recover(lab, &objects, true).await;
        let revoked = api.with_token(token["token"].as_str().unwrap()).database("shop");
        assert_eq!(revoked.script("SELECT 1").await.err().map(|it| it.status), Some(401));
    });
}

/// The release before can't revoke tokens whose epochs follow the clock.
#[test]
fn a_recovery_that_times_its_epochs_ends_the_way_back() {
    play_before_finalizing(async |lab, api| {
        let objects = copy(lab).await;
        rebuild(lab).await;
        sleep_ms(10_000).await;
        assert!(!is_in_use(&api).await, "an ordinary rebuild keeps it");

        let report = recover(lab, &objects, true).await;
        eventually("the upgrade is final", async || is_in_use(&api).await).await;
        assert!(report.contains("has made the upgrade final"), "{report}");
    });
}
