//! How long a writer waits for a log node's sync before it leaves for other nodes.
//!
//! Where every disk or link is slow, leaving helps nothing, and a fixed time would keep the writer leaving for ever. So
//! the time grows with the record, doubles with each segment that is given up, and shrinks once commits are quick again.
//! It starts afresh when any member's slow spell ends, since the other two may then have stalled. A spell can also end
//! unseen, so it starts afresh after a long rest too.

use std::time::Duration;

/// What a node has for any answer that needs no disk, and at first for a sync.
pub const SILENT_AFTER: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_secs(64);
/// A record is given the time that it would take to reach one node at this rate.
const SLOW_BYTES_PER_S: u64 = 4 << 20;
/// A sync may wait for the one before it, and the next may be slower.
const SYNC_MARGIN: u32 = 4;
/// For this long after its last commit, a writer still goes by what that taught it.
pub const PATIENCE_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(SILENT_AFTER)
    }
}

impl Patience {
    pub fn for_record(self, bytes: u64) -> Duration {
        self.0 + Duration::from_micros(bytes * 1_000_000 / SLOW_BYTES_PER_S)
    }

    /// Whether a node's sync shows that its slow spell is over. One that has always been quick says nothing of the others.
    pub fn is_recovery(before: Duration, sync_time: Duration) -> bool {
        SYNC_MARGIN * before > SILENT_AFTER && SYNC_MARGIN * sync_time <= SILENT_AFTER.min(before)
    }

    pub fn gave_up(&mut self) {
        self.0 = PATIENCE_MAX.min(2 * self.0);
    }

    pub fn committed(&mut self, sync_time: Duration) {
        self.0 = (SYNC_MARGIN * sync_time).clamp(SILENT_AFTER, self.0);
    }
}
