//! Pressure that steady traffic doesn't give: crowds on one database, floods of bytes, reads that last, and databases
//! that are overwritten and then left alone for garbage collection. Each kind is a task with a generator of its own.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;

use super::{Database, Family, Kind, Operator, Options, Session, Style, Workload, keys, manage};
use crate::client::Transport::{Cursor, Pipeline};
use crate::model::{Change, KEYS, PAD_BYTES_MAX};
use crate::record::Source;
use crate::sleep_ms;

/// A crowd ends at whichever comes first. The count bounds the record.
const CROWD_TIME: Duration = Duration::from_secs(3);
const CROWD_REQUESTS: u64 = 2048;
/// Longer than any that the faults ask for, unless it is shrunk.
const FLOOD_TIME_MAX: Duration = Duration::from_secs(56);
/// Of [`PAD_BYTES_MAX`] each: more than a compute keeps in memory, or any record holds.
const GIANT_ROWS: u64 = 4500;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Surge {
    Overwrites,
    Crowds,
    Floods,
    LongReads,
    Tokens,
    Quotas,
    Windows,
    ColdJoins,
    Stampedes,
    Broods,
    Copies,
}

impl Workload {
    /// Adds every surge, pushes and clerks to the steady traffic.
    pub fn with_surges(self, options: &Options) -> Self {
        self.add_pushes(Rng::with_seed(options.seed.rotate_left(16)));
        self.add_clerks(Rng::with_seed(options.seed.rotate_left(24)));
        self.with_some_surges(options, clap::ValueEnum::value_variants(), 1)
    }

    /// Crowds, floods and overwrites are made `shrink` times smaller.
    pub fn with_some_surges(mut self, options: &Options, surges: &[Surge], shrink: u64) -> Self {
        let mut rng = Rng::with_seed(options.seed.rotate_left(32));
        self.shrink = shrink;
        for surge in surges {
            let (rng, every) = (rng.fork(), self.families.clone());
            match surge {
                Surge::Overwrites => self.add_overwrites(options, rng),
                Surge::Crowds => self.repeat(every, 500..6000, rng, move |session, database, rng| {
                    crowd(session, database, shrink, rng)
                }),
                Surge::Floods => self.repeat(
                    every,
                    10_000 / shrink..60_000 / shrink,
                    rng,
                    move |session, database, rng| {
                        flood(session, database, Instant::now() + CROWD_TIME, shrink, rng)
                    },
                ),
                Surge::LongReads => self.add_long_reads(rng),
                Surge::Tokens => self.add_tokens(options, rng),
                Surge::Quotas => self.add_quotas(rng),
                Surge::Windows => self.add_changing_windows(options, rng),
                Surge::ColdJoins => self.add_libraries(options, rng),
                Surge::Stampedes => self.add_herd(options, rng),
                Surge::Broods => self.add_broods(options, rng),
                Surge::Copies => {
                    self.add_copies(rng.clone());
                    self.add_consumers(options, rng);
                }
            }
        }
        self
    }

    fn add_overwrites(&mut self, options: &Options, mut rng: Rng) {
        let shrink = self.shrink;
        for history_ms in [200, options.history_ms / 2] {
            let family = Arc::<Mutex<Family>>::default();
            let mut operator = Operator::new(self.session.clone(), 20, history_ms);
            operator.clocks_agree = !options.skewed_clocks;
            let prefix = format!("r{:x}", fastrand::u32(..));
            self.spawn(manage(
                operator,
                family.clone(),
                prefix,
                Kind::Passing,
                rng.fork(),
                self.stop.clone(),
            ));
            self.repeat(vec![family.clone()], 2000..10_000, rng.fork(), move |session, database, rng| {
                overwrite(session, database, shrink, rng)
            });
            self.resting.push(family);
        }
    }

