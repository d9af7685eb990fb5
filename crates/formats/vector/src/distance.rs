//! Distances, which are libSQL's to the last bit.
//!
//! An imported index or generated column may hold one. So each sum is taken from first to last, in libSQL's precision,
//! though adding in lanes would be quicker. A search spends its time in [`crate::estimate`], not here.

use crate::{Error, Kind, Vector, refuse};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metric {
    /// One less the cosine. For vectors of bits, the count of those that differ.
    Cosine,
    L2,
}

macro_rules! distance_in {
    ($float:ty, $metric:expr, $pairs:expr) => {
        match $metric {
            Metric::Cosine => {
                let add = |[ab, aa, bb]: [$float; 3], (a, b): ($float, $float)| {
                    [ab + a * b, aa + a * a, bb + b * b]
                };
                let [ab, aa, bb] = $pairs.fold([0.0; 3], add);
                from_cosine(ab.into(), (aa * bb).into())
            }
            Metric::L2 => {
                f64::from($pairs.fold(0.0, |sum: $float, (a, b)| sum + (a - b) * (a - b))).sqrt() as f32
            }
        }
    };
}

impl Metric {
    pub fn name(self) -> &'static str {
        match self {
            Self::Cosine => "cosine",
            Self::L2 => "l2",
        }
    }

    /// NaN if there is none, as for the cosine of a zero vector.
    pub fn distance(self, a: &Vector<'_>, b: &Vector<'_>) -> Result<f32, Error> {
        if a.kind != b.kind {
            refuse!("vector_distance: vectors must have the same type: {} != {}", a.kind as u8, b.kind as u8);
        }
        if a.dimensions != b.dimensions {
            refuse!(
                "vector_distance: vectors must have the same length: {} != {}",
                a.dimensions,
                b.dimensions
            );
        }
        let pairs = || a.values().into_iter().zip(b.values());
        Ok(match (a.kind, self) {
            (Kind::Bit, Self::L2) => {
                refuse!("vector_distance: l2 distance is not supported for float1bit vectors")
            }
            (Kind::Bit, Self::Cosine) => {
                a.data.iter().zip(&*b.data).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>() as f32
            }
            (Kind::F8, Self::Cosine) => {
                from_cosine(float8_product(a, b).into(), (float8_square(a) * float8_square(b)).into())
            }
            (Kind::F32, _) => distance_in!(f32, self, a.singles().zip(b.singles())),
            (Kind::F64, _) => distance_in!(f64, self, pairs()),
            _ => distance_in!(f32, self, pairs().map(|(a, b)| (a as f32, b as f32))),
        })
    }
}

fn from_cosine(product: f64, squares: f64) -> f32 {
    (1.0 - product / squares.sqrt()) as f32
}

fn sum(bytes: &[u8]) -> f32 {
    bytes.iter().map(|byte| u32::from(*byte)).sum::<u32>() as f32
}

/// The most dimensions times 255² just fits.
fn sum_of_products(a: &[u8], b: &[u8]) -> f32 {
    a.iter().zip(b).map(|(a, b)| u32::from(*a) * u32::from(*b)).sum::<u32>() as f32
}

fn float8_product(a: &Vector<'_>, b: &Vector<'_>) -> f32 {
    let ((a, a_alpha, a_shift), (b, b_alpha, b_shift)) = (a.float8(), b.float8());
    a_alpha * b_alpha * sum_of_products(a, b)
        + a_alpha * b_shift * sum(a)
        + b_alpha * a_shift * sum(b)
        + a_shift * b_shift * a.len() as f32
}

/// It rounds otherwise than its product with itself.
fn float8_square(vector: &Vector<'_>) -> f32 {
    let (bytes, alpha, shift) = vector.float8();
    alpha * alpha * sum_of_products(bytes, bytes)
        + 2.0 * alpha * shift * sum(bytes)
        + shift * shift * bytes.len() as f32
}
