//! Read replicas: exactly the prefix at the position that they report.

use serde_json::json;
use tidewell_testkit::{Database, eventually};

/// Each commit adds one to `counter` and to one row of `spread`, so every position has one right answer.
const SCHEMA: &str = "BEGIN; CREATE TABLE counter (n); INSERT INTO counter VALUES (1);
    CREATE TABLE spread (id INTEGER PRIMARY KEY, n, padding);
    WITH RECURSIVE c(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM c WHERE id < 199)
    INSERT INTO spread SELECT id, id = 0, zeroblob(1000) FROM c; COMMIT";
const COMMIT: &str = "BEGIN IMMEDIATE; UPDATE counter SET n = n + 1;
    UPDATE spread SET n = n + 1 WHERE id = (SELECT n * 37 % 200 FROM counter); COMMIT";

async fn checked_position(database: &Database) -> u64 {
    let sql = "SELECT n, (SELECT sum(n) FROM spread), tidewell_position() FROM counter";
    let answer = database.execute(sql, &[]).await.unwrap();
    assert_eq!(answer.rows, json!([[answer.position, answer.position, answer.position]]));
    answer.position
}

#[tokio::test]
async fn a_replica_shows_a_prefix_while_the_primary_writes_sleeps_and_dies() {
    let cluster = crate::start(&["--computes", "3"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    let write = async {
        for round in 1..=300 {
            let position = shop.run(COMMIT).await;
            if round % 3 == 0 {
                assert_eq!(checked_position(&shop.replica(Some(position))).await, position);
            }
            match round {
                100 => api.suspend("shop").await,
                200 => {
                    cluster.kill(&api.compute_of("shop").await).await;
                    checked_position(&shop).await;
                }
                _ => {}
            }
        }
    };
    let read = async { while checked_position(&shop.replica(None)).await < 301 {} };
    tokio::join!(write, read);

    assert_eq!(shop.replica(None).script(COMMIT).await.unwrap_err().code, "SQLITE_READONLY");
    assert_eq!(shop.replica(Some(302)).script("SELECT 1").await.unwrap_err().code, "UNAVAILABLE");
}

#[tokio::test]
async fn a_replica_starts_with_every_acknowledged_commit() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    for _ in 0..10 {
        // By now the page server pauses between its reads of the log.
        for _ in 0..20 {
            shop.run(COMMIT).await;
        }
        let position = shop.run(COMMIT).await;
        assert_eq!(checked_position(&shop.replica(None)).await, position);
        api.suspend("shop").await;
    }
    // Its primary dies before it can tell anyone of its last commit.
    shop.run(COMMIT).await;
    let (primary, position) = (api.compute_of("shop").await, shop.run(COMMIT).await);
    cluster.kill(&primary).await;
    assert_eq!(checked_position(&shop.replica(None)).await, position);
}

#[tokio::test]
async fn a_replica_sleeps_and_never_wakes_the_primary() {
    let cluster = crate::start(&["--idle-timeout-ms", "200"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    api.evict("shop").await;
    let term = api.show("shop").await["term"].clone();
    for _ in 0..2 {
        assert_eq!(checked_position(&shop.replica(None)).await, 1);
        eventually("no node has the database", async || {
            let nodes = api.get("nodes").await;
            nodes["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .all(|node| node["role"] != "compute" || node["databases"] == 0)
        })
        .await;
    }
    assert_eq!(api.show("shop").await["term"], term);
}

#[tokio::test]
async fn a_frozen_replica_catches_up_after_its_log_is_trimmed() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run(SCHEMA).await;
    checked_position(&shop.replica(Some(1))).await;
    let primary = api.show("shop").await["compute"].clone();
    let frozen = cluster.names("compute").into_iter().find(|name| primary != *name).unwrap();
    cluster.pause(&frozen);
    for _ in 0..50 {
        shop.run(COMMIT).await;
    }
    // A branch needs its position uploaded, after which the log nodes drop it.
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;
    cluster.resume(&frozen);
    checked_position(&shop.replica(None)).await;
    assert_eq!(checked_position(&shop.replica(Some(51))).await, 51);
}

#[tokio::test]
async fn a_restore_reaches_open_streams_and_replicas() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    let early = shop.run("CREATE TABLE a (n); INSERT INTO a VALUES (1)").await;
    let late = shop.run("DROP TABLE a; CREATE TABLE b (n); INSERT INTO b VALUES (zeroblob(100000))").await;
    let (mut idle, mut open) = (shop.stream(), shop.stream());
    let size = "SELECT length(n) FROM b";
    open.rows("BEGIN").await;
    for stream in [&mut idle, &mut open, &mut shop.replica(Some(late)).stream()] {
        assert_eq!(stream.rows(size).await, json!([[100_000]]));
    }

    api.post("databases/shop/restore", json!({"position": early})).await;
    assert_eq!(open.rows(size).await, json!([[100_000]]));
    assert_eq!(idle.rows("SELECT n, tidewell_position() FROM a").await, json!([[1, late + 1]]));
    assert_eq!(shop.replica(Some(late + 1)).rows("SELECT n FROM a").await, json!([[1]]));
    assert_eq!(shop.run("INSERT INTO a VALUES (2)").await, late + 2);

    api.post("databases/shop/restore", json!({"position": late})).await;
    assert_eq!(shop.replica(Some(late + 3)).value(size).await, 100_000);
    api.evict("shop").await;
    assert_eq!(shop.value(size).await, 100_000);
    assert_eq!(shop.value("PRAGMA integrity_check").await, "ok");
}

#[tokio::test]
async fn only_other_streams_move_data_version_on_a_primary_or_a_replica() {
    const ASK: &str = "PRAGMA data_version";
    const WRITE: &str = "INSERT INTO t VALUES (1)";
    let cluster = crate::start(&["--computes", "3"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (x)").await;
    let (mut watcher, mut on_replica) = (shop.stream(), shop.replica(None).stream());
    for round in 0..3 {
        let before = watcher.rows(ASK).await;
        watcher.rows(WRITE).await;
        match round {
            1 => api.suspend("shop").await,
            2 => cluster.kill(&api.compute_of("shop").await).await,
            _ => {}
        }
        assert_eq!(watcher.rows(ASK).await, before);

        let replica_before = on_replica.rows(ASK).await;
        shop.run(WRITE).await;
        assert_ne!(watcher.rows(ASK).await, before);
        eventually("the replica's version moves", async || on_replica.rows(ASK).await != replica_before)
            .await;
    }
}
