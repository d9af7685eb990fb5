//! A machine whose clock is wrong.

use std::time::Duration;

use serde_json::json;
use tidewell_testkit::eventually;
use tokio::process::Command;

use super::history::between_commits;
use crate::start;

/// Preloaded, it puts a process's wall clock a minute ahead.
const AHEAD: &str = "
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += 60;
    return failed;
}";

#[tokio::test]
async fn a_compute_whose_clock_is_ahead_moves_no_point_in_time() {
    let cluster = start(&["--computes", "1"]).await;
    let (api, name) = (cluster.api(), cluster.names("compute").remove(0));
    let (source, library) = (cluster.dir().join("ahead.c"), cluster.dir().join("ahead.so"));
    std::fs::write(&source, AHEAD).unwrap();
    let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().await;
    assert!(built.unwrap().success());
    cluster.kill(&name).await;
    let (words, log) = (cluster.node(&name).command, cluster.dir().join("logs/ahead.log"));
    let mut compute = Command::new(&words[0]);
    compute.args(&words[1..]).env("LD_PRELOAD", library).stderr(std::fs::File::create(&log).unwrap());
    let _compute = compute.kill_on_drop(true).spawn().unwrap();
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
