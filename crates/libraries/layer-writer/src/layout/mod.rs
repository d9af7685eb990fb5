//! Decides which group each page belongs in after some changes. No I/O.
//!
//! [`trees`] places interior pages and leaves, and [`chains`] then puts overflow pages with them. Both only ever infer
//! their structures from the pages, and no answer depends on the inference being right.

pub mod chains;
mod links;
pub mod splits;
mod traffic;
pub mod trees;

use std::collections::BTreeSet;

use tidewell_core::PageNo;
use tidewell_layer_format::{Crown, Directory, GroupKey};

pub(crate) use self::links::Links;
pub(crate) use self::traffic::{Heirs, Traffic};

/// Pages that only look like interior pages can form a cycle.
pub(crate) const DEPTH_MAX: usize = 20;
/// Freed pages stay in their group until they are used again. A group this full takes no more.
const MEMBERS_MAX: usize = 16_384;

pub(crate) struct Layout {
    pub before: Directory,
    pub after: Directory,
    pub crown: Crown,
    old_count: u32,
    page_count: u32,
    /// Changed, or cut off the end of the file.
    touched: PageSet,
    /// Those, and the others that may have changed group.
    considered: PageSet,
    /// The groups in which an overflow page has changed.
    overflow_changed: BTreeSet<GroupKey>,
}

impl Layout {
    /// Each page that was considered, with its old group and its new.
    fn moves(&self) -> impl Iterator<Item = (PageNo, Option<GroupKey>, Option<GroupKey>)> {
        self.considered.iter().map(|page| {
            let from = (page.0 <= self.old_count).then(|| self.before.home(page));
            (page, from, (page.0 <= self.page_count).then(|| self.after.home(page)))
        })
    }
}

#[derive(Clone)]
struct PageSet(Vec<u64>);

impl PageSet {
    fn new(page_count: u32) -> Self {
        Self(vec![0; page_count as usize / 64 + 1])
    }

    /// The pages that have changed, and those that are cut off the end of the file.
    fn touched(changed: &[PageNo], old_count: u32, page_count: u32) -> Self {
        let mut touched = Self::new(old_count.max(page_count));
        changed.iter().for_each(|&page| touched.insert(page));
        (page_count..old_count).for_each(|before| touched.insert(PageNo(before + 1)));
        touched
    }

    fn contains(&self, page: PageNo) -> bool {
        self.0.get(page.0 as usize / 64).is_some_and(|word| word >> (page.0 % 64) & 1 == 1)
    }

    fn insert(&mut self, page: PageNo) {
        self.0[page.0 as usize / 64] |= 1 << (page.0 % 64);
    }

    fn iter(&self) -> impl Iterator<Item = PageNo> {
        let words = (0u32..).zip(&self.0).filter(|&(_, &word)| word != 0);
        words.flat_map(|(at, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| PageNo(at * 64 + bit))
        })
    }
}
