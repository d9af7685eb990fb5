//! Keeps this process on the cluster's time: the median of the catalog members' clocks.
//!
//! Commits are stamped on one machine, looked up by time on another, and expired on a third. With one time for all,
//! a machine whose clock is wrong, even a member's, moves none of those. No promise about positions depends on it.
//!
//! Between readings the time runs on by the machine's steady clock. Until the first, a node stamps and expires nothing.
//!
//! Where too few members answer to fix the median, a node that is *sure* of the time keeps it. One that isn't, as after
//! a restart of everything, goes by the member whose clock the [bystanders](crate::clock::bystanders) agree with. If they don't decide, the
//! time is *disputed*. The slowest clock then holds, so that nothing stored expires early, and no deletion is dated by it.
//!
//! The members may share one wrong clock, or one wrong source of time. So a node that is sure follows a [`jump`] of the
//! median only once that has lasted, or once most members' own times have followed it. The time is disputed meanwhile.

mod jump;
mod median;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_core::Timestamp;
use tidewell_net::Network;
use tidewell_wire::fleet::{ClockReading, ReadClock, Role};
use tokio::time::{Instant, sleep, timeout};

use self::jump::{HOLD_TIME, Jump};
use self::median::{Lead, best_backed, cautious_start, disagree, median};
use crate::Node;

const HEARTBEATS_A_READING: u32 = 4;
const READ_TIME_MAX: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const WARN_AT_MS: u64 = 1000;
/// A catalog that serves has a majority. If that isn't read within this long, its members aren't those that are known.
const FIRST_READING_TIME_MAX: Duration = Duration::from_secs(5);

impl Node {
    pub(crate) fn tell_time(&self, ReadClock { machine, time }: ReadClock) -> ClockReading {
        let (clock, mut bystanders) = (&self.clock, self.clock.bystanders.lock());
        if let Some(machine) = machine.filter(|machine| *machine != self.info.machine) {
            bystanders.machines.insert(machine, clock.lead_of(time));
        }
        let own = Timestamp::on_this_machine();
        ClockReading { own, clusters: clock.sure_time(), backing: bystanders.backing(clock.lead_of(own)) }
    }

    /// Whether the members' clocks have jumped, or disagree with nothing to say which is right. The time may then be far behind.
    pub async fn is_time_disputed(&self) -> bool {
        self.held_jump_ms().await != Some(0)
    }

    /// How far the time moves if the members' clocks stay as they are. `None` while nothing says which of them is right.
    pub async fn held_jump_ms(&self) -> Option<i64> {
        self.until_clock_is_set().await;
        let is_unknown = self.clock.is_disputed.load(Relaxed) && self.clock.sure_time().is_none();
        (!is_unknown).then(|| self.clock.held_jump_ms.load(Relaxed))
    }

    /// Waits until [`Timestamp::now`] is the cluster's time. Only for a node that can reach the catalog.
    pub async fn until_clock_is_set(&self) {
        if !self.clock.is_set() && timeout(FIRST_READING_TIME_MAX, self.clock.is_set.wait()).await.is_err() {
            self.clock.is_set.set(()).ok();
        }
    }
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
        let link = network.link_to_member(member);
        let sent = clock.uncorrected_ms();
        let time = clock.sure_time().unwrap_or_else(Timestamp::on_this_machine);
        let machine = (node.info.role != Role::Store).then(|| node.info.machine.clone());
        let asked = ReadClock { machine, time };
        let ClockReading { own, clusters, backing } =
            timeout(READ_TIME_MAX, link.call(&asked)).await.ok()?.ok()?;
        let answered = clock.uncorrected_ms();
        let lead =
            |time: Timestamp| Lead { least_ms: time.0 as i64 - answered, most_ms: time.0 as i64 - sent };
        Some((lead(own), backing, clusters.map(lead)))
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
    let (is_member, mut jump) = (node.info.role == Role::Catalog, Jump::default());
    loop {
        let (members, knows_fleet) = (members(&node), !node.fleet().nodes.is_empty());
        let mut answers: FuturesUnordered<_> = members.iter().map(read).collect();
        let (mut leads, mut backed, mut times) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(answer) = answers.next().await {
            // One member that is sure is enough to start from, even if the others would leave the median open.
            if let Some((.., Some(told))) = answer.filter(|_| clock.sure_time().is_none()) {
                correction_ms = set(told.nearest(correction_ms));
                clock.is_sure.store(true, Relaxed);
            }
            leads.push(answer.map(|(own, ..)| own));
            times.push(answer.and_then(|(.., told)| told));
            backed.extend(answer.map(|(own, backing, _)| (own, backing)));
        }
        if node.fleet().nodes.is_empty() {
            unserved_at = Instant::now();
        }
        let (was_sure, is_overdue) =
            (clock.sure_time().is_some(), unserved_at.elapsed() > FIRST_READING_TIME_MAX);
        let from_ms = if clock.is_set() { correction_ms } else { cautious_start(&leads) };
        // The command line may list too few members for their clocks to outvote what the cluster has agreed on.
        if let Some(median) = median(&leads).filter(|_| knows_fleet || !was_sure) {
            let is_in_doubt = median.is_open() && !was_sure;
            let best = best_backed(&backed).filter(|_| is_in_doubt);
            let is_proved = !is_in_doubt || best.is_some();
            // A dispute begins before the time is set by it, and ends after.
            let is_disputed = !is_proved && disagree(&leads);
            clock.is_disputed.fetch_or(is_disputed, Relaxed);
            let wanted_ms = median.nearest(best.map_or(from_ms, |lead| lead.nearest(from_ms)));
            let steady_ms = self::median(&times).map_or(correction_ms, |time| time.nearest(correction_ms));
            correction_ms =
                set(if was_sure { jump.judge(Instant::now(), steady_ms, wanted_ms) } else { wanted_ms });
            let by_ms = wanted_ms - correction_ms;
            if clock.held_jump_ms.swap(by_ms, Relaxed) == 0 && by_ms != 0 {
                tracing::warn!(by_ms, after = ?HOLD_TIME, "the catalog members' clocks have jumped, and the cluster's time follows only if that lasts");
            }
            clock.is_disputed.store(is_disputed, Relaxed);
            clock.is_sure.fetch_or(knows_fleet && is_proved, Relaxed);
        } else if is_overdue {
            correction_ms = set(from_ms);
        }
        let behind_ms = Timestamp::now().0 as i64 - Timestamp::on_this_machine().0 as i64;
        if behind_ms.abs_diff(warned_of_ms) >= WARN_AT_MS {
            tracing::warn!(behind_ms, "this machine's clock differs from the cluster's");
            warned_of_ms = behind_ms;
        }
        // The first readings come quickly, since a connection's first round trip is a slow one. A member dates deletions,
        // so it goes on like that until it is sure.
        sleep(pause).await;
        if clock.sure_time().is_some() || clock.is_set() && !is_member {
            pause = (HEARTBEATS_A_READING * node.heartbeat_interval()).min(pause * 2);
        }
    }
}
