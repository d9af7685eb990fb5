//! What a compute may answer, and when: held-back answers, zombies, caches and transactions too large for the log.

use std::time::Duration;

use serde_json::json;
use tidewell_testkit::{Api, eventually};
use tokio::time::timeout;

#[tokio::test]
async fn nothing_is_answered_while_the_log_has_no_quorum() {
    let cluster = crate::start(&["--log-nodes", "3"]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (n UNIQUE)").await;
    let paused = ["log-1", "log-2"];
    paused.iter().for_each(|name| cluster.pause(name));
    // A read that needs only a confirmation, a commit, and an error that reveals that commit.
    let sql = ["SELECT count(*) FROM t", "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (1)"];
    let mut requests = sql.map(|sql| Box::pin(shop.execute(sql, &[])));
    for request in &mut requests {
        assert!(timeout(Duration::from_millis(300), request).await.is_err());
    }
    paused.iter().for_each(|name| cluster.resume(name));
    let answers = futures::future::join_all(requests).await;
    let codes: Vec<_> = answers.into_iter().filter_map(|answer| Some(answer.err()?.code)).collect();
    assert_eq!(codes, ["SQLITE_CONSTRAINT"]);
}

#[tokio::test]
async fn a_write_transaction_needs_the_log_only_for_a_new_snapshot() {
    let cluster = crate::start(&["--log-nodes", "3"]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let mut open = shop.stream();
    open.rows("BEGIN IMMEDIATE").await;
    let paused = ["log-1", "log-2"];
    paused.iter().for_each(|name| cluster.pause(name));
    open.rows("INSERT INTO t VALUES (1)").await;
    assert_eq!(open.rows("SELECT count(*) FROM t").await, json!([[1]]));
    let afresh = ["ROLLBACK", "BEGIN IMMEDIATE", "SELECT count(*) FROM t"];
    let mut request =
        Box::pin(open.send(afresh.map(|sql| json!({"type": "execute", "stmt": {"sql": sql}})).into()));
    assert!(timeout(Duration::from_millis(300), &mut request).await.is_err());
    paused.iter().for_each(|name| cluster.resume(name));
    request.await.unwrap();
}

#[tokio::test]
async fn a_zombie_acknowledges_nothing_and_serves_no_stale_read() {
    let cluster = crate::start(&["--gateways", "2"]).await;
    let api = cluster.api();
    let behind = Api::new(&cluster.manifest().gateways[1], &api.token).database("shop");
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    for (round, suspended) in [(1, false), (2, true)] {
        api.wait_until_healthy().await;
        let mut open = behind.stream();
        open.rows("BEGIN").await;
        open.rows("INSERT INTO t VALUES ('zombie')").await;
        // The second gateway sleeps through the take-over too, so that it still sends requests to the zombie.
        let zombie = api.compute_of("shop").await;
        cluster.pause(&zombie);
        cluster.pause("gateway-2");
        // A read is sent again after the take-over. A write that reached the zombie would stay unknown.
        shop.run("SELECT 1").await;
        shop.run("INSERT INTO t VALUES ('heir')").await;
        if suspended {
            api.evict("shop").await;
        }
        let resume = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.resume("gateway-2");
            cluster.resume(&zombie);
        };
        let (commit, count, ()) =
            tokio::join!(open.execute("COMMIT", &[]), behind.value("SELECT count(*) FROM t"), resume);
        assert_eq!((commit.unwrap_err().status, count), (200, json!(round)));
    }
    api.evict("shop").await;
    assert_eq!(shop.rows("SELECT n FROM t").await, json!([["heir"], ["heir"]]));
}

#[tokio::test]
async fn cached_pages_outlive_a_suspend_only_while_they_are_current() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (1)").await;
    let (first, fetched) = (api.compute_of("shop").await, "tidewell_compute_fetched_pages");
    let second = cluster.names("compute").into_iter().find(|name| *name != first).unwrap();
    let move_off = async |from: &str, to: &str| {
        api.call("DELETE", &format!("nodes/{to}/drain"), json!(null)).await.unwrap();
        api.post(&format!("nodes/{from}/drain"), json!({})).await;
        eventually("it has moved", async || {
            shop.run("SELECT 1").await;
            api.show("shop").await["compute"] == to
        })
        .await;
    };

    move_off(&second, &first).await;
    let before = cluster.metric(&first, fetched).await;
    api.suspend("shop").await;
    assert_eq!(shop.value("SELECT n FROM t").await, 1);
    assert_eq!(cluster.metric(&first, fetched).await, before);

    move_off(&first, &second).await;
    shop.run("UPDATE t SET n = 2").await;
    move_off(&second, &first).await;
    assert_eq!(shop.value("SELECT n FROM t").await, 2);

    let before = cluster.metric(&first, fetched).await;
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT n FROM t").await, 2);
    assert!(cluster.metric(&first, fetched).await > before);
}

