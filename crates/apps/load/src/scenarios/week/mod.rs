//! A week of applications' wakes, compressed in time, on page servers whose disks hold a share of all the data.
//!
//! Each wake is one session and ends with a plain suspend. Nights are skipped. A wake whose moment comes while its
//! database's last one is still under way is put off until that has ended, so that it is a wake all the same.

mod trace;

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rayon::prelude::*;

use self::trace::{Diary, Shape};
use super::{
    Bench, SET_UP_WIDTH, fresh_name, positive, seconds,
    sessions::templates,
    tenant::{Tenant, Timing},
};
use crate::{
    apps::App,
    cluster::Target,
    pace::{for_each, mix},
};

/// Days that only fill the disks.
const UNMEASURED_DAYS: usize = 2;
const QUICK: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 60, value_parser = positive())]
    databases: u64,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "tracker,market,accounts")]
    apps: Vec<App>,
    /// The databases take these sizes in turn, in MiB
    #[arg(long, value_delimiter = ',', default_value = "128,256,256,512,1024", value_parser = positive())]
    sizes_mb: Vec<u64>,
    /// The first two are not measured
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(3..))]
    days: u16,
    /// How long a day's office hours take, in seconds
    #[arg(long, default_value = "90", value_parser = seconds)]
    day: Duration,
    /// The mean over all databases
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=60))]
    wakes_a_day: u8,
    /// The standard deviation of the logarithms of the databases' rates. 0.5 is a flat week
    #[arg(long, default_value_t = 1.5)]
    skew: f64,
    /// With --tidewell: what the page servers' disks hold together, as a share of the databases' size
    #[arg(long, default_value_t = 0.1)]
    disk_share: f64,
    /// With --tidewell: how many page servers there are
    #[arg(long, default_value_t = 1, value_parser = positive())]
    page_servers: u64,
}

impl Options {
    /// Each database's application and size.
    fn shapes(&self) -> impl Iterator<Item = (App, u64)> {
        let all = self.sizes_mb.iter().flat_map(|size| self.apps.iter().map(|app| (*app, *size)));
        all.cycle().take(self.databases as usize)
    }

