//! Leaves first: gathers the pages that a request's writes will need, before it queues for the write lock.
//!
//! Keys that are given with a statement lead down cached interior pages, with no SQL run. That finds all the leaves of a
//! plain insert, however many rows it has, and of an update by key that changes no index. Any other write then gets a trial,
//! as the scout would give it. Each round's pages are asked for together.
//!
//! This is the request's own work. It runs on fibers and is billed, and it takes only memory that its database can spare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_budget::Reservation;
use tidewell_budget::fiber::{self, Rank};
use tidewell_core::activity::Wait;
use tidewell_core::{PageNo, ReadClass};
use tidewell_engine::{Engine, Leaf, LeafSearch, Lookout, Lookups, Routes};
use tidewell_hrana::Value;
use tidewell_sql_text::{self as sql, Kind, Rows, Work};
use tidewell_sqlite_file::{INDEX_LEAF, header};

use crate::rig::{Rig, Trial};

/// A request with fewer rows is left to the lock's holder, whose routes take fewer calls, unless its database keeps missing.
const ROWS_MIN: usize = 16;
/// The scout finds the rest.
const ROWS_MAX: usize = 4096;
const TEXT_BYTES_MAX: usize = 2 << 20;
/// By then the lock holder's more urgent reads would do better, unless the database keeps missing. They start no fill.
const PATIENCE: Duration = Duration::from_secs(4);
const SHAPES_MAX: usize = 64;
const SHAPE_BYTES_MAX: usize = 4096;
/// Statements that each have their own text would each be explained for one use.
const NEW_SHAPES_MAX: usize = 8;
/// Through an index and its table.
const ROUNDS_MAX: usize = 12;
const PASSES_MAX: usize = 5;
const PASS_TIME_MAX: Duration = Duration::from_millis(50);
/// How many pages each statement may miss in a pass.
const WINDOW: usize = 2048;
/// With no more statements than this, each is tried until it misses nothing.
const FEW_TRIALS: usize = 8;

/// What one database's writes look up, by their text and how many values a row has.
#[derive(Default)]
pub struct Leaves(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The epoch and the schema's counter, for which these hold.
    schema: (u64, [u8; 4]),
    shapes: FxHashMap<Box<str>, (usize, Arc<Lookups>, Reservation)>,
}

struct Write<'a> {
    trial: Trial<'a>,
    rows: Option<Rows<'a>>,
}

impl<'a> Write<'a> {
    /// A request's first writes, and whether it needs no other pages than theirs. It runs on a fiber.
    fn all_in(
        work: Work<'a>,
        stored: &'a BTreeMap<i32, Arc<str>>,
        memory: &mut Reservation,
    ) -> Option<(Vec<Self>, bool)> {
        let (mut writes, mut is_all, mut rows, mut text_bytes, mut held_bytes) = (Vec::new(), true, 0, 0, 0);
        for (index, (text, stmt)) in work.up_to(ROWS_MAX, (0, 0), stored).into_iter().enumerate() {
            fiber::share_thread_at_times().ok()?;
            text_bytes += text.len();
            if rows >= ROWS_MAX || text_bytes > TEXT_BYTES_MAX {
                return Some((writes, false));
            }
            let Some(sql) = sql::statements(text).next() else { continue };
            let kind = Kind::of(sql);
            is_all &= kind != Kind::Query;
            if matches!(kind, Kind::Insert | Kind::UpdateOrDelete) {
                // Both lists double as they grow.
                let values = memchr::memchr_iter(b',', sql.as_bytes()).count() + 2;
                let bytes = 2 * (size_of::<Self>() + values * size_of::<Value>()) + sql.len();
                held_bytes += bytes;
                (memory.resize_if_spare(held_bytes) && fiber::may_allocate(bytes as i64)).then_some(())?;
                let write = Self { trial: Trial { text, sql, kind, stmt, index }, rows: Rows::of(sql, stmt) };
                rows += write.row_count();
                writes.push(write);
            }
        }
        Some((writes, is_all))
    }

    fn shape(&self) -> (&str, usize) {
        self.rows.as_ref().map_or((self.trial.sql, 0), |rows| (rows.head, rows.width))
    }

    fn row_count(&self) -> usize {
        self.rows.as_ref().map_or(1, |rows| rows.values.len() / rows.width)
    }
}

