//! Decides which group each page belongs in after some changes. No I/O.
//!
//! The highest changed branch page whose subtree is small enough claims all of it. That is usually a lowest branch
//! page, and a higher one in a tree of few children to a page. Other pages stay, or go to their bucket. The
//! trees are only ever inferred from the pages, and no answer depends on the inference being right.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::PageNo;
use tidewell_layer_format::{Crown, Directory, GroupKey, Manifest};

/// The most that a lowest branch page's leaves may hold, uncompressed, and still be fetched along with it.
const GROUP_BYTES_MAX: usize = 4 << 20;
/// The same for a subtree of several levels, which has smaller groups to fall back on.
const DEEP_GROUP_BYTES_MAX: usize = 2 << 20;
/// Pages that only look like branch pages can form a cycle.
pub(crate) const DEPTH_MAX: usize = 20;
/// Freed pages stay in their group until they are used again. A group this full takes no more.
const MEMBERS_MAX: usize = 16_384;

/// The most pages of the file, for each of a group's leaves, that still count as one stretch.
const STRETCH_SPREAD_MAX: u32 = 32;

pub(crate) struct Changed<'a> {
    pub page_count: u32,
    /// Ascending.
    pub pages: &'a [PageNo],
    pub is_image: &'a dyn Fn(PageNo) -> bool,
    /// The changed pages that are now branch pages, and those that [`unread_branches`] asked for, with their
    /// children, which all exist.
    pub branches: &'a BTreeMap<PageNo, Vec<PageNo>>,
}

/// What happens to one group's pages.
#[derive(Default)]
pub(crate) struct Traffic {
    pub changed: Vec<PageNo>,
    /// New, or from another group. These need whole images.
    pub arrived: Vec<PageNo>,
    pub left: Vec<PageNo>,
}

pub(crate) struct Layout {
    pub directory: Directory,
    pub traffic: BTreeMap<GroupKey, Traffic>,
    pub crown: Crown,
}

struct PageSet(Vec<u64>);

impl PageSet {
    fn new(page_count: u32) -> Self {
        Self(vec![0; page_count as usize / 64 + 1])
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

/// Whether a snapshot takes a page for a branch page. `directory` must have the page's sheet.
pub(crate) fn is_branch(crown: &Crown, directory: &Directory, page: PageNo) -> bool {
    directory.leads(page)
        || directory.is_inner(page)
        || crown.upper.binary_search(&page).is_ok()
        || crown.wide.binary_search(&page).is_ok()
}

/// Drops the branch pages that no root leads to: freed pages keep their old contents.
pub(crate) fn keep_reachable(branches: &mut BTreeMap<PageNo, Vec<PageNo>>, roots: &[PageNo]) {
    let mut all = std::mem::take(branches);
    let mut next = roots.to_vec();
    while let Some(page) = next.pop() {
        if let Some(children) = all.remove(&page) {
            next.extend(children.iter().filter(|child| all.contains_key(child)));
            branches.insert(page, children);
        }
    }
}

/// The unchanged branch pages whose children placement needs too, since they may change group along with them.
pub(crate) fn unread_branches(
    base: &Manifest,
    before: &Directory,
    changed: &[PageNo],
    branches: &BTreeMap<PageNo, Vec<PageNo>>,
) -> BTreeSet<PageNo> {
    let mut wanted = BTreeSet::new();
    for children in branches.values() {
        let grouped = children.iter().filter(|&&child| before.is_inner(child) || before.leads(child));
        let unread =
            grouped.filter(|child| !branches.contains_key(child) && changed.binary_search(child).is_err());
        let (inner, leaders): (Vec<PageNo>, Vec<PageNo>) = unread.partition(|&&child| before.is_inner(child));
        let led: usize = leaders.iter().map(|leader| base.table.members(GroupKey(leader.0))).sum();
        wanted.extend(inner);
        wanted.extend(leaders.into_iter().filter(|_| led * before.size.bytes() <= DEEP_GROUP_BYTES_MAX));
    }
    wanted
}

/// Walks the known branch pages from the top down, and gives subtrees to leaders.
struct Placer<'a> {
    base: &'a Manifest,
    branches: &'a BTreeMap<PageNo, Vec<PageNo>>,
    is_branch: &'a dyn Fn(PageNo) -> bool,
    after: Directory,
    claimed: PageSet,
    /// How many pages each leader has claimed.
    claims: BTreeMap<PageNo, usize>,
    visited: BTreeSet<PageNo>,
    stretches: Vec<(PageNo, PageNo, PageNo)>,
}

impl Placer<'_> {
    /// Takes the pages of a subtree from `room`. Fails if there are more, or if part of it hasn't been read.
    fn fit(&self, page: PageNo, room: &mut usize, depth: usize) -> Option<()> {
        let children = self.branches.get(&page).filter(|_| depth < DEPTH_MAX)?;
        *room = room.checked_sub(children.len())?;
        let mut below = children.iter().filter(|&&child| (self.is_branch)(child));
        below.try_for_each(|&child| self.fit(child, room, depth + 1))
    }

