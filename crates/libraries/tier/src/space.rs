//! The free sectors of the file of ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub struct Space {
    /// Each gap's end, by its start. No two touch.
    gaps: BTreeMap<u32, u32>,
    /// Each gap's length and start.
    by_length: BTreeSet<(u32, u32)>,
    /// The starts of the gaps that may still hold old bytes.
    soiled: BTreeSet<u32>,
    end: u32,
}

impl Space {
    /// The space around these sectors, which are in order, in a file that may hold anything up to `end`.
    pub fn around(used: impl Iterator<Item = Range<u32>>, end: u32) -> Self {
        let mut space = Self::default();
        for sectors in used {
            space.give_back(space.end..sectors.start);
            space.end = sectors.end;
        }
        space.give_back(space.end..end);
        space.end = space.end.max(end);
        space
    }

    pub fn grow_to(&mut self, end: u32) {
        self.add(self.end..end, false);
        self.end = self.end.max(end);
    }

    pub fn longest(&self) -> u32 {
        self.by_length.last().map_or(0, |&(length, _)| length)
    }

    /// So many sectors from the shortest gap that has them, or else all of the longest.
    pub fn take(&mut self, count: u32) -> Option<Range<u32>> {
        let &(length, start) = self.by_length.range((count, 0)..).next().or(self.by_length.last())?;
        let (end, is_soiled) = self.remove(start);
        let cut = start + count.min(length);
        self.add(cut..end, is_soiled);
        Some(start..cut)
    }

    pub fn give_back(&mut self, sectors: Range<u32>) {
        self.add(sectors, true);
    }

    /// The caller must wipe them, or else call [`Self::soil_all`].
    pub fn take_soiled(&mut self) -> Vec<Range<u32>> {
        std::mem::take(&mut self.soiled).into_iter().map(|start| start..self.gaps[&start]).collect()
    }

    pub fn soil_all(&mut self) {
        self.soiled = self.gaps.keys().copied().collect();
    }

    fn add(&mut self, Range { mut start, mut end }: Range<u32>, mut is_soiled: bool) {
        if start >= end {
            return;
        }
        if let Some((&before, _)) = self.gaps.range(..start).next_back().filter(|(_, end)| **end == start) {
            is_soiled |= self.remove(before).1;
            start = before;
        }
        if self.gaps.contains_key(&end) {
            let after = self.remove(end);
            (end, is_soiled) = (after.0, is_soiled | after.1);
        }
        self.gaps.insert(start, end);
        self.by_length.insert((end - start, start));
        if is_soiled {
            self.soiled.insert(start);
        }
    }

    fn remove(&mut self, start: u32) -> (u32, bool) {
        let end = self.gaps.remove(&start).expect("a gap starts there");
        self.by_length.remove(&(end - start, start));
        (end, self.soiled.remove(&start))
    }
}
