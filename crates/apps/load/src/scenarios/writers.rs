//! Commit latency at a stated rate, and commits a second and for each core at saturation.

use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::signal::Signal;

use super::{
    Bench,
    crowd::{Crowd, closed_loop},
    positive, seconds,
};
use crate::{
    cluster::usage,
    data::ledger::{BULK_COMMIT_BYTES, Work},
    report::Waits,
};

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1000)]
    databases: usize,
    /// Open loop: the mean transactions a second for each database
    #[arg(long, default_value_t = 1.0)]
    rate: f64,
    /// Closed loop instead: this many clients, each sending as soon as it has its answer
    #[arg(long, conflicts_with = "rate")]
    clients: Option<usize>,
    /// More databases, each sent 2 MB/s of incompressible rows
    #[arg(long, default_value_t = 0)]
    hot: usize,
    #[arg(long, value_enum, default_value = "update")]
    work: Work,
    /// Rows in each database's table, of about 100 bytes
    #[arg(long, default_value_t = 1000, value_parser = positive())]
    rows: u64,
    #[arg(long, default_value = "20", value_parser = seconds)]
    seconds: Duration,
    /// Seconds of the same load beforehand, not measured
    #[arg(long, default_value = "2", value_parser = seconds)]
    warm_up: Duration,
    /// Afterwards go on for as long again, and kill the busiest log node a third of the way through
    #[arg(long)]
    kill_log_node: bool,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (report, shard) = (&bench.report, bench.plan.shard);
    let memory_before = bench.by_role(usage::memory_bytes)?;
    bench.say("creating the databases");
    let crowd = Crowd::create(bench, shard.share(options.databases), options.rows, options.work).await?;
    let hot = Crowd::create(bench, shard.share(options.hot), options.rows, Work::Bulk).await?;
    let drive = async |length, waits: &Waits, hot_waits: &Waits| {
        let ordinary = async {
            match options.clients {
                Some(count) => {
                    closed_loop(&mut crowd.clients(shard.share(count)), Duration::ZERO, length, waits)
                        .await
                        .map(drop)
                }
                None => crowd.steady(bench, options.rate, length, waits.clone()).await,
            }
        };
        tokio::try_join!(ordinary, hot.hot(bench, length, hot_waits.clone()))
    };
    bench.meet().await?;
    drive(options.warm_up, &Waits::default(), &Waits::default()).await?;

    bench.say("measuring");
    let (waits, hot_waits) = (report.waits("commit"), report.waits("hot commit"));
    let (cpu_before, store_before, start) =
        (bench.cpu_s()?, bench.cluster.store.stats().await?, Instant::now());
    bench.watching_logs(drive(options.seconds, &waits, &hot_waits)).await?;
    let (elapsed_s, cpu) = (start.elapsed().as_secs_f64(), bench.cpu_s()?.since(&cpu_before));
    let store = bench.cluster.store.stats().await?.since(store_before);
    let memory = bench.by_role(usage::memory_bytes)?.since(&memory_before);
    let mut caches = usage::ByRole::default();
    for node in bench.cluster.nodes()?.iter().filter(|node| node.role != "store") {
        *caches.0.entry(node.role.clone()).or_default() +=
            node.metric(&format!("{}_cache_bytes", node.role)).await?;
    }
    let commits = (waits.count() + hot_waits.count()) as f64;
    report.total("throughput", "commits/s", commits / elapsed_s);
    let bulk_commits = hot_waits.count() + if options.work == Work::Bulk { waits.count() } else { 0 };
    if bulk_commits > 0 {
        report.total("throughput", "row MB/s", bulk_commits as f64 * BULK_COMMIT_BYTES / 1e6 / elapsed_s);
    }
    let all_commits = commits * shard.count as f64;
    report.figure("commits per core-second", "while running", all_commits / cpu.total());
    cpu.scaled(1e6 / all_commits).report(report, "CPU us per commit");
    let kib_each = 1.0 / 1024.0 / (options.databases + options.hot) as f64;
    memory.scaled(kib_each).report(report, "KiB per awake database, caches included");
    memory.since(&caches).scaled(kib_each).report(report, "the same, beyond the shared caches");
    if bench.cluster.store.is_known() {
        report.figure("store", "PUT/s", store.put / elapsed_s);
        report.figure("store", "MB/s in", store.bytes_in / 1e6 / elapsed_s);
        report.figure("store", "GET/s", store.get / elapsed_s);
    }

    // Uploads that a short run put off are part of its cost, so count them too.
    bench.meet().await?;
    bench.say("suspending");
    let start = Instant::now();
    tokio::try_join!(crowd.suspend(bench), hot.suspend(bench))?;
    report.figure("store", "s to upload and suspend all", start.elapsed().as_secs_f64());
    report.figure(
        "commits per core-second",
        "with the final suspend",
        all_commits / bench.cpu_s()?.since(&cpu_before).total(),
    );
    if options.kill_log_node {
        drive(options.warm_up, &Waits::default(), &Waits::default()).await?;
        let waits = Waits::default();
        tokio::try_join!(
            drive(options.seconds, &waits, &waits),
            kill_log_node(bench, options.seconds / 3, &waits)
        )?;
        report.waits("kill: 3. after that").add(&waits);
    }
    bench.say("checking every commit from cold");
    crowd.audit(bench).await?;
    hot.audit(bench).await
}

/// Files the commits that end in the `period` before the kill, and in the one after it, apart.
async fn kill_log_node(bench: &Bench, period: Duration, waits: &Waits) -> Result<()> {
    let victim = bench.busiest("log").await?.remove(0);
    tokio::time::sleep(period).await;
    bench.say(format_args!("killing {}", victim.name));
    bench.report.waits("kill: 1. before").add(&waits.take());
    victim.signal(Signal::SIGKILL)?;
    tokio::time::sleep(period).await;
    bench.report.waits("kill: 2. just after").add(&waits.take());
    Ok(())
}
