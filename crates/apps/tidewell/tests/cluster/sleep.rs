//! Going idle and waking loses nothing, and being idle costs nothing.

use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use rusqlite::Connection;
use serde_json::{Value, json};
use tidewell_testkit::eventually;

use crate::{plain_rows, start};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, tag TEXT UNIQUE, n INTEGER, body TEXT); CREATE INDEX by_n ON t (n)";
const READS: [&str; 3] = [
    "SELECT id, tag, n, length(body), substr(body, -12) FROM t ORDER BY id",
    "SELECT n, count(*) FROM t INDEXED BY by_n GROUP BY n",
    "SELECT name, sql FROM sqlite_schema ORDER BY name",
];

fn random_write(rng: &mut StdRng) -> String {
    let (id, count, n) = (rng.random_range(0..2000), rng.random_range(1..60), rng.random_range(0..30));
    let body =
        format!("printf('%.*c', {}, 'x') || {}", [5, 300, 9000].choose(rng).unwrap(), rng.random::<u32>());
    let insert = format!(
        "WITH RECURSIVE s (i) AS (VALUES ({id}) UNION ALL SELECT i + 1 FROM s LIMIT {count})
         INSERT OR REPLACE INTO t SELECT i, hex(i * 7919), {n}, {body} FROM s"
    );
    match rng.random_range(0..20) {
        0..8 => insert,
        8..11 => format!("UPDATE t SET n = n + 1, body = {body} WHERE id BETWEEN {id} AND {id} + {count}"),
        11..14 => format!("DELETE FROM t WHERE n = {n}"),
        14 => format!("BEGIN; {insert}; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT"),
        15 => format!("BEGIN; {insert}; ROLLBACK"),
        16 => format!("INSERT INTO t (id, tag) VALUES ({id}, 'twice'), ({id} + 5000, 'twice')"),
        17 => format!("DROP TABLE IF EXISTS part; CREATE TABLE part AS SELECT * FROM t WHERE n < {n}"),
        18 => "DROP TABLE IF EXISTS part".into(),
        _ => "VACUUM".into(),
    }
}

#[tokio::test]
async fn two_hundred_rounds_of_write_suspend_and_cold_wake_equal_plain_sqlite() {
    let cluster = start(&["--store-error-rate", "0.01"]).await;
    let api = cluster.api();
    let (database, plain) = (api.create("rounds").await, Connection::open_in_memory().unwrap());
    let mut rng = StdRng::seed_from_u64(2);
    plain.execute_batch(SCHEMA).unwrap();
    let mut position = database.run(SCHEMA).await;
    for round in 0..200 {
        for _ in 0..rng.random_range(1..4) {
            let sql = random_write(&mut rng);
            match (database.script(&sql).await, plain.execute_batch(&sql)) {
                (Ok(answer), Ok(())) => position = answer.position,
                (Err(failure), Err(error)) if failure.message.contains(&error.to_string()) => {}
                different => panic!("round {round}, {sql}: {different:?}"),
            }
        }
        api.evict("rounds").await;
        let shown = api.show("rounds").await;
        assert_eq!(
            (&shown["state"], &shown["position"]),
            (&json!("idle"), &json!(position)),
            "round {round}"
        );
        for sql in READS {
            assert!(database.rows(sql).await == plain_rows(&plain, sql), "round {round}: {sql}");
        }
    }
    assert_eq!(database.value("PRAGMA integrity_check").await, "ok");
}

