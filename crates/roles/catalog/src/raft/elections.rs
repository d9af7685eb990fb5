//! When a member stands for election, beyond Raft's own timeouts. Standing is always safe, since no read relies
//! on a leader's lease. Both of these start only once the restart gate is open.

use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tidewell_catalog_state::leader::Probe;
use tidewell_net::Network;
use tokio::time::sleep;

use super::Raft;
use super::members::Directory;
use crate::probe::dial;

const PAUSE_MIN: Duration = Duration::from_secs(1);
/// An election this long after the last has nothing to do with it.
const CALM: Duration = Duration::from_secs(10);
/// Long enough for the member before to have won, if its log allows.
const STAGGER: Duration = Duration::from_millis(40);

/// Holds this member back for longer after each election that closely follows another. An election takes several
/// syncs, so on slow disks Raft's fixed timeouts would start the next before the last has given a working leader.
pub async fn pace(raft: &Raft) -> anyhow::Result<()> {
    let mut metrics = raft.server_metrics();
    let mut pause = Duration::ZERO;
    loop {
        let (term, calm_since) = (metrics.borrow_watched().vote.leader_id.term, Instant::now());
        metrics.wait_until(|now| now.vote.leader_id.term > term).await?;
        if calm_since.elapsed() > CALM {
            pause = Duration::ZERO;
        }
        raft.runtime_config().elect(false);
        sleep(pause).await;
        raft.runtime_config().elect(true);
        pause = (2 * pause).clamp(PAUSE_MIN, 8 * PAUSE_MIN);
    }
}

/// Stands at once when the leader's process is gone, instead of waiting out its lease.
pub async fn succeed_the_dead(raft: &Raft, network: &Network, directory: &Directory) -> anyhow::Result<()> {
    let (mut metrics, me) = (raft.server_metrics(), *raft.node_id());
    loop {
        let seen = metrics.wait_until(|now| now.current_leader.is_some_and(|leader| leader != me)).await?;
        let (members, leader) = (&seen.membership_config, seen.vote.leader_id.node_id);
        let gone = async {
            let Some(seat) = members.get_node(&leader) else { return std::future::pending().await };
            loop {
                directory.link(network, seat).closed().await;
                if dial(|| directory.link(network, seat)).await == Probe::Refused {
                    break;
                }
            }
            // Within a term a higher id beats a lower one, so the lower goes first.
            sleep(STAGGER * members.voter_ids().filter(|id| *id < me && *id != leader).count() as u32).await;
            raft.handle_transfer_leader(TransferLeaderRequest::new(seen.vote, me, None)).await.ok();
            std::future::pending::<()>().await;
        };
        tokio::select! {
            () = gone => {}
            changed = metrics.wait_until(|now| now.vote != seen.vote || now.membership_config != *members) => drop(changed?),
        }
    }
}
