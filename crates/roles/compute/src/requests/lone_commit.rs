//! A `COMMIT` that comes alone, and so may be sent again if its answer is lost.
//!
//! The repeat must say that it is one. Some clients keep their baton through a failure, and later send the `COMMIT` of
//! another transaction under it, in the very bytes of the first.
//!
//! The primary remembers its latest lone commits. For the rest it asks the page server, since each record tells its origin.

use tidewell_core::{Position, Trace};
use tidewell_hrana::StreamRequest;
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::TraceStream;
use tidewell_wire::version::Version;

use crate::database::Database;
use crate::pages::server;

/// The most commits that a repeat has searched, which is ten seconds' worth on a very busy database.
const TRACED_MAX: u64 = 100_000;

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
            tidewell_wire::baton::REPEATED_COMMIT => Self::Repeat,
            _ => return None,
        };
        rest.iter()
            .all(|it| matches!(it, StreamRequest::GetAutocommit | StreamRequest::Close))
            .then_some(copy)
    }
}

/// What the commits after `seen` show of a stream. One that was queued before this call is among them.
pub async fn trace(database: &Database, stream: u64, seen: Position) -> Result<Trace, ComputeError> {
    if !database.context().node.versions().may_use(Version::RELEASE_0_4) {
        return Ok(Trace::Unknown);
    }
    let (to, claim) = (database.confirmed_tip().await?.position, database.claim());
    if !(seen.0..=seen.0 + TRACED_MAX).contains(&to.0) {
        return Ok(Trace::Unknown);
    }
    if to == seen {
        return Ok(Trace::Absent);
    }
    let question = TraceStream { database: claim.database(), history: claim.history, stream, from: seen, to };
    match server::ask(&database.pages.paging, claim, &question).await {
        Err(ComputeError::NotHere) => Err(ComputeError::NotHere),
        answer => Ok(answer.unwrap_or(Trace::Unknown)),
    }
}
