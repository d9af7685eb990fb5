//! A large database under random updates: do its stored bytes and its cold wake stay bounded?
//!
//! Serial requests are counted from outside, by giving the store a long, fixed latency and dividing a cold
//! wake's wait by it. A slow writer's PUTs are counted while nothing else runs.
//!
//! Each update turns a row's text by one character. That rewrites most of the row, as it must if groups are to fall
//! due: changes to a counter collapse into a few bytes a page, however many there are.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::{Map, Value as Json, json};

use super::{
    Bench,
    crowd::{Crowd, closed_loop},
    fresh_name,
    generate::Shape,
    population::import,
    seconds,
};
use crate::{
    client::hrana::Database,
    data::{dataset::Dataset, ledger::Work},
    pace::{open_loop, steady},
};

const FIXED_LATENCY_MS: u64 = 300;
const WARM_AFTER: Duration = Duration::from_secs(60);
const ROWS_COMPARED: usize = 2000;
const PROBES: u32 = 10;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    shape: Shape,
    #[arg(long, default_value = "1800", value_parser = seconds)]
    seconds: Duration,
    /// Transactions a second, with keys drawn evenly
    #[arg(long, default_value_t = 500.0)]
    rate: f64,
    /// How many neighbouring rows each one rewrites
    #[arg(long, default_value_t = 8, value_parser = super::positive())]
    rows_each: u64,
    /// More fields for the call that creates the database, such as its history window, as a JSON object
    #[arg(long, default_value = "{}", value_parser = |text: &str| serde_json::from_str::<Map<String, Json>>(text))]
    settings: Map<String, Json>,
    /// Seconds for history to expire and garbage to go, after the updates
    #[arg(long, default_value = "120", value_parser = seconds)]
    settle: Duration,
    /// Seconds for which a lone writer commits once a second
    #[arg(long, default_value = "180", value_parser = seconds)]
    slow_writer: Duration,
    /// Keep the generated file in this folder, or use the one already there
    #[arg(long)]
    files: Option<PathBuf>,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (admin, store, report) = (&bench.cluster.admin, &bench.cluster.store, &bench.report);
    ensure!(store.is_known(), "this benchmark needs the stand-in store: give --store-url");
    let (dataset, imported, name) = (options.shape.dataset(), fresh_name("import"), fresh_name("churn"));
    let fast = bench.fast_store().await?;
    import(bench, dataset, &imported, options.files.clone()).await?;
    // An import takes no settings, but a copy does.
    let mut settings = Json::from(options.settings.clone());
    settings["from"] = json!({"database": imported, "copy": true});
    admin.create(&name, settings).await?;
    admin.delete(&imported).await?;
    drop(fast);
    let (database, usage) = (bench.cluster.database(&name), format!("databases/{name}/usage"));
    let stored = async |when: &str| {
        let size = admin.number(&format!("databases/{name}"), "size_bytes").await?;
        report.figure("stored bytes / size", when, admin.number(&usage, "stored_bytes").await? / size);
        anyhow::Ok(())
    };
    stored("imported").await?;
    probe(bench, dataset, &database, "cold wake after import").await?;

    bench.say("updating");
    let (waits, unknown, before) =
        (report.waits("update, later"), Arc::new(AtomicU64::new(0)), store.stats().await?);
    let shared = (database.clone(), [report.waits("update, first minute"), waits.clone()], unknown.clone());
    let (rows_each, began) = (options.rows_each, Instant::now());
    open_loop(report, steady(options.rate, options.seconds).map(|moment| (moment, ())), move |(), due| {
        let (database, waits, unknown) = shared.clone();
        async move {
            let first = fastrand::u64(..dataset.rows());
            let rows = (first..first + rows_each).map(|row| dataset.turn_body(row % dataset.rows()));
            let answer = database.transact(&rows.collect::<Vec<_>>()).await?;
            waits[usize::from(began.elapsed() > WARM_AFTER)].record(due.elapsed());
            unknown.fetch_add(answer.unknown_attempts * rows_each, Relaxed);
            (0..rows_each as usize).try_for_each(|index| answer.expect_changed(index, 1))
        }
    })
    .await?;
    let acknowledged = (report.waits("update, first minute").count() + waits.count()) * rows_each;
    admin.suspend(&name, true).await?;
    stored("at once").await?;
    tokio::time::sleep(options.settle).await;
    stored("settled").await?;
    let uploaded = store.stats().await?.since(before).bytes_in;
    report.figure(
        "write amplification",
        "uploaded / log bytes",
        uploaded / admin.number(&usage, "bytes_written").await?,
    );
    report.figure("write amplification", "uploaded bytes per row", uploaded / acknowledged as f64);
    probe(bench, dataset, &database, "cold wake after churn").await?;

    bench.say("checking every row");
    let fast = bench.fast_store().await?;
    let (_, views) = dataset.scan(&database).await?;
    for _ in 0..ROWS_COMPARED {
        dataset.read_turned(&database, fastrand::u64(..dataset.rows()), false).await?;
    }
    let possible = acknowledged..=acknowledged + unknown.load(Relaxed);
    ensure!(possible.contains(&views), "it holds {views} updates, but {acknowledged} were acknowledged");
    admin.delete(&name).await?;
    drop(fast);
    slow_writer(bench, options.slow_writer).await
}

