//! Transactions that are sent a statement at a time, as ORMs send them, on Tidewell and on PostgreSQL in turn.
//!
//! Each case gets a new database, a warm-up and an audit. A try that meets a conflict is rolled back and made again at
//! once. Each line has the commits a second, the share of tries that failed, and p50 and p99 in milliseconds, with all
//! of a transaction's tries. A reader polls for new orders by their ids meanwhile, and the line has the share that it missed.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use clap::ValueEnum;
use reqwest::Method;
use serde_json::json;

use super::{
    Bench,
    crowd::closed_loop,
    floor, positive, seconds,
    versus::{Clients, System},
};
use crate::{
    Report,
    client::{Opening, Session, hrana::Database, orm::Orm, postgres::Postgres},
    cluster::{Target, delay::Relays, postgres::Peer},
    data::ledger::{Ledger, Work, name_of},
    report::Waits,
};

const POLL_EVERY: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Options {
    /// How transactions begin. Those with `pg` run on PostgreSQL [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    begin: Vec<Begin>,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "stepwise,checkout")]
    work: Vec<Work>,
    /// How long each message between a client and its server is held, in each direction
    #[arg(long, value_delimiter = ',', default_value = "0,500", value_name = "MICROSECONDS")]
    client_delay_us: Vec<u64>,
    /// Send BEGIN along with the first statement, as @libsql/client does for the ORMs that use it
    #[arg(long)]
    join_begin: bool,
    /// Make each client this program, which uses an ORM. Use it with `--begin concurrent,pg`
    #[arg(long, value_name = "COMMAND")]
    orm: Option<String>,
    /// All on one database
    #[arg(long, default_value_t = 16, value_parser = positive())]
    clients: u64,
    /// Seconds for each case
    #[arg(long, default_value = "3", value_parser = seconds)]
    seconds: Duration,
    /// Rows in each table
    #[arg(long, default_value_t = 100_000, value_parser = positive())]
    rows: u64,
    /// The folder with PostgreSQL's programs [default: Debian's]
    #[arg(long)]
    postgres_bin: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Begin {
    Immediate,
    Deferred,
    Concurrent,
    /// At its default, READ COMMITTED
    Pg,
    PgSerializable,
}

impl Begin {
    fn sql(self) -> &'static str {
        match self {
            Self::Immediate => "BEGIN IMMEDIATE",
            Self::Deferred => "BEGIN DEFERRED",
            Self::Concurrent => "BEGIN CONCURRENT",
            Self::Pg => "BEGIN",
            Self::PgSerializable => "BEGIN ISOLATION LEVEL SERIALIZABLE",
        }
    }

    fn is_postgres(self) -> bool {
        matches!(self, Self::Pg | Self::PgSerializable)
    }
}

#[derive(Clone, Copy)]
struct Case {
    begin: Begin,
    work: Work,
    delay_us: u64,
}

/// A server whose clients can be moved away.
trait Distant: System {
    /// As many more clients of the same database, which reach it through `relays`.
    async fn again(
        &self,
        near: &Clients<Self::Session>,
        opening: Opening,
        relays: &mut Relays,
    ) -> Result<Clients<Self::Session>>;

    /// The URL and the token by which an ORM reaches that database through `relays`.
    async fn address(
        &self,
        near: &Self::Session,
        begin: Begin,
        relays: &mut Relays,
    ) -> Result<(String, String)>;
}

impl Distant for Bench {
    async fn again(
        &self,
        near: &Clients<Database>,
        opening: Opening,
        relays: &mut Relays,
    ) -> Result<Clients<Database>> {
        let pool = Arc::new(self.cluster.pool.through(|gateway| relays.before(gateway))?);
        let (database, ledger) = &near[0];
        Ok(vec![(Database::primary(&pool, &database.name).with_opening(opening), ledger.clone()); near.len()])
    }

    async fn address(&self, near: &Database, begin: Begin, relays: &mut Relays) -> Result<(String, String)> {
        let setting = json!({"concurrent_transactions": begin == Begin::Concurrent});
        self.cluster.admin.call(Method::PATCH, &format!("databases/{}", near.name), Some(setting)).await?;
        let pool = self.cluster.pool.through(|gateway| relays.before(gateway))?;
        Ok((format!("http://{}/db/{}/", pool.first_address(), near.name), pool.token().into()))
    }
}

impl Distant for Peer {
    async fn again(
        &self,
        near: &Clients<Postgres>,
        opening: Opening,
        relays: &mut Relays,
    ) -> Result<Clients<Postgres>> {
        let (port, mut far) = (relays.before(([127, 0, 0, 1], self.port).into())?.port(), Vec::new());
        for (session, ledger) in near {
            let mut session = Postgres::connect(port, &session.database).await?;
            session.opening = opening;
            far.push((session, ledger.clone()));
        }
        Ok(far)
    }

    async fn address(&self, near: &Postgres, _: Begin, relays: &mut Relays) -> Result<(String, String)> {
        let address = relays.before(([127, 0, 0, 1], self.port).into())?;
        Ok((format!("postgresql://postgres@{address}/{}", near.database), String::new()))
    }
}

