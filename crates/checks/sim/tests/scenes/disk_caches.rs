//! A writer whose index is several times its compute's memory, while the compute's disk misbehaves, and through restores and
//! take-overs. Whatever the disk cache gives back is built upon, so one wrong page would spoil the index for good.

use std::ops::Range;
use std::time::{Duration, Instant};

use serde_json::json;
use tidewell_faults::lab::{Lab, NodeId};
use tidewell_faults::{patiently, sleep_ms};
use tidewell_testkit::{Api, Database};

use crate::slow_logs::AWAKE;
use crate::{api, play_without_detours};

const OPTIONS: &[&str] = &[AWAKE, "compute=--cache-mb=2", "page=--cache-mb=64"];
/// Their index has about 1,200 leaves, and the cache holds 500 pages.
const ROWS: u64 = 24_000;
const ADDED_A_COMMIT: u64 = 40;
const DELETED_A_COMMIT: u64 = 10;
const COMMITS_A_ROUND: u64 = 15;

struct Writer<'a> {
    lab: &'a Lab,
    api: Api,
    events: Database,
    live: Range<u64>,
    /// Rows that are added after a restore differ from those that it took back.
    salt: u64,
}

impl<'a> Writer<'a> {
    /// Writes until it lives off its disk cache.
    async fn start(lab: &'a Lab) -> Self {
        let api = api(lab, 0);
        let events = api.create("events").await;
        let rows = format!(
            "SELECT value, printf('%-180x', value * 2654435761 % 4294967296) FROM generate_series(1, {ROWS})"
        );
        events
            .run(&format!("CREATE TABLE t (id INTEGER PRIMARY KEY, key UNIQUE); INSERT INTO t {rows}"))
            .await;
        api.evict("events").await;
        let mut writer = Self { lab, api, events, live: 1..ROWS + 1, salt: 0 };
        writer.settle_on_disk().await;
        writer
    }

    async fn compute(&self) -> NodeId {
        self.lab.named(&self.api.compute_of("events").await).unwrap()
    }

    async fn metric(&self, name: &str) -> f64 {
        self.lab.metric(self.compute().await, &format!("tidewell_compute_{name}")).await.unwrap()
    }

    /// Gives the longest that a commit took.
    async fn round(&mut self) -> Duration {
        let mut longest = Duration::ZERO;
        for _ in 0..COMMITS_A_ROUND {
            let live = self.live.start + DELETED_A_COMMIT..self.live.end + ADDED_A_COMMIT;
            let row = |id: u64| format!("({id}, '{:<179x}{}')", id * 2654435761 % 4294967296, self.salt);
            let rows = Vec::from_iter((self.live.end..live.end).map(row)).join(", ");
            let write = &format!(
                "BEGIN IMMEDIATE; INSERT OR IGNORE INTO t VALUES {rows}; DELETE FROM t WHERE id < {}; COMMIT",
                live.start
            );
            let began = Instant::now();
            patiently(|| async { self.events.script(write).await.ok() }).await.expect("it commits");
            (self.live, longest) = (live, longest.max(began.elapsed()));
            sleep_ms(100).await;
        }
        longest
    }

    /// Writes until a round fetches few of its leaves from the page server.
    async fn settle_on_disk(&mut self) {
        self.round().await;
        let mut fetched = Vec::new();
        for _ in 0..20 {
            let before = self.metric("fetched_pages_total").await;
            self.round().await;
            fetched.push(self.metric("fetched_pages_total").await - before);
            if fetched.last() < Some(&100.0) {
                return assert!(self.metric("disk_cache_read_bytes_total").await > 0.0);
            }
        }
        panic!("it keeps fetching its leaves: {fetched:?}");
    }

    /// Reads every page of the table and of its index.
    async fn check(&self) {
        let check = "SELECT count(*), min(id), max(id), (SELECT * FROM pragma_integrity_check) FROM t";
        let found = patiently(|| async { self.events.execute(check, &[]).await.ok() }).await.unwrap();
        let Range { start, end } = self.live;
        assert_eq!(found.rows, json!([[end - start, start, end - 1, "ok"]]));
    }

    async fn conclude(&self) {
        self.check().await;
        self.api.evict("events").await;
        self.check().await;
    }
}

#[test]
fn a_disk_that_garbles_pages_costs_only_misses() {
    play_without_detours(OPTIONS, async |scene| {
        let mut writer = Writer::start(&scene.lab).await;
        scene.lab.garble_disk(writer.compute().await);
        for _ in 0..4 {
            writer.round().await;
        }
        writer.check().await;
        assert!(writer.metric("disk_cache_failures_total").await > 0.0);
        scene.heal().await;
        writer.settle_on_disk().await;
        writer.conclude().await;
    });
}

#[test]
fn an_integrity_check_reads_no_region_again_for_each_miss() {
    play_without_detours(OPTIONS, async |scene| {
        let writer = Writer::start(&scene.lab).await;
        let read_pages = async || {
            writer.metric("fetched_pages_total").await
                + writer.metric("disk_cache_read_bytes_total").await / 4096.0
        };
        let before = read_pages().await;
        writer.check().await;
        let read = read_pages().await - before;
        assert!(read < 4.0 * ROWS as f64, "{read} pages");
    });
}

#[test]
fn a_stalled_disk_holds_up_no_commit_for_long() {
    play_without_detours(OPTIONS, async |scene| {
        let mut writer = Writer::start(&scene.lab).await;
        scene.lab.stall_disk(writer.compute().await);
        for _ in 0..4 {
            let longest = writer.round().await;
            assert!(longest < Duration::from_secs(1), "{longest:?}");
        }
        assert!(writer.metric("cache_bytes").await < f64::from(3 << 20));
        // What was being written meanwhile now lands, though its pages have changed since.
        scene.heal().await;
        writer.settle_on_disk().await;
        writer.conclude().await;
    });
}

