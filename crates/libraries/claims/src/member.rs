//! One transaction, or one request that holds whole transactions.

use std::sync::Arc;
use std::time::Duration;

use bit_set::BitSet;
use tidewell_core::Position;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::claim::{Claim, Columns, Statement, Table};
use crate::habits::{Course, Deed, Habit};
use crate::held::Held;
use crate::recent::Recent;

/// It keeps others waiting for so long after its last request, as the holder of the write lock does.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// It may never write, so until it does, it has only this long in all. Its own waits start that afresh.
const READING_MAX: Duration = Duration::from_secs(1);
/// It makes no more claims than this.
const CLAIMS_MAX: usize = 256;

/// One request of a transaction's.
#[derive(Default)]
pub struct Step {
    pub statements: Vec<Statement>,
    pub aim: Aim,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Aim {
    /// It stays open, without the write lock.
    #[default]
    GoOn,
    Commit,
    /// It takes the lock, for statements that aren't known.
    Lock,
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    /// For the member in this slot.
    Waiting(usize),
    Running,
    Idle(Instant),
}

/// Whether a member will write what another is to be told.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Odds {
    No,
    /// It will write those columns of a row that it has yet to name.
    Maybe,
    /// No transaction has yet gone on from where it is.
    Unknown,
    Sure,
}

/// A member's rowids in one table.
pub struct Tail {
    pub table: Table,
    /// How many its running request has yet to take.
    pub wanted: u32,
    /// Its lowest and its highest.
    pub taken: Option<(i64, i64)>,
}

pub struct Member {
    /// It runs under the lock from its start, so nothing that it is told can be spoiled.
    pub is_whole: bool,
    pub aim: Aim,
    pub state: State,
    /// Others heed its claims. Otherwise nobody is ahead of it or behind it.
    pub is_active: bool,
    /// It has lost its place, and gets another only when it writes.
    pub was_passed: bool,
    /// It has been given its turn to take rowids. It is then in the convoy of each table that it adds to, or is likely to.
    pub is_in_convoy: bool,
    pub has_written: bool,
    pub reading_since: Instant,
    pub claims: Held,
    /// The running request's, with only the columns that it hasn't been told before.
    pub asked: Vec<Claim>,
    /// That request has waited for one that writes them.
    pub has_met_writer: bool,
    pub tails: Vec<Tail>,
    pub course: Course,
    /// The slots of all that are ahead of it, however far.
    pub ahead: BitSet,
    pub committed_at: Option<Position>,
    pub changed: Arc<Notify>,
}

impl Member {
    pub fn new(is_whole: bool, now: Instant) -> Self {
        Self {
            is_whole,
            aim: Aim::GoOn,
            state: State::Running,
            is_active: false,
            was_passed: false,
            is_in_convoy: false,
            has_written: false,
            reading_since: now,
            claims: Held::default(),
            asked: Vec::new(),
            has_met_writer: false,
            tails: Vec::new(),
            course: Course::default(),
            ahead: BitSet::new(),
            committed_at: None,
            changed: Arc::default(),
        }
    }

    /// Gives whether the step writes.
    pub fn take(&mut self, Step { statements, aim }: Step, recent: &mut Recent) -> bool {
        (self.aim, self.state, self.has_met_writer) = (aim, State::Running, false);
        self.asked.clear();
        let mut writes = aim == Aim::Lock;
        for Statement { shape, claims, appends, values } in statements {
            if !self.is_whole {
                self.course.follow(shape, &claims, appends, &values);
            }
            if let Some((table, rows)) = appends {
                let tail = self.tail_mut(table);
                tail.wanted = tail.wanted.saturating_add(rows);
            }
            let is_wide = !self.is_whole && recent.runs_wide(shape);
            for claim in claims {
                writes |= !claim.written.is_empty();
                self.add(if is_wide { claim.widened() } else { claim });
            }
        }
        self.has_written |= writes;
        writes
    }

    fn add(&mut self, mut claim: Claim) {
        if self.is_whole {
            claim.told = Columns::NONE;
        }
        let covers =
            |old: &&Claim| (old.table, old.key) == (claim.table, claim.key) && old.is_wide >= claim.is_wide;
        let (told, written) = (self.claims.in_row_of(&claim).filter(covers))
            .fold((claim.told, claim.written), |new, old| {
                (new.0.without(old.told), new.1.without(old.written))
            });
        if !(told | written).is_empty() && self.claims.all().len() < CLAIMS_MAX {
            self.claims.push(claim);
            self.asked.push(Claim { told, ..claim });
        }
    }

