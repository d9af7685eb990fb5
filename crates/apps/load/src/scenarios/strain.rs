//! Storms that are meant to hurt: skewed onto one page server, beside one that has just joined or is slow, with
//! nodes killed at the peak, and far beyond what the cluster can take.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::time::sleep;

use super::{
    Bench, SET_UP_WIDTH,
    crowd::Crowd,
    failover::{Paused, heal},
    overload,
    population::Population,
    seconds,
    storm::{Request, Visit, evict},
};
use crate::{
    data::ledger::Work,
    pace::{for_each, open_loop, surge},
};

/// Page servers' shares of the wakes are compared over stretches this long.
const WINDOW: Duration = Duration::from_secs(2);
/// A slow server runs for the first of these, and then stands still for the second.
const STUTTER: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(190)];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    population: Population,
    /// Cold wakes in each storm, except the overload
    #[arg(long, default_value_t = 4000)]
    wakes: usize,
    #[arg(long, default_value = "8", value_parser = seconds)]
    seconds: Duration,
    /// Other databases, each written about once a second throughout
    #[arg(long, default_value_t = 500)]
    writers: usize,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "even,skewed,joined,slow,kills,overload")]
    cases: Vec<Case>,
    #[command(flatten)]
    overload: overload::Flood,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Case {
    /// Databases taken at random
    Even,
    /// Databases that were all last on one page server. The population must be the wakes times the servers
    Skewed,
    /// One page server is empty while the others are full
    Joined,
    /// One page server runs a twentieth of the time
    Slow,
    /// A page server, a compute and the catalog's leader are killed at the peak
    Kills,
    /// Five times the rate that the cluster can finish
    Overload,
}

struct Strain<'a> {
    options: &'a Options,
    bench: &'a Bench,
    writers: Crowd,
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let population = &options.population;
    ensure!(population.count >= 2 * options.wakes, "--population must be at least twice --wakes");
    population.ensure(bench).await?;
    let rng = &mut fastrand::Rng::new();
    let mut visits: Vec<_> = (0..population.count)
        .map(|number| Visit::draw(bench, population, number, Request::Key, rng))
        .collect();
    let strain =
        Strain { options, bench, writers: Crowd::create(bench, options.writers, 1000, Work::Update).await? };
    for case in &options.cases {
        rng.shuffle(&mut visits);
        let (some, others) = visits.split_at(options.wakes);
        match case {
            Case::Even => strain.storm("even", some, async { Ok(()) }).await?,
            Case::Skewed => strain.skewed(&visits).await?,
            Case::Joined => strain.joined(some, &others[..some.len()]).await?,
            Case::Slow => strain.storm("slow", some, strain.stutter()).await?,
            Case::Kills => {
                let moments = surge(rng, some.len(), options.seconds);
                tokio::try_join!(strain.wake("kills", some, &moments), strain.kill_at_peak())?;
                evict(bench, some).await?;
            }
            Case::Overload => {
                overload::run(&options.overload, bench, &visits, &strain.writers, options.seconds).await?
            }
        }
        heal(bench).await?;
    }
    strain.writers.audit(bench).await
}

