//! How many bytes may be on their way from the store. No I/O.
//!
//! Whatever the network or this node can't carry should wait in the scheduler, where it can be overtaken, and not on
//! the wire. The wait for an answer's first byte is the store's own and says nothing of that. The time that its body
//! takes does: it grows as transfers share a full link. So the window shrinks while bodies are late. A node that is short
//! of cores finds each body whole when it comes to it, so there the window goes by how late tasks run.
//!
//! Each [`Lane`] counts only its own bytes and those of the lanes before it, so nothing that is fetched ahead keeps an awaited
//! read or its hedge from starting. It would still stand before that read on the wire. So such reads fill only the *calm*
//! part of the window, which shrinks as soon as bodies queue at all.

use std::time::Duration;

use tidewell_core::{DatabaseId, ReadClass, TeamId};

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

/// What a body may take before the calm part shrinks: this long, and its bytes at over half of what S3 gives one request.
const CALM_DELAY_TARGET: Duration = Duration::from_millis(20);
const CALM_BODY_BYTES_PER_S: f64 = 50e6;
/// The calm part is at least one in this many of the window, so a store whose every body is slow starves nothing.
const CALM_PARTS_MAX: u64 = 8;
/// A read of up to this size, such as a sheet of the directory, takes little of the link.
const SMALL_BYTES_MAX: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub struct Request {
    pub tenant: TeamId,
    pub class: ReadClass,
    pub database: DatabaseId,
    pub bytes: u64,
}

impl Request {
    pub(super) fn is_large_prefetch(self) -> bool {
        self.class == ReadClass::Prefetch && Lane::of(self) == Lane::Ahead
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// A statement is blocked on it.
    Awaited,
    /// A leaf or so that a statement may soon need.
    Small,
    /// A larger prefetch, or background work.
    Ahead,
    /// A larger read that is as likely to be of no use.
    Speculative,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Awaited, Self::Small, Self::Ahead, Self::Speculative];

    pub fn of(Request { class, bytes, .. }: Request) -> Self {
        match class {
            ReadClass::LockHolder | ReadClass::Demand => Self::Awaited,
            ReadClass::Prefetch | ReadClass::Speculative if bytes <= SMALL_BYTES_MAX => Self::Small,
            ReadClass::Prefetch | ReadClass::Background => Self::Ahead,
            ReadClass::Speculative => Self::Speculative,
        }
    }
}

/// Whether a body has queued on the wire, and not just waited for a core.
pub(super) fn has_queued(bytes: u64, body_time: Duration, lateness: Duration) -> bool {
    let own_time = Duration::from_secs_f64(bytes as f64 / CALM_BODY_BYTES_PER_S);
    body_time > own_time + CALM_DELAY_TARGET + lateness * LATENESS_WEIGHT
}

pub(super) struct Window {
    link_bytes: u64,
    link_bytes_max: u64,
    memory_bytes: u64,
    calm_bytes: u64,
    /// In flight, by lane.
    lanes: [u64; Lane::ALL.len()],
    /// How many more reads may start, while the store throttles.
    places: Option<u64>,
    pub may_stretch: bool,
    /// Late bodies shrink the calm part no further than this. Late tasks do.
    pub sure_bytes: u64,
}

