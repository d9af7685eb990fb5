//! Client sessions: a cold application's whole first page, its later pages and its write.
//!
//! A run makes new copies of its templates, since a cluster may learn from what it is asked, and takes them all through
//! the same days. On a day with a case, each has one measured session. Other days, and the nights, go as fast as they
//! can, with the store's latency lifted. Each ends with an eviction, except in the resident case and before an idle one.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rayon::prelude::*;
use serde_json::json;

use super::{
    Bench, SET_UP_WIDTH,
    aging::Paused,
    crowd::Crowd,
    fresh_name, positive, seconds,
    tenant::{Tenant, Timing},
};
use crate::{
    apps::{
        App, Template,
        history::{Calendar, Case, Day},
        model::Image,
    },
    data::ledger::Work,
    pace::{for_each, mix, open_loop, surge},
    report::Waits,
};

/// How many databases are awake at once on a day that isn't measured.
pub(super) const DAY_WIDTH: usize = 32;
/// Page servers have finished copying when the store sends under a MB in this time.
const QUIET_TIME: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Options {
    /// Databases, each of which has one measured session in each case
    #[arg(long, default_value_t = 210, value_parser = positive())]
    databases: u64,
    /// Take so many at a time through all the days, and delete them before the next, so that they fit on the disk
    #[arg(long, value_parser = positive())]
    batch: Option<u64>,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "tracker,market,forum")]
    apps: Vec<App>,
    /// Each application is made in each of these sizes, in MiB
    #[arg(long, value_delimiter = ',', default_value = "1024", value_parser = positive())]
    sizes_mb: Vec<u64>,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "import,returning,new")]
    cases: Vec<Case>,
    /// Mean sessions a second for each page server. The peak is twice that
    #[arg(long, default_value_t = 2.0)]
    rate: f64,
    /// What the store sends in a second for each page server, in MB
    #[arg(long, default_value_t = 1000, value_parser = positive())]
    link_mb: u64,
    /// The mean pause between a session's pages
    #[arg(long, default_value = "1.5", value_parser = seconds)]
    pause: Duration,
    /// Earlier days, of two to four sessions each, after the import's
    #[arg(long, default_value_t = 3)]
    days: usize,
    /// How many days each case with a new user is measured on
    #[arg(long, default_value_t = 1, value_parser = positive())]
    rounds: u64,
    /// New users who each ask for a first page later in the same wake
    #[arg(long, default_value_t = 0)]
    visitors: usize,
    /// They come from a sixth of this many seconds into the wake until all of it
    #[arg(long, default_value = "60", value_parser = seconds)]
    visitors_until: Duration,
    /// New users whose first pages arrive ten a second from the wake on, and share the session's one connection
    #[arg(long, default_value_t = 0, value_name = "USERS")]
    one_connection: usize,
    /// The share of nights on which a database is scanned
    #[arg(long, default_value_t = 0.2)]
    scan_share: f64,
    /// How much a scan reads, in MiB, if its table is that large
    #[arg(long, default_value_t = 200)]
    scan_mb: u64,
    /// Other databases, each written about once a second during the measured sessions
    #[arg(long, default_value_t = 20)]
    writers: usize,
    /// One part in this many of each text is random
    #[arg(long, default_value_t = 4, value_parser = positive())]
    compressibility: u64,
    /// Have SQLite grow the templates as files in this folder, or use those already there, instead of streaming them
    #[arg(long)]
    files: Option<PathBuf>,
    /// Import the templates and stop
    #[arg(long)]
    set_up_only: bool,
}

