//! Busy databases leave the nodes that have more than their share, and their clients notice nothing.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::Api;

use crate::{Scene, api, stage};

/// Eight times the usual pace, and a tenth of the usual least load.
const OPTIONS: &[&str] = &["catalog=--balance-every-ms=500", "catalog=--balance-above=20"];
const TWO_MINUTES_MS: u64 = 15_000;
const NEWCOMERS: [&str; 4] = ["compute-2", "compute-3", "page-2", "log-4"];

fn play(script: impl AsyncFnOnce(Scene) + Send + 'static) {
    stage(0..2, |seed| seed % 2 == 1, OPTIONS, script)
}

async fn set_drains(api: &Api, method: &str) {
    for node in NEWCOMERS {
        api.call(method, &format!("nodes/{node}/drain"), Value::Null).await.unwrap();
    }
}

/// Databases that all have the same compute, page server and log nodes.
async fn crowd(api: &Api, count: usize) -> Vec<String> {
    crowd_as(api, api, count).await
}

async fn crowd_as(admin: &Api, api: &Api, count: usize) -> Vec<String> {
    set_drains(admin, "POST").await;
    sleep_ms(500).await;
    let names: Vec<_> = (0..count).map(|number| format!("db-{number}")).collect();
    join_all(
        names.iter().map(async |name| api.create(name).await.run("CREATE TABLE t AS SELECT 0 AS n").await),
    )
    .await;
    names
}

/// Commits for ever. The client never tries again, so any failure is the test's.
async fn count_up(api: &Api, name: &str, is_stepwise: bool) {
    let mut stream = api.database(name).stream();
    for n in 1.. {
        if is_stepwise {
            stream.rows("BEGIN").await;
        }
        assert_eq!(stream.rows("UPDATE t SET n = n + 1 RETURNING n").await, json!([[n]]));
        if is_stepwise {
            sleep_ms(100).await;
            stream.rows("COMMIT").await;
        }
        sleep_ms(fastrand::u64(80..120)).await;
    }
}

async fn beside_load(api: &Api, names: &[String], is_stepwise: bool, work: impl Future<Output = ()>) {
    tokio::select! {
        _ = join_all(names.iter().map(|name| count_up(api, name, is_stepwise))) => {}
        () = work => {}
    }
}

/// How many of the databases each node serves.
async fn shares(api: &Api, names: &[String]) -> BTreeMap<String, usize> {
    let mut shares = BTreeMap::new();
    for shown in join_all(names.iter().map(|name| api.show(name))).await {
        let logs = shown["log_nodes"].as_array().into_iter().flatten();
        for node in logs.chain([&shown["compute"], &shown["page_server"]]).filter_map(Value::as_str) {
            *shares.entry(node.to_owned()).or_default() += 1;
        }
    }
    shares
}

#[test]
fn a_crowd_spreads_over_every_role_with_no_transaction_aborted_and_then_stays() {
    play(async |scene| {
        let api = &api(&scene.lab, 0);
        let names = &crowd(api, 24).await;
        let watch = async {
            set_drains(api, "DELETE").await;
            sleep_ms(TWO_MINUTES_MS).await;
            let spread = shares(api, names).await;
            for (role, mean) in [("compute", 8), ("page", 12), ("log", 18)] {
                for node in scene.lab.role(role) {
                    let share = spread.get(&scene.lab.nodes[node].name).unwrap_or(&0);
                    assert!((mean / 3..=mean * 13 / 10).contains(share), "{spread:?}");
                }
            }
            sleep_ms(TWO_MINUTES_MS / 2).await;
            assert_eq!(shares(api, names).await, spread);
        };
        beside_load(api, names, true, watch).await;
    });
}

