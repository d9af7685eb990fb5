//! What an idle database costs: when new, and after it has been woken, written and suspended.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::{Bench, SET_UP_WIDTH, fresh_name, positive, seconds};
use crate::{
    cluster::usage::{self, ByRole},
    data::ledger::{Ledger, Work},
    pace::for_each,
};

/// The databases of the cluster that the others are compared with.
const BASE_COUNT: u64 = 100;

#[derive(clap::Args)]
pub struct Options {
    /// How many to add to the first 100
    #[arg(long, default_value_t = 20_000, value_parser = positive())]
    databases: u64,
    /// How many of them are then woken, written and suspended
    #[arg(long, default_value_t = 2000)]
    woken: u64,
    /// Seconds to let due work drain before each reading
    #[arg(long, default_value = "10", value_parser = seconds)]
    settle: Duration,
    /// Seconds over which CPU and store requests are counted
    #[arg(long, default_value = "10", value_parser = seconds)]
    watch: Duration,
}

struct Reading {
    memory: ByRole,
    files: ByRole,
    disk: ByRole,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    ensure!(options.woken <= options.databases, "--woken is more than --databases");
    let (admin, report, prefix) = (&bench.cluster.admin, &bench.report, fresh_name("idle"));
    let name = |number: u64| format!("{prefix}-{number}");
    let create = async |numbers| {
        for_each(numbers, SET_UP_WIDTH, async |number| admin.create(&name(number), json!({})).await).await
    };
    let wake = async |numbers| {
        let _fast = bench.fast_store().await?;
        for_each(numbers, SET_UP_WIDTH, async |number| {
            let (mut database, ledger) =
                (bench.cluster.database(&name(number)), Ledger::new(100, Work::Update));
            ledger.create(&mut database).await?;
            ledger.work(&mut database).await?;
            ledger.audit(&mut database).await.with_context(|| name(number))?;
            admin.suspend(&database.name, false).await
        })
        .await
    };
    let restart = async |label: &str| {
        bench.cluster.restart().await?.inspect(|time| report.figure("restart s", label, time.as_secs_f64()));
        anyhow::Ok(())
    };

    // The first wakes start threads and fill fixed caches, which are no cost of any one database.
    create(0..BASE_COUNT).await?;
    restart("with 100").await?;
    wake(0..BASE_COUNT).await?;
    let base = read(options, bench, "with 100").await?;

    bench.say(format!("creating {} databases", options.databases));
    let start = Instant::now();
    create(BASE_COUNT..BASE_COUNT + options.databases).await?;
    report.figure("set-up", "creates/s", options.databases as f64 / start.elapsed().as_secs_f64());
    let new = read(options, bench, "all new").await?;
    compare(bench, "new", &new, &base, options.databases);

    bench.say(format!("waking {} of them", options.woken));
    // The first half fills the caches, so what the second adds is the cost of each database.
    let (half, end) = (BASE_COUNT + options.woken / 2, BASE_COUNT + options.woken);
    wake(BASE_COUNT..half).await?;
    let half_slept = read(options, bench, "half slept").await?;
    wake(half..end).await?;
    let slept = read(options, bench, "some slept").await?;
    compare(bench, "later slept", &slept, &half_slept, end - half);
    compare(bench, "slept", &slept, &new, options.woken);
    slept.disk.scaled(1e-6).report(report, "disk MB in the end");
    restart("with all").await
}

async fn read(options: &Options, bench: &Bench, label: &str) -> Result<Reading> {
    tokio::time::sleep(options.settle).await;
    let (cpu, store) = (bench.cpu_s()?, bench.cluster.store.stats().await?);
    tokio::time::sleep(options.watch).await;
    let cpu_s = bench.cpu_s()?.since(&cpu).total();
    let nodes = bench.cluster.nodes()?;
    if !nodes.is_empty() {
        bench.report.figure("CPU % of a core", label, 100.0 * cpu_s / options.watch.as_secs_f64());
    }
    if bench.cluster.store.is_known() {
        bench.report.figure(
            "store requests",
            label,
            bench.cluster.store.stats().await?.since(store).requests(),
        );
    }
    Ok(Reading {
        memory: bench.by_role(usage::memory_bytes)?,
        files: bench.by_role(usage::open_files)?,
        disk: ByRole::measure(&nodes, |node| usage::disk_bytes(&node.data_dir)),
    })
}

fn compare(bench: &Bench, label: &str, after: &Reading, before: &Reading, count: u64) {
    let kinds = [
        ("memory bytes", &after.memory, &before.memory),
        ("disk bytes", &after.disk, &before.disk),
        ("open files", &after.files, &before.files),
    ];
    for (kind, after, before) in kinds {
        let each = 1.0 / count as f64;
        after
            .scaled(each)
            .since(&before.scaled(each))
            .report(&bench.report, &format!("{kind} per {label} database"));
    }
}
