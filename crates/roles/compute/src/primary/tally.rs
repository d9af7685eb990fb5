//! Counts a term's commits for its usage. A record counts once it has committed, since one that is only queued may be lost.

use std::collections::VecDeque;

use tidewell_core::Position;
use tidewell_wire::row::Usage;

#[derive(Default)]
pub(super) struct Tally {
    commits: u64,
    bytes: u64,
    /// The records that don't count yet, and their sizes.
    queued: VecDeque<(Position, u64)>,
}

impl Tally {
    pub fn queue(&mut self, position: Position, bytes: u64) {
        self.queued.push_back((position, bytes));
    }

    pub fn commit(&mut self, through: Position) {
        while let Some((_, bytes)) = self.queued.pop_front_if(|(position, _)| *position <= through) {
            (self.commits, self.bytes) = (self.commits + 1, self.bytes + bytes);
        }
    }

    pub fn add_to(&self, usage: Usage) -> Usage {
        Usage { commits: self.commits, bytes_written: self.bytes, ..usage }
    }

    /// As it will be once all that is queued has committed.
    pub fn add_all_to(&self, usage: Usage) -> Usage {
        let bytes_written = self.bytes + self.queued.iter().map(|(_, bytes)| bytes).sum::<u64>();
        Usage { commits: self.commits + self.queued.len() as u64, bytes_written, ..usage }
    }
}
