//! Requests to computes. The gateway forwards Hrana's JSON bodies without parsing them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::activity::{RequestId, Spent};
use tidewell_core::{DatabaseId, Generation, HeadRef, Position, Signposts, Term, Timestamp};
use tidewell_hrana::Manner;

use crate::catalog::Placement;
use crate::row::{History, Row};

/// A database on one compute, and how to bring it there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    pub database: DatabaseId,
    pub replica: bool,
    /// Fresh from the catalog: wake it or take it over if need be. Without one, a compute that doesn't hold the
    /// database answers `NotHere`. So does a primary, if the row has no owner and it isn't the writer of the next term.
    pub placement: Option<Box<Placement>>,
    /// The name that a client's request came by, and when the database got it. If it has had another since, or has
    /// given this one up for a while, the answer is `NotHere`.
    pub name: Option<(String, Timestamp)>,
}

impl Target {
    /// The database that `placement` is for, under the name that it had then.
    pub fn placed(placement: Placement, replica: bool) -> Self {
        let (database, name) = (placement.row.id, Some((placement.row.name.clone(), placement.naming.at)));
        Self { database, replica, placement: Some(Box::new(placement)), name }
    }

    /// A database that is awake there, under whatever name.
    pub fn awake(database: DatabaseId, replica: bool) -> Self {
        Self { database, replica, placement: None, name: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endpoint {
    Pipeline,
    Cursor,
}

/// What can end the token that a request came with. The compute holds the request to it until the last answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Token {
    Admin,
    /// It is revoked if its epoch is below the team's, or by its [serial](crate::keyring). Neither needs looking up
    /// before `good_until`. `mark` tells it from other tokens, and is 0 for one from 3674eee or before.
    Team {
        name: String,
        id: u64,
        epoch: u32,
        good_until: Timestamp,
        serial: Option<u64>,
        expires: Option<Timestamp>,
        mark: u64,
        /// The named token that made it, with which it ends.
        maker: Option<Box<Token>>,
    },
    /// It is revoked if its epoch is below the row's.
    Database {
        epoch: u32,
        expires: Option<Timestamp>,
        mark: u64,
        maker: Option<Box<Token>>,
    },
}

impl Token {
    pub fn maker(&self) -> Option<&Self> {
        match self {
            Self::Admin => None,
            Self::Team { maker, .. } | Self::Database { maker, .. } => maker.as_deref(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sql {
    /// Random, and the same in every copy of a request. It names the request in [`Abandon`], and in its commits' records.
    pub id: u64,
    pub request: RequestId,
    pub target: Target,
    pub endpoint: Endpoint,
    pub manner: Manner,
    pub body: Bytes,
    /// The token allows no writes.
    pub read_only: bool,
    pub token: Token,
    /// An earlier copy went unanswered: run this one only if every statement is read-only, or as [`SqlOnce`] allows.
    pub resent: bool,
    pub min_position: Option<Position>,
}

/// Where a gateway takes a database's log to stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standpoint {
    pub history: History,
    pub term: Term,
    /// A committed position of that history.
    pub seen: Position,
}

/// A request that can be sent again, if its compute leaves it unanswered.
///
/// A first copy runs only in the standpoint's history, in no later term, and on top of `seen`. A copy that is `resent` has the standpoint of
/// the unanswered one. It may write if it finds a later term of that history, and no commit of the request after `seen`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SqlOnce {
    pub sql: Sql,
    pub standpoint: Option<Standpoint>,
    /// The client gets the answer in another form, whose bytes the gateway counts.
    pub is_translated: bool,
}

/// Nobody waits for the answer to the [`Sql`] with this id, so it may be stopped if it only reads. A [`Restore`]
/// with this id is given up, unless it has begun to commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Abandon(pub u64);

/// The whole body of a status-200 answer, or the next part of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SqlAnswer {
    pub position: Position,
    pub body: Bytes,
    /// Asks for the rest, with [`SqlMore`].
    pub more: Option<u64>,
    /// Empty until the request has run to its end.
    pub spent: Spent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SqlMore {
    pub token: u64,
    /// The client has gone.
    pub cancel: bool,
}

/// A failure of the whole request, sorted by the gateway's next move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ComputeError {
    /// Nothing committed. Ask the catalog again, and send it there.
    #[error("the compute does not hold this database")]
    NotHere,
    /// Nothing committed, and nothing will.
    #[error("{reason}")]
    Overloaded { reason: String },
    /// Nothing committed, and nothing will.
    #[error("{reason}")]
    Unavailable { reason: String },
    #[error("a commit was under way; it happened whole or not at all")]
    OutcomeUnknown,
    /// Nothing committed, and another try would end the same way. The text names the stored object.
    #[error("{0}")]
    Damaged(String),
    /// The request is at fault, and nothing ran.
    #[error("{message}")]
    Invalid { status: u16, code: String, message: String },
    /// Nothing committed, and nothing will. Holding the request is no use, since no other node can reach the store either.
    #[error("the object store is unavailable: it fails every request")]
    StoreDown,
    /// Nothing ran, since the primary has passed the request's standpoint. Send it again with this one.
    #[error("the database has begun another term")]
    Passed(Standpoint),
}

/// Reads an awake primary's confirmed state. It doesn't count as activity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspect(pub Target);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub position: Position,
    pub page_count: u32,
    pub claim: u64,
    /// The claim's total, part of which the catalog may already have.
    pub usage: crate::row::Usage,
}

/// From a replica to the primary: a position that covers every acknowledged commit, and a row that has every
/// revocation which has returned. It doesn't count as activity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch(pub DatabaseId);

/// Suspends a primary or a replica, and answers once the row no longer names this compute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspend(pub Target);

/// A [`Suspend`] that a user has asked for. A statement that has run for long fails, and isn't sent again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Halt(pub Target);

/// From the catalog's leader: take the database over unless it is already served here, move its open segment
/// off log nodes that have restarted, died or are draining, and suspend it if no client wants it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recover(pub Placement);

/// Commits a record that puts the database back to `position`, which must be uploaded. Answers with its position,
/// or with none if it has waited in vain for the store, and is not to be sent again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restore {
    pub id: u64,
    pub target: Target,
    pub position: Position,
    pub token: Token,
}

/// The code with which a point that the history doesn't hold is refused.
pub const OUTSIDE_HISTORY: &str = "OUTSIDE_HISTORY";

/// From the page server of `generation`: make and upload signposts for this head, if it has any use for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub database: DatabaseId,
    pub generation: Generation,
    pub head: HeadRef,
}

