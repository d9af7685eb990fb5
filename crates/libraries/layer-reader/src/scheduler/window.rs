//! How many bytes may be on their way from the store. No I/O.
//!
//! Whatever the network or this node can't carry should wait in the scheduler, where it can be overtaken, and not on
//! the wire. The wait for an answer's first byte is the store's own and says nothing of that. The time that its body
//! takes does: it grows as transfers share a full link. So the window shrinks while bodies are late. A node that is short
//! of cores finds each body whole when it comes to it, so there the window goes by how late tasks run.
//!
//! One size, which is the lesser of what the link and the memory allow, answers every question about room. Speculative
//! bytes count only against each other, so they never keep another read or its hedge from starting.

use std::time::Duration;

use tidewell_core::ReadClass;

/// A sudden burst starts from here, since a window that hasn't been filled is untested.
const RESTING_BYTES: u64 = 64 << 20;
/// A hedged read is on the wire this many times.
const COPIES: u64 = 2;
/// The room that a needed byte is given: for its copies, and as much again because the number of reads swings.
const HEADROOM: u64 = 2 * COPIES;
/// Needed reads may stretch the window to this many times its usual limit. It then has too little room beyond them for
/// hedges or speculation.
const STRETCH_MAX: u64 = 2;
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Needed,
    Speculative,
}

impl From<ReadClass> for Lane {
    fn from(class: ReadClass) -> Self {
        if class == ReadClass::Speculative { Self::Speculative } else { Self::Needed }
    }
}

pub(super) struct Window {
    link_bytes: u64,
    link_bytes_max: u64,
    memory_bytes: u64,
    needed_bytes: u64,
    speculative_bytes: u64,
    /// How many more reads may start, while the store throttles.
    places: Option<u64>,
    pub may_stretch: bool,
}

impl Window {
    pub fn new(bytes_max: u64) -> Self {
        let link_bytes_max = bytes_max.max(BYTES_MIN);
        let link_bytes = RESTING_BYTES.min(link_bytes_max);
        Self {
            link_bytes,
            link_bytes_max,
            memory_bytes: u64::MAX,
            needed_bytes: 0,
            speculative_bytes: 0,
            places: None,
            may_stretch: true,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.link_bytes.min(self.memory_bytes)
    }

    pub fn fit_memory(&mut self, bytes: u64) {
        self.memory_bytes = bytes;
    }

    pub fn fit_line(&mut self, places: Option<u64>) {
        self.places = places;
    }

    pub fn in_flight_bytes(&self) -> u64 {
        self.needed_bytes + self.speculative_bytes
    }

    /// The last transfer may overshoot, so a large one is never passed over.
    pub fn has_room(&self, lane: Lane) -> bool {
        match lane {
            // Only a read that ends makes the scheduler look at the line again.
            _ if self.places.is_some() && self.in_flight_bytes() == 0 => true,
            Lane::Needed => self.needed_bytes < self.bytes() && self.places != Some(0),
            Lane::Speculative => self.spare_bytes() > 0,
        }
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.places.is_none() && self.needed_bytes + bytes <= self.bytes()
    }

    pub fn has_room_for_hedges(&self) -> bool {
        COPIES * self.needed_bytes <= self.bytes()
    }

    /// What is left for speculation.
    pub fn spare_bytes(&self) -> u64 {
        if self.places.is_some() {
            return 0;
        }
        self.bytes().saturating_sub(COPIES * self.needed_bytes + self.speculative_bytes)
    }

    fn lane(&mut self, lane: Lane) -> &mut u64 {
        match lane {
            Lane::Needed => &mut self.needed_bytes,
            Lane::Speculative => &mut self.speculative_bytes,
        }
    }

    pub fn begin(&mut self, lane: Lane, bytes: u64) {
        *self.lane(lane) += bytes;
        self.places = self.places.map(|places| places.saturating_sub(1));
    }

    pub fn end(&mut self, lane: Lane, bytes: u64) {
        *self.lane(lane) -= bytes;
        // Whatever made bodies late is over.
        if self.in_flight_bytes() == 0 {
            self.link_bytes = self.link_bytes.max(RESTING_BYTES).min(self.link_bytes_max);
        }
    }

    /// Takes in a transfer that is about to end. Over one round trip a full window at most doubles, or else sheds what
    /// was late. It keeps a size that it has reached for as long as nothing is late.
    pub fn note(&mut self, bytes: u64, body_time: Duration, lateness: Duration) {
        let (size, in_flight) = (self.link_bytes, self.in_flight_bytes());
        let for_cores = if size > LATE_BYTES_MIN { lateness * LATENESS_WEIGHT } else { Duration::ZERO };
        let delay = (body_time.as_secs_f64() - bytes as f64 / BODY_BYTES_PER_S).max(for_cores.as_secs_f64());
        let target = DELAY_TARGET.as_secs_f64();
        let step = |of: f64| (bytes as f64 * (target - delay).abs() / of) as u64;
        let stretch = if self.may_stretch { STRETCH_MAX } else { 1 };
        let limit = (self.needed_bytes * 3 / 2).clamp(self.link_bytes_max, stretch * self.link_bytes_max);
        self.link_bytes = if delay > target {
            // A window that isn't in use comes down quickly, or it would take long to have any effect.
            let used = size.min((size / 2).max(COPIES * in_flight));
            used.saturating_sub(step(delay + FIRST_BYTE_TIME.as_secs_f64()))
        } else {
            (size + step(target)).min(size.max(RESTING_BYTES).max(HEADROOM * in_flight))
        }
        .clamp(BYTES_MIN, limit);
    }
}
