//! Raft's timing, the traffic between members, and how a member gets in.

pub mod absence;
pub mod behind;
pub mod callers;
mod counter;
pub mod elections;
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
pub mod witnesses;

use openraft::SnapshotPolicy;
use openraft::async_runtime::WatchReceiver;
use tidewell_wire::catalog::CatalogError;

use crate::disk::State;
use crate::entries::Types;

pub type Raft = openraft::Raft<Types, State>;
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
        // The log is cut by bytes, in `upkeep::keep`.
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
