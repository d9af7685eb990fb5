//! Branches, copies and restores.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tidewell_testkit::{Api, Database, eventually};

use super::{refused, with_new_token};
use crate::start;

/// A time strictly between the commits before and after.
pub async fn between_commits() -> jiff::Timestamp {
    tokio::time::sleep(Duration::from_millis(5)).await;
    let now = jiff::Timestamp::now();
    tokio::time::sleep(Duration::from_millis(5)).await;
    now
}

async fn derive(api: &Api, name: &str, from: Value) -> Database {
    api.post("databases", json!({"name": name, "from": from})).await;
    api.database(name)
}

async fn state(database: &Database) -> Value {
    database.rows("SELECT group_concat(n), tidewell_position() FROM t").await[0].take()
}

#[tokio::test]
async fn a_branch_or_a_copy_starts_at_any_position_or_time_and_wakes_nothing() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    assert_eq!(derive(&api, "empty", json!({"database": "shop"})).await.value("PRAGMA page_count").await, 0);
    shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    let time = between_commits().await;
    shop.run("INSERT INTO t VALUES (2); INSERT INTO t VALUES (3)").await;
    let in_tokyo = time.display_with_offset(jiff::tz::offset(9)).to_string();

    let mut derived = Vec::new();
    for (phase, copy) in [("awake", false), ("awake", true), ("idle", false), ("idle", true)] {
        for (mut from, expected) in [
            (json!({}), json!(["1,2,3", 4])),
            (json!({"position": 3}), json!(["1,2", 3])),
            (json!({"timestamp": in_tokyo}), json!(["1", 2])),
        ] {
            (from["database"], from["copy"]) = (json!("shop"), json!(copy));
            let name = format!("{phase}-{}", derived.len());
            derived.push((derive(&api, &name, from).await, expected));
        }
        if copy {
            api.evict("shop").await;
        }
    }
    let shown = api.show("shop").await;
    assert_eq!((&shown["state"], &shown["term"]), (&json!("idle"), &json!(1)));

    for point in [json!({"position": 5}), json!({"timestamp": "2001-01-01T00:00:00Z"})] {
        let message =
            refused(api.call("POST", "databases/shop/restore", point).await, 400, "OUTSIDE_HISTORY");
        assert!(message.contains("positions 0 to 4") && message.contains("24h"), "{message}");
    }
    for (from, cause) in [
        (json!({"database": "shop", "timestamp": "yesterday"}), "RFC 3339"),
        (json!({"database": "shop", "postion": 1}), "postion"),
        (json!({"database": "shop", "position": 1, "timestamp": in_tokyo}), "not both"),
    ] {
        let created = api.call("POST", "databases", json!({"name": "new", "from": from})).await;
        assert!(refused(created, 400, "BAD_REQUEST").contains(cause));
    }

    shop.run("DELETE FROM t").await;
    api.erase("shop").await;
    for (database, expected) in derived {
        assert_eq!(state(&database).await, expected, "{}", database.url());
    }
}

#[tokio::test]
async fn a_time_is_found_on_either_side_of_the_last_upload() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let mut times = Vec::new();
    for sql in ["CREATE TABLE t (n)", "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "DELETE FROM t"]
    {
        let position = shop.run(sql).await;
        times.push(between_commits().await.to_string());
        if position == 2 {
            api.suspend("shop").await;
        }
    }
    for position in [1, 3, 2, 4] {
        let from = json!({"database": "shop", "timestamp": times[position - 1]});
        assert_eq!(state(&derive(&api, &format!("at-{position}"), from).await).await[1], position);
    }
}

#[tokio::test]
async fn a_chain_of_ten_and_a_thousand_branches_outlive_their_ancestors() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("link-0").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (0)").await;
    for link in 1..=10 {
        let parent = format!("link-{}", link - 1);
        let child = derive(&api, &format!("link-{link}"), json!({"database": parent})).await;
        child.run(&format!("INSERT INTO t VALUES ({link})")).await;
        api.database(&parent).run("DELETE FROM t; VACUUM").await;
        api.erase(&parent).await;
    }
    let twigs = stream::iter(0..1000).map(|twig| format!("twig-{twig}"));
    let twigs = twigs.map(async |name| derive(&api, &name, json!({"database": "link-10"})).await);
    let twigs: Vec<_> = twigs.buffered(16).collect().await;
    api.erase("link-10").await;
    let read = async |twig| assert_eq!(state(twig).await, json!(["0,1,2,3,4,5,6,7,8,9,10", 12]));
    stream::iter(&twigs).for_each_concurrent(16, read).await;
}

