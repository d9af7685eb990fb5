//! What happens once a long timer has run out.

use object_store::ObjectStoreExt;
use serde_json::json;
use tidewell_faults::client::Transport::Pipeline;
use tidewell_faults::record::Source;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::eventually;

use crate::{Scene, api, commit, keys, play, play_with};

const BACKUP: &str = "catalog/backup";
const AWAKE_FOR_LONG: &[&str] = &["compute=--idle-timeout-ms=600000"];

#[test]
fn a_rebuild_keeps_the_target_of_a_restore_whose_pin_the_backup_lacks() {
    play_with(AWAKE_FOR_LONG, |scene| lose_a_restores_pin(scene, false));
}

#[test]
fn a_rebuild_keeps_that_target_though_it_cannot_be_sure_where_the_log_ends() {
    play_with(AWAKE_FOR_LONG, |scene| lose_a_restores_pin(scene, true));
}

async fn lose_a_restores_pin(scene: Scene, log_node_is_down: bool) {
    let (lab, api) = (&scene.lab, api(&scene.lab, 0));
    let shop = api.create("shop").await;
    let target = shop.run("CREATE TABLE t AS SELECT 1 AS x, randomblob(500000)").await;
    shop.run("UPDATE t SET x = 2").await;
    api.suspend("shop").await;
    assert_eq!(shop.value("SELECT x FROM t").await, 2);
    lab.store_faults(json!({"put_error_rate": 1.0, "put_error_keys": "db/"})).await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    let leader = lab.leader_among(&lab.role("catalog")).await.unwrap();
    eventually("the backup is whole", async || {
        lab.metric(leader, "tidewell_catalog_backup_behind").await == Some(0.0)
    })
    .await;
    let backup = keys(lab, BACKUP).await;
    api.post("databases/shop/restore", json!({"position": target})).await;
    let member = lab.named(api.show("shop").await["log_nodes"][0].as_str().unwrap());
    let (page_servers, log_nodes, down) =
        (lab.role("page"), lab.role("log"), member.filter(|_| log_node_is_down));
    page_servers.iter().for_each(|node| lab.kill(*node));
    lab.store_faults(json!({"put_error_rate": 0.0})).await;
    let heads = keys(lab, "db").await;
    // The shortest history that an awake database has.
    sleep_ms(75_000).await;

    down.into_iter().for_each(|node| lab.kill(node));
    lab.role("catalog").into_iter().for_each(|member| lab.wipe(member));
    for late in keys(lab, BACKUP).await.iter().filter(|key| !backup.contains(key)) {
        lab.bucket().delete(late).await.unwrap();
    }
    lab.set_rebuilding(true);
    for node in [lab.role("compute"), lab.role("catalog")].concat() {
        lab.restart(node).await;
    }
    lab.set_rebuilding(false);
    eventually("the catalog serves", async || api.call("GET", "databases", json!(null)).await.is_ok()).await;
    for node in &log_nodes {
        lab.start_node(*node).await;
    }
    // The page server doesn't learn of the restore until it has made a head.
    log_nodes.iter().for_each(|node| lab.pause(*node));
    for node in page_servers {
        lab.start_node(node).await;
    }
    // The pin that lasts until the database is idle leaves nothing to expire, and so no head to make.
    let has_head = async || log_node_is_down || keys(lab, "db").await.iter().any(|key| !heads.contains(key));
    eventually("a head is uploaded", has_head).await;
    scene.heal().await;
    assert_eq!(shop.value("SELECT x FROM t").await, 1);
    api.evict("shop").await;
    eventually("history expires", async || api.show("shop").await["oldest_position"] == target + 2).await;
}

const SHORT_GRACE: &[&str] = &["page=--grace-ms=100"];

#[test]
fn a_page_server_that_was_frozen_past_the_last_listing_leaks_nothing() {
    play_with(SHORT_GRACE, |scene| upload_after_the_last_listing(scene, "page_server", Fate::LivesOn));
}

#[test]
fn a_compute_that_was_frozen_past_the_last_listing_leaks_nothing() {
    play_with(SHORT_GRACE, |scene| upload_after_the_last_listing(scene, "compute", Fate::LivesOn));
}

#[test]
fn a_page_server_that_is_killed_just_after_such_an_upload_leaks_nothing() {
    play_with(SHORT_GRACE, |scene| upload_after_the_last_listing(scene, "page_server", Fate::Restarts));
}

#[test]
fn a_compute_that_dies_for_good_just_after_such_an_upload_leaks_nothing_once_it_is_retired() {
    play_with(SHORT_GRACE, |scene| upload_after_the_last_listing(scene, "compute", Fate::IsRetired));
}

/// No living process knows of the object.
#[test]
fn such_an_upload_leaks_nothing_though_every_page_server_restarts() {
    play_with(SHORT_GRACE, |scene| upload_after_the_last_listing(scene, "page_server", Fate::AllRestart));
}

/// What becomes of the frozen node, once its upload has landed.
enum Fate {
    LivesOn,
    Restarts,
    IsRetired,
    AllRestart,
}

