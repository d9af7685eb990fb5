//! Places the pages of trees.
//!
//! The highest changed interior page whose subtree is small enough claims all of it. That is usually a lowest
//! interior page, and a higher one in a tree of few children to a page. Other pages stay, or go to their bucket.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_core::PageNo;
use tidewell_layer_format::{Crown, Directory, GroupKey, Manifest, Role};

use super::splits::Splits;
use super::{DEPTH_MAX, Layout, Links, MEMBERS_MAX, PageSet};

/// The most that a lowest interior page's leaves may hold, uncompressed, and still be fetched along with it.
const GROUP_BYTES_MAX: usize = 4 << 20;
/// The same for a subtree of several levels, which has smaller groups to fall back on.
const DEEP_GROUP_BYTES_MAX: usize = 2 << 20;

pub(crate) struct Changed<'a> {
    pub page_count: u32,
    /// Ascending.
    pub pages: &'a [PageNo],
    pub is_rewritten: &'a dyn Fn(PageNo) -> bool,
    /// Of the changed interior pages, and of those that [`unread_interiors`] asked for.
    pub links: &'a Links,
    /// None of these leaders has been read.
    pub splits: &'a Splits,
}

/// Whether a snapshot takes a page for an interior page. `directory` must have the page's sheet.
pub(crate) fn is_interior(crown: &Crown, directory: &Directory, page: PageNo) -> bool {
    directory.leads_subtree(page)
        || directory.role(page) == Role::Inner
        || crown.upper.binary_search(&page).is_ok()
        || crown.wide.binary_search(&page).is_ok()
}

/// Drops the interior pages that no root leads to: freed pages keep their old contents.
pub(crate) fn keep_reachable(interiors: &mut BTreeMap<PageNo, Vec<PageNo>>, roots: &[PageNo]) {
    let mut all = std::mem::take(interiors);
    let mut next = roots.to_vec();
    while let Some(page) = next.pop() {
        if let Some(children) = all.remove(&page) {
            next.extend(children.iter().filter(|child| all.contains_key(child)));
            interiors.insert(page, children);
        }
    }
}

/// The unchanged interior pages whose children placement needs too, since they may change group along with them.
pub(crate) fn unread_interiors(
    base: &Manifest,
    before: &Directory,
    changed: &[PageNo],
    interiors: &BTreeMap<PageNo, Vec<PageNo>>,
) -> BTreeSet<PageNo> {
    let mut wanted = BTreeSet::new();
    let is_inner = |page| before.role(page) == Role::Inner;
    for children in interiors.values() {
        let grouped = children.iter().filter(|&&child| is_inner(child) || before.leads_subtree(child));
        let unread =
            grouped.filter(|child| !interiors.contains_key(child) && changed.binary_search(child).is_err());
        let (inner, leaders): (Vec<PageNo>, Vec<PageNo>) = unread.partition(|&&child| is_inner(child));
        let led: usize = leaders.iter().map(|leader| base.table.members(GroupKey(leader.0))).sum();
        wanted.extend(inner);
        wanted.extend(leaders.into_iter().filter(|_| led * before.size.bytes() <= DEEP_GROUP_BYTES_MAX));
    }
    wanted
}

/// Walks the known interior pages from the top down, and gives subtrees to leaders.
struct Placer<'a> {
    base: &'a Manifest,
    interiors: &'a BTreeMap<PageNo, Vec<PageNo>>,
    is_interior: &'a dyn Fn(PageNo) -> bool,
    after: Directory,
    claimed: PageSet,
    /// How many pages each leader has claimed.
    claims: BTreeMap<PageNo, usize>,
    visited: BTreeSet<PageNo>,
}

impl Placer<'_> {
    /// Takes the pages of a subtree from `room`. Fails if there are more, or if part of it hasn't been read.
    fn fit(&self, page: PageNo, room: &mut usize, depth: usize) -> Option<()> {
        let children = self.interiors.get(&page).filter(|_| depth < DEPTH_MAX)?;
        *room = room.checked_sub(children.len())?;
        let mut below = children.iter().filter(|&&child| (self.is_interior)(child));
        below.try_for_each(|&child| self.fit(child, room, depth + 1))
    }

    /// Whether a page's subtree is small enough for a group, and `leader`'s has room for it.
    fn can_join(&self, page: PageNo, leader: PageNo) -> bool {
        let deep = (self.is_interior)(self.interiors[&page][0]);
        let mut room = if deep { DEEP_GROUP_BYTES_MAX } else { GROUP_BYTES_MAX } / self.after.size.bytes();
        let members = |group| self.base.table.members(group) + self.claims.get(&leader).unwrap_or(&0);
        GroupKey::led_by(leader).is_some_and(|group| members(group) < MEMBERS_MAX)
            && self.fit(page, &mut room, 0).is_some()
    }

    fn claim(&mut self, page: PageNo, leader: PageNo) {
        let children = self.interiors.get(&page);
        if children.is_some() && !self.visited.insert(page) {
            return;
        }
        self.claimed.insert(page);
        *self.claims.entry(leader).or_default() += 1;
        let role = match children {
            Some(_) if page != leader => Role::Inner,
            None if self.after.role(page) == Role::Owner => Role::Owner,
            _ => Role::Plain,
        };
        self.after.assign(page, GroupKey(leader.0), role);
        children.into_iter().flatten().for_each(|&child| self.claim(child, leader));
    }

    /// `above` is the leader of an unchanged page above this one.
    fn place(&mut self, page: PageNo, above: Option<PageNo>, depth: usize) {
        let Some(children) =
            self.interiors.get(&page).filter(|_| depth < DEPTH_MAX && !self.visited.contains(&page))
        else {
            return;
        };
        if let Some(leader) = above.into_iter().chain([page]).find(|&leader| self.can_join(page, leader)) {
            self.claim(page, leader);
        } else {
            self.visited.insert(page);
            children.iter().for_each(|&child| self.place(child, None, depth + 1));
        }
    }
}

