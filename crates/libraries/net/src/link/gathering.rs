//! When a link holds a message back, so that it shares a packet with others.
//!
//! The catalog's leader talks to every node, and a packet costs it several times what a message does. So a link to or from
//! a member that has a crowd of calls under way writes only every few milliseconds. A few calls never wait.

use std::time::Duration;

use tidewell_wire::callers::Role;
use tokio::time::Instant;

const FEW_CALLS: usize = 8;
const CROWD_GAP: Duration = Duration::from_millis(3);

/// Raft's links keep their own pace.
pub fn gathers_between(own: Option<Role>, peer: Option<Role>) -> bool {
    (own == Some(Role::Catalog)) != (peer == Some(Role::Catalog))
}

#[derive(Default)]
pub struct Gathering {
    /// The peer's calls that have had no reply yet.
    pub served: usize,
    next_write: Option<Instant>,
    /// When the earliest timer is due.
    release: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Timing {
    Now,
    /// The caller must call [`Gathering::release`] then.
    At(Instant),
    /// It goes with messages that are held already.
    WithOthers,
}

impl Gathering {
    /// For a message that may wait for `leisure`, while this end has so many calls open.
    pub fn time(&mut self, open_calls: usize, leisure: Duration) -> Timing {
        let is_crowded = open_calls + self.served > FEW_CALLS;
        if !is_crowded && leisure.is_zero() {
            return Timing::Now;
        }
        let now = Instant::now();
        let due = self.next_write.filter(|_| is_crowded).unwrap_or(now).max(now + leisure);
        if self.release.is_some_and(|release| release <= due) {
            return Timing::WithOthers;
        }
        if due == now {
            self.next_write = Some(now + CROWD_GAP);
            return Timing::Now;
        }
        self.release = Some(due);
        Timing::At(due)
    }

    /// Gives whether that timer is still the one to write what is held.
    pub fn release(&mut self, due: Instant) -> bool {
        let is_current = self.release.take_if(|release| *release == due).is_some();
        if is_current {
            self.next_write = Some(Instant::now() + CROWD_GAP);
        }
        is_current
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_LEISURE: Duration = Duration::ZERO;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_writes_once_in_a_gap_and_a_few_calls_never_wait() {
        let (mut link, began) = (Gathering::default(), Instant::now());
        let due = began + CROWD_GAP;
        assert_eq!([(); 3].map(|()| link.time(FEW_CALLS, NO_LEISURE)), [Timing::Now; 3]);
        link.served = 1;
        let crowded = [(); 3].map(|()| link.time(FEW_CALLS, NO_LEISURE));
        assert_eq!(crowded, [Timing::Now, Timing::At(due), Timing::WithOthers]);
        assert_eq!(link.time(1, NO_LEISURE), Timing::Now);
        tokio::time::advance(CROWD_GAP).await;
        assert!(link.release(due));
        assert_eq!(link.time(FEW_CALLS, NO_LEISURE), Timing::At(due + CROWD_GAP));
    }

    #[tokio::test(start_paused = true)]
    async fn no_message_waits_for_a_later_ones_leisure() {
        let (mut link, began) = (Gathering::default(), Instant::now());
        let [short, long] = [1, 9].map(Duration::from_secs);
        let timings = [long, short, long, NO_LEISURE].map(|leisure| link.time(1, leisure));
        assert_eq!(
            timings,
            [Timing::At(began + long), Timing::At(began + short), Timing::WithOthers, Timing::Now]
        );
        assert_eq!([short, long].map(|leisure| link.release(began + leisure)), [true, false]);
    }
}
