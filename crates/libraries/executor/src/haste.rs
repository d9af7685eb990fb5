//! Whether most requests come from clients that send the next as soon as they have an answer.
//!
//! Only those gain from polling, since each wake-up comes out of their rate. Thousands of independent clients would
//! keep every process polling too, at twice the CPU, to save each a fraction of a millisecond.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Instant;

/// A few commits long.
const SOON_US: u32 = 4000;
const SLOT_BITS: u32 = 7;
const SCORE_MAX: u32 = 32;

/// Its threads may overwrite each other's notes, which costs only accuracy.
pub struct Haste {
    epoch: Instant,
    /// Half of a source's hash, and the microsecond of its last request.
    last_seen: [AtomicU64; 1 << SLOT_BITS],
    /// Rises with each request that follows soon on its source's last, and falls with each other.
    score: AtomicU32,
}

impl Haste {
    pub fn new() -> Self {
        Self { epoch: Instant::now(), last_seen: std::array::from_fn(|_| 0.into()), score: 0.into() }
    }

    pub fn note(&self, source: u64, now: Instant) {
        let hash = source.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let now_us = (now - self.epoch).as_micros() as u32;
        let last =
            self.last_seen[(hash >> (32 - SLOT_BITS)) as usize].swap(hash << 32 | u64::from(now_us), Relaxed);
        let is_soon = last >> 32 == hash && now_us.wrapping_sub(last as u32) < SOON_US;
        let score = self.score.load(Relaxed);
        let next = if is_soon { SCORE_MAX.min(score + 1) } else { score.saturating_sub(1) };
        if next != score {
            self.score.store(next, Relaxed);
        }
    }

    pub fn is_common(&self) -> bool {
        self.score.load(Relaxed) >= SCORE_MAX / 2
    }
}

#[test]
fn only_sources_that_come_straight_back_are_in_haste() {
    let is_common = |sources: u64, apart_us: u64| {
        let haste = Haste::new();
        for turn in 0..5000 {
            haste.note(turn % sources + 1, haste.epoch + std::time::Duration::from_micros(turn * apart_us));
        }
        haste.is_common()
    };
    assert_eq!([is_common(1, 900), is_common(16, 50)], [true; 2]);
    assert_eq!([is_common(1, 5000), is_common(16, 500), is_common(1000, 10)], [false; 3]);
}
