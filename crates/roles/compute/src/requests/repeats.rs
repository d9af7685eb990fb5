//! Lets a gateway send a write again, when the compute that had it has fallen silent, and never runs it twice.
//!
//! The first copy names the last term in which it may run. Once a later term has begun, the log is closed to that copy for
//! good, wherever it is. So the records up to the new primary's tip show all that it will ever commit.

use tidewell_core::{Origin, Trace};
use tidewell_wire::compute::{ComputeError, Standpoint};

use super::lone_commit::trace;
use crate::database::Database;
use crate::primary::Primary;

/// Turns a first copy away, if its gateway would look for its commits in the wrong place, or too soon.
pub fn require_within(database: &Database, bound: &Standpoint) -> Result<(), ComputeError> {
    let history = database.claim().history;
    let is_within =
        |it: &Primary| history == bound.history && it.term <= bound.term && it.has_reached(bound.seen);
    match database.primary().filter(|primary| !is_within(primary)) {
        Some(primary) => {
            Err(ComputeError::Passed(Standpoint { history, term: primary.term, seen: primary.catch_up() }))
        }
        None => Ok(()),
    }
}

/// Whether the copy of a request that was sent from `first` has committed nothing, and never will.
pub async fn is_void(database: &Database, request: u64, first: &Standpoint) -> Result<bool, ComputeError> {
    let is_fenced = database.primary().is_some_and(|primary| primary.term > first.term);
    Ok(is_fenced
        && database.claim().history == first.history
        && trace(database, Origin::of_request(request).stream(), first.seen).await? == Trace::Absent)
}
