//! Sets how many wakes may be under way, so that databases that are already awake keep their latency.
//!
//! A wake's own time says little, since it is mostly the store's. What an awake database would feel is measured
//! directly instead: how much longer than at best a compute takes to answer a ping. While that is long, the limit falls.
//!
//! In a flood, when thousands of wakes are late whatever happens, less delay is allowed and the limit may fall further.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewell_node::Node;
use tidewell_wire::Ping;
use tidewell_wire::fleet::Role;
use tidewell_wire::ring::{Ring, Stretch};
use tokio::time::{Instant, sleep, timeout};

use super::queue::WakeQueue;

/// A sudden flood starts from here, and not from a limit that nothing has tested. It is enough for 1,000 wakes a second.
const RESTING: usize = 384;
const FLOOD_WAITING: usize = 2048;
const PINGS_PER_ROUND: usize = 5;
const PING_EVERY: Duration = Duration::from_millis(20);
const PING_TIME_MAX: Duration = Duration::from_millis(100);

struct Rule {
    /// For a round's median, so that one slow compute among many sets no limit.
    delay_max: Duration,
    running_min: usize,
}

/// Its least is about 500 cold wakes a second, so that a machine that is busy with something else still wakes.
const USUAL: Rule = Rule { delay_max: Duration::from_millis(3), running_min: 192 };
const IN_FLOOD: Rule = Rule { delay_max: Duration::from_millis(1), running_min: 96 };

pub async fn pace(queue: Arc<WakeQueue>, node: Arc<Node>, running_max: usize) {
    let (mut limit, mut quickest) = (RESTING, PING_TIME_MAX);
    loop {
        limit = limit.min(running_max);
        queue.set_limit(limit);
        if queue.running() < USUAL.running_min / 2 && queue.waiting() == 0 {
            limit = RESTING;
            sleep(PING_TIME_MAX).await;
            continue;
        }
        let mut times = [Duration::ZERO; PINGS_PER_ROUND];
        for time in &mut times {
            *time = ping(&node).await;
            sleep(PING_EVERY).await;
        }
        times.sort();
        // The network's own round trip. It creeps up, in case that changes.
        quickest = times[0].min(quickest + Duration::from_micros(5));
        let rule = if queue.waiting() >= FLOOD_WAITING { IN_FLOOD } else { USUAL };
        let crowded = times[PINGS_PER_ROUND / 2] - quickest > rule.delay_max;
        limit = next_limit(limit, queue.running(), crowded).max(rule.running_min);
    }
}

/// A cut starts from what is running, so that it takes effect at once, and only a limit that is in use grows.
fn next_limit(limit: usize, running: usize, crowded: bool) -> usize {
    if crowded { limit.min(running) * 9 / 10 } else { (limit + limit / 8).min(limit.max(2 * running)) }
}

/// Pings one of the computes that this gateway's wakes go to first.
async fn ping(node: &Node) -> Duration {
    let fleet = node.fleet();
    let ring = |role| {
        Ring::new(
            fleet
                .nodes
                .values()
                .filter(|peer| peer.info.role == role && peer.takes_work())
                .map(|peer| &peer.info),
        )
    };
    let stretch =
        ring(Role::Gateway).stretch_of(|peer| peer.name == node.info.name).unwrap_or(Stretch::WHOLE);
    let compute = ring(Role::Compute).around(stretch, PINGS_PER_ROUND).choose(&mut rand::rng()).copied();
    let Some(compute) = compute else { return PING_TIME_MAX };
    let sent = Instant::now();
    match timeout(PING_TIME_MAX, node.link(&compute.name).call(&Ping)).await {
        Ok(Ok(_)) => sent.elapsed(),
        _ => PING_TIME_MAX,
    }
}
