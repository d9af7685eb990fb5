//! Bounds the connections that a process opens in vain. When everything is slow, every link looks cut.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const BURST: u32 = 8;
const ONE_EVERY: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// A token bucket, kept as the time at which it will be full.
#[derive(Default)]
pub struct Budget(Mutex<Option<Instant>>);

impl Budget {
    pub async fn take(&self) {
        while !self.try_take(Instant::now()) {
            sleep(LOOK_EVERY).await;
        }
    }

    fn try_take(&self, now: Instant) -> bool {
        let mut full_at = self.0.lock();
        let next = full_at.map_or(now, |at| at.max(now)) + ONE_EVERY;
        let may = next <= now + BURST * ONE_EVERY;
        if may {
            *full_at = Some(next);
        }
        may
    }

    /// A search that finds a way costs nothing, so any number of links can go round a real cut.
    pub fn refund(&self, count: u32) {
        let mut full_at = self.0.lock();
        *full_at = full_at.and_then(|at| at.checked_sub(count * ONE_EVERY));
    }
}

#[test]
fn only_what_is_spent_in_vain_runs_out() {
    let (budget, now) = (Budget::default(), Instant::now());
    for _ in 0..1000 {
        assert!(budget.try_take(now));
        budget.refund(1);
    }
    let taken = |at| (0..1000).filter(|_| budget.try_take(at)).count();
    assert_eq!([taken(now), taken(now + 2 * ONE_EVERY)], [8, 2]);
}