#[test]
fn a_database_keeps_its_compute_while_a_stream_has_a_transaction_or_a_temporary_table() {
    play(async |scene| {
        let api = &api(&scene.lab, 0);
        let names = &crowd(api, 8).await;
        let watch = async {
            let kept = ["CREATE TEMP TABLE kept (x)", "BEGIN"].into_iter().cycle().zip(names);
            let mut streams = join_all(kept.map(async |(sql, name)| {
                let mut stream = api.database(name).stream();
                stream.rows(sql).await;
                stream.rows("SELECT count(*) FROM t").await;
                (stream, if sql == "BEGIN" { "COMMIT" } else { "SELECT * FROM kept" })
            }))
            .await;
            set_drains(api, "DELETE").await;
            sleep_ms(TWO_MINUTES_MS / 2).await;
            assert_eq!(shares(api, names).await["compute-1"], 8);
            for (stream, last) in &mut streams {
                stream.rows(last).await;
                stream.send(vec![json!({"type": "close"})]).await.unwrap();
            }
            sleep_ms(TWO_MINUTES_MS).await;
            assert!(shares(api, names).await["compute-1"] <= 4);
        };
        beside_load(api, names, false, watch).await;
    });
}

#[test]
fn a_primary_with_a_large_cache_stays_on_a_compute_that_has_cores_to_spare() {
    const ROOMY: &[&str] = &[OPTIONS[0], "catalog=--balance-above=5", "compute=--cache-mb=512"];
    stage(
        0..1,
        |_| false,
        ROOMY,
        async |scene| {
            let api = &api(&scene.lab, 0);
            let names = &crowd(api, 3).await;
            let (large, small) = names.split_at(2);
            for database in large.iter().map(|name| api.database(name)) {
                database.run("CREATE TABLE bulk (x)").await;
                for _ in 0..18 {
                    database.run("INSERT INTO bulk VALUES (zeroblob(4000000))").await;
                }
            }
            let watch = async {
                sleep_ms(TWO_MINUTES_MS).await;
                set_drains(api, "DELETE").await;
                sleep_ms(TWO_MINUTES_MS).await;
                assert_eq!(shares(api, small).await.get("compute-1"), None);
                assert_eq!(shares(api, large).await["compute-1"], 2);
            };
            beside_load(api, names, false, watch).await;
        },
    );
}

#[test]
fn a_writer_that_is_behind_moves() {
    play(async |scene| {
        let api = &api(&scene.lab, 0);
        let names = &crowd(api, 6).await;
        // Each holds the lock for a tenth of a second, so that a request waits in line for two.
        let write = async |name: &String| {
            let mut stream = api.database(name).stream();
            loop {
                stream.rows("BEGIN IMMEDIATE").await;
                stream.rows("UPDATE t SET n = n + 1").await;
                sleep_ms(100).await;
                stream.rows("COMMIT").await;
            }
        };
        let watch = async {
            set_drains(api, "DELETE").await;
            sleep_ms(TWO_MINUTES_MS).await;
            assert!(shares(api, names).await["compute-1"] < names.len());
        };
        tokio::select! {
            _ = join_all(names.iter().flat_map(|name| [name; 20]).map(write)) => {}
            () = watch => {}
        }
    });
}

#[test]
fn databases_stay_with_their_caches_while_the_store_is_down() {
    play(async |scene| {
        let api = &api(&scene.lab, 0);
        let names = &crowd(api, 8).await;
        let watch = async {
            sleep_ms(4000).await;
            assert!(scene.lab.store_faults(json!({"error_rate": 1})).await);
            set_drains(api, "DELETE").await;
            sleep_ms(TWO_MINUTES_MS / 2).await;
            let shares = shares(api, names).await;
            assert_eq!([shares["compute-1"], shares["page-1"]], [8, 8]);
        };
        beside_load(api, names, false, watch).await;
    });
}

#[test]
fn primaries_stay_while_a_gateway_that_serves_them_is_cut_from_the_catalog() {
    crate::play_without_detours(OPTIONS, async |scene| {
        let (lab, cut_off, api) = (&scene.lab, &api(&scene.lab, 0), &api(&scene.lab, 1));
        let names = &crowd(api, 8).await;
        let watch = async {
            sleep_ms(2000).await;
            lab.network.cut(&[scene.near_gateway()], &lab.role("catalog"));
            sleep_ms(4000).await;
            set_drains(api, "DELETE").await;
            sleep_ms(TWO_MINUTES_MS / 2).await;
            assert_eq!(shares(api, names).await["compute-1"], 8);
            lab.network.join(&[scene.near_gateway()], &lab.role("catalog"));
            patiently(|| async { shares(api, names).await.remove("compute-2") }).await.expect("they move");
        };
        beside_load(cut_off, names, false, watch).await;
    });
}