impl Strain<'_> {
    /// Makes the visits beside the writers.
    async fn wake(&self, label: &str, visits: &[Visit], moments: &[Duration]) -> Result<()> {
        self.bench.say(label);
        let report = &self.bench.report;
        let waits = report.waits(&format!("{label}, wake"));
        let schedule: Vec<_> = moments.iter().copied().zip(visits.iter().cloned()).collect();
        let waking = open_loop(report, schedule.into_iter(), move |visit, due| {
            let waits = waits.clone();
            async move {
                visit.ask().await?;
                waits.record(due.elapsed());
                Ok(())
            }
        });
        let commits = report.waits(&format!("{label}, commit"));
        tokio::try_join!(waking, self.writers.steady(self.bench, 1.0, self.options.seconds, commits))?;
        Ok(())
    }

    async fn storm(
        &self,
        label: &str,
        visits: &[Visit],
        harm: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let moments = surge(&mut fastrand::Rng::new(), visits.len(), self.options.seconds);
        tokio::try_join!(self.wake(label, visits, &moments), harm)?;

        let mut windows = BTreeMap::<u32, BTreeMap<String, f64>>::new();
        for (moment, server) in moments.iter().zip(self.page_servers(visits).await?) {
            *windows.entry(moment.div_duration_f64(WINDOW) as u32).or_default().entry(server).or_default() +=
                1.0;
        }
        let servers = self.bench.busiest("page").await?.len() as f64;
        let over_mean = |counts: &BTreeMap<_, f64>| {
            counts.values().fold(0.0, |a, b| b.max(a)) * servers / counts.values().sum::<f64>()
        };
        let worst = windows.values().map(over_mean).fold(0.0, f64::max);
        self.bench.report.figure("busiest page server over the mean, worst 2 s", label, worst);
        evict(self.bench, visits).await
    }

    async fn page_server(&self, visit: &Visit) -> Result<String> {
        let shown = self.bench.cluster.admin.get(&format!("databases/{}", visit.database.name)).await?;
        Ok(shown["page_server"]
            .as_str()
            .context("a database fell asleep: raise the idle timeout")?
            .to_owned())
    }

    async fn page_servers(&self, visits: &[Visit]) -> Result<Vec<String>> {
        let servers = Mutex::new(vec![String::new(); visits.len()]);
        for_each(visits.iter().enumerate(), SET_UP_WIDTH, async |(at, visit)| {
            let server = self.page_server(visit).await?;
            servers.lock()[at] = server;
            Ok(())
        })
        .await?;
        Ok(servers.into_inner())
    }

    async fn skewed(&self, visits: &[Visit]) -> Result<()> {
        let (target, chosen) = (self.bench.busiest("page").await?.remove(0).name, Mutex::new(Vec::new()));
        let fast = self.bench.fast_store().await?;
        let wanted = visits.iter().take_while(|_| chosen.lock().len() < self.options.wakes);
        for_each(wanted, SET_UP_WIDTH, async |visit| {
            visit.ask().await?;
            if self.page_server(visit).await? == target {
                chosen.lock().push(visit.clone());
            }
            self.bench.cluster.admin.suspend(&visit.database.name, true).await
        })
        .await?;
        drop(fast);
        let chosen = chosen.into_inner();
        let chosen = chosen.get(..self.options.wakes).context("too few databases were on one page server")?;
        self.storm("skewed", chosen, async { Ok(()) }).await
    }

    /// A drain ends with its node's process, so a drained server that is killed comes back as a newcomer.
    async fn joined(&self, visits: &[Visit], residents: &[Visit]) -> Result<()> {
        let newcomer = self.bench.busiest("page").await?.remove(0);
        self.bench.cluster.admin.call(Method::POST, &format!("nodes/{}/drain", newcomer.name), None).await?;
        let fast = self.bench.fast_store().await?;
        for_each(residents, SET_UP_WIDTH, async |visit| visit.ask().await).await?;
        drop(fast);
        newcomer.signal(Signal::SIGKILL)?;
        sleep(STUTTER[1]).await;
        heal(self.bench).await?;
        self.storm("joined", visits, async { Ok(()) }).await?;
        evict(self.bench, residents).await
    }

    async fn stutter(&self) -> Result<()> {
        let (slow, start) = (self.bench.busiest("page").await?.remove(0), Instant::now());
        while start.elapsed() < self.options.seconds {
            sleep(STUTTER[0]).await;
            let _paused = Paused::new(&slow)?;
            sleep(STUTTER[1]).await;
        }
        Ok(())
    }

    async fn kill_at_peak(&self) -> Result<()> {
        let (page, compute) = (self.bench.busiest("page").await?, self.bench.busiest("compute").await?);
        let leader = self.bench.catalog_leader().await?;
        sleep(self.options.seconds / 2).await;
        [&page[0], &compute[0], &leader].iter().try_for_each(|node| node.signal(Signal::SIGKILL))
    }
}
