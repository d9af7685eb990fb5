//! Everything that can happen to a node: a message from another, or a timer of its own.

use tidewell_catalog_state::Op;
use tidewell_core::{DatabaseId, Incarnation, NodeName, Position, SegmentId, Timestamp};
use tidewell_log_state::StampTask;
use tidewell_wire::catalog::{Applied, Command, Switch};
use tidewell_wire::fleet::{FleetUpdate, FleetVersion, NodeInfo};
use tidewell_wire::log::{CopySegment, FromLog, Reply, Request, ToLog};
use tidewell_wire::rebuild::Uploaded;
use tidewell_wire::row::{Process, Row};

#[derive(Clone, Debug)]
pub enum Message {
    ToLog(ToLog),
    FromLog(FromLog),
    Trim(DatabaseId, Uploaded),
    Copy(Box<CopySegment>),
    Copied(DatabaseId, SegmentId, Process),
    LinkDown(NodeName),

    /// A call to the catalog, and its answer.
    Ask(Call, Question),
    Answer(Call, Box<Answer>),
    Heartbeat(Box<NodeInfo>, FleetVersion),
    /// Answers a heartbeat of this process.
    Fleet(Incarnation, FleetUpdate),
    Row(Box<Row>),
    /// Wake the database or take it over, or else check on its log nodes. Names the page server to use.
    Recover(Box<Row>, NodeName),
    /// A primary's row and its suspend, for its heir.
    Inherit(Box<Row>, Box<Switch>),
    Abandoned(DatabaseId),
    /// A log node asks whether it is healthy. Only a yes is answered.
    AskHealth(Process),
    Healthy(Incarnation),
    StartReplica(Box<Row>, NodeName),
    Upload(DatabaseId),

    /// The tasks of a process's stamps that need the catalog. The answer has the stamp that it records.
    Stamp(Incarnation, StampTask),
    Stamped(Incarnation, StampTask, Timestamp),

    Beat,
    /// The node's periodic work.
    Tick,
    /// The deadline of the state machine with this tag.
    Alarm(u64),
    /// The next request of the client of the primary with this tag.
    Client(u64),
    /// A writer may roll over as a precaution.
    Turn(u64),
    /// A witness has synced a writer's receipt.
    Witnessed(u64, SegmentId, Position),
    /// The witnesses answer a take-over.
    Attested(u64, Position),
    Synced,
    /// A log node has written its stamp or its label.
    StampSynced(StampTask),
    StampAgain,
}

impl Message {
    pub fn record_bytes(&self) -> usize {
        match self {
            Self::ToLog(ToLog { request: Request::Append { records, .. }, .. })
            | Self::FromLog(FromLog { reply: Reply::Records { records, .. }, .. }) => {
                records.iter().map(|record| record.len()).sum()
            }
            _ => 0,
        }
    }
}

/// Says who asked the catalog, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    pub id: u64,
    pub database: DatabaseId,
    pub asker: Asker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Host,
    Proposer { tag: u64, ticket: u64 },
    Reader { tag: u64, ticket: u64 },
}

#[derive(Clone, Debug)]
pub enum Question {
    Apply(Box<Op>),
    ReadRow,
}

impl Question {
    pub fn apply(command: Command) -> Self {
        Self::Apply(Box::new(command.into()))
    }
}

pub type Answer = tidewell_wire::catalog::Answer<Applied>;
