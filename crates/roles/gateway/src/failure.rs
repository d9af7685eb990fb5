//! A failure of a whole request, as its client is told of it.

use std::borrow::Cow;
use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tidewell_hrana::{Error, code};
use tidewell_wire::catalog::{CatalogError, Refusal};
use tidewell_wire::compute::{ComputeError, OUTSIDE_HISTORY};
use utoipa::ToSchema;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

const RETRY_AFTER_MS: u32 = 1000;
/// An overloaded compute keeps about this much work waiting. Retries that came later would only draw a spike out.
const COMPUTE_RETRY_AFTER_MS: u32 = 500;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub status: StatusCode,
    pub code: Cow<'static, str>,
    pub message: String,
    retry_after_ms: Option<u32>,
    /// It lasts until a silent node is back or given up, so holding the request is of no use.
    pub awaits_node: bool,
    /// It stands for a 401.
    pub is_strangers: bool,
}

/// The body of every failed request.
#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    /// A stable name for the cause, such as `OVERLOADED`.
    code: String,
    message: String,
    /// The message again, for clients that look here.
    error: String,
}

impl Failure {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        Self {
            status,
            code: code.into(),
            message: Error::shortened(message),
            retry_after_ms: None,
            awaits_node: false,
            is_strangers: false,
        }
    }

    /// A statement's error, which a compute has worded for the client, as that of its whole request.
    pub fn of_statement(error: Error) -> Self {
        let (status, retry_after_ms) = match error.code.as_str() {
            code::OVERLOADED => (StatusCode::TOO_MANY_REQUESTS, Some(Error::RETRY_AFTER_MS_MAX)),
            code::UNAVAILABLE => (StatusCode::SERVICE_UNAVAILABLE, Some(Error::RETRY_AFTER_MS_MAX)),
            code::OUTCOME_UNKNOWN | code::DAMAGED => (StatusCode::INTERNAL_SERVER_ERROR, None),
            _ => (StatusCode::BAD_REQUEST, None),
        };
        Self {
            status,
            code: error.code.into(),
            message: error.message,
            retry_after_ms,
            awaits_node: false,
            is_strangers: false,
        }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "BAD_REQUEST", message)
    }

    /// A libSQL client broke the protocol's rules.
    pub fn violation(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code::PROTOCOL_ERROR, message)
    }

    pub fn unauthorized(code: &'static str, message: impl Display) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, code, message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "FORBIDDEN", message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "NOT_FOUND", message)
    }

    /// Also the answer for another team's database, whose existence isn't this caller's business.
    pub fn no_database(name: &str) -> Self {
        let (name, team) = tidewell_wire::names::split(name);
        let place = team.map(|team| format!(" in the team `{team}`")).unwrap_or_default();
        Self::not_found(format_args!("there is no database named `{name}`{place}"))
    }

    pub fn conflict(code: &'static str, message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, code, message)
    }

    pub fn outside_history(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, OUTSIDE_HISTORY, message)
    }

    pub fn too_large(message: impl Display) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "TOO_LARGE", message)
    }

    /// Nothing committed, and nothing will.
    pub fn overloaded(reason: impl Display, retry_after_ms: u32) -> Self {
        Self::refusal(StatusCode::TOO_MANY_REQUESTS, code::OVERLOADED, reason, retry_after_ms)
    }

    pub fn too_many_strangers() -> Self {
        let why = "this address sends too many requests that have no valid token, as this one hasn't";
        Self { is_strangers: true, ..Self::overloaded(why, RETRY_AFTER_MS) }
    }

    /// Nothing committed, and nothing will.
    pub fn unavailable(reason: impl Display) -> Self {
        Self::refusal(StatusCode::SERVICE_UNAVAILABLE, code::UNAVAILABLE, reason, RETRY_AFTER_MS)
    }

    pub fn outcome_unknown(cause: impl Display) -> Self {
        let message =
            format_args!("{cause}; if it had a commit under way, that happened whole or not at all");
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, code::OUTCOME_UNKNOWN, message)
    }

    /// A stored object is missing or fails its checks, so there is no point in trying again.
    pub fn damaged(cause: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, code::DAMAGED, cause)
    }

    /// The hint is jittered, so that clients refused together don't come back together.
    fn refusal(status: StatusCode, code: &'static str, reason: impl Display, about_ms: u32) -> Self {
        let ms = (f64::from(about_ms) * rand::random_range(0.5..1.5)).ceil().max(1.0) as u32;
        Self::refusal_for(status, code, reason, ms)
    }

    /// As [`Self::overloaded`], for a caller that spaces the returns out itself.
    pub fn overloaded_for(reason: impl Display, ms: u32) -> Self {
        Self::refusal_for(StatusCode::TOO_MANY_REQUESTS, code::OVERLOADED, reason, ms)
    }

    fn refusal_for(status: StatusCode, code: &'static str, reason: impl Display, ms: u32) -> Self {
        let message = Error::refusal(code, Error::shortened(reason), ms).text().into_owned();
        Self {
            status,
            code: code.into(),
            message,
            retry_after_ms: Some(ms),
            awaits_node: false,
            is_strangers: false,
        }
    }

    /// Whether the same request may succeed if it is held for a while.
    pub fn is_transient(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE && !self.awaits_node
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let body = ErrorBody {
            code: self.code.to_string(),
            error: self.message.clone(),
            message: self.message.clone(),
        };
        let mut response = (self.status, Json(body)).into_response();
        if let Some(ms) = self.retry_after_ms {
            response.headers_mut().insert(header::RETRY_AFTER, ms.div_ceil(1000).into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        // For a call that another call has made.
        response.extensions_mut().insert(self);
        response
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::new(&failure.code, failure.message)
    }
}

/// For reads. A command that meets no leader may still take effect, so it needs more care.
impl From<CatalogError> for Failure {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Overloaded | CatalogError::Quota(_) => Self::overloaded(error, RETRY_AFTER_MS),
            CatalogError::Damaged(cause) => Self::damaged(cause),
            CatalogError::AmbiguousHost(_) => Self::conflict("AMBIGUOUS_HOST", error),
            CatalogError::Awaits(_) => Self { awaits_node: true, ..Self::unavailable(error) },
            CatalogError::Halted(halt) => Self::conflict(code::BLOCKED, halt),
            CatalogError::SetAside => Self::conflict("SET_ASIDE", error),
            CatalogError::NotLeader { .. }
            | CatalogError::Unavailable(_)
            | CatalogError::BackupStalled
            | CatalogError::NotesStalled => Self::unavailable(error),
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Damaged(cause) => Self::damaged(cause),
            Refusal::NotFound => Self::not_found(refusal),
            Refusal::Protected => Self::conflict("PROTECTED", refusal),
            Refusal::Blocked(_) | Refusal::Halted(_) => Self::conflict(code::BLOCKED, refusal),
            Refusal::TokenEnded => Self::unauthorized(code::AUTH_JWT_INVALID, refusal),
            Refusal::NameTaken => Self::conflict("NAME_TAKEN", refusal),
            Refusal::OutsideHistory { .. } => Self::outside_history(refusal),
            Refusal::Quota(_) => Self::new(StatusCode::FORBIDDEN, "QUOTA_EXCEEDED", refusal),
            _ => Self::conflict("CONFLICT", refusal),
        }
    }
}

