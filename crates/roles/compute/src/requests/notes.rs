//! What a compute notes about a stream, for whichever compute gets its next request.
//!
//! The notes follow the session's state in the baton. Unlike its standing, they last through errors and through a
//! gateway's refusals. Most batons have none.

use serde::{Deserialize, Serialize};
use tidewell_core::format::append_postcard;
use tidewell_engine::SessionState;
use tidewell_wire::baton::Baton;

use super::suspicion::Suspicion;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    pub suspicion: Option<Suspicion>,
    /// The id that the stream had at its `ROLLBACK`, if it has only read since.
    pub dismissed_as: Option<u64>,
}

impl Notes {
    pub fn of(baton: &Baton) -> Self {
        let rest = postcard::take_from_bytes::<SessionState>(&baton.session).map(|(_, rest)| rest);
        rest.and_then(postcard::from_bytes).unwrap_or_default()
    }

    /// Gives a baton's `session`.
    pub fn after(&self, state: &SessionState) -> Vec<u8> {
        let session = append_postcard(state, Vec::new());
        if *self == Self::default() { session } else { append_postcard(self, session) }
    }
}
