//! One database while it is awake on this compute.

mod activity;
mod commons;
mod known_team;
mod scales;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidewell_admission::Tenant;
use tidewell_allocator::prefetch;
use tidewell_core::TeamId;
use tidewell_core::Timestamp;
use tidewell_wire::catalog::Placement;
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::names::Naming;
use tidewell_wire::row::{Row, Usage};
use tidewell_wire::version::Version;
use tokio::time::timeout;

use self::activity::Activity;
pub use self::commons::Commons;
use self::known_team::KnownTeam;
pub use self::scales::Counts;
use self::scales::Scales;
use crate::claim::Claim;
use crate::context::Context;
use crate::failure;
use crate::ownership::Ownership;
use crate::pages::{Pages, Snapshot};
use crate::primary::{DURABLE_WAIT_MAX, Primary, Requester};
use crate::replica::Replica;
use crate::streams::Streams;

pub enum Side {
    Primary(Arc<Primary>),
    Replica(Arc<Replica>),
}

pub struct Database {
    pub commons: Arc<Commons>,
    pub side: Side,
    pub pages: Arc<Pages>,
    pub engine: tidewell_streams::Database,
    pub streams: Streams,
    /// Its team's, among the executor's tasks.
    pub group: Option<TeamId>,
    pub tenant: Arc<Tenant>,
    pub team: KnownTeam,
    pub activity: Mutex<Activity>,
    woke_at: tokio::time::Instant,
    pub scales: Mutex<Scales>,
    named: Mutex<Named>,
    pub marks: Marks,
    /// Where it goes as it leaves, if it is being moved.
    pub heir: Mutex<Option<Box<Placement>>>,
}

/// Orders the carrying of local copies' marks across a restore or a reset.
#[derive(Default)]
pub struct Marks {
    /// Held while the note is set or cleared, and for the whole of a restore. It is taken before the write lock.
    pub turn: tokio::sync::Mutex<()>,
    /// Rises between a restore's note and its commit.
    pub notes: std::sync::atomic::AtomicU64,
}

struct Named {
    /// When the database got its name.
    at: Timestamp,
    /// That of the row that came with this.
    version: u64,
    known_since: Instant,
}

impl Database {
    pub fn new<R: Requester>(commons: &Arc<Commons>, side: Side) -> Arc<Self> {
        let (pages, storage) = match &side {
            Side::Primary(primary) => (primary.pages.clone(), primary.storage::<R>()),
            Side::Replica(replica) => (replica.pages.clone(), replica.storage()),
        };
        let position = pages.versions().tip().position;
        let row = pages.claim.row();
        let team = row.team.as_deref();
        let group = team.map(TeamId::of);
        Arc::new(Self {
            commons: commons.clone(),
            side,
            pages,
            group,
            tenant: Tenant::new(commons.gate.clone(), row.tenant()),
            engine: tidewell_streams::Database::sharing(commons.spares.clone(), team, storage),
            streams: Streams::new(commons.streams.clone(), group, position),
            team: KnownTeam::default(),
            heir: Mutex::default(),
            marks: Marks::default(),
            activity: Mutex::new(Activity::new()),
            woke_at: tokio::time::Instant::now(),
            scales: Mutex::new(Scales::new(tokio::time::Instant::now())),
            named: Mutex::new(Named { at: Timestamp::default(), version: 0, known_since: Instant::now() }),
        })
    }

    /// Among hundreds of databases, this one's state has left the processor's cache since its last request.
    pub fn prefetch(&self) {
        prefetch(self);
        self.primary().inspect(|primary| prefetch::<Primary>(primary));
        self.pages.prefetch_state();
        prefetch::<Tenant>(&self.tenant);
        self.engine.prefetch();
        self.primary().inspect(|primary| primary.writer.prefetch());
        prefetch(self.ownership());
    }

    pub fn claim(&self) -> &Claim {
        &self.pages.claim
    }

    pub fn ownership(&self) -> &Ownership {
        &self.claim().ownership
    }

    pub fn context(&self) -> &Context {
        &self.claim().context
    }

