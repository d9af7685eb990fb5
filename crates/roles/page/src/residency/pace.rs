//! What holds copies back: an allowance for each day, and a storm of wakes.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// With these, one wake a second is a storm.
const WAKES_HALF_LIFE: Duration = Duration::from_secs(4);
const STORM_WAKES_MIN: f64 = 5.0;
/// A longer one is the server's usual load, which footholds are there to lighten.
const STORM_TIME_MAX: Duration = Duration::from_secs(120);

/// Until when each has spent its allowance.
pub(super) struct Allowances<K>(BTreeMap<K, Instant>);

impl<K> Default for Allowances<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Allowances<K> {
    /// How long it must wait, if it is over a day ahead.
    pub fn wait(&mut self, key: &K) -> Option<Duration> {
        let now = Instant::now();
        self.0.retain(|_, until| *until > now);
        (*self.0.get(key)? - now).checked_sub(DAY)
    }

    pub fn spend(&mut self, key: K, bytes: u64, bytes_a_day: u64) {
        *self.0.entry(key).or_insert_with(Instant::now) +=
            DAY.mul_f64(bytes as f64 / bytes_a_day.max(1) as f64);
    }
}

/// The server's recent wakes.
#[derive(Default)]
pub(super) struct Wakes {
    /// How many, fading from the time of the last.
    recent: Option<(f64, Instant)>,
    storm_began: Option<Instant>,
}

impl Wakes {
    fn count(&self) -> f64 {
        self.recent
            .map_or(0.0, |(count, at)| count * 0.5f64.powf(at.elapsed().div_duration_f64(WAKES_HALF_LIFE)))
    }

    pub fn note(&mut self) {
        let count = self.count();
        self.recent = Some((count + 1.0, Instant::now()));
        self.storm_began.take_if(|_| count < STORM_WAKES_MIN / 2.0);
        if count + 1.0 >= STORM_WAKES_MIN {
            self.storm_began.get_or_insert_with(Instant::now);
        }
    }

    pub fn is_storm(&self) -> bool {
        self.storm_began.is_some_and(|at| at.elapsed() < STORM_TIME_MAX)
            && self.count() >= STORM_WAKES_MIN / 2.0
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_that_has_spent_a_days_worth_waits_and_others_do_not() {
        let mut allowances = Allowances::default();
        for _ in 0..3 {
            assert_eq!(allowances.wait(&"team"), None);
            allowances.spend("team", 3000, 8000);
        }
        assert_eq!(allowances.wait(&"team"), Some(DAY / 8));
        assert_eq!(allowances.wait(&"other"), None);
        sleep(DAY / 7).await;
        assert_eq!(allowances.wait(&"team"), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_storm_ends_with_its_wakes_or_after_two_minutes() {
        let mut wakes = Wakes::default();
        let mut is_storm_after = async |count, apart_ms| {
            for _ in 0..count {
                sleep(Duration::from_millis(apart_ms)).await;
                wakes.note();
            }
            wakes.is_storm()
        };
        assert!(!is_storm_after(100, 3000).await);
        assert!(is_storm_after(100, 600).await);
        assert!(!is_storm_after(2, 10_000).await);
        assert!(is_storm_after(100, 600).await);
        assert!(!is_storm_after(200, 600).await);
    }
}
