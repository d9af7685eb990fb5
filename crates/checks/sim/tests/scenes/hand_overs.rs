//! Ways in which other systems of this kind have failed while work changed hands, each tried here.

use std::sync::Arc;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::client::Transport::{Cursor, Pipeline};
use tidewell_faults::lab::UPLOAD_AGE_MS;
use tidewell_faults::model::KEYS;
use tidewell_faults::record::Source;
use tidewell_faults::workload::{self, Database, Workload};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_sim::defaults;

use crate::{Scene, api, commit, fill, play, play_without_detours};

fn churn(scene: &Scene) -> Workload {
    let options = workload::Options { families: 16, rate: 100.0, ..defaults() };
    Workload::start(scene.lab.session.clone(), &options)
}

async fn end_churn(mut scene: Scene, workload: Workload) {
    scene.heal().await;
    assert!(workload.require_progress().await);
    workload.stop().await;
    scene.databases = workload.databases();
    assert!(!scene.databases.is_empty());
    scene.conclude().await;
}

/// apache/bookkeeper 2614.
#[test]
fn an_old_append_that_reaches_the_one_unsealed_node_is_not_acknowledged() {
    play(async |mut scene| {
        let (lab, database) = (scene.lab.clone(), scene.create("db").await);
        commit(&scene.near, &database, 1).await;
        let (logs, writer) =
            (scene.serving(&database, "log_nodes").await, scene.serving(&database, "compute").await);
        let side = [writer[0], scene.near_gateway()];
        let spared = [side[0], side[1], logs[0]];
        lab.network.cut(&side, &lab.except(&side));
        lab.network.cut(&logs[..1], &lab.except(&spared));
        let take_over = async {
            commit(&scene.far, &database, 2).await;
            assert_ne!(scene.serving(&database, "compute").await, writer);
            lab.network.join(&side, &logs);
            sleep_ms(1500).await;
            lab.heal().await;
        };
        // An acknowledgement of the held write would claim a position that the new writer has used.
        let _ = tokio::join!(scene.near.touch(&database), take_over);
        scene.conclude().await;
    });
}

/// apache/bookkeeper 2612.
#[test]
fn a_wiped_node_and_one_that_missed_the_commit_do_not_outvote_the_slow_one_that_has_it() {
    play(async |mut scene| {
        let (lab, database) = (scene.lab.clone(), scene.create("db").await);
        let (logs, writer) =
            (scene.serving(&database, "log_nodes").await, scene.serving(&database, "compute").await);
        let [wiped, slow, _] = logs[..] else { panic!("a segment has three nodes") };
        // Only two log nodes hear the writer, and no page server hears those.
        let deaf: Vec<_> = lab.role("log").into_iter().filter(|log| ![wiped, slow].contains(log)).collect();
        lab.network.cut(&writer, &deaf);
        lab.network.cut(&lab.role("page"), &[wiped, slow]);
        commit(&scene.far, &database, 1).await;
        lab.network.cut(&[slow], &lab.except(&[slow]));
        lab.kill(writer[0]);
        lab.network.reset(writer[0]);
        lab.wipe(wiped);
        lab.start_node(wiped).await;
        let mend = async {
            sleep_ms(4000).await;
            lab.heal().await;
        };
        tokio::join!(commit(&scene.far, &database, 1), mend);
        scene.conclude().await;
    });
}

/// neondatabase/neon 9436. Each kill catches every database of its compute at another point of an append.
#[test]
fn computes_killed_in_mid_append_leave_one_end_of_the_log() {
    play(async |mut scene| {
        for number in 0..12 {
            scene.create(&format!("db-{number}")).await;
        }
        for compute in scene.lab.role("compute").into_iter().cycle().take(30) {
            let is_killed = std::cell::Cell::new(false);
            let write = async |database: &Arc<Database>| {
                while !is_killed.get() {
                    let _ = scene.lab.session.touch(database).await;
                    let _ = scene.lab.session.read(database, Source::Primary, 0..4, Pipeline).await;
                }
                commit(&scene.far, database, 1).await
            };
            let kill = async {
                sleep_ms(fastrand::u64(..6)).await;
                scene.lab.restart(compute).await;
                is_killed.set(true);
            };
            tokio::join!(join_all(scene.databases.iter().map(write)), kill);
        }
        scene.conclude().await;
    });
}

