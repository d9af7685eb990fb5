//! Hourly usage that has moved to the store.

use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::eventually;

use crate::rebuilds::{backup, rebuild};
use crate::{api, keys, play_without_detours};

/// Time is cheap only while nothing runs, so this also blocks the one worker that the lab's own tasks have.
async fn pass_hours(lab: &Lab, hours: u64) {
    lab.all().into_iter().for_each(|node| lab.pause(node));
    tokio::spawn(async move { std::thread::sleep(Duration::from_secs(hours * 3600)) }).await.unwrap();
    lab.all().into_iter().for_each(|node| lab.resume(node));
    api(lab, 0).wait_until_healthy().await;
}

#[test]
fn it_gives_the_same_answers_outlives_a_rebuild_and_is_erased_with_its_database() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        lab.store_faults(json!({"latency_ms": [10, 20], "error_rate": 0.0})).await;
        api.post("teams", json!({"name": "red"})).await;
        api.post("databases", json!({"name": "shop", "team": "red"})).await;
        let work = async |hour| {
            api.database("shop").run(&format!("CREATE TABLE t{hour} (x)")).await;
            api.evict("shop").await;
        };
        for hour in 0..18 {
            work(hour).await;
            pass_hours(lab, 1).await;
        }
        let hours = api.get("usage?database=shop").await["hours"].take();
        let [from, to] = [0, 17].map(|at| hours[at]["hour"].as_str().unwrap());
        let paths =
            ["&database=shop", "&team=red", ""].map(|scope| format!("usage?from={from}&to={to}{scope}"));
        let answers = async || futures::future::join_all(paths.iter().map(|path| api.get(path))).await;
        let before = answers().await;
        assert!(before.iter().all(|usage| usage["hours"][0]["commits"] == 1), "{before:?}");

        pass_hours(lab, 25).await;
        work(18).await;
        eventually("each scope has a piece", async || keys(lab, "catalog/usage").await.len() == 3).await;
        sleep_ms(1000).await;
        assert_eq!(answers().await, before);
        backup(lab).await;
        rebuild(lab).await;
        assert_eq!(answers().await, before);

        lab.bucket().delete(&keys(lab, "catalog/usage/all").await[0]).await.unwrap();
        assert_eq!(api.call("GET", &paths[2], Value::Null).await.unwrap_err().code, "DAMAGED");

        api.erase("shop").await;
        // Its row stays until a second look for late uploads.
        eventually("its objects are gone", async || keys(lab, "db").await.is_empty()).await;
        sleep_ms(5000).await;
        pass_hours(lab, 1).await;
        eventually("its piece is gone", async || keys(lab, "catalog/usage/db").await.is_empty()).await;
        assert_eq!(api.get(&paths[1]).await, before[1]);
    });
}

#[test]
fn a_piece_that_lands_after_its_databases_erasure_is_deleted() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let mut pieces = Vec::new();
        for name in ["erased", "kept"] {
            api.create(name).await;
            pieces.push(
                format!("catalog/usage/db/{}/1-2", api.show(name).await["id"].as_str().unwrap()).into(),
            );
        }
        api.erase("erased").await;
        for _ in 0..2 {
            sleep_ms(20_000).await;
            pass_hours(lab, 1).await;
        }
        for piece in &pieces {
            lab.bucket().put(piece, "counters".into()).await.unwrap();
        }
        sleep_ms(20_000).await;
        pass_hours(lab, 6).await;
        // The pause may have led to an election, and a new leader first looks after ten minutes.
        for _ in 0..60 {
            if keys(lab, "catalog/usage/db").await.len() == pieces.len() {
                sleep_ms(10_000).await;
            }
        }
        eventually("only its piece is gone", async || keys(lab, "catalog/usage/db").await == pieces[1..])
            .await;
    });
}

#[test]
fn usage_and_refused_calls_reach_the_backup_though_nothing_else_changes() {
    play_without_detours(&[crate::slow_logs::AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t AS SELECT value FROM generate_series(1, 1000)").await;
        api.evict("shop").await;
        shop.run("SELECT 1").await;
        sleep_ms(20_000).await;
        let rows_read = async || {
            let hours = api.get("usage?database=shop").await["hours"].take();
            hours.as_array().unwrap().iter().map(|hour| hour["rows_read"].as_u64().unwrap()).sum::<u64>()
        };
        let before = rows_read().await;
        shop.run("SELECT sum(value) FROM t").await;
        api.call("POST", "databases/shop/rename", json!({"name": "No Such Name"})).await.unwrap_err();
        sleep_ms(120_000).await;
        lab.role("compute").into_iter().for_each(|node| lab.kill(node));
        lab.empty_catalog();
        crate::lost_copies::start(lab, &lab.role("compute")).await;
        rebuild(lab).await;
        let calls = api.get("audit").await;
        let is_refusal = |call: &Value| call["status"] == 400;
        let has_refusal = calls["calls"].as_array().unwrap().iter().any(is_refusal);
        assert_eq!((rows_read().await >= before + 1000, has_refusal), (true, true), "{calls}");
    });
}
