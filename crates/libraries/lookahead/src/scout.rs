//! The scout: a throwaway run of the rest of a request, which finds the page faults that don't depend on each other.
//!
//! It starts when a real fault has lasted long enough to be a trip to the store, or a reader has had several. It runs
//! beside the real statement, which never waits for it. A pass runs each statement on [`super::pretend`] and asks for all the pages
//! that it missed. When some have arrived, the next pass gets further. It can't shorten a chain of dependent faults.
//!
//! Each pass starts from the statement's beginning. So that a long statement needs few of them, a pass may miss the
//! more pages, the more of the scout's pages the real run has read.
//!
//! It has a connection, a storage and a budget of its own, and ends with the request.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_budget::{Predictor, fiber};
use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::{Engine, InsertRoutes, Lookout, Routes, Seed, Snapshot};
use tidewell_hrana::Stmt;
use tidewell_sql_text::{self as sql, Kind, Work};
use tidewell_sqlite_file::TABLE_LEAF;
use tokio::time::Instant;

use super::rig::{Rig, STATEMENT_TIME, Trial};
use crate::hints::{QueryHints, WINDOW_MIN};

/// Each pass starts from a statement's beginning, so one that has been waiting for long gets this part of its wait too.
const WAIT_A_STATEMENT_TIME: u32 = 2;
const WINDOW_MAX: usize = 4096;
const WINDOW_A_PAGE_USED: usize = 8;
const PASS_TIME_MAX: Duration = Duration::from_millis(50);
/// The CPU time of all of one request's passes, after which the scout rests between them, and twice as long after
/// each that finds nothing. A join makes a pass for nearly every page that arrives.
const EAGER_TIME: Duration = Duration::from_millis(250);
const REST_A_PASS_TIME: u32 = 3;
/// Passes are this far apart while pages are on their way, so that those which arrive together share one.
const GATHER: Duration = Duration::from_millis(3);
/// Once a pass has waited this long for the CPU, each later one waits for half of the pages that are on their way. Hundreds
/// of eager scouts would otherwise take every core, to find pages that only join a queue.
const THRIFTY_AFTER: Duration = Duration::from_millis(20);
/// In a row.
const FAILED_PASSES_MAX: u32 = 8;
/// A query that misses this many pages at once is worth its [`QueryHints`].
const MISSES_FOR_HINTS_MIN: usize = 4;

/// Scouts for one request. It ends when it has used its time, or on any failure, which the real run will meet itself.
pub async fn scout(
    database: &Engine,
    lookout: &Lookout,
    work: Work<'_>,
    stored: &BTreeMap<i32, Arc<str>>,
) -> Option<()> {
    lookout.stuck().await;
    explore(database, lookout, work, stored, Predictor::Scout).await
}

/// Scouts for a writer that is in line for the lock, once the holder is stuck. Otherwise each writer's faults would
/// begin only at its turn, and a cold database would commit once for each trip to the store.
pub async fn scout_in_line(
    database: &Engine,
    lookout: &Lookout,
    work: Work<'_>,
    stored: &BTreeMap<i32, Arc<str>>,
) -> Option<()> {
    database.budget().writer_is_stuck.notified().await;
    let _permit = database.budget().scouts_in_line.acquire().await;
    Box::pin(explore(database, lookout, work, stored, Predictor::ScoutInLine)).await
}

