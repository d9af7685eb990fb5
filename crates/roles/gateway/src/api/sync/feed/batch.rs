//! Reads one answer's worth of changes, once for all who want the same, away from the threads that serve SQL.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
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
use super::room::{Room, Step, USUAL_BYTES_MAX};
use crate::api::sync::source::Source;
use crate::api::sync::{Copier, Tip};
use crate::body::chew;
use crate::failure::{Failure, Result};
use crate::memory::{Memory, TEAMS_SERVED_MIN};
use crate::sharing::{Shared, Sharing};
use crate::transfers::PULL_CACHE_BYTES;

const READS_AT_ONCE_MAX: usize = 64;
/// For a read's pages, its run of commits and the cache that a pull has, beside its answer and its large rows.
const BYTES_A_READ: usize = 24 << 20;
/// A browser can write a costly filter, so those get only one of a team's turns.
const COSTLY_AT_ONCE_MAX: usize = TEAMS_SERVED_MIN;
/// With those that wait, since they hold their rows meanwhile.
const COSTLY_CALLS_MAX: usize = 8 * TEAMS_SERVED_MIN;
const HELD_BYTES_MAX: usize = 512 << 20;
/// A sleeping database's records are expanded an epoch at a time, so a cache that can't hold those reads them for each page.
const CACHED_BYTES_A_STORED_BYTE: usize = 32;
const CACHE_BYTES_MAX: usize = 256 << 20;
const CACHE_WAIT_A_COMMIT: Duration = Duration::from_micros(500);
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
    /// The newest position to read.
    pub to: Position,
}

