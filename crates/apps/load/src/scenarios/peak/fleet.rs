//! The peak's databases, and what they are sent in one phase.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rayon::prelude::*;
use tokio::time::{sleep, timeout};

use super::{Options, Phase};
use crate::{
    apps::{App, history::Calendar},
    data::{
        events::{Events, Table},
        ledger::Work,
    },
    pace::{for_each, mix, open_loop, surge},
    report::{Report, Waits},
    scenarios::{
        Bench, SET_UP_WIDTH,
        crowd::Crowd,
        fresh_name,
        hot::{self, Writer},
        sessions,
        storm::{Request, Visit},
        tenant::{Tenant, Timing},
    },
};

const APPS: [App; 3] = [App::Tracker, App::Market, App::Forum];
const REQUESTS: [Request; 3] = [Request::Key, Request::Index, Request::Transaction];
/// Each application has had an import's day, an ordinary one and a returning user's before its first measured day.
const EARLIER_DAYS: usize = 3;
const PAUSE: Duration = Duration::from_millis(1500);
const HOT_CHECKS_AT_ONCE: usize = 8;
const LOOK_BEFORE_PEAK: Duration = Duration::from_secs(2);

pub struct Fleet<'a> {
    options: &'a Options,
    bench: &'a Bench,
    /// The members of the population that storms wake. A smaller storm wakes the first of them.
    sleepers: Vec<usize>,
    tenants: Vec<Arc<Tenant>>,
    writers: Crowd,
    hot: Vec<Writer>,
}

/// One phase's wakes, each with whether it is fully cold.
pub struct Storm {
    visits: Vec<(Visit, bool)>,
    tenants: Vec<(Arc<Tenant>, bool)>,
    day: usize,
}

/// The parts of a phase whose waits are reported apart. A request belongs to the one in which it is due.
#[derive(Clone)]
pub struct Periods(Vec<(String, Range<Duration>)>);

impl Periods {
    pub fn new(name: &str, phase: Phase, warm_up: Duration, storm: Duration) -> Self {
        let (peak, end) = (warm_up + storm / 2, warm_up + storm);
        let mut periods = vec![(format!("{name}, warm-up"), Duration::ZERO..warm_up)];
        match phase {
            Phase::Calm | Phase::Stall => periods.push((name.into(), warm_up..end)),
            _ => periods.extend([
                (format!("{name}, 1. before"), warm_up..peak),
                (format!("{name}, 2. after"), peak..end),
            ]),
        }
        Self(periods)
    }

    fn storm(&self) -> Range<Duration> {
        self.0[0].1.end..self.0[self.0.len() - 1].1.end
    }

    pub fn peak(&self) -> Duration {
        (self.storm().start + self.storm().end) / 2
    }

    fn waits(&self, report: &Report, due: Duration, kind: &str) -> Waits {
        let (name, _) = self.0.iter().rfind(|(_, time)| time.start <= due).expect("the first starts at zero");
        report.waits(&format!("{name}, {kind}"))
    }

    pub fn summarize(&self, bench: &Bench) {
        for (name, time) in &self.0[1..] {
            let ms = |kind, quantile| self.waits(&bench.report, time.start, kind).quantile_ms(quantile);
            let figures = [
                ("first answer p99", ms("first answer", 0.99)),
                ("idle first page p99", ms("first page, idle", 0.99)),
                ("commit p99", ms("commit", 0.99)),
                ("hot commit p99", ms("hot commit", 0.99)),
                (
                    "longest",
                    ["first answer", "commit", "hot commit"]
                        .map(|kind| ms(kind, 1.0))
                        .into_iter()
                        .fold(0.0, f64::max),
                ),
            ];
            figures.iter().for_each(|(figure, value)| bench.report.figure(name, figure, *value));
            bench.say(format!(
                "{name}: {}",
                figures.map(|(figure, value)| format!("{figure} {value:.0}")).join(", ")
            ));
        }
    }
}

