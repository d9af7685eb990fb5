//! Commands that change the catalog, and linearizable reads of it. Only the leader answers.

mod answers;
mod arguments;
mod command;
mod guarded;
mod senders;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Generation, Lent, NodeName};

pub use self::answers::{Applied, Refusal};
pub use self::arguments::{Change, Loss, LostStream, Premises, Switch};
pub use self::command::{Command, Commands, KEYS_OFF_TOKENS_MAX};
pub use crate::answer::{Answer, CatalogError};
use crate::row::{Pin, Row};

/// Asks for the nodes under which databases are [noted](Command::NoteAbsentees).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAbsentees;

/// Reads rows by id, tombstones too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRows(pub Vec<DatabaseId>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPins(pub DatabaseId);

/// Reads a live row by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup(pub String);

/// Like [`Lookup`] for each name, but not confirmed with the quorum, so a leader that has just been replaced may answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peek(pub Vec<String>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub team: Option<String>,
    /// Of that team.
    pub group: Option<String>,
    pub prefix: String,
    pub after: Option<String>,
    pub limit: u32,
}

/// Reads a row by name, and says where its primary or a replica should run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    pub name: String,
    pub replica: bool,
    /// The gateway that asks. It treats any route as a guess, so a row that is found isn't confirmed with the quorum.
    pub gateway: Option<NodeName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub row: Row,
    /// For a primary, the owner if it is alive. Otherwise the compute that should wake it or take it over.
    pub compute: NodeName,
    /// The row's page server, or the one to use if it has none.
    pub page_server: NodeName,
    /// What is left of the team's quota of stored bytes, if it has one.
    pub storage_room: Option<u64>,
    pub naming: crate::names::Naming,
}

/// Like a replica's [`Route`], for one that is busy: names a compute that has no replica of it yet, if any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spread(pub String);

/// The leader sends each new version of a row to its page server and its computes, those that the change
/// removed too, until they answer. A restarted node, and every node under a new leader, gets all of its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowsChanged(pub Vec<Row>);

/// Has every node that may have a database cached drop it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictEverywhere(pub DatabaseId);

/// Asks which page server should store a new branch's first head, and then serve its first wake.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceBranch {
    pub database: DatabaseId,
    pub parent: DatabaseId,
}

/// Asks for each ancestor that a branch pins, and what it has listed of that one's objects, if it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBorrowed(pub DatabaseId);

pub type Borrowed = BTreeMap<DatabaseId, Option<Lent>>;

/// Asks what a tombstone must keep. The answer is `None` if nothing pins it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRemains(pub DatabaseId);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// Rises whenever `lent` may have changed.
    pub changes: u64,
    /// Absent if a pin's holder may read anything.
    pub lent: Option<Lent>,
}

/// From a compute whose reads are late: give the database another page server, if it still has that of `generation`.
/// Answered with the row, which may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeavePageServer {
    pub database: DatabaseId,
    pub generation: Generation,
}

/// Answered once a command has just committed, which a read doesn't show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowCommit;

crate::calls! {
    0x01bf: ShowCommit => Answer<()>, from [Compute];
    0x0128: LeavePageServer => Answer<Option<Row>>, from [Compute, Page];
    0x0160: PlaceBranch => Answer<Option<NodeName>>, from [Gateway];
    0x010e: ReadBorrowed => Answer<Borrowed>, from [Page];
    0x0175: ListAbsentees => Answer<Vec<NodeName>>, from [Page];
    0x010f: ReadRemains => Answer<Option<Remains>>, from [Page];
    0x0100: Command => Answer<Applied>, from any by Command::senders;
    0x0107: Commands => Answer<Vec<Applied>>, from [Gateway, Compute] by Commands::senders;
    0x0101: ReadRows => Answer<Vec<Option<Row>>>, from [Gateway, Compute, Page];
    0x0102: ReadPins => Answer<Vec<Pin>>, from [Gateway, Compute, Page];
    0x0103: Lookup => Answer<Option<Row>>, from [Gateway];
    0x0104: List => Answer<Vec<Row>>, from [Gateway];
    0x0105: Route => Answer<Option<Placement>>, from [Gateway, Log];
    0x0106: Spread => Answer<Option<Placement>>, from [Gateway];
    0x0111: Peek => Answer<Vec<Option<Row>>>, from [Gateway];
    0x0110: EvictEverywhere => Answer<()>, from [Gateway];
    0x0002: RowsChanged => (), from [Gateway, Compute, Catalog];
}
