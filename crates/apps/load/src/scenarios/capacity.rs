//! The highest mean rate of cold wakes that holds a p99 of one second, and what a wake costs each role.
//!
//! The search is a staircase: up after a storm that holds, down after one that doesn't, with a smaller step at
//! each turn. Unlike a bisection, it can climb back past a storm that failed because the machine stalled.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use super::{
    Bench,
    crowd::Crowd,
    population::Population,
    seconds,
    storm::{Request, Visit, evict, report_store},
};
use crate::{
    data::ledger::Work,
    pace::{open_loop, steady, surge},
    plot::short,
    report::Waits,
};

const LIMIT: Duration = Duration::from_secs(1);
const FIRST_STEP: f64 = 1.4;
const STEP_MIN: f64 = 1.04;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    population: Population,
    /// How many storms to try. With 0, only the cost of a wake is measured
    #[arg(long, default_value_t = 7)]
    trials: usize,
    /// The length of each storm, and of the calm stretch
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// The first storm's mean wakes a second [default: what would fill the nodes' cores at its peak]
    #[arg(long)]
    start_rate: Option<f64>,
    /// The storms' first requests, taken in turn
    #[arg(long, value_enum, value_delimiter = ',', default_value = "key,index,transaction")]
    requests: Vec<Request>,
    /// Other databases, each written about once a second during the storms
    #[arg(long, default_value_t = 100)]
    writers: usize,
    /// Wakes a second in the calm stretch
    #[arg(long, default_value_t = 50.0)]
    calm_rate: f64,
    /// Their first requests
    #[arg(long, value_enum, value_delimiter = ',', default_value = "key,index")]
    calm_requests: Vec<Request>,
}

struct Search<'a> {
    options: &'a Options,
    bench: &'a Bench,
    rng: fastrand::Rng,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    options.population.ensure(bench).await?;
    let rng = bench.rng();
    let mut search = Search { options, bench, rng };
    let cpu_s_a_wake = search.calm().await?;
    if options.trials == 0 {
        return Ok(());
    }

    let writers = Crowd::create(bench, options.writers, 1000, Work::Update).await?;
    let cores = bench.cluster.node_cores()? as f64;
    let filling = Some(cores / cpu_s_a_wake / 2.0).filter(|rate| rate.is_normal() && *rate > 0.0);
    let mut rate = options.start_rate.or(filling).unwrap_or(options.calm_rate).round();
    let (mut step, mut last, mut held, mut missed) = (FIRST_STEP, None, 0.0, Vec::new());
    for _ in 0..options.trials {
        let holds = search.storm(rate, &writers).await?;
        if last.replace(holds) == Some(!holds) {
            step = step.sqrt().max(STEP_MIN);
        }
        match holds {
            true => (held, rate) = (rate.max(held), (rate * step).ceil()),
            false => {
                missed.push(rate);
                rate = (rate / step).floor().max(1.0);
            }
        }
    }
    let above = missed.iter().copied().filter(|rate| *rate > held).fold(f64::INFINITY, f64::min);
    bench.report.figure("capacity", "wakes/s", held);
    bench.report.figure("capacity", "missed at", above);
    bench.report.figure("capacity", "cores", cores);
    writers.audit(bench).await
}

