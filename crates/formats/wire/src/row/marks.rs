//! The marks that a row owes to local copies, after a restore or a reset.

use serde::{Deserialize, Serialize};
use tidewell_core::Position;
use tidewell_hrana::push::{CLIENT_BYTES_MAX, Mark, UNMARKED};

/// How far a copy has [pushed](tidewell_hrana::push), while its database's own table lacks that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwedMark {
    pub client: String,
    pub generation: i64,
    pub change: i64,
}

impl OwedMark {
    pub const IN_A_ROW_MAX: usize = 4096;

    pub fn new(client: &str, generation: i64, change: i64) -> Option<Self> {
        (1..=CLIENT_BYTES_MAX).contains(&client.len()).then(|| Self {
            client: client.into(),
            generation,
            change,
        })
    }

    /// Stands for all the marks that the database had at a position. It has no client.
    pub fn all_at(position: Position) -> Self {
        Self { client: String::new(), generation: position.0 as i64, change: 0 }
    }

    /// The position, if it stands for [all](Self::all_at).
    pub fn position(&self) -> Option<Position> {
        self.client.is_empty().then_some(Position(self.generation as u64))
    }

    /// Stands for marks that can't be read. It stops every copy whose mark isn't certain.
    pub fn unknown() -> Self {
        Self { client: UNMARKED.into(), generation: Mark::BAR.generation, change: Mark::BAR.change }
    }

    /// Whether these are written before a copy pushes. [`Self::unknown`] alone waits, since there may be no copy at all.
    pub fn are_due(marks: &[Self]) -> bool {
        marks.iter().any(|it| it.client != UNMARKED)
    }

    /// As many of the last as a row may hold.
    pub fn for_a_row(marks: &[Self]) -> Vec<Self> {
        marks[marks.len().saturating_sub(Self::IN_A_ROW_MAX)..].to_vec()
    }
}