/// `before` must have the sheets of the changed pages, of the interior pages' children, and of the pages cut off.
pub(crate) fn place(base: &Manifest, before: Directory, changed: &Changed) -> Layout {
    let (old_count, old_crown) = (base.outline.page_count, &base.outline.crown);
    let touched = PageSet::touched(changed.pages, old_count, changed.page_count);
    let mut known = PageSet::new(changed.page_count);
    let mut named = PageSet::new(changed.page_count);
    changed.links.interiors.keys().for_each(|&page| known.insert(page));
    changed.links.interiors.values().flatten().for_each(|&page| named.insert(page));
    let is_relinked = |page: PageNo| touched.contains(page) && !changed.splits.contains_key(&page);
    let as_before = |page: &PageNo| !is_relinked(*page) && !known.contains(*page);
    let interior_now =
        |page| known.contains(page) || as_before(&page) && is_interior(old_crown, &before, page);

    let mut placer = Placer {
        base,
        interiors: &changed.links.interiors,
        is_interior: &interior_now,
        after: before.clone(),
        claimed: PageSet::new(changed.page_count),
        claims: BTreeMap::new(),
        visited: BTreeSet::new(),
    };
    for &top in changed.links.interiors.keys().filter(|&&page| !named.contains(page)) {
        placer.place(
            top,
            before.home(top).leader().filter(|leader| before.role(top) == Role::Inner && as_before(leader)),
            0,
        );
    }
    for (&leader, leaves) in changed.splits {
        for &leaf in leaves {
            if !placer.claimed.contains(leaf) && !known.contains(leaf) {
                placer.claim(leaf, leader);
            }
        }
    }
    let Placer { mut after, claimed, .. } = placer;

    let [mut upper, mut wide] = [&old_crown.upper, &old_crown.wide]
        .map(|pages| pages.iter().copied().filter(as_before).collect::<BTreeSet<_>>());
    for (&page, children) in changed.links.interiors.iter().filter(|&(&page, _)| !claimed.contains(page)) {
        if interior_now(children[0]) { &mut upper } else { &mut wide }.insert(page);
        after.release(page);
    }
    for page in touched.iter().filter(|&page| !claimed.contains(page)) {
        // A leader that has changed and no longer names a rewritten page has let it go.
        let let_go = |leader| is_relinked(leader) && (leader == page || (changed.is_rewritten)(page));
        let leaves = match before.role(page) {
            Role::Inner => true,
            // A chain can be overwritten in place.
            Role::Overflow => (changed.is_rewritten)(page) && changed.links.next_of(page).is_none(),
            Role::Plain | Role::Owner => before.home(page).leader().is_some_and(let_go),
        };
        if leaves || page.0 > changed.page_count {
            after.release(page);
        }
    }

    let crown = Crown {
        roots: roots(old_crown, &before, changed),
        upper: upper.into_iter().collect(),
        wide: wide.into_iter().collect(),
        sequels: old_crown.sequels.clone(),
        learned: old_crown.learned.clone(),
    };
    let mut considered = touched.clone();
    claimed.iter().chain(known.iter()).for_each(|page| considered.insert(page));
    let overflow = touched.iter().filter(|&page| before.role(page) == Role::Overflow);
    let overflow_changed = overflow.map(|page| before.home(page)).collect();
    Layout {
        overflow_changed,
        before,
        after,
        crown,
        old_count,
        page_count: changed.page_count,
        touched,
        considered,
    }
}

/// A page that becomes an interior page while no changed page names it is a root: a parent would have changed too.
fn roots(old: &Crown, before: &Directory, changed: &Changed) -> Vec<PageNo> {
    let all_rewritten = changed.pages.len() == changed.page_count as usize;
    let fresh =
        changed.links.interiors.keys().filter(|&&page| all_rewritten || !is_interior(old, before, page));
    let mut roots: BTreeSet<_> =
        old.roots.iter().chain(fresh).filter(|root| root.0 <= changed.page_count).collect();
    for child in changed.links.interiors.values().flatten() {
        roots.remove(child);
    }
    roots.into_iter().copied().collect()
}
