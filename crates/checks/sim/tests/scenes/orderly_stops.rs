//! Draining a compute, or stopping it with SIGTERM, fails no request outside a transaction.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::{Api, Database, eventually};

use crate::{api, play_with};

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

#[test]
fn a_drain_waits_for_a_slow_cursor_and_serves_others_meanwhile() {
    play_with(AWAKE, async |scene| {
        let lab = &scene.lab;
        let (api, shop, compute) = shop(lab).await;
        let rows = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 1500)";
        let steps = json!([{"stmt": {"sql": format!("{rows} SELECT zeroblob(20000) FROM n")}}]);
        let request = api.request("POST", "/db/shop/v3/cursor").json(&json!({"batch": {"steps": steps}}));
        let cursor = Api::send(request).await.unwrap();
        drain(lab, compute).await;
        for _ in 0..20 {
            tokio::time::timeout(Duration::from_secs(1), shop.run(INSERT)).await.unwrap();
            sleep_ms(1000).await;
        }
        assert_eq!(cursor.text().await.unwrap().matches(r#""type":"row""#).count(), 1500);
        until_moved(&api, &lab.nodes[compute].name).await;
    });
}
