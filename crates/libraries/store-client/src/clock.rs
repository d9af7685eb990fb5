//! The store's clock, which each of its answers gives in `Date`.
//!
//! It is the one clock that the cluster's machines don't set. So nothing is erased for its age while this clock says that
//! the time hasn't come.

use std::time::{Duration, UNIX_EPOCH};

use tidewell_core::Timestamp;
use tokio::time::Instant;

/// A reading that contradicts the cluster's time is taken again when it is this old.
const DOUBTED_AFTER: Duration = Duration::from_secs(10);
/// S3 accepts a client whose clock is this far from its own, so that much is no contradiction.
const SKEW_MS_MAX: u64 = 15 * 60 * 1000;

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    at: Instant,
    /// Absent if the store gives none.
    date: Option<Timestamp>,
}

impl Reading {
    pub fn of(date: Option<&str>) -> Self {
        let date =
            date.and_then(|date| httpdate::parse_http_date(date).ok()?.duration_since(UNIX_EPOCH).ok());
        Self { at: Instant::now(), date: date.map(|date| Timestamp(date.as_millis() as u64)) }
    }

    pub fn is_trusted(self) -> bool {
        self.lag_ms() == 0 || self.at.elapsed() < DOUBTED_AFTER
    }

    pub fn lag_ms(self) -> u64 {
        let lag = |date: Timestamp| {
            Timestamp::now().0.saturating_sub(date.0 + self.at.elapsed().as_millis() as u64)
        };
        self.date.map(lag).filter(|ms| *ms > SKEW_MS_MAX).unwrap_or(0)
    }
}
