//! Chooses a new index's format from a sample of its rows.
//!
//! It finds centres by k-means, and then tries them with searches for rows that it held back. The index gets clusters
//! only if those searches find nearly all that a scan does, in under half of the rows. The same rows give the same choice.

use crate::clusters::{CENTRES, Clusters};
use crate::code::Code;
use crate::encoding::bits;
use crate::estimate::Estimator;
use crate::passes::Passes;
use crate::rotation::{WORD_BITS, split_mix};
use crate::{Error, Format, Layout, Metric, Vector};

const CODES: usize = 64 * CENTRES;
/// The first of them are held back.
const QUERIES: usize = 512;
const ROUNDS: usize = 6;
/// At least one row in this many becomes a stray.
const ROWS_A_STRAY: usize = 50;
/// The nearest two in the sample are further off than the nearest ten in the table, so real searches find more.
const NEAREST: usize = 2;
const RECALL_MIN: f64 = 0.975;

pub struct Sample {
    layout: Layout,
    rows: usize,
    seed: u64,
    codes: Vec<Vec<u8>>,
    queries: Vec<Estimator>,
}

impl Sample {
    /// A scan of fewer is quick enough, and misses less. See journal/decisions/sql/vector-clusters.md.
    pub const ROWS_MIN: usize = 200_000;

    /// `None` if such an index never has clusters.
    pub fn new(layout: Layout) -> Option<Self> {
        let may_pay = layout.metric == Metric::Cosine && (64..=4096).contains(&layout.dimensions);
        may_pay.then(|| Self { layout, rows: 0, seed: 0, codes: Vec::new(), queries: Vec::new() })
    }

    /// The most memory that it needs.
    pub fn bytes(&self) -> usize {
        CODES * (16 * self.layout.words() + 192)
    }

    /// Takes the next row. What it keeps is the start of a shuffle of all the rows.
    pub fn offer<'a, E: From<Error>>(
        &mut self,
        row: impl FnOnce() -> Result<Vector<'a>, E>,
    ) -> Result<(), E> {
        self.rows += 1;
        let place @ ..CODES = (split_mix(&mut self.seed) % self.rows as u64) as usize else { return Ok(()) };
        let vector = row()?;
        shuffle_in(&mut self.codes, CODES, place, self.layout.code(&vector)?);
        if place < QUERIES {
            shuffle_in(&mut self.queries, QUERIES, place, Estimator::new(self.layout, &vector));
        }
        Ok(())
    }

    /// It calls `go_on` every millisecond or so.
    pub fn choose<E>(self, go_on: impl Fn() -> Result<(), E>) -> Result<Format, E> {
        let layout = self.layout;
        if self.rows < Self::ROWS_MIN {
            return Ok(layout.into());
        }
        let codes: Vec<_> =
            self.codes.iter().map(|code| layout.read(code).expect("it was made here")).collect();
        let (held, codes) = codes.split_at(QUERIES);
        let mut clusters = Clusters::blank(layout);
        let mut sums = Sums::new(&clusters);
        codes[..CENTRES].iter().enumerate().for_each(|(centre, code)| sums.add(centre, *code));
        sums.move_centres(&mut clusters);
        for _ in 0..ROUNDS {
            for some in codes.chunks(1024) {
                go_on()?;
                some.iter().for_each(|code| sums.add(clusters.nearest(*code).0, *code));
            }
            sums.move_centres(&mut clusters);
        }
        put_neighbours_together(&mut clusters);
        let mut gaps: Vec<_> = held.iter().map(|code| clusters.nearest(*code).1).collect();
        gaps.sort_unstable();
        let gap_max = Passes::new(&clusters, held[0]).stray_gap_max();
        (clusters.usual_gap, clusters.stray_gap) =
            (gaps[QUERIES / 2], gaps[QUERIES - QUERIES / ROWS_A_STRAY].min(gap_max));

        let entries: Vec<_> = codes.iter().map(|code| clusters.of(*code)).collect();
        let bytes: Vec<_> = self.codes[QUERIES..].iter().map(Vec::as_slice).collect();
        let (mut found, mut read) = (0, 0);
        for (query, code) in self.queries.iter().zip(held) {
            go_on()?;
            let trial = try_search(layout, query, Passes::new(&clusters, *code), &bytes, &entries);
            (found, read) = (found + trial.0, read + trial.1);
        }
        let pays =
            found as f64 >= RECALL_MIN * (QUERIES * NEAREST) as f64 && 2 * read < QUERIES * entries.len();
        Ok(Format { layout, clusters: pays.then_some(clusters) })
    }
}

