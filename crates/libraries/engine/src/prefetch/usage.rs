//! Which predictor asked for each page, and whether the request went on to read it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewell_budget::{Predictor, PrefetchMeter};
use tidewell_core::PageNo;

use super::existing;
use crate::storage::Snapshot;

/// Once this many pages have been asked for and not read, they count as wasted.
const UNREAD_MAX: usize = 1 << 16;

/// One request's prefetches. A page belongs to the first predictor that asked for it.
#[derive(Default)]
pub struct Usage {
    pages: Mutex<Pages>,
    /// Spares a warm request the lock.
    has_asked: AtomicBool,
    /// The page that the statement is waiting for, which it is too late to predict.
    awaited: AtomicU32,
}

#[derive(Default)]
struct Pages {
    unread: FxHashMap<PageNo, Predictor>,
    asked: [usize; Predictor::ALL.len()],
    used: [usize; Predictor::ALL.len()],
}

impl Usage {
    /// Asks for those of the pages that exist and aren't cached.
    pub fn prefetch(&self, snapshot: &dyn Snapshot, predictor: Predictor, pages: impl Iterator<Item = u32>) {
        let pages = pages.filter_map(|page| existing(snapshot, page));
        let missing: Vec<_> = pages.filter(|page| snapshot.cached(*page).is_none()).collect();
        match predictor {
            Predictor::ScanInterior | Predictor::SmallTree | Predictor::Nearby => {
                snapshot.prefetch_groups(&missing)
            }
            _ => snapshot.prefetch(&missing),
        }
        self.note_asked(predictor, missing);
    }

    pub fn note_asked(&self, predictor: Predictor, missing: Vec<PageNo>) {
        if missing.is_empty() {
            return;
        }
        self.has_asked.store(true, Relaxed);
        let Pages { unread, asked, .. } = &mut *self.pages.lock();
        if unread.len() >= UNREAD_MAX {
            unread.clear();
        }
        for page in missing.into_iter().filter(|page| page.0 != self.awaited.load(Relaxed)) {
            unread.entry(page).or_insert_with(|| {
                asked[predictor as usize] += 1;
                predictor
            });
        }
    }

    pub fn is_asked(&self, page: u32) -> bool {
        self.pages.lock().unread.contains_key(&PageNo(page))
    }

    pub fn note_miss(&self, page: u32) {
        self.awaited.store(page, Relaxed);
    }

    pub fn note_read(&self, page: u32) {
        if self.has_asked.load(Relaxed) {
            let Pages { unread, used, .. } = &mut *self.pages.lock();
            if let Some(predictor) = unread.remove(&PageNo(page)) {
                used[predictor as usize] += 1;
            }
        }
    }

    pub fn used_pages(&self, predictor: Predictor) -> usize {
        self.pages.lock().used[predictor as usize]
    }

    pub fn end_request(&self, meter: Option<&dyn PrefetchMeter>, page_bytes: usize) {
        if !self.has_asked.swap(false, Relaxed) {
            return;
        }
        let Pages { asked, used, .. } = std::mem::take(&mut *self.pages.lock());
        let Some(meter) = meter else { return };
        let bytes = |pages| (pages * page_bytes) as u64;
        for (((predictor, _), asked), used) in Predictor::ALL.into_iter().zip(asked).zip(used) {
            if asked > 0 {
                meter.count(predictor, bytes(used), bytes(asked - used));
            }
        }
    }
}
