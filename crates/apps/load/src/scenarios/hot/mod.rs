//! What hot writers cost for each MB of rows: from a cold start, at a steady 2 MB/s, and flat out.
//!
//! Costs are counted after a warm-up, so the uploads that a period puts off are balanced by those that it inherits. They are
//! given again with the final suspend, which pays for both and for settling the database.

mod backlog;
mod costs;
mod lag;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use nix::sys::signal::Signal;

use self::{backlog::Backlog, costs::Spent, lag::Unuploaded};
use super::{Bench, churn::count_rounds, crowd::Crowd, fresh_name, positive, seconds};
use crate::{
    client::hrana::Database,
    cluster::usage,
    data::{
        events::{COMMIT_BYTES, Events, Table},
        ledger::{BULK_COMMIT_BYTES, Ledger, Work},
    },
    pace::{for_each, open_loop},
    report::Waits,
};

pub(super) const BYTES_PER_S: f64 = 2e6;
const COLD_TIME: Duration = Duration::from_secs(15);
/// How many commits one database's application has under way at most.
const CONNECTIONS: usize = 32;
/// A writer that has fallen behind would take hours over its backlog. What it hasn't sent this long after the end is missed.
const LATENESS_MAX: Duration = Duration::from_secs(10);
const COPIES_AT_ONCE: usize = 8;
/// About 1 MB for each neighbour.
const NEIGHBOURS_ACCOUNTS: u64 = 20_000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Rows {
    /// Rows of 200 to 500 bytes, with a unique index on a random UUID and an index on time
    Inserts,
    /// The same, and a quarter as many updates of recent rows and deletes of the oldest
    Mixed,
    /// Inserts, with a third index on (account, time), and a few accounts far busier than the rest
    Feeds,
    /// Incompressible rows of 20 KB
    Blobs,
}

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_enum, default_value = "inserts")]
    rows: Rows,
    /// How many databases are each sent 2 MB/s
    #[arg(long, default_value_t = 4, value_parser = positive())]
    databases: u64,
    /// The size of each at the start, but for blobs
    #[arg(long, default_value_t = 1024, value_parser = positive())]
    size_mb: u64,
    /// One part in this many of each row's text is random
    #[arg(long, default_value_t = 2, value_parser = positive())]
    compressibility: u64,
    /// How many rows each INSERT has
    #[arg(long, default_value_t = 1, value_parser = positive())]
    rows_a_statement: u64,
    /// Seconds from the cold start until costs are counted
    #[arg(long, default_value = "60", value_parser = seconds)]
    warm_up: Duration,
    #[arg(long, default_value = "180", value_parser = seconds)]
    seconds: Duration,
    /// How many other databases each commit once a second, first alone for up to 15 s and then beside the writers
    #[arg(long, default_value_t = 0)]
    neighbours: usize,
    /// Seconds for which the writers then go on, from the moment that their busiest compute is killed
    #[arg(long, default_value = "0", value_parser = seconds)]
    fail_over: Duration,
    /// Kill their busiest page server then too, and empty its disk
    #[arg(long, requires = "fail_over")]
    lose_page_server: bool,
    /// End there, without the final suspend or the check from cold
    #[arg(long)]
    quick: bool,
    /// Seconds for which one database is then written as fast as it goes
    #[arg(long, default_value = "20", value_parser = seconds)]
    flat_out: Duration,
    /// How many clients do that
    #[arg(long, default_value_t = 4, value_parser = positive())]
    clients: u64,
    /// How many cold wakes of it are then timed
    #[arg(long, default_value_t = 10)]
    wakes: u32,
    /// How many databases are read back at once, by each shard, at the end
    #[arg(long, default_value_t = 4, value_parser = positive())]
    checks_at_once: u64,
}

#[derive(Clone)]
enum Contents {
    Events(Arc<Events>),
    Blobs(Arc<Ledger>),
}

#[derive(Clone)]
pub(super) struct Writer {
    pub database: Database,
    /// Those of its own commits in the open loop.
    pub waits: Waits,
    contents: Contents,
    written_bytes: Arc<AtomicU64>,
    unuploaded: Arc<Unuploaded>,
    backlog: Arc<Backlog>,
}

