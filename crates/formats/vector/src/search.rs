//! Finds the rows nearest to a query: ranks every code, then reads rows until no other is likely to be nearer.
//!
//! How many rows that takes depends on the data. Where codes tell rows apart badly, as when all lie in one small cap, a
//! search reads more of them, and stays as right. Its answer depends only on the entries and their order.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use crate::code::Code;
use crate::estimate::{Estimate, Estimator};
use crate::{Error, Layout, Vector};

/// A row is read if an error of this many deviations would put it among the nearest. See journal/vector-search.md.
const DOUBT: f32 = 1.8;
/// No estimate is taken to flatter its row by more. It is wide because the best of a million are mostly the luckiest.
const LUCK: f32 = 5.0;
/// The luck that the first batch of rows allows for. A second batch would cost a cold search another trip to the store.
const USUAL_LUCK: f32 = 1.6;
/// An index of no more entries has all its rows read, and so is exact.
const EXACT_ENTRIES_MAX: usize = 256;
const BATCH_ROWS_MAX: usize = 1024;

/// Where a search gets true distances. `K` is a row's key.
pub trait Rows<K> {
    type Error;

    /// These rows are likely to be asked for next.
    fn expect(&mut self, keys: &mut dyn Iterator<Item = &K>) -> Result<(), Self::Error>;

    fn distance(&mut self, key: &K) -> Result<f32, Self::Error>;
}

/// Ordered by rank, and then by place in the index.
struct Ranked<T> {
    rank: f64,
    place: usize,
    item: T,
}

/// The lowest `count` of all that it is given.
struct Lowest<T> {
    count: usize,
    kept: BinaryHeap<Ranked<T>>,
}

pub struct Search<K> {
    layout: Layout,
    estimator: Estimator,
    entries: usize,
    /// The ranks that the best rows have at worst, and so the one that a candidate must be able to beat.
    worst: Lowest<Estimate>,
    bar: f64,
    candidates: Vec<Reverse<Ranked<K>>>,
}

/// The rows that may be among the nearest, the likeliest first.
pub struct Shortlist<K> {
    estimator: Estimator,
    count: usize,
    candidates: BinaryHeap<Reverse<Ranked<K>>>,
    /// The rank that the last of the nearest is expected to have.
    expected_bar: f64,
}

impl<K> Search<K> {
    pub fn new(layout: Layout, query: &Vector<'_>, count: usize) -> Result<Self, Error> {
        layout.check(query, "search")?;
        let (estimator, worst) = (Estimator::new(layout, query), Lowest::new(count));
        Ok(Self { layout, estimator, entries: 0, bar: worst.bar(), worst, candidates: Vec::new() })
    }

    /// Takes the index's next entry. `None` if that is no code of this layout, or if `key` gives none.
    #[inline]
    pub fn offer(&mut self, code: &[u8], key: impl FnOnce() -> Option<K>) -> Option<()> {
        let code = self.layout.read(code)?;
        self.entries += 1;
        if self.is_worth_keeping(self.estimator.rough_rank(code)) {
            return self.consider(code, key);
        }
        Some(())
    }

    #[inline]
    fn is_worth_keeping(&self, rank: f64) -> bool {
        rank < self.bar || self.entries <= self.worst.count.max(EXACT_ENTRIES_MAX)
    }

    #[inline(never)]
    fn consider(&mut self, code: Code<'_>, key: impl FnOnce() -> Option<K>) -> Option<()> {
        let estimate = self.estimator.estimate(code);
        let (rank, place) = (self.estimator.rank(estimate, DOUBT), self.entries);
        if self.is_worth_keeping(rank) {
            self.candidates.push(Reverse(Ranked { rank, place, item: key()? }));
            self.worst.add(Ranked { rank: self.estimator.rank(estimate, -LUCK), place, item: estimate });
            self.bar = self.worst.bar();
        }
        Some(())
    }

    /// The most memory that it will need for the entries so far, without what their keys point to.
    pub fn bytes(&self) -> usize {
        let for_each_wanted = 2 * size_of::<Ranked<Estimate>>() + 3 * size_of::<Ranked<K>>();
        self.candidates.capacity() * size_of::<Ranked<K>>() + self.worst.kept.len() * for_each_wanted
    }

    pub fn shortlist(self) -> Shortlist<K> {
        let Self { estimator, worst, mut candidates, .. } = self;
        if self.entries <= EXACT_ENTRIES_MAX {
            candidates.iter_mut().for_each(|candidate| candidate.0.rank = f64::NEG_INFINITY);
        }
        let likely = worst.kept.iter().map(|best| estimator.rank(best.item, -USUAL_LUCK));
        let expected_bar = likely.fold(f64::NEG_INFINITY, f64::max);
        Shortlist { estimator, count: worst.count, candidates: candidates.into(), expected_bar }
    }
}

impl<K> Shortlist<K> {
    /// Nearest first.
    pub fn nearest<R: Rows<K>>(mut self, rows: &mut R) -> Result<Vec<K>, R::Error> {
        let (mut nearest, mut bar) = (Lowest::new(self.count), self.expected_bar);
        while self.candidates.peek().is_some_and(|next| nearest.may_take(next.0.rank)) {
            let mut batch = Vec::new();
            while batch.len() < BATCH_ROWS_MAX
                && let Some(next) = self.candidates.peek()
                && (next.0.rank < bar || batch.is_empty() || nearest.kept.len() + batch.len() < self.count)
            {
                batch.extend(self.candidates.pop().map(|next| next.0));
            }
            rows.expect(&mut batch.iter().map(|candidate| &candidate.item))?;
            for candidate in batch {
                if !nearest.may_take(candidate.rank) {
                    break;
                }
                let rank = self.estimator.true_rank(rows.distance(&candidate.item)?);
                nearest.add(Ranked { rank, ..candidate });
            }
            bar = nearest.bar();
        }
        Ok(nearest.kept.into_sorted_vec().into_iter().map(|row| row.item).collect())
    }
}

impl<T> Lowest<T> {
    fn new(count: usize) -> Self {
        Self { count, kept: BinaryHeap::new() }
    }

    /// The highest that it has, once it is full.
    fn bar(&self) -> f64 {
        match self.kept.len() < self.count {
            true => f64::INFINITY,
            false => self.kept.peek().map_or(f64::NEG_INFINITY, |highest| highest.rank),
        }
    }

    fn may_take(&self, rank: f64) -> bool {
        self.kept.len() < self.count || rank < self.bar()
    }

    fn add(&mut self, ranked: Ranked<T>) {
        if self.kept.len() < self.count {
            self.kept.push(ranked);
        } else if let Some(mut highest) = self.kept.peek_mut().filter(|highest| ranked < **highest) {
            *highest = ranked;
        }
    }
}

impl<T> Ord for Ranked<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank.total_cmp(&other.rank).then(self.place.cmp(&other.place))
    }
}

impl<T> PartialOrd for Ranked<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Ranked<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T> Eq for Ranked<T> {}
