//! What an awake database's statements have cost, and what its streams are doing.

mod fingerprint;
mod lookout;
mod watch;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tidewell_core::activity::{Cost, RequestId, Running, STATEMENTS_MAX, Spent, StatementCost, Wait};

use self::fingerprint::{READ_BYTES_MAX, fingerprint};
use self::watch::{Now, Request};
pub use self::watch::{Watch, cancellation};
pub use lookout::Lookout;

const NOTICEABLE_US: u64 = 10_000;

/// One fingerprint's total.
struct Tally {
    sql: Arc<str>,
    cost: Mutex<Cost>,
}

#[derive(Default)]
struct Tallies {
    by_fingerprint: FxHashMap<Arc<str>, Arc<Tally>>,
    /// By a hash of the text as it was sent, which spares a statement with parameters its fingerprint.
    by_text: FxHashMap<u64, Arc<Tally>>,
}

#[derive(Default)]
pub struct Monitor {
    tallies: Mutex<Tallies>,
    streams: Mutex<FxHashMap<u64, Arc<Lookout>>>,
}

impl Monitor {
    /// Once there are too many, a new one takes the place of the cheapest.
    fn tally(&self, text: &str) -> Arc<Tally> {
        let hash = FxBuildHasher.hash_one(&text.as_bytes()[..text.len().min(READ_BYTES_MAX + 1)]);
        if let Some(tally) = self.tallies.lock().by_text.get(&hash) {
            return tally.clone();
        }
        let sql = Arc::<str>::from(fingerprint(text));
        let Tallies { by_fingerprint, by_text } = &mut *self.tallies.lock();
        if by_fingerprint.len() >= STATEMENTS_MAX && !by_fingerprint.contains_key(&sql) {
            let cheapest = by_fingerprint.values().min_by_key(|tally| tally.cost.lock().total_us()).cloned();
            cheapest.inspect(|cheapest| _ = by_fingerprint.remove(&cheapest.sql));
            by_text.clear();
        }
        // Texts with literals never repeat, and mustn't grow it for a database that has one statement.
        if by_text.len() >= 4 * by_fingerprint.len() + 4 {
            by_text.clear();
        }
        let tally = by_fingerprint
            .entry(sql.clone())
            .or_insert_with(|| Arc::new(Tally { sql, cost: Mutex::default() }));
        by_text.insert(hash, tally.clone());
        tally.clone()
    }

    pub fn statements(&self) -> Vec<StatementCost> {
        let total =
            |tally: &Arc<Tally>| StatementCost { sql: tally.sql.to_string(), cost: *tally.cost.lock() };
        self.tallies.lock().by_fingerprint.values().map(total).filter(|it| it.cost.calls > 0).collect()
    }

    /// What all its statements that have ended have cost.
    pub fn total(&self) -> Cost {
        self.tallies
            .lock()
            .by_fingerprint
            .values()
            .fold(Cost::default(), |sum, tally| sum + *tally.cost.lock())
    }

    pub fn stream_count(&self) -> usize {
        self.streams.lock().len()
    }

    /// The streams that are running a statement, or that hold the write lock or claims.
    pub fn running(&self) -> Vec<Running> {
        let describe = |(&id, lookout): (&u64, &Arc<Lookout>)| {
            let (now, holds_lock) = (lookout.watch.now.lock(), lookout.watch.holds_lock.load(Relaxed));
            let holds_others_up = holds_lock || lookout.watch.has_claims.load(Relaxed);
            let (tally, since) = now.statement.as_ref().filter(|_| now.is_running || holds_others_up)?;
            let waits_for = if now.is_running { now.waits_for } else { Some(Wait::Client) };
            let (sql, request) = (tally.sql.to_string(), now.request.id);
            Some(Running { id, sql, age: since.elapsed(), waits_for, holds_lock, request })
        };
        self.streams.lock().iter().filter_map(describe).collect()
    }

    /// Stops a stream's running statement, or else its transaction's next. Gives whether there is such a stream.
    pub fn cancel(&self, id: u64) -> bool {
        self.streams.lock().get(&id).inspect(|lookout| lookout.watch.cancel()).is_some()
    }
}

/// Keeps a stream listed, and charges its statements.
pub struct Tracker {
    pub id: u64,
    monitor: Arc<Monitor>,
    lookout: Arc<Lookout>,
}

impl Tracker {
    pub fn new(monitor: Arc<Monitor>, lookout: Arc<Lookout>) -> Self {
        let id = rand::random();
        monitor.streams.lock().insert(id, lookout.clone());
        Self { id, monitor, lookout }
    }

    pub fn begin_request(&self, id: RequestId) {
        self.lookout.watch.now.lock().request = Request { id, ..Request::default() };
    }

    pub fn spent(&self) -> Spent {
        let Request { cost, costliest, .. } = &self.lookout.watch.now.lock().request;
        Spent { cost: *cost, sql: costliest.as_ref().map(|(sql, _)| sql.to_string()) }
    }

    /// A statement that has begun by waiting for the lock keeps its start.
    pub fn begin(&self, text: &str, at: Instant) {
        let (tally, mut now) = (self.monitor.tally(text), self.lookout.watch.now.lock());
        let since = now.statement.as_ref().filter(|_| now.is_running).map_or(at, |it| it.1);
        (now.statement, now.is_running) = (Some((tally, since)), true);
    }

    /// `cost` lacks its waits.
    pub fn end(&self, at: Instant, cost: Cost) {
        let mut now = self.lookout.watch.now.lock();
        let waited = std::mem::take(&mut now.waited);
        now.is_running = false;
        now.statement.iter_mut().for_each(|(_, since)| *since = at);
        charge(&mut now, cost + waited);
    }

    /// Charges the time since the last statement to it, as time in which it kept other writers waiting.
    pub fn add_blocking(&self) {
        if let Some((tally, ended)) = &self.lookout.watch.now.lock().statement {
            tally.cost.lock().blocking_us += ended.elapsed().as_micros() as u64;
        }
    }

    /// Charges the wait for the log that follows a request to its last statement.
    pub fn add_log_wait(&self, wait: Duration) {
        charge(
            &mut self.lookout.watch.now.lock(),
            Cost { log_us: wait.as_micros() as u64, ..Cost::default() },
        );
    }
}

fn charge(Now { statement, request, .. }: &mut Now, cost: Cost) {
    request.cost = request.cost + cost;
    let Some((tally, _)) = statement else { return };
    let mut total = tally.cost.lock();
    *total = *total + cost;
    if cost.total_us() > request.costliest.as_ref().map_or(NOTICEABLE_US, |it| it.1) {
        request.costliest = Some((tally.sql.clone(), cost.total_us()));
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        self.monitor.streams.lock().remove(&self.id);
        // An idle connection may still point here.
        self.lookout.watch.take_cancellation();
    }
}
