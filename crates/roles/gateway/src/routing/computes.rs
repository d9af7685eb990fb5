//! Shares a route's requests among its computes: the primary, or the replicas.
//!
//! A request goes to the least loaded of as many replicas as there usually are requests in hand. So a few steady clients
//! are spread evenly, and the later replicas still go back to sleep when requests seldom overlap.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_core::NodeName;

/// A replica with this many requests in hand is busy.
const BUSY_REQUESTS: u32 = 8;
const SPREAD_INTERVAL: Duration = Duration::from_secs(1);
/// The usual load is a mean over about this many requests.
const REMEMBERED_REQUESTS: f32 = 32.0;

pub struct Computes {
    /// Each with the number of requests that it has in hand.
    loads: Vec<(NodeName, AtomicU32)>,
    /// How many others a request usually finds in hand.
    usual: Mutex<f32>,
    spread_at: Mutex<Instant>,
}

/// One request's claim on one of a route's computes.
pub struct Seat<'a>(&'a (NodeName, AtomicU32));

impl Computes {
    pub fn new<'a>(names: impl Iterator<Item = &'a NodeName>) -> Self {
        let loads = names.map(|name| (name.clone(), AtomicU32::new(0))).collect();
        Self { loads, usual: Mutex::default(), spread_at: Mutex::new(Instant::now()) }
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &NodeName> {
        self.loads.iter().map(|(name, _)| name)
    }

    pub fn seat(&self) -> Seat<'_> {
        let chosen = if let [only] = &self.loads[..] { only } else { self.choose() };
        chosen.1.fetch_add(1, Relaxed);
        Seat(chosen)
    }

    fn choose(&self) -> &(NodeName, AtomicU32) {
        let in_hand: u32 = self.loads.iter().map(|(_, load)| load.load(Relaxed)).sum();
        let mut usual = self.usual.lock();
        *usual += (in_hand as f32 - *usual) / REMEMBERED_REQUESTS;
        let load = |&index: &usize| {
            let least = if index <= usual.round() as usize { 0 } else { BUSY_REQUESTS - 1 };
            self.loads[index].1.load(Relaxed).max(least)
        };
        &self.loads[(0..self.loads.len()).min_by_key(load).expect("a route has a compute")]
    }

    /// True, at most once a second, while every one is busy.
    pub fn should_spread(&self) -> bool {
        if self.loads.iter().any(|(_, load)| load.load(Relaxed) < BUSY_REQUESTS) {
            return false;
        }
        let mut last = self.spread_at.lock();
        let due = last.elapsed() > SPREAD_INTERVAL;
        if due {
            *last = Instant::now();
        }
        due
    }
}

impl Seat<'_> {
    pub fn compute(&self) -> &NodeName {
        &self.0.0
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.1.fetch_sub(1, Relaxed);
    }
}

#[test]
fn steady_clients_are_spread_evenly_and_a_rare_overlap_wakes_no_other_replica() {
    let names = ["a", "b", "c"].map(NodeName::from);
    let computes = Computes::new(names.iter());
    let loads = || Vec::from_iter(computes.loads.iter().map(|(_, load)| load.load(Relaxed)));
    let burst: Vec<_> = (0..12).map(|_| computes.seat()).collect();
    assert!(loads()[0] <= BUSY_REQUESTS, "{:?}", loads());
    drop(burst);
    for (clients, expected) in [(6, [2, 2, 2]), (3, [1, 1, 1]), (2, [1, 1, 0]), (1, [1, 0, 0])] {
        let mut seats: std::collections::VecDeque<_> = (0..clients).map(|_| computes.seat()).collect();
        for _ in 0..200 {
            seats.pop_front();
            seats.push_back(computes.seat());
        }
        assert_eq!(loads(), expected);
    }
    let _overlap = [computes.seat(), computes.seat(), computes.seat()];
    assert_eq!(loads(), [3, 0, 0]);
}
