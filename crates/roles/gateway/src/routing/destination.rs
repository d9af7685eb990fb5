//! Which database a request means, since a name can pass from one to another while the request is held up.

use std::time::{Duration, Instant};

use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::names::{Naming, without_host_mark};

use crate::auth::{Grant, Tenancy};
use crate::failure::{Failure, Result};

/// The header that has the id of the database that the caller means.
pub const DATABASE_ID: &str = "Tidewell-Database-Id";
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
    /// Not one that got the name after the request arrived. That is an instant and not a time, since a gateway that has
    /// just started may learn the cluster's time while it holds the request.
    AsOf(Instant),
}

impl Meant {
    pub fn now() -> Self {
        Self::AsOf(Instant::now())
    }

    /// What a request means that has this value, or none, for [`DATABASE_ID`].
    pub fn unless_given(self, id: Option<&[u8]>) -> Result<Self> {
        let Some(id) = id else { return Ok(self) };
        let id = str::from_utf8(id).ok().and_then(|text| text.parse().ok());
        id.map(Self::Exactly)
            .ok_or_else(|| Failure::bad_request(format_args!("{DATABASE_ID} must be a database's `id`")))
    }
}

/// When a database got its name, as closely as this gateway knows.
#[derive(Clone, Copy, Debug)]
pub struct Tenure {
    pub at: Timestamp,
    earliest: Option<Instant>,
    latest: Option<Instant>,
    /// This gateway's clock can be compared with `at`.
    has_clock: bool,
}

impl Tenure {
    /// From an answer that has just come, to a question sent at `asked`.
    pub fn new(Naming { at, age_min, is_exact }: Naming, asked: Instant) -> Self {
        let earliest = asked.checked_sub(age_min).filter(|_| is_exact);
        Self { at, earliest, latest: Instant::now().checked_sub(age_min), has_clock: true }
    }

    pub fn by_clock(self, has_clock: bool) -> Self {
        Self { has_clock, ..self }
    }

    /// Whether it began after a request `arrived`, or `None` if it seems so. The cluster's clock can be set back,
    /// so it only raises that doubt, where the catalog's leader is too new or its answer too slow to tell.
    fn began_after(&self, arrived: Instant, held: Duration, now: impl FnOnce() -> Timestamp) -> Option<bool> {
        if self.latest.is_none_or(|latest| latest <= arrived) {
            Some(false)
        } else if self.earliest.is_some_and(|earliest| earliest > arrived) {
            Some(true)
        } else if !self.has_clock {
            None
        } else {
            // A time that is still to come is no time at all: the id is an old, random one, or a clock was wrong.
            let age = (now().0 + CLOCK_MARGIN_MS).checked_sub(self.at.0);
            let held_ms = held.as_millis() as u64;
            (!age.is_some_and(|age| (1..held_ms).contains(&age))).then_some(false)
        }
    }
}

impl Destination<'_> {
    /// Whether the request may go to the database that now has its name.
    pub fn check(&self, tenancy: &Tenancy, tenure: &Tenure) -> Result<()> {
        let name = without_host_mark(self.name);
        self.grant.check(name, tenancy)?;
        let is_another = match self.meant {
            Meant::Exactly(id) => Some(id != tenancy.database),
            Meant::AsOf(arrived) => tenure.began_after(arrived, arrived.elapsed(), Timestamp::now),
        };
        match is_another {
            Some(false) => Ok(()),
            Some(true) => Err(Failure::not_found(format_args!(
                "the database that this request meant is gone, and another is now named `{name}`"
            ))),
            None => Err(Failure::unavailable(format_args!(
                "`{name}` may have become another database while this request was held"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELD: Duration = Duration::from_secs(4);

    /// For a request that has been held for 4 s, when the cluster's clock reads 9 s.
    fn began_after(at_ms: u64, age_s: u64, is_exact: bool) -> Option<bool> {
        let now = Instant::now();
        let naming = Naming { at: Timestamp(at_ms), age_min: Duration::from_secs(age_s), is_exact };
        Tenure::new(naming, now).began_after(now - HELD, HELD, || Timestamp(9000))
    }

    #[test]
    fn the_leaders_timing_decides_whatever_the_clock_says() {
        for at_ms in [0, 7000, 60_000] {
            assert_eq!(began_after(at_ms, 2, true), Some(true));
            assert_eq!([true, false].map(|is_exact| began_after(at_ms, 30, is_exact)), [Some(false); 2]);
        }
    }

    #[test]
    fn the_clock_alone_never_says_that_a_database_is_gone() {
        let verdicts = [0, 5050, 5200, 7000, 9050, 60_000].map(|at_ms| began_after(at_ms, 1, false));
        assert_eq!(verdicts, [Some(false), Some(false), None, None, None, Some(false)]);
    }

    #[test]
    fn a_gateway_without_the_clusters_time_goes_only_by_the_age_of_a_name() {
        let verdicts = [1, 30].map(|age_s| {
            let naming = Naming { age_min: Duration::from_secs(age_s), ..Naming::default() };
            let now = Instant::now();
            Tenure::new(naming, now).by_clock(false).began_after(now - HELD, HELD, || Timestamp(9000))
        });
        assert_eq!(verdicts, [None, Some(false)]);
    }

    #[test]
    fn a_request_that_was_not_held_goes_by_no_clock() {
        let arrived = Instant::now();
        for at in (4000..6000).map(Timestamp) {
            let tenure = Tenure {
                at,
                earliest: None,
                latest: Some(arrived + Duration::from_millis(1)),
                has_clock: true,
            };
            assert_eq!(
                tenure.began_after(arrived, Duration::ZERO, || Timestamp(5000)),
                Some(false),
                "{at:?}"
            );
        }
    }
}
