//! Draining a compute, or stopping it with SIGTERM, fails no request outside a transaction.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, Database, eventually};
use tokio::time::timeout;

use crate::{api, play_with, stage};

const AWAKE: &[&str] = &["compute=--idle-timeout-ms=600000"];
const INSERT: &str = "INSERT INTO t VALUES (0)";

async fn shop(lab: &Lab) -> (Api, Database, NodeId) {
    let api = api(lab, 0);
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let compute = lab.named(&api.compute_of("shop").await).unwrap();
    (api, shop, compute)
}

async fn drain(lab: &Lab, compute: NodeId) {
    api(lab, 0).post(&format!("nodes/{}/drain", lab.nodes[compute].name), Value::Null).await;
}

async fn until_moved(api: &Api, from: &str) {
    eventually("the database has left", async || api.show("shop").await["compute"] != from).await;
}

/// A cursor of 1,500 rows, which stays in progress until it is read.
async fn long_cursor(api: &Api) -> reqwest::Response {
    let rows = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 1500)";
    let steps = json!([{"stmt": {"sql": format!("{rows} SELECT zeroblob(20000) FROM n")}}]);
    let request = api.request("POST", "/db/shop/v3/cursor").json(&json!({"batch": {"steps": steps}}));
    Api::send(request).await.unwrap()
}

#[test]
fn sigterm_waits_for_a_commit_that_takes_seconds() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (_, shop, compute) = shop(lab).await;
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_millis(1800)));
        tokio::join!(shop.run(INSERT), async {
            sleep_ms(50).await;
            lab.terminate(compute);
        });
    });
}

#[test]
fn sigterm_waits_out_an_election() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (_, shop, compute) = shop(lab).await;
        lab.network.slow_links(&lab.role("gateway"), &[compute], 10, None);
        let write = async || {
            for _ in 0..300 {
                shop.run(INSERT).await;
            }
        };
        tokio::join!(write(), write(), write(), async {
            sleep_ms(50).await;
            let members = lab.role("catalog");
            members.iter().for_each(|member| lab.pause(*member));
            lab.terminate(compute);
            sleep_ms(600).await;
            members.iter().for_each(|member| lab.resume(*member));
        });
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 900);
    });
}

#[test]
fn no_write_is_sent_to_a_drained_compute_as_it_ends() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, shop, compute) = shop(lab).await;
        drain(lab, compute).await;
        until_moved(&api, &lab.nodes[compute].name).await;
        sleep_ms(2000).await;
        // Whatever the gateway sends there is still on its way when the process ends.
        lab.network.cut_one_way(&lab.role("gateway"), &[compute]);
        tokio::join!(shop.run(INSERT), async {
            sleep_ms(5).await;
            lab.terminate(compute);
        });
    });
}

/// Drains a node, and returns as soon as the list shows no databases on it.
async fn empty(lab: &Lab, node: NodeId) {
    drain(lab, node).await;
    let is_empty = |shown: &Value| shown["name"] == *lab.nodes[node].name && shown["databases"] == 0;
    let api = api(lab, 0);
    eventually("it is empty", async || {
        api.get("nodes").await["nodes"].as_array().unwrap().iter().any(is_empty)
    })
    .await;
}

#[test]
fn a_drained_compute_can_be_killed_as_soon_as_it_shows_no_databases() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (_, shop, compute) = shop(lab).await;
        let through_another = api(lab, 1).database("shop");
        through_another.run(INSERT).await;
        empty(lab, compute).await;
        // Whatever a gateway sends there is still on its way when the process dies.
        lab.network.cut_one_way(&lab.role("gateway"), &[compute]);
        tokio::join!(shop.run(INSERT), through_another.run(INSERT), async {
            sleep_ms(5).await;
            lab.kill(compute);
        });
    });
}

/// The restart brings back records that lay past their segments' ends.
#[test]
fn a_restarted_log_node_is_drained_without_waiting_for_an_upload_to_fall_due() {
    stage(
        0..4,
        |_| false,
        &["page=--upload-age-ms=600000"],
        async |scene| {
            let (lab, api) = (&scene.lab, api(&scene.lab, 0));
            let mut shops = Vec::new();
            for number in 0..8 {
                shops.push(api.create(&format!("shop-{number}")).await);
                shops[number].run("CREATE TABLE t (x)").await;
            }
            let write = join_all(shops.iter().map(async |shop| {
                loop {
                    shop.run(INSERT).await;
                    sleep_ms(20).await;
                }
            }));
            // So roll-overs take many records with them, and the uploads that they cause lack those.
            lab.network.slow_links(&lab.role("catalog"), &lab.role("compute"), 30, None);
            lab.network.slow_links(&lab.role("log"), &lab.role("page"), 50, None);
            let restart_and_drain = async {
                for node in lab.role("log") {
                    timeout(Duration::from_secs(20), empty(lab, node)).await.expect("the node is emptied");
                    lab.restart(node).await;
                    // A restart lifts the drain, once the catalog has heard of it.
                    sleep_ms(1000).await;
                    timeout(Duration::from_secs(20), empty(lab, node)).await.expect("it is emptied again");
                    api.call("DELETE", &format!("nodes/{}/drain", lab.nodes[node].name), Value::Null)
                        .await
                        .unwrap();
                }
            };
            tokio::select! {
                _ = write => {}
                () = restart_and_drain => {}
            }
        },
    );
}

