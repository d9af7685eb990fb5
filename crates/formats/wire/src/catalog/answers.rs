//! What comes of a command or a read.

use serde::{Deserialize, Serialize};
use tidewell_core::Position;

use crate::budget::Halt;
use crate::row::Row;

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

/// A command's result, with the row as the command left it. `row` is absent if there is no such row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub verdict: Result<(), Refusal>,
    pub row: Option<Row>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it does not exist")]
    NotFound,
    #[error("the database has delete_protection set; turn that off first")]
    Protected,
    #[error("the name is taken")]
    NameTaken,
    /// The row is not as the command expected, perhaps because an earlier copy of the command took effect.
    #[error("the database has changed meanwhile")]
    Superseded,
    #[error("the position is outside the history, which runs from {floor} to {uploaded}")]
    OutsideHistory { floor: Position, uploaded: Position },
    #[error("position {position} is pinned")]
    Pinned { position: Position },
    #[error("{0}")]
    Quota(String),
    /// The database is stopped for a lost commit.
    #[error("{0}")]
    Damaged(String),
    /// Something else must be done first, which the text names.
    #[error("{0}")]
    Conflict(String),
    #[error("a migration has changed the source meanwhile")]
    SourceMigrated,
    /// The command has had them told to stop, and is to be sent again.
    #[error("the database's computes have yet to stop")]
    StillAwake,
    #[error("another call has renamed or replaced the database meanwhile, so this one did nothing")]
    Moved,
    #[error("the token has expired or been revoked")]
    TokenEnded,
    #[error("the database has {0} set")]
    Blocked(String),
    #[error("{0}")]
    Halted(Halt),
}
