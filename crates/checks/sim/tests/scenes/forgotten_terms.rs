//! The catalog forgets a term whose writer is paused, and restarts once more before that writer has heard of it.

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Database, eventually};
use tokio::time::{Duration, timeout};

use crate::forgetful_catalog::{
    READ, blind_the_witnesses, forget, shop, start, until_it_serves, was_rebuilt,
};
use crate::slow_logs::AWAKE;
use crate::{api, play_without_detours};

const OPTIONS: &[&str] = &[AWAKE, "page=--upload-age-ms=600000"];

async fn term(lab: &Lab) -> u64 {
    api(lab, 0).show("shop").await["term"].as_u64().unwrap()
}

async fn compute(lab: &Lab) -> NodeId {
    lab.named(api(lab, 0).show("shop").await["compute"].as_str().unwrap()).unwrap()
}

/// Gives the compute of a wake that the members, which are down, have forgotten, and its term.
async fn forget_a_wake(lab: &Lab) -> (NodeId, u64) {
    let lagging = blind_the_witnesses(lab).await;
    api(lab, 1).database("shop").run(READ).await;
    let woken = (compute(lab).await, term(lab).await);
    forget(lab, lagging);
    start(lab, "page").await;
    woken
}

/// Pauses the compute and the second gateway, with five inserts between them.
async fn pause_with_requests(lab: &Lab, zombie: NodeId) {
    let far = api(lab, 1).database("shop");
    lab.pause(zombie);
    let insert = async move |x: u64| drop(far.script(&format!("INSERT INTO t VALUES ({x})")).await);
    tokio::spawn(async move { join_all((101..106).map(|x| insert(x))).await });
    sleep_ms(250).await;
    lab.pause(lab.role("gateway")[1]);
    lab.restart(lab.role("gateway")[0]).await;
}

/// Commits two rows. The paused writer then runs beside a catalog that is down, and sends its records to a new segment.
async fn commits_outlast(lab: &Lab, shop: &Database, zombie: NodeId) {
    for sql in ["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"] {
        eventually("it commits", async || shop.script(sql).await.is_ok()).await;
    }
    lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
    lab.resume(zombie);
    sleep_ms(2000).await;
    start(lab, "catalog").await;
    until_it_serves(lab).await;
    start(lab, "compute").await;
    lab.heal().await;
    eventually("it is read", async || shop.script(READ).await.is_ok()).await;
    let rows = shop.rows("SELECT DISTINCT x FROM t WHERE x < 100").await;
    assert_eq!(rows, json!([[0], [1], [2]]), "a commit is lost");
}

fn a_forgotten_writer_replaces_no_commit(restarted: &'static [&str]) {
    play_without_detours(OPTIONS, async move |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let (zombie, _) = forget_a_wake(lab).await;
        pause_with_requests(lab, zombie).await;
        for role in restarted {
            start(lab, role).await;
        }
        until_it_serves(lab).await;
        sleep_ms(5000).await;
        commits_outlast(lab, &shop, zombie).await;
        assert!(!was_rebuilt(lab));
    });
}

#[test]
fn the_records_of_a_fenced_writer_replace_no_commit_at_the_next_restart() {
    a_forgotten_writer_replaces_no_commit(&["catalog"]);
}

#[test]
fn nor_do_they_if_the_log_nodes_have_forgotten_its_segment() {
    a_forgotten_writer_replaces_no_commit(&["log", "catalog"]);
}

/// The same old disks come back twice, and the second time they lack the first fence too.
#[test]
fn a_term_is_not_given_out_again_by_a_catalog_that_has_forgotten_its_fence() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop, catalog) = (&scene.lab, shop(&scene.lab).await, scene.lab.role("catalog"));
        for member in &catalog {
            lab.kill(*member);
            lab.save_disk(*member).await;
        }
        let mut terms = Vec::new();
        for _ in 0..2 {
            lab.store_faults(json!({"put_error_rate": 1.0})).await;
            start(lab, "catalog").await;
            timeout(Duration::from_secs(10), until_it_serves(lab)).await.ok();
            if !crate::forgetful_catalog::serves(lab).await {
                // A rebuild needs the store.
                lab.heal().await;
            }
            eventually("it is read", async || shop.script(READ).await.is_ok()).await;
            terms.push(term(lab).await);
            lab.cut_power(
                &[catalog.clone(), lab.role("log"), lab.role("page"), lab.role("compute")].concat(),
            );
            for member in &catalog {
                lab.put_back_disk(*member);
                lab.save_disk(*member).await;
            }
            for role in ["log", "page", "compute"] {
                start(lab, role).await;
            }
        }
        assert!(terms[0] < terms[1], "{terms:?}");
    });
}

