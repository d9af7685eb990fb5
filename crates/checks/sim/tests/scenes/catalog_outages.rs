//! Awake databases, while the catalog has no majority and their page server fails.

use std::time::{Duration, Instant};

use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, Database, eventually};

use crate::{api, keys, play_with};

const OPTIONS: &[&str] = &["compute=--idle-timeout-ms=10000", "store=--store-error-rate=0"];
const ROWS: u64 = 3000;

/// A team's database whose compute has few of its pages, and its page server. Its last commit is only in the log.
async fn wake(lab: &Lab, api: &Api) -> (Database, NodeId) {
    let token = api.post("teams", json!({"name": "red"})).await["token"].clone();
    let shop = api.with_token(token.as_str().unwrap()).create("shop").await;
    let rows = format!("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})");
    shop.run(&format!("CREATE TABLE t AS {rows} SELECT i, randomblob(1000) FROM n")).await;
    api.evict("shop").await;
    shop.run("UPDATE t SET i = -i WHERE rowid = 1").await;
    (shop, lab.named(api.show("shop").await["page_server"].as_str().unwrap()).unwrap())
}

/// Changes a row that no request has read yet, and reads it back.
async fn use_row(shop: &Database, row: u64) {
    let began = Instant::now();
    shop.run(&format!("UPDATE t SET i = -i WHERE rowid = {row}")).await;
    assert_eq!(shop.value(&format!("SELECT -i FROM t WHERE rowid = {row}")).await, row);
    assert!(began.elapsed() < Duration::from_secs(5), "row {row} took {:?}", began.elapsed());
}

async fn guests(lab: &Lab, server: NodeId) -> Option<f64> {
    lab.metric(server, "tidewell_page_guests").await
}

fn outlast(pauses_ms: &'static [u64], harm: fn(&Lab, NodeId)) {
    play_with(OPTIONS, async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, server) = wake(lab, &api).await;
        let other = lab.role("page").into_iter().find(|it| *it != server).unwrap();
        [&lab.role("catalog")[..2], &[server]].concat().into_iter().for_each(|node| harm(lab, node));
        sleep_ms(3000).await;
        let stored = keys(lab, "db").await;
        for (pause_ms, round) in pauses_ms.iter().zip(1..) {
            sleep_ms(*pause_ms).await;
            use_row(&shop, round * 700).await;
        }
        let changed = pauses_ms.len() + 1;
        assert_eq!(shop.value("SELECT count(*) FROM t WHERE i = -rowid").await, changed);
        assert_eq!(guests(lab, other).await, Some(1.0));
        assert_eq!(keys(lab, "db").await, stored, "a stand-in has changed the store");

        scene.heal().await;
        eventually("it sleeps", async || api.show("shop").await["state"] == "idle").await;
        eventually("the guest has left", async || guests(lab, other).await == Some(0.0)).await;
        api.evict("shop").await;
        assert_eq!(shop.value("SELECT count(*) FROM t WHERE i = -rowid").await, changed);
    });
}

/// The last pause is longer than a guest stays.
#[test]
fn a_database_serves_for_minutes_without_the_catalog_or_its_page_server() {
    outlast(&[15_000, 15_000, 135_000], Lab::kill);
}

#[test]
fn it_does_so_if_they_fall_silent() {
    outlast(&[15_000, 15_000], Lab::pause);
}

#[test]
fn a_page_server_that_restarts_in_the_outage_serves_its_reads_again() {
    play_with(OPTIONS, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, server) = wake(lab, &api).await;
        [&lab.role("catalog")[..2], &lab.role("page")].concat().into_iter().for_each(|node| lab.kill(node));
        lab.start_node(server).await;
        sleep_ms(5000).await;
        use_row(&shop, ROWS / 2).await;
        scene.heal().await;
        api.evict("shop").await;
        assert_eq!(shop.value("SELECT count(*) FROM t WHERE i = -rowid").await, 2);
    });
}

#[test]
fn a_transaction_that_begins_while_a_suspend_waits_still_times_out() {
    play_with(OPTIONS, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, _) = wake(lab, &api).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        sleep_ms(15_000).await;
        shop.stream().execute("BEGIN IMMEDIATE", &[]).await.unwrap();
        shop.run("UPDATE t SET i = 0 WHERE rowid = 1").await;
    });
}

