//! Storms in which a node, a link or a disk fails at the peak, wholly or in part.
//!
//! On one machine the faults are made here (`harm`). For a cluster elsewhere the storms keep to a timetable, and
//! whoever runs the machines makes them. Commits are then checked whether or not the fault has ended.

mod harm;
mod stragglers;
mod visitors;

use std::{
    pin::pin,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use tokio::time::{sleep, timeout};

use self::{
    harm::{Case, Strike},
    stragglers::Stragglers,
    visitors::Visitors,
};
use super::{
    Bench, SET_UP_WIDTH,
    crowd::Crowd,
    failover::heal,
    population::Population,
    positive, seconds,
    storm::{Request, Visit, evict},
};
use crate::{
    cluster::Target,
    data::ledger::Work,
    pace::{for_each, open_loop, surge},
};

/// Every role can lose a node, and a compute can lose two log nodes.
const LAYOUT: &str = "--gateways 2 --computes 3 --log-nodes 4 --page-servers 4";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    population: Population,
    /// A storm for each [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    cases: Vec<Case>,
    /// Cold wakes in each storm
    #[arg(long, default_value_t = 3000)]
    wakes: usize,
    #[arg(long, default_value = "25", value_parser = seconds)]
    seconds: Duration,
    /// Other databases, each written about once a second throughout
    #[arg(long, default_value_t = 1000)]
    writers: usize,
    /// Client sessions on cold applications, around each peak
    #[arg(long, default_value_t = 30)]
    sessions: u64,
    /// The size of those applications, in MiB
    #[arg(long, default_value_t = 256, value_parser = positive())]
    session_mb: u64,
    /// A fault ends after this many seconds, or when every request has been answered
    #[arg(long, default_value = "25", value_parser = seconds)]
    lasts: Duration,
    /// Make no faults, and have the first storm peak at this Unix time, so that you can make them on other machines
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    peak_at: Option<Duration>,
    /// With --peak-at, the seconds from one peak to the next
    #[arg(long, default_value = "60", value_parser = seconds)]
    every: Duration,
    /// Make the population and stop
    #[arg(long)]
    set_up_only: bool,
}

impl Options {
    pub fn target(&self, given: &Target) -> Target {
        given.clone().rigged(LAYOUT)
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (population, shard) = (&options.population, bench.plan.shard);
    ensure!(population.count >= options.wakes, "--population must be at least --wakes");
    ensure!(
        bench.cluster.rig().is_some() && shard.count == 1 || options.peak_at.is_some() || options.set_up_only,
        "give --tidewell to have the faults made on this machine, or --peak-at to make them yourself"
    );
    heal(bench).await?;
    population.ensure(bench).await?;
    let visitors = Visitors::plan(bench, options.sessions, options.session_mb).await?;
    if options.set_up_only {
        return Ok(());
    }
    let _balancer = bench.cluster.watch_gateways();
    let rng = &mut bench.rng();
    let mut numbers: Vec<_> = shard.members(population.count).collect();
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    for (turn, &case) in (0..).zip(cases) {
        rng.shuffle(&mut numbers);
        let requests = [Request::Key, Request::Index, Request::Transaction].into_iter().cycle();
        let chosen = numbers[..shard.share(options.wakes)].iter().zip(requests);
        let visits: Vec<_> =
            chosen.map(|(number, request)| Visit::draw(bench, population, *number, request, rng)).collect();
        if turn == 0 {
            evict(bench, &visits).await?;
        }
        let moments = surge(rng, visits.len(), options.seconds);
        let peak_at = options.peak_at.map(|first| SystemTime::UNIX_EPOCH + first + options.every * turn);
        Storm { options, bench, case, visits, visitors: &visitors }.run(moments, peak_at).await?;
    }
    Ok(())
}

struct Storm<'a> {
    options: &'a Options,
    bench: &'a Bench,
    case: Case,
    visits: Vec<Visit>,
    visitors: &'a Visitors,
}

impl Storm<'_> {
    async fn run(&self, moments: Vec<Duration>, peak_at: Option<SystemTime>) -> Result<()> {
        let Self { options, bench, visitors, .. } = *self;
        let (report, length) = (&bench.report, options.seconds);
        let name = self.case.to_possible_value().expect("every case has a name").get_name().to_owned();
        // New ones each time, since the last fault crowded the old ones onto its survivors.
        let writers =
            Crowd::create(bench, bench.plan.shard.share(options.writers), 1000, Work::Update).await?;
        visitors.copy(bench).await?;
        let terms = writers.terms(bench).await?;
        let strike = match (peak_at, bench.cluster.rig()) {
            (None, Some(rig)) => Some(Strike::aim(bench, rig).await?),
            _ => None,
        };
        if let Some(peak_at) = peak_at {
            bench.say("ready");
            let wait = (peak_at - length / 2).duration_since(SystemTime::now());
            sleep(wait.with_context(|| {
                format!("too late for {name}: give a later --peak-at, or a longer --every")
            })?)
            .await;
        }

        bench.say(&name);
        let [wakes, commits, first_pages] =
            ["wake", "commit", "first page"].map(|kind| report.waits(&format!("{name}, {kind}")));
        let (schedule, waits) = (moments.into_iter().zip(self.visits.clone()), wakes.clone());
        let stragglers = Stragglers::since_now();
        let waking = open_loop(report, schedule, {
            let stragglers = stragglers.clone();
            move |visit, due| {
                let (waits, stragglers) = (waits.clone(), stragglers.clone());
                async move {
                    visit.ask().await?;
                    waits.record(due.elapsed());
                    stragglers.note(&visit.database.name, due);
                    Ok(())
                }
            }
        });
        let writing = writers.steady(bench, 1.0, length, commits.clone());
        let load =
            async { tokio::try_join!(waking, writing, visitors.come(bench, length, first_pages.clone())) };
        self.strike_during(strike, async { load.await.map(drop) }).await?;

        if peak_at.is_none() {
            heal(bench).await?;
        }
        bench.meet().await?;
        let figures = [
            ("wake p99", wakes.quantile_ms(0.99)),
            ("longest", wakes.quantile_ms(1.0).max(commits.quantile_ms(1.0))),
            ("commit p99", commits.quantile_ms(0.99)),
            ("take-overs", writers.terms(bench).await? - terms),
            ("first page p50", first_pages.quantile_ms(0.5)),
            ("max", first_pages.quantile_ms(1.0)),
        ];
        figures.iter().for_each(|(figure, value)| report.figure(&name, figure, *value));
        bench.say(figures.map(|(figure, value)| format!("{figure} {value:.0}")).join(", "));
        stragglers.explain(bench).await?;
        self.check_commits().await?;
        visitors.audit(bench).await?;
        writers.audit(bench).await
    }

    async fn strike_during(
        &self,
        strike: Option<Strike<'_>>,
        load: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Some(mut strike) = strike else { return load.await };
        let mut load = pin!(load);
        let mut ended = timeout(self.options.seconds / 2, &mut load).await;
        if ended.is_err() {
            strike.make(self.case)?;
            ended = timeout(self.options.lasts, &mut load).await;
        }
        strike.end()?;
        if let Ok(ended) = ended { ended } else { load.await }
    }

    /// Looks for the storm's commits from cold, and leaves its databases evicted.
    async fn check_commits(&self) -> Result<()> {
        let Self { bench, visits, .. } = self;
        evict(bench, visits).await?;
        let _fast = bench.fast_store().await?;
        for_each(visits, SET_UP_WIDTH, async |visit| visit.check_commit(bench).await).await
    }
}
