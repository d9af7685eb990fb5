//! A writer whose index outgrows its compute's memory, while that compute's disk cache is damaged, full and stalled.
//!
//! Commits build on whatever the cache gives back, so one wrong page would spoil the index for good. The model's tables are
//! too small for that, so this has a table and a check of its own.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde_json::{Value, json};

use crate::client::{Stream, Transport};
use crate::lab::{Lab, NodeId};
use crate::promise::Promise;
use crate::record::{Source, What};
use crate::statement::Statement;
use crate::workload::query_file;
use crate::{patiently, sleep_ms};

/// A batch is one commit's rows. The index of the first ones takes 11 MB, and a lab's compute has 8.
const ROWS_A_BATCH: u64 = 40;
const FIRST_BATCHES: u64 = 300;
const KEY_BYTES: usize = 800;
const COMMITS_A_ROUND: usize = 8;
const ROUNDS_A_MISHAP: usize = 4;
const ROUNDS_MAX: usize = 40;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Damage,
    FullDisk,
    StalledDisk,
    Restore,
    TakeOver,
}

struct Writer<'a> {
    lab: &'a Lab,
    name: String,
    next_batch: u64,
    /// The batches that must be there, and those that must not.
    acknowledged: BTreeSet<u64>,
    undone: BTreeSet<u64>,
}

/// Gives up quietly if the cluster does, since the end of the episode checks for progress.
pub(super) async fn outgrow_memory(lab: &Lab, rng: &mut Rng) -> Option<()> {
    let mut writer = Writer::start(lab).await?;
    let mut mishaps =
        [Mishap::Damage, Mishap::FullDisk, Mishap::StalledDisk, Mishap::Restore, Mishap::TakeOver];
    rng.shuffle(&mut mishaps);
    let can_strike =
        |mishap: &Mishap| lab.has_volumes() || !matches!(mishap, Mishap::FullDisk | Mishap::StalledDisk);
    for mishap in mishaps.into_iter().filter(can_strike) {
        let Some(compute) = writer.settle_on_disk().await else { break };
        let record = &lab.session.record;
        record.note(format!("{mishap:?} beside the disk cache of {}", lab.nodes[compute].name));
        record.add(record.now(), 0, What::DiskCacheInUse { mishap: format!("{mishap:?}") });
        match mishap {
            Mishap::Damage => lab.garble_disk(compute),
            Mishap::FullDisk => lab.fill_disk(compute),
            Mishap::StalledDisk => lab.stall_disk(compute),
            Mishap::Restore => writer.write_and_undo().await?,
            Mishap::TakeOver => lab.pause(compute),
        }
        for _ in 0..ROUNDS_A_MISHAP {
            writer.round().await;
        }
        lab.heal().await;
        writer.round().await;
    }
    writer.check().await?;
    writer.call("DELETE", "?erase=true", Value::Null).await.map(drop)
}

/// As SQL works it out from a row's id.
fn key_in_sql(id: &str) -> String {
    format!("printf('%-{KEY_BYTES}x', {id} * 2654435761 % 4294967296)")
}

impl<'a> Writer<'a> {
    async fn start(lab: &'a Lab) -> Option<Self> {
        let name = format!("h{:x}", fastrand::u64(..));
        lab.session.client.call("POST", "databases", json!({"name": name})).await.ok()?;
        let (acknowledged, undone) = ((0..FIRST_BATCHES).collect(), BTreeSet::new());
        let writer = Self { lab, name, next_batch: FIRST_BATCHES, acknowledged, undone };
        let (key, last) = (key_in_sql("value"), FIRST_BATCHES * ROWS_A_BATCH - 1);
        let rows = format!("INSERT OR IGNORE INTO t SELECT value, {key} FROM generate_series(0, {last})");
        for sql in ["CREATE TABLE IF NOT EXISTS t (id INTEGER PRIMARY KEY, key UNIQUE)", &rows] {
            patiently(|| writer.run(sql)).await?;
        }
        Some(writer)
    }

