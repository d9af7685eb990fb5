//! How many bytes may be on their way from the store. No I/O.
//!
//! Whatever the network or this node can't carry should wait in the scheduler, where it can be overtaken, and not on
//! the wire. The wait for an answer's first byte is the store's own and says nothing of that. The time that its body
//! takes does: it grows as transfers share a full link. So the window shrinks while bodies are late. A node that is short
//! of cores finds each body whole when it comes to it, so there the window goes by how late tasks run.

use std::time::Duration;

/// A sudden burst starts from here, since a window that hasn't been filled is untested.
const RESTING_BYTES: u64 = 64 << 20;
/// How far the window may outgrow its use. Reads are hedged only while it is half empty, and their number swings.
const HEADROOM: u64 = 4;
const BYTES_MIN: u64 = 1 << 20;
/// A quarter of what S3 gives one request.
const BODY_BYTES_PER_S: f64 = 20e6;
/// Enough of a queue on the wire to keep it full, though first bytes come at random.
const DELAY_TARGET: Duration = Duration::from_millis(60);
/// The rest of a round trip. It sets only how quickly the window shrinks.
const FIRST_BYTE_TIME: Duration = Duration::from_millis(150);
/// Tasks may run late by this part of the target, since a wake meets that delay several times in each round trip.
const LATENESS_WEIGHT: u32 = 4;
/// Late tasks shrink the window no further, since the cores may be busy with something else.
const LATE_BYTES_MIN: u64 = 32 << 20;

pub(super) struct Window {
    bytes: u64,
    bytes_max: u64,
}

impl Window {
    pub fn new(bytes_max: u64) -> Self {
        let bytes_max = bytes_max.max(BYTES_MIN);
        Self { bytes: RESTING_BYTES.min(bytes_max), bytes_max }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Nothing is in flight, so whatever made bodies late is over.
    pub fn rest(&mut self) {
        *self = Self::new(self.bytes_max);
    }

    /// Takes in a finished transfer, which `in_flight` still counts. Over one round trip a full window at most
    /// doubles, or else sheds what was late.
    pub fn note(&mut self, bytes: u64, body_time: Duration, lateness: Duration, in_flight: u64) {
        let for_cores = if self.bytes > LATE_BYTES_MIN { lateness * LATENESS_WEIGHT } else { Duration::ZERO };
        let delay = (body_time.as_secs_f64() - bytes as f64 / BODY_BYTES_PER_S).max(for_cores.as_secs_f64());
        let target = DELAY_TARGET.as_secs_f64();
        let step = |of: f64| (bytes as f64 * (target - delay).abs() / of) as u64;
        self.bytes = if delay > target {
            // A window that isn't in use comes down quickly, or it would take long to have any effect.
            let used = self.bytes.min((self.bytes / 2).max(2 * in_flight));
            used.saturating_sub(step(delay + FIRST_BYTE_TIME.as_secs_f64()))
        } else {
            (self.bytes + step(target)).min(RESTING_BYTES.max(HEADROOM * in_flight))
        }
        .clamp(BYTES_MIN, self.bytes_max);
    }
}
