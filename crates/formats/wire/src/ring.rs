//! Which nodes are neighbours, so that each has few peers however large the fleet is.
//!
//! The working nodes of each role stand round a circle, and each has an equal stretch of it. A node prefers the
//! nodes of another role whose stretches overlap its own. Every node works this out from its own copy of the fleet,
//! and one that joins or leaves moves the others by at most one place. It only guides placement.
//!
//! The order follows the machine, so that a compute's log nodes and page servers are on the same few machines.
//! Zones take turns, so that any three neighbours are in three zones if the zones are of one size.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewell_core::{NodeName, checksum};

use crate::fleet::NodeInfo;

#[derive(Clone, Debug)]
pub struct Ring<N>(Vec<N>);

/// Place `index` of `count` equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch {
    index: usize,
    count: usize,
}

impl<'a> Ring<&'a NodeInfo> {
    /// `nodes` must be in order of name.
    pub fn new(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        // Names often follow racks, so they are scattered. A machine's second node comes a whole round later.
        let mut ring: Vec<_> = nodes.into_iter().collect();
        let mut on_machine = BTreeMap::new();
        ring.sort_by_cached_key(|node| {
            let scatter = checksum(node.machine.as_bytes()).wrapping_mul(0x9e37_79b9);
            (count(&mut on_machine, (scatter, &node.machine)), scatter)
        });
        let (mut sizes, mut seen) = (BTreeMap::new(), BTreeMap::new());
        ring.iter().for_each(|node| _ = count(&mut sizes, &node.zone));
        ring.sort_by_cached_key(|node| {
            (((2 * count(&mut seen, &node.zone) + 1) << 32) / sizes[&node.zone], &node.zone)
        });
        Self(ring)
    }

    pub fn names(&self) -> Ring<NodeName> {
        Ring(self.0.iter().map(|node| node.name.clone()).collect())
    }
}

/// How often `key` has come before.
fn count<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K) -> u64 {
    let count = counts.entry(key).or_default();
    std::mem::replace(count, *count + 1)
}

impl<N> Ring<N> {
    pub fn nodes(&self) -> &[N] {
        &self.0
    }

    pub fn stretch_of(&self, is_it: impl Fn(&N) -> bool) -> Option<Stretch> {
        Some(Stretch { index: self.0.iter().position(is_it)?, count: self.0.len() })
    }

    /// Even draws give each node's an even chance.
    pub fn any_stretch(&self, draw: u64) -> Stretch {
        let count = self.0.len().max(1);
        Stretch { index: (draw % count as u64) as usize, count }
    }

    /// The places whose stretches overlap `stretch`.
    pub fn beside(&self, Stretch { index, count }: Stretch) -> Range<usize> {
        index * self.0.len() / count..((index + 1) * self.0.len()).div_ceil(count)
    }

    /// The `width` nodes around `stretch`, or all that overlap it if those are more.
    pub fn around(&self, stretch: Stretch, width: usize) -> impl Iterator<Item = &N> + Clone {
        let beside = self.beside(stretch);
        let width = width.min(self.0.len()).max(beside.len());
        self.from(beside.start + self.0.len() - (width - beside.len()) / 2).take(width)
    }

    /// Widths for [`Ring::around`], which double until one takes in every node.
    pub fn widths_from(&self, first: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(first), |width| (*width < self.0.len()).then_some(2 * width))
    }

    /// Every node, from the one at a point within `stretch`. Even draws give each node an even share.
    pub fn from_point(&self, Stretch { index, count }: Stretch, draw: u64) -> impl Iterator<Item = &N> {
        let len = self.0.len().max(1);
        self.from((index * len + (draw % len as u64) as usize) / count)
    }

    fn from(&self, place: usize) -> impl Iterator<Item = &N> + Clone {
        let (before, after) = self.0.split_at(place % self.0.len().max(1));
        after.iter().chain(before)
    }
}

impl Stretch {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}
