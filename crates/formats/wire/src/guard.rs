//! What a gateway found before it sent a command, and what the catalog therefore checks again as the command applies.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::row::Row;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    /// The caller's token and the one that made it, as far as a team's revocations can end them.
    pub tokens: Vec<TeamToken>,
    pub expires: Option<Timestamp>,
    pub named: Option<Named>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeamToken {
    pub team: String,
    pub team_id: u64,
    pub epoch: u32,
    pub serial: Option<u64>,
}

/// The database that a name led to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub full_name: String,
    pub database: DatabaseId,
    /// It changes when another row takes this one's place.
    pub token_id: DatabaseId,
}

impl From<&Row> for Named {
    fn from(row: &Row) -> Self {
        Self { full_name: row.full_name(), database: row.id, token_id: row.token_id() }
    }
}

impl Guard {
    /// Adds that the row is neither renamed nor replaced.
    #[must_use]
    pub fn on(self, row: &Row) -> Self {
        Self { named: Some(row.into()), ..self }
    }
}
