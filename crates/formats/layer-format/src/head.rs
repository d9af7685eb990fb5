//! A head: the one object that the catalog names, and the way into everything else.
//!
//! ```text
//! | sealed pieces: a snapshot, chunks of records | root | root's length: u32 | ledger |
//! |<-------------------- what the catalog's reference covers -------------->|
//! ```
//!
//! A snapshot is its manifest, after any parts that it has.
//!
//! A *settled* head holds its snapshot and all its records itself, so one request opens it. While a database is
//! being written, a head holds only the newest records and points into earlier heads for the rest.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, PageSize, Position, Record, Signposts, Timestamp};

use crate::{Extent, ObjectId};

/// A position, with what is known of the database there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub position: Position,
    pub timestamp: Timestamp,
    pub page_count: u32,
}

impl Point {
    /// The point that the next record reaches. A new term's clock may be behind the last one's.
    pub fn then(self, record: &Record) -> Self {
        let timestamp = record.timestamp.max(self.timestamp);
        Self { position: record.position, timestamp, page_count: record.page_count }
    }
}

/// A snapshot and the records that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub start: Point,
    /// Absent for the empty database.
    pub snapshot: Option<Extent>,
    /// Each chunk, with its last record's point.
    pub log: Vec<(Point, Extent)>,
}

impl Epoch {
    pub fn end(&self) -> Point {
        self.log.last().map_or(self.start, |&(point, _)| point)
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.snapshot.into_iter().chain(self.log.iter().map(|&(_, extent)| extent))
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.iter().map(|(_, extent)| u64::from(extent.length)).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Root {
    /// Who wrote it. A copy has its source's head, and none of the history that the ledger lists.
    pub author: DatabaseId,
    pub id: ObjectId,
    pub page_size: PageSize,
    pub epoch: Epoch,
    pub ledger_length: u32,
    pub signposts: Option<Signposts>,
    /// The snapshot's count of images, and what it was when the signposts were made.
    pub images: u64,
    pub images_surveyed: u64,
}

impl Format for Root {
    const NAME: &'static str = "head";
    const MAGIC: [u8; 4] = *b"TWhd";
    const VERSION: u16 = 2;
}