#[tokio::test]
async fn once_all_is_idle_no_log_node_page_server_or_compute_holds_anything_needed() {
    let mut cluster = start(&["--idle-timeout-ms", "300"]).await;
    let api = cluster.api();
    let names: Vec<_> = (0..20).map(|n| format!("db-{n}")).collect();
    join_all(names.iter().map(async |name| {
        let database = api.create(name).await;
        database
            .run(&format!("CREATE TABLE t (name, pad); INSERT INTO t VALUES ('{name}', randomblob(50000))"))
            .await;
        eventually("it is idle and uploaded", async || {
            let shown = api.show(name).await;
            shown["state"] == "idle" && shown["uploaded_position"] == 2
        })
        .await;
    }))
    .await;
    let nodes = ["log", "page", "compute"].map(|role| cluster.names(role)).concat();
    for node in &nodes {
        cluster.wipe(node).await;
    }
    for node in &nodes {
        cluster.restart(node).await;
    }
    api.wait_until_healthy().await;
    for name in &names {
        let database = api.database(name);
        assert_eq!(database.rows("SELECT name, length(pad) FROM t").await, json!([[name, 50000]]));
        assert_eq!(database.run("DELETE FROM t").await, 3);
    }
}

#[tokio::test]
async fn an_idle_cluster_makes_no_store_requests() {
    const QUIET: Duration = Duration::from_secs(6);
    let cluster = start(&["--idle-timeout-ms", "300"]).await;
    let (api, store) = (cluster.api(), cluster.store());
    let names: Vec<_> = (0..300).map(|n| format!("db-{n}")).collect();
    join_all(names.iter().map(|name| api.create(name))).await;
    join_all(names[..30].iter().map(async |name| api.database(name).run("CREATE TABLE t (n)").await)).await;
    api.erase(&names[0]).await;

    let quiet_for = async |time| {
        let before = store.requests().await;
        tokio::time::sleep(time).await;
        // Looking is not using.
        let list = api.get("databases?limit=1000").await;
        let idle = list["databases"].as_array().unwrap().iter().all(|database| database["state"] == "idle");
        api.show(&names[1]).await;
        idle && store.requests().await == before
    };
    eventually("due work has drained", async || quiet_for(QUIET).await).await;
    assert!(quiet_for(QUIET).await);
    let nodes = api.get("nodes").await;
    let working = |node: &&Value| {
        ["compute", "page"].contains(&node["role"].as_str().unwrap()) && node["databases"] != 0
    };
    assert_eq!(nodes["nodes"].as_array().unwrap().iter().find(working), None);
}

#[tokio::test]
async fn requests_that_race_a_suspend_are_all_answered() {
    let cluster = start(&["--idle-timeout-ms", "20"]).await;
    let api = cluster.api();
    let database = api.create("racing").await;
    database.run("CREATE TABLE t (n); INSERT INTO t VALUES (0)").await;
    let mut kept = database.stream();
    for n in 1..=120 {
        let request = async {
            tokio::time::sleep(Duration::from_micros(n * 250)).await;
            assert_eq!(kept.rows("UPDATE t SET n = n + 1 RETURNING n").await, json!([[n]]));
        };
        if n % 2 == 0 { request.await } else { tokio::join!(request, api.suspend("racing")).0 }
    }
    api.evict("racing").await;
    assert_eq!(kept.rows("SELECT n FROM t").await, json!([[120]]));
}

#[tokio::test]
async fn a_suspend_just_after_its_compute_restarted_uploads_every_commit() {
    let mut cluster = start(&[]).await;
    let (api, store) = (cluster.api(), cluster.store());
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    for round in 1..=3 {
        store.set_faults(json!({"put_error_rate": 1})).await;
        let acknowledged = shop.run("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)").await;
        let shown = api.show("shop").await;
        assert!(shown["uploaded_position"].as_u64().unwrap() < acknowledged, "{shown}");
        // An idle time-out may have come first, on a slow machine.
        if let Some(compute) = shown["compute"].as_str() {
            cluster.restart(compute).await;
        }
        // Uploads fail for a while yet, so that none can hide an early answer.
        let mend = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            store.set_faults(json!({"put_error_rate": 0})).await;
        };
        let suspend = async {
            api.suspend("shop").await;
            api.show("shop").await
        };
        let (shown, ()) = tokio::join!(suspend, mend);
        assert_eq!(shown["uploaded_position"], acknowledged, "{shown}");
        assert_eq!(shop.value("SELECT count(*) FROM t").await, 2 * round);
        api.wait_until_healthy().await;
    }
}