impl Options {
    /// The case that is measured on each day, if any, up to the last such day.
    fn days(&self) -> Result<Vec<Option<Case>>> {
        let given = |case: &Case| self.cases.contains(case);
        ensure!(
            !given(&Case::Resident) || self.cases.len() == 1,
            "the resident case runs by itself: give no other --cases"
        );
        ensure!(
            self.cases.windows(2).all(|pair| pair[0].is_idle() == pair[1].is_idle()),
            "idle-import, idle, lost-disk and lost-zone run by themselves: give no other --cases"
        );
        let mut days = vec![[Case::Import, Case::IdleImport].into_iter().find(given)];
        days.extend(std::iter::repeat_n(None, self.days).chain([Some(Case::Returning).filter(given)]));
        for case in
            [Case::New, Case::Resident, Case::Idle, Case::LostDisk, Case::LostZone].into_iter().filter(given)
        {
            days.extend(std::iter::repeat_n(Some(case), self.rounds as usize));
        }
        days.truncate(days.iter().rposition(Option::is_some).context("give at least one of --cases")? + 1);
        Ok(days)
    }
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (admin, days) = (&bench.cluster.admin, options.days()?);
    let shapes = options.sizes_mb.iter().flat_map(|size| options.apps.iter().map(|app| (*app, *size)));
    let templates = templates(bench, shapes, options.compressibility, options.files.as_deref()).await?;
    if options.set_up_only {
        return Ok(());
    }

    bench.say("playing each database's history on its model");
    let calendar = Calendar {
        earlier_days: options.days,
        scan_share: options.scan_share,
        repeats: days.len().saturating_sub(options.days + 3),
        companions: options.one_connection,
        later_visitors: options.visitors,
    };
    let (seed, prefix) = (bench.plan.seed.unwrap_or_else(|| fastrand::u64(..)), fresh_name("app"));
    let restarts = options.cases.iter().any(|case| *case == Case::Resident || case.is_idle());
    let spare = if restarts { 0 } else { options.databases.min(DAY_WIDTH as u64) };
    let mut tenants: Vec<_> = tokio::task::block_in_place(|| {
        let scans = templates.par_iter().map(|template| template.scan(options.scan_mb));
        let scans: Vec<_> = scans.collect::<Result<_>>()?;
        let tenant = |number: u64| {
            let which = number as usize % templates.len();
            Ok(Arc::new(Tenant {
                database: bench.cluster.database(&format!("{prefix}-{number}")),
                history: calendar.play(&templates[which], mix(seed) ^ number)?,
                template: templates[which].clone(),
                scan: scans[which].clone(),
            }))
        };
        (0..options.databases + spare).into_par_iter().map(tenant).collect::<Result<_>>()
    })?;

    let fast = bench.fast_store().await?;
    let writers = Crowd::create(bench, options.writers, 1000, Work::Update).await?;
    // Otherwise the first case alone would pay for the nodes' first connections and the growth of their heaps.
    bench.say("warming up, on other databases");
    for_each(tenants.split_off(options.databases as usize), DAY_WIDTH, async |tenant| {
        tenant.create(admin).await?;
        tenant
            .session(&tenant.history.days[0].sessions[0], Instant::now(), Duration::ZERO, &Timing::default())
            .await?;
        admin.delete(&tenant.database.name).await
    })
    .await?;
    drop(fast);

    for batch in tenants.chunks(options.batch.unwrap_or(options.databases) as usize) {
        live_through(options, bench, batch, &writers, &days).await?;
    }
    bench.report_peak_memory()?;
    let _fast = bench.fast_store().await?;
    writers.audit(bench).await
}

/// Makes the databases, takes them through the days, checks them and deletes them.
async fn live_through(
    options: &Options,
    bench: &Bench,
    tenants: &[Arc<Tenant>],
    writers: &Crowd,
    days: &[Option<Case>],
) -> Result<()> {
    let (admin, fast) = (&bench.cluster.admin, bench.fast_store().await?);
    for_each(tenants, SET_UP_WIDTH, async |tenant| tenant.create(admin).await).await?;
    drop(fast);
    let names: Vec<_> = tenants.iter().map(|tenant| &*tenant.database.name).collect();
    for (day, case) in days.iter().enumerate() {
        bench.say(format!("day {day}"));
        // From one idle case to the next, what the disks have is brought up to date and not made afresh.
        let keeps = options.cases == [Case::Resident] || case.is_some_and(Case::is_idle);
        let fast = bench.fast_store().await?;
        for_each(tenants, DAY_WIDTH, async |tenant| {
            tenant.night(day).await?;
            admin.suspend(&tenant.database.name, !keeps).await?;
            if case.is_none() {
                tenant.day(day).await?;
                admin.suspend(&tenant.database.name, !keeps).await?;
            }
            Ok(())
        })
        .await?;
        let Some(case) = *case else { continue };
        if case == Case::Resident {
            until_the_store_is_quiet(bench).await?;
            bench.cluster.restart_caches().await?;
        } else if case.is_idle() {
            bench.age(&name_of(case), &names).await?;
        }
        drop(fast);
        measure(options, bench, tenants, writers, day, case).await?;
    }

    bench.say("checking the last writes from cold");
    let _fast = bench.fast_store().await?;
    for_each(tenants, DAY_WIDTH, async |tenant| {
        admin.suspend(&tenant.database.name, true).await?;
        tenant.audit(days.len() - 1).await?;
        admin.delete(&tenant.database.name).await
    })
    .await
}

