//! A read that began before a take-over or a restore, and goes on after it.

use serde_json::json;
use tidewell_faults::client::{Statement, Stream, Transport};
use tidewell_faults::lab::NodeId;
use tidewell_faults::record::Source;
use tidewell_faults::workload::Session;
use tidewell_faults::{patiently, sleep_ms};

use crate::slow_logs::{AWAKE, SMALL, create};
use crate::{Scene, api, play_without_detours};

async fn run(session: &Session, sql: &str) -> Option<Vec<String>> {
    let mut stream = Stream::new(&session.client, "shop", Source::Primary, Transport::Pipeline);
    Some(stream.run(&[Statement::new(sql)], true).await.ok()?.values)
}

/// Starts a request that will get no answer, and waits until it has raised one of a compute's counters.
async fn strand(scene: &Scene, compute: NodeId, counter: &str, sql: &'static str) {
    let count = || scene.lab.metric(compute, counter);
    let (before, near) = (patiently(count).await.unwrap(), scene.near.clone());
    tokio::spawn(async move { run(&near, sql).await });
    patiently(|| async { count().await.filter(|now| *now > before) }).await.expect(counter);
}

/// The zombie's uncommitted position and its successor's committed one have the same number. A page that the zombie
/// fetches for the first must not be read at the second, since older snapshots share it through the cache.
#[test]
fn a_zombies_open_read_never_sees_its_successors_pages() {
    play_without_detours(&[], async |scene| {
        let (lab, near, far) = (&scene.lab, &scene.near, &scene.far);
        far.client.call("POST", "databases", json!({"name": "shop"})).await.unwrap();
        for sql in [
            "CREATE TABLE warm AS SELECT 0 AS n",
            "CREATE TABLE gap AS SELECT zeroblob(1000000)",
            "CREATE TABLE cold AS SELECT 'before' AS v",
        ] {
            run(far, sql).await.unwrap();
        }
        far.client.call("POST", "databases/shop/suspend", json!({"evict": true})).await.unwrap();
        run(near, "SELECT n FROM warm").await.unwrap();
        let shown = far.client.call("GET", "databases/shop", json!(null)).await.unwrap();
        let zombie = lab.named(shown["compute"].as_str().unwrap()).unwrap();

        // The padding outweighs every buffer on its way, so the cursor stands still until its answer is read.
        let sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400)
        SELECT hex(zeroblob(50000)) FROM n UNION ALL SELECT v FROM cold";
        let cursor = json!({"baton": null, "batch": {"steps": [{"stmt": {"sql": sql}}]}});
        let answer = near.client.request("POST", "/db/shop/v3/cursor").json(&cursor).send().await.unwrap();

        let side = [zombie, scene.near_gateway()];
        lab.network.cut(&side, &lab.except(&[&side[..], &lab.role("page")].concat()));
        strand(&scene, zombie, "tidewell_compute_commits_total", "UPDATE warm SET n = 1").await;
        patiently(|| run(far, "UPDATE cold SET v = 'after'")).await.expect("the successor commits");
        // A branch needs that commit uploaded, so the page server has applied it.
        far.client
            .call("POST", "databases", json!({"name": "b", "from": {"database": "shop"}}))
            .await
            .unwrap();
        strand(&scene, zombie, "tidewell_compute_fetched_pages_total", "SELECT v FROM cold").await;

        let answer = answer.text().await.unwrap();
        let end = &answer[answer.len() - 200..];
        assert!(end.contains("before"), "the snapshot's last row is wrong: {end}");
        scene.heal().await;
        scene.conclude().await;
    });
}

#[test]
fn a_snapshot_from_before_a_restore_fetches_each_page_of_a_blob_once() {
    play_without_detours(&[], async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 0));
        let database = api.create("shop").await;
        let empty = database.run("CREATE TABLE t (x)").await;
        database.run("INSERT INTO t VALUES (randomblob(409600)), (randomblob(409600))").await;
        api.evict("shop").await;
        database.run("SELECT sum(length(hex(x))) FROM t").await;
        let mut reader = database.stream();
        reader.rows("BEGIN").await;
        reader.rows("SELECT count(*) FROM t").await;
        api.post("databases/shop/restore", json!({"position": empty})).await;
        let compute = lab.named(&api.compute_of("shop").await).unwrap();
        let fetched = async || lab.metric(compute, "tidewell_compute_fetched_pages_total").await.unwrap();
        let before = fetched().await;
        assert_eq!(reader.rows("SELECT sum(length(hex(x))) FROM t").await, json!([[4 * 409_600]]));
        let pages = fetched().await - before;
        assert!((200.0..400.0).contains(&pages), "{pages} pages");
    });
}

#[test]
fn history_lasts_as_long_as_a_snapshot_that_reads_only_cached_pages() {
    play_without_detours(&[AWAKE], async |scene| {
        let (api, shop) = (api(&scene.lab, 0), create(&scene.lab, "shop").await);
        api.call("PATCH", "databases/shop", json!({"history_ms": 1000})).await.unwrap();
        let (position, mut report) = (shop.run(SMALL).await, shop.stream());
        for (sql, name, is_kept) in [("BEGIN", "open", true), ("COMMIT", "ended", false)] {
            report.rows(sql).await;
            for _ in 0..16 {
                report.rows("SELECT x FROM t").await;
                shop.run(SMALL).await;
                sleep_ms(8000).await;
            }
            let branch = json!({"name": name, "from": {"database": "shop", "position": position}});
            assert_eq!(api.call("POST", "databases", branch).await.is_ok(), is_kept, "{name}");
        }
    });
}
