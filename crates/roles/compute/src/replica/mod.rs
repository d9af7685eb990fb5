//! A read replica: it follows the committed records, and serves snapshots at the newest that it has applied.
//!
//! It applies a record only to the pages that it holds, with those that they copy from. Of the others it notes that they changed, so following
//! never waits for a page server, and never fills the cache with pages that nobody reads here.
//! Its `lease` keeps it from answering when it is far behind.

mod lease;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewell_core::{Body, FormatError, NodeName, PageSize, Position, Record};
use tidewell_engine::{Storage, WriteLock};
use tidewell_hrana::{Error, code};
use tidewell_log_client::{Followed, Follower};
use tidewell_streams::{Leeway, StreamStorage};
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::Newest;
use tidewell_wire::row::{self, Row, Usage};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::lease::{Current, Lease};
use crate::claim::Claim;
use crate::context::Context;
use crate::failure;
use crate::ownership::Ownership;
use crate::pages::{Pages, Paging, Snapshot, server};

/// How long a start waits for the primary, or for the end of its take-over.
const START_TIME_MAX: Duration = Duration::from_secs(15);
/// How long a request waits for the position that it names, and for the lease.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Replica {
    pub pages: Arc<Pages>,
    pub follower: Follower,
    applied: watch::Sender<Position>,
    lease: Lease,
    /// The damage that keeps it from catching up, if any.
    damage: Mutex<Option<ComputeError>>,
}

impl Replica {
    /// Registers in the row, which leaves the term and the primary alone.
    pub async fn register(
        context: &Arc<Context>,
        ownership: Arc<Ownership>,
        mut row: Row,
        page_server: NodeName,
    ) -> Result<Arc<Claim>, ComputeError> {
        let replica = row::Replica { process: context.node.process().clone(), claim: rand::random() };
        loop {
            let (database, version, page_server) = (row.id, row.version, page_server.clone());
            let command = Command::AddReplica { database, version, replica: replica.clone(), page_server };
            let applied = context.node.catalog.call(&command).await.map_err(failure::unavailable)?;
            row = applied.row.filter(|row| !row.deleted).ok_or(ComputeError::NotHere)?;
            match applied.verdict {
                _ if row.replicas.contains(&replica) => {
                    return Ok(Claim::new(context.clone(), ownership, true, replica.claim, row));
                }
                Err(Refusal::Superseded) if row.version > version => {}
                Err(quota @ Refusal::Quota(_)) => return Err(failure::overloaded(quota)),
                Err(Refusal::Damaged(damage)) => return Err(ComputeError::Damaged(damage)),
                _ => return Err(ComputeError::NotHere),
            }
        }
    }

    /// Starts with every commit acknowledged so far. The claim's row was read after `registered`.
    pub async fn start(
        paging: &Arc<Paging>,
        claim: Arc<Claim>,
        registered: Instant,
    ) -> Result<Arc<Self>, ComputeError> {
        let row = claim.row();
        let current = match row.open_segment() {
            None => Current { at: registered, position: row.position },
            Some(_) => timeout(START_TIME_MAX, lease::current(&claim)).await.map_err(|_| {
                failure::unavailable("the replica can't start yet: its primary isn't answering")
            })?,
        };
        let start = newest(paging, &claim, current.position).await?;
        // The claim's newest row may be of another history than `start`.
        let follower = claim.context.log.follow_closely(Row::clone(&row), start.position);
        Ok(Arc::new(Self {
            pages: Pages::new(paging, claim, start),
            follower,
            applied: watch::Sender::new(start.position),
            lease: Lease::new(current.at),
            damage: Mutex::default(),
        }))
    }

    /// Takes a replica out of its row, however long the catalog needs.
    pub async fn unregister(
        context: &Context,
        database: tidewell_core::DatabaseId,
        claim: u64,
        usage: Usage,
    ) {
        while context.node.catalog.call(&Command::RemoveReplica { database, claim, usage }).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }

    pub fn storage(&self) -> Arc<dyn StreamStorage> {
        Arc::new(ReplicaStorage(self.pages.clone()))
    }

    /// Waits until a request that needs `position` may be answered.
    pub async fn reach(&self, position: Position) -> Result<(), ComputeError> {
        let reached = async {
            self.lease.cover().await;
            self.catch_up(position).await;
        };
        tokio::select! {
            biased;
            reached = timeout(CATCH_UP_TIME_MAX, reached) => reached.map_err(|_| self.short_of(position))?,
            () = self.pages.claim.ended() => {}
        }
        // A renewal can be what tells it of a deletion.
        if self.pages.claim.has_ended() { Err(ComputeError::NotHere) } else { Ok(()) }
    }

