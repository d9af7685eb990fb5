//! The leaves of an index that one pass of a search reads, found a level at a time.

use bytes::Bytes;
use tidewell_sqlite::{Charge, Key, SqliteError, preload};
use tidewell_sqlite_file::Interior;
use tidewell_vector::Search;

use super::entries::cluster_in;
use super::pages::{DEPTH_MAX, Pages};

/// Pages are asked for in stretches of this size, one ahead of their reading.
const STRETCH_BYTES: usize = 8 << 20;

/// In the index's order.
pub struct Outline {
    pub nodes: Vec<Node>,
    pub stretch: usize,
    charge: Charge,
}

pub struct Node {
    pub page: u32,
    /// The first and last that it may hold.
    clusters: [u16; 2],
    /// Interior pages hold entries too. This is the one that follows it: a page, from the start of that cell's payload on.
    pub next: Option<Bytes>,
}

impl Outline {
    /// Reads the interior pages, and asks for the first leaves. `None` if they make no sense.
    pub fn read(pages: &Pages<'_>, root: u32, search: &Search<Key>) -> Result<Option<Self>, SqliteError> {
        let Some(image) = pages.read(root)? else { return Ok(None) };
        let nodes = vec![Node { page: root, clusters: [0, u16::MAX], next: None }];
        let mut level = Self { nodes, stretch: STRETCH_BYTES / image.len(), charge: Charge::default() };
        let children = |node: &Node| {
            Ok::<_, SqliteError>(pages.read(node.page)?.and_then(|it| node.children(&it, search)))
        };
        for _ in 0..DEPTH_MAX {
            level.ask(pages, 0);
            if let [_, .., last] = &level.nodes[..] {
                pages.ask(children(last)?.into_iter().flatten().map(|child| child.page));
            }
            let mut below = Vec::new();
            for (at, node) in level.nodes.iter().enumerate() {
                let Some(children) = children(node)? else { return Ok((at == 0).then_some(level)) };
                if at % level.stretch == 0 {
                    level.ask(pages, at + level.stretch);
                }
                below.extend(children);
                if below.len() > pages.count() {
                    return Ok(None);
                }
                level.charge.set((level.nodes.capacity() + below.capacity()) * size_of::<Node>())?;
                pages.go_on()?;
            }
            level.nodes = below;
        }
        Ok(None)
    }

    /// Asks for the stretch that begins there.
    pub fn ask(&self, pages: &Pages<'_>, start: usize) {
        pages.ask(self.nodes.iter().skip(start).take(self.stretch).map(|node| node.page));
    }
}

impl Node {
    /// Those that the search wants. `None` unless it is a sound interior page of an index.
    fn children(&self, image: &Bytes, search: &Search<Key>) -> Option<Vec<Self>> {
        let interior = Interior::new(self.page, image).filter(|it| !it.is_table())?;
        preload(image);
        let (mut children, [mut first, end]) = (Vec::with_capacity(interior.child_count()), self.clusters);
        for (at, page) in interior.children().enumerate() {
            let cell = if at + 1 < interior.child_count() { Some(interior.key(at)?) } else { None };
            let last = cell.map_or(Some(end), cluster_in)?;
            if search.next_wanted(first).is_some_and(|wanted| wanted <= last.max(first)) {
                let next = cell.map(|cell| image.slice_ref(cell)).or_else(|| self.next.clone());
                children.push(Self { page, clusters: [first, last], next });
            }
            first = last;
        }
        Some(children)
    }
}
