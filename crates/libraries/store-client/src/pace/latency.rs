//! When a read's second copy is due, going by how long recent answers took to begin.
//!
//! The sooner of two copies gains about a fifth of the spread from p10 to p90. Where that is worth a request, both go
//! at once. Elsewhere the second goes at the p90, which cuts off the tail for a tenth more requests.
//! `journal/decisions/wakes/store-client.md` compares the policies.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

const SAMPLES_MAX: usize = 256;
/// Fewer say nothing of the spread. So many of the latest say whether the store is slow now.
const SAMPLES_MIN: usize = 32;
const JUDGE_EVERY: usize = 8;
/// The least time that is worth a request.
const GAIN_MIN: Duration = Duration::from_millis(20);
/// Answers that usually take longer have stood in a queue, which more copies would only lengthen.
const QUEUEING: Duration = Duration::from_millis(500);
const STALLED_MIN: Duration = Duration::from_millis(300);
const OVERDUE_MIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Timing {
    /// When to send the second copy of a read that somebody waits for.
    pub hedge: Option<Duration>,
    /// When to send it for a read that isn't worth a hedge, since its request seems to have stalled.
    pub stalled: Option<Duration>,
    /// When any request is so late that its connection may be dead.
    pub overdue: Duration,
}

pub(crate) struct Latencies(Mutex<Window>);

struct Window {
    samples: VecDeque<Duration>,
    noted: usize,
    timing: Timing,
}

impl Default for Latencies {
    fn default() -> Self {
        let timing = Timing { hedge: Some(Duration::ZERO), stalled: None, overdue: OVERDUE_MIN };
        Self(Mutex::new(Window { samples: VecDeque::new(), noted: 0, timing }))
    }
}

fn percentiles<'a, const N: usize>(
    samples: impl Iterator<Item = &'a Duration>,
    wanted: [usize; N],
) -> [Duration; N] {
    let mut sorted: Vec<_> = samples.copied().collect();
    sorted.sort_unstable();
    wanted.map(|percent| sorted[sorted.len() * percent / 100])
}

impl Latencies {
    pub fn timing(&self) -> Timing {
        self.0.lock().timing
    }

    /// For every copy, the losers too. The winners alone would look quicker and steadier than the store is.
    pub fn note(&self, latency: Duration) {
        let Window { samples, noted, timing } = &mut *self.0.lock();
        samples.truncate(SAMPLES_MAX - 1);
        samples.push_front(latency);
        *noted += 1;
        if *noted > JUDGE_EVERY && !noted.is_multiple_of(JUDGE_EVERY) {
            return;
        }
        let [p10, p90, p99] = percentiles(samples.iter(), [10, 90, 99]);
        let [lately] = percentiles(samples.iter().take(SAMPLES_MIN), [50]);
        let at_once = samples.len() < SAMPLES_MIN || (p90 - p10) / 5 >= GAIN_MIN;
        let hedge = (lately < QUEUEING).then_some(if at_once { Duration::ZERO } else { p90.max(GAIN_MIN) });
        let stalled = hedge.filter(|_| samples.len() >= SAMPLES_MIN).map(|_| STALLED_MIN.max(2 * p90));
        *timing = Timing { hedge, stalled, overdue: OVERDUE_MIN.max(2 * p99) };
    }
}
