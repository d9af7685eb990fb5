//! Gathers a cursor's entries into chunks, and waits for the reader to take them.

use std::mem;

use tidewell_budget::fiber;
use tidewell_core::Position;
use tidewell_hrana::{Col, CursorEntry, Error, StmtResult, StreamState, Value, code};
use tidewell_sql_text::SessionState;
use tokio::sync::mpsc;

use super::room::Room;

pub const CHUNK_BYTES: usize = 64 << 10;

/// The stream as a batch leaves it. That is known as soon as only queries are left to run.
pub struct Outcome {
    pub state: SessionState,
    pub stream_state: StreamState,
    pub needs_connection: bool,
    pub holds_write_lock: bool,
}

pub struct CursorChunk {
    /// It comes with the first.
    pub outcome: Option<Box<Outcome>>,
    pub entries: Vec<CursorEntry>,
    /// The entries may leave once this is durable.
    pub seen: Position,
    /// A chunk counts against its database's memory while it waits for the reader.
    _room: Room,
}

pub struct Cursor<'a> {
    chunks: &'a mpsc::Sender<CursorChunk>,
    entries: Vec<CursorEntry>,
    bytes: usize,
    pub step: u32,
    has_begun_step: bool,
    pub has_sent: bool,
    /// Entries may leave before the batch has ended.
    pub streams: bool,
    outcome: Option<Box<Outcome>>,
}

impl<'a> Cursor<'a> {
    pub fn new(chunks: &'a mpsc::Sender<CursorChunk>) -> Self {
        Self {
            chunks,
            entries: Vec::new(),
            bytes: 0,
            step: 0,
            has_begun_step: false,
            has_sent: false,
            streams: false,
            outcome: None,
        }
    }

    pub fn start_streaming(&mut self, outcome: Outcome) {
        (self.streams, self.outcome) = (true, Some(outcome.into()));
    }

    /// Sends some rows of a step that is still running.
    pub fn send_rows(&mut self, result: &mut StmtResult, room: Room, seen: Position) -> Result<(), Error> {
        self.add_rows(mem::take(&mut result.cols), mem::take(&mut result.rows));
        self.send(room, seen)
    }

    pub fn end_step(
        &mut self,
        result: Result<StmtResult, Error>,
        room: &mut Room,
        seen: Position,
    ) -> Result<(), Error> {
        let end = match result {
            Ok(StmtResult { cols, rows, affected_row_count, last_insert_rowid, .. }) => {
                self.add_rows(cols, rows);
                CursorEntry::StepEnd { affected_row_count, last_insert_rowid }
            }
            Err(error) => CursorEntry::StepError { step: self.step, error },
        };
        self.entries.push(end);
        self.has_begun_step = false;
        if !self.streams {
            return Ok(());
        }
        let room = room.hand_over();
        self.bytes += room.used_bytes();
        if self.bytes >= CHUNK_BYTES { self.send(room, seen) } else { Ok(()) }
    }

    /// Drops the entries from this step on, before any has left.
    pub fn truncate(&mut self, steps: usize) {
        let begins_later = |entry: &CursorEntry| matches!(entry, CursorEntry::StepBegin { step, .. } | CursorEntry::StepError { step, .. } if *step as usize >= steps);
        self.entries.truncate(self.entries.iter().take_while(|entry| !begins_later(entry)).count());
    }

    pub fn is_abandoned(&self) -> bool {
        self.has_sent && self.chunks.is_closed()
    }

    pub fn into_entries(self) -> Vec<CursorEntry> {
        self.entries
    }

    fn add_rows(&mut self, cols: Vec<Col>, rows: Vec<Vec<Value>>) {
        if !mem::replace(&mut self.has_begun_step, true) {
            self.entries.push(CursorEntry::StepBegin { step: self.step, cols });
        }
        self.entries.extend(rows.into_iter().map(|row| CursorEntry::Row { row }));
    }

    fn send(&mut self, room: Room, seen: Position) -> Result<(), Error> {
        (self.bytes, self.has_sent) = (0, true);
        let chunk = CursorChunk {
            outcome: self.outcome.take(),
            entries: mem::take(&mut self.entries),
            seen,
            _room: room,
        };
        let sent = fiber::block_on(self.chunks.send(chunk))?;
        sent.map_err(|_| Error::new(code::CURSOR_NOT_OPEN, "the cursor's reader has gone"))
    }
}