/// Ends as soon as the catalog shows that a database has left its compute.
async fn until_one_has_left(api: &Api, names: &[String]) {
    set_drains(api, "DELETE").await;
    while shares(api, names).await["compute-1"] == names.len() {
        sleep_ms(2).await;
    }
}

async fn each_commits(api: &Api, names: &[String]) {
    for name in names {
        api.database(name).script("UPDATE t SET n = n + 1").await.expect("a move has stranded a database");
    }
}

#[test]
fn a_gateway_that_loses_the_catalog_during_a_move_still_reaches_the_database() {
    crate::play_without_detours(OPTIONS, async |scene| {
        let (lab, cut_off, api) = (&scene.lab, &api(&scene.lab, 0), &api(&scene.lab, 1));
        let names = &crowd(api, 8).await;
        beside_load(cut_off, names, false, until_one_has_left(api, names)).await;
        lab.network.cut(&[scene.near_gateway()], &lab.role("catalog"));
        each_commits(cut_off, names).await;
    });
}

#[test]
fn a_database_that_has_just_moved_outlasts_an_outage_of_the_catalog() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, &api(&scene.lab, 0));
        let names = &crowd(api, 8).await;
        beside_load(api, names, false, until_one_has_left(api, names)).await;
        lab.role("catalog").into_iter().for_each(|member| lab.pause(member));
        each_commits(api, names).await;
    });
}

/// An open bug. Until the command is answered, neither compute can know which of them has the database.
#[test]
#[should_panic(expected = "a move has stranded a database")]
fn a_database_outlasts_an_outage_of_the_catalog_that_begins_during_its_move() {
    crate::play_without_detours(OPTIONS, async |scene| {
        let (lab, api) = (&scene.lab, &api(&scene.lab, 0));
        let (names, heir) = (&crowd(api, 8).await, lab.named("compute-2").unwrap());
        lab.network.slow_links(&[heir], &lab.role("log"), 150, None);
        let until_one_is_inherited = async {
            api.call("DELETE", "nodes/compute-2/drain", Value::Null).await.unwrap();
            let began = tokio::time::Instant::now();
            while lab.metric(heir, "tidewell_compute_databases").await <= Some(0.0) {
                assert!(began.elapsed().as_secs() < 30, "nothing moves");
                sleep_ms(10).await;
            }
            lab.role("catalog").into_iter().for_each(|member| lab.pause(member));
        };
        beside_load(api, names, false, until_one_is_inherited).await;
        each_commits(api, names).await;
    });
}

#[test]
fn databases_stay_while_their_page_server_has_no_room_for_their_backlog() {
    const SMALL_PAGE_SERVERS: &[&str] = &[OPTIONS[0], OPTIONS[1], "page=--ingest-mb=4"];
    crate::play_without_detours(SMALL_PAGE_SERVERS, async |scene| {
        let api = &api(&scene.lab, 0);
        let names = &crowd(api, 8).await;
        let watch = async {
            assert!(scene.lab.store_faults(json!({"put_error_rate": 1})).await);
            for name in names {
                api.database(name).run("CREATE TABLE backlog AS SELECT randomblob(800000)").await;
            }
            set_drains(api, "DELETE").await;
            sleep_ms(3 * TWO_MINUTES_MS).await;
            let kept = shares(api, names).await;
            assert_eq!([kept["compute-1"], kept["page-1"]], [8, 8]);
        };
        beside_load(api, names, false, watch).await;
    });
}

/// A rival could take the place of one whose next request is some seconds away.
#[test]
fn primaries_stay_while_their_team_has_no_place_to_spare() {
    play(async |scene| {
        let admin = &api(&scene.lab, 0);
        let team = admin.post("teams", json!({"name": "red", "quota": {"awake": 8}})).await;
        let red = &Api::new(&scene.lab.session.client.gateways()[0], team["token"].as_str().unwrap());
        let names = &crowd_as(admin, red, 8).await;
        let watch = async {
            set_drains(admin, "DELETE").await;
            sleep_ms(TWO_MINUTES_MS / 3).await;
            assert_eq!(shares(red, names).await["compute-1"], 8);
            admin.call("PUT", "teams/red/quota", json!({"awake": 9})).await.unwrap();
            patiently(|| async { shares(red, names).await.remove("compute-2") }).await.expect("they move");
        };
        beside_load(red, names, false, watch).await;
    });
}
