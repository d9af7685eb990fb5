//! Fetches a whole region of the file for a writer whose misses lie close together.
//!
//! Replacing rows frees and reuses overflow pages in an order that neither read-ahead nor the scout can foresee, but
//! those pages were mostly allocated together. Most of a region may go unused, so this waits until the write lock is
//! dearer than the bytes, because another writer wants it, or until the writer has missed many pages that nothing foresaw.
//!
//! An integrity check follows every overflow chain and the free list, so it gets regions too, and wastes none.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tidewell_budget::Predictor;

use super::Prefetcher;

/// Regions double after every few that a transaction has asked for.
const REGION_BYTES_MIN: usize = 256 << 10;
const REGIONS_A_DOUBLING: usize = 4;
const DOUBLINGS_MAX: usize = 2;
/// Misses that are scattered over a large file seldom share a region with one of so few.
const MISSES_REMEMBERED: usize = 16;
const SURPRISES_MAX: usize = 24;

/// One transaction's misses while it writes or checks integrity, but for those that a scan foresaw.
#[derive(Default)]
pub struct Nearby {
    recent: VecDeque<u32>,
    regions: usize,
    /// In each region that has been asked for.
    misses: FxHashMap<(u32, u32), u32>,
    /// The misses of pages that nobody had asked for.
    surprises: usize,
}

impl Nearby {
    pub fn note_miss(&mut self, prefetcher: Prefetcher<'_>, page: u32, is_urgent: bool) {
        let is_surprise = !prefetcher.usage.is_asked(page);
        self.surprises += usize::from(is_surprise);
        if !is_urgent && (!is_surprise || self.surprises <= SURPRISES_MAX) {
            return;
        }
        let bytes = REGION_BYTES_MIN << (self.regions / REGIONS_A_DOUBLING).min(DOUBLINGS_MAX);
        let length = (bytes / prefetcher.page_bytes) as u32;
        let first = page - (page - 1) % length;
        let region = first..=first.saturating_add(length - 1);
        if self.recent.iter().any(|it| region.contains(it)) {
            self.regions += 1;
            // If the cache can't hold the regions, each miss would bring a whole one again, and push out another.
            let misses = self.misses.entry((first, length)).or_default();
            *misses += 1;
            if misses.is_power_of_two() {
                prefetcher.ask(Predictor::Nearby, region);
            }
        }
        self.recent.truncate(MISSES_REMEMBERED - 1);
        self.recent.push_front(page);
    }
}