/// With nothing more to fetch, a scout in line ends, and the other waits for the real run to get stuck again.
async fn explore(
    database: &Engine,
    lookout: &Lookout,
    work: Work<'_>,
    stored: &BTreeMap<i32, Arc<str>>,
    predictor: Predictor,
) -> Option<()> {
    let storage = database.storage();
    let mut cpu = Duration::ZERO;
    let rig = Rig::take(database, &mut cpu).await?;
    let budget = rig.budget.clone();
    let mut scout = scopeguard::guard(
        Scout {
            rig,
            lookout,
            predictor,
            window: 0,
            seed: lookout.random.seed(),
            routes: Routes::default(),
            hints: BTreeMap::new(),
            inserts: BTreeMap::new(),
            was_cut_short: false,
        },
        |scout| {
            if !scout.was_cut_short {
                scout.rig.keep(database);
            }
        },
    );
    let mut asked = BTreeSet::new();
    let mut arriving = FuturesUnordered::new();
    let (began, mut idle_passes, mut vain_passes, mut failed_passes) = (Instant::now(), 0, 0, 0);
    let mut is_thrifty = false;
    loop {
        let (real, cpu_before, pass_began) = (storage.snapshot().ok()?, cpu, Instant::now());
        let time = STATEMENT_TIME + began.elapsed() / WAIT_A_STATEMENT_TIME;
        scout.rig.connection.hooks().time_base.set(time);
        let earned = lookout.usage.used_pages(predictor) * WINDOW_A_PAGE_USED;
        scout.window = earned.clamp(WINDOW_MIN, WINDOW_MAX);
        let pass = || scout.pass(&real, &work.rest(lookout.progress(), stored));
        let known = asked.len();
        for page in fiber::run(&budget, &mut cpu, pass).await.ok()? {
            if asked.insert(page) {
                let real = real.clone();
                arriving.push(async move { real.read(page, ReadClass::Prefetch).await.map_err(|_| page) });
            }
        }
        let (mut since, awaited) = (Instant::now(), arriving.len());
        is_thrifty |= since - pass_began > 2 * (cpu - cpu_before) + THRIFTY_AFTER;
        idle_passes = if awaited == 0 { idle_passes + 1 } else { 0 };
        vain_passes = if asked.len() == known { vain_passes + 1 } else { 0 };
        // Most rows lead nowhere. While that holds, a pass waits for twice as many of them as the last did.
        let mut failed = Vec::new();
        for _ in 0..awaited.div_ceil(2).min(if is_thrifty { usize::MAX } else { 1 << vain_passes.min(16) }) {
            match arriving.next().await? {
                Ok(image) if is_thrifty || image[0] == TABLE_LEAF => {}
                Ok(_) => break,
                Err(page) => failed.push(page),
            }
        }
        if awaited == 1 {
            // The real run is waiting for a lone page too, and often needs nothing after it.
            since = Instant::now();
        }
        if awaited == 0 || lookout.is_only_scanning() {
            (predictor == Predictor::Scout).then(|| lookout.stuck())?.await;
        }
        let rest = (cpu - cpu_before) * REST_A_PASS_TIME * (1 << idle_passes.min(16));
        let is_eager = cpu < EAGER_TIME;
        let all_arrive = async {
            while let Some(arrival) = arriving.next().await {
                failed.extend(arrival.err());
            }
            if awaited < 2 || !is_eager {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            () = all_arrive => {}
            () = tidewell_executor::sleep_until(since + if is_eager { GATHER } else { rest }) => {}
        }
        // A prefetch is given up when it waits too long in a queue, which is when the scout is needed most.
        failed_passes = if failed.is_empty() { 0 } else { failed_passes + 1 };
        (failed_passes < FAILED_PASSES_MAX).then_some(())?;
        failed.iter().for_each(|page| _ = asked.remove(page));
    }
}

struct Scout<'a> {
    rig: Rig,
    lookout: &'a Lookout,
    predictor: Predictor,
    /// How many pages each statement may miss in this pass.
    window: usize,
    /// That of the statement with which this pass began.
    seed: Seed,
    /// Its request ended during a pass, which may have left the connection in any state.
    was_cut_short: bool,
    /// Of the statement that ran last.
    routes: Routes,
    hints: BTreeMap<Address, QueryHints>,
    inserts: BTreeMap<Address, InsertRoutes>,
}

/// Of a statement's text and arguments, which tell it from the request's others.
type Address = (usize, usize);