/// Is answered once the threads that run wakes have come to it, in this team's turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PingWakes(pub Option<String>);

/// Asks a compute for the oldest position at which it has a snapshot of the database, or may yet take one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOldestSnapshot(pub DatabaseId);

/// Asks a compute for the log nodes that may have commits which its writers wait for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAwaited;

crate::calls! {
    0x0490: ReadOldestSnapshot => Option<Position>, from [Page];
    0x0491: ListAwaited => Vec<tidewell_core::NodeName>, from [Catalog];
    0x0420: PingWakes => (), from [Gateway];
    0x0410: Survey => Result<Option<Signposts>, ComputeError>, from [Page];
    0x0400: Sql => Result<SqlAnswer, ComputeError>, from [Gateway];
    0x0407: SqlOnce => Result<SqlAnswer, ComputeError>, from [Gateway];
    0x0401: SqlMore => Result<SqlAnswer, ComputeError>, from [Gateway];
    0x0430: Abandon => (), from [Gateway];
    0x0402: Inspect => Result<Inspection, ComputeError>, from [Gateway, Catalog];
    0x0406: Vouch => Result<(Position, Row), ComputeError>, from [Compute];
    0x0403: Suspend => Result<(), ComputeError>, from [Catalog];
    0x0474: Halt => Result<(), ComputeError>, from [Gateway];
    0x0404: Recover => Result<(), ComputeError>, from [Log, Catalog];
    0x0405: Restore => Result<Option<Position>, ComputeError>, from [Gateway];
}
