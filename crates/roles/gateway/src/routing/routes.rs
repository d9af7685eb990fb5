//! Where databases are: a bounded cache in front of the catalog, and one lookup for all who ask at once.
//!
//! A cached route is only a guess. The compute checks it, by id and by name, and a wrong one costs a round trip.
//! Requests that miss the cache share a *flight*, which lasts until the compute's first answer. So a burst of
//! requests for an idle database takes one place in the wake queue, and all go to the same compute.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_core::activity::Cost;
use tidewell_core::{DatabaseId, NodeName};
use tidewell_node::Node;
use tidewell_wire::catalog::{self, Answer, CatalogError, Placement};
use tidewell_wire::compute::Target;
use tidewell_wire::fleet::{Role, UNSETTLED_ROUTE_LASTS};
use tidewell_wire::names::{FindAwake, Resolve, is_admins_host, with_host_mark, without_host_mark};
use tidewell_wire::row::Row;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::Destination;
use super::admission::{Turn, WakeQueue, pace};
use super::computes::Computes;
use super::destination::Tenure;
use super::outlook::Outlook;
use super::peeks::Peeks;
use crate::auth::Tenancy;
use crate::failure::{Failure, Result};
use crate::metrics::Metrics;
use crate::options::Options;

/// Twice the most databases that are expected to be awake, at about 250 bytes each.
const PRIMARIES_CACHED_MAX: usize = 100_000;
const REPLICAS_CACHED_MAX: usize = 20_000;
const CATALOG_SILENT_AFTER: Duration = Duration::from_secs(1);
/// Each search without the catalog costs its requests a wait for that silence.
const FOUND_WITHOUT_CATALOG_LASTS: Duration = Duration::from_secs(30);
const ASK_COMPUTES_EVERY: Duration = Duration::from_secs(4);

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    name: String,
    replica: bool,
    /// Only requests that the catalog has let in may join it.
    is_vetted: bool,
}

pub struct Routes {
    node: Arc<Node>,
    metrics: Arc<Metrics>,
    queue: Arc<WakeQueue>,
    peeks: Peeks,
    primaries: Cache<String, Arc<Route>>,
    replicas: Cache<String, Arc<Route>>,
    admins_hosts: Cache<String, DatabaseId>,
    flights: Mutex<HashMap<Key, Weak<Flight>>>,
}

pub struct Route {
    pub tenancy: Tenancy,
    tenure: Tenure,
    pub computes: Computes,
    pub outlook: Outlook,
    /// Until then it is used even if its compute may be losing its databases.
    fresh_until: Instant,
}

pub struct Flight {
    routes: Arc<Routes>,
    key: Key,
    started: Instant,
    /// How long the wake queue and the catalog took.
    placed_after: OnceLock<Duration>,
    /// `None` if the request that asked was turned away.
    found: OnceCell<Option<(Placement, Arc<Route>)>>,
    /// Held while it wakes a database.
    turn: Mutex<Option<Turn>>,
    /// It has had a turn, and no answer yet.
    is_untimed_wake: AtomicBool,
}

impl Routes {
    pub fn new(node: Arc<Node>, options: &Options, metrics: Arc<Metrics>) -> Arc<Self> {
        let queue = WakeQueue::new(options.wakes_max, options.wake_queue_max, metrics.clone());
        tokio::spawn(pace(queue.clone(), node.clone(), options.wakes_max));
        Arc::new(Self {
            queue,
            peeks: Peeks::start(node.clone()),
            primaries: Cache::new(PRIMARIES_CACHED_MAX),
            replicas: Cache::new(REPLICAS_CACHED_MAX),
            admins_hosts: Cache::new(PRIMARIES_CACHED_MAX),
            flights: Mutex::default(),
            metrics,
            node,
        })
    }

    fn cache(&self, replica: bool) -> &Cache<String, Arc<Route>> {
        if replica { &self.replicas } else { &self.primaries }
    }

