//! Keeps a commit off any state but the one that it was made on, where a database has had rebuilds that its row doesn't know.
//!
//! A record doesn't say what it follows. Within a lineage its position does. But a *stranger*, which is a lineage that
//! neither the row nor the last head is of, may have begun on another copy of the bucket. Its first record that is left
//! then follows one that was uploaded there, whatever this store has at that position.

use std::collections::BTreeSet;

use tidewell_core::{Generation, Position};
use tidewell_wire::rebuild::{Stamp, lineage};
use tidewell_wire::row::Row;

use super::{Holdings, Tip};

impl Holdings {
    /// Leaves out the strangers' records unless they are sure to follow from the tip, and gives whether it did.
    ///
    /// Call [`Self::learn`] first. `writer` wrote the tip's head. `trimmed` is the latest lineage under which log nodes may
    /// have dropped a record of the database.
    pub fn shun_strangers(&mut self, row: &Row, tip: Tip, writer: Generation, trimmed: u64) -> bool {
        let terms = row.segments.iter().map(|segment| segment.term).chain([row.term]).chain(tip.term);
        let known: BTreeSet<_> = terms.map(|term| term.0).chain([writer.0]).map(lineage).collect();
        let first = tip.term.map_or(tip.lineage, |term| lineage(term.0));
        let is_strange =
            |stamp: &&Stamp| lineage(stamp.term.0) > first && !known.contains(&lineage(stamp.term.0));
        let among = self.later_than(row, tip.position.max(row.position), tip);
        let strange = || among.iter().flat_map(|id| self.0[id].stamps.values()).filter(is_strange);
        let Some(fork) = strange().min_by_key(|stamp| stamp.position) else { return false };
        let stranger = lineage(fork.term.0);
        // If it has all its records, it began just before the first, on a lineage that is known.
        let is_whole = fork.position == Position(1) || known.range(..stranger).any(|base| trimmed <= *base);
        let is_alone = strange().all(|stamp| lineage(stamp.term.0) == stranger);
        if is_whole && is_alone && fork.position > tip.position {
            return false;
        }
        let forks = self.0.values().map(|logged| Some(logged.stamps.values().find(is_strange)?.position));
        self.cut_at(forks.collect());
        true
    }
}
