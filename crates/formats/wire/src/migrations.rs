//! Migrations: one script for each of many databases. The catalog holds their progress, and gateways do the work.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::answer::Answer;
use crate::keyring::DEFAULT_GROUP;
use crate::row::Row;

/// Some of one team's databases, or of those that have no team.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub team: Option<String>,
    pub group: Option<String>,
    pub prefix: String,
}

impl Selection {
    pub fn covers(&self, row: &Row) -> bool {
        let group = row.extras.group.as_deref().unwrap_or(DEFAULT_GROUP);
        row.team == self.team
            && row.own_name().starts_with(&self.prefix)
            && self.group.as_ref().is_none_or(|own| own == group)
            && !row.extras.awaits_upload
    }

    /// Whether it covers every database that `other` could ever cover.
    pub fn contains(&self, other: &Self) -> bool {
        self.team == other.team
            && other.prefix.starts_with(&self.prefix)
            && (self.group.is_none() || self.group == other.group)
    }

    /// What both cover, unless that can be no database.
    pub fn shared_with(&self, other: &Self) -> Option<Self> {
        let both = Self {
            team: self.team.clone(),
            group: self.group.clone().or(other.group.clone()),
            prefix: (&self.prefix).max(&other.prefix).clone(),
        };
        (self.contains(&both) && other.contains(&both)).then_some(both)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    pub name: String,
    pub selection: Selection,
    pub sql: String,
    pub failures_max: u64,
    /// What the token that started it grants, in the gateway's format. It has no signature, and so is no token.
    pub grant: Vec<u8>,
    pub started: Timestamp,
    /// Drawn anew for each change, which names the one that it replaces.
    pub mark: u64,
    pub state: State,
    pub progress: Progress,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    #[default]
    Running,
    /// For this reason.
    Stopped(String),
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub cursor: Cursor,
    /// How many databases there were, once they have been counted.
    pub total: Option<u64>,
    /// Of those before the cursor.
    pub migrated: u64,
    /// Of those after it, which a gateway that takes over counts again.
    pub migrated_ahead: u64,
    pub failed: u64,
    /// The first of them.
    pub failures: Vec<Failed>,
}

/// Every database before it has been visited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    #[default]
    Start,
    AfterName(String),
    /// All the names are done, and the [newcomers](ReadNewcomers) before this one.
    Newcomer(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failed {
    pub database: String,
    pub code: String,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationChange {
    /// Replaces any of its name. Superseded unless this is still the team's [round](ReadRound), which it ends.
    Start { round: u64, migration: Box<Migration> },
    /// Changes the team's running migration, if its mark is still `seen`. `Done` is also superseded if a database that may
    /// lack the script has come in this round.
    Advance { seen: u64, mark: u64, state: State, progress: Progress, ends_round: bool },
    /// As `Start`, but it replaces only one of its name and its selection. `reach` stands for what its token opens, and the
    /// migrations of each reach are counted apart.
    StartWithin { round: u64, migration: Box<Migration>, reach: String },
}

/// Reads a team's round and its migrations, the oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMigrations {
    pub team: Option<String>,
    /// Only those of this name.
    pub name: Option<String>,
}

/// A branch or a copy of the present is refused unless it is recorded in the round in which it began. It could otherwise
/// bring back, after a migration's end, the state from before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRound {
    pub team: Option<String>,
    /// The answer also has the row of this name, as it is in that round.
    pub source: String,
}

/// Lists the teams, names and marks of running migrations. The answer may be out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRunning;

/// Reads some of the selected databases that have been made, named or restored while a team's migration ran. Each such
/// event has the next number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadNewcomers {
    pub team: Option<String>,
    pub from: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Newcomers {
    /// The row is absent if it has left the selection again.
    pub page: Vec<(u64, Option<Row>)>,
    /// The number that the next one will get.
    pub end: u64,
}

/// To a database's primary. It is answered once each restore that had begun there holds the write lock, or has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRestores(pub DatabaseId);

crate::calls! {
    0x04c4: AwaitRestores => (), from [Gateway];
    0x01e8: ReadMigrations => Answer<(u64, Vec<Migration>)>, from [Gateway];
    0x01e9: ReadRound => Answer<(u64, Option<Row>)>, from [Gateway];
    0x01ea: ListRunning => Answer<Vec<(Option<String>, String, u64)>>, from [Gateway];
    0x01eb: ReadNewcomers => Answer<Newcomers>, from [Gateway];
}