fn address(text: &str, stmt: &Stmt) -> Address {
    (text.as_ptr().addr(), std::ptr::from_ref(stmt).addr())
}

impl Scout<'_> {
    /// Gives the pages that were missed, having asked for them.
    fn pass(&mut self, real: &Arc<dyn Snapshot>, statements: &[(&str, &Stmt)]) -> Vec<PageNo> {
        let mut missed = Vec::new();
        // The fiber's clock includes the earlier passes.
        let ends = fiber::cpu_time() + PASS_TIME_MAX;
        self.seed = self.lookout.random.seed();
        let (mut tried, mut by_routes) = (BTreeSet::new(), Vec::new());
        for (index, (text, stmt)) in statements.iter().enumerate() {
            if !tried.insert(*text) && self.follow_insert(&**real, text, stmt, &mut by_routes) {
                continue;
            }
            let Some(sql) = sql::statements(text).next() else { continue };
            let kind = Kind::of(sql);
            if fiber::is_cancelled() || fiber::cpu_time() > ends {
                break;
            }
            if matches!(kind, Kind::Query | Kind::Insert | Kind::UpdateOrDelete) {
                let trial = Trial { text, sql, kind, stmt, index };
                missed.extend(self.prefetch_for(real, trial));
            }
        }
        self.lookout.usage.prefetch(&**real, self.predictor, by_routes.iter().map(|page| page.0));
        missed.extend(by_routes);
        self.was_cut_short = fiber::is_cancelled();
        missed
    }

    /// A plain insert that has been tried with other values needs only the pages that these lead to, and its routes find
    /// those in a tenth of a trial's time. False if it is no such statement.
    fn follow_insert(
        &mut self,
        real: &dyn Snapshot,
        text: &str,
        stmt: &Stmt,
        missed: &mut Vec<PageNo>,
    ) -> bool {
        let routes = match self.inserts.entry(address(text, stmt)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => {
                let Some(mut prepared) = self.rig.connection.take_cached(text) else { return false };
                let routes =
                    prepared.is_plain_insert().then(|| prepared.routes(&self.rig.connection, text, stmt));
                self.rig.connection.put_back(prepared);
                let Some(routes) = routes else { return false };
                unknown.insert(routes.into())
            }
        };
        routes.advance(real, missed);
        true
    }

    fn prefetch_for(&mut self, real: &Arc<dyn Snapshot>, trial: Trial<'_>) -> Vec<PageNo> {
        let key = address(trial.text, trial.stmt);
        let known = self.hints.get(&key).map(|hints| hints.rows);
        let mut missed = self.run(real, trial, known.flatten());
        if known.is_none() && trial.kind == Kind::Query && missed.len() >= MISSES_FOR_HINTS_MIN {
            let hints = self.rig.within_statement(|it| QueryHints::of(&it.connection, trial.sql, trial.stmt));
            let hints = hints.unwrap_or_default();
            if hints.rows.is_some() {
                missed = self.run(real, trial, hints.rows);
            }
            self.hints.insert(key, hints);
        }
        let mut routes = std::mem::take(&mut self.routes);
        missed.iter().for_each(|&page| routes.fetch(&**real, page, ReadClass::Prefetch));
        let ask = |predictor, pages: &[PageNo]| {
            self.lookout.usage.prefetch(&**real, predictor, pages.iter().map(|page| page.0));
        };
        ask(self.predictor, &missed);
        if let Some(hints) = self.hints.get_mut(&key) {
            let ahead = hints.pages_ahead(&**real, missed.len(), |root| self.rig.pretend.has_passed(root));
            ask(Predictor::SmallTree, &ahead);
            missed.extend(ahead);
        }
        missed
    }

    fn run(&mut self, real: &Arc<dyn Snapshot>, trial: Trial<'_>, rows_wanted: Option<usize>) -> Vec<PageNo> {
        let missed;
        (self.routes, missed) = self.rig.try_out(real, trial, self.seed, self.window, rows_wanted);
        missed
    }
}
