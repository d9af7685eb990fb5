//! Finds the rows nearest to a query: ranks the codes, in one pass or two, then reads rows until no other is likely to be nearer.
//!
//! How many rows that takes depends on the data. Where codes tell rows apart badly, as when all lie in one small cap, a
//! search reads more of them, and stays as right. Its answer depends only on the entries and their order.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use crate::estimate::{Estimate, Estimator};
use crate::passes::Passes;
use crate::{Error, Format, Layout, Vector};

/// A row is read if an error of this many deviations would put it among the nearest. See journal/decisions/sql/vector-search.md.
const DOUBT: f32 = 1.8;
/// No estimate is taken to flatter its row by more. It is wide because the best of a million are mostly the luckiest.
const LUCK: f32 = 5.0;
/// The luck that the first batch of rows allows for. A second batch would cost a cold search another trip to the store.
const USUAL_LUCK: f32 = 0.6;
/// This many rows may be left out to save a batch. Each has about one chance in twenty of being among the nearest.
const LONG_SHOTS_MAX: usize = 10;
/// Near-duplicates share their error. So if the rows that have been read are nearer than their estimates by this many
/// deviations on average, the others are taken to be so too.
const SHARED_ERROR: f64 = 0.9;
/// An index of no more entries has all its rows read, and so is exact.
const EXACT_ENTRIES_MAX: usize = 256;
const BATCH_ROWS_MAX: usize = 1024;

/// Neighbours in an index. A search asks for each as it gets to it, so that finding one overlaps the work on the last.
pub trait Entries {
    fn count(&self) -> usize;

    /// Empty for a row that has no vector. `None` if it makes no sense.
    fn entry(&self, at: usize) -> Option<&[u8]>;
}

impl Entries for &[&[u8]] {
    fn count(&self) -> usize {
        self.len()
    }

    fn entry(&self, at: usize) -> Option<&[u8]> {
        self.get(at).copied()
    }
}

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

/// Its rank is the best that it is likely to have. Its item is its key, and the rank of its estimate.
type Candidate<K> = Reverse<Ranked<(K, f64)>>;

/// Sums over the rows that have been read.
#[derive(Default)]
struct Errors {
    rows: f64,
    overestimate: f64,
    deviations: f64,
}

impl Errors {
    /// How much nearer than its rank says a row may be.
    fn shared(&self) -> f64 {
        if self.overestimate > SHARED_ERROR * self.deviations { self.overestimate / self.rows } else { 0.0 }
    }
}

/// The lowest `count` of all that it is given.
struct Lowest<T> {
    count: usize,
    kept: BinaryHeap<Ranked<T>>,
}

pub struct Search<K> {
    layout: Layout,
    estimator: Estimator,
    /// Absent if the index has no clusters.
    passes: Option<Passes>,
    entries: usize,
    /// The ranks that the best rows have at worst, and so the one that a candidate must be able to beat.
    worst: Lowest<Estimate>,
    bar: f64,
    candidates: Vec<Candidate<K>>,
}

/// The rows that may be among the nearest, the likeliest first.
pub struct Shortlist<K> {
    estimator: Estimator,
    count: usize,
    candidates: BinaryHeap<Candidate<K>>,
    expected_bar: f64,
}

impl<K> Search<K> {
    pub fn new(format: &Format, query: &Vector<'_>, count: usize) -> Result<Self, Error> {
        let layout = format.layout;
        layout.check(query, "search")?;
        let passes = match &format.clusters {
            Some(clusters) => {
                Some(Passes::new(clusters, layout.read(&layout.code(query)?).expect("it was just made")))
            }
            None => None,
        };
        let (estimator, worst) = (Estimator::new(layout, query), Lowest::new(count));
        Ok(Self { layout, estimator, passes, entries: 0, bar: worst.bar(), worst, candidates: Vec::new() })
    }

