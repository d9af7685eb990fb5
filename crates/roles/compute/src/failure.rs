//! Failures that aren't SQL's own, in their two forms: for one statement, and for a whole request.

use std::fmt::Display;

use tidewell_hrana::{Error, code};
use tidewell_wire::compute::ComputeError;

pub fn overloaded(reason: impl Display) -> ComputeError {
    ComputeError::Overloaded { reason: reason.to_string() }
}

pub fn too_many_writers() -> ComputeError {
    overloaded("the database has more writers waiting than it can serve in time")
}

pub fn unavailable(reason: impl Display) -> ComputeError {
    ComputeError::Unavailable { reason: reason.to_string() }
}

pub fn invalid(status: u16, code: &str, message: impl Display) -> ComputeError {
    ComputeError::Invalid { status, code: code.to_owned(), message: Error::shortened(message) }
}

/// Makes a refusal that the gateway would repeat one that it passes to the client.
pub fn not_to_repeat(refusal: ComputeError) -> ComputeError {
    invalid(503, code::UNAVAILABLE, for_statement(refusal).message)
}

pub fn for_statement(failure: ComputeError) -> Error {
    // Spread out, so that refused clients don't all return at once.
    let refusal =
        |code, reason| Error::refusal(code, reason, rand::random_range(500..Error::RETRY_AFTER_MS_MAX));
    match failure {
        ComputeError::NotHere | ComputeError::Passed(_) => {
            for_statement(unavailable("the database is being suspended or moved"))
        }
        ComputeError::Overloaded { reason } => refusal(code::OVERLOADED, reason),
        ComputeError::Unavailable { reason } => refusal(code::UNAVAILABLE, reason),
        ComputeError::StoreDown => refusal(code::UNAVAILABLE, failure.to_string()),
        ComputeError::OutcomeUnknown => Error::new(code::OUTCOME_UNKNOWN, failure.to_string()),
        ComputeError::Damaged(cause) => Error::new(code::DAMAGED, cause),
        ComputeError::Invalid { code, message, .. } => Error::new(&code, message),
    }
}

pub fn for_request(error: Error) -> ComputeError {
    match &*error.code {
        code::OVERLOADED => overloaded(error.message),
        code::UNAVAILABLE if error.message.starts_with(&ComputeError::StoreDown.to_string()) => {
            ComputeError::StoreDown
        }
        code::UNAVAILABLE => unavailable(error.message),
        code::OUTCOME_UNKNOWN => ComputeError::OutcomeUnknown,
        code::DAMAGED => ComputeError::Damaged(error.message),
        code => invalid(400, code, error.message),
    }
}