    /// Whether a page's subtree is small enough for a group, and `leader`'s has room for it.
    fn can_join(&self, page: PageNo, leader: PageNo) -> bool {
        let deep = (self.is_branch)(self.branches[&page][0]);
        let mut room = if deep { DEEP_GROUP_BYTES_MAX } else { GROUP_BYTES_MAX } / self.after.size.bytes();
        let members = |group| self.base.table.members(group) + self.claims.get(&leader).unwrap_or(&0);
        GroupKey::led_by(leader).is_some_and(|group| members(group) < MEMBERS_MAX)
            && self.fit(page, &mut room, 0).is_some()
    }

    fn claim(&mut self, page: PageNo, leader: PageNo) {
        let children = self.branches.get(&page);
        if children.is_some() && !self.visited.insert(page) {
            return;
        }
        self.claimed.insert(page);
        *self.claims.entry(leader).or_default() += 1;
        self.after.assign(page, Some(leader), children.is_some() && page != leader);
        children.into_iter().flatten().for_each(|&child| self.claim(child, leader));
    }

    /// `above` is the leader of an unchanged page above this one.
    fn place(&mut self, page: PageNo, above: Option<PageNo>, depth: usize) {
        let Some(children) =
            self.branches.get(&page).filter(|_| depth < DEPTH_MAX && !self.visited.contains(&page))
        else {
            return;
        };
        if let Some(leader) = above.into_iter().chain([page]).find(|&leader| self.can_join(page, leader)) {
            if leader == page && !(self.is_branch)(children[0]) {
                self.stretches.extend(stretch(children).map(|(first, last)| (page, first, last)));
            }
            self.claim(page, leader);
        } else {
            self.visited.insert(page);
            children.iter().for_each(|&child| self.place(child, None, depth + 1));
        }
    }
}

