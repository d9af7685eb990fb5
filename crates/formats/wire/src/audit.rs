//! The audit log of management calls.

use serde::{Deserialize, Serialize};
use tidewell_core::Timestamp;

use crate::catalog::Answer;

/// When a call arrived, and a number drawn for it.
pub type CallId = (Timestamp, u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub id: CallId,
    pub by_admin: bool,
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

/// Lists the calls after one, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAudit {
    pub team: Option<String>,
    pub after: CallId,
    pub limit: u32,
}

crate::calls! {
    0x01d2: ReadAudit => Answer<Vec<AuditEntry>>;
}