#[derive(Clone)]
pub enum Content {
    /// In JSON, with commas between, and when the first was committed.
    Transactions(Bytes, Option<Timestamp>),
    Rows(Arc<(Rows, Room)>),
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
type Key = (DatabaseId, History, Asked);

pub struct Feeds {
    batches: Sharing<Key, OnceCell<Result<Batch>>>,
    definitions: Definitions,
    reads: Shares,
    costly_filters: Shares,
    costly_calls: Shares,
    /// Answers, until their clients have taken them.
    held_bytes: Shares,
    /// Rows that wait to be filtered. Those that hold this wait for `held_bytes`, and never the other way round.
    row_bytes: Shares,
    /// What large rows and schemas add to either.
    large_bytes: Shares,
    caches: Sharing<CacheKey, Cache>,
    cache_bytes: Shares,
    leftovers: Leftovers,
    /// Messages that wait for the rest of their transaction. Nothing waits for this.
    pub(super) gathered_bytes: Shares,
}

impl Feeds {
    pub fn new(memory: &Memory) -> Self {
        let shares = |all| Shares::new(all, all / TEAMS_SERVED_MIN);
        Self {
            batches: Sharing::default(),
            definitions: Definitions::default(),
            caches: Sharing::default(),
            leftovers: Leftovers::new(memory.pool_for_caches(2)),
            reads: memory.pool(READS_AT_ONCE_MAX, BYTES_A_READ),
            costly_filters: shares(COSTLY_AT_ONCE_MAX),
            costly_calls: shares(COSTLY_CALLS_MAX),
            held_bytes: memory.pool(HELD_BYTES_MAX, 1),
            row_bytes: memory.pool(HELD_BYTES_MAX, 1),
            large_bytes: memory.pool_for_giants(),
            cache_bytes: memory.pool_for_caches(4),
            gathered_bytes: memory.pool_for_caches(2),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Damaged(_) => Self::damaged(error),
            Error::NoSuchPlace | Error::Shape(_) => Self::bad_request(error),
            Error::PastRow => super::start_afresh(&error.to_string()),
            Error::Crowded(_) => Self::overloaded(error, 5000),
            Error::Schema(_) => Self::conflict("CONFLICT", error),
        }
    }
}

impl Copier {
    pub(super) async fn batch(self: &Arc<Self>, tip: &Arc<Tip>, asked: Asked) -> Result<Batch> {
        let key = (tip.row.id, tip.row.history(), asked.clone());
        let (shared, _) = self.copies.feeds.batches.join(key, OnceCell::new);
        let make = || async {
            let (gateway, tip) = (self.clone(), tip.clone());
            let read = tokio::spawn(async move {
                let (gateway, to, asked) = (&*gateway, asked.to, &asked);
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
        let Feeds { held_bytes, row_bytes, large_bytes, .. } = &self.copies.feeds;
        let pools = [if asked.is_for_shapes { row_bytes } else { held_bytes }, large_bytes];
        let lacking = AtomicUsize::new(0);
        // A sleeping database's newest state has no records to expand.
        let mut cache =
            match asked.from.as_ref().map_or(0, |from| to.0.saturating_sub(from.oldest_needed().0)) {
                0 => None,
                commits => self.cache_for_changes(row, commits).await,
            };
        let (content, place) = loop {
            let bytes = USUAL_BYTES_MAX + lacking.swap(0, Relaxed);
            let room = Room::take(self, pools, row, bytes, Step::First).await?;
            let store = cache.as_ref().and_then(|cache| cache.get()).map(|(store, _)| store);
            match self.read_within((room, &lacking), store, row, to, asked).await {
                Err(_) if lacking.load(Relaxed) > 0 => cache = None,
                read => break read?,
            }
        };
        if let Some(cache) = cache.filter(|_| !place.is_at(to)) {
            tokio::spawn(async move {
                sleep(CACHE_LINGERS).await;
                drop(cache);
            });
        }
        Ok(Batch { content, place, row: self.reread(row).await?.into() })
    }

    /// If it fails for want of room, `lacking` has how much it needs beyond the usual.
    async fn read_within(
        &self,
        (room, lacking): (Room, &AtomicUsize),
        store: Option<&Store>,
        row: &Row,
        to: Position,
        asked: &Asked,
    ) -> Result<(Content, Place)> {
        let Feeds { definitions, reads, leftovers, .. } = &self.copies.feeds;
        let turn = timeout(self.hold_time(), reads.of(row.tenant()).take_last(1)).await;
        let _turn =
            turn.map_err(|_| Failure::overloaded("too many reads of changed rows are running", 5000))?;
        let (wanted, from) = (Wanted { tables: asked.tables.as_deref(), to }, asked.from.clone());
        let snapshot = Place::snapshot(from.as_ref(), to);
        let past = Past {
            gateway: self,
            row,
            source: self.source_with(row, store).await?,
            room: room.into(),
            lacking,
        };
        let mut left = leftovers.take(row, row.tenant(), from.as_ref());
        let (content, place) = if asked.is_for_shapes {
            let mut rows = Rows::new(asked.limit as usize, snapshot);
            let place =
                tidewell_feed::read(&past, definitions, &wanted, from, &mut left.known, &mut rows).await?;
            let mut room = past.room.into_inner();
            room.shrink_to(rows.bytes);
            (Content::Rows(Arc::new((rows, room))), place)
        } else {
            let mut transactions =
                Transactions::new(asked.limit as usize, row.extras.made_at.unwrap_or(row.id.time()));
            let place =
                tidewell_feed::read(&past, definitions, &wanted, from, &mut left.known, &mut transactions)
                    .await?;
            let Transactions { json, first_at, .. } = transactions;
            (Content::Transactions(past.room.into_inner().hold(json), first_at), place)
        };
        if !place.is_at(to) {
            leftovers.keep(row, &place, left);
        }
        Ok((content, place))
    }

    /// What a shape makes of the rows.
    pub(super) async fn filter(
        &self,
        row: &Row,
        shape: &Arc<Shape>,
        rows: Arc<(Rows, Room)>,
    ) -> Result<Messages<Bytes>> {
        let Feeds { held_bytes, large_bytes, .. } = &self.copies.feeds;
        let costly_turn =
            if shape.is_costly(&rows.0) { Some(self.turn_for_costly_filter(row).await?) } else { None };
        let bytes = shape.bytes_for(&rows.0);
        Room::require_possible(large_bytes, bytes + rows.1.large.amount())?;
        let room = Room::take(self, [held_bytes, large_bytes], row, bytes, Step::Last).await?;
        let shape = shape.clone();
        let filter = move || {
            let Messages { first_at, json, deletions_end, schema } = shape.messages(&rows.0);
            Messages { first_at, json: json.map(|json| room.hold(json)), deletions_end, schema }
        };
        self.on_thread(row, costly_turn, filter).await
    }

    async fn turn_for_costly_filter(&self, row: &Row) -> Result<[Permit; 2]> {
        let Feeds { costly_filters, costly_calls, .. } = &self.copies.feeds;
        let place = costly_calls.of(row.tenant()).try_take(1);
        let place = place.map_err(|_| Failure::overloaded("too many costly filters are waiting", 5000))?;
        Ok([place, self.turn(costly_filters.of(row.tenant()), "costly filters").await?])
    }

    /// Absent if the database has a page server, or is small. It only saves time, so a read waits for one only as long as its
    /// backlog is worth, and then goes without.
    async fn cache_for_changes(&self, row: &Row, commits: u64) -> Option<Arc<Shared<CacheKey, Cache>>> {
        let stored_bytes = row.head.as_ref().filter(|_| row.page_server.is_none())?.stored_bytes as usize;
        let Feeds { caches, cache_bytes, .. } = &self.copies.feeds;
        let bytes = stored_bytes.saturating_mul(CACHED_BYTES_A_STORED_BYTE);
        let bytes = Some(bytes.min(CACHE_BYTES_MAX).min(cache_bytes.team_max()))
            .filter(|it| *it > PULL_CACHE_BYTES)?;
        let (cache, _) = caches.join((row.id, row.extras.evicted_at), OnceCell::new);
        let make = || async {
            let room = cache_bytes.of(row.tenant()).take(bytes).await;
            (self.transfers.store_with_cache_of(bytes as u64).for_tenant(row.tenant()), room)
        };
        let patience = CACHE_WAIT_A_COMMIT.mul_f64(commits as f64).min(self.hold_time() / 4);
        timeout(patience, cache.get_or_init(make)).await.ok()?;
        Some(cache)
    }
}

struct Past<'a> {
    gateway: &'a Copier,
    row: &'a Row,
    source: Source<'a>,
    room: Mutex<Room>,
    lacking: &'a AtomicUsize,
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

    fn make_room(&self, bytes: usize) -> Result<()> {
        if self.room.lock().large.try_grow_to(bytes) {
            return Ok(());
        }
        self.lacking.store(bytes, Relaxed);
        Err(Failure::overloaded("there is no room for a large row", 5000))
    }

    async fn on_thread<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        self.gateway.on_thread(self.row, (), work).await
    }

    fn in_one_go<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> T {
        chew(bytes, work)
    }
}
