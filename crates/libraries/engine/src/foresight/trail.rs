//! Where one run of a statement has been in the trees: the branches that it passed, and how often it went down.

use super::branch::{Branch, read_varint};

/// The rowids above the first, up to and with the second. `None` is a tree's edge.
pub type Bounds = (Option<i64>, Option<i64>);

/// A child of one of a trail's branches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Slot {
    node: usize,
    pub index: usize,
}

struct Node {
    page: u32,
    branch: Branch,
    /// Decoded once: every page that is read is sought among them.
    children: Vec<u32>,
    bounds: Bounds,
    /// Its index in `lookups`.
    tree: usize,
    is_leftmost: bool,
}

#[derive(Default)]
pub struct Trail {
    nodes: Vec<Node>,
    /// The branch read last, which is nearly always the next page's parent.
    latest: usize,
    /// For each tree, how many descents have ended in it.
    lookups: Vec<usize>,
}

impl Slot {
    /// How many children further on `other` is, if it has the same parent.
    pub fn steps_to(self, other: Self) -> Option<isize> {
        (self.node == other.node).then(|| other.index as isize - self.index as isize)
    }
}

impl Trail {
    /// Notes that a real branch was read, perhaps not for the first time.
    pub fn pass(&mut self, page: u32, branch: Branch) {
        match self.nodes.iter().position(|node| node.page == page) {
            Some(known) => self.latest = known,
            None => {
                let slot = self.slot_of(page);
                self.add(page, branch, slot, slot.map_or((None, None), |slot| self.bounds(slot)));
            }
        }
    }

    pub fn add(&mut self, page: u32, branch: Branch, slot: Option<Slot>, bounds: Bounds) {
        let tree = slot.map_or(self.lookups.len(), |slot| self.nodes[slot.node].tree);
        self.lookups.resize(self.lookups.len().max(tree + 1), 0);
        let children = (0..branch.child_count()).map_while(|index| branch.child(index)).collect();
        let is_leftmost = slot.is_none_or(|slot| self.is_leftmost(slot));
        self.latest = self.nodes.len();
        self.nodes.push(Node { page, branch, children, bounds, tree, is_leftmost });
    }

    pub fn has_passed(&self, page: u32) -> bool {
        self.nodes.iter().any(|node| node.page == page)
    }

    pub fn slot_of(&self, page: u32) -> Option<Slot> {
        let has_it = |node: &Node| node.children.contains(&page);
        let node = match self.nodes.get(self.latest) {
            Some(latest) if has_it(latest) => self.latest,
            _ => self.nodes.iter().rposition(has_it)?,
        };
        Some(Slot { node, index: self.nodes[node].children.iter().position(|child| *child == page)? })
    }

    pub fn parent(&self, slot: Slot) -> &Branch {
        &self.nodes[slot.node].branch
    }

    pub fn is_leftmost(&self, slot: Slot) -> bool {
        slot.index == 0 && self.nodes[slot.node].is_leftmost
    }

    pub fn bounds(&self, slot: Slot) -> Bounds {
        let Node { branch, bounds: (above, last), .. } = &self.nodes[slot.node];
        let rowid = |index| Some(read_varint(branch.key(index)?)?.0);
        (slot.index.checked_sub(1).and_then(rowid).or(*above), rowid(slot.index).or(*last))
    }

    /// A descent has ended here, at a leaf or a miss.
    pub fn count_lookup(&mut self, slot: Slot) {
        self.lookups[self.nodes[slot.node].tree] += 1;
    }

    /// How many rows were tried before the one that has led to `slot`. A row takes one lookup in each of its trees,
    /// so in the others it may have been counted already.
    pub fn rows_tried_before(&self, slot: Slot) -> usize {
        let most = self.lookups.iter().max().map_or(0, |most| most.saturating_sub(1));
        most.max(self.lookups[self.nodes[slot.node].tree])
    }
}