/// The old writer must not go on in an earlier term than the one that has replaced it. The store is out of reach during
/// the take-over, or else the log disks are slow then, and it is out of reach at the restart.
fn forget_a_take_over(are_logs_slow: bool) {
    play_without_detours(OPTIONS, async move |scene| {
        let (lab, shop, catalog) = (&scene.lab, shop(&scene.lab).await, scene.lab.role("catalog"));
        shop.run(READ).await;
        let old = compute(lab).await;
        sleep_ms(4000).await;
        for member in &catalog {
            lab.save_disk(*member).await;
        }
        let slow_logs = |by| lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, by));
        let cut_store = || lab.network.cut(&catalog, &lab.role("store"));
        if are_logs_slow {
            slow_logs(Duration::from_secs(20))
        } else {
            cut_store()
        }
        lab.pause(old);
        let far = api(lab, 1).database("shop");
        eventually("it is taken over", async || far.script(READ).await.is_ok()).await;
        let forgotten = term(lab).await;
        lab.cut_power(&[catalog.clone(), lab.role("log"), lab.role("page")].concat());
        catalog.iter().for_each(|member| lab.put_back_disk(*member));
        let zombies = Vec::from_iter(lab.role("compute").into_iter().filter(|it| *it != old));
        zombies.iter().for_each(|it| lab.pause(*it));
        lab.network.heal();
        if are_logs_slow {
            slow_logs(Duration::ZERO);
            cut_store();
        }
        lab.resume(old);
        for role in ["log", "page", "catalog"] {
            start(lab, role).await;
        }
        if are_logs_slow {
            // A catalog that rightly finds itself behind needs the store.
            timeout(Duration::from_secs(30), until_it_serves(lab)).await.ok();
            lab.network.heal();
        }
        until_it_serves(lab).await;
        eventually("it commits", async || {
            lab.start_node(old).await;
            start(lab, "page").await;
            shop.script("INSERT INTO t VALUES (1)").await.is_ok()
        })
        .await;
        assert!(term(lab).await > forgotten, "a commit is of an earlier term than a writer that has served");
    });
}

#[test]
fn a_catalog_that_has_forgotten_a_take_over_does_not_go_back_to_the_old_writer() {
    forget_a_take_over(false);
}

#[test]
fn nor_does_it_if_log_disks_were_slow_and_the_store_is_down() {
    forget_a_take_over(true);
}

/// The note takes longer than any one copy of the `RaiseTerm` waits.
#[test]
fn a_take_over_ends_beside_very_slow_log_disks_while_uploads_fail() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run(READ).await;
        let old = compute(lab).await;
        lab.store_faults(json!({"put_error_rate": 1.0})).await;
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_secs(6)));
        lab.kill(old);
        let read = async {
            while shop.script(READ).await.is_err() {
                sleep_ms(100).await;
            }
        };
        timeout(Duration::from_secs(60), read).await.expect("the take-over waits");
    });
}

/// The catalog can't reach the log nodes or the store just as a database needs its 1,024th term.
#[test]
fn a_run_of_terms_ends_only_once_it_is_witnessed() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let suspend = async || api(lab, 0).post("databases/shop/suspend", json!({})).await;
        while term(lab).await < 1022 {
            shop.run(READ).await;
            suspend().await;
        }
        lab.network.cut(&lab.role("catalog"), &[lab.role("store"), lab.role("log")].concat());
        shop.run(READ).await;
        suspend().await;
        assert_eq!(term(lab).await, 1023);
        timeout(Duration::from_secs(3), shop.script(READ)).await.ok();
        assert_eq!(term(lab).await, 1023, "more terms can be forgotten than a fence skips");
        lab.network.heal();
        eventually("it wakes", async || shop.script(READ).await.is_ok()).await;
    });
}

