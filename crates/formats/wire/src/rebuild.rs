//! What a catalog that is restarted or rebuilt and the other nodes ask of each other, and the wait for its backup.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Handle, PinId, Position, SegmentId, Term, Timestamp};

use crate::answer::Answer;
use crate::fleet::NodeInfo;
pub use crate::notes::Uploaded;
use crate::notes::{Note, Progress};
use crate::row::Row;

pub use crate::leaps::{
    FIRST_TIMED_EPOCH, LEAP, SALT_MAX, SERIALS_IN_AN_EPOCH, first_token_epoch, is_suspension, lineage,
    next_first_epoch, next_lineage, next_rebuild_number, revocable, timed_epoch,
};

/// A rebuild whose epochs follow the clock. A token with one of them names it, since a later recovery that knows nothing
/// of this one may read an earlier time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub first_epoch: u32,
    pub id: u64,
}

/// Asks for the recoveries that have led to this catalog, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRecoveries;

/// Seals every segment on a log node, so that no writer of the lost catalog's commits again, and lists them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealAll;

/// All that one log node has for a rebuild.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    pub node: NodeInfo,
    /// Its disk may not have been judged yet, and is old if the backup has a later stamp.
    pub stamp: Timestamp,
    pub segments: Vec<HeldSegment>,
    /// It found bad frames at its start that could be any segment's.
    pub has_nameless_damage: bool,
    pub notes: Vec<Note>,
}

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
    /// The records whose frames it found damaged or torn.
    pub unreadable: Vec<Position>,
    /// Of each record from the commit point on, each range's last and its first of each term, and each that has a need,
    /// with the one before that.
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
    pub need: Option<Need>,
}

/// What the store must have, for a record to be replayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// A large transaction's objects.
    Upload(PinId),
    /// The target of a restore.
    History(Position),
    /// The head that the database was created with, since its first record doesn't make all of its pages.
    FirstHead,
}

/// Asks a log node what a restarted catalog's rows must account for, once it has sealed these segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListWritten {
    pub seal: Vec<SegmentId>,
    /// Those to give stamps, if their records can be read.
    pub stamp: Vec<SegmentId>,
}

/// Asks a log node for its disk's stamp. It can't tell that the disk is old until the catalog serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDiskStamp;

/// Asks a page server for the version of each row that it remembers, which a restarted catalog's must have reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVersions;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub node: NodeInfo,
    /// Empty ones too.
    pub segments: Vec<HeldSegment>,
    /// Those that it has trimmed for, and that no backup is known to have.
    pub uploads: Vec<(DatabaseId, Uploaded)>,
}

/// Asks a catalog member for the options that name its store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameStore;

/// Asks one member whether its store holds a probe. Only the leader ever says no, since another may be the one astray.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckProbe(pub u128);

/// Asks a page server for the rows of the databases that it has. They may be newer than any backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRows;

/// Has a compute start again, if it is still this process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndEra(pub tidewell_core::Incarnation);

/// The catalog's era, which rises with each rebuild.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEra;

/// The [number](RebuildReport::number) of the latest rebuild, or 0. It is for what outlasts the catalog's and the log's disks,
/// since recoveries from copies of one bucket can have the same era.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRebuildNumber;

/// Answered once the store has the backup of every change so far and the log nodes have their notes of it, or with
/// `BackupStalled` or `NotesStalled` after some seconds.
///
/// `era` must have been read before the change that matters was made or seen. The answer is false if the catalog has
/// been rebuilt since, and so may never have had that change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitBackup {
    pub era: u64,
}

/// Asks how far the catalog and its backup have come, as indexes of Raft's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBackup;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BackupReach {
    pub era: u64,
    pub applied: u64,
    /// The store has every change up to here.
    pub saved: u64,
    /// What the store holds. It ends before `saved` if the rest was not worth a backup.
    pub stored: Progress,
}

/// Asks for the latest rebuild's report, and what is still held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRebuild;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildReport {
    /// No other recovery has [it](next_rebuild_number). Releases before 0.5.0 gave the era, which another may share.
    pub number: u64,
    pub at: Timestamp,
    /// What has become of earlier tokens. It is absent until an operator decides, and is never changed after that.
    pub tokens: Option<OldTokens>,
    /// The earliest end of a backup that wasn't proven whole, of this rebuild's and those whose hold it keeps.
    pub doubted_end: Option<Timestamp>,
    /// The first of them, if there are very many.
    pub lines: Vec<String>,
}

/// What waits for an operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub suspends_tokens: bool,
    pub keeps_objects: bool,
    /// Some of the databases that may be branches, and whose heads no rebuild could read. They may use any of those objects.
    pub orphans: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// That of the report.
    pub number: u64,
    pub tokens: Option<OldTokens>,
    pub allows_deletion: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OldTokens {
    Keep,
    Revoke,
}

crate::calls! {
    0x01b9: ReadRebuild => Answer<Option<(RebuildReport, Hold)>>, from [Gateway];
    0x01bd: ReadRecoveries => Answer<Vec<Recovery>>, from [Gateway];
    0x01be: ReadRebuildNumber => Answer<u64>, from [Page];
    0x01b8: ReadBackup => Answer<BackupReach>, from [Gateway, Compute, Log];
    0x0121: AwaitBackup => Answer<bool>, from [Gateway, Log, Page];
    0x012f: ReadEra => Answer<u64>, from any;
    0x01b0: NameStore => String, from [Gateway, Compute, Page, Catalog];
    0x01b1: CheckProbe => Option<bool>, from [Gateway, Compute, Page, Catalog];
    0x02e0: ListWritten => Written, from [Catalog];
    0x0290: ReadDiskStamp => Timestamp, from [Catalog];
    0x0203: SealAll => Result<Sealed, String>, from [Catalog];
    0x04f0: EndEra => (), from [Catalog];
    0x03f0: ListRows => Vec<Row>, from [Catalog];
    0x03f9: ListVersions => Vec<(DatabaseId, u64)>, from [Catalog];
}
