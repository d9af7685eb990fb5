//! Gathers what a transaction has [touched](Touched), for a database whose changed rows are followed.

use rustc_hash::FxHashSet;
use tidewell_core::Touched;

/// A transaction that touches more is too large for the log, or changes little of what it writes.
const PAGES_MAX: usize = 1 << 17;

/// Each page, after the root of its tree.
#[derive(Default)]
pub struct Paths(FxHashSet<(u32, u32)>);

impl Paths {
    /// False once they are too many to keep.
    pub fn add(&mut self, root: u32, path: &[u32]) -> bool {
        self.0.extend(path.iter().map(|&page| (root, page)));
        self.0.len() <= PAGES_MAX
    }

    /// Of the pages that were written, only those that have their old bytes need a place, since a record lists the rest.
    pub fn finish(self, has_changed: impl Fn(u32) -> bool) -> Touched {
        let is_needed = |&(root, page): &(u32, u32)| root != Touched::NO_TREE || !has_changed(page);
        let mut pages = Vec::from_iter(self.0.into_iter().filter(is_needed));
        pages.sort_unstable();
        Touched(pages.into())
    }
}
