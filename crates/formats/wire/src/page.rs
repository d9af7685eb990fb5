//! Requests to page servers. They know pages and byte ranges, never SQLite.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{
    Clue, DatabaseId, HeadRef, Loans, PageNo, PageSize, PinId, Position, ReadClass, Reads, Timestamp, Trace,
};

use crate::Notice;
use crate::callers::{Callers, callers};
use crate::row::{History, Row};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PageError {
    /// Read the row again, and ask the page server that it names.
    #[error("the page server does not hold this database")]
    NotHere,
    #[error("position {floor} is the oldest that is kept")]
    TooOld { floor: Position },
    /// Try again: the store or the log isn't answering.
    #[error("{0}")]
    Unavailable(String),
    /// Stored data fails its checks. The text names the object.
    #[error("{0}")]
    Damaged(String),
    #[error("the object store fails every request")]
    StoreDown,
}

/// Starts fetching a waking database's head, before the catalog has recorded the wake. Its stream has one reply or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub row: Row,
    /// Reply when the fetch has ended, if that is soon.
    pub wants_answer: bool,
}

impl Prepare {
    /// By then the sender has gone ahead anyway.
    pub const ANSWER_WITHIN: Duration = Duration::from_millis(100);
}

/// Asks a server to serve reads of a database that it hasn't been assigned, since the catalog is silent and can't assign it.
/// It uploads and deletes nothing for such a *guest*. The answer says whether it was serving the database already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandIn(pub Row);

/// What a waking database's first request seeks, so that its signposts are read beside its head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clues {
    pub database: DatabaseId,
    pub team: Option<String>,
    pub head: HeadRef,
    pub clues: Vec<Clue>,
    pub page_size: PageSize,
    /// It reads no table, as a client's first statements on a new connection don't. A session is likely to follow.
    pub is_preamble: bool,
}

impl Notice for Clues {
    const METHOD: u16 = 0x0320;
    const CALLERS: Callers = callers!([Compute]);
}

/// What a wake's statements have read. The first of these says that the wake may be a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trail {
    pub database: DatabaseId,
    pub statements: Vec<Reads>,
}

impl Notice for Trail {
    const METHOD: u16 = 0x0321;
    const CALLERS: Callers = callers!([Compute]);
}

/// The playbook in a head's hot set, which says which of its database's queries follow which.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPlaybook {
    pub database: DatabaseId,
    pub team: Option<String>,
    pub head: HeadRef,
}

/// What a waking database's playbook foresees, by which its server tells whether a warm-up would save rounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chains {
    pub database: DatabaseId,
    pub team: Option<String>,
    pub head: HeadRef,
    pub page_size: PageSize,
    /// Each has the roots of trees that a page reads one after another.
    pub chains: Vec<Vec<PageNo>>,
}

impl Chains {
    /// How many there may be, and how many trees each may have.
    pub const LIMITS: (usize, usize) = (48, 32);
}

impl Notice for Chains {
    const METHOD: u16 = 0x032d;
    const CALLERS: Callers = callers!([Compute]);
}

/// The playbook for the next hot set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Learned {
    pub database: DatabaseId,
    pub playbook: Bytes,
}

impl Notice for Learned {
    const METHOD: u16 = 0x032b;
    const CALLERS: Callers = callers!([Compute]);
}

/// A wake that may have something to teach is about to be suspended at this position. Answers once what it taught is safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndWake {
    /// What is left of its trail.
    pub trail: Trail,
    pub position: Position,
}

/// Reads pages, each at a committed position. The server waits until it has applied that much.
///
/// The replies are streamed. Each page is in exactly one, unless an error ends them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPages {
    pub database: DatabaseId,
    /// That of the positions. A server that has another answers `NotHere`.
    pub history: History,
    pub pages: Vec<(PageNo, Position)>,
    /// No page asked for changes between its own position and this one, so the server may read it anywhere in
    /// between, and needs no history for a page that last changed long ago. It must be committed: a later
    /// term may put other changes at a position that isn't.
    pub unchanged_until: Position,
    pub class: ReadClass,
    /// The server gives up once no page has become ready for this long.
    pub patience: Duration,
    /// With one page: what leads on from it, for the server's [`tidewell_core::Guide`]. Any route, even an empty
    /// one, also leads along a chain of overflow pages. But see [`Self::wants_groups`].
    pub route: Option<Bytes>,
}

