//! When the link's bytes are worth saving: by reading a group's leaves singly, which costs rounds, or by cutting off a
//! hedge's slower copy, which costs a connection.

use std::time::{Duration, Instant};

use tidewell_core::ReadClass;
use tidewell_store_client::Urgency;

use super::window::Lane;
use super::{Request, Scheduler, State, Ticket};

/// About what a cold session reads, in whole groups or as a warm-up.
const SESSION_BYTES: u64 = 128 << 20;
/// The two more rounds of the store that it takes to read a group's leaves singly.
const DETOUR_TIME: Duration = Duration::from_millis(350);
/// Less than a large read takes even on a quick store, so this much of a link's rate can be in flight and not queue.
const READ_TIME_MIN: Duration = Duration::from_millis(125);
/// A group of up to this size, as most of an index's are, saves its two rounds cheaply.
const CHEAP_GROUP_BYTES_MAX: u64 = 256 << 10;
/// So do a database's first few groups: they are a chain of lookups, and not one of a list's many.
const CHAIN_BYTES_MAX: u64 = 3 << 20;
/// A hedge's slower copy of this size costs a full link more than a new connection does.
const CUT_BYTES_MIN: u64 = 128 << 10;

impl Scheduler {
    /// Whether bytes are dearer than rounds.
    pub fn is_narrow(&self) -> bool {
        self.0.lock().is_narrow()
    }

    /// Whether a narrow link has no room for this read of a whole group, so that a few rounds of small ones are better.
    pub fn is_crowded(&self, Request { class, database, bytes, .. }: Request) -> bool {
        let state = self.0.lock();
        // The link carries the calm part in about a round.
        let round = state.window.calm_bytes();
        let is_cheap = || {
            bytes <= CHEAP_GROUP_BYTES_MAX
                || state.groups_ahead.get(&database).unwrap_or(&0) + bytes <= CHAIN_BYTES_MAX
        };
        match class {
            _ if state.window.is_throttled() || !state.is_narrow() => false,
            // Dear groups leave most of a round to cheap ones, which may also queue for half of one.
            ReadClass::Prefetch if state.window.needed_bytes() > round / 3 && !is_cheap() => true,
            ReadClass::Prefetch => state.backlog_bytes() > round / 2,
            ReadClass::Speculative => state.window.spare_bytes() == 0,
            ReadClass::LockHolder | ReadClass::Demand | ReadClass::Background => false,
        }
    }
}

impl State {
    /// The prefetches that a new one would wait for. Databases take turns, so one's backlog alone holds up no other.
    fn backlog_bytes(&self) -> u64 {
        let turn_bytes = self.window.calm_bytes() / 3;
        self.prefetches.values().map(|&bytes| bytes.min(turn_bytes)).sum()
    }

    /// Whether the link has been measured, and would take longer over the backlog and a session's groups than a detour does.
    fn is_narrow(&self) -> bool {
        self.gauge.bytes_per_s(Instant::now()).is_some_and(|bytes_per_s| {
            (SESSION_BYTES + self.backlog_bytes()) as f64 > bytes_per_s * DETOUR_TIME.as_secs_f64()
        })
    }

    /// How much may be in flight whatever a few late bodies say. On a wide link a session's warm-up goes in one round.
    pub(super) fn sure_bytes(&self) -> u64 {
        match self.gauge.bytes_per_s(Instant::now()) {
            _ if self.is_narrow() => 0,
            Some(bytes_per_s) => SESSION_BYTES.min((bytes_per_s * READ_TIME_MIN.as_secs_f64()) as u64),
            None => SESSION_BYTES,
        }
    }
}

impl Ticket {
    /// How the read may be sent twice, if at all. It must have been called.
    pub fn hedging(&self) -> Option<Urgency> {
        let (state, Request { tenant, bytes, .. }) = (self.scheduler.0.lock(), self.request);
        let has_slack = state.window.has_room_for_hedges(self.lane)
            || self.lane == Lane::Awaited && state.asks_for_little(tenant, 0);
        // A copy that is cut off needs no room. But it gains nothing where reads wait for the link and not for the store.
        let keeps_up = self.request.is_large_prefetch() && !self.has_queued && !state.window.is_throttled();
        if bytes >= CUT_BYTES_MIN && (state.window.spare_bytes() == 0 || state.is_narrow()) {
            return (has_slack || keeps_up).then_some(Urgency::AwaitedOnce);
        }
        has_slack.then_some(Urgency::Awaited)
    }
}
