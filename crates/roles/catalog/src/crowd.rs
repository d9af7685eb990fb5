//! Spaces Raft entries out while wakes come in a crowd.
//!
//! An entry costs the members several times what its op does, and three syncs. A cold wake loses nothing by sharing
//! one, since it is waiting for the store meanwhile. Wakes that come one at a time, however fast, are no crowd.
//!
//! In a large fleet the leader is short of packets, not of time, so there all entries and rounds of reads keep a [`gap`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_node::Node;

/// A wake that finds this many others unanswered is in a crowd, which is then taken to last for a while.
const CROWD_WAKES: usize = 3;
const CROWD_LASTS: Duration = Duration::from_millis(50);
const CROWD_GAP: Duration = Duration::from_millis(3);
const GAP_FROM_NODES: usize = 100;
const GAP_FOR_EACH_NODE: Duration = Duration::from_micros(15);
const GAP_EXCHANGES: u32 = 3;
const GAP_MAX: Duration = Duration::from_millis(8);

/// The least time from one exchange with the other members to the next of its kind, given how long the last took.
/// Where they are quick they are cheap too, and it is short.
pub fn gap(node: &Node, took: Duration) -> Duration {
    GAP_MAX.min(GAP_FOR_EACH_NODE * nodes_beyond_few(node)).min(GAP_EXCHANGES * took)
}

fn nodes_beyond_few(node: &Node) -> u32 {
    node.fleet().nodes.len().saturating_sub(GAP_FROM_NODES) as u32
}

#[derive(Default)]
pub struct Crowd {
    unanswered: Arc<()>,
    seen_at: Option<Instant>,
    last_entry_at: Option<Instant>,
    pub last_entry_took: Duration,
}

impl Crowd {
    /// The wake counts until the result is dropped.
    pub fn join(&mut self, now: Instant) -> Arc<()> {
        if Arc::strong_count(&self.unanswered) > CROWD_WAKES {
            self.seen_at = Some(now);
        }
        self.unanswered.clone()
    }

    pub fn entry_starts(&mut self, now: Instant) {
        self.last_entry_at = Some(now);
    }

    /// When the next entry may start, if that is not yet.
    pub fn turn(&self, now: Instant, gap: Duration) -> Option<Instant> {
        let crowded = self.seen_at.is_some_and(|seen| now < seen + CROWD_LASTS);
        let turn = self.last_entry_at? + if crowded { gap.max(CROWD_GAP) } else { gap };
        (now < turn).then_some(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_wakes_that_overlap_wait_for_a_turn() {
        let (mut crowd, now) = (Crowd::default(), Instant::now());
        crowd.entry_starts(now);
        (0..100).for_each(|_| drop(crowd.join(now)));
        assert_eq!(crowd.turn(now, Duration::ZERO), None);
        drop([(); CROWD_WAKES + 1].map(|()| crowd.join(now)));
        assert_eq!(
            [now, now + CROWD_GAP].map(|at| crowd.turn(at, Duration::ZERO)),
            [Some(now + CROWD_GAP), None]
        );
        crowd.entry_starts(now + CROWD_LASTS);
        assert_eq!(crowd.turn(now + CROWD_LASTS, Duration::ZERO), None);
        assert_eq!(crowd.turn(now + CROWD_LASTS, GAP_MAX), Some(now + CROWD_LASTS + GAP_MAX));
    }
}
