//! Requests and databases that crash computes or gateways. No SQL is known to, so the tests send the fault to the thread that runs it.

use std::collections::HashMap;
use std::fs;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, Failure, eventually};

use super::{refused, second_gateway, with_new_token};
use crate::{TIDEWELL, succeeds};

const ENDLESS: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";

/// The CPU time of one role's threads so far, in ticks, by process and thread.
fn ticks(cluster: &Cluster, role: &str) -> HashMap<(i32, i32), u64> {
    let nodes = cluster.nodes().into_iter().filter(|node| node.role == role);
    let threads = nodes.flat_map(|node| {
        let threads = fs::read_dir(format!("/proc/{}/task", node.pid)).into_iter().flatten().flatten();
        threads.filter_map(move |thread| {
            let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
            let user_ticks = stat.rsplit_once(") ")?.1.split(' ').nth(11)?.parse().ok()?;
            Some(((node.pid, thread.file_name().to_str()?.parse().ok()?), user_ticks))
        })
    });
    // The main thread runs no SQL, but takes on the time of one that crashes.
    threads.filter(|((process, thread), _)| process != thread).collect()
}

/// The process and the thread that are busy.
async fn busy_thread(cluster: &Cluster, role: &str) -> (i32, i32) {
    let before = ticks(cluster, role);
    loop {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let mut now = ticks(cluster, role).into_iter();
        if let Some((busy, _)) = now.find(|(thread, ticks)| *ticks >= before.get(thread).unwrap_or(&0) + 30) {
            return busy;
        }
    }
}

/// Sends the endless query, and strikes each compute that runs it. Gives the answer, and how many were struck.
async fn strike(
    cluster: &Cluster,
    database: &Database,
    blow: impl Fn(i32, i32) -> (i32, Signal),
) -> (Failure, u32) {
    let (mut answer, mut struck) = (std::pin::pin!(database.script(ENDLESS)), 0);
    loop {
        tokio::select! {
            answer = &mut answer => return (answer.unwrap_err(), struck),
            (process, thread) = busy_thread(cluster, "compute") => {
                let (target, signal) = blow(process, thread);
                kill(Pid::from_raw(target), signal).unwrap();
                struck += 1;
            }
        }
    }
}

#[tokio::test]
async fn a_request_costs_two_computes_at_most_and_kills_blame_nobody() {
    let cluster = Cluster::start_supervised(TIDEWELL, &["--computes", "5"]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    // A signal to the process reaches its main thread, which works for no database.
    for signal in [Signal::SIGKILL, Signal::SIGSEGV] {
        for (database, code) in [(shop.clone(), "OUTCOME_UNKNOWN"), (shop.replica(None), "UNAVAILABLE")] {
            let (failure, struck) = strike(&cluster, &database, |process, _| (process, signal)).await;
            assert_eq!((&*failure.code, struck), (code, 2), "{}", failure.message);
            cluster.api().wait_until_healthy().await;
        }
    }
    assert_eq!(cluster.api().show("shop").await["set_aside_at"], Value::Null);
    shop.run("INSERT INTO t VALUES (1)").await;
}

#[tokio::test]
async fn a_database_that_keeps_crashing_computes_is_set_aside_until_it_is_reinstated() {
    let cluster = Cluster::start_supervised(TIDEWELL, &["--computes", "3", "--gateways", "2"]).await;
    let admin = cluster.api();
    let team = with_new_token(&admin, "teams", json!({"name": "red"})).await;
    let mut neighbours = Vec::new();
    for number in 0..6 {
        neighbours.push(admin.create(&format!("neighbour-{number}")).await);
        neighbours[number].run("CREATE TABLE t (n)").await;
    }
    for (name, signal) in [("primary", Signal::SIGSEGV), ("replica", Signal::SIGABRT)] {
        let shop = team.create(name).await;
        shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
        let sides = [shop.clone(), shop.replica(None), second_gateway(&cluster).database(name)];
        // A thread is now and then between two turns of the query, and such a crash is nobody's.
        for tries in 0.. {
            let side = &sides[usize::from(name == "replica")];
            let (failure, struck) = strike(&cluster, side, |_, thread| (thread, signal)).await;
            assert!(struck <= 2 && tries < 5, "{struck} computes, in try {tries}: {}", failure.message);
            admin.wait_until_healthy().await;
            if failure.code == "SET_ASIDE" {
                break;
            }
        }
        assert!(team.show(name).await["set_aside_at"].is_string());
        for side in &sides {
            eventually("it has stopped everywhere", async || side.script("SELECT 1").await.is_err()).await;
            assert!(refused(side.script("SELECT 1").await, 409, "SET_ASIDE").contains("reinstate"));
        }
        assert!(team.export(name).await.unwrap().starts_with(b"SQLite format 3"));
        for neighbour in &neighbours {
            eventually("a neighbour works", async || neighbour.script("SELECT * FROM t").await.is_ok()).await;
        }

        let reinstate = team.call("POST", &format!("databases/{name}/reinstate"), Value::Null).await;
        refused(reinstate, 403, "FORBIDDEN");
        succeeds(&mut cluster.command(&["db", "reinstate", name])).await;
        assert_eq!(team.show(name).await["set_aside_at"], Value::Null);
        assert_eq!(shop.value("SELECT n FROM t").await, 1);
    }
}

#[tokio::test]
async fn a_gateway_stops_reading_a_database_that_keeps_crashing_it() {
    let cluster = Cluster::start_supervised(TIDEWELL, &[]).await;
    let api = cluster.api();
    let fill =
        "CREATE TABLE t (x); INSERT INTO t SELECT printf('%.*c', 20000, 'a') FROM generate_series(1, 150)";
    for name in ["shop", "other"] {
        api.post("databases", json!({"name": name, "row_changes": true})).await;
        api.database(name).run(fill).await;
    }
    let (filter, pattern) = (vec!["x LIKE $1"; 300].join(" OR "), format!("%25{}b", "a".repeat(98)));
    let costly = format!("/db/shop/v1/shape?table=t&offset=-1&where={filter}&params[1]={pattern}");
    for _ in 0..2 {
        let crash = async {
            let (_, thread) = busy_thread(&cluster, "gateway").await;
            kill(Pid::from_raw(thread), Signal::SIGSEGV).unwrap();
        };
        tokio::join!(Api::send(api.request("GET", &costly)), crash).0.unwrap_err();
        api.wait_until_healthy().await;
    }
    let changes = |name| Api::send(api.request("GET", &format!("/db/{name}/changes")));
    assert!(refused(changes("shop").await, 503, "UNAVAILABLE").contains("crashed the gateway"));
    changes("other").await.unwrap();
    api.database("shop").run("INSERT INTO t VALUES (1)").await;
}
