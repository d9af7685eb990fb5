//! Reads one answer's worth of changes, once for all who want the same, away from the threads that serve SQL.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewell_core::{DatabaseId, PageNo, PageSize, PastCommit, Position, Timestamp};
use tidewell_feed::{Definitions, Error, Messages, Place, Rows, Shape, Transactions, Wanted};
use tidewell_layer_reader::Store;
use tidewell_shares::{Permit, Shares};
use tidewell_wire::compute::OUTSIDE_HISTORY;
use tidewell_wire::row::{History, Row};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::leftovers::Leftovers;
use crate::api::sync::source::Source;
use crate::api::sync::{Copier, Tip};
use crate::failure::{Failure, Result};
use crate::sharing::{Shared, Sharing};

/// Each takes up to about 25 MB, beside its large rows.
const READS_AT_ONCE_MAX: usize = 64;
/// Each has a thread to itself.
const FILTERS_AT_ONCE_MAX: usize = 16;
/// A browser can write a costly filter, so those get only one of a team's turns.
const COSTLY_AT_ONCE_MAX: usize = TEAMS_SERVED_MIN;
/// With those that wait, since they hold their rows meanwhile.
const COSTLY_CALLS_MAX: usize = 8 * TEAMS_SERVED_MIN;
const HELD_BYTES_MAX: usize = 512 << 20;
const TEAMS_SERVED_MIN: usize = 4;
/// A row is held as it was and as it is, and each again in JSON, where a control character takes six bytes.
const COPIES_OF_A_ROW: usize = 14;
/// Only a large row makes a longer one.
const USUAL_ANSWER_BYTES_MAX: usize = 8 << 20;
/// A sleeping database's records are expanded an epoch at a time, so a cache that can't hold those reads them for each page.
const CACHED_BYTES_A_STORED_BYTE: u64 = 32;
/// The first is what a local copy's pull has anyway.
const CACHE_BYTES: [u64; 2] = [8 << 20, 256 << 20];
const ALL_CACHES_BYTES_MAX: usize = 2 << 30;
/// For a consumer that has more to read.
const CACHE_LINGERS: Duration = Duration::from_secs(2);
/// A page server works on several calls at once.
const PAGES_A_CALL: usize = 32;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Asked {
    /// Absent for a snapshot.
    pub from: Option<Place>,
    pub tables: Option<Arc<[String]>>,
    pub limit: u32,
    pub is_for_shapes: bool,
}

#[derive(Clone)]
pub enum Content {
    /// In JSON, with commas between, and when the first was committed.
    Transactions(Bytes, Option<Timestamp>),
    Rows(Arc<(Rows, Permit)>),
}

#[derive(Clone)]
pub struct Batch {
    pub content: Content,
    pub place: Place,
    /// From after the read.
    pub row: Arc<Row>,
}

/// An eviction ends the use of what was cached before it.
type CacheKey = (DatabaseId, Option<Timestamp>);
type Cache = OnceCell<(Store, Permit)>;
type Key = (DatabaseId, History, Position, Asked);

pub struct Feeds {
    batches: Sharing<Key, OnceCell<Result<Batch>>>,
    definitions: Definitions,
    reads: Shares,
    filters: Shares,
    costly_filters: Shares,
    costly_calls: Shares,
    /// Large rows while they are read, and answers until their clients have taken them.
    held_bytes: Shares,
    /// Rows that wait to be filtered. Those that hold this wait for `held_bytes`, and never the other way round.
    row_bytes: Shares,
    caches: Sharing<CacheKey, Cache>,
    cache_bytes: Shares,
    leftovers: Leftovers,
}

impl Default for Feeds {
    fn default() -> Self {
        let shares = |all| Shares::new(all, all / TEAMS_SERVED_MIN);
        Self {
            batches: Sharing::default(),
            definitions: Definitions::default(),
            caches: Sharing::default(),
            leftovers: Leftovers::default(),
            reads: shares(READS_AT_ONCE_MAX),
            filters: shares(FILTERS_AT_ONCE_MAX),
            costly_filters: shares(COSTLY_AT_ONCE_MAX),
            costly_calls: shares(COSTLY_CALLS_MAX),
            held_bytes: shares(HELD_BYTES_MAX),
            row_bytes: shares(HELD_BYTES_MAX),
            cache_bytes: shares(ALL_CACHES_BYTES_MAX),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Damaged(_) => Self::damaged(error),
            Error::NoSuchPlace | Error::Shape(_) => Self::bad_request(error),
            Error::Schema(_) => Self::conflict("CONFLICT", error),
        }
    }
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

impl Copier {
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
        let Feeds { definitions, reads, leftovers, .. } = &self.copies.feeds;
        let cache = self.cache_for_changes(row).await?;
        let store = cache.as_ref().and_then(|cache| cache.get()).map(|(store, _)| store);
        let turn = self.turn(reads.of(row.tenant()), "reads of changed rows").await?;
        let past =
            Past { gateway: self, row, source: self.source_with(row, store).await?, room: Mutex::default() };
        let (wanted, from) = (Wanted { tables: asked.tables.as_deref(), to }, asked.from.clone());
        let mut left = leftovers.take(row, row.tenant(), from.as_ref());
        let (content, place) = if asked.is_for_shapes {
            let mut rows = Rows::new(asked.limit as usize, Place::snapshot(from.as_ref(), to));
            let place =
                tidewell_feed::read(&past, definitions, &wanted, from, &mut left.known, &mut rows).await?;
            drop(past);
            let room = self.room_in(&self.copies.feeds.row_bytes, row, rows.bytes).await?;
            (Content::Rows(Arc::new((rows, room))), place)
        } else {
            let mut transactions =
                Transactions::new(asked.limit as usize, row.extras.made_at.unwrap_or(row.id.time()));
            let place =
                tidewell_feed::read(&past, definitions, &wanted, from, &mut left.known, &mut transactions)
                    .await?;
            let Transactions { json, first_at, .. } = transactions;
            // A large answer keeps its row's room, or else each read in turn could make one, and then wait with it in hand.
            let kept = past.room.into_inner().filter(|_| json.len() > USUAL_ANSWER_BYTES_MAX);
            (Content::Transactions(self.hold_answer(row, json, kept.map(|it| it.1)).await?, first_at), place)
        };
        if !place.is_at(to) {
            leftovers.keep(row, &place, left);
        }
        if let Some(cache) = cache.clone().filter(|_| !place.is_at(to)) {
            tokio::spawn(async move {
                sleep(CACHE_LINGERS).await;
                drop(cache);
            });
        }
        drop(turn);
        Ok(Batch { content, place, row: self.reread(row).await?.into() })
    }