#[tokio::test]
async fn a_database_far_larger_than_the_cache_reads_right() {
    let cluster = crate::start(&["--computes", "1", "--node-option", "compute=--cache-mb=1"]).await;
    let shop = cluster.api().create("shop").await;
    shop.run(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, n, padding);
         WITH RECURSIVE c(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM c WHERE id < 10000)
         INSERT INTO t SELECT id, 0, randomblob(1000) FROM c",
    )
    .await;
    let client = async |client: u64| {
        for round in 0..100 {
            let id = 1 + (client * 7919 + round * 104_729) % 10_000;
            shop.execute("UPDATE t SET n = n + 1 WHERE id = ?", &[json!(id)]).await.unwrap();
            if round % 50 == client {
                let answer = shop.execute("SELECT sum(n) FROM t", &[]).await.unwrap();
                assert_eq!(answer.rows, json!([[answer.position - 2]]));
            }
        }
    };
    futures::future::join_all((0..8).map(client)).await;
    assert_eq!(shop.value("PRAGMA integrity_check").await, "ok");
    eventually("the cache is within its budget", async || {
        cluster.metric("compute-1", "tidewell_compute_cache_bytes").await.unwrap() < 1.2e6
    })
    .await;
}

#[tokio::test]
async fn a_transaction_larger_than_the_log_goes_through_the_store() {
    let cluster = crate::start(&["--log-disk-limit-mb", "16"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let fill = |rows: u32| {
        format!(
            "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < {rows})
             INSERT INTO t SELECT n, randomblob(2000) FROM c"
        )
    };
    shop.run("CREATE TABLE t (n, padding)").await;
    let mut reader = shop.stream();
    reader.rows("BEGIN").await;
    assert_eq!(reader.rows("SELECT count(*) FROM t").await, json!([[0]]));
    assert_eq!(shop.replica(Some(1)).value("SELECT count(*) FROM t").await, 0);

    // One that fits in a record, though not in this log, and one that doesn't.
    assert_eq!(shop.run(&fill(3_000)).await, 2);
    assert_eq!(shop.run(&fill(30_000)).await, 3);
    assert_eq!(reader.rows("SELECT count(*) FROM t").await, json!([[0]]));
    assert_eq!(shop.replica(Some(3)).value("SELECT count(*) FROM t").await, 33_000);
    assert_eq!(shop.run("DELETE FROM t WHERE n > 2000; VACUUM; INSERT INTO t VALUES (0, 0)").await, 6);
    cluster.kill(&api.compute_of("shop").await).await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 4_001);

    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    assert_eq!(shop.script(&fill(3_000)).await.unwrap_err().code, "UNAVAILABLE");
    assert_eq!(shop.run("INSERT INTO t VALUES (0, 0)").await, 7);
    cluster.store().set_faults(json!({"put_error_rate": 0})).await;
    api.evict("shop").await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 4_002);
    assert_eq!(shop.value("PRAGMA integrity_check").await, "ok");
}
