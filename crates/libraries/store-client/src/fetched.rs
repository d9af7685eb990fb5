//! What a read is asked with, and what it gives.

use std::time::Duration;

use bytes::Bytes;

/// Whether somebody waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It may be hedged.
    Awaited,
    /// The same, but its bytes cost more than a connection. So the slower copy is cut off, and not received.
    AwaitedOnce,
    /// Somebody may come to wait for it. It is sent again only if it seems to have stalled.
    Expected,
    Background,
}

impl Urgency {
    pub(crate) fn is_awaited(self) -> bool {
        matches!(self, Self::Awaited | Self::AwaitedOnce)
    }
}

#[derive(Clone, Debug)]
pub struct Fetched {
    pub bytes: Bytes,
    /// From the answer's first byte to its last.
    pub body_time: Duration,
    /// That of the whole object, if the store gave it.
    pub object_length: Option<u64>,
}