fn name_of(case: Case) -> String {
    case.to_possible_value().expect("every case has a name").get_name().to_owned()
}

/// Stands for the rest of a night.
async fn until_the_store_is_quiet(bench: &Bench) -> Result<()> {
    loop {
        let before = bench.cluster.store.stats().await?;
        tokio::time::sleep(QUIET_TIME).await;
        if bench.cluster.store.stats().await?.since(before).bytes_out < 1e6 {
            return Ok(());
        }
    }
}

/// Makes each template's model, and imports those that the cluster lacks.
pub(super) async fn templates(
    bench: &Bench,
    shapes: impl Iterator<Item = (App, u64)>,
    compressibility: u64,
    files: Option<&Path>,
) -> Result<Vec<Arc<Template>>> {
    let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
    bench.say("planning the templates");
    let make = |(app, size)| Template::new(app, size, compressibility, files);
    let templates: Vec<_> = tokio::task::block_in_place(|| {
        shapes
            .collect::<Vec<_>>()
            .into_par_iter()
            .map(|shape| make(shape).map(Arc::new))
            .collect::<Result<_>>()
    })?;
    let existing = admin.names("template-").await?;
    for_each(&existing, SET_UP_WIDTH, async |name| admin.suspend(name, true).await).await?;
    for_each(&templates, 4, async |template| {
        let name = format!("template-{}", template.name);
        if existing.contains(&name) {
            return Ok(());
        }
        let (ratio, bytes) = (template.image.compression_ratio()?, template.image.bytes());
        bench.say(format!("importing {name}, of {} MiB, which compresses {ratio:.1} to 1", bytes >> 20));
        match &*template.image {
            Image::File { path, .. } => admin.import(&name, path).await,
            Image::Streamed(file) => {
                admin.import_body(&name, reqwest::Body::wrap_stream(file.clone().pieces()), bytes).await
            }
        }?;
        // Nothing of it is to be copied to a disk meanwhile.
        admin.suspend(&name, true).await
    })
    .await?;
    Ok(templates)
}

