//! The databases on this compute. It merges their wakes.
//!
//! A database is absent, starting or awake. Whoever asks for one that is starting, or on its way out, waits.

mod demand;
mod heir;
mod memory;
mod patrol;
mod pulse;
mod rows;
mod slot;
mod stay;
mod wake;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tidewell_admission::Strain;
use tidewell_core::DatabaseId;
use tidewell_core::{NodeName, SegmentId, TeamId};
use tidewell_log_client::Writer;
use tidewell_shares::Shares;
use tidewell_wire::catalog::Placement;
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::fleet::Vitals;
use tidewell_wire::log::ListLeft;
use tidewell_wire::names::{FindAwake, Naming};
use tidewell_wire::row::Row;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::demand::{Demand, Reading};
use self::memory::Memory;
use self::pulse::Pulse;
use self::slot::Slot;
pub use self::wake::send_clues;
use crate::batches::Batches;
use crate::claim::Key;
use crate::context::Context;
use crate::database::{Commons, Database, Visit};
use crate::failure;
use crate::ownership::Event;
use crate::pages::Paging;
use crate::spending::Stage;

/// How long a request waits for a wake, a take-over or a suspend. They go on without it.
const WAIT_MAX: Duration = Duration::from_secs(20);
/// After a start has taken this long, a gateway that comes by a cached route is sent to the catalog, which may know
/// that the wait is in vain.
const SLOW_START: Duration = Duration::from_secs(5);

pub struct Host {
    pub context: Arc<Context>,
    pub paging: Arc<Paging>,
    pub memory: Memory,
    commons: Arc<Commons>,
    batches: Arc<Batches>,
    /// Each team's databases that are listed.
    places: Shares,
    slots: RwLock<FxHashMap<Key, Slot>>,
    /// Those that are awake, for gateways that can't ask the catalog.
    names: Mutex<HashMap<FindAwake, DatabaseId>>,
    pulse: Pulse,
    demand: Mutex<Demand>,
    is_leaving: AtomicBool,
    ending: CancellationToken,
}

