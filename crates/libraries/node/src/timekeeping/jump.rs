//! Decides whether a node that is sure of the time follows the members' clocks when they jump. No I/O.

use std::time::Duration;

use tidewell_core::Timestamp;
use tokio::time::Instant;

/// What a jump has expired is gone for good, so it must last this long first.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(10 * 60);

#[derive(Default)]
pub(super) struct Jump {
    /// The correction that the clocks ask for, and since when.
    held: Option<(i64, Instant)>,
}

impl Jump {
    /// The correction to use. `steady_ms` keeps the time that the cluster has, and `wanted_ms` follows the clocks.
    pub fn judge(&mut self, now: Instant, steady_ms: i64, wanted_ms: i64) -> i64 {
        let is_near = |ms: i64| ms.abs_diff(wanted_ms) <= Timestamp::STEP_MS_MAX;
        let since = self.held.filter(|(ms, _)| is_near(*ms)).map_or(now, |(_, since)| since);
        self.held = (!is_near(steady_ms)).then_some((wanted_ms, since));
        if self.held.is_some() && now < since + HOLD_TIME { steady_ms } else { wanted_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: i64 = 86_400_000;

    #[test]
    fn only_a_jump_that_lasts_is_followed() {
        let (start, mut jump) = (Instant::now(), Jump::default());
        let mut at = |holds: u32, wanted_ms| jump.judge(start + holds * HOLD_TIME, 0, wanted_ms);
        assert_eq!(at(0, 60_000), 60_000);
        assert_eq!([at(0, DAY_MS), at(1, 5), at(2, DAY_MS)], [0, 5, 0]);
        assert_eq!([at(3, -DAY_MS), at(4, -DAY_MS), at(4, -DAY_MS)], [0, -DAY_MS, -DAY_MS]);
    }
}
