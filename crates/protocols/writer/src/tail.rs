//! The records that a writer may still have to send: the uncommitted ones, and those that a slow node lacks.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewell_core::Position;

pub struct Tail {
    /// The position before the first record kept.
    base: Position,
    /// Each record, with the bytes appended up to its end.
    records: VecDeque<(Bytes, u64)>,
    bytes_to_base: u64,
}

impl Tail {
    pub fn after(base: Position) -> Self {
        Self { base, records: VecDeque::new(), bytes_to_base: 0 }
    }

    pub fn end(&self) -> Position {
        Position(self.base.0 + self.records.len() as u64)
    }

    pub fn push(&mut self, record: Bytes) {
        let total = self.bytes_to(self.end()) + record.len() as u64;
        self.records.push_back((record, total));
    }

    pub fn get(&self, position: Position) -> &Bytes {
        &self.records[(position.0 - self.base.0 - 1) as usize].0
    }

    /// The record at `first`, and as many after it as come to `bytes_max` with it.
    pub fn run_from(&self, first: Position, bytes_max: u64) -> Vec<Bytes> {
        let limit = self.bytes_to(first).max(self.bytes_to(first.previous()) + bytes_max);
        let records = self.records.range((first.0 - self.base.0 - 1) as usize..);
        records.take_while(|(_, total)| *total <= limit).map(|(record, _)| record.clone()).collect()
    }

    pub fn bytes_above(&self, position: Position) -> u64 {
        self.bytes_to(self.end()) - self.bytes_to(position)
    }

    pub fn drop_through(&mut self, position: Position) {
        if position > self.base {
            self.bytes_to_base = self.bytes_to(position);
            self.records.drain(..(position.0 - self.base.0) as usize);
            self.base = position;
        }
    }

    fn bytes_to(&self, position: Position) -> u64 {
        match position.0.checked_sub(self.base.0 + 1) {
            Some(index) => self.records[index as usize].1,
            None => self.bytes_to_base,
        }
    }
}
