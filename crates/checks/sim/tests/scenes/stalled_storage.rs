//! The store, the log's disks or the catalog's answers are slow for longer than any timer.

use std::collections::HashMap;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_faults::lab::Lab;
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, Database, eventually};
use tokio::time::{Instant, timeout};

use crate::{api, keys, play, play_without_detours};

#[test]
fn a_copy_whose_gateway_hears_late_that_it_was_made_keeps_its_objects_though_it_is_deleted() {
    play_without_detours(&[], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        far.create("shop").await.run("CREATE TABLE t AS SELECT 7 AS x, randomblob(500000)").await;
        far.suspend("shop").await;
        let (members, gateway) = (lab.role("catalog"), [scene.near_gateway()]);
        lab.network.slow_links(&members, &gateway, 1500, None);
        let copy = near.call(
            "POST",
            "databases",
            json!({"name": "copy", "from": {"database": "shop", "copy": true}}),
        );
        let meanwhile = async {
            let show = async || far.call("GET", "databases/copy", json!(null)).await;
            eventually("it is made", async || show().await.is_ok()).await;
            lab.network.cut_one_way(&members, &gateway);
            let id = show().await.unwrap()["id"].take();
            far.delete("copy").await;
            sleep_ms(7000).await;
            lab.network.heal();
            id
        };
        let (answer, id) = tokio::join!(copy, meanwhile);
        let failure = answer.expect_err("the gateway has heard the first answer, and not its resend's");
        assert_eq!(failure.code, "OUTCOME_UNKNOWN", "{failure:?}");
        sleep_ms(20_000).await;
        far.post(&format!("deleted/{}/undelete", id.as_str().unwrap()), json!({})).await;
        assert_eq!(far.database("copy").value("SELECT x FROM t").await, 7);
    });
}

#[test]
fn a_commit_that_is_lost_before_it_is_acknowledged_is_not_in_the_usage() {
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t (x)").await;
        let compute = lab.named(&api.compute_of("shop").await).unwrap();
        lab.network.cut(&[compute], &lab.role("log"));
        lab.role("compute").into_iter().filter(|it| *it != compute).for_each(|it| lab.pause(it));
        shop.script("INSERT INTO t VALUES (1)").await.unwrap_err();
        // The compute reports its usage within a minute.
        sleep_ms(40_000).await;
        lab.kill(compute);
        lab.network.reset(compute);
        scene.heal().await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
        assert!(api.get("databases/shop/usage").await["commits"].as_u64().unwrap() <= 1);
    });
}

#[test]
fn a_past_time_means_one_commit_though_a_large_one_is_waiting_for_the_log() {
    play_without_detours(&["log=--log-disk-limit-mb=16"], async |scene| {
        let (lab, api, record) = (&scene.lab, api(&scene.lab, 0), &scene.near.record);
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t (x)").await;
        let compute = lab.named(&api.compute_of("shop").await).unwrap();
        let queued = async || lab.metric(compute, "tidewell_compute_commits_total").await;
        let before = queued().await;
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_secs(1)));
        let ask = async {
            eventually("it is queued", async || queued().await > before).await;
            sleep_ms(10).await;
            api.get(&format!("databases/shop/commit?timestamp={}", record.timestamp(record.now()))).await
        };
        let (position, commit) = tokio::join!(shop.run("INSERT INTO t VALUES (randomblob(2500000))"), ask);
        assert_eq!(lab.metric(compute, "tidewell_compute_large_commits_total").await, Some(1.0));
        assert_eq!(commit["position"], position);
    });
}

#[test]
fn a_store_that_is_slow_takes_a_large_commit_and_then_its_checkpoint() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t (x)").await;
        lab.store_faults(json!({"put_bytes_per_s": 1_000_000, "error_rate": 0.0})).await;
        let position = shop.run("INSERT INTO t VALUES (randomblob(50000000))").await;
        eventually("it is uploaded", async || api.show("shop").await["uploaded_position"] == position).await;
    });
}

