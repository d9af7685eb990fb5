//! Which database has a name, and since when. A name can pass from one database to another, and back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName, Timestamp};

use crate::catalog::Answer;
use crate::row::Row;

/// When a database got its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// By the cluster's clock, which may have been set since. It tells one of a database's namings from another.
    pub at: Timestamp,
    /// It was at least this long before the answer, by a clock that nobody sets.
    pub age_min: Duration,
    /// And no longer.
    pub is_exact: bool,
}

/// Reads a live row by name, with its naming.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolve(pub String);

/// Lists a team's databases as of one moment, with those in its trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOwned(pub String);

/// For this long after it was last known to serve a database, a compute that is cut off may still answer reads of it.
pub const READ_LEASE: Duration = Duration::from_secs(10);

/// Asks which computes may have lost a database unawares, and for how much longer each can answer reads of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOusted(pub DatabaseId);

/// As [`ReadOusted`], for the databases that have lately lost this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadUnnamed(pub String);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unnamed {
    /// As they are now. A new leader lacks those from before its time, but suspects every compute.
    pub rows: Vec<Row>,
    pub ousted: Vec<(NodeName, Duration)>,
}

/// Asks a compute for the row of a database that it serves under this name, and for when that got it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FindAwake {
    pub name: String,
    pub replica: bool,
}

crate::calls! {
    0x04e0: FindAwake => Option<(Row, Naming)>;
    0x01e0: Resolve => Answer<Option<(Row, Naming)>>;
    0x01e1: ListOwned => Answer<Vec<DatabaseId>>;
    0x01e2: ReadOusted => Answer<Vec<(NodeName, Duration)>>;
    0x01e3: ReadUnnamed => Answer<Unnamed>;
}
