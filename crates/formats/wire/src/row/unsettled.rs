//! The mark of a row that a restarted catalog's fence has left for later. Such a row keeps its term and its open segment.

use serde::{Deserialize, Serialize};
use tidewell_core::{DiskId, NodeName, SegmentId};

use crate::awaited::Awaited;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsettled {
    /// The unlisted segments that have been seen. They stay in doubt if their holders fall silent.
    pub segments: Vec<SegmentId>,
    /// The log disks that may have held them. The table forgets a disk once it is replaced.
    pub disks: Vec<(NodeName, DiskId)>,
    pub awaited: Awaited,
    pub step: DoubtedStep,
}

/// What the catalog may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DoubtedStep {
    /// A `Switch` by the row's owner.
    Switch,
    /// The row's owner and its open segment are made up, and go with the mark.
    Wake,
    /// A change of owners. The row's is made up, and is taken over from once the mark has gone.
    Succession,
}
