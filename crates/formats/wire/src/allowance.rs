//! What a row and a refusal hold of [monthly budgets](crate::budget).

use std::array::from_fn;

use jiff::tz::Offset;
use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;

/// The figures that a budget can limit, in the order of [`Figures`] and [`Budget`].
pub const NAMES: [&str; 5] = ["cpu_ms", "rows_read", "rows_written", "bytes_written", "bytes_sent"];
/// How many of a figure's units make one of its budget's.
const UNITS: [u64; 5] = [1000, 1, 1, 1, 1];

/// A UTC month, counted from the year 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Month(u32);

impl Month {
    pub fn of(time: Timestamp) -> Self {
        let time = i64::try_from(time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
        let date = Offset::UTC.to_datetime(time.unwrap_or(jiff::Timestamp::MAX));
        Self(date.year() as u32 * 12 + date.month() as u32 - 1)
    }

    /// When the next one starts.
    pub fn end(self) -> Timestamp {
        let next = self.0 + 1;
        let start = jiff::civil::DateTime::new((next / 12) as i16, (next % 12) as i8 + 1, 1, 0, 0, 0, 0);
        let start = start.and_then(|start| Offset::UTC.to_timestamp(start)).unwrap_or(jiff::Timestamp::MAX);
        Timestamp(start.as_millisecond().max(0) as u64)
    }
}

/// An amount of each of [`NAMES`], with CPU time in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures(pub [u64; 5]);

impl Figures {
    pub const UNLIMITED: Self = Self([u64::MAX; 5]);

    #[must_use]
    pub fn with(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        Self(from_fn(|at| each(self.0[at], other.0[at])))
    }

    pub fn exceed(self, bounds: Self) -> bool {
        self.0.into_iter().zip(bounds.0).any(|(figure, bound)| figure > bound)
    }
}

/// The most of each of [`NAMES`] that a month may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget(pub [Option<u64>; 5]);

impl Budget {
    pub fn is_set(&self) -> bool {
        *self != Self::default()
    }

    /// What is left, with the greatest number for no limit.
    pub fn room(&self, spent: Figures) -> Figures {
        let room = |at: usize, limit: u64| limit.saturating_mul(UNITS[at]).saturating_sub(spent.0[at]);
        Figures(from_fn(|at| self.0[at].map_or(u64::MAX, |limit| room(at, limit))))
    }

    /// The same in the budget's own units.
    #[must_use]
    pub fn left(&self, spent: Figures) -> Self {
        Self(from_fn(|at| self.0[at].map(|limit| limit.saturating_sub(spent.0[at] / UNITS[at]))))
    }

    /// The first limit that has been reached, and its place in [`NAMES`].
    pub fn reached(&self, spent: Figures) -> Option<(u8, u64)> {
        let at = self.left(spent).0.iter().position(|left| *left == Some(0))?;
        Some((at as u8, self.0[at]?))
    }
}

/// Why nothing new may start on a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Halt {
    #[error("the cluster's admin has blocked the database's team")]
    Blocked,
    #[error("the team has spent its monthly budget of {} {}", .0.1, NAMES[usize::from(.0.0)])]
    TeamSpent((u8, u64)),
    #[error("the database has spent its monthly budget of {} {}", .0.1, NAMES[usize::from(.0.0)])]
    Spent((u8, u64)),
}

/// What a database that is under a budget or a block may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub month: Month,
    pub halt: Option<Halt>,
    /// What each of its computes may use beyond its last report. All such shares together fit in what is left.
    pub share: Figures,
}

#[test]
fn a_month_ends_at_midnight_in_utc() {
    let at = |text: &str| Timestamp(text.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64);
    for (time, end) in
        [("2027-12-31T23:59:59.999Z", "2028-01-01T00:00Z"), ("2028-02-01T00:00Z", "2028-03-01T00:00Z")]
    {
        assert_eq!(Month::of(at(time)).end(), at(end));
    }
    assert!(Month::of(Timestamp(u64::MAX)).end() > at("9999-01-01T00:00Z"));
}
