//! What holds copies back: an allowance for each day, and a storm of wakes.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const RECENT_HALF_LIFE: Duration = Duration::from_secs(4);
/// So a steady stream of wakes is a storm for this long, and is then the usual load, which footholds are there to lighten.
const USUAL_HALF_LIFE: Duration = Duration::from_secs(120);
/// About one wake a second, or five at once.
const STORM_WAKES_MIN: f64 = 4.5;

pub(super) struct Allowances<K> {
    spent_until: BTreeMap<K, Instant>,
    /// How many were left when those that had caught up were last dropped.
    swept_len: usize,
}

impl<K> Default for Allowances<K> {
    fn default() -> Self {
        Self { spent_until: BTreeMap::new(), swept_len: 0 }
    }
}

impl<K: Ord> Allowances<K> {
    /// How long it must wait, if it is over a day ahead.
    pub fn wait(&self, key: &K) -> Option<Duration> {
        (*self.spent_until.get(key)? - Instant::now()).checked_sub(DAY)
    }

    pub fn spend(&mut self, key: K, bytes: u64, bytes_a_day: u64) {
        let now = Instant::now();
        if self.spent_until.len() > 2 * self.swept_len {
            self.spent_until.retain(|_, until| *until > now);
            self.swept_len = self.spent_until.len();
        }
        let until = self.spent_until.entry(key).or_insert(now);
        *until = now.max(*until) + DAY.mul_f64(bytes as f64 / bytes_a_day.max(1) as f64);
    }
}

/// The server's wakes, as two counts that fade.
#[derive(Default)]
pub(super) struct Wakes {
    recent: f64,
    usual: f64,
    counted_at: Option<Instant>,
}

impl Wakes {
    fn counts(&self) -> (f64, f64) {
        let elapsed = self.counted_at.map_or(Duration::ZERO, |at| at.elapsed());
        let left = |half_life| 0.5f64.powf(elapsed.div_duration_f64(half_life));
        (self.recent * left(RECENT_HALF_LIFE), self.usual * left(USUAL_HALF_LIFE))
    }

    pub fn note(&mut self) {
        let (recent, usual) = self.counts();
        *self = Self { recent: recent + 1.0, usual: usual + 1.0, counted_at: Some(Instant::now()) };
    }

    /// Whether wakes come at over twice their usual rate. No stream of them can keep that up.
    pub fn is_storm(&self) -> bool {
        let (recent, usual) = self.counts();
        recent >= STORM_WAKES_MIN
            && recent / RECENT_HALF_LIFE.as_secs_f64() > 2.0 * usual / USUAL_HALF_LIFE.as_secs_f64()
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
    async fn a_storm_ends_with_its_wakes_or_after_two_minutes_and_a_larger_one_may_follow() {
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
        assert!(!is_storm_after(1, 3_600_000).await);
        assert!(is_storm_after(1150, 100).await);
        assert!(!is_storm_after(100, 100).await);
        assert!(!is_storm_after(10_000, 100).await);
        assert!(is_storm_after(200, 10).await);
    }

    #[tokio::test(start_paused = true)]
    async fn bursts_of_any_length_leave_time_for_upkeep() {
        for (burst_s, rest_s) in [(1, 5), (10, 10), (60, 5), (100, 30), (110, 1)] {
            let (mut wakes, mut calm_s) = (Wakes::default(), 0);
            for second in 0..3600 {
                (0..100).filter(|_| second % (burst_s + rest_s) < burst_s).for_each(|_| wakes.note());
                sleep(Duration::from_secs(1)).await;
                calm_s += u32::from(!wakes.is_storm());
            }
            assert!(calm_s > 1800, "{calm_s} s in an hour, with bursts of {burst_s} s");
        }
    }
}
