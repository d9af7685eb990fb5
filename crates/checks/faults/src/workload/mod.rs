//! The load: families of databases, a few of them far busier than the rest.
//!
//! Each family has a task that starts transactions at random moments without waiting for earlier ones, and a task
//! that suspends, restores, branches, deletes and creates its databases underneath them.

mod accounts;
mod applications;
mod broods;
mod clerks;
mod consumers;
mod copies;
mod errands;
mod fleet;
mod migrations;
mod namesakes;
mod operator;
mod overlaps;
mod overloads;
mod probes;
mod pushes;
mod quotas;
mod session;
mod surges;
mod windows;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::client::{Dialect, Transport};
use crate::model::{self, Change, KEYS, PAD_BYTES_MAX};
use crate::promise::Promise;
use crate::record::{Source, Target};
use crate::{PATIENCE, library, patiently, sleep_ms};

pub use operator::{Operator, Origin, Point};
pub(crate) use session::query_file;
pub use session::{Database, Session, Style, commit};
pub use surges::Surge;

const IN_FLIGHT_MAX: usize = 24;
const FAMILY_SIZE_MAX: usize = 3;
/// Each with its share of the rate.
const DIALECTS: [(Dialect, f64); 3] =
    [(Dialect::Json, 1.0), (Dialect::Protobuf, 0.1), (Dialect::Version1, 0.04)];
/// The share of the rate at which groups of [`overlaps`] come on top.
const OVERLAPS_SHARE: f64 = 0.03;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "workload")]
pub struct Options {
    /// Decides the schedule of faults, and the draws of the load
    #[arg(long, default_value_t = fastrand::u32(..).into(), hide_default_value = true)]
    pub seed: u64,
    /// How long the load and the faults go on
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Families of up to three databases. The Nth gets 1/N of the first one's traffic
    #[arg(long, default_value_t = 12)]
    pub families: u64,
    /// Small databases that are all wanted at once, every few seconds
    #[arg(long, default_value_t = 200)]
    pub herd: u64,
    /// Transactions a second in JSON. Protobuf and version 1 add a seventh
    #[arg(long, default_value_t = 400.0)]
    pub rate: f64,
    /// The databases' history window. A short one makes garbage collection race with everything else
    #[arg(long, default_value_t = 5000)]
    pub history_ms: u64,
    /// The nodes' clocks may be wrong, so ask for no point in history by its time
    #[arg(long)]
    pub skewed_clocks: bool,
    /// Also send transactions through the published clients. DIR is a copy of `clients/` with its packages installed
    #[arg(long, value_name = "DIR")]
    pub clients: Option<PathBuf>,
}

#[derive(Default)]
struct Family {
    live: Vec<Arc<Database>>,
    /// Still gets a request now and then, which must fail.
    deleted: Option<Arc<Database>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Its first database lasts for the whole run.
    Lasting,
    Passing,
    /// Its databases are large, so less happens to them. Others suspend them too, so no name is used twice.
    Library {
        imported: bool,
    },
}

pub struct Workload {
    pub session: Session,
    families: Vec<Arc<Mutex<Family>>>,
    /// Left alone between surges.
    resting: Vec<Arc<Mutex<Family>>>,
    herd: Arc<Mutex<Family>>,
    /// The database of each, and its count of acknowledged commits.
    applications: Vec<applications::Running>,
    shrink: u64,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl Workload {
    pub fn start(session: Session, options: &Options) -> Self {
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let (mut rng, mut overlaps_rng) = (Rng::with_seed(options.seed), Rng::with_seed(!options.seed));
        let shares: f64 = (1..=options.families).map(|rank| 1.0 / rank as f64).sum();
        let prefix = format!("f{:x}", fastrand::u32(..));
        let mut families = Vec::new();
        for rank in 1..=options.families {
            let family = Arc::<Mutex<Family>>::default();
            let mut operator =
                Operator::new(session.clone(), [3000, 20, 400][rank as usize % 3], options.history_ms);
            operator.clocks_agree = !options.skewed_clocks;
            let prefix = format!("{prefix}-{rank}");
            let kind = if rank % 4 == 1 { Kind::Lasting } else { Kind::Passing };
            tasks.spawn(manage(operator, family.clone(), prefix, kind, rng.fork(), stop.clone()));
            let rate = options.rate / shares / rank as f64;
            for (dialect, share) in DIALECTS {
                let session = session.speaking(dialect);
                let traffic =
                    traffic(session, family.clone(), Mix::Usual, rate * share, rng.fork(), tasks.clone());
                tasks.spawn(stop.clone().run_until_cancelled_owned(traffic));
            }
            let (rate, rng) = (rate * OVERLAPS_SHARE, overlaps_rng.fork());
            let traffic = traffic(session.clone(), family.clone(), Mix::Overlaps, rate, rng, tasks.clone());
            tasks.spawn(stop.clone().run_until_cancelled_owned(traffic));
            families.push(family);
        }
        Self {
            session,
            families,
            resting: Vec::new(),
            herd: Arc::default(),
            applications: Vec::new(),
            shrink: 1,
            stop,
            tasks,
        }
    }

    pub fn databases(&self) -> Vec<Arc<Database>> {
        [surges::live(&self.families), surges::live(&self.resting), self.herd.lock().live.clone()].concat()
    }

    /// Starts work that [`Self::stop`] waits for.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        self.tasks.spawn(work)
    }