#[test]
fn a_large_commit_whose_upload_hangs_is_refused_in_time_while_a_neighbours_go_on() {
    const LARGE: &str = "INSERT INTO t VALUES (randomblob(2500000))";
    play_without_detours(
        &["log=--log-disk-limit-mb=16", "compute=--idle-timeout-ms=600000"],
        async |scene| {
            let (lab, api) = (&scene.lab, api(&scene.lab, 0));
            let mut by_compute = HashMap::new();
            let (name, other, compute) = loop {
                let name = format!("shop-{}", by_compute.len());
                let database = api.create(&name).await;
                database.run("CREATE TABLE t (x)").await;
                let compute = api.compute_of(&name).await;
                if let Some(other) = by_compute.remove(&compute) {
                    break (name, other, lab.named(&compute).unwrap());
                }
                by_compute.insert(compute, database);
            };
            let (hung, id) = (api.database(&name), api.show(&name).await["id"].take());
            lab.store_faults(json!({"hangs": id, "latency_ms": [0, 10], "error_rate": 0.0})).await;
            let neighbour = async {
                loop {
                    sleep_ms(5000).await;
                    other.run(LARGE).await;
                }
            };
            // The small commit keeps the gateway from trying again.
            let (script, began) = (format!("INSERT INTO t VALUES (1); {LARGE}"), Instant::now());
            let refusal = tokio::select! {
                biased;
                answer = hung.script(&script) => answer.expect_err("it has outlasted its limit"),
                _ = neighbour => unreachable!(),
            };
            assert!(refusal.message.contains("uploads are stuck"), "{refusal:?}");
            assert!(began.elapsed() < Duration::from_secs(25), "{:?}", began.elapsed());
            assert!(lab.metric(compute, "tidewell_compute_large_commits_total").await >= Some(3.0));
            lab.store_faults(json!({"hangs": null})).await;
            hung.run("INSERT INTO t VALUES (2)").await;
            assert_eq!(hung.value("SELECT count(*) FROM t").await, 2);
        },
    );
}

#[test]
fn a_large_commit_gets_a_second_try_after_one_hung_upload_to_a_quiet_store() {
    play_without_detours(
        &["log=--log-disk-limit-mb=16", "compute=--idle-timeout-ms=600000"],
        async |scene| {
            let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
            shop.run("CREATE TABLE t (x)").await;
            // A request keeps the latency that it began with.
            lab.store_faults(json!({"latency_ms": [3_600_000, 3_600_000], "error_rate": 0.0})).await;
            tokio::join!(shop.run("INSERT INTO t VALUES (randomblob(2500000))"), async {
                // The upload's second copy hangs too.
                sleep_ms(15_000).await;
                lab.store_faults(json!({"latency_ms": [0, 10]})).await;
            });
            assert_eq!(shop.value("SELECT count(*) FROM t").await, 1);
        },
    );
}

#[test]
fn a_large_transaction_of_several_requests_outlasts_one_hung_upload() {
    play_without_detours(
        &["log=--log-disk-limit-mb=16", "compute=--idle-timeout-ms=600000"],
        async |scene| {
            let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
            shop.run("CREATE TABLE t (x)").await;
            let mut stream = shop.stream();
            stream.rows("BEGIN IMMEDIATE").await;
            stream.rows("INSERT INTO t VALUES (randomblob(2500000))").await;
            lab.store_faults(json!({"hangs": "PutObject", "error_rate": 0.0})).await;
            tokio::join!(stream.rows("COMMIT"), async {
                sleep_ms(1000).await;
                lab.store_faults(json!({"hangs": null})).await;
            });
            assert_eq!(shop.value("SELECT length(hex(x)) FROM t").await, 5_000_000);
        },
    );
}

