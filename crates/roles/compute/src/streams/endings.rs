//! How a database's latest held transactions ended.
//!
//! A baton that leads to no connection looks the same whether its transaction was rolled back, or was committed by a
//! request whose answer was lost. Only in the first case may the client be told to run it again.

use std::collections::VecDeque;

use tidewell_core::Position;

/// Of each kind. A busy database spends 14 KiB on them, and one that holds no streams nothing.
const REMEMBERED_MAX: usize = 256;

/// Names a held stream, and the one baton that may continue it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket {
    pub stream: u64,
    pub sequence: u64,
}

/// What became of a transaction that has no connection any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    RolledBack,
    /// Something has committed since its baton was issued, and it is no longer known whose that was.
    Forgotten,
    /// It has committed, or a request that is still running may commit it.
    Committing,
}

pub struct Endings {
    /// Each stream, and the position that it made.
    commits: VecDeque<(u64, Position)>,
    /// `commits` has every held stream's commit after this position.
    complete_after: Position,
    /// Batons that were still unused when their transactions were rolled back.
    rollbacks: VecDeque<Ticket>,
    /// Batons under which a lone `COMMIT` has succeeded. Each stands once its position is durable.
    lone_commits: VecDeque<(Ticket, Position)>,
}

fn push<T>(list: &mut VecDeque<T>, item: T) -> Option<T> {
    let oldest = if list.len() == REMEMBERED_MAX { list.pop_front() } else { None };
    list.push_back(item);
    oldest
}

impl Endings {
    /// For a database that woke at `position`.
    pub fn new(position: Position) -> Self {
        let (commits, rollbacks, lone_commits) = Default::default();
        Self { commits, complete_after: position, rollbacks, lone_commits }
    }

    pub fn note_commit(&mut self, stream: u64, position: Position) {
        self.commits.pop_back_if(|(latest, _)| *latest == stream);
        if let Some((_, forgotten)) = push(&mut self.commits, (stream, position)) {
            self.complete_after = self.complete_after.max(forgotten);
        }
    }

    pub fn note_rollback(&mut self, unused: Ticket) {
        push(&mut self.rollbacks, unused);
    }

    pub fn note_lone_commit(&mut self, ticket: Ticket, position: Position) {
        push(&mut self.lone_commits, (ticket, position));
    }

    pub fn lone_commit(&self, ticket: Ticket) -> Option<Position> {
        self.lone_commits.iter().find(|(noted, _)| *noted == ticket).map(|&(_, position)| position)
    }

    /// `seen` is the position in the baton, which any later commit of its stream is above.
    pub fn fate(&self, ticket: Ticket, seen: Position) -> Fate {
        if self.commits.iter().any(|&(stream, position)| stream == ticket.stream && position > seen) {
            Fate::Committing
        } else if seen >= self.complete_after || self.rollbacks.contains(&ticket) {
            Fate::RolledBack
        } else {
            Fate::Forgotten
        }
    }
}

#[test]
fn a_commit_is_never_taken_for_a_rollback_however_much_is_forgotten() {
    let ticket = |stream| Ticket { stream, sequence: 1 };
    let mut endings = Endings::new(Position(10));
    assert_eq!(endings.fate(ticket(1), Position(9)), Fate::Forgotten);
    assert_eq!(endings.fate(ticket(1), Position(10)), Fate::RolledBack);

    endings.note_commit(1, Position(11));
    endings.note_rollback(ticket(2));
    assert_eq!(endings.fate(ticket(1), Position(10)), Fate::Committing);
    // The same stream's next transaction.
    assert_eq!(endings.fate(ticket(1), Position(11)), Fate::RolledBack);

    for other in 12..12 + REMEMBERED_MAX as u64 {
        endings.note_commit(other, Position(other));
    }
    assert_eq!(endings.fate(ticket(1), Position(10)), Fate::Forgotten);
    assert_eq!(endings.fate(ticket(2), Position(10)), Fate::RolledBack);
    assert_eq!(endings.fate(ticket(3), Position(11)), Fate::RolledBack);
}
