//! What hot writers cost for each MB of rows: from a cold start, at a steady 2 MB/s, and flat out.
//!
//! Costs are counted after a warm-up, so the uploads that a period puts off are balanced by those that it inherits. They are
//! given again with the final suspend, which pays for both and for settling the database.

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

use self::lag::Unuploaded;
use super::{Bench, churn::count_rounds, crowd::Crowd, fresh_name, positive, seconds};
use crate::{
    client::hrana::Database,
    data::{
        events::{COMMIT_BYTES, Events, Table},
        ledger::{BULK_COMMIT_BYTES, Ledger, Work},
    },
    pace::{for_each, open_loop},
    report::Waits,
};

const BYTES_PER_S: f64 = 2e6;
const COLD_TIME: Duration = Duration::from_secs(15);
/// How many commits one database's application has under way at most.
const CONNECTIONS: usize = 32;
const COPIES_AT_ONCE: usize = 8;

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
struct Writer {
    database: Database,
    contents: Contents,
    written_bytes: Arc<AtomicU64>,
    unuploaded: Arc<Unuploaded>,
}

impl Writer {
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

    /// Open loop. Commits that are due in the first `COLD_TIME` go to the first of `waits`.
    async fn steady(&self, bench: &Bench, length: Duration, waits: &[Waits; 2]) -> Result<()> {
        let (sizes, mut sent) = (self.clone(), self.draw_bytes());
        let schedule = std::iter::from_fn(move || {
            let (moment, bytes) = (Duration::from_secs_f64(sent as f64 / BYTES_PER_S), sizes.draw_bytes());
            sent += bytes;
            (moment < length).then_some((moment, (bytes, moment >= COLD_TIME)))
        });
        let shared = (self.clone(), waits.clone(), Arc::new(tokio::sync::Semaphore::new(CONNECTIONS)));
        open_loop(&bench.report, schedule, move |(bytes, is_later), due| {
            let (writer, waits, gate) = shared.clone();
            async move {
                let _turn = gate.acquire().await?;
                writer.commit(bytes).await?;
                waits[usize::from(is_later)].record(due.elapsed());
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
    let writer = |database, contents| Writer {
        database,
        contents,
        written_bytes: Arc::default(),
        unuploaded: Arc::default(),
    };
    let count = bench.plan.shard.share(options.databases as usize);
    if options.rows == Rows::Blobs {
        let crowd = Crowd::create(bench, count, 1000, Work::Bulk).await?;
        let members = crowd.members.iter().cloned();
        return Ok(members.map(|(database, ledger)| writer(database, Contents::Blobs(ledger))).collect());
    }
    let (admin, _fast) = (&bench.cluster.admin, bench.fast_store().await?);
    let table = Table {
        size_mb: options.size_mb,
        compressibility: options.compressibility,
        has_feeds: options.rows == Rows::Feeds,
    };
    let template = format!("template-{}", table.name());
    if bench.plan.shard.index == 0 && !admin.names(&template).await?.contains(&template) {
        bench.say(format!("importing {template}"));
        let file = Arc::new(tokio::task::spawn_blocking(move || table.file()).await??);
        admin.import_body(&template, reqwest::Body::wrap_stream(file.clone().pieces()), file.bytes).await?;
    }
    bench.meet().await?;
    let copy = async |_| {
        let name = fresh_name("events");
        admin.copy(&name, &template).await?;
        let events = Events::new(table, options.rows == Rows::Mixed, options.rows_a_statement as usize);
        Ok(writer(bench.cluster.database(&name), Contents::Events(events.into())))
    };
    stream::iter(0..count).map(copy).buffered(COPIES_AT_ONCE).try_collect().await
}

/// The sum of some counters over the nodes of one role.
async fn counted(bench: &Bench, role: &str, names: &[&str]) -> Result<f64> {
    let mut sum = 0.0;
    for node in bench.cluster.nodes()?.iter().filter(|node| node.role == role) {
        for name in names {
            sum += node.metric(&format!("{role}_{name}_total")).await?;
        }
    }
    Ok(sum)
}

pub async fn run(options: &Options, bench: &Bench) -> Result<()> {
    let (admin, store, report) = (&bench.cluster.admin, &bench.cluster.store, &bench.report);
    let shard = bench.plan.shard;
    ensure!(options.databases >= shard.count as u64, "each shard needs a database: raise --databases");
    let writers = &create(options, bench).await?;
    let suspend = async |evict| {
        for_each(writers, 512, async |writer| admin.suspend(&writer.database.name, evict).await).await
    };
    let steady = async |length, names: [&str; 2]| {
        let waits = &names.map(|name| report.waits(name));
        try_join_all(writers.iter().map(|writer| writer.steady(bench, length, waits))).await.map(drop)
    };
    let take_bytes = || writers.iter().map(|it| it.written_bytes.swap(0, Relaxed)).sum::<u64>() as f64;
    let counters = async || {
        let logged = counted(bench, "log", &["appended_bytes", "rewritten_bytes"]).await?;
        let fetched = counted(bench, "compute", &["fetched_pages"]).await?;
        anyhow::Ok((bench.cpu_s()?, store.stats().await?, logged, fetched))
    };

    bench.say("starting from cold");
    suspend(true).await?;
    bench.meet().await?;
    steady(options.warm_up, ["cold commit, first 15 s", "cold commit, from 15 s"]).await?;

    bench.say("measuring");
    take_bytes();
    let (before, start) = (counters().await?, Instant::now());
    let writing = bench.watching_logs(steady(options.seconds, ["commit"; 2]));
    tokio::join!(writing, lag::watch(bench, writers, options.seconds)).0?;
    let own_bytes = take_bytes();
    report.total("throughput", "row MB/s", own_bytes / 1e6 / start.elapsed().as_secs_f64());
    // The counters are the whole cluster's.
    let (after, bytes) = (counters().await?, own_bytes / writers.len() as f64 * options.databases as f64);
    let (used, mb) = (after.1.since(before.1), bytes / 1e6);
    bench.meet().await?;
    let start = Instant::now();
    suspend(false).await?;
    report.figure("with the final suspend", "seconds that it took", start.elapsed().as_secs_f64());
    bench.meet().await?;
    let settled = counters().await?;
    if !bench.cluster.nodes()?.is_empty() {
        after.0.since(&before.0).scaled(1e3 / mb).report(report, "CPU ms per MB of rows");
        report.figure("bytes per byte of rows", "on log disks", (after.2 - before.2) / bytes);
        report.figure("per MB of rows", "pages that computes fetched", (after.3 - before.3) / mb);
        report.figure(
            "with the final suspend",
            "CPU ms per MB",
            settled.0.since(&before.0).total() * 1e3 / mb,
        );
    }
    if store.is_known() {
        report.figure("bytes per byte of rows", "uploaded", used.bytes_in / bytes);
        report.figure("bytes per byte of rows", "downloaded", used.bytes_out / bytes);
        report.figure("per MB of rows", "PUTs", used.put / mb);
        report.figure(
            "with the final suspend",
            "uploaded per byte",
            settled.1.since(before.1).bytes_in / bytes,
        );
    }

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
    bench.report_peak_memory()?;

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
