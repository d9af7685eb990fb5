//! Busy writers: their randomly indexed rows through crashes and checkpoints, and their log nodes' stamps.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::{patiently, sleep_ms};
use tidewell_sim::{defaults, start_lab};

use crate::slow_logs::{AWAKE, SMALL, create, members};
use crate::{api, play, play_without_detours};

const ROWS_A_COMMIT: u64 = 150;
const COMMITS_A_ROUND: u64 = 24;

#[test]
fn a_hot_writers_rows_outlast_its_nodes() {
    play(async |scene| {
        let (lab, api) = (&scene.lab, api(&scene.lab, 1));
        let events = api.create("events").await;
        events.run("CREATE TABLE t (id INTEGER PRIMARY KEY, key UNIQUE, body)").await;
        let mut rows = 0;
        for field in ["/page_server", "/compute", "/page_server"] {
            for _ in 0..COMMITS_A_ROUND {
                let write = &format!(
                    "WITH RECURSIVE n (i) AS (SELECT {rows} + 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows} + {ROWS_A_COMMIT})
                     INSERT OR IGNORE INTO t SELECT i, printf('%-80x', i * 2654435761 % 4294967296), printf('%600d', i) FROM n"
                );
                patiently(|| async { events.script(write).await.ok() }).await.expect("it commits");
                rows += ROWS_A_COMMIT;
            }
            let serving = || async { lab.named(api.show("events").await.pointer(field)?.as_str()?) };
            lab.kill(patiently(serving).await.expect(field));
            let check = "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t";
            let found = patiently(|| async { events.execute(check, &[]).await.ok() }).await.expect(field);
            assert_eq!(found.rows, json!([[rows, "ok"]]));
            scene.heal().await;
        }
        api.evict("events").await;
        assert_eq!(events.value("PRAGMA integrity_check").await, "ok");
        assert_eq!(events.value("SELECT count(*) FROM t WHERE body + 0 = id").await, rows);
    });
}

/// Each checkpoint leaves its interior pages to the next, and each of these steps gives their numbers to other pages.
#[test]
fn checkpoints_follow_restores_vacuums_and_rebuilt_indexes() {
    play_without_detours(&[AWAKE, "page=--ingest-mb=4"], async |scene| {
        let api = api(&scene.lab, 0);
        let events = api.create("events").await;
        events
            .run("CREATE TABLE t (key); CREATE TABLE pad AS SELECT 0 AS x; CREATE INDEX by_key ON t (key)")
            .await;
        let write = async || {
            for _ in 0..12 {
                events.run("INSERT INTO t SELECT hex(randomblob(100)) FROM generate_series(1, 100)").await;
                // It brings on checkpoints.
                events.run("UPDATE pad SET x = randomblob(400000)").await;
                sleep_ms(500).await;
            }
        };
        write().await;
        let position = api.show("events").await["position"].clone();
        for step in [
            "DELETE FROM t WHERE rowid % 2; VACUUM",
            "DROP INDEX by_key; CREATE INDEX by_key ON t (key DESC)",
        ] {
            events.run(step).await;
            write().await;
        }
        api.post("databases/events/restore", json!({"position": position})).await;
        write().await;
        api.evict("events").await;
        assert_eq!(events.value("PRAGMA integrity_check").await, "ok");
        assert_eq!(events.value("SELECT count(*) FROM t").await, 2400);
        for node in scene.lab.role("page") {
            assert_eq!(scene.lab.metric(node, "tidewell_page_upload_failures_total").await, Some(0.0));
        }
    });
}

#[test]
fn busy_log_nodes_stamp_once_in_each_gap_though_their_clocks_differ() {
    tidewell_sim::scene(0..2, async |dir| {
        let lab = &start_lab(dir, &defaults(), true).await.unwrap();
        let shop = create(lab, "shop").await;
        let members = members(lab, "shop").await;
        let stamps = || join_all(members.iter().map(|&node| lab.metric(node, "tidewell_log_stamps_total")));
        let (before, began) = (stamps().await, Instant::now());
        while began.elapsed() < Duration::from_secs(5) {
            shop.run(SMALL).await;
            sleep_ms(10).await;
        }
        for (after, before) in stamps().await.into_iter().zip(before) {
            let count = after.unwrap() - before.unwrap();
            assert!((19.0..=22.0).contains(&count), "{count} stamps in 20 gaps");
        }
    });
}
