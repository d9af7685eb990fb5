//! A storm beside many awake databases, at whose peak a zone falls silent with the catalog's leader.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tidewell_core::Timestamp;
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{Role, roll_over_spread};
use tidewell_wire::log::RecordStamp;
use tidewell_wire::row::Usage;
use tokio::time::{Instant, interval, sleep, sleep_until};

use crate::awake::{Awake, Database};
use crate::fleet::Node;
use crate::members::Members;
use crate::steps::{USAGE, scattered_name};

const SECOND: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Shorter than a real one, so that suspends keep pace with wakes from the start.
const STAY: Duration = Duration::from_secs(3);
const REPORT_EVERY: Duration = Duration::from_secs(60);
const ROLL_OVERS_AT_ONCE: usize = 64;

#[derive(Clone, clap::Args)]
pub struct Options {
    /// Databases that stay awake
    #[arg(long, default_value_t = 40_000)]
    awake: usize,
    /// Those of them whose clients send a request each second
    #[arg(long, default_value_t = 20_000)]
    busy: usize,
    /// Cold wakes a second
    #[arg(long, default_value_t = 1000)]
    wakes: u32,
    /// How long the storm goes on after the loss
    #[arg(long, default_value_t = 15)]
    seconds: u32,
}

struct Storm {
    awake: Arc<Awake>,
    rows: u64,
    turns: AtomicU64,
    /// In milliseconds: of cold wakes, and of busy databases' first requests after the loss.
    waits: [Mutex<Histogram<u64>>; 2],
    unanswered: AtomicU64,
}

impl Storm {
    /// Does as a gateway does, until a compute that runs has the database and can read it.
    async fn request(&self, name: &str) -> Arc<Database> {
        let fleet = &self.awake.fleet;
        loop {
            let placement = fleet.any(Role::Gateway).route(name).await;
            let compute = fleet.node(&placement.compute);
            if fleet.is_silent(compute) {
                until_dead(compute).await;
                continue;
            }
            let row = if placement.row.owner.is_none() { fleet.wake(placement).await } else { placement.row };
            self.awake.recover(compute, row.clone()).await;
            let database = self.awake.learn(row);
            if self.awake.owner(&database.row()).is_some() {
                return database;
            }
        }
    }

    fn next_name(&self) -> String {
        scattered_name(self.turns.fetch_add(1, Relaxed), self.rows)
    }

    async fn time<T>(&self, kind: usize, since: Instant, request: impl Future<Output = T>) -> T {
        self.unanswered.fetch_add(1, Relaxed);
        let answer = request.await;
        self.unanswered.fetch_sub(1, Relaxed);
        *self.waits[kind].lock() += since.elapsed().as_millis() as u64;
        answer
    }

    /// A third of the visits write.
    async fn visit(self: Arc<Self>, since: Instant) {
        let database = self.time(0, since, self.request(&self.next_name())).await;
        sleep(STAY).await;
        let (awake, _turn) = (&self.awake, database.switching.lock().await);
        let row = database.row();
        let Some(compute) = awake.owner(&row) else { return };
        let row = awake.learn(compute.suspend(&row, rand::random_ratio(1, 3)).await).row();
        let server = row.page_server.as_ref().map(|name| awake.fleet.node(name));
        if let Some(server) = server.filter(|it| !awake.fleet.is_silent(it)) {
            awake.learn(server.upload(&row).await);
        }
    }

    async fn report_usage(self: Arc<Self>, database: Arc<Database>) {
        let row = database.row();
        if let Some((compute, owner)) = self.awake.owner(&row).zip(row.owner.as_ref()) {
            let usage = Usage { awake_ms: Timestamp::now().0, ..USAGE };
            compute.command(Command::Meter { database: row.id, claim: owner.claim, usage }).await;
        }
    }

    async fn stamp(self: Arc<Self>) {
        let log = self.awake.fleet.any(Role::Log);
        log.insist(&RecordStamp { disk: log.info.disk, stamp: Timestamp::now(), is_on_tick: true }).await;
    }

    async fn go_on(self: Arc<Self>, database: Arc<Database>, since: Instant) {
        sleep_until(since).await;
        let row = database.row();
        let compute = self.awake.fleet.node(&row.owner.as_ref().expect("it is awake").process.node);
        let request = async {
            if self.awake.fleet.is_silent(compute) {
                until_dead(compute).await;
                self.request(&row.name).await;
            } else {
                self.awake.read(compute, &database).await;
            }
        };
        self.time(1, since, request).await;
    }

    /// Those that no commit waits for.
    async fn roll_over(self: Arc<Self>) {
        let (awake, all) = (&self.awake, self.awake.all());
        until_dead(&awake.fleet.all(Role::Log)[0]).await;
        let (began, gap) = (Instant::now(), roll_over_spread(all.len() as u64) / all.len() as u32);
        let roll_over = async |(turn, database): (u32, Arc<Database>)| {
            sleep_until(began + turn * gap).await;
            let (_turn, row) = (database.switching.lock().await, database.row());
            if let Some(compute) = awake.owner(&row).filter(|_| awake.exposure(&row)[2]) {
                awake.learn(awake.fleet.roll_over(compute, &row).await);
            }
        };
        futures::stream::iter((0..).zip(all)).for_each_concurrent(ROLL_OVERS_AT_ONCE, roll_over).await;
    }

