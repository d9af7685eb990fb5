//! Deleted databases that can still be brought back.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::answer::Answer;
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

/// Lists by id the databases of a team that have had this name, and have been renamed or are in the trash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNamesakes {
    pub team: Option<String>,
    pub name: String,
    pub after: Option<DatabaseId>,
    pub limit: u32,
}

crate::calls! {
    0x01dc: ListNamesakes => Answer<Vec<Row>>, from [Gateway];
    0x01d0: ListTrash => Answer<Vec<Trashed>>, from [Gateway];
    0x01d1: ReadTrashed => Answer<Option<Trashed>>, from [Gateway, Page];
}