    /// A route that refuses the grant may be an earlier database's, so only the catalog's word refuses a request.
    pub fn cached(&self, to: Destination) -> Option<Arc<Route>> {
        let route = self.cache(to.replica).get(to.name).filter(|route| route.admits(to))?;
        // A compute that takes no work may end at any moment, and one with a slow link is likely being drained.
        let view = self.node.view();
        let is_unsettled = |compute: &NodeName| {
            view.has_slow_link_to(compute)
                || view.fleet.nodes.get(compute).is_some_and(|node| !node.takes_work())
        };
        let may_change = is_admins_host(to.name) || route.computes.names().any(is_unsettled);
        (!may_change || Instant::now() < route.fresh_until).then_some(route)
    }

    pub fn remember(&self, to: Destination, route: Arc<Route>) {
        self.cache(to.replica).insert(to.name.to_owned(), route);
    }

    pub fn forget(&self, to: Destination, route: &Arc<Route>) {
        self.cache(to.replica).remove_if(to.name, |cached| Arc::ptr_eq(cached, route));
    }

    pub fn forget_database(&self, row: &Row) {
        for name in row.names().into_iter().flat_map(|name| [with_host_mark(&name), name]) {
            self.primaries.remove(&name);
            self.replicas.remove(&name);
        }
    }

    /// Asks the catalog, and waits in the queue if the database is idle.
    ///
    /// Only a success is shared: a "not found" from a lookup that began before this request could be out of date.
    /// If the request that is asking is dropped, the next in line takes over. If it is turned away, each of the others
    /// asks about itself, so that none waits in a line of refusals.
    pub async fn find(self: &Arc<Self>, to: Destination<'_>) -> Result<Arc<Flight>> {
        let mut is_vetted = false;
        loop {
            let flight = self.flight(Key { name: to.name.to_owned(), replica: to.replica, is_vetted });
            let mut refusal = None;
            let place = async || match self.place(to, &flight).await {
                Err(failure)
                    if matches!(failure.status, StatusCode::UNAUTHORIZED | StatusCode::NOT_FOUND) =>
                {
                    refusal = Some(failure);
                    flight.land();
                    Ok(None)
                }
                placed => placed.map(Some),
            };
            if flight.found.get_or_try_init(place).await?.as_ref().is_some_and(|(_, route)| route.admits(to))
            {
                return Ok(flight);
            }
            refusal.map_or(Ok(()), Err)?;
            // Held weakly, so that a request which is about to be refused keeps no turn.
            let flight = Arc::downgrade(&{ flight });
            self.row(to).await?;
            flight.upgrade().inspect(|flight| flight.land());
            is_vetted = true;
        }
    }

    /// The live computes that have the database now. Unlike a placement, such a route can start nothing.
    pub async fn find_awake(&self, to: Destination<'_>) -> Result<Arc<Route>> {
        let ((row, tenure), fleet) = (self.resolve(to).await?, self.node.fleet());
        let is_alive = |node: &&NodeName| fleet.nodes.get(*node).is_some_and(|node| node.alive);
        let owner = row.owner.iter().filter(|_| !to.replica).map(|owner| &owner.process.node);
        let replicas = row.replicas.iter().filter(|_| to.replica).map(|replica| &replica.process.node);
        let route = Route::new(&row, tenure, owner.chain(replicas).filter(is_alive), Duration::ZERO);
        (route.breadth() > 0).then_some(route).ok_or_else(|| Failure::not_found("the database isn't awake"))
    }

    /// Resolves if the catalog is silent, and a compute says that it has the database awake. The route is only a guess,
    /// like any other.
    pub async fn find_without_catalog(&self, to: Destination<'_>) -> Arc<Route> {
        sleep(CATALOG_SILENT_AFTER).await;
        loop {
            if !matches!(timeout(CATALOG_SILENT_AFTER, self.peeks.row(to.name)).await, Ok(Ok(_)))
                && let Ok(Some(route)) = timeout(ASK_COMPUTES_EVERY, self.ask_computes(to)).await
            {
                return route;
            }
            sleep(ASK_COMPUTES_EVERY).await;
        }
    }

    /// The same, for a request that a standstill of the catalog is about to fail.
    pub async fn find_in_standstill(&self, to: Destination<'_>) -> Option<Arc<Route>> {
        self.node.catalog.last_standstill()?;
        let route = timeout(CATALOG_SILENT_AFTER, self.ask_computes(to)).await.ok()??;
        self.remember(to, route.clone());
        Some(route)
    }

