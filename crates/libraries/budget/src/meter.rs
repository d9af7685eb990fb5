//! How a host learns what each kind of guess has fetched, and how much of that was read.

use std::fmt::Debug;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predictor {
    Route,
    Scout,
    ScoutInLine,
    SmallTree,
    ScanLeaves,
    ScanInterior,
    Overflow,
    Nearby,
    Vector,
    Keys,
}

impl Predictor {
    pub const ALL: [(Self, &str); 10] = [
        (Self::Route, "route"),
        (Self::Scout, "scout"),
        (Self::ScoutInLine, "scout_in_line"),
        (Self::SmallTree, "small_tree"),
        (Self::ScanLeaves, "scan_leaves"),
        (Self::ScanInterior, "scan_interior"),
        (Self::Overflow, "overflow"),
        (Self::Nearby, "nearby"),
        (Self::Vector, "vector"),
        (Self::Keys, "keys"),
    ];
}

/// The host's counters. They are told at the end of each request that has prefetched anything.
pub trait PrefetchMeter: Debug + Send + Sync {
    /// The bytes that were asked for are the sum of the two.
    fn count(&self, predictor: Predictor, used_bytes: u64, wasted_bytes: u64);
}