/// A replica has to ask the page server for each new page, so its reads wait for the guest's ingest.
#[test]
fn a_heavy_writer_leaves_room_for_a_stand_ins_other_guests() {
    const HEAVY_MB: u64 = 60;
    const SIZES: &[&str] = &[
        "compute=--idle-timeout-ms=600000",
        "page=--cache-mb=256",
        "page=--ingest-mb=64",
        "log=--log-disk-limit-mb=1024",
    ];
    play_with(SIZES, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let [spare, server] = lab.role("page")[..] else { panic!("there are two page servers") };
        lab.kill(spare);
        let (heavy, light) = (api.create("heavy").await, api.create("light").await);
        for database in [&heavy, &light] {
            database.run("CREATE TABLE t (v)").await;
            database.replica(None).value("SELECT count(*) FROM t").await;
        }
        lab.start_node(spare).await;
        sleep_ms(5000).await;
        [&lab.role("catalog")[..2], &[server]].concat().into_iter().for_each(|node| lab.kill(node));

        let add = async |database: &Database, bytes: u64| {
            database.run(&format!("INSERT INTO t VALUES (randomblob({bytes}))")).await;
        };
        let read = |database: &Database| {
            let replica = database.replica(None);
            async move {
                sleep_ms(3000).await;
                replica.execute("SELECT sum(length(hex(v))) / 2 FROM t", &[]).await
            }
        };
        add(&light, 20_000).await;
        assert_eq!(read(&light).await.unwrap().rows, json!([[20_000]]));
        for _ in 0..HEAVY_MB {
            add(&heavy, 1 << 20).await;
        }
        let waiting = tokio::spawn(read(&heavy));
        sleep_ms(10_000).await;
        assert_eq!(guests(lab, spare).await, Some(2.0));
        assert!(!waiting.is_finished(), "the heavy writer's records have all found room");

        add(&light, 20_000).await;
        assert_eq!(read(&light).await.unwrap().rows, json!([[40_000]]));
        scene.heal().await;
        assert_eq!(waiting.await.unwrap().unwrap().rows, json!([[HEAVY_MB << 20]]));
    });
}

/// The other members' disks hang, or the leader's too. They still confirm reads.
fn outlast_disks(harm: fn(&Lab, NodeId), spares_leader: bool) {
    play_with(OPTIONS, async move |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, server) = wake(lab, &api).await;
        let leader = lab.leader_among(&lab.role("catalog")).await.unwrap();
        lab.role("catalog")
            .into_iter()
            .filter(|it| !spares_leader || *it != leader)
            .for_each(|it| harm(lab, it));
        sleep_ms(15_000).await;
        use_row(&shop, 700).await;
        lab.kill(server);
        sleep_ms(6000).await;
        use_row(&shop, 1400).await;
        scene.heal().await;
        api.evict("shop").await;
        assert_eq!(shop.value("SELECT count(*) FROM t WHERE i = -rowid").await, 3);
    });
}

#[test]
fn a_database_outlasts_the_followers_hung_disks() {
    outlast_disks(Lab::stall_disk, true);
}

#[test]
fn it_outlasts_every_members_hung_disk() {
    outlast_disks(Lab::stall_disk, false);
}

#[test]
fn it_outlasts_their_full_disks() {
    outlast_disks(Lab::fill_disk, true);
}

/// A replica has none of the new pages, and only the log has them.
fn read_the_log_after(fault: impl AsyncFnOnce(&Lab, NodeId) + Send + 'static) {
    const AWAKE: &[&str] = &["compute=--idle-timeout-ms=600000", "page=--upload-age-ms=600000"];
    play_with(AWAKE, async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, server) = wake(lab, &api).await;
        let replica = shop.replica(None);
        replica.value("SELECT i FROM t WHERE rowid = 1").await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        sleep_ms(3000).await;
        fault(lab, server).await;
        sleep_ms(3000).await;
        shop.run("CREATE TABLE u AS SELECT randomblob(100000) AS v").await;
        sleep_ms(3000).await;
        assert_eq!(replica.value("SELECT length(hex(v)) FROM u").await, 200_000);
    });
}

#[test]
fn a_lone_page_server_that_restarts_in_the_outage_reads_the_log() {
    read_the_log_after(async |lab, server| {
        lab.role("page").into_iter().for_each(|node| lab.kill(node));
        lab.start_node(server).await;
    });
}

#[test]
fn one_that_restarts_on_an_empty_disk_leaves_its_databases_to_another() {
    read_the_log_after(async |lab, server| {
        lab.wipe(server);
        lab.start_node(server).await;
    });
}

#[test]
fn so_does_one_that_is_cut_off_from_the_log() {
    read_the_log_after(async |lab, server| lab.network.cut(&[server], &lab.role("log")));
}

/// An open bug. A page server keeps each new record in memory until the catalog has recorded an upload.
#[test]
#[should_panic(expected = "its read waits for the catalog")]
fn a_heavy_writer_reads_its_new_pages_without_the_catalog() {
    const SIZES: &[&str] =
        &["compute=--idle-timeout-ms=600000", "page=--ingest-mb=16", "log=--log-disk-limit-mb=1024"];
    play_with(SIZES, async |scene| {
        let (lab, heavy) = (&scene.lab, api(&scene.lab, 0).create("heavy").await);
        heavy.run("CREATE TABLE t (v)").await;
        let replica = heavy.replica(None);
        replica.value("SELECT count(*) FROM t").await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        let work = async {
            for _ in 0..40 {
                heavy.script("INSERT INTO t VALUES (randomblob(1000000))").await?;
            }
            sleep_ms(3000).await;
            replica.execute("SELECT sum(length(hex(v))) FROM t", &[]).await
        };
        assert!(work.await.is_ok(), "its read waits for the catalog");
    });
}
