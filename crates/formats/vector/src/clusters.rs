//! The centres by which a large index sorts its rows. This is a stored format, in base64:
//!
//! ```text
//! | usual gap: u16 | stray gap: u16 | for each of a code's first 8 words: that word of each of 512 centres |
//! ```
//!
//! Numbers are little-endian. A centre has a sign for each coordinate. A code's *gap* from it counts 2 for each of the
//! code's signs that differs, and 1 for each refinement, or 3 for each sign if there are no refinements. A row is in the
//! cluster of the first centre with the least gap, counted from 1. If even that is above the stray gap, it is a *stray*,
//! in cluster 0. Every search reads those, so rows unlike any that the centres were chosen for cost time, and not recall.

use data_encoding::BASE64_NOPAD;
use multiversion::multiversion;

use crate::code::Code;
use crate::{Layout, Metric};

pub const CENTRES: usize = 512;
pub const STRAYS: u16 = 0;
const WORDS_MAX: usize = 8;

pub struct Clusters {
    pub words: Vec<[u64; CENTRES]>,
    /// The median of rows' gaps from their centres.
    pub usual_gap: u16,
    pub stray_gap: u16,
}

impl Clusters {
    pub fn blank(layout: Layout) -> Self {
        Self { words: vec![[0; CENTRES]; layout.words().min(WORDS_MAX)], usual_gap: 0, stray_gap: u16::MAX }
    }

    pub fn to_text(&self) -> String {
        let gaps = [self.usual_gap, self.stray_gap].into_iter().flat_map(u16::to_le_bytes);
        let words = self.words.as_flattened().iter().flat_map(|word| word.to_le_bytes());
        BASE64_NOPAD.encode(&gaps.chain(words).collect::<Vec<_>>())
    }

    pub fn from_text(layout: Layout, text: &str) -> Option<Self> {
        let mut words = Self::blank(layout).words;
        let length = BASE64_NOPAD.encode_len(4 + size_of_val(&*words));
        (text.len() == length && layout.metric == Metric::Cosine).then_some(())?;
        let bytes = BASE64_NOPAD.decode(text.as_bytes()).ok()?;
        for (word, bytes) in words.as_flattened_mut().iter_mut().zip(bytes[4..].as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
        let [usual_gap, stray_gap] = [0, 2].map(|at| u16::from_le_bytes([bytes[at], bytes[at + 1]]));
        Some(Self { words, usual_gap, stray_gap })
    }

    pub fn gaps(&self, Code { signs, refinements, .. }: Code<'_>) -> [u64; CENTRES] {
        gaps(&self.words, signs, if refinements.is_empty() { signs } else { refinements })
    }

    /// The centre, counted from 0, and the gap.
    pub fn nearest(&self, code: Code<'_>) -> (usize, u16) {
        first_least(&self.gaps(code))
    }

    pub fn of(&self, code: Code<'_>) -> u16 {
        let (centre, gap) = self.nearest(code);
        if gap > self.stray_gap { STRAYS } else { centre as u16 + 1 }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512vpopcntdq", "x86_64+avx2+popcnt", "x86_64+popcnt"))]
fn gaps(centres: &[[u64; CENTRES]], signs: &[[u8; 8]], refinements: &[[u8; 8]]) -> [u64; CENTRES] {
    let mut gaps = [0; CENTRES];
    for ((centres, signs), refinements) in centres.iter().zip(signs).zip(refinements) {
        let (signs, refinements) = (u64::from_le_bytes(*signs), u64::from_le_bytes(*refinements));
        for (gap, centre) in gaps.iter_mut().zip(centres) {
            *gap +=
                2 * u64::from((signs ^ centre).count_ones()) + u64::from((refinements ^ centre).count_ones());
        }
    }
    gaps
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn first_least(gaps: &[u64; CENTRES]) -> (usize, u16) {
    let least = (0..CENTRES).fold(u64::MAX, |least, centre| least.min(gaps[centre] << 16 | centre as u64));
    (usize::from(least as u16), (least >> 16) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Format, Kind, Vector};

    /// Stored indexes hold these. They never change.
    #[test]
    fn format_2_has_fixed_bytes() {
        let found = [(64, 75u16), (384, 524), (1025, 668)].map(|(dimensions, stray_gap): (usize, _)| {
            let centres = (0..dimensions.div_ceil(64).min(8) as u64 * 4096)
                .map(|at| ((at * at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8);
            let stored: Vec<_> = [7, 1].into_iter().chain(stray_gap.to_le_bytes()).chain(centres).collect();
            let option = format!("tidewell=2 F32_BLOB({dimensions}) cosine {}", BASE64_NOPAD.encode(&stored));
            let format = Format::from_option(&option).unwrap();
            assert_eq!(
                (format.to_option(), format.clusters.as_ref().unwrap().usual_gap),
                (option.clone(), 263)
            );
            assert!(Format::from_option(&option[..option.len() - 4]).is_err());
            [3, 5, 7, 11, 13, 17].map(|step| {
                let values: Vec<_> =
                    (0..dimensions as i32).map(|at| f64::from(at * step % 201 - 100)).collect();
                let vector = Vector::encode(Kind::F32, &values, false);
                let entry = format.entry(&vector).unwrap();
                assert_eq!(entry[2..], format.layout.code(&vector).unwrap());
                u16::from_be_bytes([entry[0], entry[1]])
            })
        });
        assert_eq!(
            found,
            [[328, 151, 61, 74, 203, 292], [37, 0, 118, 314, 24, 289], [0, 0, 109, 160, 0, 18]]
        );
    }
}
