//! How urgent a read of a page is.

use serde::{Deserialize, Serialize};

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReadClass {
    /// A statement waits for it while it holds the write lock, so every writer of the database does.
    LockHolder,
    /// A statement waits for it.
    Demand,
    /// A statement will probably need it.
    Prefetch,
    /// Compaction, an export, or anything else that no statement waits for.
    Background,
    /// A guess that is worth only bandwidth which nothing else wants.
    Speculative,
}

impl ReadClass {
    pub fn blocks_a_statement(self) -> bool {
        self <= Self::Demand
    }

    /// Whether it is made for a statement that is running.
    pub fn serves_a_statement(self) -> bool {
        self <= Self::Prefetch
    }
}
