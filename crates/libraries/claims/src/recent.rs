//! What has lately been written, and which statements have lately conflicted.

use rustc_hash::FxHashMap;
use tidewell_core::Position;

use crate::claim::{Claim, Columns, Shape, digest};
use crate::held::Held;

const SLOTS: usize = 8192;
/// A row is busy if one of so many commits has written it.
const BUSY_WITHIN: u64 = 256;

/// A conflict is a debt of so many runs of its statement, which is wide while it owes more than a few conflicts. So ranges
/// and scans overlap while fewer than one run in this many conflicts, and take turns as far as is needed to keep it so.
const RUNS_A_CONFLICT: u32 = 100;
const FREE_DEBT: u32 = 2 * RUNS_A_CONFLICT;
const DEBT_MAX: u32 = 128 * RUNS_A_CONFLICT;
const DEBTORS_MAX: usize = 256;

pub struct Recent {
    /// The last commit that has written a row of each digest. Many rows share one, so it may be too late.
    written_at: Box<[Position]>,
    /// The last that may have written anything.
    pub unlisted_at: Position,
    last: Position,
    debts: FxHashMap<Shape, u32>,
}

impl Default for Recent {
    fn default() -> Self {
        let (unlisted_at, last, debts) = Default::default();
        Self { written_at: vec![Position::default(); SLOTS].into(), unlisted_at, last, debts }
    }
}

/// A row has one slot for its values, and one for its being there.
fn slot(claim: &Claim, is_of_values: bool) -> usize {
    digest((claim.table, claim.key, is_of_values)) as usize % SLOTS
}

impl Recent {
    pub fn note_commit(&mut self, claims: &Held, position: Position) {
        self.last = self.last.max(position);
        let is_written =
            |claim: &&Claim| !claim.written.is_empty() || claims.near(claim).any(|it| claim.may_lead_to(it));
        for claim in claims.all().iter().filter(is_written) {
            self.written_at[slot(claim, true)] = self.last;
            if claim.written.meets(Columns::EXISTENCE) {
                self.written_at[slot(claim, false)] = self.last;
            }
        }
    }

    /// The last commit that may have changed what it is told.
    pub fn changed_at(&self, claim: &Claim) -> Position {
        if claim.is_wide { self.last } else { self.written_at[slot(claim, claim.shows_values())] }
    }

    pub fn is_busy(&self, claim: &Claim) -> bool {
        let changed_at = self.changed_at(claim).0;
        changed_at > 0 && changed_at + BUSY_WITHIN > self.last.0
    }

    pub fn note_conflict(&mut self, shape: Shape) {
        if self.debts.len() >= DEBTORS_MAX {
            self.debts.clear();
        }
        let debt = self.debts.entry(shape).or_default();
        *debt = DEBT_MAX.min(*debt + RUNS_A_CONFLICT);
    }

    /// Counts a run.
    pub fn runs_wide(&mut self, shape: Shape) -> bool {
        self.debts.get_mut(&shape).is_some_and(|debt| {
            *debt = debt.saturating_sub(1);
            *debt > FREE_DEBT
        })
    }
}
