//! Which clusters a search reads.
//!
//! The first pass takes the strays and the nearest quarter, which nearly always have the answer. If the rows that it finds
//! are far off, as for an odd query or a long answer, a second takes each other cluster that could well have nearer ones.

use crate::clusters::{CENTRES, Clusters, STRAYS};
use crate::code::Code;
use crate::rotation::WORD_BITS;

const FIRST_CENTRES: usize = CENTRES / 4;
/// After a first pass of fewer entries, the rest are cheap and are all read.
const ENTRIES_MIN: usize = 4096;
/// The root of the mean square of a code's coordinates, which are 1 or 3.
const LEVEL: f64 = 1.88;
/// How many deviations of a random direction a centre may be further from the query than a near row makes likely.
/// That is for a row at a cosine of 0, and falls to none at 1.
const DOUBT: f64 = 3.75;

/// A gap may be chance unless it is so many deviations below an unrelated centre's. The least of 512 is three below.
const CHANCE: f64 = 5.0;

pub struct Passes {
    /// The query's from each centre.
    gaps: [u64; CENTRES],
    bits: f64,
    /// How much less a gap is at a cosine of 1 than at one of 0.
    gap_a_cosine: f64,
    usual_gap: f64,
    /// A pass has the centres whose gaps are below its end, and not below that of the pass before.
    ends: Vec<u64>,
    /// For each cluster, the first from there on that this pass has.
    next: Vec<u16>,
}

impl Passes {
    pub fn new(clusters: &Clusters, query: Code<'_>) -> Self {
        let (gaps, bits) = (clusters.gaps(query), (clusters.words.len() * WORD_BITS) as f64);
        let gap_a_cosine = bits / 2.0 * if query.refinements.is_empty() { 3.0 } else { LEVEL };
        let usual_gap = clusters.usual_gap.into();
        let mut passes = Self { gaps, bits, gap_a_cosine, usual_gap, ends: Vec::new(), next: vec![STRAYS] };
        // Rows that have joined by chance could be in any cluster.
        passes.begin(match clusters.stray_gap > passes.stray_gap_max() {
            true => u64::MAX,
            false => *{ gaps }.select_nth_unstable(FIRST_CENTRES - 1).1 + 1,
        });
        passes
    }

    fn unrelated_gap(&self) -> f64 {
        1.5 * self.bits
    }

    /// That of an unrelated centre's gap.
    fn deviation(&self) -> f64 {
        self.gap_a_cosine / self.bits.sqrt()
    }

    /// The greatest gap that chance can't explain. It is the same for every query.
    pub fn stray_gap_max(&self) -> u16 {
        (self.unrelated_gap() - CHANCE * self.deviation()) as u16
    }

    fn begin(&mut self, end: u64) {
        let gaps = self.ends.last().copied().unwrap_or(0)..end;
        for cluster in (1..=CENTRES).filter(|cluster| gaps.contains(&self.gaps[cluster - 1])) {
            self.next.resize(cluster + 1, cluster as u16);
        }
        self.ends.push(end);
    }

    /// Begins another if it is needed, given the entries so far and the cosine that a row must beat.
    pub fn go_on(&mut self, entries: usize, cosine: f64) -> bool {
        self.next.clear();
        if self.ends.len() == 1 {
            let unrelated_gap = self.unrelated_gap();
            let likely_gap = unrelated_gap - cosine * (unrelated_gap - self.usual_gap);
            let end = (likely_gap + DOUBT * (1.0 - cosine) * self.deviation()) as u64;
            self.begin(if entries < ENTRIES_MIN || cosine <= 0.0 { u64::MAX } else { end });
        }
        !self.next.is_empty()
    }

    #[inline]
    pub fn next_wanted(&self, cluster: u16) -> Option<u16> {
        self.next.get(usize::from(cluster)).copied()
    }
}
