//! A query as a weighted sum of four corners of a cube, and the count of bits in which a code differs from them.

use std::array::from_fn;

use crate::encoding::bits;
use crate::rotation::WORD_BITS;

const CORNERS: usize = 4;
/// The words in the widest register.
const LANES: usize = 8;

/// Some words of each corner.
#[repr(align(64))]
struct Block([[u64; LANES]; CORNERS]);

pub(crate) struct Corners {
    /// The last is filled up with zeros.
    blocks: Vec<Block>,
    #[cfg(target_arch = "x86_64")]
    is_wide: bool,
}

impl Corners {
    /// Each of a level's four bits goes to one corner.
    pub fn new(direction: &[f32], level: impl Fn(f32) -> u8) -> Self {
        let block = |block: &[f32]| {
            let word = |lane| block.chunks(WORD_BITS).nth(lane).unwrap_or_default();
            from_fn(|corner| from_fn(|lane| bits(word(lane).iter().map(|it| level(*it) >> corner & 1 == 1))))
        };
        Self {
            blocks: direction.chunks(LANES * WORD_BITS).map(block).map(Block).collect(),
            #[cfg(target_arch = "x86_64")]
            is_wide: is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vpopcntdq"),
        }
    }

    /// Each corner counts twice as much as the one before.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn differences(&self, words: &[[u8; 8]]) -> u32 {
        #[cfg(target_arch = "x86_64")]
        if self.is_wide {
            // SAFETY: the processor has the instructions.
            return unsafe { wide(words, &self.blocks) };
        }
        portable(words, &self.blocks)
    }
}

#[inline(always)]
fn portable(words: &[[u8; 8]], blocks: &[Block]) -> u32 {
    let mut sum = 0;
    for (at, block) in blocks.iter().enumerate() {
        let words = &words[at * LANES..];
        for lane in 0..words.len().min(LANES) {
            for (weight, corner) in block.0.iter().enumerate() {
                sum += (u64::from_le_bytes(words[lane]) ^ corner[lane]).count_ones() << weight;
            }
        }
    }
    sum
}

/// Left to itself, the compiler spends most of a block on shuffling its words.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512vpopcntdq")]
#[inline]
#[allow(unsafe_code)]
fn wide(words: &[[u8; 8]], blocks: &[Block]) -> u32 {
    use std::arch::x86_64::*;

    let mut sums = _mm512_setzero_si512();
    for (at, block) in blocks.iter().enumerate() {
        let words = &words[at * LANES..];
        let mask = ((1u32 << words.len().min(LANES)) - 1) as u8;
        // SAFETY: the mask leaves out whatever lies beyond the slice, and the load needs no alignment.
        let words = unsafe { _mm512_maskz_loadu_epi64(mask, words.as_ptr().cast()) };
        let mut sum = _mm512_setzero_si512();
        for corner in block.0.iter().rev() {
            // SAFETY: a corner fills a register.
            let corner = unsafe { _mm512_loadu_epi64(corner.as_ptr().cast()) };
            let count = _mm512_popcnt_epi64(_mm512_xor_si512(words, corner));
            sum = _mm512_add_epi64(_mm512_add_epi64(sum, sum), count);
        }
        sums = _mm512_add_epi64(sums, sum);
    }
    _mm512_reduce_add_epi64(sums) as u32
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// One snapshot must give one answer on every machine.
    #[test]
    fn every_processor_counts_alike() {
        let mut random = SmallRng::seed_from_u64(1);
        for count in 1..=3 * LANES {
            let levels =
                Vec::from_iter((0..count * WORD_BITS).map(|_| f32::from(random.random_range(0..16u8))));
            let words: Vec<[u8; 8]> = (0..count).map(|_| random.random()).collect();
            let is_set = |at: usize| words.as_flattened()[at / 8] >> (at % 8) & 1 == 1;
            let each =
                |(at, level): (usize, &f32)| if is_set(at) { 15 - *level as u32 } else { *level as u32 };
            let (corners, expected) = (
                Corners::new(&levels, |level| level as u8),
                levels.iter().enumerate().map(each).sum::<u32>(),
            );
            assert_eq!([corners.differences(&words), portable(&words, &corners.blocks)], [expected; 2]);
        }
    }
}
