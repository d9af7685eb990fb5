//! What a database's requests count for.

use std::ops::AddAssign;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub requests: u64,
    pub rows_read: u64,
    pub rows_written: u64,
    /// Statements that failed.
    pub failures: u64,
}

impl Counts {
    /// Without the rows that have been `counted`.
    #[must_use]
    pub fn beyond(self, counted: Self) -> Self {
        Self {
            rows_read: self.rows_read.saturating_sub(counted.rows_read),
            rows_written: self.rows_written.saturating_sub(counted.rows_written),
            ..self
        }
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.requests += more.requests;
        self.rows_read += more.rows_read;
        self.rows_written += more.rows_written;
        self.failures += more.failures;
    }
}
