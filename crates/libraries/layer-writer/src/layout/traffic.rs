//! Turns a layout into what each group's stack has to be told.
//!
//! A group is named by its leader, and rebalancing interior pages makes them trade numbers. Moving all their leaves to
//! follow the names would rewrite each one. So a stack goes instead to the group that has most of its pages: its *heir*.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tidewell_core::PageNo;
use tidewell_layer_format::GroupKey;

use super::Layout;

/// What happens to one group's pages.
#[derive(Default)]
pub(crate) struct Traffic {
    pub changed: Vec<PageNo>,
    /// New, or from another stack.
    pub arrived: Vec<PageNo>,
    /// Those of the two whose contents lie, at least in part, in other stacks. Their images have to be made.
    pub strangers: Vec<PageNo>,
    pub left: Vec<PageNo>,
}

/// The stacks that change hands, by the group that had them. One that has no heir is dropped.
pub(crate) struct Heirs(BTreeMap<GroupKey, Option<GroupKey>>);

impl Heirs {
    pub fn of(&self, group: GroupKey) -> Option<GroupKey> {
        self.0.get(&group).copied().unwrap_or(Some(group))
    }
}

impl Layout {
    /// `members` gives how many pages a group had.
    pub fn heirs(&self, members: impl Fn(GroupKey) -> usize) -> Heirs {
        let (mut flows, mut placed) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        for (from, to) in self.moves().filter_map(|(_, from, to)| Some((from?, to))) {
            *flows.entry((from, to)).or_default() += 1;
            *placed.entry(from).or_default() += 1;
        }
        // A group with members that weren't considered keeps its stack, as only that says which they are.
        let is_free = |group: GroupKey| {
            group.leader().is_some() && placed.get(&group).copied().unwrap_or(0) == members(group)
        };
        let mut heirs: BTreeMap<_, _> =
            placed.keys().filter(|&&it| is_free(it)).map(|&it| (it, None)).collect();
        let mut flows: Vec<_> = flows.into_iter().collect();
        flows.sort_by_key(|&((from, to), pages)| Reverse((pages, Some(from) == to)));
        let mut served = BTreeSet::new();
        for ((from, to), _) in flows {
            if let Some(heir @ None) = heirs.get_mut(&from) {
                *heir = to.filter(|&to| is_free(to) && served.insert(to));
            }
        }
        Heirs(heirs)
    }

    /// `borrowers` has the sources of the pages that copy from others. `before` must have their sheets.
    pub fn traffic(
        &self,
        heirs: &Heirs,
        is_image: impl Fn(PageNo) -> bool,
        borrowers: &FxHashMap<PageNo, Vec<PageNo>>,
    ) -> BTreeMap<GroupKey, Traffic> {
        let mut traffic = BTreeMap::<_, Traffic>::new();
        for (page, from, to) in self.moves() {
            let from = from.and_then(|group| heirs.of(group));
            if from != to {
                from.inspect(|&group| traffic.entry(group).or_default().left.push(page));
                to.inspect(|&group| traffic.entry(group).or_default().arrived.push(page));
            } else if self.touched.contains(page) {
                to.inspect(|&group| traffic.entry(group).or_default().changed.push(page));
            }
            let is_stranger = |_: &GroupKey| match borrowers.get(&page) {
                Some(sources) => sources.iter().any(|&source| heirs.of(self.before.home(source)) != to),
                None => from != to && !is_image(page),
            };
            to.filter(is_stranger).inspect(|&group| traffic.entry(group).or_default().strangers.push(page));
        }
        traffic
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewell_core::PageSize;
    use tidewell_layer_format::{Directory, Role, Sheet};

    use super::super::PageSet;
    use super::*;

    /// Groups 10 and 20 have traded leaders, and page 12 has gone over to the other. Page 29 is free, and isn't considered.
    fn traded() -> Layout {
        let directory = |groups: [(u32, &[u32]); 2]| {
            let mut directory = Directory {
                size: PageSize::DEFAULT,
                sheets: [(0, Arc::new(Sheet::blank()))].into_iter().collect(),
            };
            for (leader, pages) in groups {
                pages.iter().for_each(|&page| directory.assign(PageNo(page), GroupKey(leader), Role::Plain));
            }
            directory
        };
        let mut considered = PageSet::new(30);
        (10..=14).chain(20..=24).for_each(|page| considered.insert(PageNo(page)));
        Layout {
            before: directory([(10, &[10, 11, 12, 13, 14]), (20, &[20, 21, 22, 23, 24, 29])]),
            after: directory([(20, &[20, 11, 13, 14, 29]), (10, &[10, 12, 21, 22, 23, 24])]),
            crown: Default::default(),
            old_count: 30,
            page_count: 30,
            touched: PageSet::new(30),
            considered,
            overflow_changed: BTreeSet::new(),
        }
    }

    /// The pages that have to be written again, by group.
    fn strangers(members: impl Fn(GroupKey) -> usize) -> Vec<Vec<u32>> {
        let layout = traded();
        let traffic = layout.traffic(&layout.heirs(members), |_| false, &FxHashMap::default());
        traffic.values().map(|it| it.strangers.iter().map(|page| page.0).collect()).collect()
    }

    #[test]
    fn leaves_stay_in_their_stack_when_their_leaders_trade_numbers() {
        assert_eq!(strangers(|_| 5), [vec![10, 12], vec![20]]);
    }

    #[test]
    fn a_group_with_unknown_members_keeps_its_stack() {
        let members = |group: GroupKey| if group.0 == 20 { 6 } else { 5 };
        assert_eq!(strangers(members), [vec![21, 22, 23, 24], vec![11, 13, 14]]);
    }
}