    pub fn tail(&self, table: Table) -> Option<&Tail> {
        self.tails.iter().find(|tail| tail.table == table)
    }

    /// The tables in which its running request has yet to take rowids.
    pub fn wants(&self) -> impl Iterator<Item = Table> {
        self.tails.iter().filter(|tail| tail.wanted > 0).map(|tail| tail.table)
    }

    /// Whether it is about to take its first rowid.
    pub fn is_entering(&self) -> bool {
        !self.is_in_convoy && self.wants().next().is_some()
    }

    pub fn taken(&self, table: Table) -> Option<(i64, i64)> {
        self.tail(table)?.taken
    }

    pub fn tail_mut(&mut self, table: Table) -> &mut Tail {
        let at = self.tails.iter().position(|tail| tail.table == table).unwrap_or_else(|| {
            self.tails.push(Tail { table, wanted: 0, taken: None });
            self.tails.len() - 1
        });
        &mut self.tails[at]
    }

    /// Whether it has sent its last statement.
    pub fn is_ending(&self) -> bool {
        self.aim == Aim::Commit
    }

    /// The tables that it has added to, or is likely to.
    pub fn convoys<'a>(&'a self, habit: Option<&'a Habit>) -> impl Iterator<Item = Table> + 'a {
        let expected = habit.filter(|_| !self.is_ending()).into_iter().flat_map(|habit| &habit.expected);
        let likely = expected.filter(|it| it.is_likely()).filter_map(|it| match it.deed {
            Deed::Append(table) => Some(table),
            Deed::Write { .. } => None,
        });
        self.tails.iter().map(|tail| tail.table).chain(likely)
    }

    /// The most rowids that its later requests are expected to take in a table.
    pub fn later_rows(&self, habit: Option<&Habit>, table: Table) -> u32 {
        let expected = habit.filter(|_| !self.is_ending()).and_then(|habit| habit.append_to(table));
        expected.map_or(0, |it| it.rows().saturating_sub(self.course.rows_since_point(table)))
    }

    pub fn spoils(&self, habit: Option<&Habit>, claim: &Claim) -> Odds {
        if claim.told.is_empty() {
            return Odds::No;
        }
        if self.aim == Aim::Lock || self.claims.near(claim).any(|own| claim.is_spoiled_by(own)) {
            return Odds::Sure;
        }
        // What it writes by another key, or on a course that is new, is taken for the rows that it has read.
        let has_read = claim.shows_values()
            && self
                .claims
                .near(claim)
                .any(|own| own.shows_values() && own.read.meets(claim.read) && claim.shares_rows_with(own));
        if has_read && self.claims.near(claim).any(|own| claim.may_lead_to(own)) {
            return Odds::Sure;
        }
        if self.is_ending() {
            return Odds::No;
        }
        let Some(habit) = habit else { return if has_read { Odds::Sure } else { Odds::Unknown } };
        let odds = habit.expected.iter().map(|it| match it.deed {
            Deed::Write { table, root, columns, is_familiar }
                if table == claim.table && columns.meets(claim.told) =>
            {
                let is_named = if claim.key.is_in(root) {
                    self.course.has_named(claim)
                } else {
                    claim.is_wide || has_read
                };
                match (is_named, claim.key.is_in(root) && !is_familiar) {
                    (true, false) if it.is_likely() => Odds::Sure,
                    (false, false) => Odds::No,
                    _ => Odds::Maybe,
                }
            }
            _ => Odds::No,
        });
        odds.max().unwrap_or(Odds::No)
    }

    pub fn has_idled_for(&self, time: Duration, now: Instant) -> bool {
        matches!(self.state, State::Idle(since) if now >= since + time)
    }

    /// Whether it has kept others waiting for as long as it may.
    pub fn has_lapsed(&self, now: Instant) -> bool {
        match self.state {
            State::Waiting(_) => false,
            _ if self.has_written => self.has_idled_for(IDLE_MAX, now),
            _ => now >= self.reading_since + READING_MAX,
        }
    }
}