impl Search<'_> {
    /// Visits to different databases, which are cold.
    async fn sample(&mut self, count: usize, requests: &[Request]) -> Result<Vec<Visit>> {
        let population = &self.options.population;
        ensure!(count <= population.count, "this needs a --population of {count}, or fewer --seconds");
        let mut numbers: Vec<_> = (0..population.count).collect();
        self.rng.shuffle(&mut numbers);
        let chosen = numbers.into_iter().take(count).zip(requests.iter().cycle());
        let draw =
            |(number, request): (_, &_)| Visit::draw(self.bench, population, number, *request, &mut self.rng);
        let visits: Vec<_> = chosen.map(draw).collect();
        evict(self.bench, &visits).await?;
        Ok(visits)
    }

    /// Gives the CPU seconds of a wake, less what the nodes use when idle.
    async fn calm(&mut self) -> Result<f64> {
        let (options, bench, report) = (self.options, self.bench, &self.bench.report);
        let moments: Vec<_> = steady(options.calm_rate, options.seconds).collect();
        // The first wakes of a process also open its connections and grow its heap.
        bench.say("warming up");
        let visits = self.sample(moments.len(), &options.calm_requests).await?;
        let early: Vec<_> = moments.iter().map(|moment| *moment / 5).take(moments.len() / 2).collect();
        wake(bench, &visits, &early, Waits::default(), usize::MAX).await?;
        evict(bench, &visits).await?;

        bench.say("idle, then calm");
        bench.until_quiet().await?;
        let idle = bench.idle_cpu(options.seconds / 3).await?;
        let (cpu, store, start) = (bench.cpu_s()?, bench.cluster.store.stats().await?, Instant::now());
        wake(bench, &visits, &moments, report.waits("calm wake"), usize::MAX).await?;
        let each = 1.0 / visits.len() as f64;
        let used = bench.cpu_s()?.since(&cpu).since(&idle.scaled(start.elapsed().as_secs_f64())).scaled(each);
        report_store(bench, "store per calm wake", store, each).await?;
        used.scaled(1e3).report(report, "CPU ms per calm wake, less idle");

        let (cpu, start) = (bench.cpu_s()?, Instant::now());
        evict(bench, &visits).await?;
        let suspends = bench.cpu_s()?.since(&cpu).since(&idle.scaled(start.elapsed().as_secs_f64()));
        suspends.scaled(1e3 * each).report(report, "CPU ms per eviction, less idle");
        Ok(used.total())
    }

    /// Whether a storm at this mean rate holds its p99.
    async fn storm(&mut self, rate: f64, writers: &Crowd) -> Result<bool> {
        let (options, bench) = (self.options, self.bench);
        let count = (rate * options.seconds.as_secs_f64()).ceil() as usize;
        let visits = self.sample(count, &options.requests).await?;
        let moments = surge(&mut self.rng, count, options.seconds);
        let (waits, commits, cpu) = (Waits::default(), Waits::default(), bench.cpu_s()?);
        let (late, ()) = tokio::try_join!(
            wake(bench, &visits, &moments, waits.clone(), count / 100),
            writers.steady(bench, 1.0, options.seconds, commits.clone()),
        )?;
        let (holds, sent) = (late <= count / 100, waits.count());
        let group = format!("{rate}/s {}", if holds { "held" } else { "missed" });
        bench.say(format!("{group}: p99 {} ms, of {sent} wakes", short(waits.quantile_ms(0.99))));
        for (name, value) in [
            ("p50", waits.quantile_ms(0.5)),
            ("p99", waits.quantile_ms(0.99)),
            ("writers' p99", commits.quantile_ms(0.99)),
            ("CPU ms", bench.cpu_s()?.since(&cpu).total() * 1e3 / sent as f64),
        ] {
            bench.report.figure(&group, name, value);
        }
        evict(bench, &visits).await?;
        Ok(holds)
    }
}

/// Makes the visits, and counts those that pass the limit. It sends no more once over `late_max` have, since
/// the storm has then missed, and a longer backlog would only delay the next.
async fn wake(
    bench: &Bench,
    visits: &[Visit],
    moments: &[Duration],
    waits: Waits,
    late_max: usize,
) -> Result<usize> {
    let late = Arc::new(AtomicUsize::new(0));
    let (seen, counted) = (late.clone(), late.clone());
    let schedule: Vec<_> = moments.iter().copied().zip(visits.iter().cloned()).collect();
    let schedule = schedule.into_iter().take_while(move |_| seen.load(Relaxed) <= late_max);
    open_loop(&bench.report, schedule, move |visit, due| {
        let (waits, late) = (waits.clone(), counted.clone());
        async move {
            let mut answer = std::pin::pin!(visit.ask());
            let early = tokio::time::timeout_at((due + LIMIT).into(), &mut answer).await;
            late.fetch_add(usize::from(early.is_err() || due.elapsed() > LIMIT), Relaxed);
            match early {
                Ok(answered) => answered?,
                Err(_) => answer.await?,
            }
            waits.record(due.elapsed());
            Ok(())
        }
    })
    .await?;
    Ok(late.load(Relaxed))
}
