//! One migration for each of a team's cold databases, while other teams wake and write theirs.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use serde_json::json;

use super::{
    Bench,
    platform::{Beside, Neighbours, Team},
    positive, seconds,
};
use crate::data::{dataset::Dataset, schema::Schema};

const CALLS_AT_ONCE: usize = 256;
/// It would fail if it ran twice.
const SCRIPT: &str = "ALTER TABLE lineage ADD note; CREATE TABLE flags (name TEXT PRIMARY KEY, value);
    INSERT INTO lineage (name) VALUES ('migrated')";

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 10_000, value_parser = positive())]
    databases: u64,
    #[arg(long, default_value_t = 8, value_parser = positive())]
    template_mb: u64,
    /// How long the others work, from the migration's start. Their figures mean most if it takes at least as long
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    #[command(flatten)]
    beside: Beside,
}

async fn for_each(names: &[String], work: impl AsyncFn(&str) -> Result<()>) -> Result<()> {
    stream::iter(names).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, |name| work(name)).await
}

async fn migrate(bench: &Bench, team: &Team, prefix: &str, count: u64) -> Result<()> {
    let (start, body) = (Instant::now(), json!({"name": "flags", "prefix": prefix, "sql": SCRIPT}));
    let mut status = team.api().call(Method::POST, "migrations", Some(body)).await?;
    while status["state"] == "running" {
        tokio::time::sleep(Duration::from_millis(100)).await;
        status = team.api().get("migrations/flags").await?;
    }
    ensure!(status["state"] == "done" && status["migrated"] == count, "the migration ended as {status}");
    bench.report.total("migration", "databases/s", count as f64 / start.elapsed().as_secs_f64());
    bench.report.figure("migration", "seconds", start.elapsed().as_secs_f64());
    Ok(())
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (team, fast) = (Team::create(bench).await?, bench.fast_store().await?);
    let dataset = Dataset {
        schema: Schema::value_variants()[0],
        size_mb: options.template_mb,
        compressibility: 4,
        amendments: 0,
    };
    let template = team.template(bench, &format!("{}-template", team.name), Some(dataset)).await?;
    let prefix = format!("{}-tenant-", team.name);
    let names = Vec::from_iter((0..options.databases).map(|number| format!("{prefix}{number}")));
    bench.say("making the tenants");
    for_each(&names, async |name| {
        team.descend(name, &template).await?;
        team.api().suspend(name, true).await
    })
    .await?;
    team.api().suspend(template.name(), true).await?;
    drop(fast);
    let neighbours = Neighbours::create(&options.beside, bench, options.seconds).await?;
    bench.meet().await?;

    bench.say("migrating");
    let cpu = bench.cpu_s()?;
    tokio::try_join!(migrate(bench, &team, &prefix, options.databases), neighbours.work(bench))?;
    bench.cpu_s()?.since(&cpu).scaled(1e3 / names.len() as f64).report(&bench.report, "CPU ms per database");

    bench.say("checking each tenant");
    for_each(&names, async |name| template.then(name).then("migrated").check(&team.database(name)).await)
        .await?;
    neighbours.audit(bench).await
}