    /// Requires a commit of every database that isn't resting, or deleted meanwhile.
    pub async fn require_progress(&self) -> bool {
        self.require_progress_in(&self.session).await
    }

    /// The same, through the gateways of that session.
    pub async fn require_progress_in(&self, session: &Session) -> bool {
        let commit = async |database: Arc<Database>| {
            let deleted = || !self.databases().iter().any(|live| live.life == database.life);
            // In a task of its own, so that a write which outlasts the patience is still recorded.
            let touch = || {
                let (session, database) = (session.clone(), database.clone());
                self.tasks.spawn(async move { session.touch(&database).await.is_ok() })
            };
            let done = patiently(|| async { (deleted() || touch().await.unwrap()).then_some(()) });
            self.session.require(&database, "a commit", done.await)
        };
        let databases = [surges::live(&self.families), self.herd.lock().live.clone()].concat();
        join_all(databases.into_iter().map(commit)).await.into_iter().all(|done| done)
            && self.require_applications_of(session).await
    }

    /// Starts nothing more, and waits for what is under way.
    pub async fn stop(&self) {
        self.stop.cancel();
        self.tasks.close();
        if tokio::time::timeout(PATIENCE, self.tasks.wait()).await.is_err() {
            self.session.record.broken(0, Promise::Progress, "a create or delete never ended".into());
        }
    }
}

impl Session {
    pub async fn evict_all(&self, databases: &[Arc<Database>]) -> bool {
        let evict = async |database: &Arc<Database>| {
            let done = patiently(|| async { self.suspend(database, true).await.then_some(()) });
            self.require(database, "an evict", done.await)
        };
        join_all(databases.iter().map(evict)).await.into_iter().all(|done| done)
    }

    /// Reads all of each database, from its primary and from a replica.
    pub async fn audit_all(&self, databases: &[Arc<Database>]) {
        let audit = async |database: &Arc<Database>| {
            let mut sources = [Source::Primary, Source::Replica { min_position: Some(database.newest()) }];
            fastrand::shuffle(&mut sources);
            for source in sources {
                let done = patiently(|| async { self.audit(database, source).await.ok() });
                self.require(database, &format!("a full read ({source:?})"), done.await);
            }
        };
        join_all(databases.iter().map(audit)).await;
    }

    fn require<T>(&self, database: &Database, what: &str, done: Option<T>) -> bool {
        if done.is_none() {
            let evidence =
                format!("{what} of {} didn't succeed in {PATIENCE:?} without faults", database.name);
            self.record.broken(database.life, Promise::Progress, evidence);
        }
        done.is_some()
    }
}

#[derive(Clone, Copy)]
enum Mix {
    Usual,
    Overlaps,
}

