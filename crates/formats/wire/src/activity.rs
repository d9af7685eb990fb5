//! Questions to computes about what their databases are doing. None wakes a database, or keeps one awake.

use serde::{Deserialize, Serialize};
use tidewell_core::activity::{Running, StatementCost};
use tidewell_core::{DatabaseId, NodeName};

/// Covers its primary, its replica, and what the compute remembers of its earlier stays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStatements(pub DatabaseId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRunning(pub DatabaseId);

/// Stops a stream's statement, and rolls back its transaction. The answer says whether the stream was there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cancel {
    pub database: DatabaseId,
    pub stream: u64,
}

/// Watches the awake databases for a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLoad {
    pub team: Option<String>,
    /// Only those that this node works for, in any role.
    pub node: Option<NodeName>,
}

/// One database's use in that second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    pub name: String,
    pub team: Option<String>,
    pub cpu_us: u64,
    pub statements: u64,
    pub commits: u64,
    pub bytes_written: u64,
}

crate::calls! {
    0x0470: ReadStatements => Vec<StatementCost>;
    0x0471: ReadRunning => Vec<Running>;
    0x0472: Cancel => bool;
    0x0473: ReadLoad => Vec<Load>;
}
