//! The same transactions on Tidewell and on replicated PostgreSQL, taking turns within one run.
//!
//! Each case gets new databases, a warm-up and an audit. Its line has the transactions a second, p50 and p99
//! in milliseconds, and transactions for each core-second, for Tidewell (`tw`) and PostgreSQL (`pg`).

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::ValueEnum;

use super::{
    Bench,
    crowd::{Crowd, closed_loop},
    floor, fresh_name, positive, seconds,
};
use crate::{
    Report,
    client::{Session, Statement, hrana::Database, postgres::Postgres},
    cluster::{Target, postgres::Peer},
    data::ledger::{BULK_COMMIT_BYTES, Ledger, Work},
    report::Waits,
};

const LIGHT_PAUSE: Duration = Duration::from_millis(5);
/// About a second of pure computing, asked for again and again.
const RUNAWAY: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000000) SELECT count(*) FROM n";

#[derive(clap::Args)]
pub struct Options {
    /// [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    cases: Vec<Case>,
    /// Run one side only
    #[arg(long, value_enum)]
    only: Option<Side>,
    /// Seconds for each case
    #[arg(long, default_value = "5", value_parser = seconds)]
    seconds: Duration,
    /// Rows in each table
    #[arg(long, default_value_t = 100_000, value_parser = positive())]
    rows: u64,
    /// The folder with PostgreSQL's programs [default: Debian's]
    #[arg(long)]
    postgres_bin: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Side {
    Tidewell,
    Postgres,
}

/// A number in a name is the count of clients, all on one database.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Case {
    Update1,
    Update16,
    Update256,
    Order1,
    Order16,
    Order256,
    Stepwise1,
    Stepwise16,
    Read1,
    Bulk4,
    /// A light writer alone, beside a flat-out writer, and beside a runaway query
    Neighbour,
}

pub(super) type Clients<S> = Vec<(S, Arc<Ledger>)>;

/// What the cases need from either side.
pub(super) trait System {
    type Session: Session;
    const LABEL: &str;

    /// Clients of one new database.
    async fn open(&self, clients: usize, rows: u64, work: Work) -> Result<Clients<Self::Session>>;
    /// Audits the database, and deletes it.
    async fn close(&self, clients: Clients<Self::Session>) -> Result<()>;
    fn cpu_s(&self) -> Result<f64>;
}

impl System for Bench {
    type Session = Database;
    const LABEL: &str = "tw";

    async fn open(&self, clients: usize, rows: u64, work: Work) -> Result<Clients<Database>> {
        Ok(Crowd::create(self, 1, rows, work).await?.clients(clients))
    }

    async fn close(&self, clients: Clients<Database>) -> Result<()> {
        Crowd { members: clients[..1].into() }.audit(self).await
    }

    fn cpu_s(&self) -> Result<f64> {
        Ok(Bench::cpu_s(self)?.total())
    }
}

impl System for Peer {
    type Session = Postgres;
    const LABEL: &str = "pg";

    async fn open(&self, count: usize, rows: u64, work: Work) -> Result<Clients<Postgres>> {
        let (name, ledger) = (fresh_name("ledger"), Arc::new(Ledger::new(rows, work)));
        Postgres::connect(self.port, "postgres")
            .await?
            .command(&format!("CREATE DATABASE \"{name}\""))
            .await?;
        let mut first = Postgres::connect(self.port, &name).await?;
        // Not after the tables are filled, or a short run would log a whole page for most of its updates.
        first.command("CHECKPOINT").await?;
        ledger.create(&mut first).await?;
        // Random bytes don't compress, and whoever stores them would tell PostgreSQL not to try.
        first.command("ALTER TABLE IF EXISTS files ALTER data SET STORAGE EXTERNAL").await?;
        first.command("VACUUM ANALYZE accounts").await?;
        let mut clients = vec![(first, ledger.clone())];
        for _ in 1..count {
            clients.push((Postgres::connect(self.port, &name).await?, ledger.clone()));
        }
        Ok(clients)
    }

    async fn close(&self, mut clients: Clients<Postgres>) -> Result<()> {
        let (session, ledger) = &mut clients[0];
        ledger.audit(session).await?;
        session.command("DROP SCHEMA public CASCADE").await
    }

    fn cpu_s(&self) -> Result<f64> {
        Peer::cpu_s(self)
    }
}

