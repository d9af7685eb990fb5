//! One node dies or is paused in a storm of cold wakes, on a store as slow as S3. No wake may fail, or wait for long.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::sleep_ms;
use tidewell_testkit::Api;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{api, stage};

const WAKES: u64 = 240;
/// Twice the mean rate of the benchmark `faults`, which is its peak.
const WAKE_EVERY_MS: u64 = 8;
const WAIT_MAX: Duration = Duration::from_secs(3);
pub const READ: &str = "SELECT i FROM t WHERE rowid = 9";
const FILL: &str = "CREATE TABLE t AS WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 20)
    SELECT i, randomblob(1000) FROM n";

pub async fn populate(api: &Api, count: u64) -> Vec<String> {
    let names: Vec<_> = (0..count).map(|number| format!("db-{number}")).collect();
    for some in names.chunks(40) {
        join_all(some.iter().map(async |name| api.create(name).await.run(FILL).await)).await;
    }
    names
}

/// The node of that role which serves the database.
async fn victim(lab: &Lab, role: &str, name: &str) -> NodeId {
    let field = match role {
        "catalog" => return lab.leader_among(&lab.role(role)).await.expect("a member leads"),
        "gateway" => return lab.role(role)[1],
        "log" => "/log_nodes/0",
        "page" => "/page_server",
        _ => "/compute",
    };
    lab.named(api(lab, 0).show(name).await.pointer(field).unwrap().as_str().unwrap()).unwrap()
}

fn storms_beside(role: &'static str) {
    stage(
        0..2,
        |_| true,
        &[],
        async move |scene| {
            let (lab, [api, other]) = (&scene.lab, [0, 1].map(|gateway| api(&scene.lab, gateway)));
            let names = populate(&api, WAKES).await;
            for (fault, harm) in [("killed", Lab::kill as fn(&Lab, NodeId)), ("paused", Lab::pause)] {
                join_all(names.iter().map(|name| api.evict(name))).await;
                lab.store_faults(json!({"latency_ms": [50, 300]})).await;
                let struck = CancellationToken::new();
                let wakes = (0..).zip(&names).map(async |(turn, name)| {
                    sleep_ms(turn * WAKE_EVERY_MS).await;
                    let (began, [near, far]) = (Instant::now(), [&api, &other].map(|api| api.database(name)));
                    // The second gateway's clients turn to the first when it is struck.
                    let row = match (turn % 2, role) {
                        (0, _) => None,
                        (_, "gateway") => struck.run_until_cancelled(far.value(READ)).await,
                        _ => Some(far.value(READ).await),
                    };
                    assert_eq!(if let Some(row) = row { row } else { near.value(READ).await }, 9);
                    began.elapsed()
                });
                let strike = async {
                    sleep_ms(WAKES * WAKE_EVERY_MS / 3).await;
                    let victim = victim(lab, role, &names[0]).await;
                    struck.cancel();
                    sleep_ms(1).await;
                    harm(lab, victim);
                };
                let (waits, ()) = tokio::join!(join_all(wakes), strike);
                let longest = waits.into_iter().max().unwrap();
                assert!(longest < WAIT_MAX, "a wake waited {longest:?} beside a {fault} node");
                scene.heal().await;
                sleep_ms(10_000).await;
            }
        },
    );
}

#[test]
fn wakes_outlast_a_gateway() {
    storms_beside("gateway");
}

#[test]
fn wakes_outlast_a_compute() {
    storms_beside("compute");
}

#[test]
fn wakes_outlast_a_log_node() {
    storms_beside("log");
}

#[test]
fn wakes_outlast_a_page_server() {
    storms_beside("page");
}

#[test]
fn wakes_outlast_the_catalogs_leader() {
    storms_beside("catalog");
}