/// neondatabase/neon 12043.
#[test]
fn a_failed_layer_write_then_a_trim_and_a_move_leave_every_page_right() {
    play(async |mut scene| {
        let database = scene.create("db").await;
        for fault in [json!({"put_error_rate": 1}), json!({"error_rate": 0.6})] {
            assert!(scene.lab.store_faults(fault).await);
            fill(&scene.far, &database).await;
            sleep_ms(UPLOAD_AGE_MS * 3 / 2).await;
            scene.heal().await;
            commit(&scene.far, &database, 1).await;
            let (newest, client) = (database.newest(), &scene.far.client);
            let uploaded = || async {
                let shown = client.call("GET", "databases/db", json!(null)).await.ok()?;
                (shown["uploaded_position"].as_u64()? >= newest).then_some(())
            };
            patiently(uploaded).await.expect("uploads catch up");
            for field in ["page_server", "compute"] {
                scene.lab.wipe(scene.serving(&database, field).await[0]);
            }
            scene.far.audit_all(&scene.databases).await;
            scene.heal().await;
        }
        scene.conclude().await;
    });
}

/// neondatabase/neon 8686 and 12371.
#[test]
fn cancelled_reads_and_broken_connections_match_no_reply_to_the_wrong_request() {
    play(async |mut scene| {
        for name in ["a", "b", "c"] {
            let database = scene.create(name).await;
            fill(&scene.far, &database).await;
        }
        let (lab, session) = (&scene.lab, &scene.lab.session);
        lab.role("page").into_iter().for_each(|page| lab.network.delay(page, 3));
        for round in 0..8 {
            assert!(scene.far.evict_all(&scene.databases).await);
            let read = async |database: &Arc<Database>| {
                for patience_ms in [5, 15, 40] {
                    // Nothing is recorded of a read that is dropped, and it changes nothing.
                    tokio::select! {
                        _ = session.read(database, Source::Primary, 0..KEYS, Cursor) => {}
                        () = sleep_ms(patience_ms + round * 3) => {}
                    }
                }
                session.audit_all(std::slice::from_ref(database)).await;
            };
            let breaks = async {
                for page in lab.role("page").into_iter().cycle().take(12) {
                    sleep_ms(10 + round * 2).await;
                    lab.network.reset(page);
                }
            };
            tokio::join!(join_all(scene.databases.iter().map(read)), breaks);
        }
        scene.conclude().await;
    });
}

/// Neon's page-server outage of August 2024.
#[test]
fn every_database_is_back_while_a_page_server_killed_during_creates_and_branches_stays_dead() {
    play(async |scene| {
        let workload = churn(&scene);
        for page in scene.lab.role("page") {
            sleep_ms(4000).await;
            scene.lab.kill(page);
            assert!(workload.require_progress().await);
            scene.heal().await;
        }
        end_churn(scene, workload).await;
    });
}

/// Neon's outages of May 2025.
#[test]
fn a_slow_catalog_starves_no_suspend_and_recovers() {
    play(async |mut scene| {
        let database = scene.create("db").await;
        let workload = churn(&scene);
        sleep_ms(2000).await;
        scene.lab.role("catalog").into_iter().for_each(|member| scene.lab.network.delay(member, 100));
        sleep_ms(4000).await;
        commit(&scene.far, &database, 1).await;
        assert!(scene.far.evict_all(&[database]).await);
        end_churn(scene, workload).await;
    });
}

/// SQLite's `integrity_check` carries on after a failed read, and reports the page as damage.
#[test]
fn a_page_that_cannot_be_fetched_for_a_while_is_not_reported_as_damage() {
    play(async |mut scene| {
        let database = scene.create("db").await;
        fill(&scene.far, &database).await;
        assert!(scene.far.evict_all(&scene.databases).await);
        patiently(|| async { scene.far.read(&database, Source::Primary, 0..1, Pipeline).await.ok() })
            .await
            .unwrap();
        scene.lab.pause(scene.lab.role("store")[0]);
        let mend = async {
            sleep_ms(33_000).await;
            scene.lab.heal().await;
        };
        let _ = tokio::join!(scene.far.audit(&database, Source::Primary), mend);
        scene.conclude().await;
    });
}

