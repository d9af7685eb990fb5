//! Finds the rewinds that a row is too old to show, so that a rebuild follows the history that came last.
//!
//! Terms never fall along a log. So a commit that was made in a later term voids whatever an earlier term has at that
//! position and after it, even if that was committed too. Between lineages, [`Holdings::fork_from`] decides.

use tidewell_core::{Position, Term};
use tidewell_wire::rebuild::lineage;
use tidewell_wire::row::Row;

use super::{Holdings, Logged, Tip};

impl Holdings {
    /// The first position that a later term than this one has committed to, by the log or by the last records of heads.
    pub fn rewritten_from(
        &self,
        term: Term,
        heads: impl IntoIterator<Item = (Option<Term>, Position)>,
    ) -> Option<Position> {
        // One copy alone may be from a writer that a forgetful catalog has fenced, whose term it gives out again.
        // With two silent members, only a commit point or a second copy is sure.
        let logged = self.0.values().flat_map(|logged| logged.stamps.range(..=logged.sure_end(2)));
        let made = logged.map(|(position, stamp)| (Some(stamp.term), *position)).chain(heads);
        let is_later = |made: Term| made > term && lineage(made.0) == lineage(term.0);
        made.filter(|(made, _)| made.is_some_and(is_later)).map(|(_, position)| position).min()
    }

    /// Whether a segment of an earlier term than the tip's has records after that position, or may.
    pub fn has_earlier_writer(&self, after: Position, tip: Tip) -> bool {
        let earlier = self.0.values().filter(|logged| tip.term.is_none_or(|term| logged.term < term));
        earlier.flat_map(Logged::held).any(|held| *held.end() > after)
    }

    /// Whether the row vouches for commits that were given up since.
    pub fn has_rewound(&self, row: &Row, tip: Tip) -> bool {
        row.segments.iter().any(|segment| {
            let fork = self.rewritten_from(segment.term, [(tip.term, tip.position)]);
            fork.is_some_and(|fork| fork <= segment.end.unwrap_or(segment.first.previous()))
        })
    }

    pub(super) fn drop_rewound(&mut self, tip: Tip) {
        let fork = |term| self.rewritten_from(term, [(tip.term, tip.position)]);
        let forks: Vec<_> = self.0.values().map(|logged| fork(logged.term)).collect();
        self.cut_at(forks);
    }
}