impl ReadPages {
    /// An empty route in a class that blocks no statement says that the reader will go on to the rest of each page's group.
    /// Earlier releases read whole groups anyway.
    pub fn wants_groups(&self) -> bool {
        !self.class.blocks_a_statement() && self.route.as_ref().is_some_and(Bytes::is_empty)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pages {
    pub database: DatabaseId,
    pub pages: Vec<(PageNo, Position, Bytes)>,
    /// Pages that weren't asked for, each with the committed position at which it was read.
    pub onward: Vec<(PageNo, Position, Bytes)>,
    pub doubt: Doubt,
}

/// Whether a cache may have the only copy of some of a database's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    None,
    /// The server lacks the store's word on an object that it has read from, so a compute asks [`Vouch`].
    Unchecked,
    /// The store has lost an object, so no commit goes on without an answer to that.
    Loss,
}

/// Answers once the store is known to have the objects from which the server has read a database's pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch(pub DatabaseId);

impl Vouch {
    /// How long the store's word on an object counts for commits.
    pub const WORD_TIME: Duration = Duration::from_secs(15 * 60);
}

/// The same for a commit that has every page, and so needs only the heads and the records through which it is found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VouchForHeads(pub DatabaseId);

/// Answers once the blocks under the commits up to an uploaded position have been read from the store, with the suspects that
/// the database has then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckCommits {
    pub database: DatabaseId,
    pub position: Position,
}

/// A page server has found that the store has lost or garbled one object of this database, which branches may share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundDamage {
    pub owner: DatabaseId,
    pub suspects: std::collections::BTreeSet<tidewell_core::Suspect>,
}

impl Notice for FoundDamage {
    const METHOD: u16 = 0x0377;
    const CALLERS: Callers = callers!([Page]);
}

/// The page count at a position, which a take-over and a replica start from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Describe {
    pub database: DatabaseId,
    pub history: History,
    pub position: Position,
}

/// The same for the pinned target of a restore, once the server has found that it could upload that restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RehearseRestore {
    pub target: Describe,
    /// The restore's own. No other restore may go by this rehearsal, since the store can be damaged in between.
    pub pin: PinId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Rehearsed {
    Whole(Description),
    /// Ask again. A rehearsal that has failed starts again from 0.
    SoFar {
        reads: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    pub page_count: u32,
    pub timestamp: Timestamp,
}

/// The newest position that the server has applied, which a replica starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Newest {
    pub database: DatabaseId,
    pub history: History,
    /// A committed position, which the server waits for.
    pub at_least: Position,
}

/// Uploads everything up to a committed position, and answers with a row whose head covers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Flush {
    pub database: DatabaseId,
    pub position: Position,
}

/// Asks what the commits after `from`, up to the committed position `to`, show of a client's stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceStream {
    pub database: DatabaseId,
    pub history: History,
    pub stream: u64,
    pub from: Position,
    pub to: Position,
}

/// Has the log nodes asked afresh whether all lack the commit at `position`, which follows the head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsLost {
    pub database: DatabaseId,
    pub history: History,
    pub position: Position,
}

/// Asks whether a checkpoint or a survey of this database is under way and not stuck. Either can take minutes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsWorking(pub DatabaseId);

/// The last position that a head has at or before a time, if its history reaches that far. Any server can answer,
/// and the one that wrote the head needs no read of the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTime {
    pub database: DatabaseId,
    pub head: HeadRef,
    pub time: Timestamp,
}

/// Stores the first head of `child`, a branch at a pinned position. Both heads stay cached, so the catalog must know of this server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    pub database: DatabaseId,
    pub team: Option<String>,
    pub head: HeadRef,
    pub position: Position,
    pub child: DatabaseId,
}

/// A log node is short of room, and these databases hold the most of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadSoon(pub Vec<DatabaseId>);

impl Notice for UploadSoon {
    const METHOD: u16 = 0x0302;
    const CALLERS: Callers = callers!([Log]);
}

/// Tells a page server or a compute to drop all that it has cached of an idle database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evict(pub DatabaseId);

/// From a gateway: how many more wakes would get their pages in good time, in all and for each of these teams.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoomForWakes(pub Vec<Option<String>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WakeRoom {
    pub all: u64,
    pub by_team: Vec<u64>,
}

crate::calls! {
    0x0330: RoomForWakes => WakeRoom, from [Gateway];
    0x032c: Vouch => Result<(), PageError>, from [Compute];
    0x0375: VouchForHeads => Result<(), PageError>, from [Compute];
    0x0376: CheckCommits => Result<Vec<tidewell_core::Suspect>, PageError>, from [Gateway];
    0x0322: EndWake => (), from [Compute];
    0x032a: ReadPlaybook => Bytes, from [Compute];
    0x0300: Prepare => (), from [Compute];
    0x0303: ReadPages => Result<Pages, PageError>, from [Gateway, Compute];
    0x0304: Describe => Result<Description, PageError>, from [Gateway, Compute];
    0x0312: RehearseRestore => Result<Rehearsed, PageError>, from [Compute];
    0x0305: Flush => Result<Row, PageError>, from [Gateway, Catalog];
    0x0306: Newest => Result<(Position, Description), PageError>, from [Gateway, Compute];
    0x0309: IsWorking => bool, from [Gateway];
    0x0313: IsLost => Result<bool, PageError>, from [Gateway];
    0x0367: TraceStream => Result<Trace, PageError>, from [Compute];
    0x0368: StandIn => Result<bool, PageError>, from [Compute];
    0x0310: FindTime => Result<Option<Position>, PageError>, from [Gateway];
    0x0311: Branch => Result<(HeadRef, Loans), PageError>, from [Gateway];
    0x0004: Evict => (), from [Catalog];
}
