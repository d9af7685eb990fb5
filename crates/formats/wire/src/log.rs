//! What writers and readers say to log nodes, and what they hear back.
//!
//! Both directions are notices, which may be lost, repeated or late. The sender picks a tag, and the node's
//! replies carry it back on the connection that last spoke for that tag.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{
    DatabaseId, DiskId, Generation, Handle, Incarnation, NodeName, Position, SegmentId, Term, Timestamp,
};

use crate::Notice;
use crate::answer::Answer;
use crate::callers::{Callers, callers};
use crate::notes::Uploaded;
use crate::row::{Row, Segment};

/// How long a log node heeds a [`Request::Hurry`].
pub const HURRY_LASTS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToLog {
    pub tag: u64,
    pub segment: SegmentId,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Opened`. A repeat gets the same handle and changes nothing, even after a seal.
    /// A segment opened for a take-over may draw on the node's reserve until it holds `recovering_to`.
    Open { database: DatabaseId, term: Term, first: Position, recovering_to: Option<Position> },
    /// Consecutive records from `position` on. Answered by `Synced` once they are on disk (a repeat too), or by
    /// `Behind`, `Busy` or `Rejected`.
    Append { handle: Handle, position: Position, commit: Position, records: Vec<Bytes> },
    /// Asks after the append at `position`. Answered as a repeat of it would be, or by `Behind` if it never came.
    Probe { handle: Handle, position: Position },
    /// Announces the commit point. No answer.
    Commit { handle: Handle, commit: Position },
    /// Answered by `Confirmed` or `Rejected`, without waiting for the disk.
    Confirm { handle: Handle, nonce: u64 },
    /// The writer waits for an allowance of `bytes`. Answered by `Synced` at once, and again when it is granted.
    Want { handle: Handle, bytes: u64 },
    /// The writer's commits lack their third copy, so the node should stamp its disk more often for a while. No answer.
    Hurry,
    /// The row shows the segment closed at `end`, or will never list it (no `end`). No answer.
    Closed { end: Option<Position> },
    /// Ends all appends and confirmations for the segment. Answered by `Sealed`.
    Seal { handle: Handle, nonce: u64 },
    /// Answered by `Records`: consecutive ones from `from`, at least one if it can, and then up to `bytes_max`.
    Read { from: Position, until: Until, bytes_max: u32, nonce: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// Up to here, whatever the commit point: a closed segment's end, or a take-over's. Answered at once.
    End(Position),
    /// Up to the segment's commit point. If that is below `from` and the handle is open, the node waits for it
    /// to rise, for up to `wait_ms`.
    Committed { wait_ms: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromLog {
    pub tag: u64,
    pub segment: SegmentId,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Opened {
        handle: Handle,
        disk: DiskId,
        incarnation: Incarnation,
        allowance_bytes: u64,
        record_bytes_max: u64,
    },
    /// Every position up to `synced` is on disk. The writer may have `allowance_bytes` uncommitted.
    /// The node also sends this unasked, to raise an allowance that it had cut.
    Synced {
        synced: Position,
        allowance_bytes: u64,
    },
    /// An append skipped ahead, and was dropped. The node takes `next` next.
    Behind {
        next: Position,
    },
    /// The append at `next` was dropped for lack of room. Send it again later.
    Busy {
        next: Position,
    },
    /// Comes with `Busy`, or with the answer to a `Want` that has to wait, if something else has taken the node's disk
    /// or a sync is overdue. Uploads may never cure that, so the writer goes by its other two nodes, and soon leaves
    /// this one. It also comes before `Opened`, and the writer then prefers another.
    Cramped,
    /// The handle is sealed or unknown, for good.
    Rejected,
    Confirmed {
        nonce: u64,
    },
    Sealed {
        nonce: u64,
        answer: SealAnswer,
    },
    /// No records proves nothing: another node may have them.
    Records {
        nonce: u64,
        from: Position,
        records: Vec<Bytes>,
    },
    /// Sent to the writer unasked: a reader waits here for the commit point to reach `position`. Only a hint.
    Awaited {
        position: Position,
    },
}

/// Covers every append that the node has accepted, synced or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealAnswer {
    /// The handle is from the node's present process, which has not forgotten the segment.
    pub trusted: bool,
    pub disk: DiskId,
    pub held: Vec<RangeInclusive<Position>>,
    /// The part of `held` that is on its disk.
    pub synced: Vec<RangeInclusive<Position>>,
    /// Records whose frames it found damaged, or torn by a crash.
    pub unreadable: Vec<Position>,
    /// It also found such frames with no header left to say whose they were.
    pub has_nameless_damage: bool,
    /// The highest commit point that it heard.
    pub commit: Position,
}

impl Notice for ToLog {
    const METHOD: u16 = 0x0200;
    const CALLERS: Callers = callers!([Compute, Log, Page, Catalog]);

    #[inline]
    fn callers(&self) -> Callers {
        match self.request {
            Request::Open { .. }
            | Request::Append { .. }
            | Request::Probe { .. }
            | Request::Commit { .. }
            | Request::Confirm { .. }
            | Request::Want { .. }
            | Request::Hurry => callers!([Compute]),
            Request::Closed { .. } => callers!([Compute, Catalog]),
            // A follower that searches for a lost record asks so what each node holds.
            Request::Seal { .. } => callers!([Compute, Page, Catalog]),
            Request::Read { .. } => callers!([Compute, Log, Page]),
        }
    }

    fn flow(&self) -> u64 {
        self.tag
    }
}

impl Notice for FromLog {
    const METHOD: u16 = 0x0003;
    const CALLERS: Callers = callers!([Log]);

    fn flow(&self) -> u64 {
        self.tag
    }
}

/// Uploaded positions that the catalog has recorded. A page server sends them after each head swap, to every
/// holder of the segments that the row had before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trim(pub Vec<(DatabaseId, Uploaded)>);

impl Notice for Trim {
    const METHOD: u16 = 0x0201;
    const CALLERS: Callers = callers!([Page]);
}

/// Asks a log node to hold a closed segment's records above `uploaded`, fetching what it lacks from the holders.
/// It answers once they are all checked and synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopySegment {
    pub database: DatabaseId,
    pub segment: Segment,
    pub uploaded: Position,
}

/// Reads rows for a log node, linearizably. A deleted database's is a tombstone even once it has been dropped, so one that
/// is absent was never known to this catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollRows(pub Vec<DatabaseId>);

/// From a take-over that can't trust its disks, and is sure of the log only up to `end`: how far has the page server
/// followed it? If further, the server uploads what it has. It gives no position if its row has another generation or a
/// later term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFollowed {
    pub database: DatabaseId,
    pub term: Term,
    pub generation: Generation,
    pub end: Position,
}

/// Has a page server keep a compute's receipts too. The answer says whether it has synced them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepReceipts {
    /// Each is a segment, with its database and its commit point.
    pub receipts: Vec<(SegmentId, (DatabaseId, Position))>,
    /// How far all three members have synced these segments.
    pub caught_up: Vec<(SegmentId, Position)>,
}

/// Asks a compute which of these segments its writer of that term has left or given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLeft(pub Vec<(DatabaseId, Term, SegmentId)>);

/// Asks a compute or a page server for the receipts that it has of these segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReceipts(pub Vec<SegmentId>);

/// Asks the catalog how the segments that a node has receipts for have ended, linearizably.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEndings(pub Vec<(DatabaseId, SegmentId)>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Open,
    Blind(BlindEnd),
    /// It was closed by someone who knew all its commits, or the row has yet to list it.
    Other,
}

/// A take-over has ended a segment at `end`, though it could trust at most one of its `nodes`. The catalog stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindEnd {
    pub end: Position,
    pub nodes: Vec<NodeName>,
}

/// Has the catalog record where blind take-overs of an earlier release have ended segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordEnds(pub Vec<(DatabaseId, SegmentId, BlindEnd)>);

/// Reads the latest stamp that the catalog has of a log disk, linearizably. It is zero if there is none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStamp(pub DiskId);

/// Has the catalog record a stamp that a log disk has synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordStamp {
    pub disk: DiskId,
    pub stamp: Timestamp,
    /// It was made at the tick at which every busy log node makes one, so it may wait a moment for theirs.
    pub is_on_tick: bool,
}

/// Has the catalog use up the terms of these wakes, unless they have been recorded. Needs version 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndWakes(pub Vec<(DatabaseId, Term)>);

crate::calls! {
    0x0190: EndWakes => Answer<()>, from [Log];
    0x012a: ReadStamp => Answer<Timestamp>, from [Log];
    0x012b: RecordStamp => Answer<()>, from [Log];
    0x012c: ReadEndings => Answer<Vec<Ending>>, from [Compute, Page];
    0x012d: RecordEnds => Answer<()>, from [Compute, Page];
    0x0203: ReadFollowed => Option<Position>, from [Compute];
    0x0390: KeepReceipts => bool, from [Compute];
    0x04d7: ListLeft => Vec<SegmentId>, from [Log];
    0x0391: ReadReceipts => Vec<(SegmentId, Position)>, from [Compute];
    0x0120: PollRows => Answer<Vec<Option<Row>>>, from [Compute, Log, Page];
    0x0202: CopySegment => Result<(), String>, from [Catalog];
}
