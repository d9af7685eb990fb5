//! The wake storm.
//!
//! The storm itself has only the three first requests, so that its store requests and CPU can be divided by
//! its wakes. Joins, warm wakes and the scan come afterwards, on other databases, and are reported apart.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use super::{Bench, SET_UP_WIDTH, crowd::Crowd, population::Population, positive, seconds};
use crate::{
    client::hrana::Database,
    data::{dataset::Dataset, ledger::Work},
    pace::{for_each, mix, open_loop, surge, zipf},
    report::Waits,
};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    population: Population,
    /// Cold wakes in the storm, each of a different database
    #[arg(long, default_value_t = 3000)]
    wakes: usize,
    #[arg(long, default_value = "20", value_parser = seconds)]
    seconds: Duration,
    /// The first requests, taken in turn
    #[arg(long, value_enum, value_delimiter = ',', default_value = "key,index,transaction")]
    requests: Vec<Request>,
    /// Other databases, each written about once a second throughout
    #[arg(long, default_value_t = 500)]
    writers: usize,
    /// Wakes for each figure after the storm: the cold join, the next query and the warm wake
    #[arg(long, default_value_t = 300)]
    follow_ups: usize,
    /// Wake idle databases and not fully cold ones: after an aged eviction, and a restart of computes and page servers
    #[arg(long)]
    idle: bool,
    /// What the store sends in a second for each page server, in MB. By default there is no limit
    #[arg(long, value_parser = positive())]
    link_mb: Option<u64>,
    /// Leave out the cold full scan
    #[arg(long)]
    no_scan: bool,
    /// Make the population and stop
    #[arg(long)]
    set_up_only: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum Request {
    Key,
    Index,
    Transaction,
    Join,
}

/// One database, and what will be asked of it.
#[derive(Clone)]
pub(super) struct Visit {
    pub database: Database,
    dataset: Dataset,
    request: Request,
    row: u64,
    mark: u64,
}

impl Visit {
    pub fn draw(
        bench: &Bench,
        population: &Population,
        number: usize,
        request: Request,
        rng: &mut fastrand::Rng,
    ) -> Self {
        let (name, dataset) = population.member(number);
        // Some ask for a row that was changed after the import, where a stale page would show.
        let row = match dataset.amendments > 0 && rng.u8(..5) == 0 {
            true => dataset.amended_row(rng.u64(..dataset.amendments)),
            false => mix(zipf(rng, dataset.rows()) ^ mix(number as u64)) % dataset.rows(),
        };
        Self {
            database: bench.cluster.database(&name),
            dataset,
            request,
            row,
            mark: fastrand::u64(..1 << 62),
        }
    }

    pub async fn ask(&self) -> Result<()> {
        let Self { database, dataset, row, .. } = self;
        match self.request {
            Request::Key => dataset.read_by_key(database, *row).await,
            Request::Index => dataset.read_by_index(database, *row).await,
            Request::Transaction => dataset.transact(database, *row, self.mark).await,
            Request::Join => dataset.join(database, *row).await,
        }
        .with_context(|| format!("row {row} of {}", database.name))
    }

    /// If it was a transaction, looks for what that wrote, and evicts the database again.
    pub async fn check_commit(&self, bench: &Bench) -> Result<()> {
        let Self { database, dataset, row, mark, request: Request::Transaction } = self else {
            return Ok(());
        };
        dataset
            .check_transaction(database, *row, *mark)
            .await
            .unwrap_or_else(|error| bench.report.fail(&error));
        bench.cluster.admin.suspend(&database.name, true).await
    }

    pub fn writes(&self) -> bool {
        self.request == Request::Transaction
    }