impl<'a> Fleet<'a> {
    /// Gives none if only the templates are wanted.
    pub async fn create(options: &'a Options, bench: &'a Bench) -> Result<Option<Self>> {
        let (admin, population) = (&bench.cluster.admin, &options.population);
        let apps = APPS.into_iter().take(options.sessions).map(|app| (app, options.session_mb));
        let templates = sessions::templates(bench, apps, 4, None).await?;
        let table = Table { size_mb: options.hot_mb, compressibility: 2, has_feeds: false };
        let hot = if options.set_up_only { 0 } else { options.members(bench, options.hot).len() };
        let hot = hot::copies(bench, table, hot, || Events::new(table, false, 1)).await?;
        let mut sleepers = Vec::from_iter(bench.plan.shard.members(population.count));
        bench.rng().shuffle(&mut sleepers);
        let woken = if options.set_up_only { 0 } else { options.members(bench, options.visits_max()).len() };
        let others = sleepers.split_off(woken);
        bench.say("evicting the databases that stay asleep");
        let fast = bench.fast_store().await?;
        let others = others
            .into_iter()
            .filter(|_| !options.made)
            .map(|number| population.member(number).0)
            .chain(admin.names("template-").await?);
        for_each(others, SET_UP_WIDTH, async |name| admin.suspend(&name, true).await).await?;
        if options.set_up_only {
            return Ok(None);
        }

        bench.say("playing the applications' first days");
        let calendar = Calendar { earlier_days: 1, repeats: options.phases.len(), ..Calendar::default() };
        let (seed, prefix) = (bench.rng().u64(..), fresh_name("app"));
        let tenant = |number: usize| {
            let template = &templates[number % templates.len()];
            Ok(Arc::new(Tenant {
                database: bench.cluster.database(&format!("{prefix}-{number}")),
                history: calendar.play(template, mix(seed) ^ number as u64)?,
                scan: template.scan(1)?,
                template: template.clone(),
            }))
        };
        let numbers = Vec::from_iter(options.members(bench, options.sessions));
        let tenants: Vec<_> =
            tokio::task::block_in_place(|| numbers.into_par_iter().map(tenant).collect::<Result<_>>())?;
        for_each(&tenants, sessions::DAY_WIDTH, async |tenant| {
            tenant.create(admin).await?;
            for day in 0..EARLIER_DAYS {
                tenant.night(day).await?;
                tenant.day(day).await?;
                admin.suspend(&tenant.database.name, true).await?;
            }
            Ok(())
        })
        .await?;
        drop(fast);
        let writers =
            Crowd::create(bench, options.members(bench, options.writers).len(), 1000, Work::Update).await?;
        Ok(Some(Self { options, bench, sleepers, tenants, writers, hot }))
    }

    /// Draws a phase's storm, and leaves its databases as a long sleep would.
    pub async fn sleep(&self, name: &str, turn: usize, may_restart: bool) -> Result<Storm> {
        let Self { options, bench, .. } = *self;
        let (admin, rng, day) = (&bench.cluster.admin, &mut bench.rng(), EARLIER_DAYS + turn);
        rng.seed(mix(rng.get_seed() ^ turn as u64));
        let is_cold = (turn as u64 + 1..).map(|number| number.is_multiple_of(options.cold_every));
        let sleepers = &self.sleepers[..options.members(bench, options.visits(turn)).len()];
        let draw = |(&number, request)| Visit::draw(bench, &options.population, number, request, rng);
        let visits = sleepers.iter().zip(REQUESTS.into_iter().cycle()).map(draw).zip(is_cold.clone());
        let storm = Storm {
            visits: visits.collect(),
            tenants: self.tenants.iter().cloned().zip(is_cold).collect(),
            day,
        };

        bench.say(format!("{name}: aging {} databases", storm.databases().count()));
        let _fast = bench.fast_store().await?;
        for_each(&self.tenants, sessions::DAY_WIDTH, async |tenant| tenant.night(day).await).await?;
        for_each(storm.databases(), SET_UP_WIDTH, async |(name, is_cold)| match is_cold {
            true => admin.suspend(name, true).await,
            false => admin.age(name).await,
        })
        .await?;
        if may_restart && bench.cluster.is_own() {
            bench.cluster.restart_caches().await?;
        }
        Ok(storm)
    }

    pub async fn work(&self, storm: &Storm, periods: &Periods) -> Result<()> {
        let (bench, report) = (self.bench, &self.bench.report);
        let commits = periods.0.iter().map(async |(_, time)| {
            sleep(time.start).await;
            self.writers
                .steady(bench, 1.0, time.end - time.start, periods.waits(report, time.start, "commit"))
                .await
        });
        let ends =
            periods.0.iter().map(|(_, time)| (time.end, periods.waits(report, time.start, "hot commit")));
        let ends = Vec::from_iter(ends);
        let shares = periods.0.iter().map(async |(name, time)| {
            sleep(time.start).await;
            report.figure(
                name,
                "% of hot rows committed",
                100.0 * self.hot_share_during(time.end - time.start).await,
            );
            Ok(())
        });
        tokio::try_join!(
            try_join_all(commits),
            try_join_all(self.hot.iter().map(|writer| self.write_hot(writer, &ends, periods))),
            try_join_all(shares),
            self.wake(storm, periods),
            self.visit(storm, periods),
        )
        .map(drop)
    }

    /// Also reports its waits from the peak on, by which of its nodes have changed since.
    async fn write_hot(&self, writer: &Writer, ends: &[(Duration, Waits)], periods: &Periods) -> Result<()> {
        let (bench, path) = (self.bench, format!("databases/{}", writer.database.name));
        let look_before = async {
            sleep(periods.peak().saturating_sub(LOOK_BEFORE_PEAK)).await;
            writer.waits.take();
            Ok(timeout(LOOK_BEFORE_PEAK, bench.cluster.admin.get(&path)).await)
        };
        let ((), before) = tokio::try_join!(writer.steady(bench, ends), look_before)?;
        // A zone that is lost by hand may go early, with the gateway that was asked.
        let Ok(Ok(before)) = before else { return Ok(()) };
        let after = bench.cluster.admin.get(&path).await?;
        let change = match ["compute", "page_server"].map(|role| before[role] != after[role]) {
            [false, false] => return Ok(()),
            [true, false] => "compute",
            [false, true] => "page server",
            [true, true] => "compute and page server",
        };
        let kind = format!("hot commit with a new {change}");
        periods.waits(&bench.report, periods.peak(), &kind).add(&writer.waits);
        Ok(())
    }