    async fn ask_computes(&self, to: Destination<'_>) -> Option<Arc<Route>> {
        let (fleet, question) = (
            self.node.view().fleet.clone(),
            FindAwake { name: without_host_mark(to.name).to_owned(), replica: to.replica },
        );
        // A compute knows no teams, so the admin's host goes on meaning only what the catalog last said.
        let is_meant = |route: &Route| {
            !is_admins_host(to.name) || self.admins_hosts.get(to.name) == Some(route.tenancy.database)
        };
        // It learns the cluster's time from the catalog.
        let has_clock = !self.node.fleet().nodes.is_empty();
        let ask = |compute: &NodeName| {
            let (compute, reply) = (compute.clone(), self.node.link(compute).call(&question));
            async move {
                let (row, naming) = reply.await.ok()??;
                let tenure = Tenure::new(naming, Instant::now()).by_clock(has_clock);
                Some(Route::new(&row, tenure, [&compute].into_iter(), FOUND_WITHOUT_CATALOG_LASTS))
            }
        };
        let computes = fleet.nodes.values().filter(|node| node.alive && node.info.role == Role::Compute);
        let mut answers: FuturesUnordered<_> = computes.map(|node| ask(&node.info.name)).collect();
        loop {
            if let Some(route) = answers.next().await?.filter(|route| route.admits(to) && is_meant(route)) {
                return Some(route);
            }
        }
    }

    fn flight(self: &Arc<Self>, key: Key) -> Arc<Flight> {
        let mut flights = self.flights.lock();
        flights.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (placed_after, found, turn, is_untimed_wake) = Default::default();
            let flight = Arc::new(Flight {
                routes: self.clone(),
                key: key.clone(),
                started: Instant::now(),
                placed_after,
                found,
                turn,
                is_untimed_wake,
            });
            flights.insert(key, Arc::downgrade(&flight));
            flight
        })
    }

    async fn place(&self, to: Destination<'_>, flight: &Flight) -> Result<(Placement, Arc<Route>)> {
        let is_idle = |row: &Row| if to.replica { row.replicas.is_empty() } else { row.owner.is_none() };
        let mut turn = self.queue.try_enter();
        if turn.is_none() {
            // A database that is already awake must not wait behind a storm.
            let guess = self.peeks.row(to.name).await?;
            let row = match guess.filter(|row| to.grant.check(to.name, &row.into()).is_ok()) {
                Some(row) => row,
                None => self.row(to).await?,
            };
            if is_idle(&row) {
                turn = Some(self.queue.enter(row.team).await?);
            }
        }
        let (placement, route) = match self.ask(to).await {
            Ok(placed) => placed.ok_or_else(|| Failure::no_database(to.name))?,
            // It may tell of the database or its team, so only a request that may reach them hears it.
            Err(
                refusal @ (CatalogError::Quota(_)
                | CatalogError::SetAside
                | CatalogError::Halted(_)
                | CatalogError::Damaged(_)
                | CatalogError::Awaits(_)),
            ) => {
                return self.row(to).await.and(Err(refusal.into()));
            }
            Err(refusal @ CatalogError::Unavailable(_)) => {
                let own = timeout(CATALOG_SILENT_AFTER, self.row(to)).await.ok().and_then(Result::err);
                return Err(own.filter(|failure| !failure.is_transient()).unwrap_or_else(|| refusal.into()));
            }
            Err(error) => return Err(error.into()),
        };
        if !route.admits(to) {
            // A leader that has just been replaced may have answered, so only a confirmed read refuses.
            self.row(to).await?;
            return Err(Failure::unavailable("the catalog's leader is changing"));
        }
        if placement.row.extras.awaits_upload {
            return Err(Failure::conflict("CONFLICT", "the database awaits its file, at POST /v1/upload"));
        }
        flight.placed_after.set(flight.started.elapsed()).ok();
        *flight.turn.lock() =
            turn.filter(|_| is_idle(&placement.row)).map(|turn| turn.assigned_to(&placement.row.team));
        Ok((placement, route))
    }

    /// Where the catalog would have it run. The grant isn't checked.
    pub(crate) async fn ask(&self, to: Destination<'_>) -> Answer<Option<(Placement, Arc<Route>)>> {
        self.metrics.lookups.inc();
        let gateway = Some(self.node.info.name.clone());
        let route = catalog::Route { name: to.name.to_owned(), replica: to.replica, gateway };
        let asked = Instant::now();
        let placement = self.node.catalog.call(&route).await?;
        Ok(placement.map(|placement| {
            if is_admins_host(to.name) {
                self.admins_hosts.insert(to.name.to_owned(), placement.row.id);
            }
            let route = self.route(&placement, to.replica, asked);
            (placement, route)
        }))
    }

    /// Reads the row, if the grant opens it.
    pub async fn row(&self, to: Destination<'_>) -> Result<Row> {
        Ok(self.resolve(to).await?.0)
    }

    async fn resolve(&self, to: Destination<'_>) -> Result<(Row, Tenure)> {
        let asked = Instant::now();
        let found = self.node.catalog.call(&Resolve(to.name.to_owned())).await?;
        let (row, naming) = found.ok_or_else(|| Failure::no_database(to.name))?;
        let tenure = Tenure::new(naming, asked);
        to.check(&(&row).into(), &tenure)?;
        Ok((row, tenure))
    }

    /// For a placement that has just come, and was `asked` for then.
    pub fn route(&self, placement: &Placement, replica: bool, asked: Instant) -> Arc<Route> {
        let fleet = self.node.fleet();
        let others = placement.row.replicas.iter().map(|replica| &replica.process.node).filter(|node| {
            replica && **node != placement.compute && fleet.nodes.get(*node).is_some_and(|it| it.takes_work())
        });
        Route::new(
            &placement.row,
            Tenure::new(placement.naming, asked),
            others.chain([&placement.compute]),
            UNSETTLED_ROUTE_LASTS,
        )
    }
}