async fn probe(bench: &Bench, dataset: Dataset, database: &Database, line: &str) -> Result<()> {
    for (kind, by_index) in [("key", false), ("index", true)] {
        let read = async || dataset.read_turned(database, fastrand::u64(..dataset.rows()), by_index).await;
        count_rounds(bench, database, (line, kind), PROBES, read).await?;
    }
    Ok(())
}

/// Reports the mean store rounds, requests and bytes of a read from cold.
pub(super) async fn count_rounds(
    bench: &Bench,
    database: &Database,
    (line, kind): (&str, &str),
    wakes: u32,
    read: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let store = &bench.cluster.store;
    let _fixed = store
        .with_faults(json!({"latency_ms": [FIXED_LATENCY_MS, FIXED_LATENCY_MS], "error_rate": 0.0}))
        .await?;
    let (mut serial, mut gets, mut bytes) = (0, 0.0, 0.0);
    for _ in 0..wakes {
        bench.cluster.admin.suspend(&database.name, true).await?;
        let (before, start) = (store.stats().await?, Instant::now());
        read().await?;
        serial += start.elapsed().as_millis() as u64 / FIXED_LATENCY_MS;
        let used = store.stats().await?.since(before);
        (gets, bytes) = (gets + used.get, bytes + used.bytes_out);
    }
    for (name, sum) in [("serial", serial as f64), ("GETs", gets), ("MB", bytes / 1e6)] {
        bench.report.figure(line, &format!("{kind} {name}"), sum / f64::from(wakes));
    }
    Ok(())
}

async fn slow_writer(bench: &Bench, length: Duration) -> Result<()> {
    bench.say("one commit a second");
    let crowd = Crowd::create(bench, 1, 1000, Work::Update).await?;
    // The deletion before this, and the creation, have their own PUTs.
    tokio::time::sleep(Duration::from_secs(10)).await;
    let (before, uploads_before, start) =
        (bench.cluster.store.stats().await?, uploads(bench).await?, Instant::now());
    closed_loop(&mut crowd.clients(1), Duration::from_secs(1), length, &bench.report.waits("slow writer"))
        .await?;
    let puts = bench.cluster.store.stats().await?.since(before).put;
    let minutes = start.elapsed().as_secs_f64() / 60.0;
    bench.report.figure("slow writer", "PUTs a minute, with the catalog's backup", puts / minutes);
    if let Some((after, before)) = uploads(bench).await?.zip(uploads_before) {
        bench.report.figure("slow writer", "its own heads a minute", (after - before) / minutes);
    }
    crowd.audit(bench).await
}

/// The heads that the page servers have uploaded, if they are on this machine.
async fn uploads(bench: &Bench) -> Result<Option<f64>> {
    let mut total = None;
    for node in bench.cluster.nodes()?.iter().filter(|node| node.role == "page") {
        *total.get_or_insert(0.0) += node.metric("page_upload_seconds_count").await?;
    }
    Ok(total)
}
