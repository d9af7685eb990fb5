//! What comes of a command.

use serde::{Deserialize, Serialize};
use tidewell_core::Position;

use crate::allowance::Halt;
use crate::row::Row;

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
