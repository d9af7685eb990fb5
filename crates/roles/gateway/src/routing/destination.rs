//! Which database a request means, since a name can pass from one to another while the request is held up.

use std::time::{Duration, Instant};

use tidewell_core::{DatabaseId, Timestamp};

use crate::auth::{Grant, Tenancy};
use crate::failure::{Failure, Result};

/// How far two gateways' readings of the cluster's clock may differ.
const CLOCK_MARGIN_MS: u64 = 100;

#[derive(Clone, Copy)]
pub struct Destination<'a> {
    pub grant: &'a Grant,
    pub name: &'a str,
    pub meant: Meant,
    pub replica: bool,
}

/// Which of the databases that have had a name, or will.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meant {
    Exactly(DatabaseId),
    /// Not one whose creation began after the request arrived. That is an instant and not a time, since a gateway that has
    /// just started may learn the cluster's time while it holds the request.
    AsOf(Instant),
}

impl Meant {
    pub fn now() -> Self {
        Self::AsOf(Instant::now())
    }

    fn admits(self, database: DatabaseId) -> bool {
        match self {
            Self::Exactly(id) => id == database,
            Self::AsOf(arrived) => !began_within(database, arrived.elapsed(), Timestamp::now),
        }
    }
}

/// A time that is still to come is no time at all: the id is an old, random one, or a clock was wrong.
fn began_within(database: DatabaseId, held: Duration, now: impl FnOnce() -> Timestamp) -> bool {
    let held_ms = held.as_millis() as u64;
    held_ms > 0
        && (now().0 + CLOCK_MARGIN_MS)
            .checked_sub(database.time().0)
            .is_some_and(|age| (1..held_ms).contains(&age))
}

impl Destination<'_> {
    /// Whether the request may go to the database that now has its name.
    pub fn check(&self, tenancy: &Tenancy) -> Result<()> {
        self.grant.check(self.name, tenancy)?;
        if self.meant.admits(tenancy.database) {
            return Ok(());
        }
        let name = self.name;
        // Where clocks disagree, the cluster's time may have gone back to when this very database was made.
        let clocks_disagree = Timestamp::now().0.abs_diff(Timestamp::on_this_machine().0) > CLOCK_MARGIN_MS;
        if clocks_disagree && matches!(self.meant, Meant::AsOf(_)) {
            return Err(Failure::unavailable(format_args!(
                "`{name}` may have become another database while this request was held"
            )));
        }
        Err(Failure::not_found(format_args!(
            "the database that this request meant is gone, and another is now named `{name}`"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_database_begun_while_a_request_was_held_is_refused() {
        let admits = |begun, now| {
            let held = Duration::from_millis(now - 5000);
            !began_within(DatabaseId::drawn_at(Timestamp(begun)), held, || Timestamp(now))
        };
        assert_eq!(
            [0, 5050, 5200, 9050, 60_000].map(|begun| admits(begun, 9000)),
            [true, true, false, false, true]
        );
        assert!((4000..6000).all(|begun| admits(begun, 5000)), "a request that wasn't held goes by no clock");
    }
}
