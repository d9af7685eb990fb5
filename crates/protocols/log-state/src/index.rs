//! Where a segment's records are, by position.
//!
//! Records nearly always arrive in order, so they are kept in runs of consecutive positions, and an append touches
//! only the end of the last. Gaps come from damage, repair and recovery.

use std::ops::RangeInclusive;

use tidewell_core::Position;

use crate::files::{Extent, Stored};

/// A run that grows is copied, while commits wait.
const RUN_RECORDS_MAX: usize = 4096;

struct Run {
    first: Position,
    records: Vec<Stored>,
}

impl Run {
    fn next(&self) -> Position {
        Position(self.first.0.saturating_add(self.records.len() as u64))
    }

    /// How many of its records are below a position.
    fn below(&self, position: Position) -> usize {
        position.0.saturating_sub(self.first.0).min(self.records.len() as u64) as usize
    }
}

/// Runs ascend, and none is empty.
#[derive(Default)]
pub(crate) struct Index(Vec<Run>);

impl Index {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_mut(&mut self, position: Position) -> Option<&mut Stored> {
        let at = self.0.partition_point(|run| run.first <= position).checked_sub(1)?;
        let run = &mut self.0[at];
        run.records.get_mut((position.0 - run.first.0) as usize)
    }

    pub fn extent(&self, position: Position) -> Option<Extent> {
        self.from(position).next().filter(|(first, _)| *first == position).map(|(_, stored)| stored.extent)
    }

    /// The records at and above a position, in order.
    pub fn from(&self, position: Position) -> impl Iterator<Item = (Position, &Stored)> {
        self.0[self.0.partition_point(|run| run.next() <= position)..].iter().flat_map(move |run| {
            let positions = (run.first.max(position).0..=u64::MAX).map(Position);
            positions.zip(&run.records[run.below(position)..])
        })
    }

    /// Gives the record that it replaces.
    pub fn insert(&mut self, position: Position, stored: Stored) -> Option<Stored> {
        if let Some(old) = self.get_mut(position) {
            return Some(std::mem::replace(old, stored));
        }
        let at = self.0.partition_point(|run| run.first <= position);
        match self.0[..at].last_mut() {
            Some(run) if run.next() == position && run.records.len() < RUN_RECORDS_MAX => {
                run.records.push(stored)
            }
            _ => self.0.insert(at, Run { first: position, records: vec![stored] }),
        }
        None
    }

    pub fn remove(&mut self, positions: RangeInclusive<Position>) -> Vec<Stored> {
        let mut removed = Vec::new();
        for mut run in std::mem::take(&mut self.0) {
            let (from, to) =
                (run.below(*positions.start()), run.below(Position(positions.end().0.saturating_add(1))));
            if from >= to {
                self.0.push(run);
                continue;
            }
            let above = Run {
                first: Position(run.first.0.saturating_add(to as u64)),
                records: run.records.split_off(to),
            };
            removed.extend(run.records.drain(from..));
            self.0.extend([run, above].into_iter().filter(|run| !run.records.is_empty()));
        }
        removed
    }

    pub fn into_records(self) -> impl Iterator<Item = Stored> {
        self.0.into_iter().flat_map(|run| run.records)
    }

    pub fn holds(&self, positions: RangeInclusive<Position>) -> bool {
        let covers =
            |held: &RangeInclusive<_>| held.contains(positions.start()) && held.contains(positions.end());
        positions.is_empty() || self.ranges().iter().any(covers)
    }

    /// The positions whose records pass a test.
    pub fn ranges_where(&self, test: impl Fn(Extent) -> bool) -> Vec<RangeInclusive<Position>> {
        let passing = self.from(Position(0)).filter(|(_, stored)| test(stored.extent));
        let positions: Vec<_> = passing.map(|(position, _)| position).collect();
        positions.chunk_by(|low, high| low.next() == *high).map(|run| run[0]..=run[run.len() - 1]).collect()
    }

    pub fn ranges(&self) -> Vec<RangeInclusive<Position>> {
        let unbroken = self.0.chunk_by(|low, high| low.next() == high.first);
        unbroken.map(|runs| runs[0].first..=runs[runs.len() - 1].next().previous()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn it_behaves_as_a_sorted_map(steps in prop::collection::vec((any::<bool>(), 1..40u64, 0..8u64), 1..60)) {
            let (mut index, mut model) = (Index::default(), BTreeMap::new());
            for (file, (adds, first, more)) in (0..).zip(steps) {
                let positions = Position(first)..=Position(first + more);
                if adds {
                    for position in (first..=first + more).map(Position) {
                        let extent = Extent { file, offset: position.0 as u32, bytes: 1 };
                        let old = index.insert(position, Stored { extent, cached: None });
                        prop_assert_eq!(old.map(|old| old.extent), model.insert(position, extent));
                    }
                } else {
                    let expected = model.extract_if(positions.clone(), |_, _| true).map(|(_, extent)| extent);
                    prop_assert!(index.remove(positions).iter().map(|stored| stored.extent).eq(expected));
                }
                let from = Position(more * 5);
                let found = index.from(from).map(|(position, stored)| (position, stored.extent));
                prop_assert!(found.eq(model.range(from..).map(|(position, extent)| (*position, *extent))));
                prop_assert_eq!(index.extent(from), model.get(&from).copied());
                let ranges = index.ranges();
                prop_assert!(ranges.windows(2).all(|pair| pair[0].end().next() < *pair[1].start()));
                let listed = ranges.iter().flat_map(|range| range.start().0..=range.end().0);
                prop_assert!(listed.eq(model.keys().map(|position| position.0)));
            }
        }
    }
}
