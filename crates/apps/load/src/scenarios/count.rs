//! Very many small databases: they are made, listed, and woken from cold at a steady rate.
//!
//! Each team's are branches of one template, which is so small that each holds all of it, and shares no cached byte.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{
    Bench, SET_UP_WIDTH, fresh_name,
    platform::{Beside, Lineage, Neighbours, Team},
    positive, seconds,
    storm::report_store,
};
use crate::{
    client::hrana::Database,
    cluster::usage::{self, ByRole},
    data::{dataset::Dataset, schema::Schema},
    pace::{for_each, open_loop},
};

/// Each creation waits for the store twice.
const CREATIONS_AT_ONCE: usize = 768;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 100_000)]
    databases: usize,
    /// They have equal parts
    #[arg(long, default_value_t = 5, value_parser = positive())]
    teams: u64,
    /// Name the teams after this, and keep the databases that a run with the same name and templates has made
    #[arg(long, conflicts_with = "depth")]
    name: Option<String>,
    /// Give each template a table of this size, whose pages its branches then share
    #[arg(long, value_parser = positive())]
    template_mb: Option<u64>,
    /// Make each template the end of a chain of this many branches, each of them written
    #[arg(long, default_value_t = 0)]
    depth: usize,
    /// Cold wakes a second, each of another database
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
    #[arg(long, default_value = "60", value_parser = seconds)]
    seconds: Duration,
    #[command(flatten)]
    beside: Beside,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (report, shard, teams) = (&bench.report, bench.plan.shard, options.teams as usize);
    let wakes = shard.share((options.rate * options.seconds.as_secs_f64()) as usize).div_ceil(teams);
    let count = shard.share(options.databases).div_ceil(teams);
    ensure!(wakes <= count + options.depth, "each wake is of another database, so --databases is too low");
    let dataset = options.template_mb.map(|size_mb| Dataset {
        schema: Schema::Shop,
        size_mb,
        compressibility: 4,
        amendments: 0,
    });
    let (mut sample, mut new, mut making, mut listing) = (Vec::new(), 0, Duration::ZERO, Duration::ZERO);
    let run = options.name.clone().unwrap_or_else(|| fresh_name("team"));
    for number in 0..teams {
        let team = Team::ensure(bench, format!("{run}-{}", shard.index * teams + number)).await?;
        let (first, fast) = (format!("{}-template", team.name), bench.fast_store().await?);
        let mut chain = vec![match team.api().names(&first).await?.is_empty() {
            true => team.template(bench, &first, dataset).await?,
            false => Lineage::default().then(&first),
        }];
        for step in 0..options.depth {
            chain.push(team.descend(&format!("{}-step-{step}", team.name), &chain[step]).await?);
        }
        drop(fast);

        let (prefix, template) = (format!("{}-db-", team.name), &chain[options.depth]);
        let list = async || {
            let start = Instant::now();
            team.api().names(&prefix).await.map(|names| (names, start.elapsed()))
        };
        let (name, known) = (|number| format!("{prefix}{number}"), list().await?);
        let missing = Vec::from_iter((0..count).filter(|it| !known.0.contains(&name(*it))));
        let (adds, start) = (!missing.is_empty(), Instant::now());
        new += missing.len();
        for_each(missing, CREATIONS_AT_ONCE, async |number| {
            if number % 100_000 == 0 {
                bench.say(format!("making database {number} of {count} for {}", team.name));
            }
            team.branch(&name(number), template).await
        })
        .await?;
        making += start.elapsed();
        let (names, took) = if adds { list().await? } else { known };
        listing += took;
        let is_whole = names.len() == count && (0..count).all(|number| names.contains(&name(number)));
        ensure!(is_whole, "the list has {} names, which aren't the {count} that were made", names.len());

        let draw = |number: usize| match number.checked_sub(count) {
            Some(step) => (team.database(chain[step + 1].name()), chain[step + 1].clone()),
            None => (team.database(&name(number)), template.clone()),
        };
        sample.extend(fastrand::choose_multiple(0..count + options.depth, wakes).into_iter().map(draw));
    }
    report.total("databases", "made/s", new as f64 / making.as_secs_f64());
    report.total("databases", "listed/s", (count * teams) as f64 / listing.as_secs_f64());
    let disks = ByRole::measure(&bench.cluster.nodes()?, |node| usage::disk_bytes(&node.data_dir));
    disks.scaled(1e-6).report(report, "disk MB");
    bench.report_peak_memory()?;
    fastrand::shuffle(&mut sample);
    wake(options, bench, sample, dataset).await
}

async fn wake(
    options: &Options,
    bench: &Bench,
    sample: Vec<(Database, Lineage)>,
    dataset: Option<Dataset>,
) -> Result<()> {
    let (report, admin, count) = (&bench.report, &bench.cluster.admin, sample.len());
    bench.say(format!("evicting {count}"));
    for_each(&sample, SET_UP_WIDTH, async |(database, _)| admin.suspend(&database.name, true).await).await?;
    let neighbours = Neighbours::create(&options.beside, bench, options.seconds).await?;
    bench.meet().await?;

    bench.say("waking");
    let (cpu, store, waits) = (bench.cpu_s()?, bench.cluster.store.stats().await?, report.waits("cold wake"));
    let mut moments: Vec<_> = (0..count).map(|_| options.seconds.mul_f64(fastrand::f64())).collect();
    moments.sort();
    let wakes = open_loop(report, moments.into_iter().zip(sample), move |(database, lineage), due| {
        let waits = waits.clone();
        async move {
            let row = async {
                let Some(dataset) = dataset else { return Ok(()) };
                dataset.read_by_key(&database, fastrand::u64(..dataset.rows())).await
            };
            tokio::try_join!(lineage.check(&database), row).map(|_| waits.record(due.elapsed()))
        }
    });
    tokio::try_join!(wakes, neighbours.work(bench))?;
    let each = 1.0 / (count * bench.plan.shard.count) as f64;
    bench.cpu_s()?.since(&cpu).scaled(1e3 * each).report(report, "CPU ms per wake");
    report_store(bench, "store per wake", store, each).await?;
    bench.meet().await?;
    neighbours.audit(bench).await
}
