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

/// On a cluster of version 8, whose nodes have all gone forward.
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
                .is_some_and(|all| all.iter().all(|it| it["newest_version"].as_u64() > Some(8)))
        };
        eventually("all run the new release", are_upgraded).await;
        assert!(lab.require_health().await);
        script(&lab, api).await
    })
}

pub async fn is_in_use(api: &Api) -> bool {
    api.get("upgrade").await["cluster_version"] != 8
}

#[test]
fn bytes_sent_count_once_the_backup_has_the_upgrade() {
    play_before_finalizing(async |lab, api| {
        let count = async || api.get("databases/shop/usage").await["bytes_sent"].as_u64().unwrap();
        let work = async || {
            let shop = api.database("shop");
            shop.value("SELECT 1").await;

            api.suspend("shop").await;
        };
        work().await;
        assert_eq!(count().await, 0);

        lab.store_faults(json!({"put_error_rate": 1, "put_error_keys": "catalog/backup/"})).await;
        api.post("upgrade/finalize", Value::Null).await;
        sleep_ms(8000).await;
        assert!(!is_in_use(&api).await);
        lab.heal().await;
        eventually("the new version is in use", async || is_in_use(&api).await).await;
        // Each compute hears of it with its next heartbeat.
        sleep_ms(2000).await;
        work().await;
        let sent = count().await;
        assert!(sent > 0);

        backup(lab).await;
        rebuild(lab).await;
        assert_eq!(count().await, sent);
        let hours = api.get("usage").await["hours"].take();
        assert_eq!(
            hours.as_array().unwrap().iter().map(|it| it["bytes_sent"].as_u64().unwrap()).sum::<u64>(),
            sent
        );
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

#[test]
fn a_recovery_keeps_the_way_back() {
    play_before_finalizing(async |lab, api| {
        recover(lab, &copy(lab).await, true).await;
        sleep_ms(10_000).await;
        assert_eq!(api.get("upgrade").await["required_version"], 8);
    });
}
