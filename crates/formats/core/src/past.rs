//! What a reader of changed rows needs to know of a past commit.

use serde::{Deserialize, Serialize};

use crate::{PageChange, Timestamp};

/// Pages that lead to a commit's changes, each after the root of its tree.
///
/// A page that is neither here nor among the commit's changed pages has the same entries below it before and after
/// the commit, wherever it is in use at both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touched(pub Box<[(u32, u32)]>);

impl Touched {
    /// In place of a root, for a page that was written in some tree or chain.
    pub const NO_TREE: u32 = 0;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastCommit {
    pub timestamp: Timestamp,
    pub page_count: u32,
    /// Absent if any row may have changed.
    pub touched: Option<Touched>,
    /// Absent if it has no record or a large one. Its changed pages are then among those that it has touched.
    pub changes: Option<Vec<PageChange>>,
}
