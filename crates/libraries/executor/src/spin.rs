//! Polling for the next piece of work instead of sleeping, while it keeps coming quickly.

use std::thread;
use std::time::{Duration, Instant};

/// How many waits in a row must have been short. So a quiet process never spins, even after a burst.
const STREAK_MIN: u32 = 16;
const STREAK_MAX: u32 = 64;
/// A look that takes longer means that another thread wanted this core.
const LOOK_TIME_MAX: Duration = Duration::from_micros(150);
const REST: Duration = Duration::from_millis(20);

/// One place where a thread waits, and what its waits have been like.
pub struct Spin {
    time_max: Duration,
    streak: u32,
    /// How often lately a spin has had to share its core.
    crowding: u32,
    resting_until: Instant,
}

impl Spin {
    /// No wait spins for longer than `time_max`, and zero never does.
    pub fn new(time_max: Duration) -> Self {
        Self { time_max, streak: 0, crowding: 0, resting_until: Instant::now() }
    }

    /// Returns once `is_ready` has given true, or else `sleep` has returned.
    pub fn wait(&mut self, is_ready: impl FnMut() -> bool, sleep: impl FnOnce()) {
        let started = Instant::now();
        if self.streak < STREAK_MIN || started < self.resting_until || !self.spin(started, is_ready) {
            sleep();
        }
        // Waits are longer while the processes at the other end sleep too, so they get some slack.
        let was_short = started.elapsed() < 2 * self.time_max;
        self.streak = if was_short { STREAK_MAX.min(self.streak + 1) } else { self.streak / 2 };
    }

    /// Polls for as long as it may, whatever earlier waits were like, and gives whether `is_ready` gave true.
    pub fn try_wait(&mut self, is_ready: impl FnMut() -> bool) -> bool {
        let started = Instant::now();
        started >= self.resting_until && self.spin(started, is_ready)
    }

    fn spin(&mut self, started: Instant, mut is_ready: impl FnMut() -> bool) -> bool {
        let mut looked = started;
        while looked - started < self.time_max {
            if is_ready() {
                self.crowding = self.crowding.saturating_sub(1);
                return true;
            }
            thread::yield_now();
            let before = std::mem::replace(&mut looked, Instant::now());
            if looked - before > LOOK_TIME_MAX {
                self.crowding += STREAK_MIN;
                if self.crowding > STREAK_MAX {
                    (self.crowding, self.resting_until) = (STREAK_MAX, looked + REST);
                }
                break;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_spins_where_waits_are_long_or_when_told_not_to() {
        for (time_max, wait) in
            [(100, 300), (0, 0)].map(|us| (Duration::from_micros(us.0), Duration::from_micros(us.1)))
        {
            let mut spin = Spin::new(time_max);
            (0..100).for_each(|_| spin.wait(|| panic!("it spun"), || thread::sleep(wait)));
        }
    }

    #[test]
    fn spins_once_waits_have_been_short() {
        let (mut spin, mut sleeps) = (Spin::new(Duration::from_secs(60)), 0);
        (0..100).for_each(|_| spin.wait(|| true, || sleeps += 1));
        assert_eq!(sleeps, STREAK_MIN);
    }
}