impl Leaves {
    /// Whether a request should [gather](Self::gather): the database has just woken, or its writers have lately missed pages.
    /// A host that has turned the scout off gets no lookahead at all.
    #[inline]
    pub fn are_worth_gathering(database: &Engine) -> bool {
        let budget = database.budget();
        budget.wary_requests.load(Relaxed) > 0 && budget.config.scout_after.is_some()
    }

    /// Gives whether that has left nothing for a scout to find.
    pub async fn gather(
        &self,
        database: &Engine,
        lookout: &Lookout,
        work: Work<'_>,
        stored: &BTreeMap<i32, Arc<str>>,
        rank: Rank,
    ) -> bool {
        let (keeps_missing, mut memory) =
            (database.storage().keeps_missing(), Reservation::new(database.budget().clone()));
        let listed = match keeps_missing || may_have_many_rows(work, stored) {
            true => on_fiber(rank, database, || Write::all_in(work, stored, &mut memory)).await,
            false => None,
        };
        let (writes, is_all) = listed.unwrap_or_default();
        let rows = writes.iter().map(Write::row_count).sum::<usize>();
        // The reads between two writes mustn't use the wariness up. Nor must a backlog, whose first misses have yet to come.
        scopeguard::defer!(if rows > 0 || !keeps_missing {
            database.budget().wary_requests.update(Relaxed, Relaxed, |left| left.saturating_sub(1));
        });
        if rows == 0 || rows < ROWS_MIN && !keeps_missing {
            return false;
        }
        let _waiting = lookout.watch.waiting(Wait::Pages);
        let gathering = async {
            let trials = self.follow_keys(rank, database, &writes).await?;
            try_out(database, lookout, trials).await
        };
        let patience = async {
            let wait = || tidewell_executor::sleep_until(tokio::time::Instant::now() + PATIENCE);
            wait().await;
            while database.storage().keeps_missing() {
                wait().await;
            }
        };
        tokio::select! {
            biased;
            gathered = tidewell_admission::wait_in_line(gathering) => gathered.is_some() && is_all && rows <= ROWS_MAX,
            () = patience => false,
        }
    }

    /// Gives the statements that may need other pages too.
    async fn follow_keys<'a>(
        &self,
        rank: Rank,
        database: &Engine,
        writes: &[Write<'a>],
    ) -> Option<Vec<Trial<'a>>> {
        let (mut search, mut trials) = (LeafSearch::default(), Vec::new());
        let (known, mut memory) =
            (self.lookups(database, writes).await?, Reservation::new(database.budget().clone()));
        let mut add = |routes, lookups: &Lookups| {
            search.add(routes, lookups.appends_to);
            (memory.resize_if_spare(search.bytes()) && fiber::share_thread_at_times().is_ok()).then_some(())
        };
        let add_all = || {
            for (write, lookups) in writes.iter().zip(known) {
                match (&write.rows, &lookups) {
                    (_, None) => {}
                    (None, Some(lookups)) => add(lookups.routes(write.trial.stmt), lookups)?,
                    (Some(rows), Some(lookups)) => {
                        for row in rows.values.chunks(rows.width).take(ROWS_MAX) {
                            add(lookups.routes_by(|index| Some(&**row.get(index)?)), lookups)?;
                        }
                    }
                }
                let updates = write.rows.as_ref().is_some_and(|rows| rows.updates);
                if updates || !lookups.is_some_and(|it| it.is_plain_insert || it.is_plain_update) {
                    trials.push(write.trial);
                }
            }
            Some(())
        };
        on_fiber(rank, database, add_all).await?;
        for _ in 0..ROUNDS_MAX {
            let snapshot = database.storage().snapshot().ok()?;
            let (leaves, has_missed) = on_fiber(rank, database, || Some(search.advance(&*snapshot))).await?;
            snapshot.gather(leaves).await.then_some(())?;
            if !has_missed {
                break;
            }
            database.budget().be_wary();
        }
        Some(trials)
    }

    /// For each write, if they are known or could be learned.
    async fn lookups(&self, database: &Engine, writes: &[Write<'_>]) -> Option<Vec<Option<Arc<Lookups>>>> {
        let schema = {
            let snapshot = database.storage().snapshot().ok().filter(|it| it.page_count() > 0)?;
            Routes::fetch_schema(&*snapshot, ReadClass::Demand);
            (
                snapshot.epoch(),
                header::schema_cookie(&snapshot.read(PageNo(1), ReadClass::Demand).await.ok()?),
            )
        };
        let mut new = Vec::<&Write>::new();
        let known = |known: &Known, write: &Write| {
            let (text, width) = write.shape();
            known.shapes.get(text).filter(|(of, ..)| *of == width).map(|(_, lookups, _)| lookups.clone())
        };
        {
            let all = &mut *self.0.lock();
            if std::mem::replace(&mut all.schema, schema) != schema || all.shapes.len() > SHAPES_MAX {
                all.shapes.clear();
            }
            for write in writes.iter().filter(|write| known(all, write).is_none()) {
                let stmt = write.trial.stmt;
                let may_recur = write.rows.is_some() || stmt.args.len() + stmt.named_args.len() > 0;
                let is_worthwhile = may_recur && write.shape().0.len() <= SHAPE_BYTES_MAX;
                if is_worthwhile
                    && new.len() < NEW_SHAPES_MAX
                    && new.iter().all(|it| it.shape() != write.shape())
                {
                    new.push(write);
                }
            }
        }
        if !new.is_empty() {
            let explain = |rig: &mut Rig| {
                rig.within_statement(|rig| {
                    let of = |write: &&Write| match &write.rows {
                        Some(rows) => Lookups::of(&rig.connection, &rows.statement_for_one()),
                        None => Lookups::of(&rig.connection, write.trial.sql),
                    };
                    Some(Vec::from_iter(new.iter().map(of)))
                })
            };
            let learned = Rig::lend(database, explain).await??;
            let all = &mut *self.0.lock();
            for (write, lookups) in
                new.iter().zip(learned).filter(|_| all.schema == schema).collect::<Vec<_>>()
            {
                let (text, width) = write.shape();
                let memory = Reservation::exactly(database.budget(), text.len() + lookups.bytes())?;
                all.shapes.insert(text.into(), (width, lookups.into(), memory));
            }
        }
        let all = self.0.lock();
        Some(writes.iter().map(|write| known(&all, write)).collect())
    }
}

