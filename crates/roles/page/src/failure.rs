//! Turns the layers' errors into the ones that callers hear, and says how long to wait after one.

use std::time::Duration;

use tidewell_layer_format::Error;
use tidewell_wire::page::PageError;

pub const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A caller that is still interested after this long asks again.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub fn page_error(error: Error) -> PageError {
    match error {
        Error::Unavailable(_) | Error::Unsure(_) | Error::Scratch(_) => {
            PageError::Unavailable(error.to_string())
        }
        Error::OutsideHistory { floor, .. } | Error::BeforeHistory { floor, .. } => {
            PageError::TooOld { floor }
        }
        Error::Missing(_) | Error::Damaged { .. } | Error::NoSuchPage { .. } => {
            PageError::Damaged(error.to_string())
        }
    }
}

pub fn chore_error(error: anyhow::Error) -> PageError {
    match error.downcast_ref::<Error>() {
        Some(cause) if cause.is_damage() => PageError::Damaged(format!("{error:#}")),
        _ => PageError::Unavailable(format!("{error:#}")),
    }
}

pub fn replaced() -> PageError {
    PageError::Unavailable("the database's head has just been replaced".to_owned())
}
