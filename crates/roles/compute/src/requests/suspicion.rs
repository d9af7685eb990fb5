//! Follows a stream that may be the rest of a transaction whose client has forgotten its baton.
//!
//! The suspicion lasts through whatever the stream does short of a commit or a `BEGIN`, and so through a savepoint,
//! which such a client takes for a nested one.

use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;

use tidewell_hrana::Standing;
use tidewell_wire::baton::Baton;

use super::notes::Notes;
use super::sent::Sent;
use crate::streams::uptime;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Suspicion(Timestamp);

impl Suspicion {
    /// That of a request from such a client, which has just reached this compute.
    pub(super) fn of(baton: Option<&Baton>, sent: Sent<'_>) -> Option<Self> {
        if let Some(baton) = baton {
            let earlier = Notes::of(baton).suspicion?;
            if baton.standing == Standing::Open {
                return Some(earlier);
            }
        }
        (!sent.begins()).then(|| Self(uptime()))
    }

    /// When the request arrived, or the first of its savepoint's, as [`uptime`] on the compute that holds that.
    pub fn since(self) -> Timestamp {
        self.0
    }
}
