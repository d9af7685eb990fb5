//! What a cold wake fetches ahead of need. Requests to the store are counted, and never timed.

use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use crate::{sqlite_file, start};

const NO_HEDGE: [&str; 2] = ["--node-option", "page=--no-hedge"];
/// A second statement that misses is a sign of a session, at which these small databases would be fetched whole.
const NO_WARM_UP: [&str; 4] = ["--node-option", "page=--no-hedge", "--node-option", "page=--warm-mb=0"];
const CONTENT: &str = "
    CREATE TABLE small (n);
    CREATE TABLE people (id INTEGER PRIMARY KEY, mail TEXT UNIQUE COLLATE NOCASE, team, seat, pad, UNIQUE (team, seat));
    CREATE TABLE readings (site TEXT, at INTEGER, trace INTEGER, pad, PRIMARY KEY (site, at)) WITHOUT ROWID;
    CREATE INDEX by_trace ON readings (trace);
    WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 16000)
    INSERT INTO people SELECT i, 'p' || i || '@example.com', 't' || (i % 90), i / 90, zeroblob(400) FROM n;
    INSERT INTO readings SELECT 's' || (id % 7), id, id * 1000003, pad FROM people;";

/// A `HEAD` may confirm an object that a wake has read, and no read waits for that.
async fn gets(cluster: &Cluster) -> u64 {
    let stats = cluster.store().stats().await;
    stats["get"].as_u64().unwrap() - stats["head"].as_u64().unwrap()
}

/// A wake whose statement only mentions a key must fetch that key's row.
async fn assert_signposted(cluster: &Cluster, name: &str) {
    let (api, database) = (cluster.api(), cluster.api().database(name));
    for (mention, read) in [
        ("n = 'P3000@example.com'", "people WHERE id = 3000"),
        ("n = 77 AND n = 't70'", "people WHERE id = 7000"),
        ("n = 9000027000", "readings WHERE site = 's5' AND at = 9000"),
    ] {
        api.evict(name).await;
        let before = gets(cluster).await;
        let clues = if mention.contains("AND") { 2 } else { 1 };
        // Clues that arrive after the head are of no use, and this store can be quicker than a new connection.
        cluster.store().set_faults(json!({"get_bytes_per_s": 0})).await;
        let release = async {
            eventually("buckets are fetched beside the head", async || gets(cluster).await > before + clues)
                .await;
            cluster.store().set_faults(json!({"get_bytes_per_s": null})).await;
        };
        let wake = format!("SELECT n FROM small WHERE {mention}");
        tokio::join!(database.rows(&wake), release);
        // The head, a bucket for each clue, and the groups that they lead to.
        let expected = before + 1 + 2 * clues;
        eventually("the group is fetched", async || gets(cluster).await >= expected).await;
        let fetched = gets(cluster).await;
        assert_eq!(database.value(&format!("SELECT length(pad) FROM {read}")).await, 400);
        assert_eq!(gets(cluster).await, fetched, "{name}: {read}");
    }
}

#[tokio::test]
async fn signposts_lead_to_rows_however_the_database_was_made() {
    let cluster = start(&NO_WARM_UP).await;
    let api = cluster.api();
    api.import("imported", sqlite_file(CONTENT)).await.unwrap();
    api.create("written").await.run(&format!("BEGIN; {CONTENT} COMMIT")).await;
    api.suspend("written").await;
    // A fourth wake teaches the wake set what it read, with a request that could be counted as another wake's.
    for _wake in 2..=4 {
        api.database("written").rows("SELECT n FROM small").await;
        api.suspend("written").await;
    }
    api.post("databases", json!({"name": "copy", "from": {"database": "written", "copy": true}})).await;
    api.post("databases", json!({"name": "branch", "from": {"database": "imported"}})).await;
    // The making of one's foothold would count among another's requests.
    let names = ["imported", "written", "copy", "branch"];
    for name in names {
        api.evict(name).await;
    }
    for name in names {
        assert_signposted(&cluster, name).await;
        api.evict(name).await;
    }

    // Signposts that lead astray change no answer.
    let copy = api.database("copy");
    copy.run("UPDATE people SET id = 99999 WHERE id = 3000").await;
    api.evict("copy").await;
    assert_eq!(
        copy.value("SELECT id + length(pad) FROM people WHERE mail = 'p3000@example.com'").await,
        100_399
    );
}