    fn print_waits(&self, kind: usize, what: &str) {
        let mut waits = self.waits[kind].lock();
        let [p50, p99] = [0.5, 0.99].map(|quantile| waits.value_at_quantile(quantile));
        println!("{} {what}: p50 {p50} ms, p99 {p99} ms, longest {} ms", waits.len(), waits.max());
        waits.reset();
    }
}

async fn until_dead(node: &Node) {
    while node.is_alive() {
        sleep(LOOK_EVERY).await;
    }
}

/// An open loop, which ends when the result is dropped.
fn every<F: Future<Output = ()> + Send + 'static>(
    gap: Duration,
    task: impl Fn(Instant) -> F + Send + 'static,
) -> impl Sized {
    tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
        let mut times = interval(gap);
        loop {
            let time = times.tick().await;
            tokio::spawn(task(time));
        }
    }))
}

pub async fn run(members: &Members, awake: Arc<Awake>, rows: u64, options: Options) -> anyhow::Result<()> {
    let waits = [(); 2].map(|()| Mutex::new(Histogram::new(3).expect("three digits are allowed")));
    let storm = Arc::new(Storm { awake: awake.clone(), rows, turns: 0.into(), waits, unanswered: 0.into() });
    let wake = async |_| storm.request(&storm.next_name()).await;
    let steady: Vec<_> =
        futures::stream::iter(0..options.awake).map(wake).buffer_unordered(512).collect().await;
    let [visits, reports, stamps] = [(); 3].map(|()| storm.clone());
    let reporters = steady.clone();
    let reporter = move || reporters.choose(&mut rand::rng()).expect("some are awake").clone();
    let load = (
        every(SECOND / options.wakes, move |since| visits.clone().visit(since)),
        every(REPORT_EVERY / options.awake as u32, move |_| reports.clone().report_usage(reporter())),
        every(SECOND / awake.fleet.all(Role::Log).len() as u32, move |_| stamps.clone().stamp()),
    );
    sleep(STAY).await;
    let leader = members.leader().await?;
    let before = members.cpu_seconds_of(leader);
    sleep(STAY).await;
    storm.print_waits(0, "wakes before the loss");
    println!("the leader used {:.2} cores", (members.cpu_seconds_of(leader) - before) / STAY.as_secs_f64());

    let exposed = || awake.exposed.each_ref().map(|count| count.load(Relaxed));
    println!("losing the owner, the page server and a log node of {:?} databases", exposed());
    members.pause(leader)?;
    awake.fleet.lose_zone();
    let lost_at = Instant::now();
    for database in steady.into_iter().take(options.busy) {
        tokio::spawn(storm.clone().go_on(database, lost_at + SECOND.mul_f64(rand::random())));
    }
    tokio::spawn(storm.clone().roll_over());
    let watch = async |kind: usize| {
        while exposed()[kind] > 0 {
            sleep(LOOK_EVERY).await;
        }
        lost_at.elapsed()
    };
    let verdicts = async {
        futures::future::join_all(
            awake.fleet.nodes.iter().filter(|it| it.zone == 0).map(|it| until_dead(it)),
        )
        .await;
        lost_at.elapsed()
    };
    let timeline = async {
        let others = [1, 2].map(|step| (leader + step) % 3);
        let look = async || {
            let names = ["command_seconds_count", "command_seconds_sum", "applied_index"];
            let (one, other) =
                tokio::join!(members.metrics(others[0], names), members.metrics(others[1], names));
            let ([one, other], cpu) =
                ([one, other].map(Result::unwrap_or_default), others.map(|it| members.cpu_seconds_of(it)));
            [one[0] + other[0], one[1] + other[1], one[2].max(other[2]), cpu[0], cpu[1]]
        };
        let mut before = look().await;
        for second in 1..=options.seconds {
            sleep_until(lost_at + second * SECOND).await;
            let (left, unanswered, now) = (exposed(), storm.unanswered.load(Relaxed), look().await);
            let [commands, waited, entries, cores @ ..] =
                std::array::from_fn::<_, 5, _>(|at| now[at] - before[at]);
            let ms = 1000.0 * waited / commands;
            println!(
                "{second:2} s: {commands} commands of {ms:.0} ms in {entries} entries, on {cores:.2?} cores; {unanswered} requests wait; left {left:?}"
            );
            before = now;
        }
        drop(load);
        while storm.unanswered.load(Relaxed) > 0 {
            sleep(LOOK_EVERY).await;
        }
    };
    let (verdicts, owners, servers, ()) = tokio::join!(verdicts, watch(0), watch(1), timeline);
    println!(
        "verdicts after {verdicts:.1?}, all taken over after {owners:.1?}, all served after {servers:.1?}"
    );
    storm.print_waits(0, "wakes after the loss");
    storm.print_waits(1, "busy databases");
    Ok(())
}
