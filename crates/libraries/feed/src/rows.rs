//! One table's changes, kept as values, so that one read serves all its shapes.

use std::sync::Arc;

use tidewell_core::{Position, Timestamp};

use crate::extent::Extent;
use crate::json::BYTES_MAX;
use crate::read::{Change, Sink};
use crate::scratch::Conventions;
use crate::table::{Row, Table};
use crate::value::Value;

pub struct Rows {
    /// Absent if there is no such table.
    pub(crate) table: Option<Arc<Table>>,
    pub(crate) conventions: Conventions,
    pub(crate) changes: Vec<RowChange>,
    /// The table has been dropped or made, or has other columns. The changes are then of no use.
    pub is_redefined: bool,
    /// In memory, and roughly in JSON.
    pub bytes: usize,
    pub(crate) extent: Extent,
    changes_max: usize,
    pub(crate) snapshot: Option<Position>,
    commit: (Position, Timestamp),
}

pub struct RowChange {
    pub position: Position,
    pub committed_at: Timestamp,
    /// Before and after.
    pub rows: [Option<Row<'static>>; 2],
}

impl Rows {
    /// `snapshot` is [the one that the read starts in](crate::Place::snapshot).
    pub fn new(changes_max: usize, snapshot: Option<Position>) -> Self {
        let commit = (Position(0), Timestamp(0));
        Self {
            table: None,
            conventions: Conventions::default(),
            changes: Vec::new(),
            is_redefined: false,
            bytes: 0,
            extent: Extent::default(),
            changes_max,
            snapshot,
            commit,
        }
    }

    /// How many rows a shape goes through.
    pub fn count(&self) -> usize {
        self.changes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    fn keep(&mut self, table: &Table, row: &Row<'_>) -> Row<'static> {
        for (column, value) in table.columns.iter().zip(&row.values) {
            self.bytes += size_of_val(value) + column.name.len() + value.bytes();
        }
        Row { rowid: row.rowid, values: row.values.iter().map(Value::owned).collect() }
    }
}

impl Sink for Rows {
    fn start(&mut self, table: &Arc<Table>, conventions: Conventions) {
        (self.table, self.conventions) = (Some(table.clone()), conventions);
    }

    fn is_full(&self) -> bool {
        self.is_redefined || self.changes.len() >= self.changes_max || self.bytes >= BYTES_MAX
    }

    fn begin(&mut self, position: Position, committed_at: Timestamp) {
        self.commit = (position, committed_at);
    }

    fn bytes_for(&self, table: &Table, change: &Change<'_>) -> usize {
        change.rows().into_iter().flatten().map(|row| table.framing_bytes + row.bytes()).sum()
    }

    fn change(&mut self, table: &Table, change: Change<'_>) {
        let (position, committed_at) = self.commit;
        let rows = match change {
            Change::Empty if self.snapshot == Some(position) => return,
            Change::Resend(row) if self.snapshot == Some(position) => [None, Some(row)],
            Change::Drop | Change::Empty | Change::Resend(_) => return self.is_redefined = true,
            change => change.rows(),
        };
        self.extent.add(table, rows);
        let rows = rows.map(|row| row.map(|row| self.keep(table, row)));
        self.bytes += size_of::<RowChange>() + table.name.len();
        self.changes.push(RowChange { position, committed_at, rows });
    }

    fn end(&mut self, _is_complete: bool) {}
}
