//! Deleted databases that can still be brought back.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::catalog::Answer;
use crate::row::Row;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trashed {
    pub row: Row,
    pub at: Timestamp,
    /// When it is erased.
    pub until: Timestamp,
}

/// Lists them by name and then by id, which is by age.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTrash {
    pub team: Option<String>,
    pub name: Option<String>,
    pub after: Option<(String, DatabaseId)>,
    pub limit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTrashed(pub DatabaseId);

crate::calls! {
    0x01d0: ListTrash => Answer<Vec<Trashed>>;
    0x01d1: ReadTrashed => Answer<Option<Trashed>>;
}
