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