impl From<ComputeError> for Failure {
    fn from(error: ComputeError) -> Self {
        match error {
            ComputeError::NotHere | ComputeError::Passed(_) => {
                Self::unavailable("the database is moving between computes")
            }
            ComputeError::Overloaded { reason } => Self::overloaded(reason, COMPUTE_RETRY_AFTER_MS),
            ComputeError::StoreDown => Self::unavailable(error),
            ComputeError::Unavailable { reason }
            | ComputeError::Invalid { status: 503, message: reason, .. } => Self::unavailable(reason),
            ComputeError::OutcomeUnknown => Self::outcome_unknown(
                "the request was cut off by a fail-over, a block, a budget or the end of its token",
            ),
            ComputeError::Damaged(cause) => Self::damaged(cause),
            ComputeError::Invalid { status, code, message } => {
                let status = StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_REQUEST);
                Self {
                    status,
                    code: code.into(),
                    message,
                    retry_after_ms: None,
                    awaits_node: false,
                    is_strangers: false,
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_refusal_ends_with_a_jittered_hint_that_the_header_covers() {
        let mut hints = HashSet::new();
        for _ in 0..50 {
            let failure = Failure::overloaded("the queue is full", 2000);
            let hint = failure.message.strip_prefix("the queue is full; retry after ").unwrap();
            let ms: u32 = hint.strip_suffix(" ms").unwrap().parse().unwrap();
            assert!((1000..=3000).contains(&ms));
            assert_eq!(failure.into_response().headers()["retry-after"], ms.div_ceil(1000).to_string());
            hints.insert(ms);
        }
        assert!(hints.len() > 10);
    }
}
