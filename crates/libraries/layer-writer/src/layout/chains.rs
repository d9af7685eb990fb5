//! Places chains of overflow pages, once their owners have been placed. A chain lives in the first of these that fits:
//!
//! 1. A short one joins its owner's group, so a row arrives whole with its leaf.
//! 2. A middling one goes whole into the bucket of its first page, which a reader finds with no directory. Beside
//!    its leaf it would slow every read of the row's other columns.
//! 3. A long one is cut into *sections*, each a group that its first page leads. The crown lists each one's *sequel*,
//!    so that they can be fetched side by side.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::{Chain, PageNo};
use tidewell_layer_format::{GroupKey, Role, Table};

use super::{Layout, Links, MEMBERS_MAX, PageSet};

const SHORT_BYTES_MAX: usize = 16 << 10;
/// A group for each shorter chain would make the table of groups too long.
const SECTION_BYTES_MIN: usize = 256 << 10;
const SECTION_BYTES_MAX: usize = 1 << 20;
/// A group takes chains until it holds this much, uncompressed. Beyond that, moving it takes as long as another round.
const GROUP_BYTES_MAX: usize = 6 << 20;

/// Whether a chain belongs with its owner.
pub(crate) fn is_short(chain: Chain, page_bytes: usize) -> bool {
    chain.pages as usize <= (SHORT_BYTES_MAX / page_bytes).max(1)
}

/// Follows chains through the pages whose links are known.
struct Walker<'a> {
    links: &'a Links,
    /// In a sound file chains share no page. This bounds the work where they do.
    steps_left: usize,
}

impl<'a> Walker<'a> {
    fn new(links: &'a Links) -> Self {
        Self { links, steps_left: links.next.len() * 4 + links.chains.len() }
    }

    /// Up to `most` pages from `first` on, and the page after them.
    fn walk(&mut self, first: PageNo, most: u32) -> (Vec<PageNo>, PageNo) {
        let (mut pages, mut page) = (Vec::new(), first);
        while pages.len() < (most as usize).min(self.steps_left)
            && let Some(next) = self.links.next_of(page)
        {
            pages.push(page);
            page = next;
        }
        self.steps_left -= pages.len();
        (pages, page)
    }

    /// A chain's pages, if it ends where its cell says. A freed page's cells are out of date, and mostly fail this.
    fn whole(&mut self, chain: Chain) -> Option<Vec<PageNo>> {
        let (pages, after) = self.walk(chain.first, chain.pages);
        (pages.len() == chain.pages as usize && after == PageNo(0)).then_some(pages)
    }
}

impl Layout {
    /// The leaves that have changed group, and may have chains to take along.
    pub fn moved_owners(&self, links: &Links) -> impl Iterator<Item = PageNo> {
        // A leaf can have gained a chain only if some overflow page has changed.
        let may_have_gained = !links.next.is_empty() || !self.overflow_changed.is_empty();
        let moved = self.moves().filter(|(_, from, to)| from.is_some() && to.is_some() && from != to);
        moved.map(|(page, ..)| page).filter(move |&page| {
            may_have_gained && self.touched.contains(page) || self.before.role(page) == Role::Owner
        })
    }

    /// The changed pages that may start a chain whose owner hasn't been read.
    pub fn unowned(&self, links: &Links) -> BTreeSet<PageNo> {
        let mut named = PageSet::new(self.page_count);
        links.chains.iter().for_each(|(_, chain)| named.insert(chain.first));
        links.next.iter().for_each(|&(_, next)| named.insert(next));
        let is_overflow = |page| links.next_of(page).is_some() || self.after.role(page) == Role::Overflow;
        self.touched.iter().filter(|&page| !named.contains(page) && is_overflow(page)).collect()
    }

    /// Whether a chain is new, or has been left behind by its owner. A new one in reused pages may start as an old
    /// one did, so a longer chain counts if any of its groups has changed.
    fn is_unplaced(&self, owner: PageNo, chain: Chain) -> bool {
        let (home, page_bytes) = (self.before.home(chain.first), self.after.size.bytes());
        if self.touched.contains(chain.first) {
            return true;
        }
        if is_short(chain, page_bytes) {
            return home.leader().is_some_and(|leader| leader != chain.first)
                && home != self.after.home(owner);
        }
        let sequel = |group: &GroupKey| GroupKey::led_by(self.crown.sequel(group.leader()?)?);
        let sections = (chain.pages as usize * page_bytes).div_ceil(SECTION_BYTES_MAX);
        std::iter::successors(Some(home), sequel).take(sections).any(|it| self.overflow_changed.contains(&it))
    }

    /// The pages at which unplaced chains can't be followed further until they are read.
    pub fn unread_overflow(&self, links: &Links) -> BTreeSet<PageNo> {
        let mut walker = Walker::new(links);
        let unplaced = links.chains.iter().filter(|&&(owner, chain)| self.is_unplaced(owner, chain));
        let ends = unplaced.map(|(_, chain)| (walker.walk(chain.first, chain.pages), chain.pages));
        ends.filter(|((pages, after), length)| pages.len() < *length as usize && after.0 != 0)
            .map(|((_, after), _)| after)
            .collect()
    }

