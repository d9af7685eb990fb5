//! The whole brief in one run: a storm of idle databases and sessions, beside ordinary and hot writers.
//!
//! Each *phase* has the same load and another fault. It begins with a long sleep, and ends with a check of every commit
//! from cold, while its fault still lasts.

mod fleet;
mod stall;
mod zone;

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde_json::json;
use tokio::time::sleep;

use self::{
    fleet::{Fleet, Periods},
    zone::LostZone,
};
use super::{Bench, failover::heal, population::Population, positive, seconds};
use crate::{client::admin::FaultsGuard, cluster::Target};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Phase {
    /// No fault
    Calm,
    /// Uploads fail until the logs are full
    Stall,
    /// The zone of the catalog's leader is killed at the storm's peak
    Killed,
    /// That zone is paused instead, and resumed later
    Paused,
    /// Its computes come back as zombies at the storm's peak. It follows `paused`
    Resumed,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    population: Population,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "calm,stall,killed,paused,resumed")]
    phases: Vec<Phase>,
    /// For each phase in turn, how many times the usual wakes it has, apart from sessions [default: 1]
    #[arg(long, value_delimiter = ',', value_parser = positive())]
    surges: Vec<u64>,
    /// How many storage machines' shares of the brief to send. The next four counts are for each share
    #[arg(long, default_value_t = 1, value_parser = positive())]
    shares: u64,
    /// Wakes in each storm
    #[arg(long, default_value_t = 100)]
    wakes: usize,
    /// How many of those are a new user's whole session
    #[arg(long, default_value_t = 20)]
    sessions: usize,
    /// Databases that commit about once a second
    #[arg(long, default_value_t = 57)]
    writers: usize,
    /// Databases that are each sent 2 MB/s
    #[arg(long, default_value_t = 10)]
    hot: usize,
    /// One wake in so many is fully cold, and the others are idle
    #[arg(long, default_value_t = 10, value_parser = positive())]
    cold_every: u64,
    /// The size of each session's database, in MiB
    #[arg(long, default_value_t = 8192, value_parser = positive())]
    session_mb: u64,
    /// The size of each hot writer's database, in MiB
    #[arg(long, default_value_t = 8192, value_parser = positive())]
    hot_mb: u64,
    /// What the store sends in a second for each page server, in MB
    #[arg(long, default_value_t = 200, value_parser = positive())]
    link_mb: u64,
    /// Seconds for which the writers run before each storm
    #[arg(long, default_value = "45", value_parser = seconds)]
    warm_up: Duration,
    /// The length of a storm
    #[arg(long, default_value = "60", value_parser = seconds)]
    seconds: Duration,
    /// The length of the storm in the phase `stall`. Uploads go on for its last third, if not before
    #[arg(long, default_value = "300", value_parser = seconds)]
    stall_seconds: Duration,
    /// Leave each zone's fault to you, on other machines. Each phase first prints the Unix time of its peak
    #[arg(long)]
    by_hand: bool,
    /// The population exists, and those of it that don't wake may stay as they are
    #[arg(long)]
    made: bool,
    /// Import the templates, make and evict the population, and stop
    #[arg(long)]
    set_up_only: bool,
}

impl Options {
    pub fn target(&self, given: &Target) -> Target {
        given.with_flags(&zone::layout())
    }

    /// This shard's members of a count for each share.
    fn members(&self, bench: &Bench, each: usize) -> impl ExactSizeIterator<Item = usize> + use<> {
        bench.plan.shard.members(each * self.shares as usize)
    }

    /// For each share, the wakes in a phase that are not sessions.
    fn visits(&self, turn: usize) -> usize {
        (self.wakes - self.sessions) * self.surges.get(turn).map_or(1, |surge| *surge as usize)
    }

    fn visits_max(&self) -> usize {
        (0..self.phases.len()).map(|turn| self.visits(turn)).max().unwrap_or(0)
    }

