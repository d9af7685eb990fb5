//! The memory that changed rows hold, from before they are read until their clients have taken them.
//!
//! Work takes its room before its turn, and gives back what it hasn't used. So nothing waits for room with a turn or with
//! unpaid bytes in hand. A read that meets more than it has room for takes that too if it is free. Otherwise it drops all
//! that it has, and starts again once there is room.

use bytes::Bytes;
use tidewell_shares::{Permit, Shares};
use tidewell_wire::row::Row;
use tokio::time::timeout;

use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// Only a large row makes an answer longer, or the rows that it is made from.
pub const USUAL_BYTES_MAX: usize = 8 << 20;

/// Whether the work will wait for more of the gateway's memory while it has the room.
pub enum Step {
    First,
    Last,
}

pub struct Room {
    usual: Permit,
    /// For what is beyond that.
    pub large: Permit,
}

impl Room {
    /// Waits for so many bytes. Up to the usual, they come from the first of these pools.
    pub async fn take(
        gateway: &Gateway,
        [usual, large]: [&Shares; 2],
        row: &Row,
        bytes: usize,
        step: Step,
    ) -> Result<Self> {
        Self::require_possible(large, bytes)?;
        let beyond = bytes.saturating_sub(USUAL_BYTES_MAX);
        let take = async {
            let (usual, large) = (usual.of(row.tenant()), large.of(row.tenant()));
            let large = if beyond > 0 { large.take(beyond).await } else { large.count(0) };
            let usual = match step {
                Step::First => usual.take(bytes - beyond).await,
                Step::Last => usual.take_last(bytes - beyond).await,
            };
            Self { large, usual }
        };
        let refusal =
            |_| Failure::overloaded("too many answers with changed rows are being read slowly", 5000);
        timeout(gateway.hold_time(), take).await.map_err(refusal)
    }

    /// Refuses what no wait could make room for.
    pub fn require_possible(large: &Shares, bytes: usize) -> Result<()> {
        let beyond = bytes.saturating_sub(USUAL_BYTES_MAX);
        if beyond > large.team_max() {
            return Err(Failure::too_large(format_args!(
                "a row or the schema takes {} MiB of memory to send, and a team has {} MiB for that on this gateway. \
                 Leave its table out, or give the gateway a larger --memory-mb",
                beyond >> 20,
                large.team_max() >> 20
            )));
        }
        Ok(())
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.usual.shrink_to(bytes);
        self.large.shrink_to(bytes - self.usual.amount());
    }

    /// Counts an answer until its client has taken it.
    pub fn hold(mut self, mut json: Vec<u8>) -> Bytes {
        json.shrink_to_fit();
        self.shrink_to(json.len());
        Bytes::from_owner(Held { json, _room: self })
    }
}

struct Held {
    json: Vec<u8>,
    _room: Room,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}