impl Window {
    pub fn new(bytes_max: u64) -> Self {
        let link_bytes_max = bytes_max.max(BYTES_MIN);
        let link_bytes = RESTING_BYTES.min(link_bytes_max);
        Self {
            link_bytes,
            link_bytes_max,
            memory_bytes: u64::MAX,
            calm_bytes: link_bytes,
            lanes: Default::default(),
            places: None,
            may_stretch: true,
            sure_bytes: 0,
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
        self.lanes.iter().sum()
    }

    fn bytes_in(&self, lane: Lane) -> u64 {
        self.lanes[lane as usize]
    }

    pub fn needed_bytes(&self) -> u64 {
        self.bytes_in(Lane::Awaited) + self.bytes_in(Lane::Ahead)
    }

    fn calm_bytes_min(&self) -> u64 {
        self.bytes() / CALM_PARTS_MAX
    }

    /// It leaves awaited reads some of the memory.
    pub fn calm_bytes(&self) -> u64 {
        self.calm_bytes.min(self.link_bytes).min(self.memory_bytes / 4 * 3).max(self.calm_bytes_min())
    }

    /// The last transfer may overshoot, so a large one is never passed over.
    pub fn has_room(&self, lane: Lane) -> bool {
        match lane {
            // Only a read that ends makes the scheduler look at the line again.
            _ if self.places.is_some() && self.in_flight_bytes() == 0 => true,
            Lane::Speculative => self.spare_bytes() > 0,
            // A checkpoint's reads free the memory and the log that writers wait for, so they never starve.
            Lane::Ahead if self.bytes_in(lane) == 0 => true,
            _ if self.places == Some(0) || self.needed_bytes() >= self.memory_bytes => false,
            Lane::Awaited | Lane::Small => self.bytes_in(lane) < self.bytes(),
            Lane::Ahead => self.stays_calm_with(0) || self.bytes_in(lane) < self.calm_bytes_min(),
        }
    }

    /// Whether nothing would queue on the wire with so many more bytes in flight.
    pub fn stays_calm_with(&self, bytes: u64) -> bool {
        self.needed_bytes() + bytes < self.calm_bytes()
    }

    pub fn is_throttled(&self) -> bool {
        self.places.is_some()
    }

    /// Whether the store and the memory would take one more read, whatever the link would.
    pub fn may_overfill(&self) -> bool {
        !self.is_throttled() && self.needed_bytes() < self.memory_bytes
    }

    /// Whether it could carry a second copy of everything that counts against this lane.
    pub fn has_room_for_hedges(&self, lane: Lane) -> bool {
        match lane {
            Lane::Awaited | Lane::Small => COPIES * self.bytes_in(lane) <= self.bytes(),
            Lane::Ahead => COPIES * self.needed_bytes() <= self.calm_bytes(),
            Lane::Speculative => false,
        }
    }

    /// What is left for speculation.
    pub fn spare_bytes(&self) -> u64 {
        if self.is_throttled() {
            return 0;
        }
        self.calm_bytes().saturating_sub(COPIES * self.needed_bytes() + self.bytes_in(Lane::Speculative))
    }

    pub fn begin(&mut self, lane: Lane, bytes: u64) {
        self.lanes[lane as usize] += bytes;
        self.places = self.places.map(|places| places.saturating_sub(1));
    }

    pub fn end(&mut self, lane: Lane, bytes: u64) {
        self.lanes[lane as usize] -= bytes;
        // Whatever made bodies late is over. The calm part stays, since it is the next burst that would fill the link.
        if self.in_flight_bytes() == 0 {
            self.link_bytes = self.link_bytes.max(RESTING_BYTES).min(self.link_bytes_max);
        }
    }

    /// Takes in a transfer that is about to end. Over one round trip a full window at most doubles, or else sheds what
    /// was late. It keeps a size that it has reached for as long as nothing is late.
    pub fn note(&mut self, bytes: u64, body_time: Duration, lateness: Duration) {
        let (size, in_flight) = (self.link_bytes, self.in_flight_bytes());
        let delay = |bytes_per_s: f64, lateness: Duration| {
            (body_time.as_secs_f64() - bytes as f64 / bytes_per_s).max(lateness.as_secs_f64())
        };
        let next = |size: u64, delay: f64, target: Duration, unused_max: u64| {
            let target = target.as_secs_f64();
            let step = |of: f64| (bytes as f64 * (target - delay).abs() / of) as u64;
            if delay > target {
                // A window that isn't in use comes down quickly, or it would take long to have any effect.
                let used = size.min((size / 2).max(COPIES * in_flight));
                used.saturating_sub(step(delay + FIRST_BYTE_TIME.as_secs_f64()))
            } else {
                (size + step(DELAY_TARGET.as_secs_f64())).min(size.max(unused_max))
            }
        };
        let unused_max = RESTING_BYTES.max(HEADROOM * in_flight);
        let stretch = if self.may_stretch { STRETCH_MAX } else { 1 };
        let limit = (self.needed_bytes() * 3 / 2).clamp(self.link_bytes_max, stretch * self.link_bytes_max);
        let for_cores = if size > LATE_BYTES_MIN { lateness * LATENESS_WEIGHT } else { Duration::ZERO };
        self.link_bytes =
            next(size, delay(BODY_BYTES_PER_S, for_cores), DELAY_TARGET, unused_max).clamp(BYTES_MIN, limit);
        let calm = next(
            self.calm_bytes,
            delay(CALM_BODY_BYTES_PER_S, lateness),
            CALM_DELAY_TARGET,
            COPIES * in_flight,
        );
        let sure_bytes = if lateness > CALM_DELAY_TARGET { 0 } else { self.sure_bytes };
        self.calm_bytes = calm.max(sure_bytes).clamp(self.link_bytes / CALM_PARTS_MAX, self.link_bytes);
    }
}