    /// The first cluster from this one on that the pass reads. Without clusters, it reads whatever entries begin with.
    #[inline]
    pub fn next_wanted(&self, cluster: u16) -> Option<u16> {
        self.passes.as_ref().map_or(Some(cluster), |passes| passes.next_wanted(cluster))
    }

    /// Ends a pass, and gives whether another has begun.
    pub fn go_on(&mut self) -> bool {
        let cosine = 1.0 - if self.worst.bar().is_finite() { self.expected_bar() } else { f64::INFINITY };
        self.passes.as_mut().is_some_and(|passes| passes.go_on(self.entries, cosine))
    }

    /// The rank that the last of the nearest is expected to have.
    fn expected_bar(&self) -> f64 {
        let likely = self.worst.kept.iter().map(|best| self.estimator.rank(best.item, -USUAL_LUCK));
        likely.fold(f64::NEG_INFINITY, f64::max)
    }

    /// Takes the index's next entries, but for those that are no part of this pass. `key` takes a place among them.
    /// `None` if one is no entry of this format, or has no key.
    pub fn offer(&mut self, entries: &impl Entries, mut key: impl FnMut(usize) -> Option<K>) -> Option<()> {
        let mut at = 0;
        while at < entries.count() {
            let entry = entries.entry(at)?;
            if entry.is_empty() {
                at += 1;
                continue;
            }
            let start = *entry.split_first_chunk().filter(|(_, code)| !code.is_empty())?.0;
            let (cluster, prefix) = (u16::from_be_bytes(start), self.passes.is_some().then_some(start));
            if self.next_wanted(cluster) != Some(cluster) {
                at += 1;
                continue;
            }
            if self.entries >= self.worst.count.max(EXACT_ENTRIES_MAX) {
                let passed = self.estimator.ruled_out(entries, at, prefix, self.bar);
                (at, self.entries) = (at + passed, self.entries + passed);
            }
            if at < entries.count()
                && let Some(code @ [_, ..]) =
                    entries.entry(at)?.strip_prefix(prefix.as_slice().as_flattened())
            {
                self.entries += 1;
                self.consider(code, || key(at))?;
                at += 1;
            }
        }
        Some(())
    }

    fn is_worth_keeping(&self, rank: f64) -> bool {
        rank < self.bar || self.entries <= self.worst.count.max(EXACT_ENTRIES_MAX)
    }

    fn consider(&mut self, code: &[u8], key: impl FnOnce() -> Option<K>) -> Option<()> {
        let estimate = self.estimator.estimate(self.layout.read(code)?);
        let (rank, place) = (self.estimator.rank(estimate, DOUBT), self.entries);
        if self.is_worth_keeping(rank) {
            self.candidates.push(Reverse(Ranked {
                rank,
                place,
                item: (key()?, self.estimator.rank(estimate, 0.0)),
            }));
            self.worst.add(Ranked { rank: self.estimator.rank(estimate, -LUCK), place, item: estimate });
            self.bar = self.worst.bar();
        }
        Some(())
    }

    /// The most memory that it will need for the entries so far, without what their keys point to.
    pub fn bytes(&self) -> usize {
        let for_each_wanted = 2 * size_of::<Ranked<Estimate>>() + 3 * size_of::<Ranked<K>>();
        self.candidates.capacity() * size_of::<Candidate<K>>() + self.worst.kept.len() * for_each_wanted
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.candidates.iter().map(|candidate| &candidate.0.item.0)
    }

    pub fn shortlist(self) -> Shortlist<K> {
        let expected_bar = self.expected_bar();
        let Self { estimator, worst, mut candidates, .. } = self;
        if self.entries <= EXACT_ENTRIES_MAX {
            candidates.iter_mut().for_each(|candidate| candidate.0.rank = f64::NEG_INFINITY);
        }
        Shortlist { estimator, count: worst.count, candidates: candidates.into(), expected_bar }
    }
}

