//! Measures how many bytes a second the link to the store carries. No I/O.
//!
//! Only a full link shows its rate, and it is full while most bytes come late. The rate is then the bytes that arrived,
//! over the time in which any were arriving. At other times that figure can only prove the link wider than it was thought.
//!
//! The [`window`](super::window) is no such measure, since it also shrinks for want of cores or memory.

use std::ops::Range;
use std::time::{Duration, Instant};

/// Each sample covers this much time in which bodies were arriving, so one short stall is a small part of it.
const SAMPLE_TIME: Duration = Duration::from_millis(250);
/// Or this many bodies, since small ones take next to no time.
const SAMPLE_SPELLS_MAX: usize = 1024;
/// Readers that save bytes may never fill the link again. So a measure lapses, and the next burst takes it afresh.
const LAPSE_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Gauge {
    sample: Sample,
    /// Bytes a second, and when the link was last full.
    measure: Option<(f64, Instant)>,
    /// What the last sample of a full link showed. The better of two counts, so that one stall makes no link narrow.
    seen_before: f64,
}

#[derive(Default)]
struct Sample {
    /// When the one before it ended.
    began: Option<Instant>,
    /// In which bodies were arriving. They are in order, and don't overlap.
    spells: Vec<Range<Instant>>,
    time: Duration,
    bytes: u64,
    late_bytes: u64,
}

impl Gauge {
    /// Nothing, unless the link has lately been full.
    pub fn bytes_per_s(&self, now: Instant) -> Option<f64> {
        self.measure.filter(|&(_, full)| now < full + LAPSE_TIME).map(|(bytes_per_s, _)| bytes_per_s)
    }

    /// Takes in a body that has just ended.
    pub fn note(&mut self, bytes: u64, arriving: Range<Instant>, is_late: bool) {
        let (now, sample) = (arriving.end, &mut self.sample);
        sample.cover(arriving);
        sample.bytes += bytes;
        sample.late_bytes += if is_late { bytes } else { 0 };
        if sample.time < SAMPLE_TIME && sample.spells.len() < SAMPLE_SPELLS_MAX {
            return;
        }
        let Sample { time, bytes, late_bytes, .. } =
            std::mem::replace(sample, Sample { began: Some(now), ..Sample::default() });
        let seen = bytes as f64 / time.max(SAMPLE_TIME).as_secs_f64();
        if 2 * late_bytes > bytes {
            self.measure = Some((seen.max(std::mem::replace(&mut self.seen_before, seen)), now));
        } else if let Some((known, _)) = self.measure.as_mut().filter(|(known, _)| seen > *known) {
            (*known, self.seen_before) = (seen, seen);
        }
    }
}

impl Sample {
    fn cover(&mut self, Range { mut start, end }: Range<Instant>) {
        start = start.max(self.began.unwrap_or(start));
        while let Some(spell) = self.spells.pop_if(|spell| spell.end >= start) {
            self.time -= spell.end - spell.start;
            start = start.min(spell.start);
        }
        self.time += end - start;
        self.spells.push(start..end);
    }
}
