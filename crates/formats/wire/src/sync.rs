//! What a gateway asks of other nodes to keep clients' local copies up to date. None of it counts as activity.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, PageNo, PastCommit, Position};

use crate::answer::Answer;
use crate::compute::ComputeError;
use crate::page::PageError;
use crate::row::History;
pub use crate::row::OwedMark;

/// A call that waits for news is answered after this long without any.
pub const WAIT_MAX: Duration = Duration::from_secs(3);

/// Asks a page server which pages the commits after `from` wrote, up to `to`. `None` means that any may have changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedPages {
    pub database: DatabaseId,
    pub history: History,
    pub from: Position,
    pub to: Position,
}

/// Asks a page server for these pages at a committed position, in this order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyPages {
    pub database: DatabaseId,
    pub history: History,
    pub position: Position,
    pub pages: Vec<PageNo>,
}

/// Asks a page server for the first commits after `from`, up to `to`, which take about `bytes_max`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCommits {
    pub database: DatabaseId,
    pub history: History,
    pub from: Position,
    pub to: Position,
    pub bytes_max: u32,
}

/// A primary answers once this position is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitCommit(pub DatabaseId, pub Position);

/// Tells a primary of an answer to an embedded replica. It may then hold commits for a moment, so that the pull ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotePull {
    pub database: DatabaseId,
    pub held: Position,
    /// Absent if nothing was new.
    pub reached: Option<Position>,
    /// How many answers in a row on the client's connection have had frames.
    pub streak: u32,
}

/// The catalog's leader answers once the row has another version than this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRow {
    pub database: DatabaseId,
    pub version: u64,
}

/// Asks for the number of the catalog's latest rebuild, and the highest `change` of any row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLastChange;

crate::calls! {
    0x01a9: ReadLastChange => Answer<(u64, u64)>, from [Gateway];
    0x01a8: AwaitRow => Answer<()>, from [Gateway];
    0x03a8: ChangedPages => Result<Option<Vec<PageNo>>, PageError>, from [Gateway];
    0x03c0: ReadCommits => Result<Vec<PastCommit>, PageError>, from [Gateway];
    0x03a9: CopyPages => Result<Vec<Bytes>, PageError>, from [Gateway, Compute];
    0x04a9: NotePull => Result<(), ComputeError>, from [Gateway];
    0x04a8: AwaitCommit => Result<(), ComputeError>, from [Gateway];
}