impl<K> Shortlist<K> {
    fn is_worth_a_batch(&self, nearest: &Lowest<K>, shared_error: f64) -> bool {
        let has_hope = |candidate: &&Candidate<K>| nearest.may_take(candidate.0.rank - shared_error);
        let Some(Reverse(next)) = self.candidates.peek().filter(has_hope) else {
            return false;
        };
        let mut hopeful = self.candidates.iter().filter(has_hope);
        let is_needed = nearest.bar() == f64::INFINITY || next.rank < self.expected_bar;
        is_needed || hopeful.nth(LONG_SHOTS_MAX.min(self.count)).is_some()
    }

    /// Nearest first.
    pub fn nearest<R: Rows<K>>(mut self, rows: &mut R) -> Result<Vec<K>, R::Error> {
        let (mut nearest, mut bar) = (Lowest::new(self.count), self.expected_bar);
        let mut errors = Errors::default();
        while self.is_worth_a_batch(&nearest, errors.shared()) {
            let mut batch = Vec::new();
            while batch.len() < BATCH_ROWS_MAX
                && let Some(next) = self.candidates.peek()
                && (next.0.rank < bar || batch.is_empty() || nearest.kept.len() + batch.len() < self.count)
            {
                batch.extend(self.candidates.pop().map(|next| next.0));
            }
            rows.expect(&mut batch.iter().map(|candidate| &candidate.item.0))?;
            for candidate in batch {
                if !nearest.may_take(candidate.rank - errors.shared()) {
                    break;
                }
                let Ranked { rank: best, place, item: (key, estimated) } = candidate;
                let rank = self.estimator.true_rank(rows.distance(&key)?);
                errors.rows += 1.0;
                errors.overestimate += estimated - rank;
                errors.deviations += (estimated - best) / f64::from(DOUBT);
                nearest.add(Ranked { rank, place, item: key });
            }
            bar = nearest.bar() + errors.shared();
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Kind;

    struct Distances(Vec<f32>);

    impl Rows<usize> for Distances {
        type Error = ();

        fn expect(&mut self, _: &mut dyn Iterator<Item = &usize>) -> Result<(), ()> {
            Ok(())
        }

        fn distance(&mut self, key: &usize) -> Result<f32, ()> {
            Ok(self.0[*key])
        }
    }

    fn near(centre: &[f64], spread: f64, random: &mut StdRng) -> Vector<'static> {
        let values = Vec::from_iter(centre.iter().map(|value| value + random.random_range(-spread..spread)));
        Vector::encode(Kind::F32, &values, false)
    }

    #[test]
    fn a_distant_query_finds_the_nearest_among_near_duplicates() {
        let random = &mut StdRng::seed_from_u64(1);
        let bad_searches = [(128, "metric=cosine", 0.5), (64, "metric=cosine", 1.5), (2, "metric=l2", 1.0)]
            .map(|case| {
                let (dimensions, metric, distance) = case;
                let format = Format::from(Layout::new(&format!("F32_BLOB({dimensions})"), [metric]).unwrap());
                let is_bad = |_: &usize| {
                    let centre: Vec<f64> = (0..dimensions).map(|_| random.random()).collect();
                    let query = near(&centre, distance, random);
                    let rows = Vec::from_iter((0..512).map(|_| near(&centre, 0.02, random)));
                    let entries = Vec::from_iter(rows.iter().map(|row| format.entry(row).unwrap()));
                    let mut search = Search::new(&format, &query, 10).unwrap();
                    search
                        .offer(&Vec::from_iter(entries.iter().map(Vec::as_slice)).as_slice(), Some)
                        .unwrap();
                    let mut all = Distances(
                        rows.iter().map(|row| format.layout.metric.distance(row, &query).unwrap()).collect(),
                    );
                    let tenth = search.shortlist().nearest(&mut all).unwrap()[9];
                    all.0.iter().filter(|other| **other < all.0[tenth]).count() > 20
                };
                (0..500).filter(is_bad).count()
            });
        assert_eq!(bad_searches, [0; 3]);
    }
}