    pub fn target(&self, target: &Target) -> Target {
        let (servers, all_mb) = (self.page_servers, self.shapes().map(|(_, mb)| mb).sum::<u64>());
        let disk_mb = (all_mb as f64 * self.disk_share) as u64 / servers;
        target.with_flags(&format!("--page-servers {servers} --node-option page=--disk-cache-mb={disk_mb}"))
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (admin, store, report) = (&bench.cluster.admin, &bench.cluster.store, &bench.report);
    let mut kinds: Vec<_> = options.shapes().collect();
    kinds.sort_by_key(|&(app, size)| (app as u8, size));
    kinds.dedup();
    let templates = templates(bench, kinds.iter().copied(), 4, None).await?;

    bench.say("playing each database's week on its model");
    let (seed, prefix, days) = (bench.plan.seed.unwrap_or(1), fresh_name("week"), options.days.into());
    let (databases, wakes_a_day) = (options.databases as usize, options.wakes_a_day.into());
    let diaries = Shape { databases, days, wakes_a_day, skew: options.skew }.draw(seed);
    let mut shapes: Vec<_> = options.shapes().collect();
    fastrand::Rng::with_seed(seed).shuffle(&mut shapes);
    let tenant = |(number, diary): (usize, Diary)| {
        let template =
            &templates[kinds.iter().position(|kind| *kind == shapes[number]).expect("it was made")];
        let history = template.play_days(diary.iter().map(Vec::len), mix(seed) ^ number as u64)?;
        let database = bench.cluster.database(&format!("{prefix}-{number}"));
        Ok((Tenant { database, history, template: template.clone(), scan: template.scan(0)? }, diary))
    };
    let tenants: Vec<_> = tokio::task::block_in_place(|| {
        diaries.into_par_iter().enumerate().map(tenant).collect::<Result<_>>()
    })?;
    let fast = bench.fast_store().await?;
    for_each(&tenants, SET_UP_WIDTH, async |(tenant, _)| tenant.create(admin).await).await?;
    drop(fast);

    let live_through = async |days: Range<usize>| {
        bench.say(format!("days {} to {}", days.start + 1, days.end));
        try_join_all(tenants.iter().map(|(tenant, diary)| live(options, bench, tenant, diary, days.clone())))
            .await
    };
    live_through(0..UNMEASURED_DAYS).await?;
    let (before, copied_before) = (store.stats().await?, copied_bytes(bench).await?);
    let mut waits = live_through(UNMEASURED_DAYS..days).await?;
    let (used, copied) = (store.stats().await?.since(before), copied_bytes(bench).await? - copied_before);

    waits.retain(|waits| !waits.is_empty());
    ensure!(!waits.is_empty(), "no database woke: give more --databases");
    waits.sort_by_key(|waits| std::cmp::Reverse(waits.len()));
    let quick = |of: &[Duration]| of.iter().filter(|wait| **wait <= QUICK).count() as f64 / of.len() as f64;
    let (wakes, busiest) = (waits.concat().len() as f64, waits[..waits.len().div_ceil(10)].concat().len());
    report.figure("trace", "wakes", wakes);
    report.figure("trace", "% of the busiest tenth", 100.0 * busiest as f64 / wakes);
    report.figure("% of first pages within 300 ms", "by wake", 100.0 * quick(&waits.concat()));
    let by_database = waits.iter().map(|waits| quick(waits)).sum::<f64>() / waits.len() as f64;
    report.figure("% of first pages within 300 ms", "by database", 100.0 * by_database);
    report.figure("each wake", "requests", used.requests() / wakes);
    report.figure("each wake", "MB", used.bytes_out / 1e6 / wakes);
    report.figure("each wake", "MB of those copied ahead", copied / 1e6 / wakes);
    report.figure("each wake", "MB up", used.bytes_in / 1e6 / wakes);
    report.figure("MB copied ahead", "in the first two days", copied_before / 1e6);
    report.figure("MB copied ahead", "later", copied / 1e6);

    bench.say("checking the writes from cold");
    let _fast = bench.fast_store().await?;
    for_each(&tenants, 8, async |(tenant, _)| {
        admin.suspend(&tenant.database.name, true).await?;
        tenant.audit(days - 1).await?;
        admin.delete(&tenant.database.name).await
    })
    .await?;
    bench.report_peak_memory()
}

/// Takes a database through some days, and gives each first page's wait.
async fn live(
    options: &Options,
    bench: &Bench,
    tenant: &Tenant,
    diary: &Diary,
    days: Range<usize>,
) -> Result<Vec<Duration>> {
    let (start, mut waits) = (Instant::now(), Vec::new());
    for (days_before, day) in days.enumerate() {
        for (wake, session) in diary[day].iter().zip(&tenant.history.days[day].sessions) {
            let due = Instant::now().max(start + options.day.mul_f64(days_before as f64 + wake.at));
            tokio::time::sleep_until(due.into()).await;
            let mut timing = Timing::default();
            let mut names = vec![format!("by day, {}", day + 1)];
            if day >= UNMEASURED_DAYS {
                names.extend(["first page".into(), format!("by size, {} MiB", tenant.template.size_mb)]);
                names.extend(wake.is_in_storm.then(|| "first page in a storm".into()));
                [timing.later_page, timing.write] = ["later page", "write"].map(|it| bench.report.waits(it));
            }
            timing.first_page = names.iter().map(|name| bench.report.waits(name)).collect();
            waits.push(tenant.session(session, due, Duration::ZERO, &timing).await?);
            bench.cluster.admin.suspend(&tenant.database.name, false).await?;
        }
    }
    Ok(waits)
}

async fn copied_bytes(bench: &Bench) -> Result<f64> {
    let nodes = bench.cluster.nodes()?;
    let servers = nodes.iter().filter(|node| node.role == "page");
    Ok(try_join_all(servers.map(|node| node.metric("page_copied_bytes_total"))).await?.iter().sum())
}