    /// Counts an answer until its client has taken it.
    async fn hold_answer(&self, row: &Row, mut json: Vec<u8>, room: Option<Permit>) -> Result<Bytes> {
        json.shrink_to_fit();
        let _room = match room {
            Some(room) => room,
            None => self.room_for_changes(row, json.len()).await?,
        };
        Ok(Bytes::from_owner(Held { json, _room }))
    }

    /// What a shape makes of the rows.
    pub(super) async fn filter(
        &self,
        row: &Row,
        shape: &Arc<Shape>,
        rows: Arc<(Rows, Permit)>,
    ) -> Result<Messages<Bytes>> {
        let costly_turn =
            if shape.is_costly(&rows.0) { Some(self.turn_for_costly_filter(row).await?) } else { None };
        let turn = self.turn(self.copies.feeds.filters.of(row.tenant()), "filters of shapes").await?;
        let room = match rows.0.bytes {
            ..=USUAL_ANSWER_BYTES_MAX => None,
            bytes => Some(self.room_for_changes(row, bytes * COPIES_OF_A_ROW / 2).await?),
        };
        let shape = shape.clone();
        // The thread keeps the turn and the room, since it goes on if the client leaves.
        let filtered =
            tokio::task::spawn_blocking(move || (shape.messages(&rows.0), (turn, costly_turn), room));
        let (Messages { first_at, json, schema }, _turn, room) =
            filtered.await.map_err(Failure::unavailable)?;
        let json = match json {
            Ok(json) => Ok(self.hold_answer(row, json, room).await?),
            Err(error) => Err(error),
        };
        Ok(Messages { first_at, json, schema })
    }

    async fn turn_for_costly_filter(&self, row: &Row) -> Result<[Permit; 2]> {
        let Feeds { costly_filters, costly_calls, .. } = &self.copies.feeds;
        let place = costly_calls.of(row.tenant()).try_take(1);
        let place = place.map_err(|_| Failure::overloaded("too many costly filters are waiting", 5000))?;
        Ok([place, self.turn(costly_filters.of(row.tenant()), "costly filters").await?])
    }

    /// Absent if the database has a page server, or is small.
    async fn cache_for_changes(&self, row: &Row) -> Result<Option<Arc<Shared<CacheKey, Cache>>>> {
        let stored_bytes =
            row.head.as_ref().filter(|_| row.page_server.is_none()).map_or(0, |it| it.stored_bytes);
        let bytes = stored_bytes.saturating_mul(CACHED_BYTES_A_STORED_BYTE).min(CACHE_BYTES[1]);
        if bytes <= CACHE_BYTES[0] {
            return Ok(None);
        }
        let Feeds { caches, cache_bytes, .. } = &self.copies.feeds;
        let (cache, _) = caches.join((row.id, row.extras.evicted_at), OnceCell::new);
        let make = || async {
            let room = timeout(self.hold_time(), cache_bytes.of(row.tenant()).take(bytes as usize)).await;
            let room = room.map_err(|_| {
                Failure::overloaded("too many sleeping databases' changes are being read", 5000)
            })?;
            Ok::<_, Failure>((self.transfers.store_with_cache_of(bytes).for_tenant(row.tenant()), room))
        };
        cache.get_or_try_init(make).await?;
        Ok(Some(cache))
    }

    async fn room_for_changes(&self, row: &Row, bytes: usize) -> Result<Permit> {
        self.room_in(&self.copies.feeds.held_bytes, row, bytes).await
    }

    /// What is too large for a team's share takes all of it.
    async fn room_in(&self, shares: &Shares, row: &Row, bytes: usize) -> Result<Permit> {
        let share = shares.of(row.tenant());
        let room = timeout(self.hold_time(), share.take(bytes.min(HELD_BYTES_MAX / TEAMS_SERVED_MIN))).await;
        room.map_err(|_| {
            Failure::overloaded("too many answers with changed rows are being read slowly", 5000)
        })
    }
}

struct Past<'a> {
    gateway: &'a Copier,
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
        Ok(try_join_all(pages.chunks(PAGES_A_CALL).map(|pages| self.source.read(at, pages.into())))
            .await?
            .concat())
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
