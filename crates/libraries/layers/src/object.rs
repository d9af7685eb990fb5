//! Names for objects and for the pieces inside them.
//!
//! Nothing stored names its own database. The catalog's row vouches for the head, and the head for every piece,
//! so a copy of a database is a byte-for-byte copy of its objects under another prefix.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, FormatError, Generation, PinId, checksum};

use crate::cache::{Cached, Key};
use crate::transfers::Transfer;
use crate::{Error, ObjectName, Result, Store};

/// `| the object's nonce: u64 | the piece's offset: u32 | CRC-32C of all before it: u32 |`
const SEAL_BYTES: usize = 16;
/// Pieces this close together are fetched in one request, up to `RUN_BYTES_MAX`.
const GAP_BYTES_MAX: u64 = 256 << 10;
const RUN_BYTES_MAX: u64 = 8 << 20;

/// Names an object under a database's prefix. The generation says who wrote it, for sweeping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ObjectId {
    pub generation: Generation,
    pub nonce: u64,
}

impl ObjectId {
    pub fn new(generation: Generation) -> Self {
        Self { generation, nonce: rand::random() }
    }

    pub fn key(self, database: DatabaseId) -> String {
        format!("{}{self}", prefix(database))
    }

    /// The inverse of [`Self::key`].
    pub fn parse(database: DatabaseId, key: &str) -> Option<Self> {
        let (generation, nonce) = key.strip_prefix(&prefix(database))?.split_once('-')?;
        Some(Self {
            generation: Generation(generation.parse().ok()?),
            nonce: u64::from_str_radix(nonce, 16).ok()?,
        })
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.generation, self.nonce)
    }
}

pub(crate) fn prefix(database: DatabaseId) -> String {
    format!("db/{database}/")
}

/// Where a large transaction's uploads go.
pub(crate) fn upload_prefix(database: DatabaseId, pin: PinId) -> String {
    format!("{}large/{pin}/", prefix(database))
}

/// The inverse of [`upload_prefix`], for any key under it.
pub(crate) fn upload_pin(database: DatabaseId, key: &str) -> Option<PinId> {
    key.strip_prefix(&prefix(database))?.strip_prefix("large/")?.split_once('/')?.0.parse().ok()
}

/// A sealed piece of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Extent {
    /// The ancestor that owns the object, if it isn't the database's own.
    pub owner: Option<DatabaseId>,
    pub object: ObjectId,
    pub offset: u32,
    pub length: u32,
}

impl Extent {
    /// Binds a piece to the place where it will be stored, so that it is refused anywhere else.
    pub fn seal(mut piece: Vec<u8>, object: ObjectId, offset: u32) -> (Self, Bytes) {
        piece.reserve_exact(SEAL_BYTES);
        piece.extend_from_slice(&object.nonce.to_le_bytes());
        piece.extend_from_slice(&offset.to_le_bytes());
        piece.extend_from_slice(&checksum(&piece).to_le_bytes());
        let length = u32::try_from(piece.len()).expect("a piece is under 4 GiB");
        (Self { owner: None, object, offset, length }, piece.into())
    }

    pub fn sealed_length(piece: &[u8]) -> u32 {
        (piece.len() + SEAL_BYTES) as u32
    }

    /// The piece inside bytes that this process has just sealed.
    pub fn inside(sealed: &Bytes) -> Bytes {
        sealed.slice(..sealed.len() - SEAL_BYTES)
    }

    pub fn unseal(&self, sealed: Bytes) -> Result<Bytes, FormatError> {
        const NAME: &str = "stored piece";
        let (_, seal) = sealed.split_last_chunk::<SEAL_BYTES>().ok_or(FormatError::Length(NAME))?;
        if seal[12..] != checksum(&sealed[..sealed.len() - 4]).to_le_bytes() {
            return Err(FormatError::Checksum(NAME));
        }
        if seal[..8] != self.object.nonce.to_le_bytes() || seal[8..12] != self.offset.to_le_bytes() {
            return Err(FormatError::Magic("piece of this object"));
        }
        Ok(Self::inside(&sealed))
    }

