//! Teams, their quotas, and usage by the hour.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::answer::Answer;
pub use crate::hours::{HourlyUsage, Scope};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Team {
    pub name: String,
    pub id: u64,
    /// Tokens made under an earlier epoch are revoked.
    pub token_epoch: u32,
    pub quota: Quota,
    /// Rises each time that the quota is set.
    pub quota_version: u32,
    pub totals: Totals,
}

/// Commits that store no value may take a full database to this many times its size, since a full-text index adds pages to
/// note a deletion.
pub const REMOVAL_TIMES: u64 = 2;

/// Each limit is absent for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub databases: Option<u64>,
    pub stored_bytes: Option<u64>,
    pub awake: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub databases: u64,
    /// Includes what deleted databases still hold for their branches.
    pub stored_bytes: u64,
    /// Set aside for pages that have yet to be uploaded, and for those that are stored at less than their size.
    pub reserved_bytes: u64,
    /// Databases with a primary or a replica.
    pub awake: u64,
}

impl Totals {
    /// What counts against a quota of stored bytes.
    pub fn charged_bytes(&self) -> u64 {
        self.stored_bytes + self.reserved_bytes
    }
}

impl Team {
    /// What is left of its quota of stored bytes, if it has one.
    pub fn storage_room(&self) -> Option<u64> {
        Some(self.quota.stored_bytes?.saturating_sub(self.totals.charged_bytes()))
    }
}

/// Tells a database's primary that its team has a new or lower quota of stored bytes. The answer says whether the database
/// now counts for just its size, and will ask before it grows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaSet(pub DatabaseId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTeam(pub String);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTeams {
    pub after: Option<String>,
    pub limit: u32,
}

/// Reads the totals of the whole cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTotals;

/// How long hourly usage is kept, and so the longest span that may be asked for.
pub const USAGE_DAYS: u64 = 366;

/// Reads every hour that overlaps `from..=to`, from the scope's first activity up to now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadUsage {
    pub scope: Scope,
    pub from: Timestamp,
    pub to: Timestamp,
}

/// Whose usage [`SumUsage`] adds up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payers {
    /// Deleted ones too.
    Teams { after: Option<String> },
    /// One team's or all, with those in the trash.
    Databases { team: Option<String>, after: Option<DatabaseId> },
}

/// Adds up the hours that overlap `from..=to`, for the next few payers. Gives those to ask for next, too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SumUsage {
    pub of: Payers,
    pub from: Timestamp,
    pub to: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    pub scope: Scope,
    pub name: String,
    /// The hours that come first, and that only the store has.
    pub stored: std::ops::Range<u32>,
    /// The later ones, with the stored bytes of the last.
    pub recent: Option<crate::hours::Hour>,
}

crate::calls! {
    0x01ca: SumUsage => Answer<(Vec<Sum>, Option<Payers>)>, from [Gateway];
    0x0140: ReadTeam => Answer<Option<Team>>, from [Gateway, Compute];
    0x0141: ListTeams => Answer<Vec<Team>>, from [Gateway];
    0x0142: ReadTotals => Answer<Totals>, from [Gateway];
    0x0143: ReadUsage => Answer<crate::hours::RecentUsage>, from [Gateway];
    0x0440: QuotaSet => bool, from [Gateway];
}
