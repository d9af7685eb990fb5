//! Tells the database's budget of the gaps among rowids that a transaction commits, so that no later row fills them.

use std::collections::BTreeMap;
use std::mem;

use super::DatabaseFile;

/// The rowids that the open transaction has put above gaps, each by its table's root.
#[derive(Default)]
pub(super) struct NewGaps {
    earlier: BTreeMap<u32, i64>,
    /// The running statement's, which may yet store nothing.
    running: Option<(u32, i64)>,
}

impl DatabaseFile {
    /// Whether this is the counter of its snapshot's schema.
    pub fn has_schema(&self, cookie: [u8; 4]) -> bool {
        self.schema_version().is_some_and(|schema| schema.cookie == Some(cookie))
    }

    /// A new row below it would fill a gap.
    pub fn lowest_rowid(&self, cookie: [u8; 4], root: u32) -> Option<i64> {
        self.budget.gaps.lowest_rowid((self.schema_version()?.epoch, cookie), root)
    }

    pub fn note_gap(&mut self, above: (u32, i64)) {
        self.new_gaps.running = Some(above);
    }

    /// Due after an `INSERT`.
    pub fn settle_gap(&mut self, has_stored: bool) {
        self.new_gaps.earlier.extend(self.new_gaps.running.take().filter(|_| has_stored));
    }

    /// Due under the write lock, for a commit that leaves the schema with this counter.
    pub(super) fn commit_gaps(&mut self, cookie: [u8; 4]) {
        self.settle_gap(true);
        if self.has_schema(cookie) {
            let above = mem::take(&mut self.new_gaps.earlier);
            self.budget.gaps.note((self.snapshot().epoch(), cookie), above);
        }
    }
}
