//! Sets how many wakes may be under way, so that databases that are already awake keep their latency.
//!
//! A wake's own time says little, since it is mostly the store's. What an awake database would feel is measured
//! directly instead: how much longer than at best a compute takes to answer a ping. While that is long, the limit falls.
//!
//! In a burst the test is lenient, since holding a wake back would make it late. In a flood, with a long line, every
//! wake is late anyway, and the test is strict.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewell_node::Node;
use tidewell_wire::Ping;
use tidewell_wire::fleet::Role;
use tidewell_wire::ring::{Ring, Stretch};
use tokio::time::{Instant, sleep, timeout};

use super::queue::WakeQueue;

/// Enough for about 500 cold wakes a second, so that a machine that is busy with something else still wakes.
const RUNNING_MIN: usize = 192;
const PINGS_PER_ROUND: usize = 5;
const PING_EVERY: Duration = Duration::from_millis(20);
const PING_TIME_MAX: Duration = Duration::from_millis(100);
/// With more wakes waiting than this, it is a flood.
const FLOOD_WAITING: usize = 512;

struct Test {
    /// Which of a round's pings counts, quickest first. Never the last, so that one slow compute sets no limit.
    rank: usize,
    delay_max: Duration,
    cut_to_percent: usize,
    growth_percent: usize,
    running_min: usize,
}

const BURST: Test = Test {
    rank: 2,
    delay_max: Duration::from_millis(3),
    cut_to_percent: 90,
    growth_percent: 12,
    running_min: RUNNING_MIN,
};
const FLOOD: Test = Test {
    rank: 3,
    delay_max: Duration::from_micros(700),
    cut_to_percent: 80,
    growth_percent: 4,
    running_min: RUNNING_MIN * 2 / 3,
};

pub async fn pace(queue: Arc<WakeQueue>, node: Arc<Node>, running_max: usize) {
    let resting = (4 * RUNNING_MIN).min(running_max);
    let (mut limit, mut quickest) = (resting, PING_TIME_MAX);
    loop {
        queue.set_limit(limit);
        if queue.running() < RUNNING_MIN.min(running_max) / 2 && queue.waiting() == 0 {
            // A sudden flood starts from here, and not from a limit that nothing has tested.
            limit = resting;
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
        let test = if queue.waiting() > FLOOD_WAITING { FLOOD } else { BURST };
        let running = queue.running();
        // A cut starts from what is running, so that it takes effect at once, and only a limit that is in use grows.
        let next = match times[test.rank] - quickest > test.delay_max {
            true => limit.min(running) * test.cut_to_percent / 100,
            false => (limit + limit * test.growth_percent / 100).min(limit.max(2 * running)),
        };
        limit = next.max(test.running_min).min(running_max);
    }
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