async fn traffic(
    session: Session,
    family: Arc<Mutex<Family>>,
    mix: Mix,
    rate: f64,
    mut rng: Rng,
    tasks: TaskTracker,
) {
    let in_flight = Arc::new(Semaphore::new(IN_FLIGHT_MAX));
    loop {
        // A lull every few seconds lets even the busiest fall asleep, and brings a burst of wakes.
        let lull = if rng.f64() * rate < 0.15 { rng.f64() } else { 0.0 };
        tokio::time::sleep(Duration::from_secs_f64(lull - (1.0 - rng.f64()).ln() / rate)).await;
        // However the cluster fares, each moment takes the same draws.
        let mut rng = rng.fork();
        let database = {
            let family = family.lock();
            let deleted = family.deleted.clone().filter(|_| rng.u8(..50) == 0);
            deleted.or_else(|| rng.choice(&family.live).cloned())
        };
        let (Some(database), Ok(permit)) = (database, in_flight.clone().try_acquire_owned()) else {
            continue;
        };
        let session = session.clone();
        tasks.spawn(async move {
            match mix {
                Mix::Usual => transact(&session, &database, rng).await,
                Mix::Overlaps => overlaps::transact(&session, &database, rng).await,
            }
            drop(permit);
        });
    }
}

async fn transact(session: &Session, database: &Database, mut rng: Rng) {
    let transport = match rng.u8(..10) {
        0 => Transport::Socket,
        1..4 => Transport::Cursor,
        _ => Transport::Pipeline,
    };
    let source = match rng.u8(..4) {
        0 => Source::Replica { min_position: None },
        1 if transport != Transport::Socket => Source::Replica { min_position: Some(database.newest()) },
        _ => Source::Primary,
    };
    let mut changes: Vec<_> = (0..rng.usize(1..5)).map(|_| change(&mut rng)).collect();
    if rng.u16(..600) == 0 {
        // Up to 6 MB: records in several chunks, and transactions too large for any record of a small log.
        let first = rng.u64(..KEYS / 2);
        changes[0] = Change { keys: first..first + rng.u64(50..KEYS / 2), bytes: PAD_BYTES_MAX };
    }
    let begin = if rng.bool() { "BEGIN" } else { "BEGIN IMMEDIATE" };
    let think_ms = if rng.u8(..20) == 0 { 100 } else { 2 };
    let style = match rng.u8(..112) {
        0..22 => Style::Single,
        22..44 => Style::Batch,
        44..46 => Style::Abandoned { after_us: rng.u64(..8000) },
        46..53 => Style::Interactive { begin, think_ms, end: "COMMIT" },
        53 => Style::Interactive { begin, think_ms, end: "ROLLBACK" },
        choice @ (54..60 | 62..66) => {
            let ranges = (0..3).map(|_| keys(&mut rng, 64)).collect();
            let pause_ms = if rng.u8(..10) == 0 { 1500 } else { 30 };
            let pause = || sleep_ms(rng.u64(..pause_ms));
            return drop(session.read_several(database, source, ranges, choice < 60, transport, pause).await);
        }
        100..103 => return drop(session.write(database, changes, Style::Blind, Transport::Pipeline).await),
        103..105 => Style::Undoing,
        105..108 => return drop(session.fail(database, changes.remove(0), transport).await),
        108..110 => return drop(session.write_nothing(database, keys(&mut rng, 32), transport).await),
        110 if transport != Transport::Cursor => {
            return drop(session.remember(database, transport, &mut rng).await);
        }
        111 if rng.u8(..4) == 0 => {
            session.volley(database, rng.u64(2..12), &mut rng).await;
            return;
        }
        66..72 => return session.write_each(database, changes, transport).await,
        61 if rng.u8(..8) == 0 => return drop(session.export(database).await),
        60 if rng.u8(..4) == 0 => return drop(session.audit(database, source).await),
        _ => return drop(session.read(database, source, keys(&mut rng, 32), transport).await),
    };
    let _ = session.write(database, changes, style, transport).await;
}

/// Low keys are far busier than high ones.
fn keys(rng: &mut Rng, count_max: u64) -> Range<u64> {
    let first = (rng.f64().powi(3) * KEYS as f64) as u64;
    first..KEYS.min(first + rng.u64(1..=count_max))
}

fn change(rng: &mut Rng) -> Change {
    match rng.u8(..20) {
        0 => Change { keys: keys(rng, 100), bytes: 0 },
        1 => Change { keys: keys(rng, 4), bytes: rng.u64(1..=PAD_BYTES_MAX) },
        _ => Change { keys: keys(rng, 6), bytes: rng.u64(1..600) },
    }
}