/// One session for each database, in a surge. Its costs run to the end of the suspend, so that they include
/// whatever a cluster uploads in order to remember it.
async fn measure(
    options: &Options,
    bench: &Bench,
    tenants: &[Arc<Tenant>],
    writers: &Crowd,
    day: usize,
    case: Case,
) -> Result<()> {
    let (report, store, admin) = (&bench.report, &bench.cluster.store, &bench.cluster.admin);
    let evicts = case != Case::Resident && !case.is_idle();
    let mut homes = Vec::new();
    for tenant in tenants.iter().filter(|_| matches!(case, Case::LostDisk | Case::LostZone)) {
        homes.push(admin.get(&format!("databases/{}", tenant.database.name)).await?["home"].clone());
    }
    let paused = if case == Case::LostZone { bench.lose_zone().await? } else { Paused::default() };
    let servers = (bench.page_servers().await?.len() - paused.names().len()).max(1) as u64;
    let length = Duration::try_from_secs_f64(tenants.len() as f64 / options.rate / servers as f64)?;

    // What the nodes and the writers use without any session is taken off.
    let calm = length.min(Duration::from_secs(3));
    writers.steady(bench, 1.0, calm / 3, Waits::default()).await?;
    let (cpu, start) = (bench.cpu_s()?, Instant::now());
    tokio::join!(writers.steady(bench, 1.0, calm, Waits::default()), tokio::time::sleep(calm)).0?;
    let background = bench.cpu_s()?.since(&cpu).scaled(1.0 / start.elapsed().as_secs_f64());

    let link = store.with_faults(json!({"get_bytes_per_s": options.link_mb * servers * 1_000_000})).await?;
    let lost = if case == Case::LostDisk { vec![bench.lose_disk().await?] } else { paused.names() };
    let case = name_of(case);
    bench.say(format!("{case}: {} sessions in {:.0} s", tenants.len(), length.as_secs_f64()));
    let rng = &mut bench.plan.seed.map_or_else(fastrand::Rng::new, fastrand::Rng::with_seed);
    let with_timing = |(number, tenant): (usize, &Arc<Tenant>)| {
        let is_spared = |home: &serde_json::Value| home.is_string() && !lost.iter().any(|name| home == name);
        let case =
            format!("{case}{}", if homes.get(number).is_some_and(is_spared) { " (other homes)" } else { "" });
        let if_any =
            |count, name| if count > 0 { report.waits(&format!("{case}, {name}")) } else { Waits::default() };
        let Template { application, size_mb, .. } = &*tenant.template;
        let mut first_page =
            vec![format!("{case}, first page"), format!("by app, {case} {}", application.name)];
        first_page.extend((options.sizes_mb.len() > 1).then(|| format!("by size, {case} {size_mb} MiB")));
        let timing = Timing {
            first_read: report.waits(&format!("{case}, first read")),
            first_page: first_page.iter().map(|name| report.waits(name)).collect(),
            later_page: report.waits(&format!("{case}, later page")),
            write: report.waits(&format!("{case}, write")),
            write_by_app: report.waits(&format!("writes by app, {case} {}", application.name)),
            companion: if_any(options.one_connection, "page through one connection"),
            later_visitor: if_any(options.visitors, "later visitor"),
        };
        (tenant.clone(), timing)
    };
    let mut order: Vec<_> = tenants.iter().enumerate().map(with_timing).collect();
    rng.shuffle(&mut order);
    let (schedule, pause) = (surge(rng, tenants.len(), length).into_iter().zip(order), options.pause);

    let (cpu, before, start) = (bench.cpu_s()?, store.stats().await?, Instant::now());
    let until = options.visitors_until;
    let sessions = open_loop(report, schedule, move |(tenant, timing), due| async move {
        let Day { sessions, companions, .. } = &tenant.history.days[day];
        tenant.session_among(&sessions[0], companions, due, pause, &timing).await?;
        tenant.later_visitors(day, due + until / 6..due + until, &timing.later_visitor).await
    });
    tokio::try_join!(sessions, writers.steady(bench, 1.0, length, report.waits("writers")))?;
    drop((link, paused));
    let fast = bench.fast_store().await?;
    for_each(tenants, SET_UP_WIDTH, async |tenant| admin.suspend(&tenant.database.name, evicts).await)
        .await?;
    drop(fast);

    let (each, group) = (1.0 / tenants.len() as f64, format!("{case}, each"));
    let (cpu, used) = (bench.cpu_s()?.since(&cpu), store.stats().await?.since(before));
    if store.is_known() {
        report.figure(&group, "requests", used.requests() * each);
        report.figure(&group, "MB", used.bytes_out / 1e6 * each);
        report.figure(&group, "PUTs", used.put * each);
        report.figure(&group, "MB up", used.bytes_in / 1e6 * each);
    }
    let firsts = || tenants.iter().map(|tenant| &tenant.history.days[day].sessions[0]);
    report.figure(
        &group,
        "first page's pages",
        firsts().map(|first| first.page_count as f64).sum::<f64>() * each,
    );
    report.figure(&group, "% known", firsts().map(|first| first.known_share).sum::<f64>() * each * 100.0);
    let (gross, group) = (cpu.total(), format!("{case}, CPU ms"));
    cpu.since(&background.scaled(start.elapsed().as_secs_f64())).scaled(1e3 * each).report(report, &group);
    if gross > 0.0 {
        report.figure(&group, "with idle", gross * 1e3 * each);
    }
    Ok(())
}
