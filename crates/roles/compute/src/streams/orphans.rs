//! Keeps the rest of a lost transaction from committing, where nothing but its timing gives it away.
//!
//! After a network error `@tursodatabase/serverless` forgets its baton, and its next statement looks like a new client's.
//! A gateway that knows its own URL marks that client. Otherwise all that shows is that such a client's transaction has
//! ended without it, and for a moment no new stream of that kind commits outside a transaction of its own. A write that
//! has waited for the lost transaction's lock is caught too, since it is judged when it commits. Nothing tells a compute
//! which transactions the one that it replaces had, so a take-over counts as such a loss.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_core::Timestamp;
use tidewell_hrana::code;
use tidewell_wire::catalog::LostStream;
use tidewell_wire::compute::ComputeError;

use super::{Held, Streams};
use crate::failure;

const REFUSAL_TIME: Duration = Duration::from_secs(5);
const REMEMBERED: usize = 64;

/// The time since this machine booted, which no step of the cluster's clock moves.
pub fn uptime() -> Timestamp {
    Timestamp::if_booted_at(0)
}

struct Loss {
    /// A take-over names none.
    stream: Option<u64>,
    /// When its refusals began here, and how old it was then.
    noted: Timestamp,
    age: Duration,
}

impl Loss {
    /// How long its refusals go on after `time`.
    fn time_left(&self, time: Timestamp) -> Duration {
        Duration::from_millis((self.noted.0 + REFUSAL_TIME.as_millis() as u64).saturating_sub(time.0))
    }
}

/// The latest such streams whose clients haven't come back with their batons, newest first.
#[derive(Default)]
pub struct Losses(VecDeque<Loss>);

impl Losses {
    /// Call it before the transaction's lock is freed.
    pub(super) fn note(&mut self, stream: u64, held: &Held) {
        if held.could_leave_orphans() {
            self.push(Some(stream));
        }
    }

    pub(super) fn push(&mut self, stream: Option<u64>) {
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(Loss { stream, noted: uptime(), age: Duration::ZERO });
    }

    /// Those whose refusals hadn't ended at `time`.
    pub(super) fn reaching(&self, time: Timestamp) -> Vec<LostStream> {
        let now = uptime();
        let aged = |loss: &Loss| LostStream {
            stream: loss.stream,
            age: loss.age + Duration::from_millis(now.0 - loss.noted.0),
        };
        self.0.iter().filter(|loss| !loss.time_left(time).is_zero()).map(aged).collect()
    }

    pub(super) fn inherited(losses: &[LostStream]) -> Self {
        Self(losses.iter().map(|&LostStream { stream, age }| Loss { stream, noted: uptime(), age }).collect())
    }

    fn time_left(&self, time: Timestamp) -> Duration {
        self.0.front().map_or(Duration::ZERO, |loss| loss.time_left(time))
    }

    pub(super) fn reach(&self, time: Timestamp) -> bool {
        !self.time_left(time).is_zero()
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
        self.table.lock().losses.0.retain(|loss| loss.stream != Some(stream));
    }

    /// Such a client has hung up in its transaction, which may have ended on another compute, or before a suspend.
    pub fn note_hang_up(&self, stream: u64) {
        let mut table = self.table.lock();
        if table.held.get(&stream).is_none_or(|held| held.is_forgetful) {
            table.losses.push(Some(stream));
        }
    }

    /// An idle database stays for this long, so that it has nothing to hand on.
    pub fn refusal_time_left(&self) -> Duration {
        self.table.lock().losses.time_left(uptime())
    }

    /// Whether another stream's transaction was lost soon enough before `arrived`, or could yet be found to be.
    pub fn may_be_orphan(&self, stream: u64, arrived: Timestamp) -> bool {
        let table = self.table.lock();
        table.losses.reach(arrived)
            || table.held.iter().any(|(other, held)| *other != stream && held.could_leave_orphans())
    }

    /// Judges the commit of a request that might be an orphan's.
    pub fn refuse_orphan(&self, arrived: Timestamp) -> Result<(), ComputeError> {
        let table = self.table.lock();
        let is_cut_off = |held: &Held| held.could_leave_orphans() && held.is_cut_off();
        if !table.losses.reach(arrived) && !table.held.values().any(is_cut_off) {
            return Ok(());
        }
        let why = format_args!(
            "this write was rolled back, since it may be the rest of a transaction that has just lost its connection or its compute. \
            If it isn't, send it again in {} s. Gateways that have --public-url can tell",
            REFUSAL_TIME.as_secs()
        );
        Err(failure::invalid(409, code::TRANSACTION_ABORTED, why))
    }
}