/// A compute that is replaced while it waits for the catalog to record its suspend answers that it has stopped. The
/// row's position then lags until the take-over ends. `Status` holds the suspend against the status that follows it.
#[test]
fn a_suspend_that_a_take_over_overtakes_waits_for_the_upload() {
    play_without_detours(&[], async |mut scene| {
        let (lab, database) = (scene.lab.clone(), scene.create("db").await);
        let catalog = lab.role("catalog");
        lab.network.cut(&lab.role("page"), &lab.role("store"));
        commit(&scene.near, &database, 3).await;
        let compute = scene.serving(&database, "compute").await[0];
        let successors: Vec<_> = lab.role("compute").into_iter().filter(|other| *other != compute).collect();
        let status = || async { scene.far.client.call("GET", "databases/db", Value::Null).await.ok() };
        // It is fenced instead if the take-over comes before the call.
        let departures = || async {
            let suspends = lab.metric(compute, "tidewell_compute_suspends_total").await?;
            Some(suspends + lab.metric(compute, "tidewell_compute_fenced_total").await?)
        };
        let term = patiently(status).await.unwrap()["term"].as_u64();
        let before = patiently(departures).await.unwrap();

        lab.network.cut(&successors, &lab.role("log"));
        lab.network.cut(&[compute], &catalog);
        let suspend = async {
            patiently(|| async { scene.near.suspend(&database, false).await.then_some(()) }).await.unwrap();
            scene.near.show(&database).await;
        };
        let overtake = async {
            let raised = || async { status().await.filter(|status| status["term"].as_u64() > term) };
            patiently(raised).await.expect("a take-over begins");
            lab.network.join(&[compute], &catalog);
            let left = || async { departures().await.filter(|now| *now > before) };
            patiently(left).await.expect("the old compute lets go");
            // Time for an early answer.
            sleep_ms(1000).await;
            scene.heal().await;
        };
        tokio::join!(suspend, overtake);
        scene.conclude().await;
    });
}

/// The new leader has only the old processes' records to go by, and first hears from the new ones that they aren't ready.
#[test]
fn computes_that_restart_with_the_catalog_take_no_write_before_they_are_ready() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, crate::api(&scene.lab, 0));
        let (computes, members) = (lab.role("compute"), lab.role("catalog"));
        let shop = api.create("shop").await;
        shop.run("CREATE TABLE t (x)").await;
        for delay_ms in [5, 20, 50, 100, 200] {
            api.evict("shop").await;
            members.iter().for_each(|member| lab.kill(*member));
            lab.network.slow_links(&computes, &members, delay_ms, None);
            lab.network.slow_links(&computes, &lab.role("log"), delay_ms, None);
            for node in [&computes[..], &members].concat() {
                lab.restart(node).await;
            }
            for _ in 0..20 {
                shop.run("INSERT INTO t VALUES (1)").await;
            }
            scene.heal().await;
        }
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 100);
    });
}

#[test]
fn a_drained_database_keeps_its_place_in_the_quota_of_awake_ones() {
    play(async |scene| {
        let admin = api(&scene.lab, 0);
        admin.post("teams", json!({"name": "blue", "quota": {"awake": 1}})).await;
        for name in ["shop", "rival"] {
            admin.post("databases", json!({"name": name, "team": "blue"})).await;
        }
        let [shop, rival] = ["shop", "rival"].map(|name| admin.database(name));
        shop.run("CREATE TABLE t (n)").await;
        let compete = async {
            loop {
                assert_eq!(rival.script("SELECT 1").await.unwrap_err().status, 429);
                sleep_ms(5).await;
            }
        };
        let drain = async || {
            let path = format!("nodes/{}/drain", admin.compute_of("shop").await);
            admin.call("POST", &path, Value::Null).await.unwrap();
            path
        };
        let work = async {
            let path = drain().await;
            sleep_ms(1000).await;
            assert_eq!(admin.show("shop").await["compute"], Value::Null);
            shop.run("INSERT INTO t VALUES (1)").await;

            admin.call("DELETE", &path, Value::Null).await.unwrap();
        };
        tokio::select! { () = work => {}, () = compete => {} }

        // One that nobody asks for loses it.
        drain().await;
        sleep_ms(5000).await;
        rival.run("SELECT 1").await;
    });
}
