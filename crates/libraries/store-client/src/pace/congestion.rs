//! Whether reads are waiting for this node, and not for the store.
//!
//! A second copy of a read costs nearly as much CPU and network as the first. So reads note what the node adds to them:
//! how late a timer fires, for want of a core, and how long their bytes take, for want of a network. While timers
//! are late, none is hedged. Whose second copies a full network can carry is for the caller to say, by each read's urgency.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

const TIMER: Duration = Duration::from_millis(20);
/// What an answer's bytes may take on a network that isn't full.
const BODY_TIME: Duration = Duration::from_millis(20);
const BODY_BYTES_PER_US: u64 = 40;
/// A wake meets such a delay a dozen times, and its hedges save it about 85 ms.
const DELAY_MAX: Duration = Duration::from_millis(8);
/// So that one stall isn't taken for congestion.
const SAMPLE_MAX: Duration = Duration::from_millis(50);
const SAMPLES: u64 = 32;

/// A running mean of microseconds.
#[derive(Default)]
struct Mean(AtomicU64);

impl Mean {
    fn note(&self, delay: Duration) {
        let sum = self.0.load(Relaxed) * (SAMPLES - 1) + delay.min(SAMPLE_MAX).as_micros() as u64;
        self.0.store(sum / SAMPLES, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Congestion {
    lateness: Mean,
    body_delay: Mean,
    /// A timer costs a wake-up, so only one read at a time has one.
    timer: Mutex<()>,
}

impl Congestion {
    pub fn is_heavy(&self) -> bool {
        Duration::from_micros(self.lateness.0.load(Relaxed) + self.body_delay.0.load(Relaxed)) > DELAY_MAX
    }

    pub fn is_short_of_cores(&self) -> bool {
        self.lateness() > DELAY_MAX
    }

    pub fn lateness(&self) -> Duration {
        Duration::from_micros(self.lateness.0.load(Relaxed))
    }

    /// Notes how late a timer fires while `request` waits.
    pub async fn watch<T>(&self, request: impl Future<Output = T>) -> T {
        let mut request = pin!(request);
        if let Ok(_only) = self.timer.try_lock() {
            let due = Instant::now() + TIMER;
            let early = timeout(TIMER, &mut request).await;
            self.lateness.note(due.elapsed());
            if let Ok(answer) = early {
                return answer;
            }
        }
        request.await
    }

    pub fn note_body(&self, time: Duration, bytes: usize) {
        let fair = BODY_TIME + Duration::from_micros(bytes as u64 / BODY_BYTES_PER_US);
        self.body_delay.note(time.saturating_sub(fair));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_delay_is_congestion_and_a_stall_or_a_long_answer_is_not() {
        let heavy_after = |node: &Congestion, reads, lateness_ms, body_ms, bytes| {
            let [lateness, body] = [lateness_ms, body_ms].map(Duration::from_millis);
            for _ in 0..reads {
                node.lateness.note(lateness);
                node.note_body(body, bytes);
            }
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
