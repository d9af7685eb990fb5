//! Cold wakes on a store that throttles its reads, or fails them all.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::sleep_ms;
use tokio::time::Instant;

use crate::storms::{READ, populate};
use crate::{api, play, play_without_detours};

#[test]
fn wakes_queue_in_order_for_a_store_that_throttles() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        let names = populate(&api, 240).await;
        join_all(names.iter().map(|name| api.evict(name))).await;
        scene.lab.store_faults(json!({"latency_ms": [50, 300], "reads_per_s": 40})).await;
        let wakes = (0..).zip(&names).map(async |(turn, name)| {
            sleep_ms(turn * 18).await;
            let began = Instant::now();
            assert_eq!(api.database(name).value(READ).await, 9);
            began.elapsed()
        });
        let longest = join_all(wakes).await.into_iter().max().unwrap();
        assert!(longest < Duration::from_secs(5), "a wake waited {longest:?}");
    });
}

#[test]
fn a_wake_rides_out_a_short_outage_and_is_soon_refused_in_a_long_one() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let name = &populate(&api, 1).await[0];
        let database = api.database(name);
        api.evict(name).await;
        lab.store_faults(json!({"error_rate": 1})).await;
        let began = Instant::now();
        let refusal = database.execute(READ, &[]).await.unwrap_err();
        assert!(refusal.code == "UNAVAILABLE" && refusal.message.contains("object store"), "{refusal:?}");
        assert!(began.elapsed() < Duration::from_secs(5), "it waited {:?}", began.elapsed());

        let mend = async {
            sleep_ms(2000).await;
            lab.store_faults(json!({"error_rate": 0})).await;
        };
        assert_eq!(tokio::join!(database.value(READ), mend).0, 9);
    });
}

/// Each holds the write lock while it waits for the store.
#[test]
fn writes_to_one_database_are_all_soon_refused_in_an_outage() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        let database = api.create("shop").await;
        database.run("CREATE TABLE t AS SELECT randomblob(8000000) AS x").await;
        api.evict("shop").await;
        database.run("SELECT 1").await;
        scene.lab.store_faults(json!({"error_rate": 1})).await;
        let began = Instant::now();
        for outcome in join_all((0..5).map(|_| database.execute("UPDATE t SET x = hex(x)", &[]))).await {
            assert!(outcome.unwrap_err().message.contains("object store"));
        }
        assert!(began.elapsed() < Duration::from_secs(5), "the last write waited {:?}", began.elapsed());

        scene.lab.store_faults(json!({"error_rate": 0, "latency_ms": [200, 300]})).await;
        database.run("UPDATE t SET x = length(hex(x))").await;
        assert_eq!(database.value("SELECT x FROM t").await, 16_000_000);
    });
}

#[test]
fn a_writer_that_queued_in_an_outage_waits_for_a_slow_store_that_has_returned() {
    play_without_detours(&[], async |scene| {
        let api = api(&scene.lab, 0);
        let database = api.create("shop").await;
        database.run("CREATE TABLE t AS SELECT randomblob(8000000) AS x").await;
        api.evict("shop").await;
        let (mut first, mut second) = (database.stream(), database.stream());
        first.rows("BEGIN IMMEDIATE").await;
        scene.lab.store_faults(json!({"error_rate": 1})).await;
        let refused = async {
            let refusal = first.execute("UPDATE t SET x = hex(x)", &[]).await.unwrap_err();
            assert!(refusal.message.contains("object store"), "{refusal:?}");
            _ = first.execute("ROLLBACK", &[]).await;
        };
        tokio::join!(refused, second.rows("BEGIN IMMEDIATE"));

        scene.lab.store_faults(json!({"error_rate": 0, "latency_ms": [200, 300]})).await;
        second.rows("UPDATE t SET x = length(hex(x))").await;
        second.rows("COMMIT").await;
        assert_eq!(database.value("SELECT x FROM t").await, 16_000_000);
    });
}