/// `before` must have the sheets of the changed pages, of the branch pages' children, and of the pages cut off.
pub(crate) fn place(base: &Manifest, before: &Directory, changed: &Changed) -> Layout {
    let (old_count, old_crown) = (base.outline.page_count, &base.outline.crown);
    let mut touched = PageSet::new(old_count.max(changed.page_count));
    changed.pages.iter().for_each(|&page| touched.insert(page));
    (changed.page_count..old_count).for_each(|before| touched.insert(PageNo(before + 1)));
    let mut known = PageSet::new(changed.page_count);
    let mut named = PageSet::new(changed.page_count);
    changed.branches.keys().for_each(|&page| known.insert(page));
    changed.branches.values().flatten().for_each(|&page| named.insert(page));
    let as_before = |page: &PageNo| !touched.contains(*page) && !known.contains(*page);
    let branch_now = |page| known.contains(page) || as_before(&page) && is_branch(old_crown, before, page);

    let mut placer = Placer {
        base,
        branches: changed.branches,
        is_branch: &branch_now,
        after: before.clone(),
        claimed: PageSet::new(changed.page_count),
        claims: BTreeMap::new(),
        visited: BTreeSet::new(),
        stretches: old_crown.stretches.iter().copied().filter(|stretch| as_before(&stretch.0)).collect(),
    };
    for &top in changed.branches.keys().filter(|&&page| !named.contains(page)) {
        placer.place(
            top,
            before.home(top).leader().filter(|leader| before.is_inner(top) && as_before(leader)),
            0,
        );
    }
    let Placer { mut after, claimed, mut stretches, .. } = placer;

    let [mut upper, mut wide] = [&old_crown.upper, &old_crown.wide]
        .map(|pages| pages.iter().copied().filter(as_before).collect::<BTreeSet<_>>());
    for (&page, children) in changed.branches.iter().filter(|&(&page, _)| !claimed.contains(page)) {
        if branch_now(children[0]) { &mut upper } else { &mut wide }.insert(page);
        after.assign(page, None, false);
    }
    for page in touched.iter().filter(|&page| !claimed.contains(page)) {
        // A leader that has changed and no longer names a rewritten page has let it go.
        let let_go = |leader| leader == page || touched.contains(leader) && (changed.is_image)(page);
        if page.0 > changed.page_count
            || before.is_inner(page)
            || before.home(page).leader().is_some_and(let_go)
        {
            after.assign(page, None, false);
        }
    }

    let mut traffic = BTreeMap::<_, Traffic>::new();
    let others = claimed.iter().chain(known.iter().filter(|&page| !claimed.contains(page)));
    for page in touched.iter().chain(others.filter(|&page| !touched.contains(page))) {
        let from = (page.0 <= old_count).then(|| before.home(page));
        let to = (page.0 <= changed.page_count).then(|| after.home(page));
        if from != to {
            from.inspect(|&group| traffic.entry(group).or_default().left.push(page));
            to.inspect(|&group| traffic.entry(group).or_default().arrived.push(page));
        } else if touched.contains(page) {
            to.inspect(|&group| traffic.entry(group).or_default().changed.push(page));
        }
    }

    stretches.sort_unstable();
    let crown = Crown {
        stretches,
        roots: roots(old_crown, before, changed),
        upper: upper.into_iter().collect(),
        wide: wide.into_iter().collect(),
        learned: old_crown.learned.clone(),
    };
    Layout { directory: after, traffic, crown }
}

/// The stretch of the file that holds most of these leaves, if other pages outnumber them there, but not by far.
fn stretch(leaves: &[PageNo]) -> Option<(PageNo, PageNo)> {
    let mut near: Vec<_> = leaves.iter().map(|leaf| leaf.0).collect();
    near.sort_unstable();
    let (count, middle) = (near.len() as u32, near[near.len() / 2]);
    near.retain(|leaf| leaf.abs_diff(middle) <= count * STRETCH_SPREAD_MAX / 2);
    let (first, last) = (near[0], near[near.len() - 1]);
    // A page or two of overflow may lie just outside.
    let margin = (last - first) / count;
    (near.len() * 4 >= leaves.len() * 3 && last - first >= count * 2)
        .then(|| (PageNo(first.saturating_sub(margin)), PageNo(last.saturating_add(margin))))
}

/// A page that becomes a branch page while no changed page names it is a root: a parent would have changed too.
fn roots(old: &Crown, before: &Directory, changed: &Changed) -> Vec<PageNo> {
    let all_rewritten = changed.pages.len() == changed.page_count as usize;
    let fresh = changed.branches.keys().filter(|&&page| all_rewritten || !is_branch(old, before, page));
    let mut roots: BTreeSet<_> =
        old.roots.iter().chain(fresh).filter(|root| root.0 <= changed.page_count).collect();
    for child in changed.branches.values().flatten() {
        roots.remove(child);
    }
    roots.into_iter().copied().collect()
}
