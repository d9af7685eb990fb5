//! A machine whose clock is wrong.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::{Child, Command};

use super::history::between_commits;
use crate::catalog::command_of;
use crate::{start, succeeds};

const TWO_DAYS_S: i64 = 48 * 3600;
/// Preloaded, it puts a process's wall clock `AHEAD_S` ahead while the file `FLAG` exists.
const AHEAD: &str = "
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME && !access(FLAG, F_OK)) time->tv_sec += AHEAD_S;
    return failed;
}";

fn set_ahead(cluster: &Cluster) {
    std::fs::write(cluster.dir().join("is-ahead"), "").unwrap();
}

/// Starts a dead node with a clock that [`set_ahead`] moves by so much.
async fn start_with_clock(cluster: &Cluster, name: &str, ahead_s: i64) -> Child {
    start_with_library(cluster, name, &clock_library(cluster, ahead_s).await)
}

fn start_with_library(cluster: &Cluster, name: &str, library: &std::path::Path) -> Child {
    let log = cluster.dir().join("logs/ahead.log");
    let mut node = command_of(cluster, name, &[]);
    node.env("LD_PRELOAD", library).stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap()
}

async fn clock_library(cluster: &Cluster, ahead_s: i64) -> std::path::PathBuf {
    let (source, library) = (cluster.dir().join("ahead.c"), cluster.dir().join("ahead.so"));
    std::fs::write(&source, AHEAD).unwrap();
    let mut cc = Command::new("cc");
    cc.args([format!("-DAHEAD_S={ahead_s}"), format!("-DFLAG={:?}", cluster.dir().join("is-ahead"))]);
    assert!(cc.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().await.unwrap().success());
    library
}

#[tokio::test]
async fn a_step_of_a_computes_clock_dates_no_commit() {
    let cluster = start(&["--computes", "1"]).await;
    let (api, name) = (cluster.api(), cluster.names("compute").remove(0));
    cluster.kill(&name).await;
    let _compute = start_with_clock(&cluster, &name, 3600).await;
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    set_ahead(&cluster);
    shop.run("INSERT INTO t VALUES (1)").await;
    let commit = api.get("databases/shop/commit").await;
    let committed_at: jiff::Timestamp = commit["committed_at"].as_str().unwrap().parse().unwrap();
    assert!(committed_at < jiff::Timestamp::now() + Duration::from_secs(60), "{committed_at}");
}

#[tokio::test]
async fn sql_has_the_clusters_time_on_a_compute_whose_clock_is_a_day_ahead() {
    let cluster = start(&["--computes", "1"]).await;
    let (api, name) = (cluster.api(), cluster.names("compute").remove(0));
    let shop = api.create("shop").await;
    cluster.kill(&name).await;
    set_ahead(&cluster);
    let _compute = start_with_clock(&cluster, &name, 24 * 3600).await;
    let ahead_s =
        shop.value("SELECT unixepoch()").await.as_i64().unwrap() - jiff::Timestamp::now().as_second();
    assert!(ahead_s < 60, "SQL's time is {ahead_s} s ahead");
}

/// Restarts the catalog's members together, with clocks that [`set_ahead`] moves. The cluster then takes their time at once.
async fn restart_members(cluster: &Cluster, mut running: Vec<Child>, ahead_s: i64) -> Vec<Child> {
    let names = cluster.names("catalog");
    for name in &names {
        match running.pop() {
            Some(mut member) => member.kill().await.unwrap(),
            None => cluster.kill(name).await,
        }
    }
    let library = clock_library(cluster, ahead_s).await;
    let members = names.iter().map(|name| start_with_library(cluster, name, &library)).collect();
    cluster.api().wait_until_healthy().await;
    members
}

async fn next_commit_is_dated_ahead(api: &Api) -> bool {
    api.database("shop").run("INSERT INTO t VALUES (1)").await;
    let commit = api.get("databases/shop/commit").await;
    let committed_at: jiff::Timestamp = commit["committed_at"].as_str().unwrap().parse().unwrap();
    committed_at > jiff::Timestamp::now() + Duration::from_secs(3600)
}

#[tokio::test]
async fn a_jump_of_the_catalogs_clock_dates_no_commit_and_empties_no_trash() {
    let cluster = start(&["--catalog-nodes", "1"]).await;
    let (api, _member) = (cluster.api(), restart_members(&cluster, Vec::new(), TWO_DAYS_S).await);
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    api.create("gone").await;
    let gone = api.show("gone").await["id"].as_str().unwrap().to_owned();
    api.call("DELETE", "databases/gone", Value::Null).await.unwrap();
    set_ahead(&cluster);
    let log = cluster.dir().join("logs/ahead.log");
    let has_noticed = async || {
        assert!(!next_commit_is_dated_ahead(&api).await, "the cluster has followed the jump");
        std::fs::read_to_string(&log).unwrap().contains("have jumped")
    };
    eventually("the member notices the jump", has_noticed).await;
    assert!(!next_commit_is_dated_ahead(&api).await);
    api.post(&format!("deleted/{gone}/undelete"), json!({})).await;
}