    fn add_long_reads(&self, mut rng: Rng) {
        let every = || self.families.clone();
        self.repeat(every(), 2000..15_000, rng.fork(), |session, database, mut rng| async move {
            let _ = session.read_slowly(&database, source(&mut rng), sleep_ms(rng.u64(..10_000))).await;
        });
        for _ in 0..3 {
            let stop = self.stop.clone();
            self.repeat(every(), 0..5000, rng.fork(), move |session, database, mut rng| {
                let stop = stop.clone();
                // Unless a fault ends it, this outlasts the history that an awake database always keeps.
                async move {
                    let ranges = (0..16).map(|part| part * KEYS / 16..(part + 1) * KEYS / 16).rev().collect();
                    let pause = || async { _ = stop.run_until_cancelled(sleep_ms(10_000)).await };
                    let _ = session
                        .read_several(&database, source(&mut rng), ranges, true, Pipeline, pause)
                        .await;
                }
            });
        }
    }

    fn add_tokens(&self, options: &Options, mut rng: Rng) {
        let every = || self.families.clone();
        let team = format!("t{:x}", fastrand::u32(..));
        self.repeat(every(), 0..1000, rng.fork(), move |session, _, _| {
            let team = team.clone();
            async move { _ = session.revoke(&team).await }
        });
        self.repeat(every(), 0..12_000, Rng::with_seed(1), move |session, _, _| async move {
            _ = session.migrate_tenants().await
        });
        let pair = format!("n{:x}", fastrand::u32(..));
        self.repeat(every(), 0..2000, Rng::with_seed(0), move |session, _, _| {
            let pair = pair.clone();
            async move { _ = session.keep_namesakes_apart(&pair).await }
        });
        for _ in 0..6 {
            let name = format!("k{:x}", fastrand::u32(..));
            self.repeat(every(), 0..4000, rng.fork(), move |session, _, _| {
                let name = name.clone();
                async move { _ = session.revoke_for_database(&name).await }
            });
        }
        // Wrong clocks move the cluster's by minutes, whenever a catalog member restarts.
        if !options.skewed_clocks {
            let name = format!("e{:x}", fastrand::u32(..));
            self.repeat(every(), 0..1000, rng.fork(), move |session, _, _| {
                let name = name.clone();
                async move { _ = session.outlast(&name).await }
            });
        }
    }

    fn add_quotas(&self, mut rng: Rng) {
        let every = || self.families.clone();
        let team = format!("q{:x}", fastrand::u32(..));
        self.repeat(every(), 0..3000, rng.fork(), move |session, _, _| {
            let team = team.clone();
            async move { _ = session.press_quota(&team).await }
        });
        for _ in 0..2 {
            self.repeat(every(), 0..3000, rng.fork(), |session, _, rng| async move {
                _ = session.fill_quota(rng).await
            });
        }
    }

    /// Has a few databases written as fast as they will go.
    pub fn flood(&self, duration: Duration, mut rng: Rng) {
        let databases = live(&self.families);
        for _ in 0..rng.u8(1..6) {
            let mut rng = rng.fork();
            if let Some(database) = rng.choice(&databases) {
                self.spawn(flood(
                    self.session.clone(),
                    database.clone(),
                    Instant::now() + duration.min(FLOOD_TIME_MAX / self.shrink as u32),
                    self.shrink,
                    rng,
                ));
            }
        }
    }

    /// Does `work` on any database of `families`, again and again, with a gap before each time.
    pub(super) fn repeat<F: Future<Output = ()> + Send>(
        &self,
        families: Vec<Arc<Mutex<Family>>>,
        gap_ms: Range<u64>,
        mut rng: Rng,
        work: impl Fn(Session, Arc<Database>, Rng) -> F + Send + 'static,
    ) {
        let (session, stop) = (self.session.clone(), self.stop.clone());
        self.spawn(async move {
            while stop.run_until_cancelled(sleep_ms(rng.u64(gap_ms.clone()))).await.is_some() {
                let mut rng = rng.fork();
                if let Some(database) = rng.choice(live(&families)) {
                    work(session.clone(), database, rng).await;
                }
            }
        });
    }
}