    /// One that comes again has its number too.
    fn name(&self, turn: usize) -> String {
        let value = self.phases[turn].to_possible_value().expect("every phase has a name");
        match self.phases[..turn].iter().filter(|earlier| **earlier == self.phases[turn]).count() {
            0 => value.get_name().to_owned(),
            earlier => format!("{} {}", value.get_name(), earlier + 1),
        }
    }

    fn validate(&self, bench: &Bench) -> Result<()> {
        ensure!(self.sessions <= self.wakes, "--sessions are among --wakes, so they can't be more");
        let needed = self.visits_max() * self.shares as usize;
        ensure!(self.population.count >= needed, "--population must be at least {needed}");
        let loses_a_zone = self.phases.iter().any(|phase| ![Phase::Calm, Phase::Stall].contains(phase));
        let can_lose_it = self.by_hand || bench.cluster.is_own() && bench.plan.shard.count == 1;
        ensure!(
            !loses_a_zone || self.set_up_only || can_lose_it,
            "give --tidewell to have a zone lost on this machine, or --by-hand to lose it yourself"
        );
        let earlier = [None].into_iter().chain(self.phases.iter().map(Some));
        for (before, phase) in earlier.zip(&self.phases) {
            ensure!(*phase != Phase::Resumed || before == Some(&Phase::Paused), "resumed must follow paused");
        }
        Ok(())
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    options.validate(bench)?;
    let _balancer = bench.cluster.watch_gateways();
    let mut fast = bench.fast_store_for_all().await?;
    if !options.made {
        options.population.ensure(bench).await?;
    }
    let Some(fleet) = Fleet::create(options, bench).await? else { return Ok(()) };
    let mut lost = None;
    for (turn, &phase) in options.phases.iter().enumerate() {
        if phase != Phase::Resumed {
            drop(lost.take());
            bench.say("waiting until every node is healthy");
            heal(bench).await?;
        }
        let name = options.name(turn);
        let storm = fleet.sleep(&name, turn, lost.is_none()).await?;
        bench.meet().await?;
        drop(fast);
        bench.meet().await?;

        let length = if phase == Phase::Stall { options.stall_seconds } else { options.seconds };
        let (periods, link) =
            (Periods::new(&name, phase, options.warm_up, length), cap_link(options, bench).await?);
        let peak_at = (SystemTime::UNIX_EPOCH.elapsed()? + periods.peak()).as_secs_f64();
        bench.say(format!("{name}: warming up, and then a storm that peaks at {peak_at:.2}"));
        let fault = async {
            sleep(options.warm_up).await;
            match phase {
                Phase::Stall => return stall::stop_uploads(bench, &fleet, length * 2 / 3).await,
                Phase::Calm => return Ok(()),
                _ if options.by_hand => return Ok(()),
                _ => sleep(length / 2).await,
            }
            lost = match phase {
                Phase::Resumed => None,
                _ => Some(LostZone::of_the_leader(bench, phase == Phase::Killed).await?),
            };
            Ok(())
        };
        tokio::try_join!(fleet.work(&storm, &periods), fault)?;
        drop(link);
        periods.summarize(bench);
        bench.report.save()?;

        bench.meet().await?;
        fast = bench.fast_store_for_all().await?;
        bench.say(format!("{name}: checking every commit from cold"));
        fleet.check(&storm).await?;
        bench.meet().await?;
    }
    drop(lost);
    fleet.delete().await
}

/// Each stand-in store has an equal part of the bandwidth.
async fn cap_link(options: &Options, bench: &Bench) -> Result<FaultsGuard> {
    let store = &bench.cluster.store;
    if bench.plan.shard.index > 0 || !store.is_known() {
        return Ok(FaultsGuard::default());
    }
    let bytes = options.link_mb as usize * 1_000_000 * bench.page_servers().await?.len() / store.count();
    store.with_faults(json!({"get_bytes_per_s": bytes})).await
}