#[test]
fn records_go_up_while_a_sweeps_listing_hangs() {
    play_without_detours(
        &[
            "log=--log-disk-limit-mb=16",
            "compute=--idle-timeout-ms=600000",
            "page=--upload-age-ms=1000",
            "page=--grace-ms=3000",
        ],
        async |scene| {
            let (lab, api) = (&scene.lab, api(&scene.lab, 0));
            let shop = api.create("shop").await;
            shop.run("CREATE TABLE t (x)").await;
            let prefix = format!("db/{}", api.show("shop").await["id"].as_str().unwrap());
            let uploads = async || keys(lab, &prefix).await.iter().any(|it| it.as_ref().contains("/large/"));
            // A large transaction's uploads are swept once it has its checkpoint.
            shop.run("INSERT INTO t VALUES (randomblob(2500000))").await;
            assert!(uploads().await);
            lab.store_faults(json!({"hangs": "ListObjectsV2", "error_rate": 0.0})).await;
            for round in 0..3 {
                sleep_ms(5000).await;
                let position = shop.run("INSERT INTO t VALUES (1)").await;
                sleep_ms(5000).await;
                assert_eq!(api.show("shop").await["uploaded_position"], position, "in round {round}");
            }
            lab.store_faults(json!({"hangs": null})).await;
            assert!(uploads().await, "the sweep's listing hasn't hung");
            sleep_ms(30_000).await;
            eventually("they are swept", async || !uploads().await).await;
        },
    );
}

#[test]
fn a_large_commit_on_a_hung_store_is_refused_within_a_minute() {
    play_without_detours(
        &["log=--log-disk-limit-mb=16", "compute=--idle-timeout-ms=600000"],
        async |scene| {
            let (lab, shop) = (&scene.lab, api(&scene.lab, 0).create("shop").await);
            shop.run("CREATE TABLE t (x)").await;
            lab.store_faults(json!({"latency_ms": [3_600_000, 3_600_000], "error_rate": 0.0})).await;
            let began = Instant::now();
            let refusal = shop.script("INSERT INTO t VALUES (randomblob(2500000))").await.unwrap_err();
            assert!(
                refusal.code == "UNAVAILABLE" && refusal.message.contains("the object store is unavailable"),
                "{refusal:?}"
            );
            assert!(began.elapsed() < Duration::from_secs(60), "{:?}", began.elapsed());
            lab.store_faults(json!({"latency_ms": [0, 10]})).await;
            assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
        },
    );
}

#[test]
fn large_commits_that_hang_together_are_refused_within_a_minute() {
    play_without_detours(
        &["log=--log-disk-limit-mb=16", "compute=--idle-timeout-ms=600000"],
        async |scene| {
            let (lab, api) = (&scene.lab, api(&scene.lab, 0));
            let (mut made, mut by_compute) = (0, HashMap::<_, Vec<_>>::new());
            let together = loop {
                made += 1;
                let name = format!("shop-{made}");
                api.create(&name).await.run("CREATE TABLE t (x)").await;
                let neighbours = by_compute.entry(api.compute_of(&name).await).or_default();
                neighbours.push(api.database(&name));
                if neighbours.len() == 4 {
                    break neighbours;
                }
            };
            lab.store_faults(json!({"latency_ms": [3_600_000, 3_600_000], "error_rate": 0.0})).await;
            let began = Instant::now();
            let commits = together.iter().map(|it| it.script("INSERT INTO t VALUES (randomblob(9000000))"));
            for answer in futures::future::join_all(commits).await {
                assert_eq!(answer.unwrap_err().code, "UNAVAILABLE");
            }
            assert!(began.elapsed() < Duration::from_secs(60), "{:?}", began.elapsed());
            lab.store_faults(json!({"latency_ms": [0, 10]})).await;
        },
    );
}

