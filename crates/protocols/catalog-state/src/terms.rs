//! Gives out a database's terms, each only once, whatever the catalog has forgotten.
//!
//! Nothing need be left of a forgotten term but its writer, which may be paused. So each [fence](crate::fences) makes every
//! row skip as many terms as can have been forgotten. The fence only counts itself, and a row allows for that when it is read.
//! The row's own term stays, so the writer of an awake database goes on.
//!
//! A rebuild gives every row a new lineage, and starts the count again. So a rebuilt catalog takes no `Create` that the lost
//! one may have applied, and a catalog that has been fenced [too often](FENCES_MAX) is rebuilt.
//!
//! The leader's part is to have the log nodes note the commands that this rests on: see [`ends_a_run`].

use tidewell_core::Term;
use tidewell_wire::catalog::Refusal;
use tidewell_wire::rebuild::lineage;
use tidewell_wire::row::Row;

use crate::verdict::Verdict;
use crate::version::is_0_4;
use crate::{Table, TableMut, keys};

/// The longest run of one row's terms that a catalog can forget without being found behind.
const RUN: u64 = 1 << 10;

/// So many fences use up a quarter of a lineage's terms. The salt takes another at most, and wakes have the rest.
pub const FENCES_MAX: u64 = 1 << 12;

/// How many times the catalog has been fenced since its last rebuild, which counts as the first.
pub fn fences(table: &impl Table) -> u64 {
    table.get(keys::FENCES).map_or(0, |bytes| u64::from_be_bytes(bytes.try_into().expect("it is a u64")))
}

/// Makes every row skip a run of terms, even one that is yet to be created, since its `Create` may be forgotten and repeated.
pub fn skip_terms(table: &mut impl TableMut) {
    if is_0_4(table) {
        table.put(keys::FENCES, &(fences(table) + 1).to_be_bytes());
    }
}

/// For a rebuild, before it [revives](crate::backup::revive) every row.
pub fn count_afresh(table: &mut impl TableMut) {
    table.delete(keys::FENCES);
    skip_terms(table);
}

/// Only a rebuild begins a lineage, and it does so for the term and the generation together.
pub(crate) fn require_same_lineage(table: &impl Table, before: &Row, after: &Row) -> Verdict {
    let has_left = lineage(after.term.0) > lineage(before.term.0).max(lineage(after.generation.0));
    if has_left && is_0_4(table) {
        return Err(Refusal::Conflict("the database has used up its terms; rebuild the catalog".into()));
    }
    Ok(())
}

/// Whether this term may be given out only once the log nodes have noted all earlier commands.
pub fn ends_a_run(term: Term) -> bool {
    term.0.is_multiple_of(RUN)
}

pub(crate) fn allow_for_fences(table: &impl Table, row: &mut Row) {
    let fences = fences(table);
    row.extras.skipped_terms += RUN * fences.saturating_sub(row.extras.fences);
    row.extras.fences = fences;
}

pub(crate) fn begin_next(row: &mut Row) {
    (row.term, row.extras.skipped_terms) = (row.next_term(), 0);
}
