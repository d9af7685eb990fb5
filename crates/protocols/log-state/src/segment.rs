//! What a log node keeps in memory for a segment and for a database.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewell_core::{DatabaseId, Handle, Position, SegmentId, Term};
use tidewell_wire::rebuild::Uploaded;

use crate::admission::Credit;
use crate::index::Index;

/// Where replies go.
#[derive(Clone, PartialEq)]
pub(crate) struct Address<P> {
    pub peer: P,
    pub tag: u64,
}

pub(crate) struct Segment<P> {
    pub database: DatabaseId,
    pub term: Term,
    /// Absent if this process didn't open the segment, or has since lost a record of it.
    pub grant: Option<Grant<P>>,
    pub records: Index,
    /// The highest commit point heard.
    pub commit: Position,
    /// The row shows it closed.
    pub closed: bool,
    /// Records that it found damaged or torn, and that may still be needed.
    pub unreadable: Vec<Position>,
    /// Positions of a closed segment that the catalog counts on it for, while it lacks some of them.
    pub due: Option<RangeInclusive<Position>>,
    /// Its row lists it no longer, or not yet, so nobody counts on what it lacks.
    pub is_excused: bool,
    /// Its writer has given it up. This counts the reads of its row since then, and since a catalog last listed all segments.
    pub given_up: Option<u8>,
    /// When it was made, or its writer last spoke.
    pub heard_at: Duration,
    /// Readers that wait for the commit point to rise.
    pub waiters: Vec<Waiter<P>>,
}

/// A handle, and the appends taken under it.
pub(crate) struct Grant<P> {
    pub handle: Handle,
    pub sealed: bool,
    pub writer: Address<P>,
    pub next: Position,
    pub synced: Position,
    pub recovering_to: Option<Position>,
    /// Record bytes accepted and not yet synced.
    pub unsynced_bytes: u64,
    /// The part of those that no batch has taken yet. Absent if there is no such append.
    pub queued_bytes: Option<u64>,
    pub want: Option<Want>,
}

/// An allowance that the writer waits for.
#[derive(Clone, Copy)]
pub(crate) struct Want {
    pub bytes: u64,
    pub expires: Duration,
    pub granted: bool,
}

pub(crate) struct Waiter<P> {
    pub reader: Address<P>,
    pub from: Position,
    pub bytes_max: u32,
    pub nonce: u64,
    pub deadline: Duration,
}

impl<P> Segment<P> {
    pub fn is_open(&self) -> bool {
        self.grant.as_ref().is_some_and(|grant| !grant.sealed)
    }
}

/// Exists only while the node has a segment of the database.
pub(crate) struct Database {
    pub segments: Vec<SegmentId>,
    pub live_bytes: u64,
    /// The latest upload heard of.
    pub uploaded: Uploaded,
    /// The latest lineage that a rebuild has sealed, until the row is next read.
    pub sealed_lineage: Option<u64>,
    pub credit: Credit,
    /// When the catalog was last asked about it, or a page server last sent its news.
    pub checked_at: Duration,
    /// Polls since then, which lengthen the wait for the next.
    pub polls: u32,
}