    /// By its request, its schema and its size.
    pub fn labels(&self, case: &str) -> [String; 3] {
        let request = match self.request {
            Request::Key => "key",
            Request::Index => "index",
            Request::Transaction => "transaction",
            Request::Join => "join",
        };
        let Dataset { schema, size_mb, .. } = self.dataset;
        [
            format!("{case} {request}"),
            format!("by schema, {} {request}", schema.layout().name),
            format!("by size, {size_mb} MiB {request}"),
        ]
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (population, shard, report) = (&options.population, bench.plan.shard, &bench.report);
    let (wakes, follow_ups) = (shard.share(options.wakes), shard.share(options.follow_ups));
    let needed = wakes + 2 * follow_ups + 1;
    ensure!(
        options.set_up_only || needed <= shard.share(population.count),
        "this run wakes {} different databases, so --population must be at least that",
        needed * shard.count
    );
    ensure!(!options.idle || shard.count == 1, "--idle restarts nodes, so it can't have --shard");
    population.ensure(bench).await?;
    if options.set_up_only {
        return Ok(());
    }

    let rng = &mut bench.rng();
    let mut numbers: Vec<_> = shard.members(population.count).collect();
    rng.shuffle(&mut numbers);
    let mut sample = |count: usize, requests: &[Request]| -> Vec<Visit> {
        let chosen = numbers.drain(..count).zip(requests.iter().cycle());
        chosen.map(|(number, request)| Visit::draw(bench, population, number, *request, rng)).collect()
    };
    let storm = sample(wakes, &options.requests);
    let (joins, seconds) = (sample(follow_ups, &[Request::Join]), sample(follow_ups, &[Request::Key]));
    let scanned = sample(1, &[Request::Key]);
    let everyone = [&storm[..], &joins, &seconds, &scanned].concat();
    let case = if options.idle { "idle" } else { "cold" };
    bench.say("evicting, and waking the writers");
    evict(bench, &everyone).await?;
    if options.idle {
        let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
        let others =
            numbers.iter().map(|number| population.member(*number).0).chain(admin.names("template-").await?);
        for_each(others, SET_UP_WIDTH, async |name| admin.suspend(&name, true).await).await?;
        bench.age(case, &Vec::from_iter(everyone.iter().map(|visit| &*visit.database.name))).await?;
    }
    let mut _link = None;
    if let Some(mb) = options.link_mb {
        let bytes = mb * bench.page_servers().await?.len() as u64 * 1_000_000;
        _link = Some(bench.cluster.store.with_faults(serde_json::json!({"get_bytes_per_s": bytes})).await?);
    }
    // Before the writers wake, since they would be suspended during a long wait.
    bench.meet().await?;
    bench.until_quiet().await?;
    let writers = Crowd::create(bench, shard.share(options.writers), 1000, Work::Update).await?;
    bench.meet().await?;

    // What the writers cost alone is taken off the storm's CPU.
    let (calm, cpu) = (options.seconds.min(Duration::from_secs(3)), bench.cpu_s()?);
    writers.steady(bench, 1.0, calm, report.waits("writers before")).await?;
    let writers_cpu = bench.cpu_s()?.since(&cpu).scaled(options.seconds.div_duration_f64(calm));

    bench.say("storm");
    let (cpu, store, start) = (bench.cpu_s()?, bench.cluster.store.stats().await?, Instant::now());
    tokio::try_join!(
        visit_all(bench, &storm, options.seconds, rng, |visit| visit.labels(case).into()),
        writers.steady(bench, 1.0, options.seconds, report.waits("writers during")),
    )?;
    let (each, elapsed) = (1.0 / options.wakes as f64, start.elapsed());
    bench.cpu_s()?.since(&cpu).since(&writers_cpu).scaled(1e3 * each).report(report, "CPU ms per wake");
    report_store(bench, "store per wake", store, each).await?;
    report.total("storm", "mean wakes/s", wakes as f64 / options.seconds.as_secs_f64());
    report.total("storm", "finished/s", wakes as f64 / elapsed.as_secs_f64());

    bench.meet().await?;
    bench.say("checking the storm's commits from cold");
    evict(bench, &storm).await?;
    let fast = bench.fast_store().await?;
    for_each(&storm, SET_UP_WIDTH, async |visit| visit.check_commit(bench).await).await?;
    drop(fast);

    bench.meet().await?;
    bench.say("joins and warm wakes");
    let length = options.seconds.min(Duration::from_secs(5));
    let store = bench.cluster.store.stats().await?;
    visit_all(bench, &joins, length, rng, |visit| visit.labels(case).into()).await?;
    report_store(bench, &format!("store per {case} join"), store, 1.0 / options.follow_ups as f64).await?;
    visit_all(bench, &seconds, length, rng, |_| Vec::new()).await?;
    let join_elsewhere =
        |visit: &Visit| Visit { request: Request::Join, row: mix(visit.row), ..visit.clone() };
    let next: Vec<_> = seconds.iter().map(join_elsewhere).collect();
    visit_all(bench, &next, length, rng, |_| vec!["next query, join".into()]).await?;
    for_each(&seconds, SET_UP_WIDTH, async |visit| {
        bench.cluster.admin.suspend(&visit.database.name, false).await
    })
    .await?;
    visit_all(bench, &seconds, length, rng, |_| vec!["warm wake".into()]).await?;

    bench.meet().await?;
    if !options.no_scan && shard.index == 0 {
        let (Visit { database, dataset, .. }, start) = (&scanned[0], Instant::now());
        bench.say(format!("scanning {}", database.name));
        let (bytes, _) = dataset.scan(database).await?;
        report.figure(
            &format!("{case} scan"),
            "row MB/s",
            bytes as f64 / 1e6 / start.elapsed().as_secs_f64(),
        );
    }
    evict(bench, &everyone[wakes..]).await?;
    writers.audit(bench).await
}

pub(super) async fn evict(bench: &Bench, visits: &[Visit]) -> Result<()> {
    let _fast = bench.fast_store().await?;
    for_each(visits, SET_UP_WIDTH, async |visit| {
        bench.cluster.admin.suspend(&visit.database.name, true).await
    })
    .await
}

/// Makes the visits in a surge, and records each wait under all of its labels.
async fn visit_all(
    bench: &Bench,
    visits: &[Visit],
    length: Duration,
    rng: &mut fastrand::Rng,
    labels: impl Fn(&Visit) -> Vec<String>,
) -> Result<()> {
    let with_waits = |visit: &Visit| {
        let waits: Arc<[Waits]> = labels(visit).iter().map(|label| bench.report.waits(label)).collect();
        (visit.clone(), waits)
    };
    let schedule: Vec<_> =
        surge(rng, visits.len(), length).into_iter().zip(visits.iter().map(with_waits)).collect();
    open_loop(&bench.report, schedule.into_iter(), |(visit, waits), due| async move {
        visit.ask().await?;
        let wait = due.elapsed();
        waits.iter().for_each(|waits| waits.record(wait));
        Ok(())
    })
    .await
}

pub(super) async fn report_store(
    bench: &Bench,
    group: &str,
    before: crate::client::admin::StoreStats,
    each: f64,
) -> Result<()> {
    if bench.cluster.store.is_known() {
        let used = bench.cluster.store.stats().await?.since(before);
        bench.report.figure(group, "requests", used.requests() * each);
        bench.report.figure(group, "GETs", used.get * each);
        bench.report.figure(group, "MB read", used.bytes_out / 1e6 * each);
    }
    Ok(())
}
