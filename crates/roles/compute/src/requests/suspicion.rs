//! Follows a stream that may be the rest of a transaction whose client has forgotten its baton.
//!
//! The suspicion travels in the baton, after the session's state. So it lasts through whatever the stream does short of
//! a commit or a `BEGIN`: a savepoint, which such a client takes for a nested one, an error, or a gateway's refusal.

use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;
use tidewell_core::format::append_postcard;
use tidewell_engine::SessionState;
use tidewell_hrana::Standing;
use tidewell_wire::baton::Baton;

use super::sent::Sent;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Suspicion(Timestamp);

impl Suspicion {
    /// That of a request which has just arrived from such a client.
    pub(super) fn of(baton: Option<&Baton>, sent: Sent<'_>) -> Option<Self> {
        if let Some(baton) = baton {
            let (_, rest) = postcard::take_from_bytes::<SessionState>(&baton.session).ok()?;
            let earlier = postcard::from_bytes(rest).ok()?;
            if baton.standing == Standing::Open {
                return Some(earlier);
            }
        }
        (!sent.begins()).then(|| Self(Timestamp::now()))
    }

    /// When the request arrived, or the first of its savepoint's.
    pub fn since(self) -> Timestamp {
        self.0
    }

    /// Gives a baton's `session`.
    pub(super) fn append(suspicion: Option<Self>, state: &SessionState) -> Vec<u8> {
        suspicion.iter().fold(append_postcard(state, Vec::new()), |bytes, it| append_postcard(it, bytes))
    }
}
