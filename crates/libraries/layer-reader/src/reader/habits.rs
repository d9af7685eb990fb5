//! What a snapshot's reads have been, since it was loaded. From that a page's group is guessed without the directory.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tidewell_core::PageNo;
use tidewell_layer_format::GroupKey;

use crate::usage::Usage;

/// More interior pages than a scan fetches ahead of their leaves, at two levels.
const PARENTS_MAX: usize = 1024;
const CHILDREN_MAX: usize = 160_000;
const GROUPS_MAX: usize = 64;

#[derive(Default)]
pub struct Habits {
    recent: Mutex<Recent>,
    /// Absent until a statement has read from it.
    pub(crate) usage: Mutex<Option<Usage>>,
}

/// The latest is first.
#[derive(Default)]
struct Recent {
    groups: VecDeque<GroupKey>,
    parents: VecDeque<Parent>,
    children: usize,
    /// Where the last search ended. A scan's next page has the same parent, or a neighbour of it.
    found_at: usize,
}

struct Parent {
    page: PageNo,
    group: GroupKey,
    span: RangeInclusive<PageNo>,
    /// Ascending.
    children: Vec<PageNo>,
}

impl Habits {
    pub(crate) fn note_group(&self, group: GroupKey) {
        let groups = &mut self.recent.lock().groups;
        if groups.front() != Some(&group) {
            groups.retain(|&other| other != group);
            groups.truncate(GROUPS_MAX - 1);
            groups.push_front(group);
        }
    }

    pub(crate) fn groups(&self) -> VecDeque<GroupKey> {
        self.recent.lock().groups.clone()
    }

    pub(crate) fn note_parent(&self, page: PageNo, group: GroupKey, mut children: Vec<PageNo>) {
        children.sort_unstable();
        let (Some(&first), Some(&last)) = (children.first(), children.last()) else { return };
        let Recent { parents, children: count, found_at, .. } = &mut *self.recent.lock();
        let old = parents.iter().position(|parent| parent.page == page).and_then(|at| parents.remove(at));
        *count = *count + children.len() - old.map_or(0, |old| old.children.len());
        parents.push_front(Parent { page, group, span: first..=last, children });
        *found_at += 1;
        while parents.len() > PARENTS_MAX || *count > CHILDREN_MAX {
            *count -= parents.pop_back().map_or(0, |oldest| oldest.children.len());
        }
    }

    pub(crate) fn parents_group(&self, page: PageNo) -> Option<GroupKey> {
        let has =
            |parent: &Parent| parent.span.contains(&page) && parent.children.binary_search(&page).is_ok();
        let Recent { parents, found_at, .. } = &mut *self.recent.lock();
        let near = found_at.saturating_sub(2)..parents.len().min(*found_at + 3);
        *found_at = near.chain(0..parents.len()).find(|&at| has(&parents[at]))?;
        Some(parents[*found_at].group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_that_is_hundreds_of_groups_ahead_still_finds_its_leaves_and_memory_is_bounded() {
        let habits = Habits::default();
        let serve = |number: u32| {
            let children = (1..400).map(|child| PageNo(number * 400 + child)).collect();
            habits.note_parent(PageNo(number * 400), GroupKey(number), children);
        };
        (0..300).for_each(serve);
        for number in 0..5000 {
            serve(number + 300);
            assert_eq!(habits.parents_group(PageNo(number * 400 + 7)), Some(GroupKey(number)));
        }
        assert_eq!(habits.parents_group(PageNo(7)), None);
        assert!(habits.recent.lock().children <= CHILDREN_MAX);
    }
}
