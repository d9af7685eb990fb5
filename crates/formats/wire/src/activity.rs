//! Questions to nodes about what databases are doing. None wakes a database, or keeps one awake.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::activity::{RequestId, Running, Spent, StatementCost, StoreRead};
use tidewell_core::{DatabaseId, NodeName, Timestamp};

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepSlowRequest(pub DatabaseId, pub SlowRequest);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSlowRequests(pub DatabaseId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowRequest {
    pub id: RequestId,
    pub ended: Timestamp,
    pub took: Duration,
    pub gateway: NodeName,
    /// The compute that answered, or what happened instead.
    pub outcome: Result<(NodeName, Spent), String>,
    pub page_server: Option<NodeName>,
    pub store_reads: Vec<StoreRead>,
}

/// To a page server: the database's reads of the store in the last `span`, with times counted from its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStoreReads {
    pub database: DatabaseId,
    pub span: Duration,
}

crate::calls! {
    0x0470: ReadStatements => Vec<StatementCost>, from [Gateway];
    0x0471: ReadRunning => Vec<Running>, from [Gateway];
    0x0472: Cancel => bool, from [Gateway];
    0x0473: ReadLoad => Vec<Load>, from [Gateway];
    0x0475: ReadSlowRequests => Vec<SlowRequest>, from [Gateway];
    0x0476: ReadStoreReads => Vec<StoreRead>, from [Gateway];
    0x0477: KeepSlowRequest => (), from [Gateway];
}