/// The test sends the upload itself, as if the node had been frozen just before sending it.
async fn upload_after_the_last_listing(scene: Scene, field: &str, fate: Fate) {
    let (lab, api) = (&scene.lab, api(&scene.lab, 0));
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (pad)").await;
    api.suspend("shop").await;
    let late = keys(lab, "db").await.pop().unwrap();
    shop.run("INSERT INTO t VALUES (1)").await;
    let frozen = lab.named(api.show("shop").await[field].as_str().unwrap()).unwrap();
    if field == "compute" {
        lab.store_faults(json!({"put_bytes_per_s": 100_000})).await;
        tokio::spawn(async move { shop.script("INSERT INTO t VALUES (randomblob(60000000))").await });
        eventually("a large transaction uploads", async || lab.store_total("bytes_in").await > Some(200_000))
            .await;
    }
    lab.pause(frozen);
    lab.store_faults(json!({"put_bytes_per_s": null})).await;
    api.erase("shop").await;
    eventually("its objects are deleted", async || keys(lab, "db").await.is_empty()).await;
    // Until the last listing, which is over in about 11 s.
    sleep_ms(14_000).await;
    lab.bucket().put(&late, "late".into()).await.unwrap();
    // The others forget that it was silent, so that only a node that lives on can ask for a listing.
    if matches!(fate, Fate::LivesOn | Fate::AllRestart) {
        for other in lab.role("page").into_iter().filter(|it| *it != frozen) {
            lab.restart(other).await;
        }
    }
    match fate {
        Fate::LivesOn => lab.resume(frozen),
        Fate::Restarts | Fate::AllRestart => lab.restart(frozen).await,
        Fate::IsRetired => {
            lab.kill(frozen);
            api.post(&format!("nodes/{}/retire", lab.nodes[frozen].name), json!({})).await;
        }
    }
    eventually("the late upload is deleted", async || keys(lab, "db").await.is_empty()).await;
}

#[test]
fn a_replica_of_an_awake_primary_needs_no_catalog() {
    play(async |mut scene| {
        let database = scene.create("db").await;
        let read = || scene.far.read(&database, Source::Replica { min_position: None }, 0..8, Pipeline);
        patiently(|| async { read().await.ok() }).await.expect("a replica starts");
        scene.lab.role("catalog").into_iter().for_each(|member| scene.lab.pause(member));
        sleep_ms(11_000).await;
        commit(&scene.far, &database, 1).await;
        read().await.expect("the replica answers");
        scene.conclude().await;
    });
}

const ROOMY: &[&str] = &["compute=--cache-mb=256"];
/// Each row says which page comes next.
const CHASE: &str =
    "WITH RECURSIVE c (id) AS (VALUES (0) UNION ALL SELECT next FROM c JOIN t USING (id) LIMIT 4000)
    INSERT INTO seen SELECT count(*) FROM c";

#[test]
fn a_write_that_waits_for_many_cold_pages_lets_other_writers_commit() {
    play_with(ROOMY, |scene| write_beside_a_cold_write(scene, None, CHASE.into()));
}

#[test]
fn a_transaction_that_waits_for_many_cold_pages_lets_other_writers_commit() {
    play_with(ROOMY, |scene| {
        write_beside_a_cold_write(scene, None, format!("BEGIN IMMEDIATE; {CHASE}; COMMIT"))
    });
}

/// An open bug. Its client has been told that it has the lock, and is promised that it will never conflict.
#[test]
#[should_panic(expected = "another writer is locked out")]
fn a_transaction_of_several_requests_that_waits_for_many_cold_pages_lets_other_writers_commit() {
    play_with(ROOMY, |scene| {
        write_beside_a_cold_write(scene, Some("BEGIN IMMEDIATE"), format!("{CHASE}; COMMIT"))
    });
}

async fn write_beside_a_cold_write(scene: Scene, first: Option<&str>, script: String) {
    let (lab, api) = (&scene.lab, api(&scene.lab, 0));
    let shop = api.create("shop").await;
    let rows = "WITH RECURSIVE n (i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n WHERE i < 3999)";
    shop.run("CREATE TABLE t (id INTEGER PRIMARY KEY, next, pad); CREATE TABLE seen (x)").await;
    shop.run(&format!("{rows} INSERT INTO t SELECT i, (i * 1237 + 1) % 4000, randomblob(3000) FROM n")).await;
    api.evict("shop").await;
    shop.run("INSERT INTO seen VALUES (0)").await;
    let mut stream = shop.stream();
    if let Some(first) = first {
        stream.rows(first).await;
    }
    // As with far too little CPU, each fetch takes long.
    lab.network.slow_links(&lab.role("page"), &lab.role("compute"), 0, Some(100_000));
    let others = async {
        loop {
            sleep_ms(1000).await;
            if let Err(failure) = shop.script("INSERT INTO seen VALUES (1)").await {
                assert_ne!(failure.code, "SQLITE_BUSY", "another writer is locked out");
                panic!("{failure:?}");
            }
        }
    };
    // Over such a link, one of its own pages may come too late.
    let outcome = tokio::select! {
        outcome = stream.send(vec![json!({"type": "sequence", "sql": script})]) => outcome,
        () = others => unreachable!(),
    };
    outcome.as_ref().err().inspect(|failure| assert_eq!(failure.code, "UNAVAILABLE"));
    assert_eq!(shop.value("SELECT count(*) FROM seen WHERE x = 4000").await, u8::from(outcome.is_ok()));
}