impl Route {
    fn new<'a>(
        row: &Row,
        tenure: Tenure,
        computes: impl Iterator<Item = &'a NodeName>,
        lasts: Duration,
    ) -> Arc<Self> {
        let (computes, fresh_until) = (Computes::new(computes), Instant::now() + lasts);
        let outlook = Outlook::new(row, computes.names().next());
        Arc::new(Self { tenancy: row.into(), tenure, computes, outlook, fresh_until })
    }

    fn admits(&self, to: Destination) -> bool {
        to.check(&self.tenancy, &self.tenure).is_ok()
    }

    /// For a compute that is thought to hold the database.
    pub fn target(&self, to: Destination) -> Target {
        let name = Some((self.tenancy.name.clone(), self.tenure.at));
        Target { name, ..Target::awake(self.tenancy.database, to.replica) }
    }

    pub fn breadth(&self) -> usize {
        self.computes.names().len()
    }
}

impl Flight {
    pub fn found(&self) -> &(Placement, Arc<Route>) {
        self.found
            .get()
            .and_then(Option::as_ref)
            .expect("a flight is handed out once it has found its compute")
    }

    /// Records a wake's first answer, whose SQL had this cost.
    pub fn time(&self, cost: &Cost) {
        if self.is_untimed_wake.swap(false, Relaxed) {
            let (metrics, took) = (&self.routes.metrics, self.started.elapsed());
            metrics.wakes.observe(took.saturating_sub(Duration::from_micros(cost.cpu_us + cost.lock_us)));
            metrics.phases.note_wake(took, self.placed_after.get().copied().unwrap_or_default(), cost);
        }
    }

    /// Ends the flight for newcomers, and gives its turn to the next wake.
    pub fn land(&self) {
        let turn = self.turn.lock().take();
        self.is_untimed_wake.fetch_or(turn.is_some(), Relaxed);
        let mut flights = self.routes.flights.lock();
        if flights.get(&self.key).is_some_and(|listed| std::ptr::eq(listed.as_ptr(), self)) {
            flights.remove(&self.key);
        }
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        self.land();
    }
}