pub(super) fn live(families: &[Arc<Mutex<Family>>]) -> Vec<Arc<Database>> {
    families.iter().flat_map(|family| family.lock().live.clone()).collect()
}

fn source(rng: &mut Rng) -> Source {
    if rng.bool() { Source::Primary } else { Source::Replica { min_position: None } }
}

/// Many clients on one database, each sending its next request as soon as it has an answer.
async fn crowd(session: Session, database: Arc<Database>, shrink: u64, mut rng: Rng) {
    let (clients, end) = (rng.choice([4, 16, 64, 256]).unwrap(), Instant::now() + CROWD_TIME);
    // A crowd of one kind reaches paths that any other request would make it leave.
    let only = rng.choice([None, None, Some(0), Some(5), Some(10), Some(19)]).unwrap();
    let (session, database) = (&session, &*database);
    let client = async |mut rng: Rng| {
        let mut left = CROWD_REQUESTS / shrink / clients;
        while left > 0 && Instant::now() < end {
            let changes = vec![Change { keys: keys(&mut rng, 2), bytes: rng.u64(1..100) }];
            let write = |style| session.write(database, changes.clone(), style, Pipeline);
            left -= 1;
            let answered = match only.unwrap_or_else(|| rng.u8(..20)) {
                0..5 => write(Style::Blind).await.is_ok(),
                5..10 => write(Style::Single).await.is_ok(),
                10 | 11 => write(Style::Batch).await.is_ok(),
                12 => write(Style::Undoing).await.is_ok(),
                13 => session.fail(database, changes[0].clone(), Pipeline).await.is_ok(),
                14 => session.write_nothing(database, keys(&mut rng, 4), Pipeline).await.is_ok(),
                15 => write(Style::Abandoned { after_us: rng.u64(..20_000) }).await.is_ok(),
                16..19 => session.read(database, Source::Primary, keys(&mut rng, 4), Pipeline).await.is_ok(),
                19.. => {
                    let count = (left + 1).min(48);
                    left -= count - 1;
                    session.volley(database, count, &mut rng).await
                }
            };
            if !answered {
                sleep_ms(100).await;
            }
        }
    };
    join_all((0..clients).map(|_| client(rng.fork()))).await;
}

/// Transactions of 50 kB to 3 MB, a few at a time.
async fn flood(session: Session, database: Arc<Database>, end: Instant, shrink: u64, mut rng: Rng) {
    let writer = async |mut rng: Rng| {
        let cells: u64 = rng.choice([8, 32, 256]).unwrap();
        while Instant::now() < end {
            let changes = vec![bulk(&mut rng, cells.div_ceil(shrink))];
            let _ = session.write(&database, changes, Style::Single, Pipeline).await;
            sleep_ms(cells * shrink.div_ceil(2)).await;
        }
    };
    join_all((0..3).map(|_| writer(rng.fork()))).await;
}

/// Reads what the last rest has left, and then turns much of it into garbage.
async fn overwrite(session: Session, database: Arc<Database>, shrink: u64, mut rng: Rng) {
    let _ = session.audit(&database, source(&mut rng)).await;
    let style = match rng.u8(..24) {
        0 => Style::WithBallast { rows: GIANT_ROWS / shrink },
        1..12 => Style::WithBallast { rows: rng.u64(..200) },
        12..16 => Style::Interactive { begin: "BEGIN IMMEDIATE", think_ms: 300, end: "COMMIT" },
        16..20 => Style::Undoing,
        _ => return,
    };
    let changes = (0..rng.u8(1..4)).map(|_| bulk(&mut rng, KEYS / 2 / shrink)).collect();
    let _ = session.write(&database, changes, style, if rng.bool() { Pipeline } else { Cursor }).await;
}

/// Pads of about 3 kB make the deepest trees, and longer ones overflow.
fn bulk(rng: &mut Rng, cells: u64) -> Change {
    let first = rng.u64(..=KEYS - cells);
    Change { keys: first..first + cells, bytes: rng.choice([3000, 7000, PAD_BYTES_MAX]).unwrap() }
}
