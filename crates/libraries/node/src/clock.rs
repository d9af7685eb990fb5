//! Keeps this process on the cluster's time: the median of the catalog members' clocks.
//!
//! Commits are stamped on one machine, looked up by time on another, and expired on a third. With one time for all,
//! a machine whose clock is wrong, even a member's, moves none of those. No promise about positions depends on it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_core::Timestamp;
use tidewell_net::Network;
use tidewell_wire::fleet::ReadClock;
use tokio::time::{sleep, timeout};

use crate::Node;

const HEARTBEATS_A_READING: u32 = 4;
const READ_TIME_MAX: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const WARN_AT_MS: u64 = 1000;

/// How far a member's clock is ahead of this machine's, as closely as the round trips have shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Lead {
    least_ms: i64,
    most_ms: i64,
}

/// The least change to `correction_ms` that agrees with the median clock, if a majority answered.
///
/// So a slow round trip, which proves little, changes nothing, and clocks that agree are left alone.
fn corrected(correction_ms: i64, leads: &[Option<Lead>]) -> Option<i64> {
    // A silent member's clock could be anything.
    let median = |bound: fn(Lead) -> i64, silent| {
        let mut bounds: Vec<_> = leads.iter().map(|lead| lead.map_or(silent, bound)).collect();
        bounds.sort_unstable();
        bounds[bounds.len() / 2]
    };
    let (least, most) = (median(|lead| lead.least_ms, i64::MIN), median(|lead| lead.most_ms, i64::MAX));
    (2 * leads.iter().flatten().count() > leads.len()).then(|| correction_ms.max(least).min(most))
}

pub async fn keep(network: Network, node: Arc<Node>) {
    let members = &node.args.catalog;
    let read = async |member: &String| {
        let link = network.link(member);
        let sent = Timestamp::on_this_machine().0 as i64;
        let theirs = timeout(READ_TIME_MAX, link.call(&ReadClock)).await.ok()?.ok()?.0 as i64;
        Some(Lead { least_ms: theirs - Timestamp::on_this_machine().0 as i64, most_ms: theirs - sent })
    };
    let (mut correction_ms, mut pause) = (0, RETRY_AFTER);
    loop {
        if let Some(new) = corrected(correction_ms, &join_all(members.iter().map(read)).await) {
            if new.abs_diff(Timestamp::correct_clock_by(new)) >= WARN_AT_MS {
                tracing::warn!(behind_ms = new, "this machine's clock differs from the cluster's");
            }
            correction_ms = new;
        }
        // The first readings come quickly, since a connection's first round trip is a slow one.
        sleep(pause).await;
        pause = (HEARTBEATS_A_READING * node.heartbeat_interval()).min(pause * 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_majority_proves_moves_the_clock() {
        let lead = |least_ms, most_ms| Some(Lead { least_ms, most_ms });
        assert_eq!(corrected(0, &[lead(50, 51), lead(49, 52), lead(80_000, 80_001)]), Some(50));
        assert_eq!(corrected(0, &[lead(-1, 1), lead(0, 0), lead(-80_000, -79_999)]), Some(0));
        assert_eq!(corrected(50, &[lead(-900, 900); 3]), Some(50));
        assert_eq!(corrected(0, &[lead(-51, -50), lead(-52, -49), None]), Some(-49));
        assert_eq!(corrected(0, &[lead(-1, 1), lead(80_000, 80_001), None]), Some(0));
        assert_eq!(corrected(0, &[lead(50, 51), None, None]), None);
    }
}
