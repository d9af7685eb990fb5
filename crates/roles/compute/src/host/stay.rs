//! A database's stay in the host's list, from its start until it has left.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidewell_core::TeamId;
use tidewell_shares::{Permit, Share};
use tidewell_sqlite::crash::blamed;
use tidewell_wire::catalog::{Placement, Switch};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::names::FindAwake;
use tokio::time::Instant;

use super::slot::{Slot, Start};
use super::{Host, wake};
use crate::claim::Key;
use crate::database::Database;
use crate::failure;
use crate::ownership::{Event, Ownership};
use crate::permit::Running;
use crate::supervisor::supervise;

/// By then the catalog already sends wakes to any compute that has more room.
const KEPT_PLACES_ONE_IN: usize = 16;

impl Host {
    /// Starts the database unless it is here already. A `bequest` is its owner's suspend.
    pub(super) fn start(
        self: &Arc<Self>,
        key: Key,
        placement: &Placement,
        bequest: Option<Switch>,
    ) -> Result<(), ComputeError> {
        let mut slots = self.slots.write();
        let listed = slots.len();
        let vacant = match slots.entry(key) {
            Entry::Occupied(slot) => {
                slot.get().observe(&placement.row);
                return Ok(());
            }
            Entry::Vacant(vacant) => vacant,
        };
        if self.is_leaving.load(Relaxed) || !self.context.node.has_said_ready() {
            return Err(ComputeError::NotHere);
        }
        // A take-over is never refused: the database can't even go idle without one.
        let is_take_over = !key.replica && placement.row.open_segment().is_some();
        let share = self.share_of(placement);
        if !is_take_over {
            self.check_room(listed, share.as_ref())?;
        }
        let counted = share.map(|share| share.count(1));
        let mut placement = Box::new(placement.clone());
        let writer = (!key.replica).then(|| match bequest {
            Some(suspend) => self.begin_as_heir(&mut placement, suspend),
            None => wake::begin(&self.context, &self.paging.cache, &self.batches, &placement),
        });
        let start = Arc::new(Start {
            writer,
            news: Mutex::default(),
            ownership: Ownership::new().into(),
            began: tokio::time::Instant::now(),
        });
        vacant.insert(Slot::Starting(start.clone()));
        self.pulse.listed.fetch_add(1, Relaxed);
        self.pulse.waking.fetch_add(1, Relaxed);
        let stay = self.clone().keep(key, start, placement, counted);
        self.context.node.network.executor().spawn(blamed(key.database, stay));
        Ok(())
    }

    pub(super) fn share_of(&self, placement: &Placement) -> Option<Share> {
        placement.row.team.as_deref().map(|team| self.places.of(TeamId::of(team)))
    }

    /// The last places are kept for teams that have few.
    pub(super) fn check_room(&self, listed: usize, share: Option<&Share>) -> Result<(), ComputeError> {
        let max = self.context.pools.databases_max;
        let few = max / KEPT_PLACES_ONE_IN;
        if listed >= max {
            Err(failure::overloaded("too many databases are awake"))
        } else if listed >= max - few && share.is_some_and(|it| it.held() >= few) {
            Err(failure::overloaded("the team has its share of the databases that a compute can keep awake"))
        } else {
            Ok(())
        }
    }

    /// A database's whole stay on this compute.
    async fn keep(
        self: Arc<Self>,
        key: Key,
        start: Arc<Start>,
        placement: Box<Placement>,
        _counted: Option<Permit>,
    ) {
        let (started, metrics) = (Instant::now(), &self.context.metrics);
        let side = Box::pin(wake::finish(
            &self.context,
            &self.paging,
            start.ownership.clone(),
            start.writer.clone(),
            &placement,
        ))
        .await;
        self.pulse.waking.fetch_sub(1, Relaxed);
        let database = match side {
            Ok(side) => Database::new::<Running>(&self.commons, side),
            Err(failure) => {
                self.unlist(key);
                let may_be_named = matches!(
                    failure,
                    ComputeError::Unavailable { .. } | ComputeError::StoreDown | ComputeError::Damaged(_)
                ) || start.news.lock().as_ref().is_some_and(|row| self.is_named(row, key));
                start.ownership.note(Event::StartFailed(failure));
                if may_be_named {
                    self.tidy_soon(key);
                }
                return;
            }
        };
        database.note_naming(&placement);
        drop(placement);
        {
            // Under one lock, so that no request finds it before a revocation that came meanwhile.
            let mut slots = self.slots.write();
            start.news.lock().take().inspect(|row| database.observe(row));
            start.ownership.note(Event::Started);
            slots.insert(key, Slot::Awake(database.clone()));
        }
        drop(start);
        let took = started.elapsed();
        metrics.wake_seconds.observe(took.as_secs_f64());
        self.pulse.note_wake(took);

        let names =
            database.claim().row().names().into_iter().map(|name| FindAwake { name, replica: key.replica });
        let names = Vec::from_iter(names);
        self.names.lock().extend(names.iter().map(|name| (name.clone(), key.database)));
        database.save_expiring_marks();
        let suspended = supervise(&database, &self.batches).await;
        for name in names {
            if let Entry::Occupied(named) = self.names.lock().entry(name)
                && *named.get() == key.database
            {
                named.remove();
            }
        }
        if suspended {
            metrics.suspends.inc();
        } else {
            metrics.fenced.inc();
            tracing::info!(database = %key.database, replica = key.replica, "the database was taken away");
        }
        self.memory.keep(&database);
        self.unlist(key);
        if database.claim().row().deleted {
            self.paging.cache.evict(key);
        }
        database.ownership().note(Event::Unlisted { was_suspended: suspended });
    }

    fn unlist(&self, key: Key) {
        self.slots.write().remove(&key);
        self.pulse.listed.fetch_sub(1, Relaxed);
    }
}