/// A request that hangs takes so long to fail that the rate of failures raises no alert.
#[test]
fn a_page_server_whose_uploads_hang_counts_the_databases_that_wait() {
    play_without_detours(&["compute=--idle-timeout-ms=600000"], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t (x)").await;
        let server = lab.named(api.show("shop").await["page_server"].as_str().unwrap()).unwrap();
        let failing = async || lab.metric(server, "tidewell_page_failing_databases").await;
        lab.store_faults(json!({"put_bytes_per_s": 0, "error_rate": 0.0})).await;
        shop.run("INSERT INTO t VALUES (1)").await;
        sleep_ms(60_000).await;
        eventually("it shows", async || failing().await == Some(1.0)).await;
        lab.store_faults(json!({"put_bytes_per_s": null})).await;
        eventually("it shows no more", async || failing().await == Some(0.0)).await;
    });
}

#[test]
fn a_branch_whose_gateway_dies_as_it_is_made_holds_only_what_it_uses() {
    play_without_detours(&[], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        far.create("shop").await.run("CREATE TABLE t AS SELECT randomblob(500000) AS x").await;
        far.suspend("shop").await;
        let parent = format!("db/{}", far.show("shop").await["id"].as_str().unwrap());
        let (members, gateway) = (lab.role("catalog"), [scene.near_gateway()]);
        lab.network.slow_links(&members, &gateway, 1500, None);
        let branch = near.call("POST", "databases", json!({"name": "branch", "from": {"database": "shop"}}));
        let meanwhile = async {
            eventually("it is made", async || far.call("GET", "databases/branch", json!(null)).await.is_ok())
                .await;
            lab.kill(gateway[0]);
            lab.network.reset(gateway[0]);
            scene.heal().await;
        };
        tokio::join!(branch, meanwhile).0.unwrap_err();
        far.erase("shop").await;
        eventually("only the parent's pack is left", async || keys(lab, &parent).await.len() == 1).await;
        assert_eq!(far.database("branch").value("SELECT length(hex(x)) FROM t").await, 1_000_000);
    });
}

const ROOMY: &[&str] =
    &["log=--log-disk-limit-mb=1024", "compute=--cache-mb=256", "page=--upload-age-ms=60000"];

/// Gives a database, and a restore of it that the store, which is now slow, takes about a minute to give the reads for.
async fn slow_to_restore(lab: &Lab, api: &Api) -> (Database, Value) {
    let shop = api.create("shop").await;
    let rows = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 24000)";
    shop.run(&format!("CREATE TABLE t AS {rows} SELECT randomblob(100) AS x, randomblob(850) AS y FROM n"))
        .await;
    api.evict("shop").await;
    // The target is no checkpoint, and its own reads every group: with fewer rows changed, chance would decide.
    let target =
        shop.run("UPDATE t SET y = zeroblob(850) WHERE rowid % 2 = 0; INSERT INTO t VALUES (1, 1)").await - 1;
    api.evict("shop").await;
    lab.store_faults(json!({"get_bytes_per_s": 400_000, "error_rate": 0.0})).await;
    (shop, json!({"position": target}))
}

#[test]
fn a_long_restore_outlasts_a_drain_of_its_page_server() {
    play_without_detours(ROOMY, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (_shop, target) = slow_to_restore(lab, &api).await;
        lab.store_faults(json!({"get_bytes_per_s": 300_000})).await;
        let drain = async {
            sleep_ms(65_000).await;
            let server = api.show("shop").await["page_server"].take();
            api.post(&format!("nodes/{}/drain", server.as_str().unwrap()), json!({})).await;
            sleep_ms(60_000).await;
            lab.store_faults(json!({"get_bytes_per_s": null})).await;
        };
        let began = Instant::now();
        let restore = async {
            api.post("databases/shop/restore", target).await;
            assert!(began.elapsed().as_secs() > 115, "it ended too soon to tell: {:?}", began.elapsed());
        };
        tokio::join!(restore, drain);
    });
}

#[test]
fn a_restore_waits_for_a_rehearsal_that_a_slow_store_draws_out() {
    play_without_detours(ROOMY, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, target) = slow_to_restore(lab, &api).await;
        let began = Instant::now();
        api.post("databases/shop/restore", target).await;
        assert!(began.elapsed().as_secs() > 25, "no longer than a page may take: {:?}", began.elapsed());
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 24_000);
    });
}

