//! Who may hold the gateway's connections.
//!
//! A connection starts as a *stranger*. Each request with a valid token moves it to that token's tenant: the team, or
//! the database if it has no team. A tenant may take another only while it holds fewer than all tenants together have
//! left, so one gets at most half, and some always remain for the next. A request past that is refused, and its
//! connection stays what it was. When every place is taken, the oldest stranger is cut off to let a newcomer in.
//! A connection whose token is [found to have ended](crate::server::review) is a stranger again.

pub mod ended;
pub mod origins;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Weak};
use std::task::Context;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tidewell_core::TeamId;
use tidewell_node::metrics::Gauge;
use tidewell_shares::{Permit, Shares};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;
use tokio::time::timeout;

use crate::failure::{Failure, Result};
use crate::grant::Grant;
use crate::metrics::Counted;
use crate::places::origins::Origin;

/// How long a new connection has to show a token before it may be cut off.
const GRACE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Places {
    count: usize,
    free: Arc<Semaphore>,
    open: Gauge,
    /// Taken only under the register's lock.
    claimed: Shares,
    register: Mutex<Register>,
}

#[derive(Default)]
struct Register {
    last_number: u64,
    strangers: BTreeMap<u64, (Instant, Weak<Place>)>,
    holders: BTreeMap<u64, (TeamId, Weak<Place>)>,
}

impl Register {
    fn remove(&mut self, number: u64) -> Option<Weak<Place>> {
        let stranger = self.strangers.remove(&number).map(|(_, place)| place);
        stranger.or_else(|| Some(self.holders.remove(&number)?.1))
    }
}

/// One connection's place. A WebSocket takes it along from its upgrade request.
pub struct Place {
    places: Arc<Places>,
    number: u64,
    origin: Arc<Origin>,
    claim: Mutex<Option<(Permit, Grant)>>,
    is_cut_off: AtomicBool,
    task: AtomicWaker,
    /// An answer has begun that only the connection's end delimits, so an early end must look like a failure.
    pub must_reset: AtomicBool,
    /// How many answers in a row have brought an embedded replica news.
    pub answers_with_frames: AtomicU32,
    at_end: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    _held: (OwnedSemaphorePermit, Counted),
}

impl Places {
    pub fn new(count: usize, open: Gauge) -> Arc<Self> {
        let (free, claimed) = (Semaphore::new(count).into(), Shares::default());
        Arc::new(Self { count, free, open, claimed, register: Mutex::default() })
    }

    /// Waits for a place, and makes one if it can.
    pub async fn admit(self: &Arc<Self>, origin: Arc<Origin>) -> Arc<Place> {
        let permit = loop {
            if self.free.available_permits() == 0 {
                self.cut_off_a_stranger();
            }
            if let Ok(Ok(permit)) = timeout(LOOK_EVERY, self.free.clone().acquire_owned()).await {
                break permit;
            }
        };
        let mut register = self.register.lock();
        register.last_number += 1;
        let place = Arc::new(Place {
            places: self.clone(),
            number: register.last_number,
            origin,
            claim: Mutex::default(),
            is_cut_off: false.into(),
            task: AtomicWaker::new(),
            answers_with_frames: AtomicU32::new(0),
            must_reset: false.into(),
            at_end: Mutex::default(),
            _held: (permit, Counted::by(&self.open)),
        });
        register.strangers.insert(place.number, (Instant::now(), Arc::downgrade(&place)));
        place
    }

    fn cut_off_a_stranger(&self) {
        let mut register = self.register.lock();
        let oldest = register.strangers.first_entry().filter(|oldest| oldest.get().0.elapsed() >= GRACE);
        let oldest = oldest.and_then(|oldest| oldest.remove().1.upgrade());
        // Dropping a place takes the lock.
        drop(register);
        if let Some(place) = oldest {
            place.is_cut_off.store(true, SeqCst);
            place.task.wake();
        }
    }
}

impl Place {
    /// One more for the same client, if one is free now. It starts as a stranger's.
    pub fn another(&self) -> Option<Arc<Self>> {
        unconstrained(self.places.admit(self.origin.clone())).now_or_never()
    }

