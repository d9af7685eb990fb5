//! Counts the bytes that no compute can: those of exports, dumps, syncs and changed rows, and of translated SQL answers.
//!
//! A compute counts the JSON that the gateway only passes on, so that the usual request costs the catalog nothing more.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::response::Response;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tidewell_core::DatabaseId;
use tidewell_node::Node;
use tidewell_wire::budget::{ReadAllowances, Sent};
use tidewell_wire::catalog::{Answer, Command};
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
    unreported: AtomicU64,
}

/// Where a request or a socket counts what it sends, once its database is known.
#[derive(Default)]
pub struct Till(Mutex<Option<Arc<Tally>>>);

impl Till {
    pub fn count(&self, bytes: usize) {
        self.0.lock().as_ref().inspect(|tally| _ = tally.unreported.fetch_add(bytes as u64, Relaxed));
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
                    tracing::debug!(%error, "can't report the bytes sent");
                }
            }
        });
        meter
    }

    /// Has the till count for this database from now on. Gives false if the cluster's version counts no bytes yet.
    pub fn aim(&self, till: &Till, database: DatabaseId, team: Option<&str>) -> bool {
        let mut aimed = till.0.lock();
        if aimed.as_ref().is_none_or(|tally| tally.database != database)
            && self.node.versions().may_use(Version::RELEASE_0_4)
        {
            let new = || Tally { database, team: team.map(Into::into), unreported: 0.into() };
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
            let (is_held, bytes) = (Arc::get_mut(tally).is_none(), tally.unreported.load(Relaxed));
            let list =
                if bytes >= MUCH_BYTES || since.elapsed() >= WAIT_MAX { &mut due } else { &mut others };
            list.extend((bytes > 0).then_some(*database));
            is_held || bytes > 0
        });
        for some in others.chunks(DATABASES_PER_CALL) {
            let allowances = self.node.catalog.call(&ReadAllowances(some.to_vec())).await?;
            due.extend(some.iter().zip(allowances).filter_map(|(database, it)| it.map(|_| *database)));
        }
        self.report(&due).await
    }

    /// Whether the catalog may lack some of this database's bytes.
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
            let sent = Vec::from_iter(some.iter().filter_map(|database| self.take(*database)));
            if !sent.is_empty() {
                let number = last.0 + 1;
                *last = (number, Some(Command::CountSent { run: self.run, number, sent }));
            }
        }
    }

    fn take(&self, database: DatabaseId) -> Option<Sent> {
        let mut tallies = self.tallies.lock();
        let (tally, since) = tallies.get_mut(&database)?;
        *since = Instant::now();
        let bytes = tally.unreported.swap(0, Relaxed);
        (bytes > 0).then(|| Sent { database, team: tally.team.clone(), bytes })
    }
}