    async fn call(&self, method: &str, rest: &str, body: Value) -> Option<Value> {
        self.lab.session.client.call(method, &format!("databases/{}{rest}", self.name), body).await.ok()
    }

    async fn run(&self, sql: &str) -> Option<String> {
        let mut stream =
            Stream::new(&self.lab.session.client, &self.name, Source::Primary, Transport::Pipeline);
        match stream.run(&[Statement::new(sql)], true).await {
            Ok(mut answer) => return answer.values.pop(),
            Err(failure)
                if ["CORRUPT", "CONSTRAINT", "DAMAGED"].iter().any(|it| failure.code.contains(it)) =>
            {
                self.report(format!("fails with {failure:?}"))
            }
            Err(_) => {}
        }
        None
    }

    fn report(&self, evidence: String) {
        self.lab.session.record.broken(0, Promise::Contents, format!("{} {evidence}", self.name));
    }

    /// No batch is sent twice.
    async fn round(&mut self) {
        for _ in 0..COMMITS_A_ROUND {
            let batch = self.next_batch;
            self.next_batch += 1;
            let row = |id: u64| format!("({id}, '{:<KEY_BYTES$x}')", id * 2654435761 % 4294967296);
            let rows = Vec::from_iter((batch * ROWS_A_BATCH..(batch + 1) * ROWS_A_BATCH).map(row));
            if self.run(&format!("INSERT INTO t VALUES {}", rows.join(", "))).await.is_some() {
                self.acknowledged.insert(batch);
            }
            sleep_ms(50).await;
        }
    }

    /// Writes until a round reads its compute's disk cache, and gives that compute.
    async fn settle_on_disk(&mut self) -> Option<NodeId> {
        let lab = self.lab;
        let read = async |compute| lab.metric(compute, "tidewell_compute_disk_cache_read_bytes_total").await;
        for _ in 0..ROUNDS_MAX {
            let shown = self.call("GET", "", Value::Null).await.unwrap_or_default();
            let compute = shown["compute"].as_str().and_then(|name| lab.named(name));
            let before = if let Some(compute) = compute { read(compute).await } else { None };
            self.round().await;
            if before.is_some() && read(compute?).await > before {
                return compute;
            }
        }
        None
    }

    async fn write_and_undo(&mut self) -> Option<()> {
        let (position, first) =
            (self.call("GET", "", Value::Null).await?["position"].take(), self.next_batch);
        self.round().await;
        self.call("POST", "/restore", json!({"position": position})).await?;
        self.undone.append(&mut self.acknowledged.split_off(&first));
        Some(())
    }

    /// By plain SQLite, on an export.
    async fn check(&self) -> Option<()> {
        let key = key_in_sql("id");
        let sql = format!(
            "SELECT json_array((SELECT * FROM pragma_integrity_check), json_group_array(batch) FILTER (WHERE is_whole), count(*))
            FROM (SELECT id / {ROWS_A_BATCH} AS batch, sum(key = {key}) = {ROWS_A_BATCH} AS is_whole FROM t GROUP BY 1)"
        );
        let export = || async { self.lab.session.client.export(&self.name).await.ok() };
        let Some((file, position)) = patiently(export).await else {
            self.lab.session.record.broken(0, Promise::Progress, format!("{} can't be exported", self.name));
            return None;
        };
        let query = tokio::task::spawn_blocking(move || query_file(&file, position, Statement::new(&sql)));
        let answer = query.await.unwrap().inspect_err(|error| self.report(format!("gives {error}"))).ok()?;
        let (verdict, whole, count): (String, BTreeSet<u64>, usize) =
            serde_json::from_str(&answer).expect("the statement gives such an array");
        let lost = Vec::from_iter(self.acknowledged.difference(&whole));
        let (back, torn) = (Vec::from_iter(self.undone.intersection(&whole)), count - whole.len());
        if verdict != "ok" || !lost.is_empty() || !back.is_empty() || torn > 0 {
            self.report(format!("has lost {lost:?}, kept {back:?} and spoilt {torn} batches: {verdict}"));
        }
        Some(())
    }
}
