//! What a code says of its row's distance from a query.
//!
//! The query is rotated like the rows, and rounded to 16 levels. That makes it a weighted sum of four corners of a cube,
//! as a code is of one or two, so their product takes a few counts of differing bits. The cosine that follows is right on
//! average, and its error is close to normal, with a deviation that the code gives: about 0.02 at 384 dimensions.

use multiversion::multiversion;

use crate::code::Code;
use crate::corners::Corners;
use crate::rotation::{Rotated, WORD_BITS, rotate};
use crate::{Entries, Kind, Layout, Metric, Vector};

/// The best distance between 16 levels for normal values, in their deviations.
const LEVEL_STEP: f32 = 0.335;
/// What the stretch of signs alone is close to: the root of half of pi.
const SIGNS_STRETCH: f32 = 1.2533;
/// Signs alone rule a row out only if it would take an error of this many deviations to bring it in.
const SIGNS_DOUBT: f32 = 3.5;

pub(crate) struct Estimator {
    layout: Layout,
    corners: Corners,
    /// Its product with a corner that agrees with all four, and what each weighted difference takes from that.
    product_max: f32,
    product_step: f32,
    /// The shares of the variance that come from a code's stretch, and from rounding the query.
    variance_a_stretch: f32,
    rounding_variance: f32,
    /// The largest error that is expected of signs alone.
    signs_error: f32,
    length: f64,
    has_direction: bool,
}

/// The cosine between the query and a row.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    cosine: f32,
    stretch: f32,
    length: f32,
}

impl Estimator {
    pub fn new(layout: Layout, query: &Vector<'_>) -> Self {
        let Rotated { direction, length } = rotate(query);
        let (count, has_direction) = ((layout.words() * WORD_BITS) as f32, direction.is_some());
        let direction = direction.unwrap_or_else(|| vec![0.0; count as usize]);
        let step = LEVEL_STEP / count.sqrt();
        let level = |value: f32| ((value / step + 8.0) as u8).min(15);
        // Rounding shortens the query a little, which this makes up for.
        let steps = |value: &f32| f32::from(level(*value)) - 7.5;
        let step = 1.0 / direction.iter().fold(f32::MIN_POSITIVE, |sum, it| sum + steps(it) * it);
        let step = if has_direction { step } else { 0.0 };
        let rounding = |value: &f32| steps(value) * step - value;
        Self {
            layout,
            corners: Corners::new(&direction, level),
            product_max: 7.5 * step * count.sqrt(),
            product_step: step / count.sqrt(),
            variance_a_stretch: 1.0 / (count - 1.0),
            rounding_variance: direction.iter().map(rounding).fold(0.0, |sum, it| sum + it * it) / count,
            signs_error: SIGNS_DOUBT * (SIGNS_STRETCH * SIGNS_STRETCH - 1.0).sqrt() / count.sqrt(),
            length: length.into(),
            has_direction,
        }
    }

    #[inline(always)]
    fn product_for(&self, differences: u32) -> f32 {
        self.product_max - self.product_step * differences as f32
    }

    fn product(&self, corner: &[[u8; 8]]) -> f32 {
        self.product_for(differences(&self.corners, corner))
    }

    /// The lowest rank that a row could have, by its signs alone. That rules out most rows at half the cost.
    #[inline(always)]
    fn rough_rank(&self, Code { stretch, length, .. }: Code<'_>, differences: u32) -> f64 {
        let cosine = self.product_for(differences) * SIGNS_STRETCH;
        self.rank_with(Estimate { cosine, stretch, length }, self.signs_error)
    }

    /// No row with more differences has a rough rank below the bar. The margin covers rounding.
    fn hopeless_beyond(&self, bar: f64) -> u32 {
        let product = (1.0 - bar as f32 - self.signs_error) / SIGNS_STRETCH;
        match self.layout.metric {
            Metric::Cosine => ((self.product_max - product) / self.product_step + 2.0) as u32,
            Metric::L2 => u32::MAX,
        }
    }

    /// How many entries from there on have this prefix and then a code that can't beat the bar. That is most of a search's work.
    pub fn ruled_out(&self, entries: &impl Entries, from: usize, prefix: Option<[u8; 2]>, bar: f64) -> usize {
        first_hopeful(self, entries, from, prefix, bar) - from
    }