pub async fn run(
    options: &Options,
    target: &Target,
    bench: impl AsyncFn() -> Result<Bench>,
    report: &Report,
) -> Result<()> {
    let begins = if options.begin.is_empty() { Begin::value_variants() } else { &options.begin };
    let (mut tidewell, mut peer) = (None, None);
    if begins.iter().any(|begin| !begin.is_postgres()) {
        tidewell = Some(bench().await?);
    }
    if begins.iter().any(|begin| begin.is_postgres()) {
        peer = Some(Peer::start(options.postgres_bin.as_deref(), target.relays()).await?);
    }
    for &work in &options.work {
        for &delay_us in &options.client_delay_us {
            for case in begins.iter().map(|&begin| Case { begin, work, delay_us }) {
                match (&tidewell, &peer) {
                    (_, Some(peer)) if case.begin.is_postgres() => {
                        measure(peer, case, options, report).await?
                    }
                    (Some(tidewell), _) => measure(tidewell, case, options, report).await?,
                    _ => {}
                }
            }
        }
    }
    for &delay_us in &options.client_delay_us {
        let mut relays = Relays::new(Duration::from_micros(delay_us));
        let trips = tokio::task::block_in_place(|| floor::round_trip(|address| relays.before(address)))?;
        report.figure("a bare round trip, p50 ms", &format!("{delay_us}us"), trips.quantile_ms(0.5));
    }
    Ok(())
}

/// What a reader that polls by rowid has seen.
#[derive(Default)]
struct Polled {
    orders: u64,
    last: u64,
}

impl Polled {
    async fn poll(&mut self, reader: &mut impl Session) -> Result<()> {
        let (new, last) = Ledger::poll_orders(reader, self.last).await?;
        (self.orders, self.last) = (self.orders + new, last);
        Ok(())
    }
}

fn name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

async fn measure(system: &impl Distant, case: Case, options: &Options, report: &Report) -> Result<()> {
    let near = system.open(options.clients as usize, options.rows, case.work).await?;
    let mut relays = Relays::new(Duration::from_micros(case.delay_us));
    let Some(command) = &options.orm else {
        let opening = Opening { sql: case.begin.sql(), is_joined: options.join_begin };
        let far = system.again(&near, opening, &mut relays).await?;
        return time(system, (near, far), case, options, report).await;
    };
    let address = system.address(&near[0].0, case.begin, &mut relays).await?;
    let start =
        |(_, ledger): &(_, Arc<Ledger>)| Ok((Orm::start(command, &address, name_of)?, ledger.clone()));
    let mut far = near.iter().map(start).collect::<Result<_>>()?;
    // Each has started once it has answered.
    closed_loop(&mut far, Duration::ZERO, Duration::ZERO, &Waits::default()).await?;
    time(system, (near, far), case, options, report).await
}

async fn time<S: System>(
    system: &S,
    (mut near, mut far): (Clients<S::Session>, Clients<impl Session>),
    case: Case,
    options: &Options,
    report: &Report,
) -> Result<()> {
    let line = format!("{} {}us {}", name(case.work), case.delay_us, name(case.begin));
    eprintln!("running {line}");
    closed_loop(&mut far, Duration::ZERO, options.seconds / 5, &Waits::default()).await?;

    let (waits, ledger) = (Waits::default(), near[0].1.clone());
    let (conflicts_before, cpu_before_s) = (ledger.conflicts(), system.cpu_s()?);
    let (reader, mut polled) = (&mut near[0].0, Polled::default());
    let is_done = AtomicBool::new(false);
    let writing = async {
        let rate = closed_loop(&mut far, Duration::ZERO, options.seconds, &waits).await;
        is_done.store(true, Relaxed);
        rate
    };
    let polling = async {
        while case.work.has_orders() && !is_done.load(Relaxed) {
            polled.poll(reader).await?;
            tokio::time::sleep(POLL_EVERY).await;
        }
        Ok(())
    };
    let (rate, ()) = tokio::try_join!(writing, polling)?;
    let (commits, conflicts) = (waits.count() as f64, (ledger.conflicts() - conflicts_before) as f64);
    report.figure(&line, "tx/s", rate);
    report.figure(&line, "% failed", 100.0 * conflicts / (commits + conflicts));
    report.figure(&line, "p50", waits.quantile_ms(0.5));
    report.figure(&line, "p99", waits.quantile_ms(0.99));
    report.figure(&line, "tx/core-s", commits / (system.cpu_s()? - cpu_before_s));
    if case.work.has_orders() {
        polled.poll(reader).await?;
        let (orders, _) = Ledger::poll_orders(reader, 0).await?;
        report.figure(&line, "% missed", 100.0 * (orders - polled.orders) as f64 / orders as f64);
        report.figure(&line, "ids/order", polled.last as f64 / orders as f64);
    }
    if case.begin != Begin::Pg {
        ledger.audit_reads(&mut near[0].0).await?;
    }
    system.close(near).await
}
