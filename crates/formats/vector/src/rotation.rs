//! A fixed rotation that looks random, after which a vector's length is spread evenly over its coordinates.
//!
//! It is part of the stored format: no constant here, and no order of operations, may change.

use crate::Vector;

pub const WORD_BITS: usize = 64;
const ROUNDS: usize = 3;

pub struct Rotated {
    /// Of length 1, in whole words' worth of coordinates. Absent if the vector is zero or isn't finite.
    pub direction: Option<Vec<f32>>,
    /// Infinite if the vector isn't finite.
    pub length: f32,
}

pub fn rotate(vector: &Vector<'_>) -> Rotated {
    let values = vector.values();
    let length = values.iter().fold(0.0, |sum, value| sum + value * value).sqrt();
    if !length.is_normal() {
        return Rotated { direction: None, length: if length.is_finite() { 0.0 } else { f32::INFINITY } };
    }
    let count = values.len().next_multiple_of(WORD_BITS);
    let mut now: Vec<f32> = values.iter().map(|value| (value / length) as f32).collect();
    now.resize(count, 0.0);
    // The transform takes a power of two, so it covers each end in turn, and a shuffle then mixes the two.
    let span = 1 << count.ilog2();
    let (mut next, mut seed) = (vec![0.0; count], 0);
    for _ in 0..ROUNDS {
        for start in [0, count - span] {
            flip_signs(&mut now, &mut seed);
            hadamard(&mut now[start..][..span]);
        }
        let (evens, odds) = next.split_at_mut(count / 2);
        for ((even, odd), pair) in evens.iter_mut().zip(odds).zip(now.as_chunks().0) {
            [*even, *odd] = *pair;
        }
        std::mem::swap(&mut now, &mut next);
    }
    Rotated { direction: Some(now), length: length as f32 }
}

/// SplitMix64.
pub fn split_mix(seed: &mut u64) -> u64 {
    *seed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (*seed ^ *seed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

fn flip_signs(values: &mut [f32], seed: &mut u64) {
    for word in values.as_chunks_mut::<WORD_BITS>().0 {
        let signs = split_mix(seed);
        for (at, value) in word.iter_mut().enumerate() {
            *value = f32::from_bits(value.to_bits() ^ ((signs >> at) as u32) << 31);
        }
    }
}

fn hadamard(values: &mut [f32]) {
    for half in (0..values.len().ilog2()).map(|level| 1 << level) {
        for block in values.chunks_exact_mut(2 * half) {
            let (left, right) = block.split_at_mut(half);
            left.iter_mut().zip(right).for_each(|(a, b)| (*a, *b) = (*a + *b, *a - *b));
        }
    }
    let scale = 1.0 / (values.len() as f32).sqrt();
    values.iter_mut().for_each(|value| *value *= scale);
}
