//! Reading SQLite's interior b-tree pages. The bytes are untrusted, so anything out of bounds gives `None`.
//!
//! ```text
//! header: | kind: u8 | .. | cells: u16 at 3 | content start: u16 at 5 | .. | last child: u32 at 8 | pointers: u16.. |
//! cell:   | child: u32 | a table's rowid, or an index's record: all of the child's keys are at or below it |
//! ```

use bytes::Bytes;
use tidewell_core::TreeShape;

/// Where SQLite's pages name other pages, for the roles that don't know SQLite.
pub const TREE_SHAPE: TreeShape = TreeShape::SQLITE;

pub const TABLE_INTERIOR: u8 = 5;
pub const INDEX_LEAF: u8 = 10;
pub const TABLE_LEAF: u8 = 13;

#[derive(Clone)]
pub struct Interior {
    image: Bytes,
    header: usize,
}

impl Interior {
    pub fn is_one(page: u32, image: &[u8]) -> bool {
        TREE_SHAPE.interior_kinds.contains(&image[header_offset(page)])
    }

    pub fn new(page: u32, image: &Bytes) -> Option<Self> {
        Self::is_one(page, image).then(|| Self { image: image.clone(), header: header_offset(page) })
    }

    pub fn is_table(&self) -> bool {
        self.image[self.header] == TABLE_INTERIOR
    }

    /// One more than its cells.
    pub fn child_count(&self) -> usize {
        self.u16_at(usize::from(TREE_SHAPE.count_offset)).unwrap_or(0) + 1
    }

    pub fn child(&self, index: usize) -> Option<u32> {
        let is_last = index + 1 == self.child_count();
        let at = if is_last {
            &self.image[self.header + usize::from(TREE_SHAPE.last_child_offset)..]
        } else {
            self.cell(index)?
        };
        at.first_chunk().copied().map(u32::from_be_bytes)
    }

    pub fn children(&self) -> impl Iterator<Item = u32> {
        // In a very large file an overflow page can pass for an interior page, with any count.
        let count = self.child_count().min(self.image.len() / 2);
        (0..count).map(|index| self.child(index).unwrap_or(0))
    }

    /// The three children among which SQLite balances this one.
    pub fn around(&self, index: usize) -> impl Iterator<Item = u32> {
        let first = index.saturating_sub(1).min(self.child_count().saturating_sub(3));
        (first..first + 3).filter_map(|index| self.child(index))
    }

    /// Whether the two share their bytes, which says that the page hasn't changed between them.
    pub fn is_same_image(&self, other: &Self) -> bool {
        self.image.as_ptr() == other.image.as_ptr()
    }

    pub fn index_of(&self, child: u32) -> Option<usize> {
        (0..self.child_count()).find(|&index| self.child(index) == Some(child))
    }

    /// The page from the key that bounds this child on. The last child has none.
    pub fn key(&self, index: usize) -> Option<&[u8]> {
        self.cell(index)?.get(size_of::<u32>()..)
    }

    fn cell(&self, index: usize) -> Option<&[u8]> {
        let pointer =
            (index < self.child_count() - 1).then(|| usize::from(TREE_SHAPE.pointers_offset) + 2 * index)?;
        self.image.get(self.u16_at(pointer)?..)
    }

    fn u16_at(&self, offset: usize) -> Option<usize> {
        self.image.get(self.header + offset..)?.first_chunk().map(|bytes| u16::from_be_bytes(*bytes).into())
    }
}

fn header_offset(page: u32) -> usize {
    if page == 1 { TREE_SHAPE.first_page_header_offset.into() } else { 0 }
}