pub async fn run(
    options: &Options,
    target: &Target,
    bench: impl AsyncFn() -> Result<Bench>,
    report: &Report,
) -> Result<()> {
    let tidewell = if options.only == Some(Side::Postgres) { None } else { Some(bench().await?) };
    let peer = match options.only {
        Some(Side::Tidewell) => None,
        _ => Some(Peer::start(options.postgres_bin.as_deref(), target.relays()).await?),
    };
    for &case in if options.cases.is_empty() { Case::value_variants() } else { &options.cases } {
        if let Some(tidewell) = &tidewell {
            measure(tidewell, case, options, report).await?;
        }
        if let Some(peer) = &peer {
            measure(peer, case, options, report).await?;
        }
    }
    tokio::task::block_in_place(|| floor::measure(report, target.relays()))
}

async fn measure<S: System>(system: &S, case: Case, options: &Options, report: &Report) -> Result<()> {
    let line = format!("{} {}", case.to_possible_value().expect("no case is hidden").get_name(), S::LABEL);
    eprintln!("running {line}");
    // Busy keys would queue PostgreSQL's updates on row locks, so only the order has them.
    let (work, count) = match case {
        Case::Update1 => (Work::EvenUpdate, 1),
        Case::Update16 => (Work::EvenUpdate, 16),
        Case::Update256 => (Work::EvenUpdate, 256),
        Case::Order1 => (Work::Order, 1),
        Case::Order16 => (Work::Order, 16),
        Case::Order256 => (Work::Order, 256),
        Case::Stepwise1 => (Work::Stepwise, 1),
        Case::Stepwise16 => (Work::Stepwise, 16),
        Case::Read1 => (Work::Read, 1),
        Case::Bulk4 => (Work::Bulk, 4),
        Case::Neighbour => return neighbour(system, &line, options, report).await,
    };
    let mut clients = system.open(count, options.rows, work).await?;
    closed_loop(&mut clients, Duration::ZERO, options.seconds / 5, &Waits::default()).await?;
    let (waits, cpu_before_s) = (Waits::default(), system.cpu_s()?);
    let rate = closed_loop(&mut clients, Duration::ZERO, options.seconds, &waits).await?;
    let cpu_s = system.cpu_s()? - cpu_before_s;
    match work {
        Work::Bulk => report.figure(&line, "MB/s", rate * BULK_COMMIT_BYTES / 1e6),
        _ => report.figure(&line, "tx/s", rate),
    }
    report.figure(&line, "p50", waits.quantile_ms(0.5));
    report.figure(&line, "p99", waits.quantile_ms(0.99));
    report.figure(&line, "tx/core-s", waits.count() as f64 / cpu_s);
    system.close(clients).await
}

async fn neighbour<S: System>(system: &S, line: &str, options: &Options, report: &Report) -> Result<()> {
    // Several of each, so that wherever databases are placed, light ones share a node with a noisy one.
    let mut groups = [Vec::new(), Vec::new()];
    for _ in 0..4 {
        groups[0].push(system.open(1, 1000, Work::Update).await?);
    }
    groups[1].push(system.open(16, options.rows, Work::Order).await?);
    let [lights, noisy] = &mut groups;
    let mut light = async |name: &str| {
        let waits = Waits::default();
        let loops =
            lights.iter_mut().map(|clients| closed_loop(clients, LIGHT_PAUSE, options.seconds, &waits));
        futures::future::try_join_all(loops).await?;
        report.figure(line, name, waits.quantile_ms(0.99));
        anyhow::Ok(())
    };
    light("p99 alone").await?;
    let unreported = Waits::default();
    tokio::try_join!(
        light("beside a writer"),
        closed_loop(&mut noisy[0], Duration::ZERO, options.seconds, &unreported)
    )?;
    let runaway = async {
        let start = std::time::Instant::now();
        while start.elapsed() < options.seconds {
            noisy[0][0]
                .0
                .run(&[Statement::new(RUNAWAY, [])])
                .await?
                .expect_rows(0, &[vec![5_000_000.into()]])?;
        }
        Ok(())
    };
    tokio::try_join!(light("beside a runaway"), runaway)?;
    for clients in groups.into_iter().flatten() {
        system.close(clients).await?;
    }
    Ok(())
}