#[test]
fn a_restart_costs_an_awake_database_no_term() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        shop.run(READ).await;
        let (before, left) = (term(lab).await, crate::slow_logs::members(lab, "shop").await[0]);
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        api(lab, 0).post(&format!("nodes/{}/drain", lab.nodes[left].name), Value::Null).await;
        eventually("it rolls over", async || !crate::slow_logs::members(lab, "shop").await.contains(&left))
            .await;
        shop.run("INSERT INTO t VALUES (1)").await;
        assert_eq!(term(lab).await, before);
    });
}

/// The backup lacks both a fence and the creation after it, whose gateway has heard no answer and repeats it.
#[test]
fn a_creation_that_a_rebuild_has_lost_does_not_get_its_terms_again() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, catalog, far) = (&scene.lab, scene.lab.role("catalog"), api(&scene.lab, 1));
        shop(lab).await;
        lab.store_faults(json!({"put_error_rate": 1.0})).await;
        catalog.iter().for_each(|member| lab.kill(*member));
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        sleep_ms(5000).await;
        catalog.iter().for_each(|member| lab.slow_disk(*member, Duration::from_millis(200)));
        let near = api(lab, 0);
        let creation =
            tokio::spawn(async move { near.call("POST", "databases", json!({"name": "new"})).await });
        eventually("it is begun", async || far.get("audit").await.to_string().contains("new")).await;
        sleep_ms(50).await;
        lab.network.cut(&lab.role("gateway")[..1], &catalog);
        catalog.iter().for_each(|member| lab.slow_disk(*member, Duration::ZERO));
        let wake = async || {
            far.database("new").script("SELECT * FROM sqlite_schema").await.ok()?;
            far.show("new").await["term"].as_u64()
        };
        eventually("it wakes", async || wake().await.is_some()).await;
        let lost = wake().await;
        far.evict("new").await;
        lab.empty_catalog();
        start(lab, "page").await;
        lab.store_faults(json!({"put_error_rate": 0.0})).await;
        crate::rebuilds::rebuild(lab).await;
        assert!(!creation.is_finished(), "the scene needs a creation that is still being repeated");
        // Or the lost catalog's answer would still arrive.
        lab.network.reset(lab.role("gateway")[0]);
        lab.heal().await;
        assert_eq!(creation.await.unwrap().unwrap_err().status, 500);
        if far.call("GET", "databases/new", Value::Null).await.is_ok() {
            eventually("it wakes again", async || wake().await.is_some()).await;
            assert!(wake().await > lost, "a term is given out twice");
        }
        api(lab, 0).create("newer").await.run("CREATE TABLE t (x)").await;
    });
}

#[test]
fn a_catalog_that_has_restarted_too_often_is_rebuilt_and_counts_afresh() {
    play_without_detours(&[AWAKE, "catalog=--fences-max=3"], async |scene| {
        let (lab, shop) = (&scene.lab, shop(&scene.lab).await);
        let mut terms = vec![term(lab).await];
        for x in 1..=8 {
            lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
            start(lab, "catalog").await;
            until_it_serves(lab).await;
            let insert = format!("INSERT INTO t VALUES ({x})");
            eventually("it commits", async || shop.script(&insert).await.is_ok()).await;
            terms.push(term(lab).await);
            api(lab, 0).evict("shop").await;
        }
        assert_eq!(shop.rows("SELECT count(DISTINCT x) FROM t").await, json!([[9]]));
        assert!(terms.is_sorted_by(|one, next| one < next), "{terms:?}");
        let rebuilds = terms.windows(2).filter(|pair| pair[0] >> 24 != pair[1] >> 24).count();
        assert!((2..=3).contains(&rebuilds), "{terms:?}");
        assert_eq!(crate::rebuilds::holds(lab).await, [false; 2], "the rebuild needs an operator");
    });
}

/// The catalog reaches only the store. A restarted one passes over a store that is down, so the backup is no witness.
#[test]
fn the_backup_does_not_stand_in_for_the_note_of_a_fence() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, shop, logs) = (&scene.lab, shop(&scene.lab).await, scene.lab.role("log"));
        let before = term(lab).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        logs.iter().for_each(|node| lab.slow_disk(*node, Duration::from_secs(12)));
        start(lab, "catalog").await;
        until_it_serves(lab).await;
        timeout(Duration::from_secs(6), shop.script(READ)).await.ok();
        assert_eq!(term(lab).await, before, "a term is given out before its fence is noted");
        lab.heal().await;
        eventually("it wakes", async || shop.script(READ).await.is_ok()).await;
    });
}
