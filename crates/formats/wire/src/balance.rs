//! How the catalog's leader learns where the load of awake databases falls, and moves some of it.
//!
//! Computes measure it for every role, since they cause all of it. A load is counted in small requests a second.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName};

use crate::catalog::{Placement, Switch};
use crate::compute::{ComputeError, Target};
use crate::row::{Row, Usage};

/// A database this small fills a new cache in a moment.
pub const SMALL_DATABASE_BYTES: u64 = 64 << 20;

/// A database with this load is *heavy*. It matters where each of those is, and only how many there are of the rest.
pub const HEAVY_LOAD: f64 = 100.0;

/// Each of these counts as one request.
const SQL_US: f64 = 200.0;
const WRITTEN_BYTES: f64 = 16_384.0;
/// For a log node, which confirms reads.
const CONFIRMATIONS: f64 = 4.0;

/// What a database's usage has cost its compute, its page server and each of its log nodes, in small requests.
pub fn work_of(usage: &Usage) -> [f64; 3] {
    let (requests, commits) = (usage.requests as f64, usage.commits as f64);
    let writing = usage.bytes_written as f64 / WRITTEN_BYTES;
    [
        (requests + commits) / 2.0 + usage.cpu_us as f64 / SQL_US + writing,
        commits + writing,
        commits + writing + (requests - commits).max(0.0) / CONFIRMATIONS,
    ]
}

/// To each compute, once in each `round`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Weigh {
    pub round: Duration,
    /// The nodes for which the leader wants candidates.
    pub strained: Vec<NodeName>,
}

/// The same, from the cluster's version 10 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WeighApart(pub Weigh);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Weighing {
    pub burdens: Burdens,
    /// The part of each burden that heavy databases make up.
    pub heavy: BTreeMap<NodeName, Total>,
}

/// What one compute's databases put on each node, the compute included.
pub type Burdens = BTreeMap<NodeName, Burden>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Burden {
    pub total: Total,
    pub candidates: Vec<Candidate>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Total {
    pub load: f64,
    pub databases: u64,
    /// The load of the busiest of them.
    pub heaviest: f64,
}

impl Total {
    pub fn of_one(load: f64) -> Self {
        Self { load, databases: 1, heaviest: load }
    }
}

impl std::ops::AddAssign for Total {
    fn add_assign(&mut self, other: Self) {
        self.load += other.load;
        self.databases += other.databases;
        self.heaviest = self.heaviest.max(other.heaviest);
    }
}

/// A steadily busy database that could leave a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub database: DatabaseId,
    pub load: f64,
    /// The most that its next node would have to fetch.
    pub bytes: u64,
    /// Its other nodes of that role: its replicas' computes, or the rest of its open segment. If it is large, also its
    /// page server where it would leave a compute, and the other way round.
    pub beside: Vec<NodeName>,
    /// Only where it would leave a page server.
    pub home: Option<NodeName>,
    /// It is large, and its compute keeps fetching pages. Where it would leave that compute, only a fill counts.
    pub reads_from_disk: bool,
}

impl Candidate {
    /// Those that are away from home go first, and those that are at home last. Among equals, the first gives most
    /// relief for the cache that it loses.
    pub fn cmp_for_leaving(&self, other: &Self, node: &NodeName) -> Ordering {
        let attachment = |it: &Self| it.home.as_ref().map_or(1, |home| if home == node { 2 } else { 0 });
        let worth = |it: &Self| it.load / (SMALL_DATABASE_BYTES + it.bytes) as f64;
        attachment(self).cmp(&attachment(other)).then(worth(other).total_cmp(&worth(self)))
    }
}

/// Has a compute hand a primary to the placement's compute, in one step. The placement is of the awake row. It is refused
/// unless that loses nothing: no transaction, and no stream's temporary objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bequeath(pub Placement);

/// Asks that compute whether it could take the database now. The owner can still call the move off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskHeir(pub Placement);

/// Has that compute propose the owner's `suspend` with its own wake. The answer is the row that shows both.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherit {
    pub placement: Placement,
    pub suspend: Switch,
}

/// Has a primary roll over to a segment with one other member. The answer says whether it has begun to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveLog {
    pub database: DatabaseId,
    pub from: NodeName,
    pub to: NodeName,
}

crate::calls! {
    0x04d0: HandOn => Result<(), ComputeError>, from [Catalog];
    0x04d1: Weigh => Option<Burdens>, from [Catalog];
    0x04d3: MoveLog => bool, from [Catalog];
    0x04d4: Bequeath => Result<(), ComputeError>, from [Catalog];
    0x04d5: AskHeir => Result<(), ComputeError>, from [Compute];
    0x04d6: Inherit => Result<Row, ComputeError>, from [Compute];
    0x04d8: WeighApart => Option<Weighing>, from [Catalog];
}

/// Has a drained compute suspend a database, in a way that fails no request. It is refused while a long one is in progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOn(pub Target);
