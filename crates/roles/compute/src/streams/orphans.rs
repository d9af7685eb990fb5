//! Keeps the rest of a lost transaction from committing, where nothing but its timing gives it away.
//!
//! After a network error `@tursodatabase/serverless` forgets its baton, and its next statement looks like a new client's.
//! A gateway that knows its own URL marks that client. Otherwise all that shows is that such a client's transaction has
//! ended without it, and for a moment no new stream of that kind commits outside a transaction of its own. A write that
//! has waited for the lost transaction's lock is caught too, since it is judged when it commits.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_hrana::code;
use tidewell_wire::compute::ComputeError;
use tokio::time::Instant;

use super::{Held, Streams};
use crate::failure;

const REFUSAL_TIME: Duration = Duration::from_secs(5);
const REMEMBERED: usize = 64;

/// The latest such streams whose clients haven't come back with their batons, and when each was lost.
#[derive(Default)]
pub struct Losses(VecDeque<(u64, Instant)>);

impl Losses {
    /// Call it before the transaction's lock is freed.
    pub(super) fn note(&mut self, stream: u64, held: &Held) {
        if held.could_leave_orphans() {
            self.0.truncate(REMEMBERED - 1);
            self.0.push_front((stream, Instant::now()));
        }
    }

    fn reach(&self, time: Instant) -> bool {
        self.0.front().is_some_and(|(_, lost)| time < *lost + REFUSAL_TIME)
    }
}

impl Held {
    /// Its client will get no further answer, though its request may still run.
    pub(super) fn is_cut_off(&self) -> bool {
        self.given_up || self.carriers.latest_has_ended()
    }

    fn could_leave_orphans(&self) -> bool {
        self.is_forgetful
            && !self.aborted
            && self.parked.as_ref().is_none_or(|(session, _)| session.state().in_transaction())
    }
}

impl Streams {
    /// The stream's client still has its baton.
    pub fn note_return(&self, stream: u64) {
        self.table.lock().losses.0.retain(|(lost, _)| *lost != stream);
    }

    /// Whether such a transaction has just been lost, or could be found to be.
    pub fn may_have_orphans(&self) -> bool {
        let table = self.table.lock();
        table.losses.reach(Instant::now()) || table.held.values().any(Held::could_leave_orphans)
    }

    /// Judges the commit of a request that might be an orphan's.
    pub fn refuse_orphan(&self, arrived: Instant) -> Result<(), ComputeError> {
        let table = self.table.lock();
        let is_cut_off = |held: &Held| held.could_leave_orphans() && held.is_cut_off();
        if !table.losses.reach(arrived) && !table.held.values().any(is_cut_off) {
            return Ok(());
        }
        let why = format_args!(
            "this write was rolled back, since it may be the rest of a transaction that has just lost its connection. \
            If it isn't, send it again in {} s. Gateways that have --public-url can tell",
            REFUSAL_TIME.as_secs()
        );
        Err(failure::invalid(409, code::TRANSACTION_ABORTED, why))
    }
}
