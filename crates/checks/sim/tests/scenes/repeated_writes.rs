//! Writes outside a transaction that a compute leaves unanswered. The gateway sends each again only if it never committed.

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database, eventually};
use tokio::task::JoinHandle;

use crate::slow_logs::{AWAKE, members};
use crate::{api, play_with, play_without_detours};

const OK: &str = "ok";
const UNKNOWN: &str = "OUTCOME_UNKNOWN";

/// The database through the first gateway, which has a route to it.
async fn create(api: &Api) -> Database {
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    shop
}

async fn compute(lab: &Lab, api: &Api) -> NodeId {
    lab.named(&api.compute_of("shop").await).unwrap()
}

/// Ends with the code of its failure.
fn send(shop: &Database, sql: String) -> JoinHandle<String> {
    let shop = shop.clone();
    tokio::spawn(async move { shop.script(&sql).await.map_or_else(|failure| failure.code, |_| OK.into()) })
}

fn insert(value: impl std::fmt::Display) -> String {
    format!("INSERT INTO t VALUES ('{value}')")
}

async fn count(shop: &Database, value: impl std::fmt::Display) -> Value {
    let sql = format!("SELECT count(*) FROM t WHERE v = '{value}'");
    patiently(|| async { shop.execute(&sql, &[]).await.ok() }).await.expect("it reads").rows[0][0].clone()
}

#[test]
fn writes_that_a_silent_compute_has_not_run_are_answered_by_the_next() {
    play_with(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let shop = create(&near).await;
        for before in ["nothing", "a wake through another gateway", "others' commits"] {
            shop.run(&insert("route")).await;
            if before.starts_with("a wake") {
                far.suspend("shop").await;
            }
            if before != "nothing" {
                far.database("shop").run(&insert("other")).await;
            }
            if before.starts_with("a wake") {
                shop.value("SELECT 1").await;
            }
            let (silent, values) =
                (compute(lab, &far).await, (0..20).map(|n| format!("{} {n}", before.len())));
            lab.pause(silent);
            let writes = join_all(values.clone().map(|value| send(&shop, insert(value)))).await;
            assert!(writes.iter().all(|it| it.as_ref().unwrap() == OK), "after {before}: {writes:?}");
            // It now reads the first copies.
            scene.heal().await;
            for value in values {
                assert_eq!(count(&shop, value).await, 1, "after {before}");
            }
        }
        scene.conclude().await;
    });
}

/// The record reaches none, one or all of the log nodes, and their answers never reach the compute.
#[test]
fn a_write_that_a_zombie_has_queued_runs_again_only_if_the_take_over_dropped_it() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let (shop, mut outcomes) = (create(&api).await, Vec::new());
        for reached in [0, 1, 3] {
            shop.run(&insert("route")).await;
            let (zombie, members) = (compute(lab, &api).await, members(lab, "shop").await);
            members.iter().for_each(|&node| lab.pause(node));
            lab.network.cut(&[zombie], &members[reached..]);
            let write = send(&shop, insert(reached));
            sleep_ms(100).await;
            lab.network.cut(&[zombie], &lab.except(&[zombie]));
            members.iter().for_each(|&node| lab.resume(node));
            outcomes.push(write.await.unwrap());
            scene.heal().await;
            assert_eq!(count(&shop, reached).await, 1, "{outcomes:?}");
        }
        assert_eq!([&outcomes[0], &outcomes[2]], [OK, UNKNOWN]);
        scene.conclude().await;
    });
}

#[test]
fn a_script_that_has_committed_in_part_does_not_run_again() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let (shop, fars) = (create(&near).await, far.database("shop"));
        // The second is too large for a record.
        for (value, bytes) in [("small", 1), ("large", 6_000_000)] {
            shop.run(&insert("route")).await;
            let lost = compute(lab, &far).await;
            lab.network.cut_one_way(&[lost], &[scene.near_gateway()]);
            let script =
                send(&shop, format!("{}, (randomblob({bytes})); SELECT no_such_column", insert(value)));
            eventually("it commits", async || count(&fars, value).await == 1).await;
            lab.kill(lost);
            assert_eq!(script.await.unwrap(), UNKNOWN);
            scene.heal().await;
            assert_eq!(count(&fars, value).await, 1);
        }
    });
}

/// Only the first gateway's link to the compute holds the first copy up, so nothing else shows that it is old.
#[test]
fn a_first_copy_that_arrives_after_its_repeat_does_not_run() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let (shop, fars) = (create(&near).await, far.database("shop"));
        let (first, name) = (compute(lab, &far).await, far.compute_of("shop").await);
        lab.network.cut_one_way(&[scene.near_gateway()], &[first]);
        let write = send(&shop, insert("late"));
        sleep_ms(20).await;
        far.post(&format!("nodes/{name}/drain"), Value::Null).await;
        assert_eq!(write.await.unwrap(), OK);

        far.call("DELETE", &format!("nodes/{name}/drain"), Value::Null).await.unwrap();
        lab.role("compute").into_iter().filter(|it| *it != first).for_each(|other| lab.kill(other));
        assert_eq!(count(&fars, "late").await, 1);
        assert_eq!(compute(lab, &far).await, first);
        scene.heal().await;
        sleep_ms(5000).await;
        assert_eq!(count(&fars, "late").await, 1);
    });
}

#[test]
fn a_write_is_not_repeated_in_the_term_in_which_its_first_copy_waits() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        let (shop, mut holder) = (create(&near).await, far.database("shop").stream());
        holder.execute("BEGIN IMMEDIATE", &[]).await.unwrap();
        let write = send(&shop, insert("waiting"));
        sleep_ms(100).await;
        lab.network.reset(scene.near_gateway());
        sleep_ms(2000).await;
        holder.execute("ROLLBACK", &[]).await.unwrap();
        assert_ne!(write.await.unwrap(), OK);
        assert!(count(&shop, "waiting").await.as_u64() <= Some(1));
    });
}

#[test]
fn a_write_does_not_follow_a_reset_that_came_after_its_first_copy() {
    play_without_detours(&[AWAKE], async |scene| {
        let (lab, near, far) = (&scene.lab, api(&scene.lab, 0), api(&scene.lab, 1));
        far.create("empty").await.run("CREATE TABLE t (v)").await;
        far.post("databases", json!({"name": "shop", "from": {"database": "empty"}})).await;
        let shop = near.database("shop");
        shop.run(&insert("route")).await;
        lab.network.cut_one_way(&[compute(lab, &far).await], &[scene.near_gateway()]);
        let write = send(&shop, insert("early"));
        eventually("it commits", async || count(&far.database("shop"), "early").await == 1).await;
        far.post("databases/shop/reset", json!({})).await;
        assert_eq!(write.await.unwrap(), UNKNOWN);
        scene.heal().await;
        assert_eq!(count(&shop, "early").await, 0);
    });
}
