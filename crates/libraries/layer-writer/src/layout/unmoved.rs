//! The layout of a makeshift checkpoint, which follows no tree and so needs no page read.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tidewell_core::PageNo;
use tidewell_layer_format::{Directory, Manifest, Role};

use super::{Layout, MEMBERS_MAX, PageSet};

impl Layout {
    /// Pages stay in their groups, and new ones go to their buckets. But a page that is made from those of one other
    /// group joins that, since anywhere else it would have to be stored as an image.
    pub fn unmoved(
        base: &Manifest,
        before: Directory,
        page_count: u32,
        changed: &[PageNo],
        borrowers: &FxHashMap<PageNo, Vec<PageNo>>,
    ) -> Self {
        let (old_count, mut crown) = (base.outline.page_count, base.outline.crown.clone());
        let (touched, mut after) = (PageSet::touched(changed, old_count, page_count), before.clone());
        touched.iter().filter(|page| page.0 > page_count).for_each(|page| after.release(page));
        for pages in [&mut crown.roots, &mut crown.upper, &mut crown.wide] {
            pages.retain(|page| page.0 <= page_count);
        }
        crown.sequels.retain(|(leader, _)| leader.0 <= page_count);

        let mut members = BTreeMap::new();
        for (&page, sources) in changed.iter().filter_map(|page| borrowers.get_key_value(page)) {
            let home = before.home(sources[0]);
            let members = members.entry(home).or_insert_with(|| base.table.members(home));
            if home != before.home(page)
                && *members < MEMBERS_MAX
                && sources.iter().all(|&source| before.home(source) == home)
            {
                *members += 1;
                after.assign(page, home, Role::Plain);
            }
        }
        let (considered, overflow_changed) = (touched.clone(), BTreeSet::new());
        Self { before, after, crown, old_count, page_count, touched, considered, overflow_changed }
    }
}
