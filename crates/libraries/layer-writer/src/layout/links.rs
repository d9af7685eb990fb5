//! What some pages say of other pages. An import has every page's, so most of it is kept in flat lists.

use std::collections::BTreeMap;

use tidewell_core::{Chain, PageNo, TreeShape};

#[derive(Clone, Default)]
pub(crate) struct Links {
    /// Interior pages, with their children.
    pub interiors: BTreeMap<PageNo, Vec<PageNo>>,
    /// Each chain, after the page that has its cell: its *owner*.
    pub chains: Vec<(PageNo, Chain)>,
    /// Each page that is no part of a tree, with the page that it names first.
    pub next: Vec<(PageNo, PageNo)>,
}

impl Links {
    pub fn note(&mut self, shape: &TreeShape, page: PageNo, image: &[u8]) {
        self.interiors.extend(shape.children(page, image).map(|children| (page, children)));
        self.chains.extend(shape.chains(page, image).into_iter().map(|chain| (page, chain)));
        self.next.extend(shape.next_in_chain(page, image).map(|next| (page, next)));
    }

    pub fn is_empty(&self) -> bool {
        self.interiors.is_empty() && self.chains.is_empty() && self.next.is_empty()
    }

    pub fn extend(&mut self, other: Self) {
        self.interiors.extend(other.interiors);
        self.chains.extend(other.chains);
        self.next.extend(other.next);
    }

    /// Keeps what these pages say.
    pub fn retain(&mut self, keep: impl Fn(PageNo) -> bool) {
        self.interiors.retain(|&page, _| keep(page));
        self.chains.retain(|&(owner, _)| keep(owner));
        self.next.retain(|&(page, _)| keep(page));
    }

    /// How many pages are named as a child, or as a chain's first.
    pub fn named(&self) -> usize {
        self.interiors.values().map(Vec::len).sum::<usize>() + self.chains.len()
    }

    /// Readies it for [`Self::next_of`], and drops what concerns pages that don't exist.
    pub fn tidy(&mut self, page_count: u32) {
        let exists = |page: &PageNo| (1..=page_count).contains(&page.0);
        self.interiors.retain(|page, children| exists(page) && children.iter().all(exists));
        self.chains.retain(|(owner, chain)| exists(owner) && exists(&chain.first));
        self.next.retain(|(page, next)| exists(page) && next.0 <= page_count);
        self.next.sort();
    }

    pub fn next_of(&self, page: PageNo) -> Option<PageNo> {
        self.next.binary_search_by_key(&page, |link| link.0).ok().map(|at| self.next[at].1)
    }
}
