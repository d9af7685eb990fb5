//! How a gateway learns which of a team's databases have changed. None of it counts as activity.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Position};

use crate::answer::Answer;
use crate::keyring::DEFAULT_GROUP;
use crate::names::split;
use crate::row::Row;

/// A database that has changed or been deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    pub id: DatabaseId,
    /// As its row has it.
    pub name: String,
    pub group: Option<String>,
    pub position: Position,
}

impl Changed {
    pub fn of(row: &Row, position: Position) -> Self {
        Self { id: row.id, name: row.name.clone(), group: row.extras.group.clone(), position }
    }
}

/// Which databases are followed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followed {
    /// Absent for all of the cluster's.
    pub team: Option<String>,
    pub group: Option<String>,
    pub prefix: String,
}

impl Followed {
    /// For one of the team's.
    pub fn covers(&self, database: &Changed) -> bool {
        let group = database.group.as_deref().unwrap_or(DEFAULT_GROUP);
        self.group.as_ref().is_none_or(|it| it == group) && split(&database.name).0.starts_with(&self.prefix)
    }
}

/// A place in one leader's bulletin, which it keeps in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub bulletin: u64,
    /// The first notice that is wanted.
    pub notice: u64,
}

/// The leader answers once it has news, or has waited this long.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitChanges {
    pub followed: Followed,
    pub mark: Mark,
    /// The number of the first deletion that is wanted. Absent if only those to come are.
    pub deletions_from: Option<u64>,
    /// Whether the news must cover every commit that has been acknowledged.
    pub is_first: bool,
    pub wait: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    /// The [number](crate::rebuild::RebuildReport::number) of the catalog's latest rebuild.
    pub era: u64,
    /// Absent if the bulletin doesn't reach back to the mark. The rows' own numbers must then tell.
    pub changed: Option<Vec<Changed>>,
    pub mark: Mark,
    /// Each row whose change comes after the new mark has this number or a higher one. Absent if notices are left.
    pub changes_from: Option<u64>,
    /// Absent if some have been forgotten.
    pub deletions: Option<Deletions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    pub deleted: Vec<Changed>,
    /// The number of the first that hasn't been looked at.
    pub next: u64,
    pub has_more: bool,
}

/// Asks a compute which of these primaries have committed past these positions, and how far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCommits {
    pub known: Vec<(DatabaseId, Position)>,
    /// Wait up to [`WAIT_MAX`](crate::sync::WAIT_MAX) for one that has.
    pub waits: bool,
}

crate::calls! {
    0x01ad: AwaitChanges => Answer<News>, from [Gateway];
    0x04c0: FindCommits => Vec<(DatabaseId, Position)>, from [Catalog];
}
