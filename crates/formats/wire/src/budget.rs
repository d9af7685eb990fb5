//! Monthly budgets, and the admin's block of a team.
//!
//! The catalog adds usage up by the month, and writes an [`Allowance`] into the row of each awake database that is under a
//! budget or a block. So a compute learns of both as it learns of any change to a row, and no request asks the catalog.

use serde::{Deserialize, Serialize};
use tidewell_core::DatabaseId;

use crate::answer::Answer;
use crate::row::{Row, Usage};

pub use crate::allowance::{Allowance, Budget, Figures, Halt, Month, NAMES};

impl From<Usage> for Figures {
    fn from(usage: Usage) -> Self {
        Self([usage.cpu_us, usage.rows_read, usage.rows_written, usage.bytes_written, usage.bytes_sent])
    }
}

/// What the admin has set for a team, beside its [quota](crate::team::Quota).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub monthly: Budget,
    /// The most that its databases may be given.
    pub idle_timeout_ms: Option<u64>,
    pub history_ms: Option<u64>,
    pub is_blocked: bool,
}

/// A team's terms, and what it has used in a month.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tab {
    pub terms: Terms,
    /// Rises each time that they are set.
    pub version: u32,
    pub month: Month,
    pub spent: Figures,
    /// What each awake database may use beyond its last report.
    pub share: Figures,
}

impl Row {
    /// What counts against its own budget.
    pub fn spent_in(&self, month: Month) -> Figures {
        let made = || Some((Month::of(self.extras.made_at?), Figures::default()));
        let start = self.extras.month_start.as_deref().copied().or_else(made);
        // A clock that has gone back begins no month.
        let start = start.filter(|(counted, _)| *counted >= month);
        start.map_or_else(Figures::default, |(_, start)| {
            Figures::from(self.usage).with(start, u64::wrapping_sub)
        })
    }

    pub fn budget(&self) -> Budget {
        self.settings.monthly.as_deref().copied().unwrap_or_default()
    }
}

/// Bytes that a gateway has sent for a database, and that no compute has counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub database: DatabaseId,
    /// It pays even if the database has been erased since.
    pub team: Option<String>,
    pub bytes: u64,
}

/// All that a gateway has used for a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Used {
    pub database: DatabaseId,
    /// It pays even if the database has been erased since.
    pub team: Option<String>,
    pub usage: Usage,
}

impl From<Sent> for Used {
    fn from(Sent { database, team, bytes }: Sent) -> Self {
        Self { database, team, usage: Usage { bytes_sent: bytes, ..Usage::default() } }
    }
}

/// Reads these teams' tabs for the present month.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTabs(pub Vec<String>);

/// Reads the allowances that these databases have, or would have if they woke.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAllowances(pub Vec<DatabaseId>);

crate::calls! {
    0x01c8: ReadTabs => Answer<Vec<Tab>>, from [Gateway];
    0x01c9: ReadAllowances => Answer<Vec<Option<Allowance>>>, from [Gateway];
}
