//! What the catalog answers to any call.

use serde::{Deserialize, Serialize};

use crate::allowance::Halt;

pub type Answer<T> = Result<T, CatalogError>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    /// A command that gets this may still take effect.
    #[error("the catalog has no leader")]
    NotLeader { leader_address: Option<String> },
    /// Nothing was done.
    #[error("the catalog is overloaded")]
    Overloaded,
    /// Nothing was done, for the reason given.
    #[error("{0}")]
    Unavailable(String),
    /// A wake would exceed its team's quota, so there is no point in holding it.
    #[error("{0}")]
    Quota(String),
    #[error(
        "the database has been set aside, since it or several others of its team kept crashing the computes that ran \
         them. Its data is safe, and can be exported. An operator can bring it back with `tidewell db reinstate`"
    )]
    SetAside,
    /// The leader still has every change, and has waited some seconds for the store.
    #[error("the store isn't taking the catalog's backup")]
    BackupStalled,
    /// The store has every change, and the leader has waited some seconds for the log nodes.
    #[error("too few log nodes answer to take a note of the catalog's backup")]
    NotesStalled,
    /// The database is stopped for a lost commit.
    #[error("{0}")]
    Damaged(String),
    /// The name was read from a host that could mean another database.
    #[error("{0}")]
    AmbiguousHost(String),
    /// Nothing was done, and nothing can be until a silent node is back or given up.
    #[error("{0}")]
    Awaits(String),
    /// The database is idle, and may not wake.
    #[error("{0}")]
    Halted(Halt),
}