impl Writer {
    fn new(database: Database, contents: Contents) -> Self {
        let (waits, written_bytes, unuploaded, backlog) = Default::default();
        Self { database, waits, contents, written_bytes, unuploaded, backlog }
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub async fn audit_new_rows(&self) -> Result<()> {
        match &self.contents {
            Contents::Events(events) => events.audit_new_rows(&self.database).await,
            Contents::Blobs(ledger) => ledger.audit(&mut self.database.clone()).await,
        }
    }

    fn draw_bytes(&self) -> u64 {
        match self.contents {
            Contents::Events(_) => fastrand::u64(COMMIT_BYTES),
            Contents::Blobs(_) => BULK_COMMIT_BYTES as u64,
        }
    }

    async fn commit(&self, bytes: u64) -> Result<()> {
        let (position, bytes) = match &self.contents {
            Contents::Events(events) => events.write(&self.database, bytes).await?,
            Contents::Blobs(ledger) => (ledger.work(&mut self.database.clone()).await?.position, bytes),
        };
        self.unuploaded.add(position, Instant::now());
        self.written_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// Open loop. A commit's wait goes to the first of `periods` that hasn't ended when it is due.
    pub async fn steady(&self, bench: &Bench, periods: &[(Duration, Waits)]) -> Result<()> {
        let length = periods.last().map_or(Duration::ZERO, |(end, _)| *end);
        let (sizes, periods, mut sent) = (self.clone(), periods.to_vec(), self.draw_bytes());
        let schedule = std::iter::from_fn(move || {
            let (moment, bytes) = (Duration::from_secs_f64(sent as f64 / BYTES_PER_S), sizes.draw_bytes());
            sent += bytes;
            let (_, waits) = periods.iter().find(|(end, _)| moment < *end)?;
            Some((moment, (bytes, waits.clone())))
        });
        let (too_late, missed) =
            (Instant::now() + length + LATENESS_MAX, bench.report.waits("missed unsent"));
        let shared = (self.clone(), missed, Arc::new(tokio::sync::Semaphore::new(CONNECTIONS)));
        open_loop(&bench.report, schedule, move |(bytes, waits): (u64, Waits), due| {
            let (writer, missed, gate) = shared.clone();
            async move {
                let _turn = gate.acquire().await?;
                match Instant::now() < too_late {
                    true => writer.commit(bytes).await?,
                    false => missed.record(due.elapsed()),
                }
                waits.record(due.elapsed());
                writer.waits.record(due.elapsed());
                writer.backlog.note(due, Instant::now());
                Ok(())
            }
        })
        .await
    }

    async fn flat_out(self, until: Instant) -> Result<()> {
        while Instant::now() < until {
            self.commit(self.draw_bytes()).await?;
        }
        Ok(())
    }
}

async fn create(options: &Options, bench: &Bench) -> Result<Vec<Writer>> {
    let count = bench.plan.shard.share(options.databases as usize);
    if options.rows == Rows::Blobs {
        let crowd = Crowd::create(bench, count, 1000, Work::Bulk).await?;
        let members = crowd.members.iter().cloned();
        return Ok(members
            .map(|(database, ledger)| Writer::new(database, Contents::Blobs(ledger)))
            .collect());
    }
    let table = Table {
        size_mb: options.size_mb,
        compressibility: options.compressibility,
        has_feeds: options.rows == Rows::Feeds,
    };
    let (is_mixed, rows) = (options.rows == Rows::Mixed, options.rows_a_statement as usize);
    copies(bench, table, count, || Events::new(table, is_mixed, rows)).await
}

/// Imports the table if the cluster lacks it, and gives a writer for each of so many copies.
pub(super) async fn copies(
    bench: &Bench,
    table: Table,
    count: usize,
    events: impl Fn() -> Events,
) -> Result<Vec<Writer>> {
    let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
    let template = format!("template-{}", table.name());
    if bench.plan.shard.index == 0 && !admin.names(&template).await?.contains(&template) {
        bench.say(format!("importing {template}"));
        let file = Arc::new(tokio::task::spawn_blocking(move || table.file()).await??);
        admin.import_body(&template, reqwest::Body::wrap_stream(file.clone().pieces()), file.bytes).await?;
        // Or its foothold would be copied during the run, and counted as the writers' reads.
        admin.suspend(&template, true).await?;
    }
    bench.meet().await?;
    let copy = async |_| {
        let name = fresh_name("events");
        admin.copy(&name, &template).await?;
        Ok(Writer::new(bench.cluster.database(&name), Contents::Events(events().into())))
    };
    stream::iter(0..count).map(copy).buffered(COPIES_AT_ONCE).try_collect().await
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (admin, store, report) = (&bench.cluster.admin, &bench.cluster.store, &bench.report);
    let shard = bench.plan.shard;
    ensure!(options.databases >= shard.count as u64, "each shard needs a database: raise --databases");
    let writers = &create(options, bench).await?;
    let suspend = async |evict| {
        for_each(writers, 512, async |writer| admin.suspend(&writer.database.name, evict).await).await
    };
    let steady = async |from, periods: &[(Duration, &str)]| {
        let (start, length) = (Instant::now(), periods[periods.len() - 1].0);
        let periods = Vec::from_iter(periods.iter().map(|&(end, name)| (end, report.waits(name))));
        try_join_all(writers.iter().map(|writer| writer.steady(bench, &periods))).await?;
        backlog::report(report, from, writers.iter().map(|writer| &*writer.backlog), start..start + length);
        anyhow::Ok(())
    };
    let take_bytes = || writers.iter().map(|it| it.written_bytes.swap(0, Relaxed)).sum::<u64>() as f64;
    let crowd =
        Crowd::create(bench, shard.share(options.neighbours), NEIGHBOURS_ACCOUNTS, Work::Update).await?;
    let neighbours = async |length, when| match crowd.members.is_empty() {
        true => Ok(()),
        false => crowd.steady(bench, 1.0, length, report.waits(&format!("neighbour's commit, {when}"))).await,
    };
    suspend(true).await?;
    neighbours(COLD_TIME.min(options.warm_up), "alone").await?;

    bench.say("starting from cold");
    bench.meet().await?;
    let periods = [
        (COLD_TIME.min(options.warm_up), "cold commit, first 15 s"),
        (options.warm_up, "cold commit, from 15 s"),
        (options.warm_up + options.seconds, "commit"),
    ];
    let measuring = async {
        tokio::join!(neighbours(options.warm_up, "beside cold writers"), tokio::time::sleep(options.warm_up))
            .0?;
        bench.say("measuring");
        let (before, _, start) = (Spent::so_far(bench).await?, take_bytes(), Instant::now());
        let watching = lag::watch(bench, writers, options.seconds);
        let rest = tokio::time::sleep(options.seconds);
        tokio::join!(neighbours(options.seconds, "beside hot writers"), watching, rest).0?;
        let own_bytes = take_bytes();
        report.total("throughput", "row MB/s", own_bytes / 1e6 / start.elapsed().as_secs_f64());
        // The counters are the whole cluster's.
        let bytes = own_bytes / writers.len() as f64 * options.databases as f64;
        Spent::so_far(bench).await?.report(bench, &before, bytes);
        Ok((before, bytes))
    };
    let ((), (before, bytes)) =
        tokio::try_join!(bench.watching_logs(steady("from cold", &periods)), measuring)?;
    bench.meet().await?;
    if options.quick || !options.fail_over.is_zero() {
        bench.report_peak_memory()?;
    }
    if !options.fail_over.is_zero() {
        bench.say("failing over");
        if shard.index == 0 {
            let compute = &bench.busiest("compute").await?[0];
            if options.lose_page_server {
                bench.busiest("page").await?[0].lose_with_its_tier()?;
            }
            compute.signal(Signal::SIGKILL)?;
        }
        let first = (COLD_TIME.min(options.fail_over), "commit after a fail-over, first 15 s");
        steady("after the fail-over", &[first, (options.fail_over, "commit after a fail-over, from 15 s")])
            .await?;
        bench.meet().await?;
        bench
            .by_role(usage::peak_memory_bytes)?
            .scaled(1e-6)
            .report(report, "peak memory MB, after the fail-over");
    }
    if options.quick {
        let names = writers.iter().map(|it| &it.database).chain(crowd.members.iter().map(|it| &it.0));
        return for_each(names, COPIES_AT_ONCE, async |database| admin.delete(&database.name).await).await;
    }

    let start = Instant::now();
    suspend(false).await?;
    report.figure("with the final suspend", "seconds that it took", start.elapsed().as_secs_f64());
    bench.meet().await?;
    // A killed node takes its counts with it.
    if options.fail_over.is_zero() {
        Spent::so_far(bench).await?.report_settled(bench, &before, bytes);
    }
    take_bytes();

    let first = &writers[0];
    for (figure, path, field) in
        [("size", "", "size_bytes"), ("stored, with history", "/usage", "stored_bytes")]
    {
        let bytes = admin.number(&format!("databases/{}{path}", first.database.name), field).await?;
        report.figure("one database afterwards, MB", figure, bytes / 1e6);
    }
    if shard.index == 0 && !options.flat_out.is_zero() {
        bench.say("writing flat out");
        let start = Instant::now();
        let client = |_| tokio::spawn(first.clone().flat_out(start + options.flat_out));
        try_join_all((0..options.clients).map(client)).await?.into_iter().collect::<Result<()>>()?;
        report.figure("one database flat out", "MB/s", take_bytes() / 1e6 / start.elapsed().as_secs_f64());
    }
    if options.fail_over.is_zero() {
        bench.report_peak_memory()?;
    }

    if let (Contents::Events(events), 1..) = (&first.contents, options.wakes)
        && shard.count == 1
        && store.is_known()
    {
        bench.say("waking it");
        let read = async || events.read_any(&first.database).await;
        count_rounds(bench, &first.database, ("cold wake afterwards", "index"), options.wakes, read).await?;
    }
    bench.meet().await?;
    bench.say("checking every commit from cold");
    crowd.audit(bench).await?;
    let _fast = bench.fast_store().await?;
    suspend(true).await?;
    for_each(writers, options.checks_at_once as usize, async |Writer { database, contents, .. }| {
        match contents {
            Contents::Events(events) => events.audit(database).await?,
            Contents::Blobs(ledger) => ledger.audit(&mut database.clone()).await?,
        }
        admin.delete(&database.name).await
    })
    .await
}
