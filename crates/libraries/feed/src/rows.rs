//! One table's changes, kept as values, so that one read serves all its shapes.

use std::sync::Arc;

use tidewell_core::{Position, Timestamp};

use crate::json::BYTES_MAX;
use crate::read::{Change, Sink};
use crate::table::{Row, Table};
use crate::value::Value;

pub struct Rows {
    /// Absent if there is no such table.
    pub(crate) table: Option<Arc<Table>>,
    /// As in SQLite's header.
    pub(crate) encoding: u32,
    pub(crate) changes: Vec<RowChange>,
    /// The table has been dropped or made, or has other columns. The changes are then of no use.
    pub is_redefined: bool,
    /// In memory, and roughly in JSON.
    pub bytes: usize,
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
            encoding: 0,
            changes: Vec::new(),
            is_redefined: false,
            bytes: 0,
            changes_max,
            snapshot,
            commit,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    fn keep(&mut self, table: &Table, row: &Row<'_>) -> Row<'static> {
        for (column, value) in table.columns.iter().zip(&row.values) {
            let length = if let Value::Text(bytes) | Value::Blob(bytes) = value { bytes.len() } else { 0 };
            self.bytes += size_of_val(value) + column.name.len() + length;
        }
        Row { rowid: row.rowid, values: row.values.iter().map(Value::owned).collect() }
    }
}

impl Sink for Rows {
    fn start(&mut self, table: &Arc<Table>, encoding: u32) {
        (self.table, self.encoding) = (Some(table.clone()), encoding);
    }

    fn is_full(&self) -> bool {
        self.is_redefined || self.changes.len() >= self.changes_max || self.bytes >= BYTES_MAX
    }

    fn begin(&mut self, position: Position, committed_at: Timestamp) {
        self.commit = (position, committed_at);
    }

    fn change(&mut self, table: &Table, change: Change<'_>) {
        let (position, committed_at) = self.commit;
        let rows = match change {
            Change::Empty if self.snapshot == Some(position) => return,
            Change::Resend(row) if self.snapshot == Some(position) => [None, Some(row)],
            Change::Drop | Change::Empty | Change::Resend(_) => return self.is_redefined = true,
            Change::Create(row) => [None, Some(row)],
            Change::Update { before, after } => [Some(before), Some(after)],
            Change::Delete(row) => [Some(row), None],
        };
        let rows = rows.map(|row| row.map(|row| self.keep(table, row)));
        self.bytes += size_of::<RowChange>() + table.name.len();
        self.changes.push(RowChange { position, committed_at, rows });
    }

    fn end(&mut self, _is_complete: bool) {}
}