    fn short_of(&self, position: Position) -> ComputeError {
        match (self.damage.lock().clone(), *self.applied.borrow()) {
            (Some(damage), _) => damage,
            (None, applied) if applied < position => failure::unavailable(format_args!(
                "the replica is at position {applied}, not yet at {position}"
            )),
            (None, _) => failure::unavailable("the replica can't confirm that it is up to date"),
        }
    }

    async fn catch_up(&self, position: Position) {
        if *self.applied.borrow() < position {
            // The position may come from a client, so only a likely one may make the follower impatient.
            let mut applied = self.applied.subscribe();
            self.follower.want(self.applied.borrow().next());
            drop(applied.wait_for(|applied| *applied >= position).await);
        }
    }

    /// Applies records and keeps the lease, for ever.
    pub async fn follow(&self) {
        let catch_up = |position| {
            self.follower.want(position);
            self.catch_up(position)
        };
        tokio::select! {
            biased;
            never = self.apply_records() => never,
            never = self.lease.keep(&self.pages.claim, catch_up) => never,
        }
    }

    async fn apply_records(&self) -> ! {
        let claim = &self.pages.claim;
        loop {
            match self.follower.next().await {
                Followed::Records { first, records } => {
                    for (position, record) in (first.0..).map(Position).zip(records) {
                        if let Err(error) = self.apply(position, &record) {
                            tracing::error!(database = %claim.database(), %position, %error, "a replica can't apply a record");
                            self.skip_to(position).await;
                        }
                        if position.0 % 64 == 0 {
                            tokio::task::yield_now().await;
                        }
                    }
                }
                Followed::Skipped { uploaded } => {
                    claim.observe(&self.follower.row());
                    self.skip_to(uploaded).await;
                }
                Followed::Rewound => {
                    claim.observe(&self.follower.row());
                    std::future::pending::<()>().await;
                }
            }
            self.applied.send_replace(self.pages.versions().committed());
        }
    }

    fn apply(&self, position: Position, record: &[u8]) -> Result<(), FormatError> {
        let record = Record::decode(record, self.pages.claim.database(), position)?;
        let tip = Snapshot { position, page_count: record.page_count };
        let mut versions = self.pages.versions();
        if position <= versions.tip().position {
            return Ok(());
        }
        let Body::Pages(changes) = record.body else {
            versions.jump(tip);
            return Ok(());
        };
        let changed = |change: &tidewell_core::PageChange| {
            let old = |page| versions.peek(page).map(|image| &image[..]);
            let image = old(change.page).map(|own| change.apply(own.len(), old)).transpose()?;
            Ok((change.page, image.flatten()))
        };
        let images = changes.iter().map(changed).collect::<Result<Vec<_>, FormatError>>()?;
        versions.push(tip, images);
        versions.commit(position);
        Ok(())
    }

    /// Starts again, with an empty cache, from a committed position at or after `position`.
    async fn skip_to(&self, position: Position) {
        while self.pages.versions().tip().position < position {
            let found = newest(&self.pages.paging, &self.pages.claim, position).await;
            *self.damage.lock() = found.clone().err().filter(|it| matches!(it, ComputeError::Damaged(_)));
            match found {
                Ok(newest) => self.pages.versions().jump(newest),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

async fn newest(paging: &Arc<Paging>, claim: &Claim, at_least: Position) -> Result<Snapshot, ComputeError> {
    let request = Newest { database: claim.database(), history: claim.history, at_least };
    let (position, description) = server::ask(paging, claim, &request).await?;
    Ok(Snapshot { position, page_count: description.page_count })
}

struct ReplicaStorage(Arc<Pages>);

impl Storage for ReplicaStorage {
    fn page_size(&self) -> PageSize {
        self.0.page_size
    }

    fn snapshot(&self) -> Result<Arc<dyn tidewell_engine::Snapshot>, Error> {
        Ok(self.0.snapshot())
    }

    fn lock(&self) -> BoxFuture<'_, Result<Box<dyn WriteLock>, Error>> {
        Box::pin(std::future::ready(Err(Error::new(
            code::SQLITE_READONLY,
            "attempt to write a readonly database",
        ))))
    }
}

impl StreamStorage for ReplicaStorage {
    fn leeway(&self) -> Option<Leeway> {
        self.0.claim.leeway()
    }
}
