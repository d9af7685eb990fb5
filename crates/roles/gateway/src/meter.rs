//! Counts what no compute can: the bytes of exports, dumps, syncs, changed rows and translated SQL answers, the CPU of the
//! gateway's own [work](crate::work) for a database, and the rows that shapes go through.
//!
//! A compute counts the JSON that the gateway only passes on, so that the usual request costs the catalog nothing more.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_node::Node;
use tidewell_wire::budget::{ReadAllowances, Sent, Used};
use tidewell_wire::catalog::{Answer, Command};
use tidewell_wire::row::Usage;
use tidewell_wire::version::Version;
use tokio::time::{Instant, sleep};

/// A database under a budget is reported this often, and so is one that has sent much.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const MUCH_BYTES: u64 = 1 << 20;
const WAIT_MAX: Duration = Duration::from_secs(30);
const DATABASES_PER_CALL: usize = 256;

pub struct Meter {
    node: Arc<Node>,
    run: u64,
    /// Each with the time of its last report.
    tallies: Mutex<HashMap<DatabaseId, (Arc<Tally>, Instant)>>,
    /// The last report's number, and that report until the catalog has answered it.
    last: tokio::sync::Mutex<(u64, Option<Command>)>,
}

struct Tally {
    database: DatabaseId,
    team: Option<String>,
    /// These three have yet to be reported.
    bytes: AtomicU64,
    rows: AtomicU64,
    cpu_us: AtomicU64,
}

impl Tally {
    fn is_empty(&self) -> bool {
        [&self.bytes, &self.rows, &self.cpu_us].iter().all(|it| it.load(Relaxed) == 0)
    }
}

/// Where a request or a socket counts what it sends, once its database is known.
#[derive(Default)]
pub struct Till {
    tally: Arc<Mutex<Option<Arc<Tally>>>>,
    is_waived: AtomicBool,
}

impl Till {
    /// One for the same database, for requests that run beside this one's.
    pub fn beside(&self) -> Self {
        Self { tally: self.tally.clone(), is_waived: false.into() }
    }

    /// A refusal costs nothing. Aiming the till ends the waiver.
    pub fn set_waived(&self, is_waived: bool) {
        self.is_waived.store(is_waived, Relaxed);
    }

    pub fn is_waived(&self) -> bool {
        self.is_waived.load(Relaxed)
    }

    fn add(&self, figure: fn(&Tally) -> &AtomicU64, amount: u64) {
        if let Some(tally) = self.tally.lock().as_ref().filter(|_| !self.is_waived()) {
            figure(tally).fetch_add(amount, Relaxed);
        }
    }

    pub fn count(&self, bytes: usize) {
        self.add(|tally| &tally.bytes, bytes as u64);
    }

    pub fn count_rows(&self, rows: usize) {
        self.add(|tally| &tally.rows, rows as u64);
    }

    pub fn count_cpu(&self, time: Duration) {
        self.add(|tally| &tally.cpu_us, time.as_micros() as u64);
    }

    /// A body that streams counts only as far as its client takes it.
    pub fn count_body(self, response: Response) -> Response {
        if let Some(bytes) = response.body().size_hint().exact() {
            self.count(bytes as usize);
            return response;
        }
        response.map(|body| {
            Body::new(body.map_frame(move |frame| {
                self.count(frame.data_ref().map_or(0, |data| data.len()));
                frame
            }))
        })
    }
}

impl Meter {
    pub fn start(node: Arc<Node>) -> Arc<Self> {
        let meter =
            Arc::new(Self { node, run: rand::random(), tallies: Mutex::default(), last: Default::default() });
        let reporter = meter.clone();
        tokio::spawn(async move {
            loop {
                sleep(LOOK_EVERY).await;
                if let Err(error) = reporter.report_what_is_due().await {
                    tracing::debug!(%error, "can't report usage");
                }
            }
        });
        meter
    }

    /// Has the till count for this database from now on. Gives false if the cluster's version counts no bytes yet.
    pub fn aim(&self, till: &Till, database: DatabaseId, team: Option<&str>) -> bool {
        till.set_waived(false);
        let mut aimed = till.tally.lock();
        if aimed.as_ref().is_none_or(|tally| tally.database != database)
            && self.node.versions().may_use(Version::RELEASE_0_4)
        {
            let (bytes, rows, cpu_us) = Default::default();
            let new = || Tally { database, team: team.map(Into::into), bytes, rows, cpu_us };
            let mut tallies = self.tallies.lock();
            *aimed =
                Some(tallies.entry(database).or_insert_with(|| (new().into(), Instant::now())).0.clone());
        }
        aimed.is_some()
    }

    async fn report_what_is_due(&self) -> Answer<()> {
        let (mut due, mut others) = (Vec::new(), Vec::new());
        self.tallies.lock().retain(|database, (tally, since)| {
            // In this order, since only a holder can add to it.
            let (is_held, is_empty) = (Arc::get_mut(tally).is_none(), tally.is_empty());
            let bytes = tally.bytes.load(Relaxed);
            let list =
                if bytes >= MUCH_BYTES || since.elapsed() >= WAIT_MAX { &mut due } else { &mut others };
            list.extend((!is_empty).then_some(*database));
            is_held || !is_empty
        });
        for some in others.chunks(DATABASES_PER_CALL) {
            let allowances = self.node.catalog.call(&ReadAllowances(some.to_vec())).await?;
            due.extend(some.iter().zip(allowances).filter_map(|(database, it)| it.map(|_| *database)));
        }
        self.report(&due).await
    }

    /// Whether the catalog may lack some of this database's usage.
    pub fn has_counted(&self, database: DatabaseId) -> bool {
        let is_reporting = self.last.try_lock().map_or(true, |last| last.1.is_some());
        is_reporting || self.tallies.lock().contains_key(&database)
    }

    pub async fn report_all(&self) -> Answer<()> {
        let all = Vec::from_iter(self.tallies.lock().keys().copied());
        self.report(&all).await
    }

    /// Returns once the catalog has all that has been counted for these databases.
    pub async fn report(&self, databases: &[DatabaseId]) -> Answer<()> {
        let (mut last, mut chunks) = (self.last.lock().await, databases.chunks(DATABASES_PER_CALL));
        loop {
            if let Some(unanswered) = &last.1 {
                self.node.catalog.call(unanswered).await?;
                last.1 = None;
            }
            let Some(some) = chunks.next() else { return Ok(()) };
            let used = Vec::from_iter(some.iter().filter_map(|database| self.take(*database)));
            if !used.is_empty() {
                let number = last.0 + 1;
                *last = (number, Some(self.command(number, used)));
            }
        }
    }

    /// A catalog of 0.4.0 can count only bytes.
    fn command(&self, number: u64, used: Vec<Used>) -> Command {
        if self.node.versions().may_use(Version::RELEASE_0_5) {
            return Command::CountUsed { run: self.run, number, used };
        }
        let sent = |Used { database, team, usage }| Sent { database, team, bytes: usage.bytes_sent };
        Command::CountSent { run: self.run, number, sent: used.into_iter().map(sent).collect() }
    }

    fn take(&self, database: DatabaseId) -> Option<Used> {
        let mut tallies = self.tallies.lock();
        let (tally, since) = tallies.get_mut(&database)?;
        *since = Instant::now();
        let [bytes_sent, rows_read, cpu_us] =
            [&tally.bytes, &tally.rows, &tally.cpu_us].map(|it| it.swap(0, Relaxed));
        let usage = Usage { bytes_sent, rows_read, cpu_us, ..Usage::default() };
        (usage != Usage::default()).then(|| Used { database, team: tally.team.clone(), usage })
    }
}
