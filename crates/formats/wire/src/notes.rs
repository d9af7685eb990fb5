//! What log nodes note of the catalog, so that a restart or a rebuild can tell whether it has forgotten anything.
//!
//! A change that only the backup could tell a rebuild of is acknowledged once log nodes on two machines have a note of it.
//! So whoever has read the notes of all log machines but one has seen a note of each such change.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Position, Term};

use crate::audit::{AuditEntry, CallKind};
use crate::callers::{Callers, callers};
use crate::leaps::lineage;
use crate::row::Row;

/// A catalog or a backup that has come as far as `progress` knows `fact`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub progress: Progress,
    pub fact: Fact,
}

impl Note {
    /// The progress of a fact that no backup is yet known to have.
    pub const UNSAVED: Progress = Progress { era: u64::MAX, index: u64::MAX };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    Mark(Mark),
    /// The node has dropped a database's records for this upload.
    Uploaded(DatabaseId, Uploaded),
    /// This database was created while the backup was stalled.
    Created(Box<Row>),
    /// This change was made to a database. A rebuild whose backup lacks that names it.
    Changed(DatabaseId, Decision),
    /// This call has succeeded, and hasn't waited for the backup.
    Called(Box<AuditEntry>, CallKind),
    /// As `Created`, with the audit entries of the call that did it. Needs version 9.
    CreatedBy(Box<Row>, Vec<AuditEntry>, CallKind),
}

impl Fact {
    /// Whether it stands in for the backup until that has it. The others only prove what a backup lacks.
    pub fn is_only_copy(&self) -> bool {
        matches!(self, Self::Created(_) | Self::Called(..) | Self::CreatedBy(..))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Decision {
    Deletion,
    Undeletion,
    Renaming,
    /// Its expiry counts as one of them.
    Settings,
    Reset,
    /// Its own creation, as a branch.
    Branching,
    /// The deletion of the database that has its tokens, after a reset or an upload. A backup may lack that one's id.
    HeirsDeletion,
    HeirsUndeletion,
    /// From the trash. That of a database in use is a deletion.
    Erasure,
    /// Its own creation, as an import or a copy.
    Import,
    /// The upload that it awaited has taken its place.
    Upload,
}

/// A fact of which a node keeps only the latest note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    /// The catalog had come this far. [`crate::fleet::ReadProgress`] gives it, and no note that the node has taken is later.
    Heard,
    /// The backup took a change that it must hold.
    Changed,
    /// That change was a revocation.
    Revoked,
    /// The node overwrote a note of an upload.
    Overwritten,
}

impl Mark {
    pub fn at(self, progress: Progress) -> Note {
        Note { progress, fact: Fact::Mark(self) }
    }
}

/// Answered once the log node has them on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddNotes(pub Vec<Note>);

impl AddNotes {
    /// A rebuild believes these notes, so a compute may only say how far the catalog had come.
    fn senders(&self) -> Callers {
        match self.0.iter().all(|note| note.fact == Fact::Mark(Mark::Heard)) {
            true => callers!([Gateway, Compute, Log, Catalog]),
            false => callers!([Gateway, Log, Catalog]),
        }
    }
}

crate::calls! {
    0x02e1: AddNotes => Result<(), String>, from [Gateway, Compute, Log, Catalog] by AddNotes::senders;
}

/// How far the catalog's history has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// How many times the catalog has been rebuilt.
    pub era: u64,
    /// A committed index of Raft's log.
    pub index: u64,
}

/// An uploaded position, with the lineage of the row that shows it. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uploaded {
    pub lineage: u64,
    pub position: Position,
}

impl Uploaded {
    pub fn of(row: &Row) -> Self {
        Self { lineage: lineage(row.term.0), position: row.uploaded() }
    }

    /// How far it covers a segment of this term. It says nothing of a later lineage's records.
    pub fn covers(self, term: Term) -> Position {
        if lineage(term.0) <= self.lineage { self.position } else { Position(0) }
    }
}
