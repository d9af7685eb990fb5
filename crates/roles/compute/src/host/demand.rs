//! How much is asked of this compute. Unlike its use of the CPU, that goes on rising past what it can do.

use std::time::{Duration, Instant};

/// Long enough to span several refusals of long statements, and short enough for every scrape to see a new figure.
const WINDOW: Duration = Duration::from_secs(5);

/// Totals since the process started.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Instant,
    pub cpu: Duration,
    /// The threads' time in tasks. On a machine that others share, it is more than the CPU that they got.
    pub busy: Duration,
    pub requests: u64,
    /// Those of them that were refused for want of CPU.
    pub shed: u64,
}

#[derive(Default)]
pub struct Demand {
    last: Option<Reading>,
    /// The greatest delay since then.
    delay: Duration,
    /// The count of refusals, and when it last rose.
    shed: Option<(u64, Instant)>,
    /// In the last window.
    busy_cores: f64,
}

impl Demand {
    /// One database's writers may be refused while most threads have nothing to do.
    pub fn is_excessive(&self, now: Instant, threads: f64) -> bool {
        self.shed.is_some_and(|(_, at)| now - at < WINDOW) && self.is_half_busy(threads)
    }

    pub fn is_half_busy(&self, threads: f64) -> bool {
        self.busy_cores > threads / 2.0
    }

    /// At the end of each window, gives the cores that were asked for in it, and its greatest delay. A refused request
    /// is taken to cost as much as one that ran.
    pub fn note(&mut self, now: Reading, delay: Duration) -> Option<(f64, Duration)> {
        self.delay = self.delay.max(delay);
        if now.shed > self.shed.map_or(0, |(count, _)| count) {
            self.shed = Some((now.shed, now.at));
        }
        let last = *self.last.get_or_insert(now);
        (now.at - last.at >= WINDOW).then_some(())?;
        self.last = Some(now);
        let shed = now.shed - last.shed;
        let ran = (now.requests - last.requests).saturating_sub(shed).max(1);
        // The simulator counts each thread's CPU apart, so a reading on another thread can be lower.
        self.busy_cores =
            now.cpu.saturating_sub(last.cpu).max(now.busy - last.busy).div_duration_f64(now.at - last.at);
        Some((self.busy_cores * (1.0 + shed as f64 / ran as f64), std::mem::take(&mut self.delay)))
    }
}

#[test]
fn refused_requests_count_as_demand() {
    let (start, mut demand) = (Instant::now(), Demand::default());
    let mut note = |seconds, cpu, requests, shed, delay| {
        let [elapsed, cpu, delay] = [seconds, cpu, delay].map(Duration::from_secs);
        let noted = demand.note(Reading { at: start + elapsed, cpu, busy: cpu / 2, requests, shed }, delay);
        noted.map(|(cores, delay)| (cores, delay.as_secs()))
    };
    assert_eq!(note(0, 0, 0, 0, 0), None);
    assert_eq!(note(10, 5, 100, 0, 0), Some((0.5, 0)));
    assert_eq!(note(11, 6, 160, 40, 2), None);
    assert_eq!(note(20, 15, 700, 400, 1), Some((3.0, 2)));
    let is_excessive = |(at, threads)| demand.is_excessive(start + Duration::from_secs(at), threads);
    assert_eq!([(24, 1.0), (24, 8.0), (25, 1.0)].map(is_excessive), [true, false, false]);
}

#[test]
fn cores_that_are_waited_for_count_as_demand() {
    let (start, mut demand) = (Instant::now(), Demand::default());
    let mut note = |seconds: u32| {
        let elapsed = Duration::from_secs(seconds.into());
        let (at, requests) = (start + elapsed, seconds.into());
        demand.note(Reading { at, cpu: elapsed / 2, busy: elapsed * 2, requests, shed: 0 }, Duration::ZERO)
    };
    assert_eq!([note(0), note(10)], [None, Some((2.0, Duration::ZERO))]);
}
