//! Reads sealed pieces of objects: one through the cache in memory, or many past it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, stream};
use tidewell_core::{DatabaseId, FormatError};
use tidewell_layer_format::{Error, Extent, Result, in_object};

use crate::store::group_room::GroupRoom;
use crate::store::transfers::Transfer;
use crate::{Cached, Key, Store};

/// Pieces this close together are fetched in one request, up to `RUN_BYTES_MAX`.
const GAP_BYTES_MAX: u64 = 256 << 10;
/// A read of the tier costs far less than a request.
pub(crate) const KEPT_GAP_BYTES_MAX: u64 = 8 << 10;
const RUN_BYTES_MAX: u64 = 8 << 20;
/// What the seals that one caller checks may have under way.
const CHECKED_RUNS_AT_ONCE: usize = 64;
const CHECKED_BYTES_AT_ONCE: u64 = 32 << 20;

pub trait Decode<T>: Fn(Bytes) -> Result<T, FormatError> {}
impl<T, F: Fn(Bytes) -> Result<T, FormatError>> Decode<T> for F {}

/// A piece's place in the caches.
pub trait CacheKey {
    fn cache_key(&self, database: DatabaseId) -> Key;
}

impl CacheKey for Extent {
    fn cache_key(&self, database: DatabaseId) -> Key {
        Key { database, object: self.object, offset: self.offset }
    }
}

/// Reads it past the cache in memory.
pub async fn fetch_piece<T>(
    extent: Extent,
    store: &Store,
    database: DatabaseId,
    decode: impl Decode<T>,
) -> Result<T> {
    let key = extent.key(database);
    let fetch = store.fetch_range(&key, extent.range());
    store.kept_or((&key, extent.range()), fetch, |sealed| extent.open(&key, sealed, &decode)).await
}

/// Reads it through the caches.
pub async fn load_piece<T: Cached>(
    extent: Extent,
    store: &Store,
    database: DatabaseId,
    decode: impl Decode<T> + Send + Sync + 'static,
) -> Result<Arc<T>> {
    let begin = |transfer| transfer_piece(extent, transfer, database, extent.key(database), decode);
    store.load(extent.cache_key(database), begin).await
}

/// Reads it from the tier or a warm-up, or else from the object at `key`.
pub async fn transfer_piece<T>(
    extent: Extent,
    transfer: Transfer,
    database: DatabaseId,
    key: String,
    decode: impl Decode<T>,
) -> Result<T> {
    let warmed = async {
        let overtaking = async { extent.unseal(transfer.overtake_warm_up(&key, extent.range()).await?).ok() };
        tokio::select! {
            biased;
            piece = transfer.store.warmed(database, &key, extent) => piece,
            Some(piece) = overtaking => Some(piece),
        }
    };
    if let Some(piece) = Box::pin(warmed).await {
        return decode(piece).map_err(in_object(&key));
    }
    let open = |sealed| extent.open(&key, sealed, &decode);
    transfer.store.kept_or((&key, extent.range()), transfer.fetch_range(&key, extent.range()), open).await
}

/// Gathers pieces into ranges that are each worth one request.
fn runs(extents: Vec<Extent>, is_kept: impl Fn(&Extent) -> bool) -> Vec<(Range<u64>, Vec<Extent>)> {
    let bridges = |gap, to: &Extent| gap <= KEPT_GAP_BYTES_MAX || gap <= GAP_BYTES_MAX && !is_kept(to);
    runs_within(RUN_BYTES_MAX, extents, bridges)
}

/// `bridges` says whether a range goes on over a gap of so many bytes, to a piece.
pub(crate) fn runs_within(
    bytes_max: u64,
    mut extents: Vec<Extent>,
    bridges: impl Fn(u64, &Extent) -> bool,
) -> Vec<(Range<u64>, Vec<Extent>)> {
    extents.sort_unstable();
    let mut runs: Vec<(Range<u64>, Vec<Extent>)> = Vec::new();
    for extent in extents {
        let Range { start, end } = extent.range();
        match runs.last_mut() {
            Some((run, members))
                if members[0].object == extent.object
                    && bridges(start.saturating_sub(run.end), &extent)
                    && end - run.start <= bytes_max =>
            {
                run.end = run.end.max(end);
                members.push(extent);
            }
            _ => runs.push((start..end, vec![extent])),
        }
    }
    runs
}

/// Fetches many pieces past the cache, neighbours in one request. Gives them in their extents' order.
pub async fn fetch_many<T>(
    store: &Store,
    extents: Vec<Extent>,
    key: impl Fn(&Extent) -> String,
    decode: impl Decode<T>,
) -> Result<Vec<(Extent, T)>> {
    let (key, decode) = (&key, &decode);
    let is_kept = |extent: &Extent| store.has_kept(&key(extent), extent.range());
    let fetches = runs(extents, is_kept).into_iter().map(|(run, members)| async move {
        let key = key(&members[0]);
        let piece = |bytes: &Bytes, extent: Extent| {
            let start = (u64::from(extent.offset) - run.start) as usize;
            Ok((extent, extent.open(&key, bytes.slice(start..start + extent.length as usize), decode)?))
        };
        let pieces =
            |bytes| members.iter().map(|&extent| piece(&bytes, extent)).collect::<Result<Vec<_>, _>>();
        let fetch = store.fetch_range(&key, run.clone());
        store.kept_or((&key, run.clone()), fetch, pieces).await
    });
    Ok(try_join_all(fetches).await?.into_iter().flatten().collect())
}

impl Store {
    /// Reads pieces from the store itself, neighbours in one request, and gives the failure of each request that has one.
    pub fn check_seals(
        &self,
        database: DatabaseId,
        pieces: Vec<Extent>,
    ) -> impl Stream<Item = Error> + use<> {
        let (store, runs) = (self.background().past_tier(), runs(pieces, |_| false));
        let room = Arc::new(GroupRoom::new(CHECKED_BYTES_AT_ONCE));
        let check = move |(run, pieces): (Range<u64>, Vec<Extent>)| {
            let (store, room) = (store.clone(), room.clone());
            async move {
                let _room = room.take(|| [(run.end - run.start) as u32].into_iter()).await;
                fetch_many(&store, pieces, |piece| piece.key(database), |_| Ok(())).await.err()
            }
        };
        stream::iter(runs).map(check).buffer_unordered(CHECKED_RUNS_AT_ONCE).filter_map(std::future::ready)
    }
}