impl Host {
    pub fn new(context: Arc<Context>) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            batches: Batches::start(&context.node),
            paging: Paging::new(&context)?,
            commons: Commons::new(&context)?,
            context,
            memory: Memory::default(),
            places: Shares::default(),
            slots: RwLock::default(),
            names: Mutex::default(),
            pulse: Pulse::default(),
            demand: Mutex::default(),
            is_leaving: false.into(),
            ending: CancellationToken::new(),
        }))
    }

    /// Admits a request to a database, which it wakes or takes over if the target has a placement.
    pub async fn visit(
        self: &Arc<Self>,
        target: &Target,
        stream: Option<u64>,
        stage: Stage,
    ) -> Result<Visit, ComputeError> {
        let (database, is_confirmed) = self.reach(target).await?;
        // Beside a busy line, a prefetch would take the database's state from the core that is using it.
        if tidewell_executor::is_beside_line() {
            self.context.metrics.early_requests.inc();
        } else {
            database.prefetch();
        }
        database.check_name(target)?;
        // Before it enters, so that refused requests don't keep the database awake.
        if stage != Stage::Closing {
            database.claim().admit(stage == Stage::Begun)?;
        }
        loop {
            match database.enter(stream, is_confirmed) {
                Err(ComputeError::NotHere) => Box::pin(self.unless_ending(until_reopened(&database))).await?,
                entered => return entered,
            }
        }
    }

    /// From now on no database starts here.
    pub fn stop_waking(&self) {
        self.is_leaving.store(true, Relaxed);
    }

    /// Sends away the requests that wait to enter a database, and has the catalog count this process as dead.
    pub fn announce_end(&self) {
        self.ending.cancel();
        self.context.node.refresh_fleet();
    }

    async fn unless_ending<T>(
        &self,
        wait: impl Future<Output = Result<T, ComputeError>>,
    ) -> Result<T, ComputeError> {
        self.ending.run_until_cancelled(wait).await.unwrap_or(Err(ComputeError::NotHere))
    }

    /// Whether a request for `target` could wake its database, or wait for that.
    pub fn may_wake(&self, target: &Target) -> bool {
        let key = Key { database: target.database, replica: target.replica };
        target.placement.is_some() && !matches!(self.slots.read().get(&key), Some(Slot::Awake(_)))
    }

    pub fn group(&self, target: &Target) -> Option<TeamId> {
        self.slots.read().get(&Key { database: target.database, replica: target.replica })?.awake()?.group
    }

    /// Its primary and its replica, as far as they are here.
    pub fn awake(&self, database: DatabaseId) -> impl Iterator<Item = Arc<Database>> {
        Key::both(database).into_iter().filter_map(|key| self.slots.read().get(&key)?.awake().cloned())
    }

    /// A primary answers only once its log nodes have confirmed that it hasn't been replaced.
    pub async fn find_awake(self: &Arc<Self>, name: FindAwake) -> Option<(Row, Naming)> {
        let id = *self.names.lock().get(&name)?;
        let database = self.find(&Target::awake(id, name.replica)).await.ok()?;
        database.confirmed_tip().await.ok()?;
        Some((Row::clone(&database.claim().row()), database.naming()))
    }

    pub fn awaited_log_nodes(&self) -> Vec<NodeName> {
        let writers: Vec<_> = self.slots.read().values().filter_map(Slot::writer).cloned().collect();
        Vec::from_iter(writers.iter().flat_map(Writer::awaited).collect::<BTreeSet<_>>())
    }

    pub fn left_segments(&self, ListLeft(segments): ListLeft) -> Vec<SegmentId> {
        let if_left = |(database, term, segment)| {
            let writer = self.slots.read().get(&Key { database, replica: false })?.writer()?.clone();
            writer.has_left(term, segment).then_some(segment)
        };
        segments.into_iter().filter_map(if_left).collect()
    }

    pub fn all_awake(&self) -> Vec<Arc<Database>> {
        self.slots.read().values().filter_map(Slot::awake).cloned().collect()
    }

    /// The database may be on its way out.
    pub async fn find(self: &Arc<Self>, target: &Target) -> Result<Arc<Database>, ComputeError> {
        Ok(self.reach(target).await?.0)
    }

    /// Also gives whether its primary's start showed that no later term had begun when this was called.
    async fn reach(self: &Arc<Self>, target: &Target) -> Result<(Arc<Database>, bool), ComputeError> {
        let key = Key { database: target.database, replica: target.replica };
        let slot = self.slots.read().get(&key).cloned();
        match (slot, target.placement.as_deref()) {
            (Some(Slot::Awake(database)), None) => Ok((database, false)),
            (None, None) => Err(ComputeError::NotHere),
            (_, placement) => {
                Box::pin(self.unless_ending(self.bring(key, placement, target.name.is_some()))).await
            }
        }
    }

    async fn bring(
        self: &Arc<Self>,
        key: Key,
        placement: Option<&Placement>,
        is_routed: bool,
    ) -> Result<(Arc<Database>, bool), ComputeError> {
        if let Some(placement) = placement {
            assert_eq!(placement.row.id, key.database, "a placement is for its target");
            self.start(key, placement, None)?;
        }
        let mut confirming = None;
        loop {
            let slot = self.slots.read().get(&key).cloned();
            match slot.ok_or(ComputeError::NotHere)? {
                Slot::Awake(database) => {
                    // Its gateway may have sent a copy to whoever else won that term.
                    let woken = placement.map(|it| &it.row).filter(|row| row.owner.is_none());
                    if woken
                        .zip(database.primary())
                        .is_some_and(|(row, it)| it.writer.term() != row.next_term())
                    {
                        return Err(ComputeError::NotHere);
                    }
                    let is_confirmed = confirming == Some(database.claim().id);
                    return Ok((database, is_confirmed));
                }
                Slot::Starting(start) => {
                    let writer = start.writer.as_ref();
                    confirming = writer.filter(|writer| writer.start_will_confirm()).map(Writer::claim);
                    let is_wake = writer.is_some() && placement.is_some_and(|it| it.row.owner.is_none());
                    let wait = match placement {
                        None if is_routed => {
                            SLOW_START.saturating_sub(start.began.elapsed()).max(SLOW_START / 10)
                        }
                        _ => WAIT_MAX,
                    };
                    tokio::select! {
                        biased;
                        started = start.ownership.started() => started?,
                        () = wake::hopeless(&self.context), if is_wake => return Err(wake::held_up(writer)),
                        () = sleep(wait) => return Err(wake::held_up(writer)),
                    }
                }
            }
        }
    }

    /// Suspends a database, and returns once its row no longer names this compute.
    pub async fn suspend(self: &Arc<Self>, mut target: Target) -> Result<(), ComputeError> {
        // Nothing is woken just to be suspended, but a dead owner's database has to be taken over.
        target.placement.take_if(|placement| target.replica || placement.row.open_segment().is_none());
        let database = self.find(&target).await?;
        database.ownership().note(Event::SuspendAsked);
        if until_gone(&database).await? { Ok(()) } else { Err(ComputeError::NotHere) }
    }

    /// Asks every awake database to suspend, and gives how many are listed.
    pub fn suspend_all(&self) -> usize {
        let slots = self.slots.read();
        for slot in slots.values() {
            if let Slot::Awake(database) = slot {
                database.ownership().note(Event::SuspendAsked);
            }
        }
        slots.len()
    }

    /// Takes a database over unless it is served here, and has its writer check its log nodes.
    pub async fn recover(self: &Arc<Self>, placement: Placement) -> Result<(), ComputeError> {
        if placement.row.open_segment().is_some() {
            let key = Key { database: placement.row.id, replica: false };
            let (database, _) = self.bring(key, Some(&placement), false).await?;
            database.primary().inspect(|primary| primary.writer.probe());
        }
        Ok(())
    }

    pub async fn quota_set(self: &Arc<Self>, database: DatabaseId) -> bool {
        let Ok(database) = self.find(&Target::awake(database, false)).await else { return false };
        let Some(primary) = database.primary() else { return false };
        primary.settle_quota().await.is_ok()
    }

    pub fn evict(&self, database: DatabaseId) {
        Key::both(database).into_iter().for_each(|key| self.paging.cache.evict(key));
    }

    pub fn vitals(&self) -> Vitals {
        let Context { metrics, pools, .. } = &*self.context;
        let vitals = self.pulse.vitals(pools.databases_max);
        metrics.databases.set(vitals.databases as i64);
        metrics.cache_bytes.set(self.paging.cache.budget().used_bytes() as i64);
        metrics.opened_connections.inner().store(self.commons.spares.opened(), Relaxed);
        // The catalog wakes databases away from a full compute, and hurries to move some off it.
        let pressure = if self.measure_demand() { 1000 } else { vitals.pressure };
        Vitals { ready: !self.ending.is_cancelled(), pressure, ..vitals }
    }

    pub fn is_half_busy(&self) -> bool {
        self.demand.lock().is_half_busy(self.commons.threads as f64)
    }

    /// Gives whether it is more than the compute can meet.
    fn measure_demand(&self) -> bool {
        let Context { metrics, node, wakes, .. } = &*self.context;
        let busy = node.network.executor().busy_time() + wakes.executor().busy_time();
        let mut demand = self.demand.lock();
        let (at, Strain { delay, cpu }) = (Instant::now(), self.commons.gate.take_strain());
        let (requests, shed) = (metrics.requests.get(), metrics.shed_requests.get());
        let threads = self.commons.threads as f64;
        if let Some((cores, delay)) = demand.note(Reading { at, cpu, busy, requests, shed }, delay) {
            metrics.demand_permille.set((1000.0 * cores / threads) as i64);
            metrics.queue_delay_ms.set(delay.as_millis() as i64);
        }
        demand.is_excessive(at, threads)
    }
}

/// Waits for a database that has turned a request away. If that is leaving, it fails once the request can go elsewhere.
async fn until_reopened(database: &Database) -> Result<(), ComputeError> {
    if database.ownership().is_open_after_pause().await {
        return Ok(());
    }
    until_gone(database).await.and(Err(ComputeError::NotHere))
}

/// Gives whether the database was suspended, rather than taken away.
async fn until_gone(database: &Database) -> Result<bool, ComputeError> {
    timeout(WAIT_MAX, database.ownership().gone()).await.map_err(|_| {
        let reason = database
            .primary()
            .map_or("the catalog isn't answering".to_owned(), |primary| primary.writer.waiting_for());
        failure::unavailable(format_args!("the database is being suspended, and {reason}"))
    })
}