    pub fn estimate(&self, Code { signs, refinements, stretch, length }: Code<'_>) -> Estimate {
        let mut product = self.product(signs);
        if !refinements.is_empty() {
            let differing =
                |(a, b): (&[u8; 8], &[u8; 8])| (u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b)).count_ones();
            let ones: u32 = signs.iter().zip(refinements).map(differing).sum();
            let mean_square = 9.0 - 8.0 * ones as f32 / (signs.len() * WORD_BITS) as f32;
            product = (2.0 * product + self.product(refinements)) / mean_square.sqrt();
        }
        Estimate { cosine: product * stretch, stretch, length }
    }

    /// The row's rank if its cosine is so many deviations above the estimate. A lower rank is nearer.
    pub fn rank(&self, estimate: Estimate, deviations: f32) -> f64 {
        // Only the part of the query that is square to the row causes any error.
        let surely =
            (estimate.cosine.abs() - deviations.abs() * self.deviation(estimate, 1.0)).clamp(0.0, 1.0);
        self.rank_with(estimate, deviations * self.deviation(estimate, 1.0 - surely * surely))
    }

    fn deviation(&self, Estimate { stretch, .. }: Estimate, sine_squared: f32) -> f32 {
        let square = stretch * stretch;
        ((square - 1.0).abs() * self.variance_a_stretch * sine_squared + square * self.rounding_variance)
            .sqrt()
    }

    #[inline(always)]
    fn rank_with(&self, Estimate { cosine, stretch, length }: Estimate, error: f32) -> f64 {
        let cosine = f64::from(cosine + error);
        match self.layout.metric {
            Metric::Cosine if stretch == 0.0 || !self.has_direction => f64::INFINITY,
            Metric::Cosine => 1.0 - cosine,
            Metric::L2 => {
                let (a, b) = (self.length, f64::from(length));
                // Of NaN and a number, `min` gives the number.
                (a * a + b * b - 2.0 * a * b * cosine).min(f64::INFINITY)
            }
        }
    }

    /// The rank of a row whose distance is known. Rows that have none come last.
    pub fn true_rank(&self, distance: f32) -> f64 {
        let distance = f64::from(distance);
        match self.layout {
            _ if !distance.is_finite() => f64::INFINITY,
            Layout { kind: Kind::Bit, dimensions, .. } => 2.0 * distance / dimensions as f64,
            Layout { metric: Metric::Cosine, .. } => distance,
            Layout { metric: Metric::L2, .. } => distance * distance,
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vpopcntdq", "x86_64+avx2+popcnt", "x86_64+popcnt"))]
fn differences(corners: &Corners, words: &[[u8; 8]]) -> u32 {
    corners.differences(words)
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vpopcntdq", "x86_64+avx2+popcnt", "x86_64+popcnt"))]
fn first_hopeful<E: Entries>(
    estimator: &Estimator,
    entries: &E,
    from: usize,
    prefix: Option<[u8; 2]>,
    bar: f64,
) -> usize {
    let hopeless = estimator.hopeless_beyond(bar);
    for at in from..entries.count() {
        let code = match (entries.entry(at), prefix) {
            (Some(code), None) => code,
            (Some([high, low, code @ ..]), Some(prefix)) if prefix == [*high, *low] => code,
            _ => return at,
        };
        let Some((signs, _)) = estimator.layout.split_signs(code) else { return at };
        let differences = estimator.corners.differences(signs);
        if differences > hopeless {
            continue;
        }
        let Some(code) = estimator.layout.read(code) else { return at };
        if estimator.rough_rank(code, differences) < bar {
            return at;
        }
    }
    entries.count()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A search's recall rests on this. Vectors with few coordinates in use are the hardest to rotate well.
    #[test]
    fn errors_are_as_large_as_they_are_said_to_be() {
        const PAIRS: usize = 1000;
        let mut random = SmallRng::seed_from_u64(1);
        for (dimensions, used) in
            [64, 200, 384, 448, 800, 960, 1536].into_iter().flat_map(|it| [(it, it), (it, 20)])
        {
            let layout = Layout { kind: Kind::F32, dimensions, metric: Metric::Cosine };
            let (mut sum, mut squares, mut far) = (0.0, 0.0, 0);
            for _ in 0..PAIRS {
                let start = random.random_range(0..=dimensions - used);
                let [row, query] = [(); 2].map(|()| {
                    let mut values = vec![0.0; dimensions];
                    values[start..][..used].fill_with(|| random.random_range(-0.7..1.0));
                    Vector::encode(Kind::F32, &values, false)
                });
                let estimator = Estimator::new(layout, &query);
                let estimate = estimator.estimate(layout.read(&layout.code(&row).unwrap()).unwrap());
                let cosine = 1.0 - Metric::Cosine.distance(&row, &query).unwrap();
                let error = (estimate.cosine - cosine) / estimator.deviation(estimate, 1.0 - cosine * cosine);
                (sum, squares, far) =
                    (sum + error, squares + error * error, far + usize::from(error.abs() > 3.0));
            }
            let (bias, spread) = (sum / PAIRS as f32, (squares / PAIRS as f32).sqrt());
            assert!(
                bias.abs() < 0.15 && spread < 1.08 && far < 10,
                "{used} of {dimensions}: {bias}, {spread}, {far}"
            );
        }
    }
}
