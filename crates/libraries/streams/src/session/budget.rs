//! Holds each statement of a request to the host's budget or block. The host admits any request that arrives in a
//! transaction, though it may go on to begin another.
//!
//! A request's rows count as it ends, since the host may yet have it run again. Those of a long one count sooner if they
//! could pass the budget, and the host must then not repeat it.

use std::time::{Duration, Instant};

use tidewell_engine::Counts;
use tidewell_hrana::{Error, Standing, code};
use tidewell_sql_text::{self as sql, Kind};

use super::request::Request;
use crate::storage::Leeway;

const LONG: Duration = Duration::from_millis(500);

impl Request<'_> {
    /// Due before each statement.
    pub(super) fn check_budget(&mut self, text: &str, now: Instant) -> Result<(), Error> {
        let is_first = self.began.is_none();
        let began = *self.began.get_or_insert(now);
        let Some(leeway) = self.stream.database.storage().leeway() else { return Ok(()) };
        if now - began >= LONG {
            self.count_early(&leeway)?;
        }
        // A client puts its settings back after a transaction, and would take that failure for the transaction's.
        let is_setting =
            || matches!(sql::statements(text).next().map(Kind::of), Some(Kind::Pragma { may_write: false }));
        let continues =
            self.stream.has_live_transaction() || is_first && self.stream.standing() == Standing::Open;
        leeway.refusal.filter(|_| !continues && !is_setting()).map_or(Ok(()), Err)
    }

    fn count_early(&mut self, leeway: &Leeway) -> Result<(), Error> {
        let stream = &mut *self.stream;
        let Counts { rows_read, rows_written, .. } = stream.uncounted.beyond(stream.counted_early);
        let streams = stream.database.monitor().stream_count() as u64;
        if rows_read <= leeway.rows_read / streams && rows_written <= leeway.rows_written / streams {
            return Ok(());
        }
        let rows = Counts { rows_read, rows_written, ..Counts::default() };
        stream.counted_early += rows;
        if stream.is_repeat {
            let why =
                "the request was cut off by a fail-over, and is too large to repeat under the monthly budget";
            return Err(Error::refusal(code::UNAVAILABLE, why, 1000));
        }
        stream.database.count(rows);
        Ok(())
    }
}