#[test]
fn a_restore_whose_reads_hang_is_refused_though_uploads_go_on() {
    const PROMPT: &[&str] = &[ROOMY[0], ROOMY[1], "page=--upload-age-ms=1000"];
    play_without_detours(PROMPT, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, target) = slow_to_restore(lab, &api).await;
        // A gateway that has a route tries again after most refusals.
        shop.run("CREATE TABLE later (x)").await;
        let before = api.show("shop").await["position"].as_u64().unwrap();
        let meanwhile = async {
            sleep_ms(25_000).await;
            lab.store_faults(json!({"get_bytes_per_s": 0})).await;
            for _ in 0..90 {
                shop.run("INSERT INTO later VALUES (1)").await;
                sleep_ms(1000).await;
            }
        };
        tokio::select! {
            answer = api.call("POST", "databases/shop/restore", target) => {
                let refusal = answer.unwrap_err();
                assert!(refusal.code == "UNAVAILABLE" && refusal.message.contains("history"), "{refusal:?}");
            }
            () = meanwhile => panic!("the restore still waits"),
        }
        assert!(
            api.show("shop").await["uploaded_position"].as_u64().unwrap() > before + 20,
            "the uploads have stopped"
        );
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 24_001);
    });
}

/// Its writer pauses, which has the head settled, and goes on until a checkpoint is due.
async fn write_without_reads(lab: &Lab, fault: Value) {
    let api = api(lab, 0);
    let (shop, _) = slow_to_restore(lab, &api).await;
    lab.store_faults(json!({"get_bytes_per_s": null})).await;
    let write = async || shop.run("UPDATE t SET y = randomblob(850) WHERE rowid < 10").await;
    write().await;
    sleep_ms(10_000).await;
    for server in lab.role("page") {
        lab.restart(server).await;
    }
    assert!(lab.require_health().await);
    write().await;
    sleep_ms(20_000).await;
    lab.store_faults(fault).await;
    for round in 0..8 {
        let position = write().await;
        sleep_ms(3000).await;
        for _ in 0..10 {
            write().await;
            sleep_ms(1000).await;
        }
        let uploaded = api.show("shop").await["uploaded_position"].as_u64().unwrap();
        assert!(uploaded > position, "the uploads have stopped in round {round}");
    }
    lab.store_faults(json!({"get_bytes_per_s": null, "lacks": null})).await;
    api.evict("shop").await;
    assert_eq!(shop.value("PRAGMA integrity_check").await, "ok");
}

const FORGETFUL: &[&str] = &[
    ROOMY[0],
    ROOMY[1],
    "compute=--idle-timeout-ms=600000",
    "page=--upload-age-ms=1000",
    "page=--disk-cache-mb=0",
    "page=--warm-mb=0",
];

#[test]
fn records_go_up_while_reads_hang() {
    play_without_detours(FORGETFUL, async |scene| {
        write_without_reads(&scene.lab, json!({"get_bytes_per_s": 0})).await
    });
}

#[test]
fn records_go_up_while_reads_fail() {
    play_without_detours(FORGETFUL, async |scene| {
        write_without_reads(&scene.lab, json!({"lacks": "GetObject"})).await
    });
}

#[test]
fn a_restore_whose_caller_has_gone_undoes_no_later_write() {
    play_without_detours(ROOMY, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, target) = slow_to_restore(lab, &api).await;
        timeout(Duration::from_secs(15), api.post("databases/shop/restore", target)).await.unwrap_err();
        shop.run("CREATE TABLE later (x)").await;
        lab.store_faults(json!({"get_bytes_per_s": null})).await;
        sleep_ms(30_000).await;
        assert_eq!(shop.value("SELECT count(*) FROM sqlite_schema WHERE name = 'later'").await, 1);
    });
}
