//! Finds the pieces on the way to some changed pages, and the copies that could stand in for them.
//!
//! The snapshot must have all its parts.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::{HotObject, PageNo};
use tidewell_layer_format::{BlockId, Clipping, Entry, Error, Extent, GroupKey, Result, Sheet};

use crate::Reader;

const SHEETS_AT_ONCE: usize = 64;

/// What has changed.
#[derive(Default)]
pub struct Changed {
    pub pages: BTreeSet<PageNo>,
    /// Any of their pages may have.
    pub groups: BTreeSet<GroupKey>,
}

impl Reader {
    /// The group of each of these pages that the snapshot has. It leaves out those whose sheets are damaged.
    pub async fn homes(&self, pages: impl IntoIterator<Item = PageNo>) -> Result<BTreeMap<PageNo, GroupKey>> {
        let pages = pages.into_iter().filter(|page| page.0 <= self.snapshot.outline.page_count);
        let pages = Vec::from_iter(BTreeSet::from_iter(pages));
        let in_one_sheet = async |pages: &[PageNo]| {
            let sheet = match self.snapshot.sheet_extent(Sheet::number(pages[0])) {
                Some(extent) => match self.sheet(extent).await {
                    Err(error) if error.is_damage() => return Ok(Vec::new()),
                    sheet => Some(sheet?),
                },
                None => None,
            };
            let home = |&page: &PageNo| match &sheet {
                Some(sheet) => (page, sheet.home(page, self.size())),
                None => (page, GroupKey::bucket_of(page, self.size())),
            };
            Ok::<Vec<_>, Error>(pages.iter().map(home).collect())
        };
        let sheets: Vec<_> =
            pages.chunk_by(|&a, &b| Sheet::number(a) == Sheet::number(b)).map(in_one_sheet).collect();
        Ok(stream::iter(sheets).buffered(SHEETS_AT_ONCE).try_concat().await?.into_iter().collect())
    }

    /// The sheets and the blocks that a cold read of the changed pages may need. `copies` are a hot set's.
    pub async fn way_to(&self, changed: Changed, copies: &[(PageNo, Clipping)]) -> Result<BTreeSet<Extent>> {
        let Changed { pages, mut groups } = changed;
        let sheets = pages.iter().filter_map(|&page| self.snapshot.sheet_extent(Sheet::number(page)));
        let mut way = BTreeSet::from_iter(sheets);
        let homes = self.homes(pages.iter().copied()).await?;
        let leaders = groups.iter().chain(homes.values()).filter_map(|group| group.leader());
        let reached = BTreeSet::from_iter(leaders.chain(pages));
        for section in self.sections_before(&reached) {
            groups.extend(GroupKey::led_by(section));
        }
        let above = self.crown_above(&reached, &groups, copies).await;
        groups.extend(above.into_iter().map(|page| GroupKey::bucket_of(page, self.size())));
        way.extend(groups.into_iter().chain(homes.into_values()).flat_map(|group| self.extents(group)));
        Ok(way)
    }

    /// The leaders of the earlier sections of these pages' chains.
    fn sections_before(&self, leaders: &BTreeSet<PageNo>) -> BTreeSet<PageNo> {
        let sequels = &self.snapshot.outline.crown.sequels;
        let before = BTreeMap::from_iter(sequels.iter().map(|&(leader, next)| (next, leader)));
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(leaders.iter().copied()));
        while let Some(leader) = next.pop() {
            next.extend(before.get(&leader).filter(|&&earlier| found.insert(earlier)));
        }
        found
    }

    /// Whether the head has no room for some upper or wide pages.
    pub fn lacks_crown_pages(&self) -> bool {
        let crown = &self.snapshot.outline.crown;
        crown.upper.iter().chain(&crown.wide).any(|&page| !self.snapshot.carries(page))
    }

    /// The upper and wide pages that the head lacks, and that may lead to a reached page or into one of these buckets.
    ///
    /// Nothing points upwards, so it looks at the children of all that a cache has. One that no cache has hides no damage and
    /// can't be saved, but it may lead anywhere.
    async fn crown_above(
        &self,
        reached: &BTreeSet<PageNo>,
        groups: &BTreeSet<GroupKey>,
        copies: &[(PageNo, Clipping)],
    ) -> Vec<PageNo> {
        let (outline, size) = (&self.snapshot.outline, self.size());
        let crown = BTreeSet::from_iter(outline.crown.upper.iter().chain(&outline.crown.wide).copied());
        if !self.lacks_crown_pages() {
            return Vec::new();
        }
        let mut images = self.crown_pages_at_hand(crown.iter().copied().collect()).await;
        let copies = copies.iter().filter(|(page, copy)| crown.contains(page) && self.is_current(copy));
        images.extend(copies.map(|(page, copy)| (*page, copy.image())));
        images.extend(crown.iter().filter_map(|&page| Some((page, self.snapshot.carried(page)?))));
        let (mut parents, mut next) = (BTreeMap::new(), Vec::new());
        for &page in &crown {
            tokio::task::consume_budget().await;
            let children = |image: &Entry| outline.shape?.children(page, &image.page(size).ok()?);
            let Some(children) = images.get(&page).and_then(children) else {
                next.push(page);
                continue;
            };
            let is_changed = |child: &PageNo| {
                reached.contains(child) || groups.contains(&GroupKey::bucket_of(*child, size))
            };
            next.extend(children.iter().any(is_changed).then_some(page));
            parents.extend(children.into_iter().filter(|it| crown.contains(it)).map(|child| (child, page)));
        }
        let mut above = BTreeSet::new();
        while let Some(page) = next.pop() {
            next.extend(parents.get(&page).filter(|_| !above.contains(&page)));
            above.insert(page);
        }
        above.into_iter().filter(|page| images.contains_key(page) && !self.snapshot.carries(*page)).collect()
    }

    /// The copies in a hot set, current or not.
    pub async fn hot_copies(&self, hot_set: Option<HotObject>) -> Vec<(PageNo, Clipping)> {
        let Some(object) = hot_set else { return Vec::new() };
        let parts = self.store.hot_parts(self.database, object).await;
        let pages = parts.iter().flat_map(|part| &part.pages);
        pages.filter_map(|hot| Some((hot.page, hot.clipping.clone()?))).collect()
    }

    /// A copy of a page of this group, given its image in this snapshot.
    pub fn copy_of(&self, group: GroupKey, image: Entry) -> Option<Clipping> {
        let top = BlockId::from(self.extents(group).last()?);
        Some(Clipping::new(group.0, top, top, image))
    }
}
