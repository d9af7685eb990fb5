//! Failures that aren't SQL's own, in their two forms: for one statement, and for a whole request.

use std::fmt::Display;

use tidewell_hrana::{Error, code};
use tidewell_wire::compute::ComputeError;

const HINT: &str = "; retry after ";

/// Spread out, so that refused clients don't all return at once.
fn retry_after_ms() -> u32 {
    rand::random_range(500..1500)
}

pub fn overloaded(reason: impl Display) -> ComputeError {
    ComputeError::Overloaded { reason: reason.to_string(), retry_after_ms: retry_after_ms() }
}

pub fn unavailable(reason: impl Display) -> ComputeError {
    ComputeError::Unavailable { reason: reason.to_string(), retry_after_ms: retry_after_ms() }
}

pub fn invalid(status: u16, code: &str, message: impl Display) -> ComputeError {
    ComputeError::Invalid { status, code: code.to_owned(), message: Error::shortened(message) }
}

pub fn for_statement(failure: ComputeError) -> Error {
    let refusal = |code, reason, ms| Error::new(code, format!("{reason}{HINT}{ms} ms"));
    match failure {
        ComputeError::NotHere => for_statement(unavailable("the database is being suspended or moved")),
        ComputeError::Overloaded { reason, retry_after_ms } => {
            refusal(code::OVERLOADED, reason, retry_after_ms)
        }
        ComputeError::Unavailable { reason, retry_after_ms } => {
            refusal(code::UNAVAILABLE, reason, retry_after_ms)
        }
        ComputeError::OutcomeUnknown => Error::new(code::OUTCOME_UNKNOWN, failure.to_string()),
        ComputeError::Damaged(cause) => Error::new(code::DAMAGED, cause),
        ComputeError::Invalid { code, message, .. } => Error::new(&code, message),
    }
}

pub fn for_request(error: Error) -> ComputeError {
    let reason = error.message.rsplit_once(HINT).map_or(&*error.message, |(reason, _)| reason);
    match &*error.code {
        code::OVERLOADED => overloaded(reason),
        code::UNAVAILABLE => unavailable(reason),
        code::OUTCOME_UNKNOWN => ComputeError::OutcomeUnknown,
        code::DAMAGED => ComputeError::Damaged(error.message),
        code => invalid(400, code, reason),
    }
}
