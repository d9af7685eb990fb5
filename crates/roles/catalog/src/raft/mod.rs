//! Raft's types and timing, the traffic between members, and how a member gets in.

pub mod absence;
pub mod behind;
mod counter;
pub mod elections;
pub mod fence;
pub mod gate;
pub mod history;
mod holdings;
mod leap;
pub mod members;
pub mod peers;
mod pledges;
pub mod roll;
mod round;
pub mod stall;
pub mod succession;
pub mod threads;
mod witnesses;

use std::fmt;

use openraft::async_runtime::WatchReceiver;
use openraft::{SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};
use tidewell_catalog_state::Op;
use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Applied, CatalogError};

use crate::disk::State;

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

pub type Raft = openraft::Raft<Types, State>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;

fn config() -> openraft::Config {
    openraft::Config {
        cluster_name: "tidewell".into(),
        // A follower waits out the longest timeout and then a random one, so it stands 0.8 to 1 s after the
        // leader's last word. The pre-vote keeps one slow follower from unseating a working leader.
        heartbeat_interval: 100,
        // An entry does a heartbeat's work.
        heartbeat_min_interval: Some(100),
        election_timeout_min: 300,
        election_timeout_max: 500,
        enable_pre_vote: Some(true),
        backoff: Some("20ms 40ms ...100ms".into()),
        max_payload_entries: 64,
        // `Peer` asks for an entry as soon as the log has it.
        broadcast_submitted_on_append: Some(true),
        install_snapshot_timeout: 600_000,
        // The log is cut by bytes, in `disk::keep`.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX / 2,
        // The restart gate relies on these three.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    }
}

/// The refusal that points to the leader, as far as this member knows it.
pub fn not_leader(raft: &Raft) -> CatalogError {
    let metrics = raft.server_metrics();
    let metrics = metrics.borrow_watched();
    let leader = metrics.current_leader.and_then(|id| metrics.membership_config.get_node(&id));
    CatalogError::NotLeader { leader_address: leader.map(|leader| leader.address.clone()) }
}
