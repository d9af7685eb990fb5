//! Light and hot writers, while uploads are throttled to a quarter of the write rate, stopped, and restored.
//!
//! While they are stopped, a page server loses its disk and a compute is killed. A commit counts in the
//! second, and the phase, in which it was answered. Hot writers don't make up for time that they lost.

use std::{
    fmt::Write,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use nix::sys::signal::Signal;
use serde_json::json;

use super::{
    Bench,
    crowd::{Crowd, HOT_COMMITS_PER_S, closed_loop},
    positive,
};
use crate::{
    client::admin::FaultsGuard,
    cluster::{Node, usage},
    data::ledger::{BULK_COMMIT_BYTES, Work},
    plot,
    report::Waits,
};

const PHASES: [&str; 4] = ["normal", "throttled", "stopped", "restored"];
const COLUMNS: [&str; 5] =
    ["fullest log folder MiB", "light commits/s", "hot MB/s", "light p99 ms", "uploads MB/s"];
/// The light writers' p99 that counts as normal.
const NORMAL_P99_MS: f64 = 50.0;

#[derive(clap::Args)]
pub struct Options {
    /// Databases written about once a second
    #[arg(long, default_value_t = 2000, value_parser = positive())]
    writers: u64,
    /// Databases sent 2 MB/s
    #[arg(long, default_value_t = 4, value_parser = positive())]
    hot: u64,
    /// Seconds of each phase: normal, throttled, stopped, restored
    #[arg(long, value_delimiter = ',', default_value = "15,90,60,45")]
    phases: Vec<usize>,
    /// The cluster's --log-disk-limit-mb. The run fails if a log folder passes it
    #[arg(long)]
    log_disk_limit_mb: f64,
    /// Kill no node and wipe no disk
    #[arg(long)]
    no_kills: bool,
    /// Where to write the time series, as OUT.csv and OUT.svg
    #[arg(long, default_value = "upload-lag")]
    out: PathBuf,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let lengths: [usize; 4] = options.phases.as_slice().try_into().context("--phases takes four lengths")?;
    let logs = bench.busiest("log").await?;
    let light = Crowd::create(bench, options.writers as usize, 1000, Work::Update).await?;
    let hot = Crowd::create(bench, options.hot as usize, 1000, Work::Bulk).await?;
    let (light_waits, hot_waits, fullest) = (Waits::default(), Waits::default(), AtomicU64::new(0));
    let length = Duration::from_secs(lengths.iter().sum::<usize>() as u64);
    let mut hot_clients = hot.clients(hot.members.len());

    let watch = async {
        let (mut series, mut second) = (Vec::new(), tokio::time::interval(Duration::from_secs(1)));
        let mut store = bench.cluster.store.stats().await?;
        second.tick().await;
        for (phase, length) in PHASES.into_iter().zip(lengths) {
            bench.say(format!("uploads {phase}"));
            let _faults = enter(options, bench, phase).await?;
            for elapsed in 0..length {
                if phase == "stopped" && elapsed == length / 3 && !options.no_kills {
                    wipe(&bench.busiest("page").await?[0])?;
                    bench.busiest("compute").await?[0].signal(Signal::SIGKILL)?;
                }
                second.tick().await;
                let before = std::mem::replace(&mut store, bench.cluster.store.stats().await?);
                let (light, hot) = (light_waits.take(), hot_waits.take());
                bench.report.waits(&format!("light, {phase}")).add(&light);
                bench.report.waits(&format!("hot, {phase}")).add(&hot);
                series.push([
                    fullest.swap(0, Relaxed) as f64 / f64::from(1 << 20),
                    light.count() as f64,
                    hot.count() as f64 * BULK_COMMIT_BYTES / 1e6,
                    light.quantile_ms(0.99),
                    store.since(before).bytes_in / 1e6,
                ]);
            }
        }
        anyhow::Ok(series)
    };
    let load = async {
        let pause = Duration::from_secs_f64(1.0 / HOT_COMMITS_PER_S);
        tokio::try_join!(
            watch,
            light.steady(bench, 1.0, length, light_waits.clone()),
            closed_loop(&mut hot_clients, pause, length, &hot_waits)
        )
    };
    let series = tokio::select! {
        result = load => result?.0,
        () = watch_disks(&logs, &fullest) => unreachable!("it watches for ever"),
    };

    summarize(options, bench, &series, lengths)?;
    bench.say("checking every commit from cold");
    light.audit(bench).await?;
    hot.audit(bench).await
}

async fn enter(options: &Options, bench: &Bench, phase: &str) -> Result<FaultsGuard> {
    let write_rate = options.hot as f64 * HOT_COMMITS_PER_S * BULK_COMMIT_BYTES;
    let faults = match phase {
        "throttled" => json!({"put_bytes_per_s": (write_rate / 4.0) as u64}),
        "stopped" => json!({"put_error_rate": 1.0}),
        _ => return Ok(FaultsGuard::default()),
    };
    bench.cluster.store.with_faults(faults).await
}

/// Kills a node and takes its disk away. It is frozen first, so that it isn't restarted on the old disk.
fn wipe(node: &Node) -> Result<()> {
    node.signal(Signal::SIGSTOP)?;
    let removed = std::fs::remove_dir_all(&node.data_dir);
    node.signal(Signal::SIGKILL)?;
    removed.with_context(|| format!("removing {}", node.data_dir.display()))
}

async fn watch_disks(logs: &[Node], fullest: &AtomicU64) {
    loop {
        let start = Instant::now();
        for log in logs {
            fullest.fetch_max(usage::disk_bytes(&log.data_dir) as u64, Relaxed);
        }
        tokio::time::sleep_until((start + Duration::from_millis(20)).into()).await;
    }
}

fn summarize(options: &Options, bench: &Bench, series: &[[f64; 5]], lengths: [usize; 4]) -> Result<()> {
    let report = &bench.report;
    let fullest_mb = series.iter().map(|row| row[0]).fold(0.0, f64::max);
    report.figure("log folders, MiB", "fullest", fullest_mb);
    report.figure("log folders, MiB", "limit", options.log_disk_limit_mb);
    if fullest_mb > options.log_disk_limit_mb {
        report.fail(&anyhow!("a log folder reached {fullest_mb:.1} MiB, past its limit"));
    }

    // Back to normal: three seconds in a row with the usual latency, and nearly all of the offered load.
    let hot_mb = options.hot as f64 * HOT_COMMITS_PER_S * BULK_COMMIT_BYTES / 1e6;
    let normal = |[_, light, hot, p99_ms, _]: &[f64; 5]| {
        *light > 0.0 && *p99_ms < NORMAL_P99_MS && *hot > 0.8 * hot_mb
    };
    match series[series.len() - lengths[3]..].windows(3).position(|seconds| seconds.iter().all(normal)) {
        Some(seconds) => report.figure("recovery", "s until normal", seconds as f64),
        None => report.figure("recovery", "still not normal after s", lengths[3] as f64),
    }

    let phases: Vec<_> = PHASES.into_iter().zip(lengths).collect();
    let mut csv = format!("second,phase,{}\n", COLUMNS.join(","));
    let phase_of_each = phases.iter().flat_map(|&(phase, length)| std::iter::repeat_n(phase, length));
    for (second, (row, phase)) in series.iter().zip(phase_of_each).enumerate() {
        writeln!(csv, "{},{phase},{}", second + 1, row.map(crate::plot::short).join(","))?;
    }
    std::fs::write(options.out.with_extension("csv"), csv)?;
    let panel =
        |(column, title): (usize, &str)| (title.into(), series.iter().map(|row| row[column]).collect());
    let panels: Vec<_> = COLUMNS.into_iter().enumerate().map(panel).collect();
    Ok(std::fs::write(options.out.with_extension("svg"), plot::time_series(&panels, &phases)?)?)
}