    /// How much of what the hot writers offer is committed in the time to come.
    pub async fn hot_share_during(&self, time: Duration) -> f64 {
        let written = || self.hot.iter().map(Writer::written_bytes).sum::<u64>();
        let (before, start) = (written(), Instant::now());
        sleep(time).await;
        (written() - before) as f64
            / (hot::BYTES_PER_S * self.hot.len() as f64 * start.elapsed().as_secs_f64())
    }

    fn moments(&self, count: usize, periods: &Periods) -> impl Iterator<Item = Duration> + use<> {
        let (Range { start, end }, rng) = (periods.storm(), &mut fastrand::Rng::new());
        surge(rng, count, end - start).into_iter().map(move |moment| start + moment)
    }

    async fn wake(&self, storm: &Storm, periods: &Periods) -> Result<()> {
        let report = &self.bench.report;
        let with_waits = |(moment, (visit, is_cold)): (Duration, &(Visit, bool))| {
            let [by_request, _, by_size] = visit.labels(case(*is_cold));
            let kinds = ["first answer", &by_request, &by_size];
            (moment, (visit.clone(), kinds.map(|kind| periods.waits(report, moment, kind))))
        };
        let schedule = self.moments(storm.visits.len(), periods).zip(&storm.visits).map(with_waits);
        open_loop(report, Vec::from_iter(schedule).into_iter(), |(visit, waits), due| async move {
            visit.ask().await?;
            let wait = due.elapsed();
            waits.iter().for_each(|waits| waits.record(wait));
            Ok(())
        })
        .await
    }

    async fn visit(&self, storm: &Storm, periods: &Periods) -> Result<()> {
        let (report, day) = (&self.bench.report, storm.day);
        let with_timing = |(moment, (tenant, is_cold)): (Duration, &(Arc<Tenant>, bool))| {
            let waits = |kind: &str| periods.waits(report, moment, kind);
            let timing = Timing {
                first_read: waits("first answer"),
                first_page: vec![waits(&format!("first page, {}", case(*is_cold)))],
                later_page: waits("later page"),
                write: waits("session's write"),
                ..Timing::default()
            };
            (moment, (tenant.clone(), timing))
        };
        let schedule = self.moments(storm.tenants.len(), periods).zip(&storm.tenants).map(with_timing);
        open_loop(report, Vec::from_iter(schedule).into_iter(), move |(tenant, timing), due| async move {
            tenant.session(&tenant.history.days[day].sessions[0], due, PAUSE, &timing).await.map(drop)
        })
        .await
    }

    /// Reads every acknowledged commit back from cold.
    pub async fn check(&self, storm: &Storm) -> Result<()> {
        let (bench, admin) = (self.bench, &self.bench.cluster.admin);
        let note = |outcome: Result<()>, name: &str| {
            outcome
                .with_context(|| format!("checking {name}"))
                .unwrap_or_else(|error| bench.report.fail(&error));
            Ok(())
        };
        let _fast = bench.fast_store().await?;
        let writes = storm.visits.iter().map(|(visit, _)| visit).filter(|visit| visit.writes());
        for_each(writes, SET_UP_WIDTH, async |visit| {
            admin.suspend(&visit.database.name, true).await?;
            visit.check_commit(bench).await
        })
        .await?;
        for_each(&self.tenants, SET_UP_WIDTH, async |tenant| {
            admin.suspend(&tenant.database.name, true).await?;
            note(tenant.audit(storm.day).await, &tenant.database.name)
        })
        .await?;
        self.writers.suspend(bench).await?;
        for_each(self.writers.members.iter(), SET_UP_WIDTH, async |(database, ledger)| {
            note(ledger.audit(&mut database.clone()).await, &database.name)
        })
        .await?;
        for_each(&self.hot, HOT_CHECKS_AT_ONCE, async |writer| {
            admin.suspend(&writer.database.name, true).await?;
            note(writer.audit_new_rows().await, &writer.database.name)
        })
        .await
    }

    pub async fn delete(&self) -> Result<()> {
        let (admin, _fast) = (&self.bench.cluster.admin, self.bench.fast_store().await?);
        let written =
            self.writers.members.iter().map(|it| &it.0).chain(self.hot.iter().map(|it| &it.database));
        let all = written.chain(self.tenants.iter().map(|it| &it.database));
        for_each(all, SET_UP_WIDTH, async |database| admin.delete(&database.name).await).await
    }
}

impl Storm {
    fn databases(&self) -> impl Iterator<Item = (&str, bool)> {
        let tenants = self.tenants.iter().map(|(tenant, is_cold)| (&*tenant.database.name, *is_cold));
        self.visits.iter().map(|(visit, is_cold)| (&*visit.database.name, *is_cold)).chain(tenants)
    }
}

fn case(is_cold: bool) -> &'static str {
    if is_cold { "fully cold" } else { "idle" }
}
