//! What a node finds wrong with its own links, and what the catalog's leader makes of that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::NodeName;

/// The other end of a link.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Far {
    Node(NodeName),
    Store,
}

impl std::fmt::Display for Far {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Node(name) => name.fmt(f),
            Self::Store => f.pad("the store"),
        }
    }
}

/// What is wrong with a link, from least to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// It works, but was slow or cut too recently to be relied on.
    Recovering,
    /// It works only through a third node.
    Detoured,
    Slow,
    /// Nothing comes over it, and it isn't known whether the link or the other end is at fault. That is
    /// reported only beside a cut, to show how far the trouble may reach.
    Silent,
    /// Nothing comes over it, though the other end answers a witness.
    Cut,
}

impl Condition {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Detoured => "detoured",
            Self::Slow => "slow",
            Self::Silent => "silent",
            Self::Cut => "cut",
        }
    }
}

/// One node's links that aren't sound.
pub type BadLinks = std::collections::BTreeMap<Far, Condition>;

/// What the leader does about a node whose links are worse than its peers', from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Measure {
    /// It keeps its work, and gets no more.
    PassedOver,
    /// Its work is moved in good order.
    Drained,
    /// Its work is taken from it, as if it were dead.
    Replaced,
}

impl Measure {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::PassedOver => "passed over",
            Self::Drained => "drained",
            Self::Replaced => "replaced",
        }
    }
}

/// Asks a page server whether the store answers it within this time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeStore(pub Duration);

/// Has any node send these bytes back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo(pub Vec<u8>);

crate::calls! {
    0x0009: Echo => Vec<u8>, from any;
    0x0005: ProbeStore => bool, from any;
}
