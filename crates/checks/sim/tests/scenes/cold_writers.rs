//! Writers that start cold on an index which is several times their page server's memory.

use futures::future::join_all;
use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database};

use crate::slow_logs::AWAKE;
use crate::{api, play_without_detours};

macro_rules! options {
    ($tier:literal) => {
        &[AWAKE, "compute=--cache-mb=4", "page=--cache-mb=16", "page=--warm-mb=0", "page=--no-hedge", $tier]
    };
}

/// They make 300 groups.
const KEYS: u64 = 1_000_000;
const KEY_BYTES: u64 = 30;
const STORED_BYTES: f64 = 37e6;
const CLIENTS: u64 = 32;
const ROWS_A_COMMIT: u64 = 30;

struct Writer<'a> {
    lab: &'a Lab,
    api: Api,
    events: Database,
    compute: NodeId,
}

impl<'a> Writer<'a> {
    async fn new(lab: &'a Lab) -> Self {
        for role in ["compute", "page"] {
            lab.role(role).into_iter().skip(1).for_each(|other| lab.kill(other));
        }
        sleep_ms(5000).await;
        let api = api(lab, 0);
        let events = api.create("events").await;
        let keys = format!(
            "SELECT printf('%08X', value * 4294) || hex(randomblob({KEY_BYTES} - 4))
             FROM generate_series(1, {KEYS})"
        );
        events.run(&format!("CREATE TABLE t (key PRIMARY KEY) WITHOUT ROWID; INSERT INTO t {keys}")).await;
        api.evict("events").await;
        Self { lab, api, events, compute: lab.role("compute")[0] }
    }

    async fn insert(&self, rows: u64) {
        let key = || String::from_iter((0..KEY_BYTES).map(|_| format!("{:02X}", fastrand::u8(..))));
        let rows = Vec::from_iter((0..rows).map(|_| format!("('{}')", key()))).join(", ");
        let sql = &format!("INSERT OR IGNORE INTO t VALUES {rows}");
        patiently(|| async { self.events.script(sql).await.ok() }).await.expect("it commits");
    }

    async fn metric(&self, node: NodeId, name: &str) -> f64 {
        self.lab.metric(node, &format!("tidewell_{name}")).await.unwrap()
    }

    /// Gives how many times over the index came from the store.
    async fn start_cold(&self) -> f64 {
        self.write_cold(CLIENTS, 3, ROWS_A_COMMIT).await
    }

    async fn write_cold(&self, clients: u64, commits: u64, rows: u64) -> f64 {
        let read_bytes = || self.metric(self.lab.role("page")[0], "page_store_read_bytes_total");
        self.lab.store_faults(json!({"latency_ms": [20, 60], "error_rate": 0.0})).await;
        let before = read_bytes().await;
        let client = async |_| {
            for _ in 0..commits {
                self.insert(rows).await;
            }
        };
        join_all((0..clients).map(client)).await;
        let after = read_bytes().await;
        self.api.evict("events").await;
        assert_eq!(self.events.value("SELECT count(*) FROM t").await, KEYS + clients * commits * rows);
        (after - before) / STORED_BYTES
    }
}

#[test]
fn a_cold_writers_groups_wait_in_memory_for_its_fill() {
    play_without_detours(options!("page=--disk-cache-mb=0"), async |scene| {
        let times = Writer::new(&scene.lab).await.start_cold().await;
        // The groups of its first hundred misses get no room, and here they are most of what memory holds.
        assert!(times < 2.0, "{times}");
    });
}

#[test]
fn a_cold_writers_groups_wait_on_the_tier_for_its_fill() {
    play_without_detours(options!("page=--disk-cache-mb=200"), async |scene| {
        let times = Writer::new(&scene.lab).await.start_cold().await;
        assert!(times < 1.25, "{times}");
    });
}

#[test]
fn a_lone_batch_opens_only_its_own_groups() {
    play_without_detours(options!("page=--disk-cache-mb=200"), async |scene| {
        // Its rows fall into about two thirds of the groups.
        let times = Writer::new(&scene.lab).await.write_cold(1, 1, 300).await;
        assert!(times < 0.85, "{times}");
    });
}

#[test]
fn a_writer_whose_misses_are_too_slow_to_be_many_gets_the_disk_cache() {
    play_without_detours(options!("page=--disk-cache-mb=0"), async |scene| {
        let writer = Writer::new(&scene.lab).await;
        scene.lab.store_faults(json!({"latency_ms": [1000, 1000], "error_rate": 0.0})).await;
        for _ in 0..100 {
            writer.insert(1).await;
        }
        assert!(writer.metric(writer.compute, "compute_disk_cache_capacity_bytes").await > 0.0);
    });
}