    pub fn range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }

    pub fn key(&self, database: DatabaseId) -> String {
        self.object.key(self.owner.unwrap_or(database))
    }

    pub fn cache_key(&self, database: DatabaseId) -> Key {
        Key { database, object: self.object, offset: self.offset }
    }

    /// Reads it past the caches.
    pub async fn fetch<T>(&self, store: &Store, database: DatabaseId, decode: impl Decode<T>) -> Result<T> {
        let key = self.key(database);
        let sealed = store.get_range(&key, self.range()).await?;
        self.unseal(sealed).and_then(decode).map_err(in_object(&key))
    }

    /// Reads it through the caches.
    pub async fn load<T: Cached>(
        self,
        store: &Store,
        database: DatabaseId,
        decode: Decoder<T>,
    ) -> Result<Arc<T>> {
        let begin = |transfer| self.transfer(transfer, database, self.key(database), false, decode);
        store.load(self.cache_key(database), begin).await
    }

    /// Reads it from the disk's cache, or else from the object at `key`. The disk then keeps it if `keep` says so, or
    /// if memory has lately lost it.
    pub async fn transfer<T>(
        self,
        transfer: Transfer,
        database: DatabaseId,
        key: String,
        keep: bool,
        decode: Decoder<T>,
    ) -> Result<T> {
        let (disk, place) = (transfer.store.disk(), self.cache_key(database));
        if let Some(disk) = disk
            && let Some(piece) = disk.get(database, self).await
        {
            return decode(piece).map_err(in_object(&key));
        }
        let sealed = transfer.get_range(&key, self.range()).await?;
        let decoded = self.unseal(sealed.clone()).and_then(decode).map_err(in_object(&key))?;
        if let Some(disk) = disk.filter(|disk| keep || disk.is_repeat(place)) {
            disk.keep(place, sealed);
        }
        Ok(decoded)
    }
}

type Decoder<T> = fn(Bytes) -> Result<T, FormatError>;

pub(crate) trait Decode<T>: Fn(Bytes) -> Result<T, FormatError> {}
impl<T, F: Fn(Bytes) -> Result<T, FormatError>> Decode<T> for F {}

pub(crate) fn in_object(key: &str) -> impl Fn(FormatError) -> Error {
    move |cause| Error::damaged(ObjectName::of(key), cause)
}

/// Gathers pieces into ranges that are each worth one request.
fn runs(mut extents: Vec<Extent>) -> Vec<(Range<u64>, Vec<Extent>)> {
    extents.sort_unstable();
    let mut runs: Vec<(Range<u64>, Vec<Extent>)> = Vec::new();
    for extent in extents {
        let Range { start, end } = extent.range();
        match runs.last_mut() {
            Some((run, members))
                if members[0].object == extent.object
                    && start <= run.end + GAP_BYTES_MAX
                    && end - run.start <= RUN_BYTES_MAX =>
            {
                run.end = run.end.max(end);
                members.push(extent);
            }
            _ => runs.push((start..end, vec![extent])),
        }
    }
    runs
}

pub(crate) fn requests_for(extents: &[Extent]) -> usize {
    runs(extents.to_vec()).len()
}

/// Fetches many pieces past the cache, neighbours in one request. Gives them in their extents' order.
pub(crate) async fn fetch_many<T>(
    store: &Store,
    extents: Vec<Extent>,
    key: impl Fn(&Extent) -> String,
    decode: impl Decode<T>,
) -> Result<Vec<(Extent, T)>> {
    let (key, decode) = (&key, &decode);
    let fetches = runs(extents).into_iter().map(|(run, members)| async move {
        let key = key(&members[0]);
        let bytes = store.get_range(&key, run.clone()).await?;
        let piece = |extent: Extent| {
            let start = (u64::from(extent.offset) - run.start) as usize;
            Ok((extent, decode(extent.unseal(bytes.slice(start..start + extent.length as usize))?)?))
        };
        members.into_iter().map(piece).collect::<Result<Vec<_>, _>>().map_err(in_object(&key))
    });
    Ok(try_join_all(fetches).await?.into_iter().flatten().collect())
}
