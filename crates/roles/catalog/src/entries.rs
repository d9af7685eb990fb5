//! What Raft's log holds, and the types that go with that.

use std::fmt;

use openraft::alias;
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::Op;
use tidewell_core::Timestamp;
use tidewell_wire::catalog::Applied;

/// One entry of Raft's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub now: Timestamp,
    pub ops: Vec<Op>,
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ops", self.ops.len())
    }
}

/// A member is known by its node's name. Its address may change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub name: String,
    pub address: String,
}

openraft::declare_raft_types!(pub Types: D = Batch, R = Vec<Applied>, Node = Seat);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
