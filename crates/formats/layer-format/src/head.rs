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
use tidewell_core::{
    DatabaseId, Format, FormatError, PageSize, Position, Record, Signposts, Term, Timestamp,
};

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

    /// Without the chunks that a position doesn't need.
    #[must_use]
    pub fn through(&self, position: Position) -> Self {
        let (mut epoch, whole) =
            (self.clone(), self.log.partition_point(|(end, _)| end.position <= position));
        epoch.log.truncate(whole);
        if epoch.end().position < position {
            epoch.log.extend(self.log.get(whole));
        }
        epoch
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
    /// The term of its author's last commit, or 0 if there was none. A head of version 2 doesn't say, nor do its
    /// successors until the next commit.
    pub term: Option<Term>,
}

impl Root {
    /// The term of that database's last commit. A copy that still has its source's head has made none.
    pub fn term_of(&self, database: DatabaseId) -> Option<Term> {
        if self.author == database { self.term } else { Some(Term(0)) }
    }
}

impl Format for Root {
    const NAME: &'static str = "head";
    const MAGIC: [u8; 4] = *b"TWhd";
    const VERSION: u16 = 3;

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let root = match Self::payload(bytes) {
            Err(FormatError::Version(_, RootV2::VERSION)) => {
                postcard::from_bytes(&[RootV2::payload(bytes)?, NO_TERM].concat())
            }
            payload => postcard::from_bytes(payload?),
        };
        root.map_err(|_| FormatError::Malformed(Self::NAME))
    }
}

/// `None`, in postcard.
const NO_TERM: &[u8] = &[0];

/// The envelope of a root that ends before `term`.
#[derive(Serialize, Deserialize)]
struct RootV2;

impl Format for RootV2 {
    const NAME: &'static str = Root::NAME;
    const MAGIC: [u8; 4] = Root::MAGIC;
    const VERSION: u16 = 2;
}

#[cfg(test)]
mod tests {
    use tidewell_core::checksum;

    use super::*;

    #[test]
    fn a_root_of_version_2_has_no_term() {
        let stored = |version: u8, term: &[u8]| {
            let payload =
                [&1_u128.to_le_bytes()[..], &[2, 3, 0x80, 0x20, 4, 5, 6, 0, 0, 7, 0, 8, 9], term].concat();
            let bytes = [b"TWhd", &[version, 0, payload.len() as u8, 0, 0, 0][..], &payload].concat();
            [&bytes[..], &checksum(&bytes).to_le_bytes()].concat()
        };
        let root = Root::decode(&stored(2, &[])).unwrap();
        assert_eq!((root.epoch.end().position, root.images_surveyed, root.term), (Position(4), 9, None));
        assert_eq!(Root { term: Some(Term(10)), ..root }.encode(), stored(3, &[1, 10]));
        let root = Root::decode(&stored(3, &[1, 10])).unwrap();
        assert_eq!([1, 2].map(|id| root.term_of(DatabaseId(id))), [Some(Term(10)), Some(Term(0))]);
    }
}
