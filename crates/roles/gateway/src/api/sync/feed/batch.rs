//! Reads one answer's worth of changes, once for all who want the same, away from the threads that serve SQL.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, PageNo, PageSize, PastCommit, Position, TeamId, Timestamp};
use tidewell_feed::{Definitions, Error, Place, Transactions, Wanted};
use tidewell_shares::{Permit, Shares};
use tidewell_wire::compute::OUTSIDE_HISTORY;
use tidewell_wire::row::{History, Row};
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::api::sync::Tip;
use crate::api::sync::sharing::Sharing;
use crate::api::sync::source::Source;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// Each takes up to about 25 MB, beside its large rows.
const READS_AT_ONCE_MAX: usize = 64;
const HELD_BYTES_MAX: usize = 512 << 20;
const TEAMS_SERVED_MIN: usize = 4;
/// A row is held as it was and as it is, and each again in JSON.
const COPIES_OF_A_ROW: usize = 6;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Asked {
    /// Absent for a snapshot.
    pub from: Option<Place>,
    pub tables: Option<Arc<[String]>>,
    pub limit: u32,
}

#[derive(Clone)]
pub struct Batch {
    /// In JSON, with commas between.
    pub transactions: Bytes,
    /// When the first was committed.
    pub first_at: Option<Timestamp>,
    pub place: Place,
    /// From after the read.
    pub row: Arc<Row>,
}

type Key = (DatabaseId, History, Position, Asked);

pub struct Feeds {
    batches: Sharing<Key, OnceCell<Result<Batch>>>,
    definitions: Definitions,
    reads: Shares,
    /// Large rows while they are read, and answers until their clients have taken them.
    held_bytes: Shares,
}

impl Default for Feeds {
    fn default() -> Self {
        let [reads, held_bytes] =
            [READS_AT_ONCE_MAX, HELD_BYTES_MAX].map(|all| Shares::new(all, all / TEAMS_SERVED_MIN));
        Self { batches: Sharing::default(), definitions: Definitions::default(), reads, held_bytes }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Damaged(_) => Self::damaged(error),
            Error::NoSuchPlace => Self::bad_request(error),
            Error::Schema(_) => Self::conflict("CONFLICT", error),
        }
    }
}

/// A database that has no team has a share of its own.
fn tenant_of(row: &Row) -> TeamId {
    row.team.as_deref().map_or_else(|| TeamId::alone(row.id), |team| TeamId::of(Some(team)))
}

struct Held {
    json: Vec<u8>,
    _room: Permit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl Gateway {
    pub(super) async fn batch(self: &Arc<Self>, tip: &Arc<Tip>, asked: Asked) -> Result<Batch> {
        let key = (tip.row.id, tip.row.history(), tip.newest, asked.clone());
        let (shared, _) = self.copies.feeds.batches.join(key, OnceCell::new);
        let make = || async {
            let (gateway, tip) = (self.clone(), tip.clone());
            let read = tokio::spawn(async move {
                let (gateway, to, asked) = (&*gateway, tip.newest, &asked);
                // A position that has expired is an answer here, and no reason to ask again.
                let read = |row: Row| async move {
                    match gateway.read_batch(&row, to, asked).await {
                        Err(failure) if failure.code == OUTSIDE_HISTORY => Ok(Err(failure)),
                        outcome => outcome.map(Ok),
                    }
                };
                gateway.patiently(&tip.row, read).await?
            });
            AbortOnDropHandle::new(read).await.map_err(Failure::unavailable)?
        };
        shared.get_or_init(make).await.clone()
    }

    async fn read_batch(&self, row: &Row, to: Position, asked: &Asked) -> Result<Batch> {
        let Feeds { definitions, reads, .. } = &self.copies.feeds;
        let turn = self.turn(reads.of(tenant_of(row)), "reads of changed rows").await?;
        let past = Past { gateway: self, row, source: self.source(row).await?, room: Mutex::default() };
        let mut transactions =
            Transactions::new(asked.limit as usize, row.extras.made_at.unwrap_or(row.id.time()));
        let wanted = Wanted { tables: asked.tables.as_deref(), to };
        let place =
            tidewell_feed::read(&past, definitions, &wanted, asked.from.clone(), &mut transactions).await?;
        let Transactions { mut json, first_at, .. } = transactions;
        drop(past);
        json.shrink_to_fit();
        let _room = self.room_for_changes(row, json.len()).await?;
        drop(turn);
        let row = self.reread(row).await?.into();
        Ok(Batch { transactions: Bytes::from_owner(Held { json, _room }), first_at, place, row })
    }

    /// What is too large for a team's share takes all of it.
    async fn room_for_changes(&self, row: &Row, bytes: usize) -> Result<Permit> {
        let share = self.copies.feeds.held_bytes.of(tenant_of(row));
        let room = timeout(self.hold_time(), share.take(bytes.min(HELD_BYTES_MAX / TEAMS_SERVED_MIN))).await;
        room.map_err(|_| {
            Failure::overloaded("too many answers with changed rows are being read slowly", 5000)
        })
    }
}

struct Past<'a> {
    gateway: &'a Gateway,
    row: &'a Row,
    source: Source<'a>,
    /// For the largest row so far, and its size.
    room: Mutex<Option<(usize, Permit)>>,
}

impl tidewell_feed::History for Past<'_> {
    type Error = Failure;

    fn page_size(&self) -> PageSize {
        self.row.page_size
    }

    async fn describe(&self, at: Position) -> Result<(u32, Timestamp)> {
        self.source.describe(at).await.map(|it| (it.page_count, it.timestamp))
    }

    async fn read(&self, at: Position, pages: Vec<PageNo>) -> Result<Vec<Bytes>> {
        self.source.read(at, pages).await
    }

    async fn commits(&self, from: Position, to: Position, bytes_max: u32) -> Result<Vec<PastCommit>> {
        self.source.commits(from, to, bytes_max).await
    }

    async fn make_room(&self, row_bytes: usize) -> Result<()> {
        // It waits with no room in hand, so that two readers can't wait for each other.
        let held = self.room.lock().take().filter(|(bytes, _)| *bytes >= row_bytes);
        let room = match held {
            Some(held) => held,
            None => (row_bytes, self.gateway.room_for_changes(self.row, row_bytes * COPIES_OF_A_ROW).await?),
        };
        *self.room.lock() = Some(room);
        Ok(())
    }
}
