//! Follows the routes of many rows at once, a level at a time, as far as pages are cached.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidewell_budget::fiber;
use tidewell_core::PageNo;
use tidewell_sqlite_file::Interior;

use super::existing;
use super::route::{Descent, Key, Order, Routes, STEPS_MAX, Ties};
use crate::storage::{Leaf, Snapshot};

/// Once a transaction has changed this many pages, it splits a full leaf of short entries in two, and leaves the neighbours alone.
const ROWS_BEFORE_SPLITS: usize = 16;
const SHORT_ENTRY_BYTES_MAX: usize = 100;

#[derive(Default)]
pub struct LeafSearch {
    ways: Vec<Way>,
    rows: usize,
    key_bytes: usize,
    /// The tables whose last leaf is among those sought.
    ends: Vec<u32>,
}

struct Way {
    at: u32,
    descent: Descent,
    /// The parent, and which child of that it has come to.
    above: Option<(u32, usize)>,
    /// If its leaf is full, SQLite will share that out among the neighbours.
    may_share: bool,
    /// The page that it has come to has been asked for.
    has_asked: bool,
}

impl LeafSearch {
    /// Takes one row's routes, and the table at whose end it goes unless one of those leads there.
    pub fn add(&mut self, mut routes: Routes, appends_to: Option<u32>) {
        if let Some(root) = appends_to
            && !self.ends.contains(&root)
            && routes.0.iter().all(|(at, _)| *at != root)
        {
            let key = vec![(Key::Integer(i64::MAX), Order::default())];
            routes.0.push((root, Descent { key, ties: Ties::Unknown, row: None }));
            self.ends.push(root);
        }
        self.rows += 1;
        let before = self.ways.len();
        self.ways.extend(routes.one_for_each_tree().map(|(at, descent)| Way {
            may_share: self.rows <= ROWS_BEFORE_SPLITS || descent.entry_bytes() > SHORT_ENTRY_BYTES_MAX,
            at,
            descent,
            above: None,
            has_asked: false,
        }));
        let parts = self.ways[before..].iter().flat_map(|way| &way.descent.key);
        self.key_bytes += parts.map(|part| size_of_val(part) + part.0.bytes()).sum::<usize>();
    }

    /// The most memory that it holds, even as it advances.
    pub fn bytes(&self) -> usize {
        let of_way = 2 * (size_of::<Way>() + size_of::<Leaf>()) + 4 * size_of::<(PageNo, Option<Bytes>)>();
        self.key_bytes + self.ways.len() * of_way
    }

    /// Gives the pages that have been come to since the last call, but for cached interior ones, and whether any is missing.
    /// It runs on a fiber.
    pub fn advance(&mut self, snapshot: &dyn Snapshot) -> (Vec<Leaf>, bool) {
        let (mut leaves, mut has_missed) = (Vec::new(), false);
        // Most rows pass the same few pages.
        let mut seen = FxHashMap::with_capacity_and_hasher(2 * self.ways.len(), Default::default());
        let mut cached = |page: PageNo| seen.entry(page).or_insert_with(|| snapshot.cached(page)).clone();
        self.ways.retain_mut(|way| {
            if fiber::share_thread_at_times().is_err() {
                return false;
            }
            for _ in 0..STEPS_MAX {
                let Some(page) = existing(snapshot, way.at) else { break };
                let parent = way.above.map(|(parent, _)| PageNo(parent));
                let has_asked = std::mem::take(&mut way.has_asked);
                let Some(image) = cached(page) else {
                    // If it has been asked for, then the cache has no room for it.
                    if !has_asked {
                        leaves.push(Leaf { page, parent });
                        (way.has_asked, has_missed) = (true, true);
                    }
                    return !has_asked;
                };
                if let Some(interior) = Interior::new(way.at, &image) {
                    let Some(index) = way.descent.child_index(&interior, &image) else { break };
                    (way.above, way.at) = (Some((way.at, index)), interior.child(index).unwrap_or(0));
                    continue;
                }
                leaves.extend((!has_asked).then_some(Leaf { page, parent }));
                if let Some((above, index)) =
                    way.above.filter(|_| way.may_share && !way.descent.fits_in(&image))
                    && let Some(above) = cached(PageNo(above)).and_then(|image| Interior::new(above, &image))
                {
                    for page in above.around(index).filter_map(|page| existing(snapshot, page)) {
                        if cached(page).is_none() {
                            leaves.push(Leaf { page, parent });
                            has_missed = true;
                        }
                    }
                }
                let Some(table) = way.descent.leave_index(&image) else { break };
                (way.at, way.above) = (table, None);
            }
            false
        });
        (leaves, has_missed)
    }
}