#[tokio::test]
async fn the_hot_set_learns_from_wakes_that_only_read_one_row() {
    let cluster = start(&NO_WARM_UP).await;
    let api = cluster.api();
    let database = api.import("shop", sqlite_file(CONTENT)).await.unwrap();
    let stored = async || api.get("databases/shop/usage").await["stored_bytes"].clone();
    let imported = stored().await;
    for _ in 0..4 {
        api.evict("shop").await;
        let before = gets(&cluster).await;
        assert_eq!(database.value("SELECT length(pad) FROM people WHERE rowid IN (3000)").await, 400);
        // The store counts a `HEAD` in two steps. The true count never falls.
        eventually("it has fetched the head and a group", async || gets(&cluster).await == before + 2).await;
    }
    eventually("the fourth wake teaches", async || stored().await != imported).await;
    // The head and the hot set, in one round.
    api.evict("shop").await;
    let before = gets(&cluster).await;
    database.rows("SELECT n FROM small").await;
    let landed = async || {
        let mut bytes = 0.0;
        for server in cluster.names("page") {
            bytes += cluster.metric(&server, "tidewell_page_warm_up_bytes").await.unwrap();
        }
        bytes > 0.0
    };
    eventually("the hot set comes with the head", landed).await;
    assert_eq!(database.value("SELECT length(pad) FROM people WHERE rowid IN (3000)").await, 400);
    eventually("it has fetched just those two", async || gets(&cluster).await == before + 2).await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    eventually("it fetches no more", async || gets(&cluster).await == before + 2).await;
}

#[tokio::test]
async fn a_small_databases_pages_come_in_one_call() {
    let cluster = start(&NO_HEDGE).await;
    let (api, tables) = (cluster.api(), (0..10).map(|number| format!("t{number}")).collect::<Vec<_>>());
    let script: String =
        tables.iter().map(|table| format!("CREATE TABLE {table} AS SELECT 1 AS n;")).collect();
    let database = api.import("small", sqlite_file(&script)).await.unwrap();
    api.evict("small").await;
    let calls = async || {
        let mut calls = 0.0;
        for node in cluster.names("compute") {
            calls += cluster.metric(&node, "tidewell_compute_fetch_seconds_count").await.unwrap();
        }
        calls
    };
    let before = calls().await;
    assert_eq!(database.value(&format!("SELECT count(*) FROM {}", tables.join(","))).await, 1);
    assert_eq!(calls().await - before, 1.0);
}

#[tokio::test]
async fn a_blob_in_reused_pages_reaches_the_compute_in_a_few_calls() {
    let cluster = start(&NO_HEDGE).await;
    let database = cluster.api().create("aged").await;
    database
        .run(
            "CREATE TABLE files (data); CREATE TABLE old (k, pad); CREATE INDEX by_k ON old (k);
             WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
             INSERT INTO old SELECT i * 7919 % 3001, zeroblob(3000) FROM n",
        )
        .await;
    for part in 0..16 {
        database.run(&format!("DELETE FROM old WHERE k % 32 = {part}")).await;
    }
    database.run("INSERT INTO files VALUES (randomblob(4000000))").await;
    let read = "SELECT hex(substr(data, 1, 8) || substr(data, 2000000, 8) || substr(data, -8)) FROM files";
    let written = database.value(read).await;
    cluster.api().evict("aged").await;

    let calls = async || {
        let mut calls = 0.0;
        for page_server in cluster.nodes().iter().filter(|node| node.role == "page") {
            let count = cluster.metric(&page_server.name, "tidewell_page_read_seconds_count").await;
            calls += count.unwrap_or(0.0);
        }
        calls
    };
    let before = calls().await;
    assert_eq!(database.value(read).await, written);
    let made = calls().await - before;
    assert!((1.0..100.0).contains(&made), "{made} calls for 980 pages");
}
