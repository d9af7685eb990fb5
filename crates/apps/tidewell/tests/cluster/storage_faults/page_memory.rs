//! One team's plain use keeps a page server within its budget, and running.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::json;
use tidewell_testkit::{Cluster, eventually};

use super::{fill, id_of, objects, random_file};
use crate::{sqlite_file, start};

const BUDGET_MB: u64 = 384;

async fn small_server() -> Cluster {
    let budget = ["--node-option", "page=--cache-mb=128", "--node-option", "page=--ingest-mb=256"];
    start(&[&budget[..], &["--page-servers", "1"]].concat()).await
}

fn peak_mb(cluster: &Cluster) -> u64 {
    let pid = cluster.node(&cluster.names("page")[0]).pid;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    peak.unwrap().parse::<u64>().unwrap() >> 10
}

/// The allocator may keep some more for a moment.
fn assert_kept_its_budget(cluster: &Cluster) {
    let peak_mb = peak_mb(cluster);
    assert!(peak_mb <= BUDGET_MB * 3 / 2, "{peak_mb} MB");
}

async fn branch_at_once(cluster: &Cluster, count: usize, position: u64) {
    let api = &cluster.api();
    let branch = async |n| {
        let from = json!({"database": "shop", "position": position});
        api.post("databases", json!({"name": format!("b{n}"), "from": from})).await;
    };
    stream::iter(0..count).for_each_concurrent(None, branch).await;
}

#[tokio::test]
async fn writers_of_random_keys_fit_in_a_very_small_budget() {
    let budget = ["--node-option", "page=--cache-mb=32", "--node-option", "page=--ingest-mb=96"];
    let cluster = start(&[&budget[..], &["--page-servers", "1"]].concat()).await;
    let insert = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 1000) INSERT INTO t SELECT randomblob(900) FROM n";
    for name in ["a", "b", "c"] {
        let database = cluster.api().create(name).await;
        database.run("CREATE TABLE t (k PRIMARY KEY) WITHOUT ROWID").await;
        for _ in 0..32 {
            database.run(insert).await;
        }
    }
    assert!(peak_mb(&cluster) <= 128 * 3 / 2, "{} MB", peak_mb(&cluster));
}

/// Each missed leaf holds its group's bottom block until the small one above it has come too.
#[tokio::test]
async fn the_leaves_that_many_writers_miss_fit_while_the_store_holds_back_their_differences() {
    const ROWS: u64 = 300_000;
    const WRITERS: u64 = 12;
    let options = ["page=--cache-mb=64", "page=--ingest-mb=64", "page=--threads=2", "page=--warm-mb=0"];
    let options = options.into_iter().flat_map(|option| ["--node-option", option]);
    let mut cluster = start(&Vec::from_iter(options.chain(["--page-servers", "1"]))).await;
    let shop = cluster.api().import("shop", random_file(ROWS)).await.unwrap();
    let id = id_of(&cluster, "shop").await;
    let imported = objects(&cluster, &id).await;
    shop.run("UPDATE t SET x = randomblob(1000) WHERE rowid % 100 = 0").await;
    cluster.api().evict("shop").await;
    let differences = objects(&cluster, &id).await.into_iter().find(|it| !imported.contains(it)).unwrap();
    let server = &cluster.names("page")[0];
    cluster.kill(server).await;
    cluster.restart(server).await;
    shop.run("SELECT * FROM t WHERE rowid = 1").await;

    let (generation, _) = differences.location.as_ref().rsplit_once('-').unwrap();
    cluster.store().set_faults(json!({"hangs": generation})).await;
    let write = async |writer: u64| {
        let rows = (1 + writer * 250..=ROWS).step_by(WRITERS as usize * 250);
        let updates = Vec::from_iter(rows.map(|row| format!("UPDATE t SET x = 1 WHERE rowid = {row}")));
        shop.script(&format!("BEGIN; {}; COMMIT", updates.join(";"))).await
    };
    let has_stalled = async || {
        let before = cluster.store().total("bytes_out").await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.metric(server, "tidewell_page_pages_under_way").await > Some(100.0)
            && cluster.store().total("bytes_out").await == before
    };
    tokio::select! {
        ends = join_all((0..WRITERS).map(write)) => panic!("the writers needed no differences: {:?}", ends[0].as_ref().err()),
        _ = eventually("the page server has read all that it can", has_stalled) => {}
    }
    assert!(peak_mb(&cluster) <= 128 * 3 / 2, "{} MB", peak_mb(&cluster));
}

