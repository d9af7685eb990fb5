//! A `COMMIT` that comes alone, and so may be sent again if its answer is lost.
//!
//! The repeat must say that it is one. Some clients keep their baton through a failure, and later send the `COMMIT` of
//! another transaction under it, in the very bytes of the first.

use tidewell_hrana::StreamRequest;

const REPEAT: &str = "COMMIT /* repeated */";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoneCommit {
    First,
    /// It commits like the first, if that never arrived.
    Repeat,
}

impl LoneCommit {
    pub fn of(requests: &[StreamRequest]) -> Option<Self> {
        let [StreamRequest::Execute { stmt }, rest @ ..] = requests else { return None };
        let copy = match stmt.sql.as_deref()? {
            "COMMIT" => Self::First,
            REPEAT => Self::Repeat,
            _ => return None,
        };
        rest.iter()
            .all(|it| matches!(it, StreamRequest::GetAutocommit | StreamRequest::Close))
            .then_some(copy)
    }
}