#[test]
fn a_disk_that_fills_gets_its_space_back() {
    play_without_detours(OPTIONS, async |scene| {
        let mut writer = Writer::start(&scene.lab).await;
        assert!(writer.metric("disk_cache_bytes").await > f64::from(2 << 20));
        scene.lab.fill_disk(writer.compute().await);
        for _ in 0..3 {
            writer.round().await;
        }
        assert_eq!(writer.metric("disk_cache_bytes").await, 0.0);
        scene.heal().await;
        writer.settle_on_disk().await;
        writer.conclude().await;
    });
}

#[test]
fn no_page_from_before_a_restore_or_a_large_transaction_comes_back() {
    play_without_detours(OPTIONS, async |scene| {
        let mut writer = Writer::start(&scene.lab).await;
        let (position, live) = (writer.api.show("events").await["position"].clone(), writer.live.clone());
        writer.round().await;
        writer.api.post("databases/events/restore", json!({"position": position})).await;
        (writer.live, writer.salt) = (live, 1);
        writer.check().await;
        writer.settle_on_disk().await;
        writer.events.run("UPDATE t SET key = key || '.' WHERE id % 3 = 0").await;
        writer.round().await;
        writer.events.run("VACUUM").await;
        writer.round().await;
        writer.conclude().await;
    });
}

#[test]
fn a_compute_that_gets_a_database_back_uses_none_of_its_old_pages() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, mut writer) = (&scene.lab, Writer::start(&scene.lab).await);
        let first = writer.compute().await;
        lab.pause(first);
        writer.round().await;
        writer.settle_on_disk().await;
        lab.resume(first);
        lab.role("compute").into_iter().filter(|&other| other != first).for_each(|other| lab.kill(other));
        writer.round().await;
        assert_eq!(writer.compute().await, first);
        writer.settle_on_disk().await;
        scene.heal().await;
        writer.conclude().await;
    });
}

#[test]
fn its_pages_outlast_a_suspend_and_not_an_erasure() {
    play_without_detours(OPTIONS, async |scene| {
        let (lab, mut writer) = (&scene.lab, Writer::start(&scene.lab).await);
        let compute = writer.compute().await;
        let held = || lab.metric(compute, "tidewell_compute_disk_cache_bytes");
        writer.api.suspend("events").await;
        assert!(held().await > Some(0.0));
        writer.round().await;
        writer.check().await;
        writer.api.erase("events").await;
        patiently(|| async { (held().await == Some(0.0)).then_some(()) }).await.expect("the file is closed");
    });
}

/// The deletion comes long after its compute has last heard of the database.
fn leaves_its_computes_disk(delete: impl AsyncFnOnce(&Writer, NodeId) + Send + 'static) {
    play_without_detours(OPTIONS, async |scene| {
        let writer = Writer::start(&scene.lab).await;
        let compute = writer.compute().await;
        let held = || scene.lab.metric(compute, "tidewell_compute_disk_cache_bytes");
        writer.api.suspend("events").await;
        sleep_ms(13_000).await;
        assert!(held().await > Some(0.0));
        delete(&writer, compute).await;
        assert_eq!(held().await, Some(0.0));
    });
}

#[test]
fn nor_the_erasure_of_an_idle_database() {
    leaves_its_computes_disk(async |writer, _| {
        writer.api.erase("events").await;
        sleep_ms(2000).await;
    });
}

#[test]
fn nor_its_deletion() {
    leaves_its_computes_disk(async |writer, _| {
        writer.api.delete("events").await;
        sleep_ms(2000).await;
    });
}

#[test]
fn nor_a_deletion_that_its_compute_has_missed() {
    leaves_its_computes_disk(async |writer, compute| {
        writer.lab.pause(compute);
        sleep_ms(20_000).await;
        writer.api.delete("events").await;
        sleep_ms(5000).await;
        writer.lab.resume(compute);
        sleep_ms(15_000).await;
    });
}

#[test]
fn its_leaves_push_out_no_page_of_a_neighbours() {
    play_without_detours(OPTIONS, async |scene| {
        let lab = &scene.lab;
        lab.role("compute").into_iter().skip(1).for_each(|other| lab.kill(other));
        sleep_ms(5000).await;
        let mut writer = Writer::start(lab).await;
        let neighbour = writer.api.create("neighbour").await;
        neighbour.run("CREATE TABLE t AS SELECT zeroblob(3000) AS x FROM generate_series(1, 60)").await;
        // The clock's round of all databases falls due twice.
        for _ in 0..16 {
            writer.round().await;
        }
        let before = writer.metric("fetched_pages_total").await;
        // It is another connection's first read, so SQLite has none of the pages.
        let mut holder = neighbour.stream();
        holder.rows("BEGIN READONLY").await;
        assert_eq!(neighbour.value("SELECT count(hex(x)) FROM t").await, 60);
        assert_eq!(writer.metric("fetched_pages_total").await, before);
    });
}

#[test]
fn leaves_that_were_asked_of_a_silent_page_server_are_asked_of_the_next_at_once() {
    play_without_detours(OPTIONS, async |scene| {
        let mut writer = Writer::start(&scene.lab).await;
        writer.api.evict("events").await;
        writer.events.run("INSERT INTO t VALUES (0, ''); DELETE FROM t WHERE id = 0").await;
        let row = writer.api.show("events").await;
        scene.lab.pause(scene.lab.named(row["page_server"].as_str().unwrap()).unwrap());
        let longest = writer.round().await;
        assert!(longest < Duration::from_millis(3500), "{longest:?}");
        scene.heal().await;
        writer.conclude().await;
    });
}
