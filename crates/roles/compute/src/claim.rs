//! This compute's right to serve one database, as its primary or as a replica, and the row that grants it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidewell_core::{DatabaseId, NodeName};
use tidewell_streams::Leeway;
use tidewell_wire::budget::Allowance;
use tidewell_wire::compute::ComputeError;
use tidewell_wire::row::{History, Row};
use tokio::sync::watch;

use crate::context::Context;
use crate::ownership::{Event, Ownership, Phase};
use crate::spending::Spending;

/// A database's primary and its replica can be on one compute, and share nothing there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub database: DatabaseId,
    pub replica: bool,
}

impl Key {
    pub fn both(database: DatabaseId) -> [Self; 2] {
        [false, true].map(|replica| Self { database, replica })
    }
}

pub struct Claim {
    pub context: Arc<Context>,
    pub key: Key,
    /// As the row names it.
    pub id: u64,
    /// That of all its positions.
    pub history: History,
    row: watch::Sender<Arc<Row>>,
    /// The row has an allowance. It spares other databases' requests a look.
    is_capped: AtomicBool,
    pub spending: Spending,
    pub ownership: Arc<Ownership>,
    /// It has asked for another page server, which it may do once.
    pub has_left_page_server: AtomicBool,
    /// The page server that has last agreed to serve its reads in an outage of the catalog.
    pub stand_in: Mutex<Option<NodeName>>,
}

impl Claim {
    pub fn new(
        context: Arc<Context>,
        ownership: Arc<Ownership>,
        replica: bool,
        id: u64,
        row: Row,
    ) -> Arc<Self> {
        let key = Key { database: row.id, replica };
        Arc::new(Self {
            context,
            key,
            id,
            history: row.history(),
            is_capped: row.extras.allowance.is_some().into(),
            row: watch::Sender::new(Arc::new(row)),
            spending: Spending::default(),
            ownership,
            has_left_page_server: false.into(),
            stand_in: Mutex::default(),
        })
    }

    pub fn database(&self) -> DatabaseId {
        self.key.database
    }

    pub fn row(&self) -> Arc<Row> {
        self.row.borrow().clone()
    }

    /// Where its reads go.
    pub fn page_server(&self) -> Option<NodeName> {
        let stand_in = self.stand_in.lock().clone().filter(|_| self.context.node.is_catalog_silent());
        stand_in.or_else(|| self.row.borrow().page_server.clone())
    }

    pub fn limits(&self) -> tidewell_wire::row::Limits {
        self.row.borrow().settings.limits
    }

    pub fn has_feed(&self) -> bool {
        self.row.borrow().settings.feed.is_some()
    }

    #[inline]
    pub fn allowance(&self) -> Option<Allowance> {
        self.is_capped.load(Relaxed).then(|| self.row.borrow().extras.allowance.as_deref().copied())?
    }

    /// As [`Spending::admit`].
    #[inline]
    pub fn admit(&self, has_begun: bool) -> Result<(), ComputeError> {
        self.allowance().map_or(Ok(()), |allowance| self.spending.admit(allowance, has_begun))
    }

    pub fn leeway(&self) -> Option<Leeway> {
        Some(self.spending.leeway(self.allowance()?))
    }

    pub fn token_epoch(&self) -> u32 {
        self.row.borrow().token_epoch
    }

    pub fn watch_row(&self) -> watch::Receiver<Arc<Row>> {
        self.row.subscribe()
    }

    /// Keeps the newer row, and ends the claim if that no longer names it or has another history. This only spares time: what keeps a
    /// superseded primary from answering is the log.
    pub fn observe(&self, row: &Row) {
        let newer = self.row.send_if_modified(|known| {
            let newer = row.version > known.version;
            if newer {
                let is_halted = |row: &Row| row.extras.allowance.as_ref().is_some_and(|it| it.halt.is_some());
                if is_halted(known) && !is_halted(row) {
                    self.spending.note_lift();
                }
                *known = Arc::new(row.clone());
                self.is_capped.store(row.extras.allowance.is_some(), Relaxed);
            }
            newer
        });
        let named = match self.key.replica {
            true => row.replicas.iter().any(|replica| replica.claim == self.id),
            false => row.owner.as_ref().is_some_and(|owner| owner.claim == self.id),
        };
        if newer && (row.deleted || !named || row.history() != self.history) {
            self.end();
        }
    }

    /// Gives whether the catalog answered.
    pub async fn refresh(&self) -> bool {
        let answer = self.context.node.catalog.row(self.database()).await;
        match &answer {
            Ok(Some(row)) => self.observe(row),
            Ok(None) => self.end(),
            Err(error) => tracing::debug!(database = %self.database(), %error, "can't read a row"),
        }
        answer.is_ok()
    }

    fn end(&self) {
        self.ownership.note(Event::Superseded);
    }

    pub fn has_ended(&self) -> bool {
        self.ownership.is(Phase::has_ended)
    }

    pub async fn ended(&self) {
        self.ownership.ended().await;
    }
}