#[tokio::test]
async fn one_taken_under_writes_holds_every_acknowledged_commit_and_no_partial_one() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.post("databases", json!({"name": "shop", "history_ms": 0})).await;
    let shop = api.database(shop["name"].as_str().unwrap());
    shop.run("CREATE TABLE t (n)").await;
    let write = async || shop.run("INSERT INTO t VALUES (1), (-1)").await;
    let take = async |number: u32| {
        let (name, acknowledged) = (format!("taken-{number}"), write().await);
        let taken = derive(&api, &name, json!({"database": "shop", "copy": number.is_multiple_of(2)})).await;
        let answer = taken.execute("SELECT count(*), sum(n) FROM t", &[]).await.unwrap();
        assert!(answer.position >= acknowledged);
        assert_eq!(answer.rows, json!([[2 * (answer.position - 1), 0]]));
    };
    tokio::select! {
        () = async { loop { write().await; } } => {}
        _ = join_all((0..4).map(async |worker| for round in 0..5 { take(worker * 5 + round).await })) => {}
    }
}

#[tokio::test]
async fn a_restore_is_a_new_commit_that_streams_and_replicas_see_and_that_can_be_undone() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    let time = between_commits().await.to_string();
    shop.run("INSERT INTO t VALUES (2); CREATE TABLE later (n)").await;
    let mut stream = shop.stream();
    stream.rows("SELECT * FROM later").await;
    assert_eq!(state(&shop.replica(Some(4))).await, json!(["1,2", 4]));

    let restored = api.post("databases/shop/restore", json!({"timestamp": time})).await;
    assert_eq!(restored, json!({"position": 5, "restored_position": 2}));
    assert!(stream.execute("SELECT * FROM later", &[]).await.unwrap_err().message.contains("no such table"));
    assert_eq!(state(&shop.replica(Some(5))).await, json!(["1", 5]));

    api.evict("shop").await;
    api.post("databases/shop/restore", json!({"position": 4})).await;
    api.evict("shop").await;
    assert_eq!(state(&shop).await, json!(["1,2", 6]));
    stream.rows("SELECT * FROM later").await;
    refused(api.call("POST", "databases/shop/restore", json!({})).await, 400, "BAD_REQUEST");
}

#[tokio::test]
async fn a_restore_that_outlives_its_pin_is_told_the_window() {
    let options = ["gateway=--abandon-ms=1000", "gateway=--hold-ms=120000"].map(|it| ["--node-option", it]);
    let mut cluster =
        start(&[&["--gateways", "2", "--computes", "1"], options.as_flattened()].concat()).await;
    let (api, far) = (cluster.api(), super::second_gateway(&cluster));
    // Large enough for a checkpoint, since history expires an epoch at a time.
    api.create("shop").await.run("CREATE TABLE t (n); INSERT INTO t VALUES (randomblob(500000))").await;
    api.suspend("shop").await;
    cluster.kill("compute-1").await;
    let restore =
        tokio::spawn(async move { api.call("POST", "databases/shop/restore", json!({"position": 1})).await });
    let is_held = async || cluster.metric("gateway-1", "tidewell_gateway_retries").await > Some(0.0);
    eventually("the restore has its pin, and waits for a compute", is_held).await;
    cluster.pause("gateway-1");
    far.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    eventually("the position has left the history", async || {
        // This call's own pin would hold the position, so it must seldom have one.
        tokio::time::sleep(Duration::from_secs(1)).await;
        far.call("GET", "databases/shop/commit?position=1", Value::Null).await.is_err()
    })
    .await;
    cluster.restart("compute-1").await;
    cluster.resume("gateway-1");
    let message = refused(restore.await.unwrap(), 400, "OUTSIDE_HISTORY");
    assert!(message.contains("window of `shop`, which holds positions 2 to 2"), "{message}");
}

#[tokio::test]
async fn a_suspend_says_so_when_uploads_are_stuck() {
    let cluster = start(&["--node-option", "gateway=--hold-ms=5000"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    refused(api.call("POST", "databases/shop/suspend", Value::Null).await, 503, "UNAVAILABLE");
    let shown = api.show("shop").await;
    assert_eq!(
        [&shown["state"], &shown["position"], &shown["uploaded_position"]],
        [&json!("suspending"), &json!(2), &json!(0)]
    );
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    api.suspend("shop").await;
    let shown = api.show("shop").await;
    assert_eq!(
        [&shown["state"], &shown["uploaded_position"], &shown["log_nodes"]],
        [&json!("idle"), &json!(2), &json!([])]
    );
}

#[tokio::test]
async fn a_teams_calls_on_history_take_turns_at_the_gateways_memory() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let team = with_new_token(&api, "teams", json!({"name": "red"})).await;
    let shop = team.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    // Each call has to read all these commits, 10 MB.
    shop.run(&"INSERT INTO t VALUES (randomblob(100000));".repeat(100)).await;
    api.evict("shop").await;

    for found in join_all((0..200).map(|_| team.get("databases/shop/commit?position=100"))).await {
        assert_eq!(found["position"], 100);
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node("gateway-1").pid)).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
    assert!(peak_kib < 800 << 10, "{peak}, where all at once take 2 GB");
}
