//! Turns the counts that a database keeps into its recent rates.

use std::time::Duration;

use tokio::time::Instant;

/// A database that has been awake for fewer may be about to leave by itself.
const STAY_ROUNDS_MIN: u32 = 2;

/// The loads on a compute, a page server and each log node, and the pages that were fetched for misses, filled and recalled.
pub type Counts = [f64; 6];

/// One database's recent rates. What it did a round ago counts half.
pub struct Scales {
    woke: Instant,
    read: Instant,
    counts: Counts,
    recent: Counts,
    recent_s: f64,
}

impl Scales {
    pub fn new(now: Instant) -> Self {
        Self { woke: now, read: now, counts: Counts::default(), recent: Counts::default(), recent_s: 0.0 }
    }

    /// Also gives whether the database has been at work for some time, and still is.
    pub fn read(&mut self, now: Instant, counts: Counts, round: Duration) -> (Counts, bool) {
        let elapsed = now - std::mem::replace(&mut self.read, now);
        let before = std::mem::replace(&mut self.counts, counts);
        let fading = 0.5f64.powf(elapsed.div_duration_f64(round));
        self.recent = std::array::from_fn(|at| fading * self.recent[at] + (counts[at] - before[at]).max(0.0));
        self.recent_s = fading * self.recent_s + elapsed.as_secs_f64();
        // A wake's first moments are no rate.
        let rates = self.recent.map(|count| count / self.recent_s.max(round.as_secs_f64() / 2.0));
        let goes_on = counts[0] - before[0] > rates[0] * elapsed.as_secs_f64() / 2.0;
        (rates, goes_on && now - self.woke >= STAY_ROUNDS_MIN * round)
    }
}

#[test]
fn only_work_that_has_lasted_and_goes_on_is_steady() {
    let (start, round) = (Instant::now(), Duration::from_secs(4));
    let mut scales = Scales::new(start);
    let readings = [(1, 40.0), (2, 80.0), (3, 120.0), (4, 120.0)].map(|(rounds, count)| {
        let (rates, is_steady) = scales.read(start + rounds * round, [count; 6], round);
        (rates[0].round(), is_steady)
    });
    assert_eq!(readings, [(10.0, false), (10.0, true), (10.0, true), (5.0, false)]);
}