fn shuffle_in<T>(kept: &mut Vec<T>, count_max: usize, place: usize, item: T) {
    let last = kept.len();
    kept.push(item);
    kept.swap(place, last);
    kept.truncate(count_max);
}

/// For each word of each centre, the sums of its rows' coordinates.
struct Sums(Vec<Vec<[i32; WORD_BITS]>>);

impl Sums {
    fn new(clusters: &Clusters) -> Self {
        Self(vec![vec![[0; WORD_BITS]; clusters.words.len()]; CENTRES])
    }

    fn add(&mut self, centre: usize, Code { signs, refinements, .. }: Code<'_>) {
        for (word, sums) in self.0[centre].iter_mut().enumerate() {
            let [signs, refinements] =
                [signs[word], *refinements.get(word).unwrap_or(&signs[word])].map(u64::from_le_bytes);
            for (bit, sum) in sums.iter_mut().enumerate() {
                *sum += (4 * (signs >> bit & 1) + 2 * (refinements >> bit & 1)) as i32 - 3;
            }
        }
    }

    /// Leaves zeros. A centre that has no rows stays where it is.
    fn move_centres(&mut self, clusters: &mut Clusters) {
        for (centre, sums) in self.0.iter_mut().enumerate() {
            for (words, sums) in clusters.words.iter_mut().zip(sums).filter(|it| *it.1 != [0; WORD_BITS]) {
                words[centre] = bits(sums.iter().map(|sum| *sum > 0));
                sums.fill(0);
            }
        }
    }
}

/// Clusters that one search reads then tend to share their pages' groups in the store.
fn put_neighbours_together(Clusters { words, .. }: &mut Clusters) {
    for place in 1..CENTRES {
        let gap = |other: &usize| {
            words.iter().map(|word| (word[place - 1] ^ word[*other]).count_ones()).sum::<u32>()
        };
        let nearest = (place..CENTRES).min_by_key(gap).expect("one is left");
        words.iter_mut().for_each(|word| word.swap(place, nearest));
    }
}

/// How many of the nearest entries are in the clusters that a search reads, and how many entries in all.
fn try_search(
    layout: Layout,
    query: &Estimator,
    mut passes: Passes,
    codes: &[&[u8]],
    clusters: &[u16],
) -> (usize, usize) {
    let (mut nearest, mut at) = ([(f64::INFINITY, 0); NEAREST], 0);
    while let Some(code) = codes.get(at).and_then(|code| layout.read(code)) {
        let rank = query.rank(query.estimate(code), 0.0);
        if let Some(place) = nearest.iter().position(|other| rank < other.0) {
            nearest[place..].rotate_right(1);
            nearest[place] = (rank, clusters[at]);
        }
        at += 1 + query.ruled_out(&codes, at + 1, None, nearest[NEAREST - 1].0);
    }
    let (mut found, mut read) = (0, 0);
    loop {
        let is_read = |cluster| passes.next_wanted(cluster) == Some(cluster);
        found += nearest.iter().filter(|it| is_read(it.1)).count();
        read += clusters.iter().filter(|it| is_read(**it)).count();
        if !passes.go_on(read, 1.0 - nearest[0].0) {
            return (found, read);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Kind;
    use crate::clusters::STRAYS;

    fn subject(seed: usize) -> Vector<'static> {
        let mut random = StdRng::seed_from_u64(seed as u64);
        Vector::encode(Kind::F32, &[(); 128].map(|()| random.random_range(-1.0..1.0)), false)
    }

    #[test]
    fn no_row_is_in_a_cluster_by_chance() {
        let layout = Layout::new("F32_BLOB(128)", []).unwrap();
        let mut sample = Sample::new(layout).unwrap();
        for row in 0..Sample::ROWS_MIN {
            sample.offer(|| Ok::<_, Error>(subject(if row % 23 == 0 { row } else { row % 300 }))).unwrap();
        }
        let mut clusters = sample.choose(|| Ok::<_, Error>(())).unwrap().clusters.unwrap();
        let unrelated =
            Vec::from_iter((0..1000).map(|at| layout.code(&subject(Sample::ROWS_MIN + at)).unwrap()));
        let members = unrelated.iter().filter(|code| clusters.of(layout.read(code).unwrap()) != STRAYS);
        assert!(members.count() <= 2);

        // An older index may have such rows in any cluster.
        clusters.stray_gap = 164;
        let passes = Passes::new(&clusters, layout.read(&unrelated[0]).unwrap());
        assert!((0..=CENTRES as u16).all(|cluster| passes.next_wanted(cluster) == Some(cluster)));
    }
}