#[tokio::test]
async fn a_time_is_refused_while_the_commit_after_it_is_dated_in_the_future() {
    let cluster = start(&["--catalog-nodes", "1"]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (n)").await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 7 * 24 * 3_600_000})).await.unwrap();
    set_ahead(&cluster);
    let member = restart_members(&cluster, Vec::new(), TWO_DAYS_S).await;
    eventually("a commit has the wrong time", async || next_commit_is_dated_ahead(&api).await).await;
    std::fs::remove_file(cluster.dir().join("is-ahead")).unwrap();
    let _member = restart_members(&cluster, member, TWO_DAYS_S).await;
    let is_refused = async || {
        let path = format!("databases/shop/commit?timestamp={}", between_commits().await);
        api.call("GET", &path, Value::Null).await.is_err_and(|it| it.message.contains("dated in the future"))
    };
    eventually("the present time is refused", is_refused).await;
}

#[tokio::test]
async fn a_page_server_that_starts_a_day_ahead_while_a_member_is_silent_expires_nothing() {
    let cluster = start(&["--page-servers", "1"]).await;
    let (api, name) = (cluster.api(), cluster.names("page").remove(0));
    api.create("shop").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    cluster.store().set_faults(json!({"put_error_rate": 1, "put_error_keys": "db/"})).await;
    let suspend = async { while api.call("POST", "databases/shop/suspend", json!({})).await.is_err() {} };
    let replace = async {
        eventually("its compute has let go", async || api.show("shop").await["compute"].is_null()).await;
        cluster.kill(&name).await;
        cluster.store().set_faults(json!({"put_error_rate": 0})).await;
        let leader = cluster.catalog_leader().await;
        cluster.pause(cluster.names("catalog").iter().find(|member| **member != leader).unwrap());
        set_ahead(&cluster);
        start_with_clock(&cluster, &name, 25 * 3600).await
    };
    let _server = tokio::join!(suspend, replace).1;
    assert_eq!(api.show("shop").await["oldest_position"], 0);
}

#[tokio::test]
async fn a_compute_whose_clock_is_ahead_moves_no_point_in_time() {
    let cluster = start(&["--computes", "1"]).await;
    let (api, name) = (cluster.api(), cluster.names("compute").remove(0));
    cluster.kill(&name).await;
    set_ahead(&cluster);
    let _compute = start_with_clock(&cluster, &name, 60).await;
    let log = cluster.dir().join("logs/ahead.log");
    let has_noticed = async || std::fs::read_to_string(&log).unwrap().contains("clock differs");
    eventually("the compute notices its clock", has_noticed).await;

    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    // The correction is as good as the quickest round trip so far, which on a busy machine may be a slow one.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let time = between_commits().await;
    shop.run("INSERT INTO t VALUES (2)").await;
    api.post(
        "databases",
        json!({"name": "then", "from": {"database": "shop", "timestamp": time.to_string()}}),
    )
    .await;
    assert_eq!(api.database("then").value("SELECT group_concat(n) FROM t").await, "1");

    let found = api.get(&format!("databases/shop/commit?timestamp={time}")).await;
    assert_eq!((&found["position"], &found), (&json!(2), &api.get("databases/shop/commit?position=2").await));
    assert!(found["committed_at"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap() < time);
}

#[tokio::test]
async fn a_node_that_lists_only_the_member_with_the_wrong_clock_keeps_the_clusters_time() {
    let cluster = start(&[]).await;
    cluster.kill("catalog-1").await;
    let _member = start_with_clock(&cluster, "catalog-1", 25 * 3600).await;
    cluster.api().wait_until_healthy().await;
    set_ahead(&cluster);
    cluster.kill("page-1").await;
    let log = cluster.dir().join("logs/listed.log");
    let mut server = command_of(&cluster, "page-1", &[("--catalog", &cluster.node("catalog-1").address)]);
    let _server = server.stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap();
    cluster.api().wait_until_healthy().await;
    let said = std::fs::read_to_string(log).unwrap();
    assert!(!said.contains("clock differs"), "{said}");
}

/// Restarts every node but `catalog-3`, which is retired, with the clock of `catalog-2` so many hours ahead. Nodes of the
/// `roles` start on that machine too. The store goes by a name that doesn't show where it is.
async fn restart_with_a_wrong_member(cluster: &Cluster, hours: i64, roles: &[&str]) -> Vec<Child> {
    let api = cluster.api();
    let nodes = cluster.nodes();
    for node in &nodes {
        cluster.kill(&node.name).await;
    }
    set_ahead(cluster);
    let (library, mut children) = (clock_library(cluster, hours * 3600).await, Vec::new());
    let store_url = cluster.manifest().store_url.replace("127.0.0.1", "localhost");
    let shares: Vec<_> = roles.iter().flat_map(|role| cluster.names(role)).collect();
    for name in nodes.iter().map(|node| &node.name).filter(|name| *name != "catalog-3") {
        let is_wrong = name == "catalog-2" || shares.contains(name);
        let mut changes = vec![("--machine", if is_wrong { "machine-catalog-2" } else { name })];
        changes.extend(name.starts_with("catalog").then_some(("--store-url", &*store_url)));
        let mut node = command_of(cluster, name, &changes);
        node.envs(is_wrong.then_some(("LD_PRELOAD", &library)));
        children.push(node.stderr(std::process::Stdio::null()).spawn().unwrap());
    }
    eventually("the gateway listens", async || api.request("GET", "/nothing").send().await.is_ok()).await;
    let waits = async || {
        api.call("GET", "databases", Value::Null).await.is_err_and(|it| it.message.contains("retire"))
    };
    eventually("the members wait for the third", waits).await;
    succeeds(&mut cluster.command(&["nodes", "retire", "catalog-3", "--force"])).await;
    children
}

async fn deletes_by_the_right_clock(api: &Api) {
    let is_deleted = async || api.call("DELETE", "databases/shop", Value::Null).await.is_ok();
    eventually("the deletion is taken", is_deleted).await;
    let deleted = api.get("deleted?name=shop").await;
    let at: jiff::Timestamp = deleted["deleted"][0]["deleted_at"].as_str().unwrap().parse().unwrap();
    assert!(at.duration_since(jiff::Timestamp::now()).as_hours() == 0, "the wrong clock dated it: {deleted}");
}

const ALL_ROLES: [&str; 5] = ["store", "log", "page", "compute", "gateway"];

#[tokio::test]
async fn other_machines_outvote_the_slow_clock_of_one_member_of_two() {
    let cluster = start(&[]).await;
    cluster.api().create("shop").await;
    let _nodes = restart_with_a_wrong_member(&cluster, -25, &[]).await;
    deletes_by_the_right_clock(&cluster.api()).await;
}

async fn two_machines_erase_nothing_early(hours: i64) {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    api.create("old").await;
    api.call("DELETE", "databases/old", Value::Null).await.unwrap();
    api.post("databases", json!({"name": "preview", "from": {"database": "shop"}})).await;
    let _nodes = restart_with_a_wrong_member(&cluster, hours, &ALL_ROLES).await;
    let is_refused = async || {
        let answer = api.call("DELETE", "databases/shop", Value::Null).await;
        answer.expect_err("a disputed clock dated a deletion").message.contains("clocks")
    };
    eventually("the deletion is refused for the clocks", is_refused).await;
    let reset = api.call("POST", "databases/preview/reset", Value::Null).await;
    assert!(reset.expect_err("a disputed clock dated a reset").message.contains("clocks"));
    api.call("PUT", "databases/preview/expiry", json!({"expires_in_s": 1})).await.unwrap();
    let later = api.post("databases/shop/tokens", json!({"access": "read_only", "expires_in_s": 3})).await;
    let later = api.with_token(later["token"].as_str().unwrap());
    eventually("the expiry's time has passed", async || {
        later.call("GET", "databases", Value::Null).await.is_err_and(|it| it.status == 401)
    })
    .await;
    assert_eq!(
        api.get("deleted?name=preview").await["deleted"],
        json!([]),
        "a disputed clock dated an expiry"
    );

    std::fs::remove_file(cluster.dir().join("is-ahead")).unwrap();
    deletes_by_the_right_clock(&api).await;
    assert_eq!(api.get("deleted?name=old").await["deleted"][0]["name"], "old");
}

#[tokio::test]
async fn the_fast_clock_of_one_machine_of_two_erases_nothing_though_the_store_shares_it() {
    two_machines_erase_nothing_early(25).await;
}

#[tokio::test]
async fn the_slow_clock_of_one_machine_of_two_dates_no_deletion() {
    two_machines_erase_nothing_early(-25).await;
}

/// The write is sent as `@tursodatabase/serverless` sends it through a proxy.
#[tokio::test]
async fn a_step_back_of_the_clusters_clock_holds_up_no_write_after_a_take_over() {
    let mut cluster = start(&["--computes", "1"]).await;
    let (api, members) = (cluster.api(), restart_members(&cluster, Vec::new(), -3600).await);
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    cluster.restart("compute-1").await;
    eventually("it is taken over", async || shop.script("SELECT 1").await.is_ok()).await;
    set_ahead(&cluster);
    let _members = restart_members(&cluster, members, -3600).await;
    let has_gone_back = async || {
        shop.value("SELECT unixepoch()").await.as_i64().unwrap() < jiff::Timestamp::now().as_second() - 3000
    };
    eventually("the cluster's time has gone back", has_gone_back).await;
    let requests =
        json!([{"type": "sequence", "sql": "INSERT INTO t VALUES (1)"}, {"type": "get_autocommit"}]);
    eventually("it takes writes", async || {
        let request = api.request("POST", "/db/shop/v3/pipeline").json(&json!({"requests": requests}));
        let Ok(response) = Api::send(request).await else { return false };
        response.json::<Value>().await.unwrap()["results"][0]["type"] == "ok"
    })
    .await;
}