/// Each statement has one row, or else one for each parenthesis at most. So most requests need no fiber to rule that out.
fn may_have_many_rows(work: Work<'_>, stored: &BTreeMap<i32, Arc<str>>) -> bool {
    let rows = |text: &str| memchr::memchr_iter(b'(', text.as_bytes()).take(ROWS_MIN).count().max(1);
    work.up_to(ROWS_MIN, (0, 0), stored).into_iter().map(|(text, _)| rows(text)).sum::<usize>() >= ROWS_MIN
}

async fn on_fiber<T: Send>(
    rank: Rank,
    database: &Engine,
    work: impl FnOnce() -> Option<T> + Send,
) -> Option<T> {
    fiber::run_as(rank, database.budget(), &mut Duration::default(), work).await.ok()?
}

/// Runs each statement on made-up pages, and gathers the real ones that it missed, until those lead no further.
async fn try_out(database: &Engine, lookout: &Lookout, mut trials: Vec<Trial<'_>>) -> Option<()> {
    let are_few = trials.len() <= FEW_TRIALS;
    for _ in 0..PASSES_MAX {
        if trials.is_empty() {
            return Some(());
        }
        let pass = |rig: &mut Rig| {
            let (real, seed) = (database.storage().snapshot().ok()?, lookout.random.seed());
            let ends = fiber::cpu_time() + PASS_TIME_MAX;
            let in_time = trials.iter().take_while(|_| !fiber::is_cancelled() && fiber::cpu_time() < ends);
            Some(Vec::from_iter(in_time.map(|trial| rig.try_out(&real, *trial, seed, WINDOW, None).1)))
        };
        let missed = Rig::lend(database, pass).await??;
        let leaves = Vec::from_iter(missed.iter().flatten().map(|&page| Leaf { page, parent: None }));
        if !leaves.is_empty() {
            database.budget().be_wary();
            database.storage().snapshot().ok()?.gather(leaves).await.then_some(())?;
        }
        let snapshot = database.storage().snapshot().ok()?;
        let leads_on =
            |page: &PageNo| are_few || snapshot.cached(*page).is_some_and(|image| image[0] != INDEX_LEAF);
        let mut missed = missed.into_iter();
        trials.retain(|_| missed.next().is_none_or(|pages| pages.iter().any(leads_on)));
    }
    trials.is_empty().then_some(())
}
