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
    /// The doubt is whether the database has woken. Its owner and its open segment are made up, and go with the mark.
    pub is_of_a_wake: bool,
}
