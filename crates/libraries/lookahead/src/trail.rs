//! Where one run of a statement has been in the trees: the interior pages that it passed, and how often it went down.

use rustc_hash::FxHashMap;
use tidewell_sqlite_file::{Interior, read_varint};

/// About 12 MB.
const CHILDREN_KEPT_MAX: usize = 800_000;

/// The rowids above the first, up to and with the second. `None` is a tree's edge.
pub type Bounds = (Option<i64>, Option<i64>);

/// A child of one of a trail's interior pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Slot {
    node: usize,
    pub index: usize,
}

struct Node {
    parent: Interior,
    bounds: Bounds,
    /// Its index in `lookups`.
    tree: usize,
    is_leftmost: bool,
}

#[derive(Default)]
pub struct Trail {
    nodes: Vec<Node>,
    node_of: FxHashMap<u32, usize>,
    /// The first child of each made-up node, in rising order, with that node.
    made_up: Vec<(u32, usize)>,
    /// For each tree, how many descents have ended in it.
    lookups: Vec<usize>,
    decoded: Decoded,
}

/// Goes on from one run to the next, since decoding would be most of a run's work.
#[derive(Default)]
struct Decoded {
    pages: FxHashMap<u32, Interior>,
    /// Each child's parent, and its index there. It may be out of date.
    parents: FxHashMap<u32, (u32, u32)>,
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
        let decoded = Some(std::mem::take(&mut self.decoded))
            .filter(|decoded| decoded.parents.len() <= CHILDREN_KEPT_MAX);
        Self { decoded: decoded.unwrap_or_default(), ..Self::default() }
    }

    /// Notes that a real interior page was read, perhaps not for the first time.
    pub fn pass(&mut self, page: u32, parent: Interior) {
        if self.has_passed(page) {
            return;
        }
        let slot = self.slot_of(page);
        if self.decoded.pages.insert(page, parent.clone()).is_none_or(|known| !known.is_same_image(&parent)) {
            self.decoded
                .parents
                .extend(parent.children().zip(0..).map(|(child, index)| (child, (page, index))));
        }
        self.add(page, parent, slot, slot.map_or((None, None), |slot| self.bounds(slot)));
    }

    /// Notes a made-up one. Its children have consecutive numbers, above those of any before it.
    pub fn make_up(&mut self, page: u32, parent: Interior, slot: Slot, bounds: Bounds) {
        self.made_up.extend(parent.child(0).map(|first| (first, self.nodes.len())));
        self.add(page, parent, Some(slot), bounds);
    }

    fn add(&mut self, page: u32, parent: Interior, slot: Option<Slot>, bounds: Bounds) {
        self.node_of.insert(page, self.nodes.len());
        let tree = slot.map_or(self.lookups.len(), |slot| self.nodes[slot.node].tree);
        self.lookups.extend(slot.is_none().then_some(0));
        let is_leftmost = slot.is_none_or(|slot| self.is_leftmost(slot));
        self.nodes.push(Node { parent, bounds, tree, is_leftmost });
    }

    pub fn has_passed(&self, page: u32) -> bool {
        self.node_of.contains_key(&page)
    }

    pub fn slot_of(&self, page: u32) -> Option<Slot> {
        let slot = match self.made_up[..self.made_up.partition_point(|(first, _)| *first <= page)].last() {
            Some(&(first, node)) => Slot { node, index: (page - first) as usize },
            None => {
                let (parent, index) = *self.decoded.parents.get(&page)?;
                Slot { node: *self.node_of.get(&parent)?, index: index as usize }
            }
        };
        (self.parent(slot).child(slot.index) == Some(page)).then_some(slot)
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
        self.lookups[self.nodes[slot.node].tree] += 1;
    }

    /// How many rows were tried before the one that has led to `slot`. A row takes one lookup in each of its trees,
    /// so in the others it may have been counted already.
    pub fn rows_tried_before(&self, slot: Slot) -> usize {
        let most = self.lookups.iter().map(|lookups| lookups.saturating_sub(1)).max().unwrap_or(0);
        most.max(self.lookups[self.nodes[slot.node].tree])
    }
}