#[test]
fn a_drained_node_shows_a_database_that_came_after_its_last_heartbeat() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, _, _) = shop(lab).await;
        for pointer in ["/log_nodes/0", "/page_server", "/compute"] {
            let name = api.show("shop").await.pointer(pointer).unwrap().clone();
            empty(lab, lab.named(name.as_str().unwrap()).unwrap()).await;
            assert_ne!(api.show("shop").await.pointer(pointer), Some(&name));
        }
    });
}

#[test]
fn a_stalled_gateway_sends_no_write_to_a_compute_that_has_died_meanwhile() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (_, shop, compute) = shop(lab).await;
        let gateway = lab.role("gateway")[0];
        lab.pause(gateway);
        tokio::join!(shop.run(INSERT), async {
            sleep_ms(20).await;
            lab.kill(compute);
            sleep_ms(20).await;
            lab.resume(gateway);
        });
    });
}

#[test]
fn a_drain_waits_for_a_slow_cursor_and_serves_others_meanwhile() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, shop, compute) = shop(lab).await;
        let cursor = long_cursor(&api).await;
        drain(lab, compute).await;
        for _ in 0..20 {
            timeout(Duration::from_secs(1), shop.run(INSERT)).await.unwrap();
            sleep_ms(1000).await;
        }
        assert_eq!(cursor.text().await.unwrap().matches(r#""type":"row""#).count(), 1500);
        until_moved(&api, &lab.nodes[compute].name).await;
    });
}

#[test]
fn a_drain_ends_though_kept_streams_are_never_idle() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, shop, compute) = shop(lab).await;
        lab.role("log").into_iter().for_each(|node| lab.slow_disk(node, Duration::from_millis(100)));
        let client = async || {
            loop {
                let mut stream = shop.stream();
                stream.execute("CREATE TEMP TABLE scratch (x)", &[]).await.ok();
                while stream.execute(INSERT, &[]).await.is_ok() {}
            }
        };
        let drained = async {
            sleep_ms(1000).await;
            drain(lab, compute).await;
            timeout(Duration::from_secs(4), until_moved(&api, &lab.nodes[compute].name)).await.unwrap();
        };
        tokio::select! {
            _ = join_all((0..16).map(|_| client())) => {}
            () = drained => {}
        }
    });
}

#[test]
fn a_database_that_waits_to_be_drained_commits_at_full_speed_without_the_catalog() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, shop, compute) = shop(lab).await;
        let _cursor = long_cursor(&api).await;
        drain(lab, compute).await;
        sleep_ms(1000).await;
        lab.role("catalog").into_iter().for_each(|member| lab.kill(member));
        shop.run(INSERT).await;
        for _ in 0..10 {
            sleep_ms(300).await;
            timeout(Duration::from_millis(500), shop.run(INSERT)).await.unwrap();
        }
    });
}

#[test]
fn sigterm_of_the_only_compute_leaves_no_write_in_doubt() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (_, shop, compute) = shop(lab).await;
        lab.role("compute").into_iter().filter(|other| *other != compute).for_each(|other| lab.kill(other));
        lab.network.slow_links(&lab.role("gateway"), &[compute], 30, None);
        let write = async || {
            for _ in 0..200 {
                shop.run(INSERT).await;
            }
        };
        tokio::join!(join_all((0..8).map(|_| write())), async {
            sleep_ms(2000).await;
            lab.terminate(compute);
            sleep_ms(3000).await;
            lab.start_node(compute).await;
        });
    });
}

#[test]
fn a_drained_leader_shows_no_databases_only_once_another_member_leads() {
    crate::play(async |scene| {
        let (lab, api) = (&scene.lab, crate::api(&scene.lab, 0));
        let mut members = lab.role("catalog");
        let leader = lab.leader_among(&members).await.unwrap();
        members.retain(|member| *member != leader);
        let name = lab.nodes[leader].name.as_str();
        api.post(&format!("nodes/{name}/drain"), Default::default()).await;
        let is_empty = async || {
            let listed = api.get("nodes").await;
            listed["nodes"].as_array().unwrap().iter().any(|it| it["name"] == name && it["databases"] == 0)
        };
        tidewell_testkit::eventually("it may be stopped", is_empty).await;
        assert!(lab.leader_among(&members).await.is_some());
    });
}

#[test]
fn a_compute_that_is_scaled_away_leaves_the_list_and_one_that_is_lost_does_not() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, shop, removed) = shop(lab).await;
        let listed = async || {
            let nodes = api.get("nodes").await["nodes"].as_array().unwrap().clone();
            let computes = nodes.iter().filter(|node| node["role"] == "compute");
            Vec::from_iter(computes.map(|node| lab.named(node["name"].as_str().unwrap()).unwrap()))
        };
        let (all, mut others) = (listed().await, lab.role("compute"));
        others.retain(|compute| *compute != removed);
        drain(lab, others[0]).await;
        lab.pause(others[0]);
        lab.terminate(removed);
        sleep_ms(30_000).await;
        assert_eq!(listed().await, all);
        eventually("it is retired", async || listed().await == others).await;
        sleep_ms(10_000).await;
        assert_eq!(listed().await, others);

        lab.restart(removed).await;
        others.into_iter().for_each(|compute| lab.kill(compute));
        shop.run(INSERT).await;
        assert_eq!(listed().await, all);
    });
}
