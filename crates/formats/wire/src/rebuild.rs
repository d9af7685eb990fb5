//! What a catalog that is being rebuilt asks of log nodes and page servers, and the wait for its backup.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Handle, Position, SegmentId, Term, Timestamp};

use crate::catalog::Answer;
use crate::fleet::NodeInfo;
use crate::row::Row;

/// A rebuild raises terms and generations by this much, which is far more than a row can have had since its backup.
pub const LEAP: u64 = 1 << 24;

/// Seals every segment on a log node, so that no writer of the lost catalog's commits again, and lists them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealAll;

/// What one log node has of a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSegment {
    pub database: DatabaseId,
    pub id: SegmentId,
    pub term: Term,
    /// Absent unless the node's present process opened it.
    pub handle: Option<Handle>,
    /// The highest commit point that the node heard.
    pub commit: Position,
    pub held: Vec<RangeInclusive<Position>>,
    /// Of each record from the commit point on, and of each range's last.
    pub stamps: Vec<Stamp>,
}

/// The header of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub position: Position,
    /// Below its segment's if a take-over copied it there.
    pub term: Term,
    pub timestamp: Timestamp,
    pub page_count: u32,
}

/// Asks a page server for the rows of the databases that it has. They may be newer than any backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRows;

/// The catalog's era, which rises with each rebuild.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEra;

/// Answered once the store has the backup of every change so far, or `Unavailable` after some seconds.
///
/// `era` must have been read before the change that matters was made or seen. The answer is false if the catalog has
/// been rebuilt since, and so may never have had that change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitBackup {
    pub era: u64,
}

crate::calls! {
    0x0121: AwaitBackup => Answer<bool>;
    0x012f: ReadEra => Answer<u64>;
    0x0203: SealAll => Result<(NodeInfo, Vec<HeldSegment>), String>;
    0x03f0: ListRows => Vec<Row>;
}