    /// Counts the connection as the grant's, if its tenant's share allows.
    pub(crate) fn claim(&self, grant: &Grant) -> Result<()> {
        let (places, tenant) = (&*self.places, grant.tenant());
        let mut claim = self.claim.lock();
        if let Some((_, latest)) = claim.as_mut().filter(|(permit, _)| permit.team() == Some(&tenant)) {
            latest.clone_from(grant);
            return Ok(());
        }
        let (mut register, share) = (places.register.lock(), places.claimed.of(tenant));
        let refusal = || Failure::overloaded("the team has too many connections to this gateway", 1000);
        if !(*grant == Grant::Admin || share.held() == 0 || share.is_modest(places.count)) {
            return Err(refusal());
        }
        // One that isn't listed has been cut off.
        let place = register.remove(self.number).ok_or_else(refusal)?;
        register.holders.insert(self.number, (tenant, place));
        *claim = Some((share.count(1), grant.clone()));
        self.origin.note_tenant();
        Ok(())
    }

    /// Counts a request that showed no real token, and fails if its address sends too many.
    pub async fn count_stranger(&self) -> Result<()> {
        if self.claim.lock().is_some() {
            self.origin.note_tenant();
        }
        self.origin.count_stranger().await
    }

    pub(crate) fn is_held_by(&self, grant: &Grant) -> bool {
        self.claim.lock().as_ref().is_some_and(|(_, latest)| latest == grant)
    }

    /// The gateway's connections that count as a tenant's, each with its latest grant.
    pub(crate) fn all_of(&self, tenant: TeamId) -> Vec<(Weak<Self>, Grant)> {
        let register = self.places.register.lock();
        let own = Vec::from_iter(register.holders.values().filter(|(holder, _)| *holder == tenant).cloned());
        drop(register);
        let grant_of = |place: &Weak<Self>| Some(place.upgrade()?.claim.lock().as_ref()?.1.clone());
        own.into_iter().filter_map(|(_, place)| grant_of(&place).map(|grant| (place, grant))).collect()
    }

    /// Makes it a stranger again, unless it has shown another grant since.
    pub(crate) fn disown(&self, grant: &Grant) {
        let mut claim = self.claim.lock();
        let mut register = self.places.register.lock();
        if claim.take_if(|(_, latest)| latest == grant).is_some()
            && let Some(place) = register.remove(self.number)
        {
            register.strangers.insert(self.number, (Instant::now(), place));
        }
    }

    /// Says what is to be done when the connection ends, in place of what was said before.
    pub fn at_end(&self, action: Option<Box<dyn FnOnce() + Send>>) {
        *self.at_end.lock() = action;
    }

    /// If it isn't, the task is woken once it is.
    pub fn is_cut_off(&self, task: &Context<'_>) -> bool {
        self.task.register(task.waker());
        self.is_cut_off.load(SeqCst)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.claim.get_mut().take();
        self.places.register.lock().remove(self.number);
        self.at_end.get_mut().take().into_iter().for_each(|action| action());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn team(name: &str) -> Grant {
        Grant::for_team(name, 1, 0)
    }

    async fn take_all(places: &Arc<Places>, grant: &Grant) -> Vec<Arc<Place>> {
        let mut taken = Vec::new();
        loop {
            let place = places.admit(Arc::default()).await;
            if place.claim(grant).is_err() {
                return taken;
            }
            taken.push(place);
        }
    }

    #[tokio::test]
    async fn each_team_leaves_as_many_as_it_takes() {
        let places = Places::new(64, Gauge::default());
        let (red, blue) = (take_all(&places, &team("red")).await, take_all(&places, &team("blue")).await);
        assert_eq!((red.len(), blue.len()), (32, 16));
        // A connection that a proxy shares out goes with its latest request.
        red[0].claim(&team("red")).unwrap();
        red[0].claim(&team("green")).unwrap();
        assert!(red[0].claim(&team("red")).is_err());
        drop((red, blue));
        assert_eq!(take_all(&places, &team("blue")).await.len(), 32);
        let register = places.register.lock();
        assert!(register.strangers.is_empty() && places.claimed.held() == 0);
    }
}