async fn manage(
    mut operator: Operator,
    family: Arc<Mutex<Family>>,
    prefix: String,
    kind: Kind,
    mut rng: Rng,
    stop: CancellationToken,
) {
    let mut fresh_names = (0..).map(|number| format!("{prefix}-{number}"));
    let (mut freed_name, is_library) = (None, matches!(kind, Kind::Library { .. }));
    while !stop.is_cancelled() {
        let (live, mut rng) = (family.lock().live.clone(), rng.fork());
        let chosen = rng.choice(&live);
        let point = chosen.and_then(|database| point(database, operator.clocks_agree, &mut rng));
        let room = live.len() < FAMILY_SIZE_MAX - usize::from(is_library);
        let origin = match (chosen, rng.u8(..23), point) {
            (None, ..) | (_, 0 | 20, _) if is_library && room => Some(new_library(kind, &mut rng).await),
            (None, ..) => Some(if rng.bool() { Origin::Empty } else { import(&mut rng) }),
            (_, 20, _) if room => Some(import(&mut rng)),
            (_, 0, _) if room => Some(Origin::Empty),
            (Some(source), 1, _) if room => Some(Origin::Copy(source)),
            (Some(source), 2, _) if room => Some(Origin::Branch(
                source,
                Point { target: Target::Now, since: operator.session.record.now() },
            )),
            (Some(source), 3..6, Some(point)) if room => Some(Origin::Branch(source, point)),
            (Some(database), action, point) => {
                match (action, point) {
                    (6..9, _) if !(kind == Kind::Lasting && database.life == live[0].life) => {
                        family.lock().deleted = Some(database.clone());
                        operator.delete(database).await;
                        family.lock().live.retain(|other| other.life != database.life);
                        freed_name = Some(database.name.clone())
                            .filter(|name| !is_library && !operator.doubtful.contains(name));
                        continue;
                    }
                    (9..11, Some(point)) => _ = operator.restore(database, point).await,
                    (11, _) => operator.vacuum(database).await,
                    (12..17, _) => _ = operator.session.suspend(database, action < 15).await,
                    (17, _) => operator.session.age(database).await,
                    (18, _) => {
                        let transport = if rng.bool() { Transport::Pipeline } else { Transport::Socket };
                        operator.session.trespass(database, rng.choice(&live).unwrap(), transport).await
                    }
                    (19, _) => operator.session.write_to_replica(database).await,
                    (21 | 22, _) => {
                        let names = live.iter().map(|database| database.name.clone()).collect();
                        operator.session.list(&format!("{prefix}-"), names, &operator.doubtful).await
                    }
                    _ => {}
                }
                if rng.bool() {
                    operator.session.meter(database).await;
                }
                if rng.u8(..6) == 0 {
                    operator.session.warm(database).await;
                }
                operator.session.show(database).await;
                None
            }
        };
        if let Some(origin) = origin {
            // A request meant for an earlier life of the name could start a replica too.
            let try_replica = rng.bool() && freed_name.is_none();
            let name = freed_name.take().or_else(|| fresh_names.next()).unwrap();
            let created = operator.create(&name, origin).await;
            if let Some(database) = created.as_ref().filter(|_| try_replica) {
                operator.session.start_replica(database).await;
            }
            family.lock().live.extend(created);
        }
        stop.run_until_cancelled(sleep_ms(rng.u64(..if is_library { 12_000 } else { 3000 }))).await;
    }
}

async fn new_library(kind: Kind, rng: &mut Rng) -> Origin<'static> {
    let page_bytes = rng.choice([1024, 4096, 4096, 16_384]).unwrap();
    let file = move || (kind == Kind::Library { imported: true }).then(|| library::file(page_bytes));
    let file = tokio::task::spawn_blocking(file).await.unwrap();
    Origin::Library(file.transpose().expect("a file can be made"))
}

fn import(rng: &mut Rng) -> Origin<'static> {
    let page_bytes = rng.choice([512, 1024, 4096, 16_384, 65_536]).unwrap();
    Origin::Import(model::file(page_bytes, rng.bool(), rng.u64(..200)).expect("a file can be made"))
}

/// Mostly a recent point, but some are at the edge of the history window or past it.
fn point(database: &Database, by_time_too: bool, rng: &mut Rng) -> Option<Point> {
    let past = database.past();
    let back = (rng.f64().powi(3) * past.len() as f64) as usize;
    let &(position, since) = past.iter().rev().nth(back)?;
    let target =
        if by_time_too && rng.u8(..3) == 0 { Target::Time(since) } else { Target::Position(position) };
    Some(Point { target, since })
}
