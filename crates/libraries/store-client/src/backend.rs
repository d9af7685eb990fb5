//! One attempt at each call, and the ways in which it can fail.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::{Notify, OnceCell};

use crate::Error;

pub(crate) const DELETE_KEYS_MAX: usize = 1000;

pub(crate) type Attempt<T> = Result<T, Fault>;

/// Its text is for the operator alone.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("it answered that there is no such object, upload or bucket")]
    Missing,
    #[error("it answered that the object ends before the range")]
    CutShort,
    #[error("it answered that the object is archived")]
    Archived,
    #[error("it answered 503 SlowDown or 429")]
    Throttled,
    #[error("it fell silent")]
    Silent,
    /// The store won't do this, or answers in a way that S3 doesn't.
    #[error("{0}")]
    Refused(String),
    /// The objects are hidden, but their bytes are still there.
    #[error(
        "the bucket is versioned, and keeps what is deleted unless the key has s3:ListBucketVersions and \
         s3:DeleteObjectVersion, and no object lock holds it: {0}"
    )]
    VersionsStay(String),
    #[error("it was not sent, since nothing is deleted while the catalog is away")]
    Withheld,
    #[error("the store is not yet known to be the cluster's")]
    Unproven,
    /// The store or the way to it is out of order.
    #[error("{0}")]
    Failed(String),
}

impl Fault {
    /// Whether the store has given its word, which another attempt would only repeat.
    pub fn is_answer(&self) -> bool {
        matches!(self, Self::Missing | Self::CutShort | Self::Archived)
    }

    /// Whether the store serves this client, if not just now.
    pub fn is_in_reach(&self) -> bool {
        self.is_answer() || matches!(self, Self::Throttled | Self::VersionsStay(_))
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<&Fault> for Error {
    fn from(fault: &Fault) -> Self {
        match fault {
            Fault::Missing => Self::Missing,
            Fault::CutShort => Self::CutShort,
            Fault::Archived => Self::Archived,
            Fault::Throttled => Self::Throttled,
            Fault::Silent
            | Fault::Withheld
            | Fault::Unproven
            | Fault::Refused(_)
            | Fault::VersionsStay(_)
            | Fault::Failed(_) => Self::Unavailable,
        }
    }
}

/// The store's receipt for one part of a multipart upload.
#[derive(Clone, Debug)]
pub struct Part {
    pub(crate) tag: String,
    pub(crate) length: u64,
}

/// Where a page of a listing starts.
#[derive(Clone)]
pub(crate) enum Cursor {
    Start,
    After(String),
    /// On this endpoint, at its token or else at its start.
    Next {
        shard: usize,
        token: Option<String>,
    },
}

pub(crate) struct Page {
    /// Each with its length, if the store gave that.
    pub keys: Vec<(String, Option<u64>)>,
    pub next: Option<Cursor>,
}

/// What a write sends, with room for the hashes that all its attempts share.
#[derive(Default)]
pub(crate) struct Payload {
    pub pieces: Vec<Bytes>,
    pub md5: OnceCell<Vec<u8>>,
    pub sha256: OnceCell<Vec<u8>>,
    /// Grows as its bytes leave for the first time.
    pub sent: Arc<AtomicU64>,
    /// How far any attempt has come.
    pub furthest: Arc<AtomicU64>,
    /// Calls for a second copy beside the first.
    pub overdue: Notify,
}

impl Payload {
    pub fn new(pieces: Vec<Bytes>) -> Self {
        Self { pieces, ..Self::default() }
    }

    pub fn length(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len() as u64).sum()
    }
}

/// An attempt fails once it has made no progress for `patience`.
#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// By its latest answer.
    fn clock(&self) -> Option<crate::clock::Reading> {
        Some(crate::clock::Reading::of(None))
    }

    /// Returns as soon as the answer begins.
    async fn get(&self, key: &str, range: Option<Range<u64>>, patience: Duration) -> Attempt<Box<dyn Body>>;
    async fn length(&self, key: &str, patience: Duration) -> Attempt<u64>;
    async fn put(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()>;
    async fn put_if_absent(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()>;
    async fn create_multipart(&self, key: &str, patience: Duration) -> Attempt<String>;
    async fn put_part(
        &self,
        key: &str,
        upload: &str,
        index: usize,
        payload: &Payload,
        patience: Duration,
    ) -> Attempt<Part>;
    async fn complete_multipart(
        &self,
        key: &str,
        upload: &str,
        parts: &[Part],
        patience: Duration,
    ) -> Attempt<()>;
    async fn abort_multipart(&self, key: &str, upload: &str, patience: Duration) -> Attempt<()>;
    async fn copy(&self, from: &str, to: &str, patience: Duration) -> Attempt<()>;
    async fn list(&self, prefix: &str, cursor: &Cursor, patience: Duration) -> Attempt<Page>;
    /// At most 1,000 keys.
    async fn delete(&self, keys: &[String], patience: Duration) -> Attempt<()>;

    /// The keys under a prefix that have been deleted, and may have left versions.
    async fn hidden(&self, _prefix: &str, _patience: Duration) -> Attempt<Vec<String>> {
        Ok(Vec::new())
    }
}

/// An object's bytes, still to be received. Dropping it costs its connection.
#[async_trait]
pub(crate) trait Body: Send {
    /// That of the whole object, if the answer says.
    fn object_length(&self) -> Option<u64> {
        None
    }

    /// What arrived before a failure or a cancellation stays in `bytes`. If they take time, `arrived` counts them.
    async fn append_to(self: Box<Self>, bytes: &mut Vec<u8>, arrived: &AtomicUsize) -> Attempt<()>;
    /// Throws the bytes away, and keeps the connection if that is worth receiving them.
    async fn discard(self: Box<Self>);
}
