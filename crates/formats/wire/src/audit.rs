//! The audit log of management calls.

use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;

use crate::answer::Answer;

/// When a call arrived, and a number drawn for it.
pub type CallId = (Timestamp, u32);

/// Whose token a call came with. The first two cases have the bytes of the `bool` that releases up to 3674eee stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    Team,
    Admin,
    NamedToken(String),
    Database,
    /// No call: a database was deleted at its expiry.
    Expiry,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub id: CallId,
    pub by: Author,
    /// The caller's team, or the one that the admin's call concerns.
    pub team: Option<String>,
    pub database: Option<String>,
    pub method: String,
    /// With its query.
    pub path: String,
    /// The start of its JSON body.
    pub body: String,
    /// Absent until it has been answered.
    pub status: Option<u16>,
}

impl AuditEntry {
    /// What its path does to the thing that it names, such as `restore`.
    pub fn action(&self) -> Option<&str> {
        self.path.trim_start_matches("/api/v1/").split('?').next()?.split('/').nth(2)
    }

    /// Whether it is a suspend, a warm-up or a cancellation, which leave nothing behind and may come in great numbers.
    pub fn is_fleeting(&self) -> bool {
        matches!(self.action(), Some("suspend" | "warm" | "running"))
    }
}

/// Which calls can push each other out of the log. The order is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallKind {
    /// It destroys nothing, and gives no data away.
    Routine,
    /// Any other, while its status is unknown.
    Unanswered,
    Erasure,
    Deletion,
    Restore,
    Revocation,
    Export,
    /// Any other that may be destructive, such as a shorter history or a retired node.
    Other,
}

impl CallKind {
    pub const ALL: [Self; 8] = [
        Self::Routine,
        Self::Unanswered,
        Self::Erasure,
        Self::Deletion,
        Self::Restore,
        Self::Revocation,
        Self::Export,
        Self::Other,
    ];
}

/// Lists the calls after one, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAudit {
    pub team: Option<String>,
    pub after: CallId,
    pub limit: u32,
}

crate::calls! {
    0x01d2: ReadAudit => Answer<Vec<AuditEntry>>, from [Gateway];
}
