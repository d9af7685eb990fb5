//! What a route knows of its primary's log, so that a write which is left unanswered can be searched for there.

use parking_lot::Mutex;
use tidewell_core::{NodeName, Position};
use tidewell_wire::compute::Standpoint;
use tidewell_wire::row::Row;

pub struct Outlook(Mutex<Standpoint>);

impl Outlook {
    /// The term is a guess. If it is too low the primary says so, and if it is too high a write stays in doubt.
    pub fn new(row: &Row, compute: Option<&NodeName>) -> Self {
        let is_there = row.owner.as_ref().is_some_and(|owner| Some(&owner.process.node) == compute);
        let term = if is_there { row.term } else { row.next_term() };
        Self(Mutex::new(Standpoint { history: row.history(), term, seen: row.position.max(row.uploaded()) }))
    }

    pub fn get(&self) -> Standpoint {
        *self.0.lock()
    }

    pub fn set(&self, standpoint: Standpoint) {
        *self.0.lock() = standpoint;
    }

    /// Takes in the position of the answer to a first copy, which was sent from there.
    pub fn note_answer(&self, from: Standpoint, position: Position) {
        let mut own = self.0.lock();
        if own.history == from.history {
            own.seen = own.seen.max(position);
        }
    }
}
