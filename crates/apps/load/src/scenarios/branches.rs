//! One team's churn: branches of templates are made, used and deleted at a steady rate.
//!
//! Costs are counted until the last deletion's objects have gone. The neighbours' are among them, so `--writers 0
//! --cold-rate 0` gives the branches' alone.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::ValueEnum;
use reqwest::Method;
use serde_json::json;

use super::{
    Bench,
    platform::{Beside, Lineage, Neighbours, Team},
    positive, seconds,
};
use crate::{
    Report,
    data::{dataset::Dataset, schema::Schema},
    pace::{mix, open_loop, steady, zipf},
};

/// How many times a run notes what has piled up.
const LOOKS: u32 = 6;

#[derive(clap::Args)]
pub struct Options {
    /// Branches a second
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
    #[arg(long, default_value = "60", value_parser = seconds)]
    seconds: Duration,
    /// Every second one is a branch of the one before. Their popularity follows Zipf's law
    #[arg(long, default_value_t = 8, value_parser = positive())]
    templates: u64,
    #[arg(long, default_value_t = 8, value_parser = positive())]
    template_mb: u64,
    /// Seconds from a branch's first answer to its deletion. Half of the deletions erase
    #[arg(long, default_value = "2", value_parser = seconds)]
    life: Duration,
    /// The templates' history window in seconds, which is how long their branches stay in the trash [default: the cluster's]
    #[arg(long, value_parser = seconds)]
    history: Option<Duration>,
    /// Seconds for the last deletions' work to end
    #[arg(long, default_value = "10", value_parser = seconds)]
    settle: Duration,
    #[command(flatten)]
    beside: Beside,
}

struct Churn {
    team: Arc<Team>,
    templates: Vec<(Lineage, Dataset)>,
    life: Duration,
    report: Arc<Report>,
}

impl Churn {
    async fn one(self: Arc<Self>, number: usize, due: Instant) -> Result<()> {
        let Self { team, templates, life, report } = &*self;
        let rng = &mut fastrand::Rng::new();
        let (parent, dataset) = &templates[zipf(rng, templates.len() as u64) as usize];
        let (name, row) =
            (format!("{}-{number}", team.name), mix(zipf(rng, dataset.rows())) % dataset.rows());
        team.branch(&name, parent).await?;
        report.waits("branch, created").record(due.elapsed());
        let (database, lineage) = (team.open(&name).await?, parent.then(&name));
        database.transact(&[dataset.count_view(row), lineage.signature()]).await?.expect_changed(0, 1)?;
        tokio::try_join!(lineage.check(&database), dataset.read_by_key(&database, row))?;
        report.waits("branch, written and read").record(due.elapsed());

        tokio::time::sleep(*life).await;
        let (path, sent) = (format!("databases/{name}?erase={}", number.is_multiple_of(2)), Instant::now());
        team.api().call(Method::DELETE, &path, None).await?;
        report.waits("deletion").record(sent.elapsed());
        Ok(())
    }
}

async fn make_templates(options: &Options, bench: &Bench, team: &Team) -> Result<Vec<(Lineage, Dataset)>> {
    let (mut templates, _fast) = (Vec::<(Lineage, Dataset)>::new(), bench.fast_store().await?);
    let mut schemas = Schema::value_variants().iter().cycle();
    for number in 0..options.templates {
        let name = format!("{}-template-{number}", team.name);
        templates.push(match templates.last().filter(|_| number % 2 == 1) {
            Some((parent, dataset)) => (team.descend(&name, parent).await?, *dataset),
            None => {
                let schema = *schemas.next().expect("they repeat");
                let dataset =
                    Dataset { schema, size_mb: options.template_mb, compressibility: 4, amendments: 0 };
                (team.template(bench, &name, Some(dataset)).await?, dataset)
            }
        });
        if let Some(history) = options.history {
            let window = json!({"history_ms": history.as_millis() as u64});
            team.api().call(Method::PATCH, &format!("databases/{name}"), Some(window)).await?;
        }
        team.api().suspend(&name, true).await?;
    }
    Ok(templates)
}

/// Notes the bucket's objects at even steps, which shows whether deletion keeps up.
async fn watch_bucket(bench: &Bench, length: Duration) -> Result<()> {
    let (store, start) = (&bench.cluster.store, tokio::time::Instant::now());
    for look in (0..=LOOKS).filter(|_| store.is_known()) {
        let at = length * look / LOOKS;
        tokio::time::sleep_until(start + at).await;
        bench.report.figure("objects in the bucket", &format!("at {at:.0?}"), store.stats().await?.objects);
    }
    Ok(())
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (report, store, shards) = (&bench.report, &bench.cluster.store, bench.plan.shard.count as f64);
    let team = Team::create(bench).await?;
    let templates = make_templates(options, bench, &team).await?;
    let neighbours = Neighbours::create(&options.beside, bench, options.seconds).await?;
    let churn = Arc::new(Churn { team, templates, life: options.life, report: report.clone() });
    bench.meet().await?;

    bench.say("branching");
    let (cpu, before, start) = (bench.cpu_s()?, store.stats().await?, Instant::now());
    let (schedule, each) = (steady(options.rate / shards, options.seconds).zip(0..), churn.clone());
    tokio::try_join!(
        open_loop(report, schedule, move |number, due| each.clone().one(number, due)),
        neighbours.work(bench),
        watch_bucket(bench, options.seconds),
    )?;
    let made = report.waits("branch, written and read").count() as f64;
    report.total("branches", "asked/s", made / options.seconds.as_secs_f64());
    report.total("branches", "finished/s", made / start.elapsed().saturating_sub(options.life).as_secs_f64());
    report.figure("branches", "gateways", bench.cluster.gateways.len() as f64);
    tokio::time::sleep(options.settle).await;
    bench.cpu_s()?.since(&cpu).scaled(1e3 / made / shards).report(report, "CPU ms per branch");
    if store.is_known() {
        let after = store.stats().await?;
        report.figure("objects in the bucket", "settled", after.objects);
        let used = after.since(before);
        let kinds =
            [("requests", used.requests()), ("GETs", used.get), ("PUTs", used.put), ("LISTs", used.list)];
        for (kind, count) in kinds.into_iter().chain([("KB uploaded", used.bytes_in / 1e3)]) {
            report.figure("store per branch", kind, count / made / shards);
        }
    }

    bench.meet().await?;
    bench.say("checking the templates and the neighbours from cold");
    for (lineage, dataset) in &churn.templates {
        churn.team.api().suspend(lineage.name(), true).await?;
        let database = churn.team.database(lineage.name());
        lineage.check(&database).await?;
        anyhow::ensure!(dataset.scan(&database).await?.1 == 0, "a branch's write is in {}", lineage.name());
    }
    neighbours.audit(bench).await
}