/// They keep the link crowded by themselves, and each wants every leaf of its index.
#[tokio::test]
async fn ten_cold_writers_keep_within_a_twentieth_of_the_budget() {
    const KEYS: u64 = 6_000_000;
    let options =
        ["page=--cache-mb=683", "page=--ingest-mb=341", "page=--threads=12", "page=--disk-cache-mb=500"];
    let options = options.into_iter().chain(["compute=--cache-mb=512", "compute=--disk-cache-mb=1000"]);
    let options = options.flat_map(|option| ["--node-option", option]);
    let cluster = start(&Vec::from_iter(options.chain(["--page-servers", "1", "--computes", "1"]))).await;
    let file = sqlite_file(&format!(
        "CREATE TABLE t (k TEXT PRIMARY KEY) WITHOUT ROWID;
         WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {KEYS})
         INSERT INTO t SELECT printf('%08x', i * {}) || lower(hex(randomblob(14))) FROM n",
        (1 << 32) / (KEYS + 1)
    ));
    let api = &cluster.api();
    api.import("shop", file).await.unwrap();
    api.evict("shop").await;
    for n in 0..10 {
        api.post("databases", json!({"name": format!("b{n}"), "from": {"database": "shop", "copy": true}}))
            .await;
        api.evict(&format!("b{n}")).await;
    }
    cluster.store().set_faults(json!({"latency_ms": [100, 250]})).await;
    let write = async |n: u64| {
        let key = |_| format!("('{:016x}{:020x}')", rand::random::<u64>(), rand::random::<u64>());
        let sql = format!("INSERT INTO t VALUES {}", Vec::from_iter((0..185).map(key)).join(","));
        api.database(&format!("b{}", n % 10)).script(&sql).await.is_ok()
    };
    let committed: Vec<_> = stream::iter(0..960).map(write).buffer_unordered(320).collect().await;
    assert!(committed.contains(&true));
    assert!(peak_mb(&cluster) <= 1024 * 21 / 20, "{} MB", peak_mb(&cluster));
}

#[tokio::test]
async fn the_checkpoint_of_a_large_transaction_fits_beside_a_full_cache() {
    let budget = ["--node-option", "page=--cache-mb=100", "--node-option", "page=--ingest-mb=100"];
    let cluster =
        start(&[&budget[..], &["--page-servers", "1", "--node-option", "page=--threads=2"]].concat()).await;
    let shop = cluster.api().import("shop", random_file(300_000)).await.unwrap();
    assert_eq!(shop.value("SELECT count(x) FROM t").await, 300_000);
    let position = shop.run("UPDATE t SET x = randomblob(1000) WHERE rowid % 4 = 0").await;
    cluster.api().suspend("shop").await;
    assert_eq!(cluster.api().show("shop").await["uploaded_position"], position);
    assert!(peak_mb(&cluster) <= 200 * 11 / 10, "{} MB", peak_mb(&cluster));
}

#[tokio::test]
async fn the_smallest_server_holds_a_few_mb_of_records_for_a_wake_while_uploads_fail() {
    let budget = ["--node-option", "page=--cache-mb=16", "--node-option", "page=--ingest-mb=48"];
    let mut cluster = start(&[&budget[..], &["--page-servers", "1", "--computes", "1"]].concat()).await;
    let (shop, compute) = (cluster.api().create("shop").await, &cluster.names("compute")[0]);
    shop.run("CREATE TABLE t (x)").await;
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    for _ in 0..12 {
        shop.run(&fill(1000, "randomblob(900)")).await;
    }
    cluster.kill(compute).await;
    cluster.restart(compute).await;
    let count = async || shop.script("SELECT count(x) FROM t").await.is_ok();
    eventually("the database can be read", count).await;
    assert_eq!(shop.value("SELECT count(x) FROM t").await, 12_000);
}

#[tokio::test]
async fn a_light_writer_is_taken_over_while_uploads_fail_and_heavy_ones_have_filled_the_logs() {
    let sizes = ["--node-option", "page=--ingest-mb=40", "--log-disk-limit-mb", "160", "--log-nodes", "3"];
    let mut cluster = start(&[&sizes[..], &["--page-servers", "1", "--computes", "1"]].concat()).await;
    let mut databases = Vec::new();
    for name in ["light", "a", "b", "c", "d"] {
        databases.push(cluster.api().create(name).await);
        databases.last().unwrap().run("CREATE TABLE t (x)").await;
    }
    let (light, heavy) = databases.split_first().unwrap();
    cluster.store().set_faults(json!({"put_error_rate": 1})).await;
    for _ in 0..8 {
        heavy[0].run(&fill(1000, "randomblob(900)")).await;
    }
    eventually("the outage is known", async || cluster.log("page-1").contains("uploads wait until")).await;
    let metric = async |node, name| cluster.metric(node, name).await.unwrap();
    for database in heavy.iter().cycle() {
        if metric("log-1", "tidewell_log_fill_permille").await > 520.0 {
            break;
        }
        database.run(&fill(200, "randomblob(900)")).await;
    }
    for _ in 0..20 {
        heavy[1].run("INSERT INTO t VALUES (1)").await;
    }
    assert!(metric("page-1", "tidewell_page_ingest_bytes").await >= f64::from(30 << 20));
    light.run("INSERT INTO t VALUES (1)").await;
    cluster.kill("compute-1").await;
    cluster.restart("compute-1").await;
    eventually("it can be read", async || light.script("SELECT x FROM t").await.is_ok()).await;
    assert_eq!(light.value("SELECT sum(x) FROM t").await, 1);
}

