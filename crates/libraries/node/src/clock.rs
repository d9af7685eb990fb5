//! Keeps this process on the cluster's time: the median of the catalog members' clocks.
//!
//! Commits are stamped on one machine, looked up by time on another, and expired on a third. With one time for all,
//! a machine whose clock is wrong, even a member's, moves none of those. No promise about positions depends on it.
//!
//! Between readings the time runs on by the machine's steady clock. Until the first, a node stamps and expires nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_core::Timestamp;
use tidewell_net::Network;
use tidewell_wire::fleet::{ReadClock, Role};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

const HEARTBEATS_A_READING: u32 = 4;
const READ_TIME_MAX: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const WARN_AT_MS: u64 = 1000;
/// A catalog that serves has a majority. If that isn't read within this long, its members aren't those that are known.
const FIRST_READING_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Clock {
    /// By the wall clock at the start. Leads and corrections count from this.
    booted_at_us: i64,
    is_set: SetOnce<()>,
}

impl Clock {
    pub fn start() -> Self {
        let clock = Self { booted_at_us: Timestamp::booted_at_us(), is_set: SetOnce::new() };
        clock.correct_by(0);
        clock
    }

    fn uncorrected_ms(&self) -> i64 {
        Timestamp::if_booted_at(self.booted_at_us).0 as i64
    }

    fn correct_by(&self, ms: i64) {
        Timestamp::set_booted_at(self.booted_at_us + ms * 1000);
    }

    pub fn is_set(&self) -> bool {
        self.is_set.initialized()
    }

    pub fn read(&self) -> (Timestamp, Option<Timestamp>) {
        (Timestamp::on_this_machine(), self.is_set().then(Timestamp::now))
    }
}

impl Node {
    /// Waits until [`Timestamp::now`] is the cluster's time. Only for a node that can reach the catalog.
    pub async fn until_clock_is_set(&self) {
        if !self.clock.is_set() && timeout(FIRST_READING_TIME_MAX, self.clock.is_set.wait()).await.is_err() {
            self.clock.is_set.set(()).ok();
        }
    }
}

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
    // A silent member's clock could be anything. Of an even number, so could the median between the middle two.
    let median = |bound: fn(Lead) -> i64, silent, place: usize| {
        let mut bounds: Vec<_> = leads.iter().map(|lead| lead.map_or(silent, bound)).collect();
        bounds.sort_unstable();
        bounds[place]
    };
    let least = median(|lead| lead.least_ms, i64::MIN, (leads.len() - 1) / 2);
    let most = median(|lead| lead.most_ms, i64::MAX, leads.len() / 2);
    (2 * leads.iter().flatten().count() > leads.len()).then(|| correction_ms.max(least).min(most))
}

/// Where a node starts if no member knows the time. If the median is open, the slower clock is the one that can't make
/// what is stored expire early.
fn cautious_start(leads: &[Option<Lead>]) -> i64 {
    leads.iter().flatten().map(|lead| lead.most_ms).fold(0, i64::min)
}

/// As the fleet has them, since those on the command line may have been replaced. At first it may lack some.
fn members(node: &Node) -> Vec<String> {
    let fleet = node.fleet();
    let members = fleet.nodes.values().filter(|it| it.info.role == Role::Catalog && !it.is_retired());
    let members: Vec<_> = members.map(|it| it.info.address.clone()).collect();
    if members.len() >= node.args.catalog.len() { members } else { node.args.catalog.clone() }
}

pub async fn keep(network: Network, node: Arc<Node>) {
    let clock = &node.clock;
    let read = async |member: &String| {
        let link = network.link(member);
        let sent = clock.uncorrected_ms();
        let (own, clusters) = timeout(READ_TIME_MAX, link.call(&ReadClock)).await.ok()?.ok()?;
        let answered = clock.uncorrected_ms();
        let lead =
            |time: Timestamp| Lead { least_ms: time.0 as i64 - answered, most_ms: time.0 as i64 - sent };
        Some((lead(own), clusters.map(lead)))
    };
    let set = |correction_ms| {
        clock.correct_by(correction_ms);
        if clock.is_set.set(()).is_ok() {
            node.refresh_fleet();
        }
        correction_ms
    };
    let (mut correction_ms, mut warned_of_ms, mut pause, mut unserved_at) =
        (0, 0, RETRY_AFTER, Instant::now());
    let mut was_told = false;
    loop {
        let (members, knows_fleet) = (members(&node), !node.fleet().nodes.is_empty());
        let (mut answers, mut leads) =
            (members.iter().map(read).collect::<FuturesUnordered<_>>(), Vec::new());
        while let Some(answer) = answers.next().await {
            // One member that knows the time is enough to start from, even if the others would leave the median open.
            if let Some((_, Some(Lead { least_ms, most_ms }))) = answer.filter(|_| !clock.is_set()) {
                (correction_ms, was_told) = (set(correction_ms.max(least_ms).min(most_ms)), true);
            }
            leads.push(answer.map(|(own, _)| own));
        }
        if node.fleet().nodes.is_empty() {
            unserved_at = Instant::now();
        }
        let is_overdue = unserved_at.elapsed() > FIRST_READING_TIME_MAX;
        let from_ms = if clock.is_set() { correction_ms } else { cautious_start(&leads) };
        // The command line may list too few members for their clocks to outvote what the cluster has agreed on.
        let read_ms = corrected(from_ms, &leads).filter(|_| knows_fleet || !was_told);
        if let Some(new) = read_ms.or(is_overdue.then_some(from_ms)) {
            correction_ms = set(new);
        }
        let behind_ms = Timestamp::now().0 as i64 - Timestamp::on_this_machine().0 as i64;
        if behind_ms.abs_diff(warned_of_ms) >= WARN_AT_MS {
            tracing::warn!(behind_ms, "this machine's clock differs from the cluster's");
            warned_of_ms = behind_ms;
        }
        // The first readings come quickly, since a connection's first round trip is a slow one.
        sleep(pause).await;
        if clock.is_set() {
            pause = (HEARTBEATS_A_READING * node.heartbeat_interval()).min(pause * 2);
        }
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

    #[test]
    fn one_fast_clock_of_two_moves_nothing() {
        let lead = |ms: i64| Some(Lead { least_ms: ms - 1, most_ms: ms + 1 });
        assert_eq!(corrected(0, &[lead(0), lead(80_000)]), Some(0));
    }

    #[test]
    fn a_fast_member_that_starts_beside_one_other_takes_the_others_time() {
        let lead = |ms: i64| Some(Lead { least_ms: ms - 1, most_ms: ms + 1 });
        let leads = [lead(0), lead(-80_000), None];
        assert_eq!(corrected(cautious_start(&leads), &leads), Some(-79_999));
    }
}