    /// The directories must have the sheets of every page that `links` knows or names as a chain's first.
    pub fn place_chains(&mut self, base: &Table, links: &Links) {
        let is_same_section = |leader: PageNo, next| {
            self.after.lists(next) && next.0 != 0 && self.after.home(next).leader() == Some(leader)
        };
        let still_leads = |leader| {
            !self.considered.contains(leader)
                || self.after.role(leader) == Role::Overflow
                    && links.next_of(leader).is_none_or(|next| is_same_section(leader, next))
        };
        let sequels = self.crown.sequels.iter().copied().filter(|&(leader, _)| still_leads(leader)).collect();
        let mut placer =
            Placer { taken: PageSet::new(self.page_count), growth: BTreeMap::new(), sequels, base };
        if !links.next.is_empty() || !links.chains.is_empty() {
            placer.place(self, links);
        }
        self.crown.sequels = placer.sequels.into_iter().collect();
    }
}

struct Placer<'a> {
    base: &'a Table,
    taken: PageSet,
    /// How many pages each group has gained so far.
    growth: BTreeMap<GroupKey, isize>,
    sequels: BTreeMap<PageNo, PageNo>,
}

impl Placer<'_> {
    fn place(&mut self, layout: &mut Layout, links: &Links) {
        for (_, from, to) in layout.moves().filter(|(_, from, to)| from != to) {
            from.inspect(|&group| self.grow(group, -1));
            to.inspect(|&group| self.grow(group, 1));
        }
        let mut unplaced = Vec::new();
        for &(owner, chain) in &links.chains {
            let home = layout.after.home(owner);
            if !links.interiors.contains_key(&owner) {
                layout.after.assign(owner, home, Role::Owner);
            }
            if layout.is_unplaced(owner, chain) {
                unplaced.push((home, chain));
            }
        }
        // Buckets sort last, and freed leaves are there, so a live leaf has the first claim on a page.
        unplaced.sort_unstable();
        unplaced.dedup();

        // Chains leave their old groups before any looks for room in a new one.
        let mut walker = Walker::new(links);
        let mut leaving = PageSet::new(layout.page_count);
        unplaced.retain(|&(_, chain)| {
            let pages = walker.whole(chain);
            pages.iter().flatten().for_each(|&page| leaving.insert(page));
            pages.is_some()
        });
        leaving.iter().for_each(|page| self.put(layout, page, GroupKey::bucket_of(page, layout.after.size)));

        let mut walker = Walker::new(links);
        let page_bytes = layout.after.size.bytes();
        for chains in unplaced.chunk_by(|a, b| a.0 == b.0) {
            let home = chains[0].0;
            let short = chains.iter().filter(|(_, chain)| is_short(*chain, page_bytes));
            let pages = short.map(|(_, chain)| chain.pages as usize).sum();
            let has_room = home.leader().is_some() && self.has_room(home, pages, page_bytes);
            for &(_, chain) in chains {
                let pages = walker.whole(chain).unwrap_or_default();
                if has_room && is_short(chain, page_bytes) {
                    self.take(layout, &pages, home);
                } else {
                    self.place_apart(layout, &pages);
                }
            }
        }

        // An owner that only has a difference can be missed, and a long chain mustn't be left scattered for that.
        for first in layout.unowned(links) {
            let (pages, after) = walker.walk(first, layout.page_count);
            let is_new = |&page: &PageNo| layout.after.role(page) != Role::Overflow;
            if after == PageNo(0)
                && pages.len() > 1
                && pages.iter().all(|&page| !self.taken.contains(page))
                && pages.iter().any(is_new)
            {
                self.place_apart(layout, &pages);
            }
        }
    }

    fn place_apart(&mut self, layout: &mut Layout, pages: &[PageNo]) {
        let (Some(&first), size) = (pages.first(), layout.after.size) else { return };
        let bucket = GroupKey::bucket_of(first, size);
        if pages.len() * size.bytes() < SECTION_BYTES_MIN && self.has_room(bucket, pages.len(), size.bytes())
        {
            return self.take(layout, pages, bucket);
        }
        let count = (pages.len() * size.bytes()).div_ceil(SECTION_BYTES_MAX);
        let sections: Vec<_> = pages.chunks(pages.len().div_ceil(count)).collect();
        for section in &sections {
            if let Some(group) = GroupKey::led_by(section[0]).filter(|&it| self.members(it) < MEMBERS_MAX) {
                self.take(layout, section, group);
            }
        }
        self.sequels.extend(sections.windows(2).map(|pair| (pair[0][0], pair[1][0])));
    }

    fn take(&mut self, layout: &mut Layout, pages: &[PageNo], home: GroupKey) {
        for &page in pages {
            if !self.taken.contains(page) {
                self.taken.insert(page);
                self.put(layout, page, home);
            }
        }
    }

    fn put(&mut self, layout: &mut Layout, page: PageNo, home: GroupKey) {
        self.grow(layout.after.home(page), -1);
        self.grow(home, 1);
        self.sequels.remove(&page);
        layout.after.assign(page, home, Role::Overflow);
        layout.considered.insert(page);
    }

    fn grow(&mut self, group: GroupKey, pages: isize) {
        *self.growth.entry(group).or_default() += pages;
    }

    fn members(&self, group: GroupKey) -> usize {
        self.base.members(group).saturating_add_signed(self.growth.get(&group).copied().unwrap_or(0))
    }

    fn has_room(&self, group: GroupKey, pages: usize, page_bytes: usize) -> bool {
        (self.members(group) + pages) * page_bytes <= GROUP_BYTES_MAX
    }
}