#[tokio::test]
async fn many_branches_at_once_of_a_long_run_of_records_fit() {
    let cluster = small_server().await;
    let shop = cluster.api().create("shop").await;
    let inserts = ["INSERT INTO t VALUES (randomblob(1000000))"; 12].join(";");
    let position = shop.run(&format!("CREATE TABLE t (x); {inserts}")).await;
    cluster.api().get("databases/shop/commit").await;
    cluster.store().set_faults(json!({"latency_ms": [100, 100]})).await;
    branch_at_once(&cluster, 48, position).await;
    assert_kept_its_budget(&cluster);
}

#[tokio::test]
async fn many_wakes_of_small_heads_whose_records_expand_fit() {
    let cluster = small_server().await;
    let api = &cluster.api();
    let shop = api.create("shop").await;
    let position = shop.run("CREATE TABLE s AS SELECT 7; CREATE TABLE t AS SELECT zeroblob(12000000)").await;
    api.get("databases/shop/commit").await;
    branch_at_once(&cluster, 80, position).await;
    let wake = async |n| assert_eq!(api.database(&format!("b{n}")).value("SELECT * FROM s").await, 7);
    stream::iter(0..80).for_each_concurrent(16, wake).await;
    assert_kept_its_budget(&cluster);
}

#[tokio::test]
async fn a_backlog_of_commits_that_compress_a_thousandfold_fits() {
    let cluster = small_server().await;
    let (api, server) = (cluster.api(), &cluster.names("page")[0]);
    let shop = api.import("shop", sqlite_file("PRAGMA page_size = 65536; CREATE TABLE t (x)")).await.unwrap();
    shop.run("INSERT INTO t VALUES (1)").await;
    // While the store takes nothing, no checkpoint frees any memory.
    cluster.store().set_faults(json!({"put_bytes_per_s": 0})).await;
    let mut position = 0;
    for _ in 0..40 {
        position = shop.run("INSERT INTO t VALUES (zeroblob(20000000))").await;
    }
    let held = async || cluster.metric(server, "tidewell_page_ingest_bytes").await.unwrap() as u64 >> 20;
    eventually("the records' part of the budget is in use", async || held().await >= 100).await;
    cluster.store().set_faults(json!({"put_bytes_per_s": null})).await;
    api.suspend("shop").await;
    assert_eq!(api.show("shop").await["uploaded_position"], position);
    assert_kept_its_budget(&cluster);
}

/// The new table's page was an overflow page, and is taken for one. Its chain starts on the directory's second sheet.
#[tokio::test]
async fn a_checkpoint_places_a_chain_whose_owner_was_once_an_overflow_page() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let plain = rusqlite::Connection::open(file.path()).unwrap();
    let tables = "PRAGMA synchronous = OFF; BEGIN;
        CREATE TABLE old (v); CREATE TABLE doc (n, v); CREATE TABLE busy (v); CREATE TABLE t (v);
        INSERT INTO doc VALUES (1, zeroblob(9000)); INSERT INTO busy VALUES (zeroblob(140000))";
    let old = "INSERT INTO old VALUES (zeroblob(4500))";
    plain.execute_batch(&format!("{tables}; {}; {old}", fill(2000, "zeroblob(4000)"))).unwrap();
    while plain.query_row("PRAGMA page_count", [], |row| row.get::<_, u32>(0)).unwrap() < 16_383 {
        plain.execute_batch("INSERT INTO t VALUES (zeroblob(4000))").unwrap();
    }
    plain.execute_batch("COMMIT").unwrap();

    let cluster = start(&[]).await;
    let shop = cluster.api().import("shop", std::fs::read(file.path()).unwrap()).await.unwrap();
    for script in [
        "DELETE FROM old WHERE hex(v) > 0; CREATE TABLE new (v)",
        "INSERT INTO new VALUES (zeroblob(4500))",
        "INSERT INTO new VALUES ('short');
         UPDATE doc SET n = 0, v = CAST(zeroblob(2000) || 'x' || zeroblob(6999) AS BLOB)",
    ] {
        // Enough for a checkpoint.
        shop.run(&format!("{script}; UPDATE busy SET v = randomblob(140000)")).await;
        cluster.api().suspend("shop").await;
    }
    assert_eq!(shop.rows("SELECT length(v) FROM new").await, json!([[4500], [5]]));
}
