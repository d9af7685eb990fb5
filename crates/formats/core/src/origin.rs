//! Which request made a commit, so that a client or a gateway that lost the answer can learn of it from any later primary.

use serde::{Deserialize, Serialize};

use crate::Position;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A request that continued no transaction, and found no connection waiting for it. It has half of the gateway's id for
    /// that: if two requests share those bits, one may only seem to have committed.
    Request(u32),
    /// Any other request under a baton of this stream, unless it is the next kind.
    Stream(u64),
    /// A `COMMIT` that came alone, under the baton with these numbers.
    LoneCommit { stream: u64, sequence: u64 },
}

impl Origin {
    pub fn of_request(id: u64) -> Self {
        Self::Request(id as u32)
    }

    /// What a search knows it by. A lone request counts as a stream of its own.
    pub fn stream(self) -> u64 {
        match self {
            Self::Request(id) => id.into(),
            Self::Stream(stream) | Self::LoneCommit { stream, .. } => stream,
        }
    }
}

/// What some consecutive commits show of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trace {
    /// Every one tells its origin, and none is the stream's.
    Absent,
    /// The earliest that is known to be the stream's.
    Found(Position, Origin),
    /// None is known to be the stream's, but not all of their origins are known.
    Unknown,
}

impl Trace {
    /// For these commits and some later ones together.
    #[must_use]
    pub fn followed_by(self, later: Self) -> Self {
        match (self, later) {
            (Self::Found(..), _) | (Self::Unknown, Self::Absent) => self,
            _ => later,
        }
    }
}
