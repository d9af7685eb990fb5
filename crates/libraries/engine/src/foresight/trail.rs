//! Where one run of a statement has been in the trees: the interior pages that it passed, and how often it went down.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::interior::{Interior, read_varint};

const DECODED_MAX: usize = 512;

/// The rowids above the first, up to and with the second. `None` is a tree's edge.
pub type Bounds = (Option<i64>, Option<i64>);

/// A child of one of a trail's interior pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Slot {
    node: usize,
    pub index: usize,
}

struct Node {
    page: u32,
    parent: Interior,
    /// Every page that is read is sought among them.
    children: Arc<[u32]>,
    bounds: Bounds,
    /// Its index in `trees`.
    tree: usize,
    is_leftmost: bool,
}

#[derive(Default)]
pub struct Trail {
    nodes: Vec<Node>,
    /// The interior page read last, which is nearly always the next page's parent.
    latest: usize,
    /// For each tree, its root's node and how many descents have ended in it.
    trees: Vec<(usize, usize)>,
    /// Real interior pages' children, which go on from one run to the next: decoding them is most of a run's work.
    decoded: BTreeMap<u32, (Interior, Arc<[u32]>)>,
}

impl Slot {
    /// How many children further on `other` is, if it has the same parent.
    pub fn steps_to(self, other: Self) -> Option<isize> {
        (self.node == other.node).then(|| other.index as isize - self.index as isize)
    }
}

impl Trail {
    /// A trail for the next run.
    pub fn next(&mut self) -> Self {
        let decoded = Some(std::mem::take(&mut self.decoded)).filter(|decoded| decoded.len() <= DECODED_MAX);
        Self { decoded: decoded.unwrap_or_default(), ..Self::default() }
    }

    /// Notes that a real interior page was read, perhaps not for the first time.
    pub fn pass(&mut self, page: u32, parent: Interior) {
        if let Some(known) = self.nodes.iter().position(|node| node.page == page) {
            self.latest = known;
            return;
        }
        let known = self.decoded.get(&page).filter(|(known, _)| known.is_same_image(&parent));
        let children = known.map(|(_, children)| children.clone()).unwrap_or_else(|| {
            let children = parent.children();
            self.decoded.insert(page, (parent.clone(), children.clone()));
            children
        });
        let slot = self.slot_of(page);
        self.add(page, parent, children, slot, slot.map_or((None, None), |slot| self.bounds(slot)));
    }

    pub fn pass_made_up(&mut self, page: u32, parent: Interior, slot: Slot, bounds: Bounds) {
        let children = parent.children();
        self.add(page, parent, children, Some(slot), bounds);
    }

    fn add(&mut self, page: u32, parent: Interior, children: Arc<[u32]>, slot: Option<Slot>, bounds: Bounds) {
        self.latest = self.nodes.len();
        let tree = slot.map_or(self.trees.len(), |slot| self.nodes[slot.node].tree);
        self.trees.extend(slot.is_none().then_some((self.latest, 0)));
        let is_leftmost = slot.is_none_or(|slot| self.is_leftmost(slot));
        self.nodes.push(Node { page, parent, children, bounds, tree, is_leftmost });
    }

    pub fn has_passed(&self, page: u32) -> bool {
        self.nodes.iter().any(|node| node.page == page)
    }

    pub fn slot_of(&self, page: u32) -> Option<Slot> {
        // A cursor keeps its root, so a new lookup doesn't read that again.
        let latest = (self.latest < self.nodes.len()).then_some(self.latest);
        let roots = self.trees.iter().map(|(root, _)| *root);
        let mut likeliest_first = latest.into_iter().chain(roots).chain((0..self.nodes.len()).rev());
        let node = likeliest_first.find(|&node| self.nodes[node].children.contains(&page))?;
        Some(Slot { node, index: self.nodes[node].children.iter().position(|child| *child == page)? })
    }

    pub fn parent(&self, slot: Slot) -> &Interior {
        &self.nodes[slot.node].parent
    }

    pub fn is_leftmost(&self, slot: Slot) -> bool {
        slot.index == 0 && self.nodes[slot.node].is_leftmost
    }

    pub fn bounds(&self, slot: Slot) -> Bounds {
        let Node { parent, bounds: (above, last), .. } = &self.nodes[slot.node];
        let rowid = |index| Some(read_varint(parent.key(index)?)?.0);
        (slot.index.checked_sub(1).and_then(rowid).or(*above), rowid(slot.index).or(*last))
    }

    /// A descent has ended here, at a leaf or a miss.
    pub fn count_lookup(&mut self, slot: Slot) {
        self.trees[self.nodes[slot.node].tree].1 += 1;
    }

    /// How many rows were tried before the one that has led to `slot`. A row takes one lookup in each of its trees,
    /// so in the others it may have been counted already.
    pub fn rows_tried_before(&self, slot: Slot) -> usize {
        let most = self.trees.iter().map(|(_, lookups)| lookups.saturating_sub(1)).max().unwrap_or(0);
        most.max(self.trees[self.nodes[slot.node].tree].1)
    }
}
