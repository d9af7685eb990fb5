//! Chooses where in a shelf's file each page is written. No I/O.
//!
//! A disk's limit is its count of requests, and pages that lie side by side share one. So the file grows until half of it is
//! free, and a hand goes round it and takes the free places in order. By the time it returns, most of those have been left again.

use std::collections::BTreeSet;

#[derive(Default)]
pub struct Places {
    count: u32,
    free: BTreeSet<u32>,
    hand: u32,
}

impl Places {
    /// Taken or not.
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn has_free(&self) -> bool {
        !self.free.is_empty()
    }

    /// It adds a place if it has none free, even if it may not grow.
    pub fn take(&mut self, may_grow: bool) -> u32 {
        let grows = may_grow && self.free.len() < self.count as usize / 2;
        match self.free.range(self.hand..).next().or(self.free.first()).filter(|_| !grows) {
            Some(&place) => {
                self.free.remove(&place);
                self.hand = place;
                place
            }
            None => {
                self.count += 1;
                self.count - 1
            }
        }
    }

    pub fn leave(&mut self, place: u32) {
        self.free.insert(place);
    }

    /// The places from there on must be free.
    pub fn cut_to(&mut self, count: u32) {
        self.free.split_off(&count);
        self.count = count;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn pages_that_are_rewritten_at_random_lie_in_runs_and_take_twice_their_room() {
        const PAGES: usize = 1000;
        let (mut places, mut random) = (Places::default(), StdRng::seed_from_u64(0));
        let mut pages = Vec::from_iter((0..PAGES).map(|_| places.take(true)));
        let written = Vec::from_iter((0..20 * PAGES).map(|_| {
            let page = &mut pages[random.random_range(0..PAGES)];
            places.leave(*page);
            *page = places.take(true);
            *page
        }));
        let runs = written.chunk_by(|a, b| a + 1 == *b).count();
        assert!(runs < written.len() / 4, "{runs}");
        assert!(places.count() as usize <= 2 * PAGES);
        assert_eq!(BTreeSet::from_iter(pages).len(), PAGES);
    }
}