    pub fn primary(&self) -> Option<&Arc<Primary>> {
        match &self.side {
            Side::Primary(primary) => Some(primary),
            Side::Replica(_) => None,
        }
    }

    pub fn writer_waits(&self) -> bool {
        self.primary().is_some_and(|primary| primary.writer_waits())
    }

    /// A primary gives its tip once that has committed, and its log nodes have confirmed that it hasn't been replaced.
    pub async fn confirmed_tip(&self) -> Result<Snapshot, ComputeError> {
        let Some(primary) = self.primary() else { return Ok(self.pages.versions().tip()) };
        let (tip, confirmed) = (primary.dated_tip(), primary.writer.confirm());
        let released = async {
            primary.durable(tip.position).await?;
            confirmed.await.map_err(|_| ComputeError::NotHere)
        };
        timeout(DURABLE_WAIT_MAX, released)
            .await
            .map_err(|_| failure::unavailable(primary.writer.waiting_for()))??;
        Ok(tip)
    }

    /// The claim's total so far.
    pub fn usage(&self) -> Usage {
        let cpu_us = self.engine.cpu_time().as_micros() as u64;
        let tidewell_engine::Counts { requests, rows_read, rows_written, failures: errors } =
            self.engine.counts();
        let mut usage =
            Usage { cpu_us, rows_read, rows_written, requests, errors, ..self.activity.lock().usage() };
        if self.context().node.versions().may_use(Version::RELEASE_0_4) {
            usage.awake_ms = self.woke_at.elapsed().as_millis() as u64;
            usage.bytes_sent = self.claim().spending.sent_bytes(false);
        }
        self.primary().map_or(usage, |primary| primary.with_writes(usage))
    }

    /// Passes a copy of the row, which may be stale, to the claim. The supervisor hands it on to the log.
    pub fn observe(&self, row: &Row) {
        self.claim().observe(row);
    }

    pub fn note_naming(&self, Placement { row, naming, .. }: &Placement) {
        let mut named = self.named.lock();
        if row.version >= named.version {
            let known_since = if naming.at == named.at { named.known_since } else { Instant::now() };
            *named = Named { at: naming.at, version: row.version, known_since };
        }
    }

    pub fn naming(&self) -> Naming {
        let named = self.named.lock();
        Naming { at: named.at, age_min: named.known_since.elapsed(), is_exact: false }
    }

    /// Refuses a request that came by a name which the database has given up since its gateway looked.
    pub fn check_name(&self, target: &Target) -> Result<(), ComputeError> {
        target.placement.as_deref().inspect(|placement| self.note_naming(placement));
        match &target.name {
            Some((name, at)) if *at != self.named.lock().at || *name != self.claim().row().name => {
                Err(ComputeError::NotHere)
            }
            _ => Ok(()),
        }
    }

    /// Admits a request, which keeps the database awake. `stream` is the held one that it continues, if any.
    pub fn enter(self: &Arc<Self>, stream: Option<u64>, is_confirmed: bool) -> Result<Visit, ComputeError> {
        let continues = stream.is_some_and(|stream| self.streams.holds(stream));
        let _cohort = self.activity.lock().enter(self.claim(), &self.commons, continues)?;
        Ok(Visit { database: self.clone(), _cohort, buffered_bytes: 0, is_confirmed })
    }
}

/// One request's stay in a database.
pub struct Visit {
    database: Arc<Database>,
    _cohort: Arc<()>,
    buffered_bytes: usize,
    /// The catalog made this compute the writer after the request arrived, which is as good as the log nodes' word.
    pub is_confirmed: bool,
}

impl Visit {
    /// Says how much memory the request now holds. Small amounts are bounded by the number of requests instead.
    pub fn buffer(&mut self, bytes: usize) {
        let bytes = if bytes < 16 << 10 { 0 } else { bytes };
        if bytes != self.buffered_bytes {
            let before = std::mem::replace(&mut self.buffered_bytes, bytes);
            self.activity.lock().buffer(&self.commons, bytes, before);
        }
    }
}

impl Deref for Visit {
    type Target = Arc<Database>;

    fn deref(&self) -> &Self::Target {
        &self.database
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.buffer(0);
        self.activity.lock().leave();
    }
}
