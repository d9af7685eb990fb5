//! Whether reads are waiting for this node, and not for the store.
//!
//! A second copy of a read costs nearly as much CPU as the first. It costs bytes too once the node is too slow to cut
//! the loser off in time, which slows it further. So each read notes what the node added to it: how late a timer
//! fired, for want of a core, and how long its bytes took, for want of a network. While that is long, none is hedged.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout};

const TIMER: Duration = Duration::from_millis(10);
/// What an answer's bytes may take on a network that isn't full.
const BODY_TIME: Duration = Duration::from_millis(20);
const BODY_BYTES_PER_US: u64 = 40;
/// A wake meets such a delay a dozen times, and its hedges save it about 85 ms.
const DELAY_MAX: Duration = Duration::from_millis(8);
/// So that one stall isn't taken for congestion.
const SAMPLE_MAX: Duration = Duration::from_millis(50);
const SAMPLES: u64 = 64;

#[derive(Default)]
pub(crate) struct Congestion {
    /// A running mean.
    delay_us: AtomicU64,
}

impl Congestion {
    pub fn is_heavy(&self) -> bool {
        Duration::from_micros(self.delay_us.load(Relaxed)) > DELAY_MAX
    }

    /// Gives how late a timer fired while `request` waited, and its answer.
    pub async fn lateness_during<T>(request: impl Future<Output = T>) -> (Duration, T) {
        let (due, mut request) = (Instant::now() + TIMER, pin!(request));
        let early = timeout(TIMER, &mut request).await;
        match (due.elapsed(), early) {
            (lateness, Ok(answer)) => (lateness, answer),
            (lateness, Err(_)) => (lateness, request.await),
        }
    }

    pub fn note(&self, lateness: Duration, body_time: Duration, bytes: usize) {
        let fair = BODY_TIME + Duration::from_micros(bytes as u64 / BODY_BYTES_PER_US);
        let delay_us = (lateness + body_time.saturating_sub(fair)).min(SAMPLE_MAX).as_micros() as u64;
        let mean = self.delay_us.load(Relaxed);
        self.delay_us.store((mean * (SAMPLES - 1) + delay_us) / SAMPLES, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_delay_is_congestion_and_a_stall_or_a_long_answer_is_not() {
        let heavy_after = |node: &Congestion, reads, lateness_ms, body_ms, bytes| {
            let [lateness, body] = [lateness_ms, body_ms].map(Duration::from_millis);
            (0..reads).for_each(|_| node.note(lateness, body, bytes));
            node.is_heavy()
        };
        let node = &Congestion::default();
        assert!(!heavy_after(node, 500, 1, 80, 8 << 20));
        assert!(!heavy_after(node, 4, 5000, 0, 4096));
        assert!(heavy_after(node, 100, 20, 0, 4096));
        assert!(!heavy_after(node, 100, 1, 5, 500_000));
        assert!(heavy_after(node, 100, 1, 80, 500_000));
    }
}
